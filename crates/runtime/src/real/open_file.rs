//! A file of a real [`Folder`](super::Folder).

use std::{
    fs::{self, OpenOptions},
    io::{self, Seek},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::{
    buffer::spare_capacity,
    fs::{Advice, AtFlags, CWD, OFlags, StatxFlags},
    io::Errno,
};

use crate::{BLOCK_BYTES, File, IoBuffer, io_buffer::CONTIGUOUS_BYTES_MAX};

pub struct OpenFile(Arc<Shared>);

struct Shared {
    /// Replaced when the file is put back.
    descriptors: Mutex<Arc<Descriptors>>,
    /// The kernel reports a failed write-back to only one sync, so another that overlapped with
    /// it could succeed falsely.
    writing: Mutex<()>,
    block_bytes: usize,
}

struct Descriptors {
    file: fs::File,
    /// The same file, around the page cache. Not every file system allows that.
    direct: Option<fs::File>,
}

impl Descriptors {
    /// Syncs too: a process that was killed may have left bytes that can be read but that a power
    /// cut would take back, and all that is read from a [`File`] is taken to be durable.
    fn open(path: &Path, options: &mut OpenOptions) -> io::Result<Arc<Self>> {
        let file = options.read(true).write(true).open(path)?;
        file.sync_data()?;
        let mut direct = OpenOptions::new();
        let direct =
            direct.read(true).write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
        Ok(Arc::new(Self { file, direct: direct.ok() }))
    }
}

impl OpenFile {
    pub fn open(path: &Path, options: &mut OpenOptions) -> io::Result<Self> {
        let descriptors = Descriptors::open(path, options)?;
        let status =
            rustix::fs::statx(&descriptors.file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let sector_bytes = status.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
        let block_bytes = BLOCK_BYTES.max(sector_bytes as usize);
        let (descriptors, writing) = (descriptors.into(), Mutex::default());
        Ok(Self(Arc::new(Shared { descriptors, writing, block_bytes })))
    }

    fn descriptors(&self) -> Arc<Descriptors> {
        self.0.descriptors.lock().clone()
    }

    /// Whether `path` leads to this file. Fails with [`io::ErrorKind::NotFound`] if it leads to none.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        let id = |it: fs::Metadata| (it.dev(), it.ino());
        Ok(id(fs::metadata(path)?) == id(self.metadata()?))
    }

    pub fn metadata(&self) -> io::Result<fs::Metadata> {
        self.descriptors().file.metadata()
    }

    /// Fails unless the file still has a name somewhere, and `path` is on its file system.
    pub fn link_to(&self, path: &Path) -> io::Result<()> {
        let descriptors = self.descriptors();
        let own = format!("/proc/self/fd/{}", descriptors.file.as_raw_fd());
        Ok(rustix::fs::linkat(CWD, own, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
    }

    /// Goes on in a copy at `draft`, once that is durable and `publish` has succeeded. Writes wait meanwhile.
    pub fn move_to_copy(
        &self,
        draft: &Path,
        publish: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _alone = self.0.writing.lock();
        let mut old = &self.descriptors().file;
        old.rewind()?;
        io::copy(&mut old, &mut fs::File::create_new(draft)?)?;
        let copy = Descriptors::open(draft, &mut OpenOptions::new())?;
        publish()?;
        *self.0.descriptors.lock() = copy;
        Ok(())
    }
}

impl File for OpenFile {
    fn block_bytes(&self) -> usize {
        self.0.block_bytes
    }

    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let descriptors = self.descriptors();
        blocking(move || read_at(&descriptors.file, offset, len))
    }

    fn read_uncached(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let (descriptors, block_bytes) = (self.descriptors(), self.block_bytes());
        blocking(move || {
            let Descriptors { file, direct } = &*descriptors;
            match direct.as_ref().map(|direct| read_aligned(direct, offset, len, block_bytes)) {
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => {}
                Some(outcome) => return outcome,
                None => {}
            }
            // All of the file, since the kernel reads ahead, and keeps a page that is only partly in a range.
            let evict = || _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
            evict();
            let bytes = read_at(file, offset, len);
            evict();
            bytes
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let (shared, block_bytes) = (self.0.clone(), self.block_bytes());
        let in_blocks = (offset as usize | bytes.len()).is_multiple_of(block_bytes);
        blocking(move || {
            let _alone = shared.writing.lock();
            let descriptors = shared.descriptors.lock().clone();
            let Descriptors { file, direct } = &*descriptors;
            let direct = direct.as_ref().filter(|_| in_blocks);
            match direct.map(|direct| write_aligned(direct, &bytes, offset, block_bytes)) {
                Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => {
                    return Err(error);
                }
                Some(Ok(())) => {}
                // A file system may want larger blocks than it has said.
                _ => file.write_all_at(&bytes, offset)?,
            }
            file.sync_data()
        })
    }
}

fn read_at(file: &fs::File, offset: u64, len: usize) -> io::Result<Bytes> {
    let len = file.metadata()?.len().saturating_sub(offset).min(len as u64) as usize;
    let mut bytes = Vec::with_capacity(len);
    while bytes.len() < len {
        let position = offset + bytes.len() as u64;
        match rustix::io::pread(file, spare_capacity(&mut bytes), position) {
            Ok(0) => break,
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    bytes.truncate(len);
    Ok(bytes.into())
}

/// A direct read must be of whole blocks, into memory that begins on one.
fn read_aligned(file: &fs::File, offset: u64, len: usize, block_bytes: usize) -> io::Result<Bytes> {
    let len = file.metadata()?.len().saturating_sub(offset).min(len as u64) as usize;
    let skipped = (offset % block_bytes as u64) as usize;
    let whole = (skipped + len).next_multiple_of(block_bytes);
    let (mut blocks, mut filled) = (IoBuffer::new(whole, block_bytes), 0);
    while filled < skipped + len {
        match file.read_at(&mut blocks[filled..], offset - skipped as u64 + filled as u64) {
            Ok(0) => break,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            bytes => filled += bytes?,
        }
    }
    Ok(Bytes::copy_from_slice(&blocks[skipped..filled.clamp(skipped, skipped + len)]))
}

/// A direct write must come from memory that begins on a block. A large one is worth copying even if it does.
fn write_aligned(file: &fs::File, bytes: &[u8], offset: u64, block_bytes: usize) -> io::Result<()> {
    let offsets = (offset..).step_by(CONTIGUOUS_BYTES_MAX);
    bytes.chunks(CONTIGUOUS_BYTES_MAX).zip(offsets).try_for_each(|(chunk, offset)| {
        let mut buffer = match IoBuffer::contiguous(chunk.len()) {
            Some(buffer) => buffer,
            None if chunk.as_ptr().addr().is_multiple_of(block_bytes) => {
                return file.write_all_at(chunk, offset);
            }
            None => IoBuffer::new(chunk.len(), block_bytes),
        };
        buffer.copy_from_slice(chunk);
        file.write_all_at(&buffer, offset)
    })
}

pub fn blocking<T: Send + 'static>(
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> BoxFuture<'static, io::Result<T>> {
    let running = tokio::task::spawn_blocking(job);
    Box::pin(async { running.await? })
}
