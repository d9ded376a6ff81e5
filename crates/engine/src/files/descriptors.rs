//! The budget for the descriptors of value files, which all stores and snapshots of a process share.
//!
//! Stores can have more files than the process may open, and its logs and connections need descriptors too. So a file
//! stays open only if the budget has room, now or at a later read. Any other is opened anew for each read, which
//! happens on a thread.

use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{fs, path::PathBuf};

use rustix::process::{Resource, getrlimit};

use super::File;

/// Clients get three eighths of the limit. The rest is for other nodes, logs, and files that are being written.
const LIMIT_DIVISOR: usize = 4;

static KEPT_FILES: AtomicUsize = AtomicUsize::new(0);

pub fn open_files_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize)
}

/// A file that is only read.
pub struct BudgetedFile {
    path: PathBuf,
    /// It has `None` if the file could not be opened before it lost its name.
    kept: OnceLock<Option<Kept>>,
    is_direct: AtomicBool,
    alignment: usize,
}

struct Kept(fs::File);

impl Kept {
    fn new(file: fs::File) -> Self {
        KEPT_FILES.fetch_add(1, Relaxed);
        Self(file)
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        KEPT_FILES.fetch_sub(1, Relaxed);
    }
}

impl BudgetedFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = Self { path, kept: OnceLock::new(), is_direct: false.into(), alignment: 0 };
        Ok(Self { alignment: file.with_descriptor(|it| Ok(it.alignment()))?, ..file })
    }

    fn kept(&self) -> Option<&fs::File> {
        Some(&self.kept.get()?.as_ref()?.0)
    }

    fn open_again(&self) -> io::Result<fs::File> {
        let file = fs::File::open(&self.path)?;
        file.expect_random_reads();
        if self.is_direct.load(Relaxed) {
            file.set_direct(true);
        }
        Ok(file)
    }

    fn with_descriptor<T>(&self, work: impl FnOnce(&fs::File) -> io::Result<T>) -> io::Result<T> {
        if self.kept.get().is_none() {
            let opened = self.open_again();
            // A file that has been pinned meanwhile may have lost its name before that opening.
            if self.kept.get().is_none() {
                let file = opened?;
                if KEPT_FILES.load(Relaxed) >= open_files_limit() / LIMIT_DIVISOR {
                    return work(&file);
                }
                self.kept.get_or_init(|| Some(Kept::new(file)));
            }
        }
        work(self.kept().ok_or_else(|| io::Error::other("the file has been closed"))?)
    }
}

/// A file that somebody has deleted is as damaged as one that was cut to nothing.
fn empty_if_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        outcome => outcome,
    }
}

impl File for BudgetedFile {
    fn len(&self) -> io::Result<u64> {
        empty_if_missing(self.with_descriptor(File::len))
    }

    fn read_at(&self, target: &mut [u8], offset: u64) -> io::Result<usize> {
        empty_if_missing(self.with_descriptor(|it| it.read_at(target, offset)))
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::PermissionDenied.into())
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::PermissionDenied.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.with_descriptor(File::sync)
    }

    fn read_cached_at(&self, target: &mut [u8], offset: u64) -> bool {
        self.kept().is_some_and(|it| it.read_cached_at(target, offset))
    }

    fn set_direct(&self, is_direct: bool) {
        self.is_direct.store(is_direct, Relaxed);
        self.kept().inspect(|it| it.set_direct(is_direct));
    }

    fn alignment(&self) -> usize {
        self.alignment
    }

    fn drop_cache(&self) {
        _ = self.with_descriptor(|it| {
            it.drop_cache();
            Ok(())
        });
    }

    fn pin(&self) {
        self.kept.get_or_init(|| self.open_again().ok().map(Kept::new));
    }

    fn is_on_a_real_disk(&self) -> bool {
        true
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.kept()?.descriptor()
    }
}
