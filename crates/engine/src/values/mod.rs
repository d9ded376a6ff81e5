//! Value files: large values, written once and kept out of the index's compactions.
//!
//! A file is named `NUMBER.values` and has only records, which the index points to:
//!
//! ```text
//! the value, then 4 bytes: the low half of its XXH3, little-endian, with a seed of
//!                          XXH3(key) ^ file number << 32 ^ offset
//! ```
//!
//! So a record that is damaged, misplaced or another key's fails its check. Each run of appends is
//! padded with zeros to a whole block, so no sector is ever written twice. The size of a block is not stored,
//! so a file can be copied to a disk with larger sectors, where it may end inside one.

mod append;
mod cache;
mod reactor;
mod read;
mod reader;
mod ring;
mod wave;
mod write_behind;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

pub use append::Appender;
pub use cache::Cache;
pub(crate) use ledgerline_runtime::IoBuffer as Buffer;
use parking_lot::RwLock;
pub use read::Reads;
pub use reader::Reader;
pub use ring::is_io_uring_allowed;
use twox_hash::XxHash3_64;

use crate::files::{Access, BLOCK_BYTES, File, Folder};

pub const EXTENSION: &str = "values";
const CHECKSUM_BYTES: usize = 4;

pub type FileNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Pointer {
    pub file: FileNumber,
    pub offset: u64,
    /// The length of the value alone.
    pub bytes: usize,
}

impl Pointer {
    pub fn record_bytes(self) -> u64 {
        (self.bytes + CHECKSUM_BYTES) as u64
    }

    fn checksum(self, key_hash: u64, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let seed = key_hash ^ self.file << 32 ^ self.offset;
        (XxHash3_64::oneshot_with_seed(seed, value) as u32).to_le_bytes()
    }
}

/// A value file, open for reading. Whoever holds one can read it, even once it has been removed.
pub struct ValueFile {
    pub file: Arc<dyn File>,
    read_alignment: u64,
    cache: Arc<Cache>,
}

/// The value files of one store.
pub struct ValueFiles {
    folder: Arc<dyn Folder>,
    open: RwLock<BTreeMap<FileNumber, Arc<ValueFile>>>,
    /// Whether reads bypass the kernel's cache. They are aligned either way.
    is_direct: AtomicBool,
    cache: Arc<Cache>,
}

impl ValueFiles {
    /// Opens all that are in `folder`.
    pub fn open(folder: Arc<dyn Folder>) -> io::Result<Self> {
        let (open, is_direct, cache) = Default::default();
        let files = Self { folder, open, is_direct, cache };
        for number in files.in_folder()? {
            files.add(number)?;
        }
        Ok(files)
    }

    fn in_folder(&self) -> io::Result<BTreeSet<FileNumber>> {
        let number = |name: &String| match name.split_once('.')? {
            (stem, EXTENSION) => stem.parse().ok(),
            _ => None,
        };
        Ok(self.folder.list()?.iter().filter_map(number).collect())
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    pub fn get(&self, number: FileNumber) -> Option<Arc<ValueFile>> {
        self.open.read().get(&number).cloned()
    }

    /// The value at `pointer`, if the kernel's cache has it intact.
    pub fn read_cached<'a>(
        &self,
        key: &[u8],
        pointer: Pointer,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        buffer.resize(pointer.record_bytes() as usize, 0);
        self.get(pointer.file).filter(|it| it.file.read_cached_at(buffer, pointer.offset))?;
        let (value, checksum) = buffer.split_at(pointer.bytes);
        (checksum == pointer.checksum(hash_key(key), value)).then_some(value)
    }

    /// The files, with the length of each.
    pub fn list(&self) -> io::Result<BTreeMap<FileNumber, u64>> {
        self.open.read().iter().map(|(number, it)| Ok((*number, it.file.len()?))).collect()
    }

    /// Fails if a file is missing, or shorter than it is `expected` to be.
    pub fn check_lengths(
        &self,
        expected: impl IntoIterator<Item = (FileNumber, u64)>,
    ) -> crate::Result<()> {
        // An open file may have lost its name.
        let (mut lengths, named) = (self.list()?, self.in_folder()?);
        lengths.retain(|number, _| named.contains(number));
        match expected.into_iter().find(|(number, bytes)| lengths.get(number) < Some(bytes)) {
            Some((number, _)) => {
                Err(crate::EngineError::Corrupt(format!("value file {number} is missing or short")))
            }
            None => Ok(()),
        }
    }

