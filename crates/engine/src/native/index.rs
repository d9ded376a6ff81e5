//! The index as readers see it, and the reads that join it with the value files.
//!
//! Its lock is never held across I/O. The writer takes it only to swap pointers to leaves, and a read that may
//! reach the disk works on its own reference to a partition, which the writer then copies before changing.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parking_lot::RwLock;

use super::layer::KeyRange;
use super::leaf::Entry;
use super::partition::Partition;
use super::records::{Attempt, Miss, Reach, Records};
use crate::values::Reads;
use crate::{Cached, Direction, Limit, Result, Rows};

pub struct Index {
    /// In order. Together they cover all keys.
    pub partitions: RwLock<Vec<Arc<Partition>>>,
    pub records: Records,
}

/// A read in two steps: searching the index, and filling in the large values that were not cached.
pub trait Query: Send + Sync + 'static {
    type Answer: Send + 'static;

    fn search(&self, index: &Index, reach: Reach) -> Attempt<(Self::Answer, Reads)>;
    fn bytes(answer: &Self::Answer) -> usize;
    fn fill(answer: &mut Self::Answer, slot: usize, value: &[u8]);
}

type AfterSparse<'a> = &'a mut dyn FnMut(Range<&[u8]>) -> ControlFlow<()>;

pub struct Get(pub Vec<Vec<u8>>);

pub struct Scan(pub Range<Vec<u8>>, pub Direction, pub Limit);

/// A scan up to the end of its first sparse partition, so that deleted rows cannot keep a thread for long. It gives
/// the keys that are left too.
pub struct ScanStep(pub Scan);

/// A search on the event loop gives way to a thread once it has gathered this much.
const INLINE_BYTES_MAX: usize = 256 << 10;
/// What a short scan of a paged-out partition costs, since it merges leaves.
const GETS_IN_A_SCAN: u64 = 4;

impl Query for Get {
    type Answer = Vec<Option<Vec<u8>>>;

    fn search(&self, index: &Index, reach: Reach) -> Attempt<(Self::Answer, Reads)> {
        let (mut values, mut reads) = (vec![None; self.0.len()], Reads::default());
        for (slot, key) in self.0.iter().enumerate() {
            if let Some(pointer) =
                index.get(key, reach, |value| values[slot] = Some(value.into()))?
            {
                index.records.want(&mut reads, slot, key, pointer)?;
            }
        }
        Ok((values, reads))
    }

    fn bytes(values: &Self::Answer) -> usize {
        values.iter().flatten().map(Vec::len).sum()
    }

    fn fill(values: &mut Self::Answer, slot: usize, value: &[u8]) {
        values[slot] = Some(value.into());
    }
}

impl Scan {
    /// Stops after a sparse partition if `after_sparse`, which is shown the keys that are left, breaks.
    fn gather(
        &self,
        index: &Index,
        reach: Reach,
        after_sparse: AfterSparse,
    ) -> Attempt<(Rows, Reads)> {
        let &Self(ref range, direction, limit) = self;
        let (mut rows, mut reads, mut outcome) = (Rows::default(), Reads::default(), Ok(()));
        index.scan(&range.start..&range.end, direction, reach, after_sparse, |key, entry| {
            let flow = index
                .cached_value(entry, |value| rows.push(key, value, limit))
                .unwrap_or_else(|pointer| {
                    outcome = index.records.want(&mut reads, rows.len(), key, pointer);
                    Some(rows.push_blank(key, pointer.bytes, limit))
                });
            let flow = flow.expect("a scan meets no tombstone");
            if reach == Reach::Cache && flow.is_continue() && rows.data().len() > INLINE_BYTES_MAX {
                outcome = Err(Miss::Cold);
            }
            if outcome.is_ok() { flow } else { ControlFlow::Break(()) }
        })?;
        outcome.map(|()| (rows, reads))
    }
}

impl Query for ScanStep {
    type Answer = (Rows, Option<KeyRange>);

    fn search(&self, index: &Index, reach: Reach) -> Attempt<(Self::Answer, Reads)> {
        let mut left = None;
        let (rows, reads) = self.0.gather(index, reach, &mut |rest| {
            left = Some(rest.start.into()..rest.end.into());
            ControlFlow::Break(())
        })?;
        Ok(((rows, left), reads))
    }

    fn bytes((rows, _): &Self::Answer) -> usize {
        Scan::bytes(rows)
    }

    fn fill((rows, _): &mut Self::Answer, slot: usize, value: &[u8]) {
        Scan::fill(rows, slot, value);
    }
}

impl Query for Scan {
    type Answer = Rows;

    fn search(&self, index: &Index, reach: Reach) -> Attempt<(Rows, Reads)> {
        self.gather(index, reach, &mut go_on)
    }

    fn bytes(rows: &Rows) -> usize {
        rows.data().len()
    }

    fn fill(rows: &mut Rows, slot: usize, value: &[u8]) {
        rows.value_mut(slot).copy_from_slice(value);
    }
}

impl Index {
    /// Answers `query`, and blocks for the disk.
    pub fn answer<Q: Query>(&self, query: &Q) -> Result<Q::Answer> {
        super::records::retry(|| {
            let (mut answer, reads) = query.search(self, Reach::Disk)?;
            let diagnose = &self.records.diagnose;
            let mut fill = |slot: usize, value: &[u8]| Q::fill(&mut answer, slot, value);
            diagnose(&mut || reads.clone().run_and_cache(&mut fill)).map_err(Miss::Failed)?;
            Ok(answer)
        })
    }

