//! Estimating from the sample of sizes which ranges the commit stream makes smaller.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use ledgerline_protocol::{
    KEYSPACE_END, Key, KeyRange, Mutation, MutationKind, Version, key_after,
};

use crate::range_map::{RangeMap, RangeSet};
use crate::size_sample::SizeSample;
use crate::work::Work;

/// The manifest lists each range. Those that gain least are given up.
const RANGES_MAX: usize = 64;

pub struct Gains {
    /// The sampled rows of the disk and the window, by whether their last mutation was a clear.
    kept: BTreeMap<Vec<u8>, Row>,
    cleared: BTreeMap<Vec<u8>, Row>,
    cleared_bytes: u64,
    /// The rows that the stream has written, and has not cleared again.
    written: SizeSample,
}

#[derive(Clone, Copy)]
struct Row {
    weight: u64,
    is_on_disk: bool,
    is_replaced: bool,
}

/// A sampled key, with what the stream gains there, and how much of that by a clear.
struct Point<'a> {
    key: &'a [u8],
    gain: i64,
    cleared_bytes: u64,
}

impl Gains {
    /// `applied` has the rows of the window too.
    pub fn new(on_disk: &SizeSample, applied: &SizeSample) -> Self {
        let mut kept = BTreeMap::new();
        for (sample, is_on_disk) in [(applied, false), (on_disk, true)] {
            let row = |weight| Row { weight, is_on_disk, is_replaced: false };
            kept.extend(sample.weights(&KeyRange::ALL).map(|(key, it)| (key.to_vec(), row(it))));
        }
        Self { kept, cleared: BTreeMap::new(), cleared_bytes: 0, written: SizeSample::new() }
    }

    /// `held` has the versions of the snapshots on disk.
    pub fn on_mutation(&mut self, mutation: Mutation, version: Version, held: &RangeMap<Version>) {
        let Mutation { kind, key, operand } = mutation;
        match kind {
            MutationKind::ClearRange => {
                for (range, _) in held.overlapping(key, operand).iter().filter(|it| it.1 < version)
                {
                    self.clear(key.max(&range.begin), operand.min(&range.end));
                }
            }
            _ if held.get(key).is_none_or(|snapshot| version <= snapshot) => {}
            MutationKind::Clear => self.clear(key, &key_after(key)),
            _ => {
                if let Some((key, row)) = self.cleared.remove_entry(key) {
                    self.cleared_bytes -= row.weight;
                    self.kept.insert(key, row);
                }
                self.kept.get_mut(key).into_iter().for_each(|row| row.is_replaced = true);
                self.written.on_put(key, Some(operand.len()), &mut |_, _| {});
                self.written.thin(&mut Work::unlimited(), &mut |_, _| {});
            }
        }
    }

    fn clear(&mut self, begin: &[u8], end: &[u8]) {
        let range = (Included(begin.to_vec()), Excluded(end.to_vec()));
        for (key, row) in self.kept.extract_if(range, |_, _| true) {
            self.cleared_bytes += row.weight;
            self.cleared.insert(key, row);
        }
        self.written.on_clear(begin..end, &mut |_, _| {});
    }

    pub fn cleared_bytes(&self) -> u64 {
        self.cleared_bytes
    }

    /// Ranges that shrink, if their clears come to `worthwhile` bytes. Those that free room on the disk come first.
    /// Rows that are only in the window free none, but need none either once they are cleared.
    pub fn shrinking(&self, worthwhile: u64) -> Option<RangeSet> {
        let among = |counts: fn(&Row) -> bool| {
            Some(best_runs(&self.points(counts))).filter(|(_, cleared)| *cleared >= worthwhile)
        };
        among(|row| row.is_on_disk).or_else(|| among(|_| true)).map(|(ranges, _)| ranges)
    }

    fn points(&self, counts: fn(&Row) -> bool) -> Vec<Point<'_>> {
        let kept = self.kept.iter().filter(|(_, row)| counts(row)).map(|(key, row)| Point {
            key,
            gain: if row.is_replaced { row.weight as i64 } else { 0 },
            cleared_bytes: 0,
        });
        let cleared = self.cleared.iter().filter(|(_, row)| counts(row));
        let cleared = cleared.map(|(key, row)| Point {
            key,
            gain: row.weight as i64,
            cleared_bytes: row.weight,
        });
        let written = self.written.weights(&KeyRange::ALL);
        let written =
            written.map(|(key, weight)| Point { key, gain: -(weight as i64), cleared_bytes: 0 });
        let mut points = Vec::from_iter(kept.chain(cleared).chain(written));
        points.sort_by_key(|point| point.key);
        points.dedup_by(|next, point| {
            point.gain += if next.key == point.key { next.gain } else { 0 };
            next.key == point.key
        });
        points
    }
}

/// A run begins with a cleared row, and ends where it has gained most before it would have lost all again. It
/// reaches to the points on both sides, since the rows that are not sampled lie there.
fn best_runs(points: &[Point]) -> (RangeSet, u64) {
    let (mut runs, mut from) = (Vec::new(), 0);
    while let Some(first) = (from..points.len()).find(|&it| points[it].cleared_bytes > 0) {
        let (mut gain, mut best, mut last) = (0, 0, first);
        for (index, point) in points.iter().enumerate().skip(first) {
            gain += point.gain;
            if gain <= 0 {
                break;
            } else if gain > best && point.cleared_bytes > 0 {
                (best, last) = (gain, index);
            }
            from = index;
        }
        from = from.max(first) + 1;
        let begin = first.checked_sub(1).map_or(Key::new(), |it| key_after(points[it].key));
        let end = points.get(last + 1).map_or(KEYSPACE_END, |it| it.key);
        let cleared_bytes = points[first..=last].iter().map(|it| it.cleared_bytes).sum::<u64>();
        runs.push((KeyRange::new(begin, Key::copy_from_slice(end)), best, cleared_bytes));
    }
    runs.sort_by_key(|(_, gain, _)| Reverse(*gain));
    runs.truncate(RANGES_MAX);
    (runs.iter().map(|run| run.0.clone()).collect(), runs.iter().map(|run| run.2).sum())
}
