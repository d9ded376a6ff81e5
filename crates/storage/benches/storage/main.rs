//! What one storage server spends on a save: processor time, disk writes, disk reads and space.
//!
//!     cargo bench -p ledgerline-storage --bench storage -- --help
//!
//! Versions advance as if saves arrived at `--rate`, however fast they are in fact applied. Files go
//! where `TMPDIR` says. Linux only: it asks /proc about its threads and its I/O.
#![allow(clippy::disallowed_methods, reason = "it runs on the real clock")]

mod job;
mod meter;
mod server;

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use job::{Job, Note, Out};
use ledgerline_engine::{Direction, NativeEngine};
use ledgerline_host::memory::{Share, roles_bytes};
use meter::Reading;
use server::{BATCHES_PER_SECOND, Server, version_after};

/// As in the `ledgerline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node's default. It bounds the size of value files.
const RESERVE_BYTES: u64 = 512 << 20;
const FOLDERS_CHECKED: usize = 5000;
/// A window of this size is written in segments of five seconds at the default rate, as any larger one is.
const BUSY_WINDOW_BYTES: usize = 400 << 20;

#[derive(Parser)]
struct Options {
    /// How much to load
    #[arg(long, default_value = "100MB")]
    data: ByteSize,
    /// The size of the median note. With 70, the index has over two fifths of all bytes
    #[arg(long, default_value_t = 700)]
    note_bytes: usize,
    /// The node's memory budget
    #[arg(long, default_value = "2GiB")]
    memory: ByteSize,
    /// Measure a scale model of a store of this size, such as 1TB. Its memory, its journal and its
    /// window are cut down as its data is, so its index is flushed and paged out as the large one's
    #[arg(long)]
    stands_for: Option<ByteSize>,
    /// Keep the store here, and go on from what an earlier run with the same data and rate has left, however it ended
    #[arg(long)]
    folder: Option<PathBuf>,
    /// How much garbage the engine tolerates for each live byte
    #[arg(long, default_value_t = NativeEngine::GARBAGE_SHARE)]
    garbage: f64,
    /// Saves a second. The default is one of ten servers' share of 20,000
    #[arg(long, default_value_t = 6000)]
    rate: u64,
    /// How long to run, in the job's time
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Print a line for every so many of those seconds
    #[arg(long, default_value_t = 40)]
    interval: u64,
    /// Run at most this many times as fast as the job's time, so that background work keeps up
    #[arg(long, default_value_t = 20)]
    speed: u32,
    /// Leave out the job's reads
    #[arg(long)]
    writes_only: bool,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let options = Options::parse();
    let temporary = tempfile::tempdir().expect("a temporary folder");
    let folder = options.folder.as_deref().unwrap_or(temporary.path());
    let mut server = open(&options, folder);
    let folders = options.data.as_u64() as usize / job::folder_bytes(options.note_bytes);
    let mut job = Job::new(folders, options.note_bytes);
    catch_up(&options, &mut server, &mut job);

    let (before, began) = (Reading::take(&server), Instant::now());
    if let left @ 1.. = job.folders().saturating_sub(server.batches()) {
        (0..left).for_each(|_| _ = commit(&options, &mut server, &mut job));
        let costs = before.until_now(&server, left);
        println!("load in {:.0?}, for each folder: {costs}", began.elapsed());
    }
    for second in (0..options.seconds).step_by(options.interval as usize) {
        let before = Reading::take(&server);
        let course = run(&options, &mut server, &mut job, folder);
        let costs = before.until_now(&server, options.interval * options.rate);
        let peak = meter::peak_memory_bytes() - (folders * size_of::<[Note; job::NOTES]>()) as u64;
        let [data, index, peak] =
            [server.data_bytes(), server.index_bytes(), peak].map(|it| ByteSize(it).display().si());
        println!(
            "from {second:4} s: {course}\n  {costs}\n  data {data}, index {index}, peak memory without the job's {peak}"
        );
    }
    check(&mut server, &mut job);
    drop(server);
    open(&options, folder);
}

