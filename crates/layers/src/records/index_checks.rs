//! One client's memory of how far its queries have compared each index with the records.

use std::{cmp::Reverse, collections::BTreeMap};

use ledgerline_protocol::Version;
use parking_lot::Mutex;

use super::{Cursor, IndexVersion, RecordId};

/// A client that has compared more indexes than this forgets them all.
const INDEXES_MAX: usize = 1 << 16;
/// A check serves only later read versions, so a few older ones are kept for slow transactions.
const CHECKS_PER_INDEX_MAX: usize = 6;

/// How far one client's queries have compared each index with its records.
#[derive(Default)]
pub struct IndexChecks(Mutex<BTreeMap<Subject, Vec<Check>>>);

/// An index's prefix, its version, and the addresses of the functions that define it.
pub(super) type Subject = (Vec<u8>, Option<IndexVersion>, [usize; 2]);

/// From `read_version` on, every record whose latest change is at or before `through` has the entries
/// that it calls for, except perhaps the `hidden` ones.
#[derive(Clone, Default)]
pub(super) struct Check {
    pub read_version: Version,
    pub through: Option<Cursor>,
    /// In order, the records that the comparing transaction had overwritten. It may not have committed.
    pub hidden: Vec<RecordId>,
}

impl Check {
    fn progress(&self) -> (Option<Cursor>, Reverse<usize>) {
        (self.through, Reverse(self.hidden.len()))
    }
}

impl IndexChecks {
    /// The furthest check that holds at the read version `at`.
    pub(super) fn recall(&self, subject: &Subject, at: Version) -> Option<Check> {
        self.0.lock().get(subject)?.iter().rfind(|check| check.read_version <= at).cloned()
    }

    pub(super) fn forget(&self, subject: &Subject) {
        self.0.lock().remove(subject);
    }

    /// Each list stays in order of both read version and progress.
    pub(super) fn remember(&self, subject: &Subject, new: Check) {
        let mut all = self.0.lock();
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
