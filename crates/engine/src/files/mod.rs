//! All that an engine asks of a file system, as calls that block.
//!
//! The surface is small so that a faulty one in memory is cheap to write. A power cut may lose or tear
//! whatever [`File::sync`] has not covered, and may undo any change of names that [`Folder::sync`] has not.

pub(crate) mod descriptors;
mod memory;
mod pace;
mod real;

use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::sync::Arc;

pub use memory::MemoryFolder;
pub use pace::Pace;
pub use real::RealFolder;

/// The alignment of a file that cannot say what its own is.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Reading too.
    Write,
}

/// One folder, without those inside it.
pub trait Folder: Send + Sync {
    /// The names in it, in any order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Makes an empty file for reading and writing, and fails if the name is taken.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;

    /// Opens a file for reads at random, within the budget for descriptors. Before it loses its name, it must be
    /// [pinned](File::pin) for whoever still reads it.
    fn open_budgeted(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name, Access::Read)
    }

    /// Replaces `to` atomically, if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Whoever has the file open can still use it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;

    /// The free space of the folder's volume.
    fn free_bytes(&self) -> io::Result<u64>;
}

#[allow(clippy::len_without_is_empty, reason = "as in `std::fs::Metadata`")]
pub trait File: Send + Sync {
    fn len(&self) -> io::Result<u64>;

    /// Says how many bytes it has read, which is zero only at the end of the file.
    fn read_at(&self, target: &mut [u8], offset: u64) -> io::Result<usize>;

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    fn set_len(&self, bytes: u64) -> io::Result<()>;

    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;

    /// Sends these bytes from the kernel's cache to the disk, and does not wait. A later sync reports any failure.
    fn start_writeback(&self, _offset: u64, _bytes: usize) {}

    /// Fails with [`ErrorKind::UnexpectedEof`] if the file ends first.
    fn read_exact_at(&self, target: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_at_least(target, offset, target.len())
    }

    /// Like [`Self::read_exact_at`], but the file may end after `needed_bytes` of `target`.
    fn read_at_least(&self, target: &mut [u8], offset: u64, needed_bytes: usize) -> io::Result<()> {
        let mut filled = 0;
        while filled < needed_bytes {
            match self.read_at(&mut target[filled..], offset + filled as u64) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                bytes => filled += bytes?,
            }
        }
        Ok(())
    }

    /// Fills `target` if the kernel has those bytes in its cache, and says whether it has. It never waits for the disk.
    fn read_cached_at(&self, _target: &mut [u8], _offset: u64) -> bool {
        false
    }

    /// Whether this handle bypasses the kernel's cache, where the file system allows that. The memory, offset and
    /// length of each direct request must be multiples of [`Self::alignment`].
    fn set_direct(&self, _is_direct: bool) {}

    fn alignment(&self) -> usize {
        BLOCK_BYTES
    }

    /// Has the kernel forget what it has cached of the file, so that reads meet the disk.
    fn drop_cache(&self) {}

    /// Tells the kernel not to read ahead for this handle.
    fn expect_random_reads(&self) {}

    /// How many names the file has.
    fn links(&self) -> io::Result<u64> {
        Ok(1)
    }

    /// See [`Folder::open_budgeted`].
    fn pin(&self) {}

    /// Any other file is read without leaving the caller's thread.
    fn is_on_a_real_disk(&self) -> bool {
        self.descriptor().is_some()
    }

    /// Only a file on a real disk can have one, which it then keeps.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}
