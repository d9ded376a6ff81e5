//! Calls, streams and notices between processes.
//!
//! A process keeps one connection to each peer that it calls. Whatever its tasks send in one turn
//! of the event loop leaves in one write, which is where most of our batching comes from.
//!
//! A request is delivered at most once, and never resent. Requests to one peer arrive in order
//! while the connection lasts. Nothing here retries, and apart from dropping a connection that
//! has been silent for seconds, nothing here times out.
//!
//! Only the node whose address was dialled can answer a request, unless that is sent to a [`Seed`].
//!
//! Memory is bounded on both sides: a caller refuses to queue more than a fixed amount, a callee
//! stops reading from a caller that does not read its replies, [`Intake`] bounds what callers have
//! half sent or left open, and a stream sends only what its receiver has room for.

mod access;
mod addressee;
mod callee;
mod caller;
mod cluster_identity;
mod frame;
mod handshakes;
mod inbox;
mod intake;
mod lease;
mod outbox;
mod pacing;
mod quota;
mod replies;
mod reports;
mod slots;
mod time_slice;

pub use access::{Access, Meter};
pub use addressee::Seed;
pub use callee::{Feed, Incoming, Responder, StreamClosed, Turn, serve, serve_movable};
pub use caller::{Arrival, Peer, Rpc};
pub use cluster_identity::ClusterIdentity;
pub use frame::count_frames;
pub use inbox::Prepared;
pub use intake::Intake;
pub use pacing::Stall;
pub use quota::{CallerId, Quota};
pub use replies::{PendingReply, Replies};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// The peer never saw the request.
    #[error("cannot be reached: {0}")]
    NotSent(String),
    /// The peer may have acted on the request, but no reply will come: the connection broke, or
    /// the role that would answer is gone.
    #[error("did not answer")]
    Lost,
    /// The peer will not act on such a request. If it refuses the whole connection, every open call
    /// gets this, even one that it has acted on: see [`PendingReply::own_refusal`].
    #[error("refused: {0}")]
    Refused(String),
    /// The request is beyond the rights of the caller's tenant, and the peer has not acted on it.
    #[error("{0}")]
    Denied(String),
}
