//! To resolvers: checks and probes from proxies, and from clients the wait for a turn at a hot range.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{log::PayloadId, proxy::Abort};
use crate::{
    BootId, ConflictRanges, GenerationId, Key, KeyRange, PrefixedRanges, Value, Version,
    early_reads::Probes,
};

/// One check of some of a payload's transactions. Those whose verdicts grow stale are checked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckId {
    pub payload: PayloadId,
    pub attempt: u8,
}

/// One transaction in one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Candidate {
    pub check: CheckId,
    /// In its payload.
    pub place: u16,
}

/// From a proxy, before the transactions are ordered. The resolver answers at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckShare {
    pub generation: GenerationId,
    /// Another boot of the node has not seen the writes that went to this seat.
    pub boot: BootId,
    pub check: CheckId,
    /// The place of this share among the routing's seats.
    pub seat: u16,
    /// How many transactions the check has, in all its shares.
    pub transactions: u16,
    /// The check has no other share, so its transactions will be in one order.
    pub is_whole: bool,
    /// The routing's. Read versions below it are too old.
    pub floor: Version,
    /// For how many versions the verdicts must hold.
    pub lifetime: u64,
    /// A [share](crate::share).
    pub share: Bytes,
}

/// A share's transactions have passed, unless they are among the `aborts`. They may commit in the check's
/// lifetime after `checked`, if they lose none of their races.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Verdicts {
    /// The version of the resolver's last cut.
    pub checked: Version,
    /// By place, in its order.
    pub aborts: Vec<(u16, Abort)>,
    pub races: Vec<Race>,
}

/// One transaction has read what another writes, and the resolver knows the outcome of neither. The reader must not
/// commit after the writer. Only the one that was checked second is told, and takes this to the sequencer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Race {
    /// Of the transaction that is told.
    pub place: u16,
    pub side: Side,
    pub rival: Candidate,
    pub read: ReadId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// The resolver may be behind, so the reader may have seen the write after all.
    Reader {
        read_version: Version,
    },
    Writer,
}

/// Names one of a transaction's reads to its proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadId {
    pub seat: u16,
    /// Among its added keys and then its reads, in that seat's share.
    pub nth: u32,
}

/// From the sequencer. Answered once the resolver has had so many cuts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitCut {
    pub generation: GenerationId,
    pub count: u64,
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
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// `None` only for a fence, which reads nothing and so always passes.
    pub read_version: Option<Version>,
    /// The transaction says that it has a turn, and so may go ahead where its client has reserved a
    /// range; see [`AwaitTurn::is_exclusive`].
    pub holds_turn: bool,
    /// Which client says so, as the proxy knows it.
    pub sender: Option<u64>,
    /// If it holds a turn: what it leaves in some keys that it has read.
    pub values: Values,
    pub reads: ConflictRanges,
    pub writes: PrefixedRanges,
    /// So many bytes at the end of `writes` are spans between two versionstamps, which [`Self::stamp`] fills in.
    pub stamped_bytes: usize,
    /// What it may change outside `writes` and `added`. That refutes early reads, and only bounded adds conflict with it.
    pub unlisted: ConflictRanges,
    /// The keys of its [bounded adds](crate::bounded). They count as read and written, except against another's.
    pub added: ConflictRanges,
    /// It may have further bounded adds, whose keys are among its reads. So those conflict with unlisted writes too.
    pub reads_meet_unlisted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Pass,
    Conflict(KeyRange),
    /// The read version is below the history held. Given even if there are no reads.
    TooOld,
}

/// From a client whose transaction lost a conflict over a range that it also writes. The reply
/// comes when it is this transaction's turn. The turn lasts until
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
    /// A turn that comes later is of no use, and is not given.
    pub patience: Duration,
}

impl AwaitTurn {
    pub const RANGES_MAX: usize = 64;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    /// A committed version to read at.
    pub version: Version,
    /// What some of the keys that were asked for hold at that version.
    pub values: Values,
}

/// `None` for a key that has no value.
pub type Values = Vec<(Key, Option<Value>)>;
