//! Remembering which ranges a job has been through, so that it never walks them twice.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use crate::key::Key;
use crate::work::Work;

/// A range that took less work than this is cheaper to walk again than to remember.
const WORK_MIN: usize = if cfg!(test) { 3 } else { 8 };
const ENTRY_BYTES: usize = 80;

/// The end of each range, by its beginning. No two touch.
#[derive(Default)]
pub struct Covered {
    ends: BTreeMap<Box<[u8]>, Box<[u8]>>,
    bytes: usize,
}

impl Covered {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Has `job` go through the parts of `range` that are not covered, and says whether it got to
    /// the end. If not, the same call goes on from there. A job that stops short says where.
    pub fn cover(
        &mut self,
        range: Range<&[u8]>,
        work: &mut Work,
        mut job: impl FnMut(Range<&[u8]>, &mut Work) -> Option<Key>,
    ) -> bool {
        let (before, mut reached) = (work.spent(), None::<Key>);
        while let Some(hole) = self.first_hole(reached.as_deref().unwrap_or(range.start)..range.end)
        {
            work.spend_on(hole.start.len() + hole.end.len());
            let stop = job(hole.clone(), work);
            let is_last = stop.is_none() && hole.end == range.end;
            if is_last {
                break;
            }
            let stop = stop.unwrap_or_else(|| hole.end.into());
            if work.is_spent() {
                self.insert(range.start..&stop);
                return false;
            }
            reached = Some(stop);
        }
        if work.spent() - before >= WORK_MIN {
            self.insert(range);
        }
        true
    }

    /// Frees the set an entry at a time.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.ends.into_iter().map(drop)
    }

    fn first_hole<'a>(&'a self, range: Range<&'a [u8]>) -> Option<Range<&'a [u8]>> {
        let start = self.reaching(range.start).map_or(range.start, |(_, end)| end);
        let next = self.ends.range::<[u8], _>((Excluded(start), Unbounded)).next();
        let end = next.map_or(range.end, |(begin, _)| range.end.min(begin));
        (start < end).then_some(start..end)
    }

    /// The range that holds `key`, or ends at it.
    fn reaching(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        let (begin, end) = self.ends.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (*key <= **end).then_some((begin, end))
    }

    fn insert(&mut self, range: Range<&[u8]>) {
        if range.is_empty() {
            return;
        }
        let begin: Box<[u8]> =
            self.reaching(range.start).map_or(range.start, |(begin, _)| begin).into();
        let end: Box<[u8]> = self.reaching(range.end).map_or(range.end, |(_, end)| end).into();
        for (begin, end) in self.ends.extract_if(begin.clone()..end.clone(), |_, _| true) {
            self.bytes -= ENTRY_BYTES + begin.len() + end.len();
        }
        self.bytes += ENTRY_BYTES + begin.len() + end.len();
        self.ends.insert(begin, end);
    }
}
