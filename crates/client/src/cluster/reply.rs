//! The channel by which the task that sends a read hands its result to the reader.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use futures::{FutureExt, future::poll_fn};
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

pub(super) fn channel<T>() -> (Sender<T>, Reply<T>) {
    let state = State { result: None, reader: None, sender: None, is_abandoned: false };
    let state = Arc::new(Mutex::new(state));
    (Sender(Some(state.clone())), Reply { state, submission: None })
}

impl<T> Sender<T> {
    pub fn send(mut self, result: Result<T>) {
        self.settle(|| result);
    }

    fn settle(&mut self, result: impl FnOnce() -> Result<T>) {
        let reader = self.0.take().and_then(|state| {
            let mut state = state.lock();
            state.result = Some(result());
            state.reader.take()
        });
        reader.into_iter().for_each(Waker::wake);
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
        self.settle(|| Err(Error::Broken));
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
