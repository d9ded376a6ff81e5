//! Which records the [journal](super::journal) has, and how much of its bound they take.

use std::collections::BTreeMap;

use super::journal::Sequence;

#[derive(Clone, Default)]
pub struct Extent {
    /// By their first records.
    pub segments: BTreeMap<Sequence, Segment>,
    pub last: Sequence,
}

#[derive(Clone, Copy, Default)]
pub struct Segment {
    pub file_bytes: u64,
    /// What replaying it takes in memory beyond its length. The journal's bound counts both.
    pub overhead_bytes: u64,
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.spans().map(|(_, bytes)| bytes).sum()
    }

    /// About how many of those are in the records from `first` on.
    pub fn bytes_from(&self, first: Sequence) -> u64 {
        let later = self.spans().filter(|(records, _)| records.end > first.max(records.start));
        let share = |(records, bytes): (std::ops::Range<u64>, u64)| {
            bytes * (records.end - first.max(records.start)) / (records.end - records.start)
        };
        later.map(share).sum()
    }

    /// The first record that stays if old segments are dropped until `bytes_max` are left.
    pub fn first_within(&self, bytes_max: u64) -> Sequence {
        let mut left = self.bytes();
        let kept = self.spans().find(|(_, bytes)| {
            left -= bytes;
            left + bytes <= bytes_max
        });
        kept.map_or(self.last + 1, |(records, _)| records.start)
    }

    /// The segments that have no record from `needed` on.
    pub fn segments_before(&self, needed: Sequence) -> Vec<Sequence> {
        let old = self.spans().take_while(|(records, _)| records.end <= needed);
        old.map(|(records, _)| records.start).collect()
    }

    /// Each segment's records, and its bytes.
    pub fn spans(&self) -> impl Iterator<Item = (std::ops::Range<Sequence>, u64)> {
        let ends = self.segments.keys().copied().skip(1).chain([self.last + 1]);
        let segments = self.segments.iter().zip(ends);
        segments.map(|((first, it), end)| (*first..end, it.file_bytes + it.overhead_bytes))
    }
}
