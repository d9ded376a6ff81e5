//! Benchmarks that start a cluster of real processes, load it, put it through trouble, and measure
//! what clients feel.
//!
//!     cargo build --release && target/release/ledgerline-bench --help
//!
//! A wrong answer, or replicas that differ, end one with an error. Data goes in a temporary folder,
//! which `TMPDIR` chooses. Those that take a [`testbed::Testbed`] have a real network's round trip,
//! run their [`clients`] through the C API, and can measure any build. The others use the Rust
//! client on loopback (see [`job`]), with the nodes of `LEDGERLINE_PROGRAM` if that is set.
#![allow(clippy::disallowed_methods, reason = "this runs on the real clock")]

mod bounded;
mod clients;
mod crowd;
mod failover;
mod growth;
mod hot;
mod job;
mod lag;
mod large_map;
mod latencies;
mod layers;
mod load;
mod memory;
mod moves;
mod overload;
mod quillbox;
mod real_conditions;
mod repair;
mod rig;
mod rolling;
mod sampler;
mod sink;
mod starvation;
mod testbed;
mod uploads;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use clap::{Args, Parser};
use ledgerline_runtime::{race, real::BlockCache};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: BlockCache<mimalloc::MiMalloc> = BlockCache(mimalloc::MiMalloc);

/// Starts a cluster on this machine, loads it, and measures what clients feel.
#[derive(Parser)]
enum Scenario {
    /// The main job at a list of rates: latency, where it goes, and CPU
    Quillbox(quillbox::Arguments),
    /// The main job with several times more data than memory, under a limit that counts the kernel's cache
    RealConditions(real_conditions::Arguments),
    /// The pause when each role, and each two machines, are killed, frozen, stalled or cut off
    Failover(failover::Arguments),
    /// A hot counter or index page, in closed and open loop
    Hot(hot::Arguments),
    /// Bounded adds to one key: with plenty left, selling out, and at the bound
    Bounded(bounded::Arguments),
    /// What a hot counter costs with atomic add [5 nodes, 10s]
    Add(Scale),
    /// Nodes that get little of a processor: one or all, steadily or in spells [5 nodes, 20s]
    Starvation(Scale),
    /// The pause when each node in turn is stopped cleanly and started again, with TLS [16 nodes]
    Rolling(Scale),
    /// A bulk load into an empty cluster: its speed, how evenly it lands, and what is written for it
    Load(load::Arguments),
    /// How fast a lost storage machine's data gets three copies again, and what clients feel of it
    Repair(repair::Arguments),
    /// Grow from 5 to 16 nodes under load, wipe two, and then wipe two others
    Growth(Scale),
    /// How fast a new node is filled, and what clients feel of it
    Moves(Scale),
    /// Resident memory with five times as much on disk, while a server is down and after [for 5min]
    Memory(Scale),
    /// With 160,000 shards: the pause of a recovery against that with two, and the memory of nodes and of a client
    LargeMap,
    /// Replicas that freeze or fall behind, and a log on a slow disk [5 nodes, 1min]
    Lag(Scale),
    /// Three times the top rate. --rate is the usual one [5 nodes, 5min, half of what 600 clients get]
    Overload {
        #[command(flatten)]
        scale: Scale,
        /// How much work applications keep waiting before they shed the rest
        #[arg(long, default_value = "1s", value_parser = crate::duration)]
        backlog: humantime::Duration,
        /// Run the 90/10 mix in place of Quillbox
        #[arg(long)]
        mix: bool,
    },
    /// What normal work feels of batch work, 10 MB transactions, and a client that stops reading [5 nodes]
    Neighbours(Scale),
    /// Commits of 5 MB: their rate alone and beside small transactions, and what those feel
    Uploads(uploads::Arguments),
    /// Each part of the layers, on small and large inputs
    Layers(layers::Arguments),
    /// Many nodes (try --nodes 1000) and 2,000 clients: forming, idling, working and recovering [16 nodes]
    Crowd(Scale),
    /// An S3 server that checks a backup's files and discards them. It starts no cluster
    Sink(sink::Arguments),
    /// One process of the crowd
    #[command(hide = true)]
    Visit { cluster_file: PathBuf },
    /// The client of a large map
    #[command(hide = true)]
    ReadEverywhere { cluster_file: PathBuf },
    /// One process of a test bed's clients
    #[command(hide = true)]
    Client,
}

