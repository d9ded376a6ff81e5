//! All that changes an open store's index: the owner's writes, and the collector's [moves](super::mover).
//!
//! Each first appends its values, with no lock. It then takes the [`Ledger`]'s lock to change the index,
//! which is work in memory. Two rules make any crash safe, whenever RocksDB chooses to flush:
//!
//! - A value is durable before the index hears of it.
//! - A value file is removed only once the index is durable without any pointer to it.
//!
//! What a crash leaves beyond the index's knowledge is cut off at the next start.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rust_rocksdb::properties;

use super::appends::{Appends, Head};
use super::compactions::WriteStall;
use super::index::{self, COUNT_KEY, Changes, Edit, Entry, LAYOUT, LAYOUT_KEY, METADATA_KEY};
use super::inspection;
use super::resident::Cursor;
use super::store::{Condition, Disk};
use super::sweep::Sweep;
use super::usage::Usage;
use crate::values::FileNumber;
use crate::{Batch, EngineError, Limit, Result, Rows};

/// Smaller values stay in the index, where a scan finds them without a read each.
const SEPARATE_BYTES_MIN: usize = 256;
/// A store has about this many value files, until they reach the largest size.
const VALUE_FILES: u64 = 128;
/// Half of the disk's usual reserve, so that a file can be collected when the disk is that full.
const VALUE_FILE_BYTES_MAX: u64 = 256 << 20;

pub(super) struct Writer {
    /// The ledger, or the error that has ended all writing. After a failure it may differ from the disk.
    ledger: Mutex<Result<Ledger>>,
    stall: Mutex<WriteStall>,
    /// The count of changes that has been noted as durable, which must not go back.
    noted_count: Mutex<u64>,
}

/// What the index says of the value files.
pub(super) struct Ledger {
    pub usage: Usage,
    pub sweep: Sweep,
    /// The file that writes append to, between writes.
    pub head: Option<Head>,
    /// That file during a write, when it must not become a victim.
    pub busy_file: Option<FileNumber>,
    /// Present while the collector takes a step.
    pub overwritten: Option<Overwritten>,
    /// Oldest first.
    emptied: VecDeque<Emptied>,
    /// How many times the index has been changed.
    count: u64,
}

/// What writes have changed since a step of the collector began. The step must not bring it back.
#[derive(Default)]
pub(super) struct Overwritten {
    pub keys: Rows,
    /// Each as its beginning and its end.
    pub ranges: Rows,
}

/// A file that must stay until the index is durable without any pointer to it.
struct Emptied {
    number: FileNumber,
    bytes: u64,
    /// RocksDB's number and ours for the change that took its last pointers away.
    sequence: u64,
    count: u64,
}

/// The store's disk space in bytes, with the index counted as live.
#[derive(Clone, Copy)]
pub(super) struct Space {
    pub live: u64,
    pub used: u64,
}

impl Ledger {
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
        choose_caching(disk, usage.live_bytes());
        Self::new(disk, usage, Sweep::load(&disk.db)?)
    }

    /// For a store that may have bad blocks, and so never collects garbage.
    pub fn without_checks(disk: &Disk) -> Result<Self> {
        Self::new(disk, Usage::load(&disk.db).unwrap_or_default(), Sweep::default())
    }

    fn new(disk: &Disk, usage: Usage, sweep: Sweep) -> Result<Self> {
        let numbers = disk.values.list()?.into_keys().chain(usage.files.keys().copied());
        disk.next_file.store(numbers.max().unwrap_or(0) + 1, Relaxed);
        let count = index::count_of_changes(&disk.db)?;
        let (head, busy_file, overwritten, emptied) = Default::default();
        Ok(Self { usage, sweep, head, busy_file, overwritten, emptied, count })
    }

    pub fn space(&self, disk: &Disk) -> Result<Space> {
        let index = disk.db.property_int_value(properties::LIVE_SST_FILES_SIZE)?.unwrap_or(0);
        Ok(Space { live: index + self.usage.live_bytes(), used: index + self.usage.file_bytes() })
    }

    pub fn begin_appends(&self, disk: &Disk, head: Option<Head>) -> Appends {
        let file_bytes_max = (self.usage.file_bytes() / VALUE_FILES)
            .clamp(disk.budget.value_file_bytes_min(), VALUE_FILE_BYTES_MAX);
        Appends { head, file_bytes_max, synced: Vec::new() }
    }

    /// Changes the index atomically by `clears`, `edits` and `changes`. All pointers are from `appends`.
    pub fn commit(
        &mut self,
        disk: &Disk,
        clears: &[Range<&[u8]>],
        edits: &[Edit],
        appends: &Appends,
        mut changes: Changes,
    ) -> Result<()> {
        for range in clears {
            // A damaged store collects no garbage, so its samples do not matter.
            let unsampled = disk.read(|| self.usage.on_clear(disk, range.clone(), &mut changes));
            if disk.condition == Condition::Sound {
                unsampled?;
            }
            disk.tombstones.clear(&disk.db, &disk.resident, range.clone(), &mut changes);
        }
        for &(key, entry) in edits {
            self.usage.on_change(key, &mut changes);
            if let Some(Entry::Pointer(pointer)) = entry {
                self.usage.on_append(key, pointer, appends.file_bytes_max, &mut changes);
            }
            changes.edit((key, entry));
        }
        for &(number, bytes) in &appends.synced {
            self.usage.on_sync(number, bytes, &mut changes);
        }
        let empty = self.sweep.empty_files(&self.usage).into_iter();
        let empty = Vec::from_iter(empty.map(|it| (it, self.usage.remove_file(it, &mut changes))));
        self.apply(disk, changes)?;
        disk.resident.apply(clears, edits, |dead| disk.values.cache().remove(dead));

        let (sequence, count) = (disk.db.latest_sequence_number(), self.count);
        let emptied = |(number, bytes)| Emptied { number, bytes, sequence, count };
        self.emptied.extend(empty.into_iter().map(emptied));
        Ok(())
    }

    /// Alone, it is only for the engine's own rows, which are in no leaf.
    pub fn apply(&mut self, disk: &Disk, mut changes: Changes) -> Result<()> {
        self.count += 1;
        changes.put_own(COUNT_KEY, &self.count);
        changes.apply(&disk.db)
    }

    /// The size of the files that wait for a flush, to be removed.
    pub fn emptied_bytes(&self) -> u64 {
        self.emptied.iter().map(|file| file.bytes).sum()
    }
}

