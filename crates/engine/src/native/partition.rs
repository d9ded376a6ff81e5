//! A partition: a range of keys, with one layer in memory over a few runs on disk.
//!
//! If it is *resident*, the layer has all its rows, and reads ignore the runs. If it is *paged out*, the layer has
//! only the changes since the last flush, so that a write reads nothing. The runs are alike either way.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use super::layer::{KeyRange, Layer, borrowed, covers, overlap};
use super::leaf::{self, Decoded, Entry, Tombstones};
use super::merging_scan;
use super::records::{Attempt, Reach, Records};
use super::run::{Directory, Run};
use crate::values::{FileNumber, Pointer};
use crate::{Direction, KEY_END};

/// A scan in reverse, or over the old index, merges a window of leaves at a time. The window grows fourfold, up to this.
const WINDOW_LEAVES_MAX: usize = 256;
/// A partition is sparse if under this fraction of the rows in its runs are live.
const SPARSE_DIVISOR: u64 = 4;

#[derive(Clone)]
pub struct Partition {
    pub range: KeyRange,
    pub layer: Layer,
    pub is_resident: bool,
    /// Oldest first. The oldest has no tombstones and no clears.
    pub runs: Vec<Run>,
    /// Recent reads, which decide what is resident.
    pub heat: Arc<AtomicU64>,
    /// Whether a scan has found most rows of its runs to be dead. Upkeep then merges them away.
    pub is_sparse: Arc<AtomicBool>,
}

impl Partition {
    pub fn new(range: KeyRange, runs: Vec<Run>) -> Self {
        let layer = Layer::new(borrowed(&range));
        let (heat, is_sparse) = Default::default();
        Self { range, layer, is_resident: runs.is_empty(), runs, heat, is_sparse }
    }

    /// The same partition, paged out, with these `changes` to its runs.
    pub fn paged_out(&self, changes: Layer) -> Self {
        Self { layer: changes, ..Self::new(self.range.clone(), self.runs.clone()) }
    }

    pub fn range(&self) -> Range<&[u8]> {
        borrowed(&self.range)
    }

    pub fn run_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    /// How many of its runs can stay when `files` are emptied. A small run there is not worth rewriting the oldest for,
    /// unless the partition is paged out, and so its reads gain.
    pub fn runs_spared(&self, files: &BTreeSet<FileNumber>) -> usize {
        match self.runs.iter().position(|run| files.contains(&run.directory.file)) {
            None => self.runs.len(),
            Some(first) if self.is_resident => first,
            Some(_) => 0,
        }
    }

    /// Shows `take` the entry of `key`, once. `take` must not use the cache.
    #[inline]
    pub fn get<T>(
        &self,
        key: &[u8],
        records: &Records,
        reach: Reach,
        mut take: impl FnMut(Entry) -> T,
    ) -> Attempt<T> {
        match self.layer.get(key) {
            Some(entry) => return Ok(take(entry)),
            None if self.is_resident || covers(self.layer.clears(), key) => {
                return Ok(take(Entry::Deleted));
            }
            None => {}
        }
        for run in self.runs.iter().rev() {
            if run.is_old_index() {
                let only = &mut (key.into()..[key, &[0]].concat());
                let leaves = records.old_leaves(only, (Direction::Forward, 1), reach)?;
                let found = leaves.first().and_then(|it| leaf::get(it, key));
                return Ok(take(found.unwrap_or(Entry::Deleted)));
            }
            let (leaf, is_cleared) = records.with_page(run.directory, reach, |record| {
                let directory = Directory::new(record);
                (directory.leaf_of(key), directory.clears_key(key))
            })?;
            if let Some(leaf) = leaf
                && let Some(taken) =
                    records.with_page(leaf, reach, |it| leaf::get(it, key).map(&mut take))?
            {
                return Ok(taken);
            }
            if is_cleared {
                break;
            }
        }
        Ok(take(Entry::Deleted))
    }

