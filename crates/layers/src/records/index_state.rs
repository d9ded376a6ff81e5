//! Whether an index has the entries of every record. A query fails unless it is known to.
//!
//! Each record is stored with the [versions](super::Record::INDEX_VERSIONS) of the release that saved it, and for
//! each version of an index a counter holds how many records have it. The index is built when that
//! equals the number of records. So a writer reads nothing for it, any number of builders may
//! work at once or stop halfway, and a save by an older release is noticed.
//!
//! Without that proof, the query compares every record with the present definitions, oldest change
//! first. Its client remembers how far it got after each page. So a comparison that outlasts its
//! transaction goes on in the retry, and the next query compares only what has changed since.
//! A build changes entries without a change in the log, so it makes all clients compare that index anew.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{KeyRange, Version, key_after};

use super::{
    CHANGES, COUNTERS, Change, Cursor, INDEXES, IndexId, IndexVersion, MARKS, RECORD_COUNT,
    RECORDS, RecordId, RecordStore, Slot, Usage, WRITERS, decode_counter,
    entries::{Entry, id_in},
    index_checks::{Check, Subject},
    stragglers::STRAGGLERS_MAX,
};
use crate::{Continuity, Epoch, Error, Result, Scan, Transaction, range_of, tuple};

/// The counters of index versions follow those of [`Usage`].
pub(super) const VERSION_COUNTERS: u16 = 3;
pub(super) const RENEWALS: (u16, u16, &str) = (COUNTERS, VERSION_COUNTERS, "renewals");
/// A comparison reads about this much at a time. A store within both limits is *small*.
const PAGE_BYTES: usize = 1 << 20;
const PAGE_CHANGES_MAX: usize = 2000;
const PAGE_CHANGES_MIN: usize = 16;
/// A small store is read at once, unless its deleted records bring it to this many rows.
const WHOLE_STORE_ROWS_MAX: usize = 50_000;

/// How far an index with a version has been built.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexProgress {
    /// The records that have its present version. It is built when that is all of them.
    pub indexed: i64,
    pub records: i64,
}

pub(super) struct Counters {
    rows: BTreeMap<Bytes, Bytes>,
    pub records: i64,
    pub bytes: i64,
    is_small: bool,
}

impl<R> RecordStore<R> {
    pub(super) fn version_counter(&self, (index, version): (IndexId, IndexVersion)) -> Vec<u8> {
        self.key(&(COUNTERS, VERSION_COUNTERS, index, version))
    }

    fn renewal_counter(&self, index: IndexId) -> Vec<u8> {
        self.key(&(RENEWALS.0, RENEWALS.1, RENEWALS.2, index))
    }

    /// The amount differs from any other client's. Were it 1, a client that has seen its own renewal, which then did
    /// not commit, would overlook the next.
    pub(super) fn note_renewal(&self, tx: &impl Transaction, index: IndexId, at: Version) {
        let writer = tx.index_checks().writer(self.schema.definitions());
        tx.add_without_conflict(
            self.renewal_counter(index),
            (writer.wrapping_add(at.0) | 1) as i64,
        );
    }

    /// Conflicts with nobody. `None` if the index has no version.
    pub async fn index_progress(
        &self,
        transaction: &impl Transaction,
        index: IndexId,
    ) -> Result<Option<IndexProgress>> {
        let Some(version) = self.schema.version_of(index) else { return Ok(None) };
        let Counters { rows, records, .. } = self.counters(transaction).await?;
        let indexed = decode_counter(rows.get(&self.version_counter((index, version))[..]))?;
        Ok(Some(IndexProgress { indexed, records }))
    }

    /// An error for the first index that some record has in another version than the present one, or should not have.
    pub(super) fn first_unbuilt(&self, counters: &Counters) -> Result<Option<Error>> {
        let Counters { rows, records, .. } = counters;
        let space = self.space.subspace(&(COUNTERS, VERSION_COUNTERS));
        let declared = &self.schema.versions.0;
        let stored = rows.keys().filter_map(|key| space.unpack(key).ok());
        for version in BTreeSet::from_iter(stored.chain(declared.iter().copied())) {
            let count = decode_counter(rows.get(&self.version_counter(version)[..]))?;
            if count != if declared.contains(&version) { *records } else { 0 } {
                let why = "some records were saved under other definitions";
                return Ok(Some(not_built(version.0, why.into())));
            }
        }
        Ok(None)
    }

