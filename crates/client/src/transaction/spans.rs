use std::ops::Bound::{Excluded, Included, Unbounded};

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

    /// Those that overlap `range`, whole and in order.
    pub fn touching(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &(KeyRange, T)> {
        let spans = (!self.0.is_empty() && !range.is_empty()).then(|| {
            let begin = self.at(&range.begin).map_or(&range.begin, |(first, _)| &first.begin);
            self.0.range((Included(begin.clone()), Excluded(range.end.clone())))
        });
        spans.into_iter().flatten().map(|(_, span)| span)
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
