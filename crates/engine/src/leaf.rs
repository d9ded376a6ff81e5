//! A leaf: all the rows of one range of keys, prefix-compressed in one immutable block of memory.
//!
//! ```text
//! leaf:  begin's length, end's length, begin, end, rows
//! row:   shared, 2 * suffix's length + (1 if there is a value), [value's length], suffix, value
//! ```
//!
//! Numbers are LEB128. `shared` is the exact length of the prefix that a key has in common with the one
//! before, so a search can pass over most rows by that number alone, without rebuilding their keys.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use prefetch_index::prefetch_index;

use crate::Direction;

/// A leaf is split when its rows, apart from the first key, take more than this. A search is linear, and
/// a write copies the whole leaf. But each leaf costs about 150 bytes beside its rows.
pub const LEAF_BYTES_MAX: usize = 3 << 10;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone)]
pub struct Leaf(Arc<[u8]>);

/// Buffers that spare a scan any allocation.
#[derive(Default)]
pub struct Scratch {
    key: Vec<u8>,
    /// For a reverse scan: each row's offset, and where in `tails` is the end of the key before it.
    rows: Vec<(usize, usize)>,
    tails: Vec<u8>,
}

impl Leaf {
    fn new(range: Range<&[u8]>, rows: [&[u8]; 2], buffer: &mut Vec<u8>) -> Self {
        buffer.clear();
        push_number(buffer, range.start.len());
        push_number(buffer, range.end.len());
        for part in [range.start, range.end, rows[0], rows[1]] {
            buffer.extend_from_slice(part);
        }
        Self(buffer[..].into())
    }

    #[inline]
    fn parts(&self) -> (Range<&[u8]>, &[u8]) {
        let mut at = 0;
        let (begin, end) = (take_number(&self.0, &mut at), take_number(&self.0, &mut at));
        let (begin, rest) = self.0[at..].split_at(begin);
        let (end, rows) = rest.split_at(end);
        (begin..end, rows)
    }

    #[inline]
    pub fn range(&self) -> Range<&[u8]> {
        self.parts().0
    }

    /// Starts to load what a search will most likely read, which would otherwise wait for each line in turn.
    #[inline]
    pub fn prefetch(&self) {
        (0..self.0.len().min(LEAF_BYTES_MAX / 2))
            .step_by(CACHE_LINE_BYTES)
            .for_each(|offset| prefetch_index(&self.0, offset));
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn row_bytes(&self) -> usize {
        self.parts().1.len()
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let rows = self.parts().1;
        let place = seek(rows, 0, 0, key);
        place.is_found.then(|| Row::at(rows, place.offset).value)
    }

    /// Visits those of its rows that are in `range`.
    #[inline]
    pub fn scan<B>(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        Scratch { key, rows: passed, tails }: &mut Scratch,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let (own, rows) = self.parts();
        let mut offset = seek(rows, 0, 0, range.start).offset;
        key.clear();
        key.extend_from_slice(range.start);
        passed.clear();
        tails.clear();
        let may_end = range.end < own.end;
        while offset < rows.len() {
            let row = Row::at(rows, offset);
            let tail = tails.len();
            if direction == Direction::Reverse {
                tails.extend_from_slice(&key[row.shared..]);
            }
            row.follow(key);
            if may_end && &key[..] >= range.end {
                row.go_back(key, tails, tail);
                break;
            }
            match direction {
                Direction::Forward => visit(key, row.value)?,
                Direction::Reverse => passed.push((offset, tail)),
            }
            offset = row.end;
        }
        for &(offset, tail) in passed.iter().rev() {
            let row = Row::at(rows, offset);
            visit(key, row.value)?;
            row.go_back(key, tails, tail);
        }
        ControlFlow::Continue(())
    }
}

/// Rows that are being changed, to become leaves. Clears come first, and then keys in ascending order.
#[derive(Default)]
pub struct Draft {
    rows: Vec<u8>,
    /// The last key that was put, and the end of its row. Searches go on from there.
    last_key: Vec<u8>,
    last_end: usize,
    buffer: Vec<u8>,
}

impl Draft {
    /// Starts afresh, with the rows of `leaf`.
    pub fn copy(&mut self, leaf: &Leaf) {
        leaf.parts().1.clone_into(&mut self.rows);
        self.last_key.clear();
        self.last_end = 0;
    }

    pub fn clear(&mut self, range: Range<&[u8]>) {
        self.remove(self.seek(range.start).offset..self.seek(range.end).offset, range.end);
    }

