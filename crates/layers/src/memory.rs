//! A [`Store`] in this process's memory, for testing layers and whatever is built on them. It has
//! snapshots and conflicts, keeps every version for ever, and misbehaves on request.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use ledgerline_client::Error as ClientError;
use ledgerline_protocol::{KeyRange, MutationKind, Version, Versionstamp, atomic, key_after};
use ledgerline_runtime::yield_now;
use parking_lot::Mutex;

use crate::{Claims, Error, Result, Row, Scan, Store, Transaction, records::IndexChecks};

#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<History>>);

/// A fault to inject into a commit. A correct store may show the first three; the rest are bugs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitFault {
    Nothing,
    UnknownAndCommitted,
    UnknownAndNotCommitted,
    AcknowledgedButLost,
    RefusedButCommitted,
    ConflictsIgnored,
    /// Acknowledged, but the next transaction to begin is given an older read version.
    SeenLate,
}

#[derive(Default)]
struct History {
    values: BTreeMap<Bytes, Vec<(Version, Option<Bytes>)>>,
    /// The last version at which each key had a write that conflicts.
    conflicts: BTreeMap<Bytes, Version>,
    version: Version,
    faults: VecDeque<CommitFault>,
    stale_version: Option<Version>,
    written: Written,
    read: Read,
    index_checks: Arc<IndexChecks>,
}

/// Totals over all commits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub commits: usize,
    pub mutations: usize,
    pub bytes: usize,
}

/// Totals over all gets and scans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Read {
    pub requests: usize,
    pub rows: usize,
}

pub struct MemoryTransaction {
    store: MemoryStore,
    attempt: Mutex<Attempt>,
    claims: Mutex<Claims>,
}

#[derive(Default)]
struct Attempt {
    read_version: Option<Version>,
    reads: Vec<KeyRange>,
    writes: Vec<Write>,
    /// The places of the writes that no read sees.
    unseen: Vec<usize>,
    /// The places of the writes that make nobody conflict.
    without_conflict: Vec<usize>,
    /// The place of each bounded add, its amount and its bounds.
    bounds: Vec<(usize, i64, RangeInclusive<i64>)>,
    write_conflicts: Vec<Bytes>,
    serials_taken: u64,
}

type Write = (MutationKind, Bytes, Bytes);

impl MemoryStore {
    /// Queues `fault` for the next commit that writes and has no fault assigned yet.
    pub fn inflict(&self, fault: CommitFault) {
        self.0.lock().faults.push_back(fault);
    }

    /// What was read since the last call.
    pub fn take_read(&self) -> Read {
        std::mem::take(&mut self.0.lock().read)
    }

    pub fn written(&self) -> Written {
        self.0.lock().written
    }
}

impl Store for MemoryStore {
    type Transaction = MemoryTransaction;

    fn begin(&self) -> MemoryTransaction {
        let attempt =
            Attempt { read_version: self.0.lock().stale_version.take(), ..Attempt::default() };
        MemoryTransaction { store: self.clone(), attempt: attempt.into(), claims: Mutex::default() }
    }
}

impl History {
    fn rows(&self, range: &KeyRange, at: Version) -> BTreeMap<Bytes, Bytes> {
        let keys = self.values.range(range.begin.clone()..range.end.clone());
        keys.filter_map(|(key, versions)| {
            let (_, value) = versions.iter().rfind(|(version, _)| *version <= at)?;
            Some((key.clone(), value.clone()?))
        })
        .collect()
    }

    fn count_read(&mut self, rows: usize) {
        self.read = Read { requests: self.read.requests + 1, rows: self.read.rows + rows };
    }

    fn changed_since(&self, range: &KeyRange, since: Version) -> bool {
        let mut keys = self.conflicts.range(range.begin.clone()..range.end.clone());
        keys.any(|(_, version)| *version > since)
    }

