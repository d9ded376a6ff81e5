//! To logs: filling them, sealing them, and reading committed batches back.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Address, BatchId, BatchNumber, BootId, CommitId, GenerationId, LogSet, Mutations, RangeList,
    Version, Versionstamp,
};

/// The transactions that passed the resolvers together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub batch_id: BatchId,
    /// The id of each transaction, with the index in its versionstamp.
    pub commits: Vec<(CommitId, u16)>,
    /// The transactions' mutations, with versionstamps filled in.
    pub mutations: Mutations,
    pub chunked_commit: Option<ChunkedCommit>,
}

impl Batch {
    /// The size of the mutations, a chunk's included.
    pub fn bytes(&self) -> usize {
        self.mutations.packed().len() + self.chunked_commit.as_ref().map_or(0, ChunkedCommit::bytes)
    }
}

/// A batch's part in a large transaction, whose mutations go ahead of its commit. The transaction
/// is named by the `first` batch to have a chunk of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkedCommit {
    /// The transaction's next mutations, which have no effect yet, and may never have.
    Chunk { first: BatchId, mutations: Mutations },
    /// The transaction commits: its chunks apply now, in order, and before the batch's own
    /// mutations.
    Delivery { first: BatchId },
}

impl ChunkedCommit {
    pub fn commit_chunk(&self) -> Option<&Mutations> {
        match self {
            Self::Chunk { mutations, .. } => Some(mutations),
            Self::Delivery { .. } => None,
        }
    }

    pub fn bytes(&self) -> usize {
        self.commit_chunk().map_or(0, |mutations| mutations.packed().len())
    }
}

/// Which batches of a generation one log holds: `first`, and every `stride`th after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub generation: GenerationId,
    pub first: BatchNumber,
    pub stride: std::num::NonZeroU64,
}

impl Stripe {
    /// No batch has this number. It is the `first` of the order team's stripe, which has none.
    const NO_BATCH: BatchNumber = BatchNumber(0);

    /// One for each team.
    pub fn all_of(logs: &LogSet) -> impl Iterator<Item = Self> {
        let teams = logs.batch_teams().len() as u64;
        let stride = teams.try_into().expect("at least one team");
        let firsts = (0..teams).map(|offset| logs.first.plus(offset));
        let firsts = firsts.chain(logs.order_team().map(|_| Self::NO_BATCH));
        firsts.map(move |first| Self { generation: logs.generation, first, stride })
    }

    pub fn has(&self, number: BatchNumber) -> bool {
        !self.is_of_order_team() && self.number_from(number) == number
    }

    pub fn is_of_order_team(&self) -> bool {
        self.first == Self::NO_BATCH
    }

    /// The index of the team that holds it. Whoever asks about a restarted log names the team that
    /// it means, because another team's disk may have come back at the same address.
    pub fn team(&self) -> usize {
        (if self.is_of_order_team() { self.stride.get() } else { self.first.0 % self.stride })
            as usize
    }

    /// The stripe's first number at or above `number`.
    pub fn number_from(&self, number: BatchNumber) -> BatchNumber {
        let stride = self.stride.get();
        self.first.plus(number.since(self.first).div_ceil(stride).saturating_mul(stride))
    }
}

/// Makes one boot of a node a log of a generation that is not chosen yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub boot: BootId,
    pub stripe: Stripe,
    /// The generation has an order team, so the log syncs what it is sent before it says that it holds that.
    pub spools: bool,
}

/// How far a generation has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Every batch up to here is committed.
    pub watermark: BatchId,
    /// Every batch up to here is also *filed*: three logs of its team have it on disk, and need no order team to
    /// read it. Without an order team, that is what commits it.
    pub filed: BatchId,
}

impl Marks {
    pub fn at(filed: BatchId) -> Self {
        Self { watermark: filed, filed }
    }
}

/// Names a payload within its generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadId {
    /// The proxy's place among the generation's.
    pub proxy: usize,
    pub sequence: u64,
}

