//! Whether a store has all its rows, in a range that a restore, an import or a write-off has left half written.
//!
//! Any of its rows may be missing there, and a save brings back only those that it changes. So unless the store has
//! been destroyed since, a client reads all of it once. It is whole if every record and change is newer than the
//! mishap, and the indexes have exactly the entries that the records list.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ledgerline_protocol::{KeyRange, Version, Versionstamp, key_after};

use super::{
    CHANGES, INDEXES, RECORDS, RecordId, RecordStore,
    entries::Entries,
    history::OWN_STAMP,
    slot::{Head, Stored},
};
use crate::{Continuity, Error, Result, Row, Scan, Transaction, range_of};

const PAGE_ROWS: usize = 200;

impl<R> RecordStore<R> {
    /// Fails if the store may have only some of its rows. `past` is what [`Self::past`] has said.
    pub(super) async fn check_whole(&self, tx: &impl Transaction, past: Continuity) -> Result<()> {
        Err(Error::Refused(match past {
            Continuity::Restoring => "the store is being restored: try again when that has ended".into(),
            Continuity::Abandoned if !Box::pin(self.is_whole(tx)).await? => {
                "the store is half written by a restore, an import or a write-off: restore it, or destroy it".into()
            }
            _ => return Ok(()),
        }))
    }

    async fn is_whole(&self, tx: &impl Transaction) -> Result<bool> {
        if self.is_destroyed_after_mishap(tx).await? {
            return Ok(true);
        }
        let at = tx.read_version().await?;
        match self.others_changes(tx, None, at, 1).await?.pop() {
            Some(oldest) if !self.is_after_mishap(tx, oldest.at.stamp).await? => Ok(false),
            _ => self.are_all_rows_sound(tx, at).await,
        }
    }

    pub(super) async fn is_destroyed_after_mishap(&self, tx: &impl Transaction) -> Result<bool> {
        let Some(stamp) = self.last_destruction(tx).await? else { return Ok(false) };
        self.is_after_mishap(tx, stamp).await
    }

    async fn is_after_mishap(&self, tx: &impl Transaction, stamp: Versionstamp) -> Result<bool> {
        Ok(stamp == OWN_STAMP || self.continuity(tx, stamp.version).await? != Continuity::Abandoned)
    }

    /// The client remembers how far it has got, so a retry goes on from there.
    async fn are_all_rows_sound(&self, tx: &impl Transaction, at: Version) -> Result<bool> {
        let store = &(self.space.bytes().to_vec(), tx.restored_at(&self.own_keys()).await?);
        let (checks, end) = (tx.index_checks(), self.key(&CHANGES));
        let mut from = checks.sound_below(store, at).unwrap_or_else(|| self.key(&RECORDS).into());
        let (epoch, records) = (tx.epoch(), self.key(&RECORDS)..self.key(&INDEXES));
        while from < end {
            // The first row of a record that this transaction has written cannot be read.
            let own = tx.exclusively(|_, it| it.range(from.to_vec()..end.clone()).next().cloned());
            let unread = KeyRange::new(from, own.clone().unwrap_or(end.clone()));
            let rows = tx.scan(Scan::of(unread).limit(PAGE_ROWS).snapshot()).await?;
            if !self.is_page_sound(tx, &rows).await? {
                return Ok(false);
            }
            let last = rows.get(PAGE_ROWS - 1).map(|row| &row.0[..]).or(own.as_deref());
            from = last.map_or_else(|| end.clone().into(), key_after);
            let hides_nothing = tx.exclusively(|_, claims| {
                claims.epoch() == epoch
                    && !self.is_destroyed(claims)
                    && claims.range(records.clone()).next().is_none()
            });
            if hides_nothing {
                checks.remember_sound(store, at, from.clone());
            }
        }
        Ok(true)
    }

    async fn is_page_sound(&self, tx: &impl Transaction, rows: &[Row]) -> Result<bool> {
        // For each record, whether the page has a part of it, and which of its entries.
        let mut found = BTreeMap::<_, (bool, Entries)>::new();
        for (key, _) in rows {
            if key.starts_with(&self.key(&RECORDS)) {
                let (_, id, _): (u16, RecordId, usize) = self.space.unpack(key)?;
                found.entry(id).or_default().0 = true;
            } else {
                let (id, entry) = self.decode_entry(key)?;
                found.entry(id).or_default().1.0.insert(entry.into());
            }
        }
        let verdicts = found.into_iter().map(|(id, found)| self.is_record_sound(tx, id, found));
        Ok(!try_join_all(Vec::from_iter(verdicts)).await?.contains(&false))
    }

    async fn is_record_sound(
        &self,
        tx: &impl Transaction,
        id: RecordId,
        (is_in_page, found): (bool, Entries),
    ) -> Result<bool> {
        if tx.exclusively(|_, claims| claims.contains(&self.part_key(id, 0))) {
            return Ok(true);
        }
        let parts = Scan::of(range_of(&self.space.subspace(&(RECORDS, id))));
        let mut parts = tx.scan(parts.snapshot()).await?;
        if parts.first().is_none_or(|(key, _)| *key != self.part_key(id, 0)) {
            return Ok(false);
        }
        let head = Head::decode(&parts[0].1)?;
        if !self.is_after_mishap(tx, head.stamp).await? {
            return Ok(false);
        }
        parts.truncate(head.parts());
        let Some(listed) = Stored::assemble(id, &parts[0].1, &parts[1..])?.entries()? else {
            return Ok(true);
        };
        Ok(found.0.is_subset(&listed.0)
            && (!is_in_page || self.has_entries(tx, id, &Vec::from_iter(listed.rows())).await?))
    }
}
