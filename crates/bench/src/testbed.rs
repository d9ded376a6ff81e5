//! The conditions under which the main figures are taken: which build, which cores, what round trip.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_cli::local::{Cores, Delay, Plan, parse_round_trip};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::{
    clients::Layout,
    rig::{Rig, own_build},
};

#[derive(Args)]
#[command(next_help_heading = "The test bed")]
pub struct Testbed {
    /// The folder with the `ledgerline` and `libfdb_c.so` to measure [default: this program's]
    #[arg(long, value_name = "DIR")]
    build: Option<PathBuf>,
    #[arg(long, default_value = "16")]
    pub nodes: usize,
    /// How many of them hold no shards [default: as many as this build's roles need]
    #[arg(long, value_name = "COUNT")]
    pub pipeline_nodes: Option<usize>,
    /// Each node's memory budget [default: 2GiB, or its share of a limit]
    #[arg(long, value_name = "SIZE", value_parser = ledgerline_cli::units::size)]
    pub memory: Option<ByteSize>,
    /// Between any two processes. With 0, there are no forwarders
    #[arg(long, default_value = "1", value_name = "MS", value_parser = parse_round_trip)]
    round_trip: Duration,
    /// [default: the first half of the cores that this process may use]
    #[arg(long, value_name = "CORES")]
    node_cores: Option<Cores>,
    /// [default: a quarter of the rest]
    #[arg(long, value_name = "CORES")]
    forwarder_cores: Option<Cores>,
    /// [default: the rest]
    #[arg(long, value_name = "CORES")]
    client_cores: Option<Cores>,
    /// Let every process run on any core, which is better on a machine that has other work
    #[arg(long, conflicts_with_all = ["node_cores", "forwarder_cores", "client_cores"])]
    unpinned: bool,
    /// Client processes, each with data of its own
    #[arg(long, default_value = "3", value_parser = clap::value_parser!(u16).range(1..))]
    processes: u16,
    /// Threads in each, each beside a network thread [default: enough for the clients' cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Open databases in all, each with its own connections to the nodes [default: one a thread]
    #[arg(long)]
    connections: Option<usize>,
    /// Encrypt every connection. The clients get a client's certificate
    #[arg(long)]
    tls: bool,
    /// Serve each node's metrics over HTTP, from this port upward
    #[arg(long, value_name = "PORT")]
    metrics_base_port: Option<u16>,
    /// More arguments for every `ledgerline node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
}

struct CoreShares {
    nodes: Vec<usize>,
    forwarders: Vec<usize>,
    clients: Vec<usize>,
}

impl Testbed {
    /// Starts the cluster, once `adjust` has had the last word on its plan.
    pub async fn start(&self, adjust: impl FnOnce(Plan) -> Plan) -> Result<Rig> {
        let (program, cores) = (self.file("ledgerline")?, self.cores()?);
        let delay = Delay {
            round_trip: self.round_trip,
            program: own_build("ledgerline")?,
            cores: self.pin(cores.forwarders),
        };
        let wanted = ledgerline_server::pipeline_nodes_wanted(self.nodes);
        let rig = Rig::start(|plan| {
            adjust(Plan {
                program,
                nodes: self.nodes,
                pipeline_nodes: self.pipeline_nodes.unwrap_or(wanted),
                memory_bytes: Some(self.memory.unwrap_or(ByteSize::gib(2)).as_u64()),
                tls: self.tls,
                metrics_base_port: self.metrics_base_port,
                node_arguments: self.node_arguments.clone(),
                node_cores: self.pin(cores.nodes),
                delay: (!self.round_trip.is_zero()).then_some(delay),
                ..plan
            })
        });
        let rig = rig.await?;
        let plan = rig.plan();
        eprintln!(
            "{} nodes of {}, {:?} apart, from {} upward, in {}",
            plan.nodes,
            plan.program.display(),
            self.round_trip,
            plan.address(0),
            plan.dir.display(),
        );
        Ok(rig)
    }

    pub fn clients(&self) -> Result<Layout> {
        let (cores, processes) = (self.cores()?.clients, usize::from(self.processes));
        let threads = self.threads.map_or((cores.len() / 2 / processes).max(1), usize::from);
        Ok(Layout {
            library: self.file("libfdb_c.so")?,
            processes,
            threads,
            connections: self.connections.unwrap_or(0).max(processes * threads),
            cores: self.pin(cores),
        })
    }

    fn file(&self, name: &str) -> Result<PathBuf> {
        let Some(dir) = &self.build else { return own_build(name) };
        ensure!(dir.join(name).exists(), "{} has no {name}", dir.display());
        Ok(std::path::absolute(dir.join(name))?)
    }

    fn pin(&self, cores: Vec<usize>) -> Vec<usize> {
        if self.unpinned { Vec::new() } else { cores }
    }

    fn cores(&self) -> Result<CoreShares> {
        let allowed = sched_getaffinity(None)?;
        let mut left: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let mut take = |named: &Option<Cores>, share: usize| {
            let first = left[..left.len() / share].to_vec();
            let taken = named.clone().map_or(first, |cores| cores.0);
            left.retain(|core| !taken.contains(core));
            taken
        };
        let nodes = take(&self.node_cores, 2);
        let forwarders =
            if self.round_trip.is_zero() { Vec::new() } else { take(&self.forwarder_cores, 4) };
        Ok(CoreShares { nodes, forwarders, clients: take(&self.client_cores, 1) })
    }
}
