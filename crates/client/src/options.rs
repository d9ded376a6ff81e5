use std::time::Duration;

use ledgerline_protocol::{KEYSPACE_END, SYSTEM_BEGIN, limits::TRANSACTION_BYTES_MAX};

use crate::Priority;

/// How a transaction behaves. Set defaults with
/// [`Database::with_options`](crate::Database::with_options), and exceptions with
/// [`Transaction::configure`](crate::Transaction::configure).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The time limit for all attempts together. Without one, a transaction waits out any outage.
    pub timeout: Option<Duration>,
    /// How many more attempts may follow the first.
    pub retry_limit: Option<u32>,
    /// Caps the wait between attempts, even where that means going before one's turn.
    pub retry_delay_max: Option<Duration>,
    /// Lowers the limit on [`approximate_size`](crate::Transaction::approximate_size). It cannot raise it.
    pub size_limit: usize,
    pub priority: Priority,
    pub system_keys: SystemKeys,
    /// Makes the commit fail if the transaction has written.
    pub read_only: bool,
    /// Whether reads see the transaction's own earlier writes.
    pub read_your_writes: bool,
    /// Whether snapshot reads see the transaction's own earlier writes.
    pub snapshot_read_your_writes: bool,
    /// Lets reads see versionstamped writes as they were given, instead of failing.
    pub bypass_unreadable: bool,
    /// Keeps scans from pushing other rows out of the servers' caches. For a pass over much data.
    pub bulk_scans: bool,
    /// The name under which `ledgerline top` and the metrics count its commits, and show where its time goes.
    pub tag: Option<crate::Tag>,
}

/// Access to the keys from `\xff` up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SystemKeys {
    Hidden,
    Read,
    /// Read and write. A wrong write here can lose all data.
    Write,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: None,
            retry_limit: None,
            retry_delay_max: None,
            size_limit: TRANSACTION_BYTES_MAX,
            priority: Priority::Normal,
            system_keys: SystemKeys::Hidden,
            read_only: false,
            read_your_writes: true,
            snapshot_read_your_writes: true,
            bypass_unreadable: false,
            bulk_scans: false,
            tag: None,
        }
    }
}

impl Options {
    /// The options of the cluster's own transactions.
    pub fn system() -> Self {
        Self { priority: Priority::System, system_keys: SystemKeys::Write, ..Self::default() }
    }

    /// The first key that may not be read.
    pub(crate) fn read_end(&self) -> &'static [u8] {
        if self.system_keys >= SystemKeys::Read { KEYSPACE_END } else { SYSTEM_BEGIN }
    }

    /// The first key that may not be written.
    pub(crate) fn write_end(&self) -> &'static [u8] {
        if self.system_keys == SystemKeys::Write { KEYSPACE_END } else { SYSTEM_BEGIN }
    }
}
