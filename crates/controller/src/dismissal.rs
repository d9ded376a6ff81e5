//! Replacing a proxy or a resolver that has failed, without a recovery.
//!
//! Nothing that has been ordered waits for either, so the others go on. The cluster state names it as
//! *dismissed*, and a spare in its place. It gets no role again in that generation.
//!
//! A proxy's clients resolve the commits that it had, by a fence that refuses whatever it may still send.
//! A resolver's range is [handed over](ledgerline_protocol::routing), and the reads that need its history are too old.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_host::health::{probation::Charge, timing::INTERVAL};
use ledgerline_protocol::{
    Address, ClusterState, Generation, Process, limits::ROLES_MAX, messages::control::Complain,
};

use super::{
    roster::{Health, Roster},
    shape,
    state::{Controller, LoneComplaint},
};

/// A lone complaint starts a recovery after so many failure timeouts without a commit. An idle cluster
/// commits once in the shortest.
const TIMEOUTS_FOR_A_COMMIT: f32 = 2.5;
/// If another node comes under suspicion within this time, the first was not at fault.
const LONE_FOR: Duration = Duration::from_secs(10);

/// Whether the generation can go on without the process.
pub fn can_be_dismissed(generation: &Generation, process: &Process) -> bool {
    generation.logs.teams.iter().flatten().chain([&generation.sequencer]).all(|it| it != process)
}

impl Controller {
    /// Whether a dismissal has settled the complaint, or may do so.
    pub(super) fn is_matter_for_dismissal(
        &self,
        generation: &Generation,
        complaint: &Complain,
    ) -> bool {
        let is_dismissed = |node: &Address| {
            let is_there = |process: &Process| process.address == *node;
            generation.dismissed.iter().any(is_there) && !generation.processes().any(is_there)
        };
        if is_dismissed(&complaint.accuser) || is_dismissed(&complaint.accused) {
            return true;
        }
        let (now, mut lone) = (self.host.runtime.now(), self.lone_complaint.borrow_mut());
        lone.take_if(|it| it.complaint.generation != generation.id() || now - it.since > LONE_FOR);
        let holder_at = |node: &Address| {
            generation
                .processes()
                .find(|it| it.address == *node && can_be_dismissed(generation, it))
        };
        let (accuser, accused) = (holder_at(&complaint.accuser), holder_at(&complaint.accused));
        let is_overdue = |node: &Address| {
            let timeout = self.failure_timeout();
            self.roster.read(|it| it.get(node).is_some_and(|it| it.is_overdue(timeout, now)))
        };
        let is_seconded =
            lone.as_ref().is_some_and(|LoneComplaint { complaint: first, .. }| {
                first.accused == complaint.accused && first.accuser != complaint.accuser
            });
        // One proxy's word against a resolver's is not enough, since a proxy is the cheaper to replace.
        let is_proven = is_seconded || is_overdue(&complaint.accused);
        let suspect = accused.filter(|_| is_proven).or(accuser).or(accused);
        let Some(suspect) = suspect else { return false };
        // Such proof clears the proxy that complained first, and outweighs a case that is closed.
        lone.take_if(|it| {
            let is_other = is_seconded || generation.dismissed.contains(&it.suspect);
            is_proven && accused.is_some_and(|accused| it.suspect != *accused) && is_other
        });
        let lone = lone.get_or_insert_with(|| LoneComplaint {
            complaint: complaint.clone(),
            suspect: suspect.clone(),
            since: now,
        });
        // Complaints are repeated, so one that no dismissal has settled in time then starts a recovery.
        [accuser, accused].contains(&Some(&lone.suspect))
            && now - lone.since < self.timeouts(TIMEOUTS_FOR_A_COMMIT)
    }

    /// The cluster state with spares in place of those that have failed, unless a recovery is needed anyway.
    pub(super) fn with_dismissals(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let generation = cluster_state.generation.as_ref()?;
        let (next, faults) = self.roster.read(|roster| {
            let holders = BTreeSet::from_iter(
                generation.processes().filter(|it| can_be_dismissed(generation, it)),
            )
            .into_iter();
            let faults =
                holders.filter_map(|it| Some((it, self.fault(roster, cluster_state, it)?)));
            let faults = Vec::from_iter(faults);
            let is_lost =
                |it| roster.health(it) == Health::Gone && !can_be_dismissed(generation, it);
            if faults.is_empty()
                || generation.dismissed.len() + faults.len() > ROLES_MAX
                || generation.processes().any(is_lost)
            {
                return None;
            }
            let spares = shape::unemployed(roster, cluster_state);
            let mut spares = self.best_first(spares, roster, cluster_state).into_iter();
            let mut next = generation.clone();
            for &(failed, _) in &faults {
                let spare = spares.next()?;
                let resolvers = next.resolvers.iter_mut().map(|it| &mut it.process);
                let seats = next.proxies.iter_mut().chain(resolvers).filter(|it| *it == failed);
                seats.for_each(|seat| *seat = spare.clone());
                next.dismissed.push(failed.clone());
            }
            Some((next, faults))
        })?;
        for (Process { address, .. }, fault) in faults {
            tracing::warn!(node = %address, "dismissing a node that {fault}");
        }
        if let Some(lone) = &*self.lone_complaint.borrow()
            && next.dismissed[generation.dismissed.len()..].contains(&lone.suspect)
        {
            // So that the other end of a broken link keeps its roles.
            let now = self.host.runtime.now();
            self.roster.update(|roster| roster.charge(&lone.suspect.address, Charge::Stuck, now));
        }
        Some(ClusterState { generation: Some(next), ..cluster_state.clone() })
    }

    /// Why the process should lose its role, if it should.
    fn fault(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
        process: &Process,
    ) -> Option<String> {
        if roster.health(process) == Health::Gone {
            return Some("is down or has restarted".into());
        }
        let member = roster.get(&process.address)?;
        if member.is_draining(&cluster_state.configuration) {
            return Some("is leaving or excluded".into());
        } else if let Some(problem) = roster.problem_to_avoid(member) {
            return Some(problem.to_string());
        }
        let lone = self.lone_complaint.borrow();
        let LoneComplaint { complaint, suspect, since } = lone.as_ref()?;
        // A heartbeat may tell of a commit that is as old as its interval.
        let have_commits_gone_on = roster.last_commit > Some(*since + INTERVAL + INTERVAL / 2);
        let is_current = cluster_state.generation.iter().any(|it| it.id() == complaint.generation);
        (suspect == process && is_current && have_commits_gone_on).then(|| {
            format!("is a party to the only complaint: {} {}", complaint.accused, complaint.symptom)
        })
    }
}
