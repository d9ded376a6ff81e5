//! A layer: sorted leaves in memory, with the ranges that it clears in the layers below.
//!
//! A change is prepared as an [`Edit`] while readers go on, and installing that only moves pointers.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::leaf::{self, Cursor, Decoded, Editor, Entry, Row, Tombstones};
use crate::Direction;

/// A search walks half a leaf, and a change copies a whole one.
pub const LEAF_BYTES_MAX: usize = 2048;
/// A leaf's place in the list, and its reference counts.
const LEAF_OVERHEAD_BYTES: usize = 80;
pub const CLEAR_OVERHEAD_BYTES: usize = 80;

thread_local! {
    static SCRATCH: Cell<Decoded> = Cell::default();
}

pub type KeyRange = Range<Vec<u8>>;

pub fn borrowed(range: &KeyRange) -> Range<&[u8]> {
    &range.start..&range.end
}

pub fn overlap<'a>(a: Range<&'a [u8]>, b: Range<&'a [u8]>) -> Range<&'a [u8]> {
    a.start.max(b.start)..a.end.min(b.end)
}

pub fn covers(clears: &[KeyRange], key: &[u8]) -> bool {
    clears
        .get(clears.partition_point(|it| &it.end[..] <= key))
        .is_some_and(|it| &it.start[..] <= key)
}

/// Half as many bytes are often no more than the name of an application's subspace.
type Head = [u128; 2];

#[derive(Clone)]
struct Leaf {
    /// The start of its first key, after the layer's prefix. Most steps of a search need no more.
    head: Head,
    bytes: Arc<[u8]>,
}

#[derive(Clone, Default)]
pub struct Layer {
    /// All keys that the layer is given or asked for share this many bytes.
    prefix_bytes: usize,
    leaves: Vec<Leaf>,
    /// Disjoint and in order. The layer's own rows are newer.
    clears: Vec<KeyRange>,
    bytes: usize,
}

/// Leaves to replace, in order. Once installed it holds the old ones, to be freed outside any lock.
#[derive(Default)]
pub struct Edit {
    /// The places of old leaves, and how many new ones take each.
    places: Vec<(Range<usize>, usize)>,
    leaves: Vec<Leaf>,
}

impl Edit {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }
}

impl Layer {
    pub fn new(range: Range<&[u8]>) -> Self {
        Self { prefix_bytes: leaf::shared_bytes(range.start, range.end), ..Self::default() }
    }

