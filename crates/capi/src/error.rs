//! FoundationDB's error numbers and texts. Programs compare both, so both are part of the API.
//! Where the text cannot say what to do, the library adds a line on standard error.

use std::{
    ffi::{CStr, c_int},
    sync::Once,
};

pub type Result<T, E = Code> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code(pub c_int);

macro_rules! codes {
    ($($number:literal $($name:ident)? : $description:literal,)*) => {
        impl Code {
            $($(pub const $name: Self = Self($number);)?)*

            pub fn description(self) -> &'static CStr {
                match self.0 {
                    $($number => $description,)*
                    _ => c"UNKNOWN_ERROR",
                }
            }
        }
    };
}

codes! {
    0 SUCCESS: c"Success",
    1004: c"Operation timed out",
    1007: c"Transaction is too old to perform reads or be committed",
    1009: c"Request for future version",
    1020: c"Transaction not committed due to conflict with another transaction",
    1021: c"Transaction may or may not have committed",
    1022: c"Idempotency id for transaction may have expired, so the commit status of the transaction cannot be determined",
    1025 TRANSACTION_CANCELLED: c"Operation aborted because the transaction was cancelled",
    1031 TIMED_OUT: c"Operation aborted because the transaction timed out",
    1032 TOO_MANY_WATCHES: c"Too many watches currently set",
    1034: c"Watches cannot be set if read your writes is disabled",
    1036 UNREADABLE: c"Read or wrote an unreadable key",
    1037: c"Storage process does not have recent mutations",
    1038: c"Database is locked",
    1039: c"The protocol version of the cluster has changed",
    1042: c"CommitProxy commit memory limit exceeded",
    1051: c"Batch GRV request rate limit exceeded",
    1078: c"GetReadVersion proxy memory limit exceeded",
    1101 CANCELLED: c"Asynchronous operation cancelled",
    1102 RELEASED: c"Future has been released",
    1213: c"Transaction tag is being throttled",
    1223: c"Exceeded maximum proxy tag throttling duration",
    1500 PLATFORM: c"Platform error",
    1513 FILE_NOT_READABLE: c"File could not be read",
    1515 NO_CLUSTER_FILE: c"No cluster file found in current directory or default location",
    2000 INVALID_CALL: c"Invalid API call",
    2004 KEY_OUTSIDE_LEGAL_RANGE: c"Key outside legal range",
    2005 INVERTED_RANGE: c"Range begin key larger than end key",
    2006 INVALID_OPTION_VALUE: c"Option set with an invalid value",
    2007 INVALID_OPTION: c"Option not valid in this context",
    2008 NETWORK_NOT_SET_UP: c"Action not possible before the network is configured",
    2009 NETWORK_ALREADY_SET_UP: c"Network can be configured only once",
    2010: c"Transaction already has a read version set",
    2011 INVALID_VERSION: c"Version not valid",
    2012 INVALID_LIMITS: c"Range limits not valid",
    2013 INVALID_DATABASE_NAME: c"Database name must be 'DB'",
    2015 NOT_READY: c"Future not ready",
    2017 USED_DURING_COMMIT: c"Operation issued while a commit was outstanding",
    2018 INVALID_MUTATION: c"Unrecognized atomic mutation type",
    2020 NO_COMMIT_VERSION: c"Transaction does not have a valid commit version",
    2021: c"Transaction is read-only and therefore does not have a commit version",
    2023: c"Attempted to commit a transaction specified as read-only",
    2025 NETWORK_ALREADY_RUN: c"Network can only be started once",
    2026 BLOCKED_NETWORK_THREAD: c"Detected a deadlock in a callback called from the network thread",
    2030 MAPPER_BAD_INDEX: c"The index in K[] or V[] is not a valid number or out of range",
    2032 MAPPER_RANGE_NOT_LAST: c"\"{...}\" must be the last element of the mapper tuple",
    2039 MAPPED_RANGE_READS_WRITES: c"getMappedRange tries to read data that were previously written in the transaction",
    2041 KEY_NOT_TUPLE: c"The key cannot be parsed as a tuple",
    2042 VALUE_NOT_TUPLE: c"The value cannot be parsed as a tuple",
    2043 MAPPER_NOT_TUPLE: c"The mapper cannot be parsed as a tuple",
    2101: c"Transaction exceeds byte limit",
    2102: c"Key length exceeds limit",
    2103: c"Value length exceeds limit",
    2104 INVALID_CLUSTER_FILE: c"Connection string invalid",
    2107 TLS: c"TLS error",
    2108 UNSUPPORTED: c"Operation is not supported",
    2112 SPECIAL_KEYS_ACROSS_MODULES: c"Special key space range read crosses modules. Refer to the `special_key_space_relaxed' transaction option for more details.",
    2113 NO_SUCH_SPECIAL_KEY: c"Special key space range read does not intersect a module. Refer to the `special_key_space_relaxed' transaction option for more details.",
    2114 SPECIAL_KEY_WRITES_DISABLED: c"Special Key space is not allowed to write by default. Refer to the `special_key_space_enable_writes` transaction option for more details.",
    2200 API_VERSION_UNSET: c"API version is not set",
    2201 API_VERSION_ALREADY_SET: c"API version may be set only once",
    2202 API_VERSION_INVALID: c"API version not valid",
    2203 API_VERSION_UNSUPPORTED: c"API version not supported",
    2210 EXACT_WITHOUT_LIMITS: c"EXACT streaming mode requires limits, but none were given",
    4000: c"An unknown error occurred",
    4100 INTERNAL: c"An internal error occurred",
    6000: c"Client tried to access unauthorized data",
    6100: c"A bounded add would have passed its bound",
}

impl From<ledgerline_client::Error> for Code {
    fn from(error: ledgerline_client::Error) -> Self {
        static EXPLAINED: Once = Once::new();
        if let ledgerline_client::Error::Refused(_) = error {
            let advice = "use the cluster file that the nodes were started with, and a certificate of theirs if they have TLS";
            EXPLAINED.call_once(|| eprintln!("libfdb_c: {error}. To connect, {advice}."));
        }
        crate::snapshots::explain(&error);
        Self(error.code())
    }
}

// Both predicates include numbers that only FoundationDB raises, since layers raise them too.
impl Code {
    pub fn is_maybe_committed(self) -> bool {
        matches!(self.0, 1021 | 1022 | 1039)
    }

    pub fn is_retryable_not_committed(self) -> bool {
        matches!(self.0, 1007 | 1009 | 1020 | 1037 | 1038 | 1042 | 1051 | 1078 | 1213 | 1223)
    }

    pub fn is_retryable(self) -> bool {
        matches!(self.0, 1021 | 1039) || self.is_retryable_not_committed()
    }

    /// FoundationDB's `on_error` differs from its own predicate on two errors that we never raise.
    pub fn is_retried_by_on_error(self) -> bool {
        (self.is_retryable() && self.0 != 1039) || self.0 == 1079
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_commit_may_have_committed_and_is_not_to_be_retried() {
        let code = Code::from(ledgerline_client::Error::CommitForgotten);
        assert!(code.is_maybe_committed());
        assert!(!code.is_retryable() && !code.is_retried_by_on_error());
    }
}
