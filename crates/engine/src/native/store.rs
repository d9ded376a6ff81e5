//! One open store, with calls that block. Its owner decides on which threads they run, and when.
//!
//! Writes, upkeep and the collector each wait for the disk by themselves. They take the locks in the order of
//! [`Store`]'s fields, and hold the writer's across no I/O.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};

use super::budget::Budget;
use super::change::Change;
use super::collector::Collector;
use super::index::Index;
use super::journal::{self, Journal};
use super::leaf::{Entry, Row};
use super::metadata::Metadata;
use super::records::Diagnose;
use super::streams::Synced;
use super::upkeep::{Progress, Upkeep};
use super::writer::Writer;
use crate::files::Folder;
use crate::values::Removed;
use crate::{Batch, EngineError, Result};

/// Once the collector's debt is this fraction of the live bytes, writes wait for it.
const DEBT_DIVISOR: u64 = 8;

/// Runs whenever a step has waited for the disk. The simulator has no threads, so this is when its writes race.
pub type Meanwhile<'a> = &'a dyn Fn();
/// Sets aside room for what the collector has left to move, less its next step, and says whether it could.
/// Stores that share a full disk would otherwise each take what the others need to finish.
pub type Claim = Box<dyn FnMut(u64, u64) -> Result<bool> + Send>;
/// Gives a removed file's space back to the disk.
pub type Free = Box<dyn Fn(Removed) + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// The store was quarantined. Nothing reads it unasked, since a bad block would then stop all writes.
    Damaged,
    /// Like `Damaged`, but it is kept only for salvage. If it has lost writes, it opens as it was before them.
    SetAside,
}

/// All that a store is given from outside.
pub struct Setting {
    pub folder: Arc<dyn Folder>,
    pub budget: Budget,
    pub condition: Condition,
    pub diagnose: Diagnose,
    pub claim: Claim,
    pub free: Free,
}

pub struct Store {
    pub index: Arc<Index>,
    pub folder: Arc<dyn Folder>,
    pub condition: Condition,
    pub free: Free,
    debt_bytes: AtomicU64,
    pub collector: Mutex<Collector>,
    /// Its holder alone changes the list of partitions, and their runs.
    pub upkeep: Mutex<Progress>,
    /// Its holder alone changes rows.
    pub journal: Mutex<Journal>,
    pub writer: Mutex<Writer>,
}

impl Store {
    pub fn new(writer: Writer, setting: Setting) -> Self {
        writer.fit_caches();
        let Setting { folder, condition, claim, free, .. } = setting;
        Self {
            index: writer.index.clone(),
            journal: Journal::new(folder.clone()).into(),
            folder,
            condition,
            free,
            debt_bytes: 0.into(),
            collector: Collector::new(claim).into(),
            upkeep: Mutex::default(),
            writer: writer.into(),
        }
    }

    pub fn is_sound(&self) -> bool {
        self.condition == Condition::Sound
    }

    pub fn write(&self, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        self.make_room(batch).inspect_err(|error| self.stop(error))?;
        self.write_at_once(batch, metadata)
    }

    /// Waits for the collector and for upkeep, if they have fallen behind.
    fn make_room(&self, batch: &dyn Batch) -> Result<()> {
        let (batch_bytes, free_bytes) = (batch.bytes(), self.folder.free_bytes()?);
        let mut writer = self.writer.lock();
        writer.check()?;
        writer.earned_bytes = batch_bytes as u64 * 3 / 2;
        let debt_max = (writer.live_bytes() / DEBT_DIVISOR).max(4 * writer.budget.file_bytes(0));
        let steps = 2 * batch_bytes.div_ceil(writer.budget.step_bytes());
        let steps_owed = if writer.debt_bytes() > debt_max { steps } else { 0 };
        drop(writer);
        _ = (0..steps_owed).all(|_| self.collect(&|| {}));
        while !self.writer.lock().may_write(free_bytes, self.condition) {
            match Upkeep::begin(self, &|| {}).make_room() {
                Ok(true) => {}
                Ok(false) => break,
                // A write that only deletes is how a full disk gets room again.
                Err(EngineError::DiskFull) if batch.rows().all(|row| row.1.is_none()) => break,
                Err(error) => return Err(error),
            }
        }
        if self.writer.lock().has_checkpoint { Ok(()) } else { Err(EngineError::DiskFull) }
    }

