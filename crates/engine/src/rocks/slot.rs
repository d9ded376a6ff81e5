//! The folder of one store, which may be open.

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;

use super::budget::Budget;
use super::sectors;
use super::store::{Condition, Store};
use crate::custody::folders;
use crate::{EngineError, Result};

pub(super) struct Slot {
    pub path: PathBuf,
    condition: Condition,
    pub budget: Budget,
    tidy: fn(),
    /// See [`crate::Engine::set_cache_bytes`].
    pub cache_bytes: AtomicUsize,
    /// Locked for writing only to open and close.
    pub store: RwLock<Option<Store>>,
}

impl Slot {
    pub fn live(path: PathBuf, budget: Budget, tidy: fn()) -> Self {
        Self {
            path,
            condition: Condition::Sound,
            budget,
            tidy,
            cache_bytes: 0.into(),
            store: RwLock::default(),
        }
    }

    /// The slot of a damaged store beside this one. All `sharers` together get a quarter of the memory.
    pub fn damaged(&self, path: PathBuf, sharers: usize) -> Self {
        let budget = Budget { memory_bytes: self.budget.memory_bytes / 4 / sharers, ..self.budget };
        Self { condition: Condition::Damaged, ..Self::live(path, budget, self.tidy) }
    }

    pub fn open(&self) -> Result<Option<Vec<u8>>> {
        let mut open = self.store.write();
        *open = None;
        let attempt = || Store::open(&self.path, self.budget, self.condition, self.tidy);
        let (store, metadata) = match self.condition {
            Condition::Sound => {
                folders::create_store(&self.path)?;
                sectors::read(&self.path, attempt)?
            }
            Condition::Damaged => attempt()?,
        };
        store.disk().divide_cache(self.cache_bytes.load(Relaxed));
        *open = Some(store);
        Ok(metadata)
    }

    /// Runs a job that may block, and may add leaves to the resident index.
    pub fn run<T>(&self, job: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        let store = self.store.read();
        let store = store.as_ref().ok_or(EngineError::Closed)?;
        job(store).inspect(|_| store.disk().divide_cache(self.cache_bytes.load(Relaxed)))
    }

    pub fn close(&self) {
        *self.store.write() = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_quarantined_stores_together_get_a_quarter_of_the_memory() {
        let budget = Budget { memory_bytes: 240 << 20, disk_reserve_bytes: 0 };
        let live = Slot::live(PathBuf::new(), budget, || ());
        for sharers in 1..=6 {
            assert_eq!(
                live.damaged(PathBuf::new(), sharers).budget.memory_bytes * sharers,
                60 << 20
            );
        }
    }
}
