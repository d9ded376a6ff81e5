//! The writes of a run of consecutive versions, readable as of any of them.
//!
//! Each key is indexed twice. Gets and overwrites, which are most of the work, go through a hash
//! table. Only scans, range clears and a key's first write walk the tree.
//!
//! A range clear is applied at once to the keys that the segment holds, so its only lasting job is
//! to hide older data. For that, only the first version at which each key was cleared matters.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use ledgerline_engine::{Batch, Change};
use ledgerline_protocol::{Version, codec};

use super::Key;
use super::voids::Voids;

/// What a key costs in the two indexes, beyond a second copy of it if it is long.
const KEY_OVERHEAD_BYTES: usize = 112;
const VOID_OVERHEAD_BYTES: usize = 192;

/// Keys and values are packed into pages, which double in size from the first bound to the second.
const PAGE_BYTES: Range<usize> = 1 << 10..1 << 19;
/// Writes are kept in blocks of this many, so that growing never copies them all.
const BLOCK_WRITES: usize = 1 << 12;

#[derive(Default)]
pub struct Segment {
    tree: BTreeMap<Key, WriteId>,
    /// With each key's hash, so that growing the table need not visit the keys.
    table: HashTable<(WriteId, u32)>,
    writes: Writes,
    cleared: Voids,
    index_bytes: usize,
}

/// The place of a key's latest write never changes, so the indexes need no update.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WriteId(u32);

#[derive(Default)]
struct Writes {
    blocks: Vec<Vec<Write>>,
    pages: Vec<Vec<u8>>,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct Write {
    version: Version,
    key: Span,
    value: Option<Span>,
    /// The same key's write at an earlier version.
    previous: Option<WriteId>,
}

#[derive(Clone, Copy)]
struct Span {
    page: u32,
    start: u32,
    end: u32,
}

pub type Keys<'a> = std::collections::btree_map::Range<'a, Key, WriteId>;

impl Segment {
    /// An empty segment that expects about as many keys as this one has.
    pub fn successor(&self) -> Self {
        Self { table: HashTable::with_capacity(self.table.len()), ..Self::default() }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.index_bytes + self.writes.bytes
    }

    pub fn cleared(&self) -> &Voids {
        &self.cleared
    }

    /// Sets or deletes a key. Versions must not go down.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        let hash = codec::checksum(key) as u32;
        let is_it = |&(id, other): &_| hash == other && self.writes.key(id) == key;
        match self.table.entry(widen(hash), is_it, |&(_, hash)| widen(hash)) {
            Entry::Occupied(found) => self.writes.overwrite(found.get().0, value, version),
            Entry::Vacant(slot) => {
                let (id, key) =
                    (self.writes.first_write(key, value, version), Key::from_slice(key));
                self.index_bytes += KEY_OVERHEAD_BYTES + if key.spilled() { key.len() } else { 0 };
                slot.insert((id, hash));
                self.tree.insert(key, id);
            }
        }
    }

    /// Clears a non-empty range. Returns how much that was already cleared it had to walk over.
    pub fn clear(&mut self, range: Range<&[u8]>, version: Version) -> usize {
        self.index_bytes += range.start.len() + range.end.len() + VOID_OVERHEAD_BYTES;
        let mut wasted = self.cleared.insert(range.clone(), version);
        for (_, &id) in self.tree.range::<[u8], _>((Included(range.start), Excluded(range.end))) {
            match self.writes.get(id).value {
                Some(_) => self.writes.overwrite(id, None, version),
                None => wasted += 1,
            }
        }
        wasted
    }

    /// The key's value or absence at `version`, or `None` if that is for older data to say.
    pub fn get(&self, key: &[u8], version: Version) -> Option<Option<&[u8]>> {
        let hash = codec::checksum(key) as u32;
        let found = self
            .table
            .find(widen(hash), |&(id, other)| hash == other && self.writes.key(id) == key);
        let written = found.and_then(|&(id, _)| self.value_at(id, version));
        written.or_else(|| self.cleared.hides(key, version).then_some(None))
    }

