//! What one connection may do, and what it has used.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::{
    messages::{
        Request,
        changes::FollowChanges,
        proxy::{Commit, CommitOutcome},
        snapshots::ReadSnapshot,
        storage::{Get, Scan},
    },
    metrics::Usage,
    tag::Tag,
    tally::TAGS_MAX,
    tenants::Rights,
};
use parking_lot::Mutex;

use crate::reports::Reports;

/// It is fixed for the life of a connection. To change a tenant's rights, hang up on it, which also ends its streams.
#[derive(Clone, Default)]
pub struct Access {
    /// A tenant's connection that has none is refused.
    pub rights: Option<Arc<Rights>>,
    /// Why the whole connection is refused.
    pub refusal: Option<String>,
    pub meter: Option<Arc<Meter>>,
}

impl Access {
    /// How the refusal of a tenant without rights ends. Clients tell it from other refusals by this.
    pub const NO_RIGHTS: &str = "is unknown, or has been revoked";
}

/// Counts the work of one client's connections. Its counters are those of [`Usage`].
#[derive(Default)]
pub struct Meter {
    reads: AtomicU64,
    read_bytes: AtomicU64,
    commits: AtomicU64,
    written_bytes: AtomicU64,
    conflicts: AtomicU64,
    other_failures: AtomicU64,
    denials: AtomicU64,
    waited_micros: AtomicU64,
    tenant_bytes: Option<Arc<AtomicU64>>,
    by_tag: Mutex<BTreeMap<Tag, Usage>>,
    pub reports: Mutex<Reports>,
}

impl Meter {
    /// The bytes that it reads and writes are also added to `tenant_bytes`.
    pub fn new(tenant_bytes: Option<Arc<AtomicU64>>) -> Self {
        Self { tenant_bytes, ..Self::default() }
    }

    pub fn usage(&self) -> Usage {
        Usage {
            reads: self.reads.load(Relaxed),
            read_bytes: self.read_bytes.load(Relaxed),
            commits: self.commits.load(Relaxed),
            written_bytes: self.written_bytes.load(Relaxed),
            conflicts: self.conflicts.load(Relaxed),
            other_failures: self.other_failures.load(Relaxed),
            denials: self.denials.load(Relaxed),
            waited_micros: self.waited_micros.load(Relaxed),
        }
    }

    pub fn usage_by_tag(&self) -> BTreeMap<Tag, Usage> {
        self.by_tag.lock().clone()
    }

    pub fn on_tagged(&self, tag: Tag, usage: Usage) {
        let by_tag = &mut *self.by_tag.lock();
        if by_tag.len() < TAGS_MAX || by_tag.contains_key(&tag) {
            let total = by_tag.entry(tag).or_default();
            *total = total.combine(usage, u64::wrapping_add);
        }
    }

    pub fn on_wait(&self, waited: Duration) {
        self.waited_micros.fetch_add(waited.as_micros() as u64, Relaxed);
    }

    pub(crate) fn on_denial(&self) {
        self.denials.fetch_add(1, Relaxed);
    }

    pub(crate) fn on_request<R: Request>(&self, bytes: usize) {
        if R::TAG == Commit::TAG {
            self.charge(&self.written_bytes, bytes);
        }
    }

    pub(crate) fn on_reply<R: Request>(&self, bytes: usize, outcome: Option<&CommitOutcome>) {
        if let Some(attempt) = outcome.map(Usage::of_attempt) {
            self.commits.fetch_add(1, Relaxed);
            self.conflicts.fetch_add(attempt.conflicts, Relaxed);
            self.other_failures.fetch_add(attempt.other_failures, Relaxed);
        } else if matches!(R::TAG, Get::TAG | Scan::TAG | ReadSnapshot::TAG | FollowChanges::TAG) {
            self.reads.fetch_add(1, Relaxed);
            self.charge(&self.read_bytes, bytes);
        }
    }

    fn charge(&self, counter: &AtomicU64, bytes: usize) {
        counter.fetch_add(bytes as u64, Relaxed);
        self.tenant_bytes.iter().for_each(|total| _ = total.fetch_add(bytes as u64, Relaxed));
    }
}
