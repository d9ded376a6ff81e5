//! The state of one attempt at a transaction. A retry starts with a new one.

use std::sync::Arc;

use futures::channel::oneshot;
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, Mutation, MutationKind,
    limits::{TRANSACTION_BYTES_MAX, TRANSACTION_ITEMS_MAX},
    messages::resolver::AwaitTurn,
};
use ledgerline_runtime::provoke;
use slab::Slab;

use super::{
    bounds::Bounds,
    overlay::{Effect, Overlay, StampedKeys},
    read_cache::ReadCache,
    spans::deduplicate,
    writes::{Writes, admit},
};
use crate::{
    Error, ErrorKind, Key, KeyRange, KeySelector, Options, Result, Value, Version, Versionstamp,
    cluster::{Cluster, ReadVersion, Span, TurnWait},
    error::Rejection,
    snapshot::Source,
};

const READ_BYTES_FIRST: usize = 256;
const BOUNDED_LOSSES_MAX: u32 = 2;

#[derive(Default)]
pub(super) struct Attempt {
    pub phase: Phase,
    pub read_version: Option<ReadVersion>,
    /// Set if reads may go to a snapshot.
    pub source: Option<Arc<Source>>,
    pub is_retry: bool,
    pub is_tallied: bool,
    /// Whether the read version was asked for before the client left its first cluster's history.
    is_of_first_history: bool,
    /// The turn for which the read version must wait.
    pub turn_wait: Option<TurnWait>,
    reads: ConflictRangesBuilder,
    read_count: usize,
    /// All that each range read in flight may come to depend on. A commit counts these as read
    /// instead of waiting for them, since their caller may never poll them again.
    pub unfinished_reads: Slab<(KeyRange, Option<Box<Selectors>>)>,
    pub cache: ReadCache,
    pub writes: Writes,
    pub bounds: Bounds,
    pub serials_taken: u64,
    /// The first bad write, or failed read or commit. The attempt cannot commit after it.
    pub spoiled_by: Option<Error>,
    pub watches: Vec<UnarmedWatch>,
    pub stamp_waiters: Vec<oneshot::Sender<Result<Versionstamp>>>,
}

#[derive(Default)]
pub(super) enum Phase {
    #[default]
    Open,
    /// The commit has begun, with these conflict ranges.
    Sealed {
        reads: ConflictRanges,
        writes: ConflictRanges,
        /// As [`Bounds::keys`].
        added: ConflictRanges,
        outcome: Option<Result<Option<Versionstamp>, Rejection>>,
    },
}

/// What it takes to resolve the selectors of an unfinished read without its future.
#[derive(Clone)]
pub(super) struct Selectors {
    /// One that picks a key, or the two bounds of a range.
    pub all: Vec<KeySelector>,
    /// These three are as in the read's view.
    pub overlay: Option<Overlay>,
    pub revision: u64,
    pub end: Key,
}

/// A commit's reads without its unfinished selectors, and those selectors.
pub(super) struct UnresolvedReads(pub ConflictRangesBuilder, pub Vec<Selectors>);

pub(super) struct UnarmedWatch {
    pub key: Key,
    /// What the transaction had done to the key when the watch was asked for.
    pub effect: Option<Effect>,
    /// Gets the version to watch from, and the value to compare with.
    pub arm: oneshot::Sender<Result<(Version, Option<Value>)>>,
}

impl Attempt {
    pub fn check_open(&self) -> Result<()> {
        match (&self.phase, &self.spoiled_by) {
            (Phase::Sealed { .. }, _) => Err(Error::UsedAfterCommit),
            (Phase::Open, spoiled_by) => spoiled_by.clone().map_or(Ok(()), Err),
        }
    }

    pub fn spoil(&mut self, error: Error) {
        self.spoiled_by.get_or_insert(error);
    }

    pub fn read_version(
        &mut self,
        cluster: &Cluster,
        options: &Options,
        span: Option<Span>,
    ) -> ReadVersion {
        let ask = || match self.turn_wait.clone() {
            Some(turn_wait) => cluster.read_versions.ask_in_turn(turn_wait, options.priority, span),
            None => cluster.read_versions.ask_within(options.priority, self.is_retry, span),
        };
        if self.read_version.is_none() {
            self.is_of_first_history = !cluster.other_site.has_left_first_history();
        }
        self.read_version.get_or_insert_with(ask).share()
    }

    /// Fails if the read version may be of another history than the one that the client is in now.
    pub fn check_history(&self, cluster: &Cluster) -> Result<()> {
        match self.is_of_first_history && cluster.other_site.has_left_first_history() {
            true => Err(Error::TooOld),
            false => Ok(()),
        }
    }

