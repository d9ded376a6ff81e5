//! What nodes tell the controller, and what the controller tells people.

pub mod health;
pub mod upgrade;

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Address, BatchId, BatchNumber, Configuration, GenerationId, Key, KeyRange, Machine, NodeId,
    Process, ProtocolVersion, Release, Version, Zone,
    shard_map::Replica,
    snapshots::{ListedSnapshot, SnapshotId},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Controller,
    Sequencer,
    Proxy,
    Resolver,
    Log,
    /// Beside `Log`, for a member of the order team.
    Order,
    Storage,
    Distributor,
}

/// What a node's hardware is good for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeClass {
    #[default]
    Any,
    /// Holds shards, and takes pipeline roles only when nobody else can.
    Storage,
    /// Is first in line for pipeline roles, and holds shards only when nobody else can.
    Pipeline,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub process: Process,
    pub class: NodeClass,
    pub zone: Option<Zone>,
    pub release: Release,
}

impl NodeInfo {
    /// The node as the shard map names it.
    pub fn replica(&self) -> Replica {
        let Process { address, machine, .. } = self.process.clone();
        Replica { node: self.id, address, machine, zone: self.zone.clone() }
    }
}

/// Sent with every heartbeat, so it must stay small.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    /// Processor time since the process started: all threads, kernel included.
    pub cpu: Duration,
    /// For how much of the last fifth of a second its event loop was busy, from 0 to 1.
    /// A proxy reports more if its network is the busier.
    pub busy: f32,
    /// `None` if that is not known, and the node is then taken to have a core of its own.
    pub cores: Option<Cores>,
    pub cpu_quota: Option<CpuQuota>,
    /// It has to read values on threads.
    pub lacks_io_uring: bool,
    /// Of the processor time that its machine has wanted in the last minutes, the share that its host withheld.
    pub withheld_share: f32,
    pub stalls: Stalls,
    pub links: Links,
    /// Some of its misdials of the last few seconds.
    pub misdials: Vec<Misdial>,
    pub disk_free_bytes: u64,
    /// The same for nodes that share their free space, if that is known.
    pub volume: Option<u64>,
    /// The id of its kernel, if no operator has named its machine. Nodes with the same fail together.
    pub unnamed_host: Option<u64>,
    /// Why the disk cannot be written now, if it cannot.
    pub disk_error: Option<String>,
    /// The disk error is only that of storage, so the log may still work.
    pub is_disk_error_of_storage: bool,
    /// The node's log is still reading the disk, and would keep a recovery waiting.
    pub is_loading: bool,
    /// How long its log or its coordinator has been waiting for a write that is under way.
    pub write_wait: Duration,
    /// Its log's second longest write of the last minute.
    pub recurring_write: Duration,
    /// `None` from a node that does not say.
    pub present: Option<PresentDelays>,
    /// From the sequencer: the logs that have long been far slower than their teams.
    pub slow_logs: Vec<Address>,
    /// If the node is a coordinator that may vote: in which epoch, and what it has promised.
    pub voting: Option<(u64, crate::Ballot)>,
    /// The highest watermark that the node has seen.
    pub watermark: BatchId,
    /// How long the oldest commit at the node's proxy has waited for a batch.
    pub commit_wait: Duration,
    /// The node's proxy has lately kept transactions of normal priority waiting, for most of the time.
    pub has_held_back: bool,
    /// The mutations that the node has committed as a proxy, since the process started.
    pub committed_bytes: u64,
    pub commit_rates: CommitRates,
    pub storage: Option<StorageReport>,
    pub resolver: Option<ResolverReport>,
    /// From the node that runs the backup, if one is running.
    pub backup: Option<BackupReport>,
    /// How the node's latest tests of its disk went.
    pub disk_test: Option<DiskTest>,
    /// The last batch that its log should have, and has found damaged or missing, or zero. `None`
    /// while it cannot tell.
    pub log_lacks_through: Option<BatchNumber>,
    /// The retired generations, each with a team, of which its log has every batch that is still kept. It
    /// has written or read them all since it started, and need not be a member.
    pub whole_logs: Vec<(GenerationId, usize)>,
    /// It does not know yet how far its store has got.
    pub is_opening_store: bool,
    /// The memory that it has for the payloads that all proxies have in flight.
    pub payload_room_bytes: usize,
    /// As proxy, it has lately been too slow with a large commit, and far slower than another node.
    pub has_narrow_link: bool,
    pub dropped_commits: DroppedCommits,
}

