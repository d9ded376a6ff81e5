//! Keeping what the index does not know of, while it may be more than the leftovers of a crash.
//!
//! Unless [`inspection`](crate::inspection) can vouch for a MANIFEST, one that has lost its end is
//! exactly what a crash in a flush leaves. To refuse the store would stop all replicas after a power
//! cut. So it is opened, but what that would delete goes to a folder beside it first, and stays there
//! until the owner has all its data again.
//!
//! A write that was durable is in a whole table. So if all unknown tables are unfinished, nothing is
//! set aside, and the leftovers of a write that has filled the disk are deleted as ever.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledgerline_engine::files::RealFolder;
use ledgerline_engine::values::{ValueFiles, file_name};
use ledgerline_engine::{Result, create_leftovers};
use rust_rocksdb::DB;

use crate::{judge, layout};

/// The last bytes of a table.
const TABLE_MAGIC: u64 = 0x88e2_41b7_85f4_cff7;

pub(crate) fn unknown_tables(index: &DB, store: &Path) -> Result<Vec<PathBuf>> {
    let known = index.live_files().map_err(judge)?.into_iter();
    let known = BTreeSet::from_iter(known.map(|it| crate::path_of(store, &it)));
    let mut tables = Vec::new();
    for entry in fs::read_dir(store)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "sst") && !known.contains(&path) {
            tables.push(path);
        }
    }
    Ok(tables)
}

/// Sets aside the tables and values of `store` that `index` does not know. It only renames and links, so it needs no
/// room for them.
pub(crate) fn unknown_files(index: &DB, store: &Path) -> Result<()> {
    let tables = unknown_tables(index, store)?;
    if tables.iter().all(|table| is_whole(table).is_ok_and(|is_whole| !is_whole)) {
        return Ok(());
    }
    let folder = create_leftovers(store)?;
    let there = |path: &Path| folder.join(path.file_name().expect("it is a file"));
    let (known, values) = (layout::value_files(index)?, ValueFiles::open(RealFolder::new(store))?);
    for (number, bytes) in values.list()? {
        let path = store.join(file_name(number));
        match known.get(&number) {
            None => fs::rename(&path, there(&path))?,
            // A file that has another link is never cut.
            Some(&durable_bytes) if durable_bytes < bytes => {
                let link = there(&path).with_added_extension("link");
                fs::hard_link(&path, &link).or_else(|_| fs::copy(&path, &link).map(drop))?;
            }
            Some(_) => {}
        }
    }
    File::open(&folder)?.sync_all()?;
    // The tables go last, since after a crash they are what brings us here again.
    tables.iter().try_for_each(|table| fs::rename(table, there(table)))?;
    Ok(File::open(&folder)?.sync_all()?)
}

fn is_whole(table: &Path) -> io::Result<bool> {
    let (file, mut end) = (File::open(table)?, [0; 8]);
    let Some(offset) = file.metadata()?.len().checked_sub(8) else { return Ok(false) };
    file.read_exact_at(&mut end, offset)?;
    Ok(end == TABLE_MAGIC.to_le_bytes())
}
