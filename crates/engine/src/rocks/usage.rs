//! How much of each value file is still live, estimated from a sample.
//!
//! A write does not read what it replaces, so nobody knows when a value dies. But about
//! [`SAMPLES_IN_A_FILE`] evenly spaced values of each file are kept here by key, each with a weight
//! for the bytes that it stands for. A write or clear of such a key removes it. The estimates are
//! always current, cost no reads, and decide only *when* a file is collected.
//!
//! Both the files and the samples are rows of the index, so they change atomically with it. Keys may
//! be long, so memory has only their beginnings.
#![allow(clippy::disallowed_types, reason = "no client may know which keys have the same hash")]

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Bound::{Included, Unbounded};
use std::ops::{ControlFlow, Range};

use rust_rocksdb::{DB, ReadOptions};
use twox_hash::XxHash3_64;

use super::index::{self, Changes, FILE_PREFIX, SAMPLE_PREFIX};
use super::store::Disk;
use crate::values::{FileNumber, Pointer};
use crate::{Direction, EngineError, Result};

/// With this many samples, a file's live share is known to about 6%.
const SAMPLES_IN_A_FILE: u64 = 64;
/// What a file costs merely by existing, so that tiny ones are merged.
const FILE_OVERHEAD_BYTES: u64 = 64 << 10;
/// So much of a sample's key is kept, and so much of the bounds of a file's keys.
const HEAD_BYTES: usize = 48;
const BOUND_BYTES: usize = 256;

/// A lap of the [sweep](super::sweep), and a key in it.
pub(super) type Position = (u64, Vec<u8>);

#[derive(Default)]
pub(super) struct Usage {
    pub files: BTreeMap<FileNumber, FileUsage>,
    /// By [`Self::name`].
    samples: BTreeMap<Vec<u8>, Sample>,
    hasher: RandomState,
    /// No sampled key has its head in this range. Writes come in key order, so this spares nearly
    /// all a search.
    unsampled: Range<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct FileUsage {
    /// The file's durable length.
    pub bytes: u64,
    /// The file's durable length without padding.
    record_bytes: u64,
    /// A range that has all the file's keys.
    pub keys: Range<Vec<u8>>,
    /// The weight of all the file's samples, live or not. The next is taken when the records get
    /// that far.
    weight: u64,
    live_weight: u64,
    /// Of a victim: where the sweep will have moved its last live value.
    pub empty_at: Option<Position>,
}

struct Sample {
    file: FileNumber,
    weight: u64,
}

impl FileUsage {
    pub fn is_victim(&self) -> bool {
        self.empty_at.is_some()
    }

    /// Only a victim's row has `empty_at`, at its end.
    pub fn store(&self, number: FileNumber, changes: &mut Changes) {
        let Self { bytes, record_bytes, keys, weight, .. } = self;
        let row = (bytes, record_bytes, weight, &keys.start, &keys.end);
        match &self.empty_at {
            None => changes.put_own(&file_key(number), &row),
            Some(empty_at) => changes.put_own(&file_key(number), &(row, empty_at)),
        }
    }

    fn load(stored: &[u8]) -> Result<Self> {
        let ((bytes, record_bytes, weight, begin, end), rest) = postcard::take_from_bytes(stored)?;
        let empty_at = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        // Older releases stored whole keys.
        let empty_at = empty_at.map(|(lap, key)| (lap, short_end(key)));
        let keys = short_start(begin)..short_end(end);
        Ok(Self { bytes, record_bytes, keys, weight, live_weight: 0, empty_at })
    }

    pub fn has_dead_values(&self) -> bool {
        self.live_weight < self.weight
    }

    pub fn live_bytes(&self) -> u64 {
        (self.record_bytes as f64 * self.live_weight as f64 / self.weight.max(1) as f64) as u64
    }

    pub fn garbage_bytes(&self) -> u64 {
        (self.bytes + FILE_OVERHEAD_BYTES).saturating_sub(self.live_bytes())
    }

    pub fn live_share(&self) -> f64 {
        self.live_bytes() as f64 / (self.bytes + FILE_OVERHEAD_BYTES) as f64
    }
}

impl Usage {
    pub fn load(db: &DB) -> Result<Self> {
        let mut usage = Self { files: Self::load_files(db)?, ..Self::default() };
        index::scan_prefix(db, SAMPLE_PREFIX, |key, stored| {
            let (file, weight) = postcard::from_bytes(stored)?;
            let stray = || EngineError::Corrupt(format!("value file {file} is sampled, but gone"));
            usage.files.get_mut(&file).ok_or_else(stray)?.live_weight += weight;
            usage.samples.insert(usage.name(key), Sample { file, weight });
            Ok(())
        })?;
        Ok(usage)
    }

    /// Without their samples, so that nothing counts as live.
    pub fn load_files(db: &DB) -> Result<BTreeMap<FileNumber, FileUsage>> {
        let mut files = BTreeMap::new();
        index::scan_prefix(db, FILE_PREFIX, |number, stored| {
            files.insert(postcard::from_bytes(number)?, FileUsage::load(stored)?);
            Ok(())
        })?;
        Ok(files)
    }

    pub fn is_victim(&self, number: FileNumber) -> bool {
        self.files.get(&number).is_some_and(FileUsage::is_victim)
    }

