//! Finding the cluster, staying in it, and operating it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Ballot, BatchId, BatchNumber, BootId, ClusterState, FoundingId, GenerationId,
    KeyRange, Machine, NodeId, Process, ProtocolVersion, Standing, StateId, Version, View,
    messages::coordinator::Answer,
    status::{Distribution, NodeInfo, NodeReport, NodeStatus},
};

/// To any node: its view, now and whenever it changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowView;

/// To any node, which asks the controller, or failing that says what it knows itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus {
    /// Set by a node that passes the question on, so that it goes no further.
    pub forwarded: bool,
}

/// To any node: the standing of the founding that it belongs to, unless it has joined none yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFounding;

/// Like [`GetFounding`], from a node of any founding, which tells its own standing first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeStandings(pub Standing);

/// To any node, which adds it to its metrics: what has happened since the client's last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportTransactions(pub crate::tally::Tallies);

/// To any node: its own metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMetrics;

/// To any node: its [`Identity`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identify;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub info: NodeInfo,
    pub founding: Option<FoundingId>,
    /// The newest chosen cluster state that the node knows.
    pub cluster_state: Option<Arc<ClusterState>>,
}

/// To any node: its [`DiskContents`]. Sent by `readdress` and `force-recover`, which found the
/// cluster again on the data that is left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskContents {
    pub info: NodeInfo,
    pub standing: Option<Standing>,
    pub cluster_state: Option<Arc<ClusterState>>,
    /// If the node is a coordinator: its register's epoch and contents.
    pub register: Option<(u64, Answer)>,
    /// The generations of which the node is a log, each with the index of its team. With each is
    /// the boot that wrote the log, which tells the member even if the node has lost its id.
    pub logs: BTreeMap<(GenerationId, usize), BootId>,
    /// The ranges that reach into the shard map, and that the node's stores may be able to serve.
    pub shard_map_parts: Vec<KeyRange>,
    /// For each store, the batch after which it would restart, and the ranges that it serves.
    pub stores: Vec<(BatchId, Vec<KeyRange>)>,
    /// The cluster's list of nodes, as far as this node's store has it on disk.
    pub listed_nodes: Vec<(Address, Machine)>,
}

/// To any node: this cluster state is chosen. A cluster is founded by telling its seeds the first
/// cluster state. Answered once the node would remember it after a power cut, or with `false` if it
/// has joined another founding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learn(pub Arc<ClusterState>);

/// To a coordinator or a log: what it knows of the run of a cluster state that the asker has been told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskAboutRun {
    pub told: Arc<ClusterState>,
    /// The [run](ClusterState::run) of the asker's own cluster state.
    pub askers: Option<GenerationId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunEvidence {
    /// The node is in that run or a later one, and has heard a controller since it started.
    Seen,
    /// Its folder has taken part in that run.
    Stored,
    Nothing,
    /// It is in the asker's run, and that has gone on beyond the point where the other began.
    Refuted,
}

/// To every node that can be reached: stop waiting for this machine, whose disks are gone. A node's address
/// in place of the name gives up only that node's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclareLost(pub Machine);

/// To every coordinator: the members with empty disks have lost them, and were not retired. So no later coordinators
/// exist. The reply says whether this one has yet to catch up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmStart;

/// The coordinators and logs of one cluster state that an operator has declared lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Declarations {
    pub coordinators: Vec<Machine>,
    pub logs: Vec<Machine>,
}

/// To any node: the [`Contact`] that it makes with each of these addresses that it knows as a node's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seek(pub Vec<Address>);

/// What comes of dialling a node's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// A node of this machine answers.
    Answers(Machine),
    /// A process answers, with this reason not to talk to the caller.
    Refuses(String),
    /// The port takes connections, and nothing answers in time.
    Open,
    /// The port is on the caller's own machine, and nothing listens on it.
    Closed,
    /// Nothing is known to come from the port itself. A firewall may answer, or a node that has another address.
    Silent,
}

/// To the controller, which answers once the change is chosen, or with its reason to refuse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Configure {
    Proxies(Option<u32>),
    Resolvers(Option<u32>),
    LogTeams(Option<u32>),
    Exclude(Vec<Machine>),
    Include(Vec<Machine>),
    /// Raises the cluster version to this one, unless it is there already.
    Finalize(ProtocolVersion),
    /// Places a restore's [lock](crate::locks), and answers after a recovery.
    Lock {
        id: u64,
        range: crate::KeyRange,
        present: crate::Version,
        /// All of an import's rows go through the logs, so a standby gets them.
        is_import: bool,
    },
    /// Lifts it for the versions from `at` on.
    Unlock {
        id: u64,
        at: crate::Version,
    },
    /// Changes the cluster's part in a pair of [sites](crate::site), and answers after a recovery.
    Site(crate::site::SiteChange),
}

