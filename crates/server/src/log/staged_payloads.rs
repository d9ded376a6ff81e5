//! The payloads of one generation that a log holds in memory until they are decided.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::messages::log::{Decision, Payload, PayloadId, Stage};

/// What a payload costs beyond its mutations.
const OVERHEAD_BYTES: usize = 1 << 10;
/// Far more than can be in flight.
const ARRIVALS_KEPT: usize = 1 << 12;

#[derive(Default)]
pub struct StagedPayloads {
    payloads: BTreeMap<PayloadId, Payload>,
    bytes: usize,
    /// For each proxy.
    settled_below: BTreeMap<usize, u64>,
    /// The latest to arrive, oldest first, and how many ever have.
    arrivals: VecDeque<PayloadId>,
    arrived: usize,
}

impl StagedPayloads {
    /// Beyond `bytes_max`, it keeps only what a commit may wait for, which the proxies bound.
    pub fn insert(&mut self, Stage { id, settled_below, payload, .. }: Stage, bytes_max: usize) {
        self.settled_below.insert(id.proxy, settled_below);
        if self.bytes > bytes_max {
            let is_settled = |id: &PayloadId| id.sequence < self.settled_below[&id.proxy];
            for (_, settled) in self.payloads.extract_if(.., |id, _| is_settled(id)) {
                self.bytes -= cost(&settled);
            }
        }
        self.bytes += cost(&payload);
        self.bytes -= self.payloads.insert(id, payload).as_ref().map_or(0, cost);
        assert!(self.bytes >= self.payloads.len() * OVERHEAD_BYTES, "staged bytes are miscounted");
        if self.arrivals.len() == ARRIVALS_KEPT {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back(id);
        self.arrived += 1;
    }

    /// Those after the first `told`, and how many that makes.
    pub fn arrivals_after(&self, told: usize) -> Option<(Vec<PayloadId>, usize)> {
        let new = self.arrivals.range(self.arrivals.len().saturating_sub(self.arrived - told)..);
        (self.arrived > told).then(|| (new.copied().collect(), self.arrived))
    }

    pub fn has_all(&self, decision: &Decision) -> bool {
        decision.payloads.iter().all(|id| self.payloads.contains_key(id))
    }

    pub fn take(&mut self, decision: &Decision) -> Option<Vec<Payload>> {
        let take = |id| self.payloads.remove(id).inspect(|payload| self.bytes -= cost(payload));
        decision.payloads.iter().map(take).collect()
    }

    pub fn clear(&mut self) {
        (self.payloads, self.bytes) = Default::default();
    }
}

fn cost(payload: &Payload) -> usize {
    payload.bytes() + OVERHEAD_BYTES
}