    /// Makes a new file, whose name is durable. No number may be used twice while the files are open.
    pub fn create(&self, number: FileNumber) -> io::Result<Appender> {
        self.create_from(number, None)
    }

    /// Takes the blocks of `spare`, unless a reader or another link still needs them. Its old records fail their
    /// checks under the new number.
    pub fn create_from(&self, number: FileNumber, spare: Option<Retired>) -> io::Result<Appender> {
        let mut reused = None;
        if let Some(spare) = spare {
            let file = self.folder.open(&file_name(spare.number), Access::Write)?;
            if spare.readers.strong_count() == 0 && file.links()? == 1 {
                self.folder.rename(&file_name(spare.number), &file_name(number))?;
                reused = Some(file);
            } else {
                self.remove_retired(spare)?;
            }
        }
        let file = reused.map_or_else(|| self.folder.create(&file_name(number)), Ok)?;
        file.set_direct(true);
        self.folder.sync()?;
        self.add(number)?;
        let block_bytes = file.alignment().max(BLOCK_BYTES);
        Appender::new(number, file, block_bytes)
    }

    /// Leaves a file alone that has another link, as it has while it is set aside.
    pub fn truncate(&self, number: FileNumber, bytes: u64) -> io::Result<()> {
        let file = self.folder.open(&file_name(number), Access::Write)?;
        if file.links()? > 1 { Ok(()) } else { file.set_len(bytes) }
    }

    /// Removes a file. Its space is freed once the result has been dropped, and its last reader has
    /// finished.
    pub fn remove(&self, number: FileNumber) -> io::Result<Removed> {
        self.remove_retired(self.retire(number))
    }

    pub fn retire(&self, number: FileNumber) -> Retired {
        let readers = self.open.write().remove(&number).expect("the file is open");
        Retired { number, readers: Arc::downgrade(&readers) }
    }

    pub fn remove_retired(&self, Retired { number, readers }: Retired) -> io::Result<Removed> {
        readers.upgrade().inspect(|it| it.file.pin());
        Ok(Removed { readers, ..Removed::from(&*self.folder, &file_name(number))? })
    }

    pub fn set_direct(&self, is_direct: bool) {
        self.set_direct_except(is_direct, |_| false);
    }

    pub fn set_direct_except(&self, is_direct: bool, is_exempt: impl Fn(FileNumber) -> bool) {
        if self.is_direct.swap(is_direct, Relaxed) != is_direct {
            for (_, open) in self.open.read().iter().filter(|(number, _)| !is_exempt(**number)) {
                open.file.set_direct(is_direct);
            }
        }
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct.load(Relaxed)
    }

    fn add(&self, number: FileNumber) -> io::Result<()> {
        let file = self.folder.open_budgeted(&file_name(number))?;
        file.set_direct(self.is_direct());
        let (read_alignment, cache) = (file.alignment() as u64, self.cache.clone());
        self.open.write().insert(number, Arc::new(ValueFile { file, read_alignment, cache }));
        Ok(())
    }
}

/// A closed store may be moved or erased while its last reads are under way.
impl Drop for ValueFiles {
    fn drop(&mut self) {
        let in_use = self.open.get_mut().values().filter(|it| Arc::strong_count(it) > 1);
        in_use.for_each(|it| it.file.pin());
    }
}

pub fn file_name(number: FileNumber) -> String {
    format!("{number:06}.{EXTENSION}")
}

/// A file without a name.
pub struct Removed {
    pub writable: Arc<dyn File>,
    /// Shared with the reads that are still under way.
    pub readers: Weak<ValueFile>,
}

impl Removed {
    pub fn from(folder: &dyn Folder, name: &str) -> io::Result<Self> {
        let writable = folder.open(name, Access::Write)?;
        folder.remove(name).map(|()| Self { writable, readers: Weak::new() })
    }
}

/// A file that still has its name, but gets no new reader.
pub struct Retired {
    number: FileNumber,
    readers: Weak<ValueFile>,
}

fn hash_key(key: &[u8]) -> u64 {
    XxHash3_64::oneshot(key)
}
