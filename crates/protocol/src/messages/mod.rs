//! Every request that a node answers, grouped by the role that answers it.

mod any_node;
pub mod backup;
pub mod changes;
pub mod control;
pub mod coordinator;
pub mod log;
pub mod proxy;
pub mod resolver;
mod scope;
pub mod sequencer;
pub mod snapshots;
pub mod standby;
pub mod storage;
pub mod tenants;

use serde::{Serialize, de::DeserializeOwned};

pub use self::{any_node::ForAnyNode, scope::Scoped};
use crate::{
    Trust,
    limits::{TRANSACTION_BYTES_MAX, TRANSACTION_ITEMS_MAX},
    tenants::Rights,
};

pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// The request's type on the wire.
    const TAG: u8;
    /// The lowest level of trust that may send the request.
    const TRUST: Trust;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// [`Scoped::confine`] for a client's request. A tenant may make no other.
    fn for_tenant(self, rights: &Rights) -> Result<Self, String> {
        Err(format!("the tenant `{}` may not make this request", rights.name))
    }

    /// See [`Scoped::predates`].
    fn predates_tenant(&self, _: &Rights) -> Option<Self::Reply> {
        None
    }

    /// See [`Scoped::redact`].
    fn reply_for_tenant(_: &Self::Reply, _: &Rights) -> Option<Self::Reply> {
        unreachable!("a tenant was allowed a request that is not a client's")
    }

    /// What to log if an operator sends it.
    fn audit_entry(&self) -> Option<String> {
        std::any::type_name::<Self>().rsplit("::").next().map(Into::into)
    }

    fn commit_outcome(_: &Self::Reply) -> Option<&proxy::CommitOutcome> {
        None
    }
}

/// A request with one reply.
pub trait Call: Request {}

/// A request with any number of replies, which goes on until either side ends it.
pub trait Stream: Request {}

/// A request with no reply.
pub trait Notice: Request + Clone {}

/// The longest body of a client's request with this tag. Decoding may take thirty times as much
/// memory, for a list of empty ranges.
pub fn client_bytes_max(tag: u8) -> usize {
    /// The encoding's overhead for one mutation, one range read and one written, and a little for
    /// the rest.
    const FRAMING_BYTES: usize = 16;
    match tag {
        proxy::Commit::TAG => TRANSACTION_BYTES_MAX + FRAMING_BYTES * TRANSACTION_ITEMS_MAX,
        proxy::ResolveCommits::TAG => 32 * proxy::ResolveCommits::ATTEMPTS_MAX,
        _ => 256 << 10,
    }
}

macro_rules! scope {
    (Client) => {
        fn for_tenant(self, rights: &Rights) -> Result<Self, String> {
            Scoped::confine(self, rights)
        }

        fn predates_tenant(&self, rights: &Rights) -> Option<Self::Reply> {
            Scoped::predates(self, rights)
        }

        fn reply_for_tenant(reply: &Self::Reply, rights: &Rights) -> Option<Self::Reply> {
            <Self as Scoped>::redact(reply, rights)
        }

        fn audit_entry(&self) -> Option<String> {
            Scoped::command(self)
        }

        fn commit_outcome(reply: &Self::Reply) -> Option<&proxy::CommitOutcome> {
            <Self as Scoped>::outcome(reply)
        }
    };
    ($other:ident) => {};
}

macro_rules! requests {
    ($($tag:literal $trust:ident $shape:ident $request:ty => $reply:ty;)*) => {
        $(
            impl Request for $request {
                const TAG: u8 = $tag;
                const TRUST: Trust = Trust::$trust;
                type Reply = $reply;
                scope!($trust);
            }

            impl $shape for $request {}
        )*

        /// Decodes `body` as the request with this tag, and as its reply. For fuzzing.
        #[deny(unreachable_patterns, reason = "two requests must not share a tag")]
        pub fn decodes(tag: u8, body: &[u8]) -> bool {
            use crate::codec::{PROTOCOL_VERSION, decode, in_version};
            in_version(PROTOCOL_VERSION, || match tag {
                $($tag => decode::<$request>(body).is_ok() | decode::<$reply>(body).is_ok(),)*
                _ => false,
            })
        }
    };
}

