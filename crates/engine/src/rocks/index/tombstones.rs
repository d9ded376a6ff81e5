//! Keeping the index's range tombstones few, and compacting deletions that RocksDB would leave be.
//!
//! RocksDB holds every range tombstone in memory, outside its block cache, sorts a memtable's when
//! it is next read, and lets a seek walk any number of them. So a clear becomes deletes of its keys
//! if those are few, and "few" is many more once the tombstones have filled their part of the
//! budget. They are then compacted away, and at twice that part, writes wait for it.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rust_rocksdb::compaction::CompactionOptions;
use rust_rocksdb::{DB, LiveFile, ReadOptions};

use super::{Changes, scan, total_of_tables};
use crate::rocks::budget::Budget;
use crate::rocks::resident::{Cursor, Resident};
use crate::{Cached, Direction, Limit, Result, Rows};

const FEW_KEYS: usize = 16;
const FEW_KEYS_AMONG_MANY_TOMBSTONES: usize = 4096;
/// What a tombstone takes in memory, apart from two copies of its bounds.
const TOMBSTONE_BYTES: usize = 256;
/// A read has time to sort so many.
const UNSORTED_MAX: usize = 1 << 10;
const LAST_LEVEL: i32 = 6;
const COMPACTION_POLL: Duration = Duration::from_millis(50);
const COMPACTION_POLLS: u32 = 20;

/// Counts the range tombstones.
pub struct Tombstones {
    budget: Budget,
    in_tables: AtomicUsize,
    /// How many had been written at the last flush that was asked for.
    flushed: AtomicUsize,
    /// The number and the bounds' bytes of all that were written since the store was opened.
    written: AtomicUsize,
    written_bytes: AtomicUsize,
}

impl Tombstones {
    pub fn count(db: &DB, budget: Budget) -> Result<Self> {
        let (in_tables, flushed, written, written_bytes) = Default::default();
        let tombstones = Self { budget, in_tables, flushed, written, written_bytes };
        tombstones.count_tables(db).map(|()| tombstones)
    }

    /// Adds the clear of a non-empty range to `changes`. It may wait for the disk.
    pub fn clear(&self, db: &DB, resident: &Resident, range: Range<&[u8]>, changes: &mut Changes) {
        if range.end.strip_suffix(&[0]) == Some(range.start) {
            return changes.batch.delete(range.start);
        }
        let few = if self.are_over_budget() { FEW_KEYS_AMONG_MANY_TOMBSTONES } else { FEW_KEYS };
        // The deletes take memory too.
        let bytes = self.budget.deletes_bytes().saturating_sub(changes.batch.size_in_bytes());
        if let Some(keys) = keys_within(db, resident, range.clone(), Limit { rows: few, bytes }) {
            return keys.iter().for_each(|(key, _)| changes.batch.delete(key));
        }
        changes.batch.delete_range(range.start, range.end);
        self.written.fetch_add(1, Relaxed);
        self.written_bytes.fetch_add(range.start.len() + range.end.len(), Relaxed);
    }

    /// Whether the first read after each write would take too long. A flush ends that.
    pub fn are_slow_to_sort(&self) -> bool {
        self.unflushed() > UNSORTED_MAX
    }

    pub fn are_over_budget(&self) -> bool {
        self.bytes() > self.budget.range_tombstone_bytes()
    }

    pub fn are_far_over_budget(&self) -> bool {
        self.bytes() > 2 * self.budget.range_tombstone_bytes()
    }

    /// Flushes the index. Tombstones that are written meanwhile stay counted as unflushed.
    pub fn flush(&self, db: &DB) -> Result<()> {
        let written = self.written.load(Relaxed);
        db.flush()?;
        if self.bytes() > 0 {
            self.count_tables(db)?;
            self.flushed.fetch_max(written, Relaxed);
        }
        Ok(())
    }

    fn unflushed(&self) -> usize {
        self.written.load(Relaxed).saturating_sub(self.flushed.load(Relaxed))
    }

    /// Compacts the table with the most deletions. Says whether it could.
    pub fn compact_some(&self, db: &DB) -> Result<bool> {
        // RocksDB's own compactions remove tombstones too.
        self.count_tables(db)?;
        let tables = db.live_files()?;
        let most =
            tables.iter().filter(|it| it.num_deletions > 0).max_by_key(|it| it.num_deletions);
        Ok(most.is_some_and(|table| self.compact(db, table, &tables)))
    }

    /// Gives back the space of deleted rows: compacts the next table after `last` that has
    /// deletions, if what that writes fits into `room_bytes`. Says whether it did.
    pub fn free_space(&self, db: &DB, last: &mut String, room_bytes: u64) -> Result<bool> {
        let tables = db.live_files()?;
        let deleting = tables.iter().filter(|table| table.num_deletions > 0);
        let Some(table) = deleting.min_by_key(|table| (table.name <= *last, &table.name)) else {
            return Ok(false);
        };
        last.clone_from(&table.name);
        Ok(has_room(db, table, &tables, room_bytes)? && self.compact(db, table, &tables))
    }

