//! The ranges that a transaction read or wrote, packed like mutations.
//!
//! A packed range is the lengths of its two bounds (2 bytes each, little-endian) and then the
//! bounds. A single key, by far the commonest case, has an end of length zero.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeyRange, codec::DecodeError};

/// One key or a span of keys. Never empty.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConflictRange<'a> {
    Key(&'a [u8]),
    Span { begin: &'a [u8], end: &'a [u8] },
}

impl<'a> ConflictRange<'a> {
    /// The keys in `begin..end`, or `None` if there are none.
    pub fn between(begin: &'a [u8], end: &'a [u8]) -> Option<Self> {
        if end.split_last() == Some((&0, begin)) {
            return Some(Self::Key(begin));
        }
        (begin < end).then_some(Self::Span { begin, end })
    }

    pub fn begin(self) -> &'a [u8] {
        match self {
            Self::Key(begin) | Self::Span { begin, .. } => begin,
        }
    }

    /// Whether this holds any key from `bound` up.
    #[inline]
    pub fn reaches(self, bound: &[u8]) -> bool {
        let (Self::Key(last) | Self::Span { end: last, .. }) = self;
        // Most bounds are the ends of the key space, so a first byte decides. For an empty slice,
        // glibc's `memcmp` takes 100 ns on processors with AVX-512.
        match self {
            _ if last.first() != bound.first() => last.first() > bound.first(),
            Self::Key(key) => key >= bound,
            Self::Span { end, .. } => end > bound,
        }
    }

    #[inline]
    pub fn intersects(self, other: Self) -> bool {
        match (self, other) {
            // The commonest case by far. Most pairs differ in length, and need no comparing.
            (Self::Key(key), Self::Key(other)) => key == other,
            _ => self.reaches(other.begin()) && other.reaches(self.begin()),
        }
    }

    pub fn to_key_range(self) -> KeyRange {
        match self {
            Self::Key(key) => KeyRange::single(key),
            Self::Span { begin, end } => KeyRange::new(begin.to_vec(), end.to_vec()),
        }
    }

    /// One for a key, and two for a span.
    pub fn bounds(self) -> impl Iterator<Item = &'a [u8]> {
        let end = if let Self::Span { end, .. } = self { Some(end) } else { None };
        [self.begin()].into_iter().chain(end)
    }

    pub fn packed_bytes(self) -> usize {
        2 * size_of::<u16>() + self.bounds().map(<[u8]>::len).sum::<usize>()
    }

    /// Its bounds must agree in their first `length` bytes.
    pub(crate) fn without_prefix(self, length: usize) -> Self {
        match self {
            Self::Key(key) => Self::Key(&key[length..]),
            Self::Span { begin, end } => {
                Self::Span { begin: &begin[length..], end: &end[length..] }
            }
        }
    }

    #[inline]
    fn unpack(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&[b0, b1, e0, e1], rest) = bytes.split_first_chunk()?;
        let (begin, rest) = rest.split_at_checked(u16::from_le_bytes([b0, b1]).into())?;
        let (end, rest) = rest.split_at_checked(u16::from_le_bytes([e0, e1]).into())?;
        Some((if end.is_empty() { Self::Key(begin) } else { Self::Span { begin, end } }, rest))
    }
}

impl fmt::Debug for ConflictRange<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_key_range().fmt(f)
    }
}

/// Well-formed packed ranges, in any order, possibly overlapping. Cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct ConflictRanges(Bytes);

impl ConflictRanges {
    /// With more than this, a commit's reads or writes must be [ordered](Self::is_ordered). A
    /// resolver can then go through them once, and all other commits wait while it does.
    pub const UNORDERED_MAX: usize = 256;

