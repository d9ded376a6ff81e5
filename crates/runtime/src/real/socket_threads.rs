//! Socket threads: they run a busy node's connections, with their system calls, TLS and framing.
//!
//! A connection is one future, which is polled by one thread at a time. Waking another thread costs
//! as much as a small write. So it stays on the node's thread until the node
//! [asks](crate::Runtime::use_socket_threads), moves when it is next polled, and likewise comes back.
//! Its [socket](super::stream) follows it.
//!
//! What the node's thread wakes runs only after that thread's turn. So all that the turn has sent to
//! one peer leaves in one write, and each thread is woken once.

use std::{
    future::poll_fn,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture, task::AtomicWaker};

use crate::tasks::{is_socket_thread, mark_socket_thread};

/// One node's thread cannot keep more busy, and each has to be woken.
const THREADS_MAX: usize = 3;

type Connection = BoxFuture<'static, ()>;

/// A node's socket threads. Each starts when first needed, and lasts as long as the process.
pub(super) struct SocketThreads {
    /// `None` for one that could not be started.
    threads: Vec<OnceLock<Option<mpsc::UnboundedSender<Connection>>>>,
    assigned: AtomicUsize,
    are_in_use: AtomicBool,
    /// To a task beside the node's, which runs between its turns. It holds at most one waker for
    /// each connection.
    wake_ups: tokio::sync::mpsc::UnboundedSender<Waker>,
}

impl SocketThreads {
    /// For the node on the current tokio runtime, which may use `cores` with its own thread.
    pub fn new(cores: usize) -> Arc<Self> {
        let (wake_ups, mut due) = tokio::sync::mpsc::unbounded_channel::<Waker>();
        tokio::spawn(tokio::task::unconstrained(async move {
            while let Some(connection) = due.recv().await {
                connection.wake();
            }
        }));
        Arc::new(Self {
            threads: vec![OnceLock::new(); cores.saturating_sub(1).min(THREADS_MAX)],
            assigned: AtomicUsize::default(),
            are_in_use: AtomicBool::default(),
            wake_ups,
        })
    }

    pub fn set_in_use(&self, are_in_use: bool) {
        self.are_in_use.store(are_in_use && !self.threads.is_empty(), Relaxed);
    }

    /// Runs `connection` to its end, here or on a socket thread.
    pub async fn run(self: Arc<Self>, mut connection: Connection) {
        while let Some(leaving) = self.poll_while(false, connection).await {
            let number = self.assigned.fetch_add(1, Relaxed) % self.threads.len();
            let Some(thread) = self.threads[number].get_or_init(start_thread) else {
                self.set_in_use(false);
                connection = leaving;
                continue;
            };
            let (visit, outcome) = self.clone().visit(leaving).remote_handle();
            thread.unbounded_send(visit.boxed()).expect("a socket thread never ends");
            let Some(returned) = outcome.await else { return };
            connection = returned;
        }
    }

    async fn visit(self: Arc<Self>, connection: Connection) -> Option<Connection> {
        let deferred = DeferredWaker { task: AtomicWaker::new(), wake_ups: self.wake_ups.clone() };
        let deferred = Arc::new(deferred);
        let waker = Waker::from(deferred.clone());
        let mut stay = std::pin::pin!(self.poll_while(true, connection));
        poll_fn(|cx| {
            deferred.task.register(cx.waker());
            stay.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await
    }

    /// Returns the connection if it has not ended, and belongs on the other kind of thread.
    async fn poll_while(&self, are_in_use: bool, mut connection: Connection) -> Option<Connection> {
        let must_move = poll_fn(|cx| match self.are_in_use.load(Relaxed) == are_in_use {
            true => connection.poll_unpin(cx).map(|()| false),
            false => Poll::Ready(true),
        });
        must_move.await.then_some(connection)
    }
}

struct DeferredWaker {
    task: AtomicWaker,
    wake_ups: tokio::sync::mpsc::UnboundedSender<Waker>,
}

impl Wake for DeferredWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        match self.task.take() {
            Some(task) if is_socket_thread() => task.wake(),
            Some(task) => _ = self.wake_ups.send(task),
            None => {}
        }
    }
}

fn start_thread() -> Option<mpsc::UnboundedSender<Connection>> {
    let (sender, connections) = mpsc::unbounded::<Connection>();
    // The runtime is made on its thread, since it may not be dropped inside another.
    let (report, outcome) = std::sync::mpsc::channel();
    let thread = std::thread::Builder::new().name("sockets".into()).spawn(move || {
        mark_socket_thread();
        // One task has all connections, so that waking many of them takes one system call.
        let all = connections.for_each_concurrent(None, tokio::task::unconstrained);
        match tokio::runtime::Builder::new_current_thread().enable_io().build() {
            Ok(tokio) => {
                _ = report.send(Ok(()));
                tokio.block_on(all)
            }
            Err(error) => _ = report.send(Err(error)),
        }
    });
    let started = thread.and_then(|_| outcome.recv().map_err(io::Error::other)?);
    started
        .inspect_err(|error| tracing::warn!(%error, "cannot start a thread for sockets"))
        .ok()?;
    Some(sender)
}
