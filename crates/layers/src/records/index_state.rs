//! Whether an index has the entries of every record. A query fails if it is known not to.
//!
//! Each record is stored with the [`Record::INDEX_VERSIONS`] of the release that saved it, and for
//! each version of an index a counter holds how many records have it. The index is built when that
//! equals the number of records. So a writer reads nothing for it, any number of builders may
//! work at once or stop halfway, and a save by an older release is noticed.
//!
//! Without that proof, the query compares records with the present definitions, oldest change first.
//! Its client remembers how far it got, so that the next query compares only what has changed since.
//! In a large store it passes over most records. An index with a version then counts as unbuilt,
//! and one without as built, unless `reindex` has left a mark.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{KeyRange, Version, key_after};
use parking_lot::Mutex;

use super::{
    CHANGES, COUNTERS, Change, Cursor, INDEXES, IndexId, IndexVersion, RECORDS, Record, RecordId,
    RecordStore, Slot, Usage, decode_counter,
    entries::{Entries, Entry},
};
use crate::{Continuity, Error, Result, Scan, Transaction, range_of, tuple};

/// The counters of index versions follow those of [`Usage`], and the marks of `reindex` follow them.
pub(super) const VERSION_COUNTERS: u16 = 3;
const BUILD_MARKS: u16 = 4;
/// A store within both limits is small. No query compares much more than this.
const COMPARED_BYTES_MAX: usize = 1 << 20;
const COMPARED_RECORDS_MAX: usize = 2000;
/// Deleted records take a change each, and are cheap to pass over.
const COMPARED_CHANGES_MAX: usize = 50_000;
/// In a large store, only a client's first query goes beyond the first page of changes.
const FIRST_PAGE_CHANGES: usize = 16;
/// A client that has compared more indexes than this forgets them all.
const REMEMBERED_INDEXES_MAX: usize = 1 << 16;

/// How far one client's queries have compared each index with its records.
#[derive(Default)]
pub struct IndexChecks(Mutex<BTreeMap<Subject, FirstAndLatest>>);

/// An index's prefix, its version, and the addresses of the functions that define it.
type Subject = (Vec<u8>, Option<IndexVersion>, [usize; 2]);
/// The first serves a transaction whose read version is before that of the latest.
type FirstAndLatest = [Check; 2];

/// What one comparison, and those that it went on from, have found: no outdated record.
#[derive(Clone, Copy, Default)]
struct Check {
    read_version: Version,
    through: Option<Cursor>,
    has_skipped: bool,
    /// A record had an entry before any was skipped. All later ones are from a release with the index.
    has_met_entry: bool,
}

impl IndexChecks {
    fn recall(&self, subject: &Subject, at: Version) -> Option<Check> {
        self.0.lock().get(subject)?.iter().rfind(|check| check.read_version <= at).copied()
    }

    fn remember(&self, subject: Subject, check: Check) {
        let mut checks = self.0.lock();
        if checks.len() >= REMEMBERED_INDEXES_MAX && !checks.contains_key(&subject) {
            checks.clear();
        }
        let [_, latest] = checks.entry(subject).or_insert([check; 2]);
        if (latest.through, latest.read_version) < (check.through, check.read_version) {
            *latest = check;
        }
    }
}

/// A store's counters and marks.
struct Counters {
    rows: BTreeMap<Bytes, Bytes>,
    records: i64,
    is_small: bool,
}

impl<R: Record> RecordStore<R> {
    pub(super) fn version_counter(&self, (index, version): (IndexId, IndexVersion)) -> Vec<u8> {
        self.key(&(COUNTERS, VERSION_COUNTERS, index, version))
    }

    /// This key is set while `reindex` is under way.
    pub(super) fn build_mark(&self) -> Vec<u8> {
        self.key(&(COUNTERS, BUILD_MARKS))
    }

    /// This key is set from when `reindex` finds that `index` is outdated until it ends.
    pub(super) fn outdated_mark(&self, index: IndexId) -> Vec<u8> {
        self.key(&(COUNTERS, BUILD_MARKS, index))
    }

    /// The index in which `range` lies.
    pub(super) fn index_of(&self, range: &KeyRange) -> Result<IndexId> {
        let packed = range.begin.strip_prefix(&self.key(&INDEXES)[..]).unwrap_or_default();
        let index = id_in(packed).filter(|&index| range.end <= self.index(index).range.end);
        index.ok_or_else(|| Error::Refused(format!("{range} is not within one index of the store")))
    }

