//! What every command that can lose data does after it has shown its plan, and before it changes anything.

use anyhow::Result;
use clap::Args;
use ledgerline_client::admin::{Cleared, Liveness, Plan};

use super::Cluster;
use crate::terminal::{Consent, say};

#[derive(Args)]
pub struct Loss {
    #[command(flatten)]
    consent: Consent,
    /// Machines that you know to be gone. Neither silence nor a refusal from another computer shows that
    #[arg(long, value_name = "MACHINE", value_delimiter = ',')]
    pub assume_gone: Vec<String>,
}

impl Loss {
    /// Succeeds if all machines that `plan` does without are gone, and the operator agrees, at a
    /// terminal by typing `word`.
    pub(super) async fn agree<'a, P: Plan>(
        &self,
        word: &str,
        plan: &'a P,
        cluster: &Cluster,
    ) -> Result<Cleared<'a, P>> {
        let test = || Cleared::test(plan, cluster.database.rpc(), &cluster.file, &self.assume_gone);
        let cleared = test().await?;
        for (machine, verdict) in cleared.verdicts() {
            match verdict {
                Liveness::Stopped => say!(
                    "The missing nodes of {machine} have stopped: their ports on this computer are free, \
                     or other machines have their addresses."
                )?,
                _ => say!("{machine} counts as gone on your word alone.")?,
            }
        }
        self.consent.ask(word)?;
        // A machine may have come back while the operator was thinking.
        Ok(if self.consent.is_given_in_advance() { cleared } else { test().await? })
    }
}