    /// The writes so far, as far as they matter to a read within `reach`.
    pub fn overlay(&mut self, reach: ConflictRange<'_>, options: &Options) -> Option<Overlay> {
        if !options.read_your_writes || self.writes.bytes() == 0 {
            return None;
        }
        let stamped = StampedKeys {
            lowest: self.lowest_commit_version(),
            show_as_given: options.bypass_unreadable,
        };
        let mut overlay = self.writes.overlay(reach, stamped)?.clone();
        if options.bypass_unreadable {
            overlay.make_all_readable();
        }
        Some(overlay)
    }

    /// `numbers` are the amount, the least result and the most.
    pub fn add_within(&mut self, key: &[u8], numbers: [i64; 3], options: &Options) -> Result<()> {
        let (amount, range) = (numbers[0].to_le_bytes(), ConflictRange::Key(key));
        let mutation = Mutation::new(MutationKind::Add, key, &amount);
        admit(mutation, options)?;
        // No option hides the attempt's own writes from its bounds.
        let options = Options { read_your_writes: true, bypass_unreadable: false, ..*options };
        let overlay = self.overlay(range, &options);
        if overlay.as_ref().is_some_and(|it| !it.is_readable(key))
            || self.writes.unseen.contains(key)
        {
            return Err(Error::Unreadable);
        }
        let effect = overlay.and_then(|overlay| overlay.effect_on(key).cloned());
        let is_settled = effect.as_ref().is_some_and(Effect::is_settled);
        if !self.bounds.push(key, effect, numbers) {
            self.writes.push_conflict(range);
            if !is_settled {
                self.note_read(range);
            }
        }
        self.writes.push(mutation);
        Ok(())
    }

    pub fn known_read_version(&self) -> Option<Version> {
        self.read_version.as_ref()?.peek()?.ok()
    }

    /// As far as is known: zero until the read version has come.
    fn lowest_commit_version(&self) -> Version {
        self.known_read_version().map_or(Version(0), |read| Version(read.0.saturating_add(1)))
    }

    pub fn note_read(&mut self, range: ConflictRange<'_>) {
        if self.is_at_snapshot() {
            // It cannot commit, and may read for hours.
            return;
        } else if self.reads.is_empty() {
            self.reads = ConflictRangesBuilder::with_capacity(READ_BYTES_FIRST);
        }
        self.reads.push(range);
        self.read_count += 1;
    }

    /// Notes the parts of `range` that the writes in `overlay` had not settled.
    pub fn note_range_read(&mut self, range: &KeyRange, overlay: Option<&Overlay>) {
        match overlay {
            Some(overlay) => {
                overlay.for_each_unsettled(range, |part| self.note_read(part));
                // Later writes only settle more, so no later read needs more than this one.
                if overlay.has_several_effects_in(range) {
                    self.writes.mark_noted(range.clone());
                }
            }
            None => _ = ConflictRange::between(&range.begin, &range.end).map(|r| self.note_read(r)),
        }
    }

    /// The reads keep their entries, since they may yet finish if the commit is not sent.
    pub fn note_unfinished_reads(&mut self) -> Option<Box<UnresolvedReads>> {
        let unfinished = std::mem::take(&mut self.unfinished_reads);
        let mut unresolved = None;
        for (_, (reach, _)) in unfinished.iter().filter(|(_, read)| read.1.is_none()) {
            self.note_range_read(reach, None);
        }
        for (_, (reach, selectors)) in &unfinished {
            if let Some(selectors) = selectors.as_deref() {
                let others = || Box::new(UnresolvedReads(self.reads.clone(), Vec::new()));
                unresolved.get_or_insert_with(others).1.push(selectors.clone());
                self.note_range_read(reach, None);
            }
        }
        self.unfinished_reads = unfinished;
        unresolved
    }

    pub fn take_reads(&mut self) -> ConflictRanges {
        self.read_count = 0;
        std::mem::take(&mut self.reads).finish().ordered_if_many()
    }

    pub fn bytes(&self) -> usize {
        self.reads.len() + self.writes.bytes() + self.bounds.bytes()
    }

    /// Fails if the commit would be over `limit`. Only an attempt that seems so pays for finding
    /// its overwritten mutations and repeated ranges.
    pub fn fit_within(&mut self, limit: usize) -> Result<()> {
        if self.bytes() > limit || self.excess_items().is_some() {
            self.compact();
        }
        match (self.bytes(), self.excess_items()) {
            (bytes, _) if bytes > limit => Err(Error::TransactionTooLarge { bytes, limit }),
            (_, Some(count)) => Err(Error::TooManyItems { count, limit: TRANSACTION_ITEMS_MAX }),
            _ => Ok(()),
        }
    }

