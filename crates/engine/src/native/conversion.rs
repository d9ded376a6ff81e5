//! Converting a store whose index is RocksDB's. The value files stay as they are.
//!
//! The new index is written to new value files, which RocksDB's engine takes for the leftovers of a crash. So until
//! the first checkpoint the old store is whole, and from then on the new one is.

use std::io;
use std::path::Path;

use super::budget::Budget;
use super::checkpoint::{self, Checkpoint};
use super::leaf::{self, Decoded, Entry};
use super::store::{Setting, Store};
use super::upkeep::Upkeep;
use super::usage::FileUsage;
use super::writer::Writer;
use crate::files::{Access, Folder};
use crate::rocks::export::{self, Export};
use crate::{EngineError, KEY_END, Result};

pub fn is_due(folder: &dyn Folder) -> io::Result<bool> {
    let names = folder.list()?;
    Ok(names.iter().any(|name| export::is_index_file(name))
        && !names.iter().any(|name| name == checkpoint::NAME))
}

/// Fails with [`EngineError::DiskFull`] rather than use up the disk's reserve.
pub fn convert(path: &Path, setting: Setting) -> Result<()> {
    // The old index is compressed, so the new one is seldom smaller.
    let tables = setting.folder.list()?.into_iter().filter(|name| name.ends_with(".sst"));
    let lengths = tables.map(|name| setting.folder.open(&name, Access::Read)?.len());
    check_room(&*setting.folder, setting.budget, lengths.sum::<io::Result<u64>>()?)?;
    let old = Export::open(path, setting.budget.memory_bytes / 8)?;
    let mut writer =
        Writer::at(Checkpoint { metadata: old.metadata()?, ..Checkpoint::blank() }, &setting)?;
    let lengths = writer.index.records.files.list()?.into_iter();
    writer.files.extend(
        lengths.map(|(number, bytes)| (number, FileUsage { bytes, ..FileUsage::default() })),
    );
    let first_new = writer.next_file;
    let store = Store::new(writer, setting);
    let mut writer = Upkeep::begin(&store, &|| {});
    let outcome = copy(&old, &mut writer);
    // Half an index is of no use, and others share the disk.
    if outcome == Err(EngineError::DiskFull) && is_due(&*store.folder)? {
        for (&number, _) in writer.files.range(first_new..) {
            writer.index.records.files.remove(number)?;
        }
    }
    outcome
}

fn check_room(folder: &dyn Folder, budget: Budget, bytes: u64) -> Result<()> {
    let has_room = folder.free_bytes()? >= bytes + budget.disk_reserve_bytes;
    if has_room { Ok(()) } else { Err(EngineError::DiskFull) }
}

fn copy(old: &Export, writer: &mut Upkeep) -> Result<()> {
    let step_bytes = writer.budget.step_bytes();
    let (mut rows, mut previous, mut decoded) = (Vec::new(), Vec::new(), Decoded::default());
    let mut add = |rows: &[u8]| {
        check_room(&*writer.store.folder, writer.budget, rows.len() as u64)?;
        writer.apply(0, &[], &Vec::from_iter(decoded.rows(rows, &[]..KEY_END)), |_| true);
        let limit = writer.memory_limit();
        while writer.flush_before(1)? || writer.shrink_layers(limit)? {}
        Result::Ok(())
    };
    old.visit(|key, value| {
        leaf::push(&mut rows, &previous, (key, value.map_or_else(Entry::Pointer, Entry::Inline)));
        key.clone_into(&mut previous);
        if rows.len() >= step_bytes {
            add(&std::mem::take(&mut rows))?;
            previous.clear();
        }
        Ok(())
    })?;
    add(&rows)?;
    writer.checkpoint()
}

/// Only for a store that has a durable checkpoint.
pub fn remove_old_index(folder: &dyn Folder) -> io::Result<()> {
    folder
        .list()?
        .iter()
        .filter(|name| export::is_index_file(name))
        .try_for_each(|name| folder.remove(name))
}
