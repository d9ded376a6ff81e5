//! How many bytes of each value file the index points to.
//!
//! The counts are exact for resident partitions. In one that is paged out, a value that has been replaced counts
//! until a merge meets it. So a count is never too low, and a file whose count is zero can go.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::layer::Layer;
use super::leaf::{self, Entry};
use super::run::Run;
use crate::values::FileNumber;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FileUsage {
    /// Its durable length.
    pub bytes: u64,
    pub live_bytes: u64,
    /// What its runs take, or what runs point to in it, hidden or not. A checkpoint has this as its live bytes.
    #[serde(skip)]
    pub flushed_bytes: u64,
    /// Whether it has runs. Otherwise it has large values.
    pub has_runs: bool,
    /// What a [census](super::census) has found to be live, less what the collector has moved since.
    #[serde(skip)]
    pub measured_bytes: Option<u64>,
}

impl FileUsage {
    /// About how much the collector must copy to be rid of the file. It is zero only if the file can go as it is.
    pub fn bytes_to_move(&self) -> u64 {
        self.live_bytes.min(self.measured_bytes.map_or(u64::MAX, |it| it.max(1)))
    }
}

/// Changes of the live bytes, by file.
#[derive(Clone, Default)]
pub struct Tally(FxHashMap<FileNumber, i64>);

impl Tally {
    /// Of the records that the rows of `layer` point to.
    pub fn of(layer: &Layer) -> Self {
        let mut tally = Self::default();
        layer.leaves().flat_map(|it| leaf::entries(it)).for_each(|entry| tally.count(entry, 1));
        tally
    }

    /// Counts the runs' own records.
    pub fn count_runs(&mut self, runs: &[Run], sign: i64) {
        runs.iter().for_each(|run| self.add(run.directory.file, sign * run.bytes as i64));
    }

    pub fn add(&mut self, file: FileNumber, bytes: i64) {
        *self.0.entry(file).or_default() += bytes;
    }

    /// Counts an entry that the index has gained, with a `sign` of 1, or lost, with -1.
    pub fn count(&mut self, entry: Entry, sign: i64) {
        if let Entry::Pointer(pointer) = entry {
            self.add(pointer.file, sign * pointer.record_bytes() as i64);
        }
    }

    pub fn absorb(&mut self, other: &Self, sign: i64) {
        other.0.iter().for_each(|(file, bytes)| self.add(*file, sign * bytes));
    }

    pub fn apply(&self, files: &mut BTreeMap<FileNumber, FileUsage>, sign: i64) {
        self.apply_to(files, sign, |file| &mut file.live_bytes);
    }

    pub fn apply_flushed(&self, files: &mut BTreeMap<FileNumber, FileUsage>) {
        self.apply_to(files, 1, |file| &mut file.flushed_bytes);
    }

    /// A row that is hidden may point to a file that has gone, which is ignored.
    fn apply_to(
        &self,
        files: &mut BTreeMap<FileNumber, FileUsage>,
        sign: i64,
        count_of: impl Fn(&mut FileUsage) -> &mut u64,
    ) {
        for (number, bytes) in &self.0 {
            if let Some(count) = files.get_mut(number).map(&count_of) {
                let sum = count.checked_add_signed(sign * bytes);
                *count = sum.expect("a record was counted as garbage twice");
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        20 * self.0.capacity()
    }
}
