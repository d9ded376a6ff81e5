//! Threads that wait for the disk, so that the event loop does not.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex};

use crate::{EngineError, Pending, Result};

type Job = Box<dyn FnOnce() + Send>;

/// Starts jobs in the order given. Callers bound the queue, by bounding what they have pending.
pub(super) struct Pool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    closed: bool,
}

impl Pool {
    pub fn new(name: &str, threads: usize) -> std::io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..threads {
            let shared = pool.0.clone();
            std::thread::Builder::new().name(name.into()).spawn(move || {
                while let Some(job) = shared.next_job() {
                    job();
                }
            })?;
        }
        Ok(pool)
    }

    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let (sender, receiver) = oneshot::channel();
        self.0.queue.lock().jobs.push_back(Box::new(move || {
            if !sender.is_canceled() {
                let _ = sender.send(job());
            }
        }));
        self.0.changed.notify_one();
        Box::pin(async { receiver.await.unwrap_or(Err(EngineError::Closed)) })
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.jobs.is_empty() && !queue.closed);
        queue.jobs.pop_front()
    }
}
