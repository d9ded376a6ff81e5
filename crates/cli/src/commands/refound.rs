//! `ledgerline readdress` and `force-recover`, which found a cluster again on its own data.

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use ledgerline_client::admin::Refounding;
use ledgerline_protocol::Address;
use tokio::time::timeout;

use super::{Cluster, ClusterArgs, parse_address};
use crate::console::say;

const AVAILABLE_TIMEOUT: Duration = Duration::from_secs(60);
const CONSENT: &str = "lose commits";

#[derive(Args)]
pub struct Readdress {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The new addresses of nodes that the cluster file does not name
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    nodes: Vec<Address>,
}

impl Readdress {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let plan =
            Refounding::readdress(cluster.database.rpc(), &cluster.file, &self.nodes).await?;
        say!("Found every coordinator and log, so nothing is lost. The nodes restart.")?;
        carry_out(&plan, &cluster).await
    }
}

#[derive(Args)]
pub struct ForceRecover {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Nodes that have changed addresses, and that the cluster file does not name
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    nodes: Vec<Address>,
    /// Accept the loss without being asked. Without this or a terminal, nothing is changed
    #[arg(long, short)]
    yes: bool,
}

impl ForceRecover {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let plan = Refounding::force(cluster.database.rpc(), &cluster.file, &self.nodes).await?;
        describe(&plan)?;
        if !self.yes {
            confirm()?;
        }
        carry_out(&plan, &cluster).await
    }
}

async fn carry_out(plan: &Refounding, cluster: &Cluster) -> Result<()> {
    timeout(AVAILABLE_TIMEOUT, plan.carry_out(cluster.database.rpc(), &cluster.file))
        .await
        .context("done, but the cluster is not available yet: see `ledgerline status`")??;
    say!("The cluster is available. Restart its applications.")?;
    Ok(())
}

fn describe(plan: &Refounding) -> io::Result<()> {
    let record = plan.record();
    say!(
        "The newest state that any node in reach knows is generation {}. If the cluster goes on from it:
- Every commit of a later generation is lost, although it was acknowledged. Nothing that is left
  can tell whether there were any. So are the last of this generation, if the logs that are left missed them.
- All nodes restart, and applications are refused until they are restarted too.
- A node that knows a later state is refused for good, and must be erased.",
        record.ordinal()
    )?;
    for machine in &plan.absent_logs {
        say!("- {machine} has a log and does not answer. It is declared lost.")?;
    }
    say!("So first start every node that still has its data.")
}

fn confirm() -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was changed: to go on, add --yes");
    eprint!("Type `{CONSENT}` to go on: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == CONSENT, "nothing was changed");
    Ok(())
}
