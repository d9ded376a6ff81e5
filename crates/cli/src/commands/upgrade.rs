//! `ledgerline upgrade`. Nodes are restarted by whatever runs them, so this only watches and
//! finalizes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use ledgerline_client::admin;
use ledgerline_protocol::{
    ProtocolVersion,
    messages::control::Configure,
    status::{Status, upgrade},
};
use tokio::time::{Instant, sleep};

use super::{Cluster, ClusterArgs, status::releases};
use crate::terminal::say;

const POLL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum Upgrade {
    /// Say which release each node runs, and whether the upgrade can be finalized
    Status(Target),
    /// Begin to use the new release's messages and disk formats. There is no rolling back afterwards
    Finalize(Target),
}

#[derive(Args)]
pub struct Target {
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl Upgrade {
    pub async fn run(self) -> Result<()> {
        let (Self::Status(target) | Self::Finalize(target)) = &self;
        let cluster = target.cluster.connect()?;
        let status = complete_status(&cluster).await?;
        let current = status.cluster_version.context("the cluster has not been founded")?;
        match (self, upgrade::target(&status)) {
            (Self::Status(_), _) => describe(&status, current)?,
            (Self::Finalize(_), None) => {
                say!("The cluster is at version {current}, and no node speaks a newer one.")?;
            }
            (Self::Finalize(_), Some(version)) => {
                let rpc = cluster.database.rpc();
                admin::configure(rpc, &cluster.file, Configure::Finalize(version)).await?;
                say!("The upgrade is finalized: the cluster is at version {version}.")?;
            }
        }
        Ok(())
    }
}

/// A new controller takes a moment to learn which nodes there are.
async fn complete_status(cluster: &Cluster) -> Result<Status> {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    loop {
        let status = cluster.status().await?;
        if status.distribution.is_some() {
            return Ok(status);
        }
        ensure!(
            Instant::now() < deadline,
            "the cluster cannot list its nodes: see `ledgerline status`"
        );
        sleep(POLL).await;
    }
}

fn describe(status: &Status, current: ProtocolVersion) -> Result<()> {
    say!("The cluster is at version {current}.")?;
    for (release, nodes) in upgrade::releases(status) {
        say!("\nRunning {release}:")?;
        nodes.iter().try_for_each(|node| say!("  {node}"))?;
    }
    match upgrade::target(status).map(|version| upgrade::obstacles(status, version)) {
        Some(obstacles) if !obstacles.is_empty() => {
            say!("\nThe upgrade cannot be finalized yet: {}.", upgrade::describe(&obstacles))?;
        }
        _ => say!("\n{}", releases::next_step(status).unwrap_or("There is nothing to finalize."))?,
    }
    Ok(())
}
