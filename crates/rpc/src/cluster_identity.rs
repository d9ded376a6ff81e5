//! Which cluster a process belongs to, which founding of it, and what version that is at.
//!
//! The cluster comes from the cluster file. The founding is learned, once, and then changes only for a client that moves to another site.
//! Until then a process may talk to any, so a connection can be older than what either end knows.
//! Therefore a caller names its founding before its first request as a member, and the callee
//! compares it with its own at every frame.
//!
//! A process also keeps every founding that it hears of. Once one of those is a successor or a rival of
//! its own, it is stopped for good, and refuses every caller that names a founding, itself included.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use ledgerline_protocol::{
    Address, ClusterId, Founding, FoundingId, ProtocolVersion, Standing, lineage::Heard,
};
use ledgerline_runtime::Signal;

pub struct ClusterIdentity {
    cluster: AtomicU64,
    /// `None` unless the process is a node.
    address: Option<Address>,
    founding: OnceLock<FoundingId>,
    /// Unless it is zero, the founding of the site to which a client has moved since.
    moved_to: AtomicU64,
    heard: Signal<Heard>,
    /// Follows from the two fields above, and spares each frame their lock.
    why_stopped: OnceLock<String>,
    /// Zero until it is known.
    cluster_version: AtomicU32,
}

impl ClusterIdentity {
    pub fn of_node(cluster: ClusterId, address: Address) -> Arc<Self> {
        Self::new(cluster, Some(address))
    }

    pub(crate) fn new(cluster: ClusterId, address: Option<Address>) -> Arc<Self> {
        let (founding, moved_to, heard, why_stopped, cluster_version) = Default::default();
        Arc::new(Self {
            cluster: cluster.0.into(),
            address,
            founding,
            moved_to,
            heard,
            why_stopped,
            cluster_version,
        })
    }

    pub(crate) fn address(&self) -> &Address {
        self.address.as_ref().expect("only a node is called")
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
        match self.moved_to.load(Relaxed) {
            0 => self.founding.get().copied(),
            moved_to => Some(FoundingId(moved_to)),
        }
    }

    /// For a client that follows the primary to the other site. Only new connections go by this.
    pub fn move_to_site(&self, cluster: ClusterId, founding: &Founding) {
        self.update(|heard| {
            self.cluster.store(cluster.0, Relaxed);
            self.moved_to.store(founding.id.0, Relaxed);
            self.cluster_version.store(0, Relaxed);
            heard.add(founding);
        });
    }

    /// Does nothing if the process has joined a founding already.
    pub fn join(&self, founding: FoundingId) {
        self.update(|_| _ = self.founding.set(founding));
    }

    /// Takes in the word of a member of some founding. A mere plan for one must not be heard.
    pub fn hear(&self, standing: &Standing) {
        self.update(|heard| heard.add_standing(standing));
    }

    pub fn hear_of(&self, founding: &Founding) {
        self.update(|heard| heard.add(founding));
    }

    fn update(&self, change: impl FnOnce(&mut Heard)) {
        self.heard.update(|heard| {
            change(heard);
            if let Some(reason) = self.founding().and_then(|own| heard.standing(own).why_stopped())
            {
                _ = self.why_stopped.set(reason);
            }
        });
    }

    /// That of the founding which this process has joined.
    pub fn standing(&self) -> Option<Standing> {
        self.founding().map(|own| self.standing_of(own))
    }

    pub fn standing_of(&self, id: FoundingId) -> Standing {
        self.heard.read(|heard| heard.standing(id))
    }

    /// Whether nothing that this process has heard of would stop `founding`.
    pub fn may_serve(&self, founding: &Founding) -> bool {
        self.heard.read(|heard| heard.foundings().all(|it| !founding.compare(it).stops()))
    }

    pub fn is_stopped(&self) -> bool {
        self.why_stopped.get().is_some()
    }

    /// Waits until this process is stopped, and says why.
    pub async fn stopped(&self) -> String {
        self.heard.wait_for(|_| self.why_stopped.get().cloned()).await
    }

    /// Waits until the successors and rivals of this process's founding are other than those `known`.
    pub async fn stopped_by_other_than(&self, known: &[Founding]) -> Vec<Founding> {
        let news = |heard: &Heard| {
            Some(heard.standing(self.founding()?).stopped_by).filter(|now| now != known)
        };
        self.heard.wait_for(news).await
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
        let (ours, theirs) = self.founding().zip(theirs)?;
        if ours == theirs {
            return self.why_stopped.get().cloned();
        }
        let explain = |id| self.standing_of(id).why_stopped();
        Some(explain(theirs).or_else(|| explain(ours)).unwrap_or_else(|| {
            format!(
                "the node is of history {ours}, not {theirs}: the cluster was founded again, by \
                 `init` or `readdress`. Restart each client of the earlier history, and see \
                 `ledgerline history list` about its nodes"
            )
        }))
    }
}