    /// A scan that takes no value from the cache, and reads the runs under its rows too.
    pub fn scan_stored(&self, Scan(range, direction, limit): &Scan) -> Attempt<Rows> {
        let (mut rows, mut reads, mut outcome) = (Rows::default(), Reads::default(), Ok(()));
        self.scan(&range.start..&range.end, *direction, Reach::Bulk, &mut go_on, |key, entry| {
            match entry {
                Entry::Deleted => unreachable!("a scan meets no tombstone"),
                Entry::Inline(value) => rows.push(key, value, *limit),
                Entry::Pointer(pointer) => {
                    if outcome.is_ok() {
                        outcome = self.records.want(&mut reads, rows.len(), key, pointer);
                    }
                    rows.push_blank(key, pointer.bytes, *limit)
                }
            }
        })?;
        outcome?;
        self.records.read(&reads, |slot, value| Scan::fill(&mut rows, slot, value))?;
        let mut rest = range.clone();
        match (rows.last_key().filter(|_| rows.is_limited()), direction) {
            (Some(last), Direction::Forward) => rest.end = [last, &[0]].concat(),
            (Some(last), Direction::Reverse) => rest.start = last.into(),
            (None, _) => {}
        }
        while !rest.is_empty() {
            let partition = self.partition_of(&rest.start);
            partition.check_runs(&rest.start..&rest.end, &self.records)?;
            rest.start.clone_from(&partition.range.end);
        }
        Ok(rows)
    }

    pub fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Cached<bool> {
        let mut exists = false;
        let found = self.get(key, Reach::Cache, |found| {
            value.extend_from_slice(found);
            exists = true;
        });
        if matches!(found, Ok(None)) { Cached::Hit(exists) } else { Cached::Cold }
    }

    #[inline]
    pub fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Cached<()> {
        let mut is_cold = false;
        let scanned = self.scan(range, direction, Reach::Cache, &mut go_on, |key, entry| {
            let flow = self.cached_value(entry, |value| visit(key, value));
            is_cold = flow.is_err();
            flow.map_or(ControlFlow::Break(()), |flow| flow.expect("a scan meets no tombstone"))
        });
        if is_cold || scanned.is_err() { Cached::Cold } else { Cached::Hit(()) }
    }

    pub fn place_of(&self, key: &[u8]) -> usize {
        place_of(&self.partitions.read(), key)
    }

    pub fn partition_of(&self, key: &[u8]) -> Arc<Partition> {
        let partitions = self.partitions.read();
        partitions[place_of(&partitions, key)].clone()
    }

    /// Shows `take` the value of `entry`, if it has one. Fails with the pointer to a value that is not cached.
    #[inline(always)]
    fn cached_value<T>(
        &self,
        entry: Entry,
        take: impl FnOnce(&[u8]) -> T,
    ) -> std::result::Result<Option<T>, crate::values::Pointer> {
        match entry {
            Entry::Deleted => Ok(None),
            Entry::Inline(value) => Ok(Some(take(value))),
            Entry::Pointer(pointer) => {
                self.records.files.cache().get(pointer, take).map(Some).ok_or(pointer)
            }
        }
    }

    /// Shows `take` the value of `key`, if it has one, or else returns the pointer to a value that is not cached.
    #[inline]
    fn get(
        &self,
        key: &[u8],
        reach: Reach,
        mut take: impl FnMut(&[u8]),
    ) -> Attempt<Option<crate::values::Pointer>> {
        let partition = self.partition_of(key);
        partition.warm(1);
        let pointer = partition.get(key, &self.records, reach, |entry| {
            if let Entry::Inline(value) = entry {
                take(value);
            }
            entry.pointer()
        })?;
        Ok(pointer.and_then(|pointer| self.cached_value(Entry::Pointer(pointer), take).err()))
    }

    #[inline]
    fn scan(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        reach: Reach,
        after_sparse: AfterSparse,
        mut visit: impl FnMut(&[u8], Entry) -> ControlFlow<()>,
    ) -> Attempt<()> {
        let (mut last, mut was_sparse) = (None::<Arc<Partition>>, false);
        loop {
            let rest = match (&last, direction) {
                (None, _) => range.clone(),
                (Some(last), Direction::Forward) => &last.range.end[..]..range.end,
                (Some(last), Direction::Reverse) => range.start..&last.range.start[..],
            };
            if was_sparse && reach == Reach::Cache && !rest.is_empty() {
                return Err(Miss::Cold);
            } else if rest.is_empty() || (was_sparse && after_sparse(rest.clone()).is_break()) {
                return Ok(());
            }
            let partition = match direction {
                Direction::Forward => self.partition_of(rest.start),
                Direction::Reverse => {
                    let partitions = self.partitions.read();
                    partitions[partitions.partition_point(|it| *it.range.start < *rest.end) - 1]
                        .clone()
                }
            };
            partition.warm(GETS_IN_A_SCAN);
            let mut rows = 0;
            let count = &mut |key: &[u8], entry: Entry| {
                rows += 1;
                visit(key, entry)
            };
            if partition.scan(rest.clone(), direction, &self.records, reach, count)?.is_break() {
                return Ok(());
            }
            was_sparse = partition.note_scan(rest, rows);
            last = Some(partition);
        }
    }
}

fn go_on(_: Range<&[u8]>) -> ControlFlow<()> {
    ControlFlow::Continue(())
}

fn place_of(partitions: &[Arc<Partition>], key: &[u8]) -> usize {
    partitions.partition_point(|partition| *partition.range.start <= *key) - 1
}
