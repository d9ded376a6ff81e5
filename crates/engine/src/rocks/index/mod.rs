//! The index: RocksDB, with each key and either its value or a pointer to that.
//!
//! ```text
//! key               nothing, for an empty value; 0 and the value; or 1 and a pointer
//! KEY_END           the owner's metadata
//! KEY_END c         how many changes there have been: see `inspection`
//! KEY_END f FILE    what a value file holds: see `usage`
//! KEY_END l         the version of this layout
//! KEY_END p         how far the sweep has come: see `sweep`
//! KEY_END s key     a sample of the live values: see `usage`
//! ```
//!
//! Its write-ahead log is off. A write lands whole in one memtable, and memtables are flushed in
//! order, so a crash takes the index back to the end of some write.

mod options;
mod tombstones;

use std::ops::{ControlFlow, Range};

pub(super) use options::{FLUSHES_IN_A_MERGE, options};
use rust_rocksdb::{DB, ErrorKind, ReadOptions, WriteBatch, WriteOptions, properties};
pub(super) use tombstones::Tombstones;

use super::budget::Budget;
use crate::values::Pointer;
use crate::{Direction, EngineError, KEY_END, Result};

pub(super) const METADATA_KEY: &[u8] = KEY_END;
pub(super) const COUNT_KEY: &[u8] = b"\xff\xff\xffc";
pub(super) const FILE_PREFIX: &[u8] = b"\xff\xff\xfff";
pub(super) const LAYOUT_KEY: &[u8] = b"\xff\xff\xffl";
pub(super) const SWEEP_KEY: &[u8] = b"\xff\xff\xffp";
pub(super) const SAMPLE_PREFIX: &[u8] = b"\xff\xff\xffs";
/// The value of the row that names the store's layout. The first layout had no such row, and no
/// value files.
pub(super) const LAYOUT: u8 = 2;

const INLINE: u8 = 0;
const POINTER: u8 = 1;

/// What the index has for a key.
#[derive(Clone, Copy)]
pub(super) enum Entry<'a> {
    Inline(&'a [u8]),
    Pointer(Pointer),
}

impl<'a> Entry<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        match bytes {
            [] => Ok(Self::Inline(bytes)),
            [INLINE, value @ ..] => Ok(Self::Inline(value)),
            [POINTER, pointer @ ..] => {
                let (file, offset, bytes) = postcard::from_bytes(pointer)?;
                Ok(Self::Pointer(Pointer { file, offset, bytes }))
            }
            _ => Err(EngineError::Corrupt("a row of the index has an unknown tag".into())),
        }
    }

    pub fn value_bytes(self) -> usize {
        match self {
            Self::Inline(value) => value.len(),
            Self::Pointer(pointer) => pointer.bytes,
        }
    }

    pub fn encode(self, out: &mut Vec<u8>) -> &[u8] {
        out.clear();
        match self {
            Self::Inline([]) => {}
            Self::Inline(value) => {
                out.push(INLINE);
                out.extend_from_slice(value);
            }
            Self::Pointer(Pointer { file, offset, bytes }) => {
                out.push(POINTER);
                postcard::to_io(&(file, offset, bytes), &mut *out).expect("a Vec takes any write");
            }
        }
        out
    }
}

/// A key and its new entry, or `None` to delete it.
pub(super) type Edit<'a> = (&'a [u8], Option<Entry<'a>>);

/// Changes that the index is to take atomically.
#[derive(Default)]
pub(super) struct Changes {
    pub batch: WriteBatch,
    encoded: Vec<u8>,
}

impl Changes {
    pub fn edit(&mut self, (key, entry): Edit) {
        match entry {
            Some(entry) => self.batch.put(key, entry.encode(&mut self.encoded)),
            None => self.batch.delete(key),
        }
    }

    /// For the engine's own rows, from [`KEY_END`] on.
    pub fn put_own(&mut self, key: &[u8], value: &impl serde::Serialize) {
        self.encoded.clear();
        postcard::to_io(value, &mut self.encoded).expect("a Vec takes any write");
        self.batch.put(key, &self.encoded);
    }

    pub fn apply(self, db: &DB) -> Result<()> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        Ok(db.write_opt(&self.batch, &options)?)
    }
}

/// Visits the rows of `range` as they are stored. Says whether it got to the end or was stopped,
/// rather than meeting more deleted keys than `options` allow.
pub(super) fn scan(
    db: &DB,
    mut options: ReadOptions,
    range: Range<&[u8]>,
    direction: Direction,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<bool> {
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
    match cursor.status() {
        Err(error) if error.kind() == ErrorKind::Incomplete => Ok(false),
        status => Ok(status.map(|()| true)?),
    }
}

/// Visits the engine's own rows under `prefix`, with what follows that in their keys.
pub(super) fn scan_prefix(
    db: &DB,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    let mut end = prefix.to_vec();
    *end.last_mut().expect("the prefix ends in a letter") += 1;
    let visit =
        |key: &[u8], stored: &[u8]| visit(&key[prefix.len()..], stored).map(ControlFlow::Continue);
    scan(db, ReadOptions::default(), prefix..&end, Direction::Forward, visit).map(drop)
}

/// How many times the index has been changed. Older releases did not count.
pub(super) fn count_of_changes(db: &DB) -> Result<u64> {
    Ok(db.get(COUNT_KEY)?.map(|stored| postcard::from_bytes(&stored)).transpose()?.unwrap_or(0))
}

/// The sum over all tables of the property whose name begins so.
pub(super) fn total_of_tables(db: &DB, name: &str) -> Result<u64> {
    let totals = db.property_value(properties::AGGREGATED_TABLE_PROPERTIES)?.unwrap_or_default();
    let field = totals.split("; ").find(|field| field.starts_with(name));
    Ok(field.and_then(|field| field.rsplit_once('=')?.1.parse().ok()).unwrap_or(0))
}

/// Whether a compaction or a flush has failed since the index was opened.
pub(super) fn has_failed_to_compact(db: &DB) -> Result<bool> {
    Ok(db.property_int_value(properties::BACKGROUND_ERRORS)? > Some(0))
}

/// The flushed tables are merged with all of the first level, and are on the disk twice meanwhile.
/// Half of the reserve is there for that, and this is the rest.
pub(super) fn room_for_compaction(db: &DB, budget: Budget) -> Result<u64> {
    let tables = db.live_files()?;
    let bytes_at =
        |level| tables.iter().filter(move |it| it.level == level).map(|it| it.size as u64);
    let first = tables.iter().map(|table| table.level).filter(|level| *level > 0).min();
    let first_bytes =
        first.map_or(0, |level| bytes_at(level).sum()).min(budget.first_level_bytes());
    Ok((bytes_at(0).sum::<u64>() + first_bytes).saturating_sub(budget.disk_reserve_bytes / 2))
}
