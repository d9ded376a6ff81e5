//! Reading a whole index out, for its conversion to another engine's.

use std::ops::ControlFlow;
use std::path::Path;

use futures::executor::block_on;
use rust_rocksdb::{DB, ReadOptions};

use super::budget::Budget;
use super::index::{self, Entry, METADATA_KEY};
use super::{RocksEngine, inspection};
use crate::values::Pointer;
use crate::{Direction, Engine, KEY_END, Result};

pub struct Export(DB);

pub fn is_index_file(name: &str) -> bool {
    ["CURRENT", "DURABLE", "IDENTITY", "LOCK", "LOG"].contains(&name)
        || ["MANIFEST-", "OPTIONS-", "LOG.old."].iter().any(|start| name.starts_with(start))
        || name.split_once('.').is_some_and(|(number, kind)| {
            number.parse::<u64>().is_ok() && ["sst", "log", "dbtmp"].contains(&kind)
        })
}

impl Export {
    /// Recovers the live store at `store`, with all its checks, and opens its index for reading.
    pub fn open(store: &Path, memory_bytes: usize) -> Result<Self> {
        let engine =
            RocksEngine::new(store.parent().expect("it is in a folder of stores"), memory_bytes);
        block_on(engine.open())?;
        block_on(engine.close())?;
        inspection::open_index(store, Budget { memory_bytes, disk_reserve_bytes: 0 }).map(Self)
    }

    pub fn metadata(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(METADATA_KEY)?)
    }

    /// Visits each key in order, with its value or else the pointer to that.
    pub fn visit(
        &self,
        mut visit: impl FnMut(&[u8], std::result::Result<&[u8], Pointer>) -> Result<()>,
    ) -> Result<()> {
        let options = ReadOptions::default();
        let is_whole =
            index::scan(&self.0, options, &[]..KEY_END, Direction::Forward, |key, stored| {
                let value = match Entry::decode(stored)? {
                    Entry::Inline(value) => Ok(value),
                    Entry::Pointer(pointer) => Err(pointer),
                };
                visit(key, value).map(ControlFlow::Continue)
            })?;
        assert!(is_whole, "the scan could reach the disk");
        Ok(())
    }
}
