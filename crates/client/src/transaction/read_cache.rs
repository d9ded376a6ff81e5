//! What an attempt has fetched from storage, so that it need not fetch it again.
//!
//! An attempt reads at one version, so nothing here ever goes stale, and a repeated read succeeds
//! even after that version has left the window. The cache holds stored rows only: the
//! transaction's own writes are laid over them by the reader.
//!
//! Most transactions never repeat a read, so filling must cost next to nothing. Keys and small
//! values are copied into one buffer, which takes no allocation for each. A get's large value is
//! shared with its reader.

use std::ops::Range;

use crate::{
    Key, KeyRange, Value,
    cluster::{ScanPart, Wanted},
    key_after,
};

/// A full cache keeps what it has and takes no more, so a long scan pays only for its first pages.
const BYTES_MAX: usize = 4 << 20;
/// Spares a typical transaction the first few doublings of its buffers.
const BYTES_FIRST: usize = 512;
const ENTRIES_FIRST: usize = 8;
/// A shorter value costs less to copy than to share.
const SHARED_BYTES_MIN: usize = 128;

/// A place in [`ReadCache::bytes`].
type Place = Range<u32>;

enum CachedValue {
    Copied(Place),
    /// An index into [`ReadCache::shared`].
    Shared(u32),
}

#[derive(Default)]
pub(super) struct ReadCache {
    bytes: Vec<u8>,
    shared: Vec<Value>,
    shared_bytes: usize,
    /// Keys and values. Those of one segment are adjacent, and in key order.
    rows: Vec<(Place, CachedValue)>,
    /// The cached ranges. They may overlap, but none covers another, so they are sorted by begin
    /// and by end alike.
    segments: Vec<Segment>,
}

/// A range of which every stored row is known.
struct Segment {
    begin: Place,
    end: Place,
    rows: Range<usize>,
}

impl ReadCache {
    /// `None` if the key has not been fetched.
    pub fn get(&self, key: &[u8]) -> Option<Option<Value>> {
        let rows = &self.rows[self.segment_at(key)?.rows.clone()];
        let found = rows.binary_search_by(|(stored, _)| self.at(stored).cmp(key));
        Some(found.ok().map(|index| self.value(&rows[index].1)))
    }

    /// The first part of `range` in the order of the scan, or `None` if that has not been fetched.
    pub fn scan(&self, range: &KeyRange, wanted: Wanted) -> Option<ScanPart> {
        let segment = match wanted.reverse {
            true => self.segment_before(&range.end)?,
            false => self.segment_at(&range.begin)?,
        };
        let begin = self.at(&segment.begin).max(&range.begin);
        let end = self.at(&segment.end).min(&range.end);
        let rows = &self.rows[segment.rows.clone()];
        let [first, last] = [begin, end].map(|b| rows.partition_point(|(key, _)| self.at(key) < b));
        let mut ahead = rows[first..last].iter();
        let (mut rows, mut bytes) = (Vec::<(Key, Value)>::new(), 0);
        while let Some((key, value)) = if wanted.reverse { ahead.next_back() } else { ahead.next() }
        {
            let (key, value) = (self.copy(key), self.value(value));
            bytes += key.len() + value.len();
            rows.push((key, value));
            if rows.len() >= wanted.rows || bytes >= wanted.bytes {
                let (key, _) = &rows[rows.len() - 1];
                let reached = if wanted.reverse { key.clone() } else { key_after(key) };
                return Some(ScanPart { rows, reached, is_complete: true, prefetched: Vec::new() });
            }
        }
        let reached = Key::copy_from_slice(if wanted.reverse { begin } else { end });
        let is_complete = reached == if wanted.reverse { &range.begin } else { &range.end };
        Some(ScanPart { rows, reached, is_complete, prefetched: Vec::new() })
    }

