//! Socket threads: they run a busy node's connections, with their system calls, TLS and framing.
//!
//! A connection is one future, which is polled by one thread at a time. Waking another thread costs
//! as much as a small write. So it stays on the node's thread until the node
//! [asks](crate::Runtime::use_socket_threads), moves when it is next polled, and likewise comes back.
//! Its [socket](super::stream) follows it. For the same reason, a thread is added only when the
//! others are nearly full.
//!
//! What the node's thread wakes runs only after that thread's turn. So all that the turn has sent to
//! one peer leaves in one write, and each thread is woken once.

use std::{
    future::poll_fn,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use tokio::runtime::RuntimeMetrics;

use crate::tasks::{is_socket_thread, mark_socket_thread};

/// One node's thread cannot keep more busy, and each has to be woken.
const THREADS_MAX: usize = 4;
/// A thread is added when the others are busier than the first share on average, and taken away when
/// the rest would be less busy than the second.
const BUSY: (f32, f32) = (0.75, 0.65);

type Connection = BoxFuture<'static, ()>;

/// A node's socket threads. Each starts when first needed, and lasts as long as the process.
pub(super) struct SocketThreads {
    /// `None` for one that could not be started.
    threads: Vec<OnceLock<Option<Thread>>>,
    assigned: AtomicUsize,
    /// How many are in use. When it changes, the connections are dealt anew.
    in_use: AtomicUsize,
    /// When that was last reviewed, and for how long all threads had been busy by then.
    reviewed: Mutex<(Instant, Duration)>,
    /// To a task beside the node's, which runs between its turns. It holds at most one waker for
    /// each connection.
    wake_ups: tokio::sync::mpsc::UnboundedSender<Waker>,
}

#[derive(Clone)]
struct Thread {
    connections: mpsc::UnboundedSender<Connection>,
    metrics: RuntimeMetrics,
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
            in_use: AtomicUsize::default(),
            reviewed: Mutex::new((Instant::now(), Duration::ZERO)),
            wake_ups,
        })
    }

    /// Each call may add a thread, or take one away.
    pub fn set_in_use(&self, are_wanted: bool) {
        let started = self.threads.iter().filter_map(|thread| thread.get()?.as_ref());
        let busy = started.map(|thread| thread.metrics.worker_total_busy_duration(0)).sum();
        let (since, before) = std::mem::replace(&mut *self.reviewed.lock(), (Instant::now(), busy));
        let load = busy.saturating_sub(before).div_duration_f32(since.elapsed());
        let count = match self.in_use.load(Relaxed) {
            _ if !are_wanted => 0,
            count if load >= BUSY.0 * count as f32 => count + 1,
            count if load < BUSY.1 * (count as f32 - 1.0) => count - 1,
            count => count.max(1),
        };
        self.in_use.store(count.min(self.threads.len()), Relaxed);
    }

    /// Runs `connection` to its end, here or on a socket thread.
    pub async fn run(self: Arc<Self>, mut connection: Connection) {
        while let Some(leaving) = self.poll_while(0, connection).await {
            let in_use = self.in_use.load(Relaxed).max(1);
            let number = self.assigned.fetch_add(1, Relaxed) % in_use;
            let Some(thread) = self.threads[number].get_or_init(start_thread) else {
                self.set_in_use(false);
                connection = leaving;
                continue;
            };
            let (visit, outcome) = self.clone().visit(in_use, leaving).remote_handle();
            thread.connections.unbounded_send(visit.boxed()).expect("a socket thread never ends");
            let Some(returned) = outcome.await else { return };
            connection = returned;
        }
    }

    async fn visit(self: Arc<Self>, in_use: usize, connection: Connection) -> Option<Connection> {
        let deferred = DeferredWaker { task: AtomicWaker::new(), wake_ups: self.wake_ups.clone() };
        let deferred = Arc::new(deferred);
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
        let must_move = poll_fn(|cx| match self.in_use.load(Relaxed) == in_use {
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

fn start_thread() -> Option<Thread> {
    let (sender, connections) = mpsc::unbounded::<Connection>();
    // The runtime is made on its thread, since it may not be dropped inside another.
    let (report, outcome) = std::sync::mpsc::channel();
    let thread = std::thread::Builder::new().name("sockets".into()).spawn(move || {
        mark_socket_thread();
        // One task has all connections, so that waking many of them takes one system call.
        let all = connections.for_each_concurrent(None, tokio::task::unconstrained);
        match tokio::runtime::Builder::new_current_thread().enable_io().build() {
            Ok(tokio) => {
                _ = report.send(Ok(tokio.metrics()));
                tokio.block_on(all)
            }
            Err(error) => _ = report.send(Err(error)),
        }
    });
    let started = thread.and_then(|_| outcome.recv().map_err(io::Error::other)?);
    let warn = |error: &_| tracing::warn!(%error, "cannot start a thread for sockets");
    Some(Thread { connections: sender, metrics: started.inspect_err(warn).ok()? })
}
