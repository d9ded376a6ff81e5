//! When the network thread sleeps.
#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use ledgerline_runtime::{Runtime, knob, race};
use tokio::sync::Notify;

/// The kernel overshoots a sleep by about this much.
const NAP_MIN: Duration = Duration::from_micros(50);

static WAITING: AtomicU32 = AtomicU32::new(0);
static USUAL_WAIT_NANOS: AtomicU32 = AtomicU32::new(0);
static LONE: AtomicU32 = AtomicU32::new(0);
static STIRRED: Notify = Notify::const_new();

/// Counts a future as waiting.
pub struct Waiting(Instant);

impl Waiting {
    pub fn begin() -> Self {
        let others = WAITING.fetch_add(1, Relaxed);
        if others == 0 && LONE.load(Relaxed) == 0 {
            STIRRED.notify_one();
        }
        LONE.store(if others >= 3 { 32 } else { LONE.load(Relaxed).saturating_sub(1) }, Relaxed);
        Self(Instant::now())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if WAITING.fetch_sub(1, Relaxed) == 1 && LONE.load(Relaxed) == 0 {
            STIRRED.notify_one();
        }
        // One very long wait, as in a recovery, says nothing of the next.
        let wait = self.0.elapsed().min(Duration::from_millis(6)).as_nanos() as u32;
        USUAL_WAIT_NANOS.store((USUAL_WAIT_NANOS.load(Relaxed) * 63 + wait) / 64, Relaxed);
    }
}

pub async fn keep_vigil(runtime: Runtime) {
    loop {
        let limit = if WAITING.load(Relaxed) == 0 { knob("AFTER", 0) } else { knob("SPIN", 0) };
        race(STIRRED.notified(), async {
            if limit > 0 {
                runtime.stay_awake(Duration::from_micros(limit)).await;
            }
            std::future::pending().await
        })
        .await;
    }
}

/// For the network thread to call when it has run out of work.
pub fn gather() {
    let usual_wait = Duration::from_nanos(USUAL_WAIT_NANOS.load(Relaxed).into());
    let nap = (usual_wait / 6).min(Duration::from_micros(knob("NAP", 500)));
    if WAITING.load(Relaxed) >= knob("NAPMIN", 8) as u32 && nap > NAP_MIN {
        std::thread::sleep(nap - NAP_MIN);
    }
}
