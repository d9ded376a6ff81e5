//! Real `ledgerline node` processes, run the way that `docs/operations.md` says.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_rig::network::Network;
use ledgerline_rig::sandbox::{self, run};
use serde::Deserialize;

use super::disk::{self, Disk};
use super::machine::{Machine, Node};
use super::s3::{CREDENTIALS, S3Server};
use super::wide;

/// Small shards and quick replacement, so that data is always on the move.
const TUNING: &str = "--shard-size 1MiB --replace-after 4s";
pub const DISK_RESERVE_BYTES: u64 = 64 << 20;

#[derive(Debug, Deserialize)]
pub struct Status {
    pub available: bool,
    pub healthy: bool,
    pub generation: u64,
    failures_survivable: usize,
    failures_survivable_without_snapshots: Option<usize>,
    pub nodes: Vec<NodeStatus>,
    pub upgrading_to: Option<u32>,
    #[serde(default)]
    pub vital_zones: Option<Vec<serde_json::Value>>,
    #[serde(default)]
    pub fallback_servers: Vec<serde_json::Value>,
    #[serde(default)]
    pub waiting_for: serde_json::Value,
    #[serde(default)]
    pub limited_by: serde_json::Value,
}

impl Status {
    /// Leaves out snapshots, whose copies are not made up. Earlier releases never count them.
    pub fn failures_survivable(&self) -> usize {
        self.failures_survivable_without_snapshots.unwrap_or(self.failures_survivable)
    }
}

#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub up: bool,
    pub roles: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub machines: usize,
    pub nodes_per_machine: usize,
    /// So many of the machines, the last ones, are of the `pipeline` class.
    pub pipeline_machines: usize,
    /// Machines take turns at them. With 0, none names a zone.
    pub zones: usize,
    /// How many proxies and resolvers to begin with.
    pub roles: Option<u8>,
    /// And then how many teams of logs.
    pub log_teams: u8,
    pub memory_mib: u32,
    pub tls: bool,
    pub has_backup: bool,
    /// Disks that can hang are slower, so only runs that need them have them.
    pub disks_may_hang: bool,
}

impl Shape {
    pub fn storage_machines(self) -> usize {
        self.machines.saturating_sub(self.pipeline_machines)
    }

    pub fn has_order_team(self) -> bool {
        let nodes_min = wide::NODES_MIN.max(4 * (usize::from(self.log_teams) + 1));
        self.log_teams >= wide::LOG_TEAMS_MIN && self.machines * self.nodes_per_machine >= nodes_min
    }

    /// One more host on the network, which runs no node: for clients that see another part of it than the rest.
    pub fn client_host(self) -> usize {
        self.machines
    }
}

pub struct Cluster {
    pub file: PathBuf,
    pub shape: Shape,
    pub machines: Vec<Machine>,
    pub network: Option<Network>,
    pub next_binary: Option<PathBuf>,
    pub s3: Option<S3Server>,
    binary: PathBuf,
    disks: PathBuf,
}

impl Cluster {
    pub fn found(
        binary: &Path,
        folder: &Path,
        shape: Shape,
        node_arguments: &[String],
    ) -> Result<Cluster> {
        let (file, disks) = (folder.join("ledgerline.cluster"), folder.join("disks"));
        fs::create_dir_all(&disks)?;
        let mut network = None;
        if sandbox::is_entered() {
            network = Network::build(shape.machines + 1, None)
                .inspect_err(|error| println!("No network faults: {error}"))
                .ok();
            sandbox::run_line("ip link set lo up")?;
            // In memory, the images vanish with the sandbox. A power cut is ext4's doing, not the medium's.
            run(Command::new("mount").args(["-t", "tmpfs", "tmpfs"]).arg(&disks))?;
        }
        let mut cluster = Cluster {
            file,
            shape,
            machines: Vec::new(),
            network,
            next_binary: None,
            s3: None,
            binary: binary.into(),
            disks,
        };
        for index in 0..shape.machines {
            let machine = cluster.plan_machine(index, shape, folder, node_arguments)?;
            cluster.machines.push(machine);
        }

        let seeds = cluster.machines.iter().take(5).map(|machine| &machine.nodes[0].address);
        run(Command::new(binary)
            .args(["cluster-file", "--output"])
            .arg(&cluster.file)
            .args(seeds))?;
        if shape.tls {
            cluster.issue_certificates()?;
        }
        cluster.machines.iter_mut().try_for_each(Machine::start)?;
        for _ in 0..100 {
            if cluster.command(&["init"]).is_ok() {
                return Ok(cluster);
            }
            sleep(Duration::from_millis(200));
        }
        cluster.command(&["init"]).map(|_| cluster)
    }

