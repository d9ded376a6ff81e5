//! A transaction's writes, kept as the bytes that its commit will send.
//!
//! Most transactions never read what they wrote, so the index for that is built only when a read
//! needs it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, METADATA_VERSION_KEY, Mutation,
    Mutations, MutationsBuilder, atomic,
    limits::{VALUE_BYTES_MAX, key_bytes_max},
};

use super::{
    operations::merge,
    overlay::{Overlay, StampedKeys, stamped_range},
    spans::{Spans, deduplicate},
};
use crate::{Error, KeyRange, MutationKind, Options, Result, Versionstamp};

/// Up to this many writes are searched one by one instead of being indexed.
const UNINDEXED_MAX: usize = 64;
/// Spares a typical transaction the first few doublings of its buffers.
const MUTATION_BYTES_FIRST: usize = 1024;
const CONFLICT_BYTES_FIRST: usize = 512;

#[derive(Default)]
pub(super) struct Writes {
    mutations: MutationsBuilder,
    conflicts: ConflictRangesBuilder,
    mutation_count: usize,
    conflict_count: usize,
    /// `None` while it is empty.
    overlay: Option<Overlay>,
    /// How much of `mutations` the overlay reflects.
    indexed_bytes: usize,
    unindexed: usize,
    /// How the overlay shows versionstamped keys, if it has any.
    indexed_with: Option<StampedKeys>,
    /// Rises whenever a read may see other rows than before.
    revision: u64,
    /// The keys whose versionstamped values no read sees.
    pub unseen: BTreeSet<Vec<u8>>,
}

impl Writes {
    pub fn push(&mut self, mutation: Mutation<'_>) {
        if self.mutations.is_empty() {
            let bytes = mutation.operand.len() + MUTATION_BYTES_FIRST;
            self.mutations = MutationsBuilder::with_capacity(bytes);
        }
        self.mutations.push(mutation);
        self.mutation_count += 1;
        self.unindexed += 1;
        self.revision += 1;
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Takes the ranges in which a read that began at `revision` has found no row.
    pub fn mark_vacant(&mut self, revision: u64, ranges: Vec<KeyRange>) {
        if let Some(overlay) = self.overlay.as_mut().filter(|_| revision == self.revision) {
            ranges.into_iter().for_each(|range| overlay.mark_vacant(range));
        }
    }

    pub fn mark_noted(&mut self, range: KeyRange) {
        if let Some(overlay) = &mut self.overlay {
            overlay.mark_noted(range);
        }
    }

    pub fn push_conflict(&mut self, range: ConflictRange<'_>) {
        if self.conflicts.is_empty() {
            self.conflicts = ConflictRangesBuilder::with_capacity(CONFLICT_BYTES_FIRST);
        }
        self.conflicts.push(range);
        self.conflict_count += 1;
    }

    pub fn bytes(&self) -> usize {
        self.mutations.len() + self.conflicts.len()
    }

    /// The number of its mutations or of its conflict ranges, whichever is more.
    pub fn items(&self) -> usize {
        self.mutation_count.max(self.conflict_count)
    }

    pub fn conflicts(&self) -> ConflictRanges {
        self.conflicts.clone().finish()
    }

    /// An overlay that is right within `reach`, or `None` if nothing was written there.
    pub fn overlay(&mut self, reach: ConflictRange<'_>, stamped: StampedKeys) -> Option<&Overlay> {
        let mut unindexed = self.mutations.iter_from(self.indexed_bytes);
        if self.unindexed > UNINDEXED_MAX
            || self.is_outdated(stamped)
            || unindexed.any(|m| touches(m, reach, stamped))
        {
            drop(unindexed);
            self.index(stamped);
        }
        self.overlay.as_ref()
    }

    /// That happens when the read version comes, or the option changes.
    fn is_outdated(&self, stamped: StampedKeys) -> bool {
        self.indexed_with.is_some_and(|indexed_with| indexed_with != stamped)
    }

    fn index(&mut self, stamped: StampedKeys) {
        if self.is_outdated(stamped) {
            (self.overlay, self.indexed_bytes) = (None, 0);
            self.revision += 1;
        }
        let overlay = self.overlay.get_or_insert_default();
        for mutation in self.mutations.iter_from(self.indexed_bytes) {
            if mutation.kind != MutationKind::SetVersionstampedValue
                || !self.unseen.contains(mutation.key)
            {
                overlay.apply(mutation, stamped);
            }
            if mutation.kind == MutationKind::SetVersionstampedKey {
                self.indexed_with = Some(stamped);
            }
        }
        (self.indexed_bytes, self.unindexed) = (self.mutations.len(), 0);
    }

    /// Drops the mutations that later ones overwrite and the conflict ranges that repeat, and
    /// merges the atomic operations on each key where it can.
    pub fn compact(&mut self) {
        // A clear that is dropped here may still have made a key readable.
        self.index(self.indexed_with.unwrap_or_default());
        let all = std::mem::take(&mut self.mutations).finish();
        for (kind, key, operand) in merged(surviving(&all)) {
            self.mutations.push(Mutation::new(kind, key, &operand));
        }
        self.indexed_bytes = self.mutations.len();
        deduplicate(&mut self.conflicts);
        self.mutation_count = self.mutations.iter_from(0).count();
        self.conflict_count = self.conflicts.count();
    }

    pub fn finish(self) -> (Mutations, ConflictRanges) {
        (self.mutations.finish(), self.conflicts.finish().ordered_if_many())
    }
}

/// The mutations that no later one wholly overwrites, in order.
fn surviving(mutations: &Mutations) -> impl Iterator<Item = Mutation<'_>> {
    use MutationKind::{Clear, ClearRange, Set, SetVersionstampedValue};
    let (mut keys_set, mut ranges_cleared) = (BTreeSet::new(), Spans::default());
    let mut latest_first = Vec::from_iter(mutations.iter());
    latest_first.reverse();
    latest_first.retain(|&mutation| {
        let is_overwritten = match mutation.written() {
            None => false,
            Some(ConflictRange::Key(key)) => {
                keys_set.contains(key) || ranges_cleared.at(key).is_some()
            }
            Some(range) => ranges_cleared.covers(&range.to_key_range()),
        };
        match (mutation.kind, mutation.written()) {
            (ClearRange, Some(range)) => ranges_cleared.insert(range.to_key_range(), ()),
            (Set | Clear | SetVersionstampedValue, _) => _ = keys_set.insert(mutation.key),
            _ => {}
        }
        !is_overwritten
    });
    latest_first.into_iter().rev()
}

