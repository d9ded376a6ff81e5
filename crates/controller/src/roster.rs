//! What one controller has heard of the nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::health::{
    Steadiness,
    probation::{Charge, Probations},
    timing::{INTERVAL, INTERVAL_IDLE},
    verdicts::Report,
};
use ledgerline_protocol::{
    Address, BatchId, BootId, Configuration, Machine, NodeId, Process, Zone,
    limits::COPIES,
    messages::control::Heartbeat,
    shard_map::Replica,
    status::{DroppedCommits, NodeInfo, NodeReport, Problem},
};
use ledgerline_runtime::Instant;

use super::key_load::KeyLoad;

/// A cluster that is starting or growing is left to settle before any optional recovery.
const SETTLE: Duration = Duration::from_secs(1);
/// Nodes that come and go for longer than this are no longer waited for, since one may never stop.
const SETTLE_MAX: Duration = Duration::from_secs(10);
const LOSS_VERDICT_TIME: Duration = Duration::from_secs(10);
/// See [`Roster::slow_machines_tolerated`].
const NODES_PER_SLOW_MACHINE: usize = 50;
/// See [`Roster::is_full`].
const FULL_REMEMBERED: Duration = Duration::from_secs(30);
/// A storage server that is this far behind serves no read of a new transaction.
const LAG_UNREADABLE: Duration = Duration::from_secs(5);
/// Versions leap at a recovery, so a new lag proves nothing until it has lasted for this long.
const LAG_PROVEN_AFTER: Duration = Duration::from_secs(2);
/// Long enough for the load to be known, and for a recovery that is optional.
const AUTOMATIC_AFRESH: Duration = Duration::from_secs(60);
/// Resolvers change at most once in the short one, so that the past maps that are kept span the window.
const LOAD_PERIODS: [Duration; 2] = [Duration::from_millis(2500), Duration::from_secs(10)];
/// A node's recent load is averaged over about this long, so a pause in commits hardly shows in it.
const LOAD_RECENT: Duration = Duration::from_secs(3);
const WITHHELD_SHARE_MAX: f32 = 0.25;
const PEAK_HALF_LIFE: Duration = Duration::from_mins(10);
/// A measurement has ebbed once it has been under this share of its peak for so long. A bulk load has shorter dips.
const EBB_SHARE: f32 = 1.0 / 3.0;
const EBB_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Roster {
    members: BTreeMap<Address, Member>,
    /// Not heard from, and found dead when asked.
    absent: BTreeSet<Address>,
    /// The machines that are silent and that no operator has given up, each with one of its nodes.
    missing: BTreeMap<Machine, Process>,
    /// The [known nodes](super::known_nodes) that this controller has not heard from, once it has
    /// read their list.
    unheard: Option<KnownNodes>,
    /// The machines that were given up before then.
    given_up_early: BTreeSet<Machine>,
    pub probations: Probations,
    /// The highest watermark that any node has reported, and when one last raised it.
    pub committed: BatchId,
    pub last_commit: Option<Instant>,
    pub steadiness: Steadiness,
    /// How much work the logs have had, in full teams.
    pub team_work: FadingPeak,
    /// Of [`Self::present_commit_rate`].
    pub commit_rate: FadingPeak,
    pub key_load: KeyLoad,
    /// When a node last came or went.
    last_change: Instant,
    /// The first change that followed a quiet time of [`SETTLE`].
    first_change: Instant,
    /// A log with less than this free stops all but clears and system transactions.
    pub disk_reserve_bytes: u64,
    /// As in the settings.
    pub order_team_from: Option<usize>,
    /// When the number of proxies became automatic, if that was lately, and the operator's number still serves.
    pub proxies_given_back: Option<Instant>,
    /// The sets of servers that own some shard together, by the last distributor that could tell.
    pub owners: Vec<Vec<Replica>>,
    /// The last controller's [lost owners](Self::lost_owners), which count until the owners are known.
    pub inherited_lost_owners: Vec<Replica>,
    /// The cluster state's [shared zones](Self::shared_zones), which count until the known nodes are read.
    pub inherited_zones: BTreeMap<Machine, Zone>,
}

