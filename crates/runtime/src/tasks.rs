//! Tasks that share one thread, and so may share `Rc` and `RefCell`, and that end with their owner.

use std::{
    cell::{Cell, RefCell},
    ops::Deref,
    pin::Pin,
    rc::{Rc, Weak},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use futures::{
    StreamExt,
    future::{AbortHandle, Abortable, BoxFuture, LocalBoxFuture, poll_fn},
    stream::FuturesUnordered,
};

use crate::{Instant, Runtime};

/// One event can wake any number of tasks, as a closed connection does those of its requests. After
/// so many have run, the scope lets the event loop see to its sockets and timers.
const POLLS_IN_A_ROW_MAX: usize = 512;
/// Or after this long. The steps of a large commit each wake the next, and would make one long turn.
const TURN_MAX: Duration = Duration::from_millis(4);

/// Starts tasks in one scope. Once the scope has ended, new tasks are dropped unrun.
#[derive(Clone)]
pub struct Tasks {
    inbox: Weak<RefCell<Inbox>>,
    runtime: Runtime,
}

#[derive(Default)]
struct Inbox {
    new: Vec<LocalBoxFuture<'static, ()>>,
    waker: Option<Waker>,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    turn: Rc<Turn>,
}

/// What is left of a scope's turn on the thread.
struct Turn {
    runtime: Runtime,
    polls_left: Cell<usize>,
    end: Cell<Instant>,
}

impl Turn {
    fn begin(&self) {
        self.polls_left.set(POLLS_IN_A_ROW_MAX);
        self.end.set(self.runtime.now() + TURN_MAX);
    }

    fn is_far_over(&self) -> bool {
        self.runtime.now() - self.end.get() > 2 * TURN_MAX
    }

    /// The first is always allowed, so that every turn gets somewhere.
    fn allows_poll(&self) -> bool {
        let left = self.polls_left.get();
        self.polls_left.set(left.saturating_sub(1));
        left == POLLS_IN_A_ROW_MAX || left > 0 && self.runtime.now() < self.end.get()
    }
}

impl Future for Task {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if !self.turn.allows_poll() {
            // `FuturesUnordered` returns when its futures yield.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        self.future.as_mut().poll(cx)
    }
}

impl Tasks {
    /// Runs `main` beside the tasks that it starts. They are dropped when it ends.
    pub async fn run<T>(runtime: &Runtime, main: impl AsyncFnOnce(Tasks) -> T) -> T {
        let (tasks, drive) = Self::new(runtime.clone());
        crate::race(crate::seldom(main(tasks)), async { match drive.await {} }).await
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let Some(inbox) = self.inbox.upgrade() else { return };
        let mut inbox = inbox.borrow_mut();
        inbox.new.push(Box::pin(task));
        if let Some(waker) = inbox.waker.take() {
            waker.wake();
        }
    }

    /// A scope inside this one.
    pub fn scope(&self) -> Scope {
        let (tasks, drive) = Self::new(self.runtime.clone());
        let (abort, registration) = AbortHandle::new_pair();
        self.spawn(async move { _ = Abortable::new(drive, registration).await });
        Scope { tasks, abort }
    }

    fn new(runtime: Runtime) -> (Self, impl Future<Output = std::convert::Infallible>) {
        let inbox = Rc::new(RefCell::new(Inbox::default()));
        let tasks = Self { inbox: Rc::downgrade(&inbox), runtime: runtime.clone() };
        let turn = Rc::new(Turn { runtime, polls_left: Cell::default(), end: Cell::default() });
        let mut running = FuturesUnordered::new();
        let mut rest = None::<BoxFuture<()>>;
        let drive = poll_fn(move |cx| {
            if let Some(sleep) = &mut rest {
                ready!(sleep.as_mut().poll(cx));
                rest = None;
            }
            turn.begin();
            loop {
                let task = |future| Task { future, turn: turn.clone() };
                running.extend(inbox.borrow_mut().new.drain(..).map(task));
                if let Poll::Ready(Some(())) = running.poll_next_unpin(cx) {
                    continue;
                }
                let mut inbox = inbox.borrow_mut();
                if inbox.new.is_empty() {
                    inbox.waker = Some(cx.waker().clone());
                    // After a mere yield this scope would go first again, perhaps with another long step.
                    if turn.is_far_over() {
                        rest = Some(turn.runtime.sleep(Duration::ZERO));
                        cx.waker().wake_by_ref();
                    }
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
