//! Reading the index of a store of layout 2, which RocksDB wrote, so that the store can be converted.
//!
//! `layout` has its rows, `inspection` finds damage, and `set_aside` keeps what a damaged index may have lost.

mod inspection;
mod layout;
mod manifest;
mod set_aside;

use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use ledgerline_engine::files::RealFolder;
use ledgerline_engine::values::ValueFiles;
use ledgerline_engine::{
    Direction, EngineError, OldIndex, OldLayout, OldTables, OldVisitor, Result, remove_old_index,
};
use rust_rocksdb::{DB, ErrorKind, LiveFile};

use self::layout::{METADATA_KEY, ValueFileLengths};

/// For [`NativeEngine::converting`](ledgerline_engine::NativeEngine::converting).
pub const OLD_LAYOUT: OldLayout = OldLayout { inspect: Index::inspect, reopen: Index::reopen };

struct Index {
    db: DB,
    folder: PathBuf,
    /// The tables that only a search for their own keys opens.
    sorted_tables: Vec<LiveFile>,
    has_released: bool,
}

impl Index {
    fn inspect(folder: &Path, cache_bytes: usize) -> Result<Option<Box<dyn OldTables>>> {
        if inspection::is_blank(folder)? {
            return Ok(None);
        }
        inspection::undo_torn_change(folder, cache_bytes)?;
        let db = inspection::open_index(folder, cache_bytes)?;
        inspection::sync_manifest(folder)?;
        Self::boxed(db, folder).map(Some)
    }

    fn reopen(folder: &Path, cache_bytes: usize) -> Result<Box<dyn OldTables>> {
        let mut options = layout::options(cache_bytes);
        options.set_paranoid_checks(false);
        Self::boxed(DB::open_for_read_only(&options, folder, false).map_err(judge)?, folder)
    }

    fn boxed(db: DB, folder: &Path) -> Result<Box<dyn OldTables>> {
        let mut sorted_tables = db.live_files().map_err(judge)?;
        sorted_tables.retain(|table| table.level > 0);
        let is_released =
            |it: &mut LiveFile| path_of(folder, it).metadata().is_ok_and(|it| it.len() == 0);
        let has_released = sorted_tables.extract_if(.., is_released).count() > 0;
        Ok(Box::new(Self { db, folder: folder.into(), sorted_tables, has_released }))
    }
}

impl OldTables for Index {
    fn fingerprint(&self) -> Result<u64> {
        let hash = |table: &LiveFile| twox_hash::XxHash3_64::oneshot(table.name.as_bytes());
        Ok(self.db.live_files().map_err(judge)?.iter().map(hash).fold(0, u64::wrapping_add))
    }

    fn metadata(&self) -> Result<Option<Vec<u8>>> {
        self.db.get(METADATA_KEY).map_err(judge)
    }

    fn value_files(&self) -> Result<ValueFileLengths> {
        let known = layout::value_files(&self.db)?;
        ValueFiles::open(RealFolder::new(&self.folder))?.check_lengths(known.clone())?;
        Ok(known)
    }

    fn clear_away_unknown_files(&self) -> Result<()> {
        if !inspection::is_vouched_for(&self.folder) {
            set_aside::unknown_files(&self.db, &self.folder)?;
        }
        Ok(set_aside::unknown_tables(&self.db, &self.folder)?
            .iter()
            .try_for_each(fs::remove_file)?)
    }
}

impl OldIndex for Index {
    fn scan(&self, range: Range<&[u8]>, direction: Direction, visit: OldVisitor) -> Result<()> {
        let mut visit = |key: &[u8], stored: &[u8]| Ok(visit(key, layout::decode(stored)?));
        if range.end.strip_suffix(&[0]) == Some(range.start) {
            // A get passes by the bad blocks of tables whose filters lack the key.
            return self
                .db
                .get(range.start)
                .map_err(judge)?
                .iter()
                .try_for_each(|it| visit(range.start, it).map(drop));
        } else if direction == Direction::Forward || !self.has_released {
            return layout::scan(&self.db, range, direction, visit);
        }
        // A cursor that goes backward looks one key beyond its range, where a table may have been released.
        let mut rows = Vec::new();
        layout::scan(&self.db, range, Direction::Forward, |key, stored| {
            rows.push((key.to_vec(), stored.to_vec()));
            Ok(ControlFlow::Continue(()))
        })?;
        while let Some((key, stored)) = rows.pop()
            && visit(&key, &stored)?.is_continue()
        {}
        Ok(())
    }

    /// Each level has a table that stays until the conversion has passed all of it.
    fn releasable_bytes(&self) -> u64 {
        let levels = self.sorted_tables.iter().map(|table| table.level).max().unwrap_or(0);
        let sizes = |level| {
            self.sorted_tables.iter().filter(move |it| it.level == level).map(|it| it.size as u64)
        };
        (1..=levels).map(|level| sizes(level).sum::<u64>() - sizes(level).max().unwrap_or(0)).sum()
    }

    /// Empties the tables that end before `key`. Removing one would free nothing while RocksDB has it open.
    fn release_before(&mut self, key: &[u8]) -> Result<()> {
        let is_passed =
            |table: &mut LiveFile| table.end_key.as_deref().is_some_and(|end| end < key);
        for table in self.sorted_tables.extract_if(.., is_passed) {
            let file = fs::File::options().write(true).open(path_of(&self.folder, &table))?;
            if ledgerline_engine::files::File::links(&file)? == 1 {
                self.has_released = true;
                file.set_len(0)?;
            }
        }
        Ok(())
    }

    fn remove(self: Box<Self>) -> Result<()> {
        drop(self.db);
        Ok(remove_old_index(&*RealFolder::new(self.folder))?)
    }
}

fn path_of(folder: &Path, table: &LiveFile) -> PathBuf {
    folder.join(table.name.trim_start_matches('/'))
}

fn judge(error: rust_rocksdb::Error) -> EngineError {
    let kind = error.kind();
    let message = error.into_string();
    if message.contains("No space left on device") || message.contains("Disk quota exceeded") {
        EngineError::DiskFull
    } else if kind == ErrorKind::Corruption || message.contains("No such file or directory") {
        EngineError::Corrupt(message)
    } else {
        EngineError::Io(message)
    }
}
