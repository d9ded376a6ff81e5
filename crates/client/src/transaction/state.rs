//! What the handles and the futures of one transaction share.

use std::{sync::Arc, task::Poll};

use futures::{FutureExt, future::poll_fn};
use ledgerline_protocol::messages::storage::{Cut, Measurement};
use ledgerline_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::{
    attempt::{Attempt, Phase},
    claims::Claims,
    retry_delay::Retries,
    waits::{Listeners, Stopwatch, Waiter},
};
use crate::{
    Error, KeyRange, Options, Prefetch, Result,
    cluster::{Cluster, Failover, ReadVersion, ScanPart, Span, Wanted},
    connection::Connection,
    snapshot::Source,
};

pub(super) struct Shared {
    pub connection: Arc<Connection>,
    /// The database's options, to which a reset returns.
    pub defaults: Options,
    pub state: Mutex<State>,
    /// It is locked before `state`, and by whatever ends an attempt.
    pub claims: Mutex<Claims>,
    pub listeners: Listeners,
}

pub(super) struct State {
    pub options: Options,
    pub begun: Instant,
    pub tallied_until: Instant,
    /// See [`super::Transaction::expect_deadline`].
    pub callers_deadline: Option<Instant>,
    pub retries: Retries,
    /// Tells the futures of earlier attempts that they are too late.
    pub attempt_number: u64,
    pub attempt: Attempt,
    /// The failovers that may have dropped earlier attempts.
    pub failovers: Vec<Failover>,
}

/// What an operation keeps from the moment of its call.
#[derive(Clone)]
pub(super) struct CallContext {
    pub shared: Arc<Shared>,
    pub source: Option<Arc<Source>>,
    pub attempt_number: u64,
    pub deadline: Option<Instant>,
    /// Up to that, or else to the deadline that the caller keeps to by itself.
    pub span: Option<Span>,
    /// As in FoundationDB, turning off read-your-writes turns off the read cache too.
    pub caches_reads: bool,
    pub bulk_scans: bool,
    pub has_writes: bool,
}

impl Shared {
    pub fn cluster(&self) -> &Cluster {
        &self.connection.cluster
    }

    pub fn runtime(&self) -> &Runtime {
        self.cluster().runtime()
    }

    /// Reports the present attempt, unless that has been done.
    pub fn tally_attempt(&self, state: &mut State, error: Option<&Error>) {
        let (reporter, sheet) = (&self.cluster().reporter, &self.listeners.timesheet);
        if !reporter.is_on() || std::mem::replace(&mut state.attempt.is_tallied, true) {
            return;
        }
        let now = self.runtime().now();
        if let Some(tally) = sheet.close(now - state.begun, now - state.tallied_until, error) {
            state.tallied_until = now;
            reporter.add(state.options.tag, &tally);
        }
    }
}

impl State {
    pub fn new(runtime: &Runtime, options: Options, attempt_number: u64) -> Self {
        let begun = runtime.now();
        Self {
            options,
            begun,
            tallied_until: begun,
            callers_deadline: None,
            retries: Retries::NONE,
            attempt_number,
            attempt: Attempt::default(),
            failovers: Vec::new(),
        }
    }
}

impl CallContext {
    pub fn cluster(&self) -> &Cluster {
        self.shared.cluster()
    }

    /// Gives up on `work` at the transaction's deadline. Every operation holds this future, so it
    /// is kept small: `work` comes pinned, and the timer is made only when it is needed.
    pub fn in_time<T>(
        &self,
        step: &'static str,
        mut work: impl Future<Output = Result<T>> + Unpin,
    ) -> impl Future<Output = Result<T>> {
        let (mut timer, mut stopwatch) = (None, self.stopwatch(step));
        poll_fn(move |cx| {
            stopwatch.iter_mut().for_each(|stopwatch| stopwatch.poll(cx));
            match (work.poll_unpin(cx), self.deadline) {
                (Poll::Pending, Some(deadline)) => {
                    let runtime = self.shared.runtime();
                    let timer =
                        timer.get_or_insert_with(|| runtime.sleep(deadline - runtime.now()));
                    timer.poll_unpin(cx).map(|()| {
                        stopwatch = None;
                        self.tally_attempt(Some(&Error::TimedOut));
                        Err(Error::TimedOut)
                    })
                }
                (poll, _) => poll,
            }
        })
    }

    fn stopwatch(&self, step: &'static str) -> Option<Box<Stopwatch<'_>>> {
        let listeners = Some(&self.shared.listeners).filter(|it| it.are_present())?;
        let version = self.with_attempt(|attempt| attempt.read_version.clone()).ok()?;
        let waiter =
            Waiter { listeners, runtime: self.shared.runtime(), attempt: self.attempt_number };
        Some(Stopwatch::start(waiter, version, step))
    }

    pub fn tally_attempt(&self, error: Option<&Error>) {
        let state = &mut *self.shared.state.lock();
        if state.attempt_number == self.attempt_number {
            self.shared.tally_attempt(state, error);
        }
    }

    /// Fails if the operation's attempt is over.
    pub fn with_attempt<T>(&self, change: impl FnOnce(&mut Attempt) -> T) -> Result<T> {
        let mut state = self.shared.state.lock();
        let is_current = state.attempt_number == self.attempt_number;
        is_current.then(|| change(&mut state.attempt)).ok_or(Error::Cancelled)
    }

    pub fn read_version(&self) -> Result<ReadVersion> {
        let options = self.shared.state.lock().options;
        self.with_attempt(|attempt| attempt.read_version(self.cluster(), &options, self.span))
    }

    /// The first part of `range`, from the read cache or else from storage.
    pub async fn stored_rows(
        &self,
        version: &ReadVersion,
        range: &KeyRange,
        wanted: Wanted,
        prefetch: Option<&Prefetch>,
    ) -> Result<ScanPart> {
        if let Some(found) = self.with_attempt(|attempt| attempt.cache.scan(range, wanted))? {
            return Ok(found);
        }
        let found = if let Some(source) = &self.source {
            Box::pin(source.scan(self.cluster(), range, wanted)).await?
        } else {
            let prefetch = prefetch.filter(|_| self.caches_reads).cloned();
            let reply = self.cluster().storage.scan(version, range.clone(), wanted, prefetch);
            // Writes split a range into several fetches, and may hide the rows of this one.
            if !self.has_writes {
                reply.leave_receipt();
            }
            reply.await?
        };
        if self.caches_reads {
            self.with_attempt(|attempt| attempt.cache.insert_scan(range, &found, wanted.reverse))?;
        }
        Ok(found)
    }

    pub fn end_read<T>(&self, result: Result<T>, note: impl FnOnce(&mut Attempt, &T)) -> Result<T> {
        self.with_attempt(|attempt| {
            let result = attempt.check_history(self.cluster()).and(result);
            match (&attempt.phase, &result) {
                (Phase::Sealed { .. }, _) | (_, Err(Error::Unreadable)) => {}
                (Phase::Open, Ok(found)) => note(attempt, found),
                (Phase::Open, Err(error)) => attempt.spoil(error.clone()),
            }
            result
        })?
    }

    /// Estimates for each shard's part of `range`, in order.
    pub async fn measure(
        &self,
        range: &KeyRange,
        cut: Option<Cut>,
    ) -> Result<Vec<(KeyRange, Measurement)>> {
        let Cluster { shard_map, storage, .. } = self.cluster();
        storage.measure(&shard_map.shards(range, usize::MAX).await?, range, cut).await
    }
}
