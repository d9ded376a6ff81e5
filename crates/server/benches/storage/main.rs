//! The processor time that one storage server spends on a save, without the network.
//!
//!     cargo bench -p ledgerline-server --features rocksdb --bench storage -- [DATA_MB [MEMORY_MB [SECONDS]]]
//!
//! Versions advance as if 6,000 saves arrived each second, however fast they are in fact applied.
//! That is one of ten servers' share of 20,000. Linux only: it asks /proc about its threads.

mod job;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use job::{Job, Read};
use ledgerline_engine::{Cached, Engine, Limit, Pending, RocksEngine, Rows};
use ledgerline_protocol::limits::{VERSIONS_PER_SECOND, WINDOW_VERSIONS};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{KeyRange, Mark, MutationsBuilder, Version};
use ledgerline_server::storage::parts::{
    Bases, Cache, Manifest, Progress, Scan, SizeSample, Store, Unwritten,
};

use rustix::time::{ClockId, clock_gettime};

/// As in the `ledgerline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES_PER_SECOND: u64 = 1_000;
const SAVES_PER_BATCH: u64 = 6;
/// How many steps of a write a real event loop would find time for between two batches.
const STEPS_IN_A_TURN: usize = 4;
const WARM_UP_SECONDS: u64 = 20;

struct Server {
    store: Store,
    engine: Cache,
    filling: LocalBoxFuture<'static, ()>,
    writing: Option<(Unwritten, Pending<()>)>,
    freeing: Option<Box<dyn Iterator<Item = ()>>>,
    cold_reads: u64,
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let [data_mb, memory_mb, seconds] =
        [100, 2048, 100].map(|default| numbers.next().unwrap_or(default));
    let folder = tempfile::tempdir().expect("a temporary folder");
    let engine = RocksEngine::new(folder.path(), (memory_mb << 20) / 4);
    let engine = Cache::new(std::rc::Rc::new(engine), (memory_mb << 20) / 8 * 3);
    let filling = engine.clone().keep_filling().boxed_local();
    block_on(engine.open()).expect("the engine opens");
    let manifest = Manifest { position: Mark::ORIGIN, held: [KeyRange::ALL].into_iter().collect() };
    let store = Store::new(manifest, SizeSample::new(), WINDOW_VERSIONS, (memory_mb << 20) / 4);
    let mut server = Server { store, engine, filling, writing: None, freeing: None, cold_reads: 0 };

    let folders = (data_mb << 20) / job::FOLDER_BYTES;
    let mut job = Job::new(folders);
    (0..folders).for_each(|folder| server.commit(|version, out| job.fill(folder, version, out)));
    server.run(&mut job, WARM_UP_SECONDS);
    server.cold_reads = 0;
    let before = thread_times();
    let turns = server.run(&mut job, seconds as u64);

    let saves = (seconds as u64 * BATCHES_PER_SECOND * SAVES_PER_BATCH) as f64;
    let mut total = 0.0;
    print!("µs a save:");
    for (name, time) in thread_times() {
        let micros =
            (time - before.get(&name).copied().unwrap_or_default()).as_secs_f64() * 1e6 / saves;
        total += micros;
        print!(" {name} {micros:.1},");
    }
    println!(" total {total:.1}; cold reads a save: {:.3}", server.cold_reads as f64 / saves);
    let [median, rare, longest] =
        [0.5, 0.999, 1.0].map(|rank| turns[((turns.len() - 1) as f64 * rank) as usize]);
    println!("a turn of the event loop: p50 {median:.1?}, p99.9 {rare:.1?}, longest {longest:.1?}");
}

/// The processor time of each kind of thread. The main one's includes making up the job.
fn thread_times() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task").expect("Linux").flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let stat = read("stat");
        let ticks: u64 =
            stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<u64>().ok()).sum();
        *times.entry(read("comm").trim().to_string()).or_default() +=
            Duration::from_millis(10 * ticks);
    }
    times
}