pub type KnownNodes = BTreeMap<Address, KnownNode>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownNode {
    /// `None` if only a controller that kept no list has heard the node.
    pub id: Option<NodeId>,
    pub machine: Machine,
    /// The one that the node itself names.
    pub zone: Option<Zone>,
}

pub struct Member {
    /// If the node names no zone, this has that of its machine's other nodes.
    pub info: NodeInfo,
    named_zone: Option<Zone>,
    /// It is down, and nobody expects it back: its disk is at another address, or its machine has been
    /// excluded or declared lost.
    pub is_given_up: bool,
    pub report: NodeReport,
    pub leaving: bool,
    /// Where the node runs, or ran, of whose folder this one has a copy. See [`super::copies`].
    pub copy_of: Option<Address>,
    pub up_since: Instant,
    pub heard: Instant,
    /// The longest that its last heartbeat was held.
    hold: Duration,
    /// When a heartbeat last came a whole interval late.
    pub last_late: Option<Instant>,
    pub down_since: Option<Instant>,
    /// When it came back, if this controller has known it to be down, to have lapsed, or to have another boot.
    returned: Option<Instant>,
    /// When it was last blamed for a complaint.
    charged: Option<Instant>,
    pub problem: Option<Problem>,
    unreachable_since: Option<Instant>,
    /// Since when it has reported a disk error, and no vote as a coordinator.
    pub disabled_since: Option<Instant>,
    /// When it last reported less free space than the reserve.
    last_full: Option<Instant>,
    /// Since when its storage has been behind by [`LAG_UNREADABLE`].
    behind_since: Option<Instant>,
    /// Whether this controller has seen that storage advance while it was not behind.
    has_kept_up: bool,
    pub load: LoadAverages,
    /// How busy it has been in the last few seconds, whatever the generation.
    pub recent_load: f32,
    /// The bytes a second that it has committed in that time, as a proxy.
    pub commit_rate: f32,
}

/// How busy a node has been since the roles last changed.
#[derive(Clone, Copy, Default)]
pub struct LoadAverages([LoadAverage; 2]);

impl LoadAverages {
    pub fn short(&self) -> Option<f32> {
        self.0[0].last
    }

    pub fn long(&self) -> Option<f32> {
        self.0[1].last
    }

    fn add(&mut self, busy: f32, now: Instant) {
        self.0.iter_mut().zip(LOAD_PERIODS).for_each(|(it, period)| it.add(busy, period, now));
    }
}

#[derive(Clone, Copy, Default)]
struct LoadAverage {
    /// Over the last whole period.
    last: Option<f32>,
    since: Option<Instant>,
    sum: f32,
    reports: u32,
}

impl LoadAverage {
    fn add(&mut self, busy: f32, period: Duration, now: Instant) {
        (self.sum, self.reports) = (self.sum + busy, self.reports + 1);
        if now - *self.since.get_or_insert(now) >= period {
            *self = Self { last: Some(self.sum / self.reports as f32), ..Self::default() };
        }
    }
}

/// The highest of a measurement, which counts for half as much after each [`PEAK_HALF_LIFE`].
#[derive(Default)]
pub struct FadingPeak {
    pub value: f32,
    observed: Instant,
    /// When the measurement was last at least [`EBB_SHARE`] of the peak.
    neared: Instant,
}

impl FadingPeak {
    pub fn observe(&mut self, value: f32, now: Instant) {
        let half_lives = (now - self.observed).div_duration_f32(PEAK_HALF_LIFE);
        let peak = value.max(self.value * 0.5f32.powf(half_lives));
        let neared = if value >= EBB_SHARE * peak { now } else { self.neared };
        *self = Self { value: peak, observed: now, neared };
    }

    pub fn has_ebbed(&self) -> bool {
        self.observed - self.neared >= EBB_TIME
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    /// Silent, disconnected, or replaced by another boot.
    Gone,
    /// This controller is new, and cannot say yet.
    Unheard,
}

impl Member {
    pub fn is_up(&self) -> bool {
        self.down_since.is_none()
    }

