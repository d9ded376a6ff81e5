//! The C API's futures: a result that any thread may wait for, cancel or abandon.
//!
//! A future is its own task and its own waker, in one allocation. It runs on its caller's thread
//! until it first has to wait, and from then on the network thread. So a call wakes that thread
//! only if it has something to send. If it succeeds there, that thread only makes it ready. It is
//! *concluded*, which finishes a read and leaves the attempt, by the next call that uses the future,
//! or that commits or ends the attempt. So a transaction's memory stays in one core's cache.
//!
//! The program owns it until `fdb_future_destroy`, and the network thread does while it runs the
//! callbacks. So a callback may use its future even if another thread is destroying it. Invariants:
//!
//! - The first outcome wins, be it the task's or a cancellation.
//! - A watch has given back its permit before it is ready. A read is ready, and concluded, before a
//!   commit that waited for it goes on.
//! - Every callback runs exactly once, with no lock held: at once if the future is ready, else on
//!   the network thread. Never inside `cancel`, because bindings call that with locks held.

use std::{
    cell::Cell,
    ffi::c_void,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{AcqRel, Acquire, Release},
        },
    },
    task::Poll,
};

use futures::task::ArcWake;
use ledgerline_client::handover::Receipt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use smallvec::SmallVec;

use crate::{
    answer::Answer,
    attempt::{Membership, Tie},
    error::{Code, Result},
    fork,
    network::{self, Network},
    tasks::Task,
    work::{Operation, Work},
};

/// Many futures are ready from the start, so a loop written as a chain of callbacks would recurse
/// without limit. At this depth it carries on from the network thread.
const NESTING_MAX: u32 = 16;

thread_local! {
    /// How many callbacks on this thread's stack were run by `add_callback`.
    static NESTING: Cell<u32> = const { Cell::new(0) };
}

// All that the network thread uses of a read's future comes first, here and in `State`.
#[derive(Default)]
// The condition hides the layout from cbindgen, which would otherwise leave this type out of the header.
#[cfg_attr(true, repr(C))]
pub struct FDBFuture {
    ready: Condvar,
    /// Set under the lock. Programs ask often, and should need no lock for it.
    is_ready: AtomicBool,
    /// It is in the network thread's queue.
    is_scheduled: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
#[repr(C)]
struct State {
    /// The work has succeeded. If there is no outcome yet, concluding it gives one.
    is_unconcluded: bool,
    /// A commit may be waiting for it, so the network thread concludes it.
    is_urgent: bool,
    /// Reads of the answer that have not been matched by a `release_memory`.
    readers: u32,
    /// From the work's last poll.
    receipt: Option<Receipt>,
    callbacks: SmallVec<[Callback; 1]>,
    outcome: Option<Result<Answer>>,
    /// `None` once it is concluded. A read's work goes on even if the future is cancelled.
    work: Option<Work>,
}

/// When work that succeeds is concluded.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Conclude {
    Now,
    Later,
}

pub struct Callback {
    pub function: unsafe extern "C" fn(*mut FDBFuture, *mut c_void),
    pub parameter: *mut c_void,
}

// SAFETY: the API lets a callback run on the network thread.
unsafe impl Send for Callback {}

impl Callback {
    fn run(self, future: &Arc<FDBFuture>) {
        // SAFETY: the program vouched for the pair, and we keep the future alive.
        unsafe { (self.function)(Arc::as_ptr(future).cast_mut(), self.parameter) };
    }
}

impl FDBFuture {
    pub fn ready(outcome: Result<Answer>) -> Arc<Self> {
        let state = State { outcome: Some(outcome), ..State::default() };
        Arc::new(Self { state: Mutex::new(state), is_ready: true.into(), ..Self::default() })
    }

    /// Runs `work` here until it has to wait, and then on the network thread.
    pub fn spawn(work: Work) -> Result<Arc<Self>> {
        Network::get()?;
        fork::claim()?;
        let future = Arc::new(Self::default());
        let mut state = future.state.lock();
        state.work = Some(work);
        future.advance(&mut state, Conclude::Now);
        drop(state);
        Ok(future)
    }

