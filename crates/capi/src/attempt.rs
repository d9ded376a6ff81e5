//! What the futures of one attempt of a transaction share.
//!
//! In the C API, cancelling, resetting, destroying, misusing or timing out a transaction fails all
//! of its pending futures, and a commit waits for the reads before it. Rust programs get the first
//! by dropping futures, and do without the second. So an attempt lists its pending futures, and
//! the process lists its attempts, to fail them all when the network stops.
//!
//! They fail within the call that ends the attempt, so the program's next call finds them ready,
//! and finds that its watches no longer count. Only their callbacks wait for the network thread.

use std::{
    sync::{Arc, Weak},
    task::{Poll, Waker},
};

use futures::future::poll_fn;
use ledgerline_runtime::{Instant, Runtime, yield_now};
use parking_lot::{Mutex, MutexGuard};
use slab::Slab;

use crate::{
    error::{Code, Result},
    tasks::Task,
};

/// The attempts that have had a pending future. `None` once the network has stopped.
static ATTEMPTS: Mutex<Option<Slab<Weak<Attempt>>>> = Mutex::new(Some(Slab::new()));

#[derive(Default)]
pub struct Attempt(Mutex<State>);

#[derive(Default)]
struct State {
    /// Why the attempt has ended. The first reason is kept.
    ended: Option<Code>,
    /// The network has stopped.
    is_stopped: bool,
    /// The `on_error` that made it has not ended.
    is_backing_off: bool,
    deadline: Option<Deadline>,
    pending: Slab<Arc<dyn Task>>,
    /// How many of the pending futures are reads.
    reads: usize,
    /// Whether a read has had to wait since the last [`Attempt::conclude_reads`].
    has_new_reads: bool,
    /// How many wait for the commit: watches, and the versionstamp.
    outliving: usize,
    has_read_unreadable_key: bool,
    /// The commit, while it waits for the reads.
    commit: Option<Waker>,
    /// Whether the commit succeeded, once it has ended.
    committed: Option<bool>,
    /// Its key in [`ATTEMPTS`].
    listed: Option<usize>,
}

#[derive(Clone)]
pub struct Deadline {
    pub runtime: Runtime,
    pub at: Instant,
}

/// How a future's work is tied to its attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tie {
    /// It fails if the attempt ends first.
    Plain,
    /// It holds up the commit too. It goes on if its future is cancelled, so that its conflict
    /// range is exact.
    Read,
    /// After a successful commit, it outlives the attempt: a watch, or the versionstamp.
    Outliving,
}

/// A future's place in its attempt.
pub struct Membership {
    attempt: Arc<Attempt>,
    pub tie: Tie,
    /// Its key among the pending futures, once it has had to wait.
    key: Option<u32>,
}

