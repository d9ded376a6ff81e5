//! The index of an earlier layout, while it is being converted. It is read in place, as the oldest
//! [run](super::run::Run::is_old_index) of each partition that has not been rewritten yet.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::layer::{KeyRange, LEAF_BYTES_MAX};
use super::leaf::{self, Entry};
use super::records::{Attempt, Miss, Reach, Records};
use crate::values::FileNumber;
use crate::{Direction, KEY_END, Result};

pub type OldVisitor<'a> = &'a mut dyn FnMut(&[u8], Entry) -> ControlFlow<()>;

pub trait OldIndex: Send + Sync {
    fn scan(&self, range: Range<&[u8]>, direction: Direction, visit: OldVisitor) -> Result<()>;
    /// How much of the disk [`Self::release_before`] can still give back.
    fn releasable_bytes(&self) -> u64;
    /// Frees the files that only keys before `key` need.
    fn release_before(&mut self, key: &[u8]) -> Result<()>;
    fn remove(self: Box<Self>) -> Result<()>;
}

#[derive(Default)]
pub struct Unconverted {
    pub index: Option<Box<dyn OldIndex>>,
    /// The keys before this have been released, in so many steps.
    start: Vec<u8>,
    releases: u64,
}

impl Unconverted {
    /// For the keys that a durable checkpoint no longer needs it for.
    pub fn release_before(&mut self, key: &[u8]) -> Result<()> {
        (self.start, self.releases) = (key.into(), self.releases + 1);
        match self.index.take_if(|_| key == KEY_END) {
            Some(index) => index.remove(),
            None => self.index.iter_mut().try_for_each(|index| index.release_before(key)),
        }
    }
}

impl Records {
    /// Reads about so many `leaves` of the old index, from one end of `range`, and narrows that to what they cover.
    /// Damage narrows it too, unless no row can be read or all leaves are wanted.
    pub fn old_leaves(
        &self,
        range: &mut KeyRange,
        (direction, leaves): (Direction, usize),
        reach: Reach,
    ) -> Attempt<Vec<Arc<[u8]>>> {
        if reach == Reach::Cache {
            return Err(Miss::Cold);
        }
        let old = self.unconverted.read();
        let index = old.index.as_ref().filter(|_| old.start <= range.start);
        let index = index.ok_or(Miss::File(FileNumber::MAX - old.releases))?;
        // Each row is kept as a leaf of its own until their order is known.
        let (mut rows, mut bytes, mut is_whole) = (Vec::<Vec<u8>>::new(), 0, true);
        let mut read = || {
            (rows, bytes, is_whole) = (Vec::new(), 0, true);
            let scanned = index.scan(&range.start..&range.end, direction, &mut |key, entry| {
                leaf::push(rows.push_mut(Vec::new()), &[], (key, entry));
                bytes += rows[rows.len() - 1].len();
                is_whole = bytes / LEAF_BYTES_MAX < leaves;
                if is_whole { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            is_whole &= scanned.is_ok();
            if rows.is_empty() || leaves == usize::MAX { scanned } else { Ok(()) }
        };
        (self.diagnose)(&mut read).map_err(Miss::Failed)?;
        match (rows.last().filter(|_| !is_whole).map(|it| leaf::first_key(it)), direction) {
            (Some(last), Direction::Forward) => range.end = [last, &[0]].concat(),
            (Some(last), Direction::Reverse) => range.start = last.into(),
            (None, _) => {}
        }
        if direction == Direction::Reverse {
            rows.reverse();
        }
        let (mut joined, mut previous, mut parts) = (Vec::new(), &[][..], Vec::new());
        for row in &rows {
            let (key, entry) = (leaf::first_key(row), leaf::entries(row).next());
            leaf::push(&mut joined, previous, (key, entry.expect("it has one row")));
            previous = key;
        }
        leaf::split(&joined, LEAF_BYTES_MAX, |part| parts.push(part.into()));
        Ok(parts)
    }
}