    /// Sets or deletes a row, and shows `replaced` the value that it had.
    pub fn change(&mut self, key: &[u8], value: Option<&[u8]>, replaced: impl FnOnce(&[u8])) {
        let place = self.seek(key);
        let next = (place.offset < self.rows.len()).then(|| Row::at(&self.rows, place.offset));
        let mut old = place.offset..place.offset;
        if let Some(row) = next.as_ref().filter(|_| place.is_found) {
            replaced(row.value);
            old.end = row.end;
        }
        let Some(value) = value else { return self.remove(old, key) };
        self.buffer.clear();
        push_row(&mut self.buffer, place.shared_before, [&key[place.shared_before..], &[]], value);
        key.clone_into(&mut self.last_key);
        self.last_end = place.offset + self.buffer.len();
        if let Some(row) = next.filter(|row| !place.is_found && row.shared < place.shared_after) {
            let suffix = &row.suffix[place.shared_after - row.shared..];
            push_row(&mut self.buffer, place.shared_after, [suffix, &[]], row.value);
            old.end = row.end;
        }
        self.replace_with_buffer(old);
    }

    /// Adds leaves that together cover `range`, which must contain all the rows.
    pub fn finish(&mut self, range: Range<&[u8]>, leaves: &mut Vec<Leaf>) {
        let Self { rows, buffer, .. } = self;
        let first_key_bytes = if rows.is_empty() { 0 } else { Row::at(rows, 0).suffix.len() };
        let bytes = rows.len() - first_key_bytes;
        if bytes <= LEAF_BYTES_MAX {
            return leaves.push(Leaf::new(range, [rows, &[]], buffer));
        }
        let share = bytes / bytes.div_ceil(LEAF_BYTES_MAX * 7 / 8);
        let (mut begin, mut key, mut first) = (range.start.to_vec(), Vec::new(), Vec::new());
        // The leaf so far is the row `first`, with its whole key, and then the rows at `rest`.
        let mut rest = 0..0;
        while rest.end < rows.len() {
            let row = Row::at(rows, rest.end);
            row.follow(&mut key);
            if !first.is_empty() && (rest.len() >= share || row.end - rest.start > LEAF_BYTES_MAX) {
                let end = &key[..=row.shared];
                leaves.push(Leaf::new(&begin[..]..end, [&first, &rows[rest.clone()]], buffer));
                end.clone_into(&mut begin);
                first.clear();
            }
            if first.is_empty() {
                push_row(&mut first, 0, [&key, &[]], row.value);
                rest.start = row.end;
            }
            rest.end = row.end;
        }
        leaves.push(Leaf::new(&begin[..]..range.end, [&first, &rows[rest]], buffer));
    }

    fn seek(&self, key: &[u8]) -> Place {
        let shared = shared_bytes(&self.last_key, key);
        let is_ascending = self.last_end == 0 || key.get(shared) > self.last_key.get(shared);
        assert!(is_ascending, "a leaf's changes are out of order");
        seek(&self.rows, self.last_end, shared, key)
    }

    /// `near` is a key from that of the last removed row to that of the next.
    fn remove(&mut self, mut removed: Range<usize>, near: &[u8]) {
        if removed.is_empty() {
            return;
        }
        self.buffer.clear();
        if removed.end < self.rows.len() {
            let next = Row::at(&self.rows, removed.end);
            let (mut offset, mut shared) = (removed.start, next.shared);
            while offset < removed.end {
                let row = Row::at(&self.rows, offset);
                (offset, shared) = (row.end, shared.min(row.shared));
            }
            let suffix = [&near[shared..next.shared], next.suffix];
            push_row(&mut self.buffer, shared, suffix, next.value);
            removed.end = next.end;
        }
        self.replace_with_buffer(removed);
    }

    /// `Vec::splice` would go byte by byte.
    fn replace_with_buffer(&mut self, old: Range<usize>) {
        let (tail, new_end) = (old.end..self.rows.len(), old.start + self.buffer.len());
        let bytes = new_end + tail.len();
        self.rows.resize(bytes.max(tail.end), 0);
        self.rows.copy_within(tail, new_end);
        self.rows[old.start..new_end].copy_from_slice(&self.buffer);
        self.rows.truncate(bytes);
    }
}

struct Row<'a> {
    shared: usize,
    suffix: &'a [u8],
    value: &'a [u8],
    /// The offset of the next row.
    end: usize,
}

impl<'a> Row<'a> {
    #[inline(always)]
    fn at(rows: &'a [u8], mut at: usize) -> Self {
        let (shared, tagged) = (take_number(rows, &mut at), take_number(rows, &mut at));
        let value_bytes = if tagged & 1 == 1 { take_number(rows, &mut at) } else { 0 };
        let end = at + tagged / 2 + value_bytes;
        let (suffix, value) = rows[at..end].split_at(tagged / 2);
        Self { shared, suffix, value, end }
    }

    /// Turns the key before this row's into its own.
    #[inline(always)]
    fn follow(&self, key: &mut Vec<u8>) {
        key.truncate(self.shared);
        key.extend_from_slice(self.suffix);
    }

