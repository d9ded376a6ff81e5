//! How rows get from the engine into pages.
//!
//! While all the data may fit, a miss brings in its whole neighbourhood, in the background.
//! Otherwise neighbours that nobody asked for would only evict rows that somebody did. Then we
//! *keep* exactly what each read found, which costs no further read: a single row, or the fact that
//! a range is empty. So the small, busy rows of data far beyond memory can all be here.

use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Cached, Direction, Limit, Result, Rows, Visitor};
use ledgerline_runtime::probe;

use super::page::{self, Draft};
use super::{Moment, Shared};
use crate::storage::window::Key;

/// How far a fill goes on each side of the key that was missed, and the most that a scan keeps.
const FILL: Limit = Limit { rows: 2 * page::ROWS_MAX, bytes: page::BYTES_MAX };
/// A hit saves about as much for a small answer as for a large one. So an answer of this size is
/// always kept, and one of ten times the size once in ten misses, which is soon if it is hot.
const KEPT_BYTES_FOR_EACH_MISS: usize = if cfg!(test) { 16 } else { 256 };

/// What a scan has shown.
pub struct Found<'a> {
    range: Range<&'a [u8]>,
    direction: Direction,
    rows: &'a Rows,
    /// Whether nothing is known beyond the last row.
    is_partial: bool,
}

impl<'a> Found<'a> {
    pub fn new(
        range: Range<&'a [u8]>,
        direction: Direction,
        rows: &'a Rows,
        is_partial: bool,
    ) -> Self {
        Self { range, direction, rows, is_partial }
    }

    /// The part of the range whose rows are all here.
    fn known(&self) -> Option<Range<Key>> {
        let Range { start, end } = self.range;
        Some(match (self.is_partial, self.direction) {
            (false, _) => Key::from_slice(start)..Key::from_slice(end),
            (true, Direction::Forward) => Key::from_slice(start)..successor(self.rows.last_key()?),
            (true, Direction::Reverse) => {
                Key::from_slice(self.rows.last_key()?)..Key::from_slice(end)
            }
        })
    }
}

impl Shared {
    pub(super) fn on_miss(&self, key: &[u8]) {
        if self.all_may_fit() && self.is_settled() && self.missed.read(Option::is_none) {
            self.missed.set(Some(Key::from_slice(key)));
        }
    }

    pub(super) async fn fill(&self, key: &[u8]) -> Result<()> {
        let since = self.moment();
        let Some(hole) = self.pages.borrow().hole_touching(key) else { return Ok(()) };
        let sides =
            [(&hole.start[..]..key, Direction::Reverse), (key..&hole.end, Direction::Forward)];
        for (range, direction) in sides.into_iter().filter(|(range, _)| !range.is_empty()) {
            let rows = self.engine.scan(range.clone(), direction, FILL).await?;
            self.add(since, &Found::new(range, direction, &rows, rows.is_limited()));
        }
        Ok(())
    }

    /// Scans the engine without waiting.
    pub(super) fn scan_and_keep(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        let (mut seen, mut flow) = (self.seen.borrow_mut(), ControlFlow::Continue(()));
        seen.clear();
        let cached = self.engine.scan_cached(range.clone(), direction, &mut |key, value| {
            if !seen.is_limited() {
                _ = seen.push(key, value, FILL);
            }
            flow = visit(key, value);
            flow
        })?;
        let is_partial = cached == Cached::Cold || flow.is_break() || seen.is_limited();
        self.keep(self.moment(), Found::new(range, direction, &seen, is_partial));
        Ok(cached)
    }

    /// The read began at `since`.
    pub(super) fn keep(&self, since: Moment, found: Found) {
        let bytes = found.rows.data().len();
        if bytes <= 2 * FILL.bytes && self.admits(bytes) {
            self.add(since, &found);
        }
    }

    pub(super) fn keep_row(&self, since: Moment, key: &[u8], value: Option<&[u8]>) {
        if !self.admits(key.len() + value.map_or(0, <[u8]>::len)) {
            return;
        }
        let (mut pages, end) = (self.pages.borrow_mut(), successor(key));
        if pages.at(key).is_none() && self.is_unchanged(since, key..&end) {
            pages.add(key..&end, value.map(|value| (key, value.into())).as_mut_slice(), false);
        }
    }

    fn all_may_fit(&self) -> bool {
        !self.is_outgrown.get() && self.pages.borrow().has_room()
    }

    fn admits(&self, bytes: usize) -> bool {
        if self.all_may_fit() {
            return false;
        }
        if bytes > KEPT_BYTES_FOR_EACH_MISS {
            let credit = self.credit_bytes.get() + KEPT_BYTES_FOR_EACH_MISS;
            self.credit_bytes.set(if credit < bytes { credit } else { 0 });
            return credit >= bytes;
        }
        true
    }

    /// A busy server is writing for a third of its time, so that alone must not spoil a read.
    fn is_unchanged(&self, since: Moment, range: Range<&[u8]>) -> bool {
        let writing = || self.writing.borrow().as_ref()?.upgrade();
        let is_unchanged = since == self.moment()
            && (since.is_settled || writing().is_some_and(|batch| !batch.touches(range)));
        if !is_unchanged {
            probe("storage: a write spoiled a fill of the cache");
        }
        is_unchanged
    }

    /// Makes pages of what was found, as far as the first page that is there already.
    fn add(&self, since: Moment, found: &Found) {
        let mut pages = self.pages.borrow_mut();
        let Some(known) = found.known() else { return };
        let Some(hole) = pages.first_hole(known, found.direction) else { return };
        let hole = &hole.start[..]..&hole.end[..];
        if !self.is_unchanged(since, hole.clone()) {
            return;
        }
        probe("storage: filled a page of the cache");
        let own = found.rows.iter().take_while(|(key, _)| hole.contains(key));
        let mut rows: Vec<Draft> = own.map(|(key, value)| (key, value.into())).collect();
        if found.direction == Direction::Reverse {
            rows.reverse();
        }
        pages.add(hole, &mut rows, false);
    }
}

fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}
