//! From clients to proxies: a transaction's beginning and its end.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    CommitId, ConflictRange, ConflictRanges, GenerationId, KeyRange, Mutations, Version,
    Versionstamp,
    bounded::BoundedAdd,
    early_reads::{Probes, Proof},
    tag::Tag,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Gets only the capacity that other transactions leave.
    Batch,
    #[default]
    Normal,
    /// Never slowed. Counts as `Normal` from a caller that is only a client.
    System,
}

/// Why a proxy did nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// The node is not a proxy now, or its generation has failed. Try a newer view's proxies.
    Unavailable,
    Overloaded {
        retry_after: Duration,
    },
}

impl Refusal {
    /// For a request that would have had to `wait` too long, or has. It should stay away until that queue is gone.
    pub fn retry_after(wait: Duration) -> Duration {
        2 * wait.min(GetReadVersion::PATIENCE_MAX / 4)
    }
}

/// Whose request a relay passes on, so that a proxy charges it to that client. Clients name none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub client: u64,
    pub weight: u32,
    /// `None` for a tenant, all of whose connections count as one.
    pub connection: Option<u64>,
}

/// A version at or above that of every commit acknowledged before this request was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReadVersion {
    /// The generation in which the client believes the node to be a proxy. A node that has not
    /// heard of it yet waits a moment.
    pub ordinal: u64,
    /// That generation's [run](crate::ClusterState::run). A copy of the cluster has the same ordinals, and may have
    /// a proxy at the same address.
    pub run: Option<GenerationId>,
    pub priority: Priority,
    /// How many transactions will share the answer.
    pub transactions: u32,
    /// How long they can wait for admission. The proxy refuses at once what would wait longer.
    pub patience: Duration,
    pub origin: Option<Origin>,
    pub probes: Probes,
    /// The client is itself asking this generation's logs whether they are unsealed.
    pub confirming: Option<GenerationId>,
    /// It is for a node's own work, which goes on even at a primary that may have been replaced.
    pub is_upkeep: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Granted {
    pub version: Version,
    /// For the request's probes, from the resolvers of the version's generation.
    pub proof: Proof,
    /// If not, the version is of the generation that the client is `confirming`, and counts only once
    /// three of its logs have answered.
    pub is_confirmed: bool,
    /// For a while, the client should ask the logs itself.
    pub invites: bool,
    /// How busy the cluster is. A client batches more as that rises.
    pub load_percent: u8,
    /// How far apart a busy client should keep its rounds, for the commits that the proxy has under way.
    pub stretched_interval: Duration,
    /// How far storage usually is behind the versions that are given out.
    pub storage_lag: Duration,
    /// Set while the proxy holds work back: a request should then be for at most about so many transactions.
    pub transactions_max: Option<u32>,
}

impl GetReadVersion {
    /// Transactions are admitted a request at a time, so requests must stay small.
    pub const TRANSACTIONS_MAX: u32 = 128;
    /// No request waits longer for admission, which bounds a proxy's queues.
    pub const PATIENCE_MAX: Duration = Duration::from_secs(1);
}

/// One attempt to commit. It must never be sent twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// These two are as in [`GetReadVersion`].
    pub ordinal: u64,
    pub run: Option<GenerationId>,
    pub priority: Priority,
    /// Others may be waiting in line for this one, so it goes first and waits for no batch to fill.
    pub holds_turn: bool,
    pub origin: Option<Origin>,
    pub tag: Option<Tag>,
    pub id: CommitId,
    /// Even a blind write has a read version: it bounds how late the attempt can commit.
    pub read_version: Version,
    /// The ranges read. The proxy adds the id's fence key.
    pub reads: ConflictRanges,
    /// The ranges written. Versionstamped keys are added once they are known.
    pub writes: ConflictRanges,
    pub mutations: Mutations,
    /// By key, in order. Their ordinary adds are among the mutations.
    pub bounded_adds: Vec<BoundedAdd>,
}

impl Commit {
    /// The keys of its bounded adds.
    pub fn added(&self) -> impl Iterator<Item = ConflictRange<'_>> + Clone {
        self.bounded_adds.iter().map(|add| ConflictRange::Key(&add.key))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    Committed(Versionstamp),
    /// The attempt took no effect and never will.
    NotCommitted(Abort),
    /// The proxy's generation failed with the commit under way. Ask with [`ResolveCommits`].
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Abort {
    /// The transaction read this range, and another then wrote there.
    Conflict(KeyRange),
    /// The read version is older than the resolvers' history.
    TooOld,
    /// The read version has not been committed yet.
    FutureVersion,
    Refused(Refusal),
    /// The transaction breaks a limit or a permission, and would again.
    Invalid(String),
    /// The transaction writes keys that a restore has [locked](crate::locks).
    Locked,
    /// These two are as in [`Loss`](super::sequencer::Loss).
    BoundPassed,
    BoundInDoubt,
    /// The transaction writes keys that it has not read, and at which another has its turn. Most turns end within moments.
    Reserved,
}

/// Fences these attempts, and then says for each what became of it. Safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveCommits {
    /// These two are as in [`GetReadVersion`].
    pub ordinal: u64,
    pub run: Option<GenerationId>,
    /// Each attempt with its read version. At most [`Self::ATTEMPTS_MAX`].
    pub attempts: Vec<(CommitId, Version)>,
}

impl ResolveCommits {
    pub const ATTEMPTS_MAX: usize = 20_000;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    Committed(Versionstamp),
    NotCommitted,
    /// The attempt has either committed or never will, but the logs no longer reach back far enough
    /// to tell. Also given for a read version that lies in the future, which no fence can stop.
    Forgotten,
}