/// The mutations of some transactions from one proxy, before they are ordered or checked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payload {
    /// Each transaction's id and mutations. Only a fence has no id.
    pub transactions: Vec<(Option<CommitId>, Mutations)>,
    pub chunked_commit: Option<StagedChunk>,
}

impl Payload {
    /// The size of the mutations, a chunk's included.
    pub fn bytes(&self) -> usize {
        let commit_chunk = match &self.chunked_commit {
            Some(StagedChunk::Chunk { mutations, .. }) => Some(mutations),
            _ => None,
        };
        let all = self.transactions.iter().map(|(_, mutations)| mutations).chain(commit_chunk);
        all.map(|mutations| mutations.packed().len()).sum()
    }
}

/// What becomes a batch's [`ChunkedCommit`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagedChunk {
    /// The first chunk has no `first`: that is the batch which it is about to join.
    Chunk { first: Option<BatchId>, mutations: Mutations },
    /// Commits the chunks of the payload's first transaction, unless that is aborted.
    Delivery { first: BatchId },
}

/// Has a log keep a payload until decisions have settled all its transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    pub label: Label,
    pub payload: Payload,
}

/// What a log is told with a payload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label {
    pub generation: GenerationId,
    pub id: PayloadId,
    /// None of this proxy's payloads with lower sequence numbers is in a batch above `watermark`, or will be.
    pub settled_below: u64,
    pub watermark: BatchId,
    /// No batch of a later version has the payload.
    pub deadline: Option<Version>,
}

/// Follows a [`Stage`] on its connection, and asks whether the log has that. With an order team, the log answers
/// once it has synced it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmStaged {
    pub generation: GenerationId,
    pub id: PayloadId,
}

/// In place of a large [`Stage`]: the next bytes of its encoded [`Payload`]. The last is answered like [`ConfirmStaged`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagePiece {
    pub label: Label,
    pub offset: usize,
    pub is_last: bool,
    pub bytes: Bytes,
}

/// The payload is in no batch above `last`, and no more of it will come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    pub generation: GenerationId,
    pub id: PayloadId,
    pub last: BatchNumber,
}

/// Has a log make a batch from staged payloads. Answered once the batch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub generation: GenerationId,
    /// The filed mark is stored with the batch, so that a restarted log knows where its tail begins.
    pub marks: Marks,
    pub decision: Decision,
}

/// Has an order log keep a *cut*: one round's decisions, by number. Answered once that is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepCut {
    pub generation: GenerationId,
    pub marks: Marks,
    pub decisions: Vec<Decision>,
}

/// The batch up to which an order log has synced every cut that it does not know to be committed, now and as it
/// advances. What three logs say so of is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowSynced {
    pub generation: GenerationId,
}

/// The end of the last cut that an order log has synced or knows to be committed, unless it is sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLastCut {
    pub generation: GenerationId,
}

/// All that the sequencer adds to payloads to make them a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    pub batch_id: BatchId,
    /// The batch's payloads, each with how many of its transactions this batch settles. All their transactions take
    /// the indexes from zero up, in this order.
    pub payloads: Vec<(PayloadId, u16)>,
    /// The indexes of the transactions that must be left out, in order: they are aborted, or for another batch.
    pub aborted: Vec<u16>,
}

/// The marks have moved. An order log passes that on, also with each cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advance {
    pub generation: GenerationId,
    pub marks: Marks,
    /// The team's part of that cut. It comes ahead of its [`Append`], so that subscribers need not wait for that.
    pub decision: Option<Decision>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmUnsealed {
    pub generation: GenerationId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LogError {
    #[error("is sealed")]
    Sealed,
    #[error("cannot write its disk: {0}")]
    Disk(String),
    #[error("could not fetch a batch of the tail")]
    Unfetched,
    /// The log lacks a payload, or its disk is far behind. It may well take the next batch.
    #[error("has skipped a batch")]
    Skipped,
}

/// Ends a log's part in a generation: it takes no more batches and confirms no read version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub generation: GenerationId,
    pub team: usize,
    /// From the order team's replies. The log makes a batch of each one whose payloads it has.
    pub decisions: Vec<Decision>,
}

