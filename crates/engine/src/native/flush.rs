//! Moving partitions between memory and the disk: flushing, splitting, paging out and loading.
//!
//! A flush or a load works on a partition as it was when the writer's lock was let go. The result is then given
//! the changes that came meanwhile, before it takes that partition's place. The flush of a [`Delta`] changes only the
//! runs, and what came meanwhile stays in the delta.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;

use super::change::{Change, Prepared, Unflushed, rows_in};
use super::delta::Delta;
use super::layer::Layer;
use super::leaf::{self, Decoded, Entry, Tombstones};
use super::merge_policy::{
    delta_bytes_max, is_delta_worthwhile, runs_to_keep_paged_out, runs_to_keep_resident,
};
use super::partition::Partition;
use super::run::Run;
use super::store::Store;
use super::streams::{Appends, Stream};
use super::upkeep::Upkeep;
use super::usage::Tally;
use super::writer::{Record, Writer};
use crate::values::FileNumber;
use crate::{KEY_END, Result};

/// Leaves that deletes have left smaller than this on average are packed anew.
const LEAF_BYTES_MIN: usize = 700;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Merge<'a> {
    AsNeeded,
    /// As needed, and so that no run is left in these files.
    OutOf(&'a BTreeSet<FileNumber>),
    Whole,
    /// For a resident partition, which a write may change again before it could be paged out by itself.
    AndPageOut,
}

impl Merge<'_> {
    /// How many of the partition's runs may stay as they are.
    fn kept_max(self, partition: &Partition) -> usize {
        match self {
            Self::AsNeeded => partition.runs.len(),
            Self::OutOf(files) => partition.runs_spared(files),
            Self::Whole | Self::AndPageOut => 0,
        }
    }
}

/// What a flush writes for one partition.
enum Source {
    /// Its layer, with its [tally](Unflushed::tally). The result takes the partition's place.
    Layer { old: Arc<Partition>, tally: Tally, changed_rows: u64 },
    /// The delta of a resident one, of which only the range and the runs are given. Its layer stays where it is.
    Delta { partition: Partition, delta: Delta, kept: usize },
}

/// What is to take a partition's place.
struct Successor {
    place: usize,
    parts: Vec<(Partition, Unflushed)>,
    /// What their runs point to, less what those of the old partition do.
    flushed: Tally,
}

/// The runs of a resident partition, once they have the first `bytes` of its delta.
struct FlushedDelta {
    place: usize,
    bytes: usize,
    runs: Vec<Run>,
    /// What they point to, less what the old ones do.
    flushed: Tally,
}

impl Upkeep<'_> {
    /// Flushes the first of the partitions at `places`, as many as make up `bytes_max`. Places change.
    pub fn flush(&mut self, places: &[usize], merge: Merge, bytes_max: usize) -> Result<()> {
        let mut source_bytes = 0;
        let sources = Vec::from_iter(places.iter().map_while(|&place| {
            let source = (source_bytes <= bytes_max).then(|| self.source(place, merge))?;
            source_bytes += match &source {
                Source::Layer { old, .. } => old.layer.bytes(),
                Source::Delta { delta, .. } => delta.bytes(),
            };
            Some((place, source))
        }));
        let mut flush = Flush {
            store: self.store,
            merge,
            partition_bytes: self.partition_bytes(),
            keeps_cached: self.memory.used + self.memory.paged_out > self.memory_limit() / 2,
            merge_divisor_max: if self.memory.paged_out > 2 * self.memory.used { 5 } else { 3 },
            work_bytes: 0,
            successors: Vec::new(),
            deltas: Vec::new(),
        };
        let write = |appends: &mut Appends| {
            for (place, source) in sources {
                flush.write(place, source, appends)?;
                if flush.work_bytes >= bytes_max {
                    break;
                }
            }
            Ok(())
        };
        let changes = self.watch();
        let ((), synced) = self.unlocked(|store| store.append(Stream::Runs, 0, write))?;
        self.take_back(synced);
        flush.deltas.into_iter().for_each(|it| self.install_runs(it));
        self.succeed(flush.successors, changes);
        if !self.is_replaying {
            self.join_empty_partitions();
        }
        Ok(())
    }

    fn source(&self, place: usize, merge: Merge) -> Source {
        let (old, unflushed) = (self.partition(place), &self.unflushed[place]);
        // Only a whole flush splits a partition, or spares it the reading of runs that may be damaged.
        let may_be_partial = old.is_resident
            && self.store.is_sound()
            && !old.needs_old_index()
            && self.large_bytes(&old).is_none();
        if let Some(delta) = unflushed.delta.as_ref().filter(|_| may_be_partial)
            && let kept @ 1.. =
                runs_to_keep_resident(&old, delta.bytes() as u64).min(merge.kept_max(&old))
        {
            return Source::Delta {
                partition: old.paged_out(Layer::default()),
                delta: delta.clone(),
                kept,
            };
        }
        Source::Layer { old, tally: unflushed.tally.clone(), changed_rows: unflushed.changed_rows }
    }

    pub fn load(&mut self, place: usize) -> Result<()> {
        let (old, mut own) = (self.partition(place), self.unflushed[place].clone());
        let changes = self.watch();
        let layer = self.unlocked(|store| {
            let is_small = old.layer.bytes() <= delta_bytes_max(&old);
            own.delta = is_small.then(|| Delta::of(&old.layer, own.since.unwrap_or_default()));
            old.merge(0, &store.index.records, &mut |entry| own.tally.count(entry, -1))
        })?;
        let parts = vec![(Partition { layer, is_resident: true, ..(*old).clone() }, own)];
        self.succeed(vec![Successor { place, parts, flushed: Tally::default() }], changes);
        Ok(())
    }
}

