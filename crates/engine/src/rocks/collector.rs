//! When garbage is collected: a thread that takes the [`Writer`]'s steps between the owner's writes.
//!
//! The sweep advances in proportion to what is written, which spreads its work evenly and bounds the
//! garbage. It rests after each step for at least as long as that took, so a busy disk slows it
//! down. If it falls too far behind, writes take steps themselves, which slows their owner.
//!
//! The same thread compacts the index's deletions, when they take too much memory or the disk is full.
#![allow(clippy::disallowed_methods, reason = "it paces the real disk")]

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::index;
use super::room::Room;
use super::store::Disk;
use super::turn;
use super::writer::Writer;
use crate::{Batch, EngineError, Result};

/// The live bytes that the sweep passes over for each byte written. So a lap ends before the files
/// have grown by a sixth of the data.
const SWEPT_FOR_EACH_WRITTEN: u64 = 6;
/// The sweep may be behind by this part of a lap, for which the files grow by 3% of the data.
const DEBT_LAP_DIVISOR: u64 = 6;
/// Beyond this ratio of files to live data, as after a large clear, the sweep hurries unasked.
const SPACE_RATIO_MAX: f64 = 1.45;
/// When the collector has no need to hurry, it rests this many times as long as a step took.
const IDLE_REST_FACTOR: u32 = 30;
const REST_MAX: Duration = Duration::from_secs(1);
/// With nothing to do, it still looks again after this long, since the disk's free space may change.
const IDLE_WAIT_MAX: Duration = Duration::from_secs(5);
const COMPACTION_POLL: Duration = Duration::from_millis(20);

pub(super) struct Collector {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// The writer, or the error that ended it. After a failure, what it knows may differ from the
    /// disk.
    writer: Result<Writer>,
    /// How far the sweep is behind the writes.
    debt_bytes: u64,
    is_collecting: bool,
}

impl State {
    fn change<T>(&mut self, change: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        let writer = self.writer.as_mut().map_err(|error| error.clone())?;
        change(writer).inspect_err(|error| self.writer = Err(error.clone()))
    }

    /// Says whether there was anything to do.
    fn step(&mut self, disk: &Disk) -> Result<bool> {
        let swept = self.change(|writer| writer.collect(disk))?;
        self.debt_bytes = swept.map_or(0, |swept| self.debt_bytes.saturating_sub(swept));
        Ok(swept.is_some())
    }

    fn is_urgent(&mut self, disk: &Disk) -> bool {
        let space = self.change(|writer| writer.space(disk));
        self.debt_bytes > 0
            || disk.room().is_ok_and(Room::is_scarce)
            || space.is_ok_and(|it| it.used as f64 > SPACE_RATIO_MAX * it.live as f64)
    }
}

impl Collector {
    /// A store that cannot be written has the reason in place of a writer.
    pub fn new(writer: Result<Writer>, is_collecting: bool) -> Self {
        let state = State { writer, debt_bytes: 0, is_collecting };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }

    pub fn write(&self, disk: &Disk, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        let mut state = self.state.lock();
        let written_bytes = state.change(|writer| writer.write(disk, batch, metadata))?;
        if state.is_collecting {
            let debt_max = state.change(|writer| writer.space(disk))?.live / DEBT_LAP_DIVISOR;
            while state.debt_bytes > debt_max && state.step(disk)? {}
            state.debt_bytes += SWEPT_FOR_EACH_WRITTEN * written_bytes;
            self.changed.notify_one();
            wait_for_tombstones(disk)?;
        }
        Ok(())
    }

    pub fn make_durable(&self, disk: &Disk) -> Result<()> {
        self.state.lock().change(|writer| writer.make_durable(disk))
    }

    /// The collector's thread. A failure ends it, and the owner's next write reports that.
    pub fn run(&self, disk: &Disk) {
        let (mut state, mut last_table) = (self.state.lock(), String::new());
        while state.is_collecting {
            let began = Instant::now();
            let Ok(has_swept) = state.step(disk) else { return };
            let is_due = disk.tombstones.are_over_budget() || disk.room().is_ok_and(Room::is_full);
            // What goes wrong here does no harm, and RocksDB's own compactions will report it.
            let compact = || compact_deletions(disk, &mut last_table) == Ok(true);
            if (is_due && MutexGuard::unlocked(&mut state, compact)) || has_swept {
                self.rest(&mut state, disk, began.elapsed());
            } else {
                self.wait_for_work(&mut state);
            }
        }
    }

    fn wait_for_work(&self, state: &mut MutexGuard<State>) {
        let deadline = Instant::now() + IDLE_WAIT_MAX;
        while state.writer.as_ref().is_ok_and(|writer| writer.turn.is_awaited()) {
            if !self.changed.wait_for(state, turn::POLL).timed_out()
                || Instant::now() >= deadline
                || state.writer.as_mut().is_ok_and(|writer| writer.turn.take())
            {
                return;
            }
        }
        if state.is_collecting {
            _ = self.changed.wait_until(state, deadline);
        }
    }

    /// Ends [`Self::run`] after its present step.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        (state.writer, state.is_collecting) = (Err(EngineError::Closed), false);
        self.changed.notify_one();
    }

    fn rest(&self, state: &mut MutexGuard<State>, disk: &Disk, step_took: Duration) {
        let began = Instant::now();
        while state.is_collecting {
            let factor = if state.is_urgent(disk) { 1 } else { IDLE_REST_FACTOR };
            if self.changed.wait_until(state, began + REST_MAX.min(step_took * factor)).timed_out()
            {
                return;
            }
        }
    }
}

/// Says whether it has compacted anything.
fn compact_deletions(disk: &Disk, last_table: &mut String) -> Result<bool> {
    match disk.room()? {
        room if room.is_full() => {
            disk.tombstones.free_space(&disk.db, last_table, room.for_one_file())
        }
        _ => disk.tombstones.compact_some(&disk.db),
    }
}

/// Gives up if compactions fail, which the next write reports.
fn wait_for_tombstones(disk: &Disk) -> Result<()> {
    while disk.tombstones.are_far_over_budget() && !index::has_failed_to_compact(&disk.db)? {
        if !disk.tombstones.compact_some(&disk.db)? {
            std::thread::sleep(COMPACTION_POLL);
        }
    }
    Ok(())
}
