//! How fast a storage server's engine empties its window, and how far the stream must slow to match.
//!
//! A window is written a quarter at a time, so how full it is jumps up and down, and says little of what the disk
//! can take. So the meter times the writes, and compares their rate with that of the stream. The
//! [limit](super::limit) multiplies its own recent rate by that ratio, and so arrives at the engine's.
//! The window's level only corrects the ratio, by which it settles at [`LEVEL_WANTED`].

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::limit::{backlog_for, weight};

/// Levels are shares of the window's budget, without what the write under way has probably done. From this one on, a
/// write is always due.
const LEVEL_BUSY: f64 = 0.5;
const LEVEL_WANTED: f64 = 0.54;
/// Each level by which the window is above what is wanted takes this share off the engine's rate.
const CORRECTION: f64 = 2.5;
/// What is left of the rate while the window is full. The stream waits then, and its rate is unknown.
const SHARE_WHEN_FULL: f64 = 0.5;
/// The time constant of the stream's rate, which is that of the limit's estimate.
const ARRIVALS_SMOOTHED: Duration = Duration::from_secs(1);
/// Each write counts this much less than the next. The rate spans several, since only some have a sync.
const DECAY: f64 = 0.6;

#[derive(Default)]
pub struct DrainMeter {
    /// When the write under way began, and its size.
    writing: Option<(Instant, usize)>,
    /// The bytes and the time of recent large writes.
    drained: Option<(f64, Duration)>,
    arrival_rate: f64,
    /// When the window was last looked at, and how much of what it had then is left. That can be negative.
    seen: (Instant, f64),
}

impl DrainMeter {
    pub fn on_write_begun(&mut self, bytes: usize, now: Instant) {
        self.writing = Some((now, bytes));
    }

    /// Below `large_bytes`, a write's time is mostly that of its sync, and says nothing of the rate.
    pub fn on_write_ended(&mut self, large_bytes: usize, now: Instant) {
        let Some((began, bytes)) = self.writing.take() else { return };
        self.seen.1 -= bytes as f64;
        let (old_bytes, old_time) = self.drained.unwrap_or_default();
        let sums = (old_bytes * DECAY + bytes as f64, old_time.mul_f64(DECAY) + (now - began));
        self.drained = (bytes >= large_bytes).then_some(sums);
    }

    /// The backlog for which the limit slows the stream to what the engine takes.
    pub fn backlog(&mut self, window_bytes: usize, budget_bytes: usize, now: Instant) -> Duration {
        let (window, budget) = (window_bytes as f64, budget_bytes as f64);
        let (then, left) = std::mem::replace(&mut self.seen, (now, window));
        let arrivals = rate((window - left).max(0.0), now - then);
        self.arrival_rate += (arrivals - self.arrival_rate) * weight(now - then, ARRIVALS_SMOOTHED);
        let Some((began, bytes)) = self.writing.filter(|_| window >= LEVEL_BUSY * budget) else {
            return Duration::ZERO;
        };
        let usual = self.drained.map_or(f64::MAX, |(bytes, time)| rate(bytes, time));
        // A write that is overdue has shown that the rate is lower.
        let drain_rate = rate(bytes as f64, now - began).min(usual);
        let level = (window - drain_rate * (now - began).as_secs_f64()) / budget;
        let corrected = SHARE_WHEN_FULL.max(1.0 - CORRECTION * (level - LEVEL_WANTED));
        let share = drain_rate * corrected / self.arrival_rate.max(1.0);
        backlog_for(if window < budget { share } else { share.min(SHARE_WHEN_FULL) })
    }
}

fn rate(bytes: f64, time: Duration) -> f64 {
    bytes / time.max(Duration::from_micros(1)).as_secs_f64()
}
