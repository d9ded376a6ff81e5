//! Keys, and ranges of them. Keys are ordered as bytes.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub type Key = Bytes;
pub type Value = Bytes;

/// Keys from here up belong to the system.
pub const SYSTEM_BEGIN: &[u8] = b"\xff";
/// No key from here up is ever stored.
pub const KEYSPACE_END: &[u8] = b"\xff\xff";
/// The one system key that any client may read, and set to a versionstamp.
pub const METADATA_VERSION_KEY: &[u8] = b"\xff/metadataVersion";

/// The first key that sorts after `key`.
pub fn key_after(key: &[u8]) -> Key {
    [key, &[0]].concat().into()
}

/// The first key that sorts after all that begin with `prefix`, if there is one.
pub fn prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

/// The length of the longest prefix of both.
#[inline]
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// The keys from `begin` up to, but not including, `end`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub begin: Key,
    pub end: Key,
}

impl KeyRange {
    pub const ALL: Self = Self::of_static(b"", KEYSPACE_END);
    pub const USER: Self = Self::of_static(b"", SYSTEM_BEGIN);
    pub const SYSTEM: Self = Self::of_static(SYSTEM_BEGIN, KEYSPACE_END);

    pub fn new(begin: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { begin: begin.into(), end: end.into() }
    }

    pub const fn of_static(begin: &'static [u8], end: &'static [u8]) -> Self {
        Self { begin: Bytes::from_static(begin), end: Bytes::from_static(end) }
    }

    /// The range that holds `key` and nothing else.
    pub fn single(key: &[u8]) -> Self {
        let end = key_after(key);
        Self { begin: end.slice(..key.len()), end }
    }

    /// The keys that start with `prefix`. The empty prefix gives all but the system's.
    pub fn prefix(prefix: &[u8]) -> Self {
        let end = match prefix_end(prefix) {
            Some(end) => end,
            None if prefix.is_empty() => SYSTEM_BEGIN.to_vec(),
            None => prefix.max(KEYSPACE_END).to_vec(),
        };
        Self::new(prefix.to_vec(), end)
    }

    pub fn is_empty(&self) -> bool {
        self.begin >= self.end
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.begin <= *key && *key < *self.end
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.begin <= other.begin && other.end <= self.end
    }

    pub fn intersects(&self, other: &Self) -> bool {
        (&self.begin).max(&other.begin) < (&self.end).min(&other.end)
    }

    pub fn intersection(&self, other: &Self) -> Option<Self> {
        let (begin, end) = ((&self.begin).max(&other.begin), (&self.end).min(&other.end));
        (begin < end).then(|| Self::new(begin.clone(), end.clone()))
    }
}

impl fmt::Display for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"..\"{}\"", self.begin.escape_ascii(), self.end.escape_ascii())
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
