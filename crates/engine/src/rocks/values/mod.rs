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
mod read;
mod ring;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(super) use append::Appender;
use parking_lot::RwLock;
pub(super) use read::Reads;
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};
use twox_hash::XxHash3_64;

pub(super) const EXTENSION: &str = "values";
const CHECKSUM_BYTES: usize = 4;
/// Writes are aligned to at least this, and so are reads unless the file system allows less.
const BLOCK_BYTES_MIN: usize = 4096;
/// The largest sector that Linux supports.
const SECTOR_BYTES_MAX: usize = 64 << 10;

pub(super) type FileNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pointer {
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
pub(super) struct ValueFile {
    pub file: File,
    read_alignment: u64,
}

/// The value files of one store.
pub(super) struct ValueFiles {
    folder: PathBuf,
    open: RwLock<BTreeMap<FileNumber, Arc<ValueFile>>>,
    /// Whether reads bypass the kernel's cache. They are aligned either way.
    is_direct: AtomicBool,
}

impl ValueFiles {
    /// Opens all that are in `folder`.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (open, is_direct) = Default::default();
        let files = Self { folder: folder.into(), open, is_direct };
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let stem = path.file_stem().filter(|_| path.extension() == Some(EXTENSION.as_ref()));
            if let Some(number) = stem.and_then(|stem| stem.to_str()?.parse().ok()) {
                files.add(number)?;
            }
        }
        Ok(files)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn get(&self, number: FileNumber) -> Option<Arc<ValueFile>> {
        self.open.read().get(&number).cloned()
    }

    /// The files, with the length of each.
    pub fn list(&self) -> io::Result<BTreeMap<FileNumber, u64>> {
        let open = self.open.read();
        open.iter().map(|(number, it)| Ok((*number, it.file.metadata()?.size()))).collect()
    }

    /// Makes a new file, whose name is durable.
    pub fn create(&self, number: FileNumber) -> io::Result<Appender> {
        let file = File::create_new(self.path(number))?;
        set_direct(&file, true);
        File::open(&self.folder)?.sync_all()?;
        self.add(number)?;
        let block_bytes = direct_alignment(&file).max(BLOCK_BYTES_MIN);
        Ok(Appender::new(number, file, block_bytes))
    }

    /// Leaves a file alone that has another link, as it has while it is [set aside](super::set_aside).
    pub fn truncate(&self, number: FileNumber, bytes: u64) -> io::Result<()> {
        let file = File::options().write(true).open(self.path(number))?;
        if file.metadata()?.nlink() > 1 { Ok(()) } else { file.set_len(bytes) }
    }

    /// Removes a file. Its space is freed once the result has been dropped, and its last reader has
    /// finished.
    pub fn remove(&self, number: FileNumber) -> io::Result<Removed> {
        let writable = File::options().write(true).open(self.path(number))?;
        fs::remove_file(self.path(number))?;
        let readers = self.open.write().remove(&number).expect("the file is open");
        Ok(Removed { writable, readers })
    }

    pub fn set_direct(&self, is_direct: bool) {
        if self.is_direct.swap(is_direct, Relaxed) != is_direct {
            for open in self.open.read().values() {
                set_direct(&open.file, is_direct);
                // What it has cached so far would never be read again.
                _ = rustix::fs::fadvise(&open.file, 0, None, Advice::DontNeed);
            }
        }
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct.load(Relaxed)
    }

    fn add(&self, number: FileNumber) -> io::Result<()> {
        let file = File::open(self.path(number))?;
        _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        set_direct(&file, self.is_direct());
        let read_alignment = direct_alignment(&file) as u64;
        self.open.write().insert(number, Arc::new(ValueFile { file, read_alignment }));
        Ok(())
    }

    pub fn path(&self, number: FileNumber) -> PathBuf {
        self.folder.join(format!("{number:06}.{EXTENSION}"))
    }
}

/// A file without a name.
pub(super) struct Removed {
    pub writable: File,
    /// Shared with the reads that are still under way.
    pub readers: Arc<ValueFile>,
}

/// A file system that has no direct I/O refuses, and then the kernel's cache is used.
fn set_direct(file: &File, is_direct: bool) {
    _ = rustix::fs::fcntl_setfl(file, if is_direct { OFlags::DIRECT } else { OFlags::empty() });
}

/// What the offset and the length of a direct request must be a multiple of. A kernel that is too old to
/// say has no sectors larger than [`BLOCK_BYTES_MIN`].
fn direct_alignment(file: &File) -> usize {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    match status.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align)) {
        0 => BLOCK_BYTES_MIN,
        alignment => alignment as usize,
    }
}

/// Memory that direct I/O can use.
struct Buffer {
    memory: Vec<u8>,
    start: usize,
}

impl Buffer {
    fn new(bytes: usize) -> Self {
        let memory = vec![0; bytes + SECTOR_BYTES_MAX];
        Self { start: memory.as_ptr().align_offset(SECTOR_BYTES_MAX), memory }
    }

    fn bytes(&mut self) -> &mut [u8] {
        let end = self.start + self.memory.len() - SECTOR_BYTES_MAX;
        &mut self.memory[self.start..end]
    }
}

fn hash_key(key: &[u8]) -> u64 {
    XxHash3_64::oneshot(key)
}
