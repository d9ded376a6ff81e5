//! Purging: replacing every file of a store, so that no file keeps a value that was cleared before the purge began.
//!
//! The collector and the journal's bound go by size, and may leave a little garbage for ever. A purge marks all
//! present files as *stale*. The collector takes those as victims too, and upkeep flushes what the old journal holds.
//! No new file takes a dead one's blocks meanwhile. Nothing of this is stored: a purge is due by the age of the files.

use std::collections::BTreeSet;

use super::journal::Sequence;
use super::store::Store;
use super::upkeep::Upkeep;
use super::writer::Writer;
use crate::Result;
use crate::values::FileNumber;

/// The first value file and the first record of the journal that are not stale.
#[derive(Clone, Copy)]
pub struct Purge {
    file: FileNumber,
    record: Sequence,
}

impl Store {
    /// Does nothing while a purge is under way.
    pub fn begin_purge(&self) -> Result<()> {
        // A step that is under way could carry a cleared value into a new file.
        let (_collector, _upkeep) = (self.collector.lock(), self.upkeep.lock());
        if !self.is_sound() || self.writer.lock().purge.is_some() {
            return Ok(());
        }
        self.with_journal(|journal| {
            journal.sync()?;
            journal.close_segment();
            let mut writer = self.writer.lock();
            let purge = Purge { file: writer.next_file, record: journal.extent.last + 1 };
            writer.purge = writer.has_checkpoint.then_some(purge);
            Ok(())
        })
    }
}

impl Upkeep<'_> {
    /// Does upkeep's next step of a purge, and says whether there was any.
    pub fn advance_purge(&mut self) -> Result<bool> {
        let Some(Purge { file, record }) = self.purge else { return Ok(false) };
        self.streams.open.retain(|_, appender| appender.number >= file);
        // The journal goes first, since the node may restart more often than all values can be moved.
        if !self.journal.segments_before(record).is_empty() {
            if !self.flush_before(record)? {
                self.checkpoint()?;
            }
            return Ok(true);
        } else if self.files.range(..file).next().is_some() {
            return Ok(false);
        }
        self.checkpoint()?;
        while let Some(spare) = self.streams.spares.pop_back() {
            self.unlocked(|it| it.index.records.files.remove_retired(spare).map(&it.free))?;
        }
        self.purge = None;
        Ok(true)
    }
}

impl Writer {
    /// Adds the oldest stale files to a lap's `victims`, until about `lap_bytes` more are to be moved.
    pub fn add_stale_victims(&self, victims: &mut BTreeSet<FileNumber>, lap_bytes: u64) {
        let mut moved_bytes = 0;
        for (number, bytes) in self.stale_files() {
            if moved_bytes <= lap_bytes {
                moved_bytes += bytes;
                victims.insert(number);
            }
        }
    }

    /// The stale files that the collector can empty now, oldest first, each with what it has to move.
    pub fn stale_files(&self) -> impl Iterator<Item = (FileNumber, u64)> {
        let stale = self.files.range(..self.purge.map_or(0, |purge| purge.file));
        let stale = stale.map(|(number, file)| (*number, file.bytes_to_move()));
        stale.filter(|&(number, bytes)| bytes > 0 && !self.streams.is_lent(number))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{budget::Budget, twin::setting};
    use super::*;
    use crate::SimpleBatch;

    /// The disk always has a tebibyte free.
    fn begin_purge(disk_reserve_bytes: u64) -> Store {
        let budget = Budget::new(1 << 20, disk_reserve_bytes);
        let store = Store::open(setting(&Arc::default(), budget), None).unwrap();
        let rows = (0..200).map(|row| (vec![row], Some(vec![row; 10_000]))).collect();
        store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        store.begin_purge().unwrap();
        store
    }

    /// Each step that finds nothing to do costs an idle store a quarter of a second.
    #[test]
    fn a_purge_of_two_megabytes_never_rests() {
        let store = begin_purge(0);
        while store.tend(&|| {}) || store.collect(&|| {}) {}
        assert!(store.writer.lock().purge.is_none());
    }

    #[test]
    fn a_purge_ends_on_a_disk_with_little_more_than_its_reserve() {
        let store = begin_purge(3 << 38);
        while store.tend(&|| {}) || store.collect(&|| {}) || store.collect(&|| {}) {}
        assert!(store.writer.lock().purge.is_none());
    }

    /// A node may restart more often than its whole store can be rewritten.
    #[test]
    fn the_journal_is_purged_before_any_value_is_moved() {
        let store = begin_purge(0);
        while store.tend(&|| {}) {}
        assert_eq!(store.writer.lock().journal.bytes(), 0);
    }
}
