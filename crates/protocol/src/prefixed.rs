//! Conflict ranges with their common prefix taken out.
//!
//! Most transactions write a dozen keys of one tenant, user or record. Their common prefix is most
//! of their bytes, and tells where all of them lie without a look at any.

use bytes::Bytes;

use crate::{ConflictRange, ConflictRanges, ConflictRangesBuilder, Key};

/// Ranges whose bounds all begin with one prefix, which may be empty. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct PrefixedRanges {
    prefix: Key,
    suffixes: ConflictRanges,
}

/// [`PrefixedRanges`], borrowed.
#[derive(Clone, Copy)]
pub struct Prefixed<'a> {
    pub prefix: &'a [u8],
    /// As [`ConflictRanges::packed`].
    pub suffixes: &'a [u8],
}

impl PrefixedRanges {
    /// These two bound the work of putting a prefix back.
    const PREFIX_BYTES_MAX: usize = 255;
    const PACKED_BYTES_MAX: usize = 16 << 10;

    /// `None` if they are too few or too large to have a prefix.
    pub(crate) fn new(prefix: Key, suffixes: ConflictRanges) -> Option<Self> {
        let is_small = prefix.len() <= Self::PREFIX_BYTES_MAX
            && (1..=Self::PACKED_BYTES_MAX).contains(&suffixes.packed().len());
        (prefix.is_empty() || is_small).then_some(Self { prefix, suffixes })
    }

    /// The prefix to take out of ranges with these bounds, which take `packed_bytes` in all.
    pub(crate) fn prefix_of<'a>(
        mut bounds: impl Iterator<Item = &'a [u8]>,
        packed_bytes: usize,
    ) -> &'a [u8] {
        let (Some(first), Some(second), ..=Self::PACKED_BYTES_MAX) =
            (bounds.next(), bounds.next(), packed_bytes)
        else {
            return &[];
        };
        let longest = &first[..first.len().min(Self::PREFIX_BYTES_MAX)];
        bounds.fold(common_prefix(longest, second), common_prefix)
    }

    /// By as many bytes.
    pub(crate) fn replace_suffixes(&mut self, suffixes: ConflictRanges) {
        self.suffixes = suffixes;
    }

    pub fn prefix(&self) -> &Key {
        &self.prefix
    }

    pub fn borrowed(&self) -> Prefixed<'_> {
        Prefixed { prefix: &self.prefix, suffixes: self.suffixes.packed() }
    }

    pub fn count(&self) -> usize {
        self.suffixes.iter().count()
    }

    pub fn is_empty(&self) -> bool {
        self.suffixes.is_empty()
    }

    /// The ranges themselves.
    pub fn expand(&self) -> ConflictRanges {
        if self.prefix.is_empty() { self.suffixes.clone() } else { self.borrowed().expand() }
    }
}

/// Takes no prefix out.
impl From<ConflictRanges> for PrefixedRanges {
    fn from(suffixes: ConflictRanges) -> Self {
        Self { prefix: Bytes::new(), suffixes }
    }
}

impl Prefixed<'_> {
    pub fn bytes(self) -> usize {
        self.prefix.len() + self.suffixes.len()
    }

    /// Whether `range` holds any key that begins with the prefix.
    pub fn may_intersect(self, range: ConflictRange<'_>) -> bool {
        let begin = range.begin();
        begin.starts_with(self.prefix)
            || matches!(range, ConflictRange::Span { end, .. } if begin < self.prefix && self.prefix < end)
    }

    pub fn intersects(self, range: ConflictRange<'_>) -> bool {
        let mut suffixes = crate::conflict::unpack_all(self.suffixes);
        match range {
            ConflictRange::Key(key) => key.strip_prefix(self.prefix).is_some_and(|key| {
                suffixes.any(|suffix| suffix.intersects(ConflictRange::Key(key)))
            }),
            ConflictRange::Span { begin, end } => {
                // A bound that lacks the prefix lies beyond all keys that have it.
                let [begin, end] = [begin, end].map(|bound| bound.strip_prefix(self.prefix));
                self.may_intersect(range)
                    && suffixes.any(|suffix| {
                        begin.is_none_or(|begin| suffix.reaches(begin))
                            && end.is_none_or(|end| suffix.begin() < end)
                    })
            }
        }
    }

    /// The ranges themselves.
    pub fn expand(self) -> ConflictRanges {
        let suffixes = crate::conflict::unpack_all(self.suffixes);
        let bytes = self.suffixes.len() + self.prefix.len() * (suffixes.clone().count() + 1);
        let mut ranges = ConflictRangesBuilder::with_capacity(bytes);
        suffixes.for_each(|suffix| ranges.push_prefixed(self.prefix, suffix));
        ranges.finish()
    }
}

fn common_prefix<'a>(prefix: &'a [u8], bound: &[u8]) -> &'a [u8] {
    if bound.starts_with(prefix) {
        return prefix;
    }
    &prefix[..prefix.iter().zip(bound).take_while(|(a, b)| a == b).count()]
}