    /// Its reads conflict with nobody.
    pub(super) async fn check_built(&self, tx: &impl Transaction, index: IndexId) -> Result<()> {
        let Some(&(_, version)) = R::INDEX_VERSIONS.iter().find(|it| it.0 == index) else {
            let counters = self.counters(tx);
            let (counters, check) = Box::pin(self.compare(tx, index, None, counters)).await?;
            let is_marked = |mark: Vec<u8>| counters.rows.contains_key(&mark[..]);
            let is_in_doubt = is_marked(self.outdated_mark(index))
                || is_marked(self.build_mark()) && !check.has_met_entry;
            return match check.has_skipped && is_in_doubt {
                true => Err(not_built(index, "`reindex` has begun and not ended".into())),
                false => Ok(()),
            };
        };
        let counters = self.counters(tx).await?;
        let built = decode_counter(counters.rows.get(&self.version_counter((index, version))[..]))?;
        let (records, is_small) = (counters.records, counters.is_small);
        let compare = || Box::pin(self.compare(tx, index, Some(version), async { Ok(counters) }));
        match built == records || is_small && !compare().await?.1.has_skipped {
            true => Ok(()),
            false => Err(not_built(index, format!("it has {built} of {records} records"))),
        }
    }

    async fn counters(&self, tx: &impl Transaction) -> Result<Counters> {
        let scan = Scan::of(range_of(&self.space.subspace(&COUNTERS))).snapshot();
        let rows = BTreeMap::from_iter(tx.scan(scan).await?);
        let count = |(counter, _)| decode_counter(rows.get(&self.key(&(COUNTERS, counter))[..]));
        let [records, bytes, _] = Usage::default().counters().map(count);
        let (records, bytes) = (records?, bytes?);
        let is_small = records <= COMPARED_RECORDS_MAX as i64 && bytes <= COMPARED_BYTES_MAX as i64;
        Ok(Counters { rows, records, is_small })
    }

    /// Fails if it meets a record with other entries in `index` than it calls for. With no change
    /// since the client's last comparison, it reads only one empty page, beside `counters`.
    async fn compare(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        version: Option<IndexVersion>,
        counters: impl Future<Output = Result<Counters>>,
    ) -> Result<(Counters, Check)> {
        let functions = [R::index as *const () as usize, R::decode as *const () as usize];
        let (checks, subject) =
            (tx.index_checks(), (self.key(&(INDEXES, index)), version, functions));
        let (counters, (earlier, mut page)) =
            try_join(counters, self.first_page(tx, &checks, &subject)).await?;
        let at = tx.read_version().await?;
        let mut check = Check { read_version: at, ..earlier.unwrap_or_default() };
        let (mut limit, mut changes, mut records, mut bytes) = (FIRST_PAGE_CHANGES, 0, 0, 0);
        loop {
            let is_last = page.len() < limit;
            let whole =
                if counters.is_small && !is_last { self.all_slots(tx).await? } else { None };
            let is_last = is_last || whole.is_some();
            let slots = match whole {
                Some(slots) => slots,
                None => {
                    let loads = page.iter().map(|change| self.others_slot(tx, change));
                    try_join_all(loads).await?.into_iter().flatten().collect()
                }
            };
            let compared = slots.iter().map(|slot| self.check_slot(tx, index, slot));
            let has_entry = try_join_all(Vec::from_iter(compared)).await?.contains(&true);
            check.has_met_entry |= has_entry && !check.has_skipped;
            let places = slots.iter().filter_map(Slot::change).chain(page.last().copied());
            check.through = check.through.max(places.map(|change| change.at).max());
            records += slots.len();
            bytes += slots.iter().map(Slot::bytes).sum::<usize>();
            changes += page.len();
            if is_last {
                break;
            }
            let has_room = records < COMPARED_RECORDS_MAX && bytes < COMPARED_BYTES_MAX;
            let may_go_on = counters.is_small || earlier.is_none() && has_room;
            if !may_go_on || changes >= COMPARED_CHANGES_MAX {
                (check.through, check.has_skipped) = (Some(Cursor::through(at)), true);
                break;
            }
            limit = (2 * changes).min(COMPARED_RECORDS_MAX);
            page = self.others_changes(tx, check.through, at, limit).await?;
        }
        if let Some(lasting) = self.lasting_part(tx, check)
            && lasting.through > earlier.and_then(|it| it.through)
        {
            checks.remember(subject, lasting);
        }
        Ok((counters, check))
    }

