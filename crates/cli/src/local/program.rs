//! Operating a local cluster through its own program's command line. Unlike a client, that works
//! when the nodes are of another build, whose protocol we may not speak.

use std::{path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use ledgerline_runtime::real::CERTIFICATE_VARIABLE;
use serde::Deserialize;
use tokio::process::Command;

use super::Plan;

/// What every build's `status --json` tells.
#[derive(Deserialize)]
pub struct Summary {
    pub available: bool,
    pub failures_survivable: u32,
    pub generation: u64,
    pub shards_moving: usize,
    pub moved_bytes_per_second: u64,
    pub copies_min: Option<usize>,
    pub nodes: Vec<NodeSummary>,
    /// Present if the cluster has had a standby, or been one.
    pub standby: Option<serde_json::Value>,
}

#[derive(Deserialize)]
pub struct NodeSummary {
    pub address: String,
    pub class: Option<String>,
    pub up: bool,
    pub roles: Vec<String>,
    pub storage: Option<StorageSummary>,
}

#[derive(Deserialize)]
pub struct StorageSummary {
    pub bytes: u64,
    pub written_bytes_per_second: u64,
}

impl Plan {
    /// Runs one of the program's commands on this cluster, and returns what it printed.
    pub async fn operate(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        self.operate_on(&self.nodes_cluster_file(), arguments).await
    }

    pub(super) async fn operate_on(&self, file: &Path, arguments: &[&str]) -> Result<Vec<u8>> {
        run(self.command().args(arguments).arg("--cluster").arg(file)).await
    }

    /// Fails if no node answers.
    pub async fn summary(&self) -> Result<Summary> {
        let mut command = self.command();
        command.args(["status", "--json", "--cluster"]).arg(self.nodes_cluster_file());
        // Its exit code tells of the cluster's health too, so only the output counts.
        let output = command.output().await?;
        serde_json::from_slice(&output.stdout).context("cannot read the status")
    }

    pub(super) async fn write_cluster_file(&self, path: &Path) -> Result<()> {
        let seeds = self.seeds().into_iter().map(|seed| seed.to_string());
        run(self.command().args(["cluster-file", "--output"]).arg(path).args(seeds)).await.map(drop)
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env_remove(CERTIFICATE_VARIABLE).stdin(Stdio::null()).kill_on_drop(true);
        command
    }
}

async fn run(command: &mut Command) -> Result<Vec<u8>> {
    let program = command.as_std().get_program().display().to_string();
    let output = command.output().await.with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}
