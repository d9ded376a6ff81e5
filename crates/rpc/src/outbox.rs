use std::{
    io::{self, IoSlice},
    sync::{Arc, LazyLock},
    task::{Poll, Waker},
};

use bytes::Bytes;
use futures::future::poll_fn;
use ledgerline_protocol::{ProtocolVersion, codec};
use ledgerline_runtime::{Runtime, yield_now};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{
    frame::{self, Header, Kind},
    lease::Lease,
};

/// A buffer that one burst made larger than this is given back.
const KEPT_BYTES_MAX: usize = 1 << 20;
/// Encrypting and writing this much takes about a millisecond, after which other tasks get a turn.
const BYTES_IN_A_ROW_MAX: usize = 1 << 20;

/// The frames that wait to be written to one connection.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    queued: Frames,
    /// In which bodies are encoded.
    version: ProtocolVersion,
    /// Taken from the queue, and not all written yet.
    writing_bytes: usize,
    /// All that has been written, ever.
    written_bytes: u64,
    announces_writes: bool,
    closed: bool,
    writer: Option<Waker>,
    waiting_for_room: Option<Waker>,
    waiting_for_writes: Option<Waker>,
}

impl Outbox {
    /// Returns the size of the body.
    pub fn push(&self, header: Header, body: &impl Serialize) -> usize {
        self.enqueue(|State { queued, version, .. }| {
            codec::in_version(*version, || frame::encode(header, body, &mut queued.own))
        })
    }

    /// Encodes this one body in `version`, if that is newer than the others'.
    pub fn push_in(&self, version: ProtocolVersion, header: Header, body: &impl Serialize) {
        self.enqueue(|State { queued, version: usual, .. }| {
            let (out, is_newer) = (&mut queued.own, version > *usual);
            if is_newer {
                frame::encode(Header::new(Kind::Version, 0), &version, out);
            }
            codec::in_version(version.max(*usual), || frame::encode(header, body, out));
            if is_newer {
                frame::encode(Header::new(Kind::Version, 0), usual, out);
            }
        });
    }