    /// Whether all of the attempt's bounded adds fit, if it commits next.
    fn has_room_for(&self, Attempt { writes, bounds, .. }: &Attempt) -> bool {
        bounds.iter().all(|(place, amount, bounds)| {
            let mut rows = self.rows(&extent(&writes[*place]), self.version);
            let earlier = writes[..*place].iter().map(|it| stamped(it, self.version.plus(1)));
            earlier.for_each(|write| overlay(&mut rows, &write));
            let value = atomic::number(rows.get(&writes[*place].1).map(|it| &it[..]));
            value.checked_add(*amount).is_some_and(|sum| bounds.contains(&sum))
        })
    }

    fn touch(&mut self, key: &Bytes) {
        self.conflicts.insert(key.clone(), self.version);
    }

    fn apply(&mut self, write: &Write, is_conflicting: bool) {
        self.written.mutations += 1;
        self.written.bytes += write.1.len() + write.2.len();
        let write = stamped(write, self.version);
        let range = extent(&write);
        let mut rows = self.rows(&range, self.version);
        let old_keys: Vec<_> = rows.keys().cloned().collect();
        overlay(&mut rows, &write);
        for key in old_keys.into_iter().chain(rows.keys().cloned()) {
            if is_conflicting {
                self.touch(&key);
            }
            let value = rows.get(&key).cloned();
            self.values.entry(key).or_default().push((self.version, value));
        }
    }
}

fn extent((kind, key, operand): &Write) -> KeyRange {
    match kind {
        MutationKind::ClearRange => KeyRange::new(key.clone(), operand.clone()),
        _ => KeyRange::single(key),
    }
}

fn check_order(range: &KeyRange) -> Result<()> {
    if range.begin > range.end { Err(ClientError::ReversedRange.into()) } else { Ok(()) }
}

fn overlay(rows: &mut BTreeMap<Bytes, Bytes>, write @ (kind, key, operand): &Write) {
    let value = atomic::apply(*kind, rows.get(key).map(|old| &old[..]), operand);
    let range = extent(write);
    rows.retain(|key, _| !range.contains(key));
    rows.extend(value.map(|value| (key.clone(), value.into())));
}

fn stamped((kind, key, operand): &Write, version: Version) -> Write {
    let fill = |template: &[u8]| {
        let (bytes, offset) = template.split_last_chunk().expect("a template ends in an offset");
        let mut bytes = bytes.to_vec();
        bytes[u32::from_le_bytes(*offset) as usize..][..Versionstamp::BYTES]
            .copy_from_slice(&Versionstamp { version, index: 0 }.to_bytes());
        Bytes::from(bytes)
    };
    match kind {
        MutationKind::SetVersionstampedKey => (MutationKind::Set, fill(key), operand.clone()),
        MutationKind::SetVersionstampedValue => (MutationKind::Set, key.clone(), fill(operand)),
        _ => (*kind, key.clone(), operand.clone()),
    }
}

/// What a read sees of its transaction's writes: those that came before it, as on the client.
#[derive(Default)]
struct OwnWrites {
    writes: Vec<Write>,
    /// Where the outcome depends on the versionstamp.
    unreadable: Vec<KeyRange>,
}

impl OwnWrites {
    fn within(range: &KeyRange, attempt: &Attempt) -> Self {
        let (mut own, lowest) = (Self::default(), attempt.read_version.map(|read| read.plus(1)));
        for (place, write) in attempt.writes.iter().enumerate() {
            match write.0 {
                _ if attempt.unseen.contains(&place) => continue,
                MutationKind::SetVersionstampedKey => {
                    let [first, last] = [lowest.unwrap_or_default(), Version(u64::MAX)]
                        .map(|version| extent(&stamped(write, version)));
                    own.unreadable.push(KeyRange::new(first.begin, last.end));
                    continue;
                }
                _ if !extent(write).intersects(range) => continue,
                MutationKind::SetVersionstampedValue => own.unreadable.push(extent(write)),
                MutationKind::Clear | MutationKind::ClearRange => {
                    own.unreadable = without(own.unreadable, &extent(write));
                }
                _ => {}
            }
            own.writes.push(stamped(write, Version(u64::MAX)));
        }
        own
    }

