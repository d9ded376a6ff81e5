//! How much of a part's work goes on at once, so that it fits in the worker's memory.
//!
//! A file is checked and decompressed whole, and a stage of the log is sorted whole. So the largest of those sets
//! the least memory that will do. All else shrinks with the memory.

use super::plan::{Plan, Sizes, Stage};

/// A part has no use for more, unless its files are huge.
pub const PART_MEMORY_BYTES_MAX: usize = 96 << 20;
pub const TRANSACTIONS_FOR_A_RANGE_FILE: usize = TRANSACTIONS_MAX / RANGE_FILES_MAX;
const RANGE_FILES_MAX: usize = 4;
const VERIFIED_FILES_MAX: usize = 32;
const LOG_STAGES_MAX: usize = 2;
const TRANSACTIONS_MAX: usize = 32;
const TRANSACTIONS_MIN: usize = 4;
/// A chunk is at most this many times as large as a transaction, which is about a range file.
const CHUNK_FACTOR: usize = 25;

/// A file is in memory as it is stored and decompressed. A stage of the log then has its index instead.
const FILE_COPIES: usize = 2;
/// A chunk, one shard's part of it, and a request to each owner.
const CHUNK_COPIES: usize = 5;
/// A lane, with room to spare, the client's writes, and its request.
const TRANSACTION_COPIES: usize = 4;
const PLAN_BYTES_PER_FILE: usize = 300;

/// `sizes`, with stages of the log that fit in `memory_bytes`.
pub fn fit(sizes: Sizes, memory_bytes: usize) -> Sizes {
    let bytes_max = memory_bytes / (2 * FILE_COPIES);
    Sizes { log_stage_bytes: sizes.log_stage_bytes.min(bytes_max as u64), ..sizes }
}

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// All that the part takes.
    pub bytes: usize,
    pub range_files: usize,
    pub chunk_bytes: usize,
    pub log_stages: usize,
    pub lanes: usize,
    /// What the plan leaves of `bytes`.
    work_bytes: usize,
}

impl Budget {
    /// It takes more than `memory_bytes` only if one file or stage needs that.
    pub fn new(plan: &Plan, memory_bytes: usize) -> Self {
        let logs = || plan.stages.iter().filter(|stage| matches!(stage, Stage::Log(_)));
        let stage_bytes = logs().map(|stage| plan.bytes_of(stage)).max();
        let file_bytes = plan.bases.iter().map(|base| base.file.content_bytes).max();
        let [file_bytes, stage_bytes] =
            [file_bytes, stage_bytes].map(|it| it.unwrap_or(0) as usize);
        let files = plan.bases.len() + logs().map(|stage| plan.files(stage).len()).sum::<usize>();
        Self::of(files, file_bytes, stage_bytes, plan.goal.sizes.transaction_bytes, memory_bytes)
    }

    fn of(
        files: usize,
        file_bytes: usize,
        stage_bytes: usize,
        transaction_bytes: usize,
        memory_bytes: usize,
    ) -> Self {
        let (plan_bytes, lane_bytes) =
            (files * PLAN_BYTES_PER_FILE, TRANSACTION_COPIES * transaction_bytes);
        let work_bytes_min =
            FILE_COPIES * file_bytes.max(stage_bytes) + TRANSACTIONS_MIN * lane_bytes;
        let work_bytes = memory_bytes.saturating_sub(plan_bytes).max(work_bytes_min);
        let range_files = count(work_bytes, (1 + CHUNK_COPIES) * file_bytes, RANGE_FILES_MAX);
        let chunk_bytes = (work_bytes / range_files - file_bytes) / CHUNK_COPIES;
        let sorted_bytes = FILE_COPIES * stage_bytes;
        let log_stages = count(
            work_bytes.saturating_sub(TRANSACTIONS_MAX * lane_bytes),
            sorted_bytes,
            LOG_STAGES_MAX,
        );
        Self {
            bytes: plan_bytes + work_bytes,
            range_files,
            chunk_bytes: chunk_bytes.min(CHUNK_FACTOR * transaction_bytes),
            log_stages,
            lanes: count(work_bytes - log_stages * sorted_bytes, lane_bytes, TRANSACTIONS_MAX),
            work_bytes,
        }
    }

    /// How many files of up to this size are verified at once.
    pub fn verified_files(&self, file_bytes: usize) -> usize {
        count(self.work_bytes, FILE_COPIES * file_bytes, VERIFIED_FILES_MAX)
    }
}

fn count(bytes: usize, bytes_each: usize, most: usize) -> usize {
    (bytes / bytes_each.max(1)).clamp(1, most)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn only_a_file_that_is_too_large_takes_a_part_past_its_memory() {
        let budget = |file_bytes: usize, memory_bytes| {
            let sizes = fit(Sizes::default(), memory_bytes);
            let stage_bytes = sizes.log_stage_bytes as usize + file_bytes;
            Budget::of(
                1000,
                file_bytes.min(4 * MIB),
                stage_bytes,
                sizes.transaction_bytes,
                memory_bytes,
            )
        };
        // A node's own files have an eighteenth of what it has for a part.
        for memory_bytes in [10 * MIB, 23 * MIB, 50 * MIB, PART_MEMORY_BYTES_MAX] {
            assert_eq!(budget(memory_bytes / 18, memory_bytes).bytes, memory_bytes);
        }
        let roomy = budget(3 * MIB, PART_MEMORY_BYTES_MAX);
        assert_eq!((roomy.range_files, roomy.log_stages, roomy.lanes), (4, 2, 32));
        let cramped = budget(16 * MIB, 10 * MIB);
        assert_eq!((cramped.range_files, cramped.log_stages, cramped.lanes), (1, 1, 4));
        assert!((32 * MIB..42 * MIB).contains(&cramped.bytes), "{cramped:?}");
        assert_eq!(cramped.verified_files(16 * MIB), 1);
    }
}
