use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ledgerline_protocol::KeyRange;

/// Disjoint key ranges in order, each with a value. Neighbours with equal values are joined.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeMap<V>(Vec<(KeyRange, V)>, Finger);

pub type RangeSet = RangeMap<()>;

/// The index of the range that was found last, since a transaction's keys tend to lie together. It is
/// no part of a map's value.
#[derive(Debug, Default)]
struct Finger(AtomicUsize);

impl Clone for Finger {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Finger {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Finger {}

impl<V: Copy + Eq> RangeMap<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn entries(&self) -> &[(KeyRange, V)] {
        &self.0
    }

    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.0.iter().map(|(range, _)| range)
    }

    pub fn get(&self, key: &[u8]) -> Option<V> {
        // Comparing with an empty slice, which points nowhere, can take the processor a slow path.
        let holds = |range: &KeyRange| range.begin.is_empty() || *range.begin <= *key;
        if let Some((range, value)) = self.0.get(self.1.0.load(Relaxed))
            && *key < *range.end
            && holds(range)
        {
            return Some(*value);
        }
        let index = self.0.partition_point(|(range, _)| *range.end <= *key);
        self.1.0.store(index, Relaxed);
        self.0.get(index).filter(|(range, _)| holds(range)).map(|(_, value)| *value)
    }

    /// The entries that share a key with `begin..end`, uncut.
    pub fn overlapping(&self, begin: &[u8], end: &[u8]) -> &[(KeyRange, V)] {
        &self.0[self.indexes(begin, end)]
    }

    /// The greatest value in `range`, if all of it is mapped.
    pub fn max_over(&self, range: &KeyRange) -> Option<V>
    where
        V: Ord,
    {
        let entries = self.overlapping(&range.begin, &range.end);
        let is_whole = entries.first()?.0.begin <= range.begin
            && entries.last()?.0.end >= range.end
            && entries.array_windows().all(|[a, b]| a.0.end == b.0.begin);
        entries.iter().map(|(_, value)| *value).max().filter(|_| is_whole)
    }

    pub fn insert(&mut self, mut range: KeyRange, value: V) {
        if range.is_empty() {
            return;
        }
        self.remove(&range);
        let at = self.0.partition_point(|(other, _)| other.begin < range.begin);
        let mut replaced = at..at;
        if let Some((before, _)) =
            self.0[..at].last().filter(|(r, v)| r.end == range.begin && *v == value)
        {
            range.begin = before.begin.clone();
            replaced.start -= 1;
        }
        if let Some((after, _)) =
            self.0.get(at).filter(|(r, v)| r.begin == range.end && *v == value)
        {
            range.end = after.end.clone();
            replaced.end += 1;
        }
        // A bound may be a slice of a large message, which it should not keep alive.
        let range =
            KeyRange::new(Bytes::copy_from_slice(&range.begin), Bytes::copy_from_slice(&range.end));
        self.0.splice(replaced, [(range, value)]);
    }

    pub fn remove(&mut self, range: &KeyRange) {
        let indexes = self.indexes(&range.begin, &range.end);
        let entries = &self.0[indexes.clone()];
        let before =
            entries.first().map(|(r, v)| (KeyRange::new(r.begin.clone(), range.begin.clone()), *v));
        let after =
            entries.last().map(|(r, v)| (KeyRange::new(range.end.clone(), r.end.clone()), *v));
        self.0
            .splice(indexes, before.into_iter().chain(after).filter(|(rest, _)| !rest.is_empty()));
    }

    pub fn retain(&mut self, keep: impl Fn(V) -> bool) {
        self.0.retain(|(_, value)| keep(*value));
    }

