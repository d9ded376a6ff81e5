//! Range reads: merging the segments with the engine, in either direction.
//!
//! A scan goes piece by piece. Within one piece, range clears hide the same segments throughout,
//! so the merge deals with single keys only, and never walks what a clear has hidden.
//!
//! A limit on rows does not limit its work, since it may pass any number of deleted keys, range
//! tombstones and writes that are too new for it. So it counts those, and pauses.

use std::ops::{ControlFlow, Range};

use ledgerline_engine::{Cached, Direction, Engine, Limit, Result, Rows};
use ledgerline_protocol::{Version, key_after};
use ledgerline_runtime::provoke;
use smallvec::SmallVec;

use super::ranges::STRETCH_RANGES_MAX;
use super::segment::Segment;
use super::tree::Keys;
use super::{GAP_WASTE_MIN, Window};
use crate::key::Key;
use crate::work::Work;

/// Each piece costs a search of every segment and of the engine, and a walk over some ranges.
const PIECE_WORK: usize = 8 + STRETCH_RANGES_MAX / 4;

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
    work: Work,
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
    /// The scan has done a step's work. Let other tasks in, and [`Scan::run`] it again.
    Paused,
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
            work: Work::unlimited(),
            wasted: 0,
            gap: None,
        }
    }

    /// Makes every read of the engine a cold one, which no page in memory can answer.
    pub fn skipping_caches(self) -> Self {
        Self { skips_caches: true, ..self }
    }

    pub fn pausing_after(self, step_work: usize) -> Self {
        Self { work: Work::up_to(step_work), ..self }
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
            merge.end = merge.rows.is_limited().then_some(Progress::Stopped);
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
        let is_paused = progress == Progress::Paused;
        self.rest = match direction {
            Direction::Forward if is_paused => self.rest.start.clone()..whole.end,
            Direction::Reverse if is_paused => whole.start..self.rest.end.clone(),
            Direction::Forward => covered.end..whole.end,
            Direction::Reverse => whole.start..covered.start,
        };
        if is_paused { Ok(progress) } else { self.run(window, engine, rows) }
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
            let mut merge = Merge { scan: self, cursors: SmallVec::new(), rows, end: None };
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
            if merge.end.is_some() || merge.emit_until(None).is_break() {
                return Ok(merge.end.expect("a merge says why it ends"));
            }
            drop(merge);
            let reached = match self.direction {
                Direction::Forward => piece.end,
                Direction::Reverse => piece.start,
            };
            ahead = match self.direction {
                Direction::Forward => reached..ahead.end,
                Direction::Reverse => ahead.start..reached,
            };
            self.work.spend(PIECE_WORK);
            if ahead.start < ahead.end && self.work.renew_if_spent() {
                self.pause_at(reached, rows);
                return Ok(Progress::Paused);
            }
        }
        self.note_gap(rows);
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

    /// Pauses the scan, which is complete up to the bound `reached`.
    fn pause_at(&mut self, reached: &[u8], rows: &Rows) {
        let direction = self.direction;
        match (self.note_gap(rows), direction) {
            (Some(gap), Direction::Forward) => set_to(&mut gap.end, reached),
            (Some(gap), Direction::Reverse) => set_to(&mut gap.start, reached),
            (None, _) => {}
        }
        self.passed = rows.len();
        match direction {
            Direction::Forward => set_to(&mut self.rest.start, reached),
            Direction::Reverse => set_to(&mut self.rest.end, reached),
        }
    }

    /// Notes that nothing lies beyond the last row, if that was costly to find out. The caller
    /// must cut the gap short if it has not looked to the end.
    fn note_gap(&mut self, rows: &Rows) -> Option<&mut Range<Key>> {
        let is_eager = self.wasted > 0 && provoke("storage: learned a short gap");
        if std::mem::take(&mut self.wasted) < GAP_WASTE_MIN && !is_eager || self.gap.is_some() {
            return None;
        }
        self.pass(rows);
        Some(self.gap.insert(self.rest.clone()))
    }
}

