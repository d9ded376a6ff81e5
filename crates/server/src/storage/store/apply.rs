//! Applying the commit stream.
//!
//! An atomic operation is turned into a plain write at once, so that reading a hot counter costs
//! no more than any other key. That needs the key's last value, its *base*, which may be on disk.
//! So bases are gathered first, waiting if need be.
//!
//! An entry may be far too much [`Work`] for one step, so applying can pause **mid-entry**. Readers
//! do not notice, since its version is not applied yet. But until it is finished, no segment is
//! frozen, and no copy begins or takes in a chunk.

use std::ops::Range;

use ledgerline_engine::{Cached, Engine, Result};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{KeyRange, Mutation, MutationKind, Version, atomic};
use rustc_hash::FxHashMap;

use super::Store;
use crate::storage::window::{Covered, LATEST};
use crate::storage::work::Work;

const ENGINE_READ_WORK: usize = 8;

/// The values of keys that the window knows nothing of. Only applying an entry can change them.
#[derive(Default)]
pub struct Bases<'a> {
    pub(super) values: FxHashMap<&'a [u8], Option<Vec<u8>>>,
    pub(super) bytes: usize,
    /// The only keys that are to be applied, if the entry is too heavy for all.
    pub(super) slice: Option<KeyRange>,
}

impl<'a> Bases<'a> {
    pub fn for_slice(slice: Option<KeyRange>) -> Self {
        Self { slice, ..Self::default() }
    }

    pub fn is_for_a_slice(&self) -> bool {
        self.slice.is_some()
    }

    pub fn insert(&mut self, key: &'a [u8], value: Option<Vec<u8>>) {
        self.bytes += value.as_ref().map_or(0, Vec::len);
        self.values.insert(key, value);
    }
}

pub(super) struct Partial {
    version: Version,
    /// The offset of the entry's next mutation.
    next: usize,
    /// Where the entry's range clears have left tombstones in all that is held.
    cleared: Covered,
}

impl Partial {
    pub fn new(version: Version) -> Self {
        Self { version, next: 0, cleared: Covered::default() }
    }
}

impl Store {
    pub fn is_mid_entry(&self) -> bool {
        self.partial.is_some()
    }

    /// The version of the window's newest write. No later write may have a lower one.
    pub(super) fn newest_written(&self) -> Version {
        self.partial.as_ref().map_or(self.applied.version, |partial| partial.version)
    }