    pub fn iter(&self) -> impl Iterator<Item = ConflictRange<'_>> + Clone {
        unpack_all(&self.0)
    }

    /// Each range, with its offset in [`Self::packed`].
    pub fn placed(&self) -> impl Iterator<Item = (ConflictRange<'_>, usize)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (range, place);
            place = self.0.len() - rest.len();
            (range, rest) = ConflictRange::unpack(rest)?;
            Some((range, place))
        })
    }

    /// The range at offset `place`, which must come from [`Self::placed`].
    pub fn at(&self, place: usize) -> ConflictRange<'_> {
        ConflictRange::unpack(&self.0[place..]).expect("a range begins there").0
    }

    /// Whether each range lies wholly below the next.
    pub fn is_ordered(&self) -> bool {
        self.iter().is_sorted_by(|range, next| !range.reaches(next.begin()))
    }

    /// Whether there are over [`Self::UNORDERED_MAX`] ranges and they are out of order, which a
    /// commit may not have.
    pub fn needs_ordering(&self) -> bool {
        self.iter().nth(Self::UNORDERED_MAX).is_some() && !self.is_ordered()
    }

    /// The same keys, sorted and merged if there are too many ranges for a commit to leave them
    /// unordered.
    pub fn ordered_if_many(self) -> Self {
        if self.needs_ordering() { self.ordered() } else { self }
    }

    pub fn ordered(&self) -> Self {
        let mut ranges: Vec<_> = self.iter().collect();
        // A span sorts before the single key with which it begins, so that the merge absorbs the
        // key.
        ranges
            .sort_unstable_by_key(|range| (range.begin(), matches!(range, ConflictRange::Key(_))));
        ranges.dedup_by(|next, merged| {
            let overlaps = merged.reaches(next.begin());
            if let (ConflictRange::Span { end, .. }, ConflictRange::Span { end: further, .. }) =
                (merged, next)
                && overlaps
            {
                *end = (*end).max(*further);
            }
            overlaps
        });
        ranges.into_iter().collect()
    }

    /// The buffer that [`Self::iter`] borrows from, for `slice_ref`.
    pub fn packed(&self) -> &Bytes {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(crate) fn unpack_all(mut packed: &[u8]) -> impl Iterator<Item = ConflictRange<'_>> + Clone {
    std::iter::from_fn(move || {
        let (range, rest) = ConflictRange::unpack(packed)?;
        packed = rest;
        Some(range)
    })
}

impl TryFrom<Bytes> for ConflictRanges {
    type Error = DecodeError;

    fn try_from(packed: Bytes) -> Result<Self, DecodeError> {
        let mut rest = &packed[..];
        while !rest.is_empty() {
            rest = match ConflictRange::unpack(rest) {
                Some((ConflictRange::Key(_), after)) => after,
                Some((ConflictRange::Span { begin, end }, after)) if begin < end => after,
                _ => return Err(DecodeError::Malformed),
            };
        }
        Ok(Self(packed))
    }
}

impl<'a> FromIterator<ConflictRange<'a>> for ConflictRanges {
    fn from_iter<I: IntoIterator<Item = ConflictRange<'a>>>(ranges: I) -> Self {
        let mut builder = ConflictRangesBuilder::default();
        ranges.into_iter().for_each(|range| builder.push(range));
        builder.finish()
    }
}

impl fmt::Debug for ConflictRanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[derive(Clone, Default)]
pub struct ConflictRangesBuilder(pub(crate) Vec<u8>);

impl ConflictRangesBuilder {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds a range, whose bounds the caller has cut to the longest that a key can be.
    pub fn push(&mut self, range: ConflictRange<'_>) {
        self.push_prefixed(&[], range);
    }

    #[inline]
    pub(crate) fn push_prefixed(&mut self, prefix: &[u8], suffix: ConflictRange<'_>) {
        let bounds: [[&[u8]; 2]; 2] = match suffix {
            ConflictRange::Key(key) => [[prefix, key], [&[], &[]]],
            ConflictRange::Span { begin, end } => {
                assert!(begin < end, "empty conflict range");
                [[prefix, begin], [prefix, end]]
            }
        };
        for [prefix, suffix] in bounds {
            let length = u16::try_from(prefix.len() + suffix.len()).expect("bound within limits");
            self.0.extend(length.to_le_bytes());
        }
        for part in bounds.as_flattened().iter().filter(|part| !part.is_empty()) {
            self.0.extend_from_slice(part);
        }
    }

    pub fn extend(&mut self, ranges: &ConflictRanges) {
        self.0.extend_from_slice(&ranges.0);
    }

    pub fn count(&self) -> usize {
        unpack_all(&self.0).count()
    }

    /// The size of the packed ranges, in bytes.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn finish(self) -> ConflictRanges {
        ConflictRanges(self.0.into())
    }
}
