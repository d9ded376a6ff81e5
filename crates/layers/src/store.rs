//! The little that layers need from a database. [`ledgerline_client::Database`] is the
//! implementation that matters; the traits exist so that the same code can be measured on other
//! stores and tested in memory.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use ledgerline_client::ErrorKind;
pub use ledgerline_client::{Claims, Continuity, Epoch, Prefetch, Restores};
use ledgerline_protocol::{KeyRange, Version};

use crate::{
    records::IndexChecks,
    tuple::{PackError, Subspace},
};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Client(#[from] ledgerline_client::Error),
    /// An error from a store other than the Rust client, with FoundationDB's code for it.
    #[error("{message} ({code})")]
    Foreign { code: i32, message: String, not_committed: bool },
    /// What was read cannot be right. Retrying cannot help.
    #[error("{0}")]
    Inconsistent(String),
    /// A layer has written nothing, because it could not keep its rows right. Retrying cannot help.
    #[error("{0}")]
    Refused(String),
    /// The query might have missed records. Retrying helps only once the index has been built.
    #[error(
        "index {index} may be incomplete, since {why}: run `RecordStore::build_indexes` or `reindex`"
    )]
    IndexNotBuilt { index: u16, why: String },
    /// Record `id` was not saved, since `holder` has the same value in a unique index.
    #[error("record {id} would have the same value as record {holder} in the unique index {index}")]
    Duplicate { index: u16, id: u64, holder: u64 },
    /// A restore, a failover or the like has undone changes that the reader has seen, so its copy may have
    /// records that the store lacks, and lack others. It must discard its copy and its cursor.
    #[error(
        "the store's history no longer passes through this cursor: sync afresh, without a cursor"
    )]
    SyncAfresh,
    /// The application's own error, from its [`Codec`](crate::records::Codec).
    #[error("{0}")]
    Codec(Arc<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// Whether a commit that failed with this error may take effect all the same.
    pub fn may_have_committed(&self) -> bool {
        match self {
            Self::Client(error) => error.kind() == ErrorKind::Unknown,
            Self::Foreign { not_committed, .. } => !not_committed && !self.is_bound_passed(),
            Self::Inconsistent(_)
            | Self::Refused(_)
            | Self::IndexNotBuilt { .. }
            | Self::Duplicate { .. }
            | Self::Codec(_)
            | Self::SyncAfresh => false,
        }
    }

    /// FoundationDB's code for an error of the store.
    fn code(&self) -> Option<i32> {
        match self {
            Self::Client(error) => Some(error.code()),
            Self::Foreign { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// Whether a commit was refused, since a bounded add would have passed its bound.
    pub fn is_bound_passed(&self) -> bool {
        self.code() == Some(ledgerline_client::Error::BoundPassed.code())
    }

    pub(crate) fn is_unreadable(&self) -> bool {
        self.code() == Some(1036)
    }

    pub(crate) fn is_too_large(&self) -> bool {
        self.code() == Some(2101)
    }
}

impl From<PackError> for Error {
    fn from(error: PackError) -> Self {
        Self::Inconsistent(format!("a key or value is not the expected tuple: {error}"))
    }
}

/// Returns [`Error::Inconsistent`], with a formatted message, unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err($crate::Error::Inconsistent(format!($($message)+)));
        }
    };
}

pub type Row = (Bytes, Bytes);

/// Which rows to read.
#[derive(Clone, Debug)]
pub struct Scan {
    pub range: KeyRange,
    pub limit: Option<usize>,
    pub reverse: bool,
    /// Whether to read without conflicting with writers of the range.
    pub snapshot: bool,
}

impl Scan {
    pub fn of(range: KeyRange) -> Self {
        Self { range, limit: None, reverse: false, snapshot: false }
    }

    pub fn limit(self, rows: usize) -> Self {
        Self { limit: Some(rows), ..self }
    }

    pub fn reverse(self) -> Self {
        Self { reverse: true, ..self }
    }

    pub fn snapshot(self) -> Self {
        Self { snapshot: true, ..self }
    }
}

/// The keys of all tuples in `space`.
pub fn range_of(space: &Subspace) -> KeyRange {
    let (begin, end) = space.range();
    KeyRange::new(begin, end)
}

pub trait Store {
    type Transaction: Transaction;

    fn begin(&self) -> Self::Transaction;

    /// Runs `body` and commits, again and again until that succeeds or cannot. It never commits
    /// twice: an outcome that [cannot be learned](Error::may_have_committed) ends it with that error.
    fn transact<T>(
        &self,
        mut body: impl AsyncFnMut(&Self::Transaction) -> Result<T>,
    ) -> impl Future<Output = Result<T>> {
        self.retry(async move |transaction| {
            let result = body(transaction).await?;
            transaction.commit().await?;
            Ok(result)
        })
    }

    /// Like [`Self::transact`], for a `body` that only reads, or that commits by itself.
    fn retry<T>(
        &self,
        mut body: impl AsyncFnMut(&Self::Transaction) -> Result<T>,
    ) -> impl Future<Output = Result<T>> {
        async move {
            let transaction = self.begin();
            loop {
                match body(&transaction).await {
                    Ok(result) => return Ok(result),
                    Err(error) if error.may_have_committed() => return Err(error),
                    Err(error) => transaction.on_error(error).await?,
                }
            }
        }
    }

