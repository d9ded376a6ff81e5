//! The cache over a model engine, against a plain map, with its fills and writes interleaved.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use ledgerline_engine::{ModelDisk, Operation, SimpleBatch, Timing};
use ledgerline_runtime::yield_now;
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;

use super::*;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

const EVERYTHING: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

#[derive(Clone, Debug)]
enum Step {
    BeginWrite(SimpleBatch),
    PollWrite(usize),
    PollFill(usize),
    Reopen,
    Read(Range<Vec<u8>>, Direction),
    /// A scan of at most so many rows, and a get of the range's first key.
    BeginColdReads(Range<Vec<u8>>, Direction, usize),
}

fn step() -> impl Strategy<Value = Step> {
    let key = || vec(0..4u8, 0..4);
    let value = prop::option::weighted(0.7, vec(any::<u8>(), 0..8));
    let batch =
        (btree_set(key(), 0..4), btree_map(key(), value, 0..20)).prop_map(|(ends, rows)| {
            let ends = Vec::from_iter(ends);
            let clears = ends.as_chunks().0.iter().map(|[a, b]| a.clone()..b.clone()).collect();
            SimpleBatch { clears, rows }
        });
    let range = (key(), key()).prop_map(|(a, b)| a.clone().min(b.clone())..a.max(b));
    let direction = prop::sample::select(vec![Direction::Forward, Direction::Reverse]);
    prop_oneof![
        6 => batch.prop_map(Step::BeginWrite),
        10 => (1..20usize).prop_map(Step::PollWrite),
        15 => (1..5usize).prop_map(Step::PollFill),
        1 => Just(Step::Reopen),
        10 => (range.clone(), direction.clone(), 1..8usize)
            .prop_map(|(range, direction, rows)| Step::BeginColdReads(range, direction, rows)),
        20 => (range, direction).prop_map(|(range, direction)| Step::Read(range, direction)),
    ]
}

struct Halting;

impl Timing for Halting {
    fn delay(&self, _: Operation) -> LocalBoxFuture<'static, ()> {
        yield_now().boxed_local()
    }

    fn is_cold(&self) -> bool {
        false
    }
}

struct Fixture {
    cache: Cache,
    rows: Map,
    writing: Option<(Arc<SimpleBatch>, Pending<()>)>,
    /// The task that fills, and cold reads.
    filling: Vec<LocalBoxFuture<'static, ()>>,
}

impl Fixture {
    fn new(budget_bytes: usize) -> Self {
        let cache = Cache::new(ModelDisk::new().engine(Rc::new(Halting)), budget_bytes);
        block_on(cache.open()).unwrap();
        let filling = vec![cache.clone().keep_filling().boxed_local()];
        Self { cache, rows: Map::new(), writing: None, filling }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::BeginWrite(batch) if self.writing.is_none() => {
                let batch = Arc::new(batch);
                self.writing = Some((batch.clone(), self.cache.write(batch, vec![])));
            }
            Step::BeginWrite(_) => {}
            Step::PollWrite(times) => {
                let is_done = |(_, write): &mut (_, Pending<()>)| {
                    (0..times).any(|_| (&mut *write).now_or_never().map(Result::unwrap).is_some())
                };
                let Some((batch, _)) = self.writing.take_if(is_done) else { return };
                self.rows.retain(|key, _| !touches(&batch, key));
                let set =
                    batch.rows.clone().into_iter().filter_map(|(key, value)| Some((key, value?)));
                self.rows.extend(set);
                assert_eq!(self.stored(), self.rows, "pruning changed the write's effect");
            }
            Step::PollFill(times) => {
                (0..times).for_each(|_| self.filling.retain_mut(|f| f.now_or_never().is_none()))
            }
            Step::BeginColdReads(range, direction, rows) => {
                let limit = Limit { rows, bytes: usize::MAX };
                let scan = self.cache.scan(&range.start..&range.end, direction, limit);
                let get = self.cache.get(vec![range.start]);
                self.filling.extend([scan.map(drop).boxed_local(), get.map(drop).boxed_local()]);
            }
            Step::Reopen => {
                self.writing = None;
                block_on(self.cache.open()).unwrap();
                self.rows = self.stored();
            }
            Step::Read(range, direction) => self.check(range, direction),
        }
    }

    fn stored(&self) -> Map {
        let rows = block_on(self.cache.0.engine.scan(&[]..KEY_END, Direction::Forward, EVERYTHING))
            .unwrap();
        rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
    }

    /// What an unfinished write touches is hidden by the window.
    fn check(&self, range: Range<Vec<u8>>, direction: Direction) {
        let is_hidden = |key: &[u8]| self.writing.as_ref().is_some_and(|(b, _)| touches(b, key));
        let mut value = Vec::new();
        let found = self.cache.get_cached(&range.start, &mut value).unwrap() == Cached::Hit(true);
        assert!(is_hidden(&range.start) || found.then_some(&value) == self.rows.get(&range.start));

        let mut found = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            found.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        self.cache.scan_cached(&range.start..&range.end, direction, &mut visit).unwrap();
        if direction == Direction::Reverse {
            found.reverse();
        }
        assert!(found.is_sorted_by(|a, b| a.0 < b.0));
        // What a write has half done may come from the pages in one read, and the engine in the next.
        if self.writing.as_ref().is_none_or(|(batch, _)| !batch.touches(&range.start..&range.end)) {
            self.check_copies(&range, &found);
        }
        found.retain(|(key, _)| !is_hidden(key));
        let mut copied = Rows::default();
        self.cache.copy_cached(&range.start..&range.end, &mut copied, EVERYTHING).unwrap();
        let shown = copied.iter().filter(|(key, _)| !is_hidden(key));
        assert!(shown.eq(found.iter().map(|(key, value)| (&key[..], &value[..]))));
        let expected = self.rows.range(range).filter(|(key, _)| !is_hidden(key));
        assert_eq!(found, Vec::from_iter(expected.map(|(k, v)| (k.clone(), v.clone()))));
    }

    fn check_copies(&self, range: &Range<Vec<u8>>, visited: &[(Vec<u8>, Vec<u8>)]) {
        for (rows, bytes) in [(usize::MAX, usize::MAX), (5, usize::MAX), (usize::MAX, 20)] {
            let limit = Limit { rows, bytes };
            let (mut copied, mut pushed) = (Rows::default(), Rows::default());
            self.cache.copy_cached(&range.start..&range.end, &mut copied, limit).unwrap();
            _ = visited.iter().try_for_each(|(key, value)| pushed.push(key, value, limit));
            assert_eq!(copied, pushed);
        }
    }
}

