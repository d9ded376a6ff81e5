//! Telling a MANIFEST with a damaged length from one that a crash has torn, by its bytes alone.
//!
//! RocksDB frames it in blocks, each a row of records: a masked CRC-32C of four bytes, a length of two,
//! a type of one, and the contents. The checksum covers the last two. In the last block, a record that runs
//! past the end is ignored. After a crash, nothing whole can be found from there on.
//!
//! A power cut can also leave a *hole*: the file has grown, but some of its new sectors have only zeros.
//! RocksDB refuses that, or skips to the next block and goes on without the records in between.

const BLOCK_BYTES: usize = 32 << 10;
const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 7;
const TYPES: std::ops::RangeInclusive<u8> = 1..=4;

/// Whether RocksDB would ignore a record that is whole.
pub(crate) fn hides_records(manifest: &[u8]) -> bool {
    let mut rest = manifest.chunks(BLOCK_BYTES).last().unwrap_or_default();
    while let Some((checksum, length, body)) = parse(rest) {
        match rest.get(HEADER_BYTES + length..) {
            Some(next) => rest = next,
            None => {
                return checksums(body).any(|it| it == checksum)
                    || (1..rest.len()).any(|at| begins_with_record(&rest[at..]));
            }
        }
    }
    false
}

/// Where the first record that is not whole begins, if its part of some sector has only zeros.
pub(crate) fn first_hole(manifest: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        // What is too little for a header is padding.
        if BLOCK_BYTES - at % BLOCK_BYTES < HEADER_BYTES {
            at = at.next_multiple_of(BLOCK_BYTES);
        }
        let rest = manifest.get(at..)?;
        let end = at + HEADER_BYTES + parse(rest)?.1;
        if !begins_with_record(rest) {
            let sectors = at / SECTOR_BYTES..end.min(manifest.len()).div_ceil(SECTOR_BYTES);
            let mut parts = sectors.map(|it| {
                &manifest[at.max(it * SECTOR_BYTES)..manifest.len().min((it + 1) * SECTOR_BYTES)]
            });
            return parts.any(|part| part.iter().all(|byte| *byte == 0)).then_some(at);
        }
        at = end;
    }
}

fn begins_with_record(bytes: &[u8]) -> bool {
    parse(bytes).is_some_and(|(checksum, length, body)| {
        TYPES.contains(&body[0])
            && length < body.len()
            && checksums(body).nth(length) == Some(checksum)
    })
}

/// A record's checksum and length, and all that follows from its type on.
fn parse(bytes: &[u8]) -> Option<(u32, usize, &[u8])> {
    let &[a, b, c, d, low, high, _] = bytes.first_chunk::<HEADER_BYTES>()?;
    let length = usize::from(u16::from_le_bytes([low, high]));
    Some((u32::from_le_bytes([a, b, c, d]), length, &bytes[HEADER_BYTES - 1..]))
}

/// The masked checksum of each beginning of `bytes`, from that of one byte on.
fn checksums(bytes: &[u8]) -> impl Iterator<Item = u32> {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    const MASK: u32 = 0xa282_ead8;
    bytes.iter().scan(u32::MAX, |crc, byte| {
        *crc = (0..8).fold(*crc ^ u32::from(*byte), |it, _| (it >> 1) ^ (POLYNOMIAL * (it & 1)));
        Some((!*crc).rotate_right(15).wrapping_add(MASK))
    })
}
