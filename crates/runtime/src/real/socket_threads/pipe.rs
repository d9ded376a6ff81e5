//! The bytes between a node's thread and the socket thread that has one of its sockets.
//!
//! Invariants, which a model check tests:
//!
//! - Bytes keep their order in each direction, also across the socket's return.
//! - The reader gets all that arrived before it gets the end of the stream.
//! - Whoever waits is woken. Neither direction waits for the other.

#[cfg(not(test))]
use std::sync::{Mutex, MutexGuard};
use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

#[cfg(test)]
use loom::sync::{Mutex, MutexGuard};
use tokio::io::ReadBuf;

use crate::Socket;

/// With this much in one direction, its source waits.
const BUFFERED_BYTES_MAX: usize = if cfg!(test) { 2 } else { 256 << 10 };
/// Once all pipes together hold this much, only an empty one takes more, and only a little.
const SHARED_BYTES_MAX: usize = 4 << 20;
const ASSURED_BYTES: usize = 2 << 10;
const READ_BYTES_MAX: usize = if cfg!(test) { 2 } else { 64 << 10 };

pub struct Pipe<S> {
    state: Mutex<State<S>>,
    /// What all of the node's pipes hold.
    shared_bytes: Arc<AtomicUsize>,
}

struct State<S> {
    inbound: Chunks,
    outbound: Chunks,
    /// A socket that has failed stays open as long as the pipe, since its owner may use its descriptor.
    failure: Option<(io::ErrorKind, S)>,
    reader: Option<Waker>,
    writer: Option<Waker>,
    pump: Option<Waker>,
    /// The pump reads no more until the reader has taken something.
    is_inbound_full: bool,
    is_recalled: bool,
    is_abandoned: bool,
    returned: Option<S>,
}

#[derive(Default)]
pub struct Chunks {
    chunks: VecDeque<Chunk>,
    bytes: usize,
}

struct Chunk {
    bytes: Vec<u8>,
    consumed: usize,
    shared_bytes: Arc<AtomicUsize>,
}

impl Chunk {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.shared_bytes.fetch_sub(self.bytes.len(), Relaxed);
    }
}

impl Chunks {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn read_into(&mut self, buffer: &mut ReadBuf) {
        while let Some(chunk) = self.chunks.front_mut()
            && buffer.remaining() > 0
        {
            let bytes = chunk.rest().len().min(buffer.remaining());
            buffer.put_slice(&chunk.rest()[..bytes]);
            chunk.consumed += bytes;
            if chunk.rest().is_empty() {
                self.pop();
            }
        }
    }

    fn push(&mut self, chunk: Chunk) {
        self.bytes += chunk.bytes.len();
        self.chunks.push_back(chunk);
    }

    fn pop(&mut self) -> Option<Chunk> {
        self.chunks.pop_front().inspect(|chunk| self.bytes -= chunk.bytes.len())
    }
}

/// The node's side. A method that gives the pump work passes its waker to `wake`.
impl<S> Pipe<S> {
    pub fn new(shared_bytes: Arc<AtomicUsize>) -> Self {
        let state = State {
            inbound: Chunks::default(),
            outbound: Chunks::default(),
            failure: None,
            reader: None,
            writer: None,
            pump: None,
            is_inbound_full: false,
            is_recalled: false,
            is_abandoned: false,
            returned: None,
        };
        Self { state: Mutex::new(state), shared_bytes }
    }

