//! To the sequencer: giving transactions their place in the order, and learning that order and the watermark.

use serde::{Deserialize, Serialize};

use super::resolver::{CheckId, Race, ReadId};
use crate::{
    BatchId, GenerationId, Process, Version, Versionstamp,
    bounded::{BoundedAdd, KeyDigest},
    routing::{Duty, Routing, RoutingId},
};

/// Asks for some of a payload's transactions to be put in a batch: usually all, or else those that have all their
/// verdicts so far. It is answered when the watermark has reached that batch, or at once if there is an order team,
/// from which the proxy learns that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub generation: GenerationId,
    pub part: Part,
    pub team: usize,
    /// A bit for each member of the team that has the payload. Without an order team, one may only be expected to.
    pub holders: u8,
    pub bytes: usize,
    /// Others wait in line for one of the transactions.
    pub is_urgent: bool,
    /// The payload is part of a chunked commit. It comes first in its batch, which takes no second
    /// such payload.
    pub is_chunked: bool,
    /// The last version at which the payload may commit.
    pub deadline: Option<Version>,
    pub conditions: Conditions,
}

/// Some of the transactions of one check.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub check: CheckId,
    /// How many the payload has.
    pub transactions: u16,
    /// How many are in this part, whether or not they commit.
    pub settled: u16,
    /// The places of all that do not commit with this part, in order.
    pub left_out: Vec<u16>,
}

impl Part {
    pub fn commits(&self, place: u16) -> bool {
        self.left_out.binary_search(&place).is_err()
    }

    pub fn commits_any(&self) -> bool {
        self.left_out.len() < self.transactions.into()
    }

    pub fn leave_all_out(&mut self) {
        self.left_out = Vec::from_iter(0..self.transactions);
    }
}

/// What the resolvers' consent to a part depends on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Conditions {
    /// By which the transactions went to the resolvers.
    pub routing: RoutingId,
    /// The verdicts hold for `lifetime` versions after this one.
    pub checked: Version,
    pub lifetime: u64,
    pub races: Vec<Race>,
    /// By place: the read versions that may lie in the future, or grow too old in that lifetime.
    pub read_versions: Vec<(u16, Version)>,
    /// By place.
    pub bounds: Vec<Bounds>,
}

/// One transaction's bounded adds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    pub place: u16,
    pub read_version: Version,
    pub adds: Vec<BoundedAdd<KeyDigest>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ordered {
    pub batch_id: BatchId,
    /// The index, in its versionstamp, of the payload's first transaction.
    pub first_index: u16,
    /// The transactions that the sequencer has aborted, by place and in its order.
    pub losses: Vec<(u16, Loss)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Loss {
    Race(ReadId),
    TooOld,
    FutureVersion,
    /// A bounded add does not fit here, and would not have at some earlier version after the read version.
    BoundPassed,
    /// A bounded add does not fit here, but no such version is known.
    BoundInDoubt,
}

/// Why the order has put its part in no batch, and never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dropped {
    PastDeadline,
    /// The verdicts have expired, or the check went by another routing than this, the present one.
    Stale(Routing),
}

/// The routing, now and whenever it changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowRouting {
    pub generation: GenerationId,
}

/// From a resolver: the generation's cuts after the first `count`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowCuts {
    pub generation: GenerationId,
    pub resolver: Process,
    pub count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cuts {
    /// Of all cuts up to the last of these.
    pub count: u64,
    /// The sequencer has forgotten some that the resolver lacks, up to this version.
    pub missed_through: Option<Version>,
    /// The resolver's present duty, in the first reply and if the routing has changed.
    pub duty: Option<Duty>,
    pub cuts: Vec<Cut>,
}

/// What one round of the sequencer has decided. It need not be committed yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    /// The last version that has been given out.
    pub version: Version,
    /// In their order, each with the versionstamp of its payload's first transaction.
    pub parts: Vec<(Versionstamp, Part)>,
}

/// Asks for room in the memory of the logs and the resolvers, for a payload that is yet to be sent.
/// The first reply grants it, and the end of the stream gives it back. Each further reply *recalls* it: the
/// proxy should give it back if it is slow. Loans are recalled while a request for no bytes is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BorrowRoom {
    pub generation: GenerationId,
    /// Its loans end when it is dismissed.
    pub proxy: Process,
    pub bytes: usize,
}

/// A batch that is [filed](super::log::Marks), and no earlier than any commit of the generation that has been acknowledged.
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
