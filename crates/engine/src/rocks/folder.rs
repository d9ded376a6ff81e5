//! The engine's folder, which has the store in `live`, and those quarantined in `quarantine`, `quarantine-2` and
//! so on. Files that were [set aside](set_aside) have folders of their own.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::RwLock;

use super::budget::Budget;
use super::store::{Condition, Store};
use super::{sectors, set_aside};
use crate::Result;

const LIVE: &str = "live";
const QUARANTINE: &str = "quarantine";

/// The place of one store, which may be open.
pub(super) struct Slot {
    folder: PathBuf,
    condition: Condition,
    budget: Budget,
    tidy: fn(),
    /// Locked for writing only to open and close.
    pub store: RwLock<Option<Store>>,
    pub set_aside: Arc<SetAside>,
}

/// Whether an opening has found files set aside. An engine's slots share it.
#[derive(Default)]
pub(super) struct SetAside {
    exists: AtomicBool,
    waiting: AtomicWaker,
}

impl SetAside {
    pub fn poll(&self, context: &Context) -> Poll<()> {
        self.waiting.register(context.waker());
        if self.exists.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Slot {
    pub fn new(
        folder: PathBuf,
        condition: Condition,
        budget: Budget,
        tidy: fn(),
        set_aside: Arc<SetAside>,
    ) -> Self {
        Self { folder, condition, budget, tidy, store: RwLock::default(), set_aside }
    }

    pub fn open(&self) -> Result<Option<Vec<u8>>> {
        let mut open = self.store.write();
        *open = None;
        remove_folder(&self.trash())?;
        std::fs::create_dir_all(self.path())?;
        self.path()
            .ancestors()
            .skip(1)
            .take(2)
            .filter(|folder| folder.is_dir())
            .try_for_each(sync_folder)?;
        let attempt = || Store::open(&self.path(), self.budget, self.condition, self.tidy);
        let (store, metadata) = match self.condition {
            Condition::Sound => sectors::read(&self.path(), attempt)?,
            Condition::Damaged => attempt()?,
        };
        if !self.folders_named(set_aside::PREFIX)?.is_empty() {
            self.set_aside.exists.store(true, SeqCst);
            self.set_aside.waiting.wake();
        }
        *open = Some(store);
        Ok(metadata)
    }

    pub fn discard_all_quarantined(&self) -> Result<()> {
        *self.store.write() = None;
        let all = [self.all_quarantined()?, self.folders_named(set_aside::PREFIX)?].concat();
        all.iter().try_for_each(|path| self.destroy(path))?;
        self.set_aside.exists.store(false, SeqCst);
        Ok(())
    }

    pub fn wipe(&self) -> Result<()> {
        *self.store.write() = None;
        self.destroy(&self.path())
    }

    pub fn put_in_quarantine(&self) -> Result<()> {
        *self.store.write() = None;
        if self.path().try_exists()? {
            let taken = self.all_quarantined()?;
            let later = (2..).map(|number| format!("{QUARANTINE}-{number}"));
            let mut paths =
                [QUARANTINE.into()].into_iter().chain(later).map(|n| self.folder.join(n));
            let free = paths.find(|path| !taken.contains(path)).expect("the names never end");
            std::fs::rename(self.path(), free)?;
        }
        Ok(sync_folder(&self.folder)?)
    }

    pub fn all_quarantined(&self) -> Result<Vec<PathBuf>> {
        self.folders_named(QUARANTINE)
    }

    fn folders_named(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        if self.folder.try_exists()? {
            for entry in std::fs::read_dir(&self.folder)? {
                let name = entry?.file_name();
                if name.as_encoded_bytes().starts_with(prefix.as_bytes()) {
                    paths.push(self.folder.join(name));
                }
            }
        }
        Ok(paths)
    }

    /// Renames the folder first, so that a crash cannot leave half a database.
    fn destroy(&self, path: &Path) -> Result<()> {
        remove_folder(&self.trash())?;
        if path.try_exists()? {
            std::fs::rename(path, self.trash())?;
            sync_folder(&self.folder)?;
        }
        Ok(remove_folder(&self.trash())?)
    }

    fn path(&self) -> PathBuf {
        self.folder.join(if self.condition == Condition::Sound { LIVE } else { QUARANTINE })
    }

    fn trash(&self) -> PathBuf {
        self.folder.join("trash")
    }
}

fn sync_folder(folder: &Path) -> std::io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}

fn remove_folder(folder: &Path) -> std::io::Result<()> {
    if folder.try_exists()? { std::fs::remove_dir_all(folder) } else { Ok(()) }
}
