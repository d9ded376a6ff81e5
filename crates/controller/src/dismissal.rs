//! Replacing a proxy that has failed, without a recovery.
//!
//! Nothing that has been ordered waits for a proxy, so the others go on. The cluster state names it as
//! *dismissed*, and a spare in its place. Its clients resolve the commits that it had, by a fence that
//! refuses whatever it may still send. It gets no role again in that generation.

use std::time::Duration;

use ledgerline_host::health::{probation::Charge, timing::INTERVAL};
use ledgerline_protocol::{
    Address, ClusterState, Generation, Process, limits::ROLES_MAX, messages::control::Complain,
};
use ledgerline_runtime::Instant;

use super::{
    roster::{Health, Roster},
    shape,
    state::Controller,
};

/// A lone complaint starts a recovery after so many failure timeouts without a commit. An idle cluster
/// commits once in the shortest.
const TIMEOUTS_FOR_A_COMMIT: f32 = 2.5;
/// If another proxy complains within this time, the first was not at fault.
const LONE_FOR: Duration = Duration::from_secs(10);

/// If commits go on while one proxy complains, it is enough to replace that proxy.
pub struct LoneComplaint {
    complaint: Complain,
    proxy: Process,
    since: Instant,
}

/// Whether the generation can go on without the process.
pub fn can_be_dismissed(generation: &Generation, process: &Process) -> bool {
    let resolvers = generation.resolvers.iter().map(|it| &it.process);
    let logs = generation.logs.teams.iter().flatten();
    logs.chain(resolvers).chain([&generation.sequencer]).all(|it| it != process)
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
        let accuser = generation.proxies.iter().find(|it| it.address == complaint.accuser);
        let Some(proxy) = accuser.filter(|it| can_be_dismissed(generation, it)) else {
            return false;
        };
        let (now, mut lone) = (self.host.runtime.now(), self.lone_complaint.borrow_mut());
        lone.take_if(|it| it.complaint.generation != generation.id() || now - it.since > LONE_FOR);
        let lone = lone.get_or_insert_with(|| LoneComplaint {
            complaint: complaint.clone(),
            proxy: proxy.clone(),
            since: now,
        });
        // Complaints are repeated, so one that no dismissal has settled in time then starts a recovery.
        lone.proxy == *proxy && now - lone.since < self.timeouts(TIMEOUTS_FOR_A_COMMIT)
    }

    /// The cluster state with spares in place of those that have failed, unless a recovery is needed anyway.
    pub(super) fn with_dismissals(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let generation = cluster_state.generation.as_ref()?;
        let (next, faults) = self.roster.read(|roster| {
            let holders = generation.proxies.iter().filter(|it| can_be_dismissed(generation, it));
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
            for seat in next.proxies.iter_mut().filter(|it| faults.iter().any(|f| f.0 == *it)) {
                next.dismissed.push(std::mem::replace(seat, spares.next()?));
            }
            Some((next, faults))
        })?;
        for (Process { address, .. }, fault) in faults {
            tracing::warn!(node = %address, "dismissing a node that {fault}");
        }
        if let Some(lone) = &*self.lone_complaint.borrow()
            && next.dismissed[generation.dismissed.len()..].contains(&lone.proxy)
        {
            // So that the other end of a broken link keeps its roles.
            let now = self.host.runtime.now();
            self.roster.update(|roster| roster.charge(&lone.proxy.address, Charge::Stuck, now));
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
        let LoneComplaint { complaint, proxy, since } = lone.as_ref()?;
        // A heartbeat may tell of a commit that is as old as its interval.
        let have_commits_gone_on = roster.last_commit > Some(*since + INTERVAL + INTERVAL / 2);
        let is_current = cluster_state.generation.iter().any(|it| it.id() == complaint.generation);
        (proxy == process && is_current && have_commits_gone_on)
            .then(|| format!("alone says that {} {}", complaint.accused, complaint.symptom))
    }
}