    /// Sends the frame in `shared`, or else makes it there for the next outbox.
    pub fn push_shared(
        &self,
        header: Header,
        body: &(impl Serialize + Clone + Send + 'static),
        shared: &mut Option<Arc<SharedFrame>>,
    ) {
        self.enqueue(|State { queued, version, .. }| {
            shared.take_if(|frame| frame.version != *version);
            let frame =
                shared.get_or_insert_with(|| SharedFrame::new(*version, header, body.clone()));
            queued.shared_bytes += frame.len;
            queued.shared.push((queued.own.len(), frame.clone()));
        });
    }

    fn enqueue<T: Default>(&self, add: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        if state.closed {
            return T::default();
        }
        if state.announces_writes {
            state.queued.begin_announcement();
        }
        let added = add(&mut state);
        let writer = state.writer.take();
        drop(state);
        writer.inspect(|writer| writer.wake_by_ref());
        added
    }

    /// For a task that is about to poll [`Self::drain_into`] anyway, so that it does not wake itself.
    pub fn forget_writer(&self) {
        self.0.lock().writer = None;
    }

    /// From now on, each write begins by saying how long it is: see [`frame`].
    pub fn announce_writes(&self) {
        self.0.lock().announces_writes = true;
    }

    /// Sets the version that the other end expects without being told.
    pub fn begin_in(&self, version: ProtocolVersion) {
        self.0.lock().version = version;
    }

    /// Encodes all later bodies in `version`, and tells the other end so.
    pub fn switch_to(&self, version: ProtocolVersion) {
        self.enqueue(|state| {
            state.version = version;
            frame::encode(Header::new(Kind::Version, 0), &version, &mut state.queued.own);
        });
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.lock().queued.len()
    }

    pub fn is_open_and_below(&self, bytes: usize) -> bool {
        let state = self.0.lock();
        !state.closed && state.queued.len() < bytes
    }

    pub fn unsent_bytes(&self) -> usize {
        let state = self.0.lock();
        state.queued.len() + state.writing_bytes
    }

    /// Waits until less than `bytes` is queued. For one task at a time.
    pub async fn below(&self, bytes: usize) {
        poll_fn(|cx| {
            let mut state = self.0.lock();
            if state.queued.len() < bytes {
                return Poll::Ready(());
            }
            state.waiting_for_room = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// How much will have been written in all, once what is unsent now has been.
    pub fn end(&self) -> u64 {
        let state = self.0.lock();
        state.written_bytes + (state.writing_bytes + state.queued.len()) as u64
    }

    /// Waits until so much has been written in all, or nothing more will be. For one task at a time.
    pub async fn written(&self, bytes: u64) {
        poll_fn(|cx| {
            let mut state = self.0.lock();
            if state.closed || state.written_bytes >= bytes {
                return Poll::Ready(());
            }
            state.waiting_for_writes = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub fn close(&self) {
        let closed = State { closed: true, ..State::default() };
        let old = std::mem::replace(&mut *self.0.lock(), closed);
        [old.waiting_for_writes, old.waiting_for_room].into_iter().flatten().for_each(Waker::wake);
    }

    /// Writes frames as they come, until the socket fails.
    pub async fn drain_into(
        &self,
        runtime: &Runtime,
        mut socket: impl AsyncWrite + Unpin,
        mut lease: Lease,
    ) -> io::Error {
        let mut writing = Frames::default();
        loop {
            if lease.during(self.swap(&mut writing)).await.is_none() {
                writing = Frames::default();
                self.0.lock().queued.own.shrink_to_fit();
                continue;
            }
            lease.cover(runtime, writing.own.capacity());
            if let Err(error) = writing.write_to(&mut socket).await {
                return error;
            }
        }
    }

    async fn swap(&self, empty: &mut Frames) {
        poll_fn(|cx| {
            let mut state = self.0.lock();
            state.written_bytes += state.writing_bytes as u64;
            state.waiting_for_writes.take().inspect(|stream| stream.wake_by_ref());
            state.writing_bytes = state.queued.len();
            if state.writing_bytes == 0 {
                state.writer = Some(cx.waker().clone());
                return Poll::Pending;
            }
            std::mem::swap(&mut state.queued, empty);
            state.waiting_for_room.take().inspect(|reader| reader.wake_by_ref());
            Poll::Ready(())
        })
        .await;
    }
}

/// A frame for several connections. The first to write it encodes it, perhaps on a socket thread.
pub(crate) struct SharedFrame {
    version: ProtocolVersion,
    len: usize,
    encoded: LazyLock<Bytes, Box<dyn FnOnce() -> Bytes + Send>>,
}

impl SharedFrame {
    fn new(
        version: ProtocolVersion,
        header: Header,
        body: impl Serialize + Send + 'static,
    ) -> Arc<Self> {
        let len = codec::in_version(version, || frame::encoded_len(&body));
        let encode = move || {
            let mut encoded = Vec::with_capacity(len);
            codec::in_version(version, || frame::encode(header, &body, &mut encoded));
            assert_eq!(encoded.len(), len, "an outbox has miscounted its bytes");
            encoded.into()
        };
        Arc::new(Self { version, len, encoded: LazyLock::new(Box::new(encode)) })
    }
}

/// Frames, in order.
#[derive(Default)]
struct Frames {
    own: Vec<u8>,
    /// Frames that other connections send too, each with its place in `own`.
    shared: Vec<(usize, Arc<SharedFrame>)>,
    shared_bytes: usize,
    /// The announcement's place in `own`, and the bytes before it.
    announcement: Option<(usize, usize)>,
}

impl Frames {
    fn len(&self) -> usize {
        self.own.len() + self.shared_bytes
    }

    /// Does nothing if there is one already.
    fn begin_announcement(&mut self) {
        if self.announcement.is_none() {
            self.announcement = Some((self.own.len(), self.len()));
            frame::begin_announcement(&mut self.own);
        }
    }

    /// Leaves it empty.
    async fn write_to(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if let Some((place, bytes_before)) = self.announcement.take() {
            let bytes = self.len() - bytes_before;
            frame::complete_announcement(&mut self.own[place..], bytes);
        }
        if self.shared.is_empty() && self.len() <= BYTES_IN_A_ROW_MAX {
            socket.write_all(&self.own).await?;
        } else {
            let (mut slices, mut from) = (Vec::new(), 0);
            for (place, frame) in &self.shared {
                slices.extend([
                    &self.own[std::mem::replace(&mut from, *place)..*place],
                    &frame.encoded[..],
                ]);
            }
            slices.push(&self.own[from..]);
            let slices = slices.into_iter().filter(|slice| !slice.is_empty()).map(IoSlice::new);
            let mut unwritten = &mut Vec::from_iter(slices)[..];
            let mut in_a_row = 0;
            while !unwritten.is_empty() {
                if in_a_row >= BYTES_IN_A_ROW_MAX {
                    in_a_row = 0;
                    yield_now().await;
                }
                let written = socket.write_vectored(unwritten).await?;
                if written == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut unwritten, written);
                in_a_row += written;
            }
        }
        self.own.clear();
        self.own.shrink_to(KEPT_BYTES_MAX);
        self.shared.clear();
        self.shared_bytes = 0;
        socket.flush().await
    }
}
