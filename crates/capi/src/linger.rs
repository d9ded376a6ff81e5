//! Spaces out the network thread's passes, as a network card coalesces interrupts.
//!
//! Each pass costs a wake-up, and a system call for each server. So while the cluster is busy and
//! the program has many transactions under way, the thread lets some work gather before it waits for
//! events again. Any other program is served at once (`journal/client-batches.md`).
#![allow(clippy::disallowed_methods, reason = "the network thread runs on the real clock")]

use std::{
    cell::Cell,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use ledgerline_client::Database;

use crate::attempt::Attempt;

/// The kernel's timer slack.
const OVERSLEEP: Duration = Duration::from_micros(50);

static FOR_LOAD: Linger = Linger { attempts_min: 128, micros: AtomicU32::new(0) };
/// The client has judged that it is busy, but a few attempts may outlast that time.
static FOR_STRETCH: Linger = Linger { attempts_min: 16, micros: AtomicU32::new(0) };

thread_local! {
    static PASS_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct Linger {
    attempts_min: usize,
    /// As of the last transaction that began.
    micros: AtomicU32,
}

impl Linger {
    fn get(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed).into())
    }

    fn set(&self, linger: Duration) {
        // A store would take the cache line from the network thread.
        if self.get() != linger {
            self.micros.store(linger.subsec_micros(), Relaxed);
        }
    }
}

pub fn follow(client: &Database) {
    FOR_LOAD.set(client.linger());
    FOR_STRETCH.set(client.stretched_linger());
}

pub fn on_pass_begun() {
    let may_linger = [&FOR_LOAD, &FOR_STRETCH].iter().any(|it| !it.get().is_zero());
    PASS_BEGAN.set(may_linger.then(Instant::now));
}

pub fn on_pass_ended() {
    let Some(began) = PASS_BEGAN.take() else { return };
    let attempts = Attempt::count();
    let in_force = [&FOR_LOAD, &FOR_STRETCH].into_iter().filter(|it| attempts >= it.attempts_min);
    let linger = in_force.map(Linger::get).max().unwrap_or_default();
    if let Some(left) = linger.checked_sub(began.elapsed() + OVERSLEEP) {
        std::thread::sleep(left);
    }
}
