//! Scenarios that put a cluster of real processes through trouble, and measure what clients feel.
//!
//!     cargo build --release && target/release/ledgerline-bench --help
//!
//! Each prints its figures beside their targets. A wrong answer, or replicas that differ, end it
//! with an error. Data goes in a temporary folder, which `TMPDIR` chooses. To compare with another
//! build, name its `ledgerline` in `LEDGERLINE_PROGRAM`.
#![allow(clippy::disallowed_methods, reason = "this runs on the real clock")]

mod crowd;
mod effort;
mod failover;
mod growth;
mod hot;
mod job;
mod lag;
mod large_map;
mod memory;
mod moves;
mod network;
mod overload;
mod rig;
mod rolling;
mod spread;
mod starvation;

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// The pause when each role, and each two nodes, are killed, frozen or cut off under load
    Failover,
    /// Nodes that get little of a processor: one or all, steadily or in spells
    Starvation,
    /// The pause when each node in turn is stopped cleanly and started again, with TLS
    Rolling,
    /// How soon a new cluster spreads a bulk load, and whether it then leaves the data alone
    Spread,
    /// Grow from 5 to 16 nodes under load, wipe two, and then wipe two others
    Growth,
    /// How fast a new node is filled, and what clients feel of it
    Moves,
    /// Resident memory with five times as much on disk, while a server is down and after
    Memory,
    /// The pause of a recovery with 160,000 shards, against that with two
    LargeMap,
    /// A hot counter and a hot index page, in closed and open loop
    Hot,
    /// What the same counter costs with atomic add
    Add,
    /// Replicas that freeze or fall behind, and a log on a slow disk
    Lag,
    /// Three times the top rate
    Overload,
    /// What normal work feels of batch work, 10 MB transactions, and a client that stops reading
    Neighbours,
    /// Many nodes (try --nodes 1000) and 2,000 clients: forming, idling, working and recovering
    Crowd,
}

#[derive(Parser)]
struct Arguments {
    #[arg(default_value = "growth")]
    scenario: Scenario,
    /// How much data to load, before copies
    #[arg(long)]
    data: Option<ByteSize>,
    /// Saves a second [default: 1500; for failover, 70% of saturation; for hot, 50000 bystanders; for overload, half of what 600 clients get]
    #[arg(long)]
    rate: Option<f64>,
    /// The size of the cluster, where the scenario leaves it open [default: 16 for failover, rolling, spread and crowd, else 5]
    #[arg(long)]
    nodes: Option<usize>,
    /// In failover, starvation, lag and neighbours, only the cases whose names hold one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// In failover, how many nodes hold no shards [default: as many as the roles need]
    #[arg(long)]
    pipeline_nodes: Option<usize>,
    /// In failover, how many nodes fail together
    #[arg(long, default_value = "1")]
    nodes_per_machine: usize,
    /// In failover, what each machine can send in a second [default: no limit]
    #[arg(long)]
    link: Option<ByteSize>,
    /// How long the memory scenario keeps its server down
    #[arg(long, default_value = "5min")]
    outage: humantime::Duration,
    /// How long the trouble lasts [default: 3s for failover, 10s for hot and add, 20s for starvation, 1min for lag, 5min for overload]
    #[arg(long)]
    length: Option<humantime::Duration>,
    /// In overload, how much work applications keep waiting before they shed the rest
    #[arg(long, default_value = "1s")]
    backlog: humantime::Duration,
    /// In overload, run the 90/10 mix in place of Quillbox
    #[arg(long)]
    mix: bool,
    /// The crowd scenario passes this to the processes that hold its clients
    #[arg(long, hide = true)]
    visit: Option<std::path::PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Arguments { scenario, data, rate, nodes, outage, length, backlog, .. } = arguments;
    let Arguments { cases, pipeline_nodes, nodes_per_machine, link, visit, .. } = arguments;
    let is_wanted = |name: &str| cases.is_empty() || cases.iter().any(|part| name.contains(part));
    if let Some(cluster_file) = visit {
        return crowd::visit(&cluster_file).await;
    }
    let (bystanders, rate) = (rate.unwrap_or(50_000.0), rate.unwrap_or(1500.0));
    let (few_nodes, nodes) = (nodes.unwrap_or(5), nodes.unwrap_or(16));
    let length = |seconds| length.map_or(Duration::from_secs(seconds), Into::into);
    let bytes = |megabytes| data.unwrap_or(ByteSize::mb(megabytes)).as_u64();
    match scenario {
        Scenario::Failover => {
            let link_bytes = link.map(|link| link.as_u64());
            let layout = failover::Layout { nodes, pipeline_nodes, nodes_per_machine, link_bytes };
            failover::run(layout, bytes(325), arguments.rate, length(3), is_wanted).await
        }
        Scenario::Starvation => {
            starvation::run(few_nodes, bytes(100), rate, length(20), is_wanted).await
        }
        Scenario::Rolling => rolling::run(nodes, bytes(325), rate).await,
        Scenario::Spread => spread::run(nodes, bytes(325), rate).await,
        Scenario::Growth => growth::run(bytes(325), rate).await,
        Scenario::Moves => moves::run(bytes(1500), rate).await,
        Scenario::Memory => memory::run(bytes(6800), rate, outage.into()).await,
        Scenario::LargeMap => large_map::run().await,
        Scenario::Hot => hot::run(few_nodes, bystanders, length(10)).await,
        Scenario::Add => hot::atomic_add(few_nodes, length(10)).await,
        Scenario::Lag => lag::run(few_nodes, bytes(325), rate, length(60), is_wanted).await,
        Scenario::Overload => {
            let Arguments { rate: usual, mix, .. } = arguments;
            overload::run(few_nodes, bytes(325), length(300), backlog.into(), usual, mix).await
        }
        Scenario::Neighbours => overload::neighbours(few_nodes, bytes(325), is_wanted).await,
        Scenario::Crowd => crowd::run(nodes, bytes(100), rate).await,
    }
}
