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

/// The lowest keys that need bases: half as many as were too heavy.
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
    /// Takes note of a mutation of the entry for which `heavy` was gathered.
    pub fn consider_for_slice<'a>(
        &self,
        (mutation, version): (Mutation<'a>, Version),
        heavy: &Bases,
        SliceKeys(keys): &mut SliceKeys<'a>,
    ) {
        let keys_max = heavy.values.len() / 2;
        let is_low = keys.len() < keys_max || keys.last() > Some(&mutation.key);
        if is_low && self.lacks_base(mutation, version, heavy) {
            keys.insert(mutation.key);
        }
        if keys.len() > keys_max {
            keys.pop_last();
        }
    }

    /// The next entry, at `version`, has been applied to `slice` alone.
    pub(super) fn finish_slice(&mut self, slice: &KeyRange, version: Version) {
        probe("storage: applied a heavy batch in slices");
        let held = self.held.overlapping(&slice.begin, &slice.end).iter();
        let behind = held.filter(|(_, snapshot)| *snapshot < version);
        let ahead: Vec<_> =
            behind.filter_map(|(held, _)| Some((held.intersection(slice)?, version))).collect();
        ahead.iter().for_each(|(range, version)| self.held.insert(range.clone(), *version));
        self.freeze(ahead);
    }
}