/// The answers that a node has lately given as a proxy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRates {
    pub committed_per_second: u64,
    pub conflicts_per_second: u64,
}

/// Whether a log has commits that a forced recovery has dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DroppedCommits {
    #[default]
    None,
    /// The log has yet to learn the branch point, or to read its segments.
    Unknown,
    SetAside,
}

impl DroppedCommits {
    /// What operators call them, in place of a store's name.
    pub const NAME: &str = "log";
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiskTest {
    /// A small write takes about this long, or longer.
    Took(Duration),
    Failed,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupReport {
    /// The age of the newest moment that can be restored. `None` if none can yet.
    pub lag: Option<Duration>,
    /// Stretches that cannot be restored, after the first that can.
    pub gaps: u32,
    /// Why the backup is not advancing, if that is known.
    pub trouble: Option<String>,
}

impl BackupReport {
    /// Whether the backup fails, lags by more than it promises to, or can restore nothing yet.
    pub fn is_behind(&self) -> bool {
        self.trouble.is_some() || self.lag.is_none_or(|lag| lag > Duration::from_secs(10))
    }
}

/// The processor cores that a node may run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cores {
    /// The same for nodes that have the same cores, whatever machines they name.
    pub id: u64,
    pub count: u32,
}

/// The limit that a node's control group puts on its processor time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuQuota {
    pub cores: f32,
    /// The share of the last few seconds' periods in which the group used it up, and was stopped.
    pub throttled: f32,
}

/// How much a node's event loop is kept from running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    /// Of the last second or two, from 0 to 1. Time in which it worked does not count.
    pub share: f32,
    /// The second longest of the last minute.
    pub recurring: Duration,
}

/// A node's longest delays of the last five seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PresentDelays {
    pub stall: Duration,
    /// Of its log, with the write that is under way.
    pub write: Duration,
}

/// What a node's probes have shown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Links {
    /// The peers that it cannot reach, or that cannot reach it.
    pub broken: Vec<Process>,
    /// Whether it has found out about all its peers.
    pub are_tested: bool,
    /// Whether some link has lately lost packets.
    pub has_lost_packets: bool,
    /// With how many machines.
    pub lossy_peers: u32,
    /// That keeps happening, with more peers than could be at fault themselves.
    pub is_lossy: bool,
    pub holds: Holds,
    /// Whether some link has lately carried a heavy load.
    pub are_loaded: bool,
    pub round_trip: Duration,
}

/// The probes that lost packets have held up in the last few seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    /// Of all probes, without the two worst links.
    pub share: f32,
    /// In how many tenths of that time.
    pub tenths: u8,
}

/// A connection that was meant for one node, and has reached another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Misdial {
    pub dialled: Address,
    pub reached: Address,
}

impl Misdial {
    pub const REMEDY: &str = "look for a stale DNS record, or a forwarder with the wrong target";
}

impl fmt::Display for Misdial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} leads to another node, {}", self.dialled, self.reached)
    }
}

/// What one connection has sent so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packets {
    pub sent: u32,
    /// May fall again, when a packet turns out to have arrived after all.
    pub lost: u32,
}

/// Why a node that is up is unfit for a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// Its links to three machines or more are broken, so it counts as down.
    Unreachable,
    /// It has one or two broken links, which may also be the fault of their other ends.
    BrokenLinks,
    PacketLoss,
    Stalls,
    HungDisk,
    SlowLog,
    NarrowLink,
}

impl Problem {
    /// Whether the node does all its work, but late.
    pub fn is_slowness(self) -> bool {
        matches!(self, Self::PacketLoss | Self::Stalls | Self::SlowLog | Self::NarrowLink)
    }
}

