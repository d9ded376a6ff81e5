//! Opening a store whose index may be RocksDB's. The value files stay as they are.
//!
//! Such a store is first *adopted*: it gets partitions that read the [old index](super::old_index) in place, which
//! takes no room. Upkeep then rewrites them in key order, and frees the old tables as it passes them. So a store
//! that is damaged, or whose disk is too full, serves and takes writes all the same.
//!
//! Until the first checkpoint the old store is whole, and from then on the new one is.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::path::Path;

use super::checkpoint::{self, Checkpoint, StoredPartition};
use super::journal;
use super::leaf;
use super::old_index::OldIndex;
use super::recovery::has_found_room;
use super::run::Run;
use super::store::{Condition, Setting, Store};
use super::upkeep::Upkeep;
use super::usage::{FileUsage, Tally};
use super::writer::Writer;
use crate::files::Folder;
use crate::values::FileNumber;
use crate::{Direction, EngineError, KEY_END, LAYOUT, Result};

/// Reading a partition of the old index takes memory for its whole keys. So it has at most this many times a
/// partition's bytes of those.
const KEY_BYTES_FACTOR: usize = 4;

/// Opens the index in a store's folder, with a cache of so many bytes.
type Open<T> = fn(&Path, usize) -> Result<T>;

/// The reader of RocksDB's indexes. It is slow to build, so the engine is handed it.
#[derive(Clone, Copy)]
pub struct OldLayout {
    /// Opens an index after checking that it has lost nothing durable. `None` if the store was never begun.
    pub inspect: Open<Option<Box<dyn OldTables>>>,
    /// Opens an index that has passed its inspection, and of which some tables may have been released since.
    pub reopen: Open<Box<dyn OldTables>>,
}

/// What adopting a store needs of its old index, beyond the rows.
pub trait OldTables: OldIndex {
    /// Changes if the index loses a table.
    fn fingerprint(&self) -> Result<u64>;
    fn metadata(&self) -> Result<Option<Vec<u8>>>;
    /// The length of each. Fails if a file is shorter on the disk.
    fn value_files(&self) -> Result<BTreeMap<FileNumber, u64>>;
    /// Sets aside what the index does not know of, if that may be more than the leftovers of a crash. Any other
    /// unknown table is removed, since it may be what has filled the disk.
    fn clear_away_unknown_files(&self) -> Result<()>;
}

pub fn open(path: &Path, setting: Setting, layout: Option<&OldLayout>) -> Result<Store> {
    let (names, is_sound) = (setting.folder.list()?, setting.condition == Condition::Sound);
    if !names.iter().any(|name| is_index_file(name)) {
        return Store::open(setting, None);
    }
    let layout = layout.ok_or(EngineError::UnknownLayout { found: 2, known: LAYOUT })?;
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
                .map(|run| unless_changed((layout.reopen)(path, cache_bytes)?, run, is_sound))
                .transpose()?
        } else {
            (layout.inspect)(path, cache_bytes)?
        };
        Ok(())
    })?;
    match old {
        Some(old) if is_adopted => convert(Store::open(setting, Some(old))?),
        Some(old) if is_sound => convert(adopt(old, setting)?),
        Some(old) => adopt_damaged(old, setting),
        None => {
            let store = Store::open(setting, None)?;
            if is_sound {
                remove_old_index(&*store.folder)?;
            }
            Ok(store)
        }
    }
}

fn is_index_file(name: &str) -> bool {
    ["CURRENT", "DURABLE", "IDENTITY", "LOCK", "LOG"].contains(&name)
        || ["MANIFEST-", "OPTIONS-", "LOG.old."].iter().any(|start| name.starts_with(start))
        || name.split_once('.').is_some_and(|(number, kind)| {
            number.parse::<u64>().is_ok() && ["sst", "log", "dbtmp"].contains(&kind)
        })
}

/// Only for a store that was never begun, or whose durable checkpoint does not need the index.
pub fn remove_old_index(folder: &dyn Folder) -> io::Result<()> {
    folder.list()?.iter().filter(|name| is_index_file(name)).try_for_each(|it| folder.remove(it))
}

fn unless_changed(old: Box<dyn OldTables>, run: Run, is_sound: bool) -> Result<Box<dyn OldTables>> {
    if Run::old_index(old.fingerprint()?).directory != run.directory {
        Err(EngineError::Corrupt("the old index has lost tables".into()))
    } else if is_sound && run.rows == 0 {
        Err(EngineError::Corrupt("the store was written to in quarantine".into()))
    } else {
        Ok(old)
    }
}

fn adopt(old: Box<dyn OldTables>, setting: Setting) -> Result<Store> {
    let mut checkpoint = Checkpoint::blank();
    (setting.diagnose)(&mut || {
        survey(&*old, setting.budget.partition_bytes(0)).map(|found| checkpoint = found)
    })?;
    let has_room = has_found_room(old.clear_away_unknown_files())?;
    let mut store = Store::new(Writer::at(checkpoint, &setting, Some(old))?, setting);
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
fn survey(old: &dyn OldTables, partition_bytes: usize) -> Result<Checkpoint> {
    let usage = |(number, bytes)| (number, FileUsage { bytes, ..FileUsage::default() });
    let mut files = old.value_files()?.into_iter().map(usage).collect();
    let empty = Run::old_index(old.fingerprint()?);
    let (mut partitions, mut run, mut tally) = (Vec::new(), empty, Tally::default());
    let (mut previous, mut encoded, mut key_bytes) = (Vec::new(), Vec::new(), 0);
    old.scan(&[]..KEY_END, Direction::Forward, &mut |key, entry| {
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
fn adopt_damaged(old: Box<dyn OldTables>, setting: Setting) -> Result<Store> {
    let mut checkpoint = Checkpoint { metadata: old.metadata()?, ..Checkpoint::blank() };
    checkpoint.partitions[0].runs.push(Run::old_index(old.fingerprint()?));
    Ok(Store::new(Writer::at(checkpoint, &setting, Some(old))?, setting))
}
