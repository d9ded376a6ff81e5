//! How a caller describes a range read.

use std::ops::{Add, Range, Sub};

use crate::{Key, KeyRange, Prefetch, Value, key_after};

/// A key given by its place among the stored keys: take the last one below `key` (or equal to it,
/// if `or_equal`), then move `offset` keys forward.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySelector {
    pub key: Key,
    pub or_equal: bool,
    pub offset: i32,
}

impl KeySelector {
    pub fn last_less_than(key: impl AsRef<[u8]>) -> Self {
        Self { key: Key::copy_from_slice(key.as_ref()), or_equal: false, offset: 0 }
    }

    pub fn last_less_or_equal(key: impl AsRef<[u8]>) -> Self {
        Self { or_equal: true, ..Self::last_less_than(key) }
    }

    pub fn first_greater_or_equal(key: impl AsRef<[u8]>) -> Self {
        Self::last_less_than(key) + 1
    }

    pub fn first_greater_than(key: impl AsRef<[u8]>) -> Self {
        Self::last_less_or_equal(key) + 1
    }

    /// Where counting starts: offsets from 1 up count the keys from here on, and offsets from 0
    /// down count those before.
    pub fn pivot(&self) -> Key {
        if self.or_equal { key_after(&self.key) } else { self.key.clone() }
    }
}

impl Add<i32> for KeySelector {
    type Output = Self;

    fn add(self, keys: i32) -> Self {
        Self { offset: self.offset.saturating_add(keys), ..self }
    }
}

impl Sub<i32> for KeySelector {
    type Output = Self;

    fn sub(self, keys: i32) -> Self {
        Self { offset: self.offset.saturating_sub(keys), ..self }
    }
}

/// Which rows to read, and in which order.
///
/// ```
/// # use ledgerline_client::Scan;
/// let newest_ten = Scan::prefix("log/").reverse().limit(10);
/// let a_to_m = Scan::from("a".."n");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scan {
    pub(crate) begin: KeySelector,
    pub(crate) end: KeySelector,
    pub(crate) reverse: bool,
    pub(crate) rows_max: usize,
    pub(crate) bytes_target: usize,
    pub(crate) prefetch: Option<Prefetch>,
    /// The caller gave two plain keys in the wrong order, which is surely a mistake.
    pub(crate) is_reversed_range: bool,
}

impl Scan {
    /// The keys from `begin` up to, but not including, `end`.
    pub fn new(begin: impl Into<Key>, end: impl Into<Key>) -> Self {
        let [begin, end] =
            [begin.into(), end.into()].map(|key| KeySelector { key, or_equal: false, offset: 1 });
        Self { is_reversed_range: begin.key > end.key, ..Self::between(begin, end) }
    }

    /// The keys that start with `prefix`. The empty prefix gives all but the system's.
    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        KeyRange::prefix(prefix.as_ref()).into()
    }

    /// From the key that `begin` selects up to the one that `end` selects, which may be no keys.
    pub fn between(begin: KeySelector, end: KeySelector) -> Self {
        let (rows_max, bytes_target) = (usize::MAX, usize::MAX);
        Self {
            begin,
            end,
            reverse: false,
            rows_max,
            bytes_target,
            prefetch: None,
            is_reversed_range: false,
        }
    }

    /// At most this many rows.
    pub fn limit(self, rows: usize) -> Self {
        Self { rows_max: rows, ..self }
    }

    /// Ends a page with the row that brings its keys and values to this size.
    pub fn bytes_target(self, bytes: usize) -> Self {
        Self { bytes_target: bytes.max(1), ..self }
    }

    /// Also fetches rows that the entries point at, so that later gets of those need no round trip. It changes no
    /// result and no conflict. Storage adds only the rows that it has in memory, up to 128 rows and 64 KiB a request.
    ///
    /// It suits entries and rows that lie close together and change together, such as one user's. A write anywhere
    /// between them costs a transaction's first scan one more round trip.
    pub fn prefetch(self, prefetch: Prefetch) -> Self {
        Self { prefetch: Some(prefetch), ..self }
    }

    /// From the last key to the first.
    pub fn reverse(self) -> Self {
        Self { reverse: true, ..self }
    }
}

impl From<KeyRange> for Scan {
    fn from(range: KeyRange) -> Self {
        Self::new(range.begin, range.end)
    }
}

impl From<&KeyRange> for Scan {
    fn from(range: &KeyRange) -> Self {
        range.clone().into()
    }
}

impl<K: AsRef<[u8]>> From<Range<K>> for Scan {
    fn from(range: Range<K>) -> Self {
        Self::new(range.start.as_ref().to_vec(), range.end.as_ref().to_vec())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// In the order of the scan.
    pub rows: Vec<(Key, Value)>,
    /// The page ended at the limit or the byte target, so more may follow its last row.
    pub more: bool,
}