    /// Says whether `table` has gone down a level. A failure of the disk shows in the next write.
    fn compact(&self, db: &DB, table: &LiveFile, tables: &[LiveFile]) -> bool {
        let is_done = if below(table, tables) == LAST_LEVEL {
            let mut options = CompactionOptions::default();
            options.set_output_file_size_limit(self.budget.table_bytes());
            db.compact_files(&options, [&table.name[..]], LAST_LEVEL).is_ok()
        } else {
            // Only a compaction that RocksDB plans itself cuts its tables to suit the next one.
            let first = table.start_key.as_ref();
            db.suggest_compact_range(first, first).is_ok() && wait_until_gone(db, table)
        };
        self.count_tables(db).is_ok() && is_done
    }

    fn count_tables(&self, db: &DB) -> Result<()> {
        self.in_tables.store(total_of_tables(db, "# range deletions")? as usize, Relaxed);
        Ok(())
    }

    fn bytes(&self) -> usize {
        let bounds = self.written_bytes.load(Relaxed) / self.written.load(Relaxed).max(1);
        (self.in_tables.load(Relaxed) + self.unflushed()) * (TOMBSTONE_BYTES + 2 * bounds)
    }
}

/// The keys of `range`, if they are within `limit`, and are not hidden among many that are deleted.
fn keys_within(db: &DB, resident: &Resident, range: Range<&[u8]>, limit: Limit) -> Option<Rows> {
    let (mut keys, cursor) = (Rows::default(), &mut Cursor::default());
    let cached = resident.scan_cached(range.clone(), Direction::Forward, cursor, |key, _| {
        keys.push(key, &[], limit)
    });
    if cached == Ok(Cached::Hit(())) {
        return (!keys.is_limited()).then_some(keys);
    }
    keys.clear();
    let mut options = ReadOptions::default();
    options.set_max_skippable_internal_keys(4 * limit.rows as u64);
    let visit = |key: &[u8], _: &[u8]| Ok(keys.push(key, &[], limit));
    let is_complete = scan(db, options, range, Direction::Forward, visit).ok()?;
    (is_complete && !keys.is_limited()).then_some(keys)
}

#[allow(clippy::disallowed_methods, reason = "it waits for RocksDB's threads")]
fn wait_until_gone(db: &DB, table: &LiveFile) -> bool {
    let is_same = |other: &LiveFile| other.name == table.name && other.level == table.level;
    (0..COMPACTION_POLLS).any(|_| {
        std::thread::sleep(COMPACTION_POLL);
        db.live_files().is_ok_and(|tables| !tables.iter().any(is_same))
    })
}

/// The level that `table` is compacted into.
fn below(table: &LiveFile, tables: &[LiveFile]) -> i32 {
    let levels = tables.iter().map(|other| other.level);
    levels.filter(|level| *level > table.level).min().unwrap_or(LAST_LEVEL)
}

/// A compaction writes no more than it reads, and no more than is live among its keys.
fn has_room(db: &DB, table: &LiveFile, tables: &[LiveFile], room_bytes: u64) -> Result<bool> {
    let mut inputs = vec![table];
    let hull = |inputs: &[&LiveFile]| {
        let first = inputs.iter().filter_map(|it| it.start_key.as_ref()).min();
        let last = inputs.iter().filter_map(|it| it.end_key.as_ref()).max();
        first.cloned().unwrap_or_default()..[last.map_or(&[][..], |it| it), &[0]].concat()
    };
    // Flushed tables overlap, so they go down together.
    inputs.extend(
        tables.iter().filter(|it| table.level == 0 && it.level == 0 && it.name != table.name),
    );
    let (keys, level) = (hull(&inputs), below(table, tables));
    let overlaps = |it: &&LiveFile| {
        let own = hull(&[it]);
        it.level == level && own.start < keys.end && keys.start < own.end
    };
    inputs.extend(tables.iter().filter(|it| it.name != table.name).filter(overlaps));
    if inputs.iter().map(|it| it.size as u64).sum::<u64>() <= room_bytes {
        return Ok(true);
    }
    let (keys, mut options, mut live_bytes) = (hull(&inputs), ReadOptions::default(), 0);
    options.fill_cache(false);
    scan(db, options, &keys.start..&keys.end, Direction::Forward, |key, stored| {
        live_bytes += (key.len() + stored.len()) as u64;
        Ok(if live_bytes > room_bytes { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(live_bytes <= room_bytes)
}
