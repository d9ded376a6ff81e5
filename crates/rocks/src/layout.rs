//! The rows of the index: each key and either its value or a pointer to that.
//!
//! ```text
//! key               nothing, for an empty value; 0 and the value; or 1 and a pointer
//! KEY_END           the owner's metadata
//! KEY_END c         how many changes there have been: see `inspection`
//! KEY_END f FILE    a value file's durable length, and more that is not read
//! KEY_END l         the version of this layout
//! KEY_END p, s      the collector's state, which is not read
//! ```
//!
//! Its write-ahead log is off. A write lands whole in one memtable, and memtables are flushed in
//! order, so a crash takes the index back to the end of some write.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use ledgerline_engine::values::FileNumber;
use ledgerline_engine::{Direction, EngineError, Entry, KEY_END, Result};
use rust_rocksdb::{BlockBasedOptions, BlockBasedPinningTier, Cache, DB, Options, ReadOptions};

use crate::judge;

pub const METADATA_KEY: &[u8] = KEY_END;
const COUNT_KEY: &[u8] = b"\xff\xff\xffc";
const FILE_KEYS: Range<&[u8]> = b"\xff\xff\xfff"..b"\xff\xff\xffg";
pub const LAYOUT_KEY: &[u8] = b"\xff\xff\xffl";
/// The value of the row that names the store's layout. The first layout had no such row, and no
/// value files.
pub const LAYOUT: u8 = 2;

const INLINE: u8 = 0;
const POINTER: u8 = 1;

pub type ValueFileLengths = BTreeMap<FileNumber, u64>;

pub fn options(cache_bytes: usize) -> Options {
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    table.set_block_cache(&Cache::new_lru_cache(cache_bytes));
    table.set_bloom_filter(10.0, false);
    // Tables' indexes and filters grow with the data, so they must compete for the cache.
    table.set_cache_index_and_filter_blocks(true);
    table.set_top_level_index_pinning_tier(BlockBasedPinningTier::None);
    options.set_block_based_table_factory(&table);
    // With no limit, RocksDB opens every table at once, and may pick a special read path that we never exercise.
    options.set_max_open_files(i32::MAX);
    options
}

pub fn decode(bytes: &[u8]) -> Result<Entry<'_>> {
    match bytes {
        [] => Ok(Entry::Inline(bytes)),
        [INLINE, value @ ..] => Ok(Entry::Inline(value)),
        [POINTER, pointer @ ..] => Ok(Entry::Pointer(parse(pointer)?)),
        _ => Err(EngineError::Corrupt("a row of the index has an unknown tag".into())),
    }
}

/// RocksDB has checked the row, so a failure is no damage that it could notice.
fn parse<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        EngineError::Corrupt(format!("a row of the index does not decode: {error}"))
    })
}

/// Visits the rows of `range` as they are stored.
pub fn scan(
    db: &DB,
    range: Range<&[u8]>,
    direction: Direction,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(range.clone());
    let mut cursor = db.raw_iterator_opt(options);
    match direction {
        Direction::Forward => cursor.seek(range.start),
        Direction::Reverse => cursor.seek_to_last(),
    }
    while let Some((key, stored)) = cursor.item()
        && visit(key, stored)?.is_continue()
    {
        match direction {
            Direction::Forward => cursor.next(),
            Direction::Reverse => cursor.prev(),
        }
    }
    cursor.status().map_err(judge)
}

pub fn value_files(db: &DB) -> Result<ValueFileLengths> {
    let mut files = BTreeMap::new();
    scan(db, FILE_KEYS, Direction::Forward, |key, stored| {
        let number = parse(&key[FILE_KEYS.start.len()..])?;
        files.insert(number, parse(stored)?);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(files)
}

/// How many times the index has been changed. Older releases did not count.
pub fn count_of_changes(db: &DB) -> Result<u64> {
    Ok(db.get(COUNT_KEY).map_err(judge)?.map(|stored| parse(&stored)).transpose()?.unwrap_or(0))
}
