//! Tasks that share one thread, and so may share `Rc` and `RefCell`, and that end with their owner.
//!
//! A scope runs its tasks in the order in which they were woken, and keeps the thread while they wake
//! one another. Connections are written only after such a turn. So when a commit passes through
//! several roles of one node, all that they send to a peer leaves in one write. `FuturesUnordered`
//! cannot give that: it ends its turn whenever the tasks of an inner scope wake each other.

use std::{
    cell::RefCell,
    collections::VecDeque,
    convert::Infallible,
    ops::Deref,
    rc::{Rc, Weak},
    sync::{
        Arc,
        atomic::Ordering::{AcqRel, Acquire},
    },
    task::{Context, Poll, Wake, Waker, ready},
    time::Duration,
};

use futures::future::{AbortHandle, Abortable, BoxFuture, LocalBoxFuture, poll_fn};
use slab::Slab;

use crate::{
    Runtime,
    sync::{Mutex, atomic::AtomicBool, is_socket_thread},
};

/// One event can wake any number of tasks, as a closed connection does those of its requests. After
/// so many have run, the scope lets the event loop see to its sockets and timers.
const POLLS_IN_A_ROW_MAX: usize = 512;
/// Or after this long. The steps of a large commit each wake the next, and would make one long turn.
const TURN_MAX: Duration = Duration::from_millis(4);
/// Or after so many yields. The first may be no more than a task that has sent itself a message.
const YIELDS_IN_A_TURN_MAX: usize = 2;

/// Starts tasks in one scope. Once the scope has ended, new tasks are dropped unrun.
#[derive(Clone)]
pub struct Tasks {
    executor: Weak<Executor>,
    runtime: Runtime,
}

#[derive(Default)]
struct Executor {
    /// A task is out of its slot while it runs, so that it can start others.
    tasks: RefCell<Slab<Option<Task>>>,
    queue: Arc<Mutex<RunQueue>>,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    entry: Arc<QueueEntry>,
    waker: Waker,
}

#[derive(Default)]
struct RunQueue {
    slots: VecDeque<usize>,
    /// Woken by socket threads. They wait for the next turn, or a busy node's would never end.
    arrivals: Vec<usize>,
    /// Set only between turns.
    scope: Option<Waker>,
}

struct QueueEntry {
    slot: usize,
    is_queued: AtomicBool,
    queue: Arc<Mutex<RunQueue>>,
}

impl Wake for QueueEntry {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, AcqRel) {
            let mut queue = self.queue.lock();
            match is_socket_thread() {
                true => queue.arrivals.push(self.slot),
                false => queue.slots.push_back(self.slot),
            }
            let scope = queue.scope.take();
            drop(queue);
            scope.into_iter().for_each(Waker::wake);
        }
    }
}

impl Executor {
    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        let mut tasks = self.tasks.borrow_mut();
        let (slot, queue) = (tasks.vacant_key(), self.queue.clone());
        let entry = Arc::new(QueueEntry { slot, is_queued: false.into(), queue });
        entry.wake_by_ref();
        tasks.insert(Some(Task { future, waker: entry.clone().into(), entry }));
    }

    /// Runs woken tasks, and returns for how long. `scope` is woken once there are more.
    fn take_turn(&self, runtime: &Runtime, scope: &Waker) -> Duration {
        let (began, mut length) = (runtime.now(), Duration::ZERO);
        let (mut polls, mut yields) = (0, 0);
        {
            let RunQueue { slots, arrivals, .. } = &mut *self.queue.lock();
            slots.extend(arrivals.drain(..));
        }
        loop {
            let mut queue = self.queue.lock();
            let Some(&slot) = queue.slots.front() else {
                if queue.arrivals.is_empty() {
                    queue.scope = Some(scope.clone());
                } else {
                    drop(queue);
                    scope.wake_by_ref();
                }
                return length;
            };
            if polls == POLLS_IN_A_ROW_MAX || yields == YIELDS_IN_A_TURN_MAX || length >= TURN_MAX {
                drop(queue);
                scope.wake_by_ref();
                return length;
            }
            queue.slots.pop_front();
            drop(queue);
            yields += usize::from(self.poll_task(slot));
            (polls, length) = (polls + 1, runtime.now() - began);
        }
    }

    /// Returns whether the task has yielded, by waking itself.
    fn poll_task(&self, slot: usize) -> bool {
        // A task that woke itself in its last poll has left its slot in the queue.
        let task = self.tasks.borrow_mut().get_mut(slot).and_then(Option::take);
        let Some(mut task) = task else { return false };
        task.entry.is_queued.swap(false, AcqRel);
        if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready() {
            task.entry.is_queued.swap(true, AcqRel);
            self.tasks.borrow_mut().remove(slot);
            return false;
        }
        let has_yielded = task.entry.is_queued.load(Acquire);
        self.tasks.borrow_mut()[slot] = Some(task);
        has_yielded
    }
}

