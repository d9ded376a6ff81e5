//! Moving partitions between memory and the disk: flushing, splitting, paging out and loading.
//!
//! A flush or a load works on a partition as it was when the writer's lock was let go. The result is then given
//! the changes that came meanwhile, before it takes that partition's place.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;

use super::change::{Change, Prepared, Unflushed, rows_in};
use super::layer::Layer;
use super::leaf::{self, Decoded, Tombstones};
use super::partition::Partition;
use super::run::Run;
use super::store::Store;
use super::streams::{Appends, Stream};
use super::upkeep::Upkeep;
use super::usage::Tally;
use super::writer::{Record, Writer};
use crate::{KEY_END, Result};

/// The most runs that a read has to look at.
const RUNS_MAX: usize = 6;
/// Leaves that deletes have left smaller than this on average are packed anew.
const LEAF_BYTES_MIN: usize = 700;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Merge {
    AsNeeded,
    Whole,
    /// For a resident partition, which a write may change again before it could be paged out by itself.
    AndPageOut,
}

/// What is to take a partition's place.
struct Successor {
    place: usize,
    parts: Vec<(Partition, Unflushed)>,
    /// The change of the live bytes, from what the runs of the old partition point to.
    tally: Tally,
}

impl Upkeep<'_> {
    /// Flushes the first of the partitions at `places`, as many as make up `bytes_max`. Places change.
    pub fn flush(&mut self, places: &[usize], merge: Merge, bytes_max: usize) -> Result<()> {
        let mut layer_bytes = 0;
        let sources = Vec::from_iter(places.iter().map_while(|&place| {
            let old = Some(self.partition(place)).filter(|_| layer_bytes <= bytes_max)?;
            layer_bytes += old.layer.bytes();
            Some((place, old, self.unflushed[place].tally.clone()))
        }));
        let mut flush = Flush {
            store: self.store,
            merge,
            partition_bytes: self.budget.partition_bytes(),
            keeps_cached: self.memory.used + self.memory.paged_out > self.memory_limit() / 2,
            merge_divisor_max: if self.memory.paged_out > 2 * self.memory.used { 8 } else { 3 },
            work_bytes: 0,
        };
        let write = |appends: &mut Appends| {
            let mut successors = Vec::new();
            for (place, old, mut tally) in sources {
                let parts = flush.write_runs(&old, &mut tally, appends)?;
                let parts = parts.into_iter().map(|it| (it, Unflushed::default())).collect();
                successors.push(Successor { place, parts, tally });
                if flush.work_bytes >= bytes_max {
                    break;
                }
            }
            Ok(successors)
        };
        let changes = self.watch();
        let (successors, synced) = self.unlocked(|store| store.append(Stream::Runs, 0, write))?;
        self.take_back(synced);
        self.succeed(successors, changes);
        if !self.is_replaying {
            self.join_empty_partitions();
        }
        Ok(())
    }

    pub fn load(&mut self, place: usize) -> Result<()> {
        let (old, mut own) = (self.partition(place), self.unflushed[place].clone());
        let changes = self.watch();
        let layer = self.unlocked(|store| {
            old.merge(0, &store.index.records, &mut |entry| own.tally.count(entry, -1))
        })?;
        let (new, tally) =
            (Partition { layer, is_resident: true, ..(*old).clone() }, own.tally.clone());
        self.succeed(vec![Successor { place, parts: vec![(new, own)], tally }], changes);
        Ok(())
    }
}

impl Writer {
    /// Frees the layer of a resident partition that has been flushed.
    pub fn page_out(&mut self, place: usize) {
        let (old, unflushed) = (self.partition(place), &self.unflushed[place]);
        assert!(unflushed.since.is_none(), "the runs lack some changes");
        unflushed.tally.apply(&mut self.files, -1);
        let new = Partition::new(old.range.clone(), old.runs.clone());
        self.replace(place..place + 1, vec![(new, Unflushed::default())]);
    }

