//! Gathering what atomic operations need.
//!
//! An atomic operation is turned into a plain write at once, so that reading a hot counter costs
//! no more than any other key. That needs the key's last value, its *base*, which may be on disk.
//! So bases are gathered first, waiting if need be.

use std::collections::BTreeSet;

use ledgerline_engine::{Cached, Engine, Result};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{KeyRange, Mutation, MutationKind, Version};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Store;
use crate::window::LATEST;
use crate::work::Work;

const ENGINE_READ_WORK: usize = 8;
/// The share of the window's budget that the bases of one step may take.
const BASES_BUDGET_DIVISOR: usize = 8;

/// The values of keys that the window knows nothing of. Only applying an entry can change them.
#[derive(Default)]
pub struct Bases<'a> {
    pub(super) values: FxHashMap<&'a [u8], Option<Vec<u8>>>,
    /// The keys whose large bases are in the window. Those need no gathering, but they count: an
    /// append copies its base, and a base that leaves the window mid-entry must be read after all.
    in_window: FxHashSet<&'a [u8]>,
    /// The size of both kinds.
    bytes: usize,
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

    /// How many keys count towards the size.
    pub(super) fn len(&self) -> usize {
        self.values.len() + self.in_window.len()
    }

    pub fn insert(&mut self, key: &'a [u8], value: Option<Vec<u8>>) {
        self.bytes += value.as_ref().map_or(0, Vec::len);
        self.values.insert(key, value);
    }
}

impl Store {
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
            if self.is_too_heavy(bases) {
                return Ok(Vec::new());
            } else if !self.needs_base(mutation, version, bases) {
                continue;
            } else if let Some(base) = self.window.get(key, LATEST) {
                let bytes = large_base_bytes(base, mutation);
                bases.bytes += bytes.filter(|_| bases.in_window.insert(key)).unwrap_or(0);
                continue;
            } else if bases.values.contains_key(key) {
                continue;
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

    /// The keys that `entries` need from the engine, and that are not in `bases` yet.
    pub fn bases_wanted<'a>(&self, entries: &'a [Entry], bases: &Bases) -> BTreeSet<&'a [u8]> {
        let wanted = self.unapplied(entries).filter(|&(mutation, version)| {
            self.lacks_base(mutation, version, bases) && !bases.values.contains_key(mutation.key)
        });
        wanted.map(|(mutation, _)| mutation.key).collect()
    }

    /// Whether the entry that is half applied cannot go on without more `bases`.
    pub fn must_gather_again(&self, entry: &Entry, bases: &Bases) -> bool {
        let next = self.unapplied(std::slice::from_ref(entry)).next();
        next.is_some_and(|(mutation, version)| {
            self.lacks_base(mutation, version, bases) && !bases.values.contains_key(mutation.key)
        })
    }

    pub(super) fn lacks_base(&self, mutation: Mutation, version: Version, bases: &Bases) -> bool {
        self.needs_base(mutation, version, bases) && self.window.get(mutation.key, LATEST).is_none()
    }

    /// The size of the mutation's base, if the window has that and it is larger than the operand.
    /// What comes of a smaller one is in proportion to the entry itself.
    pub(super) fn large_base_in_window(
        &self,
        mutation: Mutation,
        version: Version,
        bases: &Bases,
    ) -> Option<usize> {
        self.needs_base(mutation, version, bases).then_some(())?;
        large_base_bytes(self.window.get(mutation.key, LATEST)?, mutation)
    }

    fn needs_base(
        &self,
        Mutation { kind, key, .. }: Mutation,
        version: Version,
        bases: &Bases,
    ) -> bool {
        !matches!(kind, MutationKind::Set | MutationKind::Clear | MutationKind::ClearRange)
            && bases.slice.as_ref().is_none_or(|slice| slice.contains(key))
            && self.held.get(key).is_some_and(|snapshot| snapshot < version)
            && !self.deferred.keys().contains_key(key)
    }

    /// Whether gathering has stopped short, and less must be tried. Mid-entry it is too late, and
    /// little is missing: only what a segment of the window had.
    pub fn is_too_heavy(&self, bases: &Bases) -> bool {
        !self.is_mid_entry()
            && bases.bytes > self.budget_bytes / BASES_BUDGET_DIVISOR
            && bases.len() > 1
    }
}

fn large_base_bytes(base: Option<&[u8]>, mutation: Mutation) -> Option<usize> {
    Some(base?.len()).filter(|bytes| *bytes > mutation.operand.len())
}
