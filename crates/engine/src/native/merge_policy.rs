//! How many of a partition's runs a flush leaves as they are. It merges the newer ones with the changes.

use super::leaf::{self, Entry};
use super::partition::Partition;

/// The most runs that a read has to look at.
const RUNS_MAX: usize = 6;
/// A resident partition is flushed whole once its changes are this fraction of its oldest run. Merging writes each
/// change about five times, so little is lost, and a delta takes no more memory than that.
const DELTA_DIVISOR: u64 = 8;

/// How large the [delta](super::delta) of a resident partition may become.
pub fn delta_bytes_max(partition: &Partition) -> usize {
    partition.runs.first().map_or(0, |oldest| (oldest.bytes / DELTA_DIVISOR) as usize)
}

/// Whether a resident partition that has been flushed whole, after so many `changed_rows`, is to keep a delta. One that
/// goes on changing that much would only spend time and memory on it.
pub fn is_delta_worthwhile(partition: &Partition, changed_rows: u64) -> bool {
    partition.runs.first().is_some_and(|oldest| changed_rows <= oldest.rows / DELTA_DIVISOR)
}

/// A resident partition hides no garbage from the collector, so only the size of its runs counts. All are merged once
/// they are a third to two thirds too large. The share varies, or partitions of one age would fall due together.
pub fn runs_to_keep_resident(partition: &Partition, delta_bytes: u64) -> usize {
    let Some(oldest) = partition.runs.first() else { return 0 };
    let needed_bytes = oldest.bytes.min(partition.layer.bytes() as u64);
    let tolerated_bytes = needed_bytes / 300 * (100 + oldest.directory.offset % 101);
    if partition.run_bytes() + delta_bytes >= needed_bytes + tolerated_bytes {
        return 0;
    }
    // No read looks at them, so none is merged while there may be more.
    if partition.runs.len() < RUNS_MAX {
        partition.runs.len()
    } else {
        larger_runs(partition, delta_bytes)
    }
}

/// All runs are merged once the newer ones may have made a third of the oldest garbage, large values included. The
/// collector cannot see that garbage, so a store that is mostly paged out merges sooner, where its runs are small beside
/// their values.
pub fn runs_to_keep_paged_out(partition: &Partition, cleared_rows: u64, divisor_max: u64) -> usize {
    let (oldest, newer) = partition.runs.split_first().expect("it is paged out");
    let (mut deleted_rows, mut new_bytes) = (cleared_rows, partition.layer.bytes() as u64);
    for entry in partition.layer.leaves().flat_map(|leaf| leaf::entries(leaf)) {
        deleted_rows += u64::from(entry == Entry::Deleted);
        new_bytes += entry.pointer().map_or(0, |pointer| pointer.record_bytes());
    }
    for run in newer {
        deleted_rows += run.deleted_rows;
        new_bytes += run.bytes + run.value_bytes;
    }
    let old_bytes = oldest.bytes + oldest.value_bytes;
    let divisor = (old_bytes / oldest.bytes.max(1) / 2).clamp(3, divisor_max);
    if divisor * (new_bytes + deleted_rows * (old_bytes / oldest.rows)) >= old_bytes {
        return 0;
    }
    larger_runs(partition, partition.layer.bytes() as u64)
}

/// Size-tiered merging: a run is merged once the newer ones, and so many `bytes` of changes, add up to its size.
fn larger_runs(partition: &Partition, mut bytes: u64) -> usize {
    let mut kept = partition.runs.len();
    while kept > 0 && (kept >= RUNS_MAX || partition.runs[kept - 1].bytes <= bytes) {
        kept -= 1;
        bytes += partition.runs[kept].bytes;
    }
    kept
}