impl fmt::Display for Problem {
    /// The end of a sentence that begins with the node's address.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unreachable => "cannot be reached by other machines",
            Self::BrokenLinks => "has a broken link",
            Self::PacketLoss => "loses packets",
            Self::Stalls => "is starved of processor time",
            Self::HungDisk => "has a disk that hangs",
            Self::SlowLog => "is far slower than its team, as log",
            Self::NarrowLink => "has a link that is slow, or too narrow for large commits",
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StorageReport {
    /// The last batch applied.
    pub applied: BatchId,
    /// The last batch that would survive a power cut.
    pub durable: BatchId,
    /// Whether the server can serve all the system keys.
    pub holds_map: bool,
    /// Whether the server holds or is copying any range at all.
    pub holds_shards: bool,
    /// Whether the server keeps a damaged or outdated store, until it has copied all its shards
    /// afresh.
    pub is_rebuilding: bool,
    /// The stores that are kept for `ledgerline salvage`.
    pub set_aside: Vec<String>,
    /// The folders in `storage` that are not the node's own stores. Only a person removes them.
    pub unknown_folders: Vec<String>,
    /// The snapshots that it has saved, each with the disk space that the live store does not share.
    pub snapshots: Vec<(SnapshotId, u64)>,
    /// Those in which it has met damage. They count as no copies, but may be the last of some rows.
    pub damaged_snapshots: Vec<SnapshotId>,
    pub bytes: u64,
    /// Whether the server holds far more data than it can cache.
    pub is_beyond_memory: bool,
    /// How full the memory for versions not yet in the engine is, from 0 to 1.
    pub window_fullness: f32,
    /// The backlog for which proxies would slow commits to the rate at which the engine takes them.
    pub write_backlog: Duration,
    /// The garbage that the engine should have collected by now.
    pub debt_bytes: u64,
    /// The disk space that what it has applied is yet to take.
    pub unwritten_bytes: u64,
    /// The age of the read version of the freshest recent read, when the server got to it. Unless
    /// all transactions are long ones, this is how long reads wait in their sockets.
    pub read_age_min: Duration,
    /// Whether reads have lately been refused because too many were waiting for the disk.
    pub is_refusing_reads: bool,
    pub reads_per_second: u64,
    pub written_bytes_per_second: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResolverReport {
    /// A transaction counts at only one of the resolvers that it visits, so their rates add up.
    pub transactions_per_second: u64,
    /// An estimate of the conflict ranges checked, which is a resolver's work.
    pub ranges_per_second: u64,
    pub conflicts_per_second: u64,
    /// A few keys, in order, that cut this resolver's recent work into equal parts.
    pub quantiles: Vec<Key>,
    /// The ranges with most conflicts, and their conflicts a second.
    pub hot_ranges: Vec<(KeyRange, u64)>,
}

/// The distributor's summary of the shard map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    pub shards: u64,
    /// The shards that are being moved, or waiting to be.
    pub shards_moving: u64,
    pub moved_bytes_per_second: u64,
    /// How far moves are behind a load that is filling the cluster. Transactions are slowed for it.
    pub spreading_backlog: Duration,
    /// No copy is missing, no disk is full, and no load is filling the cluster. So copying gives way
    /// to applications.
    pub can_copies_wait: bool,
    /// The fewest live copies that any shard has.
    pub copies_min: u32,
    /// The shards of which no running owner or destination has a whole copy, not even on a disk that
    /// cannot be written, unless each owner has a damaged one. While there are any, the logs are not
    /// trimmed and balancing waits.
    pub stranded_shards: u64,
    /// The owners of those shards, and their destinations that are not running.
    pub stranded_on: Vec<Replica>,
    /// Every batch up to here is durable on all of its owners, so losing logs cannot lose it.
    pub durable: BatchNumber,
    /// Logs may forget every batch up to here, which is a little before the trim point.
    pub trim: BatchNumber,
    /// The storage servers that the map names, as owners or destinations.
    pub servers_in_use: Vec<Replica>,
    /// The sets of servers that own some shard together, or soon will.
    pub teams: Vec<Vec<NodeId>>,
    /// The servers in use that are of the pipeline class, for want of anyone better.
    pub fallback_servers: Vec<Replica>,
    /// The servers that have failed, and that no other can replace. The logs keep all that these
    /// have missed.
    pub irreplaceable: Vec<Replica>,
    /// Of the holds that are not broken, the one that has the logs keep most.
    pub oldest_hold: Option<NamedHold>,
    /// If not, any batch that the logs keep may be under a hold.
    pub are_holds_known: bool,
    /// Oldest first, with those that have lately ended.
    pub snapshots: Vec<ListedSnapshot>,
    /// Whether some shard may ever have been written off. Then any old store may have the last of its rows.
    pub may_have_write_offs: bool,
    /// The revision of the cluster state whose exclusions the distributor had taken in.
    pub exclusions_as_of: Option<u64>,
    /// The boots of the servers in use that it goes by. A later boot may have another store.
    pub boots: Vec<crate::BootId>,
}

impl Distribution {
    /// Whether the snapshot is not known to have ended.
    pub fn may_have_snapshot(&self, id: SnapshotId) -> bool {
        !self.are_holds_known
            || self.snapshots.iter().any(|it| it.snapshot.id == id && it.snapshot.ended.is_none())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedHold {
    /// As in [`crate::holds::key`].
    pub name: String,
    pub version: Version,
    /// For how long the cluster has run since that version.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    /// `None` while the node is up, and not [unreachable](Problem::Unreachable).
    pub down_for: Option<Duration>,
    pub problem: Option<Problem>,
    pub roles: Vec<Role>,
    /// The last report heard from the node.
    pub report: NodeReport,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether transactions can commit, if only clears, and every key can be read. People and scripts are
    /// told [`Self::is_fully_available`].
    pub available: bool,
    /// How many more machines, the worst chosen, could be lost with no data lost, held commits
    /// and snapshots included, and commits going on.
    pub failures_survivable: u32,
    /// The same if snapshots may be lost. Their copies are not made up, so only this recovers by itself.
    pub failures_survivable_without_snapshots: u32,
    /// The zones that could not be lost whole, with no data lost and commits going on.
    pub vital_zones: Vec<Zone>,
    /// In plain words, what the cluster is waiting for. Commits may go on meanwhile.
    pub waiting_for: Option<String>,
    /// Too many coordinators are silent or have lost their disks for the rest to prove that they
    /// have the newest cluster state, or likewise too many logs of a team. Unless some come back,
    /// only a forced recovery can go on.
    pub is_quorum_lost: bool,
    /// In plain words, why transactions are being slowed.
    pub limited_by: Option<String>,
    /// The ordinal of the current generation, which rises by one with each recovery.
    pub generation: u64,
    pub version: Version,
    /// `None` if the node that answers knows of no cluster.
    pub cluster_version: Option<ProtocolVersion>,
    pub configuration: Configuration,
    /// With less disk than this free, a node holds up commits.
    pub disk_reserve_bytes: u64,
    /// The timeout in force: the setting, or more while most machines are slow.
    pub failure_timeout: Duration,
    /// Excluded machines that no longer hold any role, shard, or commit that the logs keep.
    pub safe_to_remove: Vec<Machine>,
    /// `None` until the distributor has reported to this controller.
    pub distribution: Option<Distribution>,
    pub nodes: Vec<NodeStatus>,
    /// Nodes that the cluster state or the map names, or that earlier controllers knew, but that the one
    /// answering has never heard from.
    pub unheard: Vec<Address>,
    /// Silent nodes whose machines have been neither excluded nor declared lost: at least one of each.
    pub missing: Vec<Process>,
    /// The last few recoveries, oldest first.
    pub recoveries: Vec<RecoveryStatus>,
    /// Only a tenant's status has this: whether the whole one was [healthy](health::is_healthy).
    pub redacted_health: Option<bool>,
    /// Disks are so full that an application's commits are refused, unless they only clear.
    pub refuses_writes: bool,
    pub silent_keepers: Vec<SilentKeeper>,
    /// The snapshots that have too few copies of some key on running nodes, each with that number.
    pub short_snapshots: Vec<(SnapshotId, u32)>,
    /// The machines that an operator has declared lost, for as long as the map or the coordinators name them.
    pub declared_lost: Vec<Machine>,
}

/// A node that is down, and that last had data of which the cluster makes no new copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SilentKeeper {
    pub address: Address,
    pub machine: Machine,
    /// `None` stands for rows that are set aside.
    pub snapshot: Option<SnapshotId>,
}

impl Status {
    /// What a coordinator waits for if the others no longer answer it. It cannot tell what they need.
    pub const DECLARED_LOST: &str =
        "the other coordinators to elect a controller, since this one was declared lost";
    /// The command that [`Self::waiting_for`] names if a start must count on a coordinator with an empty disk.
    pub const CONFIRM_START: &str = "ledgerline confirm-start";
    /// What the cluster waits for if it can serve no key, and no command can give any up.
    pub const NO_SHARD_MAP: &str = "one of the storage servers that hold the shard map";
}

impl Status {
    /// Whether an application can read and write every key.
    pub fn is_fully_available(&self) -> bool {
        self.available && !self.refuses_writes
    }