    pub fn has_returned_within(&self, time: Duration) -> bool {
        self.returned.is_some_and(|at| self.heard - at < time)
    }

    /// By how much its next heartbeat is late.
    pub fn lateness(&self, now: Instant) -> Duration {
        now - (self.heard + self.hold)
    }

    /// It has been silent for so long that probes may have failed for that.
    pub fn has_lapsed(&self, now: Instant) -> bool {
        self.lateness(now) > INTERVAL_IDLE / 2
    }

    /// Its heartbeat is late, but has not timed out yet.
    pub fn is_overdue(&self, failure_timeout: Duration, now: Instant) -> bool {
        self.lateness(now) > failure_timeout / 3
    }

    /// Whether a recovery that gave it a role might have to wait for it.
    pub fn is_absent(&self, failure_timeout: Duration, now: Instant) -> bool {
        self.is_overdue(failure_timeout, now) || self.report.is_loading
    }

    /// Whether it is up, and is blamed for no broken link.
    pub fn is_connected(&self) -> bool {
        self.is_up() && !matches!(self.problem, Some(Problem::Unreachable | Problem::BrokenLinks))
    }

    /// Since when it has been down, or as good as down.
    pub fn out_of_reach_since(&self) -> Option<Instant> {
        self.down_since.or(self.unreachable_since)
    }

    pub fn as_report(&self) -> Report<'_> {
        (self.process(), &self.report)
    }

    pub fn process(&self) -> &Process {
        &self.info.process
    }

    pub fn is_draining(&self, configuration: &Configuration) -> bool {
        self.leaving
            || self.copy_of.is_some()
            || configuration.excluded.contains(&self.process().machine)
    }

    /// Whether its storage is too far behind to be read.
    pub fn is_far_behind(&self) -> bool {
        self.behind_since
            .is_some_and(|since| !self.has_kept_up || self.heard - since >= LAG_PROVEN_AFTER)
    }

    /// Whether its host withholds so much processor time that others are better for a role.
    pub fn is_held_back(&self) -> bool {
        self.report.withheld_share >= WITHHELD_SHARE_MAX
    }

    /// Orders the candidates for a role, the quickest first. Differences within a tenth are chance.
    pub fn withheld_tenths(&self) -> u8 {
        (self.report.withheld_share * 10.0) as u8
    }

    pub fn holds_map(&self) -> bool {
        self.report.storage.as_ref().is_some_and(|storage| storage.holds_map)
    }
}

impl Roster {
    pub fn new(disk_reserve_bytes: u64) -> Self {
        Self { disk_reserve_bytes, ..Self::default() }
    }

