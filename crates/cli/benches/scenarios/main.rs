//! Scenarios that put a cluster of real processes through trouble, and measure what clients feel.
//!
//!     cargo bench -p ledgerline-cli --bench scenarios -- --help
//!
//! Each prints its figures beside their targets. A wrong answer, or replicas that differ, end it
//! with an error. Data goes in a temporary folder, which `TMPDIR` chooses.
#![allow(clippy::disallowed_methods, reason = "this runs on the real clock")]

mod failover;
mod growth;
mod job;
mod lag;
mod large_map;
mod memory;
mod moves;
mod rig;
mod rolling;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    /// The pause when each role, and each two nodes, are killed or frozen under load
    Failover,
    /// The pause when each node in turn is stopped cleanly and started again, with TLS
    Rolling,
    /// What clients feel of storage servers that freeze and fall behind
    Lag,
    /// Grow from 5 to 16 nodes under load, wipe two, and then wipe two others
    Growth,
    /// How fast a new node is filled, and what clients feel of it
    Moves,
    /// Resident memory with five times as much on disk, while a server is down and after
    Memory,
    /// The pause of a recovery with 160,000 shards, against that with two
    LargeMap,
}

#[derive(Parser)]
struct Arguments {
    #[arg(default_value = "growth")]
    scenario: Scenario,
    /// How much data to load, before copies
    #[arg(long)]
    data: Option<ByteSize>,
    /// Saves a second
    #[arg(long, default_value_t = 1500.0)]
    rate: f64,
    /// The size of the cluster, for failover and rolling
    #[arg(long, default_value_t = 16)]
    nodes: usize,
    /// How long the memory scenario keeps its server down
    #[arg(long, default_value = "5min")]
    outage: humantime::Duration,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { scenario, data, rate, nodes, outage, .. } = Arguments::parse();
    let bytes = |megabytes| data.unwrap_or(ByteSize::mb(megabytes)).as_u64();
    match scenario {
        Scenario::Failover => failover::run(nodes, bytes(325), rate).await,
        Scenario::Rolling => rolling::run(nodes, bytes(325), rate).await,
        Scenario::Lag => lag::run(bytes(325), rate).await,
        Scenario::Growth => growth::run(bytes(325), rate).await,
        Scenario::Moves => moves::run(bytes(1500), rate).await,
        Scenario::Memory => memory::run(bytes(6800), rate, outage.into()).await,
        Scenario::LargeMap => large_map::run().await,
    }
}
