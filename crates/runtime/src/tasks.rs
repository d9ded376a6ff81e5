//! Tasks that share one thread, and so may share `Rc` and `RefCell`, and that end with their owner.

use std::{
    cell::RefCell,
    ops::Deref,
    rc::{Rc, Weak},
    task::{Poll, Waker},
};

use futures::{
    StreamExt,
    future::{AbortHandle, Abortable, LocalBoxFuture, poll_fn},
    stream::FuturesUnordered,
};

/// Starts tasks in one scope. Once the scope has ended, new tasks are dropped unrun.
#[derive(Clone)]
pub struct Tasks(Weak<RefCell<Inbox>>);

#[derive(Default)]
struct Inbox {
    new: Vec<LocalBoxFuture<'static, ()>>,
    waker: Option<Waker>,
}

impl Tasks {
    /// Runs `main` beside the tasks that it starts. They are dropped when it ends.
    pub async fn run<T>(main: impl AsyncFnOnce(Tasks) -> T) -> T {
        let (tasks, drive) = Self::new();
        crate::race(main(tasks), async { match drive.await {} }).await
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let Some(inbox) = self.0.upgrade() else { return };
        let mut inbox = inbox.borrow_mut();
        inbox.new.push(Box::pin(task));
        if let Some(waker) = inbox.waker.take() {
            waker.wake();
        }
    }

    /// A scope inside this one.
    pub fn scope(&self) -> Scope {
        let (tasks, drive) = Self::new();
        let (abort, registration) = AbortHandle::new_pair();
        self.spawn(async move { _ = Abortable::new(drive, registration).await });
        Scope { tasks, abort }
    }

    fn new() -> (Self, impl Future<Output = std::convert::Infallible>) {
        let inbox = Rc::new(RefCell::new(Inbox::default()));
        let tasks = Self(Rc::downgrade(&inbox));
        let mut running = FuturesUnordered::new();
        let drive = poll_fn(move |cx| {
            loop {
                running.extend(inbox.borrow_mut().new.drain(..));
                if let Poll::Ready(Some(())) = running.poll_next_unpin(cx) {
                    continue;
                }
                let mut inbox = inbox.borrow_mut();
                if inbox.new.is_empty() {
                    inbox.waker = Some(cx.waker().clone());
                    return Poll::Pending;
                }
            }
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
