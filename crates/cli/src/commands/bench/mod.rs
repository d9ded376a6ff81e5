//! `ledgerline bench`: runs a workload that checks its answers, and reports how fast it went.
//!
//! The load generator's threads do the work. This one takes them through the `session`'s phases,
//! and meters `cpu`.

mod cpu;
mod session;
mod step_lines;

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand, ValueEnum};
use ledgerline_client::{Database, Priority};
use ledgerline_loadgen::{Library, Workers};
use ledgerline_protocol::limits::{TRANSACTION_BYTES_MAX, VALUE_BYTES_MAX};
use ledgerline_runtime::real;
use ledgerline_workloads::{
    Workload,
    bulk::{Bulk, Order},
    churn::Churn,
    hot::{self, Hot},
    large::Large,
    mix::{self, Mix},
    quillbox::{self, Quillbox},
};
use session::Session;

use super::ClusterArgs;
use crate::{
    resources,
    terminal::{print, say},
    units,
};

/// The highest rate accepted: far more than one process can offer. With yet more, it could not even
/// count the arrivals.
const RATE_MAX: f64 = 1e7;
/// The largest share of hot transactions. Rates count the other transactions, so there must be
/// some.
const HOT_SHARE_MAX: f64 = 0.99;
/// The most clients, queues or transactions in flight, each of which takes memory.
const COUNT_MAX: usize = 1_000_000;
const THREADS_MAX: usize = 1024;
/// About what it takes to remember the right answers: for a key of the mix, and as a share of
/// Quillbox's data.
const MODEL_BYTES_FOR_A_KEY: u64 = 32;
const MODEL_DIVISOR: u64 = 40;

#[derive(Args)]
pub struct Bench {
    #[command(subcommand)]
    job: Job,
}