    fn compact(&mut self) {
        self.writes.compact();
        deduplicate(&mut self.reads);
        self.read_count = self.reads.count();
    }

    /// The number of its mutations, reads or written ranges, whichever is most.
    fn items(&self) -> usize {
        self.read_count.max(self.writes.items())
    }

    fn excess_items(&self) -> Option<usize> {
        Some(self.items()).filter(|&count| count > TRANSACTION_ITEMS_MAX)
    }

    /// Its bytes, and a charge for the items beyond half of their limit. At that limit, the charge
    /// alone is the limit on bytes, so that a caller has only one number to watch.
    pub fn approximate_size(&self) -> usize {
        const FREE_ITEMS: usize = TRANSACTION_ITEMS_MAX / 2;
        self.bytes()
            + self.items().saturating_sub(FREE_ITEMS) * (TRANSACTION_BYTES_MAX / FREE_ITEMS)
    }

    /// Keeps an open attempt within twice the largest commit. The slack means that each compaction
    /// is paid for by as many new bytes. The caller's own limit may still be raised, so that is
    /// checked only at the commit.
    pub fn bound_memory(&mut self) -> Result<()> {
        if provoke("client: compacted a small transaction") {
            self.compact();
        }
        match self.bytes() > 2 * TRANSACTION_BYTES_MAX {
            true => self.fit_within(TRANSACTION_BYTES_MAX),
            false => Ok(()),
        }
    }

    /// What was read, and what was written.
    pub fn conflict_ranges(&self) -> [ConflictRanges; 2] {
        let (listed, added) = match &self.phase {
            Phase::Open => (
                [self.reads.clone().finish(), self.writes.conflicts()],
                self.bounds.keys().collect(),
            ),
            Phase::Sealed { reads, writes, added, .. } => {
                ([reads.clone(), writes.clone()], added.clone())
            }
        };
        listed.map(|ranges| ranges.iter().chain(added.iter()).collect())
    }

    pub fn outcome(&self) -> Option<&Result<Option<Versionstamp>, Rejection>> {
        match &self.phase {
            Phase::Open => None,
            Phase::Sealed { outcome, .. } => outcome.as_ref(),
        }
    }

    /// Whether the attempt has taken effect, or still might.
    pub fn may_commit(&self) -> bool {
        match (&self.phase, self.outcome()) {
            (Phase::Open, _) => false,
            (_, Some(Err(rejection))) => rejection.error.kind() == ErrorKind::Unknown,
            _ => true,
        }
    }

    /// What the cluster said when it turned the attempt down, if it did.
    pub fn rejection(&self) -> Option<Rejection> {
        let refused = self.read_version.as_ref().and_then(|version| version.peek()?.err());
        refused.or_else(|| self.outcome()?.clone().err())
    }

    /// If the attempt lost a conflict over a range that it also wrote: that range, the others that
    /// it read and wrote, and its read version. Those that only read have no cause to take turns.
    /// One write aborts all bounded adds to its key that are under way, so those take turns only once they keep losing.
    pub fn contested(&self, losses: u32) -> Option<(Vec<KeyRange>, Version)> {
        let Phase::Sealed { reads, writes, added, outcome: Some(Err(rejection)) } = &self.phase
        else {
            return None;
        };
        let Error::Conflict(Some(range)) = &rejection.error else { return None };
        let lost = ConflictRange::between(&range.begin, &range.end)?;
        let version = self.read_version.as_ref()?.peek()?.ok()?;
        let writes = writes.iter().chain(added.iter().filter(|_| losses > BOUNDED_LOSSES_MAX));
        let is_written =
            |read: &ConflictRange<'_>| writes.clone().any(|write| write.intersects(*read));
        let others = reads.iter().filter(|&read| read != lost).take(AwaitTurn::RANGES_MAX - 1);
        let ranges = [lost].into_iter().chain(others.filter(is_written));
        is_written(&lost).then(|| (ranges.map(ConflictRange::to_key_range).collect(), version))
    }

    /// Passes on to those who wait for the commit that there will be none.
    pub fn fail_waiters(&mut self, error: &Error) {
        self.watches.drain(..).for_each(|watch| _ = watch.arm.send(Err(error.clone())));
        self.stamp_waiters.drain(..).for_each(|waiter| _ = waiter.send(Err(error.clone())));
    }
}