impl Attempt {
    pub fn new(deadline: Option<Deadline>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State { deadline, ..State::default() })))
    }

    pub fn end(&self, reason: Code) {
        let mut state = self.0.lock();
        state.ended = Some(state.check().err().unwrap_or(reason));
        recheck_pending(state);
    }

    /// How many have had to wait, and still exist.
    pub fn count() -> usize {
        ATTEMPTS.lock().as_ref().map_or(0, Slab::len)
    }

    /// Ends every attempt, and all of their futures, for good.
    pub fn stop_all() {
        let attempts = ATTEMPTS.lock().take().unwrap_or_default();
        for attempt in attempts.iter().filter_map(|(_, attempt)| attempt.upgrade()) {
            let mut state = attempt.0.lock();
            state.is_stopped = true;
            recheck_pending(state);
        }
    }

    /// Fails once the attempt has ended.
    pub fn check(&self) -> Result<()> {
        self.0.lock().check()
    }

    /// Makes `call` unless the attempt has ended, and keeps it from ending meanwhile.
    pub fn unless_ended<T>(&self, call: impl FnOnce() -> T) -> Result<T> {
        let state = self.0.lock();
        state.ended.map_or_else(|| Ok(call()), Err)
    }

    pub fn is_backing_off(&self) -> bool {
        self.0.lock().is_backing_off
    }

    pub fn set_backing_off(&self, is_backing_off: bool) {
        self.0.lock().is_backing_off = is_backing_off;
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.0.lock().deadline.clone()
    }

    /// Does not revive an attempt whose deadline has passed.
    pub fn set_deadline(&self, deadline: Option<Deadline>) {
        let mut state = self.0.lock();
        if state.check().is_ok() {
            state.deadline = deadline;
            recheck_pending(state);
        }
    }

    /// Has each read note its conflict range and leave the attempt: now if it is ready, and else as
    /// soon as it is.
    pub fn conclude_reads(&self) {
        let mut state = self.0.lock();
        if std::mem::take(&mut state.has_new_reads) && state.reads > 0 {
            recheck_pending(state);
        }
    }

    /// The client has just woken the futures that wait for the commit. This lets them run first, so
    /// that whoever sees the commit end finds its versionstamp ready, and its watches failed if it has.
    pub async fn end_commit(&self, has_succeeded: bool) {
        let outliving = {
            let mut state = self.0.lock();
            state.committed = Some(has_succeeded);
            state.outliving
        };
        if outliving > 0 {
            yield_now().await;
        }
    }

    pub fn has_commit_ended(&self) -> bool {
        self.0.lock().committed.is_some()
    }

    /// A failed read fails the commit. The client sees to that, except for an unreadable key, which
    /// fails a commit in FoundationDB but not in the client.
    pub async fn reads_finished(&self) -> Result<()> {
        poll_fn(|cx| match &mut *self.0.lock() {
            State { has_read_unreadable_key: true, .. } => Poll::Ready(Err(Code::UNREADABLE)),
            State { reads: 0, .. } => Poll::Ready(Ok(())),
            State { commit, .. } => {
                *commit = Some(cx.waker().clone());
                Poll::Pending
            }
        })
        .await
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if let Some(key) = self.0.get_mut().listed {
            ATTEMPTS.lock().as_mut().map(|attempts| attempts.remove(key));
        }
    }
}

impl State {
    fn check(&mut self) -> Result<()> {
        if self.deadline.as_ref().is_some_and(|deadline| deadline.at <= deadline.runtime.now()) {
            self.ended.get_or_insert(Code::TIMED_OUT);
        }
        self.ended.map_or(Ok(()), Err)
    }
}

fn recheck_pending(state: MutexGuard<'_, State>) {
    let pending = Vec::from_iter(state.pending.iter().map(|(_, future)| future.clone()));
    drop(state);
    pending.into_iter().for_each(Task::recheck);
}

impl Membership {
    pub fn new(attempt: Arc<Attempt>, tie: Tie) -> Self {
        Self { attempt, tie, key: None }
    }

    /// For a future that has to wait. Fails if it may not. Otherwise it is woken when the attempt
    /// ends or its deadline moves, and must wake itself at the deadline that this returns.
    pub fn wait(&mut self, future: &Arc<impl Task + 'static>) -> Result<Option<Deadline>> {
        let state = &mut *self.attempt.0.lock();
        if state.listed.is_none() {
            let attempt = Arc::downgrade(&self.attempt);
            state.listed = Some(ATTEMPTS.lock().as_mut().ok_or(Code::CANCELLED)?.insert(attempt));
        }
        if state.is_stopped {
            return Err(Code::CANCELLED);
        }
        let has_outlived = self.tie == Tie::Outliving && state.committed == Some(true);
        if !has_outlived {
            state.check()?;
        }
        if self.key.is_none() {
            self.key = Some(state.pending.insert(future.clone()) as u32);
            state.reads += usize::from(self.tie == Tie::Read);
            state.has_new_reads |= self.tie == Tie::Read;
            state.outliving += usize::from(self.tie == Tie::Outliving);
        }
        Ok(state.deadline.clone().filter(|_| !has_outlived))
    }

    pub fn finish(self, error: Option<Code>) {
        let is_unreadable = self.tie == Tie::Read && error == Some(Code::UNREADABLE);
        if self.key.is_none() && !is_unreadable {
            return;
        }
        let state = &mut *self.attempt.0.lock();
        state.has_read_unreadable_key |= is_unreadable;
        if let Some(key) = self.key {
            state.pending.remove(key as usize);
            state.reads -= usize::from(self.tie == Tie::Read);
            state.outliving -= usize::from(self.tie == Tie::Outliving);
        }
        state.commit.take_if(|_| state.reads == 0).into_iter().for_each(Waker::wake);
    }
}
