//! Tasks that share one thread, and so may share `Rc` and `RefCell`, and that end with their owner.

use std::{
    cell::{Cell, RefCell},
    ops::Deref,
    pin::Pin,
    rc::{Rc, Weak},
    task::{Context, Poll, Waker},
};

use futures::{
    StreamExt,
    future::{AbortHandle, Abortable, LocalBoxFuture, poll_fn},
    stream::FuturesUnordered,
};

/// One event can wake any number of tasks, as a closed connection does those of its requests. After
/// so many have run, the scope lets the event loop see to its sockets and timers.
const POLLS_IN_A_ROW_MAX: usize = 512;

/// Starts tasks in one scope. Once the scope has ended, new tasks are dropped unrun.
#[derive(Clone)]
pub struct Tasks(Weak<RefCell<Inbox>>);

#[derive(Default)]
struct Inbox {
    new: Vec<LocalBoxFuture<'static, ()>>,
    waker: Option<Waker>,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    /// Shared by the tasks of a scope.
    polls_left: Rc<Cell<usize>>,
}

impl Future for Task {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Some(left) = self.polls_left.get().checked_sub(1) else {
            // `FuturesUnordered` returns when its futures yield.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        };
        self.polls_left.set(left);
        self.future.as_mut().poll(cx)
    }
}

impl Tasks {
    /// Runs `main` beside the tasks that it starts. They are dropped when it ends.
    pub async fn run<T>(main: impl AsyncFnOnce(Tasks) -> T) -> T {
        let (tasks, drive) = Self::new();
        crate::race(crate::seldom(main(tasks)), async { match drive.await {} }).await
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
        let (mut running, polls_left) = (FuturesUnordered::new(), Rc::new(Cell::new(0)));
        let drive = poll_fn(move |cx| {
            polls_left.set(POLLS_IN_A_ROW_MAX);
            loop {
                let task = |future| Task { future, polls_left: polls_left.clone() };
                running.extend(inbox.borrow_mut().new.drain(..).map(task));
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
