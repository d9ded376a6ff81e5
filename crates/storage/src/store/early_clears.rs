//! Clears that go to the engine before the rows that wait ahead of them.
//!
//! Space is free only some time after a clear has been written. So a write that has no room for its
//! rows is made in two. The first has only some ranges with clears in them, and leaves each exactly as the whole
//! write will: its rows, its sample of sizes, and its part of the manifest. The position stays, so each
//! is a snapshot that is ahead of the stream, like a copied chunk. After a crash it refuses older reads,
//! and skips the mutations that it has had.
//!
//! The second is the whole write, which changes those ranges again. No part of it may be written by itself
//! in between, or older rows would land in a newer snapshot.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{Batch, Change};
use ledgerline_protocol::{Key, KeyRange};
use ledgerline_runtime::yield_now;

use super::Manifest;
use crate::range_map::RangeSet;
use crate::size_sample;
use crate::work::Work;

/// The manifest lists each. The others wait until another segment is due.
const RANGES_MAX: usize = 64;
const ROWS_IN_A_STEP: usize = 1024;
/// A range that is given more is *refilled*.
const ROW_BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub struct Choice {
    pub ranges: RangeSet,
    /// The clears that they were chosen for.
    pub clears: Vec<KeyRange>,
}

/// Neighbouring clears, of ranges or of single keys, with all that lies between them.
struct Span {
    clears: Vec<KeyRange>,
    set_bytes: usize,
    /// How many rows they take from the sample, which tells how much they free.
    samples: usize,
}

/// The spans of `whole` that free most by clears that are not `done`. Refilled ones come last, since
/// their rows may be the very ones that have no room.
pub async fn choose(whole: &dyn Batch, done: &RangeSet) -> Choice {
    let mut spans = spans(whole, done).await;
    if spans.iter().any(|span| span.set_bytes <= ROW_BYTES_MAX) {
        spans.retain(|span| span.set_bytes <= ROW_BYTES_MAX);
    }
    spans.sort_by_key(|span| Reverse(span.samples));
    spans.truncate(RANGES_MAX);
    let range = |Span { clears, .. }: &Span| {
        KeyRange::new(clears[0].begin.clone(), clears[clears.len() - 1].end.clone())
    };
    let ranges = spans.iter().map(range).collect();
    Choice { ranges, clears: spans.into_iter().flat_map(|span| span.clears).collect() }
}

/// A clear that took no row from the sample frees too little to count.
async fn spans(whole: &dyn Batch, done: &RangeSet) -> Vec<Span> {
    let (mut work, sample) = (Work::up_to(ROWS_IN_A_STEP), size_sample::stored_for(&KeyRange::ALL));
    let mut pace = async || {
        work.spend(1);
        if work.renew_if_spent() {
            yield_now().await;
        }
    };
    let mut sampled = Vec::new();
    for (key, _) in whole.rows() {
        sampled.extend(sample.contains(key).then(|| size_sample::key_stored_at(key)));
        pace().await;
    }
    let (mut rows, mut clears) = (whole.rows().peekable(), whole.clears().peekable());
    let (mut spans, mut sampled, mut gap_bytes) = (Vec::<Span>::new(), &sampled[..], 0);
    while let [first, ..] = *sampled {
        while clears.next_if(|clear| clear.end <= first).is_some() {
            pace().await;
        }
        let around = clears.next_if(|clear| clear.start <= first);
        let (mut is_cleared, mut set_bytes) = (around.is_some(), 0);
        let clear = around.map_or_else(
            || KeyRange::single(first),
            |it| KeyRange::new(Key::copy_from_slice(it.start), Key::copy_from_slice(it.end)),
        );
        while let Some((key, value)) = rows.next_if(|(key, _)| **key < *clear.end) {
            let bytes = value.map_or(0, |value| key.len() + value.len());
            *(if clear.contains(key) { &mut set_bytes } else { &mut gap_bytes }) += bytes;
            is_cleared |= key == first && value.is_none();
            pace().await;
        }
        let samples = sampled.partition_point(|key| clear.contains(key));
        sampled = &sampled[samples..];
        pace().await;
        if !is_cleared || done.max_over(&clear).is_some() {
            gap_bytes += set_bytes;
            continue;
        }
        let added_bytes = std::mem::take(&mut gap_bytes) + set_bytes;
        match spans.last_mut().filter(|span| span.set_bytes + added_bytes <= ROW_BYTES_MAX) {
            Some(span) => {
                span.clears.push(clear);
                span.set_bytes += added_bytes;
                span.samples += samples;
            }
            None => spans.push(Span { clears: vec![clear], set_bytes, samples }),
        }
    }
    spans
}

/// The first of the two writes. `whole` leads from `on_disk` to `last`.
pub fn write(
    whole: Arc<dyn Batch>,
    ranges: &RangeSet,
    (mut on_disk, last): (Manifest, &Manifest),
) -> (Arc<dyn Batch>, Manifest) {
    assert!(on_disk.position <= last.position, "a snapshot would be behind the stream");
    assert!(on_disk.deferred.is_empty(), "a deferred key would miss its clear");
    for range in ranges.ranges() {
        on_disk.held.remove(range);
        for (held, snapshot) in last.held.overlapping(&range.begin, &range.end) {
            let part = held.intersection(range).expect("they overlap");
            on_disk.held.insert(part, last.position.version.max(*snapshot));
        }
    }
    let samples = ranges.ranges().map(size_sample::stored_for).collect();
    (Arc::new(Within { whole, ranges: ranges.clone(), samples }), on_disk)
}

struct Within {
    whole: Arc<dyn Batch>,
    ranges: RangeSet,
    samples: RangeSet,
}

impl Batch for Within {
    fn bytes(&self) -> usize {
        self.whole.bytes()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        Box::new(self.whole.clears().flat_map(|Range { start, end }| {
            let parts = self.ranges.overlapping(start, end).iter();
            parts.map(move |(part, ())| start.max(&part.begin[..])..end.min(&part.end[..]))
        }))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let is_within = |key| self.ranges.get(key).or(self.samples.get(key)).is_some();
        Box::new(self.whole.rows().filter(move |(key, _)| is_within(key)))
    }

    fn touches(&self, range: Range<&[u8]>) -> bool {
        let overlaps = |it: &RangeSet| !it.overlapping(range.start, range.end).is_empty();
        overlaps(&self.ranges) || overlaps(&self.samples)
    }
}
