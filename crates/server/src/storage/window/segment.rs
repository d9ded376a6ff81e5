//! The writes of a run of consecutive versions, readable as of any of them.
//!
//! A range clear deletes at once the keys that the segment holds, so the only job of its *range
//! tombstone* is to hide older data. For that, only the first version at which each key was cleared
//! matters. Both halves skip what earlier clears have done, so any run of writes and clears costs
//! about as much as it is long.

use std::ops::Range;

use ledgerline_engine::{Batch, Change, Direction, KEY_END};
use ledgerline_protocol::Version;

use super::covered::Covered;
use super::ranges::HidingRanges;
use super::tree::{Keys, Tree};
use crate::storage::work::Work;

const RANGES_FREED_IN_A_STEP: usize = 1024;
/// Passing this many of a key's writes is one unit of work.
const WRITES_IN_A_UNIT: usize = 4;

/// Values are packed into slabs, which double in size from the first bound to the second.
const SLAB_BYTES: Range<usize> = 1 << 10..1 << 19;
/// Writes are kept in blocks of this many: growing one long vector would stall the event loop.
const BLOCK_WRITES: usize = 1 << 12;

#[derive(Default)]
pub struct Segment {
    /// Each key's latest write.
    keys: Tree,
    writes: Writes,
    tombstones: HidingRanges,
    /// Where tombstones lie side by side, as far as that was costly to find out.
    cleared: Covered,
}

type WriteId = u32;

#[derive(Default)]
struct Writes {
    blocks: Vec<Vec<Write>>,
    count: usize,
    bytes: usize,
    slabs: Vec<Vec<u8>>,
    /// The newest version, and its first write. Asking a write for its version would miss the cache.
    newest: (Version, WriteId),
}

struct Write {
    version: Version,
    value: Option<Span>,
    /// The same key's write at an earlier version.
    previous: Option<WriteId>,
}

#[derive(Clone, Copy)]
struct Span {
    slab: u32,
    start: u32,
    end: u32,
    /// It has room up to the next power of two.
    is_padded: bool,
}

impl Segment {
    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.keys.bytes() + self.writes.bytes + self.tombstones.bytes() + self.cleared.bytes()
    }

    pub fn tombstones(&self) -> &HidingRanges {
        &self.tombstones
    }

    /// Sets or deletes a key. Versions must not go down.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        self.keys.update(key, |latest| self.writes.push(latest, value, version));
    }

    /// Gives every write this version. It must have no range clears.
    pub fn date(&mut self, version: Version) {
        assert!(self.tombstones.is_empty(), "a range clear cannot be dated");
        self.writes.blocks.iter_mut().flatten().for_each(|write| write.version = version);
        self.writes.newest = (version, 0);
    }

    /// Adds to the end of a value that `version` itself wrote, if there is room where it lies.
    /// Returns the new length.
    pub fn extend(&mut self, key: &[u8], suffix: &[u8], version: Version) -> Option<usize> {
        self.writes.extend(self.keys.get(key)?, suffix, version)
    }

    /// Clears a non-empty range, however long that takes.
    pub fn clear(&mut self, range: Range<&[u8]>, version: Version) {
        self.delete_keys(range.clone(), version, &mut Work::unlimited());
        self.hide_older(range, version, &mut Work::unlimited());
    }

    /// One half of a clear. Says whether it is done, and if not, the same call goes on with it.
    pub fn delete_keys(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.keys.sweep(range, work, |latest| match self.writes.get(latest).value {
            Some(_) => self.writes.push(Some(latest), None, version),
            None => latest,
        })
    }

    /// Likewise, the other half.
    pub fn hide_older(&mut self, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
        self.cleared.cover(range, work, |part, work| self.tombstones.insert(part, version, work))
    }

    /// The key's value or absence at `version`, or `None` if that is for older data to say.
    pub fn get(&self, key: &[u8], version: Version) -> Option<Option<&[u8]>> {
        let written = self
            .keys
            .get(key)
            .and_then(|latest| self.value_at(latest, version, &mut Work::unlimited()));
        written.or_else(|| self.tombstones.hides(key, version).then_some(None))
    }

    pub fn keys<'a>(&'a self, range: Range<&'a [u8]>, direction: Direction) -> Keys<'a> {
        self.keys.keys(range, direction)
    }

    /// What the last write at or before `version` left, of those that `latest` leads back to.
    pub fn value_at(
        &self,
        latest: WriteId,
        version: Version,
        work: &mut Work,
    ) -> Option<Option<&[u8]>> {
        let mut passed = 0;
        let write =
            self.writes.history(latest).inspect(|_| passed += 1).find(|it| it.version <= version);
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
        let is_after = |write| self.writes.get(write).version > version;
        if !is_after(self.writes.count.checked_sub(1)? as WriteId) {
            return None;
        }
        let found = self.keys(range, Direction::Forward).find(|&(key, latest)| {
            work.spend_on(key.len());
            work.is_spent() || is_after(latest)
        });
        found.map(|(key, _)| key)
    }

    /// Frees the segment in steps of about a tenth of a millisecond.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        let Writes { blocks, slabs, .. } = self.writes;
        let ranges = self.tombstones.dismantle().chain(self.cleared.dismantle());
        let steps = self.keys.dismantle().chain(ranges.step_by(RANGES_FREED_IN_A_STEP));
        steps.chain(blocks.into_iter().map(drop)).chain(slabs.into_iter().map(drop))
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
            .map(|(key, latest)| (key, self.writes.value(self.writes.get(latest))));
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

