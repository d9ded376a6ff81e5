//! Bringing the pages up to date with a write, a little at a time.
//!
//! A page knows which keys exist, so on the way the write is *pruned*. Most index entries are born
//! and deleted within one segment, and the engine need never hear of those. A small range clear
//! becomes a few deletes, which cost the engine far less.

use std::cell::RefCell;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{Batch, Change, Direction};
use ledgerline_runtime::{probe, yield_now};

use super::pages::Pages;
use crate::storage::window::Key;

/// The work between two yields, which takes about 50 µs. It is counted in bytes copied.
const STEP_WORK: usize = if cfg!(test) { 3 * ROW_WORK } else { 96 << 10 };
const ROW_WORK: usize = 512;
const PAGE_WORK: usize = 8 << 10;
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
            from = clear_first_page(&mut pages.borrow_mut(), &from..range.end);
            spend(PAGE_WORK).await;
        }
    }
    let mut rows = whole.rows().peekable();
    while rows.peek().is_some() {
        let spent = change_first_page(&mut pages.borrow_mut(), &mut rows, &mut is_needed);
        spend(spent).await;
    }
    drop(rows);
    Pruned { whole, clears, is_needed }
}

/// A range for each key of `range`, if they are few and all known.
fn few_keys(pages: &Pages, range: Range<&[u8]>) -> Option<Vec<Range<Key>>> {
    let mut keys = Vec::new();
    for (begin, page) in pages.run(range.clone(), Direction::Forward).take(CLEARED_KEYS_MAX) {
        let indexes = page.indexes(begin, range.clone());
        if keys.len() + indexes.len() > CLEARED_KEYS_MAX {
            return None;
        }
        let only = |key: &[u8]| Key::from_slice(key)..Key::from_vec([key, &[0]].concat());
        keys.extend(indexes.map(|index| only(page.key(index))));
        if range.end <= &page.end[..] {
            probe("storage: turned a range clear into deletes");
            return Some(keys);
        }
    }
    None
}

/// Returns how far it got.
fn clear_first_page(pages: &mut Pages, range: Range<&[u8]>) -> Key {
    let Some((begin, page)) = pages.at(range.start) else {
        return Key::from_slice(pages.next_begin(range.start));
    };
    let (begin, end, indexes) = (begin.clone(), page.end.clone(), page.indexes(begin, range));
    if !indexes.is_empty() {
        pages.remove(&begin, indexes);
    }
    end
}

/// Takes the first of `rows` that share a page or a hole, and returns the work done.
fn change_first_page<'a>(
    pages: &mut Pages,
    rows: &mut Peekable<impl Iterator<Item = Change<'a>>>,
    is_needed: &mut Vec<bool>,
) -> usize {
    let (first, _) = *rows.peek().expect("there is a row");
    let at = pages.at(first);
    let end = at.map_or_else(|| pages.next_begin(first), |(_, page)| &page.end);
    let (mut changes, mut work) = (Vec::new(), 0);
    while let Some((key, value)) = rows.next_if(|(key, _)| *key < end && work < STEP_WORK) {
        let found = at.map(|(_, page)| page.search(key));
        let is_pruned = value.is_none() && found.is_some_and(|found| found.is_err());
        is_needed.push(!is_pruned);
        changes.extend(found.filter(|_| !is_pruned).map(|found| ((key, value), found)));
        work += ROW_WORK + at.and(value).map_or(0, <[u8]>::len);
    }
    let Some(begin) = at.filter(|_| !changes.is_empty()).map(|(begin, _)| begin.clone()) else {
        return work;
    };
    pages.change(&begin, &changes);
    work + PAGE_WORK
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