    /// The same rows, for another range that has them all.
    pub fn for_range(&self, range: Range<&[u8]>) -> Self {
        let mut layer = Self { clears: self.clears.clone(), bytes: self.bytes, ..Self::new(range) };
        layer.leaves = self.leaves.iter().map(|it| layer.leaf(it.bytes.clone())).collect();
        layer
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn clears(&self) -> &[KeyRange] {
        &self.clears
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = &Arc<[u8]>> {
        self.leaves.iter().map(|leaf| &leaf.bytes)
    }

    pub fn leaf_at(&self, place: usize) -> Option<&Arc<[u8]>> {
        self.leaves.get(place).map(|leaf| &leaf.bytes)
    }

    /// The leaves that may have rows of `range`.
    pub fn leaves_in(
        &self,
        range: Range<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = &[u8]> + use<'_> {
        self.leaves[self.places(range)].iter().map(|leaf| &leaf.bytes[..])
    }

    /// Adds a leaf after all others.
    pub fn push(&mut self, leaf: Arc<[u8]>) {
        self.bytes += leaf.len() + LEAF_OVERHEAD_BYTES;
        self.leaves.push(self.leaf(leaf));
    }

    pub fn get(&self, key: &[u8]) -> Option<Entry<'_>> {
        leaf::get(&self.leaves.get(self.place_of(key))?.bytes, key)
    }

    #[inline]
    pub fn scan(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: &mut impl FnMut(&[u8], Entry) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut scratch = SCRATCH.take();
        let flow = match direction {
            Direction::Forward => self.scan_forward(range, scratch.key_buffer(), visit),
            Direction::Reverse => self.leaves_in(range.clone()).rev().try_for_each(|leaf| {
                scratch
                    .rows(leaf, range.clone())
                    .rev()
                    .try_for_each(|(key, entry)| visit(key, entry))
            }),
        };
        SCRATCH.set(scratch);
        flow
    }

    #[inline]
    fn scan_forward(
        &self,
        Range { mut start, end }: Range<&[u8]>,
        key: &mut Vec<u8>,
        visit: &mut impl FnMut(&[u8], Entry) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let end_head = self.head(end);
        for place in self.place_of(start)..self.leaves.len() {
            let is_inside = self.leaves.get(place + 1).is_some_and(|next| next.head < end_head);
            let mut cursor =
                Cursor::new(&self.leaves[place].bytes, std::mem::take(&mut start), key);
            while let Some((key, entry)) = cursor.row() {
                if !is_inside && key >= end {
                    return ControlFlow::Continue(());
                }
                visit(key, entry)?;
                cursor.advance();
            }
        }
        ControlFlow::Continue(())
    }

    /// Prepares to put in `rows`, which are in key order.
    pub fn merging(
        &self,
        mut rows: &[Row],
        tombstones: Tombstones,
        on_dropped: &mut impl FnMut(Entry),
    ) -> Edit {
        let (mut edit, mut editor) = (Edit::default(), Editor::default());
        while let Some((key, _)) = rows.first() {
            let place = self.place_of(key);
            let count = self.leaves.get(place + 1).map_or(rows.len(), |next| {
                rows.iter().take_while(|row| next.order(self.head(row.0), row.0).is_gt()).count()
            });
            let own = rows.split_off(..count).expect("it has counted them");
            let old = self.leaves.get(place).map_or(&[][..], |leaf| &leaf.bytes);
            let new = editor.merge(old, own, tombstones, on_dropped);
            if new != old {
                self.replace(&mut edit, place..self.leaves.len().min(place + 1), new);
            }
        }
        edit
    }

    /// Prepares to take out the layer's own rows of `range`, except for the keys of `spared`.
    pub fn clearing(
        &self,
        range: Range<&[u8]>,
        spared: &[Row],
        on_dropped: &mut impl FnMut(Entry),
    ) -> Edit {
        let (mut edit, mut editor, mut scratch) =
            (Edit::default(), Editor::default(), SCRATCH.take());
        let places = self.places(range.clone());
        for place in places.clone() {
            let old = &self.leaves[place].bytes;
            if spared.is_empty() && place != places.start && place + 1 != places.end {
                leaf::entries(old).for_each(&mut *on_dropped);
                self.replace(&mut edit, place..place + 1, &[]);
                continue;
            }
            let keys = scratch.rows(old, range.clone()).map(|row| row.0);
            let keys = keys.filter(|key| spared.binary_search_by_key(key, |row| row.0).is_err());
            let rows = Vec::from_iter(keys.map(|key| (key, Entry::Deleted)));
            if !rows.is_empty() {
                let new = editor.merge(old, &rows, Tombstones::Drop, on_dropped);
                self.replace(&mut edit, place..place + 1, new);
            }
        }
        SCRATCH.set(scratch);
        edit
    }

    pub fn install(&mut self, edit: &mut Edit) {
        let size = |leaves: &[Leaf]| -> usize {
            leaves.iter().map(|leaf| leaf.bytes.len() + LEAF_OVERHEAD_BYTES).sum()
        };
        let mut old = Vec::with_capacity(edit.places.len());
        self.bytes += size(&edit.leaves);
        for (places, count) in edit.places.drain(..).rev() {
            old.extend(self.leaves.splice(places, edit.leaves.drain(edit.leaves.len() - count..)));
        }
        self.bytes -= size(&old);
        edit.leaves = old;
    }

    /// Hides `range` in the layers below.
    pub fn add_clear(&mut self, range: Range<&[u8]>) {
        let size = |it: &KeyRange| it.start.len() + it.end.len() + CLEAR_OVERHEAD_BYTES;
        let first = self.clears.partition_point(|it| &it.end[..] < range.start);
        let end = self.clears.partition_point(|it| &it.start[..] <= range.end);
        let touched = self.clears[first..end].iter().map(borrowed);
        let joined = touched.fold(range, |a, b| a.start.min(b.start)..a.end.max(b.end));
        let joined = joined.start.to_vec()..joined.end.to_vec();
        self.bytes += size(&joined);
        self.bytes -= self.clears.splice(first..end, [joined]).map(|it| size(&it)).sum::<usize>();
    }

    fn replace(&self, edit: &mut Edit, places: Range<usize>, new: &[u8]) {
        let before = edit.leaves.len();
        leaf::split(new, LEAF_BYTES_MAX, |part| edit.leaves.push(self.leaf(part.into())));
        let added = edit.leaves.len() - before;
        match edit.places.last_mut() {
            Some((last, count)) if last.end == places.start => {
                (last.end, *count) = (places.end, *count + added);
            }
            _ => edit.places.push((places, added)),
        }
    }

    fn leaf(&self, bytes: Arc<[u8]>) -> Leaf {
        Leaf { head: self.head(leaf::first_key(&bytes)), bytes }
    }

    #[inline]
    fn head(&self, key: &[u8]) -> Head {
        let rest = &key[self.prefix_bytes..];
        let halves = |bytes: [u8; size_of::<Head>()]| {
            [0, 1].map(|half| u128::from_be_bytes(bytes.as_chunks().0[half]))
        };
        halves(rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; _];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        }))
    }

    /// The place of the leaf that may have `key`.
    #[inline]
    pub fn place_of(&self, key: &[u8]) -> usize {
        let head = self.head(key);
        self.leaves.partition_point(|leaf| leaf.order(head, key).is_le()).saturating_sub(1)
    }

    fn places(&self, range: Range<&[u8]>) -> Range<usize> {
        let head = self.head(range.end);
        let end = self.leaves.partition_point(|leaf| leaf.order(head, range.end).is_lt());
        self.place_of(range.start).min(end)..end
    }
}

impl Leaf {
    /// How its first key compares with `key`, whose head is given.
    #[inline]
    fn order(&self, head: Head, key: &[u8]) -> std::cmp::Ordering {
        self.head.cmp(&head).then_with(|| leaf::first_key(&self.bytes).cmp(key))
    }
}