impl Tasks {
    /// Runs `main` beside the tasks that it starts. They are dropped when it ends.
    pub async fn run<T>(runtime: &Runtime, main: impl AsyncFnOnce(Tasks) -> T) -> T {
        let (tasks, drive) = Self::new(runtime.clone());
        crate::race(crate::seldom(main(tasks)), async { match drive.await {} }).await
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.executor.upgrade().inspect(|executor| executor.spawn(Box::pin(task)));
    }

    /// Like [`Self::spawn`], but the task runs now, up to its first wait. So its messages share a write with the caller's.
    pub fn begin(&self, task: impl Future<Output = ()> + 'static) {
        let mut task = Box::pin(task);
        if futures::FutureExt::now_or_never(&mut task).is_none() {
            self.spawn(task);
        }
    }

    /// A scope inside this one.
    pub fn scope(&self) -> Scope {
        let (tasks, drive) = Self::new(self.runtime.clone());
        let (abort, registration) = AbortHandle::new_pair();
        self.spawn(async move { _ = Abortable::new(drive, registration).await });
        Scope { tasks, abort }
    }

    fn new(runtime: Runtime) -> (Self, impl Future<Output = Infallible>) {
        let executor = Rc::new(Executor::default());
        let tasks = Self { executor: Rc::downgrade(&executor), runtime: runtime.clone() };
        let mut rest = None::<BoxFuture<()>>;
        let drive = poll_fn(move |cx| {
            if let Some(sleep) = &mut rest {
                ready!(sleep.as_mut().poll(cx));
                rest = None;
            }
            // After a mere yield this scope would go first again, perhaps with another long step.
            if executor.take_turn(&runtime, cx.waker()) > 3 * TURN_MAX {
                rest = Some(runtime.sleep(Duration::ZERO));
                cx.waker().wake_by_ref();
            }
            Poll::Pending
        });
        (tasks, drive)
    }
}

/// Owns some tasks, and ends them all soon after it is dropped: those that were ready may run once
/// more.
pub struct Scope {
    tasks: Tasks,
    abort: AbortHandle,
}

impl Deref for Scope {
    type Target = Tasks;

    fn deref(&self) -> &Tasks {
        &self.tasks
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        self.abort.abort();
    }
}

#[cfg(all(test, feature = "real"))]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{Signal, real, yield_now};

    /// What the tasks that `start` spawns have counted to after one turn.
    fn count_after_a_turn<T>(start: impl FnOnce(&Tasks, Signal<usize>) -> T) -> usize {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _inside = tokio.enter();
        let ((tasks, drive), count) = (Tasks::new(real::runtime(None)), Signal::new(0));
        let _kept = start(&tasks, count.clone());
        drive.now_or_never();
        count.get()
    }

    #[test]
    fn a_task_that_keeps_yielding_ends_the_turn() {
        let count = count_after_a_turn(|tasks, count| {
            tasks.spawn(async move {
                loop {
                    count.update(|count| *count += 1);
                    yield_now().await;
                }
            })
        });
        assert!((1..=YIELDS_IN_A_TURN_MAX).contains(&count));
    }

    #[test]
    fn tasks_that_keep_waking_each_other_end_the_turn() {
        let count = count_after_a_turn(|tasks, count| {
            let scope = tasks.scope();
            for (parity, tasks) in [tasks, &scope].into_iter().enumerate() {
                let count = count.clone();
                tasks.spawn(async move {
                    loop {
                        count.wait_until(|count| count % 2 == parity).await;
                        count.update(|count| *count += 1);
                    }
                });
            }
            scope
        });
        assert!(count <= POLLS_IN_A_ROW_MAX);
    }
}
