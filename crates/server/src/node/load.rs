//! How busy the node's event loop is.

use std::time::Duration;

use ledgerline_runtime::{Instant, Runtime};

const LOAD_INTERVAL: Duration = Duration::from_millis(200);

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
