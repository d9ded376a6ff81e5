//! What the node's tasks share.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
};

use ledgerline_client::Database;
use ledgerline_controller::Controller;
use ledgerline_coordinator::Coordinator;
use ledgerline_host::Host;
use ledgerline_log::Log;
use ledgerline_protocol::{
    Address, BatchId, ClusterFile, ClusterState, FoundingId, Version, messages::control::GetStatus,
};
use ledgerline_proxy::ClientLines;
use ledgerline_rpc::{Responder, Rpc};
use ledgerline_runtime::{Disk, Instant, Signal, Tasks};
use ledgerline_storage::Storage;

use super::{
    disk_test::DiskTester,
    load::{Load, Withheld},
    pipeline::Pipelines,
};
use crate::{backup::Backup, change_feed::ChangeFeeds, tenants::Tenants};

pub(super) struct Node {
    pub(super) host: Rc<Host>,
    pub(super) tasks: Tasks,
    pub(super) tenants: Rc<Tenants>,
    pub(super) cluster: ClusterFile,
    pub(super) disk: Arc<dyn Disk>,
    /// `disk`, and the log's if it has its own. The node is as full and as slow as the worse of them.
    pub(super) disks: Vec<Arc<dyn Disk>>,
    pub(super) leaving: Signal<bool>,
    /// The cluster state that is on disk.
    pub(super) remembered: Signal<Option<Arc<ClusterState>>>,
    /// The cluster state for which this node has [stopped](super::revival).
    pub(super) overtaken_by: Signal<Option<Arc<ClusterState>>>,
    /// As in its [`Identity`](super::Identity).
    pub(super) contacts: RefCell<Vec<Address>>,
    /// Connections that name no founding, and so reach nodes of other foundings.
    pub(super) any_founding: Rpc,
    /// The connections for the requests that it relays.
    pub(super) relay_rpc: Rpc,
    pub(super) relayed_resolves: ClientLines,
    pub(super) refusal_logged: Cell<Option<Instant>>,
    pub(super) offers: Cell<Offers>,
    pub(super) coordinator: Rc<Coordinator>,
    pub(super) controller: Signal<Option<Rc<Controller>>>,
    pub(super) pipeline: Rc<Pipelines>,
    pub(super) log: Rc<Log>,
    pub(super) storage: Rc<Storage>,
    pub(super) database: Database,
    pub(super) backup: Rc<Backup>,
    pub(super) change_feeds: Rc<ChangeFeeds>,
    pub(super) sites: Rc<crate::standby::SiteService>,
    pub(super) load: RefCell<Load>,
    pub(super) withheld: RefCell<Withheld>,
    pub(super) disk_tester: DiskTester,
    /// The highest version that a controller has said to be committed.
    pub(super) committed: Cell<Version>,
    /// What a controller has last said in [`HeartbeatReply::copy_of`](ledgerline_protocol::messages::control::HeartbeatReply).
    pub(super) copy_of: RefCell<Option<Address>>,
    /// From the last boot. It counts until the generation with this ordinal has been recovered from.
    pub(super) bookmark: Option<(BatchId, u64)>,
    /// Those that this node may forward, and those that it may not.
    pub(super) status_requests: [StatusRequests; 2],
}

/// Any client may ask for a status, which costs the controller far more than it costs the client.
/// So a node gets one at a time for them, and gives it to all who had asked before it began.
#[derive(Default)]
pub(super) struct StatusRequests {
    pub waiting: RefCell<Vec<Responder<GetStatus>>>,
    pub is_serving: Cell<bool>,
}

/// What a node remembers of the foundings that it is offered, until it restarts.
#[derive(Clone, Copy, Default)]
pub(super) struct Offers {
    /// The last that an operator's command has asked this node to join.
    pub commanded: Option<FoundingId>,
    /// The last that had no branch point yet, and when it was first offered.
    pub undecided: Option<(FoundingId, Instant)>,
    /// The last that the node has stayed out of.
    pub declined: Option<FoundingId>,
}