    /// Takes in a heartbeat, and says whether it brought news that somebody should act on.
    pub fn hear(&mut self, heartbeat: Heartbeat, now: Instant) -> bool {
        self.proxies_given_back.take_if(|at| now - *at > AUTOMATIC_AFRESH);
        let Heartbeat { mut info, report, leaving, hold, copy_of, .. } = heartbeat;
        let address = info.process.address.clone();
        let was_known = self.members.contains_key(&address) || self.absent.contains(&address);
        let old = self.members.get(&address);
        let old = old.filter(|old| old.is_up() && old.info.process == info.process);
        let (is_new, named_zone) = (old.is_none(), info.zone.clone());
        info.zone = old.map_or(info.zone, |old| old.info.zone.clone());
        let mut load = old.map(|old| old.load).unwrap_or_default();
        load.add(report.busy, now);
        let recent_load = old.map_or(report.busy, |old| {
            let weight = (now - old.heard).div_duration_f32(LOAD_RECENT).min(1.0);
            old.recent_load + (report.busy - old.recent_load) * weight
        });
        let commit_rate = old.map_or(0.0, |old| {
            let bytes = report.committed_bytes.saturating_sub(old.report.committed_bytes) as f32;
            let (elapsed, period) = (now - old.heard, LOAD_RECENT.max(now - old.heard));
            old.commit_rate * (1.0 - elapsed.div_duration_f32(period))
                + bytes / period.as_secs_f32()
        });
        let is_disabled = report.disk_error.is_some() && report.voting.is_none();
        let disabled_since =
            is_disabled.then(|| old.and_then(|old| old.disabled_since).unwrap_or(now));
        let is_full = report.disk_free_bytes < self.disk_reserve_bytes;
        let last_full = is_full.then_some(now).or(old.and_then(|old| old.last_full));
        let lag =
            report.storage.as_ref().map(|it| self.committed.version.time_since(it.applied.version));
        let behind_since = (lag > Some(LAG_UNREADABLE))
            .then(|| old.and_then(|old| old.behind_since).unwrap_or(now));
        let applied = |report: &NodeReport| report.storage.as_ref().map(|it| it.applied);
        let has_kept_up = old.is_some_and(|old| {
            let has_advanced =
                !old.report.is_opening_store && applied(&old.report) < applied(&report);
            old.has_kept_up || has_advanced && behind_since.is_none()
        });
        let known = old.and_then(|old| old.report.resolver.as_ref());
        if let Some(resolver) = report.resolver.as_ref().filter(|it| Some(*it) != known) {
            self.key_load.add(resolver, now);
        }
        let new = Member {
            info,
            named_zone,
            is_given_up: false,
            report,
            leaving,
            copy_of: old.map_or(copy_of, |old| old.copy_of.clone()),
            up_since: old.map_or(now, |old| old.up_since),
            heard: now,
            hold,
            last_late: old
                .and_then(|old| (old.lateness(now) > INTERVAL).then_some(now).or(old.last_late)),
            down_since: None,
            returned: old
                .filter(|old| !old.has_lapsed(now))
                .map_or(was_known.then_some(now), |old| old.returned),
            charged: old.and_then(|old| old.charged),
            problem: old.and_then(|old| old.problem),
            unreachable_since: old.and_then(|old| old.unreachable_since),
            disabled_since,
            last_full,
            behind_since,
            has_kept_up,
            load,
            recent_load,
            commit_rate,
        };
        if new.report.watermark > self.committed {
            self.committed = new.report.watermark;
            // A node's first report may be of commits long ago.
            self.last_commit = old.map(|_| now).or(self.last_commit);
            self.steadiness.on_commit(now);
        }
        let notable = |m: &Member| {
            let NodeReport { voting, disk_error, links, .. } = &m.report;
            (m.leaving, m.holds_map(), *voting, disk_error.is_some(), links.broken.len())
        };
        let news = old.map(notable) != Some(notable(&new));
        self.missing.remove(&new.process().machine);
        let (id, machine) = (new.info.id, new.process().machine.clone());
        if let Some(unheard) = self.unheard.as_mut().filter(|_| is_new) {
            unheard.retain(|at, node| *at != address && node.id != Some(id));
        }
        self.members.insert(address, new);
        if is_new {
            self.note_change(now);
            self.share_zone(&machine);
            self.give_up_old_addresses(id);
        }
        news
    }

    /// A machine is in one place, even if only some of its nodes have been told which.
    fn share_zone(&mut self, machine: &Machine) {
        let nodes = self.members.values_mut().filter(|it| it.process().machine == *machine);
        let nodes = Vec::from_iter(nodes);
        let named = nodes.iter().filter(|it| it.named_zone.is_some());
        let zone = named.max_by_key(|it| it.is_up()).and_then(|it| it.named_zone.clone());
        let zone = zone.or_else(|| {
            let Some(unheard) = &self.unheard else {
                return self.inherited_zones.get(machine).cloned();
            };
            unheard.values().filter(|it| it.machine == *machine).find_map(|it| it.zone.clone())
        });
        nodes.into_iter().for_each(|it| it.info.zone = it.named_zone.clone().or(zone.clone()));
    }

