//! A leaf: rows in key order, with prefix-compressed keys. Memory, runs and the journal share this encoding.
//!
//! ```text
//! row   bytes shared with the key before, bytes of the suffix, tag (LEB128 each), the suffix, the body
//! tag   0: deleted.  2n + 1: the body is a value of n bytes.  2n: the body is a pointer of n bytes
//! ```
//!
//! The shared length is always the longest possible, which lets a search skip rows without building their keys.
//! Leaves are decoded only after their checksum has passed, so a malformed one is a bug, and panics.

use std::ops::{ControlFlow, Range};

use crate::values::{FileNumber, Pointer};

/// About the most that a row's lengths and pointer take.
const ROW_OVERHEAD_BYTES: usize = 16;

/// What the index has for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    Deleted,
    Inline(&'a [u8]),
    Pointer(Pointer),
}

pub type Row<'a> = (&'a [u8], Entry<'a>);

impl Entry<'_> {
    pub fn pointer(self) -> Option<Pointer> {
        if let Self::Pointer(pointer) = self { Some(pointer) } else { None }
    }
}

#[derive(Clone, Copy)]
struct Encoded<'a> {
    shared: usize,
    suffix: &'a [u8],
    is_inline: bool,
    body: &'a [u8],
}

impl<'a> Encoded<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        if bytes.is_empty() {
            return None;
        }
        let (shared, suffix_bytes, tag) =
            (take_length(bytes), take_length(bytes), take_length(bytes));
        let (suffix, rest) = bytes.split_at(suffix_bytes);
        let (body, rest) = rest.split_at(tag / 2);
        *bytes = rest;
        Some(Self { shared, suffix, is_inline: tag % 2 == 1, body })
    }

    #[inline(always)]
    fn entry(self) -> Entry<'a> {
        if self.is_inline {
            Entry::Inline(self.body)
        } else if self.body.is_empty() {
            Entry::Deleted
        } else {
            let mut body = self.body;
            let (file, offset) = (take_number(&mut body), take_number(&mut body));
            Entry::Pointer(Pointer { file, offset, bytes: take_number(&mut body) as usize })
        }
    }
}

#[inline(always)]
fn take_length(bytes: &mut &[u8]) -> usize {
    let length;
    (length, *bytes) = match **bytes {
        [short @ ..0x80, ref rest @ ..] => (short.into(), rest),
        _ => postcard::take_from_bytes(bytes).expect("a malformed length"),
    };
    length
}

/// LEB128, as postcard writes it. Its own decoder is a call for each number.
#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first().expect("a malformed pointer");
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number;
        }
        shift += 7;
    }
}

#[inline]
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// About the most that a row takes in a leaf.
pub fn bytes_max((key, entry): &Row) -> usize {
    ROW_OVERHEAD_BYTES + key.len() + if let Entry::Inline(value) = entry { value.len() } else { 0 }
}

/// Appends a row to a leaf whose last key is `previous`.
pub fn push(leaf: &mut Vec<u8>, previous: &[u8], (key, entry): Row) {
    let (shared, mut buffer) = (shared_bytes(previous, key), [0; 30]);
    let (body, is_inline) = match entry {
        Entry::Deleted => (&[][..], false),
        Entry::Inline(value) => (value, true),
        Entry::Pointer(it) => (&*postcard::to_slice(&it, &mut buffer).expect("it fits"), false),
    };
    let lengths = [shared, key.len() - shared, 2 * body.len() + usize::from(is_inline)];
    if lengths.iter().all(|length| *length < 0x80) {
        leaf.extend_from_slice(&lengths.map(|length| length as u8));
    } else {
        postcard::to_io(&lengths, &mut *leaf).expect("a Vec takes any write");
    }
    leaf.extend_from_slice(&key[shared..]);
    leaf.extend_from_slice(body);
}

pub fn first_key(mut leaf: &[u8]) -> &[u8] {
    Encoded::take(&mut leaf).expect("no leaf is empty").suffix
}

/// Where a search has stopped.
struct Found<'a> {
    /// The first row at or after the target.
    row: Option<Encoded<'a>>,
    skipped: &'a [u8],
    last_skipped: Option<Encoded<'a>>,
    /// How much the key before `row` shares with the target.
    matched: usize,
}

