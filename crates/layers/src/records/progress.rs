//! The cursor of [`RecordStore::reindex`]: a tag, and the last key that was looked at.
//!
//! A pass keeps those entries of a record without a list that the definitions call for, and only later
//! gives it that list. Under other definitions, the list would lack what was kept, and nothing would
//! clear it. Definitions cannot be compared, but those of one type in one process stay the same. So
//! the tag names the process, the type and the store.
#![allow(clippy::disallowed_types, reason = "no two processes may make the same tag")]

use std::{
    any::TypeId,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use bytes::Bytes;

use super::RecordStore;
use crate::{Error, Result};

impl<R: 'static> RecordStore<R> {
    pub(super) fn encode_progress(&self, key: &[u8]) -> Bytes {
        [&self.progress_tag(), key].concat().into()
    }

    pub(super) fn decode_progress(&self, cursor: &Bytes) -> Result<Bytes> {
        const WHY: &str = "this cursor is from another process, type of record or store, whose \
                           indexes may differ: begin `reindex` again, without a cursor";
        let key = cursor.strip_prefix(&self.progress_tag());
        key.map(|key| cursor.slice_ref(key)).ok_or_else(|| Error::Refused(WHY.into()))
    }

    fn progress_tag(&self) -> [u8; 8] {
        static PROCESS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        // A child of `fork` inherits the hasher's keys.
        PROCESS.hash_one((std::process::id(), TypeId::of::<R>(), self.space.bytes())).to_le_bytes()
    }
}