    /// The machines that have a node which names no zone, and are in one. `None` until that is known.
    pub fn shared_zones(&self) -> Option<BTreeMap<Machine, Zone>> {
        let unheard = self.unheard.as_ref()?.values().map(|it| (&it.machine, &it.zone));
        let heard = self.members().filter(|member| !member.is_given_up);
        let nodes = heard.map(|it| (&it.process().machine, &it.named_zone)).chain(unheard);
        let named = nodes.clone().filter_map(|(machine, zone)| Some((machine, zone.as_ref()?)));
        let named = BTreeMap::from_iter(named);
        let shared = nodes.filter(|it| it.1.is_none()).filter_map(|it| named.get_key_value(it.0));
        Some(shared.map(|(&machine, &zone)| (machine.clone(), zone.clone())).collect())
    }

    pub fn set_copy_of(&mut self, address: &Address, original: Option<Address>) {
        if let Some(member) = self.members.get_mut(address) {
            member.copy_of = original;
        }
    }

    fn give_up_old_addresses(&mut self, id: NodeId) {
        if self.up().any(|member| member.info.id == id) {
            let old = self.members.values_mut().filter(|it| it.info.id == id && !it.is_up());
            old.for_each(|member| member.is_given_up = true);
        }
    }

    /// The snapshots and the rows set aside that silent nodes last reported are lost with their machines.
    pub fn forget_kept_data(&mut self, lost: &BTreeSet<Machine>) {
        let silent = self.members.values_mut().filter(|member| !member.is_up());
        for Member { report, .. } in silent.filter(|it| lost.contains(&it.process().machine)) {
            report.dropped_commits = DroppedCommits::None;
            if let Some(storage) = &mut report.storage {
                (storage.set_aside, storage.snapshots) = Default::default();
            }
        }
    }

    /// Stops expecting the silent nodes of these machines.
    pub fn give_up(&mut self, machines: BTreeSet<Machine>) {
        for member in self.members.values_mut().filter(|member| !member.is_up()) {
            member.is_given_up |= machines.contains(&member.info.process.machine);
        }
        match &mut self.unheard {
            Some(unheard) => unheard.retain(|_, node| !machines.contains(&node.machine)),
            None => self.given_up_early.extend(machines),
        }
    }

    /// Takes in the nodes that earlier controllers knew.
    pub fn inherit(&mut self, mut known: KnownNodes) {
        let ids = BTreeSet::from_iter(self.members().map(|member| Some(member.info.id)));
        known.retain(|at, node| !self.members.contains_key(at) && !ids.contains(&node.id));
        self.unheard = Some(known);
        let given_up = std::mem::take(&mut self.given_up_early);
        self.give_up(given_up);
        let zoneless = self.members().filter(|member| member.named_zone.is_none());
        let machines = BTreeSet::from_iter(zoneless.map(|it| it.process().machine.clone()));
        machines.iter().for_each(|machine| self.share_zone(machine));
    }

    pub fn has_inherited(&self) -> bool {
        self.unheard.is_some()
    }

    /// How many nodes are expected that this controller has not heard from, once it knows.
    pub fn unheard_count(&self) -> Option<usize> {
        self.unheard.as_ref().map(BTreeMap::len)
    }

    /// Every node that is up, or is expected back.
    pub fn known_nodes(&self) -> KnownNodes {
        let heard = self.members.iter().filter(|(_, member)| !member.is_given_up);
        let heard = heard.map(|(at, Member { info, named_zone, .. })| {
            let (machine, zone) = (info.process.machine.clone(), named_zone.clone());
            (at.clone(), KnownNode { id: Some(info.id), machine, zone })
        });
        heard.chain(self.unheard.clone().unwrap_or_default()).collect()
    }

    /// The nodes that are expected back. Without the list of known nodes, one of each machine.
    pub fn silent(&self) -> Vec<Process> {
        let Some(unheard) = &self.unheard else { return self.missing().cloned().collect() };
        let unheard = unheard.iter().map(|(at, KnownNode { machine, .. })| Process {
            address: at.clone(),
            machine: machine.clone(),
            boot: BootId::default(),
        });
        let down = self.members().filter(|member| !member.is_up() && !member.is_given_up);
        down.map(|member| member.process().clone()).chain(unheard).collect()
    }

    /// What was measured under one placement says little about the next.
    pub fn forget_load(&mut self) {
        self.proxies_given_back = None;
        self.members.values_mut().for_each(|member| member.load = LoadAverages::default());
    }

