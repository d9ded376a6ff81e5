//! Batches that are too heavy to apply at once.
//!
//! A few bytes of atomic operations can name gigabytes of values, and the batch is committed: a
//! server that ran out of memory on it would do so again after every restart. So such a batch is
//! applied *ahead* to one slice of the keys after another, and each slice can go to the engine by
//! itself. A slice is then a snapshot at the batch's version, just like a copied chunk: it refuses
//! older reads, and skips the batch when that is finally applied to everything else.

use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{Key, KeyRange, Mutation, MutationKind, key_after};
use ledgerline_runtime::probe;

use super::{Bases, Store};

/// The share of the window's budget that the bases of one step may take.
const BASES_BUDGET_DIVISOR: usize = 8;

impl Store {
    /// Whether gathering has stopped short, and less must be tried.
    pub fn is_too_heavy(&self, bases: &Bases) -> bool {
        bases.bytes > self.budget_bytes / BASES_BUDGET_DIVISOR && bases.values.len() > 1
    }

    /// A fresh start on a slice of `entry` with half as many keys as were too `heavy`.
    pub fn lighter<'a>(&self, entry: &Entry, heavy: &Bases) -> Bases<'a> {
        let mutations = entry.mutations.iter();
        let wanting = mutations.filter(|m| self.lacks_base(*m, entry.mark.version, heavy));
        let mut keys: Vec<_> = wanting.map(|mutation| mutation.key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys.truncate(heavy.values.len() / 2);
        let ends = keys.first().zip(keys.last());
        let slice =
            ends.map(|(first, last)| KeyRange::new(Key::copy_from_slice(first), key_after(last)));
        Bases { slice, ..Bases::default() }
    }

    /// Applies the next entry to `slice` alone, for which `bases` has just been gathered.
    pub(super) fn apply_ahead(&mut self, entry: &Entry, slice: &KeyRange, bases: &Bases) {
        assert_eq!(entry.mark.number, self.applied.number.next(), "gap in the commit stream");
        probe("storage: applied a heavy batch in slices");
        let version = entry.mark.version;
        for mutation in entry.mutations.iter().filter_map(|mutation| within(slice, mutation)) {
            self.apply_mutation(mutation, version, bases);
        }
        let held = self.held.overlapping(&slice.begin, &slice.end).iter();
        let behind = held.filter(|(_, snapshot)| *snapshot < version);
        let ahead: Vec<_> =
            behind.filter_map(|(held, _)| Some((held.intersection(slice)?, version))).collect();
        ahead.iter().for_each(|(range, version)| self.held.insert(range.clone(), *version));
        self.freeze(ahead);
    }
}

fn within<'a>(slice: &'a KeyRange, mutation: Mutation<'a>) -> Option<Mutation<'a>> {
    if mutation.kind != MutationKind::ClearRange {
        return slice.contains(mutation.key).then_some(mutation);
    }
    let (key, operand) = (mutation.key.max(&slice.begin), mutation.operand.min(&slice.end));
    (key < operand).then_some(Mutation { key, operand, ..mutation })
}