/// The scan of one piece.
struct Merge<'s, 'w> {
    scan: &'s mut Scan,
    /// Newest segment first.
    cursors: SmallVec<[Cursor<'w>; 4]>,
    rows: &'s mut Rows,
    /// Why the merge has ended before its piece has.
    end: Option<Progress>,
}

struct Cursor<'w> {
    segment: &'w Segment,
    keys: Keys<'w>,
    /// The next key, and its latest write.
    next: Option<(&'w [u8], u32)>,
}

impl<'w> Merge<'_, 'w> {
    /// Starts on the first piece of `range`. Returns it, and whether the engine shows through.
    fn open(&mut self, window: &'w Window, range: Range<&'w [u8]>) -> (Range<&'w [u8]>, bool) {
        let (direction, version) = (self.scan.direction, self.scan.version);
        let mut piece = range;
        let mut hiding = 0;
        let mut exposed = 0;
        for ranges in
            std::iter::once(&window.gaps).chain(window.segments().map(Segment::tombstones))
        {
            if !ranges.is_empty() {
                let stretch = ranges.first_stretch(piece.clone(), direction, version);
                match direction {
                    Direction::Forward => piece.end = stretch.until,
                    Direction::Reverse => piece.start = stretch.until,
                }
                hiding = stretch.hidden_by;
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
            let mut keys = segment.keys(piece.clone(), direction);
            if let next @ Some(_) = keys.next() {
                self.cursors.push(Cursor { segment, keys, next });
            }
        }
        (piece, hiding == 0)
    }

    /// Whether the engine's rows would all be emitted as they are, with nothing else to note.
    fn is_transparent(&self) -> bool {
        self.cursors.is_empty() && self.scan.wasted == 0
    }

    fn on_engine_row(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.cursors.is_empty() {
            return self.emit(key, value);
        }
        if !self.emit_until(Some(key))? {
            self.emit(key, value)?;
        }
        self.pause_if_due(key)
    }

    /// Emits the segments' rows up to and including `last`, and says whether they decided `last`.
    fn emit_until(&mut self, last: Option<&[u8]>) -> ControlFlow<(), bool> {
        let (direction, version) = (self.scan.direction, self.scan.version);
        let order =
            |a: &[u8], b: &[u8]| if direction == Direction::Forward { a.cmp(b) } else { b.cmp(a) };
        while let Some(key) =
            self.cursors.iter().filter_map(|it| Some(it.next?.0)).min_by(|a, b| order(a, b))
        {
            let to_last = last.map_or(std::cmp::Ordering::Less, |last| order(key, last));
            if to_last.is_gt() {
                break;
            }
            // The newest segment that wrote the key by the scan's version decides.
            let (work, mut written) = (&mut self.scan.work, None);
            for Cursor { segment, keys, next } in &mut self.cursors {
                if let Some((_, latest)) = next.filter(|(next, _)| *next == key) {
                    written = written.or_else(|| segment.value_at(latest, version, work));
                    work.spend_on(key.len());
                    *next = keys.next();
                }
            }
            match written {
                Some(Some(value)) => self.emit(key, value)?,
                Some(None) => self.scan.wasted += 1,
                None => {}
            }
            if to_last.is_eq() {
                return ControlFlow::Continue(written.is_some());
            }
            self.pause_if_due(key)?;
        }
        ControlFlow::Continue(false)
    }

    /// Pauses the scan if its step is over. It is complete up to and including `key`.
    fn pause_if_due(&mut self, key: &[u8]) -> ControlFlow<()> {
        if !self.scan.work.renew_if_spent() {
            return ControlFlow::Continue(());
        }
        match self.scan.direction {
            Direction::Forward => self.scan.pause_at(&key_after(key), self.rows),
            Direction::Reverse => self.scan.pause_at(key, self.rows),
        }
        self.end = Some(Progress::Paused);
        ControlFlow::Break(())
    }

    fn emit(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        let direction = self.scan.direction;
        if self.scan.wasted > 0
            && let Some(gap) = self.scan.note_gap(self.rows)
        {
            match direction {
                Direction::Forward => set_to(&mut gap.end, key),
                Direction::Reverse => set_to_successor(&mut gap.start, key),
            }
        }
        let flow = self.rows.push(key, value, self.scan.limit);
        self.end = flow.is_break().then_some(Progress::Stopped);
        flow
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