    /// The index in which `range` lies.
    pub(super) fn index_of(&self, range: &KeyRange) -> Result<IndexId> {
        let packed = range.begin.strip_prefix(&self.key(&INDEXES)[..]).unwrap_or_default();
        let index = id_in(packed).filter(|&index| range.end <= self.index(index).range.end);
        index.ok_or_else(|| Error::Refused(format!("{range} is not within one index of the store")))
    }

    /// Releases that differ only in later indexes than `versions` share this prefix.
    fn writers_prefix(&self, versions: &[(IndexId, IndexVersion)]) -> Vec<u8> {
        let mut key = self.key(&WRITERS);
        versions.iter().for_each(|version| _ = tuple::pack_into(version, &mut key));
        key
    }

    /// Each save writes this key, which names all its release's versions, and then its client and definitions.
    pub(super) fn own_writer_key(&self, tx: &impl Transaction) -> Vec<u8> {
        let mut key = self.writers_prefix(&self.schema.versions.0);
        // No version begins with this byte.
        key.push(0);
        key.extend(tx.index_checks().writer(self.schema.definitions()).to_be_bytes());
        key
    }

    /// A release with other definitions writes nothing where a query reads. So the query conflicts with every save
    /// whose writer's key lacks the prefix `alike`.
    fn conflict_with_writers_unlike(&self, tx: &impl Transaction, alike: &[u8]) {
        let [all, alike] = [&self.key(&WRITERS)[..], alike].map(KeyRange::prefix);
        tx.add_read_conflict_range(KeyRange::new(all.begin, alike.begin));
        tx.add_read_conflict_range(KeyRange::new(alike.end, all.end));
    }

    /// Returns the records for which the caller must correct the index's rows.
    /// It conflicts with no writer that is known to have the same index. Without a version, that is only this client.
    pub(super) async fn check_built(
        &self,
        tx: &impl Transaction,
        index: IndexId,
    ) -> Result<Vec<Slot<R>>> {
        let Some(version) = self.schema.version_of(index) else {
            self.conflict_with_writers_unlike(tx, &self.own_writer_key(tx));
            return Box::pin(self.compare(tx, index, None, self.counters(tx)))
                .await
                .map(|()| Vec::new());
        };
        let mut versions = self.schema.versions.0.clone();
        versions.retain(|version| version.0 <= index);
        self.conflict_with_writers_unlike(tx, &self.writers_prefix(&versions));
        let counters = self.counters(tx).await?;
        let built = decode_counter(counters.rows.get(&self.version_counter((index, version))[..]))?;
        match built == counters.records {
            true => Ok(Vec::new()),
            false => Box::pin(self.check_unbuilt(tx, (index, version), built, counters)).await,
        }
    }

    /// Only `built` of the records have this version of the index.
    async fn check_unbuilt(
        &self,
        tx: &impl Transaction,
        (index, version): (IndexId, IndexVersion),
        built: i64,
        counters: Counters,
    ) -> Result<Vec<Slot<R>>> {
        let mut error = not_built(index, format!("it has {built} of {} records", counters.records));
        let (subject, lacking) = (&self.subject(index, Some(version)), counters.records - built);
        let renewals = self.renewals(&counters, index)?;
        let are_few = (1..=STRAGGLERS_MAX).contains(&lacking);
        let search = async || match are_few {
            true => {
                self.find_stragglers(tx, (subject, renewals), (index, version), lacking as usize)
                    .await
            }
            false => Ok(None),
        };
        // A comparison that has failed would only fail again.
        if tx.index_checks().search(subject).is_some()
            && let Some(stragglers) = search().await?
        {
            return Ok(stragglers);
        }
        if counters.is_small {
            match self.compare(tx, index, Some(version), async { Ok(counters) }).await {
                Err(outdated @ Error::IndexNotBuilt { .. }) => error = outdated,
                outcome => return outcome.map(|()| Vec::new()),
            }
        }
        search().await?.ok_or(error)
    }

    fn subject(&self, index: IndexId, version: Option<IndexVersion>) -> Subject {
        (self.key(&(INDEXES, index)), version, self.schema.definitions())
    }

