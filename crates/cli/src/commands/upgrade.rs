//! `ledgerline upgrade`. Nodes are restarted by whatever runs them, so this only watches and
//! finalizes.

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use ledgerline_client::admin;
use ledgerline_protocol::{
    ProtocolVersion,
    messages::control::Configure,
    status::{Status, upgrade},
};

use super::{ClusterArgs, status::releases};
use crate::terminal::say;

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
        let status = cluster.status().await?;
        let current = status.cluster_version.context("the cluster has not been founded")?;
        ensure!(
            status.distribution.is_some(),
            "the cluster cannot list its nodes just now: see `ledgerline status`"
        );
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

fn describe(status: &Status, current: ProtocolVersion) -> Result<()> {
    say!("The cluster is at version {current}.")?;
    for (release, nodes) in upgrade::releases(status) {
        say!("\nRunning {release}:")?;
        nodes.iter().try_for_each(|node| say!("  {node}"))?;
    }
    let step = releases::next_step(status);
    say!("\n{}", step.as_deref().unwrap_or("There is nothing to finalize."))?;
    Ok(())
}
