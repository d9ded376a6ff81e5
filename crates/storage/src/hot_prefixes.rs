//! Finds the keys, and the prefixes, that get a large part of a server's traffic.
//!
//! Among samples in key order, a run shares whatever prefix its first and last key share. So the
//! longest prefix with a given part of the samples is found by sliding a window of that size along
//! them. Layers build keys from tuples, and so such a prefix is a table, a user or a single row.

use std::ops::Range;

/// A prefix is hot if it has one in so many of the samples.
const SHARE: usize = 12;
/// Fewer samples than this may agree by chance.
const SAMPLES_MIN: usize = 16;
const PREFIXES_MAX: usize = 4;

/// Given keys in order, the hot prefixes, longest first, each with the run of keys that has it.
/// None is a prefix of another.
pub fn find<'a>(keys: &[&'a [u8]]) -> Vec<(&'a [u8], Range<usize>)> {
    let window = (keys.len() / SHARE).max(SAMPLES_MIN);
    let shared = |run: &[&'a [u8]]| {
        let (first, last) = (run[0], run[window - 1]);
        &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()]
    };
    let mut candidates: Vec<_> = keys.windows(window).map(shared).collect();
    let mut hot = Vec::new();
    while hot.len() < PREFIXES_MAX
        && let Some(&prefix) = candidates.iter().max_by_key(|prefix| prefix.len())
        && !prefix.is_empty()
    {
        let first = keys.partition_point(|key| *key < prefix);
        let count = keys[first..].partition_point(|key| key.starts_with(prefix));
        hot.push((prefix, first..first + count));
        candidates.retain(|shorter| !prefix.starts_with(shorter));
    }
    hot
}

#[test]
fn one_hot_key_and_one_hot_table_stand_out_from_scattered_keys() {
    let scattered = (0..200).map(|byte| vec![byte; 8]);
    let table = (0..40).map(|row| [b"orders/", &[row][..]].concat());
    let mut keys: Vec<_> = scattered.chain(table).chain(vec![b"counter".to_vec(); 30]).collect();
    keys.sort();
    let keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
    let found: Vec<_> = find(&keys).into_iter().map(|(prefix, run)| (prefix, run.len())).collect();
    assert_eq!(found, [(&b"orders/"[..], 40), (b"counter", 30)]);
    assert!(find(&keys[..5]).is_empty());
}
