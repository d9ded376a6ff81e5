//! Changing a store: appending values, journalling a change, applying it to the index, and checkpointing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::budget::Budget;
use super::checkpoint::{Checkpoint, StoredPartition};
use super::flush::RunSync;
use super::index::Index;
use super::journal::{Journal, Sequence};
use super::layer::{CLEAR_OVERHEAD_BYTES, Edit, overlap};
use super::leaf::{self, Entry, Row, Tombstones};
use super::memory::Memory;
use super::partition::Partition;
use super::store::{Condition, Setting};
use super::usage::{FileUsage, Tally};
use crate::values::{Appender, FileNumber};
use crate::{Batch, EngineError, Result};

/// A value of this size goes to a value file, and a smaller one stays in its leaf.
const SEPARATE_BYTES_MIN: usize = 256;
/// The journal is dropped in this many steps.
pub const JOURNAL_SEGMENTS: u64 = 8;

/// Each kind of record has files of its own, since they become garbage at different rates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    NewValues,
    MovedValues,
    Runs,
}

/// A record of the journal begins with this, in postcard's encoding. Its rows follow, as one leaf.
#[derive(Default, Serialize, Deserialize)]
pub struct Change<'a> {
    /// The collector's changes have none.
    pub metadata: Option<&'a [u8]>,
    /// The value file that has grown, and its new length.
    pub file: Option<(FileNumber, u64)>,
    pub clears: Vec<(&'a [u8], &'a [u8])>,
}

impl Change<'_> {
    /// The memory that its replay takes beyond its own length. Replay keeps each clear, since no partition is loaded.
    pub fn overhead_bytes(&self) -> u64 {
        (self.clears.len() * CLEAR_OVERHEAD_BYTES) as u64
    }
}

/// How a partition differs from its runs.
#[derive(Default)]
pub struct Unflushed {
    /// The first record of the journal that has changed it.
    pub since: Option<Sequence>,
    pub tally: Tally,
    /// Whether it was given tombstones while it was paged out.
    pub has_tombstones: bool,
}

pub struct Writer {
    pub setting: Setting,
    pub index: Arc<Index>,
    pub journal: Journal,
    /// One for each partition.
    pub unflushed: Vec<Unflushed>,
    pub memory: Memory,
    /// Is set whenever a partition becomes [large](Self::is_large).
    pub may_have_large: bool,
    /// The journal's last record at the last step of upkeep, and at the last that found nothing to do anywhere.
    pub tended: Sequence,
    pub surveyed: Sequence,
    /// One for each flush whose runs may not be durable. One that has failed stays, and stops all checkpoints.
    pub run_syncs: Vec<Arc<RunSync>>,
    pub files: BTreeMap<FileNumber, FileUsage>,
    pub appenders: BTreeMap<Stream, Appender>,
    /// The file that the collector is appending to.
    pub lent_file: Option<FileNumber>,
    /// Files that nothing needs, and their lengths. The next checkpoint removes them.
    pub dead_files: BTreeMap<FileNumber, u64>,
    pub next_file: FileNumber,
    pub metadata: Option<Vec<u8>>,
    pub has_checkpoint: bool,
    /// Whether replay has left records for its second pass. Until then a partition may only seem empty.
    pub is_replaying: bool,
    /// Why the store takes no more writes.
    pub failure: Option<EngineError>,
}

impl Writer {
    pub fn budget(&self) -> Budget {
        self.setting.budget
    }

    pub fn is_sound(&self) -> bool {
        self.setting.condition == Condition::Sound
    }

    pub fn partition(&self, place: usize) -> Arc<Partition> {
        self.index.partitions.read()[place].clone()
    }

    pub fn live_bytes(&self) -> u64 {
        self.files.values().map(|file| file.live_bytes).sum()
    }

    pub fn journal_bytes_max(&self) -> u64 {
        self.budget().journal_bytes_max(self.live_bytes())
    }

