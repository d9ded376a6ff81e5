//! Between the short keys and values of a history, and the bytes in the store.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::history::{AttemptId, Key, Stamp, Value};

const STAMP_BYTES: usize = 10;
/// Shorter values are counters and stamps.
pub const BLOB_BYTES_MIN: u32 = 16;
pub const EMPTY: Value = Value::Blob(0, 0);
const GROUP_DIGITS: usize = 9;
/// In order. They are what a comparison by prefixes or by whole words gets wrong: keys that begin
/// other keys, trailing zeros, differences in the eighth and ninth byte, and the highest bit.
const ENDINGS: [&[u8]; 16] = [
    b"",
    b"\0",
    b"\0\0",
    b"\0\0\0\0\0\0\0\0",
    b"\0\0\0\0\0\0\0\0\0",
    b"\0\x01",
    b"a",
    b"a\0",
    b"aaaaaaa",
    b"aaaaaaaa",
    b"aaaaaaaaaaaaaaaaa",
    b"aaaaaaab",
    b"\x7f",
    b"\x80",
    b"\xff",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff",
];

/// A recording's own prefix, so that several can share a cluster with each other and with real data.
pub struct Space(String);

impl Space {
    pub fn fresh() -> Space {
        Space(format!("faults/{:08x}/", rand::random::<u32>()))
    }

    pub fn prefix(&self) -> &str {
        &self.0
    }

    /// Keys come in groups, which share a stem of up to a few kilobytes and differ in their endings.
    pub fn key(&self, key: Key) -> Vec<u8> {
        let group = key / ENDINGS.len() as Key;
        let hash = (group + 1).wrapping_mul(0x9e37_79b1) >> 8;
        let padding = match hash % 256 {
            0 => 3000,
            1..4 => 200 + hash / 256 % 100,
            4..128 => hash / 256 % 24,
            _ => 0,
        };
        let mut bytes = format!("{}k{group:0GROUP_DIGITS$}", self.0).into_bytes();
        bytes.resize(bytes.len() + padding as usize, [0, b'-', 0xff][group as usize % 3]);
        bytes.extend(ENDINGS[key as usize % ENDINGS.len()]);
        bytes
    }

    /// A key that we never wrote becomes one that no model holds.
    pub fn parse_key(&self, bytes: &[u8]) -> Key {
        let find = || {
            let digits = bytes.get(self.0.len() + 1..)?.get(..GROUP_DIGITS)?;
            let group: Key = str::from_utf8(digits).ok()?.parse().ok()?;
            let first = group.checked_mul(ENDINGS.len() as Key)?;
            let ending = bytes.strip_prefix(&self.key(first)[..])?;
            Some(first + ENDINGS.binary_search(&ending).ok()? as Key)
        };
        find().unwrap_or(Key::MAX)
    }

    /// The first of our keys that is not below the bound of a range clear.
    pub fn parse_bound(&self, bytes: &[u8]) -> Key {
        match (self.parse_key(bytes), bytes.strip_suffix(&[0])) {
            (Key::MAX, Some(before)) => self.parse_key(before).saturating_add(1),
            (key, _) => key,
        }
    }

    /// The bounds of all keys and receipts.
    pub fn everything(&self) -> (Vec<u8>, Vec<u8>) {
        (self.key(0), self.receipts().1)
    }

    /// The bounds of all receipts.
    pub fn receipts(&self) -> (Vec<u8>, Vec<u8>) {
        (format!("{}r", self.0).into_bytes(), format!("{}s", self.0).into_bytes())
    }

    /// Little-endian numbers scatter receipts over shards.
    pub fn receipt(&self, id: AttemptId) -> Vec<u8> {
        with_stamp([&self.receipts().0[..], &id.0.to_le_bytes(), &id.1.to_le_bytes()].concat())
    }

    pub fn parse_receipt(&self, bytes: &[u8]) -> Option<(AttemptId, Stamp)> {
        let (transaction, rest) =
            bytes.strip_prefix(&self.receipts().0[..])?.split_first_chunk()?;
        let (attempt, stamp) = rest.split_first_chunk()?;
        let id = AttemptId(u64::from_le_bytes(*transaction), u32::from_le_bytes(*attempt));
        Some((id, parse_stamp(stamp)?))
    }
}

/// Appends room for a versionstamp, and the offset that tells the store where it is.
pub fn with_stamp(mut bytes: Vec<u8>) -> Vec<u8> {
    let offset = bytes.len() as u32;
    bytes.extend([0; STAMP_BYTES]);
    bytes.extend(offset.to_le_bytes());
    bytes
}

pub fn parse_stamp(bytes: &[u8]) -> Option<Stamp> {
    let (version, index) = bytes.split_first_chunk()?;
    Some(Stamp(u64::from_be_bytes(*version), u16::from_be_bytes(index.try_into().ok()?)))
}

pub fn value_bytes(value: Value) -> Vec<u8> {
    match value {
        EMPTY => Vec::new(),
        Value::Blob(seed, length) => {
            let mut bytes = vec![0; length as usize];
            SmallRng::seed_from_u64(u64::from(seed) << 32 | u64::from(length))
                .fill_bytes(&mut bytes);
            bytes[..4].copy_from_slice(&seed.to_le_bytes());
            bytes
        }
        Value::Counter(count) => count.to_le_bytes().to_vec(),
        Value::Stamp(_) | Value::Garbled => unreachable!("only the store makes {value:?}"),
    }
}

pub fn parse_value(bytes: &[u8]) -> Value {
    if bytes.is_empty() {
        return EMPTY;
    }
    if let Ok(count) = bytes.try_into() {
        return Value::Counter(i64::from_le_bytes(count));
    }
    if let Some(stamp) = parse_stamp(bytes) {
        return Value::Stamp(stamp);
    }
    let Some(seed) = bytes.first_chunk() else { return Value::Garbled };
    let blob = Value::Blob(u32::from_le_bytes(*seed), bytes.len() as u32);
    if value_bytes(blob) == bytes { blob } else { Value::Garbled }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_like_their_numbers_and_parse_back() {
        let space = Space::fresh();
        for key in 0..20_000 {
            let bytes = space.key(key);
            assert!(bytes < space.key(key + 1));
            assert_eq!(space.parse_key(&bytes), key);
            assert_eq!(space.parse_bound(&[&bytes[..], &[0]].concat()), key + 1);
        }
    }

    #[test]
    fn any_flipped_bit_or_lost_byte_shows() {
        let blob = Value::Blob(7, 40);
        let bytes = value_bytes(blob);
        assert_eq!(parse_value(&bytes), blob);
        assert_ne!(parse_value(&bytes[..39]), blob);
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse_value(&damaged), Value::Garbled);
        }
    }
}