    /// The parts of `range` in which a read depends on what is stored.
    fn unsettled(&self, range: KeyRange) -> Vec<KeyRange> {
        let settling = self.writes.iter().filter(|(kind, ..)| {
            !matches!(kind, MutationKind::Add | MutationKind::Min | MutationKind::CompareAndClear)
        });
        settling.fold(vec![range], |ranges, write| without(ranges, &extent(write)))
    }
}

fn without(ranges: Vec<KeyRange>, gap: &KeyRange) -> Vec<KeyRange> {
    let sides = |KeyRange { begin, end }| {
        let before = KeyRange::new(Bytes::clone(&begin), Bytes::clone(&end).min(gap.begin.clone()));
        [before, KeyRange::new(begin.max(gap.end.clone()), end)]
    };
    ranges.into_iter().flat_map(sides).filter(|range| !range.is_empty()).collect()
}

impl MemoryTransaction {
    fn write(&self, kind: MutationKind, key: impl Into<Bytes>, operand: impl Into<Bytes>) {
        self.attempt.lock().writes.push((kind, key.into(), operand.into()));
    }
}

impl Transaction for MemoryTransaction {
    async fn read_version(&self) -> Result<Version> {
        yield_now().await;
        Ok(*self.attempt.lock().read_version.get_or_insert_with(|| self.store.0.lock().version))
    }

    async fn get(&self, key: Vec<u8>) -> Result<Option<Bytes>> {
        Ok(self.scan(Scan::of(KeyRange::single(&key))).await?.pop().map(|(_, value)| value))
    }

    async fn scan(&self, scan: Scan) -> Result<Vec<Row>> {
        check_order(&scan.range)?;
        let own = OwnWrites::within(&scan.range, &self.attempt.lock());
        let version = self.read_version().await?;
        let mut rows = self.store.0.lock().rows(&scan.range, version);
        own.writes.iter().for_each(|write| overlay(&mut rows, write));
        let mut rows: Vec<_> = rows.into_iter().collect();
        if scan.reverse {
            rows.reverse();
        }
        rows.truncate(scan.limit.unwrap_or(usize::MAX));
        self.store.0.lock().count_read(rows.len());
        let KeyRange { begin, end } = scan.range.clone();
        let covered = match rows.last() {
            _ if scan.limit != Some(rows.len()) => KeyRange::new(begin, end),
            Some((last, _)) if scan.reverse => KeyRange::new(last.clone(), end),
            Some((last, _)) => KeyRange::new(begin, key_after(last)),
            None => return Ok(rows),
        };
        if own.unreadable.iter().any(|range| range.intersects(&covered)) {
            // On the client it stays an unfinished read, of all that it was asked for.
            self.attempt.lock().reads.extend((!scan.snapshot).then_some(scan.range));
            return Err(ClientError::Unreadable.into());
        }
        if !scan.snapshot {
            self.attempt.lock().reads.extend(own.unsettled(covered));
        }
        Ok(rows)
    }

    fn index_checks(&self) -> Arc<IndexChecks> {
        self.store.0.lock().index_checks.clone()
    }

    fn set(&self, key: Vec<u8>, value: Vec<u8>) {
        self.write(MutationKind::Set, key, value);
    }

    fn clear(&self, key: Vec<u8>) {
        self.write(MutationKind::Clear, key, Bytes::new());
    }

    fn clear_range(&self, range: KeyRange) {
        self.write(MutationKind::ClearRange, range.begin, range.end);
    }

    fn add(&self, key: Vec<u8>, amount: i64) {
        self.write(MutationKind::Add, key, amount.to_le_bytes().to_vec());
    }

    fn add_without_conflict(&self, key: Vec<u8>, amount: i64) {
        let attempt = &mut *self.attempt.lock();
        attempt.without_conflict.push(attempt.writes.len());
        attempt.writes.push((MutationKind::Add, key.into(), amount.to_le_bytes().to_vec().into()));
    }

