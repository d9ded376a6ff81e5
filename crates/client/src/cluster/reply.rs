//! The channel by which the task that sends a read hands its result to the reader.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use futures::{FutureExt, future::poll_fn};
use ledgerline_runtime::{CACHE_LINE_BYTES, prefetch_for_write};
use parking_lot::Mutex;

use crate::{
    Error, Pending, Result,
    handover::{self, Awaited},
};

pub(crate) trait Output: Send + 'static {
    /// Whether it is all that its reader has asked for.
    fn is_complete(&self) -> bool;
}

struct State<T> {
    result: Option<Result<T>>,
    reader: Option<Waker>,
    sender: Option<Waker>,
    is_abandoned: bool,
}

/// It is empty once it has sent.
pub(super) struct Sender<T>(Option<Arc<Mutex<State<T>>>>);

pub(crate) struct Reply<T> {
    state: Arc<Mutex<State<T>>>,
    /// Queues the read, if that must wait for a turn at a hot range.
    pub(super) submission: Option<Pending<()>>,
}

/// Results that are sent together. Each channel and each reader was last used by another core, so the
/// waits for their memory are made to overlap.
pub(super) struct Delivery<T>(Vec<(Sender<T>, Result<T>)>);

impl<T> Delivery<T> {
    /// More would push the first out of the cache again, and keep their readers waiting.
    const RESULTS_MAX: usize = 32;

    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn add(&mut self, sender: Sender<T>, result: Result<T>) {
        sender.0.iter().for_each(|state| prefetch_start(Arc::as_ptr(state).cast()));
        self.0.push((sender, result));
        if self.0.len() == Self::RESULTS_MAX {
            self.send();
        }
    }

    pub fn send(&mut self) {
        let readers = self.0.drain(..).filter_map(|(mut sender, result)| sender.settle(|| result));
        let readers = Vec::from_iter(readers.inspect(|reader| prefetch_start(reader.data())));
        readers.into_iter().for_each(Waker::wake);
    }
}

/// For the value of an `Arc`, whose counts lie before it.
fn prefetch_start(value: *const ()) {
    let counts = value.wrapping_byte_sub(2 * size_of::<usize>());
    (0..3).for_each(|line| prefetch_for_write(counts.wrapping_byte_add(line * CACHE_LINE_BYTES)));
}

pub(super) fn channel<T>() -> (Sender<T>, Reply<T>) {
    let state = State { result: None, reader: None, sender: None, is_abandoned: false };
    let state = Arc::new(Mutex::new(state));
    (Sender(Some(state.clone())), Reply { state, submission: None })
}

impl<T> Sender<T> {
    pub fn send(mut self, result: Result<T>) {
        self.settle(|| result).into_iter().for_each(Waker::wake);
    }

    /// Returns the reader to wake.
    fn settle(&mut self, result: impl FnOnce() -> Result<T>) -> Option<Waker> {
        let state = self.0.take()?;
        let mut state = state.lock();
        state.result = Some(result());
        state.reader.take()
    }

    /// Ends once the reader has dropped its end.
    pub async fn abandonment(&self) {
        let state = self.0.as_ref().expect("it has not sent");
        poll_fn(|cx| {
            let mut state = state.lock();
            state.sender = Some(cx.waker().clone());
            if state.is_abandoned { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

impl<T> Drop for Sender<T> {
    /// The task that sends reads drops one that is still wanted only if it panics.
    fn drop(&mut self) {
        self.settle(|| Err(Error::Broken)).into_iter().for_each(Waker::wake);
    }
}

impl<T: Output> Reply<T> {
    /// For a read that needs nothing after this reply, if that is complete.
    pub fn leave_receipt(&self) {
        handover::leave(|| self.submission.is_none().then(|| self.state.clone() as _));
    }
}

impl<T: Output> Awaited for Mutex<State<T>> {
    fn is_answered(&self) -> bool {
        matches!(&self.lock().result, Some(Ok(output)) if output.is_complete())
    }
}

impl<T> Future for Reply<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<T>> {
        if let Some(submission) = &mut self.submission {
            ready!(submission.poll_unpin(cx))?;
            self.submission = None;
        }
        let mut state = self.state.lock();
        if let Some(result) = state.result.take() {
            return Poll::Ready(result);
        }
        state.reader.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Poll::Pending
    }
}

impl<T> Drop for Reply<T> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        let (_reader, sender) = (state.reader.take(), state.sender.take());
        drop(state);
        sender.into_iter().for_each(Waker::wake);
    }
}