// A node routes by these ranges: 30 to 36 to its proxy, 38 to 49 sequencer, 53 to 69 and 150 to 159 log, 70 to 99 storage.
// The RPC layer keeps 0 for itself.
requests! {
    1  Client   Stream control::FollowView => crate::View;
    2  Client   Call   control::GetStatus => crate::status::Status;
    3  Operator Call   control::Identify => control::Identity;
    4  Operator Call   control::Learn => bool;
    5  Operator Call   control::DeclareLost => ();
    6  Operator Call   control::Configure => Result<(), String>;
    7  Node     Call   control::FindController => control::FindControllerReply;
    8  Node     Call   control::Heartbeat => control::HeartbeatReply;
    9  Node     Call   control::Complain => ();
    10 Node     Call   control::ReportDistribution => control::Membership;
    11 Node     Call   control::Probe => Option<(std::time::Duration, crate::status::Packets)>;
    12 Operator Call   control::Seek => std::collections::BTreeMap<crate::Address, control::Contact>;
    13 Node     Call   control::TimeSample => Option<std::time::Duration>;
    14 Node     Call   control::Padding => ();
    15 Node     Notice control::Beat => ();
    16 Node     Call   control::ExchangeStandings => Option<crate::Standing>;
    17 Operator Call   control::Survey => control::DiskContents;
    18 Client   Call   control::GetFounding => Option<crate::Standing>;
    19 Client   Call   control::GetMetrics => crate::metrics::NodeMetrics;

    20 Node     Call   coordinator::AskCoordinator => coordinator::CoordinatorReply;
    21 Operator Call   tenants::ConfirmTenants => ();
    22 Node     Call   tenants::ReportUsage => std::collections::BTreeMap<String, tenants::Balance>;
    23 Node     Call   control::AskAboutRun => control::RunEvidence;

    24 Node     Call   backup::ReadClock => std::time::Duration;
    25 Client   Stream changes::FollowChanges => Result<changes::Changes, changes::TooFarBehind>;
    26 Client   Call   changes::HoldChanges => Result<(), changes::HoldError>;
    27 Node     Stream backup::RunTask => backup::TaskReport;
    28 Node     Call   standby::ConfirmPrimary => ();
    29 Node     Call   standby::ResolveAtStandby => Vec<proxy::Resolution>;

    30 Client   Call   proxy::GetReadVersion => Result<proxy::Granted, proxy::Refusal>;
    31 Client   Call   proxy::Commit => proxy::CommitOutcome;
    32 Client   Call   proxy::ResolveCommits => Result<Vec<proxy::Resolution>, proxy::Refusal>;

    38 Node     Stream sequencer::FollowRouting => crate::routing::Routing;
    39 Node     Stream sequencer::FollowCuts => sequencer::Cuts;
    40 Node     Call   sequencer::Order => Result<sequencer::Ordered, sequencer::Dropped>;
    41 Node     Stream sequencer::BorrowRoom => ();
    42 Node     Call   sequencer::GetWatermark => crate::BatchId;
    43 Node     Stream sequencer::FollowWatermark => crate::BatchId;
    44 Client   Stream standby::FollowProgress => standby::Progress;
    45 Node     Stream standby::FollowLimit => crate::Version;
    46 Node     Stream standby::Ship => standby::Shipment;
    47 Node     Call   standby::Acknowledge => crate::Version;
    48 Operator Call   standby::AskWitness => Result<crate::site::Testimony, crate::site::Testimony>;
    49 Operator Call   sequencer::AdvanceVersion => ();

    37 Node     Call   resolver::AwaitCut => ();
    50 Node     Call   resolver::CheckShare => resolver::Verdicts;
    51 Client   Stream resolver::AwaitTurn => resolver::Turn;
    52 Node     Call   resolver::Prove => Vec<crate::early_reads::Proof>;

    53 Operator Call   log::ReadDropped => Result<Option<Vec<log::Batch>>, String>;
    54 Operator Call   log::DiscardDropped => ();
    55 Node     Notice log::Settled => ();
    56 Node     Call   log::StagePiece => Result<(), log::LogError>;
    57 Node     Notice log::Stage => ();
    58 Node     Call   log::ConfirmStaged => Result<(), log::LogError>;
    59 Node     Notice log::Advance => ();
    60 Node     Call   log::Open => Result<(), log::LogError>;
    61 Node     Call   log::Append => Result<(), log::LogError>;
    62 Client   Call   log::ConfirmUnsealed => Result<(), log::LogError>;
    63 Node     Call   log::Seal => log::SealReply;
    64 Node     Call   log::FetchBatch => Option<log::Batch>;
    65 Node     Stream log::Subscribe => Result<Vec<log::Entry>, log::Unserved>;
    66 Node     Call   log::FindCommits => Option<log::FoundCommits>;
    67 Node     Call   log::FetchRun => Vec<log::Batch>;
    68 Node     Call   log::Fill => bool;
    69 Node     Call   log::Inherit => Result<(), log::LogError>;
    150 Node    Call   log::KeepCut => Result<(), log::LogError>;
    151 Node    Stream log::FollowSynced => crate::BatchId;
    152 Node    Call   log::GetLastCut => Result<crate::BatchId, log::LogError>;

    70 Client   Call   storage::Get => Result<Option<crate::Value>, storage::ReadError>;
    71 Client   Call   storage::Scan => Result<storage::Scanned, storage::ReadError>;
    72 Client   Stream storage::Watch => Result<crate::Version, storage::ReadError>;
    73 Client   Call   storage::Measure => Vec<storage::Measurement>;
    74 Operator Call   storage::Digest => Result<storage::Digested, storage::ReadError>;
    75 Operator Call   storage::Holdings => storage::HoldingsReport;
    76 Node     Call   storage::Fetch => Result<storage::Chunk, storage::ReadError>;
    77 Operator Call   storage::ReadSetAside => Result<storage::Salvaged, String>;
    78 Operator Call   storage::DiscardSetAside => Result<(), String>;
    90 Operator Call   crate::ingest::Ingest => Result<(), storage::ReadError>;
    91 Client   Call   snapshots::ManageSnapshots => Result<Vec<crate::snapshots::ListedSnapshot>, String>;
    92 Client   Call   snapshots::LocateSnapshot => Vec<crate::KeyRange>;
    93 Client   Call   snapshots::ReadSnapshot => Result<storage::Rows, storage::ReadError>;
    94 Operator Call   snapshots::ReadBackSnapshot => Result<Option<crate::Key>, storage::ReadError>;

    100 Operator Call  control::ConfirmStart => bool;
    110 Client   Call  control::ReportTransactions => ();
}
