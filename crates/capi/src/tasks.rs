//! The tasks behind futures.
//!
//! A task runs on its caller's thread until it first has to wait, and from then on the network
//! thread. So a call wakes that thread only if it has something to send: one that joins a round of
//! read versions, or reads the transaction's own write, wakes nobody.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker},
};

use async_task::Runnable;
use futures::future::poll_fn;
use parking_lot::Mutex;
use pin_project_lite::pin_project;
use slab::Slab;

pub struct Tasks {
    ready: Mutex<Ready>,
    /// Every task that has had to wait, so that none is left waiting when the network stops.
    /// `None` from then on.
    unfinished: Mutex<Option<Slab<Waker>>>,
}

#[derive(Default)]
struct Ready {
    tasks: Vec<Runnable>,
    runner: Option<Waker>,
    is_stopped: bool,
}

pin_project! {
    struct Task<F> {
        #[pin]
        work: F,
        tasks: &'static Tasks,
        entry: Option<Entry>,
    }
}

/// A task's place among the unfinished.
struct Entry {
    tasks: &'static Tasks,
    key: usize,
}

impl Tasks {
    pub fn new() -> Self {
        Self { ready: Mutex::default(), unfinished: Mutex::new(Some(Slab::new())) }
    }

    pub fn start(&'static self, work: impl Future<Output = ()> + Send + 'static) {
        let task = Task { work, tasks: self, entry: None };
        let (runnable, handle) = async_task::spawn(task, |runnable| self.schedule(runnable));
        handle.detach();
        runnable.run();
    }

    fn enter(&'static self, task: &Waker) -> Option<Entry> {
        let key = self.unfinished.lock().as_mut()?.insert(task.clone());
        Some(Entry { tasks: self, key })
    }

    fn schedule(&self, task: Runnable) {
        let mut ready = self.ready.lock();
        if ready.is_stopped {
            drop(ready);
            return;
        }
        ready.tasks.push(task);
        let runner = ready.runner.take();
        drop(ready);
        runner.into_iter().for_each(Waker::wake);
    }

    /// For the network thread. It never ends.
    pub async fn run(&self) {
        let mut running = Vec::new();
        poll_fn(|cx| {
            let mut ready = self.ready.lock();
            std::mem::swap(&mut ready.tasks, &mut running);
            ready.runner = Some(cx.waker().clone());
            drop(ready);
            running.drain(..).for_each(|task| _ = task.run());
            Poll::Pending
        })
        .await
    }

    /// Drops every task, once [`Self::run`] is no longer polled. They are gathered first, because
    /// to drop one may wake another under a lock that dropping that one would take.
    pub fn stop(&self) {
        let unfinished = self.unfinished.lock().take();
        unfinished.into_iter().flatten().for_each(|(_, task)| task.wake());
        let stopped = Ready { is_stopped: true, ..Ready::default() };
        let _gathered = std::mem::replace(&mut *self.ready.lock(), stopped);
    }
}

impl<F: Future<Output = ()>> Future for Task<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let this = self.project();
        if this.work.poll(cx).is_ready() {
            return Poll::Ready(());
        }
        if this.entry.is_none() {
            *this.entry = this.tasks.enter(cx.waker());
        }
        if this.entry.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let _waker = self.tasks.unfinished.lock().as_mut().map(|all| all.remove(self.key));
    }
}
