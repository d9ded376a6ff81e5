//! Whether an index has the entries of every record. A query fails unless it has.
//!
//! Each record is stored with the [`Record::INDEX_VERSIONS`] of the release that saved it, and for
//! each version of an index a counter holds how many records have it. The index is built when that
//! equals the number of records. So a writer reads nothing for it, any number of builders may
//! work at once or stop halfway, and a save by an older release is noticed.
//!
//! Without that proof, the query compares records with the present definitions: all those of a small
//! store. In a large store, an index that has a version is taken for unbuilt. One that has none is
//! judged by the oldest and the newest changes, where an earlier release leaves its records.

use std::collections::BTreeMap;

use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{KeyRange, key_after};

use super::{
    CHANGES, COUNTERS, Cursor, INDEXES, IndexId, IndexVersion, RECORDS, Record, RecordId,
    RecordStore, Slot, Usage, decode_counter, entries::Entries,
};
use crate::{Error, Result, Scan, Transaction, range_of, tuple};

/// The counters of index versions follow those of [`Usage`].
pub(super) const VERSION_COUNTERS: u16 = 3;
/// A query reads no more than about this much to check an index.
const CHECKED_BYTES_MAX: usize = 1 << 20;
const CHECKED_RECORDS_MAX: usize = 2000;
/// Deleted records take a row each, and are cheap to pass over.
const CHECKED_ROWS_MAX: usize = 20_000;
/// How many of the oldest changes, and of the newest, are looked at first.
const SAMPLE_CHANGES: usize = 16;

impl<R: Record> RecordStore<R> {
    pub(super) fn version_counter(&self, (index, version): (IndexId, IndexVersion)) -> Vec<u8> {
        self.key(&(COUNTERS, VERSION_COUNTERS, index, version))
    }

    /// The index in which `range` lies.
    pub(super) fn index_of(&self, range: &KeyRange) -> Result<IndexId> {
        let packed = range.begin.strip_prefix(&self.key(&INDEXES)[..]).unwrap_or_default();
        // What follows the index's id need not be a tuple.
        let index = (1..=3).find_map(|bytes| tuple::unpack(packed.get(..bytes)?).ok());
        let index = index.filter(|&index| range.end <= self.index(index).range.end);
        index.ok_or_else(|| Error::Refused(format!("{range} is not within one index of the store")))
    }

    /// Its reads conflict with nobody.
    pub(super) async fn check_built(&self, tx: &impl Transaction, index: IndexId) -> Result<()> {
        let counters = Scan::of(range_of(&self.space.subspace(&COUNTERS))).snapshot();
        let counters = BTreeMap::from_iter(tx.scan(counters).await?);
        let count = |key: Vec<u8>| decode_counter(counters.get(&key[..]));
        let [records, bytes, _] =
            Usage::default().counters().map(|(counter, _)| count(self.key(&(COUNTERS, counter))));
        let (records, bytes) = (records?, bytes?);
        let version = R::INDEX_VERSIONS.iter().find(|version| version.0 == index);
        let built = version.map(|&version| count(self.version_counter(version))).transpose()?;
        if built == Some(records) {
            return Ok(());
        }
        if records <= CHECKED_RECORDS_MAX as i64
            && bytes <= CHECKED_BYTES_MAX as i64
            && let Some(slots) = self.others_slots(tx, self.space.subspace(&RECORDS)).await?
        {
            return self.compare(tx, index, &slots).await.map(drop);
        }
        match built {
            Some(built) => Err(not_built(index, format!("it has {built} of {records} records"))),
            None => {
                let samples = [false, true].map(|newest| self.check_sample(tx, index, newest));
                let [oldest, newest] = samples;
                Box::pin(try_join(oldest, newest)).await.map(drop)
            }
        }
    }

