//! Slows a load that is outrunning the moves which spread it.
//!
//! An empty cluster's first writes all go to one team. While that team has yet to give its shards
//! away, every byte loaded makes them larger, and must be sent again. On a large cluster the moves
//! then never catch up, and the load stays at one team's speed. Holding it back for a few seconds
//! lets them finish while they are small.
//!
//! That is done only while most of all data is seconds old. So it ends by itself even if the moves
//! do not, and never touches a cluster that is in service.

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::Planner;

/// Data counts as new for about this long.
const NEW_FOR: Duration = Duration::from_secs(10);
/// While all data is this many times its recent mean, a move soon has much more to copy.
const FAST_GROWTH: f64 = 1.1;

#[derive(Default)]
pub struct Filling {
    /// All data, averaged over the last [`NEW_FOR`], as of some time.
    old_bytes: Option<(f64, Instant)>,
}

impl Planner {
    /// Call it only once every shard has been measured.
    pub(super) fn note_growth(&mut self) {
        let bytes = self.map.total().bytes as f64;
        let (old, at) = self.filling.old_bytes.unwrap_or((bytes, self.now));
        let aged = (self.now - at).div_duration_f64(NEW_FOR).min(1.0);
        self.filling.old_bytes = Some((bytes.min(old + (bytes - old) * aged), self.now));
    }

    fn has_grown_by(&self, factor: f64) -> bool {
        self.filling.old_bytes.is_some_and(|(old, _)| self.map.total().bytes as f64 >= factor * old)
    }

    /// A load into an empty cluster must be spread before anybody has heard of it.
    pub(super) fn may_be_filling(&self) -> bool {
        self.has_grown_by(FAST_GROWTH) || self.fair_share().bytes == self.fair_bytes_min()
    }

    /// While the cluster is filling: how long the busiest source needs for the moves that would
    /// leave it with more than one and a half fair shares.
    pub(super) fn spreading_backlog(&self) -> Duration {
        if !self.has_grown_by(2.0) {
            return Duration::ZERO;
        }
        let outbound = self.map.shares().values().map(|share| share.outbound.bytes).max();
        // A growing end is handed off nearly empty, whatever it is taken to have.
        let reserved: u64 = self.growing_ends().map(|entry| entry.load.bytes).sum();
        let bytes = outbound.unwrap_or(0).saturating_sub(reserved + self.fair_share().bytes / 2);
        Duration::from_secs_f64(bytes as f64 / self.settings.copy_bytes_per_second.max(1) as f64)
    }
}
