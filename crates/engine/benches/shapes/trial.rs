//! One engine on one shape. It is driven as a storage server drives it: inline first, and then by the disk.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use futures::{StreamExt, stream};
use ledgerline_engine::{Cached, Direction, Engine, Limit, Rows, SimpleBatch};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const READS_IN_FLIGHT: usize = 16;
const PAGE: Limit = Limit { rows: 10_000, bytes: 1 << 20 };
const WRITES_FOR_EACH_SYNC: u64 = 8;

/// How rows are made from their numbers. Keys are in the order of the numbers.
#[derive(Clone, Copy, Default)]
pub struct Layout {
    /// The bytes of a key before its number, which all keys share, and after it, which are random.
    pub prefix_bytes: usize,
    pub suffix_bytes: usize,
    pub value_bytes: usize,
    /// So many rows whose values have eight bytes follow each other row.
    pub small_rows_between: u64,
}

impl Layout {
    fn key(self, row: u64) -> Vec<u8> {
        let mut key = vec![b'k'; self.prefix_bytes + 8 + self.suffix_bytes];
        let (number, suffix) = key[self.prefix_bytes..].split_at_mut(8);
        number.copy_from_slice(&row.to_be_bytes());
        SmallRng::seed_from_u64(row).fill_bytes(suffix);
        key
    }

    fn value_bytes(self, row: u64) -> usize {
        if self.small_rows_between == 0 || row.is_multiple_of(self.small_rows_between + 1) {
            self.value_bytes
        } else {
            8
        }
    }

    fn value(self, row: u64, random: &mut SmallRng) -> Vec<u8> {
        let mut value = vec![0; self.value_bytes(row)];
        random.fill_bytes(&mut value);
        value[..8].copy_from_slice(&row.to_be_bytes());
        value
    }

    fn check(self, row: u64, value: &[u8]) {
        assert_eq!((value.len(), &value[..8]), (self.value_bytes(row), &row.to_be_bytes()[..]));
    }
}

/// What a phase cost for each row.
struct Phase {
    name: &'static str,
    wall_micros: f64,
    cpu_micros: f64,
}

pub struct Trial {
    engine: Box<dyn Engine>,
    event_loop: tokio::runtime::Runtime,
    writes: u64,
    pub layout: Layout,
    pub random: SmallRng,
    phases: Vec<Phase>,
}

impl Trial {
    pub fn new(engine: Box<dyn Engine>, seed: u64) -> Self {
        block_on(engine.open()).unwrap();
        let event_loop =
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let random = SmallRng::seed_from_u64(seed);
        Self { engine, event_loop, writes: 0, layout: Layout::default(), random, phases: vec![] }
    }

    pub fn phase(&mut self, name: &'static str, rows: u64, work: impl FnOnce(&mut Self)) {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let micros = |time: Duration| time.as_secs_f64() * 1e6 / rows as f64;
        let (began, cpu_before) = (Instant::now(), cpu());
        work(self);
        let wall_micros = micros(began.elapsed());
        // Compactions that the phase has set off are part of its CPU time.
        let mut cpu_after = Duration::ZERO;
        while cpu() - std::mem::replace(&mut cpu_after, cpu()) > Duration::from_millis(2) {
            std::thread::sleep(Duration::from_millis(50));
        }
        self.phases.push(Phase { name, wall_micros, cpu_micros: micros(cpu_after - cpu_before) });
    }

    pub fn draw(&mut self, count: u64, rows: u64) -> Vec<u64> {
        (0..count).map(|_| self.random.random_range(0..rows)).collect()
    }

    pub fn print_phases(&mut self, shape: &str) {
        for Phase { name, wall_micros, cpu_micros } in self.phases.drain(..) {
            println!("{shape:<14}{name:<30}{wall_micros:>13.3}{cpu_micros:>13.3}");
        }
    }

    pub fn restart(&mut self) {
        self.crash();
        self.open();
    }

    pub fn crash(&mut self) {
        block_on(self.engine.make_durable()).unwrap();
        block_on(self.engine.close()).unwrap();
    }

    pub fn open(&mut self) {
        block_on(self.engine.open()).unwrap();
    }

    pub fn write(&mut self, clears: &[Range<u64>], deletes: Range<u64>, sets: &[u64]) {
        let layout = self.layout;
        let clears = clears.iter().map(|it| layout.key(it.start)..layout.key(it.end)).collect();
        let sets =
            sets.iter().map(|&row| (layout.key(row), Some(layout.value(row, &mut self.random))));
        let rows = deletes.map(|row| (layout.key(row), None)).chain(sets).collect();
        block_on(self.engine.write(Arc::new(SimpleBatch { clears, rows }), Vec::new())).unwrap();
        self.writes += 1;
        if self.writes.is_multiple_of(WRITES_FOR_EACH_SYNC) {
            block_on(self.engine.make_durable()).unwrap();
        }
    }

    pub fn get(&self, rows: &[u64]) {
        self.in_parallel(rows, async |&row| {
            let (key, mut value) = (self.layout.key(row), Vec::new());
            if self.engine.get_cached(&key, &mut value).unwrap() == Cached::Cold {
                value = self.engine.get(vec![key]).await.unwrap().remove(0).unwrap();
            }
            self.layout.check(row, &value);
        });
    }

    /// Each scan is of a range of rows, and takes as many as it expects, which are another range.
    pub fn scan(&self, scans: &[[Range<u64>; 2]], direction: Direction) {
        self.in_parallel(scans, async |scan| {
            let [mut range, mut expected] = scan.clone();
            while !expected.is_empty() {
                let rows = PAGE.rows.min((expected.end - expected.start) as usize);
                for page in self.read_page(&range, direction, Limit { rows, ..PAGE }).await {
                    for (_, value) in page.iter() {
                        let row = match direction {
                            Direction::Forward => {
                                expected.next().inspect(|it| range.start = it + 1)
                            }
                            Direction::Reverse => {
                                expected.next_back().inspect(|it| range.end = *it)
                            }
                        };
                        self.layout.check(row.unwrap(), value);
                    }
                }
            }
        });
    }

    /// The rows that were cached, and those after them.
    async fn read_page(&self, rows: &Range<u64>, direction: Direction, limit: Limit) -> [Rows; 2] {
        let (mut begin, mut end) = (self.layout.key(rows.start), self.layout.key(rows.end));
        let (mut cached, mut cold) = (Rows::default(), Rows::default());
        let outcome = match direction {
            Direction::Forward => self.engine.copy_cached(&begin..&end, &mut cached, limit),
            Direction::Reverse => {
                let push = &mut |key: &[u8], value: &[u8]| cached.push(key, value, limit);
                self.engine.scan_cached(&begin..&end, direction, push)
            }
        };
        if outcome.unwrap() == Cached::Cold {
            match (cached.last_key(), direction) {
                (Some(last), Direction::Forward) => begin = [last, &[0]].concat(),
                (Some(last), Direction::Reverse) => end = last.to_vec(),
                (None, _) => {}
            }
            cold = self.engine.scan(&begin..&end, direction, cached.rest_of(limit)).await.unwrap();
        }
        assert!(cached.len() + cold.len() > 0, "rows are missing");
        [cached, cold]
    }

    fn in_parallel<T>(&self, reads: &[T], read: impl AsyncFn(&T)) {
        let all = stream::iter(reads).for_each_concurrent(READS_IN_FLIGHT, |it| read(it));
        self.event_loop.block_on(all);
    }
}
