//! A store of records with secondary indexes, usage counters and a change log, all of which
//! change in the same transaction as the records. One is cheap: make one for each user.
//!
//! ```text
//! (HEADER)                   the format, and a label of the application's
//! (RECORDS, id, 0)           stamp, revision, lengths, and the first part of the record
//! (RECORDS, id, 1..)         further parts of a long record, which ends in a list of its entries
//! (INDEXES, index, value, id)
//! (CHANGES, stamp, id)       (revision, deleted); only each record's latest change is kept
//! (COUNTERS, "purged")       the last deleted record that has been purged, and when
//! (COUNTERS, "since")        a version after which the store has not been destroyed
//! (COUNTERS, counter)        changed by atomic add, so writers of different records never conflict
//! (COUNTERS, 3, index, version)  how many records were saved with that version of the index
//! (COUNTERS, 3, "renewals", index)  changes whenever a build alters entries there, which the change log does not show
//! (COUNTERS, 4, "built")     how far `build_indexes` has come
//! (COUNTERS, 4, "destroyed") the stamp of the last `destroy`
//! (COUNTERS, 4, "purge")     how far `purge_deleted` has come
//! (COUNTERS, 4, "since")     the same, where releases up to protocol 12 kept it; only read
//! (RECOUNT)                  a mark, while `recount` runs
//! (TOTALS, index, value, 0)  a count and a sum
//! (WRITERS, index, version, .., writer)  no row: only for conflicts between releases
//! ```
//!
//! A deleted record leaves its first row behind until it is purged, so that devices that sync later learn of it.

mod audit;
mod batches;
mod build;
mod entries;
mod expiry;
mod feed;
mod history;
mod index_checks;
mod index_state;
mod purge;
mod query;
mod recount;
mod reindex;
mod restore_tag;
mod schema;
mod slot;
mod stragglers;
mod sync;
mod sync_position;
mod totals;
mod unique;
mod wholeness;
mod write;

use bytes::Bytes;
pub use entries::IndexEntries;
pub use feed::{ChangedRecord, RecordChanges, RecordFeed, RecordFeedError};
use futures::future::try_join3;
pub use index_checks::IndexChecks;
pub use index_state::IndexProgress;
use ledgerline_client::Error as ClientError;
use ledgerline_protocol::{KeyRange, Version, Versionstamp};
pub use query::{Continuation, Page};
pub use schema::{Codec, Indexes, Schema};
pub use slot::Slot;
use slot::{Head, Stored};
pub use sync_position::{LastSync, SyncPosition};
pub use totals::Total;

pub use crate::any_value::AnyValue;
use crate::{
    Claims, Error, Result, Row, Scan, Transaction, ensure,
    tuple::{self, Subspace, TuplePack},
};

const FORMAT: u8 = 1;

const HEADER: u16 = 0;
const RECORDS: u16 = 1;
const INDEXES: u16 = 2;
const CHANGES: u16 = 3;
const COUNTERS: u16 = 4;
const RECOUNT: u16 = 5;
const TOTALS: u16 = 6;
const WRITERS: u16 = 7;
/// Only in claims: the values of unique indexes that a transaction's own saves hold.
const TAKEN: u16 = 8;
/// An unfinished `reindex` of protocol 11 may have left other rows under this prefix.
const MARKS: (u16, u16) = (COUNTERS, 4);
const BUILT: (u16, u16, &str) = (MARKS.0, MARKS.1, "built");
const DESTROYED: (u16, u16, &str) = (MARKS.0, MARKS.1, "destroyed");
const PURGE: (u16, u16, &str) = (MARKS.0, MARKS.1, "purge");
/// These two are the first keys after the change log, so that a sync which catches up reads them in the same scan.
const PURGED: (u16, &str) = (COUNTERS, "purged");
const SINCE: (u16, &str) = (COUNTERS, "since");
const FORMER_SINCE: (u16, u16, &str) = (MARKS.0, MARKS.1, "since");
const RECORD_COUNT: (u16, u16) = (COUNTERS, 0);
/// Each save or delete makes the readers of this counter conflict. The other counters are added to without that.
const BYTE_COUNT: (u16, u16) = (COUNTERS, 1);
const CHANGE_COUNT: (u16, u16) = (COUNTERS, 2);

/// The template of a value that is only its commit's stamp.
const BARE_STAMP: [u8; Versionstamp::BYTES + 4] = [0; _];

pub type RecordId = u64;
pub type IndexId = u16;
pub type IndexVersion = u16;

