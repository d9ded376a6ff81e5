//! An engine with its busiest ranges in memory.
//!
//! Even when all its blocks are cached, a log-structured engine looks for a key in several files,
//! and merges them row by row for a scan. Here a range is one sorted [`page`], which also knows
//! what is absent.
//!
//! The invariant: **while no change is under way, a page has exactly the engine's rows of its
//! range.** So each write is [`absorb`]ed by the pages that it touches. A page is *filled* from a
//! scan only if no change overlapped that scan, and after a change that failed or was dropped, the
//! next one starts with no pages. A blank engine is one empty page, so data that fits in memory is
//! never read from the disk until a restart.
//!
//! A read that finds no page goes to the engine, and does not wait for the fill that it may cause.
//!
//! These pages are our own, and have nothing to do with the kernel's or with the engine's blocks.

mod absorb;
mod key_map;
mod page;
mod pages;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_engine::{
    Batch, Cached, Direction, Engine, KEY_END, Limit, Pending, Result, Rows, Visitor,
};
use ledgerline_protocol::key_after;
use ledgerline_runtime::{Signal, probe};

use self::page::{Draft, Page};
use self::pages::Pages;
use super::window::Key;

/// How far a fill goes on each side of the key that was missed.
const FILL: Limit = Limit { rows: 2 * page::ROWS_MAX, bytes: page::BYTES_MAX };
/// Once memory is full, a fill evicts as much as it brings. Spacing them keeps their cost to a few
/// percent when no range is hotter than another, while a hot one still gets in at once.
const READS_BETWEEN_FILLS: u32 = if cfg!(test) { 2 } else { 1024 };

#[derive(Clone)]
pub struct Cache(Rc<Shared>);

struct Shared {
    engine: Rc<dyn Engine>,
    pages: RefCell<Pages>,
    /// How many changes have begun, and the count at the last one that is known to have succeeded.
    begun: Cell<u64>,
    settled: Cell<Option<u64>>,
    /// The key to fill around, until that is done.
    missed: Signal<Option<Key>>,
    reads_since_fill: Cell<u32>,
}

impl Cache {
    /// Nothing else may change `engine`, which is closed.
    pub fn new(engine: Rc<dyn Engine>, budget_bytes: usize) -> Self {
        Self(Rc::new(Shared {
            engine,
            pages: RefCell::new(Pages::new(budget_bytes)),
            begun: Cell::new(0),
            settled: Cell::new(None),
            missed: Signal::default(),
            reads_since_fill: Cell::new(0),
        }))
    }

    /// Never ends.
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

    /// Returns what to put in `settled` if the change succeeds.
    fn begin_change(&self, keeps_pages: bool) -> Option<u64> {
        if !keeps_pages || !self.is_settled() {
            self.pages.borrow_mut().forget_all();
        }
        self.begun.update(|count| count + 1);
        Some(self.begun.get())
    }

    fn count_read(&self) {
        self.reads_since_fill.update(|count| count.saturating_add(1));
    }

