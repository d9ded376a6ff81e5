use std::{io, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;

/// The usual and the least [size of a block](File::block_bytes).
pub const BLOCK_BYTES: usize = 4096;

/// One flat folder. Whatever an operation has done is durable when it succeeds. One that is
/// cut short, by a crash or by being dropped, may still take effect, and a write in any part.
pub trait Disk: Send + Sync {
    fn list(&self) -> BoxFuture<'static, io::Result<Vec<String>>>;
    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>>;
    fn open(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>>;
    /// Atomic, and replaces any file named `to`. Open files stay usable.
    fn rename(&self, from: &str, to: &str) -> BoxFuture<'static, io::Result<()>>;
    /// Deletes a file, slowly, so as not to hold up the device. Whoever has the file open may find
    /// it cut short.
    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;
    /// Gives each open file that somebody else has deleted, moved or replaced its name again, so that a restart finds it.
    /// If the open file `sentinel` is among them, the whole folder is taken to be erased, and is left so.
    fn put_back_files(&self, _sentinel: &str) -> BoxFuture<'static, io::Result<FolderState>> {
        Box::pin(std::future::ready(Ok(FolderState::Whole)))
    }
    /// The disk's free space, perhaps as of a moment ago. Never blocks for long.
    fn free_bytes(&self) -> u64;
    /// The same for all folders that share their free space, and for no others. `None` if unknown.
    fn volume(&self) -> Option<u64> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FolderState {
    Whole,
    Erased,
}

pub trait File: Send + Sync {
    /// A multiple of [`BLOCK_BYTES`] and of the device's sector. A write of whole blocks cannot harm its
    /// neighbours, is the cheapest, and takes no room in the system's cache. A small one is not even copied if its
    /// address in memory is a multiple of this too.
    fn block_bytes(&self) -> usize {
        BLOCK_BYTES
    }
    /// Returns fewer than `len` bytes only at the end of the file.
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>>;
    /// Likewise, but from the device if it can, and leaves nothing in the system's cache.
    fn read_uncached(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        self.read(offset, len)
    }
    /// Writes and syncs, growing the file if need be.
    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;
}
