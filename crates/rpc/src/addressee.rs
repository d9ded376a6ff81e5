//! An answer counts only for the node that gave it.
//!
//! Quorums count addresses, and a node has exactly one. But a dial may reach any node: a name's record
//! can be stale while another node has its IP address, and a forwarder can have the wrong target. So
//! before its first request, a caller names the *addressee*, which is the address that it has dialled.
//! A node that has another reads nothing more, and says which it has. That is a *misdial*. Its requests
//! fail as if nobody had been there, and the next one dials afresh.
//!
//! Only a [`Seed`] names no addressee, and it takes only requests that are [`ForAnyNode`]. If it has
//! reached a node with another address, nobody can tell an alias from a stale record. So that connection
//! serves, but takes new requests only for a few seconds.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{
    Address,
    messages::{Call, ForAnyNode, Stream},
    status::Misdial,
};
use ledgerline_runtime::Instant;
use parking_lot::Mutex;

use crate::{
    Arrival, Peer, PendingReply, Replies,
    frame::{Header, Kind},
};

/// The frame that names the addressee. No request has its tag.
pub(crate) const ADDRESSEE: Header = Header { kind: Kind::Notice, tag: 0, id: 0 };
/// Names the address that a [`Seed`] has dialled. Another node says so under this id, and goes on.
pub(crate) const SEED: Header = Header { id: 1, ..ADDRESSEE };
/// Unlike a closed port, a misdial costs both ends a handshake. So the next dial waits this long.
const REDIAL_DELAY: Duration = Duration::from_millis(20);
/// Longer than any role waits before it tries a peer again.
const REMEMBERED: Duration = Duration::from_secs(3);

/// Whichever node an address leads to. It shares the connection of the [`Peer`] at that address.
#[derive(Clone)]
pub struct Seed(pub(crate) Peer);

impl Seed {
    pub fn address(&self) -> &Address {
        self.0.address()
    }

    /// As [`Peer::call`].
    pub fn call<R: Call + ForAnyNode>(&self, request: &R) -> PendingReply<R::Reply> {
        let (connection, id) = self.0.send_to_any_node(Kind::Call, request);
        PendingReply::new(connection, id)
    }

    /// As [`Peer::stream`].
    pub fn stream<R: Stream + ForAnyNode>(&self, request: &R) -> Replies<R::Reply> {
        let (connection, id) = self.0.send_to_any_node(Kind::OpenStream, request);
        Replies::new(connection, id)
    }

    /// As [`Peer::watch_arrival`].
    pub fn watch_arrival(&self) -> Arrival {
        self.0.watch_arrival()
    }
}

/// Who may answer a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Answerer {
    Addressee,
    AnyNode,
}

/// A process's recent misdials: the last for each address, with its time.
#[derive(Default)]
pub(crate) struct Misdials(Mutex<BTreeMap<Address, (Misdial, Instant)>>);

impl Misdials {
    pub fn add(&self, misdial: Misdial, now: Instant) {
        let all = &mut *self.0.lock();
        all.retain(|_, (_, at)| now - *at < REMEMBERED);
        if all.insert(misdial.dialled.clone(), (misdial.clone(), now)).is_none() {
            tracing::warn!("{misdial}: {}", Misdial::REMEDY);
        }
    }

    pub fn recent(&self, now: impl Fn() -> Instant) -> Vec<Misdial> {
        let all = self.0.lock();
        all.values().filter(|(_, at)| now() - *at < REMEMBERED).map(|it| it.0.clone()).collect()
    }

    /// How long a dial of `address` must wait, if at all.
    pub fn delay(&self, address: &Address, now: impl FnOnce() -> Instant) -> Option<Duration> {
        let (_, at) = *self.0.lock().get(address)?;
        REDIAL_DELAY.checked_sub(now() - at)
    }
}
