//! To the sequencer: giving payloads their place in the order, and learning the watermark.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{log::PayloadId, proxy::Abort};
use crate::{
    Address, BatchId, GenerationId, Process, Version,
    routing::{Routing, RoutingId},
};

/// Asks for a payload to be put in a batch, once three of its team's logs hold it. It is answered
/// when the watermark has reached that batch, and is sent again only after [`Dropped::Rerouted`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub generation: GenerationId,
    pub payload: PayloadId,
    /// The proxy has had the answers for all its payloads with lower sequence numbers.
    pub settled_below: u64,
    pub team: usize,
    pub transactions: u16,
    pub bytes: usize,
    /// Others wait in line for one of the payload's transactions.
    pub is_urgent: bool,
    /// The payload is part of a chunked commit. It comes first in its batch, which takes no second
    /// such payload.
    pub is_chunked: bool,
    /// The last version at which the payload may commit.
    pub deadline: Option<Version>,
    pub routing: RoutingId,
    /// For each of that routing's seats, a [share](crate::share), which only its resolver opens.
    pub shares: Vec<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ordered {
    pub batch_id: BatchId,
    /// The index, in its versionstamp, of the payload's first transaction.
    pub first_index: u16,
    /// The transactions that did not commit, by that index and in its order.
    pub aborts: Vec<(u16, Abort)>,
}

/// Why the order has put its payload in no batch, and never will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dropped {
    /// The payload has not reached three logs in time. The address is of a log that lacks it.
    Unstaged(Address),
    PastDeadline,
    /// The order's routing is not the sequencer's, which is this one.
    Rerouted(Routing),
}

/// Asks for room in the memory of the logs and the sequencer, for a payload that is yet to be sent.
/// The first reply grants it, and the end of the stream gives it back. Each further reply *recalls* it: the
/// proxy should give it back if it is slow. Loans are recalled while a request for no bytes is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BorrowRoom {
    pub generation: GenerationId,
    /// Its loans end when it is dismissed.
    pub proxy: Process,
    pub bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWatermark {
    pub generation: GenerationId,
}

/// The watermark, now and as it advances.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowWatermark {
    pub generation: GenerationId,
}

/// Gives the next batch at least this version. The jump survives a recovery only once that batch
/// has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvanceVersion {
    pub generation: GenerationId,
    pub to: Version,
}

impl AdvanceVersion {
    /// The C API's versions are signed, and this leaves room for a hundred thousand years.
    pub const MAX: Version = Version(1 << 62);
}
