//! Range reads: merging the segments with the engine, in either direction.
//!
//! A scan goes piece by piece. Within one piece, range clears hide the same segments throughout,
//! so the merge deals with single keys only, and never walks what a clear has hidden.

use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Cached, Direction, Engine, Limit, Result, Rows};
use ledgerline_protocol::Version;
use smallvec::SmallVec;

use super::segment::Segment;
use super::tree::Keys;
use super::{GAP_WASTE_MIN, Key, Window};

/// A range read, which can stop to wait for the disk and then go on.
pub struct Scan {
    /// What was left to scan when it had found `passed` rows. [`Scan::pass`] brings both up to
    /// date.
    rest: Range<Key>,
    passed: usize,
    limit: Limit,
    direction: Direction,
    version: Version,
    skips_caches: bool,
    /// Dead entries passed since the last row.
    wasted: usize,
    /// The first stretch found empty at a high cost.
    gap: Option<Range<Key>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The range holds nothing more.
    Exhausted,
    /// The rows have reached the limit.
    Stopped,
    /// Scan the engine over [`Scan::rest`], and give the rows to [`Scan::resume`].
    Cold,
}

/// Hands the engine's rows in a range to a merge.
type Base<'a> = &'a mut dyn FnMut(Range<&[u8]>, &mut Merge) -> Result<Cached<()>>;

impl Scan {
    pub fn new(range: Range<&[u8]>, direction: Direction, version: Version, limit: Limit) -> Self {
        Self {
            rest: Key::from_slice(range.start)..Key::from_slice(range.end),
            passed: 0,
            limit,
            direction,
            version,
            skips_caches: false,
            wasted: 0,
            gap: None,
        }
    }

    /// Makes every read of the engine a cold one, which no page in memory can answer.
    pub fn skipping_caches(self) -> Self {
        Self { skips_caches: true, ..self }
    }

    pub fn direction(&self) -> Direction {
        self.direction
    }

    pub fn limit(&self) -> Limit {
        self.limit
    }

    pub fn rest(&self) -> Range<&[u8]> {
        &self.rest.start[..]..&self.rest.end[..]
    }

    /// Goes as far as it can without waiting. `rows` has all that it has found so far.
    pub fn run(
        &mut self,
        window: &mut Window,
        engine: &dyn Engine,
        rows: &mut Rows,
    ) -> Result<Progress> {
        let Self { direction, skips_caches, .. } = *self;
        let base: Base = &mut |range, merge| {
            if skips_caches {
                return Ok(Cached::Cold);
            }
            if direction == Direction::Reverse || !merge.is_transparent() {
                let visit = &mut |key: &[u8], value: &[u8]| merge.on_engine_row(key, value);
                return engine.scan_cached(range, direction, visit);
            }
            let cached = engine.copy_cached(range, merge.rows, merge.scan.limit);
            merge.stopped = merge.rows.is_limited();
            cached
        };
        self.run_over(window, base, rows)
    }

    /// Like [`Scan::run`], starting with what the engine `fetched` in [`Scan::rest`].
    pub fn resume(
        &mut self,
        window: &mut Window,
        engine: &dyn Engine,
        fetched: &Rows,
        rows: &mut Rows,
    ) -> Result<Progress> {
        let direction = self.direction;
        let whole = self.rest.clone();
        let last = fetched.last_key().filter(|_| fetched.is_limited());
        match (last, direction) {
            (Some(last), Direction::Forward) => set_to_successor(&mut self.rest.end, last),
            (Some(last), Direction::Reverse) => self.rest.start = last.into(),
            (None, _) => {}
        }
        let covered = self.rest.clone();
        let mut fetched = fetched.iter().peekable();
        let base: Base = &mut |range, merge| {
            let is_passed = |key: &[u8]| {
                if direction == Direction::Forward { key < range.start } else { key >= range.end }
            };
            while fetched.next_if(|(key, _)| is_passed(key)).is_some() {}
            while fetched
                .next_if(|(key, _)| range.contains(key))
                .is_some_and(|(key, value)| merge.on_engine_row(key, value).is_continue())
            {
            }
            Ok(Cached::Hit(()))
        };
        let progress = self.run_over(window, base, rows)?;
        if progress == Progress::Stopped {
            return Ok(progress);
        }
        self.passed = rows.len();
        self.rest = match direction {
            Direction::Forward => covered.end..whole.end,
            Direction::Reverse => whole.start..covered.start,
        };
        self.run(window, engine, rows)
    }

    fn run_over(&mut self, window: &mut Window, base: Base, rows: &mut Rows) -> Result<Progress> {
        let whole = self.rest.clone();
        let progress = self.run_pieces(window, &whole.start..&whole.end, base, rows)?;
        if let Some(gap) = self.gap.take().filter(|gap| gap.start < gap.end) {
            window.learn_gap(&gap.start..&gap.end, self.version);
        }
        Ok(progress)
    }

