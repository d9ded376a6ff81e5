//! A run of appends to the value files. It holds no lock, and the index hears of it only once it is durable.

use std::sync::atomic::Ordering::Relaxed;

use super::store::Disk;
use crate::Result;
use crate::values::{Appender, FileNumber, Pointer};

/// A value file that is growing.
pub(super) struct Head {
    pub appender: Appender,
    bytes_max: u64,
}

pub(super) struct Appends {
    pub head: Option<Head>,
    /// The size to which a new file is to grow.
    pub file_bytes_max: u64,
    /// The files that it has made longer, and their durable lengths.
    pub synced: Vec<(FileNumber, u64)>,
}

impl Appends {
    pub fn append(&mut self, disk: &Disk, key: &[u8], value: &[u8]) -> Result<Pointer> {
        if self.head.as_ref().is_none_or(|head| head.appender.len() >= head.bytes_max) {
            self.sync()?;
            let appender = disk.values.create(disk.next_file.fetch_add(1, Relaxed))?;
            self.head = Some(Head { appender, bytes_max: self.file_bytes_max });
        }
        Ok(self.head.as_mut().expect("there is one by now").appender.append(key, value)?)
    }

    pub fn sync(&mut self) -> Result<()> {
        if let Some(Head { appender, .. }) = &mut self.head
            && appender.sync()?
        {
            self.synced.push((appender.number, appender.len()));
        }
        Ok(())
    }
}