    fn add_within(&self, key: Vec<u8>, amount: i64, bounds: RangeInclusive<i64>) {
        let attempt = &mut *self.attempt.lock();
        attempt.bounds.push((attempt.writes.len(), amount, bounds));
        attempt.writes.push((MutationKind::Add, key.into(), amount.to_le_bytes().to_vec().into()));
    }

    fn add_to_total(&self, key: Vec<u8>, amount: i128) {
        self.write(MutationKind::Add, key.clone(), amount.to_le_bytes().to_vec());
        self.write(MutationKind::CompareAndClear, key, vec![0; 16]);
    }

    fn lower_to(&self, key: Vec<u8>, number: u64) {
        self.write(MutationKind::Min, key, number.to_le_bytes().to_vec());
    }

    fn set_versionstamped_key(&self, key: Vec<u8>, value: Vec<u8>) {
        self.write(MutationKind::SetVersionstampedKey, key, value);
    }

    fn set_versionstamped_value(&self, key: Vec<u8>, value: Vec<u8>) {
        self.write(MutationKind::SetVersionstampedValue, key, value);
    }

    fn set_versionstamped_value_unseen(&self, key: Vec<u8>, value: Vec<u8>) {
        let attempt = &mut *self.attempt.lock();
        attempt.unseen.push(attempt.writes.len());
        attempt.writes.push((MutationKind::SetVersionstampedValue, key.into(), value.into()));
    }

    fn next_serial(&self) -> u64 {
        let mut attempt = self.attempt.lock();
        attempt.serials_taken += 1;
        attempt.serials_taken - 1
    }

    fn add_read_conflict_range(&self, range: KeyRange) {
        self.attempt.lock().reads.push(range);
    }

    fn add_write_conflict_key(&self, key: &[u8]) {
        self.attempt.lock().write_conflicts.push(Bytes::copy_from_slice(key));
    }

    fn exclusively<T>(&self, change: impl FnOnce(&Self, &mut Claims) -> T) -> T {
        change(self, &mut self.claims.lock())
    }

    async fn commit(&self) -> Result<Version> {
        use CommitFault::*;
        let failure = |code, message: &str, not_committed| {
            Err(Error::Foreign { code, message: message.into(), not_committed })
        };
        self.claims.lock().on_commit();
        let read_version = self.read_version().await?;
        let attempt = self.attempt.lock();
        if attempt.writes.is_empty() && attempt.write_conflicts.is_empty() {
            return Ok(read_version);
        }
        attempt.writes.iter().try_for_each(|write| check_order(&extent(write)))?;
        let mut history = self.store.0.lock();
        let fault = history.faults.pop_front();
        let conflict = attempt.reads.iter().any(|read| history.changed_since(read, read_version));
        if conflict && fault != Some(ConflictsIgnored) {
            return failure(1020, "conflict", true);
        } else if !history.has_room_for(&attempt) {
            return Err(ClientError::BoundPassed.into());
        }
        if fault == Some(SeenLate) {
            history.stale_version = Some(history.version);
        }
        history.version.0 += 1;
        if !matches!(fault, Some(UnknownAndNotCommitted | AcknowledgedButLost)) {
            history.written.commits += 1;
            for (place, write) in attempt.writes.iter().enumerate() {
                history.apply(write, !attempt.without_conflict.contains(&place));
            }
            attempt.write_conflicts.iter().for_each(|key| history.touch(key));
        }
        match fault {
            Some(UnknownAndCommitted | UnknownAndNotCommitted) => failure(1021, "unknown", false),
            Some(RefusedButCommitted) => failure(1020, "conflict", true),
            _ => Ok(history.version),
        }
    }

    async fn on_error(&self, error: Error) -> Result<()> {
        let Error::Foreign { .. } = error else { return Err(error) };
        let claims = &mut self.claims.lock();
        claims.on_new_attempt();
        *self.attempt.lock() = Attempt::default();
        Ok(())
    }
}