    pub fn mark_down(&mut self, process: &Process, now: Instant) {
        match self.members.get_mut(&process.address) {
            Some(member) => {
                member.down_since.get_or_insert(now);
                let id = member.info.id;
                self.give_up_old_addresses(id);
            }
            None => _ = self.absent.insert(process.address.clone()),
        }
        self.missing.insert(process.machine.clone(), process.clone());
        self.note_change(now);
    }

    pub fn missing(&self) -> impl Iterator<Item = &Process> {
        self.missing.values()
    }

    /// Whether the node is expected back at this address, or may be.
    pub fn is_expected(&self, address: &Address) -> bool {
        match self.members.get(address) {
            Some(member) => !member.is_given_up,
            None => self.unheard.as_ref().is_none_or(|unheard| unheard.contains_key(address)),
        }
    }

    pub fn forget_missing(&mut self, is_given_up: impl Fn(&Machine) -> bool) {
        self.missing.retain(|machine, _| !is_given_up(machine));
    }

    /// Also brings probations up to date, and says whether anything has changed.
    pub fn set_problems(&mut self, problems: BTreeMap<Address, Problem>, now: Instant) -> bool {
        let mut has_changed = false;
        for (address, member) in &mut self.members {
            let (reported, machine) =
                (problems.get(address).copied(), &member.info.process.machine);
            // Only a log's work shows whether it is slow, so that verdict stands for the whole term.
            let was_slow_log =
                member.problem == Some(Problem::SlowLog) && self.probations.blame_of(machine) > 0;
            let problem = match reported {
                None | Some(Problem::Stalls) if was_slow_log => Some(Problem::SlowLog),
                _ => reported,
            };
            if std::mem::replace(&mut member.problem, problem) != problem {
                problem.inspect(|problem| tracing::warn!(node = %address, "a node {problem}"));
                has_changed = true;
            }
            let is_unreachable = problem == Some(Problem::Unreachable);
            member.unreachable_since =
                is_unreachable.then(|| member.unreachable_since.unwrap_or(now));
            // Lost packets may be why it seemed silent or stuck, and that verdict takes longer than a term.
            let is_charged = member.charged.is_some_and(|at| now - at < LOSS_VERDICT_TIME);
            let is_in_doubt = (is_charged || member.has_returned_within(LOSS_VERDICT_TIME))
                && member.report.links.lossy_peers as usize >= COPIES;
            let charge = match reported {
                None if is_in_doubt => Charge::Suspect,
                None => continue,
                Some(Problem::Unreachable | Problem::BrokenLinks) => Charge::Stuck,
                Some(problem) => Charge::Slow(problem),
            };
            self.probations.extend(machine, charge, now);
        }
        // So that a machine that comes back has its links tested before it gets a role.
        self.missing
            .keys()
            .for_each(|machine| self.probations.extend(machine, Charge::Suspect, now));
        self.probations.release_due(now) || has_changed
    }

    fn note_change(&mut self, now: Instant) {
        if now - self.last_change >= SETTLE {
            self.first_change = now;
        }
        self.last_change = now;
    }

    pub fn has_settled(&self, now: Instant) -> bool {
        now - self.last_change >= SETTLE || now - self.first_change >= SETTLE_MAX
    }

    /// Whether the node has only just come, although the roster is no longer left to settle.
    pub fn may_be_flapping(&self, member: &Member, now: Instant) -> bool {
        self.has_settled(now) && now - member.up_since < SETTLE
    }

    /// The node at `address`, whether it is up or down.
    pub fn get(&self, address: &Address) -> Option<&Member> {
        self.members.get(address)
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.members.values()
    }

    /// Those that did not answer the roll call. They may have been heard from since.
    pub fn absent(&self) -> impl Iterator<Item = &Address> {
        self.absent.iter()
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members().filter(|member| member.is_up())
    }

    /// The bytes that the whole cluster commits in a second.
    pub fn present_commit_rate(&self) -> f32 {
        self.up().map(|member| member.commit_rate).sum()
    }

