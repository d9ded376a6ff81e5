//! All that the cache knows, as a plain data structure: pages that cover every key, with no overlap.
//!
//! Eviction is by entry and not by page, since a page has busy and idle rows side by side. It is
//! CLOCK with counters: each entry has some *lives*, which a read renews. The *hand* goes round the
//! pages, takes a life from each entry that it passes, and evicts those that have none.

use std::iter::Peekable;
use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Change, Direction, KEY_END};
use ledgerline_runtime::probe;

use super::key_map::KeyMap;
use super::page::{self, Known, Page};
use crate::storage::key::Key;

/// After this many pages in a row that free nothing, eviction empties one, so it never takes long.
const SPARED_PAGES_MAX: usize = 32;
/// For the same reason, what a scan has found is kept only as far as this many pages reach.
const LEARNED_PAGES_MAX: usize = if cfg!(test) { 3 } else { 32 };

pub struct Pages {
    /// By their first key.
    map: KeyMap<Page>,
    bytes: usize,
    budget_bytes: usize,
    /// Where the next page to age begins.
    hand: Key,
}

impl Pages {
    pub fn new(budget_bytes: usize) -> Self {
        let (mut map, page) = (KeyMap::default(), Page::new(&[]..KEY_END));
        let bytes = page.bytes();
        map.insert(&[], page);
        Self { map, bytes, budget_bytes, hand: Key::new() }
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

    pub fn get(&self, key: &[u8]) -> Known<'_> {
        self.at(key).get(key)
    }

    /// Shows `read` the entries that are known from the near end of `range`, a page at a time. If
    /// it comes to keys that are not known and wants more, returns the rest of the range.
    pub fn read<'a>(
        &'a self,
        mut range: Range<&'a [u8]>,
        direction: Direction,
        mut read: impl FnMut(&Page, Range<usize>) -> ControlFlow<()>,
    ) -> Option<Range<Key>> {
        while !range.is_empty() {
            let page = match direction {
                Direction::Forward => self.at(range.start),
                Direction::Reverse => self.map.before(range.end).expect("the range has keys"),
            };
            let (indexes, hole) = page.known(range.clone(), direction);
            read(page, indexes).continue_value()?;
            let rest = match (hole, direction) {
                (Some(bound), Direction::Forward) => bound..range.end.into(),
                (Some(bound), Direction::Reverse) => range.start.into()..bound,
                (None, Direction::Forward) => {
                    range.start = page.end();
                    continue;
                }
                (None, Direction::Reverse) => {
                    range.end = page.begin();
                    continue;
                }
            };
            return (rest.start < rest.end).then_some(rest);
        }
        None
    }

    /// Takes note of what the engine has for `key`.
    pub fn learn_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        if key.len() <= page::KEY_BYTES_MAX {
            self.edit(key, |page| page.learn(key, value));
            self.evict();
        }
    }

    /// Takes note of all the engine's `rows` in `range`, which come in key order.
    pub fn learn_range<'a>(
        &mut self,
        range: Range<&[u8]>,
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        lives: u8,
    ) {
        if range.start.len().max(range.end.len()) > page::KEY_BYTES_MAX {
            return;
        }
        let mut reached = Key::from_slice(range.start);
        for _ in 0..LEARNED_PAGES_MAX {
            if &reached[..] < range.end {
                reached = self.edit(&reached, |page| {
                    page.close_gaps(&reached..range.end, lives);
                    page.end().into()
                });
            }
        }
        let rows = rows.take_while(|(key, _)| *key < &reached[..]);
        let mut rows = rows.map(|(key, value)| (key, Some(value))).peekable();
        while rows.peek().is_some() {
            self.write_first_page(&mut rows, |_, _| ControlFlow::Continue(()));
        }
        self.evict();
    }

    /// Applies the engine's `changes`, as far as they fall in the first one's page. After each, it
    /// tells `on_each` whether the key was known to be absent.
    pub fn write_first_page<'a>(
        &mut self,
        changes: &mut Peekable<impl Iterator<Item = Change<'a>>>,
        mut on_each: impl FnMut(Change, bool) -> ControlFlow<()>,
    ) {
        let Some(&(first, _)) = changes.peek() else { return };
        self.edit(first, |page| {
            while let Some((key, value)) = changes.next_if(|(key, _)| *key < page.end()) {
                if on_each((key, value), page.write(key, value)).is_break() || page.is_overfull() {
                    break;
                }
            }
        });
    }

    /// Applies a clear of the engine to its first page, and returns where that page ends.
    pub fn clear_first_page(&mut self, range: Range<&[u8]>) -> Key {
        self.edit(range.start, |page| {
            page.clear(range.clone());
            page.end().into()
        })
    }

    /// Forgets entries until the rest fit into the budget.
    pub fn evict(&mut self) {
        let mut spared = 0;
        while self.bytes > self.budget_bytes {
            probe("storage: evicted rows from the cache");
            let (hand, before) = (std::mem::take(&mut self.hand), self.bytes);
            let lives = if spared < SPARED_PAGES_MAX { 1 } else { u8::MAX };
            let (end, is_only_page) = self.edit(&hand, |page| {
                page.age(lives);
                (Key::from_slice(page.end()), page.begin().is_empty() && page.end() == KEY_END)
            });
            if is_only_page && lives == u8::MAX {
                return;
            }
            spared = if self.bytes < before { 0 } else { spared + 1 };
            if &end[..] < KEY_END {
                self.hand = end;
            }
        }
    }

    fn at(&self, key: &[u8]) -> &Page {
        self.map.up_to(key).expect("the first page begins at the first key")
    }

    /// Changes the page that holds `key`, and then splits or joins it if need be.
    fn edit<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Page) -> T) -> T {
        let page = self.map.up_to_mut(key).expect("the first page begins at the first key");
        let (bytes, len) = (page.bytes(), page.len());
        let result = change(page);
        page.tidy();
        let upper = page.is_overfull().then(|| page.split());
        self.bytes = self.bytes - bytes + page.bytes();
        if let Some(upper) = upper {
            self.bytes += upper.bytes();
            self.map.insert(&Key::from_slice(upper.begin()), upper);
        } else if page.is_small() && (page.len() < len || len == 1) {
            let (begin, end) = (Key::from_slice(page.begin()), Key::from_slice(page.end()));
            self.join_if_small(&end);
            self.join_if_small(&begin);
        }
        result
    }

    /// Joins the two pages that meet at `bound`. Otherwise a queue would leave a trail of empty
    /// ones.
    fn join_if_small(&mut self, bound: &[u8]) {
        let is_small = |page: Option<&Page>| page.is_some_and(Page::is_small);
        if bound < KEY_END && is_small(self.map.before(bound)) && is_small(self.map.up_to(bound)) {
            let upper = self.map.remove(bound).expect("a page begins there");
            let lower = self.map.up_to_mut(bound).expect("a page ends there");
            self.bytes -= lower.bytes() + upper.bytes();
            lower.join(upper);
            self.bytes += lower.bytes();
        }
    }
}
