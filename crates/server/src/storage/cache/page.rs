//! What is known of one small range of keys, packed for searching and scanning.
//!
//! A page is a sorted run of *entries*. Each says what is known of its own key, and whether the
//! *gap* from there to the next entry is known to have no rows. So one page can hold a whole range,
//! or a few rows from all over it, at 16 bytes for each beyond its key and value.
//!
//! Invariants: the first entry is at the page's beginning, whatever it says, and the gap after a key
//! of which nothing is known is not known either.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Direction, Limit, Rows, Visitor};

use crate::storage::heads;
use crate::storage::key::{Key, successor};

pub const ENTRIES_MAX: usize = if cfg!(test) { 8 } else { 64 };
pub const KEY_BYTES_MAX: usize = u16::MAX as usize;
/// Bounds the cost of an insertion, which moves half of a page's bytes on average.
const PACKED_BYTES_MAX: usize = if cfg!(test) { 32 } else { 12 << 10 };
/// A longer value has memory of its own, so that it is not moved when its neighbours change.
const PACKED_VALUE_BYTES_MAX: usize = if cfg!(test) { 4 } else { 256 };
/// What a page costs in its owner's map, and a large value in the allocator.
const PAGE_OVERHEAD_BYTES: usize = 160;
const VALUE_OVERHEAD_BYTES: usize = 32;

/// A hit saves one disk read, whatever its size, so small entries are kept longer. What a read found
/// survives this number divided by its bytes in rounds of eviction, and one more if it is read again.
const LIFE_BYTES: usize = if cfg!(test) { 8 } else { 1024 };
const LIVES_MAX: usize = 15;

pub struct Page {
    entries: Vec<Entry>,
    /// Each entry's key and then its value, in key order.
    packed: Vec<u8>,
    /// The values that are too long to pack. An empty one is a free slot.
    large: Vec<Box<[u8]>>,
    large_bytes: usize,
    /// The length of the prefix that all keys of its range share.
    shared: usize,
    /// Some entries may say nothing new, or have values that are no longer needed.
    is_untidy: bool,
    /// Where the last entry was inserted.
    last_inserted: usize,
    end: Key,
}

#[derive(Clone)]
struct Entry {
    head: u64,
    start: u32,
    key_bytes: u16,
    state: State,
    /// How many more rounds of eviction it survives.
    lives: Cell<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unknown,
    Absent(Gap),
    /// The value follows the key.
    Packed(Gap),
    /// One byte follows the key, which is the value's place among the large ones.
    Large(Gap),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Gap {
    Unknown,
    Empty,
}

/// A key's value or absence, or `None` if that is not known.
pub type Known<'a> = Option<Option<&'a [u8]>>;

/// The lives of an answer that has just been read from the engine.
pub fn lives_for(answer_bytes: usize) -> u8 {
    (LIFE_BYTES / answer_bytes.max(1)).min(LIVES_MAX) as u8
}

impl State {
    fn gap(self) -> Gap {
        match self {
            Self::Unknown => Gap::Unknown,
            Self::Absent(gap) | Self::Packed(gap) | Self::Large(gap) => gap,
        }
    }

    fn is_row(self) -> bool {
        matches!(self, Self::Packed(_) | Self::Large(_))
    }

    /// The state of any key between this entry and the next.
    fn after(self) -> Self {
        match self.gap() {
            Gap::Unknown => Self::Unknown,
            Gap::Empty => Self::Absent(Gap::Empty),
        }
    }
}

impl Page {
    /// A page that knows nothing of a non-empty `range`.
    pub fn new(range: Range<&[u8]>) -> Self {
        let mut page = Self::without_entries(range.clone());
        page.insert(0, range.start, State::Unknown, 0);
        page
    }

    fn without_entries(range: Range<&[u8]>) -> Self {
        assert!(range.start < range.end, "a page of no keys");
        Self {
            entries: Vec::new(),
            packed: Vec::new(),
            large: Vec::new(),
            large_bytes: 0,
            shared: heads::shared(range.start, range.end),
            is_untidy: false,
            last_inserted: 0,
            end: Key::from_slice(range.end),
        }
    }

