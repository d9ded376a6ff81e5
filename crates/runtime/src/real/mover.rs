//! Moves a connection between a node's thread and its [socket threads](super::socket_threads).
//!
//! A connection is one future, which is polled by one thread at a time. It moves when it is next polled
//! after the number of threads in use has changed.
//!
//! What the node's thread wakes runs only after that thread's turn. So all that the turn has sent to
//! one peer leaves in one write, and each thread is woken once.

use std::{
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Wake, Waker},
};

use futures::{FutureExt, future::BoxFuture};

use crate::sync::{AtomicWaker, atomic::AtomicUsize, is_socket_thread};

pub type Connection = BoxFuture<'static, ()>;

pub struct Mover {
    /// How many threads are in use. When it changes, the connections are dealt anew.
    in_use: AtomicUsize,
    wake_after_turn: Box<dyn Fn(Waker) + Send + Sync>,
}

impl Mover {
    pub fn new(wake_after_turn: impl Fn(Waker) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { in_use: AtomicUsize::new(0), wake_after_turn: Box::new(wake_after_turn) })
    }

    pub fn in_use(&self) -> usize {
        self.in_use.load(Relaxed)
    }

    pub fn set_in_use(&self, threads: usize) {
        self.in_use.store(threads, Relaxed);
    }

    /// Runs `connection` to its end, here or on a socket thread. `pick` chooses one of so many threads,
    /// and returns the way to give it a task, unless it cannot be started.
    pub async fn run<Spawn: FnOnce(Connection)>(
        self: Arc<Self>,
        mut connection: Connection,
        pick: impl Fn(usize) -> Option<Spawn>,
    ) {
        while let Some(leaving) = self.poll_while(0, connection).await {
            let in_use = self.in_use().max(1);
            let Some(spawn) = pick(in_use) else {
                self.set_in_use(0);
                connection = leaving;
                continue;
            };
            let (visit, outcome) = self.clone().visit(in_use, leaving).remote_handle();
            spawn(visit.boxed());
            let Some(returned) = outcome.await else { return };
            connection = returned;
        }
    }

    async fn visit(self: Arc<Self>, in_use: usize, connection: Connection) -> Option<Connection> {
        let deferred = Arc::new(DeferredWaker { task: AtomicWaker::new(), mover: self.clone() });
        let waker = Waker::from(deferred.clone());
        let mut stay = std::pin::pin!(self.poll_while(in_use, connection));
        poll_fn(|cx| {
            deferred.task.register(cx.waker());
            stay.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await
    }

    /// Returns the connection if it has not ended, and the number of threads `in_use` has changed.
    async fn poll_while(&self, in_use: usize, mut connection: Connection) -> Option<Connection> {
        let must_move = poll_fn(|cx| match self.in_use() == in_use {
            true => connection.poll_unpin(cx).map(|()| false),
            false => Poll::Ready(true),
        });
        must_move.await.then_some(connection)
    }
}

struct DeferredWaker {
    task: AtomicWaker,
    mover: Arc<Mover>,
}

impl Wake for DeferredWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        match self.task.take() {
            Some(task) if is_socket_thread() => task.wake(),
            Some(task) => (self.mover.wake_after_turn)(task),
            None => {}
        }
    }
}
