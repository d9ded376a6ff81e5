//! Bringing the pages up to date with a write, a little at a time.
//!
//! A page knows which keys exist, so on the way the write is *pruned*. Most index entries are set
//! and deleted within one segment, and the engine need never hear of those. A small range clear
//! becomes a few deletes, which cost the engine far less.

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use ledgerline_engine::{Batch, Change, Direction};
use ledgerline_runtime::{probe, yield_now};

use super::pages::Pages;
use crate::storage::key::{Key, successor};

/// The work between two yields, which takes about 50 µs. It is counted in bytes copied.
const STEP_WORK: usize = if cfg!(test) { 3 * ROW_WORK } else { 96 << 10 };
const ROW_WORK: usize = 512;
const PAGE_WORK: usize = if cfg!(test) { ROW_WORK } else { 2 << 10 };
const CLEARED_KEYS_MAX: usize = if cfg!(test) { 2 } else { 16 };

/// A batch with the same effect on the engine as the whole one.
pub struct Pruned {
    whole: Arc<dyn Batch>,
    clears: Vec<Range<Key>>,
    /// For each row of the whole batch.
    is_needed: Vec<bool>,
}

pub async fn absorb(pages: &RefCell<Pages>, whole: Arc<dyn Batch>) -> Pruned {
    let (mut clears, mut is_needed, mut work) = (Vec::new(), Vec::new(), 0);
    let mut spend = async |spent: usize| {
        work += spent;
        if work >= STEP_WORK {
            work = 0;
            yield_now().await;
        }
    };
    for range in whole.clears() {
        match few_keys(&pages.borrow(), range.clone()) {
            Some(keys) => clears.extend(keys),
            None => clears.push(Key::from_slice(range.start)..Key::from_slice(range.end)),
        }
        let mut from = Key::from_slice(range.start);
        while &from[..] < range.end {
            from = pages.borrow_mut().clear_first_page(&from..range.end);
            spend(PAGE_WORK).await;
        }
    }
    let mut rows = whole.rows().peekable();
    while rows.peek().is_some() {
        let mut spent = PAGE_WORK;
        pages.borrow_mut().write_first_page(&mut rows, |(_, value), was_absent| {
            is_needed.push(value.is_some() || !was_absent);
            spent += ROW_WORK + value.map_or(0, <[u8]>::len);
            if spent < STEP_WORK { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        pages.borrow_mut().evict();
        spend(spent).await;
    }
    drop(rows);
    Pruned { whole, clears, is_needed }
}

/// A range for each key of `range`, if they are few and all known.
fn few_keys(pages: &Pages, range: Range<&[u8]>) -> Option<Vec<Range<Key>>> {
    let mut keys = Vec::new();
    let mut collect = |key: &[u8], _: &[u8]| {
        keys.push(Key::from_slice(key)..successor(key));
        if keys.len() > CLEARED_KEYS_MAX {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    let forward = Direction::Forward;
    let unknown = pages.read(range, forward, |page, own| page.visit(own, forward, &mut collect));
    (unknown.is_none() && keys.len() <= CLEARED_KEYS_MAX).then(|| {
        probe("storage: turned a range clear into deletes");
        keys
    })
}

impl Batch for Pruned {
    fn bytes(&self) -> usize {
        self.whole.bytes()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        Box::new(self.clears.iter().map(|range| &range.start[..]..&range.end[..]))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let rows = self.whole.rows().zip(&self.is_needed);
        Box::new(rows.filter_map(|(row, is_needed)| is_needed.then_some(row)))
    }
}