    /// Visits its rows of `range`, none of which is a tombstone. Those visited before a miss were right.
    #[inline]
    pub fn scan(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        records: &Records,
        reach: Reach,
        visit: &mut impl FnMut(&[u8], Entry) -> ControlFlow<()>,
    ) -> Attempt<ControlFlow<()>> {
        let range = overlap(range, self.range());
        if self.is_resident {
            return Ok(self.layer.scan(range, direction, visit));
        }
        let directories = self.directories(0, records, reach)?;
        if direction == Direction::Forward && !self.needs_old_index() {
            return merging_scan::scan((&self.layer, &directories), range, (records, reach), visit);
        }
        let (mut rest, mut leaves) = (range.start.to_vec()..range.end.to_vec(), 1);
        while !rest.is_empty() {
            let mut window = self.window(&directories, rest.clone(), direction, leaves);
            let old = self.old_leaves(&mut window, (direction, leaves), records, reach)?;
            let keys = borrowed(&window);
            let merged =
                self.merge_range(old, &directories, keys.clone(), records, reach, &mut |_| {})?;
            if merged.scan(keys, direction, visit).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            match direction {
                Direction::Forward => rest.start = window.end,
                Direction::Reverse => rest.end = window.start,
            }
            leaves = WINDOW_LEAVES_MAX.min(4 * leaves);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Visits in order the rows from `start` on that point to a file that `is_wanted`. They are few, so each run is
    /// searched by itself, which is several times faster than merging them.
    pub fn visit_pointers(
        &self,
        start: &[u8],
        records: &Records,
        is_wanted: impl Fn(FileNumber) -> bool,
        mut visit: impl FnMut(&[u8], Pointer) -> ControlFlow<()>,
    ) -> Attempt<()> {
        let range = overlap(start..KEY_END, self.range());
        let mut visit =
            |key: &[u8], it| if key < start { ControlFlow::Continue(()) } else { visit(key, it) };
        if self.is_resident {
            _ = leaf::visit_pointers(self.layer.leaves_in(range), is_wanted, visit);
            return Ok(());
        }
        // The runs before the first with a pointer can hide none.
        let first = self.runs.iter().take_while(|run| run.value_bytes == 0).count();
        let mut layers = Vec::new();
        if first == 0 && self.needs_old_index() {
            let (mut all, layer) = (self.range.clone(), layers.push_mut(Layer::new(self.range())));
            let old =
                records.old_leaves(&mut all, (Direction::Forward, usize::MAX), Reach::Bulk)?;
            old.into_iter().for_each(|leaf| layer.push(leaf));
        }
        for record in self.directories(first, records, Reach::Bulk)? {
            let (directory, layer) =
                (Directory::new(&record), layers.push_mut(Layer::new(self.range())));
            let leaves = records.pages(&directory.leaves_in(range.clone()), Reach::Bulk)?;
            leaves.into_iter().for_each(|leaf| layer.push(leaf));
            directory.clears().iter().for_each(|clear| layer.add_clear(borrowed(clear)));
        }
        let (layers, mut found) = (Vec::from_iter(layers.iter().chain([&self.layer])), Vec::new());
        for (age, layer) in layers.iter().enumerate() {
            _ = leaf::visit_pointers(layer.leaves_in(range.clone()), &is_wanted, |key, pointer| {
                let hides =
                    |newer: &&Layer| newer.get(key).is_some() || covers(newer.clears(), key);
                if !layers[age + 1..].iter().any(hides) {
                    found.push((key.to_vec(), pointer));
                }
                ControlFlow::Continue(())
            });
        }
        found.sort_by(|a, b| a.0.cmp(&b.0));
        _ = found.iter().try_for_each(|(key, pointer)| visit(key, *pointer));
        Ok(())
    }

    /// Reads what the runs have of `range`, only to meet any damage.
    pub fn check_runs(&self, range: Range<&[u8]>, records: &Records) -> Attempt<()> {
        self.directories(0, records, Reach::Bulk)?.iter().try_for_each(|record| {
            records.pages(&Directory::new(record).leaves_in(range.clone()), Reach::Bulk).map(drop)
        })
    }

    /// Takes note that a scan of `range` has found so many `rows` here, and says whether most of its work was wasted.
    #[inline]
    pub fn note_scan(&self, range: Range<&[u8]>, rows: u64) -> bool {
        let is_sparse = !self.is_resident
            && overlap(range, self.range()) == self.range()
            && SPARSE_DIVISOR * rows < self.runs.iter().map(|run| run.rows).sum();
        if is_sparse {
            self.is_sparse.store(true, Relaxed);
        }
        is_sparse
    }

    /// Counts so many reads. Racing readers may lose a count, which is cheaper than an atomic addition.
    #[inline]
    pub fn warm(&self, reads: u64) {
        self.heat.store(self.heat.load(Relaxed) + reads, Relaxed);
    }

    /// Merges the layer of a paged-out partition with all runs but the `kept` oldest.
    pub fn merge(
        &self,
        kept: usize,
        records: &Records,
        on_dropped: &mut impl FnMut(Entry),
    ) -> Attempt<Layer> {
        assert!(!self.is_resident, "a resident layer has no tombstones to hide its runs with");
        if kept == self.runs.len() {
            return Ok(self.layer.clone());
        }
        let directories = self.directories(kept, records, Reach::Bulk)?;
        let (range, all) = (&mut self.range.clone(), (Direction::Forward, usize::MAX));
        let old = if kept == 0 { self.old_leaves(range, all, records, Reach::Bulk)? } else { None };
        self.merge_range(old, &directories, self.range(), records, Reach::Bulk, on_dropped)
    }

    /// Estimates how many rows of the oldest run the layer's clears hide, by the fences that they cover.
    pub fn cleared_rows(&self, records: &Records) -> Attempt<u64> {
        let Some(oldest) = self.runs.first().filter(|_| !self.layer.clears().is_empty()) else {
            return Ok(0);
        };
        if oldest.is_old_index() {
            // It has no fences. Any count marks the partition as worth rewriting on a full disk.
            return Ok(1);
        }
        records.with_page(oldest.directory, Reach::Disk, |record| {
            let (mut all, mut covered) = (0, 0);
            Directory::new(record).visit_fences(&[], |fence, _| {
                all += 1;
                covered += u64::from(covers(self.layer.clears(), fence.max(&self.range.start)));
                true
            });
            oldest.rows * covered / all
        })
    }

    fn directories(
        &self,
        first: usize,
        records: &Records,
        reach: Reach,
    ) -> Attempt<Vec<Arc<[u8]>>> {
        let runs = self.runs[first..].iter().filter(|run| !run.is_old_index());
        records.pages(&Vec::from_iter(runs.map(|run| run.directory)), reach)
    }

    pub fn needs_old_index(&self) -> bool {
        self.runs.first().is_some_and(Run::is_old_index)
    }

    fn old_leaves(
        &self,
        range: &mut KeyRange,
        window: (Direction, usize),
        records: &Records,
        reach: Reach,
    ) -> Attempt<Option<Vec<Arc<[u8]>>>> {
        self.needs_old_index().then(|| records.old_leaves(range, window, reach)).transpose()
    }

    /// The first part of `range`, in which neither the oldest run nor the layer has much over so many `leaves`.
    fn window(
        &self,
        directories: &[Arc<[u8]>],
        mut range: KeyRange,
        direction: Direction,
        leaves: usize,
    ) -> KeyRange {
        let oldest = directories.first().map(|it| Directory::new(it)).unwrap_or_default();
        let mut bound = None;
        let mut to_skip = Some(leaves - 1);
        if direction == Direction::Reverse {
            let mut inside = 0usize;
            oldest.visit_fences(&range.start, |fence, _| {
                inside += usize::from(*fence > *range.start && *fence < *range.end);
                *fence < *range.end
            });
            to_skip = inside.checked_sub(leaves);
        }
        oldest.visit_fences(&range.start, |fence, _| {
            if *fence > *range.start && *fence < *range.end {
                bound = (to_skip == Some(0)).then(|| fence.to_vec());
                to_skip = to_skip.and_then(|count| count.checked_sub(1));
            }
            to_skip.is_some() && *fence < *range.end
        });
        let mut own = self.layer.leaves_in(borrowed(&range)).map(leaf::first_key);
        match direction {
            Direction::Forward => {
                range.end = bound
                    .into_iter()
                    .chain(own.nth(leaves).map(Vec::from))
                    .fold(range.end, Ord::min);
            }
            Direction::Reverse => {
                range.start = bound
                    .into_iter()
                    .chain(own.nth_back(leaves).map(Vec::from))
                    .fold(range.start, Ord::max);
            }
        }
        range
    }

    /// Applies the leaves of the `old` index, the newest runs, whose `directories` are given, and then the layer.
    /// The result is right only in `range`.
    fn merge_range(
        &self,
        old: Option<Vec<Arc<[u8]>>>,
        directories: &[Arc<[u8]>],
        range: Range<&[u8]>,
        records: &Records,
        reach: Reach,
        on_dropped: &mut impl FnMut(Entry),
    ) -> Attempt<Layer> {
        let old_runs = usize::from(old.is_some());
        let is_whole = old_runs + directories.len() == self.runs.len();
        let tombstones = if is_whole { Tombstones::Drop } else { Tombstones::Keep };
        let (mut merged, mut decoded) = (Layer::new(self.range()), Decoded::default());
        let mut apply =
            |merged: &mut Layer, clears: &[KeyRange], leaves: &mut dyn Iterator<Item = &[u8]>| {
                let clears = clears.iter().map(|clear| overlap(borrowed(clear), range.clone()));
                for clear in clears.filter(|clear| !clear.is_empty()) {
                    merged.install(&mut merged.clearing(clear.clone(), &[], on_dropped));
                    if !is_whole {
                        merged.add_clear(clear);
                    }
                }
                for leaf in leaves {
                    let rows = Vec::from_iter(decoded.rows(leaf, range.clone()));
                    merged.install(&mut merged.merging(&rows, tombstones, on_dropped));
                }
            };
        old.into_iter().flatten().for_each(|leaf| merged.push(leaf));
        for (age, record) in (old_runs..).zip(directories) {
            let directory = Directory::new(record);
            let leaves = records.pages(&directory.leaves_in(range.clone()), reach)?;
            if age == 0 {
                apply(&mut merged, &directory.clears(), &mut std::iter::empty());
                leaves.into_iter().for_each(|leaf| merged.push(leaf));
            } else {
                apply(&mut merged, &directory.clears(), &mut leaves.iter().map(|leaf| &leaf[..]));
            }
        }
        apply(&mut merged, self.layer.clears(), &mut self.layer.leaves_in(range.clone()));
        Ok(merged)
    }
}
