//! Range reads: stored rows, merged with the transaction's own writes.

use std::iter::Peekable;

use super::{
    overlay::{Effect, Overlay},
    state::CallContext,
    writes::shorten,
};
use crate::{
    Error, Key, KeyRange, KeySelector, Page, Prefetch, Result, Scan, Value,
    cluster::{ReadVersion, Wanted},
    key_after,
};

/// Bounds the memory that a selector with a huge offset takes.
const SELECTOR_PAGE_BYTES: usize = 1 << 20;
/// A page's first fetch reaches over no more clears and atomic operations than this, and each
/// further one over twice as many. So a short page costs little, however many lie beyond it.
const EFFECTS_PER_FETCH_FIRST: usize = 64;

type Row = (Key, Value);

/// The key space as one read sees it.
pub(super) struct ReadView {
    /// `None` if the transaction's own writes may answer the read. A fetch then asks for it.
    pub version: Option<ReadVersion>,
    /// `None` if the read sees no writes.
    pub overlay: Option<Overlay>,
    /// That of the writes, when the read began.
    pub revision: u64,
    /// The first key that the transaction may not read.
    pub end: Key,
    pub prefetch: Option<Prefetch>,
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

    /// The first page of a scan from `near`, whose far selector counts onwards from a pivot that lies
    /// ahead. The rows that it counts are the scan's own, so none beyond the page is read. Also returns
    /// the range on which the page depends. `None` for any other scan.
    pub async fn read_counted_page(
        &self,
        context: &CallContext,
        near: &Key,
        scan: &Scan,
    ) -> Result<Option<(Page, KeyRange)>> {
        let (reverse, far) = (scan.reverse, if scan.reverse { &scan.begin } else { &scan.end });
        let pivot = pivot(far, &self.end);
        let (all, counted) = match reverse {
            false if far.offset > 1 && *near <= pivot => {
                (KeyRange::new(near.clone(), self.end.clone()), far.offset as usize - 1)
            }
            true if far.offset <= 0 && *near >= pivot => {
                (KeyRange::new(Key::new(), near.clone()), far.offset.unsigned_abs() as usize + 1)
            }
            _ => return Ok(None),
        };
        let mut cursor = Cursor { unread: all.clone(), reverse };
        let mut to_pivot = Cursor { unread: cursor.up_to(&pivot), reverse };
        let mut page =
            self.read_page(context, &mut to_pivot, scan.rows_max, scan.bytes_target).await?;
        if page.more {
            return Ok(Some((page, to_pivot.read_part_of(all))));
        }
        cursor.advance(pivot);
        let rows_left = scan.rows_max - page.rows.len();
        let bytes_left = scan.bytes_target.saturating_sub(bytes_of(&page.rows));
        let rest = self.read_page(context, &mut cursor, rows_left.min(counted), bytes_left).await?;
        page.more =
            rest.more && (rest.rows.len() == rows_left || bytes_of(&rest.rows) >= bytes_left);
        page.rows.extend(rest.rows);
        Ok(Some((page, cursor.read_part_of(all))))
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
        let (mut rows_wasted, mut bytes_wasted) = (0usize, 0usize);
        let (ahead, mut effects_max) = (cursor.unread.clone(), EFFECTS_PER_FETCH_FIRST);
        while !page.is_full() && !cursor.unread.is_empty() {
            let reached = match self.next_step(cursor, &page, effects_max)? {
                Step::Settled(span, effect) => {
                    page.take(Vec::from_iter(effect.over(None).map(|v| (span.begin.clone(), v))));
                    cursor.far_bound_of(span)
                }
                Step::Fetch(range) => {
                    let wanted = Wanted {
                        reverse: cursor.reverse,
                        rows: page.rows_left.saturating_add(rows_wasted),
                        bytes: page.bytes_left.saturating_add(bytes_wasted),
                        is_bulk: context.bulk_scans,
                    };
                    let version =
                        self.version.clone().map_or_else(|| context.read_version(), Ok)?;
                    let stored = context
                        .stored_rows(&version, &range, wanted, self.prefetch.as_ref())
                        .await?;
                    let fetched =
                        self.overlay.is_some().then(|| (stored.rows.len(), bytes_of(&stored.rows)));
                    let rows =
                        self.merge(stored.rows, cursor.up_to(&stored.reached), cursor.reverse);
                    if let Some((fetched_rows, fetched_bytes)) = fetched {
                        rows_wasted += fetched_rows.saturating_sub(rows.len());
                        bytes_wasted += fetched_bytes.saturating_sub(bytes_of(&rows));
                    }
                    effects_max = effects_max.saturating_mul(2);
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
        self.remember_vacancies(context, cursor.read_part_of(ahead), &page.rows, cursor.reverse)?;
        Ok(Page { more: page.is_full() && !page.rows.is_empty(), rows: page.rows })
    }

    /// Spares later reads the cleared keys between `rows`, which are all that `passed` holds.
    fn remember_vacancies(
        &self,
        context: &CallContext,
        passed: KeyRange,
        rows: &[Row],
        reverse: bool,
    ) -> Result<()> {
        // An atomic operation can clear its key too.
        let has_clears = |overlay: &&Overlay| {
            overlay.effects_in(&passed).any(|(_, effect)| !matches!(effect, Effect::Set(_)))
        };
        let Some(overlay) = self.overlay.as_ref().filter(has_clears) else { return Ok(()) };
        let mut keys = Vec::from_iter(rows.iter().map(|(key, _)| key));
        if reverse {
            keys.reverse();
        }
        let begins =
            [passed.begin.clone()].into_iter().chain(keys.iter().map(|key| key_after(key)));
        let ends = keys.iter().copied().chain([&passed.end]);
        let gaps = begins.zip(ends).map(|(begin, end)| KeyRange::new(begin, end.clone()));
        let gaps = gaps.filter(|gap| overlay.has_several_effects_in(gap)).collect();
        context.with_attempt(|attempt| attempt.writes.mark_vacant(self.revision, gaps))
    }

    fn next_step(&self, cursor: &Cursor, page: &Filling, effects_max: usize) -> Result<Step<'_>> {
        let Some(overlay) = &self.overlay else { return Ok(Step::Fetch(cursor.unread.clone())) };
        let readable = match cursor.first(overlay.unreadable_in(&cursor.unread)) {
            Some(span) if cursor.is_inside(span) => return Err(Error::Unreadable),
            Some(span) => cursor.up_to(if cursor.reverse { &span.end } else { &span.begin }),
            None => cursor.unread.clone(),
        };
        if let Some(span) = cursor.first(overlay.vacant_in(&readable))
            && cursor.is_inside(span)
        {
            let span = span.intersection(&readable).expect("it touches the range");
            return Ok(Step::Settled(span, &Effect::Cleared));
        }
        Ok(match cursor.first(overlay.effects_in(&readable)) {
            Some((span, effect)) if effect.is_settled() && cursor.is_inside(span) => {
                Step::Settled(span.intersection(&readable).expect("it touches the range"), effect)
            }
            _ => {
                // Our own rows may fill the page, and merging those beyond it would be wasted.
                let (mut rows, mut bytes, mut others) = (0, 0, 0);
                let is_last = |(span, effect): &&(KeyRange, Effect)| {
                    match effect {
                        Effect::Set(value) => {
                            (rows, bytes) = (rows + 1, bytes + span.begin.len() + value.len());
                        }
                        _ => others += 1,
                    }
                    rows >= page.rows_left || bytes >= page.bytes_left || others >= effects_max
                };
                let mut effects = overlay.effects_in(&readable);
                let last =
                    if cursor.reverse { effects.rfind(is_last) } else { effects.find(is_last) };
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

fn bytes_of(rows: &[Row]) -> usize {
    rows.iter().map(|(key, value)| key.len() + value.len()).sum()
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
