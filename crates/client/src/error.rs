use std::time::Duration;

use ledgerline_protocol::KeyRange;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What an [`Error`] means for the caller's next move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The transaction took no effect, and running it again may succeed.
    NotCommitted,
    /// The transaction may have taken effect, once. Repeat it only if that is harmless.
    Unknown,
    /// The operation took no effect, and running the transaction again cannot help.
    Fatal,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// With a range that both transactions touched, where that is known.
    #[error("not committed: another transaction changed {}", describe(.0))]
    Conflict(Option<KeyRange>),
    #[error("not committed: a failure or a recovery interrupted the commit")]
    Interrupted,
    #[error("the transaction is too old: its read version is no longer kept")]
    TooOld,
    #[error("the read version is in the future: the servers have not reached it")]
    FutureVersion,
    #[error("the cluster is overloaded and turned the transaction away")]
    Overloaded,
    #[error("the keys are locked while they are restored: see `ledgerline restore status`")]
    Locked,

    #[error("outcome unknown: the commit has landed or never will, but the logs no longer tell")]
    CommitForgotten,
    #[error("outcome unknown: the commit timed out, and may have landed or may still land")]
    CommitTimedOut,
    /// The commit's answer was lost, and the cluster now gives [`Self::Refused`] with this reason.
    #[error(
        "outcome unknown: the commit may have landed, and the cluster refuses this client: {0}"
    )]
    CommitUnresolved(String),

    #[error("not committed: a bounded add would have passed its bound")]
    BoundPassed,
    #[error("the transaction timed out, and was not committed")]
    TimedOut,
    #[error("the transaction was reset or dropped before the operation ended")]
    Cancelled,
    #[error("a key of {bytes} bytes is over the limit of {limit}")]
    KeyTooLarge { bytes: usize, limit: usize },
    #[error("a value of {bytes} bytes is over the limit of {limit}")]
    ValueTooLarge { bytes: usize, limit: usize },
    #[error("a transaction of {bytes} bytes is over the limit of {limit}")]
    TransactionTooLarge { bytes: usize, limit: usize },
    #[error("the transaction has {count} writes or conflict ranges, and the limit is {limit}")]
    TooManyItems { count: usize, limit: usize },
    #[error("the range is reversed: its begin is after its end")]
    ReversedRange,
    #[error("keys from \\xff up belong to the system, and this transaction has no access to them")]
    SystemKey,
    #[error("what was read depends on a versionstamp, which is not known until the commit")]
    Unreadable,
    #[error("the last four bytes must be a little-endian offset at which a versionstamp fits")]
    BadVersionstamp,
    #[error("the metadata version can only be set to a bare versionstamp")]
    BadMetadataVersion,
    #[error("the transaction wrote nothing, so it has no versionstamp")]
    NoVersionstamp,
    #[error("the transaction is read-only, and has written")]
    ReadOnly,
    #[error("the transaction already has a read version")]
    ReadVersionAlreadySet,
    #[error("the transaction was used after its commit began")]
    UsedAfterCommit,
    #[error("watches need read-your-writes, which this transaction has turned off")]
    WatchesDisabled,
    #[error("the cluster rejected the transaction: {0}")]
    Rejected(String),
    /// Why a snapshot cannot be made, found or read.
    #[error("{0}")]
    Snapshot(String),
    /// The cluster file names another cluster, a certificate or protocol version is wrong, or the
    /// cluster has been founded again since this client connected.
    #[error("the cluster refuses this client: {0}")]
    Refused(String),
    /// The certificate is a tenant's, and that tenant has no right to some of the keys.
    #[error("{0}")]
    Denied(String),
    #[error("the shard map is damaged, or was written by a newer release")]
    CorruptShardMap,
    #[error("the record of a restore is damaged, or was written by a newer release")]
    CorruptRestoreNotice,
    #[error(
        "a bug has stopped this client's background work: see standard error, and connect anew"
    )]
    Broken,
}

fn describe(range: &Option<KeyRange>) -> String {
    range.as_ref().map_or_else(|| "what this one read".into(), KeyRange::to_string)
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Conflict(_)
            | Self::Interrupted
            | Self::TooOld
            | Self::FutureVersion
            | Self::Locked
            | Self::Overloaded => ErrorKind::NotCommitted,
            Self::CommitForgotten | Self::CommitTimedOut | Self::CommitUnresolved(_) => {
                ErrorKind::Unknown
            }
            _ => ErrorKind::Fatal,
        }
    }

    /// FoundationDB's number for the nearest error that it has.
    pub fn code(&self) -> i32 {
        match self {
            Self::TooOld => 1007,
            Self::FutureVersion => 1009,
            Self::Conflict(_) | Self::Interrupted => 1020,
            // Not 1021, after which every retry loop that is written for FoundationDB commits again.
            Self::CommitForgotten => 1022,
            Self::Cancelled => 1025,
            Self::CommitTimedOut | Self::TimedOut => 1031,
            Self::WatchesDisabled => 1034,
            Self::Unreadable => 1036,
            Self::Overloaded => 1037,
            Self::Locked => 1038,
            // It promises nothing about the commit, and no retry loop goes on after it.
            Self::CommitUnresolved(_) => 1101,
            Self::BadVersionstamp | Self::BadMetadataVersion | Self::Rejected(_) => 2000,
            Self::SystemKey => 2004,
            Self::ReversedRange => 2005,
            Self::ReadVersionAlreadySet => 2010,
            Self::Snapshot(_) => 2011,
            Self::UsedAfterCommit => 2017,
            Self::NoVersionstamp => 2021,
            Self::ReadOnly => 2023,
            Self::TransactionTooLarge { .. } | Self::TooManyItems { .. } => 2101,
            Self::KeyTooLarge { .. } => 2102,
            Self::ValueTooLarge { .. } => 2103,
            Self::CorruptShardMap | Self::CorruptRestoreNotice | Self::Broken => 4100,
            Self::Refused(_) | Self::Denied(_) => 6000,
            Self::BoundPassed => 6100,
        }
    }

    /// The error with this [code](Self::code), if it is one that
    /// [`on_error`](crate::Transaction::on_error) retries.
    pub fn from_code(code: i32) -> Option<Self> {
        use Error::*;
        [TooOld, FutureVersion, Conflict(None), Overloaded, Locked]
            .into_iter()
            .find(|error| error.code() == code)
    }
}

/// An error type of your own, for the body of [`Database::try_run`](crate::Database::try_run).
pub trait BodyError: From<Error> {
    /// The store's error inside this one, if any. The loop retries nothing else.
    fn store_error(&self) -> Option<&Error>;
}

impl BodyError for Error {
    fn store_error(&self) -> Option<&Error> {
        Some(self)
    }
}

/// An error that wraps the store's must give it as its `source`, which `#[error(transparent)]` does not.
impl BodyError for anyhow::Error {
    fn store_error(&self) -> Option<&Error> {
        self.chain().find_map(|cause| cause.downcast_ref())
    }
}

/// An error, with the cluster's advice on when to try again. The advice stays inside the
/// transaction, so that it is obeyed even by callers that hand back only an error code.
#[derive(Clone, Debug)]
pub(crate) struct Rejection {
    pub error: Error,
    pub retry_after: Option<Duration>,
    /// The commit only had to give way to a turn, and may be sent again as it is.
    pub gave_way: bool,
}

impl From<Error> for Rejection {
    fn from(error: Error) -> Self {
        Self { error, retry_after: None, gave_way: false }
    }
}