    pub fn begin(&self) -> &[u8] {
        self.key(0)
    }

    pub fn end(&self) -> &[u8] {
        &self.end
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + PAGE_OVERHEAD_BYTES
            + if self.end.spilled() { 2 * self.end.len() } else { 0 }
            + self.entries.capacity() * size_of::<Entry>()
            + self.packed.capacity()
            + self.large.capacity() * size_of::<Box<[u8]>>()
            + self.large_bytes
    }

    /// Whether it must be split before it takes more.
    pub fn is_overfull(&self) -> bool {
        self.len() > ENTRIES_MAX || self.packed.len() > PACKED_BYTES_MAX && self.len() > 3
    }

    /// Whether it should be joined with a neighbour that is small too.
    pub fn is_small(&self) -> bool {
        self.len() == 1
            || self.len() <= ENTRIES_MAX / 4 && self.packed.len() <= PACKED_BYTES_MAX / 4
    }
}

/// Reading. Whatever is read gets new lives.
impl Page {
    /// For a key in its range.
    pub fn get(&self, key: &[u8]) -> Known<'_> {
        let (index, state) = self.state_of(key);
        let value = state.is_row().then(|| self.value(index));
        (state != State::Unknown).then(|| {
            self.entries[index].lives.set(1 + lives_for(key.len() + value.map_or(0, <[u8]>::len)));
            value
        })
    }

    /// The entries of `range` that are known from its near end, which must be in this page. If the
    /// range goes on into keys of this page that are not known, also the bound where they begin.
    pub fn known(&self, range: Range<&[u8]>, direction: Direction) -> (Range<usize>, Option<Key>) {
        // The entries that describe the range. The first may lie before it.
        let (first, is_exact) =
            if range.start <= self.begin() { (0, true) } else { self.locate(range.start) };
        let end = if range.end >= self.end() { self.len() } else { self.rank(range.end) };
        let has_hole = |index: &usize| self.entries[*index].state.gap() == Gap::Unknown;
        let (used, hole) = match direction {
            Direction::Forward => match (first..end).find(has_hole) {
                None => (first..end, None),
                Some(at) if at == first && !is_exact => (at..at, Some(range.start.into())),
                Some(at) if self.entries[at].state == State::Unknown => {
                    (first..at, Some(self.key(at).into()))
                }
                Some(at) => (first..at + 1, Some(successor(self.key(at)))),
            },
            Direction::Reverse => match (first..end).rfind(has_hole) {
                None => (first..end, None),
                Some(at) if at + 1 == end => (end..end, Some(range.end.min(self.end()).into())),
                Some(at) => (at + 1..end, Some(self.key(at + 1).into())),
            },
        };
        self.renew_lives(used.clone());
        (used.start.max(first + usize::from(!is_exact)).min(used.end)..used.end, hole)
    }

    pub fn visit(
        &self,
        indexes: Range<usize>,
        direction: Direction,
        visit: Visitor,
    ) -> ControlFlow<()> {
        let mut rows = indexes.filter(|index| self.entries[*index].state.is_row());
        let visit = |index| visit(self.key(index), self.value(index));
        match direction {
            Direction::Forward => rows.try_for_each(visit),
            Direction::Reverse => rows.rev().try_for_each(visit),
        }
    }

    /// Like a forward visit that pushes each row to `rows`, but in one copy if they lie together.
    pub fn copy(
        &self,
        mut indexes: Range<usize>,
        rows: &mut Rows,
        limit: Limit,
    ) -> ControlFlow<()> {
        let state = |index: usize| self.entries[index].state;
        indexes.start += indexes.clone().take_while(|index| !state(*index).is_row()).count();
        if indexes.is_empty() || !indexes.clone().all(|it| matches!(state(it), State::Packed(_))) {
            let push = &mut |key: &[u8], value: &[u8]| rows.push(key, value, limit);
            return self.visit(indexes, Direction::Forward, push);
        }
        let packed = &self.packed[self.start(indexes.start)..];
        let lengths = self.entries[indexes.clone()].iter().zip(indexes).map(|(entry, index)| {
            let key_bytes = usize::from(entry.key_bytes);
            (key_bytes, self.start(index + 1) - entry.start as usize - key_bytes)
        });
        rows.push_packed(packed, lengths, limit)
    }