impl Writes {
    fn get(&self, id: WriteId) -> &Write {
        &self.blocks[id as usize / BLOCK_WRITES][id as usize % BLOCK_WRITES]
    }

    fn get_mut(&mut self, id: WriteId) -> &mut Write {
        &mut self.blocks[id as usize / BLOCK_WRITES][id as usize % BLOCK_WRITES]
    }

    fn history(&self, latest: WriteId) -> impl Iterator<Item = &Write> {
        std::iter::successors(Some(self.get(latest)), |write| write.previous.map(|id| self.get(id)))
    }

    fn value(&self, write: &Write) -> Option<&[u8]> {
        write
            .value
            .map(|span| &self.slabs[span.slab as usize][span.start as usize..span.end as usize])
    }

    fn push(
        &mut self,
        previous: Option<WriteId>,
        value: Option<&[u8]>,
        version: Version,
    ) -> WriteId {
        if version != self.newest.0 {
            assert!(version > self.newest.0, "a write's version went down");
            self.newest = (version, self.count as WriteId);
        }
        // Nobody can read between two writes of one version, so a hot key's history stays short.
        if let Some(id) = previous.filter(|id| *id >= self.newest.1) {
            let value = value.map(|value| self.store_over(self.get(id).value, value));
            self.get_mut(id).value = value;
            return id;
        }
        let value = value.map(|value| self.store(value, value.len()));
        if self.count.is_multiple_of(BLOCK_WRITES) {
            self.blocks.push(Vec::with_capacity(self.count.min(BLOCK_WRITES)));
        }
        self.blocks[self.count / BLOCK_WRITES].push(Write { version, value, previous });
        self.count += 1;
        self.bytes += size_of::<Write>();
        self.count as WriteId - 1
    }

    fn extend(&mut self, id: WriteId, suffix: &[u8], version: Version) -> Option<usize> {
        let old = self.get(id).value.filter(|_| self.get(id).version == version)?;
        let bytes = (old.end - old.start) as usize + suffix.len();
        if bytes > old.room() {
            return None;
        }
        self.slabs[old.slab as usize][old.end as usize..][..suffix.len()].copy_from_slice(suffix);
        self.get_mut(id).value = Some(Span { end: old.start + bytes as u32, ..old });
        Some(bytes)
    }

    /// Reuses the room of a value that nobody can read any more. Otherwise one transaction of tiny
    /// appends to a large value would leave a whole copy of it for each.
    fn store_over(&mut self, old: Option<Span>, value: &[u8]) -> Span {
        let Some(old) = old.filter(|old| value.len() <= old.room()) else {
            return Span { is_padded: true, ..self.store(value, value.len().next_power_of_two()) };
        };
        self.slabs[old.slab as usize][old.start as usize..][..value.len()].copy_from_slice(value);
        Span { end: old.start + value.len() as u32, ..old }
    }

    fn store(&mut self, value: &[u8], room: usize) -> Span {
        if self.slabs.last().is_none_or(|slab| slab.capacity() - slab.len() < room) {
            self.bytes += self.slabs.last().map_or(0, |full| full.capacity() - full.len());
            let doubled = self.slabs.last().map_or(SLAB_BYTES.start, |slab| 2 * slab.capacity());
            self.slabs.push(Vec::with_capacity(doubled.min(SLAB_BYTES.end).max(room)));
        }
        let slab = self.slabs.len() - 1;
        let start = self.slabs[slab].len();
        self.slabs[slab].extend_from_slice(value);
        self.slabs[slab].resize(start + room, 0);
        self.bytes += room;
        Span {
            slab: slab as u32,
            start: start as u32,
            end: (start + value.len()) as u32,
            is_padded: false,
        }
    }
}

impl Span {
    fn room(self) -> usize {
        let bytes = (self.end - self.start) as usize;
        if self.is_padded { bytes.next_power_of_two() } else { bytes }
    }
}