    /// The keys of this map that are in none of `others`.
    pub fn without<'a>(&self, others: impl IntoIterator<Item = &'a KeyRange>) -> RangeSet {
        let mut others: Vec<_> = others.into_iter().filter(|other| !other.is_empty()).collect();
        others.sort_by(|a, b| a.begin.cmp(&b.begin));
        let mut others = others.into_iter().peekable();
        let mut rest: Vec<(KeyRange, ())> = Vec::new();
        let mut keep = |begin: &Bytes, end: &Bytes| match rest.last_mut() {
            _ if begin >= end => {}
            Some((last, ())) if last.end == begin => last.end = end.clone(),
            _ => rest.push((KeyRange::new(begin.clone(), end.clone()), ())),
        };
        // Everything below this has been kept or left out.
        let mut done = &Bytes::new();
        for range in self.ranges() {
            done = done.max(&range.begin);
            while let Some(other) = others.next_if(|other| other.begin < range.end) {
                keep(done, &other.begin);
                done = done.max(&other.end);
            }
            keep(done, &range.end);
        }
        RangeMap(rest, Finger::default())
    }

    /// The keys of this map that are in one of `others`.
    pub fn within<'a>(&self, others: impl IntoIterator<Item = &'a KeyRange>) -> RangeSet {
        self.without(self.without(others).ranges())
    }

    /// The entries that share a key with `range`, uncut.
    pub fn around(&self, range: &KeyRange) -> Self {
        Self(self.overlapping(&range.begin, &range.end).to_vec(), Finger::default())
    }

    /// Replaces the values up to `floor` by the default, so that their ranges can join.
    pub fn forget_up_to(&mut self, floor: V)
    where
        V: Ord + Default,
    {
        let forgotten = self.0.iter_mut().filter(|(_, value)| *value <= floor);
        forgotten.for_each(|(_, value)| *value = V::default());
        self.0.dedup_by(|(next, next_value), (range, value)| {
            let joins = range.end == next.begin && value == next_value;
            if joins {
                range.end = next.end.clone();
            }
            joins
        });
    }

    fn indexes(&self, begin: &[u8], end: &[u8]) -> std::ops::Range<usize> {
        if begin >= end {
            return 0..0;
        }
        let first = self.0.partition_point(|(range, _)| *range.end <= *begin);
        first..first + self.0[first..].partition_point(|(range, _)| *range.begin < *end)
    }
}

impl<V: Copy + Eq + Default> FromIterator<KeyRange> for RangeMap<V> {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> Self {
        let mut map = Self::default();
        ranges.into_iter().for_each(|range| map.insert(range, V::default()));
        map
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = Vec<KeyRange>> {
        let range = |(begin, len): (u8, u8)| KeyRange::new(vec![begin], vec![begin + len]);
        prop::collection::vec((0..20u8, 0..6u8).prop_map(range), 0..8)
    }

    proptest! {
        #[test]
        fn without_is_like_removing_each(own in ranges(), others in ranges()) {
            let (mut map, mut expected) = (RangeMap::default(), RangeSet::from_iter(own.clone()));
            own.into_iter().zip(0..).for_each(|(range, value)| map.insert(range, value));
            others.iter().for_each(|other| expected.remove(other));
            prop_assert_eq!(map.without(&others), expected);
        }

        #[test]
        fn agrees_with_an_array(steps in prop::collection::vec((0..12u8, 0..12u8, prop::option::of(0..3u8)), 0..30)) {
            let mut map = RangeMap::default();
            let mut model = [None; 12];
            for (begin, end, value) in steps {
                let range = KeyRange::new(vec![begin], vec![end]);
                let slots = model.get_mut(begin as usize..end as usize).unwrap_or_default();
                let whole = slots.iter().all(Option::is_some);
                prop_assert_eq!(map.max_over(&range), slots.iter().flatten().max().copied().filter(|_| whole));
                slots.fill(value);
                match value {
                    Some(value) => map.insert(range, value),
                    None => map.remove(&range),
                }
                prop_assert!((0..12).all(|key| map.get(&[key]) == model[key as usize]));
                prop_assert_eq!(map.0.len(), model.chunk_by(|a, b| a == b).filter(|run| run[0].is_some()).count());
            }
        }
    }
}
