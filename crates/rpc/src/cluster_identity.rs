//! Which cluster a process belongs to, which founding of it, and what version that is at.
//!
//! The cluster comes from the cluster file. The founding is learned, once, and then never changes.
//! Until then a process may talk to any, so a connection can be older than what either end knows.
//! Therefore a caller names its founding before its first request as a member, and the callee
//! compares it with its own at every frame.

use std::sync::{
    OnceLock,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use ledgerline_protocol::{ClusterId, FoundingId, ProtocolVersion};

pub struct ClusterIdentity {
    cluster: AtomicU64,
    founding: OnceLock<FoundingId>,
    /// Zero until it is known.
    cluster_version: AtomicU32,
}

impl ClusterIdentity {
    pub fn new(cluster: ClusterId) -> Self {
        Self {
            cluster: cluster.0.into(),
            founding: OnceLock::new(),
            cluster_version: AtomicU32::new(0),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        ClusterId(self.cluster.load(Relaxed))
    }

    /// For a corrected cluster file. It changes nothing once a founding has been joined, and returns
    /// whether the cluster is now `cluster`. If the join comes between, only that founding is served.
    pub fn set_cluster(&self, cluster: ClusterId) -> bool {
        if self.founding().is_none() {
            self.cluster.store(cluster.0, Relaxed);
        }
        self.cluster() == cluster
    }

    pub fn founding(&self) -> Option<FoundingId> {
        self.founding.get().copied()
    }

    /// Does nothing if the process has joined a founding already.
    pub fn join(&self, founding: FoundingId) {
        _ = self.founding.set(founding);
    }

    pub(crate) fn cluster_version(&self) -> Option<ProtocolVersion> {
        Some(self.cluster_version.load(Relaxed)).filter(|&version| version > 0)
    }

    /// Call it before acting on a cluster state, so that requests are in that state's version.
    pub fn raise_cluster_version(&self, version: ProtocolVersion) {
        self.cluster_version.fetch_max(version, Relaxed);
    }

    /// The reason to refuse a caller of founding `theirs`, if there is one.
    pub(crate) fn reason_to_refuse(&self, theirs: Option<FoundingId>) -> Option<String> {
        let (ours, theirs) = self.founding().zip(theirs).filter(|(ours, theirs)| ours != theirs)?;
        Some(format!(
            "the node is of founding {ours}, not {theirs}: the cluster was founded again, by \
             `init`, `readdress` or `force-recover`. Restart each client of the earlier founding, \
             and erase the data folder of each of its nodes that stays refused"
        ))
    }
}
