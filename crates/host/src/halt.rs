//! Stopping the node when it meets stored data, or a cluster, that it cannot understand.
//!
//! Such data may be the only record of a vote or a commit. To go on without it would be to answer
//! as if the disk were empty, and soon to overwrite it.

use std::{fmt::Display, future::pending, io};

use ledgerline_protocol::{release::Incompatible, stored::FormatError};
use ledgerline_runtime::Signal;

const IMPORT_ADVICE: &str = ". To upgrade, start a new cluster on empty folders, and copy the data \
     with `ledgerline import --from OLD.cluster --client-lib OLD/libfdb_c.so`: see docs/upgrades.md";

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{place} is intact, but {reason}. It is left as it is: start this node with the release that \
     wrote it{}",
    if .reason.is_outdated() { IMPORT_ADVICE } else { "" }
)]
pub struct Unreadable {
    place: String,
    reason: FormatError,
}

impl Unreadable {
    pub fn new(place: impl Display, reason: FormatError) -> Self {
        Self { place: place.to_string(), reason }
    }
}

impl From<Unreadable> for io::Error {
    fn from(unreadable: Unreadable) -> Self {
        Self::new(io::ErrorKind::InvalidData, unreadable)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the data folder is of another run of this cluster: it comes from a copy that was started, or the \
     other folders were put back without it. It is left as it is: move it away, and start this node \
     with an empty folder"
)]
pub struct OtherRun;

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this node's files were deleted or moved while it ran, so what it writes may not outlast it. If you \
     meant to erase the node, empty its folders again now that it has stopped, and start it"
)]
pub struct Erased;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Reason {
    #[error(transparent)]
    Erased(Erased),
    #[error(transparent)]
    OtherRun(OtherRun),
    #[error(transparent)]
    Unreadable(Unreadable),
    #[error(transparent)]
    Incompatible(Incompatible),
}

/// Lets a role stop the node. Clones stop the same node.
#[derive(Clone, Default)]
pub struct Halt(Signal<Option<Reason>>);

impl Halt {
    /// Gives the value, or else stops the node and never returns.
    pub async fn unless_understood<T>(
        &self,
        place: impl Display,
        decoded: Result<T, FormatError>,
    ) -> T {
        match decoded {
            Ok(value) => value,
            Err(reason) => {
                self.stop(Reason::Unreadable(Unreadable::new(place, reason)));
                pending().await
            }
        }
    }

    pub fn stop(&self, reason: Reason) {
        self.0.set(Some(reason));
    }

    pub async fn wait(&self) -> Reason {
        self.0.wait_for(Clone::clone).await
    }
}
