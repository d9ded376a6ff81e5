//! How RocksDB is tuned, and why.

use rust_rocksdb::{
    BlockBasedOptions, BlockBasedPinningTier, Cache, DBCompressionType, LogLevel, Options,
};

const MIB: usize = 1 << 20;

/// High enough that all the cached blocks of a deleted file make room for live ones at once.
const UNCACHE_AGGRESSIVENESS: u32 = 300;
const WRITEBACK_BYTES: u64 = 256 << 10;
const READAHEAD_BYTES: usize = 512 << 10;
/// A cold read fetches, copies and checks a whole block, but the indexes must stay in memory.
const BLOCK_BYTES: usize = 8 << 10;
/// Only one key in so many of an index is stored whole.
const INDEX_RESTART_KEYS: i32 = 8;
/// Against the usual ten, rows are rewritten less often, for a tenth more disk.
const LEVEL_GROWTH: f64 = 6.0;
/// Against the usual four, the first level is rewritten half as often, and a cold scan has two more
/// files to look in.
const FLUSHES_IN_A_MERGE: i32 = 8;

/// Options that keep the block cache and the memtables within about `memory_bytes`.
pub(super) fn options(memory_bytes: usize) -> Options {
    let memtable_bytes = (memory_bytes / 8).clamp(MIB, 256 * MIB);
    let mut options = compressing();
    options.create_if_missing(true);
    // The rest is for two memtables, the batch being written, and the allocator's rounding up of
    // cached blocks, which RocksDB does not count.
    options.set_block_based_table_factory(&table_options(memory_bytes / 2));
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(2);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(3);
    options.set_uncache_aggressiveness(UNCACHE_AGGRESSIVENESS);
    // Every few flushes rewrite the whole first level, so it must not dwarf them.
    let first_level_bytes = (16 * memtable_bytes).min(256 * MIB) as u64;
    options.set_level_zero_file_num_compaction_trigger(FLUSHES_IN_A_MERGE);
    options.set_max_bytes_for_level_base(first_level_bytes);
    options.set_max_bytes_for_level_multiplier(LEVEL_GROWTH);
    options.set_target_file_size_base(first_level_bytes / 4);
    // The last level's filters would crowd the indexes out of the cache, only to help reads of
    // absent keys.
    options.set_optimize_filters_for_hits(true);
    // Large values go to blob files. Compactions move those of the oldest tenth of the files.
    options.set_enable_blob_files(true);
    options.set_min_blob_size(256);
    options.set_blob_file_size(16 << 20);
    options.set_enable_blob_gc(true);
    options.set_blob_gc_age_cutoff(0.1);
    options.set_blob_gc_force_threshold(0.4);
    options.set_blob_compaction_readahead_size(64 << 10);
    options.set_max_bytes_for_level_base(8 << 20);
    options.set_target_file_size_base(4 << 20);
    // A log's sync waits for whatever else is on its way to the same disk, so keep that small.
    options.set_writable_file_max_buffer_size(WRITEBACK_BYTES);
    options.set_compaction_readahead_size(READAHEAD_BYTES);
    options.set_bytes_per_sync(WRITEBACK_BYTES);
    options.set_strict_bytes_per_sync(true);
    // Each file would reserve 70 MB and free what it had not used, in one large discard.
    options.set_allow_fallocate(false);
    // The logs hold whatever is unflushed, and the event loop must never delete a file.
    options.set_avoid_flush_during_shutdown(true);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options
}

/// Compactions compress for as long as that saves space. All levels but the flushed files are
/// treated alike, because only then can a file move down without being rewritten.
fn compressing() -> Options {
    let mut options = Options::default()
        .get_options_from_string("compression_opts={auto_skip=true}")
        .expect("RocksDB has this option, though its C interface has no setter");
    options.set_compression_per_level(&[DBCompressionType::None, DBCompressionType::Lz4]);
    options
}

fn table_options(cache_bytes: usize) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes.max(MIB), 0));
    table.set_block_size(BLOCK_BYTES);
    table.set_bloom_filter(10.0, false);
    table.set_index_block_restart_interval(INDEX_RESTART_KEYS);
    // Indexes and filters grow with the data, so they must count against the budget.
    table.set_cache_index_and_filter_blocks(true);
    table.set_unpartitioned_pinning_tier(BlockBasedPinningTier::FlushAndSimilar);
    table
}