    pub fn poll_read(
        &self,
        cx: &Context,
        buffer: &mut ReadBuf,
        wake: impl Fn(Waker),
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.lock();
        if state.inbound.is_empty() {
            state.reader = Some(cx.waker().clone());
            return state.wait(cx);
        }
        state.inbound.read_into(buffer);
        if std::mem::take(&mut state.is_inbound_full) {
            state.pump.take().into_iter().for_each(wake);
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(
        &self,
        cx: &Context,
        slices: &[IoSlice],
        wake: impl Fn(Waker),
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.lock();
        let room = self.room_beside(&state.outbound);
        if room == 0 || state.is_recalled || state.failure.is_some() {
            state.writer = Some(cx.waker().clone());
            return state.wait(cx);
        }
        let length = room.min(slices.iter().map(|slice| slice.len()).sum());
        let mut bytes = Vec::with_capacity(length);
        for slice in slices {
            bytes.extend_from_slice(&slice[..slice.len().min(length - bytes.len())]);
        }
        state.outbound.push(self.chunk(bytes));
        state.pump.take().into_iter().for_each(wake);
        Poll::Ready(Ok(length))
    }

    /// Asks for the socket, which comes once all is written.
    pub fn recall(&self, wake: impl Fn(Waker)) {
        let state = &mut *self.lock();
        state.is_recalled = true;
        state.pump.take().into_iter().for_each(wake);
    }

    /// The socket, if it has come back, and what has yet to be read.
    pub fn take_returned(&self) -> Option<(S, Chunks)> {
        let state = &mut *self.lock();
        Some((state.returned.take()?, std::mem::take(&mut state.inbound)))
    }

    /// The pump writes what the kernel takes at once, and closes the socket.
    pub fn abandon(&self) {
        let state = &mut *self.lock();
        state.is_abandoned = true;
        state.pump.take().into_iter().for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, State<S>> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn room_beside(&self, held: &Chunks) -> usize {
        let shared = SHARED_BYTES_MAX.saturating_sub(self.shared_bytes.load(Relaxed));
        let assured = if held.is_empty() { ASSURED_BYTES } else { 0 };
        shared.max(assured).min(BUFFERED_BYTES_MAX - held.bytes)
    }

    fn chunk(&self, bytes: Vec<u8>) -> Chunk {
        self.shared_bytes.fetch_add(bytes.len(), Relaxed);
        Chunk { bytes, consumed: 0, shared_bytes: self.shared_bytes.clone() }
    }
}

impl<S> State<S> {
    fn wait<T>(&self, cx: &Context) -> Poll<io::Result<T>> {
        // The socket may have come back since the caller looked.
        if self.returned.is_some() {
            cx.waker().wake_by_ref();
        }
        self.failure.as_ref().map_or(Poll::Pending, |&(kind, _)| Poll::Ready(Err(kind.into())))
    }
}

/// The socket thread's side.
impl<S: Socket> Pipe<S> {
    /// Carries bytes both ways, until the socket fails, is recalled or is abandoned.
    pub async fn pump(&self, mut socket: S) {
        let mut writing = None;
        let outcome = std::future::poll_fn(|cx| {
            let (is_recalled, is_abandoned) = {
                let state = &mut *self.lock();
                state.pump = Some(cx.waker().clone());
                (state.is_recalled, state.is_abandoned)
            };
            let is_all_sent = self.poll_send(cx, &mut socket, &mut writing)?.is_ready();
            if is_abandoned {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            } else if is_recalled && is_all_sent {
                return Poll::Ready(Ok(()));
            }
            self.poll_receive(cx, &mut socket).map(Err)
        })
        .await;
        let mut state = self.lock();
        match outcome {
            Ok(()) => state.returned = Some(socket),
            Err(error) => state.failure = Some((error.kind(), socket)),
        }
        let waiting = [state.reader.take(), state.writer.take()];
        drop(state);
        waiting.into_iter().flatten().for_each(Waker::wake);
    }

    fn poll_send(
        &self,
        cx: &mut Context,
        socket: &mut S,
        writing: &mut Option<Chunk>,
    ) -> Poll<io::Result<()>> {
        loop {
            while let Some(chunk) = writing.as_mut().filter(|chunk| !chunk.rest().is_empty()) {
                match ready!(Pin::new(&mut *socket).poll_write(cx, chunk.rest()))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    bytes => chunk.consumed += bytes,
                }
            }
            let mut state = self.lock();
            let next = state.outbound.pop();
            let writer = state.writer.take_if(|_| next.is_some());
            drop(state);
            writer.into_iter().for_each(Waker::wake);
            *writing = next;
            if writing.is_none() {
                return Pin::new(socket).poll_flush(cx);
            }
        }
    }

    fn poll_receive(&self, cx: &mut Context, socket: &mut S) -> Poll<io::Error> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES_MAX];
        loop {
            let mut state = self.lock();
            let room = self.room_beside(&state.inbound).min(READ_BYTES_MAX);
            state.is_inbound_full = room == 0;
            drop(state);
            if room == 0 {
                return Poll::Pending;
            }
            let mut buffer = ReadBuf::uninit(&mut space[..room]);
            match ready!(Pin::new(&mut *socket).poll_read(cx, &mut buffer)) {
                Err(error) => return Poll::Ready(error),
                Ok(()) if buffer.filled().is_empty() => {
                    return Poll::Ready(io::ErrorKind::UnexpectedEof.into());
                }
                Ok(()) => {}
            }
            let chunk = self.chunk(buffer.filled().to_vec());
            let mut state = self.lock();
            state.inbound.push(chunk);
            let reader = state.reader.take();
            drop(state);
            reader.into_iter().for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;
    use loom::{future::block_on, thread};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    type TestPipe = Pipe<DuplexStream>;

    /// Runs `node` beside a pump whose peer has sent "abc", and must in the end have been `sent` this.
    fn check(is_closed: bool, node: fn(&TestPipe), sent: &'static [u8]) {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(4);
        model.check(move || {
            let ((socket, mut peer), shared_bytes) =
                (tokio::io::duplex(8), Arc::<AtomicUsize>::default());
            peer.write_all(b"abc").now_or_never().unwrap().unwrap();
            if is_closed {
                peer.shutdown().now_or_never().unwrap().unwrap();
            }
            let pipe = Arc::new(Pipe::new(shared_bytes.clone()));
            let pumped = pipe.clone();
            let pump = thread::spawn(move || block_on(pumped.pump(socket)));
            node(&pipe);
            pump.join().unwrap();
            let mut received = Vec::new();
            let end = peer.read_to_end(&mut received).now_or_never();
            assert!(!is_closed || end.is_none(), "a socket was closed before its owner let go");
            drop(pipe);
            peer.read_to_end(&mut received).now_or_never().expect("it is closed").unwrap();
            assert_eq!(received, sent);
            assert_eq!(shared_bytes.load(Relaxed), 0);
        });
    }

    fn write(pipe: &TestPipe, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let write = poll_fn(|cx| pipe.poll_write(cx, &[IoSlice::new(bytes)], Waker::wake));
            bytes = &bytes[block_on(write).unwrap()..];
        }
    }

    #[test]
    fn all_that_arrived_is_read_before_the_end() {
        let node = |pipe: &TestPipe| {
            let mut space = [0; 8];
            let mut buffer = ReadBuf::new(&mut space);
            while block_on(poll_fn(|cx| pipe.poll_read(cx, &mut buffer, Waker::wake))).is_ok() {}
            assert_eq!(buffer.filled(), b"abc");
        };
        check(true, node, b"");
    }

    #[test]
    fn last_words_are_sent_although_nobody_reads() {
        let node = |pipe: &TestPipe| {
            write(pipe, b"vwxyz");
            pipe.abandon();
        };
        check(false, node, b"vwxyz");
    }

    #[test]
    fn a_recalled_socket_goes_on_where_the_pipe_ends() {
        let node = |pipe: &TestPipe| {
            write(pipe, b"wxy");
            pipe.recall(Waker::wake);
            let (mut socket, mut unread) = block_on(poll_fn(|cx| {
                pipe.take_returned().map(Poll::Ready).unwrap_or_else(|| {
                    assert!(pipe.poll_write(cx, &[IoSlice::new(b"z")], Waker::wake).is_pending());
                    Poll::Pending
                })
            }));
            socket.write_all(b"z").now_or_never().unwrap().unwrap();
            let mut space = [0; 8];
            let mut buffer = ReadBuf::new(&mut space);
            unread.read_into(&mut buffer);
            socket.read_buf(&mut buffer).now_or_never();
            assert_eq!(buffer.filled(), b"abc");
        };
        check(false, node, b"wxyz");
    }
}
