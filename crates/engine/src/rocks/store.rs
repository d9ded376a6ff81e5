//! One open store, with calls that block: the index, the value files, and reads that join the two.
#![allow(clippy::disallowed_methods, reason = "it times real scans")]

use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};
use rust_rocksdb::{DB, ErrorKind, ReadOptions, ReadTier};

use super::budget::Budget;
use super::collector::Collector;
use super::deleter::Deleter;
use super::index::{self, Entry, METADATA_KEY, Tombstones};
use super::room::Room;
use super::writer::Writer;
use super::{inspection, sectors, set_aside};
use crate::files::RealFolder;
use crate::values::{Pointer, Reads, ValueFiles};
use crate::{Batch, Cached, Direction, EngineError, Limit, Result, Rows, Visitor};

/// A cached scan runs on the event loop, which counts only the rows that it is shown. So it turns
/// cold at a run of this many deleted keys, or once shorter runs have taken this long.
const SKIPPED_INLINE_MAX: u64 = 1024;
const INLINE_TIME_MAX: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Condition {
    Sound,
    /// The store was quarantined. Nothing reads it unasked, since a bad block would then stop all
    /// writes.
    Damaged,
}

pub(super) struct Store {
    shared: Arc<(Disk, Collector)>,
    collecting: Option<JoinHandle<()>>,
}

/// What readers and the writer share.
pub(super) struct Disk {
    pub db: DB,
    pub path: PathBuf,
    pub values: ValueFiles,
    pub tombstones: Tombstones,
    pub deleter: Deleter,
    pub budget: Budget,
    pub condition: Condition,
    /// The index is durable through the write with this sequence number.
    pub flushed_sequence: Arc<AtomicU64>,
    /// The room that the next compaction needs beside the reserve, as of the last flush that was asked for.
    pub promised_bytes: AtomicU64,
}

impl Store {
    /// Opens the store, and returns its metadata too. RocksDB's threads call `tidy` after each job.
    pub fn open(
        path: &Path,
        budget: Budget,
        condition: Condition,
        tidy: fn(),
    ) -> Result<(Self, Option<Vec<u8>>)> {
        let is_blank = inspection::is_blank(path)?;
        let mut may_delete = Ok(());
        if !is_blank {
            inspection::undo_torn_change(path, budget)?;
            let index = inspection::open_index(path, budget)?;
            if condition == Condition::Sound {
                inspection::check_value_files(&index, path)?;
            }
            if !inspection::is_vouched_for(path) {
                // A damaged store never deletes values.
                may_delete = set_aside::unknown_files(&index, path, condition == Condition::Sound);
            }
        } else if condition == Condition::Damaged {
            return Err(EngineError::Corrupt("the store is empty".into()));
        } else {
            inspection::clear_beginnings(path)?;
        }
        let deleter = Deleter::start()?;
        let mut options = index::options(budget);
        options.add_event_listener(deleter.for_tables());
        let flushed_sequence = Arc::<AtomicU64>::default();
        options.add_event_listener(AfterJob { tidy, flushed_sequence: flushed_sequence.clone() });
        options.set_disable_auto_compactions(condition == Condition::Damaged);
        options.create_if_missing(is_blank);
        let (db, is_full) = match may_delete.clone().and_then(|()| Ok(DB::open(&options, path)?)) {
            // Opening for writing takes a little space, and what is there should be readable without.
            Err(EngineError::DiskFull) => {
                (inspection::open_index(path, budget).map_err(|_| EngineError::DiskFull)?, true)
            }
            opened => (opened?, false),
        };
        if !is_full {
            inspection::note_durable(path, index::count_of_changes(&db)?);
        }
        let metadata = db.get(METADATA_KEY)?;
        let (values, tombstones) =
            (ValueFiles::open(RealFolder::new(path))?, Tombstones::count(&db, budget)?);
        let disk = Disk {
            db,
            path: path.into(),
            values,
            tombstones,
            deleter,
            budget,
            condition,
            flushed_sequence,
            promised_bytes: 0.into(),
        };
        let writer = match condition {
            // Recover on a full disk too: the leftovers of a failed write may be what has filled
            // it.
            Condition::Sound if may_delete.is_ok() => Writer::recover(&disk)?,
            _ => Writer::without_checks(&disk)?,
        };
        let writer = if is_full { Err(EngineError::DiskFull) } else { Ok(writer) };
        let shared = Arc::new((disk, Collector::new(writer, condition == Condition::Sound)));
        let (thread, own) = (std::thread::Builder::new(), shared.clone());
        let collecting = thread.name("engine-collect".into()).spawn(move || own.1.run(&own.0))?;
        Ok((Self { shared, collecting: Some(collecting) }, metadata))
    }

    pub fn write(&self, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        let (disk, collector) = &*self.shared;
        let written = collector.write(disk, batch, metadata);
        written.map_err(|error| disk.explain_failed_write(error))
    }

    pub fn make_durable(&self) -> Result<()> {
        let (disk, collector) = &*self.shared;
        let flushed = collector.make_durable(disk);
        flushed.map_err(|error| disk.explain_failed_write(error))
    }

    /// A get that `options` keep to the block cache.
    pub fn get_cached(
        &self,
        options: &ReadOptions,
        key: &[u8],
        value: &mut Vec<u8>,
    ) -> Result<Cached<bool>> {
        if self.disk().tombstones.are_slow_to_sort() {
            return Ok(Cached::Cold);
        }
        let stored = match self.disk().db.get_pinned_opt(key, options) {
            Err(error) if error.kind() == ErrorKind::Incomplete => return Ok(Cached::Cold),
            stored => stored?,
        };
        match stored.as_deref().map(Entry::decode).transpose()? {
            Some(Entry::Pointer(_)) => return Ok(Cached::Cold),
            Some(Entry::Inline(found)) => value.extend_from_slice(found),
            None => {}
        }
        Ok(Cached::Hit(stored.is_some()))
    }

