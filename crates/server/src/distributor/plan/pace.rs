//! How fast destinations may copy.
//!
//! Clients feel a move mostly through the disks, where its writes delay the logs' syncs. So the
//! budget is for the whole cluster, whose nodes may share a disk, and it is in proportion to what
//! clients write: a cluster that takes a heavy load has the disks for it, and a bulk load must be
//! spread as fast as it arrives.

use std::num::NonZeroU64;

use ledgerline_protocol::{limits::COPIES, messages::control::Membership};

use super::{Planner, survey::traffic};

/// On top of as many bytes as clients are having written.
const BASE_BYTES_PER_SECOND: u64 = 16 << 20;
/// Every move must end, however many share the budget.
const DESTINATION_BYTES_PER_SECOND_MIN: u64 = 1 << 20;
/// Missing copies are worth some latency.
const REPAIR_FACTOR: u64 = 2;
/// Less traffic than this is the cluster's own housekeeping.
const IDLE_TRAFFIC: u64 = 300;
const IDLE_TRAFFIC_PER_NODE: u64 = 5;

/// What clients are asking of all storage servers together.
#[derive(Default)]
pub struct Demand {
    is_idle: bool,
    written_bytes_per_second: u64,
}

impl Demand {
    pub fn of(membership: &Membership) -> Self {
        let up = membership.nodes.iter().filter(|node| node.down_for.is_none());
        let reports = up.filter_map(|node| node.report.storage.as_ref());
        let reads = reports.clone().map(|report| report.reads_per_second).sum();
        let written = reports.map(|report| report.written_bytes_per_second).sum();
        let idle = IDLE_TRAFFIC + IDLE_TRAFFIC_PER_NODE * membership.nodes.len() as u64;
        Self { is_idle: traffic(reads, written) < idle, written_bytes_per_second: written }
    }
}

impl Planner {
    /// For each destination. `None` if there is nobody to disturb.
    pub fn copy_bytes_per_second(&self) -> Option<NonZeroU64> {
        if self.demand.is_idle {
            return None;
        }
        let is_repairing = self
            .map
            .moving()
            .iter()
            .any(|begin| self.current_copies(&self.map.entry(begin).shard.owners) < COPIES);
        let factor = if is_repairing { REPAIR_FACTOR } else { 1 };
        let budget = BASE_BYTES_PER_SECOND + self.demand.written_bytes_per_second;
        let destinations = self.map.shares().values().filter(|share| share.inbound.moves > 0);
        let each = budget / destinations.count().max(1) as u64;
        NonZeroU64::new(factor * each.max(DESTINATION_BYTES_PER_SECOND_MIN))
    }
}
