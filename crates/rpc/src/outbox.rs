use std::{
    io,
    task::{Poll, Waker},
};

use futures::future::poll_fn;
use ledgerline_protocol::{ProtocolVersion, codec};
use ledgerline_runtime::Runtime;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{
    frame::{self, Header, Kind},
    lease::Lease,
};

/// A buffer that one burst made larger than this is given back.
const KEPT_BYTES_MAX: usize = 1 << 20;

/// The frames that wait to be written to one connection.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    queued: Vec<u8>,
    /// In which bodies are encoded.
    version: ProtocolVersion,
    /// Taken from the queue, and not all written yet.
    writing_bytes: usize,
    closed: bool,
    writer: Option<Waker>,
    waiting_for_room: Option<Waker>,
}

impl Outbox {
    /// Returns the size of the body.
    pub fn push(&self, header: Header, body: &impl Serialize) -> usize {
        let mut state = self.0.lock();
        if state.closed {
            return 0;
        }
        let bytes =
            codec::in_version(state.version, || frame::encode(header, body, &mut state.queued));
        let writer = state.writer.take();
        drop(state);
        writer.inspect(|writer| writer.wake_by_ref());
        bytes
    }

    /// Sets the version that the other end expects without being told.
    pub fn begin_in(&self, version: ProtocolVersion) {
        self.0.lock().version = version;
    }

    /// Encodes all later bodies in `version`, and tells the other end so.
    pub fn switch_to(&self, version: ProtocolVersion) {
        let mut state = self.0.lock();
        if state.closed {
            return;
        }
        state.version = version;
        frame::encode(Header::new(Kind::Version, 0), &version, &mut state.queued);
        let writer = state.writer.take();
        drop(state);
        writer.inspect(|writer| writer.wake_by_ref());
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.lock().queued.len()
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

    pub fn close(&self) {
        *self.0.lock() = State { closed: true, ..State::default() };
    }

    /// Writes frames as they come, until the socket fails.
    pub async fn drain_into(
        &self,
        runtime: &Runtime,
        mut socket: impl AsyncWrite + Unpin,
    ) -> io::Error {
        let (mut writing, mut lease) = (Vec::new(), Lease::default());
        loop {
            if lease.during(self.swap(&mut writing)).await.is_none() {
                writing = Vec::new();
                self.0.lock().queued.shrink_to_fit();
                continue;
            }
            lease.cover(runtime, writing.capacity());
            let written = async {
                socket.write_all(&writing).await?;
                socket.flush().await
            };
            if let Err(error) = written.await {
                return error;
            }
            writing.clear();
            writing.shrink_to(KEPT_BYTES_MAX);
        }
    }

    async fn swap(&self, empty: &mut Vec<u8>) {
        poll_fn(|cx| {
            let mut state = self.0.lock();
            state.writing_bytes = state.queued.len();
            if state.queued.is_empty() {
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
