//! FoundationDB's error numbers, with descriptions of our own.

use std::ffi::{CStr, c_int};

pub type Result<T> = std::result::Result<T, Code>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code(pub c_int);

macro_rules! codes {
    ($($number:literal $($name:ident)? : $description:literal,)*) => {
        impl Code {
            $($(pub const $name: Self = Self($number);)?)*

            pub fn description(self) -> &'static CStr {
                match self.0 {
                    $($number => $description,)*
                    _ => c"Unknown error code",
                }
            }
        }
    };
}

codes! {
    0 SUCCESS: c"Success",
    1007: c"The transaction is more than five seconds old",
    1009: c"The read version is ahead of the cluster",
    1020: c"Not committed: another transaction changed what this one read",
    1021: c"The transaction has either committed or never will",
    1025 TRANSACTION_CANCELLED: c"The transaction was cancelled, reset or destroyed",
    1031 TIMED_OUT: c"The transaction timed out",
    1032 TOO_MANY_WATCHES: c"Too many watches are waiting",
    1034: c"Watches need read-your-writes",
    1036 UNREADABLE: c"The key or value holds a versionstamp that is not known until commit",
    1037: c"The storage servers are behind",
    1042: c"The cluster is overloaded",
    1051: c"The cluster has no room for batch-priority work",
    1101 CANCELLED: c"The future was cancelled, or the network was stopped",
    1102 RELEASED: c"The future's memory has been released",
    1500 PLATFORM: c"The operating system refused to start the client",
    1513 FILE_NOT_READABLE: c"The cluster file cannot be read",
    1515 NO_CLUSTER_FILE: c"No cluster file: give a path, or set FDB_CLUSTER_FILE",
    2000 INVALID_CALL: c"Invalid call",
    2004: c"The key is outside the range that this transaction may use",
    2005 INVERTED_RANGE: c"The range begins after it ends",
    2006 INVALID_OPTION_VALUE: c"The option's value is invalid",
    2007 INVALID_OPTION: c"No such option",
    2008 NETWORK_NOT_SET_UP: c"The network has not been set up",
    2009 NETWORK_ALREADY_SET_UP: c"The network has already been set up",
    2010: c"The transaction already has a read version",
    2011 INVALID_VERSION: c"Invalid version",
    2012 INVALID_LIMITS: c"A range limit is negative",
    2015 NOT_READY: c"The future is not ready",
    2017 USED_DURING_COMMIT: c"The transaction was used after commit was called",
    2018 INVALID_MUTATION: c"No such atomic operation",
    2020: c"The transaction did not commit, so it has no versionstamp",
    2021: c"The transaction wrote nothing, so it has no versionstamp",
    2025 NETWORK_ALREADY_RUN: c"The network can be run only once",
    2026 BLOCKED_NETWORK_THREAD: c"A callback waited for a future, which would never have become ready",
    2101: c"The transaction is over its size limit",
    2102: c"The key is longer than 10,000 bytes",
    2103: c"The value is longer than 100,000 bytes",
    2104 INVALID_CLUSTER_FILE: c"Not a Ledgerline cluster file: expected ledgerline:ID@HOST:PORT,...",
    2107 TLS: c"The certificate cannot be used: see standard error",
    2108 UNSUPPORTED: c"Ledgerline does not support this FoundationDB feature",
    2113 NO_SUCH_SPECIAL_KEY: c"Ledgerline has no such special key",
    2114 SPECIAL_KEY_WRITES_DISABLED: c"Writing special keys needs an option",
    2200 API_VERSION_UNSET: c"No API version has been selected",
    2201 API_VERSION_ALREADY_SET: c"The API version has already been selected",
    2202 API_VERSION_INVALID: c"The API version is newer than the header's",
    2203 API_VERSION_UNSUPPORTED: c"Ledgerline supports API versions 610 to 730",
    2210 EXACT_WITHOUT_LIMITS: c"The exact streaming mode needs a limit",
    4100 INTERNAL: c"Internal error in the Ledgerline client: see standard error",
    6000: c"The cluster refused: this client's certificate does not allow that",
}

impl From<ledgerline_client::Error> for Code {
    fn from(error: ledgerline_client::Error) -> Self {
        Self(error.code())
    }
}

// Both predicates include numbers that only FoundationDB raises, since layers raise them too.
impl Code {
    pub fn is_maybe_committed(self) -> bool {
        matches!(self.0, 1021 | 1039)
    }

    pub fn is_retryable_not_committed(self) -> bool {
        matches!(self.0, 1007 | 1009 | 1020 | 1037 | 1038 | 1042 | 1051 | 1078 | 1213 | 1223)
    }

    pub fn is_retryable(self) -> bool {
        self.is_maybe_committed() || self.is_retryable_not_committed()
    }

    /// FoundationDB's `on_error` differs from its own predicate on two errors that we never raise.
    pub fn is_retried_by_on_error(self) -> bool {
        (self.is_retryable() && self.0 != 1039) || self.0 == 1079
    }
}
