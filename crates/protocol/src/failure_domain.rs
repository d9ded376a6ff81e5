//! What may fail together, for those who place copies, logs and coordinators.

use std::collections::BTreeMap;

use crate::{Machine, Zone, shard_map::Replica, status::NodeInfo};

/// A node's zone, or its machine if it names none.
///
/// A machine without a zone is alone in its domain, and not together with all others that have none.
/// So a running cluster can be given zones one machine at a time: otherwise the first would be a
/// second domain, and be sent a copy of everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureDomain<'a> {
    Zone(&'a Zone),
    Machine(&'a Machine),
}

impl FailureDomain<'_> {
    /// The most coordinators, or logs of one team, that a cluster can lose at once and go on.
    pub const MEMBERS_MAX: usize = 2;
}

impl NodeInfo {
    pub fn domain(&self) -> FailureDomain<'_> {
        self.zone
            .as_ref()
            .map_or(FailureDomain::Machine(&self.process.machine), FailureDomain::Zone)
    }
}

impl Replica {
    pub fn domain(&self) -> FailureDomain<'_> {
        self.zone.as_ref().map_or(FailureDomain::Machine(&self.machine), FailureDomain::Zone)
    }
}

/// Puts each domain's first node before any domain's second, and so on. Otherwise keeps the order.
pub fn spread<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Vec<&'a NodeInfo> {
    let mut counts = BTreeMap::<_, usize>::new();
    let rank = |node: &'a NodeInfo| {
        let count = counts.entry(node.domain()).or_default();
        *count += 1;
        (*count, node)
    };
    let mut ranked: Vec<_> = nodes.into_iter().map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, node)| node).collect()
}