    fn renew_lives(&self, indexes: Range<usize>) {
        let lives = 1 + lives_for(self.start(indexes.end) - self.start(indexes.start));
        for entry in &self.entries[indexes] {
            if entry.lives.get() < lives {
                entry.lives.set(if matches!(entry.state, State::Large(_)) { 1 } else { lives });
            }
        }
    }

    /// The last entry at or before `key`, and whether it is at it.
    fn locate(&self, key: &[u8]) -> (usize, bool) {
        let wanted = heads::head(key, self.shared);
        // Counting has no branch to wait for, so all the cache lines are fetched at once.
        let low = self.entries.iter().filter(|entry| entry.head < wanted).count();
        let ties = self.entries[low..].iter().take_while(|entry| entry.head == wanted).count();
        match heads::settle_ties(low..low + ties, self.shared, |index| self.key(index), key) {
            Ok(index) => (index, true),
            Err(index) => (index - 1, false),
        }
    }

    /// How many entries are below `key`.
    fn rank(&self, key: &[u8]) -> usize {
        let (index, is_exact) = self.locate(key);
        index + usize::from(!is_exact)
    }

    /// The entry at or before `key`, and the state of `key` that follows from it.
    fn state_of(&self, key: &[u8]) -> (usize, State) {
        let (index, is_exact) = self.locate(key);
        let state = self.entries[index].state;
        (index, if is_exact { state } else { state.after() })
    }

    fn start(&self, index: usize) -> usize {
        self.entries.get(index).map_or(self.packed.len(), |entry| entry.start as usize)
    }

    fn key(&self, index: usize) -> &[u8] {
        let Entry { start, key_bytes, .. } = self.entries[index];
        &self.packed[start as usize..][..key_bytes.into()]
    }

    /// Where the bytes after an entry's key are.
    fn tail(&self, index: usize) -> Range<usize> {
        self.start(index) + usize::from(self.entries[index].key_bytes)..self.start(index + 1)
    }

    fn value(&self, index: usize) -> &[u8] {
        let tail = &self.packed[self.tail(index)];
        match self.entries[index].state {
            State::Large(_) => &self.large[usize::from(tail[0])],
            _ => tail,
        }
    }
}

