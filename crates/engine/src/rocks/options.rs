//! How RocksDB is tuned, and why.

use rust_rocksdb::{
    BlockBasedOptions, BlockBasedPinningTier, Cache, DBCompressionType, DataBlockIndexType,
    LogLevel, Options,
};

const MIB: usize = 1 << 20;

/// High enough that all the cached blocks of a deleted file make room for live ones at once.
const UNCACHE_AGGRESSIVENESS: u32 = 300;
const WRITEBACK_BYTES: u64 = 256 << 10;

/// Options that keep the block cache and the memtables within about `memory_bytes`.
pub(super) fn options(memory_bytes: usize) -> Options {
    let memtable_bytes = (memory_bytes / 8).clamp(MIB, 256 * MIB);
    let mut options = Options::default();
    options.create_if_missing(true);
    // The rest is for two memtables, the batch being written, and the allocator's rounding up of
    // cached blocks, which RocksDB does not count.
    options.set_block_based_table_factory(&table_options(memory_bytes / 2));
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(2);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(3);
    options.set_uncache_aggressiveness(UNCACHE_AGGRESSIVENESS);
    // Only the last level, which holds nine tenths of the data, is worth the CPU.
    options.set_compression_type(DBCompressionType::None);
    options.set_bottommost_compression_type(DBCompressionType::Lz4);
    // A log's sync waits for whatever else is on its way to the same disk, so keep that small.
    options.set_writable_file_max_buffer_size(WRITEBACK_BYTES);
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

fn table_options(cache_bytes: usize) -> BlockBasedOptions {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes.max(MIB), 0));
    table.set_bloom_filter(10.0, false);
    table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    // Indexes and filters grow with the data, so they must count against the budget.
    table.set_cache_index_and_filter_blocks(true);
    table.set_unpartitioned_pinning_tier(BlockBasedPinningTier::FlushAndSimilar);
    table
}
