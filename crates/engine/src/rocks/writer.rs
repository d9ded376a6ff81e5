//! All that changes an open store: the owner's writes, and the collector's steps.
//!
//! They take turns, so a step never moves a value that a write has just replaced. Two rules make
//! any crash safe, whenever RocksDB chooses to flush:
//!
//! - A value is durable before the index hears of it.
//! - A value file is removed only once the index is durable without any pointer to it.
//!
//! What a crash leaves beyond the index's knowledge is cut off at the next start.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rust_rocksdb::{ReadTier, properties};

use super::claim::Claim;
use super::index::{
    self, COUNT_KEY, Changes, Entry, FLUSHES_IN_A_MERGE, LAYOUT, LAYOUT_KEY, METADATA_KEY,
};
use super::inspection;
use super::room::Room;
use super::store::{Condition, Disk};
use super::sweep::Sweep;
use super::turn::Turn;
use super::usage::{FileUsage, Usage};
use crate::values::{Appender, FileNumber, Reads};
use crate::{Batch, Direction, EngineError, Limit, Result, Rows};

/// Smaller values stay in the index, where a scan finds them without a read each.
const SEPARATE_BYTES_MIN: usize = 256;
/// A store has about this many value files, until they reach the largest size.
const VALUE_FILES: u64 = 128;
/// Half of the disk's usual reserve, so that a file can be collected when the disk is that full.
const VALUE_FILE_BYTES_MAX: u64 = 256 << 20;
/// A step that finds little to move still ends after this many rows.
const STEP_ROWS_MAX: usize = 32_000;
/// Empty files usually wait for the owner's next flush, but not with this share of all value bytes,
/// or with more than the disk has to spare.
const EMPTIED_SHARE_MAX: f64 = 0.04;
/// With this many tables that have been flushed and not compacted, writes wait.
const FLUSHED_TABLES_MAX: u64 = 20;
const COMPACTION_POLL: Duration = Duration::from_millis(5);
const UNMERGED_WRITES_MAX: u32 = 12;
const FAILED_COMPACTION_POLLS: u32 = 600;

pub(super) struct Writer {
    usage: Usage,
    sweep: Sweep,
    /// The value files that are growing, by [`Origin`].
    heads: [Option<Head>; 2],
    next_file: FileNumber,
    /// Oldest first.
    emptied: VecDeque<Emptied>,
    /// How many times the index has been changed.
    count: u64,
    /// How many more writes may go ahead although compactions have failed.
    writes_left: u32,
    /// That of the last step, if it has left victims.
    last_room: Option<Room>,
    pub turn: Turn,
    claim: Claim,
}

/// A file that must stay until the index is durable without any pointer to it.
struct Emptied {
    number: FileNumber,
    bytes: u64,
    /// RocksDB's number and ours for the change that took its last pointers away.
    sequence: u64,
    count: u64,
}

/// Values that have outlived a file are likely to live on, so they are kept apart from new ones.
#[derive(Clone, Copy)]
enum Origin {
    Written,
    Moved,
}

/// A value file that is growing.
struct Head {
    appender: Appender,
    bytes_max: u64,
}

/// The store's disk space in bytes, with the index counted as live.
#[derive(Clone, Copy)]
pub(super) struct Space {
    pub live: u64,
    pub used: u64,
}

impl Writer {
    /// Cuts off what the index does not know of. The store must have passed its [`inspection`].
    pub fn recover(disk: &Disk) -> Result<Self> {
        let (usage, lengths) = (Usage::load(&disk.db)?, disk.values.list()?);
        for (&number, &bytes) in &lengths {
            match usage.files.get(&number) {
                None => drop(disk.values.remove(number)?),
                Some(file) if file.bytes < bytes => disk.values.truncate(number, file.bytes)?,
                Some(_) => {}
            }
        }
        let writer = Self::new(disk, usage, Sweep::load(&disk.db)?)?;
        writer.choose_caching(disk);
        Ok(writer)
    }

    /// For a store that may have bad blocks, and so never collects garbage.
    pub fn without_checks(disk: &Disk) -> Result<Self> {
        Self::new(disk, Usage::load(&disk.db).unwrap_or_default(), Sweep::default())
    }

