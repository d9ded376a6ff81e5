//! The trim point: the last batch that no storage server will ask the logs for again.
//!
//! Every owner and every destination holds it back, a dead one too. While a dead owner is in the
//! map its shards have only two durable copies, and the logs are the third of all that is new.
//! It stops counting when its shards have been given to others, which repair sees to, or when an
//! operator has declared it lost.

use std::collections::VecDeque;

use ledgerline_protocol::{BatchNumber, Mark, Version};

use super::Planner;

/// The trim point moves in about this many steps for each span of the retention.
const STEPS: u64 = 30;

/// Finds the newest batch that clients have no more questions about.
pub struct Retention {
    versions: u64,
    watermark: Mark,
    /// Spaced by a step, and all still within the retention.
    samples: VecDeque<Mark>,
    expired: BatchNumber,
    /// The cluster's version when the trim point last moved.
    trimmed_at: Version,
}

impl Retention {
    pub fn new(versions: u64) -> Self {
        let (watermark, expired, trimmed_at) = Default::default();
        Self { versions, watermark, samples: VecDeque::new(), expired, trimmed_at }
    }

    pub fn version(&self) -> Version {
        self.watermark.version
    }

    pub fn on_watermark(&mut self, watermark: Mark) {
        self.watermark = self.watermark.max(watermark);
        if self.samples.back().is_none_or(|last| self.is_a_step_past(last.version)) {
            self.samples.push_back(self.watermark);
        }
        let oldest_kept = self.version().minus(self.versions);
        while let Some(mark) = self.samples.pop_front_if(|mark| mark.version <= oldest_kept) {
            self.expired = mark.number;
        }
    }

    fn is_a_step_past(&self, version: Version) -> bool {
        self.version().since(version) > self.versions / STEPS
    }
}

impl Planner {
    pub(super) fn advance_trim(&mut self) {
        let trim = self.durable_everywhere().min(self.retention.expired);
        if trim > self.map.trim() && self.retention.is_a_step_past(self.retention.trimmed_at) {
            self.retention.trimmed_at = self.retention.version();
            self.map.set_trim(trim);
        }
    }

    /// The last batch that every owner and destination is known to have made durable.
    fn durable_everywhere(&self) -> BatchNumber {
        let durable = self.map.shares().keys().map(|&node| self.roster.server(node).durable());
        durable.min().flatten().unwrap_or_default()
    }
}