    fn plan_machine(
        &self,
        index: usize,
        shape: Shape,
        folder: &Path,
        node_arguments: &[String],
    ) -> Result<Machine> {
        let name = format!("machine-{index}");
        let root = self.disks.join(&name);
        let disk = sandbox::is_entered()
            .then(|| Disk::ext4(root.clone(), shape.disks_may_hang).ok())
            .flatten();
        let disk = disk.map_or_else(|| Disk::folder(root), Ok)?;
        let text = |path: &Path| path.display().to_string();
        let mut nodes = Vec::new();
        for number in 0..shape.nodes_per_machine {
            let (mut argv, address, metrics) = match self.network {
                Some(_) => (
                    Network::enter(index).to_vec(),
                    format!("{}:{}", Network::ip(index), 4500 + number),
                    format!("{}:{}", Network::ip(index), 9500 + number),
                ),
                None => (
                    Vec::new(),
                    loopback_address(77, index, number)?,
                    loopback_address(78, index, number)?,
                ),
            };
            argv.extend([text(&self.binary), "node".into()]);
            match shape.tls {
                true => argv.extend(["--certificate".into(), text(&self.certificate("node.pem"))]),
                false => argv.push("--insecure".into()),
            }
            argv.extend(["--cluster".into(), text(&self.file), "--machine".into(), name.clone()]);
            argv.extend(["--data-dir".into(), text(&disk.data().join(number.to_string()))]);
            argv.extend(["--address".into(), address.clone()]);
            argv.extend(["--metrics".into(), metrics.clone()]);
            argv.extend(["--disk-reserve".into(), DISK_RESERVE_BYTES.to_string()]);
            argv.extend(["--memory".into(), format!("{}MiB", shape.memory_mib)]);
            argv.push("--overrun-memory".into());
            if let Some(zone) = index.checked_rem(shape.zones) {
                argv.extend(["--zone".into(), format!("zone-{zone}")]);
            }
            if index >= shape.storage_machines() {
                argv.extend(["--class".into(), "pipeline".into()]);
            }
            argv.extend(TUNING.split(' ').map(String::from).chain(node_arguments.iter().cloned()));
            nodes.push(Node::new(
                address,
                metrics,
                folder.join(format!("{name}-{number}.log")),
                argv,
            ));
        }
        Ok(Machine { name, disk, nodes })
    }

    fn certificate(&self, name: &str) -> PathBuf {
        self.file.with_file_name("certificates").join(name)
    }

    /// Makes or renews them all. The recorder gets only a client's.
    pub fn issue_certificates(&self) -> Result<()> {
        run(Command::new(&self.binary).args(["certificates", "--dir"]).arg(self.certificate("")))?;
        let staged = self.certificate("staged");
        fs::copy(self.certificate("client.pem"), &staged)?;
        Ok(fs::rename(staged, self.file.with_file_name("ledgerline.pem"))?)
    }