#[derive(Subcommand)]
enum Job {
    /// The main job: saving, syncing and listing notes. Rates count saves
    Quillbox {
        /// How much data to load, before copies
        #[arg(long, default_value = "325MB", value_parser = units::size)]
        size: ByteSize,
        /// Load nothing, but go on with what a run with this seed, --keep and the same --size left
        #[arg(long, value_name = "SEED", value_parser = hexadecimal)]
        resume: Option<u64>,
        #[command(flatten)]
        options: Options,
    },
    /// Increments of scattered counters, a few of which all want the same range. Rates count the others
    Hot {
        /// What the hot transactions do
        #[arg(long, value_enum, default_value = "counter")]
        style: HotStyle,
        /// The hot transactions' share of all; 0 for a run without the trouble
        #[arg(long, default_value_t = 0.03, value_parser = share)]
        share: f64,
        #[command(flatten)]
        options: Options,
    },
    /// Queues under churn, half with a backlog and half nearly empty
    Queue {
        #[arg(long, default_value = "16", value_parser = count_up_to::<COUNT_MAX>)]
        queues: NonZeroUsize,
        #[command(flatten)]
        options: Options,
    },
    /// Very large transactions, to run beside another workload [default: one client]
    Large {
        /// The size of each transaction
        #[arg(long, default_value = "10MB", value_parser = size_up_to::<TRANSACTION_BYTES_MAX>)]
        size: usize,
        /// The size of each value in it
        #[arg(long, default_value = "100KB", value_parser = size_up_to::<VALUE_BYTES_MAX>)]
        value: usize,
        #[command(flatten)]
        options: Options,
    },
    /// A bulk load by ordinary transactions, and then gets of what it wrote
    Bulk {
        /// How much data to load, before copies
        #[arg(long, default_value = "1GB", value_parser = units::size)]
        size: ByteSize,
        /// The size of each value
        #[arg(long, default_value = "1KB", value_parser = size_up_to::<VALUE_BYTES_MAX>)]
        value: usize,
        /// Write in key order, at so many places at once [default: write at random]
        #[arg(long, value_name = "RUNS", value_parser = count_up_to::<COUNT_MAX>)]
        ascending: Option<NonZeroUsize>,
        #[command(flatten)]
        options: Options,
    },
    /// Plain reads and writes of small values
    Mix {
        #[arg(long, value_enum, default_value = "90-10")]
        style: MixStyle,
        #[arg(long, default_value = "1000000")]
        keys: NonZeroUsize,
        #[command(flatten)]
        options: Options,
    },
    /// A read version, a get and a commit, each timed alone [default rate: 500]
    Latency {
        #[command(flatten)]
        options: Options,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum HotStyle {
    /// Read one counter, and write it back
    Counter,
    /// Scan one index page, and insert into it
    Page,
    /// Add to one counter atomically
    Add,
}

#[derive(Clone, Copy, ValueEnum)]
enum MixStyle {
    /// 80% read 10 keys, and 20% read 5 and write 5
    #[value(name = "90-10")]
    NinetyTen,
    /// Read 10 keys
    Reads,
    /// Scan 100 rows
    Scans,
    /// Write 45 keys, 7 KB in all
    Saves,
}

#[derive(Args)]
struct Options {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Open loop: offer so many a second. Several rates run in turn on the same data
    #[arg(long, value_delimiter = ',', value_parser = rate)]
    rate: Vec<f64>,
    /// Closed loop. Several counts run in turn, after any rates [default without a rate: 200]
    #[arg(long, value_delimiter = ',', value_parser = count_up_to::<COUNT_MAX>)]
    clients: Vec<NonZeroUsize>,
    /// Step up from --rate [default: 1000] to find the top rate within --p99-ms
    #[arg(long, conflicts_with_all = ["clients", "burst_rate"])]
    find_top: bool,
    /// After loading, run a step for each line RATE SECONDS of standard input, until it ends or says `end`.
    /// The load and each step are reported as they end
    #[arg(long, requires = "json", conflicts_with_all = ["rate", "clients", "find_top", "seconds"])]
    steps_from_input: bool,
    /// The latency within which a rate counts as sustained
    #[arg(long, default_value_t = 25.0, value_parser = positive)]
    p99_ms: f64,
    /// How long to measure each step
    #[arg(long, default_value = "20", value_parser = positive_seconds)]
    seconds: Duration,
    /// Seconds to run each step before measuring
    #[arg(long, default_value = "2", value_parser = seconds)]
    warm_up: Duration,
    /// Offer this rate instead during the middle half of the measured time
    #[arg(long, requires = "rate", value_parser = rate)]
    burst_rate: Option<f64>,
    /// Open loop: further arrivals wait, while their latency runs
    #[arg(long, default_value = "10000", value_parser = count_up_to::<COUNT_MAX>)]
    in_flight_max: NonZeroUsize,
    /// Threads, each with its own event loop and client [default: a quarter of the cores, at most 8]
    #[arg(long, value_parser = count_up_to::<THREADS_MAX>)]
    threads: Option<NonZeroUsize>,
    /// Run at batch priority, which yields to other work
    #[arg(long, conflicts_with = "client_lib")]
    batch: bool,
    /// Run through this implementation of FoundationDB's C API, in place of the Rust client
    #[arg(long, value_name = "PATH")]
    client_lib: Option<PathBuf>,
    /// Copies of that library to load, each with its own network thread [default: one a thread]
    #[arg(long, requires = "client_lib")]
    network_threads: Option<NonZeroUsize>,
    /// Meter these local processes as the servers [default: ask the cluster]
    #[arg(long, value_delimiter = ',', value_name = "PIDS")]
    server_pids: Vec<u32>,
    /// Seconds in each entry of the timeline
    #[arg(long, default_value = "1", value_parser = positive_seconds)]
    interval: Duration,
    /// After loading, wait until this Unix time, so that several processes measure together
    #[arg(long, value_parser = seconds, value_name = "TIME")]
    start_at: Option<Duration>,
    /// Leave the data in the cluster. It is always left after a wrong answer
    #[arg(long)]
    keep: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

impl Bench {
    pub async fn run(self) -> Result<()> {
        // The load generator's own stalls would count against the store.
        crate::heap::keep_freed_memory();
        let seed = rand::random();
        match self.job {
            Job::Quillbox { size, resume, options } => {
                check_model_fits("--size", size.as_u64() / MODEL_DIVISOR)?;
                let shape = quillbox::Shape::with_bytes(size.as_u64());
                let (seed, job) = match resume {
                    Some(seed) => (seed, Quillbox::resume(seed, shape)),
                    None => (seed, Quillbox::new(seed, shape)),
                };
                options.run("quillbox", seed, job).await
            }
            Job::Hot { style, share, options } => {
                let mut rates = options.rate.iter().chain(&options.burst_rate);
                ensure!(
                    rates.all(|rate| rate / (1.0 - share) <= RATE_MAX),
                    "with the hot ones, that is over {RATE_MAX} a second: lower --rate or --share"
                );
                let style = match style {
                    HotStyle::Counter => hot::Style::Counter,
                    HotStyle::Page => hot::Style::Page,
                    HotStyle::Add => hot::Style::Add,
                };
                options.run("hot", seed, Hot::new(seed, style, share, 100_000)).await
            }
            Job::Queue { queues, options } => {
                options.run("queue", seed, Churn::new(seed, queues.get(), 1000)).await
            }
            Job::Large { size, value, mut options } => {
                if options.rate.is_empty() && options.clients.is_empty() {
                    options.clients.push(NonZeroUsize::MIN);
                }
                options.run("large", seed, Large::new(seed, size, value)).await
            }
            Job::Bulk { size, value, ascending, options } => {
                let order = ascending.map_or(Order::Random, |runs| Order::Ascending { runs });
                options.run("bulk", seed, Bulk::new(seed, size.as_u64(), value, order)).await
            }
            Job::Mix { style, keys, options } => {
                check_model_fits(
                    "--keys",
                    MODEL_BYTES_FOR_A_KEY.saturating_mul(keys.get() as u64),
                )?;
                let style = match style {
                    MixStyle::NinetyTen => mix::Style::NinetyTen,
                    MixStyle::Reads => mix::Style::Reads,
                    MixStyle::Scans => mix::Style::Scans,
                    MixStyle::Saves => mix::Style::Saves,
                };
                options.run("mix", seed, Mix::new(seed, style, keys.get())).await
            }
            Job::Latency { mut options } => {
                options.threads.get_or_insert(NonZeroUsize::MIN);
                if options.rate.is_empty() {
                    options.rate.push(500.0);
                }
                options.run("latency", seed, Mix::new(seed, mix::Style::Steps, 10_000)).await
            }
        }
    }
}

impl Options {
    async fn run(&self, name: &str, seed: u64, workload: impl Workload + 'static) -> Result<()> {
        let workload = Arc::new(workload);
        let workers = self.start_workers(&workload).await?;
        let mut report = Session::new(self, &*workload, &workers)?.run(name, seed).await;
        report.facts = workload.facts().into_iter().collect();
        match self.json {
            true => say!("{}", serde_json::to_string(&report)?)?,
            false => print(&report)?,
        }
        match report.failure {
            Some(failure) => bail!(failure),
            None => Ok(()),
        }
    }

    async fn start_workers(&self, workload: &Arc<impl Workload + 'static>) -> Result<Workers> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or((cores / 4).clamp(1, 8), usize::from);
        let Some(path) = &self.client_lib else {
            let (file, tls) = self.cluster.load()?;
            let priority = if self.batch { Priority::Batch } else { Priority::Normal };
            let options = ledgerline_client::Options { priority, ..Default::default() };
            let connect = move |_| {
                Ok(Database::connect(real::runtime(tls.clone()), &file).with_options(options))
            };
            return Workers::start(workload, threads, connect).await;
        };
        let copies = self.network_threads.map_or(threads, usize::from).min(threads);
        let libraries = Library::load_copies(path, copies)?;
        let cluster = self.cluster.cluster.clone();
        Workers::start(workload, threads, move |thread| libraries[thread % copies].open(&cluster))
            .await
    }
}

fn check_model_fits(flag: &str, bytes: u64) -> Result<()> {
    let (needed, present) = (ByteSize(bytes), ByteSize(resources::machine_memory_bytes()));
    ensure!(
        needed <= present,
        "checking the answers would take {needed} of memory, and this machine has {present}: \
         lower {flag}"
    );
    Ok(())
}

fn count_up_to<const MAX: usize>(text: &str) -> Result<NonZeroUsize, String> {
    let count = text.parse().ok().filter(|count: &NonZeroUsize| count.get() <= MAX);
    count.ok_or_else(|| format!("expected a whole number from 1 to {MAX}"))
}

fn hexadecimal(text: &str) -> Result<u64, &'static str> {
    u64::from_str_radix(text, 16).map_err(|_| "expected the seed as a report prints it")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("expected a number above zero")
}

fn rate(text: &str) -> Result<f64, String> {
    let rate = positive(text).ok().filter(|rate| *rate <= RATE_MAX);
    rate.ok_or_else(|| format!("expected a number above zero, and up to {RATE_MAX}"))
}

fn size_up_to<const BYTES_MAX: usize>(text: &str) -> Result<usize> {
    let bytes = units::size(text)?.as_u64() as usize;
    ensure!(bytes <= BYTES_MAX, "the limit is {BYTES_MAX} bytes");
    Ok(bytes)
}

fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=HOT_SHARE_MAX).contains(share));
    share.ok_or_else(|| format!("expected a number from 0 to {HOT_SHARE_MAX}"))
}

fn seconds(text: &str) -> Result<Duration> {
    units::duration_in("s", text).context("expected a number of seconds")
}

fn positive_seconds(text: &str) -> Result<Duration> {
    let is_long_enough = |duration: &Duration| *duration >= Duration::from_millis(10);
    seconds(text).ok().filter(is_long_enough).context("expected 0.01 seconds or more")
}