    pub fn write_at_once(&self, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        let entries =
            batch.rows().map(|(key, value)| (key, value.map_or(Entry::Deleted, Entry::Inline)));
        let mut rows = Vec::from_iter(entries);
        let synced = self.separate_values(&mut rows).inspect_err(|error| self.stop(error))?;
        let clears = batch.clears().map(|clear| (clear.start, clear.end)).collect();
        let files = synced.iter().flat_map(Synced::files).collect();
        let change = Change { metadata: self.metadata_change(metadata), files, clears };
        self.with_journal(|journal| self.commit(journal, &change, &rows, synced))
    }

    /// An earlier release must not meet a patch, so there is none before a checkpoint has this one's layout.
    fn metadata_change<'a>(&self, new: &'a [u8]) -> Metadata<'a> {
        let writer = self.writer.lock();
        let old = writer.metadata.as_ref().filter(|_| writer.written.checkpoints > 0);
        old.map_or(Metadata::Whole(new), |old| Metadata::between(old, new))
    }

    pub fn commit(
        &self,
        journal: &mut Journal,
        change: &Change,
        rows: &[Row],
        synced: Vec<Synced>,
    ) -> Result<()> {
        let record = Arc::new(change.encode(rows));
        let segment_bytes = self.writer.lock().journal_bytes_max() / journal::SEGMENTS;
        let bytes = journal.append(segment_bytes, &record, change.overhead_bytes())?;
        let (mut writer, sequence) = (self.writer.lock(), journal.extent.last);
        writer.journal.clone_from(&journal.extent);
        writer.written.journal += bytes;
        synced.into_iter().for_each(|it| writer.take_back(it));
        writer.apply(sequence, &change.clears, rows, |_| true);
        change.metadata.apply(&mut writer.metadata);
        writer.watchers.retain(|watcher| watcher.send((sequence, record.clone())).is_ok());
        writer.fit_caches();
        self.debt_bytes.store(writer.debt_bytes(), Relaxed);
        Ok(())
    }

    pub fn make_durable(&self) -> Result<()> {
        self.with_journal(|journal| Ok(journal.make_durable()?))
    }

    /// Does a step of the index's upkeep, and says whether there was any.
    pub fn tend(&self, meanwhile: Meanwhile) -> bool {
        let outcome = Upkeep::begin(self, meanwhile).tend();
        self.after_step(outcome)
    }

    /// Does a step of collecting garbage, and says whether one was due.
    pub fn collect(&self, meanwhile: Meanwhile) -> bool {
        let mut collector = self.collector.lock();
        let outcome = collector.step(self, meanwhile);
        MutexGuard::unlock_fair(collector);
        self.debt_bytes.store(self.writer.lock().debt_bytes(), Relaxed);
        self.after_step(outcome)
    }

    pub fn debt_bytes(&self) -> u64 {
        self.debt_bytes.load(Relaxed)
    }

    /// If the budget falls, this waits for the step that is under way, and then frees the memory.
    pub fn set_budget(&self, budget: Budget) {
        let mut writer = self.writer.lock();
        let earlier = std::mem::replace(&mut writer.budget, budget);
        writer.fit_caches();
        drop(writer);
        if budget.memory_bytes < earlier.memory_bytes {
            let outcome = Upkeep::begin(self, &|| {}).give_back_memory();
            self.after_step(outcome);
        }
    }

    pub fn metadata(&self) -> Option<Vec<u8>> {
        self.writer.lock().metadata.clone()
    }

    /// A journal that has failed may have a hole, so nothing more is done with it.
    pub fn with_journal(&self, work: impl FnOnce(&mut Journal) -> Result<()>) -> Result<()> {
        let mut journal = self.journal.lock();
        self.writer.lock().check()?;
        work(&mut journal).inspect_err(|error| self.stop(error))
    }

    /// A step that finds the disk full is tried again later. The next write reports any other failure.
    pub fn after_step(&self, outcome: Result<bool>) -> bool {
        match &outcome {
            Ok(_) | Err(EngineError::DiskFull) => {}
            Err(error) => self.stop(error),
        }
        outcome == Ok(true)
    }

    pub fn stop(&self, error: &EngineError) {
        self.writer.lock().failure.get_or_insert_with(|| error.clone());
    }
}
