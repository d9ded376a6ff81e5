//! Works out how far the cluster is behind its work, for the proxies, and why, for `status`.
//!
//! One replica that is behind needs no slowing, since its teammates serve its reads. So of storage,
//! the best member of the worst team decides. Every commit passes through the pipeline, so there
//! the busiest node decides, with the median proxy's queue. In a small cluster the sequencer's node
//! has a replica too, and that one must keep up: while it catches up, every commit waits for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use ledgerline_protocol::{
    Address, ClusterState, Machine, NodeId, Process, Version,
    limits::COPIES,
    messages::control::{Admission, Space},
    status::{Distribution, NodeInfo, NodeReport, StorageReport},
};

use crate::Settings;

/// An event loop that is busy for more of the time has nothing to spare for batch work.
const BUSY_CROWDED: f32 = 0.9;
/// Shorter waits are those of ordinary work.
const WAIT_NEGLIGIBLE: Duration = Duration::from_millis(10);
/// Lag counts from here. An idle cluster's batches alone are a quarter of a second apart.
const LAG_NEGLIGIBLE: Duration = Duration::from_millis(400);
/// Storage catches up only a little faster than it follows, so its lag counts for less.
const LAG_DIVISOR: u32 = 3;
/// The sequencer's replica is waited for between these lags. Overload alone does not put it further
/// behind: it has been away, and the cluster cannot wait for that.
const LAGS_BESIDE_SEQUENCER: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// If more than one machine in so many is behind, that counts even though they make no team: the
/// logs keep all that those lack.
const MACHINES_PER_STRAGGLER: usize = 10;
const BACKLOG_WHEN_REFUSING_READS: Duration = Duration::from_millis(200);
/// This share of the disk's reserve is kept even from transactions that only clear.
const RESERVE_SPENT_DIVISOR: u64 = 4;
/// This share of it may be promised. Even idle storage has something to write, and commits must not
/// stay refused for a disk that everybody else, who goes by its free space, takes to have room.
const RESERVE_LENT_DIVISOR: u64 = 16;
/// A server that is further behind is catching up, and its rate says nothing of what is to come.
const LAG_PROMISED_MAX: Duration = Duration::from_secs(2);

/// A node that is up, with its last report.
pub struct Node<'a> {
    pub info: &'a NodeInfo,
    pub report: &'a NodeReport,
    pub age: Duration,
}

pub type Nodes<'a> = BTreeMap<&'a Address, Node<'a>>;

#[derive(Default)]
pub struct Throttle {
    pub admission: Admission,
    pub reason: Option<String>,
}

/// What holds one node back. The worse compares greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Bottleneck<'a> {
    space: Space,
    backlog: Duration,
    /// Goes before "on" and the address.
    cause: &'static str,
    node: &'a Address,
}

/// A node that is up, and what holds back its storage.
type Server<'a> = (NodeId, &'a Machine, Option<Bottleneck<'a>>);

/// The disk space that commits which have been admitted are yet to take. Storage writes them five
/// to ten seconds later, which can be far more than the reserve.
struct Promises<'a>(BTreeMap<Volume<'a>, u64>);

/// A node whose volume is unknown is taken to have its own.
type Volume<'a> = Result<u64, &'a Address>;

impl<'a> Promises<'a> {
    fn of(nodes: &Nodes<'a>, watermark: Version) -> Self {
        let mut by_volume = BTreeMap::new();
        for node in nodes.values() {
            let Some(storage) = &node.report.storage else { continue };
            let behind = watermark.time_since(storage.applied.version).min(LAG_PROMISED_MAX);
            let unapplied = (storage.written_bytes_per_second as f64 * behind.as_secs_f64()) as u64;
            let sum: &mut u64 = by_volume.entry(volume(node)).or_default();
            *sum = sum.saturating_add(storage.unwritten_bytes).saturating_add(unapplied);
        }
        Self(by_volume)
    }

    fn on_disk_of(&self, node: &Node<'a>) -> u64 {
        self.0.get(&volume(node)).copied().unwrap_or(0)
    }
}

fn volume<'a>(node: &Node<'a>) -> Volume<'a> {
    node.report.volume.ok_or(&node.info.process.address)
}

