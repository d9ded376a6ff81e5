//! Applying the commit stream, once its [`Bases`] have been gathered.
//!
//! An entry may be far too much [`Work`] for one step, so applying can pause **mid-entry**. Readers
//! do not notice, since its version is not applied yet. But until it is finished, no segment is
//! frozen, and no copy begins or takes in a chunk.

use std::ops::Range;

use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{KeyRange, Mutation, MutationKind, Version, atomic};

use super::bases::Bases;
use super::{Partial, Store};
use crate::window::LATEST;
use crate::work::Work;

impl Store {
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
            self.write_recovered(partial.version);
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
            if self.freeze_at_snapshot() || was_mid_entry || work.is_spent() || self.is_full() {
                break;
            }
        }
        let version = self.newest_written();
        self.sizes.thin(work, &mut |key, value| self.window.put(key, value, version));
        if !self.is_mid_entry() {
            self.freeze_if_due();
        }
        self.applied.number.since(before) as usize
    }

    /// See [`Watches::settle`](crate::watches::Watches::settle).
    pub fn settle_watches(&self, work: &mut Work) -> bool {
        self.watches.settle(&self.window, work)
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
        work.spend_on(operand.len());
        if self.deferred.push(key, (kind, operand), version, &mut self.window) {
            return true;
        }
        let Some(mut old) = self.latest(key, bases) else { return false };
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
        self.deferred.on_write(key, version, &mut self.window);
        self.sizes.on_put(key, bytes, &mut |key, value| self.window.put(key, value, version));
    }

    /// Each part skips what it has done before, so the same call goes on where this one stops.
    fn clear(&mut self, range: Range<&[u8]>, partial: &mut Partial, work: &mut Work) -> bool {
        let Self { window, sizes, held, watches, deferred, .. } = self;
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
        let is_done = partial.cleared.cover(range.clone(), work, hide_what_is_held)
            && window.delete_keys(range.clone(), version, work)
            && watches.on_clear(range.clone(), work)
            && sizes.clear_some(range.clone(), is_cleared, work, &mut |key, value| {
                window.put(key, value, version)
            });
        if is_done {
            deferred.on_clear(range, is_cleared, version, window);
        }
        is_done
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
