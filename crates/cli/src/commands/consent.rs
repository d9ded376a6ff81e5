//! What every command that can lose data does after it has shown its plan, and before it changes anything.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Args;
use ledgerline_client::admin::Liveness;
use ledgerline_protocol::Machine;

use crate::terminal::{Consent, say};

#[derive(Args)]
pub struct Loss {
    #[command(flatten)]
    pub consent: Consent,
    /// Machines that you know to be gone, although they are silent or a forwarder keeps their ports open
    #[arg(long, value_name = "MACHINE", value_delimiter = ',')]
    pub assume_gone: Vec<String>,
}

impl Loss {
    /// Succeeds if all machines that the plan does without pass `test` as gone, and the operator
    /// agrees, at a terminal by typing `word`.
    pub async fn agree(
        &self,
        word: &str,
        test: impl AsyncFn() -> BTreeMap<Machine, Liveness>,
    ) -> Result<()> {
        let verdicts = test().await;
        self.check(&verdicts)?;
        for (machine, verdict) in verdicts {
            match verdict {
                Liveness::Stopped => say!("The missing nodes of {machine} have stopped.")?,
                _ => say!("{machine} counts as gone on your word alone.")?,
            }
        }
        self.consent.ask(word)?;
        if !self.consent.is_given_in_advance() {
            // A machine may have come back while the operator was thinking.
            self.check(&test().await)?;
        }
        Ok(())
    }

    fn check(&self, verdicts: &BTreeMap<Machine, Liveness>) -> Result<()> {
        let (mut names, mut doubts) = (Vec::new(), Vec::new());
        for (machine, verdict) in verdicts {
            let doubt = match verdict {
                Liveness::Stopped => continue,
                // No forwarder explains that, so the operator cannot overrule it.
                Liveness::Running(sign) => bail!(
                    "nothing was changed, since {machine} is still running: {sign}. Mend its \
                     network, or stop it first"
                ),
                Liveness::Listening(sign) => format!("{machine} is still running: {sign}"),
                Liveness::Silent(sign) => {
                    format!("{machine} may be off, or still running frozen or cut off: {sign}")
                }
            };
            names.push(machine.as_str());
            if !self.assume_gone.iter().any(|name| name == machine.as_str()) {
                doubts.push(doubt);
            }
        }
        ensure!(
            doubts.is_empty(),
            "nothing was changed, since {}. Look at each machine itself, and bring it back or stop \
             it. Only if you know that it is gone from this cluster for good, add --assume-gone {}",
            doubts.join("; "),
            names.join(",")
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clap::{Command, FromArgMatches};

    use super::*;

    #[test]
    fn naming_a_machine_overrules_every_sign_of_life_but_its_own_answer() {
        let passes = |verdict: Liveness, named: &str| {
            let words = ["declare-lost", "--assume-gone", named];
            let matches = Loss::augment_args(Command::new("test")).get_matches_from(words);
            let loss = Loss::from_arg_matches(&matches).unwrap();
            loss.check(&BTreeMap::from([(Machine::new("m1"), verdict)])).is_ok()
        };
        for verdict in [Liveness::Silent, Liveness::Listening] {
            assert!(passes(verdict(String::new()), "m1"));
            assert!(!passes(verdict(String::new()), "m2"));
        }
        assert!(!passes(Liveness::Running(String::new()), "m1"));
    }
}
