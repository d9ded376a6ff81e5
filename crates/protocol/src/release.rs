//! What lets two releases run in one cluster.
//!
//! A *protocol version* stands for all messages and stored formats as of some release. Each release
//! speaks a range of them: its own, and that of the release before. The *cluster version*, in the
//! cluster state, is the one that every node is sure to speak. An operator raises it, by finalizing
//! an upgrade, and it never falls.
//!
//! - A node runs only in a cluster whose version it speaks.
//! - Nothing that is newer than the cluster version is stored, or relied on. So until an upgrade is
//!   finalized, the release before can take over any node's disk.
//! - A request is encoded in the cluster version, and a reply in the newest that both ends speak. So
//!   is a report to the controller, which must not give a worse status than it can.
//! - The cluster version changes only with the generation. So whoever takes part in a generation
//!   knows its version, and drops no field of what it passes on.
//!
//! What a release *opens* reaches further back than what it speaks: see [`Release::open`].

use std::{fmt, ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterState,
    codec::{PROTOCOL_VERSION, PROTOCOL_VERSION_MIN},
};

pub type ProtocolVersion = u32;

/// The cluster versions whose data folders every later release opens, although none speaks them.
const OPENED_ONLY: RangeInclusive<ProtocolVersion> = 9..=12;

/// The protocol versions that a build speaks, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolRange {
    pub oldest: ProtocolVersion,
    pub newest: ProtocolVersion,
}

impl ProtocolRange {
    /// Of this build.
    pub const OWN: Self = Self { oldest: PROTOCOL_VERSION_MIN, newest: PROTOCOL_VERSION };

    pub fn contains(self, version: ProtocolVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The newest version that both speak.
    pub fn newest_shared(self, other: Self) -> Option<ProtocolVersion> {
        Some(self.newest.min(other.newest)).filter(|&it| it >= self.oldest.max(other.oldest))
    }
}

impl fmt::Display for ProtocolRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "protocol version {}", self.newest),
            false => write!(f, "protocol versions {} to {}", self.oldest, self.newest),
        }
    }
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// As `ledgerline --version` gives it. Only people go by it.
    pub name: String,
    pub protocols: ProtocolRange,
}

impl Release {
    /// This build's name, with the versions that it speaks.
    pub fn speaking(protocols: ProtocolRange) -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), protocols }
    }

    /// Whether a node of this release may run in a cluster of that version.
    pub fn check(&self, cluster_version: ProtocolVersion) -> Result<(), Incompatible> {
        let (release, ProtocolRange { oldest, newest }) = (|| self.clone(), self.protocols);
        match cluster_version {
            _ if cluster_version > newest => Err(Incompatible::TooOld(release(), cluster_version)),
            _ if cluster_version < oldest => Err(Incompatible::TooNew(release(), cluster_version)),
            _ => Ok(()),
        }
    }

    /// The cluster version with which a node goes on from a data folder that names `stored`.
    ///
    /// A cluster at a version that is opened but not spoken is upgraded by stopping it. Each node then
    /// raises the version in its own folder. That needs no agreement: all arrive at the same version,
    /// no generation outlives the stop, and no node of the old release can connect to a new one.
    pub fn open(&self, stored: ProtocolVersion) -> Result<ProtocolVersion, Incompatible> {
        match OPENED_ONLY.contains(&stored) && stored < self.protocols.oldest {
            true => Ok(self.protocols.oldest),
            false => self.check(stored).map(|()| stored),
        }
    }

    /// Gives a cluster state from the data folder the version with which it is [opened](Self::open). One that cannot
    /// be opened keeps its own, and the node halts when it learns that.
    pub fn raise(&self, stored: &mut Arc<ClusterState>) {
        if let Ok(version) = self.open(stored.cluster_version) {
            Arc::make_mut(stored).cluster_version = version;
        }
    }
}

impl Default for Release {
    fn default() -> Self {
        Self::speaking(ProtocolRange::OWN)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "release {} ({})", self.name, self.protocols)
    }
}

/// Why a release cannot run in a cluster, with that cluster's version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatible {
    #[error(
        "the cluster is at version {1}, and {0} is too old for it: an upgrade that is finalized \
         cannot be rolled back. Start this node with the release that the others run"
    )]
    TooOld(Release, ProtocolVersion),
    #[error(
        "this node last knew the cluster at version {1}, and {0} is too new for that. Upgrade one \
         release at a time, and run `ledgerline upgrade finalize` after each"
    )]
    TooNew(Release, ProtocolVersion),
}

#[test]
fn a_release_is_numbered_after_its_protocol() {
    assert_eq!(env!("CARGO_PKG_VERSION_MINOR"), crate::codec::PROTOCOL_VERSION.to_string());
}
