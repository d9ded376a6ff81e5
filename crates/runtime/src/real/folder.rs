//! A real folder. Each operation, with its sync, is one job for one of tokio's blocking threads,
//! and starts when it is called.
//!
//! The folder knows its open files by name. A person who deletes one has not yet destroyed it, since its
//! descriptor still reads it. To stop the node would, so the file is copied back under its name.
//! One that still has a name on the disk is not copied, so that there is no stale copy to return later: it is renamed
//! back if that name is in this folder, and linked back if not.

use std::{
    collections::BTreeMap,
    fs::{self, OpenOptions, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Instant,
};

use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rustix::fs::Access;

use super::open_file::{OpenFile, blocking};
use crate::{Disk, File, FolderState};

/// The name of a file while it is being put back.
const DRAFT: &str = "being-put-back";
/// Begins the new name of a file that had taken the name of an open one. Nothing reads or deletes it.
const DISPLACED: &str = "displaced";
const DELETE_STEP_BYTES: u64 = 1 << 20;
const DELETE_REST_FACTOR: u32 = 3;

/// A folder that no other process has open in this way.
pub struct Folder(Arc<Locked>);

struct Locked {
    path: PathBuf,
    /// Holds the lock, which the kernel releases however the process ends.
    handle: fs::File,
    volume: Option<u64>,
    /// Shared by the jobs that change names. One that puts a file back has it alone.
    naming: RwLock<()>,
    open_files: Mutex<BTreeMap<PathBuf, Weak<OpenFile>>>,
}

impl Locked {
    fn open_file_at(&self, path: &Path) -> Option<Arc<OpenFile>> {
        self.open_files.lock().get(path)?.upgrade()
    }

    /// A file that is open twice has one set of descriptors, so that both users follow it when it is put back.
    fn open(&self, path: PathBuf, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        let file = Arc::new(OpenFile::open(&path, options)?);
        if let Some(same) = self.open_file_at(&path).filter(|it| it.is_at(&path).unwrap_or(false)) {
            return Ok(same);
        }
        self.open_files.lock().insert(path, Arc::downgrade(&file));
        Ok(file)
    }

    /// Whether a file that was opened as `path` is known to be no longer there.
    fn has_lost(&self, path: &Path) -> bool {
        self.open_file_at(path).is_some_and(|file| match file.is_at(path) {
            Ok(is_there) => !is_there,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        })
    }

    fn put_back_files(&self, sentinel: &Path) -> io::Result<FolderState> {
        let paths = Vec::from_iter(self.open_files.lock().keys().cloned());
        let lost = paths.iter().map(PathBuf::as_path).filter(|path| self.has_lost(path));
        let mut outcome = Ok(FolderState::Whole);
        for path in lost {
            let _alone = self.naming.write();
            if self.has_lost(sentinel) {
                return Ok(FolderState::Erased);
            }
            if let Some(file) = self.open_file_at(path).filter(|_| self.has_lost(path)) {
                match self.put_back(&file, path) {
                    Ok(()) => {
                        tracing::warn!(path = %path.display(), "put back a file that was deleted, moved or replaced while in use");
                    }
                    Err(error) => {
                        let reason = format!("cannot put back {}: {error}", path.display());
                        outcome = Err(io::Error::other(reason));
                    }
                }
            }
        }
        outcome
    }

    fn put_back(&self, file: &OpenFile, path: &Path) -> io::Result<()> {
        let mut names = fs::read_dir(&self.path)?.flatten().map(|entry| entry.path());
        match names.find(|name| !name.is_symlink() && file.is_at(name).unwrap_or(false)) {
            Some(renamed) => self.publish(&renamed, file, path),
            None => self.link_back(file, path).or_else(|_| self.copy_back(file, path)),
        }
    }

    fn link_back(&self, file: &OpenFile, path: &Path) -> io::Result<()> {
        self.with_draft(|draft| file.link_to(draft).and_then(|()| self.publish(draft, file, path)))
    }

    fn copy_back(&self, file: &OpenFile, path: &Path) -> io::Result<()> {
        if self.free_bytes() < 2 * file.metadata()?.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.with_draft(|draft| file.move_to_copy(draft, || self.publish(draft, file, path)))
    }

    fn with_draft(&self, job: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let draft = self.path.join(DRAFT);
        let outcome = job(&draft);
        _ = fs::remove_file(&draft);
        outcome
    }

    /// Another file at `path` lacks what has been written to `file`, but is not ours to destroy.
    fn publish(&self, draft: &Path, file: &OpenFile, path: &Path) -> io::Result<()> {
        if file.is_at(path).is_ok_and(|is_there| !is_there) {
            let (inode, name) = (fs::metadata(path)?.ino(), path.file_name().unwrap_or_default());
            let aside = self.path.join(format!("{DISPLACED}-{inode}-{}", name.display()));
            fs::rename(path, &aside)?;
            tracing::warn!(path = %aside.display(), "set aside a file that had replaced one in use: nothing reads it");
        }
        fs::rename(draft, path)?;
        self.handle.sync_all()
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.handle).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }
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
        _ = fs::remove_file(path.join(DRAFT));
        // A predecessor that was killed may have left names that a power cut would take back.
        handle.sync_all()?;
        let volume = volume_of(&handle);
        let (naming, open_files) = Default::default();
        Ok(Self(Arc::new(Locked { path, handle, volume, naming, open_files })))
    }

    /// Runs `change` on the folder's entries, and makes it durable.
    fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&Locked) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let folder = self.0.clone();
        blocking(move || {
            let naming = folder.naming.read();
            let outcome = change(&folder)?;
            drop(naming);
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
                let kind = entry.file_type()?;
                if kind.is_file() || kind.is_symlink() && !entry.path().is_dir() {
                    names.extend(entry.file_name().into_string());
                }
            }
            names.sort();
            Ok(names)
        })
    }

    fn create(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let path = self.0.path.join(name);
        self.change(move |folder| {
            // Not truncated: whoever has the old file open keeps it as it was.
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => folder.open(path, OpenOptions::new().create_new(true)),
            }
        })
    }

    fn open(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let (path, folder) = (self.0.path.join(name), self.0.clone());
        blocking(move || {
            let _naming = folder.naming.read();
            folder.open(path, &mut OpenOptions::new())
        })
    }

    fn rename(&self, from: &str, to: &str) -> BoxFuture<'static, io::Result<()>> {
        let (from, to) = (self.0.path.join(from), self.0.path.join(to));
        self.change(move |folder| {
            fs::rename(&from, &to)?;
            let mut open_files = folder.open_files.lock();
            let moved = open_files.remove(&from);
            open_files.remove(&to);
            open_files.extend(moved.map(|file| (to, file)));
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let (path, folder) = (self.0.path.join(name), self.0.clone());
        blocking(move || {
            let naming = folder.naming.read();
            folder.open_files.lock().remove(&path);
            let file = OpenOptions::new().write(true).open(&path);
            fs::remove_file(path)?;
            drop(naming);
            folder.handle.sync_all()?;
            // Whatever goes wrong, closing the file frees the rest.
            _ = file.and_then(delete_in_steps);
            Ok(())
        })
    }

    fn put_back_files(&self, sentinel: &str) -> BoxFuture<'static, io::Result<FolderState>> {
        let (sentinel, folder) = (self.0.path.join(sentinel), self.0.clone());
        blocking(move || folder.put_back_files(&sentinel))
    }

    fn free_bytes(&self) -> u64 {
        self.0.free_bytes()
    }

    fn volume(&self) -> Option<u64> {
        self.0.volume
    }
}