    /// Whether it is called available by somebody who has yet to hear where the shards are, as during a change of
    /// controller.
    pub fn is_only_hopeful(&self) -> bool {
        let is_final = self.is_quorum_lost || self.redacted_health.is_some();
        self.available && self.distribution.is_none() && !is_final
    }

    /// How the backup is doing, if one is running.
    pub fn backup(&self) -> Option<&BackupReport> {
        let mut up = self.nodes.iter().filter(|node| node.down_for.is_none());
        up.find_map(|node| node.report.backup.as_ref())
    }

    /// The nodes that last said that they have the snapshot, each with the disk space that it holds there.
    pub fn keepers_of(&self, id: SnapshotId) -> impl Iterator<Item = (&NodeStatus, u64)> {
        self.nodes.iter().filter_map(move |node| {
            let saved = node.report.storage.as_ref()?.snapshots.iter().find(|it| it.0 == id)?;
            Some((node, saved.1))
        })
    }

    /// Whether a node of `machine` has a copy of a snapshot, which no other node would make up. A silent node still
    /// has those that it last reported, until they are known to have ended.
    pub fn has_snapshots_on(&self, machine: &Machine) -> bool {
        let may_be_readable =
            |id: &SnapshotId| self.distribution.iter().all(|it| it.may_have_snapshot(*id));
        self.nodes.iter().filter(|it| it.info.process.machine == *machine).any(|node| {
            let mut kept = node.report.storage.iter().flat_map(|storage| &storage.snapshots);
            kept.any(|(id, _)| node.down_for.is_none() || may_be_readable(id))
        })
    }