/// Takes rows up to the first that is not below `target`. The key before `rest` shares `matched` bytes with that.
#[inline(always)]
fn search<'a>(rest: &mut &'a [u8], mut matched: usize, target: &[u8]) -> Found<'a> {
    let (all, mut last_skipped) = (*rest, None);
    loop {
        let skipped = &all[..all.len() - rest.len()];
        let row = Encoded::take(rest);
        match row {
            Some(row) if row.shared > matched => {}
            Some(it) if it.shared == matched => {
                let more = shared_bytes(it.suffix, &target[matched..]);
                if it.suffix.get(more) >= target.get(matched + more) {
                    return Found { row, skipped, last_skipped, matched };
                }
                matched += more;
            }
            _ => return Found { row, skipped, last_skipped, matched },
        }
        last_skipped = row;
    }
}

/// A search learns each row's place from the row before, so it would wait for memory again and again. These reads
/// wait together.
#[inline]
pub fn prefetched(leaf: &[u8]) -> &[u8] {
    const LINE_BYTES: usize = 64;
    const LINES_MAX: usize = 40;
    let lines = leaf.as_chunks::<LINE_BYTES>().0.iter().take(LINES_MAX);
    std::hint::black_box(lines.fold(0, |all, line| all ^ line[0]));
    leaf
}

pub fn get<'a>(leaf: &'a [u8], key: &[u8]) -> Option<Entry<'a>> {
    search(&mut prefetched(leaf), 0, key)
        .row
        .filter(|row| row.suffix == &key[row.shared..])
        .map(Encoded::entry)
}

/// The last row of a leaf that is at or before some key.
#[derive(Clone, Copy)]
pub struct Floor<'a> {
    row: Encoded<'a>,
    /// How much its key shares with that one.
    matched: usize,
    /// The rows after it.
    rest: &'a [u8],
}

impl<'a> Floor<'a> {
    #[inline]
    pub fn of(leaf: &'a [u8], key: &[u8]) -> Option<Self> {
        Self::after(prefetched(leaf), 0, key)
    }

    /// Searches only the `rows` at the end of a leaf. The first of them has the key of `known`, which is the floor of
    /// `key` in another leaf.
    #[inline]
    pub fn beyond(known: Floor, mut rows: &'a [u8], key: &[u8]) -> Self {
        let (row, matched) = (Encoded::take(&mut rows).expect("a malformed offset"), known.matched);
        Self::after(rows, matched, key).unwrap_or(Self { row, matched, rest: rows })
    }

    #[inline]
    fn after(rows: &'a [u8], matched: usize, key: &[u8]) -> Option<Self> {
        let mut rest = rows;
        let Found { row, skipped, last_skipped, matched } = search(&mut rest, matched, key);
        match row.filter(|row| row.suffix == &key[row.shared..]) {
            Some(row) => Some(Self { row, matched: key.len(), rest }),
            None => last_skipped.map(|row| Self { row, matched, rest: &rows[skipped.len()..] }),
        }
    }

    pub fn entry(self) -> Entry<'a> {
        self.row.entry()
    }
}

/// The entries alone, which spares building the keys.
pub fn entries(mut leaf: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || Encoded::take(&mut leaf).map(Encoded::entry))
}

/// Visits the rows that point to a file that `is_wanted`. They are few, so only their keys are built, from back to front.
pub fn visit_pointers<'a>(
    leaves: impl Iterator<Item = &'a [u8]>,
    is_wanted: impl Fn(FileNumber) -> bool,
    mut visit: impl FnMut(&[u8], Pointer) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let (mut suffixes, mut key) = (Vec::new(), Vec::new());
    for mut leaf in leaves.map(prefetched) {
        suffixes.clear();
        while let Some(row) = Encoded::take(&mut leaf) {
            suffixes.push((row.shared, row.suffix));
            if row.is_inline || row.body.is_empty() || !is_wanted(take_number(&mut { row.body })) {
                continue;
            }
            let pointer = row.entry().pointer().expect("it has no value, and is no tombstone");
            let mut unknown = row.shared + row.suffix.len();
            key.resize(unknown, 0);
            for &(shared, suffix) in suffixes.iter().rev() {
                if shared < unknown {
                    key[shared..unknown].copy_from_slice(&suffix[..unknown - shared]);
                    unknown = shared;
                }
            }
            visit(&key, pointer)?;
        }
    }
    ControlFlow::Continue(())
}

