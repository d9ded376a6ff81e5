//! `ledgerline force-recover`: says what may be lost, asks, and then has the cluster go on.

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use ledgerline_client::admin::ForcedRecovery;
use tokio::time::timeout;

use super::ClusterArgs;
use crate::console::say;

const AVAILABLE_TIMEOUT: Duration = Duration::from_secs(60);
const CONSENT: &str = "lose commits";

#[derive(Args)]
pub struct ForceRecover {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Accept the loss without being asked. Without this or a terminal, nothing is changed
    #[arg(long, short)]
    yes: bool,
}

impl ForceRecover {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let rpc = cluster.database.rpc();
        let plan = ForcedRecovery::plan(rpc, &cluster.file).await?;
        describe(&plan)?;
        if !self.yes {
            confirm()?;
        }
        timeout(AVAILABLE_TIMEOUT, plan.carry_out(rpc, &cluster.file))
            .await
            .context("forced, but not available yet: see `ledgerline status`")??;
        say!("The cluster is available. Restart its applications.")?;
        Ok(())
    }
}

fn describe(plan: &ForcedRecovery) -> io::Result<()> {
    let record = plan.record();
    say!(
        "The newest state that any node in reach knows is generation {}. If the cluster goes on from it:
- Every commit of a later generation is lost, although it was acknowledged. Nothing that is left
  can tell whether there were any.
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