/// Each scenario has its own defaults, and ignores what does not apply to it.
#[derive(Args)]
struct Scale {
    /// How much data to load, before copies
    #[arg(long, value_parser = ledgerline_cli::units::size)]
    data: Option<ByteSize>,
    /// Saves a second [default: 1500]
    #[arg(long)]
    rate: Option<f64>,
    /// The size of the cluster
    #[arg(long)]
    nodes: Option<usize>,
    /// How long the trouble lasts
    #[arg(long, value_parser = crate::duration)]
    length: Option<humantime::Duration>,
    #[command(flatten)]
    cases: Cases,
}

#[derive(Args)]
struct Cases {
    /// Only the cases whose names hold one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
}

impl Cases {
    fn filter(&self) -> impl Fn(&str) -> bool {
        |name| self.cases.is_empty() || self.cases.iter().any(|part| name.contains(part))
    }
}

impl Scale {
    fn bytes(&self, default_megabytes: u64) -> u64 {
        self.data.unwrap_or(ByteSize::mb(default_megabytes)).as_u64()
    }

    fn rate(&self) -> f64 {
        self.rate.unwrap_or(1500.0)
    }

    fn nodes(&self, default: usize) -> usize {
        self.nodes.unwrap_or(default)
    }

    fn length(&self, default_seconds: u64) -> Duration {
        self.length.map_or(Duration::from_secs(default_seconds), Into::into)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    ledgerline_cli::resources::raise_open_files_limit();
    let scenario = Scenario::parse();
    // Ending in this way stops the nodes, and removes their data.
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let stopped = async {
        race(interrupt.recv(), terminate.recv()).await;
        bail!("interrupted")
    };
    race(stopped, run(scenario)).await
}

async fn run(scenario: Scenario) -> Result<()> {
    use Scenario::*;
    match scenario {
        Quillbox(arguments) => quillbox::run(arguments).await,
        RealConditions(arguments) => real_conditions::run(arguments).await,
        Failover(arguments) => failover::run(arguments).await,
        Hot(arguments) => hot::run(arguments).await,
        Bounded(arguments) => bounded::run(arguments).await,
        Add(it) => hot::atomic_add(it.nodes(5), it.length(10)).await,
        Starvation(it) => {
            let cases = it.cases.filter();
            starvation::run(it.nodes(5), it.bytes(100), it.rate(), it.length(20), cases).await
        }
        Rolling(it) => rolling::run(it.nodes(16), it.bytes(325), it.rate()).await,
        Load(arguments) => load::run(arguments).await,
        Repair(arguments) => repair::run(arguments).await,
        Growth(it) => growth::run(it.bytes(325), it.rate()).await,
        Moves(it) => moves::run(it.bytes(1500), it.rate()).await,
        Memory(it) => memory::run(it.bytes(6800), it.rate(), it.length(300)).await,
        LargeMap => large_map::run().await,
        Lag(it) => {
            lag::run(it.nodes(5), it.bytes(325), it.rate(), it.length(60), it.cases.filter()).await
        }
        Overload { scale: it, backlog, mix } => {
            overload::run(it.nodes(5), it.bytes(325), it.length(300), *backlog, it.rate, mix).await
        }
        Neighbours(it) => overload::neighbours(it.nodes(5), it.bytes(325), it.cases.filter()).await,
        Uploads(arguments) => uploads::run(arguments).await,
        Layers(arguments) => layers::run(arguments).await,
        Crowd(it) => crowd::run(it.nodes(16), it.bytes(100), it.rate()).await,
        Sink(arguments) => sink::run(arguments).await,
        Visit { cluster_file } => crowd::visit(&cluster_file).await,
        ReadEverywhere { cluster_file } => large_map::read_everywhere(&cluster_file).await,
        Client => clients::serve().await,
    }
}

/// A duration that prints as it is typed.
fn duration(text: &str) -> Result<humantime::Duration> {
    ledgerline_cli::units::duration(text).map(Into::into)
}