pub trait Record: Sized {
    /// A version for each index, to be raised whenever [`Self::index`] lists other entries in it.
    /// With one, a query knows from a counter whether the index is built. Without, each client
    /// reads every record once.
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = &[];
    /// The indexes in which a value belongs to one record: saving another with it fails with
    /// [`Error::Duplicate`]. Each needs a version.
    const UNIQUE_INDEXES: &[IndexId] = &[];
    /// The indexes that keep a count and a sum for each value: see [`RecordStore::total`].
    const AGGREGATE_INDEXES: &[IndexId] = &[];
    /// The index in which a record lists when [`RecordStore::expire`] may delete it, as an integer of
    /// milliseconds since 1970. One that lists nothing there never expires.
    const EXPIRY_INDEX: Option<IndexId> = None;

    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: Bytes) -> Option<Self>;
    /// Lists the record's index entries, which must depend on nothing but the record. A later
    /// release may list others: each record then changes over when it is saved or [reindexed](RecordStore::reindex).
    fn index(&self, entries: &mut IndexEntries<'_>);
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

    /// What a tuple holds of it.
    fn fields(self) -> (u64, u16, RecordId) {
        (self.stamp.version.0, self.stamp.index, self.id)
    }

    const fn from_fields((version, index, id): (u64, u16, RecordId)) -> Self {
        Self { stamp: Versionstamp { version: Version(version), index }, id }
    }

    fn is_of_a_change(self) -> bool {
        self != Self::through(self.stamp.version) && self.stamp.version > Version(0)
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
    schema: Schema<R>,
}

impl<R> RecordStore<R> {
    pub fn new(space: Subspace) -> Self
    where
        R: Record,
    {
        Self::with_schema(space, Schema::of())
    }

    /// For records whose type is known only at run time, as in a binding for another language.
    pub fn with_schema(space: Subspace, schema: Schema<R>) -> Self {
        Self { space, schema }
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

    /// A record that this transaction has saved is as it was saved, and has no [`Slot::change`] yet.
    pub async fn load(&self, transaction: &impl Transaction, id: RecordId) -> Result<Slot<R>> {
        self.slot(id, self.fetch(transaction, id).await?)
    }

    fn slot(&self, id: RecordId, stored: Stored) -> Result<Slot<R>> {
        let record = stored.record().map(|bytes| self.schema.decode(id, bytes)).transpose()?;
        Ok(Slot { id, record, stored })
    }

    async fn fetch(&self, transaction: &impl Transaction, id: RecordId) -> Result<Stored> {
        let (key, epoch) = (self.part_key(id, 0), transaction.epoch());
        let written = || {
            transaction.exclusively(|_, claims| {
                claims.check_epoch(epoch)?;
                own_write(claims, id, &key)
            })
        };
        if let Some(written) = written()? {
            return match Box::pin(transaction.may_have_cleared(key)).await? {
                true => Err(ClientError::Unreadable.into()),
                false => Ok(written),
            };
        }
        let Some(first) = transaction.get(key.clone()).await? else { return Ok(Stored::default()) };
        let head = Head::decode(&first)?;
        let mut rest = Vec::new();
        if head.parts() > 1 {
            let range = KeyRange::new(self.part_key(id, 1), self.part_key(id, head.parts()));
            // Most records have one part, and their futures should not be the larger for this.
            rest = Box::pin(transaction.scan(Scan::of(range))).await?;
            // Otherwise these could be parts of a save that came after the first row was read.
            if let Some(written) = written()? {
                return Ok(written);
            }
        }
        Stored::assemble(id, &first, &rest)
    }

    /// Conflicts with every writer of the store, so read it in a transaction that writes nothing.
    pub async fn usage(&self, transaction: &impl Transaction) -> Result<Usage> {
        let [records, bytes, changes] = Usage::default().counters().map(async |(counter, _)| {
            decode_counter(transaction.get(self.key(&(COUNTERS, counter))).await?.as_ref())
        });
        let (records, bytes, changes) = try_join3(records, bytes, changes).await?;
        Ok(Usage { records, bytes, changes })
    }

    fn entry_key(&self, id: RecordId, entry: &[u8]) -> Vec<u8> {
        self.key_in(INDEXES, entry, id)
    }

    fn key_in(&self, table: u16, entry: &[u8], id: RecordId) -> Vec<u8> {
        let mut key = self.key(&table);
        key.extend_from_slice(entry);
        tuple::pack_into(&id, &mut key);
        key
    }

    fn decode_change(&self, (key, value): &Row) -> Result<Change> {
        let (revision, deleted) = tuple::unpack(value)?;
        Ok(Change { at: self.decode_cursor(key)?, revision, deleted })
    }

    fn decode_cursor(&self, key: &[u8]) -> Result<Cursor> {
        let (_, stamp, id): (u16, tuple::Versionstamp, RecordId) = self.space.unpack(key)?;
        let [stamp @ .., _, _] = *stamp.as_bytes();
        Ok(Cursor { stamp: Versionstamp::from_bytes(stamp), id })
    }

    fn change_key(&self, at: Cursor) -> Vec<u8> {
        self.key(&(CHANGES, tuple::Versionstamp::complete(at.stamp.to_bytes(), 0), at.id))
    }

    fn part_key(&self, id: RecordId, part: usize) -> Vec<u8> {
        self.key(&(RECORDS, id, part))
    }

    /// [`Subspace::pack`] in one allocation.
    fn key(&self, tuple: &impl TuplePack) -> Vec<u8> {
        let mut key = Vec::with_capacity(self.space.bytes().len() + 48);
        key.extend_from_slice(self.space.bytes());
        tuple::pack_into(tuple, &mut key);
        key
    }
}

/// The record whose first row has `key`, if this attempt has written it.
fn own_write(claims: &Claims, id: RecordId, key: &[u8]) -> Result<Option<Stored>> {
    if !claims.contains(key) {
        return Ok(None);
    }
    Stored::assemble(id, claims.notes.get(key).ok_or(ClientError::Unreadable)?, &[]).map(Some)
}

fn decode_counter(value: Option<&Bytes>) -> Result<i64> {
    let value = value.map_or(Ok([0; 8]), |value| value[..].try_into());
    value.map(i64::from_le_bytes).map_err(|_| Error::Inconsistent("bad counter".into()))
}