/// With nothing cached.
fn open(options: &Options, folder: &Path) -> Server {
    meter::drop_from_page_cache(folder);
    let (memory, began) = (roles_bytes(options.memory.as_u64()), Instant::now());
    let scale =
        options.stands_for.map_or(1, |it| (it.as_u64() / options.data.as_u64()).max(1) as usize);
    let engine = NativeEngine::scale_model(folder, Share::Engine.of(memory), RESERVE_BYTES, scale);
    let engine = engine.tolerating_garbage(options.garbage);
    let window_bytes = match scale {
        1 => Share::Window.of(memory),
        _ => Share::Window.of(memory).min(BUSY_WINDOW_BYTES) / scale,
    };
    let mut server = Server::open(Rc::new(engine), Share::Cache.of(memory), window_bytes);
    if !server.scan(Vec::new()..vec![0xff], Direction::Forward, 100).is_empty() {
        println!("opened from the disk, and answered a scan, in {:.1?}", began.elapsed());
    }
    server
}

/// Makes up the batch that follows so many, and says how many saves it has.
fn make_batch(options: &Options, job: &mut Job, batches: u64, out: Out) -> usize {
    let Some(batch) = batches.checked_sub(job.folders()) else {
        job.fill(batches, version_after(batches), out);
        return 0;
    };
    let saves_until = |batch| batch * options.rate / BATCHES_PER_SECOND;
    let saves = saves_until(batch + 1) - saves_until(batch);
    (0..saves).for_each(|_| job.save(version_after(batches), out));
    saves as usize
}

fn commit(options: &Options, server: &mut Server, job: &mut Job) -> usize {
    let (batches, mut saves) = (server.batches(), 0);
    server.commit(|out| saves = make_batch(options, job, batches, &mut Some(out)));
    saves
}

/// Brings the job to where an earlier run has left the store.
fn catch_up(options: &Options, server: &mut Server, job: &mut Job) {
    (0..server.batches()).for_each(|batches| _ = make_batch(options, job, batches, &mut None));
    if server.batches() >= job.folders() {
        check(server, job);
    }
}

/// Reading a value checks its checksum, which covers its key.
fn check(server: &mut Server, job: &mut Job) {
    for _ in 0..FOLDERS_CHECKED {
        let (range, keys) = job.draw_folder();
        let rows = server.scan(range, Direction::Forward, usize::MAX);
        assert!(
            rows.iter().map(|row| row.0).eq(keys.iter().map(|it| &it[..])),
            "a folder has wrong keys"
        );
    }
    println!("{FOLDERS_CHECKED} folders have the right keys");
}

/// Runs one interval, and says how it went.
fn run(options: &Options, server: &mut Server, job: &mut Job, folder: &Path) -> String {
    let (start, mut space, mut late, mut turns) = (Instant::now(), 0.0, Duration::ZERO, Vec::new());
    for batch in 1..=options.interval * BATCHES_PER_SECOND {
        let began = meter::own_time();
        let saves = commit(options, server, job);
        for read in (0..saves).filter(|_| !options.writes_only).flat_map(|_| job.reads()) {
            server.read(read);
        }
        turns.push(meter::own_time() - began);
        if batch.is_multiple_of(BATCHES_PER_SECOND) {
            space = f64::max(space, meter::file_bytes(folder) as f64 / server.data_bytes() as f64);
            let due = Duration::from_secs(batch / BATCHES_PER_SECOND) / options.speed;
            late = late.max(start.elapsed().saturating_sub(due));
            std::thread::sleep(due.saturating_sub(start.elapsed()));
        }
    }
    let rate = (options.interval * options.rate) as f64 / start.elapsed().as_secs_f64();
    turns.sort();
    let [median, rare, longest] =
        [0.5, 0.999, 1.0].map(|rank| turns[((turns.len() - 1) as f64 * rank) as usize]);
    format!(
        "{rate:.0} saves a second, at most {late:.1?} late; files at most {space:.2} times the data; \
         a turn's p50 {median:.1?}, p99.9 {rare:.1?}, longest {longest:.1?}"
    )
}
