//! Checking the files that only a start reads: the checkpoint and the journal.
//!
//! An open store has all that they hold in memory. So it repairs damage to them by itself, with a flush and a new
//! checkpoint. To report the damage would have the store closed, and its only good copy of those rows thrown away.

use super::checkpoint::Checkpoint;
use super::journal;
use super::store::Store;
use super::upkeep::Upkeep;
use crate::{EngineError, Result};

impl Store {
    /// Succeeds only if the store would open again. A quarantined store vouches for nothing, and is not read.
    pub fn ensure_startable(&self) -> Result<()> {
        if !self.is_sound() || !self.writer.lock().has_checkpoint {
            return Ok(());
        }
        match (self.index.records.diagnose)(&mut || self.check_start_files()) {
            Err(error @ EngineError::Corrupt(_)) => {
                tracing::warn!(%error, "storage replaces a corrupt file with what it has in memory");
                self.replace_start_files()?;
            }
            outcome => outcome?,
        }
        // Only upkeep removes value files.
        let _upkeep = self.upkeep.lock();
        let files = self.writer.lock().files.clone();
        let lengths = files.iter().map(|(number, file)| (*number, file.bytes));
        self.index.records.files.check_lengths(lengths.filter(|(_, bytes)| *bytes > 0))
    }

    fn check_start_files(&self) -> Result<()> {
        Checkpoint::check(&*self.folder)?;
        let extent = self.writer.lock().journal.clone();
        for (records, _) in extent.spans() {
            let outcome = journal::check_segment(&*self.folder, records.clone());
            // A checkpoint may have dropped the segment meanwhile.
            if outcome.is_err() && self.journal.lock().extent.segments.contains_key(&records.start)
            {
                return outcome;
            }
        }
        Ok(())
    }

    fn replace_start_files(&self) -> Result<()> {
        let free_bytes = self.folder.free_bytes()?;
        if !self.writer.lock().has_room_to_flush(free_bytes) {
            return Err(EngineError::DiskFull);
        }
        let mut first_kept = 0;
        self.with_journal(|journal| {
            journal.sync()?;
            journal.close_segment();
            first_kept = journal.extent.last + 1;
            Ok(())
        })?;
        let replace = || {
            let mut upkeep = Upkeep::begin(self, &|| {});
            while upkeep.flush_before(first_kept)? {}
            upkeep.checkpoint()
        };
        replace().inspect_err(|error| _ = self.after_step(Err(error.clone())))
    }
}
