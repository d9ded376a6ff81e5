//! Between the short keys and values of a history, and the bytes in the store.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::history::{AttemptId, Key, Stamp, Value};

const STAMP_BYTES: usize = 10;
/// Shorter values are counters and stamps.
pub const BLOB_BYTES_MIN: u32 = 16;

/// A recording's own prefix, so that several can share a cluster with each other and with real data.
pub struct Space(String);

impl Space {
    pub fn fresh() -> Space {
        Space(format!("faults/{:08x}/", rand::random::<u32>()))
    }

    pub fn key(&self, key: Key) -> Vec<u8> {
        format!("{}k{key:010}", self.0).into_bytes()
    }

    /// A key that we never wrote becomes one that no model holds.
    pub fn parse_key(&self, bytes: &[u8]) -> Key {
        let digits = bytes.get(self.0.len() + 1..).and_then(|rest| str::from_utf8(rest).ok());
        let key = digits.and_then(|digits| digits.parse().ok());
        key.filter(|&key| self.key(key) == bytes).unwrap_or(Key::MAX)
    }

    /// The first of our keys that is not below the bound of a range clear.
    pub fn parse_bound(&self, bytes: &[u8]) -> Key {
        match bytes.strip_suffix(&[0]) {
            Some(before) => self.parse_key(before).saturating_add(1),
            None => self.parse_key(bytes),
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