    /// Gives every node another port, for when it starts again, and puts those in the cluster file.
    pub fn change_addresses(&mut self) -> Result<()> {
        let mut file = fs::read_to_string(&self.file)?;
        for node in self.machines.iter_mut().flat_map(|machine| &mut machine.nodes) {
            let (host, port) = node.address.rsplit_once(':').context("an address has no port")?;
            let new = format!("{host}:{}", port.parse::<u16>()? + 100);
            file = file.replace(&node.address, &new);
            let words = node.argv.iter_mut().filter(|word| **word == node.address);
            words.for_each(|word| *word = new.clone());
            node.address = new;
        }
        Ok(fs::write(&self.file, file)?)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.machines.iter().flat_map(|machine| &machine.nodes)
    }

    pub fn is_upgraded(&self, machine: usize) -> bool {
        !self.machines[machine].nodes[0].argv.iter().any(|word| Path::new(word) == self.binary)
    }

    /// Gives the machine the next release or the first, for when its nodes start again.
    pub fn install(&mut self, machine: usize, is_next: bool) {
        let next = self.next_binary.as_ref().expect("there is a next release");
        let (from, to) = if is_next { (&self.binary, next) } else { (next, &self.binary) };
        let words = self.machines[machine].nodes.iter_mut().flat_map(|node| &mut node.argv);
        words
            .filter(|word| Path::new(word) == from)
            .for_each(|word| *word = to.display().to_string());
    }

    /// The S3 server, or else a folder that all machines share and that no fault touches.
    pub fn backup_url(&self) -> String {
        match &self.s3 {
            Some(server) => server.url(),
            None => format!("file://{}", self.disks.join("backup").display()),
        }
    }

    /// Runs one of the operator's commands.
    pub fn command(&self, arguments: &[&str]) -> Result<String> {
        run(&mut self.tool(arguments))
    }

    /// Likewise, in the background.
    pub fn start_command(&self, arguments: &[&str]) -> std::thread::JoinHandle<Result<String>> {
        let mut tool = self.tool(arguments);
        std::thread::spawn(move || run(&mut tool))
    }

    pub fn tool(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.arg("120").arg(&self.binary).args(arguments).arg("--cluster").arg(&self.file);
        command.envs(CREDENTIALS);
        if self.shape.tls {
            command.env("LEDGERLINE_CERTIFICATE", self.certificate("operator.pem"));
        }
        command
    }

    /// What `status --json` printed, on one line. It may exit with an error and still have something to say.
    pub fn status_text(&self) -> String {
        let output = self.tool(&["status", "--json"]).output();
        output
            .map(|output| String::from_utf8_lossy(&output.stdout).into_owned())
            .unwrap_or_default()
    }

    pub fn status(&self) -> Option<Status> {
        serde_json::from_str(&self.status_text()).ok()
    }

    /// The machine of each node that has this role.
    pub fn holders(&self, status: &Status, role: &str) -> Vec<usize> {
        let holders = status
            .nodes
            .iter()
            .filter(|node| node.up && node.roles.iter().any(|held| held == role));
        holders.filter_map(|holder| self.machine_at(&holder.address)).collect()
    }

    pub fn machine_at(&self, address: &str) -> Option<usize> {
        self.machines
            .iter()
            .position(|machine| machine.nodes.iter().any(|node| node.address == address))
    }

    pub fn stop(&mut self) {
        self.machines.iter_mut().for_each(Machine::kill);
    }

    /// Copies the stopped machines' data to where it outlives the sandbox.
    pub fn keep_data(&self, folder: &Path) -> Result<()> {
        if self.disks.join("backup").exists() {
            disk::copy(&self.disks.join("backup"), &folder.join("backup"))?;
        }
        let mut with_data = self.machines.iter().filter(|machine| machine.disk.data().exists());
        with_data
            .try_for_each(|machine| disk::copy(&machine.disk.data(), &folder.join(&machine.name)))
    }
}

/// An address of its own keeps outgoing connections off a node's port while it is down.
fn loopback_address(net: u8, machine: usize, node: usize) -> Result<String> {
    Ok(TcpListener::bind(format!("127.{net}.{machine}.{}:0", node + 1))?.local_addr()?.to_string())
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
        if !sandbox::is_entered() {
            let _ = disk::remove(&self.disks);
        }
    }
}
