//! All the rows of one small range, packed for searching and scanning.

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Direction, Limit, Rows, Visitor};

use crate::storage::heads;
use crate::storage::window::Key;

pub const ROWS_MAX: usize = if cfg!(test) { 4 } else { 64 };
pub const BYTES_MAX: usize = 64 << 10;
/// A longer value has memory of its own, so that it is not copied when its neighbours change.
const PACKED_VALUE_BYTES_MAX: usize = if cfg!(test) { 4 } else { 256 };
/// What a page costs in its owner's map, and a large value in the allocator.
const PAGE_OVERHEAD_BYTES: usize = 96;
const VALUE_OVERHEAD_BYTES: usize = 48;
const CACHE_LINE_BYTES: usize = 64;

/// A row on its way into a page.
pub type Draft<'a> = (&'a [u8], Cow<'a, [u8]>);

pub struct Page {
    /// Its owner knows where it begins.
    pub end: Key,
    /// Whether it has been read since it was last considered for eviction.
    pub is_used: Cell<bool>,
    /// The length of the prefix that all its keys share.
    shared: u32,
    heads: Box<[u64]>,
    rows: Box<[Row]>,
    /// The keys and the small values, in key order.
    packed: Box<[u8]>,
    large: Box<[Vec<u8>]>,
    bytes: usize,
}

/// The key is followed by the value, if that is not large.
#[derive(Clone, Copy)]
struct Row {
    start: u32,
    key_bytes: u32,
    value: Place,
}

#[derive(Clone, Copy)]
enum Place {
    Packed { bytes: u16 },
    Large { index: u16 },
}

impl Page {
    /// Takes the values out of `drafts`, which are in key order.
    pub fn new(drafts: &mut [Draft], end: &[u8], is_used: bool) -> Self {
        let ends = drafts.first().zip(drafts.last());
        let shared = ends.map_or(0, |(first, last)| heads::shared(first.0, last.0));
        let is_packed = |value: &[u8]| value.len() <= PACKED_VALUE_BYTES_MAX;
        let packed_bytes =
            |(key, value): &Draft| key.len() + value.len() * is_packed(value) as usize;
        let heads = drafts.iter().map(|(key, _)| heads::head(key, shared)).collect();
        let mut packed = Vec::with_capacity(drafts.iter().map(packed_bytes).sum());
        let mut large = Vec::new();
        let pack = |(key, value): &mut Draft| {
            let start = packed.len() as u32;
            packed.extend_from_slice(key);
            let value = if is_packed(value) {
                packed.extend_from_slice(value);
                Place::Packed { bytes: value.len() as u16 }
            } else {
                large.push(std::mem::take(value).into_owned());
                Place::Large { index: large.len() as u16 - 1 }
            };
            Row { start, key_bytes: key.len() as u32, value }
        };
        let rows: Box<[Row]> = drafts.iter_mut().map(pack).collect();
        let end = Key::from_slice(end);
        let bytes = size_of::<Self>()
            + PAGE_OVERHEAD_BYTES
            + if end.spilled() { 2 * end.len() } else { 0 }
            + rows.len() * (size_of::<Row>() + size_of::<u64>())
            + packed.len()
            + large.iter().map(|value| value.len() + VALUE_OVERHEAD_BYTES).sum::<usize>();
        let (packed, large, is_used) = (packed.into(), large.into(), Cell::new(is_used));
        Self { end, is_used, shared: shared as u32, heads, rows, packed, large, bytes }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Asks for all the cache lines of the page's tables at once, which a search would wait for in
    /// turn.
    pub fn warm(&self) {
        let heads = self.heads.iter().step_by(CACHE_LINE_BYTES / size_of::<u64>()).copied();
        let rows = self.rows.iter().step_by(CACHE_LINE_BYTES / size_of::<Row>());
        let prefix = self.packed.first().copied().map(u64::from);
        let touched = heads.chain(rows.map(|row| row.start.into())).chain(prefix);
        std::hint::black_box(touched.fold(0, |all, part| all ^ part));
    }

    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        heads::search(
            &self.packed[..self.shared as usize],
            &self.heads,
            |index| self.key(index),
            key,
        )
    }

    /// The rows of `range`, in a page that has its start at `begin`.
    pub fn indexes(&self, begin: &[u8], range: Range<&[u8]>) -> Range<usize> {
        let rank = |key| self.search(key).unwrap_or_else(|index| index);
        let first = if range.start <= begin { 0 } else { rank(range.start) };
        first..if range.end >= &self.end[..] { self.len() } else { rank(range.end) }
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.rows[index].key(&self.packed)
    }

    pub fn value(&self, index: usize) -> &[u8] {
        match self.rows[index].value {
            Place::Packed { bytes } => self.rows[index].after_key(&self.packed, bytes),
            Place::Large { index } => &self.large[usize::from(index)],
        }
    }

    pub fn visit(
        &self,
        begin: &[u8],
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> ControlFlow<()> {
        let mut indexes = self.indexes(begin, range);
        let visit = |index| visit(self.key(index), self.value(index));
        match direction {
            Direction::Forward => indexes.try_for_each(visit),
            Direction::Reverse => indexes.rev().try_for_each(visit),
        }
    }

    /// Like a forward visit that pushes each row to `rows`, but in one copy if no value is large.
    pub fn copy(
        &self,
        begin: &[u8],
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> ControlFlow<()> {
        if !self.large.is_empty() {
            let push = &mut |key: &[u8], value: &[u8]| rows.push(key, value, limit);
            return self.visit(begin, range, Direction::Forward, push);
        }
        let own = self.rows.get(self.indexes(begin, range)).unwrap_or_default();
        let Some(first) = own.first() else { return ControlFlow::Continue(()) };
        let lengths = own.iter().map(|row| match row.value {
            Place::Packed { bytes } => (row.key_bytes as usize, bytes.into()),
            Place::Large { .. } => unreachable!("the page has no large value"),
        });
        rows.push_packed(&self.packed[first.start as usize..], lengths, limit)
    }

    /// The rows, for the pages that replace this one.
    pub fn drain(&mut self) -> impl Iterator<Item = Draft<'_>> {
        let (packed, large) = (&self.packed, &mut self.large);
        self.rows.iter().map(move |row| {
            let value = match row.value {
                Place::Packed { bytes } => row.after_key(packed, bytes).into(),
                Place::Large { index } => std::mem::take(&mut large[usize::from(index)]).into(),
            };
            (row.key(packed), value)
        })
    }
}

impl Row {
    fn key(self, packed: &[u8]) -> &[u8] {
        &packed[self.start as usize..][..self.key_bytes as usize]
    }

    fn after_key(self, packed: &[u8], bytes: u16) -> &[u8] {
        &packed[(self.start + self.key_bytes) as usize..][..bytes.into()]
    }
}
