//! Range clears that go to the engine before the rows that wait ahead of them.
//!
//! Space is free only some time after a clear has been written. So a write that has no room for its
//! rows is made in two. The first has only some cleared ranges, and leaves each exactly as the whole
//! write will: its rows, its sample of sizes, and its part of the manifest. The position stays, so each
//! is a snapshot that is ahead of the stream, like a copied chunk. After a crash it refuses older reads,
//! and skips the mutations that it has had.
//!
//! The second is the whole write, which clears those ranges again. No part of it may be written by itself
//! in between, or older rows would land in a newer snapshot.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{Batch, Change};
use ledgerline_protocol::{Key, KeyRange};
use ledgerline_runtime::yield_now;

use super::Manifest;
use crate::storage::range_map::RangeSet;
use crate::storage::size_sample;

/// The manifest lists each. The others wait until another segment is due.
const RANGES_MAX: usize = 64;
const CLEARS_IN_A_STEP: usize = 64;
const ROWS_IN_A_STEP: usize = 1024;
/// A range that has been given more since its clear is *refilled*.
const ROW_BYTES_MAX: usize = 16 << 10;

/// Some clears of `whole` that are not `done`. One that took no row from the sample frees too little.
/// Refilled ranges come last, since their rows may be the very ones that have no room.
pub async fn choose(whole: &dyn Batch, done: &RangeSet) -> RangeSet {
    let (mut chosen, mut refilled) = (RangeSet::default(), RangeSet::default());
    let mut rows = whole.rows().enumerate().peekable();
    for (index, Range { start, end }) in whole.clears().enumerate() {
        let range = KeyRange::new(Key::copy_from_slice(start), Key::copy_from_slice(end));
        let samples = size_sample::stored_for(&range);
        if done.max_over(&range).is_none() && whole.touches(&samples.begin..&samples.end) {
            let mut bytes = 0;
            while let Some((count, (key, value))) = rows.next_if(|(_, (key, _))| *key < end) {
                bytes += value.filter(|_| start <= key).map_or(0, |it| key.len() + it.len());
                if count % ROWS_IN_A_STEP == 0 {
                    yield_now().await;
                }
            }
            if bytes <= ROW_BYTES_MAX {
                chosen.insert(range, ());
            } else if refilled.entries().len() < RANGES_MAX {
                refilled.insert(range, ());
            }
        }
        if chosen.entries().len() == RANGES_MAX {
            break;
        } else if index % CLEARS_IN_A_STEP == 0 {
            yield_now().await;
        }
    }
    if chosen.is_empty() { refilled } else { chosen }
}

/// The first of the two writes. `whole` clears all of `ranges`, and leads from `on_disk` to `last`.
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
        Box::new(self.ranges.ranges().map(|it| &it.begin[..]..&it.end[..]))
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