/// `distribution` is unknown while a distributor takes over.
pub fn assess(
    nodes: &Nodes,
    cluster_state: &ClusterState,
    distribution: Option<&Distribution>,
    watermark: Version,
    settings: &Settings,
) -> Throttle {
    let promises = Promises::of(nodes, watermark);
    let servers = nodes.values().map(|node| {
        let bottleneck = storage_bottleneck(node, promises.on_disk_of(node), settings, watermark);
        (node.info.id, &node.info.process.machine, bottleneck)
    });
    let teams = distribution.map(|distribution| &distribution.teams[..]);
    let storage = limiting_storage(&Vec::from_iter(servers), teams);

    let generation = cluster_state.generation.iter();
    let logs = generation.clone().flat_map(|generation| generation.logs.teams.iter().flatten());
    // While other machines have room, a log moves there once its disk is really full.
    let has_room = |node: &&Node| full_disk(node, promises.on_disk_of(node), settings).is_none();
    let roomy = nodes.values().filter(has_room).map(|node| &node.info.process.machine);
    let can_logs_move = BTreeSet::from_iter(roomy).len() >= COPIES;
    let full_logs = logs.filter_map(|log| {
        let node = nodes.get(&log.address)?;
        full_disk(node, if can_logs_move { 0 } else { promises.on_disk_of(node) }, settings)
    });
    let pipeline = generation.flat_map(|generation| generation.processes());
    let pipeline = pipeline.filter_map(|process| saturation(nodes.get(&process.address)?));

    let beside_sequencer = lag_beside_sequencer(nodes, cluster_state, watermark);
    let spreading = distribution.and_then(|it| spreading(nodes, it.spreading_backlog));
    let others = [
        commit_queues(nodes, cluster_state),
        storage,
        widespread_reads(nodes),
        beside_sequencer,
        spreading,
    ]
    .into_iter()
    .flatten();
    let Some(Bottleneck { space, backlog, cause, node }) =
        full_logs.chain(pipeline).chain(others).max()
    else {
        return Throttle { reason: slow_commits(nodes, cluster_state), ..Throttle::default() };
    };
    let advice = if space > Space::Enough { ": free some space" } else { "" };
    let is_saving_room =
        space == Space::Spent && distribution.is_some_and(|it| it.stranded_shards > 0);
    let admission = Admission { backlog, is_crowded: true, space, is_saving_room };
    Throttle { admission, reason: Some(format!("{cause} on {node}{advice}")) }
}

/// The bottleneck in storage that the cluster is slowed for, if there is one.
fn limiting_storage<'a>(
    servers: &[Server<'a>],
    teams: Option<&[Vec<NodeId>]>,
) -> Option<Bottleneck<'a>> {
    let mut by_machine = BTreeMap::new();
    for &(_, machine, bottleneck) in servers {
        let worst = by_machine.entry(machine).or_insert(None);
        *worst = bottleneck.max(*worst);
    }
    let mut bottlenecks: Vec<_> = by_machine.into_values().collect();
    bottlenecks.sort_unstable_by(|a, b| b.cmp(a));
    // A team has three machines, so its best is no worse than the third worst of all. Three full
    // disks count whatever their teams, since waiting frees no space.
    let third = (*bottlenecks.get(COPIES - 1)?)?;
    let Some(teams) = teams.filter(|_| third.space == Space::Enough) else { return Some(third) };

    let by_node: BTreeMap<_, _> =
        servers.iter().map(|&(node, _, bottleneck)| (node, bottleneck)).collect();
    let best = |team: &Vec<NodeId>| *team.iter().filter_map(|node| by_node.get(node)).min()?;
    let widespread = bottlenecks[bottlenecks.len() / MACHINES_PER_STRAGGLER];
    teams.iter().filter_map(best).chain(widespread).max().min(Some(third))
}

fn bottleneck<'a>(node: &Node<'a>, backlog: Duration, cause: &'static str) -> Bottleneck<'a> {
    Bottleneck { space: Space::Enough, backlog, cause, node: &node.info.process.address }
}

fn full_disk<'a>(
    node: &Node<'a>,
    promised_bytes: u64,
    settings: &Settings,
) -> Option<Bottleneck<'a>> {
    let promised =
        promised_bytes.saturating_sub(settings.disk_reserve_bytes / RESERVE_LENT_DIVISOR);
    let space = match node.report.disk_free_bytes {
        free if free < settings.disk_reserve_bytes / RESERVE_SPENT_DIVISOR => Space::Spent,
        free if free.saturating_sub(promised) < settings.disk_reserve_bytes => Space::Low,
        _ => return None,
    };
    Some(Bottleneck { space, ..bottleneck(node, Duration::ZERO, "the disk is nearly full") })
}

