//! To any node: making, finding and reading [snapshots](crate::snapshots).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::storage::Scan;
use crate::{Key, KeyRange, Version, snapshots::SnapshotId};

/// Each is answered with all records as they are afterwards, oldest first, and may be repeated. Changing a named
/// snapshot takes an operator's certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManageSnapshots {
    List,
    Create {
        nonce: u64,
        name: Option<String>,
        range: KeyRange,
        keep: Duration,
        /// A read version from just before this copy of the request was sent. The copy does nothing if any
        /// record has changed since.
        sent_at: Version,
    },
    Renew(SnapshotId),
    Delete(SnapshotId),
    /// As `List`, but a tenant is shown this snapshot even if it is unnamed.
    Find(SnapshotId),
}

impl ManageSnapshots {
    /// Of the snapshot that it names.
    pub fn nonce(&self) -> Option<u64> {
        match self {
            Self::List => None,
            Self::Create { nonce, .. } => Some(*nonce),
            Self::Renew(id) | Self::Delete(id) | Self::Find(id) => Some(id.nonce),
        }
    }
}

/// Which ranges does the node have of a snapshot? They are in order, and no two overlap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateSnapshot(pub SnapshotId);

/// Reads the snapshot that has this nonce and the scan's version. A server that has yet to save it answers
/// [`Behind`](super::storage::ReadError::Behind), and may still have the version in its window.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSnapshot {
    pub nonce: u64,
    pub scan: Scan,
}

/// Has the node read one page of its copy of a snapshot from the disk, and say where the next begins, if any does. A copy
/// that is damaged or gone gives [`NotHere`](super::storage::ReadError::NotHere).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackSnapshot {
    pub id: SnapshotId,
    pub from: Key,
}
