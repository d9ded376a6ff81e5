//! Reading the records of value files: large values, and the leaves and directories of runs.

use std::cell::Cell;
use std::sync::Arc;

use parking_lot::RwLock;

use super::old_index::Unconverted;
use super::run::RECORD_KEY;
use crate::values::{FileNumber, Pointer, Reads, ValueFiles};
use crate::{EngineError, Result};

/// A read of more pages leaves the event loop, although the kernel has them.
const INLINE_PAGES_MAX: usize = 8;

thread_local! {
    static BUFFER: Cell<Vec<u8>> = Cell::default();
}

/// Runs a read, perhaps several times, and decides whether its failure is damage.
pub type Diagnose = Arc<dyn Fn(&mut dyn FnMut() -> Result<()>) -> Result<()> + Send + Sync>;

/// How far a read may go for the parts of the index that are paged out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// Ours, and the kernel's for a few pages.
    Cache,
    /// The disk too, and what it gives is cached.
    Disk,
    /// Only the disk, for merges and the collector, which would flood the cache.
    Bulk,
}

/// Why a read has no answer.
pub enum Miss {
    /// It needs more than [`Reach::Cache`].
    Cold,
    /// The file may have been collected since the read began. If so, another attempt finds the new place.
    File(FileNumber),
    Failed(EngineError),
}

pub type Attempt<T> = std::result::Result<T, Miss>;

impl From<Miss> for EngineError {
    fn from(miss: Miss) -> Self {
        match miss {
            Miss::Cold => unreachable!("the read could reach the disk"),
            Miss::File(0) => Self::Corrupt("the journal has lost changes to these rows".into()),
            Miss::File(number) => Self::Corrupt(format!("value file {number} is missing")),
            Miss::Failed(error) => error,
        }
    }
}

/// Repeats `attempt` until it no longer races with the removal of a file.
pub fn retry<T>(mut attempt: impl FnMut() -> Attempt<T>) -> Result<T> {
    let mut missed = None;
    loop {
        match attempt() {
            Err(Miss::File(number)) if missed.replace(number) != Some(number) => {}
            outcome => return Ok(outcome?),
        }
    }
}

pub struct Records {
    pub files: ValueFiles,
    pub diagnose: Diagnose,
    pub unconverted: RwLock<Unconverted>,
}

impl Records {
    pub fn want(
        &self,
        reads: &mut Reads,
        slot: usize,
        key: &[u8],
        pointer: Pointer,
    ) -> Attempt<()> {
        reads.add(
            slot,
            key,
            pointer,
            self.files.get(pointer.file).ok_or(Miss::File(pointer.file))?,
        );
        Ok(())
    }

    pub fn read(&self, reads: &Reads, mut deliver: impl FnMut(usize, &[u8])) -> Attempt<()> {
        (self.diagnose)(&mut || reads.clone().run(&mut deliver)).map_err(Miss::Failed)
    }

    /// Shows `take` a leaf or a directory. It must not use the cache.
    pub fn with_page<T>(
        &self,
        page: Pointer,
        reach: Reach,
        mut take: impl FnMut(&[u8]) -> T,
    ) -> Attempt<T> {
        match self.files.cache().get(page, &mut take).or_else(|| self.ask_kernel(page, &mut take)) {
            Some(taken) => Ok(taken),
            None if reach == Reach::Cache => Err(Miss::Cold),
            None => Ok(take(&self.pages(&[page], reach)?[0])),
        }
    }

    fn ask_kernel<T>(&self, pointer: Pointer, take: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let mut buffer = BUFFER.take();
        let page = self.files.read_cached(RECORD_KEY, pointer, &mut buffer);
        let taken = page.inspect(|page| self.files.cache().offer(pointer, page)).map(take);
        BUFFER.set(buffer);
        taken
    }

    pub fn page(&self, pointer: Pointer, reach: Reach) -> Attempt<Arc<[u8]>> {
        let cached = self.files.cache().share(pointer);
        match cached.or_else(|| self.ask_kernel(pointer, |page| page.into())) {
            Some(page) => Ok(page),
            None if reach == Reach::Cache => Err(Miss::Cold),
            None => Ok(self.pages(&[pointer], reach)?.swap_remove(0)),
        }
    }

    pub fn pages(&self, pointers: &[Pointer], reach: Reach) -> Attempt<Vec<Arc<[u8]>>> {
        let (cache, mut reads) = (self.files.cache(), Reads::default());
        let mut pages = vec![None; pointers.len()];
        for (slot, &pointer) in pointers.iter().enumerate() {
            if reach != Reach::Bulk {
                pages[slot] = cache.share(pointer);
                if pages[slot].is_none() && pointers.len() <= INLINE_PAGES_MAX {
                    pages[slot] = self.ask_kernel(pointer, |page| page.into());
                }
            }
            match pages[slot] {
                Some(_) => {}
                None if reach == Reach::Cache => return Err(Miss::Cold),
                None => self.want(&mut reads, slot, RECORD_KEY, pointer)?,
            }
        }
        if !reads.is_empty() {
            self.read(&reads, |slot, page| {
                pages[slot] = Some(page.into());
                if reach == Reach::Disk {
                    cache.insert(pointers[slot], page);
                }
            })?;
        }
        Ok(pages.into_iter().map(|page| page.expect("each was delivered")).collect())
    }
}