    /// For work that belongs to no transaction.
    pub fn detached(
        work: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Result<Arc<Self>> {
        Self::spawn(Work::new(Operation::other(work), Membership::new(Arc::default(), Tie::Plain)))
    }

    fn advance(self: &Arc<Self>, state: &mut State, conclude: Conclude) {
        if state.is_unconcluded {
            return;
        } else if state
            .receipt
            .take()
            .is_some_and(|it| conclude == Conclude::Later && it.is_answered())
        {
            state.is_unconcluded = true;
            return self.mark_ready();
        }
        let Some(work) = &mut state.work else { return };
        match work.poll(&mut state.receipt, self) {
            Poll::Pending => {}
            Poll::Ready(Ok(answer)) if conclude == Conclude::Later => {
                state.is_unconcluded = true;
                self.settle(state, Ok(answer));
            }
            Poll::Ready(outcome) => self.finish(state, outcome),
        }
    }

    fn finish(&self, state: &mut State, outcome: Result<Answer>) {
        let (membership, error) =
            (state.work.take().map(Work::into_membership), outcome.as_ref().err().copied());
        self.settle(state, outcome);
        membership.into_iter().for_each(|membership| membership.finish(error));
    }

    fn settle(&self, state: &mut State, outcome: Result<Answer>) {
        if !self.is_ready() {
            state.outcome = Some(outcome);
            self.mark_ready();
        }
    }

    /// Call it under the lock.
    fn mark_ready(&self) {
        self.is_ready.store(true, Release);
        self.ready.notify_all();
    }

    pub fn cancel(self: Arc<Self>) {
        if fork::is_usable()
            && let Ok(mut state) = self.lock()
            && !self.is_ready()
        {
            match state.work.as_ref().is_some_and(|work| work.membership.tie == Tie::Read) {
                true => self.settle(&mut state, Err(Code::CANCELLED)),
                false => self.finish(&mut state, Err(Code::CANCELLED)),
            }
            drop(state);
            ArcWake::wake_by_ref(&self);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Acquire)
    }

    pub fn block_until_ready(&self) -> Result<()> {
        if self.is_ready() && !fork::is_usable() {
            return Ok(());
        }
        fork::check_usable()?;
        let mut state = self.state.lock();
        if !self.is_ready() && network::is_current_thread() {
            return Err(Code::BLOCKED_NETWORK_THREAD);
        }
        self.ready.wait_while(&mut state, |_| !self.is_ready());
        state.conclude();
        Ok(())
    }

    pub fn add_callback(self: Arc<Self>, callback: Callback) -> Result<()> {
        if !self.is_ready() {
            fork::check_usable()?;
            let mut state = self.state.lock();
            if !self.is_ready() {
                state.callbacks.push(callback);
                return Ok(());
            }
        }
        let nesting = NESTING.get();
        if let Ok(network) = Network::get()
            && nesting >= NESTING_MAX
            && network.check_running().is_ok()
        {
            self.state.lock().callbacks.push(callback);
            ArcWake::wake(self);
        } else {
            NESTING.set(nesting + 1);
            callback.run(&self);
            NESTING.set(nesting);
        }
        Ok(())
    }

    /// Also concludes the future, if that is due. After a `fork`, any lock may be held by a thread
    /// that is gone.
    fn lock(&self) -> Result<MutexGuard<'_, State>> {
        let mut state = match self.state.try_lock() {
            Some(state) => state,
            None => fork::check_usable().map(|()| self.state.lock())?,
        };
        if state.is_unconcluded {
            fork::check_usable()?;
            state.conclude();
        }
        Ok(state)
    }

    pub fn error(&self) -> Result<()> {
        self.lock()?.answer().map(|_| ())
    }

    /// Pointers that `pick` takes from the answer hold until the memory is released.
    /// It returns `None` if the answer is of another type than it expects.
    pub fn read<T>(&self, pick: impl FnOnce(&Answer) -> Option<T>) -> Result<T> {
        let mut state = self.lock()?;
        let picked = pick(state.answer()?).ok_or(Code::INVALID_CALL)?;
        state.readers = state.readers.saturating_add(1);
        Ok(picked)
    }

    /// Frees the answer once every reader has let go, so that threads can share a future.
    pub fn release_memory(&self) {
        let Ok(mut state) = self.lock() else { return };
        state.readers = state.readers.saturating_sub(1);
        if state.readers == 0 && state.answer().is_ok() {
            state.outcome = Some(Err(Code::RELEASED));
        }
    }
}

impl State {
    fn conclude(&mut self) {
        if let Some(mut work) = self.work.take_if(|_| std::mem::take(&mut self.is_unconcluded)) {
            self.outcome.get_or_insert_with(|| work.take_answer());
            work.into_membership().finish(None);
        }
    }

    fn answer(&self) -> Result<&Answer> {
        self.outcome.as_ref().ok_or(Code::NOT_READY)?.as_ref().map_err(|code| *code)
    }
}

impl ArcWake for FDBFuture {
    fn wake_by_ref(this: &Arc<Self>) {
        ArcWake::wake(this.clone());
    }

    fn wake(self: Arc<Self>) {
        if !self.is_scheduled.swap(true, AcqRel) {
            Network::get().expect("only a network has pending futures").tasks.schedule(self);
        }
    }
}

impl Task for FDBFuture {
    fn run(self: Arc<Self>) {
        self.is_scheduled.swap(false, AcqRel);
        let mut state = self.state.lock();
        // A cancelled read may have been destroyed too, and then no call would conclude it.
        let is_urgent = state.is_urgent || self.is_ready();
        self.advance(&mut state, if is_urgent { Conclude::Now } else { Conclude::Later });
        if self.is_ready() {
            let callbacks = std::mem::take(&mut state.callbacks);
            drop(state);
            callbacks.into_iter().for_each(|callback| callback.run(&self));
        }
    }

    fn recheck(self: Arc<Self>) {
        let mut state = self.state.lock();
        if state.is_unconcluded {
            return state.conclude();
        }
        state.is_urgent = true;
        if let Some(Err(code)) = state.work.as_mut().map(|work| work.membership.wait(&self)) {
            self.finish(&mut state, Err(code));
        }
        drop(state);
        ArcWake::wake(self);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_in_the_work_becomes_an_error_and_spares_the_network() {
        network::select_api_version(730, 730).unwrap();
        Network::set_up().unwrap();
        let network = Network::get().unwrap();
        let broken = FDBFuture::detached(async { panic!("a bug") }).unwrap();
        let endless = FDBFuture::detached(std::future::pending()).unwrap();
        let last = FDBFuture::detached(async {
            ledgerline_runtime::yield_now().await;
            network.stop();
            Ok(Answer::Nothing)
        });
        assert_eq!(network.run(), Ok(()));
        assert_eq!(broken.error(), Err(Code::INTERNAL));
        assert_eq!(last.unwrap().error(), Ok(()));
        assert_eq!(endless.error(), Err(Code::CANCELLED));
    }
}
