//! One bucket's writes, in version order, so that they can be read from the newest end and dropped
//! from the oldest.
//!
//! Their keys are packed into slabs. Beside those is an index with each write's version and
//! [`Digest`]. A read goes through the index, at a nanosecond a write, and into a slab only where the
//! digests overlap. Otherwise an old read would cost a cache miss for each newer write, and a
//! resolver that had fallen behind would get slower for it.
//!
//! A packed write is two strings, their lengths (2 bytes each) and whether it is a group (1 byte).
//! The strings are a span's bounds, a key and nothing, or a group's prefix and suffixes.

use std::collections::VecDeque;

use ledgerline_protocol::{ConflictRange, Prefixed, Version};
use ledgerline_runtime::provoke;

/// A write that is larger gets a slab to itself. Tests use tiny slabs, so as to fill many.
const SLAB_BYTES: usize = if cfg!(test) { 26 } else { 2048 };
const HEADER_BYTES: usize = 5;

#[derive(Clone, Copy)]
pub struct Write<'a> {
    pub keys: Keys<'a>,
    pub version: Version,
}

#[derive(Clone, Copy)]
pub enum Keys<'a> {
    Range(ConflictRange<'a>),
    /// All that one transaction wrote.
    Group(Prefixed<'a>),
}

/// Where some of a bucket's keys lie in it: the least and the greatest value of the four bytes after
/// those that all its keys share. Keys whose digests do not overlap are different.
#[derive(Clone, Copy)]
pub struct Digest {
    pub low: u32,
    pub high: u32,
}

impl Digest {
    pub const ALL: Self = Self { low: 0, high: u32::MAX };

    /// Of the keys that begin with `prefix`, in a bucket whose keys share `shared` bytes.
    #[inline]
    pub fn of_prefix(prefix: &[u8], shared: usize) -> Self {
        let rest = &prefix[shared..];
        let padded = |padding: u8| match rest.first_chunk() {
            Some(&bytes) => bytes,
            None => std::array::from_fn(|at| rest.get(at).copied().unwrap_or(padding)),
        };
        Self { low: u32::from_be_bytes(padded(0)), high: u32::from_be_bytes(padded(0xff)) }
    }
}

struct Entry {
    version: Version,
    digest: Digest,
    /// Counts, and wraps, from the bucket's first slab ever.
    slab: u32,
    offset: u32,
}

#[derive(Default)]
pub struct Writes {
    /// Oldest first, as are the slabs.
    index: VecDeque<Entry>,
    full: VecDeque<Vec<u8>>,
    open: Vec<u8>,
    slabs_dropped: u32,
    newest: Version,
    /// How many first bytes the digests leave out. It may change only while there are no writes.
    pub shared: usize,
}

impl Writes {
    pub fn slabs(&self) -> usize {
        self.full.len() + usize::from(!self.open.is_empty())
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let slabs = self.full.iter().chain([&self.open]);
        slabs.map(Vec::capacity).sum::<usize>() + self.index.len() * size_of::<Entry>()
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// The version of the last write pushed, which can be had without touching the index.
    pub fn newest(&self) -> Version {
        self.newest
    }

    /// Returns the bytes that the write takes, with the end of a slab that it leaves unused.
    pub fn push(&mut self, Write { keys, version }: Write<'_>, digest: Digest) -> usize {
        let (first, second): (&[u8], &[u8]) = match keys {
            Keys::Range(ConflictRange::Key(key)) => (key, &[]),
            Keys::Range(ConflictRange::Span { begin, end }) => (begin, end),
            Keys::Group(Prefixed { prefix, suffixes }) => (prefix, suffixes),
        };
        let bytes = HEADER_BYTES + first.len() + second.len();
        let mut unused = 0;
        if self.open.len() + bytes > self.open.capacity() {
            let least = if provoke("resolver: made a slab for one write") { 0 } else { SLAB_BYTES };
            let slab = std::mem::replace(&mut self.open, Vec::with_capacity(bytes.max(least)));
            if !slab.is_empty() {
                unused = slab.capacity() - slab.len();
                self.full.push_back(slab);
            }
        }
        let slab = self.slabs_dropped.wrapping_add(self.full.len() as u32);
        self.index.push_back(Entry { version, digest, slab, offset: self.open.len() as u32 });
        let [[f0, f1], [s0, s1]] = [first, second].map(|it| (it.len() as u16).to_le_bytes());
        self.open.extend_from_slice(&[f0, f1, s0, s1, matches!(keys, Keys::Group(_)).into()]);
        self.open.extend_from_slice(first);
        self.open.extend_from_slice(second);
        self.newest = version;
        bytes + size_of::<Entry>() + unused
    }

    /// The writes above `version`, newest first.
    pub fn after(&self, version: Version) -> impl Iterator<Item = Write<'_>> {
        let entries = self.index.iter().rev().take_while(move |entry| entry.version > version);
        entries.map(|entry| Write { keys: self.keys_of(entry), version: entry.version })
    }

    /// Tries `test` on the writes above `version` whose digests overlap `digest`. Also returns how
    /// many writes it has gone through.
    #[inline]
    pub fn find_map<T>(
        &self,
        version: Version,
        digest: Digest,
        mut test: impl FnMut(Keys<'_>) -> Option<T>,
    ) -> (Option<T>, usize) {
        let mut count = 0;
        let entries = self.index.iter().rev().take_while(|entry| entry.version > version);
        let found = entries
            .inspect(|_| count += 1)
            .filter(|entry| (entry.digest.low <= digest.high) & (digest.low <= entry.digest.high))
            .find_map(|entry| test(self.keys_of(entry)));
        (found, count)
    }

    pub fn clear(&mut self) {
        self.index.clear();
        self.full.clear();
        self.open.clear();
    }

    /// Frees the slabs that hold nothing above `version`.
    pub fn forget_through(&mut self, version: Version) {
        self.index.drain(..self.index.partition_point(|entry| entry.version <= version));
        let Some(oldest) = self.index.front() else { return *self = Self::default() };
        self.full.drain(..oldest.slab.wrapping_sub(self.slabs_dropped) as usize);
        self.slabs_dropped = oldest.slab;
    }

    fn keys_of(&self, entry: &Entry) -> Keys<'_> {
        let slab = self.full.get(entry.slab.wrapping_sub(self.slabs_dropped) as usize);
        let packed = &slab.unwrap_or(&self.open)[entry.offset as usize..];
        let (&[f0, f1, s0, s1, is_group], rest) =
            packed.split_first_chunk::<HEADER_BYTES>().expect("a write begins there");
        let (first, rest) = rest.split_at(u16::from_le_bytes([f0, f1]).into());
        match (is_group, &rest[..u16::from_le_bytes([s0, s1]).into()]) {
            (0, []) => Keys::Range(ConflictRange::Key(first)),
            (0, end) => Keys::Range(ConflictRange::Span { begin: first, end }),
            (_, suffixes) => Keys::Group(Prefixed { prefix: first, suffixes }),
        }
    }
}
