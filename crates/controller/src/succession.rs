//! Which nodes should be the coordinators.
//!
//! Five, on different machines, if there are that many. One that has long been down, unreachable or
//! without a disk is *replaced* if there is a spare machine, but only an operator makes them fewer,
//! by an exclusion or by declaring a machine lost. So any two machines can fail and leave a majority,
//! even if the controller was wrong about which are well. No zone has three, if that can be helped.
//! An excluded machine is appointed only if lost ones would otherwise leave fewer than three.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Address, ClusterState, Coordinators, Machine, NodeId, Process, limits::COPIES,
};
use ledgerline_runtime::Instant;

use super::{
    roster::{Member, Roster},
    state::Controller,
    zones::ZoneCounts,
};

/// Why a node might be a coordinator. The earlier is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    Current,
    /// It is down, but may be back in a moment.
    Awaited,
    Spare,
    /// It most likely shares the bad disk of the coordinator beside it.
    SpareBesideUnfit,
    /// It has been unable to vote for longer than `replace_after`.
    Unfit,
    SpareWithProblem,
    /// Mounting a volume may take its votes away, along with those of two others.
    StandIn,
}

impl Preference {
    fn can_vote(self) -> bool {
        !matches!(self, Self::Awaited | Self::Unfit)
    }
}

impl Controller {
    /// `None` if the coordinators should stay as they are for now.
    pub(super) fn with_better_coordinators(
        &self,
        cluster_state: &ClusterState,
    ) -> Option<ClusterState> {
        let old = &cluster_state.coordinators;
        let places = self.roster.read(|roster| self.best_coordinators(roster, cluster_state))?;
        let (members, disks) = places.into_iter().unzip();
        let coordinators = Coordinators { epoch: old.epoch + 1, members, disks };
        // Another machine may have taken a member's address, and the old name must not stay behind.
        let is_due = places_of(&coordinators) != places_of(old)
            || self.host.lost.read(|lost| lost.depletes(cluster_state))
            || self.roster.read(|roster| has_substitute(roster, old));
        is_due.then(|| ClusterState { coordinators, ..cluster_state.clone() })
    }

