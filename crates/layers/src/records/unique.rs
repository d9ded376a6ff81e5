//! Indexes in which no two records have the same value.
//!
//! A record *takes* a value when it is saved with an entry that it did not list under that version of the
//! index. So a build takes every value anew, and an index that is built has no duplicates. The writer looks
//! for a holder first, and conflicts with any other that adds an entry there, under any options.
//! Within one transaction, claims say who holds what it has written.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use ledgerline_protocol::KeyRange;

use super::{
    IndexId, RecordId, RecordStore, TAKEN,
    entries::{Entries, Entry, id_in},
    write::Replacement,
};
use crate::{Claims, Error, Result, Scan, Transaction, range_of, tuple::Subspace};

/// What was found under each value that some record is about to take.
pub(super) type Lookups = BTreeMap<Entry, Vec<Found>>;

pub(super) struct Found {
    id: RecordId,
    /// An entry of an earlier definition holds nothing.
    is_holder: bool,
}

impl<R> RecordStore<R> {
    pub(super) async fn look_up_values(
        &self,
        tx: &impl Transaction,
        changes: &[Replacement],
    ) -> Result<Lookups> {
        if self.schema.unique.is_empty() {
            return Ok(Lookups::new());
        }
        if let Some(index) =
            self.schema.unique.iter().find(|&&it| self.schema.version_of(it).is_none())
        {
            return Err(Error::Refused(format!("the unique index {index} needs a version")));
        }
        let mut lookups = Vec::new();
        for change in changes {
            let old = change.old.index_versions();
            let raised = BTreeSet::from_iter(self.schema.versions.difference(&old).map(|it| it.0));
            for (index, entry) in self.unique(&change.entries) {
                if raised.contains(&index) || !change.listed.0.contains(entry) {
                    lookups.push(self.look_up(tx, entry));
                }
            }
        }
        Ok(Box::pin(try_join_all(lookups)).await?.into_iter().collect())
    }

    async fn look_up(&self, tx: &impl Transaction, entry: &Entry) -> Result<(Entry, Vec<Found>)> {
        let mut found = Vec::new();
        for (key, _) in tx.scan(Scan::of(self.entries_of_value(entry)).snapshot()).await? {
            let (id, same) = self.decode_entry(&key)?;
            if *same == **entry {
                let record = self.load(tx, id).await?.record;
                let is_holder = self.schema.entries(record.as_ref())?.0.contains(entry);
                found.push(Found { id, is_holder });
            }
        }
        Ok((entry.clone(), found))
    }

    fn entries_of_value(&self, entry: &[u8]) -> KeyRange {
        let last = self.entry_key(RecordId::MAX, entry);
        KeyRange::new(self.entry_key(0, entry), ledgerline_protocol::key_after(&last))
    }

    /// Fails if a value would have two holders after `changes`. Otherwise the caller must write them.
    pub(super) fn take_values(
        &self,
        tx: &impl Transaction,
        claims: &mut Claims,
        changes: &[Replacement],
        lookups: &Lookups,
    ) -> Result<()> {
        if self.schema.unique.is_empty() {
            return Ok(());
        }
        Self::check_distinct(changes.iter().map(|it| (it.id, self.unique(&it.entries))))?;
        let changing = BTreeSet::from_iter(changes.iter().map(|change| change.id));
        let is_destroyed = self.is_destroyed(claims);
        for &Replacement { id, ref entries, .. } in changes {
            for (index, entry) in self.unique(entries) {
                let taken = self.taken(entry);
                let KeyRange { begin, end } = range_of(&taken);
                let written = claims.range(begin.to_vec()..end.to_vec()).map(|it| taken.unpack(it));
                let written = written.collect::<Result<Vec<RecordId>, _>>()?;
                let found = lookups.get(entry).filter(|_| !is_destroyed).into_iter().flatten();
                let stored = found.filter(|it| it.is_holder).map(|it| it.id);
                let unwritten = stored.filter(|&it| !claims.contains(&self.part_key(it, 0)));
                if let Some(holder) = unwritten.chain(written).find(|it| !changing.contains(it)) {
                    return Err(Error::Duplicate { index, id, holder });
                }
            }
        }
        for (entry, found) in lookups {
            tx.add_read_conflict_range(self.entries_of_value(entry));
            found.iter().for_each(|it| tx.add_read_conflict_key(&self.part_key(it.id, 0)));
        }
        for Replacement { id, listed, entries, .. } in changes {
            self.unique(listed).for_each(|(_, it)| _ = claims.remove(&self.taken(it).pack(id)));
            claims.extend(self.unique(entries).map(|(_, it)| self.taken(it).pack(id)));
        }
        Ok(())
    }

    /// Fails if two of the records have the same one of their [unique](Self::unique) entries.
    pub(super) fn check_distinct<'a>(
        records: impl Iterator<Item = (RecordId, impl Iterator<Item = (IndexId, &'a Entry)>)>,
    ) -> Result<()> {
        let mut holders = BTreeMap::new();
        for (id, entries) in records {
            for (index, entry) in entries {
                if let Some(holder) = holders.insert(entry, id) {
                    return Err(Error::Duplicate { index, id, holder });
                }
            }
        }
        Ok(())
    }

    pub(super) fn unique<'a>(
        &self,
        entries: &'a Entries,
    ) -> impl Iterator<Item = (IndexId, &'a Entry)> {
        let index = |entry: &Entry| id_in(entry).filter(|index| self.schema.unique.contains(index));
        entries.rows().filter_map(move |entry| Some((index(entry)?, entry)))
    }

    fn taken(&self, entry: &[u8]) -> Subspace {
        self.space.subspace(&(TAKEN, entry))
    }
}
