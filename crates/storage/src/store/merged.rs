//! Several segments as one write.
//!
//! Segments go to the engine in order. If the disk has no room for one, a later one that clears its
//! rows, or drops their range, would never be reached. Written together, they leave the engine as
//! they would one after another, and those rows need no room.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{Batch, Change};
use rustc_hash::FxHashSet;

use super::{Store, Unwritten};

impl Store {
    /// The segments that would be due one after another, once those `begun` had been written. They end
    /// at a snapshot.
    pub fn due_after(&self, begun: &[Unwritten]) -> Vec<Unwritten> {
        let mut is_cut = begun.iter().any(|it| self.ends_at_snapshot(it));
        let begun = FxHashSet::from_iter(begun.iter().map(|it| Arc::as_ptr(&it.segment)));
        let rest = self.unwritten.iter().filter(|it| !begun.contains(&Arc::as_ptr(&it.segment)));
        let rest = rest.take_while(|it| !std::mem::replace(&mut is_cut, self.ends_at_snapshot(it)));
        rest.take_while(|it| self.is_ripe(it)).cloned().collect()
    }
}

/// The net effect of at least one segment, in the order of writing.
pub fn merged(segments: &[Unwritten]) -> Arc<dyn Batch> {
    if let [only] = segments {
        return only.batch();
    }
    // In halves, since thousands pile up in a day.
    let (older, newer) = segments.split_at(segments.len() / 2);
    Arc::new(Pair { older: merged(older), newer: merged(newer) })
}

struct Pair {
    older: Arc<dyn Batch>,
    newer: Arc<dyn Batch>,
}

impl Batch for Pair {
    fn bytes(&self) -> usize {
        self.older.bytes() + self.newer.bytes()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        Box::new(union(self.older.clears(), self.newer.clears()))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let mut clears = self.newer.clears().peekable();
        let older = self.older.rows().filter(move |&(key, _)| {
            while clears.next_if(|clear| clear.end <= key).is_some() {}
            clears.peek().is_none_or(|clear| key < clear.start)
        });
        let (mut older, mut newer) = (older.peekable(), self.newer.rows().peekable());
        Box::new(std::iter::from_fn(move || {
            let is_first = |old: &Change| newer.peek().is_none_or(|new| old.0 < new.0);
            older.next_if(is_first).or_else(|| {
                let new = newer.next()?;
                older.next_if(|old| old.0 == new.0);
                Some(new)
            })
        }))
    }

    fn touches(&self, range: Range<&[u8]>) -> bool {
        self.older.touches(range.clone()) || self.newer.touches(range)
    }
}

/// Two lists of disjoint ranges in key order, joined on the way: there may be a million.
pub(super) fn union<'a>(
    one: impl Iterator<Item = Range<&'a [u8]>>,
    other: impl Iterator<Item = Range<&'a [u8]>>,
) -> impl Iterator<Item = Range<&'a [u8]>> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        let is_first = |next: &Range<&[u8]>| one.peek().is_none_or(|it| next.start < it.start);
        let mut joined = other.next_if(is_first).or_else(|| one.next())?;
        loop {
            let touches = |next: &Range<&[u8]>| next.start <= joined.end;
            match one.next_if(touches).or_else(|| other.next_if(touches)) {
                Some(next) => joined.end = joined.end.max(next.end),
                None => return Some(joined),
            }
        }
    })
}
