//! Folders and files on a real disk.

use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};
use rustix::io::ReadWriteFlags;

use super::descriptors::BudgetedFile;
use super::{Access, BLOCK_BYTES, File, Folder};

pub struct RealFolder(PathBuf);

impl RealFolder {
    pub fn new(path: impl Into<PathBuf>) -> Arc<Self> {
        Arc::new(Self(path.into()))
    }
}

impl Folder for RealFolder {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::create_new(self.0.join(name))?))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let path = self.0.join(name);
        Ok(Arc::new(fs::File::options().read(true).write(access == Access::Write).open(path)?))
    }

    fn open_budgeted(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(BudgetedFile::open(self.0.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let volume = rustix::fs::statvfs(&self.0)?;
        Ok(volume.f_bavail * volume.f_frsize)
    }
}

impl File for fs::File {
    fn len(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, target: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, target, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        super::pace::in_pieces(bytes.len(), |part| {
            FileExt::write_all_at(self, &bytes[part.clone()], offset + part.start as u64)
        })
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        Self::set_len(self, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[allow(unsafe_code, reason = "rustix lacks this call")]
    fn start_writeback(&self, offset: u64, bytes: usize) {
        let flags = libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the descriptor is open, and the call takes no pointer.
        unsafe { libc::sync_file_range(self.as_raw_fd(), offset as _, bytes as _, flags) };
    }

    fn read_cached_at(&self, target: &mut [u8], offset: u64) -> bool {
        let (bytes, flags) = (target.len(), ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(self, &mut [io::IoSliceMut::new(target)], offset, flags) == Ok(bytes)
    }

    /// A file system that has no direct I/O refuses, and then the kernel's cache is used.
    fn set_direct(&self, is_direct: bool) {
        _ = rustix::fs::fcntl_setfl(self, if is_direct { OFlags::DIRECT } else { OFlags::empty() });
        if is_direct {
            // What the kernel has cached so far would never be read again.
            self.drop_cache();
        }
    }

    fn drop_cache(&self) {
        _ = rustix::fs::fadvise(self, 0, None, Advice::DontNeed);
    }

    /// A kernel that is too old to say has no sectors larger than [`BLOCK_BYTES`].
    fn alignment(&self) -> usize {
        let status = rustix::fs::statx(self, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        match status.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align)) {
            0 => BLOCK_BYTES,
            alignment => alignment as usize,
        }
    }

    fn expect_random_reads(&self) {
        _ = rustix::fs::fadvise(self, 0, None, Advice::Random);
    }

    fn links(&self) -> io::Result<u64> {
        Ok(self.metadata()?.nlink())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}
