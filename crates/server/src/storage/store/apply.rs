//! Applying the commit stream.
//!
//! An atomic operation is turned into a plain write at once, so that reading a hot counter costs
//! no more than any other key. That needs the key's last value, which may be on disk. So entries
//! are applied in two steps: gather those values, waiting if need be, then apply without a pause.

use std::ops::Range;

use ledgerline_engine::{Cached, Engine, Result};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{KeyRange, Mutation, MutationKind, Version, atomic};
use rustc_hash::FxHashMap;

use super::Store;
use crate::storage::window::LATEST;

/// The values of keys that the window knows nothing of. Only applying an entry can change them.
#[derive(Default)]
pub struct Bases<'a> {
    pub(super) values: FxHashMap<&'a [u8], Option<Vec<u8>>>,
    pub(super) bytes: usize,
    /// The only keys that are to be applied, if the entry is too heavy for all.
    pub(super) slice: Option<KeyRange>,
}

impl<'a> Bases<'a> {
    pub fn is_for_a_slice(&self) -> bool {
        self.slice.is_some()
    }

    pub fn insert(&mut self, key: &'a [u8], value: Option<Vec<u8>>) {
        self.bytes += value.as_ref().map_or(0, Vec::len);
        self.values.insert(key, value);
    }
}

impl Store {
    /// Adds to `bases` what applying `entries` now would need. Returns the keys for which it would
    /// have had to wait: read those from the engine, and try again. It gives up, and returns
    /// none, once [`Self::is_too_heavy`].
    pub fn gather<'a>(
        &self,
        entries: &'a [Entry],
        engine: &dyn Engine,
        bases: &mut Bases<'a>,
    ) -> Result<Vec<&'a [u8]>> {
        let mut cold = Vec::new();
        let mutations = entries
            .iter()
            .flat_map(|entry| entry.mutations.iter().map(|m| (m, entry.mark.version)));
        for (mutation @ Mutation { key, .. }, version) in mutations {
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
        let lacks = |m: &Mutation| self.lacks_base(*m, entry.mark.version, &Bases::default());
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

    /// Applies the next entries, for which [`Self::gather`] has just found all `bases`. Returns
    /// how many, since it stops when the window is full: a tiny append stores a whole new value.
    pub fn apply(&mut self, entries: &[Entry], bases: &Bases) -> usize {
        if let Some(slice) = &bases.slice {
            self.apply_ahead(&entries[0], slice, bases);
            return 0;
        }
        let before = self.applied.number;
        for entry in entries {
            assert_eq!(entry.mark.number, self.applied.number.next(), "gap in the commit stream");
            assert!(entry.mark.version > self.applied.version, "versions must rise");
            for mutation in entry.mutations.iter() {
                self.flights
                    .iter_mut()
                    .for_each(|flight| flight.on_mutation(mutation, entry.mark.version));
                self.apply_mutation(mutation, entry.mark.version, bases);
            }
            self.applied = entry.mark;
            if self.is_full() {
                break;
            }
        }
        self.sizes.thin(&mut |key, value| self.window.put(key, value, self.applied.version));
        self.freeze_if_due();
        self.applied.number.since(before) as usize
    }

    /// A range's snapshot already has the mutations up to its own version. Applying one of those
    /// again would repeat an atomic add.
    pub(super) fn apply_mutation(
        &mut self,
        Mutation { kind, key, operand }: Mutation,
        version: Version,
        bases: &Bases,
    ) {
        match kind {
            MutationKind::ClearRange if !is_single_key(key, operand) => {
                for index in 0..self.held.overlapping(key, operand).len() {
                    let (held, snapshot) = self.held.overlapping(key, operand)[index].clone();
                    if snapshot < version {
                        self.clear(key.max(&held.begin)..operand.min(&held.end), version);
                    }
                }
            }
            _ if self.held.get(key).is_none_or(|snapshot| version <= snapshot) => {}
            MutationKind::Set => self.put(key, Some(operand), version),
            MutationKind::Clear | MutationKind::ClearRange => self.put(key, None, version),
            _ => self.apply_atomic(Mutation { kind, key, operand }, version, bases),
        }
    }

    /// A batch may change one large value very many times, so this copies it only if it must.
    fn apply_atomic(
        &mut self,
        Mutation { kind, key, operand }: Mutation,
        version: Version,
        bases: &Bases,
    ) {
        let mut old = self.latest(key, bases);
        if old.is_some_and(|old| atomic::keeps(kind, old, operand)) {
            return;
        }
        if kind == MutationKind::AppendIfFits {
            if let Some(bytes) = self.window.extend(key, operand, version) {
                return self.note_size(key, Some(bytes), version);
            }
            old = self.latest(key, bases);
        }
        self.put(key, atomic::apply(kind, old, operand).as_deref(), version);
    }

    fn latest<'a>(&'a self, key: &[u8], bases: &'a Bases) -> Option<&'a [u8]> {
        self.window.get(key, LATEST).unwrap_or_else(|| bases.values[key].as_deref())
    }

    fn put(&mut self, key: &[u8], value: Option<&[u8]>, version: Version) {
        self.window.put(key, value, version);
        self.note_size(key, value.map(<[u8]>::len), version);
    }

    pub(super) fn note_size(&mut self, key: &[u8], bytes: Option<usize>, version: Version) {
        self.sizes.on_put(key, bytes, &mut |key, value| self.window.put(key, value, version));
    }

    pub(super) fn clear(&mut self, range: Range<&[u8]>, version: Version) {
        self.window.clear(range.clone(), version);
        self.sizes.on_clear(range, &mut |key, value| self.window.put(key, value, version));
    }
}

/// Range clears are much dearer than deletes, in the window and in the engine.
fn is_single_key(begin: &[u8], end: &[u8]) -> bool {
    end.strip_suffix(&[0]) == Some(begin)
}