    pub fn write(&mut self, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
        if !self.has_checkpoint {
            self.checkpoint()?;
        }
        let entries =
            batch.rows().map(|(key, value)| (key, value.map_or(Entry::Deleted, Entry::Inline)));
        let (mut rows, mut appender) = (Vec::from_iter(entries), None);
        match self.make_room() {
            // A write that only deletes is how a full disk gets room again.
            Err(EngineError::DiskFull) if rows.iter().all(|row| row.1 == Entry::Deleted) => {}
            outcome => outcome?,
        }
        self.failure.clone().map_or(Ok(()), Err)?;
        // A file that is too long may not be collectable on a full disk.
        let room = self.budget().file_bytes(self.live_bytes()).saturating_sub(batch.bytes() as u64);
        self.appenders.retain(|stream, open| *stream != Stream::NewValues || open.len() <= room);
        for (key, entry) in &mut rows {
            if let Entry::Inline(value) = *entry
                && value.len() >= SEPARATE_BYTES_MIN
            {
                let appender = match &mut appender {
                    Some(appender) => appender,
                    none => none.insert(self.take_appender(Stream::NewValues)?),
                };
                let pointer = appender.append(key, value)?;
                self.index.records.files.cache().insert(pointer, value);
                *entry = Entry::Pointer(pointer);
            }
        }
        appender.as_mut().map(Appender::sync).transpose()?;
        let file = appender.map(|appender| self.return_appender(Stream::NewValues, appender));
        let clears = batch.clears().map(|clear| (clear.start, clear.end)).collect();
        self.commit(&Change { metadata: Some(metadata), file, clears }, &rows)?;
        self.metadata = Some(metadata.into());
        self.fit_caches();
        Ok(())
    }

    pub fn commit(&mut self, change: &Change, rows: &[Row]) -> Result<()> {
        assert!(rows.is_sorted_by(|a, b| a.0 < b.0), "rows out of order");
        let appended = self.journal.append(self.journal_bytes_max() / JOURNAL_SEGMENTS, |record| {
            postcard::to_io(change, &mut *record).expect("a Vec takes any write");
            let mut previous = &[][..];
            rows.iter()
                .for_each(|row| leaf::push(record, std::mem::replace(&mut previous, row.0), *row));
        });
        self.stop_unless(appended)?;
        self.journal.charge(change.overhead_bytes());
        self.apply(self.journal.last(), &change.clears, rows, |_| true);
        Ok(())
    }

    /// Applies a change to the partitions whose places `is_due` accepts. The rows go first, and the clears spare
    /// them, so that a reader never finds a row missing that the change both clears and sets.
    pub fn apply(
        &mut self,
        sequence: Sequence,
        clears: &[(&[u8], &[u8])],
        rows: &[Row],
        is_due: impl Fn(usize) -> bool,
    ) {
        let mut rest = rows;
        while let Some((key, _)) = rest.first() {
            let place = self.index.place_of(key);
            let count = rows_in(rest, self.partition(place).range()).len();
            let own =
                rest.split_off(..count).filter(|own| !own.is_empty()).expect("a key is too high");
            if is_due(place) {
                self.edit(place, sequence, own, None);
            }
        }
        for &(start, end) in clears {
            for place in
                (self.index.place_of(start)..=self.index.place_of(end)).filter(|it| is_due(*it))
            {
                self.edit(place, sequence, rows, Some(start..end));
            }
        }
    }

    /// Puts `rows` in a partition, or with a `clear` takes all others of that range out.
    fn edit(
        &mut self,
        place: usize,
        sequence: Sequence,
        rows: &[Row],
        clear: Option<Range<&[u8]>>,
    ) {
        let (partition, mut tally) = (self.partition(place), Tally::default());
        let cache = self.index.records.files.cache();
        let on_dropped = &mut |entry: Entry| {
            tally.count(entry, -1);
            entry.pointer().inspect(|pointer| cache.remove(*pointer));
        };
        let (mut edit, hidden): (Edit, _) = match clear
            .map(|clear| overlap(clear, partition.range()))
        {
            Some(clear) if clear.is_empty() => return,
            Some(clear) => (
                partition.layer.clearing(clear.clone(), rows_in(rows, clear.clone()), on_dropped),
                (!partition.is_resident).then(|| (clear.start.to_vec(), clear.end.to_vec())),
            ),
            None => {
                let tombstones =
                    if partition.is_resident { Tombstones::Drop } else { Tombstones::Keep };
                let edit = partition.layer.merging(rows, tombstones, on_dropped);
                rows.iter().for_each(|row| tally.count(row.1, 1));
                (edit, None)
            }
        };
        self.unflushed[place].has_tombstones |= !partition.is_resident
            && hidden.is_none()
            && rows.iter().any(|row| row.1 == Entry::Deleted);
        drop(partition);
        if edit.is_empty() && hidden.is_none() {
            return;
        }
        self.change(place..place + 1, |writer| {
            let mut partitions = writer.index.partitions.write();
            let layer = &mut Arc::make_mut(&mut partitions[place]).layer;
            layer.install(&mut edit);
            hidden.inspect(|(start, end)| layer.add_clear(start..end));
            drop(partitions);
            writer.unflushed[place].tally.absorb(&tally);
            writer.unflushed[place].since.get_or_insert(sequence);
        });
        tally.apply(&mut self.files, 1);
    }

