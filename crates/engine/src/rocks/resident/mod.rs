//! The resident index: ranges of the index, kept in memory as [leaves](crate::leaf).
//!
//! RocksDB is the durable copy. A leaf has every row of its range, so it answers for absent keys too.
//! Between leaves are *gaps*, where a reader thread loads a leaf or reads RocksDB itself.
//!
//! Invariant: between writes, each leaf equals RocksDB in its range. A write changes RocksDB, then counts
//! itself, and then changes the leaves in key order. A load notes that count before it reads RocksDB, and
//! is kept only if the count is still the same. So it has either seen a write, or is in place before the
//! write comes to its range. Applying a write to a leaf that has seen it changes nothing.
//!
//! Leaves are immutable, and the lock is held only to find or to swap one.

mod heads;
mod key_map;
mod load;
mod map;

use std::ops::{ControlFlow, Range};

use parking_lot::Mutex;

use self::map::{Gap, Hint, Map};
use super::index::{Edit, Entry};
use crate::leaf::{Draft, Leaf, Scratch};
use crate::values::Pointer;
use crate::{Cached, Direction, KEY_END, Result};

pub(super) use self::load::Purpose;

#[derive(Default)]
pub(super) struct Resident(Mutex<State>);

#[derive(Default)]
struct State {
    map: Map,
    capacity_bytes: usize,
    writes: u64,
    /// What searches have earned towards a [`load`].
    credit: usize,
}

/// What a thread keeps from one read to the next, to spare it searches and allocation.
#[derive(Default)]
pub(super) struct Cursor {
    hint: Hint,
    scratch: Scratch,
}

/// Is shown each row of a scan, and says whether to go on.
pub(super) trait Visit: FnMut(&[u8], Entry) -> ControlFlow<()> {}
impl<T: FnMut(&[u8], Entry) -> ControlFlow<()>> Visit for T {}

impl Resident {
    /// For an index that has no rows. It has no gap until it outgrows its memory.
    pub fn of_empty_index() -> Self {
        let (resident, mut leaves) = (Self::default(), Vec::new());
        Draft::default().finish(&[][..]..KEY_END, &mut leaves);
        leaves.into_iter().for_each(|leaf| resident.0.lock().map.insert(leaf));
        resident
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().map.bytes()
    }

    pub fn set_capacity(&self, bytes: usize) {
        self.0.lock().capacity_bytes = bytes;
        self.evict();
    }

    pub fn get_cached<T>(
        &self,
        key: &[u8],
        cursor: &mut Cursor,
        take: impl FnOnce(Option<Entry>) -> Cached<T>,
    ) -> Result<Cached<T>> {
        match self.find(key, Direction::Forward, cursor) {
            Some(leaf) => Ok(take(leaf.get(key).map(Entry::decode).transpose()?)),
            None => Ok(Cached::Cold),
        }
    }

    /// Whether `key` is known to have no row.
    pub fn lacks(&self, key: &[u8], cursor: &mut Cursor) -> bool {
        let found = self.0.lock().map.find(key, Direction::Forward, &mut cursor.hint);
        found.is_some_and(|leaf| leaf.get(key).is_none())
    }

