use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::{
        LazyLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use ledgerline_protocol::{Address, Machine, Trust, Zone, limits::COPIES};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::{authority, files, heap, resources};

const PLAN_FILE: &str = "plan.json";
/// The most nodes in the cluster file: more than there are coordinators, so that the file outlives
/// several lost machines.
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
    /// Machines are dealt out to this many zones in turn.
    pub zones: Option<usize>,
    pub host: Ipv4Addr,
    /// For each machine, a network to use instead of `host`.
    #[serde(default)]
    pub namespaces: Vec<Namespace>,
    pub base_port: u16,
    /// The first port for the nodes' metrics, if they are to serve them.
    pub metrics_base_port: Option<u16>,
    /// How many of the first nodes hold no shards, and are kept for the commit pipeline.
    pub pipeline_nodes: usize,
    /// Each node's memory budget. By default, they share half of the machine's memory.
    pub memory_bytes: Option<u64>,
    pub tls: bool,
    /// More arguments for every `ledgerline node`.
    pub node_arguments: Vec<String>,
    /// The cores that the nodes share. If none are named, they share all.
    #[serde(default)]
    pub node_cores: Vec<usize>,
    pub delay: Option<Delay>,
    /// The cluster file of a primary, and how far away that is to be.
    pub standby_of: Option<PathBuf>,
    pub site_round_trip: Option<Duration>,
    /// The `cgroup.procs` of a control group for the nodes to run in.
    pub cgroup: Option<PathBuf>,
}

/// A round trip between any two processes, made by a forwarder in front of each node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delay {
    pub round_trip: Duration,
    /// The `ledgerline` binary that forwards, which need not be the nodes'.
    pub program: PathBuf,
    /// Each forwarder is kept to one of these, if any are named.
    pub cores: Vec<usize>,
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
            zones: None,
            host: Ipv4Addr::LOCALHOST,
            namespaces: Vec::new(),
            base_port: 4500,
            metrics_base_port: None,
            pipeline_nodes: 0,
            memory_bytes: None,
            tls: false,
            node_arguments: Vec::new(),
            node_cores: Vec::new(),
            delay: None,
            standby_of: None,
            site_round_trip: None,
            cgroup: None,
        }
    }

    /// Small nodes on a loopback address of their own, so that many clusters can run at once.
    pub fn for_test(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        // Forwarders listen under 127.254 and 127.255, with the same last two bytes, until this process ends.
        // So those bytes do not repeat within it.
        static NEXT: LazyLock<AtomicU32> =
            LazyLock::new(|| rand::random_range(0..254 * 254).into());
        let index = NEXT.fetch_add(1, Relaxed);
        let [b, c] = [index / 254, index].map(|it| (it % 254) as u8 + 1);
        let host = Ipv4Addr::new(127, rand::random_range(1..254), b, c);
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
        Address::new(self.public_address(index).to_string())
    }

    pub fn public_address(&self, index: usize) -> SocketAddr {
        (self.host_of(index), self.base_port + index as u16).into()
    }

    /// Behind a forwarder, a node listens on the same port of another loopback address.
    pub fn listen_address(&self, index: usize) -> SocketAddr {
        let (mut address, [_, _, c, d]) =
            (self.public_address(index), self.host_of(index).octets());
        if self.delay.is_some() {
            address.set_ip(Ipv4Addr::new(127, 255, c, d).into());
        }
        address
    }

    fn host_of(&self, index: usize) -> Ipv4Addr {
        self.namespace(index).map_or(self.host, |namespace| namespace.host)
    }

    /// A node's process, whoever started it.
    pub fn find_process(&self, index: usize) -> Option<Process> {
        let flag = ["--data-dir".to_string(), self.data_dir(index).to_string_lossy().into_owned()];
        let is_it = |argv: Vec<String>| argv.windows(2).any(|pair| pair == flag);
        procfs::process::all_processes().ok()?.flatten().find(|it| it.cmdline().is_ok_and(is_it))
    }

    /// What to put before a command, so that it runs in a node's network.
    pub(super) fn enter_namespace(&self, index: usize) -> Vec<String> {
        let enter = |it: &Namespace| vec!["nsenter".into(), format!("--net={}", it.path.display())];
        self.namespace(index).map(enter).unwrap_or_default()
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

    pub fn zone(&self, index: usize) -> Option<Zone> {
        Some(Zone::new(format!("zone-{}", self.machine_number(index) % self.zones?)))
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

    /// The nodes' own copy of the cluster file, which unlike the one for clients is there before
    /// the cluster is ready.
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
            ("--listen", self.delay.as_ref().map(|_| self.listen_address(index).to_string())),
            ("--machine", Some(self.machine(index).to_string())),
            ("--zone", self.zone(index).map(|zone| zone.to_string())),
            ("--memory", Some(self.node_memory_bytes().to_string())),
            ("--class", (index < self.pipeline_nodes).then(|| "pipeline".into())),
            ("--metrics", self.metrics_address(index)),
            ("--certificate", self.tls.then(|| text(self.certificate(Trust::Node)))),
        ];
        let flags = flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?]));
        let join = self.cgroup.iter().flat_map(|members| {
            [
                "sh".into(),
                "-c".into(),
                r#"echo $$ > "$0" && exec "$@""#.into(),
                text(members.clone()),
            ]
        });
        let enter = join.chain(self.enter_namespace(index)).chain(pinned(&self.node_cores));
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

/// What to put before a command, so that it runs on these cores alone, if any are named.
pub fn pinned(cores: &[usize]) -> Vec<String> {
    let list: Vec<_> = cores.iter().map(usize::to_string).collect();
    if list.is_empty() { Vec::new() } else { vec!["taskset".into(), "-c".into(), list.join(",")] }
}

/// A list of cores, as `taskset` writes them: `0-3,8`.
#[derive(Clone, Debug, Default)]
pub struct Cores(pub Vec<usize>);

impl std::str::FromStr for Cores {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (first.parse::<u16>().ok()?, last.parse::<u16>().ok()?);
            (first <= last).then_some(usize::from(first)..=usize::from(last))
        };
        let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
        Ok(Self(ranges.ok_or("expected cores, such as 0-3,8")?.into_iter().flatten().collect()))
    }
}

/// Reads a round trip in milliseconds.
pub fn parse_round_trip(text: &str) -> Result<Duration, &'static str> {
    let round_trip = crate::units::duration_in("ms", text).ok();
    let round_trip = round_trip.filter(|it| *it <= Duration::from_secs(10));
    round_trip.ok_or("expected from 0 to 10000 milliseconds, such as 0.5")
}