/// Walks a leaf forward, and builds each key in a buffer that it borrows.
pub struct Cursor<'a, 'k> {
    key: &'k mut Vec<u8>,
    row: Option<Encoded<'a>>,
    rest: &'a [u8],
}

impl<'a, 'k> Cursor<'a, 'k> {
    /// A cursor at the first row that is not below `start`.
    #[inline]
    pub fn new(mut leaf: &'a [u8], start: &[u8], key: &'k mut Vec<u8>) -> Self {
        let row = search(&mut leaf, 0, start).row;
        let mut cursor = Self { key, row, rest: leaf };
        cursor.build_key(start);
        cursor
    }

    #[inline(always)]
    pub fn row(&self) -> Option<(&[u8], Entry<'a>)> {
        self.row.map(|row| (&self.key[..], row.entry()))
    }

    #[inline(always)]
    pub fn advance(&mut self) {
        self.row = Encoded::take(&mut self.rest);
        if let Some(row) = self.row {
            self.key.truncate(row.shared);
            self.key.extend_from_slice(row.suffix);
        }
    }

    fn build_key(&mut self, target: &[u8]) {
        if let Some(row) = self.row {
            self.key.clear();
            self.key.extend_from_slice(&target[..row.shared]);
            self.key.extend_from_slice(row.suffix);
        }
    }
}

/// Like a [`Cursor`], but it borrows nothing. Each call is given the leaf of the last seek.
#[derive(Default)]
pub struct Position {
    key: Vec<u8>,
    /// Where the row's body is in the leaf, and whether that is a value.
    body: Option<(Range<usize>, bool)>,
}

impl Position {
    /// `None` after the last row.
    #[inline(always)]
    pub fn key(&self) -> Option<&[u8]> {
        self.body.as_ref().map(|_| &self.key[..])
    }

    #[inline(always)]
    pub fn entry<'a>(&self, leaf: &'a [u8]) -> Entry<'a> {
        let (body, is_inline) = self.body.clone().expect("it is at a row");
        Encoded { shared: 0, suffix: &[], is_inline, body: &leaf[body] }.entry()
    }

    /// Goes to the first row that is not below `target`.
    pub fn seek(&mut self, leaf: &[u8], target: &[u8]) {
        let mut rest = prefetched(leaf);
        let row = search(&mut rest, 0, target).row;
        self.go_to(row, leaf.len() - rest.len(), target);
    }

    /// The same, but never backward.
    pub fn skip_to(&mut self, leaf: &[u8], target: &[u8]) {
        if let Some((body, _)) = self.body.as_ref().filter(|_| *self.key < *target) {
            let mut rest = &leaf[body.end..];
            let row = search(&mut rest, shared_bytes(&self.key, target), target).row;
            self.go_to(row, leaf.len() - rest.len(), target);
        }
    }

    /// Goes to the `floor` of `target`, or without one to the first row. Of the floor's key, it then has only the start
    /// that `target` shares.
    pub fn seek_floor(&mut self, leaf: &[u8], floor: Option<Floor>, target: &[u8]) {
        let Some(Floor { row, matched, rest }) = floor else { return self.seek(leaf, target) };
        let row = Encoded { shared: matched, suffix: &[], ..row };
        self.go_to(Some(row), leaf.len() - rest.len(), target);
    }

    #[inline(always)]
    pub fn advance(&mut self, leaf: &[u8]) {
        let mut rest = &leaf[self.body.as_ref().expect("it is at a row").0.end..];
        let row = Encoded::take(&mut rest);
        self.follow(row, leaf.len() - rest.len());
    }

    fn go_to(&mut self, row: Option<Encoded>, end: usize, target: &[u8]) {
        target.clone_into(&mut self.key);
        self.follow(row, end);
    }

    #[inline(always)]
    fn follow(&mut self, row: Option<Encoded>, end: usize) {
        self.body = row.map(|row| {
            self.key.truncate(row.shared);
            self.key.extend_from_slice(row.suffix);
            (end - row.body.len()..end, row.is_inline)
        });
    }
}

