//! How much of each value file is still live, estimated from a sample.
//!
//! A write does not read what it replaces, so nobody knows when a value dies. But about
//! [`SAMPLES_IN_A_FILE`] evenly spaced values of each file are kept here by key, each with a weight
//! for the bytes that it stands for. A write or clear of such a key removes it. The estimates are
//! always current, cost no reads, and decide only *when* a file is collected.
//!
//! Both the files and the samples are rows of the index, so they change atomically with it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use rust_rocksdb::DB;
use twox_hash::XxHash3_64;

use super::index::{self, Changes, FILE_PREFIX, SAMPLE_PREFIX};
use super::values::{FileNumber, Pointer};
use crate::{EngineError, Result};

/// With this many samples, a file's live share is known to about 6%.
const SAMPLES_IN_A_FILE: u64 = 64;
/// What a file costs merely by existing, so that tiny ones are merged.
const FILE_OVERHEAD_BYTES: u64 = 64 << 10;

/// A lap of the [sweep](super::sweep), and a key in it.
pub(super) type Position = (u64, Vec<u8>);

#[derive(Default)]
pub(super) struct Usage {
    pub files: BTreeMap<FileNumber, FileUsage>,
    samples: BTreeMap<Vec<u8>, Sample>,
    /// No key from the start of this range up to its end is sampled. Writes come in key order, so
    /// this spares nearly all a search.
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
        Ok(Self { bytes, record_bytes, keys: begin..end, weight, live_weight: 0, empty_at })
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
        let mut usage = Self::default();
        index::scan_prefix(db, FILE_PREFIX, |number, stored| {
            usage.files.insert(postcard::from_bytes(number)?, FileUsage::load(stored)?);
            Ok(())
        })?;
        index::scan_prefix(db, SAMPLE_PREFIX, |key, stored| {
            let (file, weight) = postcard::from_bytes(stored)?;
            let stray = || EngineError::Corrupt(format!("value file {file} is sampled, but gone"));
            usage.files.get_mut(&file).ok_or_else(stray)?.live_weight += weight;
            usage.samples.insert(key.to_vec(), Sample { file, weight });
            Ok(())
        })?;
        Ok(usage)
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
        if &self.unsampled.start[..] <= key && key < &self.unsampled.end[..] {
            return;
        }
        self.remove_sample(key, changes);
        let next = self.samples.range::<[u8], _>((Excluded(key), Unbounded)).next();
        self.unsampled = key.to_vec()..next.map_or(crate::KEY_END, |(next, _)| next).to_vec();
    }

    pub fn on_clear(&mut self, range: Range<&[u8]>, changes: &mut Changes) {
        let cleared = self.samples.range::<[u8], _>((Included(range.start), Excluded(range.end)));
        let keys: Vec<_> = cleared.map(|(key, _)| key.clone()).collect();
        keys.iter().for_each(|key| self.remove_sample(key, changes));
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
            file.keys.start = key.to_vec();
        }
        if key >= &file.keys.end[..] {
            file.keys.end.clear();
            file.keys.end.extend(key.iter().chain(&[0]));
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
        let old = self.samples.insert(key.to_vec(), Sample { file: pointer.file, weight });
        assert!(old.is_none(), "the key's last value was not noted as dead");
        self.unsampled = Range::default();
    }

    /// Notes that a file is durable up to `bytes`.
    pub fn on_sync(&mut self, number: FileNumber, bytes: u64, changes: &mut Changes) {
        let file = self.files.get_mut(&number).expect("something was appended");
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

    fn remove_sample(&mut self, key: &[u8], changes: &mut Changes) {
        if let Some(Sample { file, weight }) = self.samples.remove(key) {
            self.files.get_mut(&file).expect("a sample's file is known").live_weight -= weight;
            changes.batch.delete([SAMPLE_PREFIX, key].concat());
        }
    }
}

fn file_key(number: FileNumber) -> Vec<u8> {
    postcard::to_extend(&number, FILE_PREFIX.to_vec()).expect("a Vec takes any write")
}
