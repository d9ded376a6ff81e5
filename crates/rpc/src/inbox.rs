//! How a connection that may be on a socket thread gets its frames to the node's thread.
//!
//! On the node's thread, the reader hands each frame straight to the [lent](lend) handler. On a socket
//! thread it only checks and [prepares](Prepared) frames, and leaves them in its [`Inbox`]. So every
//! answer comes from the node's thread, even that to a ping, and a node that is stuck falls silent.
//!
//! Invariant: frames are handled in order. A reader that has come back goes on using the inbox until
//! all that it put there has been handled.

use std::{any::Any, cell::RefCell};

use bytes::Bytes;
use ledgerline_protocol::{FoundingId, ProtocolVersion, Trust, messages::Call};
use ledgerline_runtime::{Signal, is_socket_thread};

use crate::{Incoming, frame::Header};

/// With this much unhandled, the reader waits. So a client's time slice holds a socket thread back too.
const UNHANDLED_BYTES_MAX: usize = 256 << 10;

/// A request after all the work on it that needs no role's state. A socket thread does that work, if
/// one has read the request.
pub trait Prepared: Send + 'static {
    type Request: Call;

    fn prepare(request: Self::Request, trust: Trust) -> Self;
}

/// A frame, with what its connection had announced before it.
pub(crate) struct Received {
    pub header: Header,
    pub founding: Option<FoundingId>,
    pub version: ProtocolVersion,
    pub body_bytes: usize,
    pub body: Body,
}

pub(crate) enum Body {
    Encoded(Bytes),
    /// With its size as it came.
    Prepared(Box<dyn Any + Send>, usize),
}

impl Received {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.body_bytes
    }
}

#[derive(Default)]
pub(crate) struct Inbox(Signal<State>);

#[derive(Default)]
struct State {
    frames: Vec<Received>,
    /// Includes the frames that have been taken, until they are released.
    unhandled_bytes: usize,
}

impl Inbox {
    /// Whether the reader must leave its next frame here, and not handle it itself.
    pub fn is_needed(&self) -> bool {
        is_socket_thread() || self.unhandled_bytes() > 0
    }

    pub fn unhandled_bytes(&self) -> usize {
        self.0.read(|state| state.unhandled_bytes)
    }

    /// Adds `frame`, and then waits until there is room for another.
    pub async fn push(&self, frame: Received) {
        let has_room = |state: &State| state.unhandled_bytes < UNHANDLED_BYTES_MAX;
        let had_room = self.0.update(|state| {
            state.unhandled_bytes += frame.memory_bytes();
            state.frames.push(frame);
            has_room(state)
        });
        if !had_room {
            self.0.wait_until(has_room).await;
        }
    }

    /// Waits for frames, and takes them all.
    pub async fn take(&self) -> Vec<Received> {
        self.0.wait_until(|state| !state.frames.is_empty()).await;
        self.0.update(|state| std::mem::take(&mut state.frames))
    }

    pub fn release(&self, handled_bytes: usize) {
        self.0.update(|state| state.unhandled_bytes -= handled_bytes);
    }

    pub fn discard(&self) {
        drop(self.0.update(|state| std::mem::take(&mut state.frames)));
    }

    pub async fn emptied(&self) {
        self.0.wait_until(|state| state.unhandled_bytes == 0).await;
    }
}

pub(crate) type Handler = Box<dyn FnMut(Incoming)>;

thread_local! {
    /// A handler cannot leave its thread, so a reader that can must not own it.
    static HANDLER: RefCell<Option<Handler>> = const { RefCell::new(None) };
}

/// Lets `poll` reach `handler` through [`handle`].
pub(crate) fn lend<T>(handler: &mut Option<Handler>, poll: impl FnOnce() -> T) -> T {
    HANDLER.set(handler.take());
    let output = poll();
    *handler = HANDLER.take();
    output
}

pub(crate) fn handle(incoming: Incoming) {
    let mut handler = HANDLER.take().expect("the node's thread lends it for each poll");
    handler(incoming);
    HANDLER.set(Some(handler));
}
