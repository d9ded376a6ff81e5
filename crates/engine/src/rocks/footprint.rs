//! What an open store needs in memory, which grows with its data.

use rust_rocksdb::properties;

use super::index::total_of_tables;
use super::store::Disk;
use crate::Result;

/// The memory that an open store needs, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// The index's files. Reads are quickest if the kernel can cache them.
    pub tables: u64,
    /// The tables' own indexes and filters, which every read passes through, and which compete for
    /// the block cache.
    pub table_indexes: u64,
    pub filters: u64,
    /// What cannot be evicted: open tables, and the blocks that are in use.
    pub pinned: u64,
    /// The leaves of the resident index.
    pub leaves: u64,
}

impl Footprint {
    pub(super) fn of(Disk { db, resident, .. }: &Disk) -> Result<Self> {
        let number = |name| db.property_int_value(name).map(Option::unwrap_or_default);
        Ok(Self {
            leaves: resident.bytes() as u64,
            tables: number(properties::LIVE_SST_FILES_SIZE)?,
            table_indexes: total_of_tables(db, "index block size")?,
            filters: total_of_tables(db, "filter block size")?,
            pinned: number(properties::BLOCK_CACHE_PINNED_USAGE)?
                + number(properties::ESTIMATE_TABLE_READERS_MEM)?,
        })
    }
}