impl Writer {
    /// Frees the layer of a resident partition that [may be](Unflushed::is_known) paged out. It writes nothing.
    pub fn page_out(&mut self, place: usize) {
        let (old, unflushed) = (self.partition(place), &self.unflushed[place]);
        assert!(unflushed.is_known(), "the runs lack some changes");
        let layer = unflushed.delta.as_ref().unwrap_or(&Delta::default()).to_layer(old.range());
        let entries = layer.leaves().flat_map(|leaf| leaf::entries(leaf));
        let own = Unflushed {
            since: unflushed.since,
            tally: Tally::of(&layer),
            deleted_rows: entries.filter(|it| *it == Entry::Deleted).count() as u64,
            ..Unflushed::default()
        };
        let parts = vec![(old.paged_out(layer), own)];
        self.install(Successor { place, parts, flushed: Tally::default() });
    }

    /// About how much the next flush of a partition writes, without its merges.
    pub fn unflushed_bytes(&self, place: usize) -> usize {
        let partition = &self.index.partitions.read()[place];
        let delta = self.unflushed[place].delta.as_ref().filter(|_| partition.is_resident);
        delta.map_or(partition.layer.bytes(), Delta::bytes)
    }

    fn install_runs(&mut self, FlushedDelta { place, bytes, runs, mut flushed }: FlushedDelta) {
        // If writes have made the delta too large meanwhile, the new run is garbage, and the next flush is whole.
        let Some((rest, since)) = self.unflushed[place].delta.as_ref().map(|it| it.after(bytes))
        else {
            return;
        };
        self.written.deltas += runs.last().map_or(0, |run| run.bytes);
        let mut grown = Tally::default();
        grown.count_runs(&runs, 1);
        grown.count_runs(&self.partition(place).runs, -1);
        self.change(place..place + 1, |writer| {
            Arc::make_mut(&mut writer.index.partitions.write()[place]).runs = runs;
            let unflushed = &mut writer.unflushed[place];
            (unflushed.delta, unflushed.since) = (Some(rest), since);
            unflushed.changed_rows = 0;
            unflushed.tally.absorb(&flushed, -1);
        });
        grown.apply(&mut self.files, 1);
        flushed.absorb(&grown, 1);
        flushed.apply_flushed(&mut self.files);
    }

