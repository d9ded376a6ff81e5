//! What nodes' containers or kernels deny them. None of it makes a cluster unhealthy.

use ledgerline_protocol::status::{NodeStatus, Status};

/// A quota that stops a node in fewer of its periods is not worth anyone's attention.
const THROTTLED_MIN: f32 = 0.05;

pub fn describe(status: &Status) -> impl Iterator<Item = String> {
    let up = || status.nodes.iter().filter(|node| node.down_for.is_none());
    let named = |first: &NodeStatus, count: usize| match count {
        1 => first.info.process.address.to_string(),
        _ => format!("{} and {} more", first.info.process.address, count - 1),
    };
    let denied = Vec::from_iter(up().filter(|node| node.report.lacks_io_uring));
    let reads = denied.first().map(|first| {
        let nodes = named(first, denied.len());
        format!("io_uring is forbidden on {nodes}, so reads from disk take several times the CPU")
    });
    let quotas = up().filter_map(|node| Some((node, node.report.cpu_quota?)));
    let throttled = Vec::from_iter(quotas.filter(|(_, quota)| quota.throttled >= THROTTLED_MIN));
    let worst = throttled.iter().max_by(|a, b| a.1.throttled.total_cmp(&b.1.throttled));
    let quota = worst.map(|(worst, quota)| {
        let (nodes, percent) = (named(worst, throttled.len()), 100.0 * quota.throttled);
        format!(
            "a CPU quota stops {nodes}: {} cores, used up in {percent:.0}% of periods",
            quota.cores
        )
    });
    reads.into_iter().chain(quota)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        Address, BootId, Machine, NodeId, Process,
        status::{CpuQuota, NodeInfo, NodeReport},
    };

    use super::*;

    fn node((name, lacks_io_uring, throttled): (&str, bool, f32)) -> NodeStatus {
        let process =
            Process { address: Address::new(name), machine: Machine::new(name), boot: BootId(1) };
        let (class, zone, release, down_for, problem, roles) = Default::default();
        let info = NodeInfo { id: NodeId(1), process, class, zone, release };
        let cpu_quota = Some(CpuQuota { cores: 0.5, throttled });
        let report = NodeReport { lacks_io_uring, cpu_quota, ..NodeReport::default() };
        NodeStatus { info, down_for, problem, roles, report }
    }

    #[test]
    fn only_limits_that_cost_something_are_named() {
        let lines = |nodes: &[_]| {
            let nodes = nodes.iter().copied().map(node).collect();
            Vec::from_iter(describe(&Status { nodes, ..Status::default() }))
        };
        assert!(lines(&[("a:1", false, 0.01)]).is_empty());
        let said = lines(&[("a:1", false, 0.1), ("b:1", true, 0.0), ("c:1", false, 0.4)]);
        assert!(said[0].starts_with("io_uring is forbidden on b:1, so"), "{said:?}");
        assert!(said[1].contains("c:1 and 1 more: 0.5 cores, used up in 40%"), "{said:?}");
    }
}
