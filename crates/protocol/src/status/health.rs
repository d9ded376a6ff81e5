//! What a status means. The command line, the console, the metrics and the C library all judge a
//! cluster by these, so that they cannot disagree.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{DiskTest, DroppedCommits, Misdial, NodeStatus, Problem, Role, Status};
use crate::{
    Address, Machine,
    limits::{COPIES, failures_survivable_max},
};

/// A storage server that is further behind than this serves no reads.
pub const LAG_MAX: Duration = Duration::from_secs(1);
/// A disk counts as nearly full when its free space is under this many times the reserve.
const DISK_LOW_RESERVES: u64 = 4;
/// A log is replaced if its writes take about this much longer than the failure timeout.
const WRITE_ALLOWANCE: Duration = Duration::from_millis(250);
/// The failure timeout may grow to seconds, but a recovery on disks that slow takes longer than is promised.
const WRITE_MAX: Duration = Duration::from_millis(750);
/// A node that loses more than this share of its time, to stalls longer than this, is starved.
const STARVED: (f32, Duration) = (0.5, Duration::from_millis(250));

/// Whether the node's disk fails, hangs, or is too slow for a log.
pub fn has_bad_disk(status: &Status, node: &NodeStatus) -> bool {
    let write = match node.report.disk_test {
        Some(DiskTest::Failed) => return true,
        Some(DiskTest::Took(time)) => time,
        None => node.report.recurring_write,
    };
    write > (status.failure_timeout + WRITE_ALLOWANCE).min(WRITE_MAX)
        || node.report.disk_error.is_some()
        || node.problem == Some(Problem::HungDisk)
}

/// Whether the node's log lacks a batch that it should have, and that the logs still keep.
pub fn has_damaged_log(status: &Status, node: &NodeStatus) -> bool {
    status.distribution.as_ref().is_some_and(|map| node.report.log_lacks_through > Some(map.trim))
}

/// Whether starved nodes are in every transaction's way. The pipeline's empty batches may still
/// commit then, but a transaction takes many more steps, and has five seconds for them.
pub fn is_starved(status: &Status) -> bool {
    let mut starved = status.nodes.iter().filter(|node| {
        let stalls = node.report.stalls;
        node.down_for.is_none() && stalls.share > STARVED.0 && stalls.recurring > STARVED.1
    });
    let is_front = |role: &Role| matches!(role, Role::Sequencer | Role::Proxy | Role::Resolver);
    BTreeSet::from_iter(starved.clone().map(|node| &node.info.process.machine)).len() >= COPIES
        || starved.any(|node| node.roles.iter().any(is_front))
}

pub fn is_rebuilding(node: &NodeStatus) -> bool {
    node.report.storage.as_ref().is_some_and(|storage| storage.is_rebuilding)
}

/// The node's stores that have written-off or superseded rows, and its log if that has dropped commits.
/// There may be no other copy of those.
pub fn set_aside(node: &NodeStatus) -> Vec<&str> {
    let stores = node.report.storage.iter().flat_map(|storage| &storage.set_aside);
    let has_log = node.report.dropped_commits == DroppedCommits::SetAside;
    stores.map(String::as_str).chain(has_log.then_some(DroppedCommits::NAME)).collect()
}

pub fn is_nearly_full(status: &Status, node: &NodeStatus) -> bool {
    node.report.disk_free_bytes / DISK_LOW_RESERVES < status.disk_reserve_bytes
}

/// The misdials that keep nodes from one another, each with the nodes that have made it.
pub fn misdials(status: &Status) -> BTreeMap<&Misdial, Vec<&Address>> {
    let mut callers = BTreeMap::<_, Vec<_>>::new();
    for node in status.nodes.iter().filter(|node| node.down_for.is_none()) {
        for misdial in &node.report.misdials {
            callers.entry(misdial).or_default().push(&node.info.process.address);
        }
    }
    // The name of a node that has left may lead anywhere.
    let is_wanted = |node: &&NodeStatus| node.down_for.is_none() || !is_excluded(status, node);
    let members = status.nodes.iter().filter(is_wanted).map(|node| &node.info.process.address);
    callers.retain(|it, _| members.clone().chain(&status.unheard).any(|at| *at == it.dialled));
    callers
}

/// Whether there is nothing for an operator to do, or to wait for, before stopping a machine.
pub fn is_healthy(status: &Status) -> bool {
    if let Some(verdict) = status.redacted_health {
        return verdict;
    }
    let in_trouble = |node: &NodeStatus| {
        node.down_for.is_some()
            // A machine that is merely slow keeps its data and its vote, so that alone does not
            // make the cluster unhealthy.
            || node.problem.is_some_and(|problem| !matches!(problem, Problem::Stalls | Problem::SlowLog | Problem::NarrowLink))
            || has_bad_disk(status, node)
            || is_nearly_full(status, node)
            || is_rebuilding(node)
            || is_lagging(status, node)
    };
    status.is_fully_available()
        && locked_ranges(status) == 0
        && status.short_snapshots.is_empty()
        && status.waiting_for.is_none()
        && status.failures_survivable >= failures_survivable_max(machines_included(status))
        && status.distribution.as_ref().is_some_and(|map| map.copies_min as usize >= COPIES)
        && status.unheard.is_empty()
        && misdials(status).is_empty()
        && !is_starved(status)
        && !status.nodes.iter().any(|node| in_trouble(node) && !is_excluded(status, node))
}

/// How many key ranges an unfinished restore or import keeps applications out of.
pub fn locked_ranges(status: &Status) -> usize {
    status.configuration.locks.held().count()
}

pub fn machines_included(status: &Status) -> usize {
    let nodes = status.nodes.iter().filter(|node| !is_excluded(status, node));
    BTreeSet::from_iter(nodes.map(|node| &node.info.process.machine)).len()
}

/// The groups of machines that are really one, since they are named after containers on one kernel.
/// The largest comes first.
pub fn shared_hosts(status: &Status) -> Vec<BTreeSet<&Machine>> {
    let mut hosts = BTreeMap::<u64, BTreeSet<_>>::new();
    for node in status.nodes.iter().filter(|node| node.down_for.is_none()) {
        if let Some(host) = node.report.unnamed_host {
            hosts.entry(host).or_default().insert(&node.info.process.machine);
        }
    }
    let mut shared = Vec::from_iter(hosts.into_values().filter(|names| names.len() > 1));
    shared.sort_by_key(|names| std::cmp::Reverse(names.len()));
    shared
}

pub fn is_lagging(status: &Status, node: &NodeStatus) -> bool {
    lag(status, node).is_some_and(|lag| lag > LAG_MAX)
}

pub fn is_excluded(status: &Status, node: &NodeStatus) -> bool {
    status.configuration.excluded.contains(&node.info.process.machine)
}

/// The least by which a storage server that holds shards is behind the newest commit.
pub fn lag(status: &Status, node: &NodeStatus) -> Option<Duration> {
    /// Reports are up to a heartbeat old, which is no lag.
    const REPORT_AGE_VERSIONS: u64 = 1_100_000;
    let storage = node.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
    let newest = node.report.watermark.version.max(status.version.minus(REPORT_AGE_VERSIONS));
    Some(Duration::from_micros(newest.since(storage.applied.version)))
}
