//! Socket threads: they run a busy node's connections, with their system calls, TLS and framing.
//!
//! Waking another thread costs as much as a small write. So a connection stays on the node's thread until
//! the node [asks](crate::Runtime::use_socket_threads), and only then is [moved](super::mover). Its
//! [socket](super::stream) follows it. For the same reason, a thread is added only when the others are
//! nearly full.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, channel::mpsc};
use parking_lot::Mutex;
use tokio::runtime::RuntimeMetrics;

use super::mover::{Connection, Mover};
use crate::sync::mark_socket_thread;

/// One node's thread cannot keep more busy, and each has to be woken.
const THREADS_MAX: usize = 4;
/// A thread is added when the others are busier than the first share on average, and taken away when
/// the rest would be less busy than the second.
const BUSY: (f32, f32) = (0.75, 0.65);

/// A node's socket threads. Each starts when first needed, and lasts as long as the process.
pub(super) struct SocketThreads {
    /// `None` for one that could not be started.
    threads: Vec<OnceLock<Option<Thread>>>,
    assigned: AtomicUsize,
    mover: Arc<Mover>,
    /// When their number was last reviewed, and for how long all threads had been busy by then.
    reviewed: Mutex<(Instant, Duration)>,
}

#[derive(Clone)]
struct Thread {
    connections: mpsc::UnboundedSender<Connection>,
    metrics: RuntimeMetrics,
}

impl SocketThreads {
    /// For the node on the current tokio runtime, which may use `cores` with its own thread.
    pub fn new(cores: usize) -> Arc<Self> {
        // This task runs between the node's turns. It is sent at most one waker for each connection.
        let (wake_ups, mut due) = tokio::sync::mpsc::unbounded_channel::<std::task::Waker>();
        tokio::spawn(tokio::task::unconstrained(async move {
            while let Some(connection) = due.recv().await {
                connection.wake();
            }
        }));
        Arc::new(Self {
            threads: vec![OnceLock::new(); cores.saturating_sub(1).min(THREADS_MAX)],
            assigned: AtomicUsize::default(),
            mover: Mover::new(move |connection| _ = wake_ups.send(connection)),
            reviewed: Mutex::new((Instant::now(), Duration::ZERO)),
        })
    }

    /// Each call may add a thread, or take one away.
    pub fn set_in_use(&self, are_wanted: bool) {
        let started = self.threads.iter().filter_map(|thread| thread.get()?.as_ref());
        let busy = started.map(|thread| thread.metrics.worker_total_busy_duration(0)).sum();
        let (since, before) = std::mem::replace(&mut *self.reviewed.lock(), (Instant::now(), busy));
        let load = busy.saturating_sub(before).div_duration_f32(since.elapsed());
        let count = match self.mover.in_use() {
            _ if !are_wanted => 0,
            count if load >= BUSY.0 * count as f32 => count + 1,
            count if load < BUSY.1 * (count as f32 - 1.0) => count - 1,
            count => count.max(1),
        };
        self.mover.set_in_use(count.min(self.threads.len()));
    }

    /// Runs `connection` to its end, here or on a socket thread.
    pub fn run(self: Arc<Self>, connection: Connection) -> impl Future<Output = ()> {
        self.mover.clone().run(connection, move |in_use| {
            let number = self.assigned.fetch_add(1, Relaxed) % in_use;
            let thread = self.threads[number].get_or_init(start_thread).clone()?;
            Some(move |visit| {
                thread.connections.unbounded_send(visit).expect("a socket thread never ends")
            })
        })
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