    pub fn file_bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes).sum()
    }

    pub fn live_bytes(&self) -> u64 {
        self.files.values().map(FileUsage::live_bytes).sum()
    }

    /// Notes that whatever value `key` had is dead.
    pub fn on_change(&mut self, key: &[u8], changes: &mut Changes) {
        let from = head(key);
        if &self.unsampled.start[..] <= from && from < &self.unsampled.end[..] {
            return;
        }
        if self.forget_sample(key) {
            changes.batch.delete([SAMPLE_PREFIX, key].concat());
        }
        self.unsampled =
            from.to_vec()..self.first_head_from(from).unwrap_or(crate::KEY_END).to_vec();
    }

    /// It must come before any other change to `range` in `changes`, since it asks the index.
    pub fn on_clear(
        &mut self,
        Disk { db, resident, tombstones, .. }: &Disk,
        range: Range<&[u8]>,
        changes: &mut Changes,
    ) -> Result<()> {
        if self.first_head_from(head(range.start)).is_none_or(|first| first >= range.end) {
            return Ok(());
        }
        let [start, end] = [range.start, range.end].map(|key| [SAMPLE_PREFIX, key].concat());
        tombstones.clear(db, resident, &start..&end, changes);
        let options = ReadOptions::default();
        let forget = |row: &[u8], _: &[u8]| {
            self.forget_sample(&row[SAMPLE_PREFIX.len()..]);
            Ok(ControlFlow::Continue(()))
        };
        index::scan(db, options, &start..&end, Direction::Forward, forget).map(drop)
    }

    /// Notes a new value, in a file that is to grow to `file_bytes_max`. It follows
    /// [`Self::on_change`] of its key.
    pub fn on_append(
        &mut self,
        key: &[u8],
        pointer: Pointer,
        file_bytes_max: u64,
        changes: &mut Changes,
    ) {
        let file = self.files.entry(pointer.file).or_default();
        assert!(!file.is_victim(), "the sweep would miss a value that is added to a victim");
        if file.record_bytes == 0 || key < &file.keys.start[..] {
            file.keys.start = short_start(key);
        }
        if key >= &file.keys.end[..] {
            file.keys.end = short_end(&[&key[..key.len().min(BOUND_BYTES)], &[0]].concat());
        }
        file.record_bytes += pointer.record_bytes();
        let Some(overdue) = file.record_bytes.checked_sub(file.weight + 1) else { return };
        // Uneven steps, or values that take turns to die might always or never be sampled.
        let step = file_bytes_max / SAMPLES_IN_A_FILE;
        let weight =
            overdue + 1 + XxHash3_64::oneshot_with_seed(pointer.offset, key) % step + step / 2;
        file.weight += weight;
        file.live_weight += weight;
        changes.put_own(&[SAMPLE_PREFIX, key].concat(), &(pointer.file, weight));
        let old = self.samples.insert(self.name(key), Sample { file: pointer.file, weight });
        assert!(old.is_none(), "the key's last value was not noted as dead");
        self.unsampled = Range::default();
    }

    /// Notes that a file is durable up to `bytes`. What [`Self::on_append`] has not heard of is garbage.
    pub fn on_sync(&mut self, number: FileNumber, bytes: u64, changes: &mut Changes) {
        let file = self.files.entry(number).or_default();
        file.bytes = bytes;
        file.store(number, changes);
    }

    /// Forgets a file that nothing points to any more, and returns its length.
    pub fn remove_file(&mut self, number: FileNumber, changes: &mut Changes) -> u64 {
        let file = self.files.remove(&number).expect("the file is known");
        assert_eq!(file.live_weight, 0, "the collector has missed a live value");
        changes.batch.delete(file_key(number));
        file.bytes
    }

    /// Says whether the key was sampled.
    fn forget_sample(&mut self, key: &[u8]) -> bool {
        let Some(Sample { file, weight }) = self.samples.remove(&self.name(key)) else {
            return false;
        };
        self.files.get_mut(&file).expect("a sample's file is known").live_weight -= weight;
        true
    }

    /// A short key itself, and otherwise its head and a hash that is too long to collide.
    fn name(&self, key: &[u8]) -> Vec<u8> {
        if key.len() <= HEAD_BYTES {
            return key.to_vec();
        }
        let hash = [0, 1].map(|half| self.hasher.hash_one((half, key)).to_le_bytes());
        [head(key), hash.as_flattened()].concat()
    }

    fn first_head_from(&self, from: &[u8]) -> Option<&[u8]> {
        self.samples
            .range::<[u8], _>((Included(from), Unbounded))
            .next()
            .map(|(name, _)| head(name))
    }
}

fn head(key: &[u8]) -> &[u8] {
    &key[..key.len().min(HEAD_BYTES)]
}

/// A short key that is no later than `start`.
fn short_start(start: &[u8]) -> Vec<u8> {
    start[..start.len().min(BOUND_BYTES)].to_vec()
}

/// `end` if it is short, and otherwise a short key after all that begin as it does. It is never
/// beyond [`crate::KEY_END`].
pub(super) fn short_end(end: &[u8]) -> Vec<u8> {
    let Some((kept, [_, ..])) = end.split_at_checked(BOUND_BYTES) else { return end.to_vec() };
    match kept.iter().rposition(|byte| *byte < u8::MAX) {
        Some(last) => [&kept[..last], &[kept[last] + 1]].concat(),
        None => crate::KEY_END.to_vec(),
    }
}

fn file_key(number: FileNumber) -> Vec<u8> {
    postcard::to_extend(&number, FILE_PREFIX.to_vec()).expect("a Vec takes any write")
}
