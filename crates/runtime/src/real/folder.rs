//! A real folder. Each operation, with its sync, is one job for one of tokio's blocking threads,
//! and starts when it is called.

use std::{
    fs::{self, OpenOptions, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::{
    buffer::spare_capacity,
    fs::{Access, Advice, AtFlags, OFlags, StatxFlags},
    io::Errno,
};

use crate::{BLOCK_BYTES, Disk, File, IoBuffer, io_buffer::CONTIGUOUS_BYTES_MAX};

const DELETE_STEP_BYTES: u64 = 1 << 20;
const DELETE_REST_FACTOR: u32 = 3;

/// A folder that no other process has open in this way.
pub struct Folder(Arc<Locked>);

struct Locked {
    path: PathBuf,
    /// Holds the lock, which the kernel releases however the process ends.
    handle: fs::File,
    volume: Option<u64>,
}

impl Folder {
    /// Makes the folder if it is missing. Fails with [`io::ErrorKind::ResourceBusy`] if another
    /// process has it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_durably(&path)?;
        rustix::fs::access(&path, Access::WRITE_OK)?;
        let handle = fs::File::open(&path)?;
        match handle.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(io::ErrorKind::ResourceBusy.into()),
            Err(TryLockError::Error(error)) => return Err(error),
        }
        // A predecessor that was killed may have left names that a power cut would take back.
        handle.sync_all()?;
        let volume = volume_of(&handle);
        Ok(Self(Arc::new(Locked { path, handle, volume })))
    }

    /// Runs `change` on the folder's entries, and makes it durable.
    fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let folder = self.0.clone();
        blocking(move || {
            let outcome = change()?;
            folder.handle.sync_all()?;
            Ok(outcome)
        })
    }
}

/// A device's number means something only to one running kernel, which all its containers share.
fn volume_of(folder: &fs::File) -> Option<u64> {
    Some(super::kernel_id()? ^ folder.metadata().ok()?.dev())
}

fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    fs::File::open(parent)?.sync_all()
}

/// A file system that discards what it frees can keep the device from all other work meanwhile. So
/// this frees a deleted file in steps, and rests in proportion to how long each took.
fn delete_in_steps(file: fs::File) -> io::Result<()> {
    let metadata = file.metadata()?;
    let steps = if metadata.nlink() == 0 { metadata.len().div_ceil(DELETE_STEP_BYTES) } else { 0 };
    for step in (0..steps).rev() {
        let began = Instant::now();
        file.set_len(step * DELETE_STEP_BYTES)?;
        std::thread::sleep(began.elapsed() * DELETE_REST_FACTOR);
    }
    Ok(())
}

impl Disk for Folder {
    fn list(&self) -> BoxFuture<'static, io::Result<Vec<String>>> {
        let path = self.0.path.clone();
        blocking(move || {
            let mut names = Vec::new();
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                if entry.file_type()?.is_file() {
                    names.extend(entry.file_name().into_string());
                }
            }
            names.sort();
            Ok(names)
        })
    }

    fn create(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let path = self.0.path.join(name);
        self.change(move || {
            // Not truncated: whoever has the old file open keeps it as it was.
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => OpenFile::open(&path, OpenOptions::new().create_new(true)),
            }
        })
    }

    fn open(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let path = self.0.path.join(name);
        blocking(move || OpenFile::open(&path, &mut OpenOptions::new()))
    }

    fn rename(&self, from: &str, to: &str) -> BoxFuture<'static, io::Result<()>> {
        let (from, to) = (self.0.path.join(from), self.0.path.join(to));
        self.change(move || fs::rename(from, to))
    }

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let (path, folder) = (self.0.path.join(name), self.0.clone());
        blocking(move || {
            let file = OpenOptions::new().write(true).open(&path);
            fs::remove_file(path)?;
            folder.handle.sync_all()?;
            // Whatever goes wrong, closing the file frees the rest.
            _ = file.and_then(delete_in_steps);
            Ok(())
        })
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.0.handle).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    fn volume(&self) -> Option<u64> {
        self.0.volume
    }
}

struct OpenFile {
    file: Arc<fs::File>,
    /// At which it was opened.
    path: PathBuf,
    /// The kernel reports a failed write-back to only one sync, so another that overlapped with
    /// it could succeed falsely.
    writing: Arc<Mutex<()>>,
    /// The same file, around the page cache. Not every file system allows that.
    direct: Option<Arc<fs::File>>,
    block_bytes: usize,
}

impl OpenFile {
    /// Syncs too: a process that was killed may have left bytes that can be read but that a power
    /// cut would take back, and all that is read from a [`File`] is taken to be durable.
    fn open(path: &Path, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        let file = options.read(true).write(true).open(path)?;
        file.sync_data()?;
        let mut direct = OpenOptions::new();
        let direct =
            direct.read(true).write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
        let status = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let sector_bytes = status.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
        let block_bytes = BLOCK_BYTES.max(sector_bytes as usize);
        let direct = direct.ok().map(Arc::new);
        let (file, path) = (Arc::new(file), path.into());
        Ok(Arc::new(Self { file, path, writing: Arc::default(), direct, block_bytes }))
    }
}

impl File for OpenFile {
    fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let file = self.file.clone();
        blocking(move || read_at(&file, offset, len))
    }

    fn read_uncached(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let (file, direct, block_bytes) =
            (self.file.clone(), self.direct.clone(), self.block_bytes);
        blocking(move || {
            match direct.map(|direct| read_aligned(&direct, offset, len, block_bytes)) {
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => {}
                Some(outcome) => return outcome,
                None => {}
            }
            // All of the file, since the kernel reads ahead, and keeps a page that is only partly in a range.
            let evict = || _ = rustix::fs::fadvise(&*file, 0, None, Advice::DontNeed);
            evict();
            let bytes = read_at(&file, offset, len);
            evict();
            bytes
        })
    }

    fn is_misplaced(&self) -> BoxFuture<'static, bool> {
        let (file, path) = (self.file.clone(), self.path.clone());
        let id = |it: fs::Metadata| (it.dev(), it.ino());
        let is_same = blocking(move || Ok(id(fs::metadata(path)?) == id(file.metadata()?)));
        Box::pin(async {
            is_same.await.map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |it| !it)
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let (file, writing) = (self.file.clone(), self.writing.clone());
        let block_bytes = self.block_bytes;
        let in_blocks = (offset as usize | bytes.len()).is_multiple_of(block_bytes);
        let direct = self.direct.clone().filter(|_| in_blocks);
        blocking(move || {
            let _alone = writing.lock();
            match direct.map(|direct| write_aligned(&direct, &bytes, offset, block_bytes)) {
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

fn blocking<T: Send + 'static>(
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> BoxFuture<'static, io::Result<T>> {
    let running = tokio::task::spawn_blocking(job);
    Box::pin(async { running.await? })
}