    /// Like [`Self::retry`], for a `body` that may take effect twice. It also goes on after a commit
    /// that has ended with an unknown outcome.
    fn retry_at_least_once<T>(
        &self,
        mut body: impl AsyncFnMut(&Self::Transaction) -> Result<T>,
    ) -> impl Future<Output = Result<T>> {
        async move {
            loop {
                match self.retry(&mut body).await {
                    Err(Error::Client(ledgerline_client::Error::CommitForgotten))
                    | Err(Error::Foreign { code: 1021 | 1022, .. }) => {}
                    outcome => return outcome,
                }
            }
        }
    }
}

/// Each method means what the Rust client's does. A write that is refused fails the commit. A read
/// sees no write that is made after its first poll, however long it then takes.
pub trait Transaction {
    fn read_version(&self) -> impl Future<Output = Result<Version>>;
    fn get(&self, key: Vec<u8>) -> impl Future<Output = Result<Option<Bytes>>>;
    /// Returns fewer rows than the limit only if there are no more.
    fn scan(&self, scan: Scan) -> impl Future<Output = Result<Vec<Row>>>;
    /// Likewise. If the store can, it also fetches the rows that the entries point at, for later gets.
    fn scan_and_prefetch(&self, scan: Scan, _: Prefetch) -> impl Future<Output = Result<Vec<Row>>> {
        self.scan(scan)
    }
    /// A read without a conflict. `None` for a key that the transaction has no right to, if the store can tell.
    fn get_if_allowed(&self, key: Vec<u8>) -> impl Future<Output = Result<Option<Option<Bytes>>>> {
        let rows = self.scan(Scan::of(KeyRange::single(&key)).snapshot());
        async { Ok(Some(rows.await?.pop().map(|(_, value)| value))) }
    }
    /// Whether this attempt may have cleared `key` since it wrote it. The default finds out by a read, which may be
    /// unreadable. A store in which that fails the commit, as FoundationDB's C API does, must tell otherwise.
    fn may_have_cleared(&self, key: Vec<u8>) -> impl Future<Output = Result<bool>> {
        let value = self.get(key);
        async {
            match value.await {
                Err(error) if error.is_unreadable() => Ok(false),
                value => Ok(value?.is_none()),
            }
        }
    }
    /// A store that keeps no record of restores reports none.
    fn continuity(
        &self,
        _: &KeyRange,
        _since: Version,
    ) -> impl Future<Output = Result<Continuity>> {
        std::future::ready(Ok(Continuity::Unbroken))
    }
    /// The version at which a restore, an import or a write-off last touched `range`.
    fn restored_at(&self, _: &KeyRange) -> impl Future<Output = Result<Option<Version>>> {
        std::future::ready(Ok(None))
    }
    /// The same for all of one client's transactions. With the default, each query checks anew.
    fn index_checks(&self) -> Arc<IndexChecks> {
        Arc::default()
    }

    fn set(&self, key: Vec<u8>, value: Vec<u8>);
    fn clear(&self, key: Vec<u8>);
    fn clear_range(&self, range: KeyRange);
    /// Adds to an eight-byte little-endian integer, without reading it.
    fn add(&self, key: Vec<u8>, amount: i64);
    /// Likewise, and where the store allows, it makes no reader of `key` conflict.
    fn add_without_conflict(&self, key: Vec<u8>, amount: i64) {
        self.add(key, amount);
    }
    /// Like [`Self::add`], and the commit [fails](Error::is_bound_passed) unless the result is within `bounds`.
    fn add_within(&self, key: Vec<u8>, amount: i64, bounds: RangeInclusive<i64>);
    /// Adds to a sixteen-byte little-endian integer, without reading it, and clears the key if that leaves zero.
    fn add_to_total(&self, key: Vec<u8>, amount: i128);
    /// Sets an eight-byte little-endian integer, unless it is lower already.
    fn lower_to(&self, key: Vec<u8>, number: u64);
    /// The last four bytes of `key` say where in the rest of it the versionstamp goes.
    fn set_versionstamped_key(&self, key: Vec<u8>, value: Vec<u8>);
    /// The last four bytes of `value` say where in the rest of it the versionstamp goes.
    fn set_versionstamped_value(&self, key: Vec<u8>, value: Vec<u8>);
    /// Likewise, and where the store allows, this transaction's reads pass over the write.
    fn set_versionstamped_value_unseen(&self, key: Vec<u8>, value: Vec<u8>) {
        self.set_versionstamped_value(key, value);
    }
    /// 0, 1, 2 and so on, to tell apart the keys that will get this commit's versionstamp.
    fn next_serial(&self) -> u64;
    /// Conflicts with writers of `key`, as if it had been read.
    fn add_read_conflict_key(&self, key: &[u8]) {
        self.add_read_conflict_range(KeyRange::single(key));
    }
    fn add_read_conflict_range(&self, range: KeyRange);
    /// Makes readers of `key` conflict, as if it had been written.
    fn add_write_conflict_key(&self, key: &[u8]);
    /// Runs `change` while no other does, with this attempt's claims and with a handle whose writes
    /// conflict. Writes that follow from a read go in here: another call may have acted on the same.
    fn exclusively<T>(&self, change: impl FnOnce(&Self, &mut Claims) -> T) -> T;
    /// Take it before the read, and check it with the writes: see [`Claims::check_epoch`].
    fn epoch(&self) -> Epoch {
        self.exclusively(|_, claims| claims.epoch())
    }

    /// Returns the version of the commit, which means nothing if there were no writes.
    fn commit(&self) -> impl Future<Output = Result<Version>>;
    /// Waits and resets the transaction if trying again can help, and else returns the error.
    fn on_error(&self, error: Error) -> impl Future<Output = Result<()>>;
}