    /// `None` if this is no time to choose.
    fn best_coordinators(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
    ) -> Option<Vec<(Process, NodeId)>> {
        let (old, now) = (&cluster_state.coordinators.members, self.host.runtime.now());
        let mut candidates: Vec<_> =
            old.iter().filter_map(|it| self.preference_for(roster, it, now)).collect();
        // A change that cannot be chosen would only depose this controller.
        let current =
            candidates.iter().filter(|(preference, _)| *preference == Preference::Current).count();
        if current < self.host.lost.read(|lost| lost.quorum(cluster_state).1) {
            return None;
        }
        let unfit = candidates.iter().filter(|(preference, _)| *preference == Preference::Unfit);
        let unfit: Vec<_> = unfit.map(|(_, process)| &process.machine).collect();
        let stand_ins = roster.stand_ins();
        for spare in roster.up().filter(|it| could_vote(it) && !roster.may_be_flapping(it, now)) {
            let preference = match spare.problem {
                _ if stand_ins.contains(&spare.process().address) => Preference::StandIn,
                Some(_) => Preference::SpareWithProblem,
                None if unfit.contains(&&spare.process().machine) => Preference::SpareBesideUnfit,
                None => Preference::Spare,
            };
            candidates.push((preference, spare.process()));
        }
        candidates
            .sort_by_key(|&(preference, it)| (preference, roster.probations.blame_of(&it.machine)));
        let mut machines = BTreeSet::new();
        candidates.retain(|(_, it)| machines.insert(&it.machine));
        let is_excluded = |(_, it): &mut (Preference, &Process)| {
            cluster_state.configuration.excluded.contains(&it.machine)
        };
        let excluded = Vec::from_iter(candidates.extract_if(.., is_excluded));
        // Fewer than three coordinators can change nothing else, not even an exclusion.
        if self.host.lost.read(|lost| lost.depletes(cluster_state)) {
            let voters = candidates.iter().filter(|(preference, _)| preference.can_vote()).count();
            candidates.extend(excluded.into_iter().take(COPIES.saturating_sub(voters)));
        }
        // A third in one zone gives way to a healthy node elsewhere.
        let mut zone_counts = ZoneCounts::default();
        let mut ranked = Vec::from_iter(candidates.iter().map(|&(preference, process)| {
            let is_surplus =
                roster.get(&process.address).is_some_and(|it| zone_counts.is_surplus(&it.info));
            (
                (preference.max(Preference::Spare), preference <= Preference::Spare && is_surplus),
                (preference, process),
            )
        }));
        ranked.sort_by_key(|&(rank, _)| rank);
        let mut candidates = Vec::from_iter(ranked.into_iter().map(|(_, preference)| preference));
        candidates.truncate(Coordinators::WANTED);
        let disk_of = |process: &Process| match roster.get(&process.address) {
            Some(member) => member.info.id,
            None => {
                cluster_state.coordinators.disks
                    [old.iter().position(|it| it == process).expect("spares are members")]
            }
        };

        // A disk that has moved gives up its old seat for the new one.
        let voting = candidates.iter().filter(|(it, _)| it.can_vote());
        let voting = BTreeSet::from_iter(voting.map(|(_, it)| disk_of(it)));
        candidates
            .retain(|(preference, it)| preference.can_vote() || !voting.contains(&disk_of(it)));

        let voters = candidates.iter().filter(|(it, _)| it.can_vote());
        // Three coordinators survive no failure, so more are added without waiting.
        let is_urgent = old.len() == COPIES && candidates.len() > COPIES;
        // Stand-ins can be made the last choice only once they are known.
        let doubtful = roster.possible_stand_ins(cluster_state);
        let may_appoint = candidates.iter().all(|(_, it)| !doubtful.contains(&it.address))
            || self.host.lost.read(|lost| lost.depletes(cluster_state));
        (voters.count() >= COPIES && (is_urgent || may_appoint && roster.has_settled(now)))
            .then(|| candidates.into_iter().map(|(_, it)| (it.clone(), disk_of(it))).collect())
    }

    /// `None` if the coordinator has been declared lost. One that is down is named by the boot that
    /// was last known, so a later boot catches up before it votes.
    fn preference_for<'a>(
        &self,
        roster: &'a Roster,
        coordinator: &'a Process,
        now: Instant,
    ) -> Option<(Preference, &'a Process)> {
        let is_long_ago = |since: Instant| now - since >= self.host.settings.replace_after;
        let member = roster.get(&coordinator.address);
        let preference = match member.map_or(Some(self.elected), Member::out_of_reach_since) {
            Some(_) if self.is_lost(&coordinator.machine) => return None,
            Some(since) if is_long_ago(since) => Preference::Unfit,
            Some(_) => Preference::Awaited,
            None if member?.disabled_since.is_some_and(is_long_ago) => Preference::Unfit,
            None => Preference::Current,
        };
        Some((preference, member.map_or(coordinator, Member::process)))
    }
}

fn places_of(coordinators: &Coordinators) -> BTreeSet<(&Address, &Machine)> {
    coordinators.members.iter().map(|member| (&member.address, &member.machine)).collect()
}

/// A [substitute](Coordinators::is_substitute) gets a whole vote by a new epoch, in which the machine that it has
/// replaced has none. Among three members, all must vote anyway. Three stand-ins keep their old disks' seats, since
/// mounting those would otherwise hide a whole quorum.
fn has_substitute(roster: &Roster, coordinators: &Coordinators) -> bool {
    let is_substitute = |(place, address)| {
        roster
            .get(address)
            .is_some_and(|it| it.is_up() && coordinators.is_substitute(place, it.process().boot))
    };
    coordinators.members.len() > COPIES
        && coordinators.addresses().enumerate().any(is_substitute)
        && roster.stand_ins().into_iter().filter(|it| coordinators.includes(it)).count() < COPIES
}

fn could_vote(spare: &Member) -> bool {
    !spare.leaving
        && spare.copy_of.is_none()
        && spare.report.disk_error.is_none()
        && spare.report.links.are_tested
        && spare.is_connected()
}
