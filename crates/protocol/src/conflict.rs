//! The ranges that a transaction read or wrote, packed like mutations.
//!
//! A packed range is the lengths of its two bounds (2 bytes each, little-endian) and then the
//! bounds. A single key, by far the commonest case, has an end of length zero.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeyRange, codec::DecodeError};

/// Never empty.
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
    pub fn reaches(self, bound: &[u8]) -> bool {
        match self {
            Self::Key(key) => key >= bound,
            Self::Span { end, .. } => end > bound,
        }
    }

    pub fn intersects(self, other: Self) -> bool {
        self.reaches(other.begin()) && other.reaches(self.begin())
    }

    pub fn to_key_range(self) -> KeyRange {
        match self {
            Self::Key(key) => KeyRange::single(key),
            Self::Span { begin, end } => KeyRange::new(begin.to_vec(), end.to_vec()),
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
    /// Resolvers take so many bytes of writes much faster in order.
    pub const SORTED_BYTES_MIN: usize = 128 << 10;

    pub fn iter(&self) -> impl Iterator<Item = ConflictRange<'_>> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (range, after) = ConflictRange::unpack(rest)?;
            rest = after;
            Some(range)
        })
    }

    /// Each, with where it ends in [`Self::packed`].
    pub fn with_ends(&self) -> impl Iterator<Item = (ConflictRange<'_>, usize)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let range;
            (range, rest) = ConflictRange::unpack(rest)?;
            Some((range, self.0.len() - rest.len()))
        })
    }

    /// In the order of their beginnings, if they are many.
    pub fn sorted_if_many(self) -> Self {
        if self.0.len() < Self::SORTED_BYTES_MIN {
            return self;
        }
        let mut ranges: Vec<_> = self.iter().collect();
        ranges.sort_unstable_by_key(|range| range.begin());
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

impl TryFrom<Bytes> for ConflictRanges {
    type Error = DecodeError;

    fn try_from(packed: Bytes) -> Result<Self, DecodeError> {
        let mut rest = &packed[..];
        while !rest.is_empty() {
            rest = match ConflictRange::unpack(rest) {
                Some((range, after)) if range.reaches(range.begin()) => after,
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
pub struct ConflictRangesBuilder(Vec<u8>);

impl ConflictRangesBuilder {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// The caller has cut the bounds down to what a key can be.
    pub fn push(&mut self, range: ConflictRange<'_>) {
        let bounds = match range {
            ConflictRange::Key(key) => [key, &[]],
            ConflictRange::Span { begin, end } => {
                assert!(begin < end, "empty conflict range");
                [begin, end]
            }
        };
        for bound in bounds {
            self.0.extend(u16::try_from(bound.len()).expect("bound within limits").to_le_bytes());
        }
        bounds.iter().for_each(|bound| self.0.extend_from_slice(bound));
    }

    pub fn extend(&mut self, ranges: &ConflictRanges) {
        self.0.extend_from_slice(&ranges.0);
    }

    /// In packed bytes.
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
