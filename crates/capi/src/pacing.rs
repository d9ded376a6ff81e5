//! Fewer wake-ups of the network thread under load.
//!
//! Waking a thread costs more than most of what it then does. So when many futures are waiting, the
//! network thread naps before it listens again, and one wake-up and one system call serve all the
//! calls and replies that came meanwhile. A nap is a sixth of what futures have lately been
//! waiting, and a request meets at most two. With few futures there is none.
#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

const WAITING_MIN: u32 = 8;
const NAPS_IN_A_WAIT: u32 = 6;
const NAP_MAX: Duration = Duration::from_micros(500);
/// The kernel overshoots a sleep by about this much.
const NAP_MIN: Duration = Duration::from_micros(50);

thread_local! {
    static WAITING: Cell<u32> = const { Cell::new(0) };
    static USUAL_WAIT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Counts a future as waiting. It must live and die on the network thread.
pub struct Waiting(Instant);

impl Waiting {
    pub fn begin() -> Self {
        WAITING.set(WAITING.get() + 1);
        Self(Instant::now())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        WAITING.set(WAITING.get() - 1);
        // One very long wait, as in a recovery, says nothing of the next.
        let wait = self.0.elapsed().min(NAP_MAX * NAPS_IN_A_WAIT * 2);
        USUAL_WAIT.set((USUAL_WAIT.get() * 63 + wait) / 64);
    }
}

/// For the network thread to call when it has run out of work.
pub fn gather() {
    let nap = (USUAL_WAIT.get() / NAPS_IN_A_WAIT).min(NAP_MAX);
    if WAITING.get() >= WAITING_MIN && nap > NAP_MIN {
        std::thread::sleep(nap - NAP_MIN);
    }
}