/// What a sealed log knows of its generation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealReply {
    pub memory: Memory,
    /// The highest [filed mark](Marks) that the log has heard of.
    pub watermark: BatchId,
    /// The batches that the log holds above `watermark`.
    pub tail: Vec<BatchId>,
    /// Likewise the decisions that an order log holds.
    pub decisions: Vec<Decision>,
    /// Part of what an earlier boot wrote could not be read, so the log may have more than it lists.
    pub has_bad_blocks: bool,
}

impl SealReply {
    pub const BLANK: Self = Self {
        memory: Memory::Blank,
        watermark: BatchId::ORIGIN,
        tail: Vec::new(),
        decisions: Vec::new(),
        has_bad_blocks: false,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// The log has run without a break since it was opened, so it has all that it acknowledged.
    Unbroken,
    /// The log has restarted and read its reply from a disk, which may be old.
    FromDisk,
    /// The log knows nothing of the generation.
    Blank,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBatch {
    pub generation: GenerationId,
    pub number: BatchNumber,
}

/// Asks for a team's batches from `first` on, up to `last`, one that the log lacks, or about half a megabyte.
/// There are none if the log is busy with other runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchRun {
    pub generation: GenerationId,
    pub team: usize,
    pub first: BatchNumber,
    pub last: BatchNumber,
}

/// Has a log, for the next few seconds, fetch what it lacks of a retired team's batches. It need not be a
/// member. Answered at once, with whether it will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub generation: GenerationId,
    pub team: usize,
}

/// Has a log get a batch of the last generation's tail. Answered once the batch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherit {
    pub generation: GenerationId,
    pub watermark: BatchId,
    pub batch: FetchBatch,
    /// The old logs that have the batch, to be asked in this order.
    pub holders: Vec<Address>,
    /// How long to wait for one holder before asking the next as well.
    pub time_limit: Duration,
}

/// One entry for each committed batch of this log's team, in order. The range set is fixed for
/// the life of the stream, so an entry can never be taken for one filtered by another set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub generation: GenerationId,
    pub team: usize,
    /// Starts with the team's first batch at or above this.
    pub from: BatchNumber,
    /// For a retired generation, from [`ClusterState::logs_holding`](crate::ClusterState::logs_holding):
    /// everything up to here is committed, and the stream ends there.
    pub last: Option<BatchNumber>,
    pub ranges: RangeList,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub batch_id: BatchId,
    /// The batch's mutations that touch the subscribed ranges. Range clears are not cut to fit.
    pub mutations: Mutations,
    /// The batch's part in a chunked commit, filtered in the same way.
    pub chunked_commit: Option<ChunkedCommit>,
}

impl Entry {
    /// The size of the mutations, a chunk's included.
    pub fn bytes(&self) -> usize {
        self.mutations.packed().len() + self.chunked_commit.as_ref().map_or(0, ChunkedCommit::bytes)
    }
}

/// Why a subscription ends early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unserved {
    /// This log lacks the next batch. Another member of its team may have it.
    Missing,
    /// The next batch is at or below the trim point. The subscriber must copy afresh.
    Trimmed,
    /// The log's disk refuses to read the next batch, which may pass.
    Unreadable,
}

/// Looks for commits in this log's batches up to `last`, which is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCommits {
    pub generation: GenerationId,
    pub team: usize,
    /// There is no need to look at this version or below.
    pub after: Version,
    pub last: BatchNumber,
    /// The attempts to look for, sorted.
    pub ids: Vec<CommitId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundCommits {
    pub found: Vec<(CommitId, Versionstamp)>,
    /// Every batch of the stripe above this version was searched. It is above `after` if the
    /// search ran into a gap or the trim point.
    pub searched_above: Version,
    /// The batch that this log lacks, at which the search stopped.
    pub gap: Option<BatchNumber>,
    /// The search stopped at the trim point, so no other log can be expected to do better.
    pub trimmed: bool,
}

/// Some of the log's batches that a forced recovery has dropped. Pages count from zero, and may be empty.
/// The reply is `None` after the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDropped {
    pub page: usize,
}

/// Lets the log erase the batches that a forced recovery has dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardDropped;