    /// The mutations of the next `entries` that have yet to be applied, with their versions.
    pub fn unapplied<'a>(
        &self,
        entries: &'a [Entry],
    ) -> impl Iterator<Item = (Mutation<'a>, Version)> + use<'a> {
        let mut start = self.partial.as_ref().map_or(0, |partial| partial.next);
        entries.iter().flat_map(move |Entry { batch_id, mutations, .. }| {
            mutations.iter_from(std::mem::take(&mut start)).map(|it| (it, batch_id.version))
        })
    }

    /// [`Self::gather_step`] for all of `entries`, however long that takes.
    pub fn gather<'a>(
        &self,
        entries: &'a [Entry],
        engine: &dyn Engine,
        bases: &mut Bases<'a>,
    ) -> Result<Vec<&'a [u8]>> {
        self.gather_step(&mut self.unapplied(entries), engine, bases, &mut Work::unlimited())
    }

    /// Adds to `bases` what the next `mutations` need. Returns the keys for which it would have had
    /// to wait: add those from the engine. It gives up, and returns none, once
    /// [`Self::is_too_heavy`].
    pub fn gather_step<'a>(
        &self,
        mutations: &mut impl Iterator<Item = (Mutation<'a>, Version)>,
        engine: &dyn Engine,
        bases: &mut Bases<'a>,
        work: &mut Work,
    ) -> Result<Vec<&'a [u8]>> {
        let mut cold = Vec::new();
        while !work.is_spent()
            && let Some((mutation @ Mutation { key, .. }, version)) = mutations.next()
        {
            work.spend_on(key.len());
            if !self.lacks_base(mutation, version, bases) || bases.values.contains_key(key) {
                continue;
            } else if self.is_too_heavy(bases) {
                return Ok(Vec::new());
            }
            if let Some((_, copy)) = self.unwritten_copies().find(|(range, _)| range.contains(key))
            {
                bases.insert(key, copy.get(key, LATEST).flatten().map(<[u8]>::to_vec));
                continue;
            }
            let mut value = Vec::new();
            work.spend(ENGINE_READ_WORK);
            match engine.get_cached(key, &mut value)? {
                Cached::Hit(exists) => bases.insert(key, exists.then_some(value)),
                Cached::Cold => cold.push(key),
            }
        }
        cold.sort_unstable();
        cold.dedup();
        Ok(cold)
    }

    /// The keys whose last values applying `entry` would need from the engine.
    pub fn bases_wanted<'a>(&self, entry: &'a Entry) -> Vec<&'a [u8]> {
        let lacks = |m: &Mutation| self.lacks_base(*m, entry.batch_id.version, &Bases::default());
        entry.mutations.iter().filter(lacks).map(|mutation| mutation.key).collect()
    }

    pub(super) fn lacks_base(
        &self,
        Mutation { kind, key, .. }: Mutation,
        version: Version,
        bases: &Bases,
    ) -> bool {
        !matches!(kind, MutationKind::Set | MutationKind::Clear | MutationKind::ClearRange)
            && bases.slice.as_ref().is_none_or(|slice| slice.contains(key))
            && self.held.get(key).is_some_and(|snapshot| snapshot < version)
            && self.window.get(key, LATEST).is_none()
    }

    /// [`Self::apply_step`], however long it takes.
    pub fn apply(&mut self, entries: &[Entry], bases: &Bases) -> usize {
        self.apply_step(entries, bases, &mut Work::unlimited())
    }

    /// Applies the next entries, and returns how many it finished. It stops early when the window
    /// is full, since a tiny append stores a whole new value. It stops mid-entry when `work` is
    /// spent, or for a base that the window has let go of since `bases` were gathered.
    ///
    /// Unless it stops mid-entry, `bases` are of no more use.
    pub fn apply_step(&mut self, entries: &[Entry], bases: &Bases, work: &mut Work) -> usize {
        let (before, was_mid_entry) = (self.applied.number, self.is_mid_entry());
        for entry in entries {
            assert_eq!(
                entry.batch_id.number,
                self.applied.number.next(),
                "gap in the commit stream"
            );
            assert!(entry.batch_id.version > self.applied.version, "versions must rise");
            let mut partial = self.partial.take().unwrap_or(Partial::new(entry.batch_id.version));
            assert_eq!(partial.version, entry.batch_id.version, "another entry is half applied");
            if !self.apply_mutations(entry, &mut partial, bases, work) {
                self.partial = Some(partial);
                break;
            }
            if let Some(slice) = &bases.slice {
                self.finish_slice(slice, entry.batch_id.version);
                break;
            }
            self.applied = entry.batch_id;
            // Whoever has waited for the end of an entry goes before the next.
            if was_mid_entry || work.is_spent() || self.is_full() {
                break;
            }
        }
        let version = self.newest_written();
        self.sizes.thin(&mut |key, value| self.window.put(key, value, version));
        if !self.is_mid_entry() {
            self.freeze_if_due();
        }
        self.applied.number.since(before) as usize
    }

    /// See [`Watches::settle`](crate::storage::watches::Watches::settle).
    pub fn settle_watches(&self, work: &mut Work) -> bool {
        self.watches.settle(&self.window, work)
    }

    /// Whether the entry that is half applied cannot go on without more `bases`.
    pub fn must_gather_again(&self, entry: &Entry, bases: &Bases) -> bool {
        let next = self.unapplied(std::slice::from_ref(entry)).next();
        next.is_some_and(|(mutation, version)| {
            self.lacks_base(mutation, version, bases) && !bases.values.contains_key(mutation.key)
        })
    }

    /// Says whether it got to the end of the entry.
    fn apply_mutations(
        &mut self,
        entry: &Entry,
        partial: &mut Partial,
        bases: &Bases,
        work: &mut Work,
    ) -> bool {
        let first = partial.next;
        for whole in entry.mutations.iter_from(first) {
            if work.is_spent() && partial.next > first {
                return false;
            }
            work.spend_on(whole.key.len());
            let part = bases.slice.as_ref().map_or(Some(whole), |slice| within(slice, whole));
            if part.is_some_and(|part| !self.apply_mutation(part, partial, bases, work)) {
                return false;
            }
            if bases.slice.is_none() {
                self.transfers.iter_mut().for_each(|it| it.on_mutation(whole, partial.version));
            }
            partial.next += whole.packed_bytes();
        }
        true
    }

    /// Says whether it is done. If not, it can be called again.
    ///
    /// A range's snapshot already has the mutations up to its own version. Applying one of those
    /// again would repeat an atomic add.
    fn apply_mutation(
        &mut self,
        Mutation { kind, key, operand }: Mutation,
        partial: &mut Partial,
        bases: &Bases,
        work: &mut Work,
    ) -> bool {
        let version = partial.version;
        match kind {
            MutationKind::ClearRange if !is_single_key(key, operand) => {
                return self.clear(key..operand, partial, work);
            }
            _ if self.held.get(key).is_none_or(|snapshot| version <= snapshot) => {}
            MutationKind::Set => self.put(key, Some(operand), version, work),
            MutationKind::Clear | MutationKind::ClearRange => self.put(key, None, version, work),
            _ => return self.apply_atomic(Mutation { kind, key, operand }, version, bases, work),
        }
        true
    }

    /// A batch may change one large value very many times, so this copies it only if it must.
    fn apply_atomic(
        &mut self,
        Mutation { kind, key, operand }: Mutation,
        version: Version,
        bases: &Bases,
        work: &mut Work,
    ) -> bool {
        let Some(mut old) = self.latest(key, bases) else { return false };
        work.spend_on(operand.len());
        if old.is_some_and(|old| atomic::keeps(kind, old, operand)) {
            return true;
        }
        if kind == MutationKind::AppendIfFits {
            if let Some(bytes) = self.window.extend(key, operand, version) {
                self.note_write(key, Some(bytes), version);
                return true;
            }
            old = self.latest(key, bases).flatten();
        }
        self.put(key, atomic::apply(kind, old, operand).as_deref(), version, work);
        true
    }

    /// The key's latest value or absence, or `None` if that is not known.
    fn latest<'a>(&'a self, key: &[u8], bases: &'a Bases) -> Option<Option<&'a [u8]>> {
        self.window.get(key, LATEST).or_else(|| Some(bases.values.get(key)?.as_deref()))
    }

    fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version, work: &mut Work) {
        work.spend_on(key.len() + value.map_or(0, <[u8]>::len));
        self.window.put(key, value, version);
        self.note_write(key, value.map(<[u8]>::len), version);
    }

    pub(super) fn note_write(&mut self, key: &[u8], bytes: Option<usize>, version: Version) {
        self.watches.on_write(key);
        self.sizes.on_put(key, bytes, &mut |key, value| self.window.put(key, value, version));
    }

    /// Each part skips what it has done before, so the same call goes on where this one stops.
    fn clear(&mut self, range: Range<&[u8]>, partial: &mut Partial, work: &mut Work) -> bool {
        let Self { window, sizes, held, watches, .. } = self;
        let version = partial.version;
        let hide_what_is_held = |hole: Range<&[u8]>, work: &mut Work| {
            for (held, snapshot) in held.overlapping(hole.start, hole.end) {
                let part = hole.start.max(&held.begin)..hole.end.min(&held.end);
                if *snapshot < version && !window.hide_older(part.clone(), version, work) {
                    return Some(part.start.into());
                }
                work.spend(1);
                if work.is_spent() && part.end < hole.end {
                    return Some(part.end.into());
                }
            }
            None
        };
        let is_cleared = |key: &[u8]| held.get(key).is_some_and(|snapshot| snapshot < version);
        // The top segment has no keys of a range whose snapshot is ahead.
        partial.cleared.cover(range.clone(), work, hide_what_is_held)
            && window.delete_keys(range.clone(), version, work)
            && watches.on_clear(range.clone(), work)
            && sizes.clear_some(range, is_cleared, work, &mut |key, value| {
                window.put(key, value, version)
            })
    }
}

/// Range clears are much dearer than deletes, in the window and in the engine.
fn is_single_key(begin: &[u8], end: &[u8]) -> bool {
    end.strip_suffix(&[0]) == Some(begin)
}

/// The part of `mutation` that is in `slice`.
fn within<'a>(slice: &'a KeyRange, mutation: Mutation<'a>) -> Option<Mutation<'a>> {
    if mutation.kind != MutationKind::ClearRange {
        return slice.contains(mutation.key).then_some(mutation);
    }
    let (key, operand) = (mutation.key.max(&slice.begin), mutation.operand.min(&slice.end));
    (key < operand).then_some(Mutation { key, operand, ..mutation })
}