    /// Shows `read` the pages from the near end of `range`. If it comes to a hole and wants
    /// more, returns the rest of the range.
    fn read_pages<'a>(
        &self,
        pages: &'a Pages,
        mut range: Range<&'a [u8]>,
        direction: Direction,
        mut read: impl FnMut(&[u8], &Page, Range<&[u8]>) -> ControlFlow<()>,
    ) -> Option<Range<&'a [u8]>> {
        self.count_read();
        for (begin, page) in pages.run(range.clone(), direction) {
            page.warm();
            page.is_used.set(true);
            read(begin, page, range.clone()).continue_value()?;
            match direction {
                Direction::Forward => range.start = &page.end,
                Direction::Reverse => range.end = begin,
            }
        }
        if range.is_empty() {
            return None;
        }
        self.on_miss(if direction == Direction::Forward { range.start } else { range.end });
        Some(range)
    }

    fn on_miss(&self, key: &[u8]) {
        let is_due =
            self.pages.borrow().has_room() || self.reads_since_fill.get() >= READS_BETWEEN_FILLS;
        if is_due && self.is_settled() && self.missed.read(Option::is_none) {
            self.reads_since_fill.set(0);
            self.missed.set(Some(Key::from_slice(key)));
        }
    }

    async fn fill(&self, key: &[u8]) -> Result<()> {
        let (begun, hole) = (self.begun.get(), self.pages.borrow().hole_touching(key));
        let Some(hole) = hole.filter(|_| self.is_settled()) else { return Ok(()) };
        let scan = async |range: Range<&[u8]>, direction| match range.is_empty() {
            true => Ok(Rows::default()),
            false => self.engine.scan(range, direction, FILL).await,
        };
        let below = scan(&hole.start..key, Direction::Reverse).await?;
        let above = scan(key..&hole.end, Direction::Forward).await?;
        if self.begun.get() != begun {
            probe("storage: a write spoiled a fill of the cache");
            return Ok(());
        }
        let last = |rows: &Rows| rows.last_key().map(Key::from_slice);
        let begin = last(&below).filter(|_| below.is_limited()).unwrap_or(hole.start);
        let end = last(&above).filter(|_| above.is_limited());
        let end = end.map_or(hole.end, |last| Key::from_slice(&key_after(&last)));
        let mut rows: Vec<Draft> = below.iter().map(|(key, value)| (key, value.into())).collect();
        rows.reverse();
        rows.extend(above.iter().map(|(key, value)| (key, value.into())));
        probe("storage: filled a page of the cache");
        self.pages.borrow_mut().add(&begin..&end, &mut rows, false);
        Ok(())
    }
}

impl Engine for Cache {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let (shared, change, opening) =
            (self.0.clone(), self.0.begin_change(false), self.0.engine.open());
        async move {
            let metadata = opening.await?;
            shared.settled.set(change);
            if metadata.is_none() && shared.is_settled() {
                shared.pages.borrow_mut().add(&[]..KEY_END, &mut [], false);
            }
            Ok(metadata)
        }
        .boxed_local()
    }

    fn wipe(&self) -> Pending<()> {
        self.0.begin_change(false);
        self.0.engine.wipe()
    }

    fn set_aside(&self) -> Pending<()> {
        self.0.begin_change(false);
        self.0.engine.set_aside()
    }

    fn aside(&self) -> Pending<Option<Rc<dyn Engine>>> {
        self.0.engine.aside()
    }

    fn discard_aside(&self) -> Pending<()> {
        self.0.engine.discard_aside()
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.0.count_read();
        if let Some((_, page)) = self.0.pages.borrow().at(key) {
            page.warm();
            page.is_used.set(true);
            let found = page.search(key).map(|index| value.extend_from_slice(page.value(index)));
            return Ok(Cached::Hit(found.is_ok()));
        }
        self.0.on_miss(key);
        self.0.engine.get_cached(key, value)
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.0.engine.get(keys)
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        let read = |begin: &[u8], page: &Page, range: Range<&[u8]>| {
            page.visit(begin, range, direction, visit)
        };
        let pages = self.0.pages.borrow();
        match self.0.read_pages(&pages, range, direction, read) {
            Some(rest) => self.0.engine.scan_cached(rest, direction, visit),
            None => Ok(Cached::Hit(())),
        }
    }

    fn copy_cached(
        &self,
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> Result<Cached<()>> {
        let read =
            |begin: &[u8], page: &Page, range: Range<&[u8]>| page.copy(begin, range, rows, limit);
        let pages = self.0.pages.borrow();
        match self.0.read_pages(&pages, range, Direction::Forward, read) {
            Some(rest) => self.0.engine.copy_cached(rest, rows, limit),
            None => Ok(Cached::Hit(())),
        }
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        self.0.engine.scan(range, direction, limit)
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        let (shared, change) = (self.0.clone(), self.0.begin_change(true));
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
}
