//! Key ranges that applications may neither read nor write, because a restore is filling them.
//!
//! Locks are part of the cluster state, and one counts as placed only after the recovery that follows.
//! Every proxy of the new generation then knows of it, and so does every storage server that can serve
//! one of that generation's versions. Lifting a lock needs no recovery: a node that hears late only
//! refuses for longer.

use serde::{Deserialize, Serialize};

use crate::{KeyRange, Mutation, MutationKind, Version};

/// A restore keeps its progress here. A commit that reads one of these keys may write locked ones,
/// unless it has only a client's certificate.
pub const RESTORE_KEYS: KeyRange = KeyRange::of_static(b"\xff/restore/", b"\xff/restore0");
/// Every node and client has the whole list. Beyond these, a new lock is refused for the time being.
const LOCKS_MAX: usize = 64;
const KEY_BYTES_MAX: usize = 64 << 10;
/// A lifted lock is kept for at least a minute, by when no server has its versions.
const KEPT_VERSIONS: u64 = 60 * crate::limits::VERSIONS_PER_SECOND;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeLocks(pub Vec<RangeLock>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeLock {
    /// The id of its restore.
    pub id: u64,
    pub range: KeyRange,
    /// Once it is lifted: the version from which the range may be read again.
    pub lifted_at: Option<Version>,
}

impl RangeLocks {
    /// Adds a lock, unless it has been added before.
    pub fn add(&mut self, id: u64, range: KeyRange, present: Version) -> Result<(), String> {
        self.0.retain(|lock| lock.lifted_at.is_none_or(|at| present.since(at) < KEPT_VERSIONS));
        if self.0.iter().all(|lock| lock.id != id) {
            let bytes: usize =
                self.0.iter().map(|it| it.range.begin.len() + it.range.end.len()).sum();
            if self.0.len() >= LOCKS_MAX || bytes >= KEY_BYTES_MAX {
                return Err("too many ranges are locked, or were in the last minute".into());
            } else if !KeyRange::USER.covers(&range) {
                return Err("system keys cannot be locked".into());
            }
            self.0.push(RangeLock { id, range, lifted_at: None });
        }
        Ok(())
    }

    pub fn lift(&mut self, id: u64, at: Version) {
        for lock in self.0.iter_mut().filter(|lock| lock.id == id) {
            lock.lifted_at = Some(lock.lifted_at.map_or(at, |earlier| earlier.min(at)));
        }
    }

    pub fn held(&self) -> impl Iterator<Item = &RangeLock> {
        self.0.iter().filter(|lock| lock.lifted_at.is_none())
    }

    /// The ranges that may not be read at `version`.
    pub fn hidden_at(&self, version: Version) -> impl Iterator<Item = &KeyRange> {
        let hides = move |lock: &&RangeLock| lock.lifted_at.is_none_or(|at| version < at);
        self.0.iter().filter(hides).map(|lock| &lock.range)
    }
}

impl RangeLock {
    pub fn forbids(&self, Mutation { kind, key, operand }: Mutation) -> bool {
        let KeyRange { begin, end } = &self.range;
        match kind {
            MutationKind::ClearRange => *key < **end && **begin < *operand,
            MutationKind::SetVersionstampedKey => {
                let known = Mutation::stamp_template(key).map_or(key, |(key, at)| &key[..at]);
                self.range.contains(known) || begin.starts_with(known)
            }
            _ => self.range.contains(key),
        }
    }
}
