//! Scripts depend on these names: add to them, but change none.

use ledgerline_protocol::{
    shard_map::Replica,
    status::{DroppedCommits, NodeStatus, RecoveryStatus, Status, upgrade},
};
use serde_json::{Value, json};

use super::snapshots;
use crate::escape::Escaped;

pub fn status(status: &Status) -> Value {
    let map = status.distribution.as_ref();
    let heard = status.nodes.iter().map(|one| node(status, one));
    let unheard = status.unheard.iter().map(|at| json!({"address": at, "up": false, "roles": []}));
    // Without a controller nobody knows the zones, and an empty list would say that any can be lost.
    let are_zones_known = map.is_some() || !status.vital_zones.is_empty();
    json!({
        "available": status.is_fully_available(),
        "healthy": super::is_healthy(status),
        "failures_survivable": status.failures_survivable,
        "failures_survivable_without_snapshots": status.failures_survivable_without_snapshots,
        "vital_zones": are_zones_known.then_some(&status.vital_zones),
        "waiting_for": status.waiting_for,
        "limited_by": status.limited_by,
        "failure_timeout_seconds": status.failure_timeout.as_secs_f64(),
        "generation": status.generation,
        "version": status.version,
        "cluster_version": status.cluster_version,
        "upgrading_to": upgrade::target(status),
        "shards": map.map(|map| map.shards),
        "shards_moving": map.map_or(0, |map| map.shards_moving),
        "moved_bytes_per_second": map.map_or(0, |map| map.moved_bytes_per_second),
        "copies_min": map.map(|map| map.copies_min),
        "stranded_shards": map.map(|map| map.stranded_shards),
        "stranded_on": map.map_or(Vec::new(), |map| addresses(&map.stranded_on)),
        "fallback_servers": map.map_or(Vec::new(), |map| addresses(&map.fallback_servers)),
        "irreplaceable": map.map_or(Vec::new(), |map| addresses(&map.irreplaceable)),
        "oldest_hold": map.and_then(|map| map.oldest_hold.as_ref()),
        "backup": status.backup().map(|backup| json!({
            "behind": backup.is_behind(),
            "lag_seconds": backup.lag.map(|lag| lag.as_secs_f64()),
            "gaps": backup.gaps,
            "trouble": backup.trouble,
        })),
        "snapshots": Value::from_iter(snapshots::shown(status).map(|it| snapshots::json(status, it))),
        "configuration": status.configuration,
        "safe_to_remove": status.safe_to_remove,
        "nodes": heard.chain(unheard).collect::<Value>(),
        "recoveries": status.recoveries.iter().map(recovery).collect::<Value>(),
    })
}

fn addresses(servers: &[Replica]) -> Vec<&str> {
    servers.iter().map(|server| server.address.as_str()).collect()
}

fn node(status: &Status, node: &NodeStatus) -> Value {
    let report = &node.report;
    let storage = report.storage.as_ref().map(|storage| {
        json!({
            "bytes": storage.bytes,
            "set_aside": storage.set_aside,
            "unknown_folders": storage.unknown_folders,
            "lag_seconds": super::lag(status, node).map(|lag| lag.as_secs_f64()),
            "applied_version": storage.applied.version,
            "durable_version": storage.durable.version,
            "window_fullness": storage.window_fullness,
            "debt_bytes": storage.debt_bytes,
            "reads_per_second": storage.reads_per_second,
            "written_bytes_per_second": storage.written_bytes_per_second,
        })
    });
    let resolver = report.resolver.as_ref().map(|resolver| {
        let hot = resolver.hot_ranges.iter().map(|(range, rate)| {
            let [begin, end] = [&range.begin, &range.end].map(|key| Escaped(key).to_string());
            json!({"begin": begin, "end": end, "conflicts_per_second": rate})
        });
        json!({
            "transactions_per_second": resolver.transactions_per_second,
            "conflicts_per_second": resolver.conflicts_per_second,
            "hot_ranges": hot.collect::<Value>(),
        })
    });
    json!({
        "address": node.info.process.address,
        "machine": node.info.process.machine,
        "zone": node.info.zone,
        "id": node.info.id.to_string(),
        "class": node.info.class,
        "release": node.info.release.name,
        "protocol_versions": node.info.release.protocols,
        "up": node.down_for.is_none(),
        "down_seconds": node.down_for.map(|time| time.as_secs_f64()),
        "problem": node.problem,
        "misdials": report.misdials,
        "excluded": super::is_excluded(status, node),
        "roles": node.roles,
        "cpu_seconds": report.cpu.as_secs_f64(),
        "busy": report.busy,
        "cpu_quota": report.cpu_quota,
        "lacks_io_uring": report.lacks_io_uring,
        "recurring_stall_seconds": report.stalls.recurring.as_secs_f64(),
        "disk_free_bytes": report.disk_free_bytes,
        "disk_error": report.disk_error,
        "bad_disk": super::has_bad_disk(status, node),
        "log_set_aside": report.dropped_commits == DroppedCommits::SetAside,
        "damaged_log": super::has_damaged_log(status, node),
        "rebuilding": super::is_rebuilding(node),
        "storage": storage,
        "resolver": resolver,
    })
}

pub fn recovery(recovery: &RecoveryStatus) -> Value {
    json!({
        "generation": recovery.generation,
        "reason": recovery.reason,
        "age_seconds": recovery.age.as_secs_f64(),
        "seal_seconds": recovery.seal.as_secs_f64(),
        "copy_tail_seconds": recovery.copy_tail.as_secs_f64(),
        "swap_seconds": recovery.swap.as_secs_f64(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vital_zones_are_unknown_without_a_controller() {
        let unaided = Status { available: true, ..Status::default() };
        assert_eq!(status(&unaided)["vital_zones"], Value::Null);
        let informed = Status { distribution: Some(Default::default()), ..unaided };
        assert_eq!(status(&informed)["vital_zones"], json!([]));
    }
}
