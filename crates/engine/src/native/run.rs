//! A run: a layer on disk. Its leaves are records of a value file, and so is the directory that follows them.
//!
//! ```text
//! directory   the length of the clears (LEB128), the clears, and the fences. Both are encoded as leaves
//! clear       the start of the range as key, and its end as value
//! fence       the shortest key that parts a leaf from the one before. The value is a pointer and a Bloom filter
//! ```
//!
//! A partition's oldest run has empty filters, since most reads that get so far find their key.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::layer::{KeyRange, Layer};
use super::leaf::{self, Cursor, Entry, Tombstones};
use crate::values::{Appender, FileNumber, Pointer};

/// Seeds the checksums of leaves and directories. No row has this key.
pub const RECORD_KEY: &[u8] = crate::KEY_END;
/// These let about one absent key in a hundred through.
const FILTER_BITS_PER_KEY: usize = 10;
const FILTER_PROBES: u32 = 5;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub directory: Pointer,
    /// Of all its records.
    pub bytes: u64,
    pub rows: u64,
    /// An estimate of the older rows that its tombstones and clears hide.
    pub deleted_rows: u64,
    /// Of the records that its rows point to.
    pub value_bytes: u64,
}

impl Run {
    /// Stands for changes that are lost. No file has the number 0, so a read that gets this far fails as corrupt.
    pub fn lost() -> Self {
        let directory = Pointer { file: 0, offset: 0, bytes: 0 };
        Self { directory, bytes: 0, rows: 1, deleted_rows: 0, value_bytes: 0 }
    }

    /// Stands for a partition's rows in the [old index](super::old_index) that has this `fingerprint`.
    pub fn old_index(fingerprint: u64) -> Self {
        let directory = Pointer { file: FileNumber::MAX, offset: fingerprint, bytes: 0 };
        Self { directory, rows: 0, ..Self::lost() }
    }

    pub fn is_old_index(&self) -> bool {
        self.directory.file == FileNumber::MAX
    }

    pub fn write(layer: &Layer, tombstones: Tombstones, file: &mut Appender) -> io::Result<Self> {
        let (mut clears, mut previous) = (Vec::new(), &[][..]);
        for clear in layer.clears() {
            leaf::push(&mut clears, previous, (&clear.start, Entry::Inline(&clear.end)));
            previous = &clear.start;
        }
        let mut directory = postcard::to_stdvec(&clears).expect("a Vec takes any write");
        let (start, mut rows, mut deleted_rows, mut value_bytes) = (file.len(), 0, 0, 0);
        let (mut key, mut hashes, mut body) = (Vec::new(), Vec::new(), Vec::new());
        let mut previous = None;
        for leaf in layer.leaves() {
            let first = leaf::first_key(leaf);
            let fence = previous.map_or(&[][..], |_| &first[..=leaf::shared_bytes(&key, first)]);
            let mut cursor = Cursor::new(leaf, &[], &mut key);
            while let Some((key, entry)) = cursor.row() {
                hashes.extend((tombstones == Tombstones::Keep).then(|| XxHash3_64::oneshot(key)));
                rows += 1;
                deleted_rows += u64::from(entry == Entry::Deleted);
                value_bytes += entry.pointer().map_or(0, Pointer::record_bytes);
                cursor.advance();
            }
            body.clear();
            postcard::to_io(&file.append(RECORD_KEY, leaf)?, &mut body)
                .expect("a Vec takes any write");
            let (filter_start, filter_bytes) =
                (body.len(), (hashes.len() * FILTER_BITS_PER_KEY).div_ceil(8));
            body.resize(filter_start + filter_bytes, 0);
            for (byte, bit) in hashes.drain(..).flat_map(|hash| probes(hash, filter_bytes)) {
                body[filter_start + byte] |= bit;
            }
            leaf::push(&mut directory, previous.unwrap_or_default(), (fence, Entry::Inline(&body)));
            previous = Some(fence);
        }
        let directory = file.append(RECORD_KEY, &directory)?;
        Ok(Self { directory, bytes: file.len() - start, rows, deleted_rows, value_bytes })
    }
}

fn probes(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..FILTER_PROBES).map(move |probe| {
        let bit = (u64::from(hash.rotate_left(13 * probe) as u32) * 8 * filter_bytes as u64) >> 32;
        (bit as usize / 8, 1 << (bit % 8))
    })
}

#[derive(Clone, Copy, Default)]
pub struct Directory<'a> {
    pub clears: &'a [u8],
    pub fences: &'a [u8],
}

impl<'a> Directory<'a> {
    pub fn new(record: &'a [u8]) -> Self {
        let (clears, fences) = postcard::take_from_bytes(record).expect("a malformed directory");
        Self { clears, fences }
    }

    /// The leaf that may have `key`.
    pub fn leaf_of(self, key: &[u8]) -> Option<Pointer> {
        let (pointer, filter) = decode_fence(leaf::floor(self.fences, key)?);
        let is_set = |(byte, bit): (usize, u8)| filter[byte] & bit != 0;
        (filter.is_empty() || probes(XxHash3_64::oneshot(key), filter.len()).all(is_set))
            .then_some(pointer)
    }

    pub fn clears_key(self, key: &[u8]) -> bool {
        leaf::floor(self.clears, key).is_some_and(|end| key < inline(end))
    }

    pub fn clears(self) -> Vec<KeyRange> {
        let (mut key, mut clears) = (Vec::new(), Vec::new());
        let mut cursor = Cursor::new(self.clears, &[], &mut key);
        while let Some((start, end)) = cursor.row() {
            clears.push(start.into()..inline(end).into());
            cursor.advance();
        }
        clears
    }

    /// Shows `visit` the fences from `start` on, with their leaves, for as long as it returns true.
    pub fn visit_fences(self, start: &[u8], mut visit: impl FnMut(&[u8], Entry) -> bool) {
        let mut key = Vec::new();
        let mut cursor = Cursor::new(self.fences, start, &mut key);
        while cursor.row().is_some_and(|(fence, entry)| visit(fence, entry)) {
            cursor.advance();
        }
    }

    /// The leaves that may have rows of `range`.
    pub fn leaves_in(self, range: Range<&[u8]>) -> Vec<Pointer> {
        let mut leaves =
            Vec::from_iter(leaf::floor(self.fences, range.start).map(|it| decode_fence(it).0));
        self.visit_fences(range.start, |fence, entry| {
            leaves
                .extend((range.start < fence && fence < range.end).then(|| decode_fence(entry).0));
            fence < range.end
        });
        leaves
    }
}

pub fn inline(entry: Entry<'_>) -> &[u8] {
    let Entry::Inline(body) = entry else { panic!("a malformed directory") };
    body
}

pub fn decode_fence(entry: Entry<'_>) -> (Pointer, &[u8]) {
    postcard::take_from_bytes(inline(entry)).expect("a malformed fence")
}
