//! A follower's place in one store, and its text.

use std::{fmt, str::FromStr};

use ledgerline_protocol::Version;

use super::Cursor;
use crate::{Error, Result, tuple};

/// The arguments of [`RecordStore::changes_since`](super::RecordStore::changes_since).
pub type LastSync = (Cursor, Version);

/// A [`LastSync`] that can be saved, or sent to a device, as text. Every language has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncPosition(LastSync);

impl SyncPosition {
    /// That of a follower which has seen nothing.
    pub const START: Self = Self((Cursor::from_fields((0, 0, 0)), Version(0)));
}

impl From<LastSync> for SyncPosition {
    fn from(last: LastSync) -> Self {
        Self(last)
    }
}

impl From<SyncPosition> for LastSync {
    fn from(position: SyncPosition) -> Self {
        position.0
    }
}

/// Followers keep this text across releases.
impl fmt::Display for SyncPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ((version, index, id), synced_at) = (self.0.0.fields(), self.0.1);
        f.write_str(&hex::encode(tuple::pack(&(version, index, id, synced_at.0))))
    }
}

impl FromStr for SyncPosition {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let fields = hex::decode(text).ok().and_then(|packed| tuple::unpack(&packed).ok());
        let (version, index, id, synced_at) = fields
            .ok_or_else(|| Error::Refused("that is no position in a store's changes".into()))?;
        Ok(Self((Cursor::from_fields((version, index, id)), Version(synced_at))))
    }
}