    /// Turns cold at the first gap.
    pub fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        cursor: &mut Cursor,
        mut visit: impl Visit,
    ) -> Result<Cached<()>> {
        let mut last = None::<Leaf>;
        loop {
            let rest = beyond(range.clone(), last.as_ref().map(Leaf::range), direction);
            if rest.is_empty() {
                return Ok(Cached::Hit(()));
            }
            let Some(leaf) = self.find(front(&rest, direction), direction, cursor) else {
                return Ok(Cached::Cold);
            };
            if scan_leaf(&leaf, rest, direction, cursor, &mut visit)?.is_break() {
                return Ok(Cached::Hit(()));
            }
            last = Some(leaf);
        }
    }

    /// Follows a write that RocksDB has taken: first `clears`, then `edits`, both in key order. Tells
    /// `replaced` of the pointers that it sees edits replace. Only one thread may call it at a time.
    pub fn apply(
        &self,
        mut clears: &[Range<&[u8]>],
        mut edits: &[Edit],
        mut replaced: impl FnMut(Pointer),
    ) {
        self.0.lock().writes += 1;
        let (mut draft, mut leaves, mut encoded) = (Draft::default(), Vec::new(), Vec::new());
        // All keys before `done` are up to date.
        let (mut done, mut hint) = (Vec::new(), 0);
        loop {
            let next_clear = clears.first().map(|clear| clear.start.max(&done));
            let Some(at) = next_clear.into_iter().chain(edits.first().map(|it| it.0)).min() else {
                return;
            };
            let found = self.0.lock().map.find_or_gap(at, Direction::Forward, &mut hint);
            let end = found.as_ref().map_or_else(Gap::range, Leaf::range).end;
            let (own, later) = edits.split_at(edits.iter().take_while(|it| it.0 < end).count());
            if let Ok(leaf) = &found {
                // Clears and edits change a leaf at once, or a row that is set again would vanish meanwhile.
                draft.copy(leaf);
                for clear in clears.iter().take_while(|clear| clear.start < end) {
                    draft.clear(clear.start.max(&done)..clear.end);
                }
                for (key, entry) in own {
                    draft.change(key, entry.map(|it| it.encode(&mut encoded)), |old| {
                        if let Ok(Entry::Pointer(pointer)) = Entry::decode(old) {
                            replaced(pointer);
                        }
                    });
                }
                draft.finish(leaf.range(), &mut leaves);
                if !self.replace(hint, leaf, leaves.drain(..)) {
                    continue;
                }
            }
            edits = later;
            clears = &clears[clears.iter().take_while(|clear| clear.end <= end).count()..];
            end.clone_into(&mut done);
        }
    }

    /// Says whether `old` was still there, and had been neither evicted nor merged.
    fn replace(&self, slot: Hint, old: &Leaf, mut new: impl Iterator<Item = Leaf>) -> bool {
        let mut state = self.0.lock();
        if !state.map.replace(slot, old, new.next().expect("a draft gives a leaf at least")) {
            return false;
        }
        // A plain split shows readers no gap. A bulk load does, rather than keep them waiting.
        new.by_ref().take(4).for_each(|leaf| state.map.insert(leaf));
        let mut may_be_full = state.map.bytes() > state.capacity_bytes;
        drop(state);
        for leaf in new {
            self.0.lock().map.insert(leaf);
            may_be_full = true;
        }
        if may_be_full {
            self.evict();
        }
        true
    }

    fn evict(&self) {
        loop {
            let mut state = self.0.lock();
            if state.map.bytes() <= state.capacity_bytes {
                return;
            }
            let _freed_without_the_lock = state.map.evict();
            drop(state);
        }
    }

    /// A reader's search.
    #[inline]
    fn find(&self, at: &[u8], direction: Direction, cursor: &mut Cursor) -> Option<Leaf> {
        let mut state = self.0.lock();
        let leaf = state.map.find(at, direction, &mut cursor.hint);
        state.credit += if leaf.is_some() { load::CREDIT_FOR_A_HIT } else { 1 };
        leaf.inspect(|_| state.map.mark_used(cursor.hint))
    }
}

/// Where a scan of `range` begins.
fn front<'a>(range: &Range<&'a [u8]>, direction: Direction) -> &'a [u8] {
    match direction {
        Direction::Forward => range.start,
        Direction::Reverse => range.end,
    }
}

/// What is left of a scan of `range` once it has left `passed` behind.
fn beyond<'a>(
    range: Range<&'a [u8]>,
    passed: Option<Range<&'a [u8]>>,
    direction: Direction,
) -> Range<&'a [u8]> {
    match (passed, direction) {
        (None, _) => range,
        (Some(passed), Direction::Forward) => passed.end..range.end,
        (Some(passed), Direction::Reverse) => range.start..passed.start,
    }
}

#[inline]
fn scan_leaf(
    leaf: &Leaf,
    range: Range<&[u8]>,
    direction: Direction,
    cursor: &mut Cursor,
    visit: &mut impl Visit,
) -> Result<ControlFlow<()>> {
    let visit = |key: &[u8], stored: &[u8]| match Entry::decode(stored) {
        Ok(entry) => visit(key, entry).map_break(Ok),
        Err(error) => ControlFlow::Break(Err(error)),
    };
    match leaf.scan(range, direction, &mut cursor.scratch, visit) {
        ControlFlow::Continue(()) => Ok(ControlFlow::Continue(())),
        ControlFlow::Break(outcome) => outcome.map(ControlFlow::Break),
    }
}
