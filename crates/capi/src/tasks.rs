//! The network thread's queue of futures that have been woken.

use std::{
    sync::Arc,
    task::{Poll, Waker},
};

use futures::future::poll_fn;
use parking_lot::Mutex;

pub trait Task: Send + Sync {
    fn run(self: Arc<Self>);
    /// Concludes the task if it has succeeded. Otherwise it fails at once if its attempt no longer
    /// lets it wait, is scheduled, and will be concluded as soon as it ends.
    fn recheck(self: Arc<Self>);
}

#[derive(Default)]
pub struct Tasks(Mutex<Ready>);

#[derive(Default)]
struct Ready {
    tasks: Vec<Arc<dyn Task>>,
    runner: Option<Waker>,
    is_stopped: bool,
}

impl Tasks {
    pub fn schedule(&self, task: Arc<dyn Task>) {
        let mut ready = self.0.lock();
        if ready.is_stopped {
            // It was woken as the network stopped. It must not run here, under the caller's locks.
            _ = std::thread::Builder::new().spawn(|| task.run());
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
            let mut ready = self.0.lock();
            std::mem::swap(&mut ready.tasks, &mut running);
            ready.runner = Some(cx.waker().clone());
            drop(ready);
            running.drain(..).for_each(Task::run);
            Poll::Pending
        })
        .await
    }

    /// Runs the tasks that are left, once [`Self::run`] is no longer polled.
    pub fn stop(&self) {
        loop {
            let mut ready = self.0.lock();
            let left = std::mem::take(&mut ready.tasks);
            if left.is_empty() {
                ready.is_stopped = true;
                return;
            }
            drop(ready);
            left.into_iter().for_each(Task::run);
        }
    }
}
