//! The ranges that are in memory, as a plain data structure.
//!
//! Pages are disjoint. One is never changed: it is replaced by new ones over the same range.

use std::ops::Range;

use ledgerline_engine::{Change, Direction, KEY_END};
use ledgerline_runtime::probe;

use super::key_map::KeyMap;
use super::page::{BYTES_MAX, Draft, Page, ROWS_MAX};
use crate::storage::window::Key;

/// Eviction spares at most this many pages in a row, so that it never takes long.
const SPARED_MAX: usize = 64;

pub struct Pages {
    /// By their first key.
    map: KeyMap<Box<Page>>,
    bytes: usize,
    budget_bytes: usize,
    /// Eviction goes round the keys, and has come this far.
    hand: Key,
}

impl Pages {
    pub fn new(budget_bytes: usize) -> Self {
        Self { map: KeyMap::default(), bytes: 0, budget_bytes, hand: Key::new() }
    }

    pub fn forget_all(&mut self) {
        *self = Self::new(self.budget_bytes);
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    pub fn has_room(&self) -> bool {
        self.bytes < self.budget_bytes / 8 * 7
    }

    /// The page that holds `key`, with its first key.
    pub fn at(&self, key: &[u8]) -> Option<(&Key, &Page)> {
        let (begin, page) = self.map.up_to(key)?;
        (key < &page.end[..]).then_some((begin, page))
    }

    /// The page that holds the keys just below `key`.
    pub fn below(&self, key: &[u8]) -> Option<(&Key, &Page)> {
        let (begin, page) = self.map.before(key)?;
        (key <= &page.end[..]).then_some((begin, page))
    }

    /// The pages that follow each other without a hole from the near end of `range`.
    pub fn run<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = (&'a Key, &'a Page)> {
        let next = move |bound: &[u8]| match direction {
            Direction::Forward => (bound < range.end).then(|| self.at(bound))?,
            Direction::Reverse => (bound > range.start).then(|| self.below(bound))?,
        };
        let mut bound = Some(if direction == Direction::Forward { range.start } else { range.end });
        std::iter::from_fn(move || {
            let (begin, page) = next(bound.take()?)?;
            bound = Some(if direction == Direction::Forward { &page.end } else { begin });
            Some((begin, page))
        })
    }

    /// The hole between two pages that holds `key`, or ends at it.
    pub fn hole_touching(&self, key: &[u8]) -> Option<Range<Key>> {
        let before = self.map.before(key);
        let (begin, end) = (before.map_or(&[][..], |(_, page)| &page.end), self.next_begin(key));
        (begin <= key && begin < end).then(|| Key::from_slice(begin)..Key::from_slice(end))
    }

    /// The near end of `range`, up to the first page in it.
    pub fn first_hole(&self, mut range: Range<Key>, direction: Direction) -> Option<Range<Key>> {
        match direction {
            Direction::Forward if self.at(&range.start).is_some() => return None,
            Direction::Forward => {
                range.end = range.end.min(Key::from_slice(self.next_begin(&range.start)))
            }
            Direction::Reverse => {
                let before = self.map.before(&range.end).map(|(_, page)| page.end.clone());
                range.start = range.start.max(before.unwrap_or_default());
            }
        }
        (range.start < range.end).then_some(range)
    }

    /// Where the first page at or after `key` begins.
    pub fn next_begin(&self, key: &[u8]) -> &[u8] {
        let next = self.map.from(key).first();
        next.map_or(KEY_END, |(begin, _)| begin)
    }

    /// Takes all the rows of a non-empty `range`, which must touch no page.
    pub fn add(&mut self, range: Range<&[u8]>, rows: &mut [Draft], is_used: bool) {
        self.cut_into_pages(range.clone(), rows, is_used);
        self.join_if_small(range.start);
        self.join_if_small(range.end);
        self.evict();
    }

    /// Removes some rows of the page at `begin`.
    pub fn remove(&mut self, begin: &[u8], indexes: Range<usize>) {
        let mut page = self.take(begin);
        let (end, is_used) = (page.end.clone(), page.is_used.get());
        let mut rows: Vec<_> = page.drain().collect();
        rows.drain(indexes);
        self.add(begin..&end, &mut rows, is_used);
    }

    /// Makes `changes` to the page at `begin`. Each comes with the result of searching for its key.
    pub fn change(&mut self, begin: &[u8], changes: &[(Change, Result<usize, usize>)]) {
        let mut page = self.take(begin);
        let (end, is_used) = (page.end.clone(), page.is_used.get());
        let mut rows = Vec::with_capacity(page.len() + changes.len());
        let (mut old, mut passed) = (page.drain(), 0);
        for &((key, value), found) in changes {
            let (Ok(index) | Err(index)) = found;
            rows.extend(old.by_ref().take(index - passed));
            passed = index;
            if found.is_ok() {
                // The change takes this row's place.
                old.next();
                passed += 1;
            }
            rows.extend(value.map(|value| (key, value.into())));
        }
        rows.extend(old);
        self.add(begin..&end, &mut rows, is_used);
    }

    fn cut_into_pages(&mut self, range: Range<&[u8]>, mut rows: &mut [Draft], is_used: bool) {
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let pages = rows.len().div_ceil(ROWS_MAX).max(bytes.div_ceil(BYTES_MAX)).max(1);
        let rows_in_each = rows.len().div_ceil(pages);
        let mut begin = range.start;
        while begin != range.end {
            let own = rows.split_off_mut(..rows_in_each.min(rows.len())).expect("there are enough");
            let end = rows.first().map_or(range.end, |(key, _)| key);
            self.put(begin, Page::new(own, end, is_used));
            begin = end;
        }
    }

    /// Joins the two pages that meet at `bound`. Otherwise a queue would leave a trail of empty
    /// ones.
    fn join_if_small(&mut self, bound: &[u8]) {
        let is_small = |page: &Page| page.len() <= ROWS_MAX / 4 && page.bytes() <= BYTES_MAX / 4;
        if self.map.get(bound).is_some_and(|upper| is_small(upper))
            && let Some((begin, _)) = self.below(bound).filter(|(_, lower)| is_small(lower))
        {
            let begin = begin.clone();
            let (mut lower, mut upper) = (self.take(&begin), self.take(bound));
            let (end, is_used) = (upper.end.clone(), lower.is_used.get() || upper.is_used.get());
            let mut rows: Vec<_> = lower.drain().chain(upper.drain()).collect();
            self.put(&begin, Page::new(&mut rows, &end, is_used));
        }
    }

    fn evict(&mut self) {
        let mut spared = 0;
        while self.bytes > self.budget_bytes {
            let ahead = self.map.from(&self.hand);
            let unused = ahead.iter().find(|(_, page)| {
                spared += 1;
                !page.is_used.take() || spared > SPARED_MAX
            });
            let Some((begin, _)) = unused else {
                self.hand = ahead.last().map_or_else(Key::new, |(_, page)| page.end.clone());
                continue;
            };
            probe("storage: evicted a page from the cache");
            (self.hand, spared) = (begin.clone(), 0);
            self.take(&self.hand.clone());
        }
    }

    fn put(&mut self, begin: &[u8], page: Page) {
        self.bytes += page.bytes();
        self.map.insert(begin, Box::new(page));
    }

    fn take(&mut self, begin: &[u8]) -> Box<Page> {
        let page = self.map.remove(begin).expect("a page begins there");
        self.bytes -= page.bytes();
        page
    }
}