    /// The status for viewers who may see no keys. Any new field that holds a key must be emptied
    /// here.
    pub fn without_keys(mut self) -> Self {
        self.configuration.locks.0.iter_mut().for_each(|lock| lock.range = KeyRange::USER);
        for NodeStatus { report, .. } in &mut self.nodes {
            if let Some(resolver) = &mut report.resolver {
                resolver.quantiles.clear();
                resolver.hot_ranges.iter_mut().for_each(|(range, _)| *range = KeyRange::USER);
            }
            // An error's text may quote a key.
            if let Some(trouble) = report.backup.as_mut().and_then(|it| it.trouble.as_mut()) {
                *trouble = "`ledgerline backup status` says why it is not advancing".into();
            }
        }
        for listed in self.distribution.iter_mut().flat_map(|it| &mut it.snapshots) {
            listed.snapshot.range = KeyRange::ALL;
        }
        if let Some(hold) = self.distribution.as_mut().and_then(|it| it.oldest_hold.as_mut()) {
            hold.name = "hidden".into();
        }
        self
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    /// The ordinal of the generation that the recovery began.
    pub generation: u64,
    pub reason: String,
    /// How long ago the recovery ended.
    pub age: Duration,
    pub seal: Duration,
    pub copy_tail: Duration,
    pub swap: Duration,
}
