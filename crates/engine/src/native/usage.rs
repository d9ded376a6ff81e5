//! How many bytes of each value file the index points to.
//!
//! The counts are exact for resident partitions. In one that is paged out, a value that has been replaced counts
//! until a merge meets it. So a count is never too low, and a file whose count is zero can go.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::leaf::Entry;
use crate::values::FileNumber;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FileUsage {
    /// Its durable length.
    pub bytes: u64,
    pub live_bytes: u64,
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

    /// A row that is hidden may point to a file that has gone, which is ignored.
    pub fn apply(&self, files: &mut BTreeMap<FileNumber, FileUsage>, sign: i64) {
        for (number, bytes) in &self.0 {
            if let Some(file) = files.get_mut(number) {
                let live_bytes = file.live_bytes.checked_add_signed(sign * bytes);
                file.live_bytes = live_bytes.expect("a record was counted as garbage twice");
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        20 * self.0.capacity()
    }
}