impl Overwritten {
    fn add(&mut self, clears: &[Range<&[u8]>], edits: &[Edit]) {
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        clears.iter().for_each(|range| _ = self.ranges.push(range.start, range.end, all));
        edits.iter().for_each(|(key, _)| _ = self.keys.push(key, &[], all));
    }

    pub fn bytes(&self) -> usize {
        let bytes = |rows: &Rows| rows.data().len() + rows.len() * size_of::<[usize; 2]>();
        bytes(&self.keys) + bytes(&self.ranges)
    }
}

impl Writer {
    /// A store that cannot be written has the reason in place of a ledger.
    pub fn new(ledger: Result<Ledger>) -> Self {
        Self { ledger: ledger.into(), stall: WriteStall::new().into(), noted_count: 0.into() }
    }

    /// Runs `change` under the lock. A failure ends all writing.
    pub fn with_ledger<T>(&self, change: impl FnOnce(&mut Ledger) -> Result<T>) -> Result<T> {
        let mut ledger = self.ledger.lock();
        let outcome = change(ledger.as_mut().map_err(|error| error.clone())?);
        outcome.inspect_err(|error| *ledger = Err(error.clone()))
    }

    /// Ends all writing, unless an earlier failure has.
    pub fn fail(&self, error: &EngineError) {
        _ = self.with_ledger(|_| Err::<(), _>(error.clone()));
    }

    /// Returns the size of the keys and values. Only one thread may write at a time.
    pub fn write(&self, disk: &Disk, batch: &dyn Batch, metadata: &[u8]) -> Result<u64> {
        let mut appends = self.with_ledger(|ledger| {
            let head = ledger.head.take();
            ledger.busy_file = head.as_ref().map(|head| head.appender.number);
            Ok(ledger.begin_appends(disk, head))
        })?;
        self.stall.lock().wait_for_compactions(disk, batch)?;
        let (mut edits, mut cursor, mut bytes) = (Vec::new(), Cursor::default(), 0);
        for (key, value) in batch.rows() {
            let entry = match value {
                // Only this thread adds keys, so the key is still absent when the index changes.
                None if disk.resident.lacks(key, &mut cursor) => continue,
                None => None,
                Some(value) if value.len() < SEPARATE_BYTES_MIN => Some(Entry::Inline(value)),
                Some(value) => {
                    let pointer = appends.append(disk, key, value)?;
                    disk.values.cache().insert(pointer, value);
                    Some(Entry::Pointer(pointer))
                }
            };
            bytes += key.len() + value.map_or(0, <[u8]>::len);
            edits.push((key, entry));
        }
        appends.sync()?;
        let (clears, mut changes) = (Vec::from_iter(batch.clears()), Changes::default());
        changes.batch.put(METADATA_KEY, metadata);
        changes.batch.put(LAYOUT_KEY, [LAYOUT]);
        self.with_ledger(|ledger| {
            ledger.commit(disk, &clears, &edits, &appends, changes)?;
            ledger.overwritten.iter_mut().for_each(|it| it.add(&clears, &edits));
            (ledger.head, ledger.busy_file) = (appends.head, None);
            Ok(())
        })?;
        if disk.tombstones.are_slow_to_sort() || disk.tombstones.are_far_over_budget() {
            self.make_durable(disk)?;
        }
        Ok(bytes as u64)
    }

    pub fn make_durable(&self, disk: &Disk) -> Result<()> {
        let (count, live_bytes) = self.with_ledger(|it| Ok((it.count, it.usage.live_bytes())))?;
        disk.tombstones.flush(&disk.db)?;
        self.on_durable(disk, count)?;
        disk.promised_bytes.store(index::room_for_compaction(&disk.db, disk.budget)?, Relaxed);
        choose_caching(disk, live_bytes);
        Ok(())
    }

    /// Removes the files that RocksDB's own flushes have freed.
    pub fn remove_flushed_files(&self, disk: &Disk) -> Result<()> {
        let flushed = disk.flushed_sequence.load(Relaxed);
        let count = self.with_ledger(|ledger| {
            Ok(ledger.emptied.iter().rfind(|file| file.sequence <= flushed).map(|file| file.count))
        })?;
        count.map_or(Ok(()), |count| self.on_durable(disk, count))
    }

    fn on_durable(&self, disk: &Disk, count: u64) -> Result<()> {
        let mut noted = self.noted_count.lock();
        *noted = count.max(*noted);
        inspection::note_durable(disk.folder(), *noted);
        let next = |ledger: &mut Ledger| Ok(ledger.emptied.pop_front_if(|it| it.count <= count));
        while let Some(file) = self.with_ledger(next)? {
            disk.deleter.free_value_file(disk.values.remove(file.number)?);
        }
        Ok(())
    }
}

fn choose_caching(disk: &Disk, live_bytes: u64) {
    // Halved on the way back, since each change empties the kernel's cache.
    let bytes_max = disk.budget.cached_value_bytes_max() >> u8::from(disk.values.is_direct());
    disk.values.set_direct(live_bytes > bytes_max);
}
