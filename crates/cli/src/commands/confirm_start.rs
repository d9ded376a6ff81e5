//! `ledgerline confirm-start`. No node can tell a coordinator that has lost its disk from one that was retired and
//! erased, so after a restart of most machines the cluster asks the operator.

use anyhow::Result;
use clap::Args;
use ledgerline_client::admin;

use super::ClusterArgs;
use crate::terminal::{Consent, say};

#[derive(Args)]
pub struct ConfirmStart {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    consent: Consent,
}

impl ConfirmStart {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        say!(
            "The cluster will start from the coordinators that still have their data.
Do this only if none of the machines that `ledgerline status` calls empty was excluded, or if all the
cluster's machines are running. Otherwise it may serve old data, and lose what it then commits."
        )?;
        self.consent.ask("start")?;
        Ok(match admin::confirm_start(cluster.database.rpc(), &cluster.file).await? {
            0 => say!("No coordinator was waiting."),
            told => say!("Told {told} coordinators to go on: see `ledgerline status --wait`."),
        }?)
    }
}
