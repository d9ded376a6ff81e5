//! Where the time of each attempt has gone, for the cluster's [`Reporter`](crate::cluster::Reporter).
//!
//! A transaction with a tag is always timed and reported. One without costs a look at the clock as each attempt ends.
//! It is reported only if it is slow, too old or out of time, and timed from then on.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use ledgerline_protocol::tally::{Step, Tally};
use ledgerline_runtime::Instant;
use parking_lot::Mutex;

use crate::Error;

const SLOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Timesheet {
    is_kept: AtomicBool,
    waits: Mutex<Waits>,
}

/// Where waits overlap, each moment counts once, for the wait that ends next.
#[derive(Default)]
struct Waits {
    under_way: u32,
    counted_until: Instant,
    tally: Tally,
}

impl Timesheet {
    pub fn keep(&self) {
        self.is_kept.store(true, Relaxed);
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    pub fn on_wait_begun(&self, now: Instant) {
        let waits = &mut *self.waits.lock();
        if waits.under_way == 0 {
            waits.counted_until = now;
        }
        waits.under_way += 1;
    }

    /// `name` is that of a [`Wait`](crate::Wait).
    pub fn on_wait_ended(&self, name: &str, now: Instant) {
        let step = match name {
            "read_version" => Step::ReadVersion,
            "turn" => Step::Turn,
            "commit" => Step::Commit,
            "backoff" => Step::Backoff,
            _ => Step::Reads,
        };
        let waits = &mut *self.waits.lock();
        waits.under_way -= 1;
        // Another thread may have read the clock later, and got here first.
        let until = now.max(waits.counted_until);
        let from = std::mem::replace(&mut waits.counted_until, until);
        waits.tally.micros[step as usize] += (until - from).as_micros() as u64;
    }

    pub fn reset(&self) {
        self.is_kept.store(false, Relaxed);
        self.take();
    }

    fn take(&self) -> Tally {
        std::mem::take(&mut self.waits.lock().tally)
    }

    /// The tally of an attempt that has just ended, unless it is not worth telling. Its transaction is `age` old, and
    /// no earlier tally has the last `untold` of that.
    pub fn close(&self, age: Duration, untold: Duration, error: Option<&Error>) -> Option<Tally> {
        let is_slow = age >= SLOW;
        let is_too_old = matches!(error, Some(Error::TooOld));
        let is_timed_out = matches!(error, Some(Error::TimedOut | Error::CommitTimedOut));
        if !(self.is_kept() || is_slow || is_too_old || is_timed_out) {
            return None;
        }
        let mut tally = Tally {
            attempts: 1,
            slow: is_slow.into(),
            too_old: is_too_old.into(),
            conflicts: matches!(error, Some(Error::Conflict(_))).into(),
            timed_out: is_timed_out.into(),
            ..self.take()
        };
        let rest = if self.is_kept() { Step::Program } else { Step::Untimed };
        tally.micros[rest as usize] =
            (untold.as_micros() as u64).saturating_sub(tally.micros.iter().sum());
        self.keep();
        Some(tally)
    }
}