    pub fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        if self.disk().tombstones.are_slow_to_walk() {
            return Ok(Cached::Cold);
        }
        let mut options = index::read_options(ReadTier::BlockCache);
        options.set_max_skippable_internal_keys(SKIPPED_INLINE_MAX);
        let (began, mut rows, mut is_cut_short) = (Instant::now(), 0u32, false);
        let is_complete =
            index::scan(&self.disk().db, options, range, direction, |key, stored| {
                rows += 1;
                let is_late = rows.is_multiple_of(16) && began.elapsed() > INLINE_TIME_MAX;
                match Entry::decode(stored)? {
                    Entry::Inline(value) if !is_late => return Ok(visit(key, value)),
                    _ => is_cut_short = true,
                }
                Ok(ControlFlow::Break(()))
            })?;
        Ok(if is_complete && !is_cut_short { Cached::Hit(()) } else { Cached::Cold })
    }

    pub fn get(&self, keys: &[Vec<u8>]) -> Result<Vec<Option<Vec<u8>>>> {
        self.disk().read(|| self.get_once(keys))
    }

    pub fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Result<Rows> {
        self.disk().read(|| self.scan_once(range.clone(), direction, limit))
    }

    fn get_once(&self, keys: &[Vec<u8>]) -> Result<Vec<Option<Vec<u8>>>> {
        let disk = self.disk();
        let (mut values, reads) = disk.look_up(|wanted| {
            // Neighbouring keys share the search for their blocks, which costs a lone key more.
            let found = match keys {
                [key] => vec![disk.db.get_pinned(key)],
                _ => disk.db.batched_multi_get_pinned(keys, false),
            };
            let mut values = Vec::with_capacity(keys.len());
            for (key, stored) in keys.iter().zip(found) {
                values.push(match stored?.as_deref().map(Entry::decode).transpose()? {
                    Some(Entry::Inline(value)) => Some(value.to_vec()),
                    Some(Entry::Pointer(pointer)) => {
                        wanted(values.len(), key, pointer);
                        None
                    }
                    None => None,
                });
            }
            Ok(values)
        })?;
        reads.run(|slot, value| values[slot] = Some(value.to_vec()))?;
        Ok(values)
    }

    fn scan_once(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Result<Rows> {
        let disk = self.disk();
        let (mut rows, reads) = disk.look_up(|wanted| {
            let (options, mut rows) = (index::read_options(ReadTier::All), Rows::default());
            index::scan(&disk.db, options, range.clone(), direction, |key, stored| {
                Ok(match Entry::decode(stored)? {
                    Entry::Inline(value) => rows.push(key, value, limit),
                    Entry::Pointer(pointer) => {
                        wanted(rows.len(), key, pointer);
                        rows.push_blank(key, pointer.bytes, limit)
                    }
                })
            })?;
            Ok(rows)
        })?;
        reads.run(|slot, value| rows.value_mut(slot).copy_from_slice(value))?;
        Ok(rows)
    }

    pub fn disk(&self) -> &Disk {
        &self.shared.0
    }
}

/// A closed store has no thread, and holds no file open.
impl Drop for Store {
    fn drop(&mut self) {
        self.shared.1.stop();
        _ = self.collecting.take().map(JoinHandle::join);
    }
}

/// Is told each pointer that a search of the index meets, with a slot for its value and its key.
type Wanted<'a> = &'a mut dyn FnMut(usize, &[u8], Pointer);

impl Disk {
    pub fn folder(&self) -> &Path {
        &self.path
    }

    /// Only a sound store takes a bad sector for damage: see [`sectors`].
    pub fn read<T>(&self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        match self.condition {
            Condition::Sound => sectors::read(self.folder(), read),
            Condition::Damaged => read(),
        }
    }

    fn explain_failed_write(&self, error: EngineError) -> EngineError {
        match self.condition {
            Condition::Sound => sectors::explain_failed_write(self.folder(), error),
            Condition::Damaged => error,
        }
    }

    pub fn room(&self) -> Result<Room> {
        let promised = self.promised_bytes.load(Relaxed);
        Room::measure(self.folder(), self.budget.disk_reserve_bytes, promised)
    }

    /// Runs `search`, and keeps hold of the files that it wants. The collector may have removed one
    /// since the search began, and then a new search finds where the value has gone.
    fn look_up<T>(&self, mut search: impl FnMut(Wanted) -> Result<T>) -> Result<(T, Reads)> {
        let mut missed_before = None;
        loop {
            let (mut reads, mut missed) = (Reads::default(), None);
            let found = search(&mut |slot, key, pointer| match self.values.get(pointer.file) {
                Some(file) => reads.add(slot, key, pointer, file),
                None => missed = Some(pointer.file),
            })?;
            let Some(file) = missed else { return Ok((found, reads)) };
            if missed_before.replace(file) == Some(file) {
                return Err(EngineError::Corrupt(format!("value file {file} is missing")));
            }
        }
    }
}

/// Runs on RocksDB's threads as they finish their jobs.
struct AfterJob {
    tidy: fn(),
    flushed_sequence: Arc<AtomicU64>,
}

impl EventListener for AfterJob {
    fn on_flush_completed(&self, job: &FlushJobInfo) {
        self.flushed_sequence.fetch_max(job.largest_seqno(), Relaxed);
        (self.tidy)();
    }

    fn on_compaction_completed(&self, _: &CompactionJobInfo) {
        (self.tidy)();
    }
}
