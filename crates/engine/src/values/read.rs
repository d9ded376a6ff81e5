//! Reading many values with few requests to the disk, and few waits for it.
//!
//! Rows that were written together, or collected together, are neighbours in a file. So values are read in the
//! order of their places, a [`Wave`] at a time.

use std::cmp::Reverse;
use std::sync::Arc;

use super::wave::Wave;
use super::{Cache, Pointer, ValueFile, hash_key};
use crate::{EngineError, Result};

const BULK_BYTES_MIN: usize = 256 << 10;

/// Values that are wanted.
#[derive(Clone, Default)]
pub struct Reads(Vec<Read>);

/// Those that are still to be delivered, with the next one last.
pub(super) struct SortedReads(Vec<Read>);

#[derive(Clone)]
pub(super) struct Read {
    pub slot: usize,
    key_hash: u64,
    pub pointer: Pointer,
    pub file: Arc<ValueFile>,
}

impl Reads {
    /// `slot` is the caller's name for the value.
    pub fn add(&mut self, slot: usize, key: &[u8], pointer: Pointer, file: Arc<ValueFile>) {
        self.0.push(Read { slot, key_hash: hash_key(key), pointer, file });
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|read| read.pointer.bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Delivers each value with its slot, in any order. It blocks, and leaves the cache alone.
    pub fn run(self, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        self.each(|read, value| deliver(read.slot, value))
    }

    /// Like [`Self::run`], and it puts the values in their cache.
    pub fn run_and_cache(self, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        let keep = self.caching();
        self.each(|read, value| {
            keep(&read.file.cache, read.pointer, value);
            deliver(read.slot, value);
        })
    }

    /// A long scan would flood the cache, with values that were cheap to read together.
    pub(super) fn caching(&self) -> fn(&Cache, Pointer, &[u8]) {
        if self.bytes() > BULK_BYTES_MIN { Cache::offer } else { Cache::insert }
    }

    fn each(self, mut deliver: impl FnMut(&Read, &[u8])) -> Result<()> {
        let mut reads = self.sorted();
        while let Some(mut wave) = reads.next_wave() {
            if wave.extents.len() > 1 && wave.has_descriptors() {
                wave = super::ring::read_blocking(wave)?;
            }
            wave.read_rest()?;
            reads.deliver(wave, &mut deliver)?;
        }
        Ok(())
    }

    pub(super) fn sorted(mut self) -> SortedReads {
        self.0.sort_unstable_by_key(|Read { pointer, .. }| {
            Reverse((pointer.file, pointer.offset, pointer.bytes))
        });
        SortedReads(self.0)
    }
}

impl SortedReads {
    pub fn are_on_a_real_disk(&self) -> bool {
        self.0.last().is_some_and(|read| read.file.file.is_on_a_real_disk())
    }

    pub fn next_wave(&self) -> Option<Wave> {
        let mut wave = (!self.0.is_empty()).then(Wave::default)?;
        _ = self.0.iter().rev().all(|read| wave.add(&read.file, read.pointer));
        Some(wave)
    }

    /// Checks and delivers the values of the [next wave](Self::next_wave), which has been read.
    pub fn deliver(&mut self, wave: Wave, mut deliver: impl FnMut(&Read, &[u8])) -> Result<()> {
        for record in wave.records() {
            let read = self.0.pop().expect("the wave was made of these reads");
            let (value, checksum) = record.split_at(read.pointer.bytes);
            if checksum != read.pointer.checksum(read.key_hash, value) {
                return Err(EngineError::Corrupt(format!("{:?} fails its checksum", read.pointer)));
            }
            deliver(&read, value);
        }
        wave.keep_for_reuse();
        Ok(())
    }
}