    /// Undoes [`Self::follow`], with the bytes that it dropped, which it takes from `tails[tail..]`.
    #[inline(always)]
    fn go_back(&self, key: &mut Vec<u8>, tails: &mut Vec<u8>, tail: usize) {
        key.truncate(self.shared);
        key.extend_from_slice(&tails[tail..]);
        tails.truncate(tail);
    }
}

/// The first row whose key is not less than some key, and how much that key shares with its neighbours.
struct Place {
    offset: usize,
    is_found: bool,
    shared_before: usize,
    shared_after: usize,
}

/// Searches from `offset`. The key before that is less than `key`, and has `shared_before` in common with it.
#[inline]
fn seek(rows: &[u8], mut offset: usize, mut shared_before: usize, key: &[u8]) -> Place {
    while offset < rows.len() {
        let row = Row::at(rows, offset);
        if row.shared < shared_before {
            return Place { offset, is_found: false, shared_before, shared_after: row.shared };
        } else if row.shared == shared_before {
            let more = shared_bytes(row.suffix, &key[shared_before..]);
            let shared_after = shared_before + more;
            let order = row.suffix.get(more).cmp(&key.get(shared_after));
            if order != Ordering::Less {
                return Place { offset, is_found: order.is_eq(), shared_before, shared_after };
            }
            shared_before = shared_after;
        }
        offset = row.end;
    }
    Place { offset, is_found: false, shared_before, shared_after: 0 }
}

#[inline(always)]
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn push_row(out: &mut Vec<u8>, shared: usize, suffix: [&[u8]; 2], value: &[u8]) {
    push_number(out, shared);
    push_number(out, 2 * (suffix[0].len() + suffix[1].len()) + usize::from(!value.is_empty()));
    if !value.is_empty() {
        push_number(out, value.len());
    }
    for part in [suffix[0], suffix[1], value] {
        out.extend_from_slice(part);
    }
}

#[inline(always)]
fn push_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
fn take_number(bytes: &[u8], at: &mut usize) -> usize {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = usize::from(bytes[*at]);
        *at += 1;
        if byte < 0x80 {
            return number | byte << shift;
        }
        (number, shift) = (number | (byte & 0x7f) << shift, shift + 7);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::KEY_END;

    /// Keys that are often prefixes of each other, some with lengths of two bytes.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let part = prop_oneof![8 => vec(0..3u8, 1), 1 => Just(vec![1; 150])];
        vec(part, 0..6).prop_map(|parts| parts.concat())
    }

    fn range() -> impl Strategy<Value = Range<Vec<u8>>> {
        (key(), key()).prop_map(|(a, b)| a.clone().min(b.clone())..a.max(b))
    }

    fn changes() -> impl Strategy<Value = BTreeMap<Vec<u8>, Option<Vec<u8>>>> {
        let value = prop_oneof![Just(Vec::new()), vec(any::<u8>(), 0..200)];
        btree_map(key(), proptest::option::weighted(0.8, value), 0..120)
    }

    proptest! {
        #[test]
        fn leaves_agree_with_a_map(writes in vec((range(), changes(), range()), 1..6)) {
            let (mut draft, mut leaves, mut model) = (Draft::default(), vec![], BTreeMap::new());
            draft.finish(&[][..]..KEY_END, &mut leaves);
            for (cleared, changes, scanned) in writes {
                for leaf in std::mem::take(&mut leaves) {
                    draft.copy(&leaf);
                    draft.clear(&cleared.start[..]..&cleared.end[..]);
                    let own = changes.iter().filter(|(key, _)| leaf.range().contains(&&key[..]));
                    own.for_each(|(key, value)| draft.change(key, value.as_deref(), |_| ()));
                    draft.finish(leaf.range(), &mut leaves);
                }
                model.retain(|key, _| !cleared.contains(key));
                for (key, value) in changes {
                    let leaf = leaves.iter().find(|it| it.range().contains(&&key[..])).unwrap();
                    prop_assert_eq!(leaf.get(&key), value.as_deref());
                    model.remove(&key);
                    model.extend(value.map(|value| (key, value)));
                }
                let mut expected = Vec::from_iter(model.clone());
                expected.retain(|(key, _)| scanned.contains(key));
                for direction in [Direction::Forward, Direction::Reverse] {
                    let (range, mut rows) = (&scanned.start[..]..&scanned.end[..], Vec::new());
                    for leaf in &leaves {
                        _ = leaf.scan(range.clone(), direction, &mut Scratch::default(), |k, v| {
                            rows.push((k.to_vec(), v.to_vec()));
                            ControlFlow::<()>::Continue(())
                        });
                    }
                    prop_assert_eq!(&rows, &expected);
                    leaves.reverse();
                    expected.reverse();
                }
            }
        }
    }
}
