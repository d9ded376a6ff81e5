//! Finds the buckets that a range touches.

use std::{cmp::Ordering, ops::Range};

use ledgerline_protocol::ConflictRange;

/// A key's first bytes, padded with zeros. Keys whose heads differ are in the order of their heads.
type Head = [u128; 2];

fn head(key: &[u8]) -> Head {
    if !cfg!(test)
        && let [high, low, ..] = *key.as_chunks().0
    {
        return [high, low].map(u128::from_be_bytes);
    }
    // Tests use short keys, and should meet equal heads too.
    let length = key.len().min(if cfg!(test) { 2 } else { size_of::<Head>() });
    let mut padded = [[0; 16]; 2];
    padded.as_flattened_mut()[..length].copy_from_slice(&key[..length]);
    padded.map(u128::from_be_bytes)
}

/// Where each bucket begins. The first begins at the empty key, and the last has no end.
pub struct Directory {
    begins: Vec<Box<[u8]>>,
    /// The heads of `begins`, side by side, so that a search seldom follows a pointer.
    heads: Vec<Head>,
    /// The bucket last found. A transaction's keys tend to be neighbours.
    finger: usize,
}

impl Directory {
    pub fn new() -> Self {
        Self { begins: vec![Box::default()], heads: vec![head(b"")], finger: 0 }
    }

    pub fn begin(&self, index: usize) -> &[u8] {
        &self.begins[index]
    }

    pub fn end(&self, index: usize) -> Option<&[u8]> {
        self.begins.get(index + 1).map(|end| &**end)
    }

    /// The first and the last bucket that `range` touches.
    pub fn touching(&mut self, range: ConflictRange<'_>) -> (usize, usize) {
        let first = self.index_of(range.begin());
        match range {
            ConflictRange::Span { end, .. } if self.order(first + 1, end, head(end)).is_lt() => {
                let last = self.index_of(end);
                (first, last - usize::from(self.begin(last) == end))
            }
            _ => (first, first),
        }
    }

    pub fn insert(&mut self, index: usize, begin: &[u8]) {
        self.begins.insert(index, begin.into());
        self.heads.insert(index, head(begin));
    }

    pub fn remove(&mut self, indexes: Range<usize>) {
        self.begins.drain(indexes.clone());
        self.heads.drain(indexes);
        self.finger = 0;
    }

    /// Of a bucket's beginning and `key`. The bucket after the last begins above every key.
    #[inline]
    fn order(&self, index: usize, key: &[u8], key_head: Head) -> Ordering {
        let Some(head) = self.heads.get(index) else { return Ordering::Greater };
        head.cmp(&key_head).then_with(|| self.begin(index).cmp(key))
    }

    fn index_of(&mut self, key: &[u8]) -> usize {
        let key_head = head(key);
        let begun = |index| self.order(index, key, key_head).is_le();
        if !begun(self.finger) || begun(self.finger + 1) {
            let (mut low, mut high) = (0, self.heads.len());
            while high - low > 1 {
                let middle = low.midpoint(high);
                if begun(middle) { low = middle } else { high = middle }
            }
            self.finger = low;
        }
        self.finger
    }
}
