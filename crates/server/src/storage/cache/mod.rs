//! An engine with its busiest ranges in memory.
//!
//! Even when all its blocks are cached, a log-structured engine looks for a key in several files,
//! and merges them row by row for a scan. Here rows lie in sorted [`page`]s, which also know where
//! there are none.
//!
//! The invariant: **while no change is under way, whatever a page knows is true of the engine.** So
//! each write is [`absorb`]ed by the pages that it touches. They are [`fill`]ed from a read only if no
//! change of its range overlapped that read, and after a change that failed or was dropped, the next
//! one starts with nothing known. All keys of a blank engine are known to be absent, so data that fits
//! in memory is never read from the disk until a restart.
//!
//! These pages are our own, and have nothing to do with the kernel's or with the engine's blocks.

mod absorb;
mod fill;
mod key_map;
mod page;
mod pages;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use ledgerline_engine::{
    Batch, Cached, Direction, Engine, KEY_END, Limit, Pending, Result, Rows, Visitor,
};
use ledgerline_runtime::Signal;

use self::fill::Found;
use self::page::Page;
use self::pages::Pages;
use super::key::Key;

/// Until data is this many times the budget, a good part of each neighbourhood will be read before
/// it is evicted.
const OUTGROWN_FACTOR: u64 = 4;

#[derive(Clone)]
pub struct Cache(Rc<Shared>);

struct Shared {
    engine: Rc<dyn Engine>,
    pages: RefCell<Pages>,
    /// How many changes have begun, and the count at the last one that is known to have succeeded.
    begun: Cell<u64>,
    settled: Cell<Option<u64>>,
    /// The last change, if it was a write, and the one before it succeeded.
    writing: RefCell<Option<Weak<dyn Batch>>>,
    is_outgrown: Cell<bool>,
    /// The key to fill around, until that is done.
    missed: Signal<Option<Key>>,
    /// A buffer for what the engine shows to an inline scan.
    seen: RefCell<Rows>,
}

/// The engine's state at some time: how many changes had begun, and whether the last had succeeded.
/// A read notes it at its start, to tell later whether a change has overlapped it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Moment {
    begun: u64,
    is_settled: bool,
}

impl Cache {
    /// Nothing else may change `engine`, which is closed.
    pub fn new(engine: Rc<dyn Engine>, budget_bytes: usize) -> Self {
        Self(Rc::new(Shared {
            engine,
            pages: RefCell::new(Pages::new(budget_bytes)),
            begun: Cell::new(0),
            settled: Cell::new(None),
            writing: RefCell::default(),
            is_outgrown: Cell::new(false),
            missed: Signal::default(),
            seen: RefCell::default(),
        }))
    }

    /// Tells the cache how much the engine holds. If that is far beyond the budget, a miss no longer
    /// brings in its neighbours.
    pub fn expect_bytes(&self, bytes: u64) {
        self.0.is_outgrown.set(self.is_outgrown_by(bytes));
    }

    pub fn is_outgrown_by(&self, bytes: u64) -> bool {
        bytes / OUTGROWN_FACTOR > self.0.pages.borrow().budget_bytes() as u64
    }

    fn keep_values(
        &self,
        keys: Vec<Vec<u8>>,
        getting: Pending<Vec<Option<Vec<u8>>>>,
    ) -> Pending<Vec<Option<Vec<u8>>>> {
        let (shared, since) = (self.0.clone(), self.0.moment());
        async move {
            let values = getting.await?;
            for (key, value) in keys.iter().zip(&values) {
                shared.keep_row(since, key, value.as_deref());
            }
            Ok(values)
        }
        .boxed_local()
    }

    /// Reads the neighbours of missed keys into the cache. Never ends.
    pub async fn keep_filling(self) {
        loop {
            let key = self.0.missed.wait_for(Option::clone).await;
            // Whoever needs these rows will meet the same error.
            _ = self.0.fill(&key).await;
            self.0.missed.set(None);
        }
    }
}

