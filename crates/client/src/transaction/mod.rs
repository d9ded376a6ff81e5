//! What one transaction means.
//!
//! Every operation does its bookkeeping at the call, under the transaction's lock, and returns a
//! future for the rest. So the order of calls alone decides what a read sees, however the futures
//! are polled, and no future that is dropped or neglected can hold up another.

mod at_snapshot;
mod attempt;
mod bounds;
mod claims;
mod commit;
mod cursor;
mod operations;
mod overlay;
mod read_cache;
mod reads;
mod retry;
mod retry_delay;
mod spans;
mod state;
mod timesheet;
mod waits;
mod writes;

use std::{ops::RangeInclusive, sync::Arc};

use ledgerline_protocol::{ConflictRange, METADATA_VERSION_KEY, Mutation};
use parking_lot::MutexGuard;

use self::{
    attempt::Attempt,
    spans::coalesce,
    state::{CallContext, Shared, State},
    waits::Listeners,
    writes::{admit, admit_range},
};
pub use self::{
    claims::{Claims, Epoch},
    waits::Wait,
};
use crate::{
    Error, KeyRange, MutationKind, Options, Pending, Result, Version, cluster::Span,
    connection::Connection, key_after,
};

/// Reads from one snapshot, and writes that take effect together or not at all.
///
/// A read sees the writes that were made before it was *called*. Writes return nothing: a bad one
/// makes later reads and the commit fail with its error. Clones are handles to the same transaction.
#[derive(Clone)]
pub struct Transaction {
    shared: Arc<Shared>,
    is_snapshot: bool,
    adds_write_conflicts: bool,
}

impl Transaction {
    pub(crate) fn new(connection: Arc<Connection>, defaults: Options) -> Self {
        let state = State::new(connection.cluster.runtime(), defaults, 0).into();
        let shared = Arc::new(Shared {
            connection,
            defaults,
            state,
            claims: Default::default(),
            listeners: Listeners::new(),
        });
        Self { shared, is_snapshot: false, adds_write_conflicts: true }
    }

    /// Has `observer` called as each wait ends, in this attempt and all later ones. Only the first observer counts.
    pub fn observe_waits(&self, observer: impl Fn(Wait) + Send + Sync + 'static) {
        self.shared.listeners.observe(Box::new(observer));
    }

    /// A handle whose reads add no conflict ranges: the transaction can commit even if what they
    /// returned has changed.
    pub fn snapshot(&self) -> Self {
        Self { is_snapshot: true, ..self.clone() }
    }

    /// A handle whose writes add no conflict ranges: they make no other transaction fail. A
    /// versionstamped key is the exception, as in FoundationDB, since the proxy adds its range.
    /// Nor does this hide a write from a [bounded add](Self::add_within), or the reverse.
    pub fn without_write_conflicts(&self) -> Self {
        Self { adds_write_conflicts: false, ..self.clone() }
    }

    pub fn options(&self) -> Options {
        self.state().options
    }

    /// Changes options for the operations that are called from now on, in this attempt and later ones.
    pub fn configure(&self, change: impl FnOnce(&mut Options)) {
        let mut options = self.options();
        change(&mut options);
        self.state().options = options;
    }

    pub fn set(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.atomic(MutationKind::Set, key, value);
    }

    pub fn clear(&self, key: impl AsRef<[u8]>) {
        self.atomic(MutationKind::Clear, key, b"");
    }

    /// Clears the keys from `begin` up to, but not including, `end`.
    pub fn clear_range(&self, begin: impl AsRef<[u8]>, end: impl AsRef<[u8]>) {
        self.atomic(MutationKind::ClearRange, begin, end);
    }

    /// Adds to a counter of eight little-endian bytes without reading it, so without conflicts.
    pub fn add(&self, key: impl AsRef<[u8]>, delta: i64) {
        self.atomic(MutationKind::Add, key, delta.to_le_bytes());
    }

    /// Like [`Self::add`], if the result is within `bounds`. Otherwise the commit fails with [`Error::BoundPassed`], and
    /// nothing of the transaction takes effect. A missing key counts as 0.
    ///
    /// Bounded adds to one key do not conflict with each other. Any other write of the key conflicts with them.
    pub fn add_within(&self, key: impl AsRef<[u8]>, delta: i64, bounds: RangeInclusive<i64>) {
        let numbers = [delta, *bounds.start(), *bounds.end()];
        self.change(|attempt, options| attempt.add_within(key.as_ref(), numbers, options));
    }