    /// Compares the records at one end of the change log. Among the oldest it goes on until it has
    /// met one that belongs in the index, since the others say nothing about their release.
    async fn check_sample(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        newest: bool,
    ) -> Result<()> {
        let end = self.change_key(Cursor::through(tx.read_version().await?));
        let mut unread = KeyRange::new(self.key(&CHANGES), end);
        let (mut rows, mut records, mut bytes) = (0, 0, 0);
        while rows < CHECKED_ROWS_MAX && records < CHECKED_RECORDS_MAX && bytes < CHECKED_BYTES_MAX
        {
            let limit = (rows / 4).max(SAMPLE_CHANGES);
            let scan = Scan { reverse: newest, ..Scan::of(unread.clone()) };
            let page = tx.scan(scan.limit(limit).snapshot()).await?;
            let changes = page.iter().map(|row| self.decode_change(row));
            let changes = changes.collect::<Result<Vec<_>>>()?;
            let live = changes.iter().filter(|change| !change.deleted);
            let loads =
                live.map(|it| self.others_slots(tx, self.space.subspace(&(RECORDS, it.at.id))));
            let slots = Vec::from_iter(try_join_all(loads).await?.into_iter().flatten().flatten());
            let has_entries = self.compare(tx, index, &slots).await?;
            match page.get(limit - 1) {
                Some((last, _)) if !has_entries && !newest => unread.begin = key_after(last),
                _ => return Ok(()),
            }
            (rows, records) = (rows + limit, records + slots.len());
            bytes += slots.iter().map(Slot::bytes).sum::<usize>();
        }
        let why = "the store is too large to check without a version in `Record::INDEX_VERSIONS`";
        Err(not_built(index, why.into()))
    }

    /// The records in `space` that this transaction has not written. `None` if they are too many.
    async fn others_slots(
        &self,
        tx: &impl Transaction,
        space: tuple::Subspace,
    ) -> Result<Option<Vec<Slot<R>>>> {
        let KeyRange { mut begin, end } = range_of(&space);
        let own: Vec<_> = tx
            .exclusively(|_, claims| claims.range(begin.to_vec()..end.to_vec()).cloned().collect());
        let mut gaps = Vec::new();
        for first_row in own {
            let (_, id, _): (u16, RecordId, usize) = self.space.unpack(&first_row)?;
            let own = range_of(&self.space.subspace(&(RECORDS, id)));
            gaps.push(KeyRange::new(std::mem::replace(&mut begin, own.end), own.begin));
        }
        gaps.push(KeyRange::new(begin, end));
        let gaps = gaps.into_iter().filter(|gap| !gap.is_empty());
        let scans = gaps.map(|gap| tx.scan(Scan::of(gap).limit(CHECKED_ROWS_MAX).snapshot()));
        let rows = try_join_all(scans).await?.concat();
        (rows.len() < CHECKED_ROWS_MAX).then(|| Ok(self.slots(&rows)?.0)).transpose()
    }

    /// Fails if a record has other entries in `index` than it calls for. Returns whether any has one.
    async fn compare(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        slots: &[Slot<R>],
    ) -> Result<bool> {
        let prefix = tuple::pack(&index);
        let in_index =
            |all: Entries| Vec::from_iter(all.0.into_iter().filter(|it| it.starts_with(&prefix)));
        let outdated =
            |id| not_built(index, format!("record {id} was saved under other definitions"));
        let (mut has_entries, mut unlisted) = (false, Vec::new());
        for Slot { id, record, stored } in slots {
            let due = in_index(Entries::of(record.as_ref()));
            has_entries |= !due.is_empty();
            match stored.entries()?.map(in_index) {
                Some(listed) if listed != due => return Err(outdated(*id)),
                Some(_) => {}
                None => unlisted.extend(due.iter().map(|entry| (*id, self.entry_key(*id, entry)))),
            }
        }
        let look_up = async |(id, key): (RecordId, Vec<u8>)| {
            let found = tx.scan(Scan::of(KeyRange::single(&key)).snapshot()).await?;
            if found.is_empty() { Err(outdated(id)) } else { Ok(()) }
        };
        try_join_all(unlisted.into_iter().map(look_up)).await?;
        Ok(has_entries)
    }
}

fn not_built(index: IndexId, why: String) -> Error {
    Error::IndexNotBuilt { index, why }
}