fn own_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is positive")
}

fn wait<T>(pending: Pending<T>) -> T {
    block_on(pending).expect("the engine works")
}

impl Server {
    /// Returns the processor time of each batch with its reads, shortest first.
    fn run(&mut self, job: &mut Job, seconds: u64) -> Vec<Duration> {
        let mut turns = Vec::new();
        for _ in 0..seconds * BATCHES_PER_SECOND {
            let began = own_time();
            self.commit(|version, out| (0..SAVES_PER_BATCH).for_each(|_| job.save(version, out)));
            for read in (0..SAVES_PER_BATCH).flat_map(|_| job.reads()) {
                self.read(read);
            }
            turns.push(own_time() - began);
        }
        turns.sort();
        turns
    }

    fn commit(&mut self, build: impl FnOnce(Version, &mut MutationsBuilder)) {
        let Mark { number, version } = self.store.applied();
        let mark = Mark {
            number: number.next(),
            version: version.plus(VERSIONS_PER_SECOND / BATCHES_PER_SECOND),
        };
        let mut mutations = MutationsBuilder::default();
        build(mark.version, &mut mutations);
        let entries = [Entry { freight: None, mark, mutations: mutations.finish() }];
        let mut bases = Bases::default();
        loop {
            let cold =
                self.store.gather(&entries, &self.engine, &mut bases).expect("the engine works");
            if cold.is_empty() {
                break;
            }
            self.cold_reads += cold.len() as u64;
            let values = wait(self.engine.get(cold.iter().map(|key| key.to_vec()).collect()));
            cold.into_iter().zip(values).for_each(|(key, value)| bases.insert(key, value));
        }
        self.store.apply(&entries, &bases);
        self.persist();
    }

    /// A real server would have seconds for each write, so this one waits after one of its own.
    fn persist(&mut self) {
        (&mut self.filling).now_or_never();
        self.freeing.take_if(|steps| steps.next().is_none());
        let is_late = self.store.is_full()
            || self.store.applied().number.0.is_multiple_of(BATCHES_PER_SECOND);
        if let Some((unwritten, mut write)) = self.writing.take() {
            match (0..STEPS_IN_A_TURN).find_map(|_| (&mut write).now_or_never()) {
                Some(result) => result.expect("the engine works"),
                None if is_late => wait(write),
                None => return self.writing = Some((unwritten, write)),
            }
            self.store.finish_write(&unwritten);
            self.freeing = Arc::into_inner(unwritten.segment)
                .map(|segment| Box::new(segment.dismantle()) as _);
        }
        if let Some(unwritten) = self.store.begin_write() {
            let (engine, write) =
                (self.engine.clone(), self.engine.write(unwritten.segment.clone(), Vec::new()));
            self.writing = Some((
                unwritten,
                Box::pin(async move { write.await.and(engine.make_durable().await) }),
            ));
        }
    }

    fn read(&mut self, read: Read) {
        let version = self.store.applied().version;
        match read {
            Read::Get(key) => {
                if self.store.window.get(&key, version).is_none()
                    && self.engine.get_cached(&key, &mut Vec::new()) == Ok(Cached::Cold)
                {
                    self.cold_reads += 1;
                    wait(self.engine.get(vec![key]));
                }
            }
            Read::Scan(range, direction, rows) => {
                let (limit, mut rows) = (Limit { rows, bytes: 1 << 20 }, Rows::default());
                let mut scan = Scan::new(&range.start..&range.end, direction, version, limit);
                let mut progress = scan.run(&mut self.store.window, &self.engine, &mut rows);
                while progress == Ok(Progress::Cold) {
                    self.cold_reads += 1;
                    let found = wait(self.engine.scan(scan.rest(), direction, limit));
                    progress = scan.resume(&mut self.store.window, &self.engine, &found, &mut rows);
                }
            }
        }
    }
}