    fn renewals(&self, counters: &Counters, index: IndexId) -> Result<i64> {
        decode_counter(counters.rows.get(&self.renewal_counter(index)[..]))
    }

    pub(super) async fn counters(&self, tx: &impl Transaction) -> Result<Counters> {
        let scan = Scan::of(KeyRange::new(self.key(&RECORD_COUNT), self.key(&MARKS))).snapshot();
        let rows = BTreeMap::from_iter(tx.scan(scan).await?);
        let count = |(counter, _)| decode_counter(rows.get(&self.key(&(COUNTERS, counter))[..]));
        let [records, bytes, _] = Usage::default().counters().map(count);
        let (records, bytes) = (records?, bytes?);
        let is_small = records <= PAGE_CHANGES_MAX as i64 && bytes <= PAGE_BYTES as i64;
        Ok(Counters { rows, records, bytes, is_small })
    }

    /// Fails if any record has other entries in `index` than it calls for. With no change since the
    /// client's last comparison, it reads only one empty page, beside `counters`.
    async fn compare(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        version: Option<IndexVersion>,
        counters: impl Future<Output = Result<Counters>>,
    ) -> Result<()> {
        let (subject, epoch) = (&self.subject(index, version), tx.epoch());
        let (counters, (mut earlier, mut page)) =
            try_join(counters, self.first_page(tx, subject)).await?;
        let renewals = self.renewals(&counters, index)?;
        if earlier.through.is_some() && earlier.renewals != renewals {
            tx.index_checks().forget(subject);
            let first = self.others_changes(tx, None, tx.read_version().await?, PAGE_CHANGES_MIN);
            (earlier, page) = (Check::default(), first.await?);
        }
        let read_version = tx.read_version().await?;
        let (mut through, mut ids) = (earlier.through, earlier.hidden.clone());
        let (mut limit, mut may_read_whole) = (PAGE_CHANGES_MIN, counters.is_small);
        while !(page.is_empty() && ids.is_empty()) {
            let is_full = page.len() == limit;
            let whole = match is_full && std::mem::take(&mut may_read_whole) {
                true => self.all_slots(tx).await?,
                false => None,
            };
            let is_last = !is_full || whole.is_some();
            ids.extend(page.iter().filter(|change| !change.deleted).map(|change| change.at.id));
            let slots = match whole {
                Some(slots) => slots,
                None => {
                    let loads =
                        std::mem::take(&mut ids).into_iter().map(|id| self.others_slot(tx, id));
                    try_join_all(loads).await?.into_iter().flatten().collect()
                }
            };
            try_join_all(Vec::from_iter(slots.iter().map(|it| self.check_slot(tx, index, it))))
                .await?;
            // A record that was hidden may have changed since, and lie beyond the pages that are left.
            let read = slots.iter().filter(|_| is_last).filter_map(Slot::change);
            through = through.max(read.chain(page.last().copied()).map(|change| change.at).max());
            if let Some(hidden) = self.hidden_records(tx, epoch, &earlier) {
                tx.index_checks()
                    .remember(subject, Check { read_version, through, hidden, renewals });
            }
            if is_last {
                break;
            }
            let bytes: usize = slots.iter().map(Slot::bytes).sum();
            limit = if bytes < PAGE_BYTES { 2 * limit } else { limit / 2 };
            limit = limit.clamp(PAGE_CHANGES_MIN, PAGE_CHANGES_MAX);
            page = self.others_changes(tx, through, read_version, limit).await?;
        }
        Ok(())
    }

    /// The records that this attempt's own writes hide from it, and that `earlier` does not cover.
    /// `None` if there is no telling.
    pub(super) fn hidden_records(
        &self,
        tx: &impl Transaction,
        epoch: Epoch,
        earlier: &Check,
    ) -> Option<Vec<RecordId>> {
        let KeyRange { begin, end } = range_of(&self.space.subspace(&CHANGES));
        let replaced: Vec<Cursor> = tx.exclusively(|_, claims| {
            claims.check_epoch(epoch).ok().filter(|()| !self.is_destroyed(claims))?;
            claims
                .range(begin.to_vec()..end.to_vec())
                .map(|key| self.decode_cursor(key).ok())
                .collect::<Option<_>>()
        })?;
        let is_unchecked = |at: &&Cursor| {
            Some(**at) > earlier.through || earlier.hidden.binary_search(&at.id).is_ok()
        };
        let mut hidden = Vec::from_iter(replaced.iter().filter(is_unchecked).map(|at| at.id));
        hidden.sort_unstable();
        Some(hidden)
    }