    fn run_pieces<'a>(
        &mut self,
        window: &'a Window,
        mut ahead: Range<&'a [u8]>,
        base: Base,
        rows: &mut Rows,
    ) -> Result<Progress> {
        while ahead.start < ahead.end {
            let mut merge = Merge { scan: self, cursors: SmallVec::new(), rows, stopped: false };
            let (piece, reaches_engine) = merge.open(window, ahead.clone());
            if reaches_engine && base(piece.clone(), &mut merge)? == Cached::Cold {
                drop(merge);
                self.pass(rows);
                // Leave out of the slow read what is known to be hidden.
                match self.direction {
                    Direction::Forward if &self.rest.start[..] < piece.start => {
                        self.rest.start = piece.start.into()
                    }
                    Direction::Reverse if piece.end < &self.rest.end[..] => {
                        self.rest.end = piece.end.into()
                    }
                    _ => {}
                }
                return Ok(Progress::Cold);
            }
            if merge.stopped || merge.emit_until(None).is_break() {
                return Ok(Progress::Stopped);
            }
            drop(merge);
            match self.direction {
                Direction::Forward => ahead.start = piece.end,
                Direction::Reverse => ahead.end = piece.start,
            }
        }
        self.note_gap(rows, None);
        Ok(Progress::Exhausted)
    }

    /// Moves past the rows found. Doing so for each would cost as much as finding it.
    fn pass(&mut self, rows: &Rows) {
        let is_new = std::mem::replace(&mut self.passed, rows.len()) < rows.len();
        let Some(key) = rows.last_key().filter(|_| is_new) else { return };
        match self.direction {
            Direction::Forward => set_to_successor(&mut self.rest.start, key),
            Direction::Reverse => set_to(&mut self.rest.end, key),
        }
    }

    /// Notes that nothing lies between the last row and the `next`, if that was costly to find out.
    fn note_gap(&mut self, rows: &Rows, next: Option<&[u8]>) {
        if std::mem::take(&mut self.wasted) < GAP_WASTE_MIN || self.gap.is_some() {
            return;
        }
        self.pass(rows);
        let gap = self.gap.insert(self.rest.clone());
        match (next, self.direction) {
            (Some(next), Direction::Forward) => set_to(&mut gap.end, next),
            (Some(next), Direction::Reverse) => set_to_successor(&mut gap.start, next),
            (None, _) => {}
        }
    }
}

/// The scan of one piece.
struct Merge<'s, 'w> {
    scan: &'s mut Scan,
    /// Newest segment first.
    cursors: SmallVec<[Cursor<'w>; 4]>,
    rows: &'s mut Rows,
    stopped: bool,
}

struct Cursor<'w> {
    segment: &'w Segment,
    keys: Keys<'w>,
    /// The next key written at or before the scan's version, and what was written.
    next: Option<(&'w [u8], Option<&'w [u8]>)>,
}

impl<'w> Merge<'_, 'w> {
    /// Starts on the first piece of `range`. Returns it, and whether the engine shows through.
    fn open(&mut self, window: &'w Window, range: Range<&'w [u8]>) -> (Range<&'w [u8]>, bool) {
        let (direction, version) = (self.scan.direction, self.scan.version);
        let mut piece = range;
        let mut hiding = 0;
        let mut exposed = 0;
        for voids in std::iter::once(&window.gaps).chain(window.segments().map(Segment::cleared)) {
            if !voids.is_empty() {
                let stretch = voids.first_stretch(piece.clone(), direction, version);
                match direction {
                    Direction::Forward => piece.end = stretch.until,
                    Direction::Reverse => piece.start = stretch.until,
                }
                hiding = stretch.voids;
            }
            if hiding > 0 {
                break;
            }
            exposed += 1;
        }
        if exposed > 0 {
            self.scan.wasted += hiding;
        }
        for segment in window.segments().take(exposed) {
            let keys = segment.keys(piece.clone(), direction);
            let mut cursor = Cursor { segment, keys, next: None };
            cursor.advance(version);
            if cursor.next.is_some() {
                self.cursors.push(cursor);
            }
        }
        (piece, hiding == 0)
    }

    /// Whether the engine's rows would all be emitted as they are, with nothing else to note.
    fn is_transparent(&self) -> bool {
        self.cursors.is_empty() && self.scan.wasted == 0
    }

    fn on_engine_row(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        let is_decided = !self.cursors.is_empty() && self.emit_until(Some(key))?;
        if is_decided { ControlFlow::Continue(()) } else { self.emit(key, value) }
    }

    /// Emits the segments' rows up to and including `last`, and says whether they decided `last`.
    fn emit_until(&mut self, last: Option<&[u8]>) -> ControlFlow<(), bool> {
        let (direction, version) = (self.scan.direction, self.scan.version);
        let order =
            |a: &[u8], b: &[u8]| if direction == Direction::Forward { a.cmp(b) } else { b.cmp(a) };
        // Of equal keys, `min_by` takes the first, which is the newest.
        while let Some((key, value)) =
            self.cursors.iter().filter_map(|cursor| cursor.next).min_by(|a, b| order(a.0, b.0))
        {
            let to_last = last.map_or(std::cmp::Ordering::Less, |last| order(key, last));
            if to_last.is_gt() {
                break;
            }
            for cursor in &mut self.cursors {
                if cursor.next.is_some_and(|(next, _)| next == key) {
                    cursor.advance(version);
                }
            }
            match value {
                Some(value) => self.emit(key, value)?,
                None => self.scan.wasted += 1,
            }
            if to_last.is_eq() {
                return ControlFlow::Continue(true);
            }
        }
        ControlFlow::Continue(false)
    }

    fn emit(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.scan.wasted > 0 {
            self.scan.note_gap(self.rows, Some(key));
        }
        let flow = self.rows.push(key, value, self.scan.limit);
        self.stopped = flow.is_break();
        flow
    }
}

impl Cursor<'_> {
    fn advance(&mut self, version: Version) {
        let segment = self.segment;
        self.next =
            self.keys.find_map(|(key, latest)| Some((key, segment.value_at(latest, version)?)));
    }
}

fn set_to(bound: &mut Key, key: &[u8]) {
    bound.clear();
    bound.extend_from_slice(key);
}

fn set_to_successor(bound: &mut Key, key: &[u8]) {
    set_to(bound, key);
    bound.push(0);
}