fn touches(batch: &SimpleBatch, key: &[u8]) -> bool {
    batch.rows.contains_key(key) || batch.clears().any(|range| range.contains(&key))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn it_answers_as_the_engine_would(steps in vec(step(), 0..300), budget_bytes in 0..8000usize) {
        let mut fixture = Fixture::new(budget_bytes);
        steps.into_iter().for_each(|step| fixture.take(step));
    }
}

#[test]
fn a_queue_leaves_no_trail_of_pages() {
    let mut fixture = Fixture::new(usize::MAX);
    for round in 1..200u16 {
        let items = |round: u16| (0..20).map(move |n| (round * 20 + n).to_be_bytes().to_vec());
        let (popped, pushed) = (items(round - 1), items(round));
        let rows = popped.map(|key| (key, None)).chain(pushed.map(|key| (key, Some(vec![]))));
        fixture.take(Step::BeginWrite(SimpleBatch { clears: vec![], rows: rows.collect() }));
        fixture.take(Step::PollWrite(usize::MAX));
    }
    let mut pages = 0;
    let count = |_: &Page, _| {
        pages += 1;
        ControlFlow::Continue(())
    };
    assert_eq!(fixture.cache.0.read_pages(&[]..KEY_END, Direction::Forward, count), None);
    assert!(pages < 20, "{pages}");
}

#[test]
fn a_scan_of_more_rows_than_a_fill_takes_is_whole_each_time() {
    for direction in [Direction::Forward, Direction::Reverse] {
        let mut fixture = Fixture::new(usize::MAX);
        let rows = (0..100).map(|key| (vec![key], Some(vec![key]))).collect();
        fixture.take(Step::BeginWrite(SimpleBatch { clears: vec![], rows }));
        fixture.take(Step::PollWrite(usize::MAX));
        block_on(fixture.cache.make_durable()).unwrap();
        fixture.take(Step::Reopen);
        assert_eq!(fixture.rows.len(), 100);
        (0..50).for_each(|_| fixture.take(Step::Read(vec![]..vec![200], direction)));
    }
}

#[test]
fn small_rows_that_are_read_outlast_a_stream_of_large_ones() {
    let mut pages = Pages::new(40_000);
    let small = |n: u16| [n as u8, 0];
    for round in 0..5000u16 {
        pages.learn_row(&[round as u8, 1, (round >> 8) as u8], Some(&[0; 200]));
        match pages.get(&small(round % 100)) {
            Some(found) => assert_eq!(found, Some(&[7][..])),
            None if round < 100 => pages.learn_row(&small(round), Some(&[7])),
            None => panic!("evicted in round {round}"),
        }
    }
    assert_eq!(pages.get(&[0, 1, 0]), None);
}
