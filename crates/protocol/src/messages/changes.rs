//! To any node: change feeds.

use serde::{Deserialize, Serialize};

use crate::{GenerationId, KeyRange, Mutations, Version};

/// Every commit above `after` that touches `range`, in order. A node that cannot go on just ends
/// the stream, and the client asks another. Once it has found `after` in the logs, it sends an empty
/// stretch through that version, by which the client tells whether this is its own history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowChanges {
    /// The keys to follow, within the user keys.
    pub range: KeyRange,
    pub after: Version,
}

/// A stretch of a change feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The commits, oldest first. There may be none, when only other keys have changed.
    pub commits: Vec<Committed>,
    /// The feed is complete through this version.
    pub through: Version,
    /// Names the history up to `through`: see [`generation_at`](crate::ClusterState::generation_at).
    pub generation: Option<GenerationId>,
}

/// What took effect at one version: one transaction, or several, one after another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    pub version: Version,
    /// Versionstamps are filled in, and range clears are cut to the feed's range.
    pub mutations: Mutations,
}

/// The logs no longer reach back to the version that was asked for, or it is of another history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TooFarBehind;

/// Places or moves a feed's [hold](crate::holds), or without a version, removes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldChanges {
    pub name: String,
    pub version: Option<Version>,
    /// A read version from just before this copy of the request was sent. The copy does nothing if the
    /// hold has been written since.
    pub sent_at: Version,
    /// A hold that exists is left as it is, and reported as [`HoldError::Exists`] unless it is at `version`.
    pub spares_existing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HoldError {
    #[error("the hold was broken, because {0}")]
    Broken(String),
    #[error("a hold's name must have from 1 to {0} bytes")]
    BadName(usize),
    #[error("the cluster, or this tenant, has {0} holds already, which is the limit: release one")]
    TooMany(usize),
    #[error("the hold exists already, and keeps the changes after version {0}")]
    Exists(Version),
}