    fn succeed(&mut self, mut successors: Vec<Successor>, changes: Receiver<Record>) {
        let (cache, mut decoded) = (self.index.records.files.cache(), Decoded::default());
        for (sequence, record) in changes.try_iter() {
            let (change, rows) = Change::decode(&record);
            let rows = Vec::from_iter(decoded.rows(rows, &[]..KEY_END));
            for Successor { parts, tally, .. } in &mut successors {
                for (part, unflushed) in parts {
                    let rows = rows_in(&rows, part.range());
                    let clears = change.clears.iter().map(|&(start, end)| Some(start..end));
                    for clear in [None].into_iter().chain(clears) {
                        if let Some(mut prepared) = Prepared::new(part, rows, clear, cache) {
                            prepared.install(sequence, part, unflushed);
                            tally.absorb(&prepared.tally, 1);
                        }
                    }
                }
            }
        }
        successors.sort_by_key(|it| it.place);
        for Successor { place, parts, mut tally } in successors.into_iter().rev() {
            tally.absorb(&self.unflushed[place].tally, -1);
            tally.apply(&mut self.files, 1);
            self.replace(place..place + 1, parts);
        }
    }

    /// Gives the range of each empty partition to the one before. If that replays older changes of the range, they
    /// end as they did, with no row. The old index still has the range's rows, so a partition that reads it gets none.
    fn join_empty_partitions(&mut self) {
        for place in (1..self.unflushed.len()).rev() {
            if self.unflushed[place].since.is_none()
                && self.index.partitions.read()[place].runs.is_empty()
                && !self.partition(place - 1).needs_old_index()
            {
                let mut joined = (*self.partition(place - 1)).clone();
                joined.range.end = self.partition(place).range.end.clone();
                joined.layer = joined.layer.for_range(joined.range());
                let unflushed = self.unflushed[place - 1].clone();
                self.replace(place - 1..place + 1, vec![(joined, unflushed)]);
            }
        }
    }
}

/// The part of a flush that runs without the writer's lock.
struct Flush<'a> {
    store: &'a Store,
    merge: Merge,
    partition_bytes: usize,
    merge_divisor_max: u64,
    /// Whether the index may come to be paged out, and so is worth keeping in the kernel's cache.
    keeps_cached: bool,
    /// How much it has read or written.
    work_bytes: usize,
}

impl Flush<'_> {
    fn write_runs(
        &mut self,
        old: &Partition,
        tally: &mut Tally,
        appends: &mut Appends,
    ) -> Result<Vec<Partition>> {
        let records = &self.store.index.records;
        let (kept, cleared_rows) = if old.is_resident || self.merge == Merge::Whole {
            (0, 0)
        } else if self.store.is_sound() {
            let cleared_rows = old.cleared_rows(records)?;
            (runs_to_keep(old, cleared_rows, self.merge_divisor_max), cleared_rows)
        } else {
            (old.runs.len(), 0)
        };
        let layer = match old.is_resident {
            true => old.layer.clone(),
            false => old.merge(kept, records, &mut |entry| tally.count(entry, -1))?,
        };
        let merged = &old.runs[kept..];
        merged.iter().for_each(|run| tally.add(run.directory.file, -(run.bytes as i64)));
        self.work_bytes += layer.bytes().max(merged.iter().map(|run| run.bytes as usize).sum());
        let (mut parts, tombstones) = match kept {
            0 => (split(old, packed(old, layer), self.partition_bytes), Tombstones::Drop),
            _ => (
                vec![Partition {
                    layer,
                    ..Partition::new(old.range.clone(), old.runs[..kept].into())
                }],
                Tombstones::Keep,
            ),
        };
        let heat = old.heat.load(Relaxed) / parts.len() as u64;
        for part in parts.iter_mut().filter(|part| part.layer.bytes() > 0) {
            let appender = appends.appender()?;
            if self.keeps_cached {
                appender.keep_cached();
            }
            let mut run = Run::write(&part.layer, tombstones, appender)?;
            if kept > 0 {
                let before = merged.iter().map(|run| run.deleted_rows).sum();
                run.deleted_rows = run.deleted_rows.max(before) + cleared_rows;
            }
            tally.add(run.directory.file, run.bytes as i64);
            part.runs.push(run);
            part.heat.store(heat, Relaxed);
            if !old.is_resident || self.merge == Merge::AndPageOut {
                (part.layer, part.is_resident) = (Layer::new(part.range()), false);
            }
        }
        Ok(parts)
    }
}

