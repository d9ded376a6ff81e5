//! When garbage is collected: a thread that takes the [`Mover`]'s steps beside the owner's writes.
//!
//! The sweep advances in proportion to what is written, which spreads its work evenly and bounds the
//! garbage. It rests only when it is not behind. If it falls too far behind, writes wait for it, which
//! slows their owner.
//!
//! The same thread compacts the index's deletions, when they take too much memory or the disk is full.
#![allow(clippy::disallowed_methods, reason = "it paces the real disk")]

use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::index;
use super::mover::Mover;
use super::room::Room;
use super::store::Disk;
use super::turn;
use super::writer::{Ledger, Writer};
use crate::{Batch, Result};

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
    writer: Writer,
    /// Held for a whole step. A write takes it only when the collector is too far behind.
    mover: Mutex<Mover>,
    pace: Mutex<Pace>,
    pace_changed: Condvar,
}

struct Pace {
    /// How far the sweep is behind the writes.
    debt_bytes: u64,
    /// Whether there has been a write since the last step began.
    has_news: bool,
    is_collecting: bool,
}

impl Collector {
    pub fn new(folder: &Path, ledger: Result<Ledger>, is_collecting: bool) -> Self {
        Self {
            writer: Writer::new(ledger),
            mover: Mover::new(folder).into(),
            pace: Pace { debt_bytes: 0, has_news: false, is_collecting }.into(),
            pace_changed: Condvar::new(),
        }
    }

    pub fn write(&self, disk: &Disk, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        let written_bytes = self.or_fail(self.writer.write(disk, batch, metadata))?;
        if !self.pace.lock().is_collecting {
            return Ok(());
        }
        while self.is_far_behind(disk)? {
            let mut mover = self.mover.lock();
            if !self.is_far_behind(disk)? || !self.step(disk, &mut mover)? {
                break;
            }
        }
        let mut pace = self.pace.lock();
        pace.debt_bytes += SWEPT_FOR_EACH_WRITTEN * written_bytes;
        pace.has_news = true;
        drop(pace);
        self.pace_changed.notify_one();
        wait_for_tombstones(disk)
    }

    pub fn make_durable(&self, disk: &Disk) -> Result<()> {
        self.or_fail(self.writer.make_durable(disk))
    }

    /// The writes that the sweep has yet to make up for.
    pub fn debt_bytes(&self) -> u64 {
        self.pace.lock().debt_bytes / SWEPT_FOR_EACH_WRITTEN
    }

    /// The collector's thread. A failure ends it, and the owner's next write reports that.
    pub fn run(&self, disk: &Disk) {
        let mut last_table = String::new();
        while self.pace.lock().is_collecting {
            let began = Instant::now();
            let Ok(has_swept) = self.step(disk, &mut self.mover.lock()) else { return };
            let is_due = disk.tombstones.are_over_budget() || disk.room().is_ok_and(Room::is_full);
            // What goes wrong here does no harm, and RocksDB's own compactions will report it.
            let has_compacted = is_due && compact_deletions(disk, &mut last_table) == Ok(true);
            if !has_swept && !has_compacted {
                self.wait_for_work();
            } else if !self.is_urgent(disk) {
                let rest = REST_MAX.min(began.elapsed() * IDLE_REST_FACTOR);
                self.wait(rest, |pace| pace.debt_bytes > 0);
            }
        }
    }

    /// Ends [`Self::run`] after its present step.
    pub fn stop(&self) {
        self.pace.lock().is_collecting = false;
        self.pace_changed.notify_one();
    }

    fn or_fail<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| self.writer.fail(error))
    }

    /// Says whether there was anything to do.
    fn step(&self, disk: &Disk, mover: &mut Mover) -> Result<bool> {
        self.writer.with_ledger(|_| Ok(()))?;
        self.pace.lock().has_news = false;
        let swept = self.or_fail(mover.step(disk, &self.writer))?;
        let mut pace = self.pace.lock();
        pace.debt_bytes = swept.map_or(0, |swept| pace.debt_bytes.saturating_sub(swept));
        Ok(swept.is_some())
    }

    fn is_far_behind(&self, disk: &Disk) -> Result<bool> {
        let debt_bytes = self.pace.lock().debt_bytes;
        self.writer.with_ledger(|ledger| {
            let overwritten_bytes = ledger.overwritten.as_ref().map_or(0, |it| it.bytes());
            Ok(debt_bytes > ledger.space(disk)?.live / DEBT_LAP_DIVISOR
                || overwritten_bytes > disk.budget.collector_step_bytes())
        })
    }

    fn is_urgent(&self, disk: &Disk) -> bool {
        let space = self.writer.with_ledger(|ledger| ledger.space(disk));
        disk.room().is_ok_and(Room::is_scarce)
            || space.is_ok_and(|it| it.used as f64 > SPACE_RATIO_MAX * it.live as f64)
    }

    fn wait_for_work(&self) {
        let deadline = Instant::now() + IDLE_WAIT_MAX;
        while self.mover.lock().turn.is_awaited() {
            if self.wait(turn::POLL, |pace| pace.has_news)
                || Instant::now() >= deadline
                || self.mover.lock().turn.take()
            {
                return;
            }
        }
        self.wait(deadline.saturating_duration_since(Instant::now()), |pace| pace.has_news);
    }

    /// Says whether `is_due`, or the collector's end, came before `timeout`.
    fn wait(&self, timeout: Duration, is_due: impl Fn(&Pace) -> bool) -> bool {
        let goes_on = |pace: &mut Pace| pace.is_collecting && !is_due(pace);
        !self.pace_changed.wait_while_for(&mut self.pace.lock(), goes_on, timeout).timed_out()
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
