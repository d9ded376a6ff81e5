//! Range reads: stored rows, merged with the transaction's own writes.

use std::iter::Peekable;

use super::{
    overlay::{Effect, Overlay},
    state::CallContext,
    writes::shorten,
};
use crate::{
    Error, Key, KeyRange, KeySelector, Page, Result, Value,
    cluster::{ReadVersion, Wanted},
    key_after,
};

/// Bounds the memory that a selector with a huge offset takes.
const SELECTOR_PAGE_BYTES: usize = 1 << 20;
const OWN_ROWS_PER_FETCH_MAX: usize = 4096;

type Row = (Key, Value);

/// The key space as one read sees it.
pub(super) struct ReadView {
    pub version: ReadVersion,
    /// `None` if the read sees no writes.
    pub overlay: Option<Overlay>,
    /// The first key that the transaction may not read.
    pub end: Key,
}

/// A range, and how far through it a read has got.
pub(super) struct Cursor {
    pub unread: KeyRange,
    pub reverse: bool,
}

impl ReadView {
    /// The key that `selector` picks, and the range on which that depends. Beyond either end of
    /// the key space, that end is the key.
    pub async fn select(
        &self,
        context: &CallContext,
        selector: &KeySelector,
    ) -> Result<(Key, KeyRange)> {
        let (pivot, reverse) = (pivot(selector, &self.end), selector.offset <= 0);
        let (range, mut to_pass) = match reverse {
            true => (KeyRange::new(Key::new(), pivot), selector.offset.unsigned_abs() as usize + 1),
            false => (KeyRange::new(pivot, self.end.clone()), selector.offset as usize),
        };
        let mut cursor = Cursor { unread: range.clone(), reverse };
        let key = loop {
            let mut page =
                self.read_page(context, &mut cursor, to_pass, SELECTOR_PAGE_BYTES).await?;
            to_pass -= page.rows.len();
            match page.rows.pop() {
                Some((key, _)) if to_pass == 0 => break key,
                _ if page.more => {}
                _ => break if reverse { Key::new() } else { self.end.clone() },
            }
        };
        Ok((key, cursor.read_part_of(range)))
    }

    /// Reads on until the page has `rows_max` rows or `bytes_target` bytes, and leaves the cursor
    /// just past the last thing on which the page depends.
    pub async fn read_page(
        &self,
        context: &CallContext,
        cursor: &mut Cursor,
        rows_max: usize,
        bytes_target: usize,
    ) -> Result<Page> {
        let mut page = Filling { rows: Vec::new(), rows_left: rows_max, bytes_left: bytes_target };
        // Stored rows that turned out to be cleared. Asking for as many more each time keeps the
        // number of requests logarithmic.
        let mut rows_wasted = 0usize;
        while !page.is_full() && !cursor.unread.is_empty() {
            let reached = match self.next_step(cursor, page.rows_left)? {
                Step::Settled(span, effect) => {
                    page.take(Vec::from_iter(effect.over(None).map(|v| (span.begin.clone(), v))));
                    cursor.far_bound_of(span)
                }
                Step::Fetch(range) => {
                    let wanted = Wanted {
                        reverse: cursor.reverse,
                        rows: page.rows_left.saturating_add(rows_wasted),
                        bytes: if rows_wasted == 0 { page.bytes_left } else { usize::MAX },
                        is_bulk: context.bulk_scans,
                    };
                    let stored = context.stored_rows(&self.version, &range, wanted).await?;
                    let fetched = stored.rows.len();
                    let rows =
                        self.merge(stored.rows, cursor.up_to(&stored.reached), cursor.reverse);
                    rows_wasted += fetched.saturating_sub(rows.len());
                    page.take(rows);
                    stored.reached
                }
            };
            match page.rows.last().filter(|_| page.is_full()) {
                Some((last, _)) if cursor.reverse => cursor.advance(last.clone()),
                Some((last, _)) => cursor.advance(key_after(last)),
                None => cursor.advance(reached),
            }
        }
        Ok(Page { more: page.is_full() && !page.rows.is_empty(), rows: page.rows })
    }