fn saturation<'a>(node: &Node<'a>) -> Option<Bottleneck<'a>> {
    let busy = bottleneck(node, Duration::ZERO, "the commit pipeline's processor is saturated");
    (node.report.busy > BUSY_CROWDED).then_some(busy)
}

/// What holds commits up makes queues at all proxies, so the middle one decides. If only one
/// has a queue, its clients move to the others.
fn commit_queues<'a>(nodes: &Nodes<'a>, cluster_state: &ClusterState) -> Option<Bottleneck<'a>> {
    let proxies = cluster_state.generation.iter().flat_map(|generation| &generation.proxies);
    let mut proxies: Vec<_> = proxies.filter_map(|proxy| nodes.get(&proxy.address)).collect();
    proxies.sort_by_key(|proxy| proxy.report.commit_wait);
    let middle = proxies.get(proxies.len() / 2)?;
    let wait = middle.report.commit_wait;
    (wait > WAIT_NEGLIGIBLE)
        .then(|| bottleneck(middle, wait, "commits are queueing for the logs, at the proxy"))
}

/// Proxies hold transactions back for delays that they see themselves, of which no node may report the cause.
fn slow_commits(nodes: &Nodes, cluster_state: &ClusterState) -> Option<String> {
    let proxies = &cluster_state.generation.as_ref()?.proxies;
    let has_held_back =
        |it: &&Process| nodes.get(&it.address).is_some_and(|it| it.report.has_held_back);
    let proxy = proxies.iter().filter(has_held_back).nth(proxies.len() / 2)?;
    Some(format!("commits are slow in the pipeline, as at the proxy on {}", proxy.address))
}

/// A load that is filling the cluster waits for its first servers to give their shards away.
fn spreading<'a>(nodes: &Nodes<'a>, backlog: Duration) -> Option<Bottleneck<'a>> {
    let fullest = nodes.values().max_by_key(|node| node.report.storage.as_ref().map(|it| it.bytes));
    let cause = "a load is arriving faster than it can be spread from storage";
    fullest.filter(|_| !backlog.is_zero()).map(|node| bottleneck(node, backlog, cause))
}

fn lag_beside_sequencer<'a>(
    nodes: &Nodes<'a>,
    cluster_state: &ClusterState,
    watermark: Version,
) -> Option<Bottleneck<'a>> {
    let node = nodes.get(&cluster_state.generation.as_ref()?.sequencer.address)?;
    let storage = node.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
    let lag = lag(node, storage, watermark);
    let backlog = lag.saturating_sub(LAGS_BESIDE_SEQUENCER.start) / LAG_DIVISOR;
    (node.report.busy > BUSY_CROWDED && LAGS_BESIDE_SEQUENCER.contains(&lag))
        .then(|| bottleneck(node, backlog, "storage is behind, beside the sequencer"))
}

/// A lower bound on storage's lag: it may have caught up since its report.
fn lag(node: &Node, storage: &StorageReport, watermark: Version) -> Duration {
    watermark.time_since(storage.applied.version).saturating_sub(node.age)
}

/// Reads that wait in one range hold back the clients that make them, and must not hold back others. So they count
/// only if most servers have them.
fn widespread_reads<'a>(nodes: &Nodes<'a>) -> Option<Bottleneck<'a>> {
    let servers = nodes.values().filter_map(|node| {
        let storage = node.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
        let cause = "storage's disks are not keeping up with reads, as";
        let refusals =
            storage.is_refusing_reads.then(|| bottleneck(node, BACKLOG_WHEN_REFUSING_READS, cause));
        // Old reads at a server with time to spare are only those of long transactions.
        let wait = Some(storage.read_age_min).filter(|&wait| wait > WAIT_NEGLIGIBLE);
        let saturated = (node.report.busy > BUSY_CROWDED).then(|| {
            bottleneck(node, wait.unwrap_or_default(), "storage's processors are saturated, as")
        });
        Some(refusals.max(saturated))
    });
    let mut servers = Vec::from_iter(servers);
    servers.sort_unstable_by(|a, b| b.cmp(a));
    *servers.get((servers.len() / 2).max(COPIES - 1))?
}