    fn new(disk: &Disk, usage: Usage, sweep: Sweep) -> Result<Self> {
        let numbers = disk.values.list()?.into_keys().chain(usage.files.keys().copied());
        let next_file = numbers.max().unwrap_or(0) + 1;
        let (heads, emptied) = Default::default();
        Ok(Self {
            usage,
            sweep,
            heads,
            next_file,
            emptied,
            count: index::count_of_changes(&disk.db)?,
            writes_left: UNMERGED_WRITES_MAX,
            last_room: None,
            turn: Turn::on_disk_of(disk.folder()),
            claim: Claim::default(),
        })
    }

    /// Returns the size of the keys and values.
    pub fn write(&mut self, disk: &Disk, batch: &dyn Batch, metadata: &[u8]) -> Result<u64> {
        self.wait_for_compactions(disk, batch)?;
        let (mut changes, mut bytes) = (Changes::default(), 0);
        for range in batch.clears() {
            let Disk { db, tombstones, .. } = disk;
            let unsample = || self.usage.on_clear(db, tombstones, range.clone(), &mut changes);
            // A damaged store collects no garbage, so its samples do not matter.
            let unsampled = disk.read(unsample);
            if disk.condition == Condition::Sound {
                unsampled?;
            }
            tombstones.clear(db, range, &mut changes);
        }
        for (key, value) in batch.rows() {
            self.usage.on_change(key, &mut changes);
            bytes += key.len() + value.map_or(0, <[u8]>::len);
            match value {
                None => changes.batch.delete(key),
                Some(value) if value.len() < SEPARATE_BYTES_MIN => {
                    changes.put(key, Entry::Inline(value))
                }
                Some(value) => self.append(disk, Origin::Written, key, value, &mut changes)?,
            }
        }
        changes.batch.put(METADATA_KEY, metadata);
        changes.batch.put(LAYOUT_KEY, [LAYOUT]);
        self.sync(Origin::Written, &mut changes)?;
        self.apply(disk, changes)?;
        if disk.tombstones.are_slow_to_sort() || disk.tombstones.are_far_over_budget() {
            self.make_durable(disk)?;
        }
        Ok(bytes as u64)
    }

    /// After a compaction has run out of room, RocksDB begins none whose *inputs* are larger than the
    /// free space, even if a clear has left nothing of them. So writes go ahead, and the one after
    /// such a clear fails, so that the store is opened afresh. If none comes, that is still done
    /// now and then.
    #[allow(clippy::disallowed_methods, reason = "it waits for RocksDB's threads")]
    fn wait_for_compactions(&mut self, disk: &Disk, batch: &dyn Batch) -> Result<()> {
        if disk.condition == Condition::Damaged {
            return Ok(());
        }
        let flushed_tables = properties::num_files_at_level(0);
        loop {
            let tables = disk.db.property_int_value(&flushed_tables)?.unwrap_or(0);
            if tables >= FLUSHES_IN_A_MERGE as u64 && index::has_failed_to_compact(&disk.db)? {
                if self.writes_left == 0 {
                    return Err(EngineError::DiskFull);
                } else if self.writes_left == UNMERGED_WRITES_MAX {
                    wait_for_failed_compaction(disk)?;
                }
                let has_clears = batch.clears().next().is_some();
                self.writes_left = if has_clears { 0 } else { self.writes_left - 1 };
                break;
            } else if tables < FLUSHED_TABLES_MAX {
                break;
            }
            std::thread::sleep(COMPACTION_POLL);
        }
        Ok(())
    }

    fn apply(&mut self, disk: &Disk, mut changes: Changes) -> Result<()> {
        self.count += 1;
        changes.put_own(COUNT_KEY, &self.count);
        changes.apply(&disk.db)
    }

    pub fn make_durable(&mut self, disk: &Disk) -> Result<()> {
        disk.db.flush()?;
        inspection::note_durable(disk.folder(), self.count);
        disk.tombstones.on_flush(&disk.db)?;
        disk.promised_bytes.store(index::room_for_compaction(&disk.db, disk.budget)?, Relaxed);
        self.remove_emptied(disk, u64::MAX)?;
        self.choose_caching(disk);
        Ok(())
    }

    fn remove_emptied(&mut self, disk: &Disk, durable_sequence: u64) -> Result<()> {
        while let Some(file) = self.emptied.pop_front_if(|it| it.sequence <= durable_sequence) {
            disk.deleter.free_value_file(disk.values.remove(file.number)?);
        }
        Ok(())
    }

