//! What a caller holds while it waits.

use std::{
    marker::PhantomData,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::future::poll_fn;
use ledgerline_protocol::codec;
use serde::de::DeserializeOwned;

use crate::{
    RpcError,
    callee::{STREAM_WINDOW_BYTES, stream_cost},
    caller::Connection,
    frame::{Header, Kind},
};

/// An open call's slot in its connection.
struct Receiver<T> {
    connection: Arc<Connection>,
    id: u64,
    reply: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    fn new(connection: Arc<Connection>, id: u64) -> Self {
        Self { connection, id, reply: PhantomData }
    }

    fn poll_body(&self, cx: &mut Context<'_>) -> Poll<Result<Bytes, RpcError>> {
        let calls = &mut *self.connection.calls.lock();
        let slot = calls.slots.get_mut(self.id).expect("a slot lives as long as its receiver");
        if let Some(body) = slot.pop() {
            return Poll::Ready(Ok(body));
        }
        if let Some(error) = slot.end.as_ref().or(calls.failure.as_ref()) {
            return Poll::Ready(Err(error.clone()));
        }
        slot.waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Poll::Pending
    }

    fn decode(&self, body: &[u8]) -> Result<T, RpcError> {
        let version = self.connection.reply_version.load(Relaxed);
        codec::in_version(version, || codec::decode(body)).map_err(|_| RpcError::Lost)
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let slot = self.connection.calls.lock().slots.remove(self.id);
        drop(slot);
    }
}

/// The reply to a call that has been sent. Dropping it does not take the call back.
pub struct PendingReply<T>(Receiver<T>);

impl<T: DeserializeOwned> PendingReply<T> {
    pub(crate) fn new(connection: Arc<Connection>, id: u64) -> Self {
        Self(Receiver::new(connection, id))
    }

    /// The reason, if the peer has refused this very call. Unlike a refusal of the connection, that
    /// proves that it did not act on it.
    pub fn own_refusal(&self) -> Option<String> {
        match &self.0.connection.calls.lock().slots.get_mut(self.0.id)?.end {
            Some(RpcError::Refused(reason)) => Some(reason.clone()),
            _ => None,
        }
    }
}

impl<T: DeserializeOwned> Future for PendingReply<T> {
    type Output = Result<T, RpcError>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(self.0.decode(&ready!(self.0.poll_body(cx))?))
    }
}

/// The replies of a stream, in order and without gaps. Its end shows as [`RpcError::Lost`].
pub struct Replies<T> {
    receiver: Receiver<T>,
    /// Consumed, but not yet credited to the sender.
    consumed_bytes: usize,
}

impl<T: DeserializeOwned> Replies<T> {
    pub(crate) fn new(connection: Arc<Connection>, id: u64) -> Self {
        Self { receiver: Receiver::new(connection, id), consumed_bytes: 0 }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Result<T, RpcError> {
        poll_fn(|cx| self.poll_next(cx)).await
    }

    pub fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<T, RpcError>> {
        let body = ready!(self.receiver.poll_body(cx))?;
        self.consumed_bytes += stream_cost(body.len());
        if self.consumed_bytes >= STREAM_WINDOW_BYTES / 4 {
            let credit = std::mem::take(&mut self.consumed_bytes);
            let header = Header::new(Kind::Credit, self.receiver.id);
            self.receiver.connection.outbox.push(header, &credit);
        }
        Poll::Ready(self.receiver.decode(&body))
    }
}

impl<T> Drop for Replies<T> {
    fn drop(&mut self) {
        self.receiver.connection.outbox.push(Header::new(Kind::Cancel, self.receiver.id), &());
    }
}