/// Changing. After a few changes, the owner calls [`Page::tidy`].
impl Page {
    /// Applies a write of the engine, if `key` is known. Says whether it was known to be absent.
    pub fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        let (index, is_exact) = self.locate(key);
        let Entry { state, ref lives, .. } = self.entries[index];
        let state = if is_exact { state } else { state.after() };
        match (state, value) {
            (State::Unknown, _) | (State::Absent(_), None) => {}
            (_, None) => self.set_no_row(index, State::Absent(state.gap())),
            (_, Some(value)) if is_exact => self.set_row(index, value),
            (_, Some(value)) => {
                let lives = lives.get().min(1 + lives_for(key.len() + value.len()));
                self.insert(index + 1, key, state, lives);
                self.set_row(index + 1, value);
            }
        }
        matches!(state, State::Absent(_))
    }

    /// Applies a clear of the engine, for a `range` that begins in this page.
    pub fn clear(&mut self, range: Range<&[u8]>) {
        let end = if range.end >= self.end() { self.len() } else { self.rank(range.end) };
        for index in self.rank(range.start)..end {
            if self.entries[index].state.is_row() {
                self.set_no_row(index, State::Absent(self.entries[index].state.gap()));
            }
        }
    }

    /// Takes note of what the engine has for `key`.
    pub fn learn(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.state_of(key).1 == State::Unknown {
            let index = self.entry_at(key);
            self.entries[index].state = State::Absent(Gap::Unknown);
            self.entries[index].lives.set(lives_for(key.len() + value.map_or(0, <[u8]>::len)));
            value.inspect(|value| self.set_row(index, value));
        }
    }

    /// Takes it that a `range` that begins in this page has no rows but those that are here. The
    /// caller must [`Self::write`] any others before anybody reads.
    pub fn close_gaps(&mut self, range: Range<&[u8]>, lives: u8) {
        let first = self.entry_at(range.start);
        let end = if range.end >= self.end() { self.len() } else { self.entry_at(range.end) };
        for entry in &mut self.entries[first..end] {
            entry.lives.update(|old| old.max(lives));
            entry.state = match entry.state {
                State::Unknown | State::Absent(_) => State::Absent(Gap::Empty),
                State::Packed(_) => State::Packed(Gap::Empty),
                State::Large(_) => State::Large(Gap::Empty),
            };
        }
        self.is_untidy = true;
    }

    /// Takes `lives` from each entry, and forgets those that have not so many.
    pub fn age(&mut self, lives: u8) {
        for index in 0..self.len() {
            let entry = &self.entries[index];
            match entry.lives.get().checked_sub(lives) {
                Some(left) => entry.lives.set(left),
                None if entry.state == State::Unknown => {}
                None => self.set_no_row(index, State::Unknown),
            }
        }
    }

    /// Drops what is no longer needed, and gives back memory if much is free.
    pub fn tidy(&mut self) {
        if !std::mem::take(&mut self.is_untidy) {
            return;
        }
        // Bytes from `unmoved` on belong at `bytes` less their own length, and move in one piece.
        let (mut kept, mut bytes, mut unmoved) = (0usize, 0, 0..0);
        for index in 0..self.len() {
            let (entry, tail) = (self.entries[index].clone(), self.tail(index));
            if let Some(before) = kept.checked_sub(1).map(|last| &self.entries[last])
                && entry.state == before.state.after()
            {
                if entry.state != State::Unknown {
                    before.lives.update(|old| old.max(entry.lives.get()));
                }
                continue;
            }
            let own =
                entry.start as usize..if entry.state.is_row() { tail.end } else { tail.start };
            if own.start != unmoved.end {
                self.packed.copy_within(unmoved.clone(), bytes - unmoved.len());
                unmoved.start = own.start;
            }
            unmoved.end = own.end;
            self.entries[kept] = Entry { start: bytes as u32, ..entry };
            (kept, bytes) = (kept + 1, bytes + own.len());
        }
        self.packed.copy_within(unmoved.clone(), bytes - unmoved.len());
        self.entries.truncate(kept);
        self.packed.truncate(bytes);
        shrink(&mut self.entries);
        shrink(&mut self.packed);
        if self.large_bytes == 0 {
            self.large = Vec::new();
        }
    }

    /// Keeps at least the lower half of the entries, and returns a page of the others. Rows that come
    /// in key order leave full pages behind them, of which a scan needs fewer.
    pub fn split(&mut self) -> Self {
        let middle = self.last_inserted.clamp(self.len() / 2, self.len() - 2);
        let mut lower = Self::without_entries(self.begin()..self.key(middle));
        let mut upper = Self::without_entries(self.key(middle)..self.end());
        lower.take_from(self, 0..middle);
        upper.take_from(self, middle..self.len());
        *self = lower;
        upper
    }

    /// Takes in the page that follows it.
    pub fn join(&mut self, mut upper: Self) {
        assert_eq!(self.end(), upper.begin(), "joining pages that are not neighbours");
        let mut both = Self::without_entries(self.begin()..upper.end());
        for part in [&mut *self, &mut upper] {
            both.take_from(part, 0..part.len());
        }
        both.is_untidy = true;
        both.tidy();
        *self = both;
    }

    fn take_from(&mut self, other: &mut Self, indexes: Range<usize>) {
        self.entries.reserve_exact(indexes.len());
        self.packed.reserve_exact(other.start(indexes.end) - other.start(indexes.start));
        for index in indexes {
            let (entry, tail) = (&other.entries[index], &other.packed[other.tail(index)]);
            let (head, start) = (heads::head(other.key(index), self.shared), self.packed.len());
            self.entries.push(Entry { head, start: start as u32, ..entry.clone() });
            self.packed.extend_from_slice(other.key(index));
            if let State::Large(_) = entry.state {
                let place = self.add_large(std::mem::take(&mut other.large[usize::from(tail[0])]));
                self.packed.push(place);
            } else {
                self.packed.extend_from_slice(tail);
            }
        }
    }

    /// The entry at `key`. If there is none, it adds one that says nothing new.
    fn entry_at(&mut self, key: &[u8]) -> usize {
        let (index, is_exact) = self.locate(key);
        if !is_exact {
            let before = &self.entries[index];
            let lives = if before.state.gap() == Gap::Empty { before.lives.get() } else { 0 };
            self.insert(index + 1, key, before.state.after(), lives);
        }
        index + usize::from(!is_exact)
    }

    fn insert(&mut self, index: usize, key: &[u8], state: State, lives: u8) {
        let key_bytes = key.len().try_into().expect("no row has so long a key");
        let (head, start) = (heads::head(key, self.shared), self.start(index));
        self.splice(index, start..start, key);
        grow(&mut self.entries, 1);
        let entry = Entry { head, start: start as u32, key_bytes, state, lives: Cell::new(lives) };
        self.entries.insert(index, entry);
        self.last_inserted = index;
    }

    /// For an entry that is known.
    fn set_row(&mut self, index: usize, value: &[u8]) {
        self.free_large(index);
        let gap = self.entries[index].state.gap();
        self.entries[index].state = if value.len() <= PACKED_VALUE_BYTES_MAX {
            self.splice(index + 1, self.tail(index), value);
            State::Packed(gap)
        } else {
            let place = self.add_large(value.into());
            self.splice(index + 1, self.tail(index), &[place]);
            State::Large(gap)
        };
    }

    fn set_no_row(&mut self, index: usize, state: State) {
        self.free_large(index);
        self.entries[index].state = state;
        self.is_untidy = true;
    }

    fn add_large(&mut self, value: Box<[u8]>) -> u8 {
        self.large_bytes += value.len() + VALUE_OVERHEAD_BYTES;
        let place = self.large.iter().position(|it| it.is_empty()).unwrap_or(self.large.len());
        match self.large.get_mut(place) {
            Some(free) => *free = value,
            None => self.large.push(value),
        }
        place.try_into().expect("a page is split long before")
    }

    /// The caller must change the entry's state.
    fn free_large(&mut self, index: usize) {
        if let State::Large(_) = self.entries[index].state {
            let place = usize::from(self.packed[self.tail(index).start]);
            self.large_bytes -= std::mem::take(&mut self.large[place]).len() + VALUE_OVERHEAD_BYTES;
        }
    }

    /// Replaces the packed bytes `old`, which come before those of the entries from `later` on.
    fn splice(&mut self, later: usize, old: Range<usize>, new: &[u8]) {
        if new.len() != old.len() {
            let (total, end) = (self.packed.len(), old.start + new.len());
            let growth = new.len().saturating_sub(old.len());
            grow(&mut self.packed, growth);
            self.packed.extend_from_slice(&new[..growth]);
            self.packed.copy_within(old.end..total, end);
            self.packed.truncate(end + total - old.end);
            for entry in &mut self.entries[later..] {
                entry.start = entry.start - old.end as u32 + end as u32;
            }
        }
        self.packed[old.start..][..new.len()].copy_from_slice(new);
    }
}

/// Doubling would leave a quarter of the cache's memory unused.
fn grow<T>(vector: &mut Vec<T>, more: usize) {
    if vector.capacity() - vector.len() < more {
        vector.reserve_exact(more + vector.len() / 4);
    }
}

/// Copies, since `shrink_to_fit` may leave the allocator's block as large as it was.
fn shrink<T: Clone>(vector: &mut Vec<T>) {
    if vector.len() < vector.capacity() / 3 * 2 {
        *vector = vector.clone();
    }
}