    pub fn space(&self, disk: &Disk) -> Result<Space> {
        let index = disk.db.property_int_value(properties::LIVE_SST_FILES_SIZE)?.unwrap_or(0);
        Ok(Space { live: index + self.usage.live_bytes(), used: index + self.usage.file_bytes() })
    }

    /// Says whether there are any, old or new.
    fn choose_victims(&mut self, disk: &Disk, room: Room, changes: &mut Changes) -> Result<bool> {
        let (live, garbage_min) = (self.space(disk)?.live, disk.budget.value_file_bytes_min());
        Sweep::release_victims(&mut self.usage, room, changes);
        self.sweep.choose_victims(&mut self.usage, live, garbage_min, room, changes);
        for head in &mut self.heads {
            head.take_if(|head| self.usage.is_victim(head.appender.number));
        }
        Ok(self.usage.files.values().any(FileUsage::is_victim))
    }

    /// Says whether the next step may move `rows`. Above the reserve, any store can still finish a file.
    fn claim_room(&mut self, disk: &Disk, room: Room, rows: &Rows) -> Result<bool> {
        if self.turn.is_seen_by_all || !room.is_full() {
            self.claim.release();
            return Ok(true);
        }
        let victims = self.usage.files.values().filter(|file| file.is_victim());
        let (to_move, step) = (victims.map(FileUsage::live_bytes).sum(), rows.data().len());
        self.claim.cover(disk.folder(), to_move, step as u64, |_| Ok(disk.room()?.limited_as(room)))
    }

    /// Takes one step of the sweep, unless there is too little garbage, or it is another store's turn.
    /// Returns the size of the live data that it has passed over.
    pub fn collect(&mut self, disk: &Disk) -> Result<Option<u64>> {
        let mut changes = Changes::default();
        if !disk.room()?.with_claim(self.claim.bytes()).is_scarce() {
            self.turn.end();
        } else if !self.turn.take() {
            self.claim.release();
            return Ok(None);
        }
        // Measured again, since another store may have taken a step before the turn came.
        let room = disk.room()?.with_claim(self.claim.bytes());
        let room = self.last_room.take().map_or(room, |last| room.limited_as(last));
        let has_victims = self.choose_victims(disk, room, &mut changes)?;
        let (rows, next, passed_bytes) = match has_victims {
            true => disk.read(|| self.read_ahead(disk, room))?,
            false => Default::default(),
        };
        if !has_victims || !self.claim_room(disk, room, &rows)? {
            // The index must hear of released victims before the sweep passes them by.
            if !changes.batch.is_empty() {
                self.apply(disk, changes)?;
            }
            self.turn.end();
            self.claim.release();
            return Ok(None);
        }
        for (key, value) in rows.iter() {
            self.usage.on_change(key, &mut changes);
            self.append(disk, Origin::Moved, key, value, &mut changes)?;
        }
        self.sync(Origin::Moved, &mut changes)?;
        // A file with a narrow range of keys is emptied in a few steps, rather than in a lap.
        self.heads[Origin::Moved as usize].take_if(|_| next.is_none());
        let empty = self.sweep.advance(next, &self.usage, &mut changes).into_iter();
        let empty = Vec::from_iter(empty.map(|it| (it, self.usage.remove_file(it, &mut changes))));
        self.apply(disk, changes)?;
        self.last_room = self.usage.files.values().any(FileUsage::is_victim).then_some(room);
        if self.last_room.is_none() {
            self.claim.release();
        }
        let (sequence, count) = (disk.db.latest_sequence_number(), self.count);
        let has_emptied = !empty.is_empty();
        self.emptied.extend(empty.into_iter().map(|(number, bytes)| Emptied {
            number,
            bytes,
            sequence,
            count,
        }));
        let flushed = disk.flushed_sequence.load(Relaxed);
        if let Some(last) = self.emptied.iter().rfind(|file| file.sequence <= flushed) {
            inspection::note_durable(disk.folder(), last.count);
            self.remove_emptied(disk, flushed)?;
        }

        let emptied_bytes: u64 = self.emptied.iter().map(|file| file.bytes).sum();
        let waiting_max = (self.usage.file_bytes() as f64 * EMPTIED_SHARE_MAX) as u64;
        if emptied_bytes > waiting_max.min(room.above_reserve()) {
            self.make_durable(disk)?;
        }
        if has_emptied {
            self.turn.on_file_freed();
        }
        Ok(Some(passed_bytes))
    }

