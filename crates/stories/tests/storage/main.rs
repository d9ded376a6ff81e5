//! Shards and their copies on lost, full, slow and foreign disks.

mod cleared_data;
mod failing_reads;
mod foreign_stores;
mod full_disks;
mod keepers;
mod last_copies;
mod long_shard_map;
mod losses;
mod outages;
mod partial_shards;
mod removals;
mod second_stores;
mod set_aside;
mod silent_keepers;
mod slow_engines;
mod storage;
mod stranded_shards;
mod write_offs;
