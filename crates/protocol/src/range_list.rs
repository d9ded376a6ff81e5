//! Many key ranges in two buffers.
//!
//! A storage server follows thousands of ranges, and sends them to new logs in every recovery. In
//! this form that is a copy, where a `Vec<KeyRange>` would be two allocations for each range.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{KeyRange, codec::DecodeError};

/// The offsets, in the buffer of bounds, at which one range's begin key and end key stop: 4 bytes
/// each, little-endian.
type Stops = [u8; 8];

/// Disjoint ranges, in order. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Bytes, Bytes)")]
pub struct RangeList {
    bounds: Bytes,
    stops: Bytes,
}

impl RangeList {
    pub fn is_empty(&self) -> bool {
        self.stops.is_empty()
    }

    /// The begin and the end of a range.
    #[inline]
    pub fn get(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let (middle, end) = unpack(self.stops().get(index)?);
        let start = index.checked_sub(1).map_or(0, |before| unpack(&self.stops()[before]).1);
        Some((&self.bounds[start..middle], &self.bounds[middle..end]))
    }

    pub fn last_begin(&self) -> Option<&[u8]> {
        Some(self.get(self.stops().len().checked_sub(1)?)?.0)
    }

    /// The index of the first range that ends after `key`. `guess` is tried before a search.
    #[inline]
    pub fn first_ending_after(&self, key: &[u8], guess: usize) -> usize {
        let is_passed = |stops: &Stops| {
            let (middle, end) = unpack(stops);
            self.bounds[middle..end] <= *key
        };
        let (before, after) = self.stops().split_at(guess);
        if before.last().is_none_or(is_passed) && !after.first().is_some_and(is_passed) {
            return guess;
        }
        self.stops().partition_point(is_passed)
    }

    fn stops(&self) -> &[Stops] {
        self.stops.as_chunks().0
    }
}

fn unpack(stops: &Stops) -> (usize, usize) {
    let both = u64::from_le_bytes(*stops);
    (both as u32 as usize, (both >> 32) as usize)
}

impl TryFrom<(Bytes, Bytes)> for RangeList {
    type Error = DecodeError;

    fn try_from((bounds, stops): (Bytes, Bytes)) -> Result<Self, DecodeError> {
        let (whole, rest) = stops.as_chunks();
        let offsets = whole.iter().map(unpack).flat_map(<[usize; 2]>::from);
        let is_sound = rest.is_empty() && offsets.chain([bounds.len()]).is_sorted();
        is_sound.then_some(Self { bounds, stops }).ok_or(DecodeError::Malformed)
    }
}

impl<'a> FromIterator<&'a KeyRange> for RangeList {
    fn from_iter<I: IntoIterator<Item = &'a KeyRange>>(ranges: I) -> Self {
        let (mut bounds, mut stops) = (Vec::new(), Vec::new());
        for bound in ranges.into_iter().flat_map(|range| [&range.begin, &range.end]) {
            bounds.extend_from_slice(bound);
            stops.extend(u32::try_from(bounds.len()).expect("under 4 GiB of bounds").to_le_bytes());
        }
        Self { bounds: bounds.into(), stops: stops.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn finds_ranges_from_any_guess_and_refuses_bad_offsets() {
        let ranges = [KeyRange::new("", "b"), KeyRange::new("dd", "f")];
        let list: RangeList = decode(&encode(&RangeList::from_iter(&ranges))).unwrap();
        assert_eq!(list.get(1), Some((&b"dd"[..], &b"f"[..])));
        for guess in 0..=2 {
            let found =
                ["", "b", "e", "f"].map(|key| list.first_ending_after(key.as_bytes(), guess));
            assert_eq!(found, [0, 1, 1, 2]);
        }
        let cut_short = encode(&(list.bounds.slice(1..), &list.stops));
        assert_eq!(decode::<RangeList>(&cut_short), Err(DecodeError::Malformed));
    }
}
