//! Every option that FoundationDB's bindings can set, one of our own, and what we do about it.

use std::ffi::c_int;

use DatabaseOption::*;
use Parameter::*;
use TransactionOption::*;

use crate::error::{Code, Result};

/// What an option's value is. Bindings are generated from this.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Parameter {
    Flag,
    Int,
    Text,
    Bytes,
}

/// Each row has an option's name, number and parameter.
pub struct Options<T: 'static> {
    pub honoured: &'static [(&'static str, c_int, Parameter, T)],
    /// A program that sets one of these relies on something that we would not do.
    pub refused: &'static [(&'static str, c_int, Parameter)],
    /// Hints, most tracing, permissions to be less safe, and things that we always do.
    pub ignored: &'static [(&'static str, c_int, Parameter)],
}

impl<T: Copy> Options<T> {
    /// `None` for an option that needs nothing done.
    pub fn find(&self, number: c_int) -> Result<Option<T>> {
        if let Some(&(.., option)) = self.honoured.iter().find(|row| row.1 == number) {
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
    AutomaticIdempotency,
    SnapshotRywEnable,
    SnapshotRywDisable,
    UsedDuringCommitProtectionDisable,
    ReportConflictingKeys,
    SpecialKeySpaceEnableWrites,
    BypassUnreadable,
    IncludePortInAddress,
    LockAware,
    ReadLockAware,
    SpecialKeySpaceRelaxed,
    Tag,
    DebugTransactionIdentifier,
    LogTransaction,
    TransactionLoggingEnable,
    NextRangeReadPrefetch,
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
        ("INCLUDE_PORT_IN_ADDRESS", 23, Flag, IncludePortInAddress),
        ("NEXT_WRITE_NO_WRITE_CONFLICT_RANGE", 30, Flag, NextWriteNoWriteConflictRange),
        ("READ_YOUR_WRITES_DISABLE", 51, Flag, ReadYourWritesDisable),
        ("PRIORITY_SYSTEM_IMMEDIATE", 200, Flag, PrioritySystemImmediate),
        ("PRIORITY_BATCH", 201, Flag, PriorityBatch),
        ("ACCESS_SYSTEM_KEYS", 301, Flag, AccessSystemKeys),
        ("READ_SYSTEM_KEYS", 302, Flag, ReadSystemKeys),
        ("TRANSACTION_LOGGING_ENABLE", 402, Text, TransactionLoggingEnable),
        ("DEBUG_TRANSACTION_IDENTIFIER", 403, Text, DebugTransactionIdentifier),
        ("LOG_TRANSACTION", 404, Flag, LogTransaction),
        ("TIMEOUT", 500, Int, Timeout),
        ("RETRY_LIMIT", 501, Int, RetryLimit),
        ("MAX_RETRY_DELAY", 502, Int, MaxRetryDelay),
        ("SIZE_LIMIT", 503, Int, SizeLimit),
        ("AUTOMATIC_IDEMPOTENCY", 505, Flag, AutomaticIdempotency),
        ("SNAPSHOT_RYW_ENABLE", 600, Flag, SnapshotRywEnable),
        ("SNAPSHOT_RYW_DISABLE", 601, Flag, SnapshotRywDisable),
        ("LOCK_AWARE", 700, Flag, LockAware),
        ("USED_DURING_COMMIT_PROTECTION_DISABLE", 701, Flag, UsedDuringCommitProtectionDisable),
        ("READ_LOCK_AWARE", 702, Flag, ReadLockAware),
        ("REPORT_CONFLICTING_KEYS", 712, Flag, ReportConflictingKeys),
        ("SPECIAL_KEY_SPACE_RELAXED", 713, Flag, SpecialKeySpaceRelaxed),
        ("SPECIAL_KEY_SPACE_ENABLE_WRITES", 714, Flag, SpecialKeySpaceEnableWrites),
        ("TAG", 800, Text, Tag),
        ("AUTO_THROTTLE_TAG", 801, Text, Tag),
        ("BYPASS_UNREADABLE", 1100, Flag, BypassUnreadable),
        ("NEXT_RANGE_READ_PREFETCH", 9000, Bytes, NextRangeReadPrefetch),
    ],
    refused: &[
        ("INITIALIZE_NEW_DATABASE", 300, Flag),
        ("AUTHORIZATION_TOKEN", 2000, Text),
        ("ENABLE_REPLICA_CONSISTENCY_CHECK", 4000, Flag),
        ("CONSISTENCY_CHECK_REQUIRED_REPLICAS", 4001, Int),
    ],
    ignored: &[
        ("CAUSAL_WRITE_RISKY", 10, Flag),
        ("CAUSAL_READ_RISKY", 20, Flag),
        ("CAUSAL_READ_DISABLE", 21, Flag),
        ("READ_AHEAD_DISABLE", 52, Flag),
        ("READ_SERVER_SIDE_CACHE_ENABLE", 507, Flag),
        ("READ_SERVER_SIDE_CACHE_DISABLE", 508, Flag),
        ("READ_PRIORITY_NORMAL", 509, Flag),
        ("READ_PRIORITY_LOW", 510, Flag),
        ("READ_PRIORITY_HIGH", 511, Flag),
        ("DURABILITY_DATACENTER", 110, Flag),
        ("DURABILITY_RISKY", 120, Flag),
        ("DURABILITY_DEV_NULL_IS_WEB_SCALE", 130, Flag),
        ("RAW_ACCESS", 303, Flag),
        ("BYPASS_STORAGE_QUOTA", 304, Flag),
        ("DEBUG_RETRY_LOGGING", 401, Text),
        ("TRANSACTION_LOGGING_MAX_FIELD_LENGTH", 405, Int),
        ("SERVER_REQUEST_TRACING", 406, Flag),
        ("USE_PROVISIONAL_PROXIES", 711, Flag),
        ("SPAN_PARENT", 900, Bytes),
        ("EXPENSIVE_CLEAR_COST_ESTIMATION_ENABLE", 1000, Flag),
        ("USE_GRV_CACHE", 1101, Flag),
        ("MAX_GRV_QUEUE_DELAY", 1103, Int),
    ],
};

pub const DATABASE: Options<DatabaseOption> = Options {
    honoured: &[
        ("MAX_WATCHES", 20, Int, MaxWatches),
        ("DATACENTER_ID", 22, Text, DatacenterId),
        ("SNAPSHOT_RYW_ENABLE", 26, Flag, Every(SnapshotRywEnable)),
        ("SNAPSHOT_RYW_DISABLE", 27, Flag, Every(SnapshotRywDisable)),
        ("TRANSACTION_TIMEOUT", 500, Int, Every(Timeout)),
        ("TRANSACTION_RETRY_LIMIT", 501, Int, Every(RetryLimit)),
        ("TRANSACTION_MAX_RETRY_DELAY", 502, Int, Every(MaxRetryDelay)),
        ("TRANSACTION_SIZE_LIMIT", 503, Int, Every(SizeLimit)),
        ("TRANSACTION_INCLUDE_PORT_IN_ADDRESS", 505, Flag, Every(IncludePortInAddress)),
        ("TRANSACTION_AUTOMATIC_IDEMPOTENCY", 506, Flag, Every(AutomaticIdempotency)),
        ("TRANSACTION_BYPASS_UNREADABLE", 700, Flag, Every(BypassUnreadable)),
        (
            "TRANSACTION_USED_DURING_COMMIT_PROTECTION_DISABLE",
            701,
            Flag,
            Every(UsedDuringCommitProtectionDisable),
        ),
        ("TRANSACTION_REPORT_CONFLICTING_KEYS", 702, Flag, Every(ReportConflictingKeys)),
    ],
    refused: &[("USE_CONFIG_DATABASE", 800, Flag)],
    ignored: &[
        ("LOCATION_CACHE_SIZE", 10, Int),
        ("MACHINE_ID", 21, Text),
        ("TRANSACTION_LOGGING_MAX_FIELD_LENGTH", 405, Int),
        ("TRANSACTION_CAUSAL_READ_RISKY", 504, Flag),
        ("TEST_CAUSAL_READ_RISKY", 900, Int),
    ],
};

#[derive(Clone, Copy)]
pub enum NetworkOption {
    Knob,
    TraceEnable,
}

/// The knobs that decide which writes are refused. All others only tune or trace.
const LIMIT_KNOBS: [&[u8]; 4] =
    [b"key_size_limit", b"system_key_size_limit", b"value_size_limit", b"transaction_size_limit"];

/// A knob's value is `name=setting`.
pub fn set_network_option(number: c_int, value: &[u8]) -> Result<()> {
    let Some(option) = NETWORK.find(number)? else { return Ok(()) };
    if let NetworkOption::TraceEnable = option {
        crate::trace::enable(value);
        return Ok(());
    }
    let name = value.split(|&byte| byte == b'=').next().unwrap_or_default();
    let is_limit = LIMIT_KNOBS.iter().any(|knob| knob.eq_ignore_ascii_case(name));
    if is_limit { Err(Code::UNSUPPORTED) } else { Ok(()) }
}

pub const NETWORK: Options<NetworkOption> = Options {
    honoured: &[
        ("TRACE_ENABLE", 30, Text, NetworkOption::TraceEnable),
        ("KNOB", 40, Text, NetworkOption::Knob),
    ],
    refused: &[
        ("TLS_CERT_BYTES", 42, Bytes),
        ("TLS_CERT_PATH", 43, Text),
        ("TLS_KEY_BYTES", 45, Bytes),
        ("TLS_KEY_PATH", 46, Text),
        ("TLS_VERIFY_PEERS", 47, Bytes),
        ("TLS_CA_BYTES", 52, Bytes),
        ("TLS_CA_PATH", 53, Text),
        ("TLS_PASSWORD", 54, Text),
    ],
    ignored: &[
        ("LOCAL_ADDRESS", 10, Text),
        ("CLUSTER_FILE", 20, Text),
        ("TRACE_ROLL_SIZE", 31, Int),
        ("TRACE_MAX_LOGS_SIZE", 32, Int),
        ("TRACE_LOG_GROUP", 33, Text),
        ("TRACE_FORMAT", 34, Text),
        ("TRACE_CLOCK_SOURCE", 35, Text),
        ("TRACE_FILE_IDENTIFIER", 36, Text),
        ("TRACE_SHARE_AMONG_CLIENT_THREADS", 37, Flag),
        ("TRACE_INITIALIZE_ON_SETUP", 38, Flag),
        ("TRACE_PARTIAL_FILE_SUFFIX", 39, Text),
        ("TLS_PLUGIN", 41, Text),
        ("BUGGIFY_ENABLE", 48, Flag),
        ("BUGGIFY_DISABLE", 49, Flag),
        ("BUGGIFY_SECTION_ACTIVATED_PROBABILITY", 50, Int),
        ("BUGGIFY_SECTION_FIRED_PROBABILITY", 51, Int),
        ("DISABLE_MULTI_VERSION_CLIENT_API", 60, Flag),
        ("CALLBACKS_ON_EXTERNAL_THREADS", 61, Flag),
        ("EXTERNAL_CLIENT_LIBRARY", 62, Text),
        ("EXTERNAL_CLIENT_DIRECTORY", 63, Text),
        ("DISABLE_LOCAL_CLIENT", 64, Flag),
        ("CLIENT_THREADS_PER_VERSION", 65, Int),
        ("FUTURE_VERSION_CLIENT_LIBRARY", 66, Text),
        ("RETAIN_CLIENT_LIBRARY_COPIES", 67, Flag),
        ("IGNORE_EXTERNAL_CLIENT_FAILURES", 68, Flag),
        ("FAIL_INCOMPATIBLE_CLIENT", 69, Flag),
        ("DISABLE_CLIENT_STATISTICS_LOGGING", 70, Flag),
        ("ENABLE_SLOW_TASK_PROFILING", 71, Flag),
        ("ENABLE_RUN_LOOP_PROFILING", 71, Flag),
        ("DISABLE_CLIENT_BYPASS", 72, Flag),
        ("CLIENT_BUGGIFY_ENABLE", 80, Flag),
        ("CLIENT_BUGGIFY_DISABLE", 81, Flag),
        ("CLIENT_BUGGIFY_SECTION_ACTIVATED_PROBABILITY", 82, Int),
        ("CLIENT_BUGGIFY_SECTION_FIRED_PROBABILITY", 83, Int),
        ("TRACE_IP", 84, Text),
        ("DISTRIBUTED_CLIENT_TRACER", 90, Text),
        ("CLIENT_TMP_DIR", 91, Text),
    ],
};
