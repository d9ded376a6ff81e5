//! A run: a layer on disk. Its leaves are records of a value file, and so is the directory that follows them.
//!
//! ```text
//! directory   the signposts, if it has any; the length of the clears (LEB128), the clears, and the fences
//! signposts   the byte 1, which no length of clears is; their length (LEB128), and some of the fences' keys.
//!             The value of each is its fence's offset (LEB128)
//! clear       the start of the range as key, and its end as value
//! fence       the shortest key that parts a leaf from the one before. The value is a pointer and a Bloom filter
//! ```
//!
//! All three lists are encoded as leaves. A partition's oldest run has empty filters, since most reads that get so far find their key.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::layer::{KeyRange, Layer};
use super::leaf::{self, Cursor, Entry, Floor, Position, Tombstones};
use crate::values::{Appender, FileNumber, Pointer};

/// Seeds the checksums of leaves and directories. No row has this key.
pub const RECORD_KEY: &[u8] = crate::KEY_END;
/// These let about one absent key in a hundred through.
const FILTER_BITS_PER_KEY: usize = 10;
const FILTER_PROBES: u32 = 5;
const HAS_SIGNPOSTS: u8 = 1;
/// A search walks half of the signposts, and then half of so many bytes of fences. An oldest run has about 12,000.
const BYTES_FOR_A_SIGNPOST: usize = 448;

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
        let (mut fences, mut signposts, mut last_signpost) = (Vec::new(), Vec::new(), &[][..]);
        let (start, mut rows, mut deleted_rows, mut value_bytes) = (file.len(), 0, 0, 0);
        let (mut key, mut hashes, mut body) = (Vec::new(), Vec::new(), Vec::new());
        let mut previous = None;
        let mut last_offset = 0;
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
            if fences.len() >= last_offset + BYTES_FOR_A_SIGNPOST {
                let offset = postcard::to_stdvec(&fences.len()).expect("a Vec takes any write");
                leaf::push(&mut signposts, last_signpost, (fence, Entry::Inline(&offset)));
                (last_signpost, last_offset) = (fence, fences.len());
            }
            leaf::push(&mut fences, previous.unwrap_or_default(), (fence, Entry::Inline(&body)));
            previous = Some(fence);
        }
        let directory =
            Directory { signposts: &signposts, clears: &clears, fences: &fences }.encode();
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
    signposts: &'a [u8],
    pub clears: &'a [u8],
    pub fences: &'a [u8],
}

impl<'a> Directory<'a> {
    pub fn new(record: &'a [u8]) -> Self {
        let take = |bytes| postcard::take_from_bytes(bytes).expect("a malformed directory");
        let (signposts, rest) =
            record.strip_prefix(&[HAS_SIGNPOSTS]).map_or((&[][..], record), take);
        let (clears, fences) = take(rest);
        Self { signposts, clears, fences }
    }

    fn encode(self) -> Vec<u8> {
        let mut record = Vec::new();
        if !self.signposts.is_empty() {
            postcard::to_io(&(HAS_SIGNPOSTS, self.signposts), &mut record)
                .expect("a Vec takes any write");
        }
        postcard::to_io(self.clears, &mut record).expect("a Vec takes any write");
        record.extend_from_slice(self.fences);
        record
    }

    /// The last fence at or before `key`.
    #[inline]
    fn floor(self, key: &[u8]) -> Option<Floor<'a>> {
        let Some(signpost) = Floor::of(self.signposts, key) else {
            return Floor::of(self.fences, key);
        };
        let offset: usize =
            postcard::from_bytes(inline(signpost.entry())).expect("a malformed signpost");
        let rest = &self.fences[offset..];
        leaf::prefetched(&rest[..rest.len().min(BYTES_FOR_A_SIGNPOST)]);
        Some(Floor::beyond(signpost, rest, key))
    }

    /// Takes `position` to the fence of the leaf that may have `key`.
    pub fn seek(self, position: &mut Position, key: &[u8]) {
        position.seek_floor(self.fences, self.floor(key), key);
    }

    /// The leaf that may have `key`.
    pub fn leaf_of(self, key: &[u8]) -> Option<Pointer> {
        let (pointer, filter) = decode_fence(self.floor(key)?.entry());
        let is_set = |(byte, bit): (usize, u8)| filter[byte] & bit != 0;
        (filter.is_empty() || probes(XxHash3_64::oneshot(key), filter.len()).all(is_set))
            .then_some(pointer)
    }

    pub fn clears_key(self, key: &[u8]) -> bool {
        Floor::of(self.clears, key).is_some_and(|it| key < inline(it.entry()))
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
        let mut at = Position::default();
        self.seek(&mut at, start);
        at.skip_to(self.fences, start);
        while at.key().is_some_and(|fence| visit(fence, at.entry(self.fences))) {
            at.advance(self.fences);
        }
    }

    /// The leaves that may have rows of `range`.
    pub fn leaves_in(self, range: Range<&[u8]>) -> Vec<Pointer> {
        let mut leaves =
            Vec::from_iter(self.floor(range.start).map(|it| decode_fence(it.entry()).0));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::files::MemoryFolder;
    use crate::values::ValueFiles;

    #[test]
    fn signposts_lead_to_the_fences_that_a_walk_finds() {
        // Some keys are prefixes of others.
        let key = |row: u32| format!("k{row:05}").trim_end_matches('0').as_bytes().to_vec();
        let (keys, value) = (Vec::from_iter((0..9000).step_by(3).map(key)), [7; 600]);
        let rows = Vec::from_iter(keys.iter().map(|it| (&it[..], Entry::Inline(&value))));
        let mut layer = Layer::new(&[]..crate::KEY_END);
        layer.install(&mut layer.merging(&rows, Tombstones::Drop, &mut |_| {}));
        layer.add_clear(b"a"..b"b");
        let files = ValueFiles::open(Arc::new(MemoryFolder::default())).unwrap();
        let mut file = files.create(1).unwrap();
        let run = Run::write(&layer, Tombstones::Drop, &mut file).unwrap();
        file.sync().unwrap();
        let (mut reads, mut record) = (crate::values::Reads::default(), Vec::new());
        reads.add(0, RECORD_KEY, run.directory, files.get(1).unwrap());
        reads.run(|_, it| record = it.into()).unwrap();

        let posted = Directory::new(&record);
        assert!(leaf::entries(posted.signposts).count() > 10 && posted.clears_key(b"a"));
        let plain = Directory { signposts: &[], ..posted }.encode();
        let (plain, mut all) = (Directory::new(&plain), Vec::new());
        plain.visit_fences(&[], |fence, _| {
            all.push(fence.to_vec());
            true
        });
        for key in (0..9100).map(key) {
            assert_eq!(posted.leaf_of(&key), plain.leaf_of(&key));
            let mut next = Vec::new();
            posted.visit_fences(&key, |fence, _| {
                next.push(fence.to_vec());
                next.len() < 2
            });
            assert!(next.iter().eq(all.iter().filter(|it| **it >= key).take(2)));
        }
    }
}
