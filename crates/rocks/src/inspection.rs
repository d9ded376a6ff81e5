//! Looking at a store, without changing it, before it is converted.
//!
//! That deletes every table and value that the index does not know of, which is right after a
//! crash. But RocksDB takes a MANIFEST that is cut short, or has a bad length, for one that a crash
//! has torn. It then comes back at some earlier write, and all that is later looks like leftovers.
//!
//! So the index counts its changes, and the file `DURABLE` says how many are known to be durable:
//! the count, its XXH3, and that of the file `CURRENT`, in eight bytes each, little-endian. An index
//! that has fewer is damaged. The count is only a lower bound, so it does no harm if it is stale or lost.
//!
//! That count also tells whether a power cut or damage has left a hole in the MANIFEST, or taken a new one away.
//! Undoing the former is the one change that is made here.
//!
//! An older release does not keep that file, and begins a new MANIFEST when it opens a store. So `DURABLE`
//! *vouches* only for the MANIFEST under which it was written. Of another, only the [`manifest`]
//! itself can tell of damage, and what it does not know of is [set aside](crate::set_aside).

use std::fs::{self, File};
use std::io;
use std::path::Path;

use ledgerline_engine::{EngineError, Result, values};
use rust_rocksdb::DB;
use twox_hash::XxHash3_64;

use crate::layout::{self, LAYOUT, LAYOUT_KEY, METADATA_KEY};
use crate::{judge, manifest};

const CURRENT: &str = "CURRENT";
const DURABLE: &str = "DURABLE";
/// A folder in the store that holds, for a moment, the index as it would be with an earlier MANIFEST.
const TRIAL: &str = "trial";

/// Whether there is no store in `folder` yet, or only the beginnings of one.
pub(crate) fn is_blank(folder: &Path) -> Result<bool> {
    let has_current = folder.join(CURRENT).try_exists()?;
    // A power cut can keep the first `CURRENT` and lose the MANIFEST that it names.
    if has_current && (folder.join(DURABLE).try_exists()? || !manifests(folder)?.is_empty()) {
        return Ok(false);
    }
    for entry in fs::read_dir(folder)? {
        if entry?.path().extension().is_some_and(|it| it == "sst" || it == values::EXTENSION) {
            let lost = if has_current { "MANIFEST" } else { CURRENT };
            return Err(EngineError::Corrupt(format!("the store has lost its file {lost}")));
        }
    }
    Ok(true)
}

/// Takes back a change of the MANIFEST that a power cut has left half done, if that loses nothing durable.
/// Otherwise the store is corrupt, and stays as it is.
pub(crate) fn undo_torn_change(folder: &Path, cache_bytes: usize) -> Result<()> {
    let trial = folder.join(TRIAL);
    _ = fs::remove_dir_all(&trial);
    // Opening the index reports what cannot be read.
    let Ok(named) = manifest_name(folder) else { return Ok(()) };
    // RocksDB names a new MANIFEST in `CURRENT` before it syncs the folder, and removes the old one after.
    let age = |name: &String| (name.len(), name.clone());
    let candidates = manifests(folder)?.into_iter().filter(|it| age(it) <= age(&named));
    let Some(name) = candidates.max_by_key(age) else { return Ok(()) };
    let Ok(bytes) = fs::read(folder.join(&name)) else { return Ok(()) };
    let hole = read_durable(folder).and_then(|_| manifest::first_hole(&bytes));
    if name == named && hole.is_none() {
        return Ok(());
    }
    let undo = || -> Result<()> {
        fs::create_dir(&trial)?;
        fs::write(trial.join(&name), &bytes[..hole.unwrap_or(bytes.len())])?;
        fs::write(trial.join(CURRENT), format!("{name}\n"))?;
        for entry in fs::read_dir(folder)? {
            let (file, path) = entry.map(|it| (it.file_name(), it.path()))?;
            if file == DURABLE || path.extension() == Some("sst".as_ref()) {
                fs::hard_link(path, trial.join(file))?;
            }
        }
        drop(open_index(&trial, cache_bytes)?);
        if let Some(hole) = hole {
            // This needs no sync. If it is lost, it is done again.
            File::options().write(true).open(folder.join(&name))?.set_len(hole as u64)?;
        }
        if name != named {
            File::open(trial.join(CURRENT))?.sync_all()?;
            fs::rename(trial.join(CURRENT), folder.join(CURRENT))?;
            // The next MANIFEST may get the lost one's name.
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    };
    let outcome = undo();
    _ = fs::remove_dir_all(&trial);
    outcome
}

fn manifests(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned()));
    let names: Vec<String> = names.collect::<io::Result<_>>()?;
    Ok(names.into_iter().filter(|name| name.starts_with("MANIFEST-")).collect())
}

fn manifest_name(folder: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(folder.join(CURRENT))?.trim_end().into())
}

/// Opens the index for reading, unless it is another release's, or has lost durable changes.
pub(crate) fn open_index(folder: &Path, cache_bytes: usize) -> Result<DB> {
    let db = DB::open_for_read_only(&layout::options(cache_bytes), folder, false).map_err(judge)?;
    let found = match db.get(LAYOUT_KEY).map_err(judge)? {
        Some(layout) => layout.first().copied().unwrap_or(0),
        None if db.get(METADATA_KEY).map_err(judge)?.is_some() => 1,
        None => LAYOUT,
    };
    if found != LAYOUT {
        return Err(EngineError::UnknownLayout { found, known: ledgerline_engine::LAYOUT });
    }
    if !is_vouched_for(folder) {
        check_manifest(folder)?;
    }
    let Some((durable, _)) = read_durable(folder) else { return Ok(db) };
    let count = layout::count_of_changes(&db)?;
    if count < durable {
        let loss = format!("the index ends at change {count}, but change {durable} was durable");
        return Err(EngineError::Corrupt(loss));
    }
    Ok(db)
}

pub(crate) fn is_vouched_for(folder: &Path) -> bool {
    read_durable(folder).is_some_and(|(_, current)| Some(current) == hash_of_current(folder))
}

fn check_manifest(folder: &Path) -> Result<()> {
    if manifest::hides_records(&fs::read(folder.join(manifest_name(folder)?))?) {
        return Err(EngineError::Corrupt("a record of the MANIFEST has a bad length".into()));
    }
    Ok(())
}

/// A checkpoint is about to rely on the MANIFEST as it is now.
pub(crate) fn sync_manifest(folder: &Path) -> io::Result<()> {
    File::open(folder.join(manifest_name(folder)?))?.sync_all()
}

/// The count, and the hash of `CURRENT`.
fn read_durable(folder: &Path) -> Option<(u64, u64)> {
    let bytes = fs::read(folder.join(DURABLE)).ok()?;
    let &[count, checksum, current] = bytes.as_chunks().0 else { return None };
    let is_intact = checksum == XxHash3_64::oneshot(&count).to_le_bytes();
    is_intact.then(|| (u64::from_le_bytes(count), u64::from_le_bytes(current)))
}

fn hash_of_current(folder: &Path) -> Option<u64> {
    Some(XxHash3_64::oneshot(&fs::read(folder.join(CURRENT)).ok()?))
}
