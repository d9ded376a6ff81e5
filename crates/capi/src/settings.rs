//! The options in force on a transaction.

use std::{ops::RangeInclusive, time::Duration};

use ledgerline_client::{Options, Priority, SystemKeys};
use ledgerline_protocol::limits::TRANSACTION_BYTES_MAX;

use crate::{
    error::{Code, Result},
    options::TransactionOption,
};

const INT_MAX: i64 = i32::MAX as i64;
const SIZE_LIMITS: RangeInclusive<i64> = 32..=TRANSACTION_BYTES_MAX as i64;

#[derive(Clone, Copy, Default)]
pub struct Settings {
    pub client: Options,
    /// Not passed on to the client, because here it must also apply to calls made before it was set.
    pub timeout: Option<Duration>,
    /// Disabling and enabling nest.
    snapshot_read_your_writes_disabled: i32,
    pub skip_next_write_conflict: bool,
    pub commit_survives_misuse: bool,
    pub report_conflicting_keys: bool,
    pub special_key_writes: bool,
    pub special_keys_relaxed: bool,
    is_lock_aware: bool,
    pub ports_in_addresses: bool,
}

impl Settings {
    pub fn apply(&mut self, option: TransactionOption, value: &[u8]) -> Result<()> {
        use TransactionOption::*;
        let milliseconds = || integer(value, 0..=INT_MAX).map(|n| Duration::from_millis(n as u64));
        let client = &mut self.client;
        match option {
            Timeout => self.timeout = Some(milliseconds()?).filter(|timeout| !timeout.is_zero()),
            RetryLimit => client.retry_limit = integer(value, -1..=INT_MAX)?.try_into().ok(),
            MaxRetryDelay => client.retry_delay_max = Some(milliseconds()?),
            SizeLimit => client.size_limit = integer(value, SIZE_LIMITS)? as usize,
            Tag => client.tag = client.tag.or(Some(ledgerline_client::Tag::new(value))),
            DebugTransactionIdentifier
            | TransactionLoggingEnable
            | LogTransaction
            | NextRangeReadPrefetch => {}
            // The options from here on take no value.
            _ if !value.is_empty() => return Err(Code::INVALID_OPTION_VALUE),
            PrioritySystemImmediate => client.priority = Priority::System,
            PriorityBatch => client.priority = Priority::Batch,
            AccessSystemKeys => client.system_keys = SystemKeys::Write,
            ReadSystemKeys if client.system_keys == SystemKeys::Write => {}
            ReadSystemKeys => client.system_keys = SystemKeys::Read,
            ReadYourWritesDisable => client.read_your_writes = false,
            BypassUnreadable => client.bypass_unreadable = true,
            SnapshotRywEnable => self.snapshot_read_your_writes_disabled -= 1,
            SnapshotRywDisable => self.snapshot_read_your_writes_disabled += 1,
            NextWriteNoWriteConflictRange => self.skip_next_write_conflict = true,
            // Every transaction commits at most once.
            AutomaticIdempotency => {}
            UsedDuringCommitProtectionDisable => self.commit_survives_misuse = true,
            ReportConflictingKeys => self.report_conflicting_keys = true,
            SpecialKeySpaceEnableWrites => self.special_key_writes = true,
            SpecialKeySpaceRelaxed => self.special_keys_relaxed = true,
            LockAware => (self.is_lock_aware, client.read_only) = (true, false),
            ReadLockAware => client.read_only = !self.is_lock_aware,
            IncludePortInAddress => self.ports_in_addresses = true,
        }
        client.snapshot_read_your_writes = self.snapshot_read_your_writes_disabled <= 0;
        Ok(())
    }

    /// Only the options that govern retries outlast a retry. The rest go back to `defaults`.
    pub fn for_retry(self, defaults: Self) -> Self {
        let Options { retry_limit, retry_delay_max, .. } = self.client;
        let client = Options { retry_limit, retry_delay_max, ..defaults.client };
        Self { client, timeout: self.timeout, ..defaults }
    }
}

/// The value of an integer option: eight bytes, little-endian.
pub fn integer(value: &[u8], allowed: RangeInclusive<i64>) -> Result<i64> {
    let integer = value.try_into().map(i64::from_le_bytes).ok();
    integer.filter(|integer| allowed.contains(integer)).ok_or(Code::INVALID_OPTION_VALUE)
}
