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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::files::MemoryFolder;
    use crate::native::budget::Budget;
    use crate::native::checkpoint::{Checkpoint, StoredPartition};
    use crate::native::flush::Merge;
    use crate::native::index::Scan;
    use crate::native::{run::Run, store::Store, twin::setting, upkeep::Upkeep};
    use crate::{Limit, SimpleBatch};

    const ROWS: u8 = 200;

    /// Has a row for each byte under [`ROWS`].
    struct Bytes;

    impl OldIndex for Bytes {
        fn scan(&self, range: Range<&[u8]>, direction: Direction, visit: OldVisitor) -> Result<()> {
            assert!(direction == Direction::Forward);
            let mut keys = (0..ROWS).filter(|key| range.contains(&&[*key][..]));
            _ = keys.try_for_each(|key| visit(&[key], Entry::Inline(&[7; 100])));
            Ok(())
        }

        fn releasable_bytes(&self) -> u64 {
            0
        }

        fn release_before(&mut self, _: &[u8]) -> Result<()> {
            Ok(())
        }

        fn remove(self: Box<Self>) -> Result<()> {
            Ok(())
        }
    }

    /// A store of four unconverted partitions.
    fn adopted() -> Arc<MemoryFolder> {
        let run = Run { rows: 50, bytes: 5000, ..Run::old_index(1) };
        let partitions = [vec![50], vec![100], vec![150], KEY_END.into()]
            .map(|end| StoredPartition { end, replay_from: 1, runs: vec![run] });
        let folder = Arc::<MemoryFolder>::default();
        Checkpoint { partitions: partitions.into(), ..Checkpoint::blank() }
            .write(&*folder)
            .unwrap();
        folder
    }

    fn open(folder: &Arc<MemoryFolder>, memory_bytes: usize) -> Store {
        let budget = Budget::new(memory_bytes, 0);
        Store::open(setting(folder, budget), Some(Box::new(Bytes))).unwrap()
    }

    fn all_rows(store: &Store) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = store.index.answer(&Scan(vec![]..KEY_END.into(), Direction::Forward, all));
        rows.unwrap().iter().map(|(key, value)| (key.into(), value.into())).collect()
    }

    /// Clears and flushes, cuts the power, and then converts.
    fn check_clear(cleared: Range<u8>) {
        let folder = adopted();
        let open = || open(&folder, 1 << 20);
        let check = |store: &Store| {
            let keys = Vec::from_iter(all_rows(store).keys().map(|key| key[0]));
            assert_eq!(keys, Vec::from_iter((0..ROWS).filter(|key| !cleared.contains(key))));
        };

        let (store, clears) = (open(), vec![vec![cleared.start]..vec![cleared.end]]);
        store.write(&SimpleBatch { clears, ..SimpleBatch::default() }, &[]).unwrap();
        if cleared.len() >= 50 {
            // The first step of upkeep drops a partition that is cleared whole.
            assert!(store.tend(&|| {}));
        }
        while Upkeep::begin(&store, &|| {}).flush_before(u64::MAX).unwrap() {}
        check(&store);
        Upkeep::begin(&store, &|| {}).checkpoint().unwrap();
        folder.cut_power(&mut fastrand::Rng::with_seed(1));
        let store = open();
        check(&store);
        while store.tend(&|| {}) {}
        assert!(store.index.records.unconverted.read().index.is_none());
        check(&store);
    }

    #[test]
    fn a_clear_of_part_of_an_unconverted_partition_is_flushed() {
        check_clear(60..70);
    }

    #[test]
    fn the_rows_of_an_emptied_partition_stay_cleared_beside_an_unconverted_one() {
        check_clear(50..100);
        check_clear(40..160);
    }

    /// Does to any one partition what upkeep might, but does not convert them in order.
    fn tend_at_random(store: &Store, random: &mut fastrand::Rng) {
        let mut upkeep = Upkeep::begin(store, &std::thread::yield_now);
        let place = random.usize(..upkeep.unflushed.len());
        let outcome = match (random.u8(..8), upkeep.partition(place).is_resident) {
            (0, true) => upkeep.flush(&[place], Merge::AndPageOut, 0),
            (0, false) => upkeep.load(place),
            (1..6, _) => upkeep.flush(&[place], Merge::AsNeeded, 0),
            _ => upkeep.checkpoint(),
        };
        outcome.unwrap();
    }

    #[test]
    fn rows_stay_right_when_writes_race_with_conversion_and_the_power_is_cut() {
        for seed in 0..50 {
            let (folder, mut random) = (adopted(), fastrand::Rng::with_seed(seed));
            let mut store = open(&folder, 1 << random.u8(14..20));
            // The rows after each write, and how many writes are durable.
            let (mut history, mut durable) = (vec![all_rows(&store)], 0);
            for round in 0..60u8 {
                let start = random.u8(..170);
                let cleared = vec![start]..vec![start + random.u8(1..86)];
                let clears = Vec::from_iter((random.u8(..4) == 0).then_some(cleared));
                let count = random.u8(..=round / 2);
                let row = |_| {
                    (
                        vec![random.u8(..ROWS)],
                        (random.u8(..4) > 0).then(|| vec![round; random.usize(..600)]),
                    )
                };
                let batch = SimpleBatch { clears, rows: (0..count).map(row).collect() };
                std::thread::scope(|scope| {
                    scope.spawn(|| (0..3).all(|_| store.collect(&std::thread::yield_now)));
                    scope.spawn(|| match round {
                        ..20 => tend_at_random(&store, &mut random),
                        _ => _ = (0..3).all(|_| store.tend(&std::thread::yield_now)),
                    });
                    scope.spawn(|| store.write(&batch, &[history.len() as u8]).unwrap());
                });
                let mut rows = history[history.len() - 1].clone();
                rows.retain(|key, _| {
                    !batch.rows.contains_key(key) && !batch.clears.iter().any(|it| it.contains(key))
                });
                rows.extend(batch.rows.into_iter().filter_map(|(key, it)| Some((key, it?))));
                history.push(rows);
                match random.u8(..10) {
                    0 | 1 => {
                        store.make_durable().unwrap();
                        durable = history.len() - 1;
                    }
                    2 => {
                        folder.cut_power(&mut random);
                        store = open(&folder, 1 << random.u8(14..20));
                        let survivors = store.metadata().map_or(0, |it| it[0].into());
                        assert!(survivors >= durable, "seed {seed} has lost a durable write");
                        history.truncate(survivors + 1);
                        durable = survivors;
                    }
                    _ => {}
                }
                assert!(history.last() == Some(&all_rows(&store)), "seed {seed}, round {round}");
            }
        }
    }
}
