//! Judging what the pipeline's roles [say of each other](crate::health).
//!
//! A complaint that commits have stopped always starts a recovery. One that they are merely slow
//! does so only if the next generation would do without the accused, and would fare better.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Address, ClusterState, Generation, Process,
    messages::control::{Complain, Harm},
    status::NodeClass,
};
use ledgerline_runtime::probe;

use super::{Controller, roster::Roster};
use crate::health::probation::Charge;

impl Controller {
    /// Keeps the first of the gravest: it is the likeliest to name the cause, and the rest its
    /// effects.
    pub fn on_complaint(&self, complaint: Complain) {
        if self.cluster_state().generation.as_ref().map(Generation::id)
            != Some(complaint.generation)
        {
            return;
        }
        let first = self.complaint.take().filter(|first| {
            first.generation == complaint.generation && first.harm >= complaint.harm
        });
        self.complaint.set(first.or(Some(complaint)));
        self.stir();
    }

    /// Puts whoever is at fault on probation, and gives the reason to recover, if there is one.
    pub(super) fn judge(
        &self,
        complaint: Complain,
        cluster_state: &ClusterState,
        generation: &Generation,
    ) -> Option<String> {
        let Complain { ref accused, ref symptom, harm, .. } = complaint;
        if complaint.generation != generation.id() {
            return None;
        }
        if harm == Harm::Slowed && !self.roster.read(|it| can_do_without(it, generation, accused)) {
            probe("controller: put up with a slow log");
            return None;
        }
        if harm < Harm::Stopped
            && self.roster.read(|it| is_link_losing(it, &complaint.accuser, accused))
        {
            probe("controller: left it to the probes which end loses packets");
            return None;
        }
        self.lay_charges(&complaint);
        if harm < Harm::Stopped && self.placement(cluster_state)?.has_log_at(accused) {
            return None;
        }
        Some(format!("{accused} {symptom}"))
    }

    /// If only one of the two is late with its heartbeat too, the fault is its own.
    fn lay_charges(&self, complaint: &Complain) {
        let now = self.host.runtime.now();
        self.roster.update(|roster| {
            let is_overdue = |node| {
                roster.get(node).is_some_and(|it| it.is_overdue(self.failure_timeout(), now))
            };
            let Complain { accuser, accused, .. } = complaint;
            let has_stopped = complaint.harm == Harm::Stopped;
            match (is_overdue(accuser), is_overdue(accused)) {
                (true, false) if has_stopped => roster.charge(accuser, Charge::Stuck, now),
                (false, true) => roster.charge(accused, Charge::Stuck, now),
                _ if has_stopped => {
                    roster.charge(accused, Charge::Stuck, now);
                    roster.note_accusation(accuser, now);
                }
                _ => roster.charge(accused, Charge::Slow, now),
            }
        });
    }
}

fn is_link_losing(roster: &Roster, from: &Address, to: &Address) -> bool {
    let ends = roster.get(from).zip(roster.get(to));
    ends.is_some_and(|(from, to)| from.report.links.losing.contains(&to.process().machine))
}

/// Whether the machine of a somewhat slow `node` should lose its roles. The first such machine
/// always should. A second suggests that the load is to blame, and then a role would fare worse on
/// a node of a less fitting class, so there must be a spare for each.
pub fn can_do_without(roster: &Roster, generation: &Generation, node: &Address) -> bool {
    let Some(slow) = roster.get(node) else { return false };
    let is_its_own = |process: &Process| process.machine == slow.process().machine;
    let mut others = roster.up().filter(|member| !is_its_own(member.process()));
    let pipeline: BTreeSet<_> = generation.processes().collect();
    let spares = others.clone().filter(|member| {
        [NodeClass::Pipeline, slow.info.class].contains(&member.info.class)
            && !pipeline.contains(member.process())
            && roster.is_trusted(member.process())
    });
    let is_first = !others.any(|it| roster.probations.is_for_slowness(&it.process().machine));
    is_first || spares.count() >= pipeline.iter().filter(|process| is_its_own(process)).count()
}
