//! Ranges of keys, each marked with the version from which it hides whatever lies below it. Both a
//! segment's range tombstones and the window's gaps are kept so.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use ledgerline_engine::Direction;
use ledgerline_protocol::Version;

use crate::key::Key;
use crate::work::Work;

/// A stretch ends after this many ranges, so that finding one takes little time.
pub const STRETCH_RANGES_MAX: usize = if cfg!(test) { 2 } else { 32 };
const ENTRY_BYTES: usize = 96;

/// Disjoint, non-empty ranges, by their first key.
#[derive(Default)]
pub struct HidingRanges {
    by_begin: BTreeMap<Box<[u8]>, Hiding>,
    /// The size of all that was ever inserted.
    bytes: usize,
}

struct Hiding {
    end: Box<[u8]>,
    since: Version,
}

/// The first part of a range, in the direction of a scan.
pub struct Stretch<'a> {
    /// Where the stretch stops: its end going forward, its beginning in reverse.
    pub until: &'a [u8],
    /// How many adjacent ranges hide the stretch. With none, it is exposed.
    pub hidden_by: usize,
}

impl HidingRanges {
    pub fn len(&self) -> usize {
        self.by_begin.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_begin.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<&[u8]>> {
        self.by_begin.iter().map(|(begin, hiding)| &begin[..]..&hiding.end[..])
    }

    pub fn hides(&self, key: &[u8], version: Version) -> bool {
        self.containing(key).is_some_and(|(_, hiding)| hiding.since <= version)
    }

    pub fn touches(&self, range: Range<&[u8]>) -> bool {
        self.overlapping(range).next().is_some()
    }

    /// Whether any range overlaps `range`, or lies right beside it.
    pub fn meets(&self, range: Range<&[u8]>) -> bool {
        let last = self.by_begin.range::<[u8], _>((Unbounded, Included(range.end))).next_back();
        last.is_some_and(|(_, hiding)| *hiding.end >= *range.start)
    }

    /// A first part of `range` that is all hidden or all exposed at `version`.
    pub fn first_stretch<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        direction: Direction,
        version: Version,
    ) -> Stretch<'a> {
        let clipped = self.overlapping(range.clone()).map(|(begin, hiding)| {
            (range.start.max(begin), range.end.min(&hiding.end), hiding.since <= version)
        });
        match direction {
            Direction::Forward => stretch(range.start, range.end, clipped),
            Direction::Reverse => {
                let reversed = clipped.rev().map(|(begin, end, hides)| (end, begin, hides));
                stretch(range.end, range.start, reversed)
            }
        }
    }

    /// Marks the parts of `range` that are not marked yet. Says where it stopped, if short.
    pub fn insert(&mut self, range: Range<&[u8]>, since: Version, work: &mut Work) -> Option<Key> {
        let (mut from, mut parts, mut stop) = (range.start, Vec::new(), None);
        let mut add = |begin: &[u8], end: &[u8]| {
            if begin < end {
                parts.push((Box::<[u8]>::from(begin), Hiding { end: end.into(), since }));
            }
        };
        for (begin, hiding) in self.overlapping(range.clone()) {
            add(from, begin);
            from = &hiding.end;
            work.spend_on(begin.len() + from.len());
            if work.is_spent() && from < range.end {
                stop = Some(from.into());
                break;
            }
        }
        if stop.is_none() {
            add(from, range.end);
        }
        for (begin, hiding) in parts {
            self.bytes += ENTRY_BYTES + begin.len() + hiding.end.len();
            self.by_begin.insert(begin, hiding);
        }
        stop
    }

    /// Shortens the range that holds `key`, if any, to end there.
    pub fn cut_at(&mut self, key: &[u8]) {
        match self.by_begin.range_mut::<[u8], _>((Unbounded, Included(key))).next_back() {
            Some((begin, _)) if **begin == *key => _ = self.by_begin.remove(key),
            Some((_, hiding)) if *key < *hiding.end => hiding.end = key.into(),
            _ => {}
        }
    }

    /// Joins adjacent ranges for whose versions `should_join` holds. The later version is kept.
    pub fn join(&mut self, should_join: impl Fn(Version, Version) -> bool) {
        let mut joined: Vec<(Box<[u8]>, Hiding)> = Vec::with_capacity(self.len());
        for (begin, next) in std::mem::take(&mut self.by_begin) {
            match joined.last_mut() {
                Some((_, last)) if last.end == begin && should_join(last.since, next.since) => {
                    *last = Hiding { end: next.end, since: next.since.max(last.since) };
                }
                _ => joined.push((begin, next)),
            }
        }
        self.by_begin = joined.into_iter().collect();
    }

    /// Removes the shorter runs of adjacent ranges, and the older of equally long ones, to keep
    /// `count` runs.
    pub fn keep_longest_runs(&mut self, count: usize) {
        let mut runs: Vec<Vec<(Box<[u8]>, Hiding)>> = Vec::new();
        for (begin, next) in std::mem::take(&mut self.by_begin) {
            match runs.last_mut().filter(|run| run[run.len() - 1].1.end == begin) {
                Some(run) => run.push((begin, next)),
                None => runs.push(vec![(begin, next)]),
            }
        }
        runs.sort_by_key(|run| std::cmp::Reverse((run.len(), run[0].1.since)));
        self.by_begin = runs.into_iter().take(count).flatten().collect();
    }

    /// Frees the set a range at a time.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.by_begin.into_iter().map(drop)
    }

    fn containing(&self, key: &[u8]) -> Option<(&[u8], &Hiding)> {
        let (begin, hiding) =
            self.by_begin.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (*key < *hiding.end).then_some((begin, hiding))
    }

    fn overlapping<'a>(
        &'a self,
        range: Range<&'a [u8]>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a Hiding)> {
        let first = self.containing(range.start).map_or(range.start, |(begin, _)| begin);
        let found = self.by_begin.range::<[u8], _>((Included(first), Excluded(range.end)));
        found.map(|(begin, hiding)| (&**begin, hiding))
    }
}

/// `ranges` gives the near and far bound of each on the way from `from` to `to`, and whether it
/// hides anything at the reader's version.
fn stretch<'a>(
    from: &'a [u8],
    to: &'a [u8],
    ranges: impl Iterator<Item = (&'a [u8], &'a [u8], bool)>,
) -> Stretch<'a> {
    let mut hidden = Stretch { until: from, hidden_by: 0 };
    for (passed, (near, far, hides)) in ranges.enumerate() {
        let must_end = passed == STRETCH_RANGES_MAX;
        if hides && near == hidden.until && !must_end {
            hidden = Stretch { until: far, hidden_by: hidden.hidden_by + 1 };
        } else if hidden.hidden_by > 0 {
            break;
        } else if hides || must_end {
            return Stretch { until: near, hidden_by: 0 };
        }
    }
    if hidden.hidden_by == 0 { Stretch { until: to, hidden_by: 0 } } else { hidden }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joining_hides_nothing_sooner() {
        for (left, right) in [(10, 20), (20, 10)] {
            let mut ranges = HidingRanges::default();
            ranges.insert(b"a"..b"b", Version(left), &mut Work::unlimited());
            ranges.insert(b"b"..b"c", Version(right), &mut Work::unlimited());
            ranges.join(|_, _| true);
            assert_eq!(ranges.len(), 1);
            for key in [b"a", b"b"] {
                assert!(!ranges.hides(key, Version(19)) && ranges.hides(key, Version(20)));
            }
        }
    }
}
