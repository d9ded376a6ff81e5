//! The engine's folder, which has the store in `live`, and those quarantined in `quarantine`, `quarantine.2` and
//! so on. Files that were [set aside](set_aside) have folders of their own. What is not known to be this
//! node's goes to `unknown-1` and so on, which only a person deletes. The name of an empty file, `owner-…`, says
//! whose the folder is.
//!
//! The last release left later stores in `quarantine-2` and so on. Those are kept as long as the others, but never
//! opened. It let the logs be trimmed past them at once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::{Mutex, RwLock};

use super::budget::Budget;
use super::store::{Condition, Store};
use super::{sectors, set_aside};
use crate::Result;

const LIVE: &str = "live";
const QUARANTINE: &str = "quarantine";
const UNKNOWN: &str = "unknown";
const OWNER_PREFIX: &str = "owner-";

/// The place of one store, which may be open.
pub(super) struct Slot {
    folder: PathBuf,
    name: String,
    condition: Condition,
    budget: Budget,
    /// How many stores share the budget's memory. A change counts from the next opening.
    sharers: AtomicUsize,
    tidy: fn(),
    /// Locked for writing only to open and close.
    pub store: RwLock<Option<Store>>,
    pub set_aside: Arc<SetAside>,
    /// The live slot keeps the others, by their folders' numbers, so that no store is open twice.
    quarantined: Mutex<BTreeMap<usize, Arc<Slot>>>,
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
    pub fn live(folder: PathBuf, budget: Budget, tidy: fn()) -> Self {
        let (name, condition, sharers) = (LIVE.into(), Condition::Sound, 1.into());
        let (store, set_aside, quarantined) = Default::default();
        Self { folder, name, condition, budget, sharers, tidy, store, set_aside, quarantined }
    }

    /// The slots of the quarantined stores, oldest first.
    pub fn quarantined(&self) -> Result<Vec<Arc<Self>>> {
        let paths = self.folders_named(QUARANTINE)?;
        // The first keeps its place even if it is gone, as after a crash in the midst of discarding.
        let numbers =
            BTreeSet::from_iter(paths.iter().flat_map(|it| [1, number_of(it).unwrap_or(1)]));
        let mut slots = self.quarantined.lock();
        let slot =
            |number| slots.entry(number).or_insert_with(|| self.in_quarantine(number)).clone();
        let slots = Vec::from_iter(numbers.into_iter().map(slot));
        slots.iter().for_each(|slot| slot.sharers.store(slots.len(), SeqCst));
        Ok(slots)
    }

    fn in_quarantine(&self, number: usize) -> Arc<Self> {
        let memory_bytes = self.budget.memory_bytes / 4;
        Arc::new(Self {
            name: quarantine_name(number),
            condition: Condition::Damaged,
            set_aside: self.set_aside.clone(),
            ..Self::live(self.folder.clone(), Budget { memory_bytes, ..self.budget }, self.tidy)
        })
    }

