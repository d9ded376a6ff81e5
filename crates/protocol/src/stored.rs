//! How values are stored: in a node's files, in the engine, and in system keys.
//!
//! What is stored outlives the build that wrote it, so it never shares a type with a message or
//! with a role's state. Each [`Stored`] type has a *layout*, made only of primitives and other
//! layouts, and a version. On disk it is the version (one byte) and the layout in postcard.
//!
//! Whoever reads tells two failures apart. *Damage* fails a checksum, and is repaired from other
//! copies. A [`FormatError`] is about bytes that passed their checksum: some build meant them, so
//! they must never be taken for absent, or overwritten.
//!
//! The server crate's `formats` module has the samples that pin every layout, and tells how to
//! change one.

use serde::{Serialize, de::DeserializeOwned};

use crate::codec;

pub trait Stored: Sized {
    /// Names the format in errors, and its samples.
    const NAME: &'static str;
    /// Raised with every change to the layout, or to what it means.
    const VERSION: u8;
    type Layout: Serialize + DeserializeOwned;

    fn to_layout(&self) -> Self::Layout;
    /// `None` if no value has this layout.
    fn from_layout(layout: Self::Layout) -> Option<Self>;

    /// The value in an earlier version, with that version's byte, if one can hold all of it.
    ///
    /// A value is always stored in the earliest version that can. Roles make no value that needs a
    /// new one until the [cluster version](crate::release) allows it, so an upgrade can be rolled
    /// back.
    fn encode_earlier(&self) -> Option<Vec<u8>> {
        None
    }

    /// Decodes the layout of an earlier version. `None` if this build does not know that version.
    fn decode_earlier(_version: u8, _layout: &[u8]) -> Option<Result<Self, FormatError>> {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("it is in version {found} of the {name} format, and this build reads version {known}")]
    Version { name: &'static str, found: u8, known: u8 },
    #[error("it does not follow version {version} of the {name} format")]
    Malformed { name: &'static str, version: u8 },
}

impl FormatError {
    /// Whether the data is older than the oldest that this build reads.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Self::Version { found, known, .. } if found < known)
    }

    pub fn malformed<T: Stored>() -> Self {
        Self::Malformed { name: T::NAME, version: T::VERSION }
    }
}

/// Appends the version and the layout, for a caller that has a checksum of its own.
pub fn encode_into<T: Stored>(value: &T, out: &mut Vec<u8>) {
    if let Some(earlier) = value.encode_earlier() {
        return out.extend(earlier);
    }
    out.push(T::VERSION);
    codec::encode_into(&value.to_layout(), out);
}

pub fn encode<T: Stored>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T, FormatError> {
    let (&found, layout) = bytes.split_first().ok_or(FormatError::malformed::<T>())?;
    if found != T::VERSION {
        let unknown = FormatError::Version { name: T::NAME, found, known: T::VERSION };
        return T::decode_earlier(found, layout).unwrap_or(Err(unknown));
    }
    codec::decode(layout).ok().and_then(T::from_layout).ok_or(FormatError::malformed::<T>())
}

/// Appends a checksum of `content`: eight bytes, little-endian. No version may change this, or
/// other versions would take its files for damaged.
pub fn with_checksum(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(codec::checksum(&content).to_le_bytes());
    content
}

/// The content given to [`with_checksum`], or `None` if it is damaged.
pub fn intact(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (codec::checksum(content) == u64::from_le_bytes(*checksum)).then_some(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_damage() {
        let bytes = with_checksum(b"hello".to_vec());
        assert_eq!(intact(&bytes), Some(&b"hello"[..]));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(intact(&damaged), None);
        }
    }
}
