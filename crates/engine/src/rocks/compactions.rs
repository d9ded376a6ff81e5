//! Holding writes back while RocksDB's compactions are behind.

use std::time::Duration;

use rust_rocksdb::properties;

use super::index::{self, FLUSHES_IN_A_MERGE};
use super::store::{Condition, Disk};
use crate::{Batch, EngineError, Result};

/// With this many tables that have been flushed and not compacted, writes wait.
const FLUSHED_TABLES_MAX: u64 = 20;
const COMPACTION_POLL: Duration = Duration::from_millis(5);
const UNMERGED_WRITES_MAX: u32 = 12;
const FAILED_COMPACTION_POLLS: u32 = 600;

pub(super) struct WriteStall {
    /// How many more writes may go ahead although compactions have failed.
    writes_left: u32,
}

impl WriteStall {
    pub fn new() -> Self {
        Self { writes_left: UNMERGED_WRITES_MAX }
    }

    /// After a compaction has run out of room, RocksDB begins none whose *inputs* are larger than the
    /// free space, even if a clear has left nothing of them. So writes go ahead, and the one after
    /// such a clear fails, so that the store is opened afresh. If none comes, that is still done
    /// now and then.
    #[allow(clippy::disallowed_methods, reason = "it waits for RocksDB's threads")]
    pub fn wait_for_compactions(&mut self, disk: &Disk, batch: &dyn Batch) -> Result<()> {
        if disk.condition == Condition::Damaged {
            return Ok(());
        }
        let flushed_tables = properties::num_files_at_level(0);
        loop {
            let tables = disk.db.property_int_value(&flushed_tables)?.unwrap_or(0);
            if tables >= FLUSHES_IN_A_MERGE as u64 && index::has_failed_to_compact(&disk.db)? {
                if self.writes_left == 0 {
                    return Err(EngineError::DiskFull);
                } else if self.writes_left == UNMERGED_WRITES_MAX {
                    wait_for_failed_compaction(disk)?;
                }
                let has_clears = batch.clears().next().is_some();
                self.writes_left = if has_clears { 0 } else { self.writes_left - 1 };
                break;
            } else if tables < FLUSHED_TABLES_MAX {
                break;
            }
            std::thread::sleep(COMPACTION_POLL);
        }
        Ok(())
    }
}

/// RocksDB counts a compaction as failed a second before it deletes the tables that have filled the disk.
/// A flush in that second would fail, and opening the store again would begin the same compaction.
#[allow(clippy::disallowed_methods, reason = "it waits for RocksDB's threads")]
fn wait_for_failed_compaction(disk: &Disk) -> Result<()> {
    for _ in 0..FAILED_COMPACTION_POLLS {
        if disk.db.property_int_value(properties::NUM_RUNNING_COMPACTIONS)?.unwrap_or(0) == 0 {
            break;
        }
        std::thread::sleep(COMPACTION_POLL);
    }
    Ok(())
}
