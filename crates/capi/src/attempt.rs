//! What the futures of one attempt of a transaction share.
//!
//! In the C API, cancelling, resetting, destroying, misusing or timing out a transaction fails all
//! of its pending futures, and a commit waits for the reads before it. Rust programs get the first
//! by dropping futures, and do without the second.

use ledgerline_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

use crate::error::{Code, Result};

pub struct Attempt {
    runtime: Runtime,
    state: Mutex<State>,
    /// Told when the attempt ends or its deadline moves.
    changed: Notify,
    reads_finished: Notify,
}

#[derive(Default)]
struct State {
    /// The first reason wins.
    ended: Option<Code>,
    deadline: Option<Instant>,
    reads: usize,
    read_unreadable: bool,
    /// Whether the commit succeeded, once it has ended.
    committed: Option<bool>,
}

/// Holds up the commit for as long as it lives.
pub struct Reading(Arc<Attempt>);

impl Attempt {
    pub fn new(runtime: Runtime, deadline: Option<Instant>) -> Arc<Self> {
        let state = Mutex::new(State { deadline, ..State::default() });
        Arc::new(Self { runtime, state, changed: Notify::new(), reads_finished: Notify::new() })
    }

    pub fn end(&self, reason: Code) {
        let reason = self.check().err().unwrap_or(reason);
        self.state.lock().ended.get_or_insert(reason);
        self.changed.notify_waiters();
    }

    /// Fails once the attempt has ended. Until then, gives its deadline.
    pub fn check(&self) -> Result<Option<Instant>> {
        let mut state = self.state.lock();
        if state.deadline.is_some_and(|deadline| deadline <= self.runtime.now()) {
            state.ended.get_or_insert(Code::TIMED_OUT);
        }
        state.ended.map_or(Ok(state.deadline), Err)
    }

    /// Makes `call` unless the attempt has ended, and keeps it from ending meanwhile.
    pub fn unless_ended<T>(&self, call: impl FnOnce() -> T) -> Result<T> {
        let state = self.state.lock();
        state.ended.map_or_else(|| Ok(call()), Err)
    }

    /// Does not revive an attempt whose deadline has passed.
    pub fn set_deadline(&self, deadline: Option<Instant>) {
        if self.check().is_ok() {
            self.state.lock().deadline = deadline;
            self.changed.notify_waiters();
        }
    }

    pub async fn ended(self: Arc<Self>) -> Code {
        loop {
            let changed = self.changed.notified();
            match self.check() {
                Err(reason) => return reason,
                Ok(None) => changed.await,
                Ok(Some(deadline)) => {
                    let limit = deadline - self.runtime.now();
                    _ = Box::pin(self.runtime.timeout(limit, changed)).await;
                }
            }
        }
    }

    /// For what outlives a transaction that commits: watches and the versionstamp.
    pub async fn ended_uncommitted(self: Arc<Self>) -> Code {
        let reason = self.clone().ended().await;
        if self.state.lock().committed == Some(true) {
            std::future::pending().await
        }
        reason
    }

    pub fn end_commit(&self, has_succeeded: bool) {
        self.state.lock().committed = Some(has_succeeded);
    }

    pub fn has_commit_ended(&self) -> bool {
        self.state.lock().committed.is_some()
    }

    pub fn start_reading(self: &Arc<Self>) -> Reading {
        self.state.lock().reads += 1;
        Reading(self.clone())
    }

    pub async fn reads_finished(&self) -> Result<()> {
        loop {
            let finished = self.reads_finished.notified();
            match *self.state.lock() {
                State { read_unreadable: true, .. } => return Err(Code::UNREADABLE),
                State { reads: 0, .. } => return Ok(()),
                _ => {}
            }
            finished.await;
        }
    }
}

impl Reading {
    /// A failed read fails the commit. The client sees to that, except for an unreadable key, which
    /// it forgives and FoundationDB does not.
    pub fn finish<T>(self, outcome: ledgerline_client::Result<T>) -> Result<T> {
        if let Err(ledgerline_client::Error::Unreadable) = outcome {
            self.0.state.lock().read_unreadable = true;
        }
        Ok(outcome?)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.reads -= 1;
        if state.reads == 0 {
            drop(state);
            self.0.reads_finished.notify_waiters();
        }
    }
}
