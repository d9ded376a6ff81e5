//! The writes of a run of consecutive versions, readable as of any of them.
//!
//! A range clear deletes at once the keys that the segment holds, so the only job of its *range
//! tombstone* is to hide older data. For that, only the first version at which each key was cleared
//! matters. Both halves skip what earlier clears have done, so any run of writes and clears costs
//! about as much as it is long.

use std::ops::Range;

use ledgerline_engine::{Batch, Change, Direction, KEY_END};
use ledgerline_protocol::Version;

use super::bloom::{Bloom, KeyHash};
use super::covered::Covered;
use super::ranges::HidingRanges;
use super::tree::{Keys, Tree};
use super::writes::{WriteId, Writes};
use crate::work::Work;

const RANGES_FREED_IN_A_STEP: usize = 1024;
/// Passing this many of a key's writes is one unit of work.
const WRITES_IN_A_UNIT: usize = 4;

#[derive(Default)]
pub struct Segment {
    /// Each key's latest write.
    keys: Tree,
    writes: Writes,
    pub(super) bloom: Bloom,
    tombstones: HidingRanges,
    /// Where tombstones lie side by side, as far as that was costly to find out.
    cleared: Covered,
}

impl Segment {
    /// A segment is frozen at this size at the latest, which leaves its writes' ids room for any entry.
    pub const BYTES_MAX: usize = 2 << 30;

    /// An empty segment to follow this one.
    pub fn successor(&self) -> Self {
        Self { bloom: self.bloom.successor(), ..Self::default() }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        let ranges = self.tombstones.bytes() + self.cleared.bytes();
        self.keys.bytes() + self.writes.bytes() + self.bloom.bytes() + ranges
    }

    pub fn tombstones(&self) -> &HidingRanges {
        &self.tombstones
    }

    /// Sets or deletes a key. Versions must not go down.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        self.keys.update(key, &mut self.writes, |writes, latest| {
            if latest.is_none() {
                self.bloom.insert(KeyHash::of(key));
            }
            writes.push(latest, key, value, version)
        });
    }

    /// Gives every write this version. All were made at [`LATEST`](super::LATEST), and none is a range clear.
    pub fn date(&mut self, version: Version) {
        assert!(self.tombstones.is_empty(), "a range clear cannot be dated");
        self.writes.date(version);
    }

    /// Adds to the end of a value that `version` itself wrote, if there is room where it lies.
    /// Returns the new length.
    pub fn extend(&mut self, key: &[u8], suffix: &[u8], version: Version) -> Option<usize> {
        self.writes.extend(self.keys.get(key, &self.writes)?, suffix, version)
    }

    /// Clears a non-empty range, however long that takes.
    pub fn clear(&mut self, range: Range<&[u8]>, version: Version) {
        self.delete_keys(range.clone(), version, &mut Work::unlimited());
        self.hide_older(range, version, &mut Work::unlimited());
    }

    /// One half of a clear. Says whether it is done, and if not, the same call goes on with it.
    pub fn delete_keys(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.keys.sweep(range, &mut self.writes, work, |writes, id| writes.delete(id, version))
    }

    /// Likewise, the other half.
    pub fn hide_older(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.cleared.cover(range, work, |part, work| self.tombstones.insert(part, version, work))
    }

    /// The key's value or absence at `version`, or `None` if that is for older data to say.
    pub fn get(&self, key: &[u8], version: Version) -> Option<Option<&[u8]>> {
        self.get_hashed(key, KeyHash::of(key), version)
    }

    #[inline]
    pub(super) fn get_hashed(
        &self,
        key: &[u8],
        hash: KeyHash,
        version: Version,
    ) -> Option<Option<&[u8]>> {
        let latest =
            self.bloom.may_contain(hash).then(|| self.keys.get(key, &self.writes)).flatten();
        let written = latest.and_then(|id| self.value_at(id, version, &mut Work::unlimited()));
        written.or_else(|| self.tombstones.hides(key, version).then_some(None))
    }

    pub fn keys<'a>(&'a self, range: Range<&'a [u8]>, direction: Direction) -> Keys<'a> {
        self.keys.keys(range, direction, &self.writes)
    }

    /// What the last write at or before `version` left, of those that `latest` leads back to.
    pub fn value_at(
        &self,
        latest: WriteId,
        version: Version,
        work: &mut Work,
    ) -> Option<Option<&[u8]>> {
        let mut passed = 0;
        let write = self
            .writes
            .history(latest)
            .inspect(|_| passed += 1)
            .find(|id| self.writes.version(*id) <= version);
        work.spend(passed / WRITES_IN_A_UNIT);
        write.map(|write| self.writes.value(write))
    }

    /// The first key of `range` that may have been written after `version`.
    pub fn first_written_after<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        version: Version,
        work: &mut Work,
    ) -> Option<&'a [u8]> {
        if self.writes.newest_version() <= version {
            return None;
        }
        let found = self.keys(range, Direction::Forward).find(|&(key, latest)| {
            work.spend_on(key.len());
            work.is_spent() || self.writes.version(latest) > version
        });
        found.map(|(key, _)| key)
    }

    /// Frees the segment in steps of about a tenth of a millisecond.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        let ranges = self.tombstones.dismantle().chain(self.cleared.dismantle());
        let steps = self.keys.dismantle().chain(ranges.step_by(RANGES_FREED_IN_A_STEP));
        steps.chain(self.writes.dismantle())
    }
}

/// The segment's net effect: of all the writes to a key, only the last reaches the engine.
impl Batch for Segment {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        let mut ranges = self.tombstones.ranges().peekable();
        Box::new(std::iter::from_fn(move || {
            let mut joined = ranges.next()?;
            while let Some(next) = ranges.next_if(|next| next.start == joined.end) {
                joined.end = next.end;
            }
            Some(joined)
        }))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let mut clears = self.tombstones.ranges().peekable();
        let rows = self
            .keys(&[]..KEY_END, Direction::Forward)
            .map(|(key, latest)| (key, self.writes.value(latest)));
        Box::new(rows.filter(move |&(key, value)| {
            while clears.next_if(|clear| clear.end <= key).is_some() {}
            value.is_some() || clears.peek().is_none_or(|clear| key < clear.start)
        }))
    }

    fn touches(&self, range: Range<&[u8]>) -> bool {
        self.tombstones.touches(range.clone())
            || self.keys(range, Direction::Forward).next().is_some()
    }
}