/// A mutation's kind, key and operand.
type Merged<'a> = (MutationKind, &'a [u8], Cow<'a, [u8]>);

/// Merges each atomic operation into the mutation of its key before it, where one can do for both.
/// No clear of a range may lie between them, and among those that survive none does.
fn merged<'a>(mutations: impl Iterator<Item = Mutation<'a>>) -> Vec<Merged<'a>> {
    use MutationKind::{Clear, ClearRange, Set, SetVersionstampedKey};
    let (mut all, mut latest) = (Vec::<Merged<'_>>::new(), BTreeMap::<_, usize>::new());
    for Mutation { kind, key, operand } in mutations {
        if !matches!(kind, ClearRange | SetVersionstampedKey) {
            let both = latest.get(key).and_then(|&index| match &all[index] {
                (earlier @ (Set | Clear), _, value) => {
                    let value = atomic::apply(kind, (*earlier == Set).then_some(value), operand);
                    Some((
                        index,
                        if value.is_some() { Set } else { Clear },
                        value.unwrap_or_default(),
                    ))
                }
                (earlier, _, first) => {
                    Some((index, kind, merge((*earlier, first), (kind, operand))?))
                }
            });
            if let Some((index, kind, operand)) = both {
                all[index] = (kind, key, operand.into());
                continue;
            }
            latest.insert(key, all.len());
        }
        all.push((kind, key, operand.into()));
    }
    all
}

fn touches(mutation: Mutation<'_>, reach: ConflictRange<'_>, stamped: StampedKeys) -> bool {
    if mutation.kind == MutationKind::SetVersionstampedKey {
        let range = stamped_range(mutation.key, stamped.lowest);
        let range = ConflictRange::between(&range.begin, &range.end);
        return stamped.show_as_given || range.is_some_and(|range| range.intersects(reach));
    }
    mutation.written().is_some_and(|written| written.intersects(reach))
}

/// The mutation as it should be sent, or `None` if it can change nothing.
pub(super) fn admit<'a>(mutation: Mutation<'a>, options: &Options) -> Result<Option<Mutation<'a>>> {
    let Mutation { kind, key, operand } = mutation;
    match kind {
        MutationKind::ClearRange => {
            let (begin, end) = admit_range(key, operand, options.write_end())?;
            return Ok((begin < end).then_some(Mutation::new(kind, begin, end)));
        }
        _ if key == METADATA_VERSION_KEY && kind != MutationKind::Clear => {
            let is_bare_stamp = operand == [0; Versionstamp::BYTES + size_of::<u32>()];
            let is_allowed = kind == MutationKind::SetVersionstampedValue && is_bare_stamp;
            return if is_allowed { Ok(Some(mutation)) } else { Err(Error::BadMetadataVersion) };
        }
        _ if key >= options.write_end() => return Err(Error::SystemKey),
        MutationKind::Clear => {
            return Ok(check_key(key).ok().map(|()| Mutation::new(kind, key, b"")));
        }
        _ => check_key(key)?,
    }
    if operand.len() > VALUE_BYTES_MAX {
        return Err(Error::ValueTooLarge { bytes: operand.len(), limit: VALUE_BYTES_MAX });
    }
    let template = match kind {
        MutationKind::SetVersionstampedKey => key,
        MutationKind::SetVersionstampedValue => operand,
        _ => return Ok(Some(mutation)),
    };
    Mutation::stamp_template(template).map(|_| Some(mutation)).ok_or(Error::BadVersionstamp)
}

pub(super) fn check_key(key: &[u8]) -> Result<()> {
    let (bytes, limit) = (key.len(), key_bytes_max(key));
    if bytes > limit { Err(Error::KeyTooLarge { bytes, limit }) } else { Ok(()) }
}

/// Checks a range's bounds, and shortens them.
pub(super) fn admit_range<'a>(
    begin: &'a [u8],
    end: &'a [u8],
    allowed_end: &[u8],
) -> Result<(&'a [u8], &'a [u8])> {
    if begin > end {
        return Err(Error::ReversedRange);
    }
    if end > allowed_end {
        return Err(Error::SystemKey);
    }
    Ok((shorten(begin), shorten(end)))
}

/// A bound of limited length that has the same keys on each side of it.
pub(super) fn shorten(bound: &[u8]) -> &[u8] {
    &bound[..bound.len().min(key_bytes_max(bound) + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_was_compacted_before_any_read_is_still_read() {
        let mut writes = Writes::default();
        writes.push(Mutation::new(MutationKind::Set, b"key", b"old"));
        writes.push(Mutation::new(MutationKind::Set, b"key", b"new"));
        writes.compact();
        let overlay = writes.overlay(ConflictRange::Key(b"key"), StampedKeys::default()).unwrap();
        assert_eq!(overlay.effect_on(b"key").unwrap().over(None).as_deref(), Some(&b"new"[..]));
    }
}
