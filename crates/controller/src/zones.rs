//! Surviving the loss of a whole zone.
//!
//! A cluster is built to lose any two coordinators, and any two logs of a team. So it can lose a
//! zone that holds no more than two of each, if three machines and a copy of each shard are left.

use std::collections::BTreeMap;

use ledgerline_protocol::{FailureDomain, Process, status::NodeInfo};

use super::roster::Roster;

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
