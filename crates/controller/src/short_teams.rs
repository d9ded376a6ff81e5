//! Making up the copies of a retired team whose batches are still needed, by storage or for a hold.
//!
//! The members that are up are asked to fetch what they lack. If that is not enough for `replace_after`, other
//! nodes are asked as well. Such a node is named in the team only once it says that it has every batch on its
//! disk, and only in the place of a log that is no copy. So no batch ever has fewer copies in its team than before,
//! and a replacement is never counted for what it does not have.
//!
//! Nothing is remembered. A new controller picks the same nodes, which keep what they have fetched.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use ledgerline_host::redundancy::{Redundancy, ShortTeam};
use ledgerline_protocol::{
    ClusterState, LogSet, Process, codec,
    limits::COPIES,
    messages::log::Fill,
    status::{
        NodeClass, NodeStatus, Role, Status,
        health::{has_damaged_log, is_excluded},
    },
};

use super::state::Controller;

const INTERVAL: Duration = Duration::from_millis(500);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// How many nodes outside a team are asked at one time, at most.
const ASKED_MAX: usize = 8;
/// Each costs a pass over the nodes, and a power cut makes all short. With more, they take turns.
const TEAMS_AT_ONCE: usize = 32;

impl Controller {
    /// Never ends.
    pub(super) async fn fill_short_teams(&self) -> String {
        let (mut short_since, mut turn) = (BTreeMap::new(), 0);
        loop {
            self.host.runtime.tick(INTERVAL).await;
            let (cluster_state, now) = (self.cluster_state(), self.host.runtime.now());
            if cluster_state.retired.is_empty() {
                continue;
            }
            let status = self.status();
            let Some(redundancy) = Redundancy::of(&status, &cluster_state) else { continue };
            let mut short = Vec::from_iter(redundancy.short_teams());
            let since = |id| (id, short_since.get(&id).copied().unwrap_or(now));
            short_since = short.iter().map(ShortTeam::id).map(since).collect();
            turn = (turn + TEAMS_AT_ONCE) % short.len().max(1);
            short.rotate_left(turn);
            short.truncate(TEAMS_AT_ONCE);
            let fill = |team| {
                let is_due =
                    now - short_since[&ShortTeam::id(team)] >= self.host.settings.replace_after;
                self.fill(&status, &redundancy, team, is_due)
            };
            let ready = short.iter().filter(|team| swap(&redundancy, team).is_some());
            self.teams_ready.set(ready.map(ShortTeam::id).collect());
            join_all(short.iter().map(fill)).await;
        }
    }

    async fn fill(
        &self,
        status: &Status,
        redundancy: &Redundancy<'_>,
        team: &ShortTeam<'_>,
        may_recruit: bool,
    ) {
        let (generation, index) = team.id();
        let fills = async |node: &NodeStatus| {
            let reply =
                self.host.rpc.call(&node.info.process.address, &Fill { generation, team: index });
            self.host.runtime.timeout(ASK_TIMEOUT, reply).await.is_ok_and(|it| it == Ok(true))
        };
        // One that only has to read back what it has is waited for, however long that takes.
        let mut expected = Vec::new();
        for member in team.members().iter().filter_map(|log| redundancy.node_of(log)) {
            if team.is_whole_on(member) || fills(member).await && !has_damaged_log(status, member) {
                expected.push(member);
            }
        }
        // A stand-in could take the place of the only log that no volume will hide.
        let lost_owners = self.view.read(|view| view.lost_owners.clone());
        let may_be_asked = |node: &&NodeStatus| {
            may_recruit
                && !is_excluded(status, node)
                && lost_owners.iter().all(|owner| owner.address != node.info.process.address)
        };
        let mut others = Vec::from_iter(outsiders(redundancy, team).filter(may_be_asked));
        for _ in 0..ASKED_MAX {
            let machines = BTreeSet::from_iter(expected.iter().map(|it| &it.info.process.machine));
            if machines.len() >= COPIES {
                return;
            }
            others.retain(|node| !machines.contains(&node.info.process.machine));
            let rank = |&at: &usize| {
                let NodeStatus { info, problem, report, roles, .. } = others[at];
                let in_zone =
                    expected.iter().filter(|it| info.zone.is_some() && it.info.zone == info.zone);
                let draw = codec::checksum(&codec::encode(&(team.id(), &info.process.address)));
                let is_short_of_disk =
                    !self.host.settings.has_room_for_copies(report.disk_free_bytes);
                (
                    is_short_of_disk,
                    places_of(others[at], team.logs).count(),
                    in_zone.count(),
                    problem.is_some(),
                    // The source is often a present log. Commits wait if a second one's link is full too.
                    roles.contains(&Role::Log),
                    info.class == NodeClass::Storage,
                    draw,
                )
            };
            let best = (0..others.len()).min_by_key(rank);
            let Some(node) = best.map(|at| others.swap_remove(at)) else { return };
            if fills(node).await {
                expected.push(node);
            }
        }
    }

    /// The cluster state with a new member in each short team that has one ready, if any has.
    pub(super) fn with_new_logs(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let ready = Some(self.teams_ready.take()).filter(|ready| !ready.is_empty())?;
        let status = self.status();
        let (redundancy, mut next) =
            (Redundancy::of(&status, cluster_state)?, cluster_state.clone());
        for team in redundancy.short_teams().filter(|team| ready.contains(&team.id())) {
            let Some((place, node)) = swap(&redundancy, &team) else { continue };
            let ((generation, index), new) = (team.id(), &node.info.process);
            let logs = next.retired.iter_mut().find(|logs| logs.generation == generation)?;
            if logs.teams[index].iter().all(|log| log.address != new.address) {
                let old = std::mem::replace(&mut logs.teams[index][place], new.clone());
                tracing::info!(%generation, old = %old.address, new = %new.address, "replacing a retired log");
            }
        }
        (next != *cluster_state).then_some(next)
    }
}

/// The nodes that could join the team. One of another team must have that team's stripe, which comes first.
fn outsiders<'a>(
    redundancy: &Redundancy<'a>,
    team: &ShortTeam<'_>,
) -> impl Iterator<Item = &'a NodeStatus> {
    let is_free = move |node: &&NodeStatus| {
        let can_be_spared = |(index, log): (usize, &Process)| {
            let id = (team.logs.generation, index);
            id != team.id() && (*log == node.info.process || node.report.whole_logs.contains(&id))
        };
        places_of(node, team.logs).all(can_be_spared)
            && team.place_for(&node.info.process.machine).is_some()
    };
    redundancy.sound_nodes().filter(is_free)
}

/// The members at the node's address, each with the index of its team.
fn places_of<'a>(
    node: &NodeStatus,
    logs: &'a LogSet,
) -> impl Iterator<Item = (usize, &'a Process)> {
    let teams = logs.teams.iter().enumerate();
    let members = teams.flat_map(|(index, team)| team.iter().map(move |log| (index, log)));
    members.filter(|(_, log)| log.address == node.info.process.address)
}

/// A node that has all the team's batches, and the place that it should take. Even an excluded one
/// will do: it may be a member that lost its place while it was away, and have the last copy.
fn swap<'a>(redundancy: &Redundancy<'a>, team: &ShortTeam<'_>) -> Option<(usize, &'a NodeStatus)> {
    let node = outsiders(redundancy, team).find(|node| team.is_whole_on(node))?;
    Some((team.place_for(&node.info.process.machine)?, node))
}
