//! A store of records with secondary indexes, usage counters and a change log, all of which
//! change in the same transaction as the records. One is cheap: make one for each user.
//!
//! ```text
//! (HEADER)                   the format, and a label of the application's
//! (RECORDS, id, 0)           stamp, revision, length, and the first part of the record
//! (RECORDS, id, 1..)         further parts of a long record
//! (INDEXES, index, value, id)
//! (CHANGES, stamp, id)       (revision, deleted); only each record's latest change is kept
//! (COUNTERS, counter)        changed by atomic add, so writers of different records never conflict
//! ```
//!
//! A deleted record leaves its first row behind, so that devices that sync later learn of it.

mod audit;
mod slot;

use std::marker::PhantomData;

use bytes::Bytes;
use futures::future::try_join3;
use ledgerline_protocol::{KeyRange, Version, Versionstamp, key_after};
pub use slot::Slot;
use slot::{Head, PART_BYTES};

use crate::{
    Error, Result, Row, Scan, Transaction, ensure, range_of,
    tuple::{self, Subspace, TuplePack, TupleUnpack},
};

const FORMAT: u8 = 1;

const HEADER: u16 = 0;
const RECORDS: u16 = 1;
const INDEXES: u16 = 2;
const CHANGES: u16 = 3;
const COUNTERS: u16 = 4;

pub type RecordId = u64;
pub type IndexId = u16;

pub trait Record: Sized {
    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: Bytes) -> Option<Self>;
    /// Lists the record's index entries, which must depend on nothing but the record.
    fn index(&self, entries: &mut IndexEntries<'_>);
}

pub struct IndexEntries<'a> {
    space: &'a Subspace,
    id: RecordId,
    keys: Vec<Vec<u8>>,
}

impl IndexEntries<'_> {
    pub fn add(&mut self, index: IndexId, value: impl TuplePack) {
        self.keys.push(key(self.space, &(INDEXES, index, value, self.id)));
    }
}

/// A place in the change log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub stamp: Versionstamp,
    pub id: RecordId,
}

impl Cursor {
    /// The place after everything that was committed up to `version`.
    pub fn through(version: Version) -> Self {
        Self { stamp: Versionstamp { version, index: u16::MAX }, id: RecordId::MAX }
    }
}

/// The latest change of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub at: Cursor,
    pub revision: u64,
    pub deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub records: i64,
    pub bytes: i64,
    /// Saves and deletes since the store was made.
    pub changes: i64,
}

impl Usage {
    fn counters(self) -> [(u16, i64); 3] {
        [(0, self.records), (1, self.bytes), (2, self.changes)]
    }
}

pub struct RecordStore<R> {
    space: Subspace,
    records: PhantomData<fn(R) -> R>,
}

impl<R: Record> RecordStore<R> {
    pub fn new(space: Subspace) -> Self {
        Self { space, records: PhantomData }
    }

    pub fn create(&self, transaction: &impl Transaction, label: &[u8]) {
        transaction.set(self.key(&HEADER), [&[FORMAT], label].concat());
    }

    /// The label that the store was made with, or `None` if it has not been made. Reading it
    /// also makes a writer conflict with [`Self::destroy`].
    pub async fn header(&self, transaction: &impl Transaction) -> Result<Option<Bytes>> {
        let Some(header) = transaction.get(self.key(&HEADER)).await? else { return Ok(None) };
        ensure!(header.first() == Some(&FORMAT), "{} has an unknown format", self.space);
        Ok(Some(header.slice(1..)))
    }

    pub fn destroy(&self, transaction: &impl Transaction) {
        transaction.clear_range(range_of(&self.space));
    }

    /// Fails if this transaction has written the record, whose stamp is not yet known.
    pub async fn load(&self, transaction: &impl Transaction, id: RecordId) -> Result<Slot<R>> {
        let Some(first) = transaction.get(self.part_key(id, 0)).await? else {
            return Ok(Slot::vacant(id));
        };
        let head = Head::decode(&first)?;
        let mut rest = Vec::new();
        if head.parts() > 1 {
            let range = KeyRange::new(self.part_key(id, 1), self.part_key(id, head.parts()));
            rest = transaction.scan(Scan::of(range)).await?;
        }
        Slot::assemble(id, &first, &rest)
    }

    /// Replaces what each slot holds; `None` deletes. Each slot must have been loaded by this
    /// transaction, and only once.
    pub fn write<'a>(
        &self,
        transaction: &impl Transaction,
        changes: impl IntoIterator<Item = (Slot<R>, Option<&'a R>)>,
    ) where
        R: 'a,
    {
        let mut growth = Usage::default();
        for (old, new) in changes {
            let bytes = new.map(R::encode);
            self.write_parts(transaction, &old, bytes.as_deref());
            self.move_index_entries(transaction, &old, new);
            self.move_change(transaction, &old, new.is_none());
            growth.records += i64::from(new.is_some()) - i64::from(old.record.is_some());
            growth.bytes += bytes.map_or(0, |bytes| bytes.len()) as i64 - old.bytes() as i64;
            growth.changes += 1;
        }
        for (counter, amount) in growth.counters() {
            if amount != 0 {
                transaction.add(self.key(&(COUNTERS, counter)), amount);
            }
        }
    }

    pub async fn save(&self, transaction: &impl Transaction, id: RecordId, new: &R) -> Result<()> {
        self.write(transaction, [(self.load(transaction, id).await?, Some(new))]);
        Ok(())
    }

    pub async fn delete(&self, transaction: &impl Transaction, id: RecordId) -> Result<()> {
        let old = self.load(transaction, id).await?;
        self.write(transaction, old.record.is_some().then_some((old, None)));
        Ok(())
    }

