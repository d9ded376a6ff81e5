//! Searching a few dozen sorted keys while touching little memory.
//!
//! Neighbouring keys share a long prefix, and a search is slow for the cache lines that it has to
//! wait for, one after another. So each key has a *head*: its first few bytes after the prefix
//! that all share, as a number. The heads lie together, and only ties are settled by the keys.

use std::cmp::Ordering;
use std::ops::Range;

/// The heads of a tree's node, in order, each with a number of its owner's.
///
/// Each has 11 bytes, then a byte that says how many there were, and then the number. So
/// most searches end without a look at any key. The unused ones are as high as can be, so that a
/// search always takes the same steps: a mispredicted branch costs as much as all of them.
#[repr(C)]
pub struct Heads {
    len: usize,
    heads: [u128; Self::CAPACITY],
}

impl Default for Heads {
    fn default() -> Self {
        Self { len: 0, heads: [u128::MAX; Self::CAPACITY] }
    }
}

impl Heads {
    pub const CAPACITY: usize = 32;
    /// So many share a cache line.
    const RUN: usize = 4;
    const KEY_BYTES: usize = 11;

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn number(&self, index: usize) -> u32 {
        self.heads[index] as u32
    }

    /// For a `key` whose first `shared` bytes are the prefix.
    pub fn insert(&mut self, index: usize, key: &[u8], shared: usize, number: u32) {
        if index < self.len {
            self.heads.copy_within(index..self.len, index + 1);
        }
        self.heads[index] = Self::head(key, shared) | u128::from(number);
        self.len += 1;
    }

    pub fn remove(&mut self, index: usize) {
        self.heads.copy_within(index + 1..self.len, index);
        self.len -= 1;
        self.heads[self.len] = u128::MAX;
    }

    /// Like [`slice::binary_search`], among the keys that have these heads after `prefix`.
    #[inline]
    pub fn search<'a>(
        &self,
        prefix: &[u8],
        key_at: impl Fn(usize) -> &'a [u8],
        key: &[u8],
    ) -> Result<usize, usize> {
        let shared = prefix.len();
        match key[..shared.min(key.len())].cmp(prefix) {
            Ordering::Less => return Err(0),
            Ordering::Greater => return Err(self.len),
            Ordering::Equal => {}
        }
        let wanted = Self::head(key, shared);
        let is_below = |index: usize| usize::from(self.heads[index] < wanted);
        let runs = (1..Self::CAPACITY / Self::RUN).map(|run| is_below(run * Self::RUN - 1));
        let first = runs.sum::<usize>() * Self::RUN;
        let low = first + (0..Self::RUN).map(|index| is_below(first + index)).sum::<usize>();
        let is_tie = |head: &&u128| **head >> u32::BITS == wanted >> u32::BITS;
        let ties = self.heads[low..].iter().take_while(is_tie).count();
        if key.len() - shared > Self::KEY_BYTES {
            settle_ties(low..low + ties, shared, key_at, key)
        } else if ties > 0 {
            Ok(low)
        } else {
            Err(low)
        }
    }

    #[inline]
    fn head(key: &[u8], shared: usize) -> u128 {
        let length = (key.len() - shared).min(Self::KEY_BYTES + 1);
        let taken = length.min(Self::KEY_BYTES);
        let start = &key[..shared + taken];
        let last = match start.last_chunk() {
            Some(bytes) => u128::from_be_bytes(*bytes),
            None => start.iter().fold(0, |last, byte| last << 8 | u128::from(*byte)),
        };
        last.unbounded_shl(u128::BITS - 8 * taken as u32) | (length as u128) << u32::BITS
    }
}

/// Like [`slice::binary_search`], among the keys that have the same head as `key`.
#[inline]
fn settle_ties<'a>(
    Range { start: mut low, end: mut high }: Range<usize>,
    shared: usize,
    key_at: impl Fn(usize) -> &'a [u8],
    key: &[u8],
) -> Result<usize, usize> {
    while low < high {
        let middle = low.midpoint(high);
        match key_at(middle)[shared..].cmp(&key[shared..]) {
            Ordering::Less => low = middle + 1,
            Ordering::Equal => return Ok(middle),
            Ordering::Greater => high = middle,
        }
    }
    Err(low)
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_binary_search(
            prefix in vec(0..2u8, 0..12),
            tails in btree_set(vec(prop::sample::select(vec![0, 0, 0, 255]), 0..16), 1..=Heads::CAPACITY),
            (cut, tail) in (0..24usize, vec(prop::sample::select(vec![0, 0, 0, 255]), 0..16)),
        ) {
            let keys: Vec<_> = tails.iter().map(|tail| [&prefix[..], tail].concat()).collect();
            let shared = crate::leaf::shared_bytes(&keys[0], &keys[keys.len() - 1]);
            let mut heads = Heads::default();
            keys.iter().for_each(|key| heads.insert(heads.len(), key, shared, u32::MAX));
            let other = [&prefix[..cut.min(prefix.len())], &tail].concat();
            for key in keys.iter().chain([&other]) {
                let found = heads.search(&keys[0][..shared], |index| &keys[index], key);
                prop_assert_eq!(found, keys.binary_search(key));
            }
        }
    }
}
