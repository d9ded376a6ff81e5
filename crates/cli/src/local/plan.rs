use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use ledgerline_protocol::{Address, Machine, Trust, limits::COPIES};
use serde::{Deserialize, Serialize};

use crate::{authority, files, heap, resources};

const PLAN_FILE: &str = "plan.json";
/// More than there are coordinators, so that the cluster file outlives several lost machines.
const SEEDS_MAX: usize = 9;
const NODE_MEMORY_BYTES_MAX: u64 = 2 << 30;

/// What a local cluster looks like.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The `ledgerline` binary.
    pub program: PathBuf,
    pub dir: PathBuf,
    pub nodes: usize,
    /// How many nodes in a row count as one machine, if more than one.
    pub nodes_per_machine: Option<usize>,
    pub host: Ipv4Addr,
    /// For each machine, a network to use instead of `host`.
    #[serde(default)]
    pub namespaces: Vec<Namespace>,
    pub base_port: u16,
    /// The first port for the nodes' metrics, if they are to serve them.
    pub metrics_base_port: Option<u16>,
    /// How many of the first nodes hold no shards, and are kept for the commit pipeline.
    pub pipeline_nodes: usize,
    /// For each node. By default, they share half of the machine's.
    pub memory_bytes: Option<u64>,
    pub tls: bool,
    /// More arguments for every `ledgerline node`.
    pub node_arguments: Vec<String>,
}

/// A network namespace that somebody else has made, so that a machine can be cut off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namespace {
    pub path: PathBuf,
    pub host: Ipv4Addr,
}

impl Plan {
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            dir: dir.into(),
            nodes: 5,
            nodes_per_machine: None,
            host: Ipv4Addr::LOCALHOST,
            namespaces: Vec::new(),
            base_port: 4500,
            metrics_base_port: None,
            pipeline_nodes: 0,
            memory_bytes: None,
            tls: false,
            node_arguments: Vec::new(),
        }
    }

    /// Small nodes on a loopback address of their own, so that many clusters can run at once.
    pub fn for_test(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let host = Ipv4Addr::new(127, a, b, c);
        Self { host, base_port: 24500, memory_bytes: Some(256 << 20), ..Self::new(program, dir) }
    }

    /// The plan with which a cluster last started in `dir`.
    pub fn recall(dir: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(dir.join(PLAN_FILE)).ok()?).ok()
    }

    pub(super) fn remember(&self) -> Result<()> {
        files::write(&self.dir.join(PLAN_FILE), serde_json::to_string_pretty(self)? + "\n")
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(
            self.nodes.saturating_sub(self.pipeline_nodes) >= COPIES,
            "a cluster needs {COPIES} nodes that hold data, one for each copy: raise --nodes"
        );
        for base in [self.base_port].into_iter().chain(self.metrics_base_port) {
            let fits = base > 0 && usize::from(base) + self.nodes <= 1 << 16;
            ensure!(fits, "{} ports do not fit from {base} upward", self.nodes);
        }
        // A start that failed, say on a taken port, does not bind the next one.
        let founded = self.dir.join(super::FOUNDED_FILE).exists();
        let Some(old) = Self::recall(&self.dir).filter(|_| founded) else { return Ok(()) };
        ensure!(
            (old.host, old.base_port) == (self.host, self.base_port) && old.nodes <= self.nodes,
            "{} holds a cluster of {} nodes from port {}: keep to those, or choose another --dir",
            self.dir.display(),
            old.nodes,
            old.base_port,
        );
        Ok(())
    }

    pub fn address(&self, index: usize) -> Address {
        let host = self.namespace(index).map_or(self.host, |namespace| namespace.host);
        Address::new(format!("{host}:{}", usize::from(self.base_port) + index))
    }

    pub(super) fn namespace(&self, index: usize) -> Option<&Namespace> {
        self.namespaces.get(self.machine_number(index))
    }

    pub fn machine_number(&self, index: usize) -> usize {
        index / self.nodes_per_machine.unwrap_or(1)
    }

    pub fn metrics_address(&self, index: usize) -> Option<String> {
        Some(format!("{}:{}", self.host, usize::from(self.metrics_base_port?) + index))
    }

    pub fn machine(&self, index: usize) -> Machine {
        Machine::new(format!("node-{}", self.machine_number(index)))
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.dir.join(format!("node-{index}"))
    }

    pub fn log_file(&self, index: usize) -> PathBuf {
        self.dir.join(format!("node-{index}.log"))
    }

    pub fn certificates(&self) -> PathBuf {
        self.dir.join("certificates")
    }

    pub fn certificate(&self, kind: Trust) -> PathBuf {
        self.certificates().join(authority::file_name(kind))
    }

    /// The nodes' own copy, which unlike the one for clients is there before the cluster is ready.
    pub fn nodes_cluster_file(&self) -> PathBuf {
        self.dir.join("nodes.cluster")
    }

    pub(super) fn seeds(&self) -> Vec<Address> {
        let firsts = (0..self.nodes).step_by(self.nodes_per_machine.unwrap_or(1));
        firsts.take(SEEDS_MAX).map(|index| self.address(index)).collect()
    }

    /// The command that starts a node, program first.
    pub fn argv(&self, index: usize) -> Vec<String> {
        let text = |path: PathBuf| path.to_string_lossy().into_owned();
        let flags = [
            ("--cluster", Some(text(self.nodes_cluster_file()))),
            ("--data-dir", Some(text(self.data_dir(index)))),
            ("--address", Some(self.address(index).to_string())),
            ("--machine", Some(self.machine(index).to_string())),
            ("--memory", Some(self.node_memory_bytes().to_string())),
            ("--class", (index < self.pipeline_nodes).then(|| "pipeline".into())),
            ("--metrics", self.metrics_address(index)),
            ("--certificate", self.tls.then(|| text(self.certificate(Trust::Node)))),
        ];
        let flags = flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?]));
        let enter = self.namespace(index).into_iter().flat_map(|namespace| {
            ["nsenter".into(), format!("--net={}", namespace.path.display())]
        });
        let command = enter.chain([text(self.program.clone()), "node".into()]);
        command.chain(flags.flatten()).chain(self.node_arguments.clone()).collect()
    }

    fn node_memory_bytes(&self) -> u64 {
        self.memory_bytes.unwrap_or_else(|| {
            let share = resources::machine_memory_bytes() / 2 / self.nodes as u64;
            share.clamp(heap::BUDGET_BYTES_MIN, NODE_MEMORY_BYTES_MAX)
        })
    }
}
