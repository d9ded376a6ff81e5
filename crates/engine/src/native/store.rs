//! One open store, with calls that block. Its owner decides on which threads they run, and when.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};

use super::budget::Budget;
use super::collector::Collector;
use super::index::Index;
use super::records::Diagnose;
use super::writer::Writer;
use crate::files::Folder;
use crate::values::Removed;
use crate::{Batch, EngineError, Result};

/// Once the collector's debt is this fraction of the live bytes, writes wait for it.
const DEBT_DIVISOR: u64 = 8;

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
    /// Sets aside room for what the collector has left to move, less its next step, and says whether it could.
    /// Stores that share a full disk would otherwise each take what the others need to finish.
    pub claim: Box<dyn FnMut(u64, u64) -> Result<bool> + Send>,
    /// Gives a removed file's space back to the disk.
    pub free: Box<dyn Fn(Removed) + Send>,
}

pub struct Store {
    pub index: Arc<Index>,
    writer: Mutex<Writer>,
    /// Locked before the writer.
    collector: Mutex<Collector>,
    debt_bytes: AtomicU64,
}

impl Store {
    /// Returns the metadata too.
    pub fn open(setting: Setting) -> Result<(Self, Option<Vec<u8>>)> {
        let writer = Writer::recover(setting)?;
        writer.fit_caches();
        let (index, metadata) = (writer.index.clone(), writer.metadata.clone());
        Ok((
            Self {
                index,
                writer: writer.into(),
                collector: Mutex::default(),
                debt_bytes: 0.into(),
            },
            metadata,
        ))
    }

    pub fn write(&self, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        let steps_owed = self.with_writer(|writer| {
            let debt_max =
                (writer.live_bytes() / DEBT_DIVISOR).max(4 * writer.budget().file_bytes(0));
            let steps = 2 * batch.bytes().div_ceil(writer.budget().step_bytes());
            Ok(if writer.debt_bytes() > debt_max { steps } else { 0 })
        })?;
        _ = (0..steps_owed).all(|_| self.collect());
        self.with_writer(|writer| writer.write(batch, metadata))
            .inspect_err(|error| self.stop(error))
    }

    pub fn make_durable(&self) -> Result<()> {
        self.with_writer(|writer| {
            let synced = writer.journal.make_durable();
            writer.stop_unless(synced)
        })
    }

    /// Does a step of the index's upkeep, and says whether there was any.
    pub fn tend(&self) -> bool {
        let has_worked = self.after_step(self.with_writer(Writer::tend));
        let syncs = self.with_writer(|writer| {
            writer.run_syncs.retain(|sync| !sync.has_succeeded());
            Ok(writer.run_syncs.clone())
        });
        let synced = syncs.iter().flatten().try_for_each(|sync| sync.finish(&self.index.records));
        synced.inspect_err(|error| self.stop(error)).is_ok() && has_worked
    }

    /// Does a step of collecting garbage, and says whether there was any.
    pub fn collect(&self) -> bool {
        let mut collector = self.collector.lock();
        let outcome = collector.step(&self.index, &self.writer);
        MutexGuard::unlock_fair(collector);
        self.after_step(outcome)
    }

    pub fn debt_bytes(&self) -> u64 {
        self.debt_bytes.load(Relaxed)
    }

    pub fn set_budget(&self, budget: Budget) {
        self.writer.lock().setting.budget = budget;
    }

    fn with_writer<T>(&self, work: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        let mut writer = self.writer.lock();
        let outcome = writer.failure.clone().map_or_else(|| work(&mut writer), Err);
        self.debt_bytes.store(writer.debt_bytes(), Relaxed);
        MutexGuard::unlock_fair(writer);
        outcome
    }

    /// A step that finds the disk full is tried again later. The next write reports any other failure.
    fn after_step(&self, outcome: Result<bool>) -> bool {
        match &outcome {
            Ok(_) | Err(EngineError::DiskFull) => {}
            Err(error) => self.stop(error),
        }
        outcome == Ok(true)
    }

    fn stop(&self, error: &EngineError) {
        self.writer.lock().failure.get_or_insert_with(|| error.clone());
    }
}