    /// Sets a key that will hold the commit's versionstamp. The last four bytes of `key` are not
    /// part of it: they give, little-endian, the offset of the ten bytes to replace.
    pub fn set_versionstamped_key(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.atomic(MutationKind::SetVersionstampedKey, key, value);
    }

    /// Like [`Self::set_versionstamped_key`], with the versionstamp and its offset in the value.
    pub fn set_versionstamped_value(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.atomic(MutationKind::SetVersionstampedValue, key, value);
    }

    /// Like [`Self::set_versionstamped_value`], for a layer's own key. This attempt's reads do not see the
    /// write, and so a scan across it does not fail.
    #[doc(hidden)]
    pub fn set_versionstamped_value_unseen(&self, key: Vec<u8>, value: Vec<u8>) {
        self.state().attempt.writes.unseen.insert(key.clone());
        self.set_versionstamped_value(key, value);
    }

    /// A random number that all of one client's transactions share.
    #[doc(hidden)]
    pub fn client_id(&self) -> u64 {
        self.shared.cluster().commits.client
    }

    /// 0, 1, 2 and so on, anew in each attempt. All of a commit's keys get the same versionstamp,
    /// so put this after it to keep them apart and in order.
    pub fn next_serial(&self) -> u64 {
        let attempt = &mut self.state().attempt;
        attempt.serials_taken += 1;
        attempt.serials_taken - 1
    }

    /// For a layer that must not act twice on what two of its calls have both read. Runs `change`
    /// while no other does, with the attempt's claims, which no option hides and a retry discards.
    /// It gets a handle whose reads and writes conflict. A commit, a retry or a reset waits for it,
    /// so it must not call those, nor this method again.
    pub fn exclusively<T>(&self, change: impl FnOnce(&Self, &mut Claims) -> T) -> T {
        let claims = &mut self.shared.claims.lock();
        change(&Self { is_snapshot: false, adds_write_conflicts: true, ..self.clone() }, claims)
    }

    /// Any mutation. It applies to whatever value the key has at the commit.
    pub fn atomic(&self, kind: MutationKind, key: impl AsRef<[u8]>, operand: impl AsRef<[u8]>) {
        self.mutate(Mutation::new(kind, key.as_ref(), operand.as_ref()));
    }

    fn mutate(&self, mutation: Mutation<'_>) {
        self.change(|attempt, options| {
            let Some(mutation) = admit(mutation, options)? else { return Ok(()) };
            attempt.writes.push(mutation);
            // The proxy takes an add to such a key, if it has no conflict range, for a bounded one.
            let conflicts = self.adds_write_conflicts
                || mutation.kind == MutationKind::Add && attempt.bounds.has(mutation.key);
            if let Some(range) = mutation.written().filter(|_| conflicts) {
                attempt.writes.push_conflict(range);
            }
            Ok(())
        });
    }

    /// Makes the transaction conflict as if it had read these keys.
    pub fn add_read_conflict_range(&self, begin: impl AsRef<[u8]>, end: impl AsRef<[u8]>) {
        let (begin, end) = (begin.as_ref(), end.as_ref());
        self.change(|attempt, options| {
            let is_public = ConflictRange::between(begin, end)
                == Some(ConflictRange::Key(METADATA_VERSION_KEY));
            let (begin, end) =
                admit_range(begin, end, if is_public { end } else { options.read_end() })?;
            if let Some(range) = ConflictRange::between(begin, end) {
                let overlay = attempt.overlay(range, options);
                attempt.note_range_read(&range.to_key_range(), overlay.as_ref());
            }
            Ok(())
        });
    }

    /// Makes other transactions conflict as if this one had written these keys.
    pub fn add_write_conflict_range(&self, begin: impl AsRef<[u8]>, end: impl AsRef<[u8]>) {
        self.change(|attempt, options| {
            let (begin, end) = admit_range(begin.as_ref(), end.as_ref(), options.write_end())?;
            if let Some(range) = ConflictRange::between(begin, end) {
                attempt.writes.push_conflict(range);
            }
            Ok(())
        });
    }

    pub fn add_read_conflict_key(&self, key: impl AsRef<[u8]>) {
        self.add_read_conflict_range(&key, key_after(key.as_ref()));
    }

    pub fn add_write_conflict_key(&self, key: impl AsRef<[u8]>) {
        self.add_write_conflict_range(&key, key_after(key.as_ref()));
    }

    /// Why this attempt can no longer be sent, such as a bad write or a failed read.
    pub fn failure(&self) -> Option<Error> {
        self.state().attempt.spoiled_by.clone()
    }