    pub fn health(&self, process: &Process) -> Health {
        match self.members.get(&process.address) {
            Some(member) if member.is_up() && member.process() == process => Health::Up,
            None if !self.absent.contains(&process.address) => Health::Unheard,
            _ => Health::Gone,
        }
    }

    /// Puts the node's machine on probation: its other nodes may be in the same trouble, undiscovered.
    pub fn charge(&mut self, address: &Address, charge: Charge, now: Instant) {
        if let Some(member) = self.members.get_mut(address) {
            member.charged = Some(now);
            self.probations.charge(&member.process().machine, charge, now);
        }
    }

    /// So many machines may be slow in the same way by faults of their own.
    pub fn slow_machines_tolerated(&self) -> usize {
        (self.members.len() / NODES_PER_SLOW_MACHINE).max(COPIES - 1)
    }

    /// The node's problem, unless so many machines have lately been slow in the same way that the
    /// load or the network is to blame. Roles would then only chase whichever look well at the moment.
    pub fn problem_to_avoid(&self, member: &Member) -> Option<Problem> {
        let tolerated = self.slow_machines_tolerated();
        let is_common = |problem| self.probations.count(Charge::Slow(problem)) > tolerated;
        member.problem.filter(|&problem| !(problem.is_slowness() && is_common(problem)))
    }

    /// Whether it is worth a recovery to give the process a role.
    pub fn is_trusted(&self, process: &Process) -> bool {
        self.probations.blame_of(&process.machine) == 0
            && self.get(&process.address).is_some_and(|member| member.report.links.are_tested)
    }

    /// Whether a log there would stop all but clears and system transactions, or lately would have.
    /// Commits are admitted down to the reserve, so disks hover there, and logs must not follow each dip.
    pub fn is_full(&self, member: &Member) -> bool {
        self.is_low_on_disk(member)
            && member.last_full.is_some_and(|at| member.heard - at < FULL_REMEMBERED)
    }

    /// With a margin, so that a log that left a full disk does not soon move back.
    pub fn is_low_on_disk(&self, member: &Member) -> bool {
        member.report.disk_free_bytes < 2 * self.disk_reserve_bytes
    }

    /// The disk error that keeps the node from being a log. Storage's own does so only while enough other
    /// machines have none.
    pub fn log_disk_error<'a>(&self, member: &'a Member) -> Option<&'a String> {
        let error = member.report.disk_error.as_ref()?;
        let sound = self.up().filter(|it| it.report.disk_error.is_none());
        let is_needed = BTreeSet::from_iter(sound.map(|it| &it.process().machine)).len() < COPIES;
        (!(member.report.is_disk_error_of_storage && is_needed)).then_some(error)
    }

    /// Those on which a write has taken longer than `limit`, and is still not done.
    pub fn machines_with_stuck_disks(&self, limit: Duration) -> BTreeSet<&Machine> {
        let stuck = self.up().filter(|member| member.report.write_wait > limit);
        stuck.map(|member| &member.process().machine).collect()
    }

    pub fn highest_watermark(&self) -> BatchId {
        self.members().map(|member| member.report.watermark).max().unwrap_or_default()
    }

    /// Forgets the positions that a forced recovery has dropped, if they are beyond its `leap`.
    pub fn forget_dropped(&mut self, leap: BatchId) {
        let reported = self.members.values_mut().flat_map(|Member { report, .. }| {
            report.storage.iter_mut().map(|it| &mut it.applied).chain([&mut report.watermark])
        });
        let dropped = reported.chain([&mut self.committed]).filter(|it| **it > leap);
        dropped.for_each(|position| *position = BatchId::ORIGIN);
    }

    /// A clause for each node that cannot be a log.
    pub fn describe_unusable(&self) -> String {
        let describe = |member: &Member| match self.log_disk_error(member) {
            _ if !member.is_up() => Some(format!("; {} is down", member.process().address)),
            Some(error) => Some(format!("; {} says: {error}", member.process().address)),
            None => None,
        };
        self.members().filter_map(describe).collect()
    }
}
