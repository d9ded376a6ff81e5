//! Threads that wait for the disk, so that the event loop does not.
//!
//! The allocator keeps megabytes for each thread that has worked. So threads start when they are
//! needed, and end when they have not been for a while. A job goes to the one that worked last,
//! whose processor still has the index's upper blocks in its cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex};

use crate::{EngineError, Pending, Result};

const IDLE_MAX: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce() + Send>;

/// Starts jobs in the order given. Callers bound the queue, by bounding what they have pending.
pub(crate) struct Pool {
    name: &'static str,
    threads_max: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// How many threads there are. Each looks at the jobs again before it ends.
    threads: usize,
    /// What each idle thread waits on, with the last to have worked at the end.
    idle: Vec<Arc<Condvar>>,
}

impl Pool {
    pub fn new(name: &'static str, threads_max: usize) -> Self {
        Self { name, threads_max, shared: Arc::default() }
    }

    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let (sender, receiver) = oneshot::channel();
        let queued = self.queue(Box::new(move || {
            if !sender.is_canceled() {
                let _ = sender.send(job());
            }
        }));
        Box::pin(async {
            queued?;
            receiver.await.unwrap_or(Err(EngineError::Closed))
        })
    }

    fn queue(&self, job: Job) -> std::io::Result<()> {
        let mut queue = self.shared.0.lock();
        let idle = queue.idle.pop();
        if idle.is_none() && queue.threads < self.threads_max {
            let (shared, own) = (self.shared.clone(), Arc::default());
            let work = move || std::iter::from_fn(|| shared.next_job(&own)).for_each(|job| job());
            match std::thread::Builder::new().name(self.name.into()).spawn(work) {
                Ok(_) => queue.threads += 1,
                Err(error) if queue.threads == 0 => return Err(error),
                Err(_) => {}
            }
        }
        queue.jobs.push_back(job);
        drop(queue);
        idle.inspect(|thread| _ = thread.notify_one());
        Ok(())
    }
}

impl Shared {
    fn next_job(&self, own: &Arc<Condvar>) -> Option<Job> {
        let (mut queue, mut is_needed) = (self.0.lock(), true);
        while queue.jobs.is_empty() && is_needed {
            queue.idle.push(own.clone());
            is_needed = !own.wait_for(&mut queue, IDLE_MAX).timed_out();
            queue.idle.retain(|other| !Arc::ptr_eq(other, own));
        }
        let job = queue.jobs.pop_front();
        queue.threads -= usize::from(job.is_none());
        job
    }
}