/// Whether a deleted row stays, to hide the rows of older layers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tombstones {
    Keep,
    Drop,
}

/// Edits leaves, with buffers that it reuses.
#[derive(Default)]
pub struct Editor {
    key: Vec<u8>,
    edited: Vec<u8>,
}

impl Editor {
    /// Returns `leaf` with `rows` in it, however long that is. The rows between changes are copied undecoded.
    pub fn merge(
        &mut self,
        leaf: &[u8],
        rows: &[Row],
        tombstones: Tombstones,
        on_dropped: &mut impl FnMut(Entry),
    ) -> &[u8] {
        let (mut old, out) = (Cursor::new(prefetched(leaf), &[], &mut self.key), &mut self.edited);
        out.clear();
        out.reserve(leaf.len() + rows.iter().map(bytes_max).sum::<usize>());
        // As much of the last key in `out` as any later key can share.
        let mut previous: &[u8] = &[];
        for &(key, entry) in rows {
            if let Some(row) = old.row().filter(|row| row.0 < key) {
                push(out, previous, row);
                let found = search(&mut old.rest, shared_bytes(old.key, key), key);
                out.extend_from_slice(found.skipped);
                (old.row, previous) = (found.row, &key[..found.matched]);
                old.build_key(key);
            }
            if let Some((_, replaced)) = old.row().filter(|row| row.0 == key) {
                on_dropped(replaced);
                old.advance();
            }
            if entry != Entry::Deleted || tombstones == Tombstones::Keep {
                push(out, previous, (key, entry));
                previous = key;
            }
        }
        if let Some(row) = old.row() {
            push(out, previous, row);
            out.extend_from_slice(old.rest);
        }
        out
    }
}

/// Rows with their keys built, for walking backward or merging.
#[derive(Default)]
pub struct Decoded {
    key: Vec<u8>,
    keys: Vec<u8>,
    /// The place of each key in `keys`, and of its body in the leaf, and whether that is a value.
    rows: Vec<(Range<usize>, Range<usize>, bool)>,
}

impl Decoded {
    pub fn key_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.key
    }

    pub fn rows<'a>(
        &'a mut self,
        leaf: &'a [u8],
        range: Range<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = Row<'a>> + use<'a> {
        self.keys.clear();
        self.rows.clear();
        let mut cursor = Cursor::new(leaf, range.start, &mut self.key);
        while let Some(row) = cursor.row.filter(|_| &cursor.key[..] < range.end) {
            let (start, end) = (self.keys.len(), leaf.len() - cursor.rest.len());
            self.keys.extend_from_slice(cursor.key);
            self.rows.push((start..self.keys.len(), end - row.body.len()..end, row.is_inline));
            cursor.advance();
        }
        self.rows.iter().cloned().map(|(key, body, is_inline)| {
            let row = Encoded { shared: 0, suffix: &self.keys[key], is_inline, body: &leaf[body] };
            (row.suffix, row.entry())
        })
    }
}

/// Cuts a leaf into even parts, of about `bytes_max` at most beside their first keys.
pub fn split(leaf: &[u8], bytes_max: usize, mut on_part: impl FnMut(&[u8])) {
    if leaf.is_empty() {
        return;
    }
    let bytes = leaf.len() - first_key(leaf).len();
    if bytes <= bytes_max {
        return on_part(leaf);
    }
    let part_bytes = bytes / bytes.div_ceil(bytes_max - bytes_max / 8);
    let (mut key, mut part) = (Vec::new(), Vec::with_capacity(leaf.len().min(8 * bytes_max)));
    let mut cursor = Cursor::new(leaf, &[], &mut key);
    while let Some(row) = cursor.row() {
        part.clear();
        push(&mut part, &[], row);
        // A long first key is stored whole, so it must be worth its room.
        let (rest, wanted) = (cursor.rest, part_bytes.max(2 * row.0.len()));
        while !cursor.rest.is_empty() && rest.len() - cursor.rest.len() < wanted {
            cursor.advance();
        }
        part.extend_from_slice(&rest[..rest.len() - cursor.rest.len()]);
        on_part(&part);
        cursor.advance();
    }
}
