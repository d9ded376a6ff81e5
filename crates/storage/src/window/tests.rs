//! The window over a model engine, against a copy of the whole store at every version.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use ledgerline_engine::{Engine, Limit, ModelDisk, Operation, Rows, Timing};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Put(Vec<u8>, Option<u8>),
    Clear(Range<Vec<u8>>),
    NextVersion,
    Freeze,
    Write,
    Retire,
    Read { range: Range<Vec<u8>>, direction: Direction, rows: usize, age: usize },
}

fn step() -> impl Strategy<Value = Step> {
    let key = || vec(0..4u8, 0..4);
    let range = || (key(), key()).prop_map(|(a, b)| a.clone().min(b.clone())..a.max(b));
    let direction = prop::sample::select(vec![Direction::Forward, Direction::Reverse]);
    prop_oneof![
        20 => (key(), any::<Option<u8>>()).prop_map(|(key, value)| Step::Put(key, value)),
        2 => range().prop_map(Step::Clear),
        10 => Just(Step::NextVersion),
        2 => Just(Step::Freeze),
        2 => Just(Step::Write),
        2 => Just(Step::Retire),
        15 => (range(), direction, 1..20usize, 0..6usize)
            .prop_map(|(range, direction, rows, age)| Step::Read { range, direction, rows, age }),
    ]
}

struct ColdEvery(usize, Cell<usize>);

impl Timing for ColdEvery {
    fn delay(&self, _: Operation) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn is_cold(&self) -> bool {
        self.1.replace(self.1.get() + 1).is_multiple_of(self.0)
    }
}

fn clear(window: &mut Window, range: Range<&[u8]>, version: Version, work: &mut Work) -> bool {
    window.delete_keys(range.clone(), version, work) && window.hide_older(range, version, work)
}

struct Fixture {
    window: Window,
    engine: Rc<dyn Engine>,
    /// The store at each version. The last is still being written.
    history: Vec<BTreeMap<Vec<u8>, Vec<u8>>>,
    frozen: VecDeque<(usize, Arc<Segment>)>,
    written: Option<Arc<Segment>>,
    oldest: usize,
    step_work: usize,
}

impl Fixture {
    fn new(cold_every: usize, step_work: usize) -> Self {
        let engine = ModelDisk::new().engine(Rc::new(ColdEvery(cold_every, Cell::new(1))));
        block_on(engine.open()).unwrap();
        let history = vec![BTreeMap::new(); 2];
        Self {
            window: Window::default(),
            engine,
            history,
            frozen: VecDeque::new(),
            written: None,
            oldest: 0,
            step_work,
        }
    }

    fn take(&mut self, step: Step) {
        let now = self.history.len() - 1;
        match step {
            Step::Put(key, value) => {
                let value = value.map(|byte| vec![byte; usize::from(byte % 10)]);
                self.window.put(&key, value.as_deref(), Version(now as u64));
                self.history[now].remove(&key);
                self.history[now].extend(value.map(|value| (key, value)));
            }
            Step::Clear(range) => {
                let (bounds, version) = (&range.start[..]..&range.end[..], Version(now as u64));
                while !clear(
                    &mut self.window,
                    bounds.clone(),
                    version,
                    &mut Work::up_to(self.step_work),
                ) {}
                self.history[now].retain(|key, _| !range.contains(key));
            }
            Step::NextVersion => self.history.push(self.history[now].clone()),
            Step::Freeze => {
                self.frozen.push_back((now, self.window.freeze()));
                self.take(Step::NextVersion);
            }
            Step::Write => {
                self.take(Step::Retire);
                if let Some((last, segment)) = self.frozen.pop_front() {
                    self.oldest = last;
                    block_on(self.engine.write(segment.clone(), Vec::new())).unwrap();
                    self.written = Some(segment);
                }
            }
            Step::Retire => self.written.take().iter().for_each(|_| self.window.retire_oldest()),
            Step::Read { range, direction, rows, age } => {
                let version = now.saturating_sub(1 + age).max(self.oldest);
                self.check_get(&range.start, version);
                self.check_scan(range, direction, rows, version);
            }
        }
    }

