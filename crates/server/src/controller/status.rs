//! Builds the [`Status`] that `ledgerline status` and the console show.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_protocol::{
    Address, ClusterState, LogSet, LogTeam, Machine, View,
    limits::COPIES,
    messages::control::Space,
    shard_map::Replica,
    status::{Distribution, NodeStatus, RecoveryStatus, Role, Status},
};

use super::{
    roster::{Health, Member, Roster},
    state::Controller,
    zones,
};

/// An idle generation commits an empty batch at least twice a second.
const TIMEOUTS_WITHOUT_COMMITS: f32 = 4.0;
const IDLE_BATCH_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// A report that arrives this soon after a recovery has begun may be from before it.
const REPORT_AGE_MAX: Duration = Duration::from_millis(200);

impl Controller {
    pub fn status(&self) -> Status {
        let (view, distribution) = (self.view.get(), self.distribution.borrow().clone());
        let cluster_state = &view.cluster_state;
        let nodes = self.nodes();
        self.roster.read(|roster| {
            let outage = self.stoppage(roster, cluster_state);
            let outage = outage.or_else(|| missing_storage(roster, &view, distribution.as_ref()));
            let available = outage.is_none();
            let waiting_for = self.waiting_for.borrow().clone().or(outage);
            let survivable = distribution.as_ref().filter(|_| waiting_for.is_none());
            let needed = survivable.into_iter().flat_map(|d| still_needed(cluster_state, d));
            let needed: Vec<_> =
                needed.chain(cluster_state.generation.iter().map(|it| &it.logs)).collect();
            let named =
                cluster_state.processes().chain(roster.missing()).map(|process| &process.address);
            let servers = distribution.iter().flat_map(|d| &d.servers_in_use);
            let unheard: BTreeSet<_> = named.chain(servers.map(|server| &server.address)).collect();
            let removable = |machine: &&Machine| {
                distribution.as_ref().is_some_and(|d| is_unused(&view, d, machine))
            };
            Status {
                is_quorum_lost: self.are_logs_lost.get(),
                available,
                failures_survivable: survivable
                    .map_or(0, |d| failures_survivable(roster, cluster_state, d)),
                vital_zones: zones::vital(roster, cluster_state, needed.into_iter(), survivable),
                waiting_for,
                limited_by: self.throttle.borrow().reason.clone(),
                generation: cluster_state.ordinal(),
                version: roster.highest_watermark().version,
                cluster_version: Some(cluster_state.cluster_version),
                configuration: cluster_state.configuration.clone(),
                disk_reserve_bytes: roster.disk_reserve_bytes,
                failure_timeout: self.failure_timeout(),
                safe_to_remove: cluster_state
                    .configuration
                    .excluded
                    .iter()
                    .filter(removable)
                    .cloned()
                    .collect(),
                unheard: unheard.into_iter().filter(|a| roster.get(a).is_none()).cloned().collect(),
                missing: roster.missing().cloned().collect(),
                distribution: distribution.clone(),
                nodes,
                recoveries: self.recent_recoveries(),
            }
        })
    }

    /// Why nothing commits, if that is so. It goes by the watermark, and not by what the
    /// controller is doing: a recovery that cannot start leaves the old generation running.
    fn stoppage(&self, roster: &Roster, cluster_state: &ClusterState) -> Option<String> {
        let (now, last_commit) = (self.host.runtime.now(), roster.last_commit);
        let last_sign = match (self.recovering_since.get(), &*self.waiting_for.borrow()) {
            (Some(began), _) => last_commit.filter(|&at| at - began > REPORT_AGE_MAX),
            (None, Some(_)) => last_commit,
            // A generation that has only just begun has had no time to report.
            (None, None) => last_commit.max(Some(self.last_recovery.get())),
        };
        let limit = IDLE_BATCH_INTERVAL_MAX + self.timeouts(TIMEOUTS_WITHOUT_COMMITS);
        let sequencer = cluster_state.generation.as_ref().map(|it| roster.health(&it.sequencer));
        if sequencer != Some(Health::Up) || last_sign.is_none_or(|at| now - at > limit) {
            return Some("the commit pipeline, which is not committing".into());
        }
        let throttle = self.throttle.borrow();
        let reason = throttle.reason.as_ref().filter(|_| throttle.admission.space == Space::Spent);
        reason.map(|reason| format!("room, since {reason}"))
    }

    fn recent_recoveries(&self) -> Vec<RecoveryStatus> {
        let (now, recoveries) = (self.host.runtime.now(), self.recoveries.borrow());
        recoveries.iter().map(|(at, it)| RecoveryStatus { age: now - *at, ..it.clone() }).collect()
    }

    pub(super) fn nodes(&self) -> Vec<NodeStatus> {
        let (view, now) = (self.view.get(), self.host.runtime.now());
        let describe = |member: &Member| NodeStatus {
            info: member.info.clone(),
            down_for: member.out_of_reach_since().map(|since| now - since),
            problem: member.problem,
            roles: if member.is_up() { roles(&view, member) } else { Vec::new() },
            report: member.report.clone(),
        };
        self.roster.read(|roster| roster.members().map(describe).collect())
    }
}