    fn own_budget(&self) -> Budget {
        Budget { memory_bytes: self.budget.memory_bytes / self.sharers.load(SeqCst), ..self.budget }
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
        let attempt = || Store::open(&self.path(), self.own_budget(), self.condition, self.tidy);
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

    fn close(&self) {
        *self.store.write() = None;
    }

    pub fn discard_all_quarantined(&self) -> Result<()> {
        self.empty_quarantine(|path| self.destroy(path))
    }

    pub fn disown_all_quarantined(&self) -> Result<()> {
        self.empty_quarantine(|path| {
            let taken = self.folders_named(UNKNOWN)?;
            let mut paths =
                (1..).map(|number: u64| self.folder.join(format!("{UNKNOWN}-{number}")));
            let free = paths.find(|path| !taken.contains(path)).expect("the names never end");
            std::fs::rename(path, free)?;
            Ok(sync_folder(&self.folder)?)
        })
    }

    fn empty_quarantine(&self, remove: impl Fn(&Path) -> Result<()>) -> Result<()> {
        self.quarantined.lock().values().for_each(|slot| slot.close());
        let all =
            [self.folders_named(QUARANTINE)?, self.folders_named(set_aside::PREFIX)?].concat();
        all.iter().try_for_each(|path| remove(path))?;
        self.set_aside.exists.store(false, SeqCst);
        Ok(())
    }

    pub fn wipe(&self) -> Result<()> {
        self.close();
        self.destroy(&self.path())
    }

    pub fn put_in_quarantine(&self) -> Result<()> {
        self.close();
        if self.path().try_exists()? {
            let taken = self.folders_named(QUARANTINE)?;
            let mut paths = (1..).map(|number| self.folder.join(quarantine_name(number)));
            let free = paths.find(|path| !taken.contains(path)).expect("the names never end");
            std::fs::rename(self.path(), free)?;
        }
        Ok(sync_folder(&self.folder)?)
    }

    pub fn owners(&self) -> Result<Vec<String>> {
        self.suffixes_after(OWNER_PREFIX)
    }

    /// Renames a file if there is one, since a full disk may have no room for another.
    pub fn set_owner(&self, name: &str) -> Result<()> {
        let path = |name: &str| self.folder.join(format!("{OWNER_PREFIX}{name}"));
        let old = self.owners()?;
        if old.is_empty() {
            std::fs::create_dir_all(&self.folder)?;
            std::fs::File::create(path(name))?;
        }
        old.iter().try_for_each(|old| std::fs::rename(path(old), path(name)))?;
        Ok(sync_folder(&self.folder)?)
    }

    fn folders_named(&self, prefix: &str) -> Result<Vec<PathBuf>> {
        let own = self.suffixes_after(prefix)?.into_iter().filter(|it| is_own_suffix(it));
        Ok(own.map(|suffix| self.folder.join(format!("{prefix}{suffix}"))).collect())
    }

    fn suffixes_after(&self, prefix: &str) -> Result<Vec<String>> {
        let mut suffixes = Vec::new();
        if self.folder.try_exists()? {
            for entry in std::fs::read_dir(&self.folder)? {
                let name = entry?.file_name();
                let suffix = name.to_str().and_then(|it| it.strip_prefix(prefix));
                suffixes.extend(suffix.map(String::from));
            }
        }
        Ok(suffixes)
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
        self.folder.join(&self.name)
    }

    fn trash(&self) -> PathBuf {
        self.folder.join("trash")
    }
}

/// Whether a folder's name ends in a small number at most. Any other is a copy that a person has made.
fn is_own_suffix(suffix: &str) -> bool {
    let number = suffix.strip_prefix(['.', '-']);
    suffix.is_empty() || number.is_some_and(|it| it.parse::<u16>().is_ok())
}

fn quarantine_name(number: usize) -> String {
    if number == 1 { QUARANTINE.into() } else { format!("{QUARANTINE}.{number}") }
}

/// The number of a quarantined store after the first.
fn number_of(path: &Path) -> Option<usize> {
    let name = path.file_name()?.to_str()?;
    let number = name.rsplit_once('.')?.1.parse().ok()?;
    (number > 1 && name == quarantine_name(number)).then_some(number)
}

fn sync_folder(folder: &Path) -> std::io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}

fn remove_folder(folder: &Path) -> std::io::Result<()> {
    if folder.try_exists()? { std::fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_quarantined_stores_together_get_a_quarter_of_the_memory() {
        let folder = tempfile::tempdir().unwrap();
        let budget = Budget { memory_bytes: 240 << 20, disk_reserve_bytes: 0 };
        let live = Slot::live(folder.path().into(), budget, || ());
        for _ in 0..6 {
            std::fs::create_dir(live.path()).unwrap();
            live.put_in_quarantine().unwrap();
            let slots = live.quarantined().unwrap();
            let bytes: usize = slots.iter().map(|slot| slot.own_budget().memory_bytes).sum();
            assert_eq!(bytes, 60 << 20);
        }
    }
}