    fn next_step(&self, cursor: &Cursor, rows_left: usize) -> Result<Step<'_>> {
        let Some(overlay) = &self.overlay else { return Ok(Step::Fetch(cursor.unread.clone())) };
        let readable = match cursor.first(overlay.unreadable_in(&cursor.unread)) {
            Some(span) if cursor.is_inside(span) => return Err(Error::Unreadable),
            Some(span) => cursor.up_to(if cursor.reverse { &span.end } else { &span.begin }),
            None => cursor.unread.clone(),
        };
        Ok(match cursor.first(overlay.effects_in(&readable)) {
            Some((span, effect)) if effect.is_settled() && cursor.is_inside(span) => {
                Step::Settled(span.intersection(&readable).expect("it touches the range"), effect)
            }
            _ => {
                // Our own rows may fill the page, and merging those beyond it would be wasted.
                let mut own =
                    overlay.effects_in(&readable).filter(|(_, e)| matches!(e, Effect::Set(_)));
                let skipped = rows_left.min(OWN_ROWS_PER_FETCH_MAX) - 1;
                let last = if cursor.reverse { own.nth_back(skipped) } else { own.nth(skipped) };
                let bound = last.map(|(span, _)| cursor.far_bound_of(span.clone()));
                Step::Fetch(bound.map_or_else(|| readable.clone(), |bound| cursor.up_to(&bound)))
            }
        })
    }

    /// Given all the stored rows of `range`, those that the read sees there.
    fn merge(&self, stored: Vec<Row>, range: KeyRange, reverse: bool) -> Vec<Row> {
        let Some(overlay) = &self.overlay else { return stored };
        if reverse {
            let mut rows = merge(stored.into_iter().rev().peekable(), overlay.effects_in(&range));
            rows.reverse();
            return rows;
        }
        merge(stored.into_iter().peekable(), overlay.effects_in(&range))
    }
}

enum Step<'a> {
    /// The transaction's writes alone decide what lies next.
    Settled(KeyRange, &'a Effect),
    Fetch(KeyRange),
}

/// Where a selector starts counting, in a key space that ends at `end`.
pub(super) fn pivot(selector: &KeySelector, end: &Key) -> Key {
    let mut pivot = selector.pivot();
    pivot.truncate(shorten(&pivot).len());
    if pivot > *end { end.clone() } else { pivot }
}

/// Both come in key order.
fn merge<'a>(
    mut stored: Peekable<impl ExactSizeIterator<Item = Row>>,
    effects: impl Iterator<Item = &'a (KeyRange, Effect)>,
) -> Vec<Row> {
    let mut rows = Vec::with_capacity(stored.len());
    for (span, effect) in effects {
        rows.extend(std::iter::from_fn(|| stored.next_if(|(key, _)| *key < span.begin)));
        let covered = std::iter::from_fn(|| stored.next_if(|(key, _)| *key < span.end));
        let value = effect.over(covered.last().map(|(_, value)| value));
        rows.extend(value.map(|value| (span.begin.clone(), value)));
    }
    rows.extend(stored);
    rows
}

impl Cursor {
    /// The part of `range`, which the cursor had ahead of it earlier, that it has passed since.
    pub fn read_part_of(&self, range: KeyRange) -> KeyRange {
        match self.reverse {
            true => KeyRange::new(self.unread.end.clone(), range.end),
            false => KeyRange::new(range.begin, self.unread.begin.clone()),
        }
    }

    fn advance(&mut self, to: Key) {
        *(if self.reverse { &mut self.unread.end } else { &mut self.unread.begin }) = to;
    }

    /// The unread keys before `bound`, in the order of the scan.
    fn up_to(&self, bound: &Key) -> KeyRange {
        match self.reverse {
            true => KeyRange::new(bound.clone(), self.unread.end.clone()),
            false => KeyRange::new(self.unread.begin.clone(), bound.clone()),
        }
    }

    fn far_bound_of(&self, span: KeyRange) -> Key {
        if self.reverse { span.begin } else { span.end }
    }

    /// Whether a span that touches the unread range holds its very first key.
    fn is_inside(&self, span: &KeyRange) -> bool {
        if self.reverse { span.end >= self.unread.end } else { span.begin <= self.unread.begin }
    }

    fn first<T>(&self, mut in_key_order: impl DoubleEndedIterator<Item = T>) -> Option<T> {
        if self.reverse { in_key_order.next_back() } else { in_key_order.next() }
    }
}

/// A page in the making.
struct Filling {
    rows: Vec<Row>,
    rows_left: usize,
    bytes_left: usize,
}

impl Filling {
    fn is_full(&self) -> bool {
        self.rows_left == 0 || self.bytes_left == 0
    }

    /// Takes as many of `rows` as there is room for.
    fn take(&mut self, mut rows: Vec<Row>) {
        let fitting = rows.iter().take_while(|(key, value)| {
            let fits = !self.is_full();
            self.rows_left -= usize::from(fits);
            self.bytes_left = self.bytes_left.saturating_sub(key.len() + value.len());
            fits
        });
        let fitting = fitting.count();
        rows.truncate(fitting);
        if self.rows.is_empty() { self.rows = rows } else { self.rows.append(&mut rows) }
    }
}
