//! Reads, which join the index to the value files.
//!
//! The event loop answers from the resident index and the cache of values, and asks the disk for other values
//! itself. Only a read that meets a gap in the resident index, or is long, goes to a thread.

use std::ops::{ControlFlow, Range};

use rust_rocksdb::ReadOptions;

use super::index::{self, Entry};
use super::resident::{Cursor, Purpose};
use super::store::Disk;
use crate::values::{FileNumber, Pointer, Reads};
use crate::{Cached, Direction, EngineError, Limit, Result, Rows};

/// A longer scan goes to a thread, and does not fill the cache of values.
const INLINE_SCAN_BYTES_MAX: usize = 256 << 10;

/// The result of a read, with a slot for each value.
pub(super) trait Answer: Default + Send + 'static {
    fn fill(&mut self, slot: usize, value: &[u8]);
}

type Values = Vec<Option<Vec<u8>>>;

impl Answer for Values {
    fn fill(&mut self, slot: usize, value: &[u8]) {
        self[slot] = Some(value.to_vec());
    }
}

impl Answer for Rows {
    fn fill(&mut self, slot: usize, value: &[u8]) {
        self.value_mut(slot).copy_from_slice(value);
    }
}

/// An answer that lacks only the values of `reads`.
#[derive(Default)]
pub(super) struct Located<T> {
    pub answer: T,
    pub reads: Reads,
    /// The size that the answer will have.
    pub bytes: usize,
    /// A file that the index pointed to, and that is gone.
    missed: Option<FileNumber>,
    skips_cache: bool,
}

impl<T: Answer> Located<T> {
    fn want(&mut self, disk: &Disk, slot: usize, key: &[u8], pointer: Pointer) {
        if self.skips_cache
            || disk.values.cache().get(pointer, |value| self.answer.fill(slot, value)).is_none()
        {
            match disk.values.get(pointer.file) {
                Some(file) => self.reads.add(slot, key, pointer, file),
                None => self.missed = Some(pointer.file),
            }
        }
    }
}

impl Located<Values> {
    fn for_keys(keys: &[Vec<u8>]) -> Self {
        Self { answer: vec![None; keys.len()], ..Self::default() }
    }

    fn set(&mut self, disk: &Disk, slot: usize, key: &[u8], entry: Entry) {
        self.bytes += key.len() + entry.value_bytes();
        match entry {
            Entry::Inline(value) => self.answer.fill(slot, value),
            Entry::Pointer(pointer) => self.want(disk, slot, key, pointer),
        }
    }
}

impl Located<Rows> {
    #[inline]
    fn push(&mut self, disk: &Disk, key: &[u8], entry: Entry, limit: Limit) -> ControlFlow<()> {
        self.bytes += key.len() + entry.value_bytes();
        match entry {
            Entry::Inline(value) => self.answer.push(key, value, limit),
            Entry::Pointer(pointer) => {
                let flow = self.answer.push_blank(key, pointer.bytes, limit);
                self.want(disk, self.answer.len() - 1, key, pointer);
                flow
            }
        }
    }
}

/// Reads that never wait.
impl Disk {
    pub fn get_cached(
        &self,
        key: &[u8],
        cursor: &mut Cursor,
        value: &mut Vec<u8>,
    ) -> Result<Cached<bool>> {
        self.resident.get_cached(key, cursor, |entry| {
            let Some(entry) = entry else { return Cached::Hit(false) };
            let copied = self.cached_value(entry, |found| value.extend_from_slice(found));
            copied.map_or(Cached::Cold, |()| Cached::Hit(true))
        })
    }

    pub fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        cursor: &mut Cursor,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<Cached<()>> {
        let mut lacks_value = false;
        let outcome = self.resident.scan_cached(range, direction, cursor, |key, entry| {
            let flow = self.cached_value(entry, |value| visit(key, value));
            lacks_value = flow.is_none();
            flow.unwrap_or(ControlFlow::Break(()))
        })?;
        Ok(if lacks_value { Cached::Cold } else { outcome })
    }

    #[inline]
    fn cached_value<T>(&self, entry: Entry, take: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match entry {
            Entry::Inline(value) => Some(take(value)),
            Entry::Pointer(pointer) => self.values.cache().get(pointer, take),
        }
    }

    /// `None` if the read needs a thread.
    pub fn locate_keys(
        &self,
        keys: &[Vec<u8>],
        cursor: &mut Cursor,
    ) -> Result<Option<Located<Values>>> {
        let mut located = Located::for_keys(keys);
        for (slot, key) in keys.iter().enumerate() {
            let found = self.resident.get_cached(key, cursor, |entry| {
                Cached::Hit(entry.map(|entry| located.set(self, slot, key, entry)))
            })?;
            if found == Cached::Cold {
                return Ok(None);
            }
        }
        Ok(located.missed.is_none().then_some(located))
    }

    /// `None` if the read needs a thread.
    pub fn locate_rows(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        limit: Limit,
        cursor: &mut Cursor,
    ) -> Result<Option<Located<Rows>>> {
        let (mut located, mut is_long) = (Located::<Rows>::default(), false);
        let outcome = self.resident.scan_cached(range, direction, cursor, |key, entry| {
            is_long = located.answer.data().len() > INLINE_SCAN_BYTES_MAX;
            if is_long { ControlFlow::Break(()) } else { located.push(self, key, entry, limit) }
        })?;
        Ok((outcome != Cached::Cold && !is_long && located.missed.is_none()).then_some(located))
    }
}

/// Reads that block.
impl Disk {
    pub fn get(&self, keys: &[Vec<u8>], purpose: Purpose) -> Result<Values> {
        self.read(|| {
            look_up(|| {
                let mut located = Located::for_keys(keys);
                self.resident.get(&self.db, keys, purpose, |slot, it| {
                    located.set(self, slot, &keys[slot], it)
                })?;
                Ok(located)
            })
        })
    }

    pub fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Result<Rows> {
        self.read(|| {
            look_up(|| {
                let mut located = Located::<Rows>::default();
                self.resident.scan(
                    &self.db,
                    range.clone(),
                    direction,
                    Purpose::Read,
                    |key, it| located.push(self, key, it, limit),
                )?;
                Ok(located)
            })
        })
    }

    pub fn scan_stored(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        limit: Limit,
    ) -> Result<Rows> {
        let search = || {
            let mut located = Located::<Rows> { skips_cache: true, ..Located::default() };
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            index::scan(&self.db, options, range.clone(), direction, |key, stored| {
                Ok(located.push(self, key, Entry::decode(stored)?, limit))
            })?;
            Ok(located)
        };
        self.read(|| look_up(search))
    }
}

/// Runs `search`, and reads the values that it has located. The collector may have removed a file since the
/// search began, and then a new search finds where the value has gone.
fn look_up<T: Answer>(search: impl Fn() -> Result<Located<T>>) -> Result<T> {
    let mut missed_before = None;
    loop {
        let Located { mut answer, reads, missed, .. } = search()?;
        let Some(file) = missed else {
            return reads.run(|slot, value| answer.fill(slot, value)).map(|()| answer);
        };
        if missed_before.replace(file) == Some(file) {
            return Err(EngineError::Corrupt(format!("value file {file} is missing")));
        }
    }
}
