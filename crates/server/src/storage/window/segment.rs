//! The writes of a run of consecutive versions, readable as of any of them.
//!
//! A range clear is applied at once to the keys that the segment holds, so its only lasting job is
//! to hide older data. For that, only the first version at which each key was cleared matters.

use std::ops::Range;

use ledgerline_engine::{Batch, Change, Direction, KEY_END};
use ledgerline_protocol::Version;

use super::tree::{Keys, Tree};
use super::voids::Voids;

const VOID_OVERHEAD_BYTES: usize = 160;

/// Values are packed into slabs, which double in size from the first bound to the second.
const SLAB_BYTES: Range<usize> = 1 << 10..1 << 19;
/// Writes are kept in blocks of this many: growing one long vector would stall the event loop.
const BLOCK_WRITES: usize = 1 << 12;

#[derive(Default)]
pub struct Segment {
    /// Each key's latest write.
    keys: Tree,
    writes: Writes,
    cleared: Voids,
    cleared_bytes: usize,
}

type WriteId = u32;

#[derive(Default)]
struct Writes {
    blocks: Vec<Vec<Write>>,
    count: usize,
    bytes: usize,
    slabs: Vec<Vec<u8>>,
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
        self.keys.bytes() + self.writes.bytes + self.cleared_bytes
    }

    pub fn cleared(&self) -> &Voids {
        &self.cleared
    }

    /// Sets or deletes a key. Versions must not go down.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        self.keys.update(key, |latest| self.writes.push(latest, value, version));
    }

    /// Gives every write this version. It must have no range clears.
    pub fn date(&mut self, version: Version) {
        assert_eq!(self.cleared_bytes, 0, "a range clear cannot be dated");
        self.writes.blocks.iter_mut().flatten().for_each(|write| write.version = version);
    }

    /// Adds to the end of a value that `version` itself wrote, if there is room where it lies.
    /// Returns the new length.
    pub fn extend(&mut self, key: &[u8], suffix: &[u8], version: Version) -> Option<usize> {
        self.writes.extend(self.keys.get(key)?, suffix, version)
    }

    /// Clears a non-empty range. Returns how much that was already cleared it had to walk over.
    pub fn clear(&mut self, range: Range<&[u8]>, version: Version) -> usize {
        self.cleared_bytes += range.start.len() + range.end.len() + VOID_OVERHEAD_BYTES;
        let mut wasted = self.cleared.insert(range.clone(), version);
        self.keys.update_all(range, |latest| {
            if self.writes.get(latest).value.is_some() {
                return self.writes.push(Some(latest), None, version);
            }
            wasted += 1;
            latest
        });
        wasted
    }

    /// The key's value or absence at `version`, or `None` if that is for older data to say.
    pub fn get(&self, key: &[u8], version: Version) -> Option<Option<&[u8]>> {
        let written = self.keys.get(key).and_then(|latest| self.value_at(latest, version));
        written.or_else(|| self.cleared.hides(key, version).then_some(None))
    }

    pub fn keys<'a>(&'a self, range: Range<&'a [u8]>, direction: Direction) -> Keys<'a> {
        self.keys.keys(range, direction)
    }

    /// What the last write at or before `version` left, of those that `latest` leads back to.
    pub fn value_at(&self, latest: WriteId, version: Version) -> Option<Option<&[u8]>> {
        self.writes
            .history(latest)
            .find(|write| write.version <= version)
            .map(|write| self.writes.value(write))
    }

    /// The keys of `range` that were given a value at some version after `version`.
    pub fn keys_set_after<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        version: Version,
    ) -> impl Iterator<Item = &'a [u8]> {
        let is_set = move |latest| {
            self.writes
                .history(latest)
                .take_while(|write| write.version > version)
                .any(|write| write.value.is_some())
        };
        let keys = self.keys(range, Direction::Forward);
        keys.filter(move |(_, latest)| is_set(*latest)).map(|(key, _)| key)
    }

    /// Frees the segment in steps of about a tenth of a millisecond.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        let Writes { blocks, slabs, .. } = self.writes;
        self.keys.dismantle().chain(blocks.into_iter().map(drop)).chain(slabs.into_iter().map(drop))
    }
}

/// The segment's net effect: of all the writes to a key, only the last reaches the engine.
impl Batch for Segment {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        let mut ranges = self.cleared.ranges().peekable();
        Box::new(std::iter::from_fn(move || {
            let mut joined = ranges.next()?;
            while let Some(next) = ranges.next_if(|next| next.start == joined.end) {
                joined.end = next.end;
            }
            Some(joined)
        }))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let mut clears = self.cleared.ranges().peekable();
        let rows = self
            .keys(&[]..KEY_END, Direction::Forward)
            .map(|(key, latest)| (key, self.writes.value(self.writes.get(latest))));
        Box::new(rows.filter(move |&(key, value)| {
            while clears.next_if(|clear| clear.end <= key).is_some() {}
            value.is_some() || clears.peek().is_none_or(|clear| key < clear.start)
        }))
    }

    fn touches(&self, range: Range<&[u8]>) -> bool {
        self.cleared.overlapping(range.clone()).next().is_some()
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
        // Nobody can read between two writes of one version, so a hot key's history stays short.
        if let Some(id) = previous.filter(|id| self.get(*id).version == version) {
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