fn roles(view: &View, member: &Member) -> Vec<Role> {
    let process = member.process();
    let generation = view.cluster_state.generation.as_ref();
    let is = |address: &Address| *address == process.address;
    let held = [
        (Role::Coordinator, view.cluster_state.coordinators.includes(&process.address)),
        (Role::Controller, view.controller.iter().any(is)),
        (Role::Sequencer, generation.is_some_and(|g| g.sequencer == *process)),
        (Role::Proxy, generation.is_some_and(|g| g.proxies.contains(process))),
        (
            Role::Resolver,
            generation.is_some_and(|g| g.resolvers.iter().any(|r| r.process == *process)),
        ),
        (Role::Log, generation.is_some_and(|g| g.logs.teams.iter().any(|t| t.contains(process)))),
        (Role::Storage, member.report.storage.as_ref().is_some_and(|s| s.holds_shards)),
        (Role::Distributor, view.distributor.as_ref() == Some(process)),
    ];
    held.into_iter().filter_map(|(role, held)| held.then_some(role)).collect()
}

fn missing_storage(
    roster: &Roster,
    view: &View,
    distribution: Option<&Distribution>,
) -> Option<String> {
    // A new controller may not have heard from the holders yet.
    let is_unheard =
        |holder| roster.get(holder).is_none() && roster.absent().all(|it| it != holder);
    if !roster.up().any(Member::holds_map) && !view.map_holders.iter().any(is_unheard) {
        return Some("one of the storage servers that hold the shard map".into());
    }
    let distribution = distribution.filter(|distribution| distribution.copies_min == 0)?;
    let down = distribution.servers_in_use.iter().filter(|server| !is_serving(roster, server));
    let down: Vec<_> = down.map(|server| server.address.as_str()).collect();
    let is_rebuilding = |m: &Member| m.report.storage.as_ref().is_some_and(|s| s.is_rebuilding);
    if down.is_empty() && roster.up().any(is_rebuilding) {
        return Some("a whole copy of some shards, to be rebuilt from damaged ones".into());
    }
    if down.is_empty() {
        return Some(
            "an owner of some shards to write its disk again. Free some space, or add nodes".into(),
        );
    }
    Some(format!(
        "a copy of some shards, which have none that is up. Down: {}. If their data is gone for good, see \
         `ledgerline force-recover`",
        down.join(", ")
    ))
}

fn is_serving(roster: &Roster, server: &Replica) -> bool {
    roster
        .get(&server.address)
        .is_some_and(|member| member.is_connected() && member.info.id == server.node)
}

/// The least of the margins in votes, in machines for logs, and in copies of shards and of batches.
fn failures_survivable(
    roster: &Roster,
    cluster_state: &ClusterState,
    distribution: &Distribution,
) -> u32 {
    let coordinators = &cluster_state.coordinators;
    let votes = |member: &&Member| {
        member.is_connected()
            && member.report.voting.is_some_and(|(epoch, _)| epoch == coordinators.epoch)
    };
    let voters = coordinators.addresses().filter_map(|a| roster.get(a)).filter(votes).count();

    let machines = |fit: fn(&Member) -> bool| {
        roster
            .up()
            .filter(|m| m.is_connected() && fit(m))
            .map(|m| &m.process().machine)
            .collect::<BTreeSet<_>>()
            .len()
    };
    let log_machines = machines(|member| member.report.disk_error.is_none());
    let stores = machines(|member| member.report.storage.is_some());

    // The distributor may not have heard of the latest failures yet.
    let down = distribution.servers_in_use.iter().filter(|server| !is_serving(roster, server));
    let down = down.map(|server| &server.machine).collect::<BTreeSet<_>>().len();
    let copies = (distribution.copies_min as usize).min(COPIES.saturating_sub(down)).min(stores);

    // Until storage has a batch on disk, its logs hold the only copies. A restarted one may not.
    let current = cluster_state.generation.iter().map(|generation| &generation.logs);
    let needed = still_needed(cluster_state, distribution).chain(current);
    let intact = |team: &LogTeam| {
        COPIES.saturating_sub(team.iter().filter(|log| roster.health(log) != Health::Up).count())
    };
    let log_copies = needed.flat_map(|logs| &logs.teams).map(intact).min().unwrap_or(0);

    let margins = [
        voters.saturating_sub(coordinators.votes_needed()),
        log_machines.saturating_sub(COPIES),
        copies.saturating_sub(1),
        log_copies.saturating_sub(1),
    ];
    margins.into_iter().min().unwrap_or(0) as u32
}

/// The retired logs whose generation storage does not have on disk to its very end. The tail counts,
/// although the next logs have copied it, since it may commit chunks that only the retired ones have.
fn still_needed<'a>(
    cluster_state: &'a ClusterState,
    distribution: &'a Distribution,
) -> impl Iterator<Item = &'a LogSet> {
    let successions = cluster_state.retired.iter().zip(cluster_state.log_sets().skip(1));
    successions.filter(|(_, next)| next.opening.number > distribution.durable).map(|(logs, _)| logs)
}

/// Whether the machine has no role, no shard, and no batch that storage may still need.
fn is_unused(view: &View, distribution: &Distribution, machine: &Machine) -> bool {
    let cluster_state = &view.cluster_state;
    let old_logs =
        still_needed(cluster_state, distribution).flat_map(|logs| logs.teams.iter().flatten());
    let mut processes = cluster_state.processes().chain(old_logs).chain(&view.distributor);
    processes.all(|process| process.machine != *machine)
        && distribution.servers_in_use.iter().all(|server| server.machine != *machine)
}
