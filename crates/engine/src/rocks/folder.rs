//! The engine's folder, which has the store in `live`, and those quarantined in `quarantine`, `quarantine-2` and
//! so on.

use std::path::{Path, PathBuf};

use parking_lot::RwLock;

use super::budget::Budget;
use super::sectors;
use super::store::{Condition, Store};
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
}

impl Slot {
    pub fn new(folder: PathBuf, condition: Condition, budget: Budget, tidy: fn()) -> Self {
        Self { folder, condition, budget, tidy, store: RwLock::default() }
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
        *open = Some(store);
        Ok(metadata)
    }

    pub fn discard_all_quarantined(&self) -> Result<()> {
        *self.store.write() = None;
        self.all_quarantined()?.iter().try_for_each(|path| self.destroy(path))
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
        let mut paths = Vec::new();
        if self.folder.try_exists()? {
            for entry in std::fs::read_dir(&self.folder)? {
                let name = entry?.file_name();
                if name.as_encoded_bytes().starts_with(QUARANTINE.as_bytes()) {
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
