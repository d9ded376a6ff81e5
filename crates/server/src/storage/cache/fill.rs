//! How rows get from the engine into pages.
//!
//! We *keep* exactly what each read found, which costs no further read: a single row, or the fact that
//! a range is empty. So the small, busy rows of data far beyond memory can all be here. While all the
//! data may fit, a miss also brings in its whole neighbourhood, in the background.

use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Cached, Direction, KEY_END, Limit, Result, Rows, Visitor};
use ledgerline_runtime::{probe, provoke};

use super::page;
use super::{Moment, Shared};
use crate::storage::key::{Key, successor};

/// How far a fill goes on each side of the key that was missed, and the most that a scan keeps.
const FILL: Limit = Limit { rows: if cfg!(test) { 8 } else { 128 }, bytes: 32 << 10 };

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
        let sides = [(&[][..]..key, Direction::Reverse), (key..KEY_END, Direction::Forward)];
        for (range, direction) in sides.into_iter().filter(|(range, _)| !range.is_empty()) {
            let rows = self.engine.scan(range.clone(), direction, fill_limit()).await?;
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
        let limit = fill_limit();
        let cached = self.engine.scan_cached(range.clone(), direction, &mut |key, value| {
            if !seen.is_limited() {
                _ = seen.push(key, value, limit);
            }
            flow = visit(key, value);
            flow
        })?;
        let is_partial = cached == Cached::Cold || flow.is_break() || seen.is_limited();
        self.keep(self.moment(), Found::new(range, direction, &seen, is_partial));
        Ok(cached)
    }

    /// Caches what a scan has found, which began at `since`.
    pub(super) fn keep(&self, since: Moment, found: Found) {
        // Only the start of a long scan is kept, or it would evict all else. Repeats add the rest.
        if found.rows.len() <= FILL.rows && found.rows.data().len() <= FILL.bytes {
            return self.add(since, &found);
        }
        let mut first = Rows::default();
        _ = found.rows.iter().try_for_each(|(key, value)| first.push(key, value, FILL));
        self.add(since, &Found { rows: &first, is_partial: true, ..found });
    }

    pub(super) fn keep_row(&self, since: Moment, key: &[u8], value: Option<&[u8]>) {
        if self.is_unchanged(since, key..&successor(key)) {
            self.pages.borrow_mut().learn_row(key, value);
        }
    }

    fn all_may_fit(&self) -> bool {
        !self.is_outgrown.get() && self.pages.borrow().has_room()
    }

    /// Whether a read of `range` that began at `since` is still true. A busy server is writing for a
    /// third of its time, so a write counts only if it touches the range.
    fn is_unchanged(&self, since: Moment, range: Range<&[u8]>) -> bool {
        let writing = || self.writing.borrow().as_ref()?.upgrade();
        let is_unchanged = since == self.moment()
            && (since.is_settled || writing().is_some_and(|batch| !batch.touches(range)));
        if !is_unchanged {
            probe("storage: a write spoiled a fill of the cache");
        }
        is_unchanged
    }

    fn add(&self, since: Moment, found: &Found) {
        let Some(known) = found.known().filter(|known| known.start < known.end) else { return };
        let known = &known.start[..]..&known.end[..];
        if !self.is_unchanged(since, known.clone()) {
            return;
        }
        probe("storage: filled a page of the cache");
        let mut rows: Vec<_> = found.rows.iter().collect();
        if found.direction == Direction::Reverse {
            rows.reverse();
        }
        let lives = page::lives_for(known.start.len() + known.end.len() + found.rows.data().len());
        self.pages.borrow_mut().learn_range(known, rows.into_iter(), lives);
    }
}

fn fill_limit() -> Limit {
    if provoke("storage: filled the cache with few rows") {
        Limit { rows: 2, ..FILL }
    } else {
        FILL
    }
}
