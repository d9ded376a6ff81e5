//! Following records as they change: in one store by its change log, or in many by a change feed.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_client::{
    self as client, ChangeFeed, ChangeFeedError, Database, ErrorKind, Key, KeyRange, MutationKind,
    Position,
};

use super::{
    CHANGE_COUNT, CHANGES, LastSync, RECORDS, RecordStore, Schema, Slot, SyncPosition,
    slot::{Head, Stored},
};
use crate::{
    Error, Result, Transaction, packed_elements, range_of,
    tuple::{self, Subspace},
};

/// A follower looks again after this long, since a `destroy` or a restore may leave the counter as it was.
const WAIT_MAX: Duration = Duration::from_secs(30);

impl<R> RecordStore<R> {
    /// Up to `limit` records that have changed since `last`, with where to go on from.
    /// Without `last`, it begins with all that the store has.
    pub async fn changed_records(
        &self,
        tx: &impl Transaction,
        last: Option<LastSync>,
        limit: usize,
    ) -> Result<(Vec<Slot<R>>, LastSync)> {
        let last = last.filter(|&last| last != SyncPosition::START.into());
        let changes = match last {
            Some(last) => self.changes_since(tx, last, limit).await?,
            None => self.changes(tx, None, limit).await?,
        };
        let Some(cursor) = changes.last().map(|it| it.at).or(last.map(|it| it.0)) else {
            return Ok((Vec::new(), SyncPosition::START.into()));
        };
        let loads = Vec::from_iter(changes.iter().map(|it| self.load(tx, it.at.id)));
        Ok((try_join_all(loads).await?, (cursor, tx.read_version().await?)))
    }

    /// Waits until records have changed since `last`, and returns up to `limit` of them, with where to go on from.
    /// Without `last`, it begins with all that the store has. Safe to cancel.
    pub async fn next_changes(
        &self,
        database: &Database,
        last: Option<LastSync>,
        limit: usize,
    ) -> Result<(Vec<Slot<R>>, LastSync)> {
        self.changes_within(Duration::MAX, database, last, limit).await
    }

    /// Like [`Self::next_changes`], but returns no records if none has changed after `patience`.
    pub async fn changes_within(
        &self,
        patience: Duration,
        database: &Database,
        last: Option<LastSync>,
        limit: usize,
    ) -> Result<(Vec<Slot<R>>, LastSync)> {
        let runtime = database.runtime();
        let began = runtime.now();
        loop {
            let is_last = runtime.now() - began >= patience;
            let look = |tx: client::Transaction| async move {
                let news = self.changed_records(&tx, last, limit.max(1)).await?;
                Ok::<_, Error>(match news.0.is_empty() && !is_last {
                    true => Err(tx.snapshot().watch(self.key(&CHANGE_COUNT))),
                    false => Ok(news),
                })
            };
            let woken = match database.try_run(look).await? {
                Ok(news) => return Ok(news),
                Err(woken) => woken,
            };
            let left = patience.saturating_sub(runtime.now() - began);
            let woken = runtime.timeout(left.min(WAIT_MAX), woken).await;
            if let Ok(Err(error)) = woken
                && error.kind() == ErrorKind::Fatal
            {
                return Err(error.into());
            }
        }
    }
}

/// The records that change in any number of stores, read from the cluster's [`ChangeFeed`]. It reads no store.
pub struct RecordFeed<R> {
    feed: ChangeFeed,
    prefix_bytes: usize,
    depth: usize,
    schema: Schema<R>,
}

/// A stretch of a [`RecordFeed`]. It ends between two transactions.
#[derive(Debug)]
pub struct RecordChanges<R> {
    /// A `destroy` or a restore has removed each record whose [key](ChangedRecord::key) lies in one of these.
    /// That comes before the `records`.
    pub cleared: Vec<KeyRange>,
    /// Each one's last change in the stretch, in the order of their commits.
    pub records: Vec<ChangedRecord<R>>,
    /// Where to go on from.
    pub position: Position,
}

#[derive(Debug)]
pub struct ChangedRecord<R> {
    pub store: Subspace,
    /// Names the record among those of all stores.
    pub key: Key,
    /// It has no record after a delete.
    pub slot: Slot<R>,
}

