//! Surviving the loss of a whole zone.
//!
//! A cluster is built to lose any two coordinators, and any two logs of a team. So it can lose a
//! zone that holds no more than two of each, if three machines and a copy of each shard are left.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    ClusterState, FailureDomain, LogSet, LogTeam, Process, Zone,
    limits::COPIES,
    status::{Distribution, NodeInfo},
};

use super::roster::{Health, Member, Roster};

/// Whether `newcomer` may be a log beside these. A team that is all in one zone loses nothing by
/// having one more member there.
pub fn may_join(team: &[NodeInfo], newcomer: &NodeInfo) -> bool {
    let neighbours = team.iter().filter(|member| member.domain() == newcomer.domain()).count();
    neighbours != FailureDomain::MEMBERS_MAX
        && team.iter().all(|member| member.process.machine != newcomer.process.machine)
}

/// Counts would-be coordinators, on different machines, by zone.
#[derive(Default)]
pub struct ZoneCounts<'a>(BTreeMap<FailureDomain<'a>, usize>);

impl<'a> ZoneCounts<'a> {
    /// Whether the candidate would be one too many in its zone. Ask for each, the best first.
    pub fn is_surplus(&mut self, candidate: &'a NodeInfo) -> bool {
        let count = self.0.entry(candidate.domain()).or_default();
        *count += 1;
        *count > FailureDomain::MEMBERS_MAX
    }
}

/// Whether no zone has too many of the team's logs.
pub fn is_spread(roster: &Roster, team: &[Process]) -> bool {
    let members = team.iter().filter_map(|log| roster.get(&log.address));
    let domains = members.map(|member| member.info.domain());
    domains.clone().all(|domain| {
        domains.clone().filter(|other| *other == domain).count() <= FailureDomain::MEMBERS_MAX
    })
}

/// The zones whose loss, now, might lose data or stop commits. `logs` are those still needed.
pub fn vital<'a>(
    roster: &Roster,
    cluster_state: &ClusterState,
    logs: impl Iterator<Item = &'a LogSet> + Clone,
    distribution: Option<&Distribution>,
) -> Vec<Zone> {
    let mut zones = BTreeSet::from_iter(roster.up().filter_map(|member| member.info.zone.as_ref()));
    if let Some(distribution) = distribution {
        let teams = logs.flat_map(|logs| &logs.teams);
        zones.retain(|zone| !can_lose(zone, roster, cluster_state, teams.clone(), distribution));
    }
    zones.into_iter().cloned().collect()
}

fn can_lose<'a>(
    zone: &Zone,
    roster: &Roster,
    cluster_state: &ClusterState,
    mut teams: impl Iterator<Item = &'a LogTeam>,
    distribution: &Distribution,
) -> bool {
    let survives =
        |member: &&Member| member.is_connected() && member.info.zone.as_ref() != Some(zone);
    let coordinators = &cluster_state.coordinators;
    let voters = coordinators.addresses().filter_map(|it| roster.get(it)).filter(survives);
    let voters = voters.filter(|it| it.report.voting.is_some_and(|it| it.0 == coordinators.epoch));

    let survivors = roster.members().filter(survives);
    let writers = survivors.clone().filter(|member| member.report.disk_error.is_none());
    let machines = BTreeSet::from_iter(writers.map(|member| &member.process().machine));

    let is_lost = |log: &&Process| {
        roster.health(log) != Health::Up || roster.get(&log.address).filter(survives).is_none()
    };
    // It is not known which copies are missing, so they are taken to be outside the zone.
    let missing = COPIES.saturating_sub(distribution.copies_min as usize);
    let servers: BTreeMap<_, _> = roster.up().map(|it| (it.info.id, survives(&it))).collect();
    let has_a_copy = |team: &Vec<_>| {
        let inside = team.iter().filter(|node| servers.get(node) == Some(&false)).count();
        let is_outside = |node| servers.get(node) == Some(&true);
        inside + missing < COPIES && team.iter().any(is_outside)
    };
    voters.count() >= coordinators.votes_needed()
        && machines.len() >= COPIES
        && teams.all(|team| team.iter().filter(is_lost).count() < COPIES)
        && distribution.teams.iter().all(has_a_copy)
}
