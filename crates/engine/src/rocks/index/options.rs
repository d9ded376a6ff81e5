//! How RocksDB is tuned, and why.

use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedPinningTier, Cache, DBCompressionType,
    LogLevel, Options,
};

use crate::rocks::budget::Budget;

/// High enough that all the cached blocks of a deleted file make room for live ones at once.
const UNCACHE_AGGRESSIVENESS: u32 = 300;
const WRITEBACK_BYTES: u64 = 256 << 10;
const READAHEAD_BYTES: usize = 512 << 10;
/// A cold read fetches, checks and decompresses a whole block, which has a few hundred rows.
const BLOCK_BYTES: usize = 4 << 10;
/// More than the longest key. Otherwise each such key would have a partition to itself, and an entry
/// in the top-level index, which every read passes through.
const INDEX_PARTITION_BYTES: usize = 12 << 10;
/// Only one key in so many of a table's index is stored whole.
const INDEX_RESTART_KEYS: i32 = 8;
/// How much larger each level is than the last. Against the usual ten, rows are rewritten less
/// often, for an eighth more disk.
const LEVEL_GROWTH: f64 = 5.0;
/// How many flushed files start a compaction. Against the usual four, the first level is rewritten
/// less often, and a cold scan has more files to look in.
pub const FLUSHES_IN_A_MERGE: i32 = 8;
/// The share of a memtable that goes to a filter, which spares most reads a search of it.
const MEMTABLE_FILTER_SHARE: f64 = 0.02;
/// Every flush adds to the MANIFEST, and a start reads it all. RocksDB allows a large store more.
const MANIFEST_BYTES_MAX: usize = 1 << 20;

pub fn options(budget: Budget) -> Options {
    let memtable_bytes = budget.memtable_bytes();
    let mut options = compressing();
    options.set_block_based_table_factory(&table_options(budget.block_cache_bytes()));
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(2);
    options.set_allow_concurrent_memtable_write(false);
    options.set_memtable_prefix_bloom_ratio(MEMTABLE_FILTER_SHARE);
    options.set_memtable_whole_key_filtering(true);
    options.set_max_background_jobs(3);
    options.set_uncache_aggressiveness(UNCACHE_AGGRESSIVENESS);
    options.set_level_zero_file_num_compaction_trigger(FLUSHES_IN_A_MERGE);
    options.set_max_bytes_for_level_base(budget.first_level_bytes());
    options.set_max_bytes_for_level_multiplier(LEVEL_GROWTH);
    options.set_target_file_size_base(budget.table_bytes());
    options.set_max_compaction_bytes(budget.compaction_bytes_max());
    // The writer waits for compactions itself. RocksDB would wait for ever for one that has no room.
    options.set_level_zero_slowdown_writes_trigger(i32::MAX);
    options.set_level_zero_stop_writes_trigger(i32::MAX);
    // The last level's filters would crowd the others out of the cache, only to help reads of
    // absent keys.
    options.set_optimize_filters_for_hits(true);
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
    options.set_max_manifest_file_size(MANIFEST_BYTES_MAX);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    // A file's index is built in memory, and with long keys that compress well it can be hundreds
    // of times the size of the file. So it must count towards that size.
    options
        .get_options_from_string("target_file_size_is_upper_bound=true")
        .expect("RocksDB has this option, though its C interface has no setter")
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
    table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes, 0));
    table.set_block_size(BLOCK_BYTES);
    table.set_bloom_filter(10.0, false);
    table.set_index_block_restart_interval(INDEX_RESTART_KEYS);
    // Tables' indexes and filters grow with the data, so they count against the budget. They are cut
    // into blocks, so that a store too large for the cache reads a block, and not megabytes.
    table.set_cache_index_and_filter_blocks(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_metadata_block_size(INDEX_PARTITION_BYTES);
    table.set_partition_filters(true);
    // Nothing is pinned: with long keys that share a prefix, even the top levels outgrow the budget.
    table.set_top_level_index_pinning_tier(BlockBasedPinningTier::None);
    table.set_partition_pinning_tier(BlockBasedPinningTier::None);
    table
}
