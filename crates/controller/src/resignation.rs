//! When a controller should resign.
//!
//! Coordinators elect no other while they hear from one. So a controller with broken links of its
//! own would take healthy machines for dead, or wait for ever in a recovery that any other could
//! finish. It cannot see that by itself, but the other coordinators probe the same nodes as it does,
//! and their heartbeats say which they fail to reach.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_host::health::timing::TIMEOUTS_NONCRITICAL;
use ledgerline_protocol::{ClusterState, Machine, status::Problem};
use ledgerline_runtime::{Instant, probe};

use super::{
    roster::{Health, Member, Roster},
    shape::is_crowded,
    state::Controller,
};

/// Another coordinator must have done better for this long: probes notice changes at different times.
const OUTDONE_TIME_MAX: Duration = Duration::from_secs(3);

impl Controller {
    /// `outdone_since` is kept from one call to the next.
    pub(super) fn reason_to_resign(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
        outdone_since: &mut Option<Instant>,
    ) -> Option<&'static str> {
        let (coordinators, now) = (&cluster_state.coordinators, self.host.runtime.now());
        let members = coordinators.addresses().filter_map(|address| roster.get(address));
        let members: Vec<_> = members.filter(|member| member.is_up()).collect();
        let unheard = coordinators.members.iter().filter(|m| roster.health(m) == Health::Unheard);
        if self.host.has_passed(cluster_state) {
            return Some("another controller has changed the cluster state");
        } else if members
            .iter()
            .any(|it| it.report.voting > Some((coordinators.epoch, self.ballot)))
        {
            return Some("a coordinator has promised a higher ballot");
        } else if members.len() + unheard.count()
            < self.host.lost.read(|it| it.quorum(cluster_state).1)
        {
            return Some("it has lost touch with most coordinators");
        }

        let own = roster.get(self.host.address())?;
        let can_lead = |it: &&Member| it.report.voting.is_some() && it.report.links.are_tested;
        let rivals: Vec<_> = members.into_iter().filter(can_lead).collect();
        let last_commit = roster.last_commit.unwrap_or(self.elected);
        let troubled_since = self.recovering_since.get().unwrap_or(now).min(last_commit);
        let troubled_since = troubled_since.max(self.excused_until.get().unwrap_or(troubled_since));
        let is_stuck = now - troubled_since > self.timeouts(TIMEOUTS_NONCRITICAL);
        if is_stuck && rivals.iter().any(|rival| !unreached(own).is_subset(&unreached(rival))) {
            probe("controller: left a recovery to another");
            return Some(
                "commits or its recovery are stuck, and others reach nodes that it cannot",
            );
        }

        // Probes may pass on old connections, while heartbeats cannot open new ones. With one
        // machine that only seems down, three good ones would be left.
        let only_seems_down = |it: &&Member| {
            it.down_since.is_some_and(|since| now - since > OUTDONE_TIME_MAX)
                && rivals.iter().all(|rival| !unreached(rival).contains(&it.process().machine))
        };
        let seem_down = coordinators.addresses().filter_map(|address| roster.get(address));
        if is_stuck && !rivals.is_empty() && seem_down.filter(only_seems_down).count() > 1 {
            probe("controller: made way, since nodes that are up could not dial it");
            return Some("commits are stuck, and nodes that answer probes send it no heartbeats");
        }

        let healthy = || rivals.iter().filter(|rival| !is_slow(rival));
        // Being the controller may be what makes a node slow, so resign only while most are healthy.
        let only_waits_for_a_core = own.problem == Some(Problem::Stalls) && is_crowded(roster);
        if is_slow(own)
            && !only_waits_for_a_core
            && roster.problem_to_avoid(own).is_some()
            && healthy().count() >= coordinators.majority()
        {
            probe("controller: made way, being slow");
            return Some("it stalls, or loses packets");
        }
        let is_outdone = healthy().any(|rival| unreached(rival).len() < unreached(own).len());
        *outdone_since = is_outdone.then(|| outdone_since.unwrap_or(now));
        outdone_since.filter(|&since| now - since > OUTDONE_TIME_MAX).map(|_| {
            probe("controller: made way for one that reaches more");
            "another coordinator reaches more machines"
        })
    }
}

fn unreached(member: &Member) -> BTreeSet<&Machine> {
    member.report.links.broken.iter().map(|peer| &peer.machine).collect()
}

fn is_slow(member: &Member) -> bool {
    matches!(member.problem, Some(Problem::Stalls | Problem::PacketLoss))
}
