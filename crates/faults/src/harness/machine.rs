//! A machine: one disk, one network address, and `ledgerline node` processes that fail together.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::disk::Disk;
use super::s3::CREDENTIALS;

pub struct Machine {
    pub name: String,
    pub disk: Disk,
    pub nodes: Vec<Node>,
}

pub struct Node {
    pub address: String,
    /// Where it answers `/ready`.
    pub metrics: String,
    pub log: PathBuf,
    pub argv: Vec<String>,
    process: Option<Child>,
}

impl Node {
    pub fn new(address: String, metrics: String, log: PathBuf, argv: Vec<String>) -> Node {
        Node { address, metrics, log, argv, process: None }
    }
}

impl Machine {
    /// Starts the nodes that are not running.
    pub fn start(&mut self) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.process.is_none()) {
            let log = File::options().create(true).append(true).open(&node.log)?;
            let mut command = Command::new("setpriv");
            command.args(["--pdeathsig", "KILL"]).args(&node.argv).env("RUST_BACKTRACE", "1");
            command.envs(CREDENTIALS).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            node.process = Some(command.spawn().context("cannot start a node")?);
        }
        Ok(())
    }

    /// As of the last [`Self::take_exits`].
    pub fn is_running(&self) -> bool {
        self.pids().next().is_some()
    }

    fn pids(&self) -> impl Iterator<Item = Pid> {
        self.nodes.iter().filter_map(|node| node.process.as_ref()).map(Pid::from_child)
    }

    pub fn signal(&self, signal: Signal) {
        for pid in self.pids() {
            // It may have exited by itself, which `take_exits` reports.
            let _ = kill_process(pid, signal);
        }
    }

    /// Returns once every thread has stopped, so that the files hold still.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(self.pids().try_for_each(|pid| waitid(WaitId::Pid(pid), options).map(drop))?)
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        for mut process in self.nodes.iter_mut().filter_map(|node| node.process.take()) {
            let _ = process.wait();
        }
    }

    /// How nodes ended that were not killed. They can then be started again.
    pub fn take_exits(&mut self) -> Vec<ExitStatus> {
        let take_exit = |node: &mut Node| {
            let status = node.process.as_mut()?.try_wait().ok()??;
            node.process = None;
            Some(status)
        };
        self.nodes.iter_mut().filter_map(take_exit).collect()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill();
    }
}
