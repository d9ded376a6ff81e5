//! The format of range files and log files. Numbers are little-endian.
//!
//! | bytes | |
//! |---|---|
//! | 8 | `LLBKUP`, a zero, and the format, which is 1 |
//! | | then any number of *blocks*, each of: |
//! | 8 | a version |
//! | 4 | the length of the rest of the block |
//! | | mutations, each a kind (1 byte), the key's length (2), the operand's (4), the key, the operand |
//!
//! A log file has a block for each version at which something was committed, in order. A range file
//! has its rows as sets, in key order. The manifest has each file's length and checksum.
//!
//! Format 2 is compressed. After its first 8 bytes come the length of the blocks (4), and the blocks
//! as one LZ4 block.

use bytes::{Buf, BufMut, Bytes};
use ledgerline_protocol::{Key, Mutations, Version, messages::changes::Committed};

const HEADER: &[u8; 8] = b"LLBKUP\x00\x01";
const COMPRESSED_HEADER: &[u8; 8] = b"LLBKUP\x00\x02";
/// LZ4 cannot shrink anything to less than this fraction.
const COMPRESSION_RATIO_MAX: usize = 256;
const SAMPLE_KEYS: usize = 32;
const SAMPLE_KEY_BYTES_MAX: usize = 256;

pub struct DataFile(Vec<u8>);

impl Default for DataFile {
    fn default() -> Self {
        Self(HEADER.to_vec())
    }
}

impl DataFile {
    pub fn push(&mut self, version: Version, mutations: &Mutations) {
        if !mutations.is_empty() {
            self.0.put_u64_le(version.0);
            self.0.put_u32_le(mutations.packed().len().try_into().expect("a batch is under 4 GiB"));
            self.0.put_slice(mutations.packed());
        }
    }

    /// The size of the file's blocks.
    pub fn bytes(&self) -> usize {
        self.0.len() - HEADER.len()
    }

    pub(crate) fn finish(self) -> Bytes {
        self.0.into()
    }
}

/// A finished file in format 2, if that saves an eighth, or else as it is.
pub(crate) fn compress(file: Bytes) -> Bytes {
    let packed = lz4_flex::block::compress_prepend_size(&file[HEADER.len()..]);
    match HEADER.len() + packed.len() < file.len() / 8 * 7 {
        true => [COMPRESSED_HEADER, &packed[..]].concat().into(),
        false => file,
    }
}

/// The starts of the keys at equal steps through a finished file.
pub(crate) fn sample_keys(file: &Bytes) -> Vec<Key> {
    let (step, mut passed, mut keys) = (file.len().div_ceil(SAMPLE_KEYS), 0, Vec::new());
    for block in decode(file).expect("it has just been made") {
        for mutation in block.mutations.iter() {
            passed += mutation.packed_bytes();
            let start = &mutation.key[..mutation.key.len().min(SAMPLE_KEY_BYTES_MAX)];
            keys.resize_with(passed / step, || Key::copy_from_slice(start));
        }
    }
    keys
}

fn decompress(mut packed: &[u8]) -> Option<Bytes> {
    let length = packed.try_get_u32_le().ok()? as usize;
    let is_possible = length / COMPRESSION_RATIO_MAX <= packed.len();
    let blocks = is_possible.then(|| lz4_flex::block::decompress(packed, length))?.ok()?;
    (blocks.len() == length).then(|| blocks.into())
}

/// `None` if the file is not of this format.
pub fn decode(file: &Bytes) -> Option<Vec<Committed>> {
    let mut rest = match file.strip_prefix(COMPRESSED_HEADER) {
        Some(packed) => decompress(packed)?,
        None => file.slice_ref(file.strip_prefix(HEADER)?),
    };
    let mut blocks = Vec::new();
    while !rest.is_empty() {
        let (version, length) = (rest.try_get_u64_le().ok()?, rest.try_get_u32_le().ok()? as usize);
        let mutations = (length <= rest.len()).then(|| rest.split_to(length))?.try_into().ok()?;
        blocks.push(Committed { version: Version(version), mutations });
    }
    Some(blocks)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Mutation, MutationKind};

    use super::*;

    /// Backups outlive releases: these bytes must always be readable.
    const SAMPLE: &[u8] = b"LLBKUP\0\x01\x07\0\0\0\0\0\0\0\x0a\0\0\0\x02\x01\0\x02\0\0\0k\x05\0";

    #[test]
    fn a_file_is_compressed_only_if_that_gains() {
        assert_eq!(compress(Bytes::from_static(SAMPLE)), SAMPLE);
        let long = Bytes::from([HEADER, &SAMPLE[HEADER.len()..].repeat(100)[..]].concat());
        let packed = compress(long.clone());
        assert!(packed.len() < 100 && decode(&packed) == decode(&long));
        assert!((0..packed.len()).all(|length| decode(&packed.slice(..length)).is_none()));
    }

    #[test]
    fn the_format_is_as_documented_and_a_cut_block_is_refused() {
        let mutations = Mutations::from_iter([Mutation::new(MutationKind::Add, b"k", &[5, 0])]);
        let mut file = DataFile::default();
        file.push(Version(7), &mutations);
        assert_eq!(file.finish(), SAMPLE);
        let blocks = vec![Committed { version: Version(7), mutations }];
        assert_eq!(decode(&Bytes::from_static(SAMPLE)), Some(blocks));
        for length in (0..SAMPLE.len()).filter(|length| *length != HEADER.len()) {
            assert_eq!(decode(&Bytes::from_static(&SAMPLE[..length])), None);
        }
    }
}
