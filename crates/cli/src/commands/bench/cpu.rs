//! Processor time, kernel included, of this process and of the servers.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use ledgerline_loadgen::{
    process_cpu,
    report::{Cpu, ServerCpu},
};
use ledgerline_protocol::status::NodeStatus;
use ledgerline_runtime::real;

use super::Options;
use crate::commands::{Cluster, status::role_names};

pub enum Meter {
    Status(Cluster),
    Processes(Vec<u32>),
}

pub struct Reading {
    at: Instant,
    client: Duration,
    servers: Vec<Server>,
}

struct Server {
    name: String,
    /// The process's boot, which differs after a restart, when its processor time starts again from
    /// zero.
    boot: String,
    roles: String,
    cpu: Duration,
}

impl Meter {
    pub fn new(options: &Options) -> Result<Self> {
        for &pid in &options.server_pids {
            process(pid).with_context(|| format!("cannot read the CPU time of process {pid}"))?;
        }
        // Another store's cluster file does not parse, and then only --server-pids can tell.
        let cluster = options.server_pids.is_empty().then(|| options.cluster.connect().ok());
        Ok(cluster.flatten().map_or(Self::Processes(options.server_pids.clone()), Self::Status))
    }

    /// Reads every server's processor time, leaving out those that cannot be reached.
    pub async fn read(&self) -> Reading {
        let (at, client) = (Instant::now(), real::runtime(None).usage().cpu);
        let servers = match self {
            Self::Processes(pids) => pids.iter().filter_map(|&pid| process(pid)).collect(),
            Self::Status(cluster) => {
                let nodes = cluster.status().await.map(|status| status.nodes).unwrap_or_default();
                nodes.iter().map(node).collect()
            }
        };
        Reading { at, client, servers }
    }
}

impl Reading {
    pub fn since(&self, before: &Self) -> Cpu {
        let cores = |cpu: Duration| cpu.div_duration_f64(self.at - before.at);
        let server = |now: &Server| {
            let then = before.servers.iter().find(|then| then.name == now.name)?;
            let used =
                if then.boot == now.boot { now.cpu.saturating_sub(then.cpu) } else { now.cpu };
            Some(ServerCpu { name: now.name.clone(), roles: now.roles.clone(), cores: cores(used) })
        };
        Cpu::new(
            cores(self.client - before.client),
            self.servers.iter().filter_map(server).collect(),
        )
    }
}

fn node(node: &NodeStatus) -> Server {
    let roles = role_names(node);
    Server {
        name: node.info.process.address.to_string(),
        boot: format!("{:?}", node.info.process.boot),
        roles: match node.down_for {
            Some(_) => "down".into(),
            None if roles.is_empty() => "spare".into(),
            None => roles.join("+"),
        },
        cpu: node.report.cpu,
    }
}

/// A local server process. Its role is whatever follows `--class` in its command line.
fn process(pid: u32) -> Option<Server> {
    let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let class = command.split('\0').skip_while(|word| *word != "--class").nth(1);
    Some(Server {
        name: format!("pid {pid}"),
        boot: String::new(),
        roles: class.unwrap_or("any").into(),
        cpu: process_cpu(pid)?,
    })
}