#[derive(Debug, thiserror::Error)]
pub enum RecordFeedError {
    #[error(transparent)]
    Feed(#[from] ChangeFeedError),
    #[error(transparent)]
    Record(#[from] Error),
}

impl<R> RecordFeed<R> {
    /// Follows the stores whose prefix is `space` and `depth` more elements, from the first commit above `after`.
    pub fn new(
        database: &Database,
        schema: Schema<R>,
        (space, depth): (&Subspace, usize),
        after: impl Into<Position>,
    ) -> Self {
        let feed = database.changes(range_of(space), after);
        Self { feed, prefix_bytes: space.bytes().len(), depth, schema }
    }

    /// It returns a few times a second even if nothing has changed. Safe to cancel. After an error, go on with a new
    /// feed from the last position.
    pub async fn next(&mut self) -> Result<RecordChanges<R>, RecordFeedError> {
        let changes = self.feed.next().await?;
        let (mut rows, mut cleared) = (BTreeMap::<&[u8], &[u8]>::new(), Vec::new());
        // A purge may follow a delete within the stretch, and leaves no change.
        let mut purged = BTreeMap::new();
        let is_tombstone = |row: &(_, &[u8])| Head::decode(row.1).is_ok_and(Head::is_deleted);
        for mutation in changes.commits.iter().flat_map(|commit| commit.mutations.iter()) {
            let (key, operand) = (mutation.key, mutation.operand);
            match mutation.kind {
                MutationKind::Set => _ = rows.insert(key, operand),
                MutationKind::Clear => purged.extend(rows.remove_entry(key).filter(is_tombstone)),
                MutationKind::ClearRange => {
                    rows.extract_if(key..operand, |_, _| true).count();
                    cleared.push(KeyRange::new(key.to_vec(), operand.to_vec()));
                }
                _ => {}
            }
        }
        // A save writes its change and all its parts in one commit, and a restore is within one stretch.
        let mut records = Vec::new();
        let mut changed = Vec::new();
        for (key, store) in rows.keys().filter_map(|key| Some((key, self.store_of(key, CHANGES)?)))
        {
            changed.push((store.decode_cursor(key)?.id, store));
        }
        for (key, row) in purged {
            if let Some(store) = self.store_of(key, RECORDS).filter(|_| !rows.contains_key(key))
                && let Ok((RECORDS, id, 0)) = store.space.unpack(key)
            {
                rows.insert(key, row);
                changed.push((id, store));
            }
        }
        for (id, store) in changed {
            let part = |number| rows.get(&store.part_key(id, number)[..]).copied();
            let missing =
                || Error::Inconsistent(format!("a change of record {id} came without it"));
            let first = Bytes::copy_from_slice(part(0).ok_or_else(missing)?);
            let rest = (1..Head::decode(&first)?.parts()).map_while(part);
            let rest = Vec::from_iter(rest.map(|it| (Key::new(), Bytes::copy_from_slice(it))));
            let slot = store.slot(id, Stored::assemble(id, &first, &rest)?)?;
            records.push(ChangedRecord {
                key: store.part_key(id, 0).into(),
                store: store.space,
                slot,
            });
        }
        records.sort_by_key(|it| it.slot.change().map(|change| change.at));
        Ok(RecordChanges { cleared, records, position: self.feed.position().await? })
    }

    /// The store in whose records or change log, as `table` says, `key` lies.
    fn store_of(&self, key: &[u8], table: u16) -> Option<RecordStore<R>> {
        let elements = packed_elements(&key[self.prefix_bytes..])?;
        let [first, second, third] = *elements.get(self.depth..)? else { return None };
        tuple::unpack::<u16>(first).ok().filter(|&it| it == table)?;
        if table == CHANGES {
            tuple::unpack::<tuple::Versionstamp>(second).ok()?;
        }
        let prefix = &key[..key.len() - first.len() - second.len() - third.len()];
        Some(RecordStore::with_schema(Subspace::from_bytes(prefix), self.schema.clone()))
    }
}
