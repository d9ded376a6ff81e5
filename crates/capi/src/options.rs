//! Every option that FoundationDB's bindings can set, and what we do about it.

use std::ffi::c_int;

use DatabaseOption::*;
use TransactionOption::*;

use crate::error::{Code, Result};

pub struct Options<T: 'static> {
    pub honoured: &'static [(&'static str, c_int, T)],
    /// A program that sets one of these relies on something that we would not do.
    pub refused: &'static [(&'static str, c_int)],
    /// Hints, tracing, permissions to be less safe, and things that we always do.
    pub ignored: &'static [(&'static str, c_int)],
}

impl<T: Copy> Options<T> {
    /// `None` for an option that needs nothing done.
    pub fn find(&self, number: c_int) -> Result<Option<T>> {
        if let Some(&(_, _, option)) = self.honoured.iter().find(|row| row.1 == number) {
            Ok(Some(option))
        } else if self.ignored.iter().any(|row| row.1 == number) {
            Ok(None)
        } else if self.refused.iter().any(|row| row.1 == number) {
            Err(Code::UNSUPPORTED)
        } else {
            Err(Code::INVALID_OPTION)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionOption {
    NextWriteNoWriteConflictRange,
    ReadYourWritesDisable,
    PrioritySystemImmediate,
    PriorityBatch,
    AccessSystemKeys,
    ReadSystemKeys,
    Timeout,
    RetryLimit,
    MaxRetryDelay,
    SizeLimit,
    SnapshotRywEnable,
    SnapshotRywDisable,
    UsedDuringCommitProtectionDisable,
    ReportConflictingKeys,
    SpecialKeySpaceEnableWrites,
    BypassUnreadable,
    IncludePortInAddress,
}

#[derive(Clone, Copy)]
pub enum DatabaseOption {
    MaxWatches,
    /// Names the zone whose replicas are preferred.
    DatacenterId,
    /// Sets an option on every transaction that is created or reset from now on.
    Every(TransactionOption),
}

pub const TRANSACTION: Options<TransactionOption> = Options {
    honoured: &[
        ("INCLUDE_PORT_IN_ADDRESS", 23, IncludePortInAddress),
        ("NEXT_WRITE_NO_WRITE_CONFLICT_RANGE", 30, NextWriteNoWriteConflictRange),
        ("READ_YOUR_WRITES_DISABLE", 51, ReadYourWritesDisable),
        ("PRIORITY_SYSTEM_IMMEDIATE", 200, PrioritySystemImmediate),
        ("PRIORITY_BATCH", 201, PriorityBatch),
        ("ACCESS_SYSTEM_KEYS", 301, AccessSystemKeys),
        ("READ_SYSTEM_KEYS", 302, ReadSystemKeys),
        ("TIMEOUT", 500, Timeout),
        ("RETRY_LIMIT", 501, RetryLimit),
        ("MAX_RETRY_DELAY", 502, MaxRetryDelay),
        ("SIZE_LIMIT", 503, SizeLimit),
        ("SNAPSHOT_RYW_ENABLE", 600, SnapshotRywEnable),
        ("SNAPSHOT_RYW_DISABLE", 601, SnapshotRywDisable),
        ("USED_DURING_COMMIT_PROTECTION_DISABLE", 701, UsedDuringCommitProtectionDisable),
        ("REPORT_CONFLICTING_KEYS", 712, ReportConflictingKeys),
        ("SPECIAL_KEY_SPACE_ENABLE_WRITES", 714, SpecialKeySpaceEnableWrites),
        ("BYPASS_UNREADABLE", 1100, BypassUnreadable),
    ],
    refused: &[("INITIALIZE_NEW_DATABASE", 300), ("AUTHORIZATION_TOKEN", 2000)],
    ignored: &[
        ("CAUSAL_WRITE_RISKY", 10),
        ("CAUSAL_READ_RISKY", 20),
        ("CAUSAL_READ_DISABLE", 21),
        ("READ_AHEAD_DISABLE", 52),
        ("READ_SERVER_SIDE_CACHE_ENABLE", 507),
        ("READ_SERVER_SIDE_CACHE_DISABLE", 508),
        ("READ_PRIORITY_NORMAL", 509),
        ("READ_PRIORITY_LOW", 510),
        ("READ_PRIORITY_HIGH", 511),
        ("DURABILITY_DATACENTER", 110),
        ("DURABILITY_RISKY", 120),
        ("DURABILITY_DEV_NULL_IS_WEB_SCALE", 130),
        ("RAW_ACCESS", 303),
        ("BYPASS_STORAGE_QUOTA", 304),
        ("DEBUG_RETRY_LOGGING", 401),
        ("TRANSACTION_LOGGING_ENABLE", 402),
        ("DEBUG_TRANSACTION_IDENTIFIER", 403),
        ("LOG_TRANSACTION", 404),
        ("TRANSACTION_LOGGING_MAX_FIELD_LENGTH", 405),
        ("SERVER_REQUEST_TRACING", 406),
        ("AUTOMATIC_IDEMPOTENCY", 505),
        ("LOCK_AWARE", 700),
        ("READ_LOCK_AWARE", 702),
        ("USE_PROVISIONAL_PROXIES", 711),
        ("SPECIAL_KEY_SPACE_RELAXED", 713),
        ("TAG", 800),
        ("AUTO_THROTTLE_TAG", 801),
        ("SPAN_PARENT", 900),
        ("EXPENSIVE_CLEAR_COST_ESTIMATION_ENABLE", 1000),
        ("USE_GRV_CACHE", 1101),
    ],
};

pub const DATABASE: Options<DatabaseOption> = Options {
    honoured: &[
        ("MAX_WATCHES", 20, MaxWatches),
        ("DATACENTER_ID", 22, DatacenterId),
        ("SNAPSHOT_RYW_ENABLE", 26, Every(SnapshotRywEnable)),
        ("SNAPSHOT_RYW_DISABLE", 27, Every(SnapshotRywDisable)),
        ("TRANSACTION_TIMEOUT", 500, Every(Timeout)),
        ("TRANSACTION_RETRY_LIMIT", 501, Every(RetryLimit)),
        ("TRANSACTION_MAX_RETRY_DELAY", 502, Every(MaxRetryDelay)),
        ("TRANSACTION_SIZE_LIMIT", 503, Every(SizeLimit)),
        ("TRANSACTION_INCLUDE_PORT_IN_ADDRESS", 505, Every(IncludePortInAddress)),
        ("TRANSACTION_BYPASS_UNREADABLE", 700, Every(BypassUnreadable)),
        (
            "TRANSACTION_USED_DURING_COMMIT_PROTECTION_DISABLE",
            701,
            Every(UsedDuringCommitProtectionDisable),
        ),
        ("TRANSACTION_REPORT_CONFLICTING_KEYS", 702, Every(ReportConflictingKeys)),
    ],
    refused: &[("USE_CONFIG_DATABASE", 800)],
    ignored: &[
        ("LOCATION_CACHE_SIZE", 10),
        ("MACHINE_ID", 21),
        ("TRANSACTION_LOGGING_MAX_FIELD_LENGTH", 405),
        ("TRANSACTION_CAUSAL_READ_RISKY", 504),
        ("TRANSACTION_AUTOMATIC_IDEMPOTENCY", 506),
        ("TEST_CAUSAL_READ_RISKY", 900),
    ],
};

pub const NETWORK: Options<()> = Options {
    honoured: &[],
    refused: &[
        ("TLS_CERT_BYTES", 42),
        ("TLS_CERT_PATH", 43),
        ("TLS_KEY_BYTES", 45),
        ("TLS_KEY_PATH", 46),
        ("TLS_VERIFY_PEERS", 47),
        ("TLS_CA_BYTES", 52),
        ("TLS_CA_PATH", 53),
        ("TLS_PASSWORD", 54),
    ],
    ignored: &[
        ("LOCAL_ADDRESS", 10),
        ("CLUSTER_FILE", 20),
        ("TRACE_ENABLE", 30),
        ("TRACE_ROLL_SIZE", 31),
        ("TRACE_MAX_LOGS_SIZE", 32),
        ("TRACE_LOG_GROUP", 33),
        ("TRACE_FORMAT", 34),
        ("TRACE_CLOCK_SOURCE", 35),
        ("TRACE_FILE_IDENTIFIER", 36),
        ("TRACE_SHARE_AMONG_CLIENT_THREADS", 37),
        ("TRACE_INITIALIZE_ON_SETUP", 38),
        ("TRACE_PARTIAL_FILE_SUFFIX", 39),
        ("KNOB", 40),
        ("TLS_PLUGIN", 41),
        ("BUGGIFY_ENABLE", 48),
        ("BUGGIFY_DISABLE", 49),
        ("BUGGIFY_SECTION_ACTIVATED_PROBABILITY", 50),
        ("BUGGIFY_SECTION_FIRED_PROBABILITY", 51),
        ("DISABLE_MULTI_VERSION_CLIENT_API", 60),
        ("CALLBACKS_ON_EXTERNAL_THREADS", 61),
        ("EXTERNAL_CLIENT_LIBRARY", 62),
        ("EXTERNAL_CLIENT_DIRECTORY", 63),
        ("DISABLE_LOCAL_CLIENT", 64),
        ("CLIENT_THREADS_PER_VERSION", 65),
        ("FUTURE_VERSION_CLIENT_LIBRARY", 66),
        ("RETAIN_CLIENT_LIBRARY_COPIES", 67),
        ("IGNORE_EXTERNAL_CLIENT_FAILURES", 68),
        ("FAIL_INCOMPATIBLE_CLIENT", 69),
        ("DISABLE_CLIENT_STATISTICS_LOGGING", 70),
        ("ENABLE_SLOW_TASK_PROFILING", 71),
        ("ENABLE_RUN_LOOP_PROFILING", 71),
        ("DISABLE_CLIENT_BYPASS", 72),
        ("CLIENT_BUGGIFY_ENABLE", 80),
        ("CLIENT_BUGGIFY_DISABLE", 81),
        ("CLIENT_BUGGIFY_SECTION_ACTIVATED_PROBABILITY", 82),
        ("CLIENT_BUGGIFY_SECTION_FIRED_PROBABILITY", 83),
        ("DISTRIBUTED_CLIENT_TRACER", 90),
        ("CLIENT_TMP_DIR", 91),
    ],
};
