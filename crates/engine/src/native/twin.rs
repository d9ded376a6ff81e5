//! The engine in the simulator: a store that is given all that a model engine is, and must answer alike.
//!
//! It has a few kilobytes of memory, and a disk of its own that fails in the middle of writes, flushes, checkpoints
//! and recoveries. After a failure it opens again and repeats the writes that were lost, as a storage server does.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use super::budget::Budget;
use super::index::{Get, Scan};
use super::store::{Condition, Meanwhile, Setting, Store};
use crate::files::MemoryFolder;
use crate::{Cached, Direction, EngineError, KEY_END, Limit, Result, Rows, SimpleBatch, Visitor};

pub struct Twin {
    folder: Arc<MemoryFolder>,
    store: Store,
    random: Rng,
    /// How many writes are durable. The metadata of each write begins with its number.
    durable: usize,
    unsynced: Vec<SimpleBatch>,
}

impl Twin {
    pub fn new(seed: u64) -> Self {
        let (folder, mut random) = (Arc::default(), Rng::with_seed(seed));
        let (store, _) = open(&folder, &mut random).expect("the disk works");
        Self { folder, store, random, durable: 0, unsynced: Vec::new() }
    }

    /// The write follows a few steps of upkeep and the collector, or comes in the middle of one.
    pub fn write(&mut self, batch: SimpleBatch) {
        self.unsynced.push(batch);
        self.arm(30);
        let (store, batch) = (&self.store, self.unsynced.last().expect("it was just added"));
        let (number, outcome) = (self.durable + self.unsynced.len(), OnceCell::new());
        let race = || _ = outcome.get_or_init(|| store.write_at_once(batch, &metadata(number)));
        if number % 23 == 0 {
            _ = store.begin_purge();
        }
        for _ in 0..self.random.u8(..4) {
            let meanwhile: Meanwhile = if self.random.bool() { &race } else { &|| {} };
            _ = if self.random.bool() { store.tend(meanwhile) } else { store.collect(meanwhile) };
        }
        let is_due = outcome.into_inner() != Some(Ok(()));
        self.finish(self.unsynced.len() - usize::from(is_due), |_| Ok(()));
    }

    pub fn make_durable(&mut self) {
        self.finish(self.unsynced.len(), Store::make_durable);
        self.durable += self.unsynced.drain(..).count();
    }

    /// Returns how many of the writes that were not durable have survived.
    pub fn crash(&mut self) -> usize {
        let survivors = self.recover();
        self.unsynced.clear();
        self.durable += survivors;
        survivors
    }

    #[cfg(test)]
    pub fn written(&self) -> crate::Written {
        self.store.writer.lock().written
    }

    pub fn is_cold(&self, key: &[u8]) -> bool {
        self.store.index.get_cached(key, &mut Vec::new()) == Cached::Cold
    }

    pub fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Cached<()> {
        self.store.index.scan_cached(range, direction, visit)
    }

    /// `None` if the disk has failed meanwhile.
    pub fn save_snapshot(&mut self) -> Option<Arc<MemoryFolder>> {
        let saved = Arc::<MemoryFolder>::default();
        self.store.link_files(&|name| saved.link(&self.folder, name)).ok().map(|()| saved)
    }

    /// Opens a snapshot, once with a failure and a power cut, and checks its rows each time.
    pub fn check_snapshot(
        folder: &Arc<MemoryFolder>,
        rows: &BTreeMap<Vec<u8>, Vec<u8>>,
        seed: u64,
    ) {
        let mut random = Rng::with_seed(seed ^ rows.len() as u64);
        folder.fail_after(random.u32(..20), ErrorKind::StorageFull);
        for may_fail in [true, false] {
            match open_as(Condition::Damaged, folder, &mut random) {
                Ok((store, durable)) => {
                    let (folder, random) = (folder.clone(), random.fork());
                    Self { folder, store, random, durable, unsynced: Vec::new() }.check_all(rows);
                }
                Err(error) => assert!(may_fail, "a native snapshot does not open: {error}"),
            }
            folder.heal();
            folder.cut_power(&mut random);
        }
    }

    pub fn check_get(&self, key: &[u8], expected: Option<&Vec<u8>>) {
        let mut value = Vec::new();
        let found = match self.store.index.get_cached(key, &mut value) {
            Cached::Hit(exists) => exists.then_some(value),
            Cached::Cold => {
                self.store.index.answer(&Get(vec![key.into()])).expect("reads work").remove(0)
            }
        };
        assert!(found.as_ref() == expected, "the native engine has a wrong value for {key:?}");
    }

    /// Checks that `range` begins with `expected`, and with `is_whole` that it has no more.
    pub fn check_scan(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        expected: &[(Vec<u8>, Vec<u8>)],
        is_whole: bool,
    ) {
        let limit = Limit { rows: expected.len() + usize::from(is_whole), bytes: usize::MAX };
        let found = self.scan(range.clone(), direction, limit);
        let expected = expected.iter().map(|(key, value)| (&key[..], &value[..]));
        assert!(found.iter().eq(expected), "the native engine has wrong rows in {range:?}");
    }