    /// The records that have changed since `cursor`, in the order of their latest commits.
    pub async fn changes(
        &self,
        transaction: &impl Transaction,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<Change>> {
        let begin = cursor.map_or_else(|| self.key(&CHANGES), |cursor| self.change_key(cursor));
        let range = KeyRange::new(key_after(&begin), self.key(&(CHANGES + 1)));
        let rows = transaction.scan(Scan::of(range).limit(limit)).await?;
        rows.iter().map(|row| self.decode_change(row)).collect()
    }

    /// A scan of a whole index, for [`Self::entries`].
    pub fn index(&self, index: IndexId) -> Scan {
        Scan::of(range_of(&self.space.subspace(&(INDEXES, index))))
    }

    /// A scan of an index's entries for one value.
    pub fn index_equal(&self, index: IndexId, value: impl TuplePack) -> Scan {
        Scan::of(range_of(&self.space.subspace(&(INDEXES, index, value))))
    }

    /// A scan of an index's entries from `begin` up to, but not including, `end`.
    pub fn index_between<V: TuplePack>(&self, index: IndexId, begin: V, end: V) -> Scan {
        let [begin, end] = [begin, end].map(|value| self.key(&(INDEXES, index, value)));
        Scan::of(KeyRange::new(begin, end))
    }

    pub async fn entries<V: for<'a> TupleUnpack<'a>>(
        &self,
        transaction: &impl Transaction,
        scan: Scan,
    ) -> Result<Vec<(V, RecordId)>> {
        let entry = |(key, _): &Row| {
            let (_, _, value, id): (u16, IndexId, V, RecordId) = self.space.unpack(key)?;
            Ok((value, id))
        };
        transaction.scan(scan).await?.iter().map(entry).collect()
    }

    /// Conflicts with every writer of the store, so read it in a transaction that writes nothing.
    pub async fn usage(&self, transaction: &impl Transaction) -> Result<Usage> {
        let [records, bytes, changes] = Usage::default().counters().map(async |(counter, _)| {
            let value = transaction.get(self.key(&(COUNTERS, counter))).await?;
            let value = value.map_or(Ok([0; 8]), |value| value[..].try_into());
            value.map(i64::from_le_bytes).map_err(|_| Error::Inconsistent("bad counter".into()))
        });
        let (records, bytes, changes) = try_join3(records, bytes, changes).await?;
        Ok(Usage { records, bytes, changes })
    }

    fn write_parts(&self, transaction: &impl Transaction, old: &Slot<R>, new: Option<&[u8]>) {
        let mut parts = new.unwrap_or_default().chunks(PART_BYTES);
        let first = parts.next().unwrap_or_default();
        let length = new.map(<[u8]>::len);
        let template = Head::template(old.revision() + 1, length, first);
        transaction.set_versionstamped_value(self.part_key(old.id, 0), template);
        let count = 1 + parts.len();
        for (number, part) in (1..).zip(parts) {
            transaction.set(self.part_key(old.id, number), part.to_vec());
        }
        // Engines clear a few single keys more cheaply than a range.
        for number in count..old.parts() {
            transaction.clear(self.part_key(old.id, number));
        }
    }

    fn move_index_entries(&self, transaction: &impl Transaction, old: &Slot<R>, new: Option<&R>) {
        let mut added = self.index_keys(old.id, new);
        for key in self.index_keys(old.id, old.record.as_ref()) {
            match added.iter().position(|new| *new == key) {
                Some(kept) => _ = added.swap_remove(kept),
                None => transaction.clear(key),
            }
        }
        added.into_iter().for_each(|key| transaction.set(key, Vec::new()));
    }

    fn move_change(&self, transaction: &impl Transaction, old: &Slot<R>, deleted: bool) {
        if let Some(change) = old.change() {
            transaction.clear(self.change_key(change.at));
        }
        let key = (CHANGES, tuple::Versionstamp::incomplete(0), old.id);
        let value = tuple::pack(&(old.revision() + 1, deleted));
        transaction.set_versionstamped_key(self.space.pack_with_versionstamp(&key), value);
    }

    /// The keys of a record's index entries, without duplicates.
    fn index_keys(&self, id: RecordId, record: Option<&R>) -> Vec<Vec<u8>> {
        let mut entries = IndexEntries { space: &self.space, id, keys: Vec::new() };
        if let Some(record) = record {
            record.index(&mut entries);
        }
        entries.keys.sort_unstable();
        entries.keys.dedup();
        entries.keys
    }

    fn decode_change(&self, (key, value): &Row) -> Result<Change> {
        let (_, stamp, id): (u16, tuple::Versionstamp, RecordId) = self.space.unpack(key)?;
        let [stamp @ .., _, _] = *stamp.as_bytes();
        let (revision, deleted) = tuple::unpack(value)?;
        Ok(Change { at: Cursor { stamp: Versionstamp::from_bytes(stamp), id }, revision, deleted })
    }

    fn change_key(&self, at: Cursor) -> Vec<u8> {
        self.key(&(CHANGES, tuple::Versionstamp::complete(at.stamp.to_bytes(), 0), at.id))
    }

    fn part_key(&self, id: RecordId, part: usize) -> Vec<u8> {
        self.key(&(RECORDS, id, part))
    }

    fn key(&self, tuple: &impl TuplePack) -> Vec<u8> {
        key(&self.space, tuple)
    }
}

/// [`Subspace::pack`] in one allocation.
fn key(space: &Subspace, tuple: &impl TuplePack) -> Vec<u8> {
    let mut key = Vec::with_capacity(space.bytes().len() + 48);
    key.extend_from_slice(space.bytes());
    tuple::pack_into(tuple, &mut key);
    key
}
