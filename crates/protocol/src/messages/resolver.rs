//! To resolvers: batches from the sequencer, probes from proxies, and from clients the wait for a turn at a hot range.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, BatchNumber, ConflictRanges, GenerationId, KeyRange, PrefixedRanges, Version,
    early_reads::Probes, routing::Duty,
};

/// Every resolver of the routing gets every batch, in any order, and checks them in number order. It
/// answers with the transactions that must abort, by the index in their versionstamps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckBatch {
    pub generation: GenerationId,
    pub batch_id: BatchId,
    /// The last batch that this resolver was sent, or else the generation's opening.
    pub previous: BatchNumber,
    /// The resolver's duty from this batch on, if the routing has changed since that one.
    pub duty: Option<Duty>,
    /// For each payload, the index of its first transaction, and this resolver's
    /// [share](crate::share). A resolver that is in several maps has as many.
    pub shares: Vec<(u16, Bytes)>,
}

/// From a proxy, for a round of read versions. The resolver answers at once, for the keys of `range`, with a
/// proof for each of the first so many that it has time for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prove {
    pub generation: GenerationId,
    /// The resolver's partition, as the proxy knows it.
    pub range: KeyRange,
    pub probes: Vec<Probes>,
}

/// Those of a transaction's ranges that touch one resolver's keys.
#[derive(Clone, Debug)]
pub struct Footprint {
    /// `None` only for a fence, which reads nothing and so always passes.
    pub read_version: Option<Version>,
    /// The transaction says that it has a turn, and so may go ahead where its client has reserved a
    /// range; see [`AwaitTurn::is_exclusive`].
    pub holds_turn: bool,
    /// Which client says so, as the proxy knows it. Older proxies do not tell.
    pub sender: Option<u64>,
    pub reads: ConflictRanges,
    pub writes: PrefixedRanges,
    /// What it may change outside `writes`. That makes no conflict, but refutes early reads.
    pub unlisted: ConflictRanges,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Pass,
    Conflict(KeyRange),
    /// The read version is below the history held. Given even if there are no reads.
    TooOld,
}

/// From a client whose transaction lost a conflict over a range that it also writes. The reply,
/// a committed version to read at, comes when it is this transaction's turn. The turn lasts until
/// one of the ranges is written, or the client ends the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitTurn {
    /// The generation in which the client believes the node to be a resolver.
    pub ordinal: u64,
    /// The range over which the transaction lost, and others that it both read and wrote. For an
    /// exclusive turn, a client may divide them among their resolvers.
    pub ranges: Vec<KeyRange>,
    /// The read version with which the transaction first lost. The lowest goes first.
    pub seniority: Version,
    /// The transaction has lost a conflict even with a turn. So during this turn, transactions that
    /// have none and would read and write any of the ranges conflict, and must join the line.
    /// For a part of the time, those that would write them without reading are refused too.
    pub is_exclusive: bool,
    /// The read version of the transaction's last failed attempt. Its age tells how long an attempt
    /// takes.
    pub lost_with: Version,
}

impl AwaitTurn {
    pub const RANGES_MAX: usize = 64;
}
