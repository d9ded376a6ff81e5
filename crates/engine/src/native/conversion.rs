//! Opening a store whose index may be RocksDB's. The value files stay as they are.
//!
//! Such a store is first *adopted*: it gets partitions that read the [old index](super::old_index) in place, which
//! takes no room. Upkeep then rewrites them in key order, and frees the old tables as it passes them. So a store
//! that is damaged, or whose disk is too full, serves and takes writes all the same.
//!
//! Until the first checkpoint the old store is whole, and from then on the new one is.

use std::ops::{ControlFlow, Range};
use std::path::Path;

use super::checkpoint::{self, Checkpoint, StoredPartition};
use super::journal;
use super::leaf::{self, Entry};
use super::old_index::{OldIndex, OldVisitor};
use super::recovery::has_found_room;
use super::run::Run;
use super::store::{Condition, Setting, Store};
use super::upkeep::Upkeep;
use super::usage::{FileUsage, Tally};
use super::writer::Writer;
use crate::{Direction, EngineError, KEY_END, Result, rocks};

/// Reading a partition of the old index takes memory for its whole keys. So it has at most this many times a
/// partition's bytes of those.
const KEY_BYTES_FACTOR: usize = 4;

impl OldIndex for rocks::Index {
    fn scan(&self, range: Range<&[u8]>, direction: Direction, visit: OldVisitor) -> Result<()> {
        self.scan(range, direction, |key, it| {
            visit(key, it.map_or_else(Entry::Pointer, Entry::Inline))
        })
    }

    fn releasable_bytes(&self) -> u64 {
        self.releasable_bytes()
    }

    fn release_before(&mut self, key: &[u8]) -> Result<()> {
        self.release_before(key)
    }

    fn remove(self: Box<Self>) -> Result<()> {
        (*self).remove()
    }
}

pub fn open(path: &Path, setting: Setting) -> Result<Store> {
    let (names, is_sound) = (setting.folder.list()?, setting.condition == Condition::Sound);
    if !names.iter().any(|name| rocks::is_index_file(name)) {
        return Store::open(setting, None);
    }
    let is_native = |name: &String| {
        [checkpoint::NAME, checkpoint::COPY_NAME, journal::MARK, journal::SUFFIX]
            .iter()
            .any(|it| name.ends_with(it))
    };
    let (cache_bytes, mut old) = (setting.budget.memory_bytes / 32, None);
    let is_adopted = names.iter().any(is_native);
    (setting.diagnose)(&mut || {
        old = if is_adopted {
            let stored = Checkpoint::read(&*setting.folder, setting.condition)?;
            let mut runs = stored.into_iter().flat_map(|it| it.partitions).flat_map(|it| it.runs);
            runs.find(Run::is_old_index)
                .map(|run| reopen(path, cache_bytes, run, is_sound))
                .transpose()?
        } else {
            rocks::Index::inspect(path, cache_bytes)?
        };
        Ok(())
    })?;
    match old {
        Some(old) if is_adopted => convert(Store::open(setting, Some(Box::new(old)))?),
        Some(old) if is_sound => convert(adopt(old, setting)?),
        Some(old) => adopt_damaged(old, setting),
        None => {
            let store = Store::open(setting, None)?;
            if is_sound {
                rocks::remove_index(&*store.folder)?;
            }
            Ok(store)
        }
    }
}

fn reopen(path: &Path, cache_bytes: usize, run: Run, is_sound: bool) -> Result<rocks::Index> {
    let old = rocks::Index::reopen(path, cache_bytes)?;
    if Run::old_index(old.fingerprint()?).directory != run.directory {
        Err(EngineError::Corrupt("the old index has lost tables".into()))
    } else if is_sound && run.rows == 0 {
        Err(EngineError::Corrupt("the store was written to in quarantine".into()))
    } else {
        Ok(old)
    }
}

fn adopt(old: rocks::Index, setting: Setting) -> Result<Store> {
    let mut checkpoint = Checkpoint::blank();
    (setting.diagnose)(&mut || {
        survey(&old, setting.budget.partition_bytes()).map(|found| checkpoint = found)
    })?;
    let has_room = has_found_room(old.clear_away_unknown_files())?;
    let mut store = Store::new(Writer::at(checkpoint, &setting, Some(Box::new(old)))?, setting);
    if !has_room {
        // The first checkpoint would condemn the files that could not be set aside.
        store.writer.get_mut().failure = Some(EngineError::DiskFull);
        return Ok(store);
    }
    store.settle()?;
    Ok(store)
}

/// Converts as much as there is room for.
fn convert(store: Store) -> Result<Store> {
    if !store.is_sound() || store.writer.lock().failure.is_some() {
        return Ok(store);
    }
    let convert = || {
        let mut upkeep = Upkeep::begin(&store, &|| {});
        while upkeep.convert(store.folder.free_bytes()?)? {}
        if upkeep.has_checkpoint { Ok(()) } else { upkeep.checkpoint() }
    };
    has_found_room(convert())?;
    Ok(store)
}

/// Reads the whole index, to cut it into partitions and count the live bytes of each value file.
fn survey(old: &rocks::Index, partition_bytes: usize) -> Result<Checkpoint> {
    let usage = |(number, bytes)| (number, FileUsage { bytes, ..FileUsage::default() });
    let mut files = old.value_files()?.into_iter().map(usage).collect();
    let empty = Run::old_index(old.fingerprint()?);
    let (mut partitions, mut run, mut tally) = (Vec::new(), empty, Tally::default());
    let (mut previous, mut encoded, mut key_bytes) = (Vec::new(), Vec::new(), 0);
    OldIndex::scan(old, &[]..KEY_END, Direction::Forward, &mut |key, entry| {
        if (run.bytes as usize).max(key_bytes / KEY_BYTES_FACTOR) >= partition_bytes {
            partitions.push(StoredPartition { end: key.into(), replay_from: 1, runs: vec![run] });
            (run, key_bytes) = (empty, 0);
        }
        encoded.clear();
        leaf::push(&mut encoded, &previous, (key, entry));
        key.clone_into(&mut previous);
        key_bytes += key.len();
        run.bytes += encoded.len() as u64;
        run.rows += 1;
        run.value_bytes += entry.pointer().map_or(0, |it| it.record_bytes());
        tally.count(entry, 1);
        ControlFlow::Continue(())
    })?;
    let runs = Vec::from_iter((run.rows > 0).then_some(run));
    partitions.push(StoredPartition { end: KEY_END.into(), replay_from: 1, runs });
    tally.apply(&mut files, 1);
    Ok(Checkpoint { metadata: old.metadata()?, files, partitions, ..Checkpoint::blank() })
}

/// A damaged index cannot be surveyed, so it becomes one partition of unknown size, and is never converted.
fn adopt_damaged(old: rocks::Index, setting: Setting) -> Result<Store> {
    let mut checkpoint = Checkpoint { metadata: old.metadata()?, ..Checkpoint::blank() };
    checkpoint.partitions[0].runs.push(Run::old_index(old.fingerprint()?));
    Ok(Store::new(Writer::at(checkpoint, &setting, Some(Box::new(old)))?, setting))
}
