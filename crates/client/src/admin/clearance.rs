//! The only way to carry out a plan that can lose data: through the [test of life](Liveness).
//!
//! Each plan says which machines it does without, and keeps its own execution private. So a command
//! that forgets the test does not compile.

use ledgerline_protocol::{ClusterFile, Machine};
use ledgerline_rpc::Rpc;

use super::{
    liveness::{Liveness, Plan, Verdicts},
    refounding::Refounding,
    requests::{AdminError, declare_lost},
    write_off::WriteOff,
};
use crate::Database;

/// The plan to tell every node that can be reached to stop waiting for a machine.
pub struct Declaration(pub Machine);

impl Plan for Declaration {
    async fn test_absent(&self, rpc: &Rpc, cluster: &ClusterFile) -> Verdicts {
        [(self.0.clone(), Liveness::of_machine(rpc, cluster, &self.0).await)].into()
    }
}

/// A plan whose absent machines have all stopped, or are gone on the operator's word.
pub struct Cleared<'a, P> {
    plan: &'a P,
    verdicts: Verdicts,
}

impl<'a, P: Plan> Cleared<'a, P> {
    /// `assume_gone` names the machines that the operator knows to be gone, although they are silent
    /// or something listens in their place.
    pub async fn test(
        plan: &'a P,
        rpc: &Rpc,
        cluster: &ClusterFile,
        assume_gone: &[String],
    ) -> Result<Self, AdminError> {
        let verdicts = plan.test_absent(rpc, cluster).await;
        check(&verdicts, assume_gone).map_err(AdminError::Rejected)?;
        plan.check_viable()?;
        Ok(Self { plan, verdicts })
    }

    /// For the simulator, whose operator also gives up living machines. Clippy bans it elsewhere.
    #[doc(hidden)]
    pub fn untested(plan: &'a P) -> Self {
        Self { plan, verdicts: Verdicts::new() }
    }

    pub fn verdicts(&self) -> &Verdicts {
        &self.verdicts
    }
}

impl Cleared<'_, Declaration> {
    /// Returns how many nodes were told.
    pub async fn carry_out(self, rpc: &Rpc, cluster: &ClusterFile) -> Result<usize, AdminError> {
        declare_lost(rpc, cluster, self.plan.0.clone()).await
    }
}

impl Cleared<'_, Refounding> {
    /// Returns once the cluster commits and has read its shard map, however long that takes. `rpc`
    /// is refused from now on.
    pub async fn carry_out(self, rpc: &Rpc, cluster: &ClusterFile) -> Result<(), AdminError> {
        self.plan.execute(rpc, cluster).await
    }
}

impl Cleared<'_, WriteOff> {
    /// Returns once every key can be read, however long that takes. Fails if some copy has come back
    /// since the plan was made.
    pub async fn carry_out(
        self,
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<(), AdminError> {
        self.plan.execute(database, cluster).await
    }
}

fn check(verdicts: &Verdicts, assume_gone: &[String]) -> Result<(), String> {
    let (mut names, mut doubts) = (Vec::new(), Vec::new());
    for (machine, verdict) in verdicts {
        let doubt = match verdict {
            Liveness::Stopped => continue,
            // No forwarder explains that, so the operator cannot overrule it.
            Liveness::Running(sign) => {
                return Err(format!(
                    "nothing was changed, since {machine} is still running: {sign}. Mend its \
                     network, or stop it first"
                ));
            }
            Liveness::Listening(sign) => format!("{machine} is still running: {sign}"),
            Liveness::Silent(sign) => {
                format!("{machine} may be off, or still running frozen or cut off: {sign}")
            }
        };
        names.push(machine.as_str());
        if !assume_gone.iter().any(|name| name == machine.as_str()) {
            doubts.push(doubt);
        }
    }
    if doubts.is_empty() {
        return Ok(());
    }
    Err(format!(
        "nothing was changed, since {}. Look at each machine itself, and bring it back or stop it. \
         Only if you know that it is gone from this cluster for good, add --assume-gone {}",
        doubts.join("; "),
        names.join(",")
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn naming_a_machine_overrules_every_sign_of_life_but_its_own_answer() {
        let passes = |verdict: Liveness, named: &str| {
            check(&[(Machine::new("m1"), verdict)].into(), &[named.into()]).is_ok()
        };
        for verdict in [Liveness::Silent, Liveness::Listening] {
            assert!(passes(verdict(String::new()), "m1"));
            assert!(!passes(verdict(String::new()), "m2"));
        }
        assert!(!passes(Liveness::Running(String::new()), "m1"));
    }
}