    fn succeed(&mut self, mut successors: Vec<Successor>, changes: Receiver<Record>) {
        let (cache, mut decoded) = (self.index.records.files.cache(), Decoded::default());
        if successors.is_empty() {
            return;
        }
        for (sequence, record) in changes.try_iter() {
            let (change, rows) = Change::decode(&record);
            let rows = Vec::from_iter(decoded.rows(rows, &[]..KEY_END));
            for Successor { parts, .. } in &mut successors {
                for (part, unflushed) in parts {
                    let rows = rows_in(&rows, part.range());
                    let clears = change.clears.iter().map(|&(start, end)| Some(start..end));
                    for clear in [None].into_iter().chain(clears) {
                        if let Some(mut prepared) = Prepared::new(part, rows, clear, cache) {
                            prepared.install(part);
                            prepared.note(sequence, part, unflushed);
                        }
                    }
                }
            }
        }
        successors.sort_by_key(|it| it.place);
        successors.into_iter().rev().for_each(|it| self.install(it));
    }

    fn install(&mut self, Successor { place, parts, mut flushed }: Successor) {
        flushed.count_runs(&self.partition(place).runs, -1);
        parts.iter().for_each(|(part, _)| flushed.count_runs(&part.runs, 1));
        flushed.apply_flushed(&mut self.files);
        let mut live = flushed;
        live.absorb(&self.unflushed[place].tally, -1);
        parts.iter().for_each(|(_, unflushed)| live.absorb(&unflushed.tally, 1));
        live.apply(&mut self.files, 1);
        self.replace(place..place + 1, parts);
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
    merge: Merge<'a>,
    partition_bytes: usize,
    merge_divisor_max: u64,
    /// Whether the index may come to be paged out, and so is worth keeping in the kernel's cache.
    keeps_cached: bool,
    /// How much it has read or written.
    work_bytes: usize,
    successors: Vec<Successor>,
    deltas: Vec<FlushedDelta>,
}

impl Flush<'_> {
    fn write(&mut self, place: usize, source: Source, appends: &mut Appends) -> Result<()> {
        let records = &self.store.index.records;
        match source {
            Source::Layer { old, tally: mut flushed, changed_rows } => {
                let (kept, cleared_rows) = if old.is_resident || self.merge.kept_max(&old) == 0 {
                    (0, 0)
                } else if self.store.is_sound() {
                    let cleared_rows = old.cleared_rows(records)?;
                    (
                        runs_to_keep_paged_out(&old, cleared_rows, self.merge_divisor_max),
                        cleared_rows,
                    )
                } else {
                    (old.runs.len(), 0)
                };
                let parts = self.write_runs(&old, (kept, cleared_rows), &mut flushed, appends)?;
                let changed_rows = changed_rows / parts.len() as u64;
                let begin = |part: Partition| {
                    let delta = is_delta_worthwhile(&part, changed_rows).then(Delta::default);
                    (part, Unflushed { delta, ..Unflushed::default() })
                };
                let parts = parts.into_iter().map(begin).collect();
                self.successors.push(Successor { place, parts, flushed });
            }
            Source::Delta { mut partition, delta, kept } => {
                partition.layer = delta.to_layer(partition.range());
                let (mut flushed, cleared_rows) =
                    (Tally::of(&partition.layer), partition.cleared_rows(records)?);
                let mut parts =
                    self.write_runs(&partition, (kept, cleared_rows), &mut flushed, appends)?;
                let runs = parts.pop().expect("it has kept a run").runs;
                self.deltas.push(FlushedDelta { place, bytes: delta.bytes(), runs, flushed });
            }
        }
        Ok(())
    }

    /// Merges the layer of `old` with all runs but the `kept` oldest, and takes the rows that this drops off `tally`.
    fn write_runs(
        &mut self,
        old: &Partition,
        (kept, cleared_rows): (usize, u64),
        tally: &mut Tally,
        appends: &mut Appends,
    ) -> Result<Vec<Partition>> {
        let records = &self.store.index.records;
        let layer = match old.is_resident {
            true => old.layer.clone(),
            false => old.merge(kept, records, &mut |entry| tally.count(entry, -1))?,
        };
        let merged = &old.runs[kept..];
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
            part.runs.push(run);
            part.heat.store(heat, Relaxed);
            if !old.is_resident || self.merge == Merge::AndPageOut {
                (part.layer, part.is_resident) = (Layer::new(part.range()), false);
            }
        }
        Ok(parts)
    }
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
