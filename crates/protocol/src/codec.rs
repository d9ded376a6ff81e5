//! The encoding of messages and of [stored](crate::stored) layouts: postcard, with xxh3 checksums.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use twox_hash::XxHash3_64;

use crate::ProtocolVersion;

/// The newest [protocol version](crate::release) that this build speaks. The first change to a
/// message or a stored format after a release raises it: CONTRIBUTING.md has the recipe.
pub const PROTOCOL_VERSION: ProtocolVersion = 13;
/// The oldest: that of the release before, if a rolling upgrade from it is supported.
pub const PROTOCOL_VERSION_MIN: ProtocolVersion = 13;

thread_local! {
    /// Serde has no way to pass a context down to a field.
    static VERSION: Cell<Option<ProtocolVersion>> = const { Cell::new(None) };
}

/// Runs `work`, which encodes or decodes a message, in one version of the protocol.
#[inline]
pub fn in_version<T>(version: ProtocolVersion, work: impl FnOnce() -> T) -> T {
    let outer = VERSION.replace(Some(version));
    let output = work();
    VERSION.set(outer);
    output
}

/// Marks a message's field as added in protocol version `V`: `#[serde(with = "Since::<V>")]`.
/// Earlier versions leave it out, and it then decodes as its default.
pub struct Since<const V: ProtocolVersion>;

impl<const V: ProtocolVersion> Since<V> {
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() || Self::is_present() {
            true => field.serialize(to),
            false => to.serialize_unit(),
        }
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        match from.is_human_readable() || Self::is_present() {
            true => T::deserialize(from),
            false => <()>::deserialize(from).map(|()| T::default()),
        }
    }

    fn is_present() -> bool {
        VERSION.get().expect("a type that differs between versions needs `in_version`") >= V
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data")]
    Malformed,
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

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, size).expect("our types always encode")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown(u8, #[serde(with = "Since::<5>")] u8, u8);

    #[test]
    fn an_added_field_is_on_the_wire_from_its_version_on() {
        let (before, after) = ([1, 1, 3], [1, 1, 2, 3]);
        assert_eq!(in_version(4, || encode(&[Grown(1, 2, 3)][..])), before);
        assert_eq!(in_version(5, || encode(&[Grown(1, 2, 3)][..])), after);
        assert_eq!(in_version(4, || decode(&before)), Ok(vec![Grown(1, 0, 3)]));
        assert_eq!(in_version(5, || decode(&after)), Ok(vec![Grown(1, 2, 3)]));
    }
}
