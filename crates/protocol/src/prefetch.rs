//! Fetching the rows that a scan's entries point at, in the same round trip.
//!
//! It is only a hint. A storage server adds the rows that it has in memory at the scan's version, and the client keeps
//! them for the transaction's later gets. So it changes no result and no conflict, only how long those gets take.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{KeyRange, SYSTEM_BEGIN, limits::KEY_BYTES_MAX};

const HEADER_BYTES: usize = 4;

/// Says which key each entry of a scan points at: a prefix, the entry's key without its first bytes, and a suffix.
///
/// An entry that has no more than those first bytes points at nothing. Nor does one whose key is the very beginning of
/// the range, since a reader that goes on from its last entry has that entry's row already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Prefetch(Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a prefetch needs a prefix of the applications' keys, and sizes that a key can have")]
pub struct BadPrefetch;

impl Prefetch {
    /// A reply has at most so many prefetched rows. It ends with the row that brings them to [`Self::BYTES_MAX`].
    pub const ROWS_MAX: usize = 128;
    pub const BYTES_MAX: usize = 64 << 10;

    /// With `skipped` 6, the prefix `user/` and the suffix `/name`, the entry `index/7` points at `user/7/name`.
    pub fn new(skipped: usize, prefix: &[u8], suffix: &[u8]) -> Result<Self, BadPrefetch> {
        let mut packed = Vec::with_capacity(HEADER_BYTES + prefix.len() + suffix.len());
        for length in [skipped, prefix.len()] {
            packed.put_u16_le(length.try_into().or(Err(BadPrefetch))?);
        }
        packed.put_slice(prefix);
        packed.put_slice(suffix);
        Bytes::from(packed).try_into()
    }

    /// The bytes to skip and the length of the prefix, in two little-endian bytes each, then the prefix and the suffix.
    pub fn packed(&self) -> &[u8] {
        &self.0
    }

    /// Of all the keys that entries can point at.
    pub fn prefix(&self) -> &[u8] {
        self.parts().1
    }

    pub fn range(&self) -> KeyRange {
        KeyRange::prefix(self.prefix())
    }

    /// The key at which `entry` points, in a scan of `scanned`. It is made in `buffer`.
    pub fn target<'a>(
        &self,
        entry: &[u8],
        scanned: &KeyRange,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let (skipped, prefix, suffix) = self.parts();
        let rest =
            entry.get(skipped..).filter(|rest| !rest.is_empty() && scanned.begin != entry)?;
        buffer.clear();
        [prefix, rest, suffix].iter().for_each(|part| buffer.extend_from_slice(part));
        Some(buffer)
    }

    fn parts(&self) -> (usize, &[u8], &[u8]) {
        parts_of(&self.0).expect("it was checked when it was made")
    }
}

fn parts_of(packed: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let (&[s0, s1, p0, p1], rest) = packed.split_first_chunk::<HEADER_BYTES>()?;
    let (prefix, suffix) = rest.split_at_checked(u16::from_le_bytes([p0, p1]).into())?;
    Some((u16::from_le_bytes([s0, s1]).into(), prefix, suffix))
}

impl TryFrom<Bytes> for Prefetch {
    type Error = BadPrefetch;

    fn try_from(packed: Bytes) -> Result<Self, BadPrefetch> {
        let (_, prefix, suffix) = parts_of(&packed).ok_or(BadPrefetch)?;
        let is_sound = !prefix.is_empty()
            && prefix < SYSTEM_BEGIN
            && prefix.len() + suffix.len() <= KEY_BYTES_MAX;
        is_sound.then_some(Self(packed)).ok_or(BadPrefetch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn entries_point_at_keys_with_the_prefix() {
        let prefetch = Prefetch::new(6, b"user/", b"/name").unwrap();
        let target = |entry: &str| {
            let scanned = KeyRange::new("index/1", "j");
            prefetch.target(entry.as_bytes(), &scanned, &mut vec![9]).map(<[u8]>::to_vec)
        };
        assert_eq!(target("index/7"), Some(b"user/7/name".into()));
        assert_eq!(["index/1", "indey/", "io"].map(target), [None, None, None]);
        assert_eq!(codec::decode(&codec::encode(&prefetch)).ok(), Some(prefetch));
    }

    #[test]
    fn no_prefetch_reaches_the_system_keys_or_beyond_its_own_bytes() {
        let long = [b'a'; KEY_BYTES_MAX];
        let bad =
            [(0, &b""[..], &b""[..]), (0, b"\xff", b""), (0, &long, b"a"), (1 << 16, b"a", b"")];
        assert!(bad.iter().all(|&(n, prefix, suffix)| Prefetch::new(n, prefix, suffix).is_err()));
        for packed in [&b"\0\0\x01"[..], b"\0\0\x02\0a", b"\0\0\x01\0\xff"] {
            assert!(codec::decode::<Prefetch>(&codec::encode(&Bytes::from(packed))).is_err());
        }
    }
}
