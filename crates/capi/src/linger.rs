//! Spaces out the network thread's passes, as a network card coalesces interrupts.
//!
//! Each pass costs a wake-up, and a system call for each server. So while the cluster is short of CPU and
//! the program has many transactions under way, the thread lets some work gather before it waits for
//! events again. Any other program is served at once (`journal/client-batches.md`).
#![allow(clippy::disallowed_methods, reason = "the network thread runs on the real clock")]

use std::{
    cell::Cell,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::attempt::Attempt;

const ATTEMPTS_MIN: usize = 128;
/// The kernel's timer slack.
const OVERSLEEP: Duration = Duration::from_micros(50);

/// As of the last transaction that began.
static MICROSECONDS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static PASS_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn set(linger: Duration) {
    // A store would take the cache line from the network thread.
    if MICROSECONDS.load(Relaxed) != linger.subsec_micros() {
        MICROSECONDS.store(linger.subsec_micros(), Relaxed);
    }
}

pub fn on_pass_begun() {
    PASS_BEGAN.set((MICROSECONDS.load(Relaxed) > 0).then(Instant::now));
}

pub fn on_pass_ended() {
    let Some(began) = PASS_BEGAN.take() else { return };
    let linger = Duration::from_micros(MICROSECONDS.load(Relaxed).into());
    if let Some(left) = linger.checked_sub(began.elapsed() + OVERSLEEP)
        && Attempt::count() >= ATTEMPTS_MIN
    {
        std::thread::sleep(left);
    }
}
