//! The C API's futures: a result that any thread may wait for, cancel or abandon.
//!
//! A future has two owners: the program, until it calls `fdb_future_destroy`, and the task that
//! computes it, until that has run the callbacks. So a callback may use its future even if another
//! thread is destroying it. Invariants:
//!
//! - The first outcome wins, be it the task's or a cancellation.
//! - Every callback runs exactly once, with no lock held: at once if the future is ready, else on
//!   the network thread. Never inside `cancel`, because bindings call that with locks held.

use std::{
    cell::Cell,
    ffi::c_void,
    panic::AssertUnwindSafe,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::FutureExt;
use parking_lot::{Condvar, Mutex};
use pin_project_lite::pin_project;
use smallvec::SmallVec;

use crate::{
    answer::Answer,
    error::{Code, Result},
    network::{self, Network},
};

/// Many futures are ready from the start, so a loop written as a chain of callbacks would recurse
/// without limit. At this depth it carries on from the network thread.
const NESTING_MAX: u32 = 16;

thread_local! {
    /// How many callbacks on this thread's stack were run by `add_callback`.
    static NESTING: Cell<u32> = const { Cell::new(0) };
}

#[derive(Default)]
pub struct FDBFuture {
    state: Mutex<State>,
    ready: Condvar,
}

#[derive(Default)]
struct State {
    outcome: Option<Result<Answer>>,
    callbacks: SmallVec<[Callback; 1]>,
    task: Option<Waker>,
    /// Reads of the answer that have not been matched by a `release_memory`.
    readers: u32,
}

/// What becomes of the work behind a future that is cancelled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnCancel {
    Abandon,
    /// For work whose side effects the transaction counts on.
    Finish,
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
        Arc::new(Self { state: Mutex::new(state), ready: Condvar::new() })
    }

    /// Runs `work` here until it has to wait, and then on the network thread.
    pub fn spawn(
        on_cancel: OnCancel,
        work: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Result<Arc<Self>> {
        let future = Arc::new(Self::default());
        let promise = Some(Promise(future.clone()));
        let work = AssertUnwindSafe(work).catch_unwind();
        Network::get()?.tasks.start(Keeping { work, promise, on_cancel });
        Ok(future)
    }

    pub fn cancel(&self) {
        let mut state = self.state.lock();
        if state.outcome.is_none() {
            state.outcome = Some(Err(Code::CANCELLED));
            let task = state.task.take();
            drop(state);
            self.ready.notify_all();
            task.into_iter().for_each(Waker::wake);
        }
    }

    pub fn is_ready(&self) -> bool {
        self.state.lock().outcome.is_some()
    }

    pub fn block_until_ready(&self) -> Result<()> {
        let mut state = self.state.lock();
        if state.outcome.is_none() && network::is_current_thread() {
            return Err(Code::BLOCKED_NETWORK_THREAD);
        }
        self.ready.wait_while(&mut state, |state| state.outcome.is_none());
        Ok(())
    }

    pub fn add_callback(self: Arc<Self>, callback: Callback) {
        let mut state = self.state.lock();
        if state.outcome.is_none() {
            return state.callbacks.push(callback);
        }
        drop(state);
        let nesting = NESTING.get();
        if let Ok(network) = Network::get()
            && nesting >= NESTING_MAX
            && network.check_running().is_ok()
        {
            self.state.lock().callbacks.push(callback);
            let promise = Promise(self);
            network.tokio.spawn(async move { drop(promise) });
        } else {
            NESTING.set(nesting + 1);
            callback.run(&self);
            NESTING.set(nesting);
        }
    }

    pub fn error(&self) -> Result<()> {
        self.state.lock().answer().map(|_| ())
    }

    /// Pointers that `pick` takes from the answer hold until the memory is released.
    /// It returns `None` if the answer is of another type than it expects.
    pub fn read<T>(&self, pick: impl FnOnce(&Answer) -> Option<T>) -> Result<T> {
        let mut state = self.state.lock();
        let picked = pick(state.answer()?).ok_or(Code::INVALID_CALL)?;
        state.readers = state.readers.saturating_add(1);
        Ok(picked)
    }

    /// Frees the answer once every reader has let go, so that threads can share a future.
    pub fn release_memory(&self) {
        let mut state = self.state.lock();
        state.readers = state.readers.saturating_sub(1);
        if state.readers == 0 && state.answer().is_ok() {
            state.outcome = Some(Err(Code::RELEASED));
        }
    }
}

impl State {
    fn answer(&self) -> Result<&Answer> {
        self.outcome.as_ref().ok_or(Code::NOT_READY)?.as_ref().map_err(|code| *code)
    }
}

pin_project! {
    /// The task behind a future. The caller's thread writes it and the network thread reads it, so
    /// each byte counts, and an `async` block would hold `work` twice.
    struct Keeping<F> {
        #[pin]
        work: F,
        // `None` once the future has been cancelled.
        promise: Option<Promise>,
        on_cancel: OnCancel,
    }
}

impl<F: Future<Output = std::thread::Result<Result<Answer>>>> Future for Keeping<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let this = self.project();
        if let Poll::Ready(outcome) = this.work.poll(cx) {
            this.promise.take().inspect(|p| p.keep(outcome.unwrap_or(Err(Code::INTERNAL))));
            return Poll::Ready(());
        }
        this.promise.take_if(|promise| promise.poll_cancelled(cx.waker()).is_ready());
        match (this.promise, this.on_cancel) {
            (None, OnCancel::Abandon) => Poll::Ready(()),
            _ => Poll::Pending,
        }
    }
}

/// The task's half of a future. Dropping it unkept, as a stopped network does, cancels the future.
struct Promise(Arc<FDBFuture>);

impl Promise {
    fn poll_cancelled(&self, task: &Waker) -> Poll<()> {
        let mut state = self.0.state.lock();
        if state.outcome.is_some() {
            return Poll::Ready(());
        }
        state.task.get_or_insert_with(|| task.clone());
        Poll::Pending
    }

    fn keep(&self, outcome: Result<Answer>) {
        self.0.state.lock().outcome.get_or_insert(outcome);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let (callbacks, _task) = {
            let mut state = self.0.state.lock();
            state.outcome.get_or_insert(Err(Code::CANCELLED));
            (std::mem::take(&mut state.callbacks), state.task.take())
        };
        self.0.ready.notify_all();
        callbacks.into_iter().for_each(|callback| callback.run(&self.0));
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
        let broken = FDBFuture::spawn(OnCancel::Abandon, async { panic!("a bug") }).unwrap();
        let endless = FDBFuture::spawn(OnCancel::Abandon, std::future::pending()).unwrap();
        let last = FDBFuture::spawn(OnCancel::Abandon, async {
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