/// Size-tiered merging: a run is merged once the newer ones add up to its size. All are merged once the newer
/// ones may have made a third of the oldest garbage, large values included. The collector cannot see that garbage,
/// so a store that is mostly paged out merges sooner, where its runs are small beside their values.
fn runs_to_keep(partition: &Partition, cleared_rows: u64, divisor_max: u64) -> usize {
    let (oldest, newer) = partition.runs.split_first().expect("it is paged out");
    let (mut deleted_rows, mut new_bytes) = (cleared_rows, partition.layer.bytes() as u64);
    for entry in partition.layer.leaves().flat_map(|leaf| leaf::entries(leaf)) {
        deleted_rows += u64::from(entry == leaf::Entry::Deleted);
        new_bytes += entry.pointer().map_or(0, |pointer| pointer.record_bytes());
    }
    for run in newer {
        deleted_rows += run.deleted_rows;
        new_bytes += run.bytes + run.value_bytes;
    }
    let old_bytes = oldest.bytes + oldest.value_bytes;
    let divisor = (old_bytes / oldest.bytes.max(1) / 2).clamp(3, divisor_max);
    if divisor * (new_bytes + deleted_rows * (old_bytes / oldest.rows)) >= old_bytes {
        return 0;
    }
    let (mut kept, mut bytes) = (partition.runs.len(), partition.layer.bytes() as u64);
    while kept > 0 && (kept >= RUNS_MAX || partition.runs[kept - 1].bytes <= bytes) {
        kept -= 1;
        bytes += partition.runs[kept].bytes;
    }
    kept
}

fn packed(partition: &Partition, layer: Layer) -> Layer {
    if layer.bytes() >= layer.leaves().len().saturating_sub(1) * LEAF_BYTES_MIN {
        return layer;
    }
    let (mut packed, mut decoded) = (Layer::new(partition.range()), Decoded::default());
    for leaf in layer.leaves() {
        let rows = Vec::from_iter(decoded.rows(leaf, partition.range()));
        packed.install(&mut packed.merging(&rows, Tombstones::Drop, &mut |_| {}));
    }
    packed
}

/// The shortest key that parts two leaves. Each checkpoint has all bounds, and so has memory.
fn shortest_bound(before: &[u8], after: &[u8]) -> Vec<u8> {
    let (mut decoded, first) = (Decoded::default(), leaf::first_key(after));
    let (last, _) = decoded.rows(before, &[]..KEY_END).next_back().expect("no leaf is empty");
    first[..=leaf::shared_bytes(last, first)].into()
}

/// Resident partitions without runs, which share the range of `old` and the rows of `layer`.
fn split(old: &Partition, layer: Layer, partition_bytes: usize) -> Vec<Partition> {
    let leaves = Vec::from_iter(layer.leaves());
    let count = (layer.bytes() / partition_bytes).min(leaves.len() / 2).max(1);
    let place = |part: usize| part * leaves.len() / count;
    let bound = |part: usize| match part {
        0 => old.range.start.clone(),
        _ if part == count => old.range.end.clone(),
        _ => shortest_bound(leaves[place(part) - 1], leaves[place(part)]),
    };
    let part = |part: usize| {
        let mut new = Partition::new(bound(part)..bound(part + 1), Vec::new());
        leaves[place(part)..place(part + 1)].iter().for_each(|&leaf| new.layer.push(leaf.clone()));
        new
    };
    (0..count).map(part).collect()
}