    /// The client's last comparison, unless the store's history has changed since, and the changes after it.
    async fn first_page(
        &self,
        tx: &impl Transaction,
        subject: &Subject,
    ) -> Result<(Check, Vec<Change>)> {
        let (checks, at) = (tx.index_checks(), tx.read_version().await?);
        let page = |after| self.others_changes(tx, after, at, PAGE_CHANGES_MIN);
        if let Some(earlier) = checks.recall(subject, at) {
            let store = self.own_keys();
            match try_join(page(earlier.through), tx.continuity(&store, earlier.read_version))
                .await?
            {
                (page, Continuity::Unbroken) => return Ok((earlier, page)),
                _ => checks.forget(subject),
            }
        }
        Ok((Check::default(), page(None).await?))
    }

    /// Changes up to the read version, `at`, beyond which this transaction's own lie.
    pub(super) async fn others_changes(
        &self,
        tx: &impl Transaction,
        after: Option<Cursor>,
        at: Version,
        limit: usize,
    ) -> Result<Vec<Change>> {
        let begin = after.map_or(self.key(&CHANGES).into(), |it| key_after(&self.change_key(it)));
        let end = Bytes::from(self.change_key(Cursor::through(at))).max(begin.clone());
        let rows = tx.scan(Scan::of(KeyRange::new(begin, end)).limit(limit).snapshot()).await?;
        rows.iter().map(|row| self.decode_change(row)).collect()
    }

    /// The whole store in one read. `None` if this transaction has written in it, or it has too many rows.
    async fn all_slots(&self, tx: &impl Transaction) -> Result<Option<Vec<Slot<R>>>> {
        let all = range_of(&self.space.subspace(&RECORDS));
        let own = all.begin.to_vec()..all.end.to_vec();
        if tx.exclusively(|_, claims| claims.range(own).next().is_some()) {
            return Ok(None);
        }
        let rows = tx.scan(Scan::of(all).limit(WHOLE_STORE_ROWS_MAX).snapshot()).await?;
        (rows.len() < WHOLE_STORE_ROWS_MAX).then(|| Ok(self.slots(&rows)?.0)).transpose()
    }

    /// The record, unless this transaction has written it.
    pub(super) async fn others_slot(
        &self,
        tx: &impl Transaction,
        id: RecordId,
    ) -> Result<Option<Slot<R>>> {
        if tx.exclusively(|_, claims| claims.contains(&self.part_key(id, 0))) {
            return Ok(None);
        }
        let rows = Scan::of(range_of(&self.space.subspace(&(RECORDS, id)))).snapshot();
        Ok(self.slots(&tx.scan(rows).await?)?.0.pop())
    }

    pub(super) async fn has_entries(
        &self,
        tx: &impl Transaction,
        id: RecordId,
        entries: &[&Entry],
    ) -> Result<bool> {
        let keys = Vec::from_iter(entries.iter().map(|it| self.entry_key(id, it)));
        let lookups = Vec::from_iter(
            keys.iter().map(|key| tx.scan(Scan::of(KeyRange::single(key)).snapshot())),
        );
        Ok(try_join_all(lookups).await?.iter().all(|rows| !rows.is_empty()))
    }

    /// Fails if the record has other entries in `index` than it calls for. Of one without a list, only
    /// missing entries are noticed.
    async fn check_slot(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        slot: &Slot<R>,
    ) -> Result<()> {
        let due = self.schema.entries(slot.record.as_ref())?.0;
        let is_in_index = |entry: &&Entry| id_in(entry) == Some(index);
        let is_current = match slot.stored.entries()? {
            Some(listed) => listed.0.iter().filter(is_in_index).eq(due.iter().filter(is_in_index)),
            None => {
                let due = Vec::from_iter(due.iter().filter(is_in_index));
                self.has_entries(tx, slot.id, &due).await?
            }
        };
        let outdated = || format!("record {} was saved under other definitions", slot.id);
        is_current.then_some(()).ok_or_else(|| not_built(index, outdated()))
    }
}

fn not_built(index: IndexId, why: String) -> Error {
    Error::IndexNotBuilt { index, why }
}