    pub fn insert_key(&mut self, key: &[u8], value: Option<&Value>) {
        if !self.make_room(key.len() + 1 + value.map_or(0, Value::len), 1) {
            return;
        }
        // The key, and the key after it, which is one zero longer.
        let begin = self.store(key);
        let end = begin.start..self.store(&[0]).end;
        let first_row = self.rows.len();
        if let Some(value) = value {
            let value = if value.len() < SHARED_BYTES_MIN {
                CachedValue::Copied(self.store(value))
            } else {
                self.shared.push(value.clone());
                self.shared_bytes += value.len() + size_of::<Value>();
                CachedValue::Shared(self.shared.len() as u32 - 1)
            };
            self.rows.push((begin.clone(), value));
        }
        self.index(Segment { begin, end, rows: first_row..self.rows.len() });
    }

    /// Takes what a scan of `range` returned.
    pub fn insert_scan(&mut self, range: &KeyRange, found: &ScanPart, reverse: bool) {
        let ScanPart { rows, reached, prefetched, .. } = found;
        prefetched.iter().for_each(|(key, value)| self.insert_key(key, Some(value)));
        let (begin, end) = if reverse { (reached, &range.end) } else { (&range.begin, reached) };
        let bytes = begin.len() + end.len() + found.bytes();
        if !self.make_room(bytes, rows.len()) {
            return;
        }
        self.bytes.reserve(bytes);
        self.rows.reserve(rows.len());
        let (begin, end, first_row) = (self.store(begin), self.store(end), self.rows.len());
        for (key, value) in rows {
            let row = (self.store(key), CachedValue::Copied(self.store(value)));
            self.rows.push(row);
        }
        if reverse {
            self.rows[first_row..].reverse();
        }
        self.index(Segment { begin, end, rows: first_row..self.rows.len() });
    }

    /// Whether a segment with so many bytes and rows fits.
    fn make_room(&mut self, bytes: usize, rows: usize) -> bool {
        let total = (self.bytes.len() + self.shared_bytes + bytes)
            + (self.rows.len() + rows) * size_of::<(Place, CachedValue)>()
            + (self.segments.len() + 1) * size_of::<Segment>();
        if total > BYTES_MAX {
            return false;
        }
        if self.segments.is_empty() {
            self.bytes.reserve(BYTES_FIRST);
            self.rows.reserve(ENTRIES_FIRST);
            self.segments.reserve(ENTRIES_FIRST);
        }
        true
    }

    fn index(&mut self, new: Segment) {
        let (begin, end) = (self.at(&new.begin), self.at(&new.end));
        if self.segment_at(begin).is_some_and(|old| self.at(&old.end) >= end) {
            return;
        }
        let first = self.segments.partition_point(|old| self.at(&old.begin) < begin);
        let covered = self.segments[first..].partition_point(|old| self.at(&old.end) <= end);
        self.segments.splice(first..first + covered, [new]);
    }

    /// Of the segments that hold `key`, the one that reaches furthest up.
    fn segment_at(&self, key: &[u8]) -> Option<&Segment> {
        let after = self.segments.partition_point(|segment| self.at(&segment.begin) <= key);
        self.segments[..after].last().filter(|segment| key < self.at(&segment.end))
    }

    /// Of the segments that hold the keys just below `bound`, the one that reaches furthest down.
    fn segment_before(&self, bound: &[u8]) -> Option<&Segment> {
        let first = self.segments.partition_point(|segment| self.at(&segment.end) < bound);
        self.segments.get(first).filter(|segment| self.at(&segment.begin) < bound)
    }

    fn store(&mut self, bytes: &[u8]) -> Place {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len() as u32
    }

    fn at(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start as usize..place.end as usize]
    }

    fn value(&self, value: &CachedValue) -> Value {
        match value {
            CachedValue::Copied(place) => self.copy(place),
            CachedValue::Shared(index) => self.shared[*index as usize].clone(),
        }
    }

    fn copy(&self, place: &Place) -> Value {
        Value::copy_from_slice(self.at(place))
    }
}