    fn check_get(&self, key: &[u8], version: usize) {
        let found = match self.window.get(key, Version(version as u64)) {
            Some(value) => value.map(<[u8]>::to_vec),
            None => block_on(self.engine.get(vec![key.to_vec()])).unwrap().remove(0),
        };
        assert_eq!(found.as_ref(), self.history[version].get(key));
    }

    fn check_scan(
        &mut self,
        range: Range<Vec<u8>>,
        direction: Direction,
        rows: usize,
        version: usize,
    ) {
        let (mut found, limit) = (Rows::default(), Limit { rows, bytes: usize::MAX });
        let mut scan =
            Scan::new(&range.start..&range.end, direction, Version(version as u64), limit)
                .pausing_after(self.step_work);
        let mut progress = scan.run(&mut self.window, &*self.engine, &mut found).unwrap();
        while matches!(progress, Progress::Cold | Progress::Paused) {
            if progress == Progress::Paused {
                progress = scan.run(&mut self.window, &*self.engine, &mut found).unwrap();
                continue;
            }
            let fetched =
                block_on(self.engine.scan(scan.rest(), direction, Limit { rows: 3, bytes: 100 }))
                    .unwrap();
            progress = scan.resume(&mut self.window, &*self.engine, &fetched, &mut found).unwrap();
        }
        let mut expected: Vec<_> = self.history[version]
            .clone()
            .into_iter()
            .filter(|row| range.contains(&row.0))
            .collect();
        if direction == Direction::Reverse {
            expected.reverse();
        }
        expected.truncate(rows);
        let found = Vec::from_iter(found.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
        assert_eq!(found, expected);
        assert_eq!(progress == Progress::Stopped, found.len() == rows);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn every_read_sees_its_own_version(steps in vec(step(), 0..400), cold_every in 1..40usize, step_bits in 0..8u32) {
        let mut fixture = Fixture::new(cold_every, 1 << step_bits);
        steps.into_iter().for_each(|step| fixture.take(step));
    }
}

#[test]
fn a_queue_leaves_a_short_run_of_gaps_up_to_its_head() {
    let item = |number: u32| number.to_be_bytes().to_vec();
    let mut fixture = Fixture::new(usize::MAX, usize::MAX);
    for number in 0..2000 {
        fixture.take(Step::Put(item(number + 5), Some(1)));
        fixture.take(Step::Put(item(number), None));
        fixture.take(Step::NextVersion);
        fixture.take(Step::Read {
            range: vec![]..vec![1],
            direction: Direction::Forward,
            rows: 1,
            age: 0,
        });
    }
    let gaps = &fixture.window.gaps;
    assert!((0..1995).all(|number| gaps.hides(&item(number), LATEST)));
    assert!(gaps.len() < 20);
}

#[test]
fn a_value_that_grows_within_one_version_is_not_kept_at_every_size() {
    let mut window = Window::default();
    for bytes in 0..5000 {
        window.put(b"a", Some(&vec![1; bytes]), Version(1));
        window.put(b"b", Some(&vec![2; bytes]), Version(1));
    }
    assert_eq!(window.get(b"a", LATEST), Some(Some(&[1; 4999][..])));
    assert!(window.bytes() < 50_000);
}

#[test]
fn clears_pay_only_for_what_was_written_since_the_last() {
    const COUNT: u32 = 5000;
    let key = |number: u32| [&[b'a'][..], &number.to_be_bytes()].concat();
    let (mut window, mut work) = (Window::default(), Work::unlimited());
    for number in 1..COUNT {
        let version = Version(number.into());
        window.put(&key(2 * number), Some(b""), version);
        clear(&mut window, &key(2 * number)..&key(2 * number + 1), version, &mut work);
    }
    for number in COUNT..2 * COUNT {
        let version = Version(number.into());
        window.put(&key(number % 7 * 1000), Some(b""), version);
        clear(&mut window, b"a"..b"b", version, &mut work);
        assert_eq!(window.get(&key(number % 7 * 1000), version), Some(None));
    }
    assert!(work.spent() < 20 * COUNT as usize, "{}", work.spent());
}
