//! What the threads that change a store share, under one lock. Nothing here waits for the disk.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use parking_lot::RwLockWriteGuard;

use super::budget::Budget;
use super::change::{Prepared, Unflushed, rows_in};
use super::checkpoint::{Checkpoint, StoredPartition};
use super::index::Index;
use super::journal::Sequence;
use super::journal_extent::Extent;
use super::leaf::Row;
use super::memory::Memory;
use super::partition::Partition;
use super::purge::Purge;
use super::streams::Streams;
use super::usage::FileUsage;
use crate::values::FileNumber;
use crate::{EngineError, Result};

pub type Record = (Sequence, Arc<Vec<u8>>);

/// The bytes that a store has written, with their padding.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub new_values: u64,
    /// The collector's copies.
    pub moved_values: u64,
    pub runs: u64,
    /// The part of `runs` that has spared resident partitions a whole flush.
    pub deltas: u64,
    pub journal: u64,
    pub checkpoints: u64,
    /// Not bytes: how often the collector has been through all keys, or has had nothing left to move.
    pub laps: u64,
}

pub struct Writer {
    pub budget: Budget,
    pub index: Arc<Index>,
    /// As of the last change that has been applied.
    pub journal: Extent,
    /// One for each partition.
    pub unflushed: Vec<Unflushed>,
    pub memory: Memory,
    /// No [large](Self::large_bytes) partition has more.
    pub largest_bytes: usize,
    pub watchers: Vec<Sender<Record>>,
    pub files: BTreeMap<FileNumber, FileUsage>,
    pub streams: Streams,
    /// The share of its victims' garbage that the collector's lap has paid for.
    pub collected_bytes: u64,
    /// How much the collector may copy before the next write, while its debt is small.
    pub earned_bytes: u64,
    /// The rows and clears that paged-out partitions have been given since the last [census](super::census) began.
    pub blind_changes: u64,
    /// Files that nothing needs, and their lengths. The next checkpoint gives them up.
    pub dead_files: BTreeMap<FileNumber, u64>,
    pub next_file: FileNumber,
    pub purge: Option<Purge>,
    pub metadata: Option<Vec<u8>>,
    pub written: Written,
    pub has_checkpoint: bool,
    /// Whether replay has left records for its second pass. Until then a partition may only seem empty.
    pub is_replaying: bool,
    /// Why the store takes no more writes.
    pub failure: Option<EngineError>,
}

impl Writer {
    pub fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub fn partition(&self, place: usize) -> Arc<Partition> {
        self.index.partitions.read()[place].clone()
    }

    pub fn live_bytes(&self) -> u64 {
        self.files.values().map(|file| file.live_bytes).sum()
    }

    pub fn journal_bytes_max(&self) -> u64 {
        self.budget.journal_bytes_max(self.live_bytes())
    }

    /// The records that are applied from now on, for a step that lets go of the lock. Writes wait for that step
    /// at the journal's bound or the collector's, and so the queue is bounded too.
    pub fn watch(&mut self) -> Receiver<Record> {
        let (sender, receiver) = channel();
        self.watchers.push(sender);
        receiver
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

    fn edit(
        &mut self,
        place: usize,
        sequence: Sequence,
        rows: &[Row],
        clear: Option<Range<&[u8]>>,
    ) {
        if !self.partition(place).is_resident {
            let changes = if clear.is_some() { 1 } else { rows.len() as u64 };
            self.blind_changes = self.blind_changes.saturating_add(changes);
        }
        let cache = self.index.records.files.cache();
        let prepared = Prepared::new(&self.partition(place), rows, clear, cache);
        let Some(mut prepared) = prepared else { return };
        self.change(place..place + 1, |writer| {
            let mut partitions = writer.index.partitions.write();
            prepared.install(Arc::make_mut(&mut partitions[place]));
            let partitions = RwLockWriteGuard::downgrade(partitions);
            prepared.note(sequence, &partitions[place], &mut writer.unflushed[place]);
        });
        prepared.tally.apply(&mut self.files, 1);
    }

    pub fn replace(&mut self, places: Range<usize>, new: Vec<(Partition, Unflushed)>) {
        let (partitions, unflushed): (Vec<_>, Vec<_>) =
            new.into_iter().map(|(partition, own)| (Arc::new(partition), own)).unzip();
        self.change(places.clone(), |writer| {
            writer.unflushed.splice(places.clone(), unflushed);
            let _freed_without_the_lock =
                Vec::from_iter(writer.index.partitions.write().splice(places, partitions));
        });
    }

    pub fn draft_checkpoint(&self) -> Checkpoint {
        let (sequence, mut files) = (self.journal.last, self.files.clone());
        if cfg!(test) {
            self.unflushed.iter().for_each(|unflushed| unflushed.tally.apply(&mut files, -1));
            assert!(
                files.values().all(|it| it.live_bytes == it.flushed_bytes),
                "a flush was not counted"
            );
        }
        files.values_mut().for_each(|file| file.live_bytes = file.flushed_bytes);
        let store = |(partition, unflushed): (&Arc<Partition>, &Unflushed)| StoredPartition {
            end: partition.range.end.clone(),
            replay_from: unflushed.since.unwrap_or(sequence + 1),
            runs: partition.runs.clone(),
        };
        let partitions =
            self.index.partitions.read().iter().zip(&self.unflushed).map(store).collect();
        let (metadata, next_file) = (self.metadata.clone(), self.next_file);
        Checkpoint { sequence, metadata, next_file, files, partitions }
    }
}