/// To any node, from one that has no controller. Answered as soon as the receiver is the controller
/// or the two nodes' cluster states differ, and otherwise after a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindController {
    /// The revision of the asker's cluster state.
    pub revision: Option<u64>,
    /// Sent only after a [`FindControllerReply`] that `is_behind`: all nodes ask at once, and a cluster state can be
    /// large.
    pub cluster_state: Option<Arc<ClusterState>>,
    /// What the asker has been told about that revision.
    pub lost: Declarations,
    /// The asker, if it has a coordinator's disk and no coordinator's address.
    pub moved: Option<(NodeId, Process)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindControllerReply {
    /// The receiver's cluster state, if it is newer than the asker's.
    pub cluster_state: Option<Arc<ClusterState>>,
    /// The asker's cluster state is the newer, and it should send it.
    pub is_behind: bool,
    pub is_controller: bool,
    /// What the receiver has been told, if it has the same cluster state as the asker.
    pub lost: Declarations,
}

/// To the controller, which delays its reply until the view changes or the next heartbeat is due.
/// Each side takes the other's silence for failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The time of sending, by the sender's clock. A heartbeat that a partition held up may arrive
    /// after later ones.
    pub sent: Duration,
    pub info: NodeInfo,
    pub report: NodeReport,
    /// The edition of the last view that this node got from a controller.
    pub edition: (Ballot, u64),
    /// The longest that the controller may delay its reply, from the last directives.
    pub hold: Duration,
    /// The node is about to stop, and wants its roles moved first.
    pub leaving: bool,
    /// That of the node's cluster state.
    pub state: Option<StateId>,
    /// The last [`HeartbeatReply::copy_of`] that this boot has had, for the next controller.
    pub copy_of: Option<Address>,
    /// The length of the last [`HeartbeatReply::nodes`] that it has had.
    pub nodes_known: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The current view, or `None` if it has not changed.
    pub view: Option<View>,
    pub directives: Directives,
    /// The highest version that the controller knows to be committed.
    pub committed: Version,
    /// The node's folder is of another run, and the cluster goes on without it. The rest is not for this node.
    pub is_refused: bool,
    /// Where the node runs of whose folder this one has a copy.
    pub copy_of: Option<Address>,
    /// For a coordinator that lacks some: all nodes that the controller has heard, whom the next must tell of itself.
    pub nodes: Option<Vec<Address>>,
}

/// What the controller tells nodes that changes too often to belong in the view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directives {
    /// The longest that the next heartbeat will be held.
    pub hold: Duration,
    /// How much silence beyond what is expected counts as a failure.
    pub failure_timeout: Duration,
    /// Nodes that are missing, on probation or in doubt. They and the role holders probe each other.
    pub suspects: Vec<Process>,
    /// As in [`Membership::lost`], for the next controller.
    pub lost: BTreeSet<Machine>,
    /// Logs may forget every batch up to here.
    pub trim: BatchNumber,
    pub admission: Admission,
    /// The least that any node of the pipeline has reported. Zero if that is not known.
    pub payload_room_bytes: usize,
    /// How busy the cluster is, which sets the length of rounds.
    pub load_percent: u8,
    /// A log sends each subscriber about one message in this time. Zero in all but large clusters.
    pub stream_interval: Duration,
    /// As in [`Distribution::can_copies_wait`].
    pub can_copies_wait: bool,
}

/// How much proxies may let in. System transactions always pass.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// How far the cluster's slowest part is behind its work.
    pub backlog: Duration,
    /// Some part has nothing to spare, so batch work must give way.
    pub is_crowded: bool,
    pub space: Space,
    /// The space is spent, and the logs cannot be trimmed until an operator acts. What is left is kept
    /// for that, so nothing commits unasked.
    pub is_saving_room: bool,
}

/// What is left on the disks that commits depend on. The worse compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    #[default]
    Enough,
    /// Less than the reserve. Only transactions that do nothing but clear may commit.
    Low,
    /// Little of the reserve. Even a clear takes room in the logs, so nothing may commit.
    Spent,
}

/// From a thread that runs while the node's event loop does not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Beat {
    /// The event loop of the node with this address is overdue, but its process runs.
    Busy(Address),
    /// The node with this address has just been elected controller.
    Elected(Address),
}

/// To the controller: this generation is stuck, and here is who seems to be at fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Complain {
    pub generation: GenerationId,
    pub accuser: Address,
    pub accused: Address,
    /// What the accused did, as in "did not make a batch durable".
    pub symptom: String,
    /// On how many links the accuser has lately lost packets. Its heartbeats may be held up by that.
    pub lossy_peers: u32,
}

/// To any node, which pings the asker. If that works, it says how long it took, and what its connections have sent and lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub from: Address,
}

/// To any node, which sends [`Padding`] to each of `logs`, and says how long three took to get it, unless that
/// is too long to be of use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimeSample {
    pub logs: Vec<Address>,
}

/// To any node, which drops it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Padding(pub Bytes);

/// To the controller, from the distributor, a few times a second: its summary of the shard map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDistribution {
    /// The distributor's boot. A replaced distributor may go by an old map, so the controller
    /// ignores it.
    pub from: BootId,
    /// `None` while the distributor is taking over.
    pub distribution: Option<Distribution>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    /// The last node heard from at each address. Another id at a known address means a new disk.
    pub nodes: Vec<NodeStatus>,
    /// How long this controller has been listening. Nodes not listed were silent for all of it.
    pub listening_for: Duration,
    /// The machines that an operator has declared lost, and that have been silent ever since.
    pub lost: Vec<Machine>,
}
