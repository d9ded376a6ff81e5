use std::{future::ready, io, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;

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
    /// The disk's free space, perhaps as of a moment ago. Never blocks for long.
    fn free_bytes(&self) -> u64;
    /// The same for all folders that share their free space, and for no others. `None` if unknown.
    fn volume(&self) -> Option<u64> {
        None
    }
}

pub trait File: Send + Sync {
    /// A multiple of [`BLOCK_BYTES`] and of the device's sector. A write of whole blocks cannot harm its
    /// neighbours, is the cheapest, and takes no room in the system's cache. It is not even copied if its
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

/// A file that is only in memory, for scratch data in tests.
#[derive(Default)]
pub struct MemoryFile(Mutex<Vec<u8>>);

impl File for MemoryFile {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let all = self.0.lock();
        let rest = all.get(offset as usize..).unwrap_or_default();
        Box::pin(ready(Ok(Bytes::copy_from_slice(&rest[..len.min(rest.len())]))))
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let (mut all, end) = (self.0.lock(), offset as usize + bytes.len());
        if all.len() < end {
            all.resize(end, 0);
        }
        all[offset as usize..end].copy_from_slice(&bytes);
        Box::pin(ready(Ok(())))
    }
}
