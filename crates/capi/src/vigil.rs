//! A *vigil* keeps the network thread awake for a program that waits for one thing at a time.
//!
//! Each step in a chain of reads would wake this thread twice, which takes a third of the step's
//! time. So after an answer the thread polls for the next call, and if that comes, for its answer.
//! Polling burns processor time, so it is rationed, and a program with several futures gets none.
//! Unlike the runtime's vigils, these end with the event that they wait for.
#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::sync::Notify;

/// A program waits for one thing at a time unless this many futures have waited at once...
const SEVERAL: u32 = 4;
/// ...within the last so many calls.
const CALLS_REMEMBERED: u32 = 32;
const VIGIL_FOR_A_CALL: Duration = Duration::from_micros(100);
const VIGIL_FOR_AN_ANSWER: Duration = Duration::from_micros(250);
/// Vigils take at most one part in this many of the time.
const VIGIL_SHARE_DIVISOR: u32 = 6;
/// How far they may run ahead of that share.
const VIGIL_BURST: Duration = Duration::from_millis(50);

static WAITING: AtomicU32 = AtomicU32::new(0);
/// Counts down the calls since several futures last waited at once.
static CALLS_UNTIL_ALONE: AtomicU32 = AtomicU32::new(0);
static ANSWERED_ALONE: Notify = Notify::const_new();

/// Counts a future as waiting.
pub struct Waiting(());

impl Waiting {
    pub fn begin() -> Self {
        let calls = match WAITING.fetch_add(1, Relaxed) + 1 {
            SEVERAL.. => CALLS_REMEMBERED,
            _ => CALLS_UNTIL_ALONE.load(Relaxed).saturating_sub(1),
        };
        CALLS_UNTIL_ALONE.store(calls, Relaxed);
        Self(())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if WAITING.fetch_sub(1, Relaxed) == 1 && CALLS_UNTIL_ALONE.load(Relaxed) == 0 {
            ANSWERED_ALONE.notify_one();
        }
    }
}

/// Call it before a commit starts. That takes too long to poll for, and ends a chain.
pub fn skip_next() {
    CALLS_UNTIL_ALONE.fetch_max(2, Relaxed);
}

/// A task for the network thread. It never ends.
pub async fn keep_vigils() {
    // With one core, polling would only keep the program from making its call.
    let has_spare_core = std::thread::available_parallelism().is_ok_and(|cores| cores.get() > 1);
    let mut earned_by = Instant::now();
    loop {
        ANSWERED_ALONE.notified().await;
        let began = Instant::now();
        if has_spare_core && earned_by < began + VIGIL_BURST {
            if poll_until(VIGIL_FOR_A_CALL, |waiting| waiting > 0).await {
                poll_until(VIGIL_FOR_AN_ANSWER, |waiting| waiting == 0).await;
            }
            let spent = began.elapsed().min(VIGIL_FOR_A_CALL + VIGIL_FOR_AN_ANSWER);
            earned_by = earned_by.max(began) + spent * VIGIL_SHARE_DIVISOR;
        }
    }
}

/// Says whether the number of waiting futures came to pass `test` in time.
async fn poll_until(limit: Duration, test: fn(u32) -> bool) -> bool {
    let began = Instant::now();
    while !test(WAITING.load(Relaxed)) {
        if began.elapsed() >= limit || CALLS_UNTIL_ALONE.load(Relaxed) > 0 {
            return false;
        }
        // This looks at the sockets. To yield the core itself can lose it for milliseconds.
        tokio::task::yield_now().await;
    }
    true
}
