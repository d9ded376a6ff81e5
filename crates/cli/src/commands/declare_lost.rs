//! `ledgerline declare-lost`. The cluster takes the operator's word, and a wrong word can split it
//! in two, so the command first tests that the machine is gone.

use anyhow::{Result, ensure};
use clap::Args;
use ledgerline_client::admin::Declaration;
use ledgerline_protocol::status::NodeStatus;

use super::{ClusterArgs, consent::Loss};
use crate::terminal::say;

#[derive(Args)]
pub struct DeclareLost {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The machine that `ledgerline status` says the cluster is waiting for
    machine: String,
    #[command(flatten)]
    loss: Loss,
    /// The same as --assume-gone with this machine
    #[arg(long, hide = true)]
    behind_gateway: bool,
}

impl DeclareLost {
    pub async fn run(mut self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let machine = cluster.find_machines(std::slice::from_ref(&self.machine)).await?.remove(0);
        let is_up =
            |node: &NodeStatus| node.info.process.machine == machine && node.down_for.is_none();
        ensure!(
            !cluster.status().await?.nodes.iter().any(is_up),
            "{machine} is up: to take it out of the cluster, use `ledgerline exclude`"
        );
        if self.behind_gateway || self.loss.assume_gone.contains(&self.machine) {
            self.loss.assume_gone.push(machine.to_string());
        }
        say!(
            "The cluster will stop waiting for the votes, logs and copies on {machine}.
Do this only if it has stopped, and will never run again with its data."
        )?;
        let plan = Declaration(machine.clone());
        let cleared = self.loss.agree(machine.as_str(), &plan, &cluster).await?;
        let told = cleared.carry_out(cluster.database.rpc(), &cluster.file).await?;
        say!("Told {told} nodes that {machine} is lost. Erase its data before it joins again.")?;
        Ok(())
    }
}
