//! Real `ledgerline node` processes, run the way that `docs/operations.md` says.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Deserialize;

use super::disk::{self, Disk};
use super::network::Network;
use super::sandbox::{self, run};

/// Small shards and quick replacement, so that data is always on the move.
const TUNING: &str = "--memory 512MiB --shard-size 1MiB --replace-after 4s --disk-reserve 64MiB";

#[derive(Debug, Deserialize)]
pub struct Status {
    pub available: bool,
    pub failures_survivable: usize,
    pub nodes: Vec<NodeStatus>,
    #[serde(default)]
    pub waiting_for: serde_json::Value,
}

#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub up: bool,
    pub roles: Vec<String>,
}

/// One node, which is also one machine.
pub struct Node {
    pub machine: String,
    pub address: String,
    pub disk: Disk,
    pub log: PathBuf,
    argv: Vec<String>,
    process: Option<Child>,
}

impl Node {
    /// Does nothing if it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Command::new("setpriv");
            command.args(["--pdeathsig", "KILL"]).args(&self.argv).env("RUST_BACKTRACE", "1");
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.process = Some(command.spawn().context("cannot start a node")?);
        }
        Ok(())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &self.process {
            // It may have exited by itself, which `exit_status` reports.
            let _ = kill_process(Pid::from_child(process), signal);
        }
    }

    /// Returns once every thread has stopped, so that its files hold still.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP);
        if let Some(process) = &self.process {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(process)), options)?;
        }
        Ok(())
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut process) = self.process.take() {
            let _ = process.wait();
        }
    }

    /// How it ended, if it has ended without being killed. It can then be started again.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Cluster {
    pub file: PathBuf,
    pub nodes: Vec<Node>,
    pub network: Option<Network>,
    binary: PathBuf,
    disks: PathBuf,
}

impl Cluster {
    pub fn found(
        binary: &Path,
        folder: &Path,
        count: usize,
        node_arguments: &[String],
    ) -> Result<Cluster> {
        let (file, disks) = (folder.join("ledgerline.cluster"), folder.join("disks"));
        fs::create_dir_all(&disks)?;
        let mut network = None;
        if sandbox::is_entered() {
            network = Network::build(count)
                .inspect_err(|error| println!("No network faults: {error}"))
                .ok();
            sandbox::run_line("ip link set lo up")?;
            // In memory, the images vanish with the sandbox. A power cut is ext4's doing, not the medium's.
            run(Command::new("mount").args(["-t", "tmpfs", "tmpfs"]).arg(&disks))?;
        }
        let mut cluster =
            Cluster { file, nodes: Vec::new(), network, binary: binary.into(), disks };
        for index in 0..count {
            let node = cluster.plan_node(index, folder, node_arguments)?;
            cluster.nodes.push(node);
        }

        let seeds = cluster.nodes.iter().take(5).map(|node| &node.address);
        run(Command::new(binary)
            .args(["cluster-file", "--output"])
            .arg(&cluster.file)
            .args(seeds))?;
        cluster.nodes.iter_mut().try_for_each(Node::start)?;
        for _ in 0..100 {
            if cluster.command(&["init"]).is_ok() {
                return Ok(cluster);
            }
            sleep(Duration::from_millis(200));
        }
        cluster.command(&["init"]).map(|_| cluster)
    }

    fn plan_node(&self, index: usize, folder: &Path, node_arguments: &[String]) -> Result<Node> {
        let machine = format!("node-{index}");
        let root = self.disks.join(&machine);
        let disk = if sandbox::is_entered() { Disk::ext4(root.clone()).ok() } else { None };
        let disk = disk.map_or_else(|| Disk::folder(root), Ok)?;
        let (mut argv, address) = match self.network {
            Some(_) => (Network::enter(index).to_vec(), format!("{}:4500", Network::ip(index))),
            // An address of its own keeps outgoing connections off its port while it is down.
            None => (
                Vec::new(),
                TcpListener::bind(format!("127.77.0.{}:0", index + 1))?.local_addr()?.to_string(),
            ),
        };
        let text = |path: &Path| path.display().to_string();
        argv.extend([text(&self.binary), "node".into(), "--insecure".into()]);
        argv.extend([
            "--cluster".into(),
            text(&self.file),
            "--data-dir".into(),
            text(&disk.data()),
        ]);
        argv.extend(["--address".into(), address.clone(), "--machine".into(), machine.clone()]);
        argv.extend(TUNING.split(' ').map(String::from).chain(node_arguments.iter().cloned()));
        Ok(Node {
            log: folder.join(format!("{machine}.log")),
            machine,
            address,
            disk,
            argv,
            process: None,
        })
    }

    /// Runs one of the operator's commands.
    pub fn command(&self, arguments: &[&str]) -> Result<String> {
        run(&mut self.tool(arguments))
    }

    fn tool(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.arg("120").arg(&self.binary).args(arguments).arg("--cluster").arg(&self.file);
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

    pub fn holders(&self, status: &Status, role: &str) -> Vec<usize> {
        let holders = status
            .nodes
            .iter()
            .filter(|node| node.up && node.roles.iter().any(|held| held == role));
        holders
            .filter_map(|holder| self.nodes.iter().position(|node| node.address == holder.address))
            .collect()
    }

    /// Stops the nodes, and copies their data to where it outlives the sandbox.
    pub fn keep_data(&mut self, folder: &Path) -> Result<()> {
        self.nodes.iter_mut().for_each(Node::kill);
        let mut with_data = self.nodes.iter().filter(|node| node.disk.data().exists());
        with_data.try_for_each(|node| disk::copy(&node.disk.data(), &folder.join(&node.machine)))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.clear();
        if !sandbox::is_entered() {
            let _ = disk::remove(&self.disks);
        }
    }
}