    pub fn keys(&self, range: Range<&[u8]>) -> Keys<'_> {
        self.tree.range::<[u8], _>((Included(range.start), Excluded(range.end)))
    }

    /// What the last write at or before `version` left, of those that `latest` leads back to.
    pub fn value_at(&self, latest: WriteId, version: Version) -> Option<Option<&[u8]>> {
        self.writes
            .history(latest)
            .find(|write| write.version <= version)
            .map(|write| self.writes.value(write))
    }

    /// The keys of `range` that were given a value at some version after `version`.
    pub fn keys_set_after(
        &self,
        range: Range<&[u8]>,
        version: Version,
    ) -> impl Iterator<Item = &[u8]> {
        let is_set = move |latest| {
            self.writes
                .history(latest)
                .take_while(|write| write.version > version)
                .any(|write| write.value.is_some())
        };
        self.keys(range).filter(move |(_, latest)| is_set(**latest)).map(|(key, _)| &key[..])
    }

    /// Takes the segment apart one key at a time, for a caller that cannot pause to drop it whole.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.tree.into_iter().map(drop)
    }
}

/// The table looks at both ends of a 64-bit hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// The segment's net effect: of all the writes to a key, only the last reaches the engine.
impl Batch for Segment {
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
        let rows =
            self.tree.iter().map(|(key, id)| (&key[..], self.writes.value(self.writes.get(*id))));
        Box::new(rows.filter(move |&(key, value)| {
            while clears.next_if(|clear| clear.end <= key).is_some() {}
            value.is_some() || clears.peek().is_none_or(|clear| key < clear.start)
        }))
    }
}

impl Writes {
    fn get(&self, WriteId(id): WriteId) -> &Write {
        &self.blocks[id as usize / BLOCK_WRITES][id as usize % BLOCK_WRITES]
    }

    fn history(&self, latest: WriteId) -> impl Iterator<Item = &Write> {
        std::iter::successors(Some(self.get(latest)), |write| write.previous.map(|id| self.get(id)))
    }

    fn key(&self, id: WriteId) -> &[u8] {
        self.load(self.get(id).key)
    }

    fn value(&self, write: &Write) -> Option<&[u8]> {
        write.value.map(|span| self.load(span))
    }

    fn first_write(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) -> WriteId {
        let (key, value) = (self.store(key), value.map(|value| self.store(value)));
        self.push(Write { version, key, value, previous: None })
    }

    fn overwrite(&mut self, id: WriteId, value: Option<&[u8]>, version: Version) {
        let old = *self.get(id);
        // Nobody can read between two writes of one version, so a hot key's history stays short.
        let previous = if old.version == version { old.previous } else { Some(self.push(old)) };
        let new =
            Write { version, key: old.key, value: value.map(|value| self.store(value)), previous };
        self.blocks[id.0 as usize / BLOCK_WRITES][id.0 as usize % BLOCK_WRITES] = new;
    }

    fn push(&mut self, write: Write) -> WriteId {
        if self.blocks.last().is_none_or(|block| block.len() == BLOCK_WRITES) {
            self.blocks.push(Vec::with_capacity(if self.blocks.is_empty() {
                0
            } else {
                BLOCK_WRITES
            }));
        }
        let block = self.blocks.len() - 1;
        self.blocks[block].push(write);
        self.bytes += size_of::<Write>();
        WriteId((block * BLOCK_WRITES + self.blocks[block].len() - 1) as u32)
    }

    fn load(&self, span: Span) -> &[u8] {
        &self.pages[span.page as usize][span.start as usize..span.end as usize]
    }

    fn store(&mut self, bytes: &[u8]) -> Span {
        if self.pages.last().is_none_or(|page| page.capacity() - page.len() < bytes.len()) {
            let doubled = self.pages.last().map_or(PAGE_BYTES.start, |page| 2 * page.capacity());
            self.pages.push(Vec::with_capacity(doubled.min(PAGE_BYTES.end).max(bytes.len())));
        }
        let page = self.pages.len() - 1;
        let start = self.pages[page].len();
        self.pages[page].extend_from_slice(bytes);
        self.bytes += bytes.len();
        Span { page: page as u32, start: start as u32, end: (start + bytes.len()) as u32 }
    }
}
