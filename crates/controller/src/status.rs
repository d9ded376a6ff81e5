//! Builds the [`Status`] that `ledgerline status` and the console show.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::{
    advice::{self, Absence},
    health::timing::TIMEOUTS_NONCRITICAL,
    redundancy::Redundancy,
};
use ledgerline_protocol::{
    Address, ClusterState, Machine, Process, View,
    limits::COPIES,
    messages::control::Space,
    shard_map::Replica,
    status::{Distribution, NodeStatus, RecoveryStatus, Role, Status},
};

use super::{
    roster::{Health, Member, Roster},
    state::Controller,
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
        let (mut nodes, space) = (self.nodes(), self.throttle.borrow().admission.space);
        let is_list_due = distribution.is_some() && self.is_reading_known_nodes();
        let mut status = self.roster.read(|roster| {
            let outage = self.stoppage(roster, cluster_state);
            let outage = outage.or_else(|| missing_storage(roster, &view, distribution.as_ref()));
            let outage = outage.or_else(|| lagging_storage(roster, distribution.as_ref()));
            let available = outage.is_none();
            let waiting_for = self.waiting_for.borrow().clone().or(outage).or_else(|| {
                is_list_due.then(|| "a new controller to read the list of nodes".into())
            });

            let servers = distribution.iter().flat_map(|it| &it.servers_in_use);
            let named = cluster_state.processes().map(|process| &process.address);
            let named = BTreeSet::from_iter(named.chain(servers.map(|server| &server.address)));
            nodes.retain(|node| {
                let Process { address, machine, .. } = &node.info.process;
                roster.get(address).is_some_and(|member| !member.is_given_up)
                    || named.contains(address)
                    || cluster_state.configuration.excluded.contains(machine)
            });
            let missing = roster.silent();
            let mut unheard = named;
            unheard.extend(missing.iter().map(|process| &process.address));
            let unheard =
                unheard.into_iter().filter(|it| roster.get(it).is_none()).cloned().collect();
            Status {
                is_quorum_lost: self.are_logs_lost.get(),
                available,
                failures_survivable: 0,
                failures_survivable_without_snapshots: 0,
                vital_zones: Vec::new(),
                waiting_for,
                limited_by: self.throttle.borrow().reason.clone(),
                generation: cluster_state.ordinal(),
                version: roster.highest_watermark().version,
                cluster_version: Some(cluster_state.cluster_version),
                configuration: cluster_state.configuration.clone(),
                disk_reserve_bytes: roster.disk_reserve_bytes,
                failure_timeout: self.failure_timeout(),
                safe_to_remove: Vec::new(),
                unheard,
                missing,
                distribution: distribution.clone(),
                nodes,
                recoveries: self.recent_recoveries(),
                redacted_health: None,
                refuses_writes: space != Space::Enough,
                silent_keepers: Vec::new(),
                short_snapshots: self.short_snapshots(),
                declared_lost: self.lost.borrow().iter().cloned().collect(),
            }
        });
        add_margins(&mut status, &view, space, &self.unknown());
        let keepers = self.silent_keepers();
        status.safe_to_remove.retain(|machine| {
            keepers.as_ref().is_some_and(|all| all.iter().all(|it| it.machine != *machine))
                && self.distributor_avoids(machine)
        });
        Status { silent_keepers: keepers.unwrap_or_default(), ..status }
    }

    /// Until the distributor has heard of an exclusion, it may give shards to a machine that has none.
    fn distributor_avoids(&self, machine: &Machine) -> bool {
        let heard = self.distribution.borrow().as_ref().and_then(|it| it.exclusions_as_of);
        heard.is_none_or(|revision| revision >= self.excluded_since.borrow()[machine])
    }

    /// The nodes of which nothing recent is known, or that are about to stop. A failure timeout that has
    /// grown keeps a silent node in its roles for longer, but is no reason to count on it.
    fn unknown(&self) -> BTreeSet<Address> {
        let now = self.host.runtime.now();
        let silence_max = self.host.settings.failure_timeout.mul_f32(TIMEOUTS_NONCRITICAL);
        self.roster.read(|roster| {
            let unknown =
                roster.up().filter(|member| member.lateness(now) > silence_max || member.leaving);
            unknown.map(|member| member.process().address.clone()).collect()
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
        let throttle = self.throttle.borrow();
        // A standby serves reads even while its primary sends nothing.
        let may_be_idle = self.recovering_since.get().is_none()
            && cluster_state.site().is_some_and(|site| site.is_standby());
        let is_late = last_sign.is_none_or(|at| now - at > limit) && !may_be_idle;
        if sequencer != Some(Health::Up) || is_late && !throttle.admission.is_saving_room {
            return Some("the commit pipeline, which is not committing".into());
        }
        if self.is_fenced.get() && cluster_state.site().is_some_and(|it| it.needs_confirmation()) {
            return Some(ledgerline_protocol::site::Witness::AWAITED.into());
        }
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
        (
            Role::Order,
            generation.is_some_and(|g| {
                g.logs.order_team().is_some_and(|it| g.logs.teams[it].contains(process))
            }),
        ),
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
        return Some(Status::NO_SHARD_MAP.into());
    }
    let distribution = distribution.filter(|distribution| distribution.copies_min == 0)?;
    if distribution.stranded_shards > 0 {
        let owners =
            distribution.stranded_on.iter().map(|server| (server, absence(roster, server)));
        return Some(advice::on_stranded_shards(distribution.stranded_shards, owners));
    }
    let reports = || roster.up().map(|member| &member.report);
    let reason = if reports().any(|it| it.storage.as_ref().is_some_and(|it| it.is_rebuilding)) {
        "a whole copy of some shards, to be rebuilt from damaged ones"
    } else if reports().any(|it| it.disk_error.is_some()) {
        "an owner of some shards to write its disk again. Repair it, free some space, or add nodes"
    } else {
        "an owner of some shards to catch up"
    };
    Some(reason.into())
}

/// Why `server` does not serve a shard that the map gives it.
fn absence(roster: &Roster, server: &Replica) -> Absence {
    match roster.get(&server.address).filter(|member| member.is_connected()) {
        None => Absence::Down,
        Some(member) if member.info.id != server.node => Absence::Replaced,
        Some(member) if member.report.is_opening_store || member.report.disk_error.is_some() => {
            Absence::Unopened
        }
        Some(_) => Absence::Lacking,
    }
}

/// Commits that read nothing go on while every copy of a shard is far behind, but nobody can read it.
fn lagging_storage(roster: &Roster, distribution: Option<&Distribution>) -> Option<String> {
    let servers = roster.up().filter(|member| member.is_connected());
    let servers = BTreeMap::from_iter(servers.map(|member| (member.info.id, member)));
    // While the map cannot be read, there may be no distribution.
    let map_holders = Vec::from_iter(servers.values().copied().filter(|it| it.holds_map()));
    let teams = distribution.into_iter().flat_map(|it| &it.teams);
    let teams = teams.map(|team| team.iter().filter_map(|id| servers.get(id).copied()).collect());
    let mut teams = std::iter::once(map_holders).chain(teams);
    let team = teams.find(|team| !team.is_empty() && team.iter().all(|it| it.is_far_behind()))?;

    let names = |members: &[&Member]| {
        Vec::from_iter(members.iter().map(|it| it.process().address.as_str())).join(", ")
    };
    let applied =
        team.iter().filter_map(|it| Some(it.report.storage.as_ref()?.applied.number)).max();
    let logs = Vec::from_iter(roster.up().filter(|it| it.report.log_lacks_through > applied));
    let reason =
        format!("storage to catch up on {}, since some shards have no other copy", names(&team));
    Some(if logs.is_empty() {
        reason
    } else {
        format!(
            "{reason}. It may need commits that are lost or unreadable on the disks of {}",
            names(&logs)
        )
    })
}

/// Fills in what the cluster can do without. While it waits for something, or refuses commits for want of
/// room, that is nothing.
fn add_margins(status: &mut Status, view: &View, space: Space, unknown: &BTreeSet<Address>) {
    let redundancy = Redundancy::of(status, &view.cluster_state).map(|it| it.without(unknown));
    let settled =
        redundancy.as_ref().filter(|_| status.waiting_for.is_none() && space == Space::Enough);
    let short = status.short_snapshots.iter().map(|&(_, copies)| copies as usize);
    let snapshot_copies = short.min().unwrap_or(COPIES);
    let up = status.nodes.iter().filter(|node| node.down_for.is_none());
    let mut vital_zones = BTreeSet::from_iter(up.filter_map(|node| node.info.zone.clone()));
    vital_zones.retain(|zone| settled.is_none_or(|it| !it.can_lose(zone, snapshot_copies)));
    let mut safe_to_remove = status.configuration.excluded.clone();
    let whole = redundancy.as_ref().filter(|it| it.has_every_shard());
    safe_to_remove.retain(|machine| {
        whole.is_some_and(|it| it.is_unused(machine) && !it.keeps_rows_aside(machine))
            && !status.has_snapshots_on(machine)
            && view.distributor.iter().all(|distributor| distributor.machine != *machine)
    });
    let survivable = |copies| settled.map_or(0, |it| it.failures_survivable(copies));
    (status.failures_survivable, status.failures_survivable_without_snapshots) =
        (survivable(snapshot_copies), survivable(COPIES));
    (status.vital_zones, status.safe_to_remove) = (Vec::from_iter(vital_zones), safe_to_remove);
}
