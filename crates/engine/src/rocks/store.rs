//! One open store, with calls that block: the index, the value files, and their caches.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;

use rust_rocksdb::DB;
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};

use super::budget::Budget;
use super::collector::Collector;
use super::deleter::Deleter;
use super::index::{self, METADATA_KEY, Tombstones};
use super::resident::Resident;
use super::room::Room;
use super::writer::Ledger;
use super::{inspection, sectors, set_aside};
use crate::files::RealFolder;
use crate::values::ValueFiles;
use crate::{Batch, EngineError, Result};

/// Values are sure of this part of the cache's memory. A miss in the index costs several times as much.
const VALUES_DIVISOR: usize = 8;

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
    pub resident: Resident,
    pub values: ValueFiles,
    /// The number for the next value file.
    pub next_file: AtomicU64,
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
        let resident = if is_blank { Resident::of_empty_index() } else { Resident::default() };
        let disk =
            Disk { resident, flushed_sequence, ..Disk::new(db, deleter, path, budget, condition)? };
        let ledger = match condition {
            // Recover on a full disk too: the leftovers of a failed write may be what has filled
            // it.
            Condition::Sound if may_delete.is_ok() => Ledger::recover(&disk)?,
            _ => Ledger::without_checks(&disk)?,
        };
        let ledger = if is_full { Err(EngineError::DiskFull) } else { Ok(ledger) };
        let shared = Arc::new((disk, Collector::new(path, ledger, condition == Condition::Sound)));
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

    pub fn debt_bytes(&self) -> u64 {
        self.shared.1.debt_bytes()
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

impl Disk {
    pub fn new(
        db: DB,
        deleter: Deleter,
        path: &Path,
        budget: Budget,
        condition: Condition,
    ) -> Result<Self> {
        Ok(Self {
            path: path.into(),
            resident: Resident::default(),
            values: ValueFiles::open(RealFolder::new(path))?,
            next_file: 0.into(),
            tombstones: Tombstones::count(&db, budget)?,
            deleter,
            db,
            budget,
            condition,
            flushed_sequence: Arc::default(),
            promised_bytes: 0.into(),
        })
    }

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

    /// Divides the cache's memory, with `added_bytes` from the owner. The index and the values
    /// each have their part, and what the other does not use.
    pub fn divide_cache(&self, added_bytes: usize) {
        // In a damaged store, loading a leaf could meet a bad block that the read itself would not.
        if self.condition == Condition::Sound {
            let bytes = self.budget.cache_bytes() + added_bytes;
            let (values, for_values) = (self.values.cache(), bytes / VALUES_DIVISOR);
            self.resident.set_capacity(bytes - values.bytes().min(for_values));
            // The event loop adds values between two divisions, so they gain on the leaves in small steps.
            let leaves = self.resident.bytes();
            let kept = leaves.min(bytes - for_values).max(leaves.saturating_sub(bytes / 16));
            values.set_capacity(bytes.saturating_sub(kept));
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
