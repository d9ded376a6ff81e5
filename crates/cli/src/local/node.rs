use std::{
    fs::{self, OpenOptions},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, Result, bail};
use ledgerline_protocol::{Address, Machine, Zone};
use ledgerline_runtime::real::CERTIFICATE_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use super::Plan;

/// One node's process, as `nodes.json` describes it. Dropping it kills the process.
#[derive(Serialize)]
pub struct LocalNode {
    pub address: Address,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    pub pid: u32,
    pub argv: Vec<String>,
    #[serde(skip)]
    child: Child,
}

impl LocalNode {
    pub(super) fn start(plan: &Plan, index: usize) -> Result<Self> {
        let (argv, log_file) = (plan.argv(index), plan.log_file(index));
        let log = OpenOptions::new().create(true).append(true).open(&log_file);
        let log = log.with_context(|| format!("cannot write {}", log_file.display()))?;
        let child = Command::new(&argv[0])
            .args(&argv[1..])
            .env_remove(CERTIFICATE_VARIABLE)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {}", argv[0]))?;
        let (address, machine) = (plan.address(index), plan.machine(index));
        let data_dir = plan.data_dir(index);
        Ok(Self {
            address,
            machine,
            zone: plan.zone(index),
            data_dir,
            log_file,
            pid: child.id(),
            argv,
            child,
        })
    }

    /// Sends a signal, unless the node has ended, since its pid may be another's by now.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Like `kill -9`. Returns once the process is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        _ = self.child.wait();
    }

    /// Has the node hand its roles over, and waits for it to end.
    pub async fn stop(&mut self) -> ExitStatus {
        self.signal(Signal::TERM);
        loop {
            match self.exit_status() {
                Some(status) => return status,
                None => tokio::time::sleep(super::POLL).await,
            }
        }
    }

    /// `None` while the node runs.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Fails, with the end of the node's log, if it has ended.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.exit_status() else { return Ok(()) };
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        match log.lines().last().and_then(|line| line.strip_prefix("error: ")) {
            Some(reason) => bail!("{}: {reason}", self.machine),
            None => bail!("{} ended ({status}): see {}", self.machine, self.log_file.display()),
        }
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        self.kill();
    }
}
