//! Cutting a key range into parts of equal weight, for as many workers.

use ledgerline_protocol::{Key, KeyRange};

/// At most `count` ranges that tile `range`. Each of the `weights` counts for the part that has its key.
pub fn cut_evenly(range: &KeyRange, mut weights: Vec<(Key, u64)>, count: usize) -> Vec<KeyRange> {
    weights.sort_unstable();
    let mut left: u64 = weights.iter().map(|(_, weight)| weight).sum();
    let (mut parts, mut begin, mut taken) = (Vec::new(), range.begin.clone(), 0);
    for same in weights.chunk_by(|a, b| a.0 == b.0) {
        let (key, weight) = (&same[0].0, same.iter().map(|(_, weight)| weight).sum::<u64>());
        let parts_left = count.saturating_sub(parts.len()) as u64;
        let is_due = parts_left > 1 && taken > 0 && taken + weight / 2 >= left / parts_left;
        if is_due && begin < *key && *key < range.end {
            parts.push(KeyRange::new(std::mem::replace(&mut begin, key.clone()), key.clone()));
            left -= std::mem::take(&mut taken);
        }
        taken += weight;
    }
    parts.push(KeyRange::new(begin, range.end.clone()));
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_even_and_a_hot_key_has_its_own() {
        let begins = |weights: &[u64], count| {
            let weights = weights.iter().zip(1..).map(|(weight, key)| (vec![key].into(), *weight));
            let parts = cut_evenly(&KeyRange::new(vec![0], vec![9]), weights.collect(), count);
            Vec::from_iter(parts.iter().map(|part| part.begin[0]))
        };
        assert_eq!(begins(&[10; 8], 4), [0, 3, 5, 7]);
        assert_eq!(begins(&[10, 10, 500, 10, 10], 3), [0, 3, 4]);
        assert_eq!(begins(&[10], 3), [0]);
        assert_eq!(begins(&[], 3), [0]);
    }
}
