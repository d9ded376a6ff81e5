//! Letting go of a range.
//!
//! A dropped range gets no more of the stream, but nothing of it is removed until the segment that
//! was then on top is written. That write clears the range in the engine, and leaves out the
//! segment's own rows of it. Until then the range can still be read at the versions before the drop,
//! which its new owners may not have.
//!
//! It may be copied again before that, from where the window has nothing of it: in a load in key order,
//! the empty end of the keys comes back to each server every few seconds. Each such chunk takes
//! its part of the drop over. It clears its own range, and goes to the engine before the segment
//! that would have.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{Batch, Change};
use ledgerline_protocol::{Key, KeyRange};
use ledgerline_runtime::probe;

use super::merged::union;
use super::{Source, Store, Unwritten};
use crate::gate::Permit;
use crate::range_map::{RangeMap, RangeSet};
use crate::size_sample;
use crate::window::Segment;

impl Store {
    pub fn drop_ranges(&mut self, permit: &Permit) {
        permit.ranges().ranges().for_each(|range| self.drop_range(range));
    }

    pub(super) fn drop_range(&mut self, range: &KeyRange) {
        let version = self.applied.version;
        for (held, snapshot) in self.held.overlapping(&range.begin, &range.end) {
            let part = held.intersection(range).expect("they overlap");
            self.formerly_held.insert(part, (*snapshot, version));
        }
        self.held.remove(range);
        self.top_dropped.insert(range.clone(), ());
        let newest = self.newest_written();
        let write: size_sample::Writer = &mut |key, value| self.window.put(key, value, newest);
        self.sizes.on_clear(&range.begin..&range.end, write);
        // Those deletes may have filled the window, and only a frozen segment can leave it.
        if !self.is_mid_entry() {
            self.freeze_if_due();
        }
    }

    /// The parts of `wanted` that were dropped, up to the last of their keys that has yet to be
    /// written. That would spoil a new copy.
    pub(super) fn undrained(&self, wanted: &KeyRange) -> impl Iterator<Item = KeyRange> {
        let dropped = self.unwritten.iter().filter_map(|unwritten| match &unwritten.source {
            Source::Stream { dropped, .. } => Some(dropped),
            Source::Copy { .. } => None,
        });
        let dropped = dropped.chain([&self.top_dropped]);
        let dropped = dropped.flat_map(|ranges| ranges.overlapping(&wanted.begin, &wanted.end));
        let dropped = dropped.filter_map(|(range, ())| range.intersection(wanted));
        dropped.filter_map(|range| {
            let sampled = size_sample::stored_for(&range);
            let samples = self.window.written_until(&sampled.begin..&sampled.end);
            let samples = samples.as_deref().map(size_sample::key_stored_at);
            let rows = self.window.written_until(&range.begin..&range.end);
            let chunks = self.unwritten_copies().filter_map(|(it, _)| it.intersection(&range));
            let ends = [samples, rows.as_deref()].into_iter().flatten().map(Key::copy_from_slice);
            let end = ends.chain(chunks.map(|chunk| chunk.end)).max()?;
            Some(KeyRange::new(range.begin, end))
        })
    }

    /// Has the whole window written out now, if any of it keeps `wanted` from being copied. Until it
    /// has filled again, older reads must go to other replicas.
    pub fn drain_for(&mut self, wanted: &RangeSet) {
        if wanted.ranges().any(|range| self.undrained(range).next().is_some()) {
            probe("storage: wrote its window early, to copy a range that it had dropped");
            self.drain_through = Some(self.applied.version);
            if !self.top_dropped.is_empty() {
                self.freeze(RangeMap::default());
            }
        }
    }

    /// Takes `range` out of the drops that are not written yet. Says whether it was in any.
    ///
    /// The chunk overtakes all those segments, so none may speak for the range in the manifest any
    /// more. A slice does, even for keys that it has not written.
    pub(super) fn take_over_drops(&mut self, range: &KeyRange) -> bool {
        self.formerly_held.remove(range);
        let mut was_dropped = false;
        let mut take_over = |dropped: &mut RangeSet| {
            was_dropped |= !dropped.overlapping(&range.begin, &range.end).is_empty();
            dropped.remove(range);
        };
        for unwritten in &mut self.unwritten {
            if let Source::Stream { dropped, ahead, .. } = &mut unwritten.source {
                take_over(dropped);
                ahead.remove(range);
            }
        }
        take_over(&mut self.top_dropped);
        was_dropped
    }
}

impl Unwritten {
    /// What the engine is to do.
    pub fn batch(&self) -> Arc<dyn Batch> {
        match &self.source {
            Source::Stream { dropped, .. } if !dropped.is_empty() => {
                Arc::new(WithDrops { segment: self.segment.clone(), dropped: dropped.clone() })
            }
            _ => self.segment.clone(),
        }
    }
}

struct WithDrops {
    segment: Arc<Segment>,
    dropped: RangeSet,
}

impl Batch for WithDrops {
    fn bytes(&self) -> usize {
        let bounds = self.dropped.ranges().map(|range| range.begin.len() + range.end.len());
        self.segment.bytes() + bounds.sum::<usize>()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        let dropped = self.dropped.ranges().map(|it| &it.begin[..]..&it.end[..]);
        Box::new(union(self.segment.clears(), dropped))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        Box::new(self.segment.rows().filter(|(key, _)| self.dropped.get(key).is_none()))
    }

    fn touches(&self, range: Range<&[u8]>) -> bool {
        !self.dropped.overlapping(range.start, range.end).is_empty() || self.segment.touches(range)
    }
}
