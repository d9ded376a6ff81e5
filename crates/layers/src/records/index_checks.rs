//! One client's memory of how far its queries have compared each index with the records.
#![allow(clippy::disallowed_types, reason = "no two clients may have the same number")]

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::OnceLock,
};

use bytes::Bytes;
use ledgerline_protocol::Version;
use parking_lot::Mutex;

use super::{Cursor, IndexVersion, RecordId};

/// A client that has compared more indexes than this forgets them all.
const INDEXES_MAX: usize = 1 << 16;
/// A check serves only later read versions, so a few older ones are kept for slow transactions.
const CHECKS_PER_INDEX_MAX: usize = 6;

/// How far one client's queries have compared each index with its records.
#[derive(Default)]
pub struct IndexChecks {
    indexes: Mutex<BTreeMap<Subject, Vec<Check>>>,
    /// For stores in abandoned ranges: from some read version on, all rows below a key are sound.
    sound_below: Mutex<BTreeMap<AbandonedStore, (Version, Bytes)>>,
    searches: Mutex<BTreeMap<Subject, Search>>,
    definitions: Mutex<Vec<Definitions>>,
    /// A random number, which the store may supply.
    pub(crate) client: OnceLock<u64>,
}

/// The addresses of the functions that define a type of record's indexes, or a schema's number, and
/// a hash of which indexes are aggregate.
pub(super) type Definitions = [usize; 3];
/// An index's prefix, its version, and its definition.
pub(super) type Subject = (Vec<u8>, Option<IndexVersion>, Definitions);
/// A store's prefix, and the version of the last notice about its range.
pub(super) type AbandonedStore = (Vec<u8>, Option<Version>);

/// From `read_version` on, every record whose latest change is at or before `through` has the entries
/// that it calls for, except perhaps the `hidden` ones.
#[derive(Clone, Default)]
pub(super) struct Check {
    pub read_version: Version,
    pub through: Option<Cursor>,
    /// In order, the records that the comparing transaction had overwritten. It may not have committed.
    pub hidden: Vec<RecordId>,
    /// It holds only while the index's counter of renewals has this value.
    pub renewals: i64,
}

/// How far a client has looked for the [stragglers](super::stragglers) of an index.
#[derive(Clone)]
pub(super) struct Search {
    /// The read version of the search.
    pub at: Version,
    /// Those that it has found, and the records that it could not read.
    pub found: Vec<RecordId>,
    /// It has read the changes from this one, or from the start, through `newest`.
    pub oldest: Option<Cursor>,
    pub newest: Cursor,
    pub renewals: i64,
}

impl Check {
    fn progress(&self) -> (Option<Cursor>, Reverse<usize>) {
        (self.through, Reverse(self.hidden.len()))
    }
}

impl IndexChecks {
    /// A number that only this client's records with these `definitions` have.
    pub(super) fn writer(&self, definitions: Definitions) -> u64 {
        let mut known = self.definitions.lock();
        let place = known.iter().position(|it| *it == definitions).unwrap_or_else(|| {
            known.push(definitions);
            known.len() - 1
        });
        let client = self.client.get_or_init(|| RandomState::new().hash_one(std::process::id()));
        client.wrapping_add(place as u64)
    }

    pub(super) fn sound_below(&self, store: &AbandonedStore, at: Version) -> Option<Bytes> {
        self.sound_below.lock().get(store).filter(|it| it.0 <= at).map(|it| it.1.clone())
    }

    pub(super) fn remember_sound(&self, store: &AbandonedStore, at: Version, below: Bytes) {
        let mut all = self.sound_below.lock();
        if all.len() >= INDEXES_MAX {
            all.clear();
        }
        if all.get(store).is_none_or(|known| known.1 < below) {
            all.insert(store.clone(), (at, below));
        }
    }

    pub(super) fn search(&self, subject: &Subject) -> Option<Search> {
        self.searches.lock().get(subject).cloned()
    }

    pub(super) fn remember_search(&self, subject: &Subject, search: Search) {
        let mut all = self.searches.lock();
        if all.len() >= INDEXES_MAX {
            all.clear();
        }
        if all.get(subject).is_none_or(|known| known.at <= search.at) {
            all.insert(subject.clone(), search);
        }
    }

    /// The furthest check that holds at the read version `at`.
    pub(super) fn recall(&self, subject: &Subject, at: Version) -> Option<Check> {
        self.indexes.lock().get(subject)?.iter().rfind(|check| check.read_version <= at).cloned()
    }

    pub(super) fn forget(&self, subject: &Subject) {
        self.indexes.lock().remove(subject);
    }

    /// Each list stays in order of both read version and progress.
    pub(super) fn remember(&self, subject: &Subject, new: Check) {
        let mut all = self.indexes.lock();
        if all.len() >= INDEXES_MAX && !all.contains_key(subject) {
            all.clear();
        }
        let checks = all.entry(subject.clone()).or_default();
        let outdoes = |this: &Check, that: &Check| {
            this.read_version <= that.read_version && this.progress() >= that.progress()
        };
        if checks.iter().any(|old| outdoes(old, &new)) {
            return;
        }
        checks.retain(|old| !outdoes(&new, old));
        checks.insert(checks.partition_point(|old| old.read_version < new.read_version), new);
        if checks.len() > CHECKS_PER_INDEX_MAX {
            thin_out(checks);
        }
    }
}

/// Removes the check that leaves the smallest gap for its age.
fn thin_out(checks: &mut Vec<Check>) {
    let last = checks.len() - 1;
    let age = |place: usize| checks[last].read_version.since(checks[place].read_version);
    let gap = |&place: &usize| (age(place - 1) - age(place + 1)) / age(place).isqrt().max(1);
    if let Some(place) = (1..last).min_by_key(gap) {
        checks.remove(place);
    }
}
