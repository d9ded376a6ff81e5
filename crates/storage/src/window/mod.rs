//! The version window: recent writes in memory, laid over the engine's single version.
//!
//! The window is a stack of [`Segment`]s. Writes go to the top one, which is frozen every few
//! seconds. When nobody may read below a frozen segment's last version any more, the engine's own
//! thread writes out its net effect, and it is dropped whole. So all but the last of the writes to
//! a key in those seconds reach neither the cache nor the disk.
//!
//! A read at version V asks the segments from the top down, then the engine. That is right if V is
//! no older than any segment that the engine has been given. Since a segment stays in the stack
//! until the engine has it, a read need not know whether a write is under way.
//!
//! Queues leave long runs of dead keys, here and in the engine, which every read of the front would
//! walk. So a scan that wasted its time leaves a **gap**: a range known to have been empty
//! from some version until now. Gaps are only hints, and can be forgotten at any time.

mod bloom;
mod covered;
mod node;
mod ranges;
mod scan;
mod segment;
#[cfg(test)]
mod tests;
mod tree;
mod writes;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::Direction;
use ledgerline_protocol::Version;

use self::bloom::KeyHash;
pub use self::covered::Covered;
use self::ranges::HidingRanges;
pub use self::scan::{Progress, Scan};
pub use self::segment::Segment;
use super::key::{Key, successor};
use super::work::Work;

/// Reading at this version sees every write.
pub const LATEST: Version = Version(u64::MAX);

/// Walking over this many dead entries in a row is worth a gap.
const GAP_WASTE_MIN: usize = if cfg!(test) { 2 } else { 48 };
const GAP_LEARNING_WORK_MAX: usize = if cfg!(test) { 8 } else { 16 << 10 };
const GAPS_MAX: usize = 256;
const CACHE_LINE_BYTES: usize = 64;
/// A window seldom has more segments.
const FILTERS_PREFETCHED: usize = 4;

#[derive(Default)]
pub struct Window {
    top: Segment,
    /// Oldest first.
    frozen: VecDeque<Arc<Segment>>,
    gaps: HidingRanges,
    retired: u64,
}

impl Window {
    pub fn top_bytes(&self) -> usize {
        self.top.bytes()
    }

    pub fn bytes(&self) -> usize {
        self.segments().map(Segment::bytes).sum()
    }

    /// How many segments have left the window. What was read from the engine can be combined with
    /// the window only if this did not change in between.
    pub fn retired(&self) -> u64 {
        self.retired
    }

    /// The key's value or absence at `version`, or `None` if that is for the engine to say.
    pub fn get(&self, key: &[u8], version: Version) -> Option<Option<&[u8]>> {
        let hash = KeyHash::of(key);
        self.segments().take(FILTERS_PREFETCHED).for_each(|segment| segment.bloom.prefetch(hash));
        self.segments().find_map(|segment| segment.get_hashed(key, hash, version))
    }

    /// The bound from which a non-empty `range` has no writes here, if it has any.
    pub fn written_until(&self, range: Range<&[u8]>) -> Option<Key> {
        let until = |segment: &Segment| {
            if segment.tombstones().touches(range.clone()) {
                return Some(range.end.into());
            }
            let (last, _) = segment.keys(range.clone(), Direction::Reverse).next()?;
            Some(successor(last))
        };
        self.segments().filter_map(until).max()
    }

    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        if value.is_some() {
            self.gaps.cut_at(key);
        }
        self.top.put(key, value, version);
    }

    /// See [`Segment::extend`].
    pub fn extend(&mut self, key: &[u8], suffix: &[u8], version: Version) -> Option<usize> {
        self.top.extend(key, suffix, version)
    }

    /// See [`Segment::delete_keys`].
    pub fn delete_keys(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.top.delete_keys(range, version, work)
    }

    /// See [`Segment::hide_older`].
    pub fn hide_older(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.top.hide_older(range, version, work)
    }

    /// Closes the top segment and starts another.
    pub fn freeze(&mut self) -> Arc<Segment> {
        let next = self.top.successor();
        let segment = Arc::new(std::mem::replace(&mut self.top, next));
        self.frozen.push_back(segment.clone());
        segment
    }

    /// Replaces a top segment that is empty with one whose writes are all to count as `version`'s.
    pub fn begin_top(&mut self, mut segment: Segment, version: Version) {
        assert_eq!(self.top.bytes(), 0, "the top segment has writes");
        segment.date(version);
        self.top = segment;
        self.forget_gaps();
    }

    /// Lets go of the oldest segment, which the engine now has.
    pub fn retire_oldest(&mut self) {
        assert!(self.frozen.pop_front().is_some(), "retired a segment that was not frozen");
        self.retired += 1;
    }

    /// Forgets all gaps. Call it when rows reach the engine other than through the window.
    pub fn forget_gaps(&mut self) {
        self.gaps = HidingRanges::default();
    }

    /// Newest first.
    fn segments(&self) -> impl Iterator<Item = &Segment> {
        std::iter::once(&self.top).chain(self.frozen.iter().rev().map(|segment| &**segment))
    }

    /// Learns from a range that was empty at `version`, as far as nothing has been written in it
    /// since, and as far as that is quick to tell.
    fn learn_gap(&mut self, range: Range<&[u8]>, version: Version) {
        let (mut rest, mut work) = (range.clone(), Work::up_to(GAP_LEARNING_WORK_MAX));
        while rest.start < rest.end {
            let stretch = self.gaps.first_stretch(rest.clone(), Direction::Forward, LATEST);
            let unknown = self.segments().filter(|_| stretch.hidden_by == 0);
            let written = unknown.filter_map(|it| {
                it.first_written_after(rest.start..stretch.until, version, &mut work)
            });
            rest = match written.min() {
                Some(key) => key..key,
                None => stretch.until..rest.end,
            };
        }
        let end = Key::from(rest.end);
        if range.start < &end[..] {
            self.add_gap(range.start..&end, version);
        }
    }

    fn add_gap(&mut self, range: Range<&[u8]>, version: Version) {
        let is_in_a_run = self.gaps.meets(range.clone());
        self.gaps.insert(range, version, &mut Work::unlimited());
        // A queue's gaps form a run, from old to young. Joining those of similar age keeps it
        // short, and still leaves a reader at an older version most of the way to its own front.
        let age = |since: Version| version.0.saturating_sub(since.0);
        if is_in_a_run {
            self.gaps.join(|a, b| age(a.min(b)) <= 2 * age(a.max(b)));
        }
        if self.gaps.len() > GAPS_MAX {
            self.gaps.keep_longest_runs(GAPS_MAX / 4);
        }
    }
}
