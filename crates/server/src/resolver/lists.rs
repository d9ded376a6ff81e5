//! The keys written by very large transactions, left as they came.
//!
//! Filing 72,000 keys in the history's buckets takes 5 to 17 ms, for which every commit waits. But
//! clients sort so many, and a sorted list can be searched where it lies. Few reads ever do that:
//! only those whose read versions are older than the list.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use ledgerline_protocol::{ConflictRange, ConflictRanges, Version};

/// An old read searches every list.
const LISTS_MAX: usize = 8;
/// Tests use few keys.
const LONG_BYTES: usize = if cfg!(test) { 20 } else { ConflictRanges::SORTED_BYTES_MIN };

/// Oldest first.
#[derive(Default)]
pub struct Lists(VecDeque<List>);

struct List {
    version: Version,
    packed: Bytes,
    /// Where the keys are, in their order.
    keys: Vec<Range<usize>>,
}

impl Lists {
    /// Lists the keys that come in rising order, if they are many. All else goes to `file`.
    pub fn record(
        &mut self,
        writes: &ConflictRanges,
        version: Version,
        mut file: impl FnMut(ConflictRange<'_>),
    ) {
        if writes.packed().len() < LONG_BYTES || self.0.len() == LISTS_MAX {
            return writes.iter().for_each(file);
        }
        let (mut keys, mut last) = (Vec::new(), None);
        for (write, end) in writes.with_ends() {
            match write {
                ConflictRange::Key(key) if last <= Some(key) => {
                    keys.push(end - key.len()..end);
                    last = Some(key);
                }
                _ => file(write),
            }
        }
        self.0.push_back(List { version, packed: writes.packed().clone(), keys });
    }

    pub fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        let mut newer = self.0.iter().rev().take_while(|list| list.version > version);
        newer.any(|List { packed, keys, .. }| {
            let first = keys.partition_point(|key| packed[key.clone()] < *range.begin());
            keys.get(first).is_some_and(|key| range.reaches(&packed[key.clone()]))
        })
    }

    pub fn forget_through(&mut self, floor: Version) {
        while self.0.pop_front_if(|list| list.version <= floor).is_some() {}
    }
}
