//! Bringing every row of the indexes into line, a page at a time. Its cursor is a tag, and the last key that was looked at.
//!
//! A pass keeps those entries of a record without a list that the definitions call for, and only later
//! gives it that list. Under other definitions, the list would lack what was kept, and nothing would
//! clear it. Definitions cannot be compared, but those of one type in one process stay the same. So
//! the tag names the process, the type and the store.
#![allow(clippy::disallowed_types, reason = "no two processes may make the same tag")]

use std::{
    any::TypeId,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_protocol::KeyRange;

use super::{
    CHANGES, INDEXES, RECORDS, RecordId, RecordStore, entries::Entries, write::overlapping,
};
use crate::{Error, Result, Scan, Transaction};

impl<R: 'static> RecordStore<R> {
    /// One step in bringing the indexes into line with the present [`Record::index`](super::Record::index). Begin without a
    /// `cursor`, and go on with the one that is returned, in a new transaction, until there is none.
    /// It refuses the cursor of another process, type of record or store.
    ///
    /// Each step looks at `limit` rows. It clears the entries that belong to no record, and renews those of
    /// each record that lists other entries than it calls for, has other versions, or has no list.
    /// A record's own bytes stay as they are, and it does not count as changed.
    pub async fn reindex(
        &self,
        transaction: &impl Transaction,
        cursor: Option<Bytes>,
        limit: usize,
    ) -> Result<Option<Bytes>> {
        let epoch = transaction.epoch();
        // Backwards, so that a record gets its list only once no other entry of its own is left.
        let end = match cursor {
            Some(cursor) => self.decode_progress(&cursor)?,
            None => self.key(&CHANGES).into(),
        };
        let scan = Scan::of(KeyRange::new(self.key(&RECORDS), end));
        let rows = transaction.scan(scan.reverse().limit(limit.max(1)).snapshot()).await?;
        let (mut found, mut reached) = (BTreeMap::<_, Entries>::new(), BTreeSet::new());
        for (key, _) in &rows {
            if key.starts_with(&self.key(&INDEXES)) {
                let (id, entry) = self.decode_entry(key)?;
                found.entry(id).or_default().0.insert(entry.into());
            } else if let (_, id, 0) = self.space.unpack::<(u16, RecordId, usize)>(key)? {
                found.entry(id).or_default();
                reached.insert(id);
            }
        }
        let slots = try_join_all(found.keys().map(|&id| self.load(transaction, id))).await?;

        let (mut strays, mut changes) = (Vec::new(), Vec::new());
        for (slot, found) in slots.into_iter().zip(found.into_values()) {
            let (listed, due) =
                (slot.stored.entries()?, self.schema.entries(slot.record.as_ref())?);
            let own = &listed.as_ref().unwrap_or(&due).0;
            strays.extend(found.0.difference(own).map(|it| (slot.id, self.entry_key(slot.id, it))));
            if reached.contains(&slot.id) {
                changes.extend(self.reindexed(slot)?);
            }
        }
        let read_version = transaction.read_version().await?;
        let lookups = self.look_up_values(transaction, &changes).await?;
        transaction.exclusively(|transaction, claims| {
            claims.check_epoch(epoch)?;
            if self.is_destroyed(claims) {
                return Ok(());
            }
            let mut ids = strays.iter().map(|it| it.0).chain(changes.iter().map(|it| it.id));
            if let Some(id) = ids.find(|&id| claims.contains(&self.part_key(id, 0))) {
                return Err(overlapping(id));
            }
            for (id, key) in strays {
                transaction.add_read_conflict_key(&self.part_key(id, 0));
                transaction.clear(key);
            }
            self.write(transaction, claims, read_version, changes, &lookups)
        })?;
        Ok(rows.last().map(|(last, _)| self.encode_progress(last)))
    }

    fn encode_progress(&self, key: &[u8]) -> Bytes {
        [&self.progress_tag(), key].concat().into()
    }

    fn decode_progress(&self, cursor: &Bytes) -> Result<Bytes> {
        const WHY: &str = "this cursor is from another process, type of record or store, whose \
                           indexes may differ: begin `reindex` again, without a cursor";
        let key = cursor.strip_prefix(&self.progress_tag());
        key.map(|key| cursor.slice_ref(key)).ok_or_else(|| Error::Refused(WHY.into()))
    }

    fn progress_tag(&self) -> [u8; 8] {
        static PROCESS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        // A child of `fork` inherits the hasher's keys.
        let schema = (TypeId::of::<R>(), self.schema.number());
        PROCESS.hash_one((std::process::id(), schema, self.space.bytes())).to_le_bytes()
    }
}
