//! One encoding for the wire and the disk: postcard, with xxh3 checksums.

use serde::{Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_64;

/// Peers that differ in this refuse each other. Raise it with any change to a message.
pub const PROTOCOL_VERSION: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data")]
    Malformed,
    #[error("checksum mismatch")]
    Checksum,
    #[error("written in format {found}, but this build reads format {expected}")]
    Format { found: u8, expected: u8 },
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `out`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("our types always encode, and a Vec takes any write");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(DecodeError::Malformed),
    }
}

pub fn checksum(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// A checksum that only matches under the same `salt`.
pub fn salted_checksum(salt: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(salt, bytes)
}

/// Encodes a small value for the disk: a format byte, the value, and a checksum of both.
pub fn encode_checked<T: Serialize>(format: u8, value: &T) -> Vec<u8> {
    let mut bytes = vec![format];
    encode_into(value, &mut bytes);
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes
}

pub fn decode_checked<T: DeserializeOwned>(format: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    let (content, sum) = bytes.split_last_chunk().ok_or(DecodeError::Malformed)?;
    if checksum(content) != u64::from_le_bytes(*sum) {
        return Err(DecodeError::Checksum);
    }
    match content.split_first() {
        Some((&found, value)) if found == format => decode(value),
        Some((&found, _)) => Err(DecodeError::Format { found, expected: format }),
        None => Err(DecodeError::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_or_other_format_is_noticed() {
        let bytes = encode_checked(1, &"hello");
        assert_eq!(decode_checked(1, &bytes), Ok("hello".to_string()));
        let other_format = DecodeError::Format { found: 1, expected: 2 };
        assert_eq!(decode_checked::<String>(2, &bytes), Err(other_format));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_checked::<String>(1, &damaged), Err(DecodeError::Checksum));
        }
    }
}