fn storage_bottleneck<'a>(
    node: &Node<'a>,
    promised_bytes: u64,
    settings: &Settings,
    watermark: Version,
) -> Option<Bottleneck<'a>> {
    let storage = node.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
    let lag = lag(node, storage, watermark).saturating_sub(LAG_NEGLIGIBLE);
    let backlogs = [
        (lag / LAG_DIVISOR, "storage is behind the logs, as"),
        (storage.write_backlog, "storage's disks are not keeping up with writes, as"),
    ];
    let causes = backlogs.into_iter().filter(|(backlog, _)| !backlog.is_zero());
    let bottlenecks = causes.map(|(backlog, cause)| bottleneck(node, backlog, cause));
    bottlenecks.chain(full_disk(node, promised_bytes, settings)).max()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BootId, Release, status::NodeClass};

    use super::*;

    /// Of `count` machines, in teams of neighbours, each that is `behind` is so by its number.
    fn backlog(count: u64, behind: &[u64], down: &[u64], knows_teams: bool) -> Option<u64> {
        let machines = Vec::from_iter((0..count).map(|n| Machine::new(format!("m{n}"))));
        let node = &Address::new("m:4500");
        let servers = (0..count).zip(&machines).filter(|(n, _)| !down.contains(n));
        let servers = servers.map(|(n, machine)| {
            let (space, backlog) = (Space::Enough, Duration::from_secs(n));
            let bottleneck = Bottleneck { space, backlog, cause: "", node };
            (NodeId(n), machine, behind.contains(&n).then_some(bottleneck))
        });
        let teams = Vec::from_iter((2..count).map(|n| (n - 2..=n).map(NodeId).collect()));
        let bottleneck = limiting_storage(&Vec::from_iter(servers), knows_teams.then_some(&teams));
        bottleneck.map(|bottleneck| bottleneck.backlog.as_secs())
    }

    #[test]
    fn a_large_cluster_is_slowed_for_a_team_and_not_for_any_three() {
        assert_eq!(backlog(100, &[10, 20, 30], &[], true), None);
        assert_eq!(backlog(100, &[10, 11, 12, 50, 60, 70], &[], true), Some(10));
        assert_eq!(backlog(100, &[10, 11, 50], &[12], true), Some(10));
        assert_eq!(backlog(100, &[10, 20, 30], &[], false), Some(10));
    }

    /// Three machines, each with a gigabyte free and with these volumes and unwritten bytes.
    fn space(volumes: [Option<u64>; 3], unwritten_bytes: u64) -> Space {
        let infos = [0, 1, 2].map(|n| {
            let (address, machine) =
                (Address::new(format!("m{n}:1")), Machine::new(format!("m{n}")));
            let process = Process { address, machine, boot: BootId(n) };
            let (class, release) = (NodeClass::Any, Release::default());
            NodeInfo { id: NodeId(n), process, class, zone: None, release }
        });
        let reports = volumes.map(|volume| {
            let storage =
                StorageReport { holds_shards: true, unwritten_bytes, ..Default::default() };
            NodeReport {
                disk_free_bytes: 1 << 30,
                volume,
                storage: Some(storage),
                ..Default::default()
            }
        });
        let nodes = infos.iter().zip(&reports).map(|(info, report)| {
            (&info.process.address, Node { info, report, age: Duration::ZERO })
        });
        let (nodes, settings) = (nodes.collect(), Settings::default());
        let promises = Promises::of(&nodes, Version(0));
        let full =
            |node| storage_bottleneck(node, promises.on_disk_of(node), &settings, Version(0));
        nodes.values().filter_map(full).map(|it| it.space).min().unwrap_or(Space::Enough)
    }

    #[test]
    fn the_reserve_counts_what_all_nodes_on_a_disk_have_yet_to_write() {
        assert_eq!(space([None; 3], 300 << 20), Space::Enough);
        assert_eq!(space([1, 2, 3].map(Some), 300 << 20), Space::Enough);
        assert_eq!(space([Some(1); 3], 300 << 20), Space::Low);
        assert_eq!(space([None; 3], 600 << 20), Space::Low);
        assert_eq!(space([None; 3], u64::MAX), Space::Low, "clears must still commit");
    }

    #[test]
    fn many_stragglers_slow_it_too_but_two_never_do() {
        let every_fifth = Vec::from_iter((1..=11).map(|n| 5 * n));
        assert_eq!(backlog(100, &every_fifth, &[], true), Some(5));
        assert_eq!(backlog(100, &every_fifth[1..], &[], true), None);
        assert_eq!(backlog(12, &[1, 5, 9], &[], true), Some(1));
        assert_eq!(backlog(5, &[1, 2], &[0], true), None);
    }
}
