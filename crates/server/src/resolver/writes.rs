//! A list of writes in version order, packed into slabs so that it can be read from its newest
//! end and dropped from its oldest.
//!
//! A packed write is two strings, their lengths (2 bytes each), whether it is a group (1 byte) and
//! its version (8 bytes). The strings are a span's bounds, a key and nothing, or a group's prefix and
//! suffixes.

use std::collections::VecDeque;

use ledgerline_protocol::{ConflictRange, Prefixed, Version};
use ledgerline_runtime::provoke;

/// A write that is larger gets a slab to itself. Tests use tiny slabs, so as to fill many.
const SLAB_BYTES: usize = if cfg!(test) { 42 } else { 2048 };
const TRAILER_BYTES: usize = 13;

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

#[derive(Default)]
pub struct Writes {
    /// Oldest first, each with the version of its newest write.
    full: VecDeque<(Version, Vec<u8>)>,
    open: Vec<u8>,
    newest: Version,
}

impl Writes {
    pub fn slabs(&self) -> usize {
        self.full.len() + usize::from(!self.open.is_empty())
    }

    /// The version of the last write pushed, which can be had without touching a slab.
    pub fn newest(&self) -> Version {
        self.newest
    }

    pub fn push(&mut self, write: Write<'_>) {
        let (begin, end): (&[u8], &[u8]) = match write.keys {
            Keys::Range(ConflictRange::Key(key)) => (key, &[]),
            Keys::Range(ConflictRange::Span { begin, end }) => (begin, end),
            Keys::Group(Prefixed { prefix, suffixes }) => (prefix, suffixes),
        };
        let bytes = begin.len() + end.len() + TRAILER_BYTES;
        if self.open.len() + bytes > self.open.capacity() {
            let least = if provoke("resolver: made a slab for one write") { 0 } else { SLAB_BYTES };
            let slab = std::mem::replace(&mut self.open, Vec::with_capacity(bytes.max(least)));
            if !slab.is_empty() {
                self.full.push_back((self.newest, slab));
            }
        }
        let mut trailer = [0; TRAILER_BYTES];
        trailer[..2].copy_from_slice(&(begin.len() as u16).to_le_bytes());
        trailer[2..4].copy_from_slice(&(end.len() as u16).to_le_bytes());
        trailer[4] = matches!(write.keys, Keys::Group(_)).into();
        trailer[5..].copy_from_slice(&write.version.0.to_le_bytes());
        self.open.extend_from_slice(begin);
        self.open.extend_from_slice(end);
        self.open.extend_from_slice(&trailer);
        self.newest = write.version;
    }

    /// The writes above `version`, newest first.
    pub fn after(&self, version: Version) -> impl Iterator<Item = Write<'_>> {
        let mut slabs = self.full.iter();
        let mut rest = &self.open[..];
        std::iter::from_fn(move || {
            if rest.is_empty() {
                rest = &slabs.next_back()?.1;
            }
            let write;
            (rest, write) = unpack_last(rest)?;
            (write.version > version).then_some(write)
        })
    }

    pub fn clear(&mut self) {
        self.full.clear();
        self.open.clear();
    }

    /// Frees the slabs that hold nothing above `version`.
    pub fn forget_through(&mut self, version: Version) {
        if self.newest <= version {
            *self = Self::default();
        }
        while self.full.front().is_some_and(|(newest, _)| *newest <= version) {
            self.full.pop_front();
        }
    }
}

fn unpack_last(slab: &[u8]) -> Option<(&[u8], Write<'_>)> {
    let (rest, &[b0, b1, e0, e1, is_group, ref version @ ..]) =
        slab.split_last_chunk::<TRAILER_BYTES>()?;
    let (rest, end) = rest.split_at(rest.len() - usize::from(u16::from_le_bytes([e0, e1])));
    let (rest, begin) = rest.split_at(rest.len() - usize::from(u16::from_le_bytes([b0, b1])));
    let keys = match (is_group, end) {
        (0, []) => Keys::Range(ConflictRange::Key(begin)),
        (0, _) => Keys::Range(ConflictRange::Span { begin, end }),
        _ => Keys::Group(Prefixed { prefix: begin, suffixes: end }),
    };
    Some((rest, Write { keys, version: Version(u64::from_le_bytes(*version)) }))
}
