//! Which cluster a process belongs to, and which founding of it.
//!
//! The cluster comes from the cluster file. The founding is learned, once, and then never changes.
//! Until then a process may talk to any, so a connection can be older than what either end knows.
//! Therefore a caller names its founding before its first request as a member, and the callee
//! compares it with its own at every frame.

use std::sync::OnceLock;

use ledgerline_protocol::{ClusterId, FoundingId};

pub struct ClusterIdentity {
    pub cluster: ClusterId,
    founding: OnceLock<FoundingId>,
}

impl ClusterIdentity {
    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster, founding: OnceLock::new() }
    }

    pub fn founding(&self) -> Option<FoundingId> {
        self.founding.get().copied()
    }

    /// Does nothing if the process has joined a founding already.
    pub fn join(&self, founding: FoundingId) {
        _ = self.founding.set(founding);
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
