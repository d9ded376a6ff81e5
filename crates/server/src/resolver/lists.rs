//! The keys written by very large transactions, left as they came.
//!
//! Filing 72,000 keys in the history's buckets takes 5 to 17 ms, for which every commit waits. But
//! clients sort so many, and a sorted list can be searched where it lies. Few reads ever do that:
//! only those whose read versions are older than the list.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use ledgerline_protocol::{ConflictRange, ConflictRanges, Version};
use ledgerline_runtime::probe;

/// An old read searches every list.
const LISTS_MAX: usize = 8;

pub struct Lists {
    /// Oldest first.
    lists: VecDeque<List>,
    /// Fewer bytes of writes are not worth a list.
    bytes_min: usize,
}

struct List {
    version: Version,
    packed: Bytes,
    /// Where the keys are, in their order.
    keys: Vec<Range<usize>>,
}

impl Lists {
    pub fn new(bytes_min: usize) -> Self {
        Self { lists: VecDeque::new(), bytes_min }
    }

    /// Lists the keys that come in rising order, if they are many. All else goes to `file`.
    pub fn record(
        &mut self,
        writes: &ConflictRanges,
        version: Version,
        mut file: impl FnMut(ConflictRange<'_>),
    ) {
        if writes.packed().len() < self.bytes_min || self.lists.len() == LISTS_MAX {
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
        self.lists.push_back(List { version, packed: writes.packed().clone(), keys });
    }

    pub fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        let mut newer = self.lists.iter().rev().take_while(|list| list.version > version);
        let is_written = newer.any(|List { packed, keys, .. }| {
            let first = keys.partition_point(|key| packed[key.clone()] < *range.begin());
            keys.get(first).is_some_and(|key| range.reaches(&packed[key.clone()]))
        });
        if is_written {
            probe("resolver: found a write in a list");
        }
        is_written
    }

    pub fn forget_through(&mut self, floor: Version) {
        while self.lists.pop_front_if(|list| list.version <= floor).is_some() {}
    }
}