    /// An appender that fails is not returned, so nothing more is written to its file.
    pub fn take_appender(&mut self, stream: Stream) -> Result<Appender> {
        if let Some(appender) = self.appenders.remove(&stream) {
            return Ok(appender);
        }
        self.next_file += 1;
        let appender = self.index.records.files.create(self.next_file - 1)?;
        self.files.entry(appender.number).or_default().has_runs = stream == Stream::Runs;
        self.choose_access(appender.number);
        Ok(appender)
    }

    /// Takes back an appender that has been synced. Returns its file's number and length.
    pub fn return_appender(&mut self, stream: Stream, appender: Appender) -> (FileNumber, u64) {
        let (number, bytes) = (appender.number, appender.len());
        self.files.get_mut(&number).expect("a file that is open is not dead").bytes = bytes;
        if bytes < self.budget().file_bytes(self.live_bytes()) {
            self.appenders.insert(stream, appender);
        }
        (number, bytes)
    }

    /// Runs are always read through the kernel's cache, where memory that the machine has to spare does most good.
    pub fn choose_access(&self, number: FileNumber) {
        if self.files[&number].has_runs {
            self.index.records.files.get(number).inspect(|open| open.file.set_direct(false));
        }
    }

    /// The first record of the journal that some partition still needs.
    pub fn first_needed(&self) -> Sequence {
        self.unflushed.iter().filter_map(|it| it.since).min().unwrap_or(self.journal.last() + 1)
    }

    /// Makes the flushes so far durable, and removes the files that they have made needless.
    pub fn checkpoint(&mut self) -> Result<()> {
        let synced = self.journal.sync();
        self.stop_unless(synced)?;
        self.sync_runs()?;
        let (sequence, mut files) = (self.journal.last(), self.files.clone());
        self.unflushed.iter().for_each(|unflushed| unflushed.tally.apply(&mut files, -1));
        let store = |(partition, unflushed): (&Arc<Partition>, &Unflushed)| StoredPartition {
            end: partition.range.end.clone(),
            replay_from: unflushed.since.unwrap_or(sequence + 1),
            runs: partition.runs.clone(),
        };
        let partitions =
            self.index.partitions.read().iter().zip(&self.unflushed).map(store).collect();
        let (metadata, next_file) = (self.metadata.clone(), self.next_file);
        Checkpoint { sequence, metadata, next_file, files, partitions }
            .write(&*self.setting.folder)?;
        self.has_checkpoint = true;
        self.journal.drop_before(self.first_needed())?;
        while let Some((number, _)) = self.dead_files.pop_first() {
            (self.setting.free)(self.index.records.files.remove(number)?);
        }
        Ok(())
    }

    /// A journal that has failed may have a hole, so nothing may be added to it.
    pub fn stop_unless(&mut self, journalled: std::io::Result<()>) -> Result<()> {
        journalled.map_err(|error| self.failure.insert(error.into()).clone())
    }
}

fn rows_in<'a, 'r>(rows: &'a [Row<'r>], range: Range<&[u8]>) -> &'a [Row<'r>] {
    let rows = &rows[rows.partition_point(|row| row.0 < range.start)..];
    &rows[..rows.partition_point(|row| row.0 < range.end)]
}
