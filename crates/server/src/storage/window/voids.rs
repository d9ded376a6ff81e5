//! Ranges of keys, each marked with the version from which it hides whatever lies below it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use ledgerline_engine::Direction;
use ledgerline_protocol::Version;

use super::Key;

/// Disjoint, non-empty ranges, by their first key.
#[derive(Default)]
pub struct Voids(BTreeMap<Key, Void>);

#[derive(Clone)]
pub struct Void {
    end: Key,
    since: Version,
}

/// The first part of a range, in the direction of a scan.
pub struct Stretch<'a> {
    /// Where it stops: its end going forward, its beginning in reverse.
    pub until: &'a [u8],
    /// How many adjacent voids make it up. With none, it lies wholly outside them.
    pub voids: usize,
}

impl Voids {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<&[u8]>> {
        self.0.iter().map(|(begin, void)| &begin[..]..&void.end[..])
    }

    pub fn hides(&self, key: &[u8], version: Version) -> bool {
        self.containing(key).is_some_and(|(_, void)| void.since <= version)
    }

    /// The longest first part of `range` that is all hidden or all exposed at `version`.
    pub fn first_stretch<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        direction: Direction,
        version: Version,
    ) -> Stretch<'a> {
        let visible = self.overlapping(range.clone()).filter(|(_, void)| void.since <= version);
        let clipped =
            visible.map(|(begin, void)| (range.start.max(begin), range.end.min(&void.end)));
        match direction {
            Direction::Forward => stretch(range.start, range.end, clipped),
            Direction::Reverse => {
                stretch(range.end, range.start, clipped.rev().map(|(begin, end)| (end, begin)))
            }
        }
    }

    /// Marks the parts of `range` that are not marked yet. Returns how many voids it had to pass.
    pub fn insert(&mut self, range: Range<&[u8]>, since: Version) -> usize {
        let mut parts = Vec::new();
        let mut from = range.start;
        let mut passed = 0;
        for (begin, void) in self.overlapping(range.clone()) {
            if from < &begin[..] {
                parts.push((Key::from(from), Void { end: begin.clone(), since }));
            }
            from = &void.end;
            passed += 1;
        }
        let last =
            (from < range.end).then(|| (Key::from(from), Void { end: range.end.into(), since }));
        self.0.extend(parts.into_iter().chain(last));
        passed
    }

    /// Shortens the void that holds `key`, if any, to end there. Returns its old end and version.
    pub fn cut_at(&mut self, key: &[u8]) -> Option<(Key, Version)> {
        let (begin, void) =
            self.containing(key).map(|(begin, void)| (begin.clone(), void.clone()))?;
        if &begin[..] == key {
            self.0.remove(key);
        } else {
            self.0.insert(begin, Void { end: key.into(), since: void.since });
        }
        Some((void.end, void.since))
    }

    /// Joins adjacent voids for whose versions `should_join` holds. The later version is kept.
    pub fn join(&mut self, should_join: impl Fn(Version, Version) -> bool) {
        let mut joined: Vec<(Key, Void)> = Vec::with_capacity(self.len());
        for (begin, void) in std::mem::take(&mut self.0) {
            match joined.last_mut() {
                Some((_, last)) if last.end == begin && should_join(last.since, void.since) => {
                    *last = Void { end: void.end, since: void.since.max(last.since) };
                }
                _ => joined.push((begin, void)),
            }
        }
        self.0 = joined.into_iter().collect();
    }

    /// Removes the shorter runs of adjacent voids, and the older of equally long ones, to keep
    /// `runs`.
    pub fn keep_longest_runs(&mut self, runs: usize) {
        let voids: Vec<_> = std::mem::take(&mut self.0).into_iter().collect();
        let mut all: Vec<_> = voids.chunk_by(|(_, void), (begin, _)| void.end == *begin).collect();
        all.sort_by_key(|run| std::cmp::Reverse((run.len(), run[0].1.since)));
        self.0 = all.into_iter().take(runs).flatten().cloned().collect();
    }

    fn containing(&self, key: &[u8]) -> Option<(&Key, &Void)> {
        self.0
            .range::<[u8], _>((Unbounded, Included(key)))
            .next_back()
            .filter(|(_, void)| key < &void.end[..])
    }

    pub fn overlapping<'a>(
        &'a self,
        range: Range<&'a [u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a Void)> {
        let first = self.containing(range.start).map_or(range.start, |(begin, _)| begin);
        self.0.range::<[u8], _>((Included(first), Excluded(range.end)))
    }
}

/// `voids` gives the near and far bound of each void on the way from `from` to `to`.
fn stretch<'a>(
    from: &'a [u8],
    to: &'a [u8],
    voids: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Stretch<'a> {
    let mut hidden = Stretch { until: from, voids: 0 };
    for (near, far) in voids {
        if near == hidden.until {
            hidden = Stretch { until: far, voids: hidden.voids + 1 };
        } else if hidden.voids == 0 {
            return Stretch { until: near, voids: 0 };
        } else {
            break;
        }
    }
    if hidden.voids == 0 { Stretch { until: to, voids: 0 } } else { hidden }
}
