use std::ops::Bound::{Excluded, Included, Unbounded};

use ledgerline_protocol::{ConflictRange, ConflictRanges, ConflictRangesBuilder};
use rpds::RedBlackTreeMapSync;

use crate::{Key, KeyRange};

/// Disjoint key ranges, each with a value. A clone is cheap, and later changes do not touch it.
#[derive(Clone)]
pub(super) struct Spans<T>(RedBlackTreeMapSync<Key, (KeyRange, T)>);

impl<T> Default for Spans<T> {
    fn default() -> Self {
        Self(RedBlackTreeMapSync::new_sync())
    }
}

impl<T: Clone> Spans<T> {
    pub fn at(&self, key: &[u8]) -> Option<&(KeyRange, T)> {
        if self.0.is_empty() {
            return None;
        }
        let (_, span) = self.0.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        span.0.contains(key).then_some(span)
    }

    /// The spans that overlap `range`, whole and in order.
    pub fn touching(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &(KeyRange, T)> {
        let spans = (!self.0.is_empty() && !range.is_empty()).then(|| {
            let begin = self.at(&range.begin).map_or(&range.begin, |(first, _)| &first.begin);
            self.0.range((Included(begin.clone()), Excluded(range.end.clone())))
        });
        spans.into_iter().flatten().map(|(_, span)| span)
    }

    /// Whether every key of `range` lies in some span.
    pub fn covers(&self, range: &KeyRange) -> bool {
        let reached = self.touching(range).try_fold(&range.begin, |reached, (span, _)| {
            (span.begin <= *reached).then_some(&span.end)
        });
        reached.is_some_and(|reached| *reached >= range.end)
    }

    pub fn insert(&mut self, range: KeyRange, value: T) {
        self.remove(&range);
        self.put(range, value);
    }

    pub fn remove(&mut self, range: &KeyRange) {
        let touched: Vec<_> = self.touching(range).cloned().collect();
        for (old, value) in touched {
            self.0.remove_mut(&old.begin);
            self.put(KeyRange::new(old.begin, range.begin.clone()), value.clone());
            self.put(KeyRange::new(range.end.clone(), old.end), value);
        }
    }

    fn put(&mut self, range: KeyRange, value: T) {
        if !range.is_empty() {
            self.0.insert_mut(range.begin.clone(), (range, value));
        }
    }
}

impl Spans<()> {
    /// Adds `range`, as one span with those that it overlaps or adjoins.
    pub fn unite(&mut self, mut range: KeyRange) {
        let before = self.0.range::<[u8], _>((Unbounded, Excluded(&range.begin[..]))).next_back();
        if let Some((_, (before, ()))) = before.filter(|(_, (it, ()))| it.end >= range.begin) {
            range.begin = before.begin.clone();
        }
        if let Some((after, ())) = self.at(&range.end) {
            range.end = after.end.clone();
        }
        self.insert(range, ());
    }
}

/// The ranges in order, with those that touch merged.
pub(super) fn coalesce(ranges: &ConflictRanges) -> Vec<KeyRange> {
    let mut ranges: Vec<_> = ranges.iter().map(ConflictRange::to_key_range).collect();
    ranges.sort();
    ranges.dedup_by(|next, merged| {
        let touches = next.begin <= merged.end;
        if touches && next.end > merged.end {
            merged.end = next.end.clone();
        }
        touches
    });
    ranges
}

/// Leaves `ranges` with the same keys, each named once.
pub(super) fn deduplicate(ranges: &mut ConflictRangesBuilder) {
    for range in coalesce(&std::mem::take(ranges).finish()) {
        ranges.push(ConflictRange::between(&range.begin, &range.end).expect("none is empty"));
    }
}