    /// The next rows whose values are in victims, the key to go on from in this lap, and the size of
    /// all the rows before that.
    fn read_ahead(&self, disk: &Disk, room: Room) -> Result<(Rows, Option<Vec<u8>>, u64)> {
        let (mut rows, mut reads) = (Rows::default(), Reads::default());
        let Some(range) = self.sweep.ahead(&self.usage) else { return Ok((rows, None, 0)) };
        let bytes = disk.budget.collector_step_bytes().min(room.for_one_step());
        let limit = Limit { rows: usize::MAX, bytes };
        let (mut passed_rows, mut passed_bytes, mut next) = (0, 0, None);
        let mut options = index::read_options(ReadTier::All);
        options.fill_cache(false);
        let range = &range.start[..]..&range.end[..];
        index::scan(&disk.db, options, range, Direction::Forward, |key, stored| {
            if rows.is_limited() || passed_rows == STEP_ROWS_MAX {
                next = Some(key.to_vec());
                return Ok(ControlFlow::Break(()));
            }
            passed_rows += 1;
            passed_bytes += (key.len() + stored.len()) as u64;
            if let Entry::Pointer(pointer) = Entry::decode(stored)? {
                passed_bytes += pointer.record_bytes();
                if self.usage.is_victim(pointer.file) {
                    let file = disk.values.get(pointer.file).expect("a victim is open");
                    reads.add(rows.len(), key, pointer, file);
                    _ = rows.push_blank(key, pointer.bytes, limit);
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        reads.run(|slot, value| rows.value_mut(slot).copy_from_slice(value))?;
        Ok((rows, next, passed_bytes))
    }

    fn append(
        &mut self,
        disk: &Disk,
        origin: Origin,
        key: &[u8],
        value: &[u8],
        changes: &mut Changes,
    ) -> Result<()> {
        let has_room = |head: &Head| head.appender.len() < head.bytes_max;
        if !self.heads[origin as usize].as_ref().is_some_and(has_room) {
            self.sync(origin, changes)?;
            let bytes_max = (self.usage.file_bytes() / VALUE_FILES)
                .clamp(disk.budget.value_file_bytes_min(), VALUE_FILE_BYTES_MAX);
            let appender = disk.values.create(self.next_file)?;
            self.heads[origin as usize] = Some(Head { appender, bytes_max });
            self.next_file += 1;
        }
        let head = self.heads[origin as usize].as_mut().expect("there is one by now");
        let pointer = head.appender.append(key, value)?;
        self.usage.on_append(key, pointer, head.bytes_max, changes);
        changes.put(key, Entry::Pointer(pointer));
        Ok(())
    }

    fn sync(&mut self, origin: Origin, changes: &mut Changes) -> Result<()> {
        if let Some(Head { appender, .. }) = &mut self.heads[origin as usize]
            && appender.sync()?
        {
            self.usage.on_sync(appender.number, appender.len(), changes);
        }
        Ok(())
    }

    fn choose_caching(&self, disk: &Disk) {
        // Halved on the way back, since each change empties the cache.
        let bytes_max = disk.budget.cached_value_bytes_max() >> u8::from(disk.values.is_direct());
        disk.values.set_direct(self.usage.live_bytes() > bytes_max);
    }
}

/// RocksDB counts a compaction as failed a second before it deletes the tables that have filled the disk.
/// A flush in that second would fail, and opening the store again would begin the same compaction.
#[allow(clippy::disallowed_methods, reason = "it waits for RocksDB's threads")]
fn wait_for_failed_compaction(disk: &Disk) -> Result<()> {
    for _ in 0..FAILED_COMPACTION_POLLS {
        if disk.db.property_int_value(properties::NUM_RUNNING_COMPACTIONS)?.unwrap_or(0) == 0 {
            break;
        }
        std::thread::sleep(COMPACTION_POLL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimpleBatch;
    use crate::rocks::{budget::Budget, deleter::Deleter};
    use crate::{files::RealFolder, values::ValueFiles};

    fn open(path: &std::path::Path) -> (Disk, Writer) {
        let budget = Budget { memory_bytes: 4 << 20, disk_reserve_bytes: 0 };
        let mut options = index::options(budget);
        options.create_if_missing(true);
        let db = rust_rocksdb::DB::open(&options, path).unwrap();
        let tombstones = index::Tombstones::count(&db, budget).unwrap();
        let (values, deleter) =
            (ValueFiles::open(RealFolder::new(path)).unwrap(), Deleter::start().unwrap());
        let (condition, flushed_sequence) = (Condition::Sound, Default::default());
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
        let writer = Writer::recover(&disk).unwrap();
        (disk, writer)
    }

    /// A lap of a large store takes hours, and a node may restart more often than that.
    #[test]
    fn a_lap_ends_although_the_store_restarts_after_each_step() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, mut writer) = open(folder.path());
        let mut write = |keys: &mut dyn Iterator<Item = u32>, value: Option<Vec<u8>>| {
            let rows = keys.map(|key| (key.to_be_bytes().into(), value.clone())).collect();
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        };
        // Each file has keys from all over, and two thirds of them die.
        (0..10).for_each(|first| write(&mut (first..9000).step_by(10), Some(vec![7; 1000])));
        write(&mut (0..9000).filter(|key| key % 3 > 0), None);
        writer.make_durable(&disk).unwrap();
        drop((writer, disk));

        let mut positions = Vec::new();
        while positions.len() < 20 {
            let (disk, mut writer) = open(folder.path());
            positions.extend(writer.sweep.ahead(&writer.usage).map(|ahead| ahead.start));
            if writer.collect(&disk).unwrap().is_none() {
                let Space { live, used } = writer.space(&disk).unwrap();
                assert!(used < live * 3 / 2 + (1 << 20), "{used} bytes for {live}");
                return assert!(positions[..4].is_sorted_by(|a, b| a < b), "{positions:?}");
            }
            writer.make_durable(&disk).unwrap();
        }
        panic!("the lap never ended");
    }

    #[test]
    fn on_a_full_disk_a_store_whose_turn_may_be_unseen_claims_what_it_has_left_to_move() {
        let folder = tempfile::tempdir().unwrap();
        let (mut disk, mut writer) = open(folder.path());
        let keys = || (0..3000u32).map(|key| Vec::from(key.to_be_bytes()));
        let sets = keys().map(|key| (key, Some(vec![7; 1000]))).collect();
        let clears = keys().step_by(2).map(|key| (key, None)).collect();
        for rows in [sets, clears] {
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        }
        writer.turn = Turn::at(folder.path());
        disk.budget.disk_reserve_bytes = 8 << 20;
        let mut steps_with_claim = 0;
        loop {
            // So the disk counts as full, however much room it has.
            disk.promised_bytes.store(u64::MAX, Relaxed);
            if writer.collect(&disk).unwrap().is_none() {
                break;
            }
            let victims = writer.usage.files.values().filter(|file| file.is_victim());
            let (left, claimed) =
                (victims.map(FileUsage::live_bytes).sum::<u64>(), writer.claim.bytes());
            let step = disk.room().unwrap().for_one_step() as u64;
            assert!(claimed + step >= left, "claimed {claimed} bytes, with {left} left to move");
            steps_with_claim += usize::from(claimed > 0);
        }
        assert!(steps_with_claim >= 5, "only {steps_with_claim} steps had a claim");
        assert_eq!(writer.claim.bytes(), 0);
    }

    /// Without `fallocate`, all that is claimed again is written again.
    #[test]
    fn a_claim_hands_back_no_more_than_its_step_moves() {
        let folder = tempfile::tempdir().unwrap();
        let (mut disk, mut writer) = open(folder.path());
        let keys = || (0..12_000u32).map(|key| Vec::from(key.to_be_bytes()));
        let sets = keys().map(|key| (key, Some(vec![7; 1000]))).collect();
        let clears = keys().step_by(2).map(|key| (key, None)).collect();
        for rows in [sets, clears] {
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        }
        writer.turn = Turn::at(folder.path());
        disk.budget.disk_reserve_bytes = 64 << 20;
        let (mut steps, mut claimed_again) = (0, 0);
        loop {
            disk.promised_bytes.store(u64::MAX, Relaxed);
            if writer.collect(&disk).unwrap().is_none() {
                break;
            }
            let victims = writer.usage.files.values().filter(|file| file.is_victim());
            let left = victims.map(FileUsage::live_bytes).sum::<u64>();
            (steps, claimed_again) =
                (steps + 1, claimed_again + left.saturating_sub(writer.claim.bytes()));
        }
        assert!(steps >= 10, "only {steps} steps");
        assert!(
            claimed_again < 3_000_000,
            "{claimed_again} bytes were claimed again, to move 6 MB"
        );
    }
}