impl Shared {
    fn is_settled(&self) -> bool {
        self.settled.get() == Some(self.begun.get())
    }

    fn moment(&self) -> Moment {
        Moment { begun: self.begun.get(), is_settled: self.is_settled() }
    }

    /// Returns what to put in `settled` if the change succeeds. Only a write keeps the pages.
    fn begin_change(&self, write: Option<&Arc<dyn Batch>>) -> Option<u64> {
        let write = write.filter(|_| self.is_settled());
        if write.is_none() {
            self.pages.borrow_mut().forget_all();
        }
        self.writing.replace(write.map(Arc::downgrade));
        self.begun.update(|count| count + 1);
        Some(self.begun.get())
    }

    /// [`Pages::read`], which may also begin a fill.
    fn read_pages(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        read: impl FnMut(&Page, Range<usize>) -> ControlFlow<()>,
    ) -> Option<Range<Key>> {
        let rest = self.pages.borrow().read(range, direction, read)?;
        self.on_miss(if direction == Direction::Forward { &rest.start } else { &rest.end });
        Some(rest)
    }
}

impl Engine for Cache {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let (shared, change, opening) =
            (self.0.clone(), self.0.begin_change(None), self.0.engine.open());
        async move {
            let metadata = opening.await?;
            shared.settled.set(change);
            if metadata.is_none() && shared.is_settled() {
                shared.pages.borrow_mut().learn_range(&[]..KEY_END, std::iter::empty(), 0);
            }
            Ok(metadata)
        }
        .boxed_local()
    }

    fn close(&self) -> Pending<()> {
        self.0.begin_change(None);
        self.0.engine.close()
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        if let Some(found) = self.0.pages.borrow().get(key) {
            value.extend_from_slice(found.unwrap_or_default());
            return Ok(Cached::Hit(found.is_some()));
        }
        self.0.on_miss(key);
        let start = value.len();
        let found = self.0.engine.get_cached(key, value)?;
        if let Cached::Hit(exists) = found {
            self.0.keep_row(self.0.moment(), key, exists.then(|| &value[start..]));
        }
        Ok(found)
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.keep_values(keys.clone(), self.0.engine.get(keys))
    }

    fn get_urgently(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.keep_values(keys.clone(), self.0.engine.get_urgently(keys))
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        let read = |page: &Page, indexes| page.visit(indexes, direction, visit);
        match self.0.read_pages(range, direction, read) {
            Some(rest) => self.0.scan_and_keep(&rest.start..&rest.end, direction, visit),
            None => Ok(Cached::Hit(())),
        }
    }

    fn copy_cached(
        &self,
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> Result<Cached<()>> {
        let read = |page: &Page, indexes| page.copy(indexes, rows, limit);
        let Some(rest) = self.0.read_pages(range, Direction::Forward, read) else {
            return Ok(Cached::Hit(()));
        };
        let push = &mut |key: &[u8], value: &[u8]| rows.push(key, value, limit);
        self.0.scan_and_keep(&rest.start..&rest.end, Direction::Forward, push)
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let (shared, since) = (self.0.clone(), self.0.moment());
        let (begin, end) = (Key::from_slice(range.start), Key::from_slice(range.end));
        let scanning = self.0.engine.scan(range, direction, limit);
        async move {
            let rows = scanning.await?;
            let found = Found::new(&begin..&end, direction, &rows, rows.is_limited());
            shared.keep(since, found);
            Ok(rows)
        }
        .boxed_local()
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        let (shared, change) = (self.0.clone(), self.0.begin_change(Some(&batch)));
        async move {
            let pruned = absorb::absorb(&shared.pages, batch).await;
            shared.engine.write(Arc::new(pruned), metadata).await?;
            shared.settled.set(change);
            Ok(())
        }
        .boxed_local()
    }

    fn make_durable(&self) -> Pending<()> {
        self.0.engine.make_durable()
    }

    fn promised_bytes(&self) -> u64 {
        self.0.engine.promised_bytes()
    }
}
