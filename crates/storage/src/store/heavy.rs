//! Batches that are too heavy to apply at once.
//!
//! A few bytes of atomic operations can name gigabytes of values, and the batch is committed: a
//! server that ran out of memory on it would do so again after every restart. So such a batch is
//! applied *ahead* to one slice of the keys after another, and each slice can go to the engine by
//! itself. A slice is then a snapshot at the batch's version, just like a copied chunk: it refuses
//! older reads, and skips the batch when that is finally applied to everything else.

use std::collections::BTreeSet;

use ledgerline_protocol::{Key, KeyRange, Mutation, Version, key_after};
use ledgerline_runtime::probe;

use super::Store;
use super::bases::Bases;
use crate::range_map::RangeMap;

/// The lowest keys whose bases count: half as many as were too heavy.
#[derive(Default)]
pub struct SliceKeys<'a>(BTreeSet<&'a [u8]>);

impl SliceKeys<'_> {
    /// Empty bases for the slice that these keys span.
    pub fn into_bases<'a>(self) -> Bases<'a> {
        let ends = self.0.first().zip(self.0.last());
        Bases::for_slice(
            ends.map(|(first, last)| KeyRange::new(Key::copy_from_slice(first), key_after(last))),
        )
    }
}

impl Store {
    pub const SEALED: Version = crate::manifest::SEALED;

    /// Takes note of a mutation of the entry for which `heavy` was gathered.
    pub fn consider_for_slice<'a>(
        &self,
        (mutation, version): (Mutation<'a>, Version),
        heavy: &Bases,
        SliceKeys(keys): &mut SliceKeys<'a>,
    ) {
        let keys_max = heavy.len() / 2;
        let is_low = keys.len() < keys_max || keys.last() > Some(&mutation.key);
        let is_weighty = || {
            self.lacks_base(mutation, version, heavy)
                || self.large_base_in_window(mutation, version, heavy).is_some()
        };
        if is_low && is_weighty() {
            keys.insert(mutation.key);
        }
        if keys.len() > keys_max {
            keys.pop_last();
        }
    }

    /// The next entry, at `version`, has been applied to `slice` alone.
    pub(super) fn finish_slice(&mut self, slice: &KeyRange, version: Version) {
        probe("storage: applied a heavy batch in slices");
        self.put_ahead(slice, version);
    }

    /// Keeps the rows of `range` as they are, but never again answers from them. Only between entries.
    pub fn seal(&mut self, range: &KeyRange) {
        self.put_ahead(range, Self::SEALED);
    }

    fn put_ahead(&mut self, slice: &KeyRange, version: Version) {
        let held = self.held.overlapping(&slice.begin, &slice.end).iter();
        let behind = held.filter(|(_, snapshot)| *snapshot < version);
        let mut ahead = RangeMap::default();
        for range in Vec::from_iter(behind.filter_map(|(held, _)| held.intersection(slice))) {
            self.held.insert(range.clone(), version);
            ahead.insert(range, version);
        }
        self.freeze(ahead);
    }
}
