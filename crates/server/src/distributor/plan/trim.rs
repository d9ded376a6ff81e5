//! The trim point: the last batch that no storage server will ask the logs for again.
//!
//! Every owner and every destination holds it back, a dead one too. While a dead owner is in the
//! map its shards have only two durable copies, and the logs are the third of all that is new.
//! It stops counting when its shards have been given to others, which repair sees to, or when an
//! operator has declared it lost.
//!
//! A batch above the trim point may deliver chunks from below it. So logs are told of an earlier
//! batch, from before any such chunked commit can have begun. It is earlier still if a hold asks for that.

use std::collections::VecDeque;

use ledgerline_protocol::{BatchId, BatchNumber, Version};

use super::Planner;
use crate::cursor::LEAP_MIN;

/// The trim point moves in about this many steps for each span of the retention.
const STEPS: u64 = 30;
/// Each step of the trim point costs a commit. So in an idle cluster a step waits for this many
/// batches, or for the time of this many steps.
const STEP_BATCHES_MIN: u64 = 20;
const IDLE_STEPS: u64 = 5;
/// While the trim point is held back, expired samples beyond this many are thinned out.
const SAMPLES_MAX: usize = 1024;

/// Finds the newest batch that clients have no more questions about.
pub struct Retention {
    versions: u64,
    watermark: BatchId,
    /// Batch ids that are one step apart, and all still within the retention. With each is the
    /// version at which it expires.
    samples: VecDeque<(BatchId, Version)>,
    expired: BatchNumber,
    /// The samples that have expired, from the last that logs may forget.
    batch_ids: VecDeque<BatchId>,
    /// The cluster's version when the trim point last moved.
    trimmed_at: Version,
    /// Holds keep every batch above this in the logs.
    held_above: Version,
}

impl Retention {
    pub fn new(versions: u64) -> Self {
        let (watermark, expired, batch_ids, trimmed_at) = Default::default();
        let (samples, held_above) = (VecDeque::new(), Version(u64::MAX));
        Self { versions, watermark, samples, expired, batch_ids, trimmed_at, held_above }
    }

    pub fn version(&self) -> Version {
        self.watermark.version
    }

    pub fn on_watermark(&mut self, watermark: BatchId) {
        let step = watermark.version.since(self.version());
        if step > LEAP_MIN {
            self.samples.iter_mut().for_each(|(_, expiry)| *expiry = expiry.plus(step));
        }
        self.watermark = self.watermark.max(watermark);
        let present = self.version();
        if self.samples.back().is_none_or(|(last, _)| self.is_steps_past(1, last.version)) {
            self.samples.push_back((self.watermark, present.plus(self.versions)));
        }
        while let Some((batch_id, _)) = self.samples.pop_front_if(|(_, expiry)| *expiry <= present)
        {
            self.expired = batch_id.number;
            self.batch_ids.push_back(batch_id);
        }
        if self.batch_ids.len() > SAMPLES_MAX {
            self.batch_ids = self.batch_ids.iter().copied().step_by(2).collect();
        }
    }

    /// A batch that is more than `margin` versions before all that are above `trim`, or held.
    fn well_before(&self, trim: BatchNumber, margin: u64) -> BatchNumber {
        let is_needed =
            |batch_id: &&BatchId| batch_id.number > trim || batch_id.version > self.held_above;
        let mut batch_ids = self.batch_ids.iter().rev().skip_while(is_needed).peekable();
        let Some(&&last) = batch_ids.peek() else { return BatchNumber(0) };
        let before = batch_ids.find(|batch_id| last.version.since(batch_id.version) >= margin);
        before.map_or(BatchNumber(0), |batch_id| batch_id.number)
    }

    fn is_steps_past(&self, steps: u64, version: Version) -> bool {
        self.version().since(version) > steps * self.versions / STEPS
    }
}

impl Planner {
    pub fn on_holds(&mut self, floor: Version) {
        self.retention.held_above = floor;
    }

    pub(super) fn advance_trim(&mut self) {
        let trim = self.durable_everywhere().min(self.retention.expired);
        let steps = if trim < self.map.trim().plus(STEP_BATCHES_MIN) { IDLE_STEPS } else { 1 };
        if trim > self.map.trim() && self.retention.is_steps_past(steps, self.retention.trimmed_at)
        {
            self.retention.trimmed_at = self.retention.version();
            self.map.set_trim(trim);
            let forgettable = self.forgettable();
            self.retention.batch_ids.retain(|batch_id| batch_id.number >= forgettable);
        }
    }

    /// The last batch that logs may forget.
    pub(super) fn forgettable(&self) -> BatchNumber {
        let trim = self.committed.trim;
        let forgettable = self.retention.well_before(trim, self.settings.chunked_versions_max());
        assert!(forgettable <= trim, "logs would forget what storage may still ask for");
        forgettable
    }

    /// The last batch that every owner and destination is known to have made durable.
    fn durable_everywhere(&self) -> BatchNumber {
        let durable = self.map.shares().keys().map(|&node| self.roster.server(node).durable());
        durable.min().flatten().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_keep_a_margin_before_the_trim_point_however_long_it_is_held_back() {
        let mut retention = Retention::new(300);
        let batch_id =
            |number| BatchId { number: BatchNumber(number), version: Version(10 * number) };
        assert_eq!(retention.well_before(BatchNumber(50), 100), BatchNumber(0), "none is known");
        for newest in 1..5000 {
            retention.on_watermark(batch_id(newest));
            for trim in [newest / 2, newest.saturating_sub(30)] {
                let forgettable = retention.well_before(BatchNumber(trim), 100).0;
                assert!(forgettable <= trim.saturating_sub(10), "{forgettable} for {trim}");
            }
        }
        assert!(retention.well_before(BatchNumber(4960), 100) > BatchNumber(4940));
    }
}