    /// What remains true of `check` if this transaction does not commit: the records that it has
    /// written are missing from its change log, and were not compared.
    fn lasting_part(&self, tx: &impl Transaction, check: Check) -> Option<Check> {
        let KeyRange { begin, end } = range_of(&self.space.subspace(&CHANGES));
        let replaced = tx.exclusively(|_, claims| {
            let oldest = claims.range(begin.to_vec()..end.to_vec()).next().cloned();
            (!self.is_destroyed(claims)).then_some(oldest)
        })?;
        let Some(replaced) = replaced else { return Some(check) };
        let (_, stamp, _): (u16, tuple::Versionstamp, RecordId) =
            self.space.unpack(&replaced).ok()?;
        let version = u64::from_be_bytes(*stamp.as_bytes().first_chunk()?);
        let before = Cursor::through(Version(version.checked_sub(1)?));
        // A large store's comparison has gaps anyway.
        Some(if check.has_skipped {
            check
        } else {
            Check { through: check.through.min(Some(before)), ..check }
        })
    }

    /// The client's last comparison, unless a restore has come since, and the changes after it.
    async fn first_page(
        &self,
        tx: &impl Transaction,
        checks: &IndexChecks,
        subject: &Subject,
    ) -> Result<(Option<Check>, Vec<Change>)> {
        let at = tx.read_version().await?;
        let page = |after| self.others_changes(tx, after, at, FIRST_PAGE_CHANGES);
        if let Some(earlier) = checks.recall(subject, at) {
            let log = range_of(&self.space.subspace(&CHANGES));
            match try_join(page(earlier.through), tx.continuity(&log, earlier.read_version)).await?
            {
                (page, Continuity::Unbroken) => return Ok((Some(earlier), page)),
                _ => _ = checks.0.lock().remove(subject),
            }
        }
        Ok((None, page(None).await?))
    }

    /// Changes up to the read version, `at`, beyond which this transaction's own lie.
    async fn others_changes(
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
        let rows = tx.scan(Scan::of(all).limit(COMPARED_CHANGES_MAX).snapshot()).await?;
        (rows.len() < COMPARED_CHANGES_MAX).then(|| Ok(self.slots(&rows)?.0)).transpose()
    }

    /// The record that has changed, unless it is deleted or this transaction has written it.
    async fn others_slot(&self, tx: &impl Transaction, change: &Change) -> Result<Option<Slot<R>>> {
        let id = change.at.id;
        if change.deleted || tx.exclusively(|_, claims| claims.contains(&self.part_key(id, 0))) {
            return Ok(None);
        }
        let rows = Scan::of(range_of(&self.space.subspace(&(RECORDS, id)))).snapshot();
        Ok(self.slots(&tx.scan(rows).await?)?.0.pop())
    }

    /// Fails if the record is outdated in `index`. Returns whether it has an entry there.
    async fn check_slot(
        &self,
        tx: &impl Transaction,
        index: IndexId,
        slot: &Slot<R>,
    ) -> Result<bool> {
        if !self.outdated_indexes(tx, slot, |it| it == index).await?.is_empty() {
            let why = format!("record {} was saved under other definitions", slot.id);
            return Err(not_built(index, why));
        }
        Ok(Entries::of(slot.record.as_ref()).0.iter().any(|it| id_in(it) == Some(index)))
    }

    /// Those of the wanted indexes in which a record has other entries than it calls for. Of one
    /// without a list, only missing entries are noticed.
    pub(super) async fn outdated_indexes(
        &self,
        tx: &impl Transaction,
        slot: &Slot<R>,
        is_wanted: impl Fn(IndexId) -> bool,
    ) -> Result<BTreeSet<IndexId>> {
        let due = Entries::of(slot.record.as_ref()).0;
        let wanted = |entry: &Entry| id_in(entry).filter(|&index| is_wanted(index));
        if let Some(listed) = slot.stored.entries()? {
            return Ok(listed.0.symmetric_difference(&due).filter_map(wanted).collect());
        }
        let look_up = async |(index, entry): (IndexId, &Entry)| {
            let key = KeyRange::single(&self.entry_key(slot.id, entry));
            Ok::<_, Error>(tx.scan(Scan::of(key).snapshot()).await?.is_empty().then_some(index))
        };
        let entries = due.iter().filter_map(|entry| Some((wanted(entry)?, entry)));
        let lookups = Vec::from_iter(entries.map(look_up));
        Ok(try_join_all(lookups).await?.into_iter().flatten().collect())
    }
}

/// The index of a packed `(index, value)`.
fn id_in(entry: &[u8]) -> Option<IndexId> {
    // The id takes one to three bytes, and what follows need not be a tuple.
    (1..=3).find_map(|bytes| tuple::unpack(entry.get(..bytes)?).ok())
}

fn not_built(index: IndexId, why: String) -> Error {
    Error::IndexNotBuilt { index, why }
}
