//! What a resident partition has been given since its last flush.
//!
//! Its layer cannot tell, since that has all rows and no tombstones. With a delta it is flushed as a paged-out
//! partition is, at a cost that follows the changes and not its size. A second layer would make each write edit two
//! leaves, so the changes are only appended here, and are sorted by the flush.

use std::ops::Range;

use super::journal::Sequence;
use super::layer::{Layer, borrowed};
use super::leaf::{self, Decoded, Row, Tombstones};

/// It is written and read as this, in postcard's encoding: the journal's record, a clear, and a leaf of later rows.
type Piece<'a> = (Sequence, Option<(&'a [u8], &'a [u8])>, &'a [u8]);

#[derive(Clone, Default)]
pub struct Delta(Vec<u8>);

impl Delta {
    /// The changes that the `layer` of a paged-out partition has had `since` a record.
    pub fn of(layer: &Layer, since: Sequence) -> Self {
        let mut delta = Self::default();
        layer.clears().iter().for_each(|it| delta.append(since, Some(borrowed(it)), &[]));
        layer.leaves().for_each(|leaf| delta.append(since, None, leaf));
        delta
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity()
    }

    /// Adds a `clear`, and then `rows`. `None` if it would have more than `bytes_max`.
    pub fn with(
        mut self,
        sequence: Sequence,
        clear: Option<Range<&[u8]>>,
        rows: &[Row],
        bytes_max: usize,
    ) -> Option<Self> {
        let room = bytes_max.checked_sub(self.bytes())?;
        let bytes = rows.iter().map(leaf::bytes_max).sum::<usize>();
        let (mut leaf, mut previous) = (Vec::with_capacity(bytes.min(room)), &[][..]);
        for row in rows {
            leaf::push(&mut leaf, std::mem::replace(&mut previous, row.0), *row);
            if leaf.len() > room {
                return None;
            }
        }
        self.append(sequence, clear, &leaf);
        Some(self)
    }

    /// What is left once its first `bytes` have been flushed, and the first record of that.
    pub fn after(&self, bytes: usize) -> (Self, Option<Sequence>) {
        let rest = Self(self.0[bytes..].into());
        let since = rest.pieces().next().map(|(sequence, ..)| sequence);
        (rest, since)
    }

    /// The layer that a partition of `range` would have, had it been paged out all the time.
    pub fn to_layer(&self, range: Range<&[u8]>) -> Layer {
        let (mut layer, mut decoded) = (Layer::new(range.clone()), Decoded::default());
        for (_, clear, leaf) in self.pieces() {
            if let Some((start, end)) = clear {
                layer.install(&mut layer.clearing(start..end, &[], &mut |_| {}));
                layer.add_clear(start..end);
            }
            let rows = Vec::from_iter(decoded.rows(leaf, range.clone()));
            layer.install(&mut layer.merging(&rows, Tombstones::Keep, &mut |_| {}));
        }
        layer
    }

    fn append(&mut self, sequence: Sequence, clear: Option<Range<&[u8]>>, leaf: &[u8]) {
        // Serde takes a slice a byte at a time, but encodes it as its length and its bytes.
        let head = (sequence, clear.map(|it| (it.start, it.end)), leaf.len());
        postcard::to_io(&head, &mut self.0).expect("a Vec takes any write");
        self.0.extend_from_slice(leaf);
    }

    fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let piece;
            let bytes = Some(rest).filter(|it| !it.is_empty())?;
            (piece, rest) = postcard::take_from_bytes(bytes).expect("a malformed delta");
            Some(piece)
        })
    }
}
