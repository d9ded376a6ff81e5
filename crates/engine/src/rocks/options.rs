//! How RocksDB is tuned, and why.

use rust_rocksdb::{
    BlockBasedOptions, BlockBasedPinningTier, Cache, DBCompressionType, DataBlockIndexType,
    LogLevel, Options,
};

const MIB: usize = 1 << 20;

/// RocksDB's `kFlushAndCompaction`, which the bindings don't name.
const PREPOPULATE_ON_FLUSH_AND_COMPACTION: i32 = 2;

/// Options that keep the block cache and the memtables within about `memory_bytes`.
pub(super) fn options(memory_bytes: usize) -> Options {
    let memtable_bytes = (memory_bytes / 8).clamp(MIB, 256 * MIB);
    let mut options = Options::default();
    options.create_if_missing(true);
    let cache =
        Cache::new_hyper_clock_cache(memory_bytes.saturating_sub(2 * memtable_bytes).max(MIB), 0);
    options.set_block_based_table_factory(&table_options(&cache));
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(2);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(3);
    // Only the last level, which holds nine tenths of the data, is worth the CPU.
    options.set_compression_type(DBCompressionType::None);
    options.set_bottommost_compression_type(DBCompressionType::Lz4);
    // Steady writeback keeps a compaction's final sync from stalling a log on the same disk.
    options.set_bytes_per_sync(MIB as u64);
    // The logs hold whatever is unflushed, and the event loop must never delete a file.
    options.set_avoid_flush_during_shutdown(true);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    if knob("BLOB", 0) > 0 {
        options.set_enable_blob_files(true);
        options.set_min_blob_size(knob("BLOB", 0) as u64);
        options.set_blob_cache(&cache);
        options.set_enable_blob_gc(true);
        options.set_blob_gc_age_cutoff(knob("CUT", 25) as f64 / 100.0);
        options.set_blob_gc_force_threshold(0.5);
        options.set_prepopulate_blob_cache(rust_rocksdb::PrepopulateBlobCache::FlushOnly);
        options.set_blob_file_starting_level(knob("BLEVEL", 0) as i32);
    }
    if knob("LZ4", 1) == 0 {
        options.set_bottommost_compression_type(DBCompressionType::None);
    }
    options.set_level_zero_file_num_compaction_trigger(knob("L0", 4) as i32);
    options.set_max_bytes_for_level_base((knob("BASE", 256) * MIB) as u64);
    if knob("UNI", 0) > 0 {
        options.set_compaction_style(rust_rocksdb::DBCompactionStyle::Universal);
    }
    options
}

fn table_options(cache: &Cache) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(cache);
    // Otherwise each compaction would turn hot rows cold, at a trip to another thread apiece.
    table.set_prepopulate_block_cache(knob("PRE", 2) as i32);
    table.set_block_size(knob("BLOCK", 4096));
    table.set_bloom_filter(10.0, false);
    table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    // Indexes and filters grow with the data, so they must count against the budget.
    table.set_cache_index_and_filter_blocks(true);
    table.set_unpartitioned_pinning_tier(BlockBasedPinningTier::FlushAndSimilar);
    table
}
pub fn knob(n: &str, d: usize) -> usize {
    std::env::var(n).ok().and_then(|v| v.parse().ok()).unwrap_or(d)
}