    /// The bytes of mutations and conflict ranges so far. The size limit counts no more than this,
    /// and leaves out writes that were overwritten and conflict ranges that repeat. Beyond 100,000
    /// writes or reads, each counts 100 bytes more, so that whatever is within the size limit is
    /// within the limit on their number too.
    pub fn approximate_size(&self) -> usize {
        self.state().attempt.approximate_size()
    }

    /// The read version, if it has come. This does not ask for one.
    pub fn known_read_version(&self) -> Option<Version> {
        self.state().attempt.known_read_version()
    }

    /// Whether this attempt has written any key in `range`.
    pub fn has_written(&self, range: &KeyRange) -> bool {
        let State { attempt, options, .. } = &mut *self.state();
        let reach = ConflictRange::between(&range.begin, &range.end);
        reach.and_then(|reach| attempt.overlay(reach, options)).is_some_and(|overlay| {
            overlay.effects_in(range).next().is_some()
                || overlay.unreadable_in(range).next().is_some()
        })
    }

    /// The ranges read so far, in order, with those that touch merged.
    pub fn read_conflict_ranges(&self) -> Vec<KeyRange> {
        coalesce(&self.state().attempt.conflict_ranges()[0])
    }

    /// The ranges written so far, in order, with those that touch merged. Versionstamped keys are
    /// not among them.
    pub fn write_conflict_ranges(&self) -> Vec<KeyRange> {
        coalesce(&self.state().attempt.conflict_ranges()[1])
    }

    /// Makes a change that has no result of its own to report an error in.
    fn change(&self, change: impl FnOnce(&mut Attempt, &Options) -> Result<()>) {
        let State { attempt, options, .. } = &mut *self.state();
        let changed = attempt.check_open().and_then(|()| change(attempt, options));
        if let Err(error) = changed.and_then(|()| attempt.bound_memory()) {
            attempt.spoil(error);
        }
    }

    /// Starts an operation. `prepare` runs now, and returns the part that waits.
    fn operate<T, F>(
        &self,
        prepare: impl FnOnce(CallContext, &mut Attempt, &Options) -> Result<F>,
    ) -> Pending<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        match self.prepare(prepare) {
            Ok(rest) => Box::pin(rest),
            Err(error) => Box::pin(std::future::ready(Err(error))),
        }
    }

    fn prepare<P>(
        &self,
        prepare: impl FnOnce(CallContext, &mut Attempt, &Options) -> Result<P>,
    ) -> Result<P> {
        let state = &mut *self.state();
        let context = self.context(state);
        let context = context.inspect_err(|error| self.shared.tally_attempt(state, Some(error)))?;
        state.attempt.check_open()?;
        prepare(context, &mut state.attempt, &state.options)
    }

    /// For a caller that times the transaction out by itself. Admission then knows how long it can wait.
    #[doc(hidden)]
    pub fn expect_deadline(&self, deadline: Option<ledgerline_runtime::Instant>) {
        self.state().callers_deadline = deadline;
    }

    fn context(&self, state: &State) -> Result<CallContext> {
        let deadline = state.options.timeout.map(|timeout| state.begun + timeout);
        if deadline.is_some_and(|deadline| self.shared.runtime().now() >= deadline) {
            return Err(Error::TimedOut);
        }
        if state.options.tag.is_some() && self.shared.cluster().reporter.is_on() {
            self.shared.listeners.timesheet.keep();
        }
        let (attempt_number, caches_reads) = (state.attempt_number, state.options.read_your_writes);
        let (shared, bulk_scans) = (self.shared.clone(), state.options.bulk_scans);
        let has_writes = state.attempt.writes.bytes() > 0;
        let source = state.attempt.source.clone();
        Ok(CallContext {
            shared,
            source,
            attempt_number,
            deadline,
            span: deadline
                .or(state.callers_deadline)
                .map(|deadline| Span { begun: state.begun, deadline }),
            caches_reads,
            bulk_scans,
            has_writes,
        })
    }

    /// This client's one value of type `T`, in which a layer keeps what it knows of this cluster.
    pub fn layer_cache<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut caches = self.shared.connection.layer_caches.lock();
        caches.iter().find_map(|cache| cache.clone().downcast().ok()).unwrap_or_else(|| {
            let cache = Arc::<T>::default();
            caches.push(cache.clone());
            cache
        })
    }

    pub(crate) fn connection(&self) -> &Arc<Connection> {
        &self.shared.connection
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.shared.state.lock()
    }
}
