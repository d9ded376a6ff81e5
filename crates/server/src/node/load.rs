//! How busy the node's event loop is.

use std::time::Duration;

use ledgerline_runtime::{Instant, Runtime};

const LOAD_INTERVAL: Duration = Duration::from_millis(200);
/// Socket threads take over above the first of these loads, until it is below the second. They take a
/// quarter of the event loop's work and cost up to a core, so they are only for a loop that is nearly full.
const SOCKET_THREADS_FROM: f32 = 0.9;
const SOCKET_THREADS_UNTIL: f32 = 0.6;

/// Has socket threads relieve the event loop whenever it is busy, until this is dropped.
pub(super) async fn relieve_when_busy(runtime: Runtime) {
    let (mut load, mut relief) = (Load::new(&runtime), None);
    loop {
        runtime.tick(LOAD_INTERVAL).await;
        match load.busy_share(&runtime) {
            SOCKET_THREADS_FROM.. if relief.is_none() => relief = Some(Relief::begin(&runtime)),
            ..SOCKET_THREADS_UNTIL => relief = None,
            _ => runtime.use_socket_threads(relief.is_some()),
        }
    }
}

struct Relief<'a>(&'a Runtime);

impl<'a> Relief<'a> {
    fn begin(runtime: &'a Runtime) -> Self {
        runtime.use_socket_threads(true);
        Self(runtime)
    }
}

impl Drop for Relief<'_> {
    fn drop(&mut self) {
        self.0.use_socket_threads(false);
    }
}

/// Measures how busy the event loop is, one interval at a time.
pub(super) struct Load {
    /// When this interval began, and for how long the loop had been busy by then.
    since: Instant,
    busy_before: Duration,
    /// How busy the loop was in the interval before this one, from 0 to 1.
    busy_share: f32,
}

impl Load {
    pub fn new(runtime: &Runtime) -> Self {
        Self { since: runtime.now(), busy_before: runtime.usage().busy, busy_share: 0.0 }
    }

    /// Of the last whole interval, from 0 to 1.
    pub fn busy_share(&mut self, runtime: &Runtime) -> f32 {
        let (now, busy) = (runtime.now(), runtime.usage().busy);
        if now - self.since >= LOAD_INTERVAL {
            let share = busy.saturating_sub(self.busy_before).div_duration_f32(now - self.since);
            *self = Self { since: now, busy_before: busy, busy_share: share.min(1.0) };
        }
        self.busy_share
    }
}
