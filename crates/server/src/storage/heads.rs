//! Searching a few dozen sorted keys while touching little memory.
//!
//! Neighbouring keys share a long prefix, and a search is slow for the cache lines that it has to
//! wait for, one after another. So each key has a *head*: its first eight bytes after the prefix
//! that all share, as a number. The heads lie together, and only ties are settled by the keys.

use std::cmp::Ordering;

/// The length of the prefix that `a` and `b` share.
pub fn shared(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

pub fn head(key: &[u8], shared: usize) -> u64 {
    let rest = &key[shared..];
    match (rest.first_chunk(), key.last_chunk()) {
        (Some(bytes), _) => u64::from_be_bytes(*bytes),
        (None, Some(bytes)) => u64::from_be_bytes(*bytes).unbounded_shl(64 - 8 * rest.len() as u32),
        (None, None) => rest.iter().rev().fold(0, |head, byte| head >> 8 | u64::from(*byte) << 56),
    }
}

/// Like [`slice::binary_search`], among the keys that share `prefix` and have `heads`.
#[inline]
pub fn search<'a>(
    prefix: &[u8],
    heads: &[u64],
    key_at: impl Fn(usize) -> &'a [u8],
    key: &[u8],
) -> Result<usize, usize> {
    let shared = prefix.len();
    match key[..shared.min(key.len())].cmp(prefix) {
        Ordering::Less => return Err(0),
        Ordering::Greater => return Err(heads.len()),
        Ordering::Equal => {}
    }
    search_past(shared, heads, |head| *head, key_at, key)
}

/// Likewise, for a `key` that is known to have the same first `shared` bytes as all the others.
#[inline]
pub fn search_past<'a, T>(
    shared: usize,
    items: &[T],
    head_of: impl Fn(&T) -> u64,
    key_at: impl Fn(usize) -> &'a [u8],
    key: &[u8],
) -> Result<usize, usize> {
    let wanted = head(key, shared);
    // Counting has no branch to wait for, so all the lines are fetched at once.
    let mut low = items.iter().filter(|item| head_of(item) < wanted).count();
    let mut high = low + items[low..].iter().take_while(|item| head_of(item) == wanted).count();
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
            tails in btree_set(vec(0..2u8, 0..12), 1..40),
            (cut, tail) in (0..24usize, vec(0..2u8, 0..12)),
        ) {
            let keys: Vec<_> = tails.iter().map(|tail| [&prefix[..], tail].concat()).collect();
            let shared = shared(&keys[0], &keys[keys.len() - 1]);
            let heads: Vec<_> = keys.iter().map(|key| head(key, shared)).collect();
            let other = [&prefix[..cut.min(prefix.len())], &tail].concat();
            for key in keys.iter().chain([&other]) {
                let found = search(&keys[0][..shared], &heads, |index| &keys[index], key);
                prop_assert_eq!(found, keys.binary_search(key));
            }
        }
    }
}
