//! Socket threads: they make the system calls, and do the TLS, for a node whose own thread is busy.
//!
//! A hand-over between threads costs a copy and often a wake-up. So a socket stays on the node's
//! thread until the node [asks](crate::Runtime::use_socket_threads), and comes back when it stops.
//!
//! The threads carry bytes, through a [`pipe`], and understand none. So they answer nothing: a node
//! whose thread is stuck still falls silent, and the simulator runs every decision that we ship.
//! They read only a bounded way ahead of the node, so a client's time slice holds them back too.

mod pipe;

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    runtime::Handle,
    sync::mpsc,
};

use self::pipe::{Chunks, Pipe};
use super::stream::Movable;
use crate::Socket;

/// One node's thread cannot keep more busy, and each has to be woken.
const THREADS_MAX: usize = 2;

/// A node's socket threads. Each starts when first needed, and lasts as long as the process.
pub struct SocketThreads {
    node: Handle,
    threads: Vec<OnceLock<Handle>>,
    assigned: AtomicUsize,
    are_in_use: AtomicBool,
    buffered_bytes: Arc<AtomicUsize>,
    /// To a task of the node, which wakes the pumps once the node's turn is over, so that each
    /// thread is woken once for all. It holds at most one waker for each socket.
    wake_ups: mpsc::UnboundedSender<Waker>,
}

impl SocketThreads {
    /// For the node on the current tokio runtime, which may use `cores` with its own thread.
    pub fn new(cores: usize) -> Arc<Self> {
        let (wake_ups, mut due) = mpsc::unbounded_channel::<Waker>();
        tokio::spawn(async move {
            while let Some(pump) = due.recv().await {
                pump.wake();
            }
        });
        Arc::new(Self {
            node: Handle::current(),
            threads: vec![OnceLock::new(); cores.saturating_sub(1).min(THREADS_MAX)],
            assigned: AtomicUsize::default(),
            are_in_use: AtomicBool::default(),
            buffered_bytes: Arc::default(),
            wake_ups,
        })
    }

    pub(super) fn set_in_use(&self, are_in_use: bool) {
        self.are_in_use.store(are_in_use && !self.threads.is_empty(), Relaxed);
    }

    /// Where to make a large write. While the threads have the sockets, it is only a copy.
    pub(super) fn for_large_write(&self) -> &Handle {
        let is_local = self.threads.is_empty() || self.are_in_use.load(Relaxed);
        if is_local { &self.node } else { self.thread(0) }
    }

    fn thread(&self, number: usize) -> &Handle {
        self.threads[number % self.threads.len()].get_or_init(|| {
            start_thread().unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot start a thread for sockets");
                self.node.clone()
            })
        })
    }

    fn take_over(&self, mut socket: Box<dyn Movable>) -> Arc<Pipe<Box<dyn Movable>>> {
        let pipe = Arc::new(Pipe::new(self.buffered_bytes.clone()));
        let pumped = pipe.clone();
        self.thread(self.assigned.fetch_add(1, Relaxed)).spawn(async move {
            socket.move_to(&Handle::current());
            pumped.pump(socket).await;
        });
        pipe
    }

    fn wake_later(&self, pump: Waker) {
        _ = self.wake_ups.send(pump);
    }
}

/// Lets the `threads`, if there are any, take over a socket that is on the node's thread.
pub(super) fn manage(
    threads: Option<&Arc<SocketThreads>>,
    socket: Box<dyn Movable>,
) -> Box<dyn Socket> {
    let Some(threads) = threads.cloned() else { return socket };
    let place = Place::Node { socket: Some(socket), unread: Chunks::default() };
    Box::new(Managed { threads, place, is_flushed: true })
}

fn start_thread() -> io::Result<Handle> {
    // The runtime is made there, since it may not be dropped here.
    let (sender, started) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("sockets".into()).spawn(move || {
        match tokio::runtime::Builder::new_current_thread().enable_io().build() {
            Ok(tokio) => {
                _ = sender.send(Ok(tokio.handle().clone()));
                tokio.block_on(std::future::pending())
            }
            Err(error) => _ = sender.send(Err(error)),
        }
    })?;
    started.recv().map_err(io::Error::other)?
}

/// A socket that moves between the node's thread and a socket thread.
struct Managed {
    threads: Arc<SocketThreads>,
    place: Place,
    /// No writer waits for the socket itself, whom a move would leave waiting for ever.
    is_flushed: bool,
}

enum Place {
    Node {
        /// `None` only in the middle of a move.
        socket: Option<Box<dyn Movable>>,
        /// What a socket thread had read ahead.
        unread: Chunks,
    },
    Thread {
        pipe: Arc<Pipe<Box<dyn Movable>>>,
        is_recalled: bool,
    },
}

impl Managed {
    fn bring_back_if_due(&mut self) {
        let Place::Thread { pipe, is_recalled } = &mut self.place else { return };
        if !*is_recalled && !self.threads.are_in_use.load(Relaxed) {
            *is_recalled = true;
            pipe.recall(Waker::wake);
        } else if *is_recalled && let Some((mut socket, unread)) = pipe.take_returned() {
            socket.move_to(&self.threads.node);
            self.place = Place::Node { socket: Some(socket), unread };
        }
    }
}

fn pinned(socket: &mut Option<Box<dyn Movable>>) -> Pin<&mut Box<dyn Movable>> {
    Pin::new(socket.as_mut().expect("no move is under way"))
}

impl AsyncRead for Managed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.bring_back_if_due();
        let Self { threads, place, is_flushed } = &mut *self;
        match place {
            Place::Thread { pipe, .. } => {
                pipe.poll_read(cx, buffer, |pump| threads.wake_later(pump))
            }
            Place::Node { unread, .. } if !unread.is_empty() => {
                unread.read_into(buffer);
                Poll::Ready(Ok(()))
            }
            Place::Node { socket, .. } => match socket
                .take_if(|_| *is_flushed && threads.are_in_use.load(Relaxed))
            {
                None => pinned(socket).poll_read(cx, buffer),
                Some(socket) => {
                    *place = Place::Thread { pipe: threads.take_over(socket), is_recalled: false };
                    self.poll_read(cx, buffer)
                }
            },
        }
    }
}

impl AsyncWrite for Managed {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.bring_back_if_due();
        let Self { threads, place, is_flushed } = &mut *self;
        match place {
            Place::Thread { pipe, .. } => {
                pipe.poll_write(cx, slices, |pump| threads.wake_later(pump))
            }
            Place::Node { socket, .. } => {
                *is_flushed = false;
                match slices {
                    [bytes] => pinned(socket).poll_write(cx, bytes),
                    _ => pinned(socket).poll_write_vectored(cx, slices),
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A pipe needs none, just as the kernel's buffer does not.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Place::Node { socket, .. } = &mut self.place else { return Poll::Ready(Ok(())) };
        let flushed = pinned(socket).poll_flush(cx);
        self.is_flushed = flushed.is_ready();
        flushed
    }

    /// Connections are closed by dropping them, and never in one direction.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Err(io::ErrorKind::Unsupported.into()))
    }
}

impl Drop for Managed {
    fn drop(&mut self) {
        if let Place::Thread { pipe, .. } = &self.place {
            pipe.abandon();
        }
    }
}
