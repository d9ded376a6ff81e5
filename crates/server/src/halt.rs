//! Stopping the node when a role meets stored data that it cannot understand.
//!
//! Such data may be the only record of a vote or a commit. To go on without it would be to answer
//! as if the disk were empty, and soon to overwrite it.

use std::{fmt::Display, future::pending, io};

use ledgerline_protocol::stored::FormatError;
use ledgerline_runtime::Signal;

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{place} is intact, but {reason}. It is left as it is: start this node with the release that \
     wrote it"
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

/// Lets a role stop the node. Clones stop the same node.
#[derive(Clone, Default)]
pub struct Halt(Signal<Option<Unreadable>>);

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
                self.0.set(Some(Unreadable::new(place, reason)));
                pending().await
            }
        }
    }

    pub async fn wait(&self) -> Unreadable {
        self.0.wait_for(Clone::clone).await
    }
}