    pub fn check_all(&self, expected: &BTreeMap<Vec<u8>, Vec<u8>>) {
        let found = self.scan(
            &[]..KEY_END,
            Direction::Forward,
            Limit { rows: usize::MAX, bytes: usize::MAX },
        );
        let expected = expected.iter().map(|(key, value)| (&key[..], &value[..]));
        assert!(found.iter().eq(expected), "the native engine has recovered wrong rows");
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Rows {
        self.store
            .index
            .answer(&Scan(range.start.into()..range.end.into(), direction, limit))
            .expect("reads work")
    }

    /// Writes the batches that follow the first `written`, and runs `then`, however often the disk fails.
    fn finish(&mut self, mut written: usize, then: fn(&Store) -> Result<()>) {
        loop {
            let mut rest = (self.durable + 1..).zip(&self.unsynced).skip(written);
            let outcome =
                rest.try_for_each(|(number, batch)| self.store.write(batch, &metadata(number)));
            let Err(error) = outcome.and_then(|()| then(&self.store)) else { return };
            self.excuse(&error);
            written = self.recover();
        }
    }

    fn recover(&mut self) -> usize {
        loop {
            if self.random.u8(..4) > 0 {
                self.folder.cut_power(&mut self.random);
            }
            self.arm(3);
            match open(&self.folder, &mut self.random) {
                Ok((store, written)) => {
                    self.store = store;
                    return written
                        .checked_sub(self.durable)
                        .expect("the native engine has lost a durable write");
                }
                Err(error) => self.excuse(&error),
            }
        }
    }

    /// Once in so many `times`, has the disk fail soon.
    fn arm(&mut self, times: u8) {
        if self.random.u8(..times) == 0 {
            let error = if self.random.bool() { ErrorKind::StorageFull } else { ErrorKind::Other };
            self.folder.fail_after(self.random.u32(..20), error);
        }
    }

    fn excuse(&self, error: &EngineError) {
        let is_injected =
            self.folder.heal() && matches!(error, EngineError::Io(_) | EngineError::DiskFull);
        assert!(is_injected, "the native engine has failed by itself: {error}");
    }
}

pub(super) fn setting(folder: &Arc<MemoryFolder>, budget: Budget) -> Setting {
    Setting {
        folder: folder.clone(),
        budget,
        condition: Condition::Sound,
        diagnose: Arc::new(|read| read()),
        claim: Box::new(|_, _| Ok(true)),
        free: Box::new(drop),
    }
}

/// Returns the number of the last write too.
fn open(folder: &Arc<MemoryFolder>, random: &mut Rng) -> Result<(Store, usize)> {
    open_as(Condition::Sound, folder, random)
}

fn open_as(
    condition: Condition,
    folder: &Arc<MemoryFolder>,
    random: &mut Rng,
) -> Result<(Store, usize)> {
    let disk_reserve_bytes = if random.u8(..4) == 0 { 1 << 40 } else { 0 };
    let budget = Budget::new(8 << random.u8(10..18), disk_reserve_bytes);
    let store = Store::open(Setting { condition, ..setting(folder, budget) }, None)?;
    let Some(found) = store.metadata() else { return Ok((store, 0)) };
    let number = usize::from_le_bytes(*found.first_chunk().expect("it begins with a number"));
    assert!(found == metadata(number), "the native engine has recovered wrong metadata");
    Ok((store, number))
}

/// Most of it is that of the write before, at another offset.
fn metadata(number: usize) -> Vec<u8> {
    number.to_le_bytes().into_iter().chain((number..number + 100).map(|it| it as u8)).collect()
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;
    use crate::{Immediate, ModelDisk};

    /// The twin panics at any answer that is not the model's.
    #[test]
    fn answers_as_the_model_does_through_failures_and_crashes() {
        for seed in 0..60 {
            let (disk, random) = (ModelDisk::new(), &mut Rng::with_seed(seed));
            disk.add_native_twin(seed);
            let engine = disk.engine(std::rc::Rc::new(Immediate));
            let (keys, value_bytes_max) =
                (30 << random.u32(..10), [20, 270, 2000][random.usize(..3)]);
            let prefix = "p".repeat([0, 20, 300][random.usize(..3)]);
            let key = |random: &mut Rng| format!("{prefix}{}", random.u32(..keys)).into_bytes();
            let range = |random: &mut Rng| {
                let start = key(random);
                let kept = if random.u8(..10) == 0 {
                    random.usize(prefix.len()..start.len())
                } else {
                    start.len()
                };
                start.clone()..[&start[..kept], b"z"].concat()
            };
            for round in 0..400 {
                if round % 50 == 0 {
                    disk.crash(random.u64(..));
                    block_on(engine.open()).unwrap();
                }
                let clears = Vec::from_iter((random.u8(..4) == 0).then(|| range(random)));
                let count = random.usize(..100);
                let row = |_| {
                    (
                        key(random),
                        (random.u8(..5) > 0)
                            .then(|| vec![random.u8(..); random.usize(..value_bytes_max)]),
                    )
                };
                let batch = SimpleBatch { clears, rows: (0..count).map(row).collect() };
                block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
                if random.u8(..5) == 0 {
                    block_on(engine.make_durable()).unwrap();
                }
                block_on(engine.get((0..10).map(|_| key(random)).collect())).unwrap();
                for direction in [Direction::Forward, Direction::Reverse] {
                    let (range, limit) =
                        (range(random), Limit { rows: 1 << random.u8(..12), bytes: usize::MAX });
                    let rows = &mut Rows::default();
                    let push = &mut |key: &[u8], value: &[u8]| rows.push(key, value, limit);
                    engine.scan_cached(&range.start..&range.end, direction, push).unwrap();
                    block_on(engine.scan(&range.start..&range.end, direction, limit)).unwrap();
                }
            }
        }
    }
}
