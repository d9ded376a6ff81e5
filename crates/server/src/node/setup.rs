//! What a node is started with, and how it can end.

use std::{io, rc::Rc, sync::Arc};

use ledgerline_engine::Custody;
use ledgerline_host::{
    Settings,
    halt::{OtherRun, Reason},
};
use ledgerline_protocol::{
    Address, ClusterFile, ClusterId, Machine, Zone, release::Incompatible, status::NodeClass,
};
use ledgerline_runtime::{Disk, Listener, ObjectStores, Runtime};
use ledgerline_storage::Stranger;

pub struct NodeOptions {
    pub cluster: ClusterFile,
    /// Where others reach this node.
    pub address: Address,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub class: NodeClass,
    pub settings: Settings,
}

/// All that a node touches of the world.
pub struct Hardware {
    pub runtime: Runtime,
    pub listener: Box<dyn Listener>,
    pub disk: Arc<dyn Disk>,
    /// The log's folder, if that is not `disk`.
    pub log_disk: Option<Arc<dyn Disk>>,
    pub stores: Rc<dyn Custody>,
    pub object_stores: Arc<dyn ObjectStores>,
}

/// Why a node has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The node was told to stop.
    Left,
    /// The node's folder has moved to a new founding, and it must be started again.
    Restart,
}

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot use the data folder")]
    Disk(#[from] io::Error),
    #[error(
        "the data folder belongs to cluster {found}, but the cluster file names {expected}: \
         use that cluster's file, or another folder"
    )]
    WrongCluster { found: ClusterId, expected: ClusterId },
    #[error(
        "the data folder has {data}, but no intact `identity.0` or `identity.1`, and no `founding-` file: \
         put one back, or erase the whole folder"
    )]
    DataWithoutIdentity { data: String },
    #[error(
        "the data folder has a store without a header, no intact `identity.0` or `identity.1`, and a \
         `founding-` file that names no node: add `-node-ID` to that name, with the id that this node logged \
         at its last start, or remove the folder `storage` if other nodes have its shards"
    )]
    StoreWithoutNodeId,
    #[error(
        "this is {own}, and the folder `storage/live` is not its own, since {why}. It is left as it is: \
         put this node's own back, or move that one out of the data folder"
    )]
    ForeignStore { own: String, why: Stranger },
    #[error(
        "the data folder has no intact `identity.0` or `identity.1`, and its `founding-` file names the \
         node that runs at {address}: after `-node-`, put the id that this node logged at its last start"
    )]
    IdTaken { address: Address },
    #[error(
        "another node, on machine {machine}, already answers at {address}: \
         give each node an --address of its own"
    )]
    AddressTaken { address: Address, machine: Machine },
    #[error(
        "{address} still runs the old release, and this upgrade cannot be made one node at a time. \
         The data folder is unchanged: stop all nodes, and then start them with this release"
    )]
    OldReleaseRuns { address: Address },
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    OtherRun(OtherRun),
    #[error(transparent)]
    LogFolder(#[from] LogFolderError),
}

#[derive(Debug, thiserror::Error)]
pub enum LogFolderError {
    #[error("cannot use --log-dir")]
    Disk(#[source] io::Error),
    #[error("this is a log folder: pass it as --log-dir, and the node's data folder as --data-dir")]
    GivenAsDataFolder,
    #[error("--log-dir is a node's data folder: give the log a folder of its own")]
    IsDataFolder,
    #[error(
        "this node's log is in another folder: pass the same --log-dir as before. To do without, move \
         all its `log-*` and `copying-*` files into the data folder, and then delete `{mark}` there"
    )]
    NotGiven { mark: String },
    #[error(
        "--log-dir does not have this node's log: mount its disk, or correct the path. If that log is \
         lost for good, delete `{mark}` in the data folder, and the node starts with an empty one"
    )]
    Missing { mark: String },
    #[error(
        "--log-dir belongs to another data folder, the one that has `{mark}`, and is left as it is: \
         correct --log-dir or --data-dir, or mount their disks. If that data folder is lost for good, \
         choose an empty --log-dir"
    )]
    Foreign { mark: String },
    #[error(
        "the data folder still has log files: move all its `log-*` and `copying-*` files into \
         --log-dir, and run `sync`"
    )]
    NotMoved,
}

impl From<Reason> for NodeError {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Erased(erased) => Self::Disk(io::Error::other(erased)),
            Reason::OtherRun(other_run) => Self::OtherRun(other_run),
            Reason::Unreadable(unreadable) => Self::Disk(unreadable.into()),
            Reason::Incompatible(incompatible) => incompatible.into(),
        }
    }
}
