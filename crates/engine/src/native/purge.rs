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
        if self.files.range(..file).next().is_some() {
            return Ok(false);
        } else if self.flush_before(record)? {
            return Ok(true);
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
        for (&number, file) in self.files.range(..self.purge.map_or(0, |purge| purge.file)) {
            if moved_bytes <= lap_bytes && file.live_bytes > 0 && !self.streams.is_lent(number) {
                moved_bytes += file.live_bytes;
                victims.insert(number);
            }
        }
    }
}
