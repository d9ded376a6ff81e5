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

use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Parser;
use job::Job;
use ledgerline_engine::{Engine, NativeEngine};
use ledgerline_host::memory::{Share, roles_bytes};
use meter::Reading;
use server::{BATCHES_PER_SECOND, Server, wait};

/// As in the `ledgerline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// It bounds the size of value files.
const RESERVE_BYTES: u64 = 1 << 30;
/// A window of this size is written in segments of five seconds at the default rate, as any larger one is.
const BUSY_WINDOW_BYTES: usize = 400 << 20;

#[derive(Parser)]
struct Options {
    /// How much to load
    #[arg(long, default_value = "100MB")]
    data: ByteSize,
    /// The size of the median note. With 200, the index has about two fifths of all bytes
    #[arg(long, default_value_t = 700)]
    note_bytes: usize,
    /// The node's memory budget
    #[arg(long, default_value = "2GiB")]
    memory: ByteSize,
    /// Measure a scale model of a store of this size, such as 1TB. Its memory, its journal and its
    /// window are cut down as its data is, so its index is flushed and paged out as the large one's
    #[arg(long)]
    stands_for: Option<ByteSize>,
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
    let folder = tempfile::tempdir().expect("a temporary folder");
    let memory = roles_bytes(options.memory.as_u64());
    let scale =
        options.stands_for.map_or(1, |it| (it.as_u64() / options.data.as_u64()).max(1) as usize);
    let engine = Rc::new(NativeEngine::scale_model(
        folder.path(),
        Share::Engine.of(memory),
        RESERVE_BYTES,
        scale,
    ));
    let window_bytes = match scale {
        1 => Share::Window.of(memory),
        _ => Share::Window.of(memory).min(BUSY_WINDOW_BYTES) / scale,
    };
    let mut server = Server::new(engine.clone(), Share::Cache.of(memory), window_bytes);

    let folders = options.data.as_u64() as usize / job::folder_bytes(options.note_bytes);
    let mut job = Job::new(folders, options.note_bytes);
    let before = Reading::take(&server);
    (0..folders).for_each(|turn| server.commit(|version, out| job.fill(turn, version, out)));
    println!("load, for each folder: {}", before.until_now(&server, folders as u64));

    let mut turns = Vec::new();
    for second in (0..options.seconds).step_by(options.interval as usize) {
        let before = Reading::take(&server);
        let space = run(&options, &mut server, &mut job, folder.path(), &mut turns);
        let costs = before.until_now(&server, options.interval * options.rate);
        println!("from {second:4} s: files at most {space:.2} times the data; {costs}");
    }
    turns.sort();
    if let Some(longest) = turns.last() {
        let [median, rare] = [0.5, 0.999].map(|rank| turns[(turns.len() as f64 * rank) as usize]);
        println!("an event loop's turn: p50 {median:.1?}, p99.9 {rare:.1?}, longest {longest:.1?}");
    }

    let own_bytes = folders * job::NOTES * size_of::<job::Note>();
    let [peak, own] = [meter::peak_memory_bytes(), own_bytes as u64].map(ByteSize);
    println!("peak memory: {peak}, of which the job's own is {own}");

    drop(server);
    // The first time, it also has to end its background work.
    wait(engine.open());
    meter::drop_from_page_cache(folder.path());
    let began = Instant::now();
    wait(engine.open());
    let took = began.elapsed();
    println!("opening again from the disk: {took:.1?}");
}

/// Runs one interval. Adds each batch's processor time to `turns`, and returns the highest ratio of
/// files to data.
fn run(
    options: &Options,
    server: &mut Server,
    job: &mut Job,
    folder: &Path,
    turns: &mut Vec<Duration>,
) -> f64 {
    let (start, mut space) = (Instant::now(), 0.0);
    for batch in 0..options.interval * BATCHES_PER_SECOND {
        let saves_until = |batch| batch * options.rate / BATCHES_PER_SECOND;
        let saves = saves_until(batch)..saves_until(batch + 1);
        let began = meter::own_time();
        server.commit(|version, out| saves.clone().for_each(|_| job.save(version, out)));
        for read in saves.filter(|_| !options.writes_only).flat_map(|_| job.reads()) {
            server.read(read);
        }
        turns.push(meter::own_time() - began);
        if batch.is_multiple_of(BATCHES_PER_SECOND) {
            space = f64::max(space, meter::file_bytes(folder) as f64 / server.data_bytes() as f64);
            let due = Duration::from_secs(batch / BATCHES_PER_SECOND) / options.speed;
            std::thread::sleep(due.saturating_sub(start.elapsed()));
        }
    }
    space
}
