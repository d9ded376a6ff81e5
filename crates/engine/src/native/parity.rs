//! Parity for a record of the journal, from which any one of its sectors can be rebuilt.
//!
//! The record's padding ends with a *locator*: the XOR of the XXH3 of each sector but the last. Then comes one more
//! sector, the XOR of all others. The locator finds the bad sector in linear time.

use twox_hash::XxHash3_64;

const LOCATOR_BYTES: usize = 8;

/// The length of a record of `bytes`, once it is padded and has its parity.
pub fn protected_bytes(bytes: usize, sector_bytes: usize) -> usize {
    (bytes + LOCATOR_BYTES).next_multiple_of(sector_bytes) + sector_bytes
}

/// `record` has been padded with zeros to its [`protected_bytes`].
pub fn protect(record: &mut [u8], sector_bytes: usize) {
    let (data, parity) = record.split_at_mut(record.len() - sector_bytes);
    let locator = locator_of(data, sector_bytes);
    *data.last_chunk_mut().expect("it has a sector") = locator.to_le_bytes();
    data.chunks(sector_bytes).for_each(|sector| xor(parity, sector));
}

/// Rebuilds the one sector of `record` that is wrong. If several are, the record still fails its checksum.
pub fn repair(record: &mut [u8], sector_bytes: usize) {
    let (data, difference) = record.split_at_mut(record.len() - sector_bytes);
    let Some(&stored) = data.last_chunk() else { return };
    data.chunks(sector_bytes).for_each(|sector| xor(difference, sector));
    let mismatch = u64::from_le_bytes(stored) ^ locator_of(data, sector_bytes);
    let last = data.len() / sector_bytes - 1;
    for (place, sector) in data.chunks_mut(sector_bytes).enumerate() {
        let before = hash((place, sector));
        xor(sector, difference);
        if place == last || before ^ hash((place, sector)) == mismatch {
            return;
        }
        xor(sector, difference);
    }
}

pub fn xor(target: &mut [u8], other: &[u8]) {
    target.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

fn locator_of(data: &[u8], sector_bytes: usize) -> u64 {
    let sectors = data[..data.len() - sector_bytes].chunks(sector_bytes);
    sectors.enumerate().map(hash).fold(0, |all, it| all ^ it)
}

/// The place is the seed, since two sectors may be equal.
fn hash((place, sector): (usize, &[u8])) -> u64 {
    XxHash3_64::oneshot_with_seed(place as u64, sector)
}
