//! The hand-over between a node's thread and a socket thread, in every interleaving with at most three
//! preemptions, or as many as `LOOM_MAX_PREEMPTIONS` says.
//!
//! The shipped signal, run queue, inbox and mover are compiled here against loom's locks and atomics. A
//! lost wake-up shows as a deadlock. Written a second time are only the loops of `rpc/src/callee.rs`
//! that use them, with a signal for the outbox. Sockets and library channels are left out.

#![allow(dead_code, unexpected_cfgs, reason = "the shipped files have more than is checked")]

extern crate self as ledgerline_runtime;

#[path = "../../../rpc/src/inbox.rs"]
mod inbox;
#[path = "../../../runtime/src/real/mover.rs"]
mod mover;
#[path = "../../../runtime/src/seldom.rs"]
mod seldom;
#[path = "../../../runtime/src/signal.rs"]
mod signal;
mod sync;
#[path = "../../../runtime/src/tasks.rs"]
mod tasks;
#[path = "../../../runtime/src/time.rs"]
mod time;

use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, join},
};

use self::{
    inbox::{Body, Inbox, Received},
    mover::{Connection, Mover},
    seldom::seldom,
    signal::Signal,
    sync::is_socket_thread,
    tasks::Tasks,
    time::{Instant, race},
};

const REQUESTS: usize = 3;

mod frame {
    /// The request's number.
    pub type Header = usize;
}

struct Incoming;

/// Its clock stands still.
#[derive(Clone)]
struct Runtime;

impl Runtime {
    fn now(&self) -> Instant {
        Instant::default()
    }

    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        std::future::pending().boxed()
    }
}

#[derive(Clone, Copy)]
struct Case {
    request_bytes: usize,
    /// How many socket threads are in use once each request has been read.
    threads_after: [usize; REQUESTS],
    /// Or else once it has been answered, while the reader may be waiting.
    moves_at_answers: bool,
    needs_inbox: fn(&Inbox) -> bool,
}

/// One connection, whose caller has sent all its requests.
struct Session {
    case: Case,
    mover: Arc<Mover>,
    inbox: Inbox,
    answered: Signal<usize>,
}

impl Session {
    async fn converse(self: Arc<Self>) {
        join(self.read(), self.answered.wait_until(|answered| *answered == REQUESTS)).await;
        self.inbox.emptied().await;
    }

    async fn read(&self) {
        for (header, threads) in self.case.threads_after.into_iter().enumerate() {
            let (body, body_bytes) = (Body::Encoded(Default::default()), self.case.request_bytes);
            let frame = Received { header, founding: None, version: 0, body_bytes, body };
            match (self.case.needs_inbox)(&self.inbox) {
                true => self.inbox.push(frame).await,
                false => self.handle(frame),
            }
            if !self.case.moves_at_answers && self.mover.in_use() != threads {
                self.mover.set_in_use(threads);
                time::yield_now().await;
            }
        }
    }

    async fn empty_inbox(&self) {
        loop {
            let frames = self.inbox.take().await;
            let bytes = frames.iter().map(Received::memory_bytes).sum();
            frames.into_iter().for_each(|frame| self.handle(frame));
            self.inbox.release(bytes);
        }
    }

    fn handle(&self, frame: Received) {
        assert!(!is_socket_thread(), "a socket thread has answered for the node");
        if self.case.moves_at_answers {
            self.mover.set_in_use(self.case.threads_after[frame.header]);
        }
        let expected = self.answered.update(|answered| std::mem::replace(answered, *answered + 1));
        if frame.header != expected {
            REORDERINGS.set(REORDERINGS.get() + 1);
        }
    }
}

thread_local! {
    /// Of all histories, which loom plays on the test's own thread.
    static REORDERINGS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[derive(Default)]
struct EventLoop {
    is_woken: sync::Mutex<bool>,
    changed: loom::sync::Condvar,
}

impl Wake for EventLoop {
    fn wake(self: Arc<Self>) {
        *self.is_woken.lock() = true;
        self.changed.notify_one();
    }
}

/// Polls only when woken.
fn block_on(future: impl Future<Output = ()>) {
    let (mut future, event_loop) = (pin!(future), Arc::new(EventLoop::default()));
    let waker = Waker::from(event_loop.clone());
    while future.as_mut().poll(&mut Context::from_waker(&waker)) == Poll::Pending {
        let mut is_woken = event_loop.is_woken.lock();
        while !std::mem::take(&mut *is_woken) {
            is_woken = event_loop.changed.wait(is_woken).unwrap();
        }
    }
}

async fn next<T>(queue: &Signal<Vec<T>>) -> T {
    queue.wait_until(|queue| !queue.is_empty()).await;
    queue.update(|queue| queue.remove(0))
}

fn play(case: Case) {
    // `None` ends the socket thread.
    let (visits, deferred) =
        (Signal::<Vec<Option<Connection>>>::default(), Signal::<Vec<Waker>>::default());
    let (arriving, deferring) = (visits.clone(), deferred.clone());
    let socket_thread = loom::thread::spawn(move || {
        sync::mark_socket_thread();
        block_on(async {
            while let Some(visit) = next(&arriving).await {
                visit.await;
            }
        });
    });
    let mover = Mover::new(move |waker| deferring.update(|wakers| wakers.push(waker)));
    mover.set_in_use(1);
    let (inbox, answered) = Default::default();
    let session = Arc::new(Session { case, mover: mover.clone(), inbox, answered });
    let node = Tasks::run(&Runtime, async |tasks| {
        let (serve, served) = async move {
            let spawn = |visit| visits.update(|visits| visits.push(Some(visit)));
            let connection = mover.run(session.clone().converse().boxed(), |_| Some(spawn));
            race(connection, seldom(session.empty_inbox())).await;
            assert_eq!(session.answered.get(), REQUESTS);
            visits.update(|visits| visits.push(None));
        }
        .remote_handle();
        tasks.spawn(serve);
        served.await
    });
    block_on(race(node, async {
        loop {
            next(&deferred).await.wake();
        }
    }));
    socket_thread.join().unwrap();
}

/// Returns how many requests were handled out of order.
fn check(case: Case) -> usize {
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(3);
    model.check(move || play(case));
    REORDERINGS.take()
}

const STAYING: Case = Case {
    request_bytes: 1,
    threads_after: [1; REQUESTS],
    moves_at_answers: false,
    needs_inbox: Inbox::is_needed,
};
const RETURNING: Case = Case { threads_after: [0; REQUESTS], ..STAYING };

#[test]
fn no_wake_up_is_lost() {
    assert_eq!(check(STAYING), 0);
}

#[test]
fn a_reader_that_has_filled_its_inbox_goes_on() {
    assert_eq!(check(Case { request_bytes: 200 << 10, ..STAYING }), 0);
    assert_eq!(check(Case { request_bytes: 200 << 10, moves_at_answers: true, ..RETURNING }), 0);
}

#[test]
fn a_reader_that_moves_keeps_the_order() {
    for threads_after in [RETURNING.threads_after, [0, 1, 1], [2, 0, 1]] {
        assert_eq!(check(Case { threads_after, ..STAYING }), 0);
    }
}

#[test]
fn a_reader_that_came_back_would_overtake_its_inbox_without_the_rule() {
    assert!(check(Case { needs_inbox: |_| is_socket_thread(), ..RETURNING }) > 0);
}
