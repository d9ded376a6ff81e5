//! How many proxies, resolvers and teams of logs a cluster should have.
//!
//! A *wide* cluster, with [`WIDE_FROM`] nodes for the pipeline, uses them whether or not it has load. Its
//! peak is twenty times what one node carries, and roles that are added under load come seconds too late.
//!
//! In any other, the counts follow the load, since every further role lengthens every commit. It begins
//! with a *lone front*, where one node is sequencer, proxy and resolver, and one team. Counts grow on the
//! load of a few seconds, as far as there are spare nodes. They shrink on a longer average, and the
//! thresholds are far apart. A change of teams takes a recovery, so those go by a peak that fades slowly.
//!
//! Where many nodes share few cores, nothing grows: a node that waits for a core looks busy, and more
//! roles would only make it wait longer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::{
    health::probation::Charge,
    pacing::{
        rounds::{self, NodeLoad},
        stream,
    },
};
use ledgerline_protocol::{
    ClusterState, Configuration, Generation, Process,
    limits::LOG_TEAM_SIZE,
    status::{Cores, NodeClass},
};

use super::roster::{Member, Roster};

/// A role's nodes are overworked or underworked beyond these shares of their time.
const LOAD_HIGH: f32 = 0.7;
const LOAD_LOW: f32 = 0.3;
/// What a change aims for.
const LOAD_WANTED: f32 = 0.5;
/// A resolver away from the sequencer costs a round trip, and another team a recovery, so those wait for this load.
const LOAD_FULL: f32 = 0.85;
/// Rounds keep a lone front busy at half of what it can carry, and to part it costs two round trips. So it
/// parts only on two of four signs: these loads over the short and the long period, several seconds at a
/// full one, and a queue of commits.
const LOAD_SATURATED: [f32; 2] = [0.94, 0.9];
/// A node is no spare if those that share its cores are busy for more than this part of them.
const SHARED_CORES_LOAD_MAX: f32 = 0.4;
/// A node with shards takes no role above this load.
const LOAD_OF_A_SPARE_MAX: f32 = 0.6;
/// Committed bytes a second, since a network card or a disk can fill before a thread. A proxy sends
/// each byte four times.
const PROXY_BYTES: Thresholds = Thresholds { low: 18e6, wanted: 36e6, high: 45e6 };
const TEAM_BYTES_FULL: f32 = 110e6;
/// In full teams.
const TEAM_WORK: Thresholds = Thresholds { low: 0.2, wanted: 0.72, high: 1.0 };
/// Each of these nodes must have a core to itself.
const WIDE_FROM: usize = 20;
/// What a wide cluster has for each [`WIDE_FROM`] nodes. That leaves three for the sequencer, an order team and spares.
const WIDE_UNIT: Shape = Shape { proxies: 6, resolvers: 3, teams: 2 };
/// No role grows beyond this by itself. The sequencer has messages for each in every round.
const AUTOMATIC_MAX: usize = 64;
/// With more nodes than this for each core, and more than [`CROWD_NODES_MIN`] in all, nothing grows.
const NODES_FOR_EACH_CORE_MAX: usize = 4;
const CROWD_NODES_MIN: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub proxies: usize,
    pub resolvers: usize,
    /// Those that hold batches.
    pub teams: usize,
}

impl Shape {
    const LEAST: Self = Self { proxies: 1, resolvers: 1, teams: 1 };

    pub fn wanted(roster: &Roster, cluster_state: &ClusterState) -> Self {
        let automatic = cluster_state.generation.as_ref().map_or(Self::LEAST, |generation| {
            Self::wide(roster, &cluster_state.configuration, Self::of(generation)).unwrap_or_else(
                || {
                    let spares =
                        if is_crowded(roster) { Vec::new() } else { spares(roster, cluster_state) };
                    Load { roster, generation }.shape(&spares)
                },
            )
        });
        automatic.unless_configured(cluster_state)
    }

    pub fn of(Generation { proxies, resolvers, logs, .. }: &Generation) -> Self {
        Self { proxies: proxies.len(), resolvers: resolvers.len(), teams: logs.batch_teams().len() }
    }

    /// `None` unless the cluster is wide. Its `present` counts grow by the nodes that are well, and shrink
    /// only by those that are gone for good, so that neither a failure nor a new controller changes them.
    fn wide(roster: &Roster, configuration: &Configuration, present: Self) -> Option<Self> {
        let sharing = nodes_by_cores(roster.members().filter(|member| !member.is_given_up));
        let core_share = |member: &Member| {
            member.report.cores.map_or(1.0, |it| (it.count as f32 / sharing[&it] as f32).min(1.0))
        };
        let kept = roster.members().filter(|it| {
            it.info.class == NodeClass::Pipeline
                && !it.is_given_up
                && !configuration.excluded.contains(&it.process().machine)
        });
        let well = kept.clone().filter(|it| it.is_up() && is_well(roster, configuration, it));
        let [well, kept] = [well.map(core_share).sum(), kept.map(core_share).sum()]
            .map(|cores: f32| cores.round() as usize);
        // A tenth more, so that a machine can be excluded for a while.
        let at_most = roster.unheard_count().map_or(usize::MAX, |it| (kept + it) * 11 / 10);
        let count = |role: fn(Self) -> usize| {
            let on = |nodes: usize| nodes.saturating_mul(role(WIDE_UNIT)) / WIDE_FROM;
            role(present).clamp(on(well), on(at_most)).min(AUTOMATIC_MAX)
        };
        let was_wide = present.teams >= WIDE_UNIT.teams && present.resolvers >= WIDE_UNIT.resolvers;
        (well >= WIDE_FROM || was_wide && at_most >= WIDE_FROM).then(|| Self {
            proxies: count(|it| it.proxies),
            resolvers: count(|it| it.resolvers),
            teams: count(|it| it.teams),
        })
    }

    /// With an operator's counts in place of its own.
    pub fn unless_configured(self, ClusterState { configuration, .. }: &ClusterState) -> Self {
        let count = |configured: Option<u32>, own| configured.map_or(own, |count| count as usize);
        Self {
            proxies: count(configuration.proxies, self.proxies),
            resolvers: count(configuration.resolvers, self.resolvers),
            teams: count(configuration.log_teams, self.teams),
        }
    }

    /// One more than `teams` if there should be an order team. That spares the sequencer a message to each log in each
    /// round, and costs a commit a second sync. A standby's batches come from its sequencer anyway.
    pub fn teams_of_all_kinds(self, roster: &Roster, cluster_state: &ClusterState) -> usize {
        let nodes = roster.up().filter(|it| !it.is_draining(&cluster_state.configuration)).count();
        let is_wanted = roster.order_team_from.is_some_and(|from| self.teams >= from)
            && nodes >= (self.teams + 1) * LOG_TEAM_SIZE
            && cluster_state.site().is_none_or(|site| !site.is_standby());
        self.teams + usize::from(is_wanted)
    }

    /// A node has at most one role of a kind, so any more than `fit` would go to unfit nodes.
    pub fn within(self, fit: usize) -> Self {
        let count = |wanted: usize| wanted.min(fit).max(1);
        Self { proxies: count(self.proxies), resolvers: count(self.resolvers), ..self }
    }
}

/// How many of the `nodes` share each set of cores.
fn nodes_by_cores<'a>(nodes: impl Iterator<Item = &'a Member>) -> BTreeMap<Cores, usize> {
    let mut sharing = BTreeMap::new();
    nodes.filter_map(|it| it.report.cores).for_each(|it| *sharing.entry(it).or_default() += 1);
    sharing
}

/// How many cores the `nodes` have in all, if each of them knows.
fn cores<'a>(nodes: impl Iterator<Item = &'a Member>) -> Option<u32> {
    let sets: Option<BTreeSet<_>> = nodes.map(|member| member.report.cores).collect();
    sets.map(|all| all.iter().map(|it| it.count).sum())
}

/// How much the logs have lately had to do, in full teams.
pub fn team_work(roster: &Roster, cluster_state: &ClusterState) -> f32 {
    let work = |generation| Load { roster, generation }.team_work()[0];
    cluster_state.generation.as_ref().and_then(work).unwrap_or(0.0)
}

fn is_well(roster: &Roster, configuration: &Configuration, member: &Member) -> bool {
    roster.problem_to_avoid(member).is_none()
        && !member.is_draining(configuration)
        && roster.probations.blame_of(&member.process().machine) < Charge::Stuck.blame()
}

/// The nodes that have no role in the pipeline, and may be given one.
pub fn unemployed<'a>(roster: &'a Roster, cluster_state: &ClusterState) -> Vec<&'a Member> {
    let dismissed = cluster_state.generation.iter().flat_map(|generation| &generation.dismissed);
    let taken = BTreeSet::from_iter(cluster_state.pipeline().chain(dismissed));
    let is_free =
        |it: &&Member| it.info.class != NodeClass::Storage && !taken.contains(it.process());
    roster
        .up()
        .filter(is_free)
        .filter(|it| is_well(roster, &cluster_state.configuration, it))
        .collect()
}

/// Those of the [`unemployed`] that have the time for a role.
pub fn spares<'a>(roster: &'a Roster, cluster_state: &ClusterState) -> Vec<&'a Member> {
    let mut busy = BTreeMap::<_, f32>::new();
    roster.up().for_each(|it| *busy.entry(it.report.cores).or_default() += it.recent_load);
    let has_core = |Member { report, recent_load, .. }: &Member| {
        let others = busy[&report.cores] - recent_load;
        report.cores.is_none_or(|cores| others <= SHARED_CORES_LOAD_MAX * cores.count as f32)
    };
    let has_time = |member: &&Member| {
        has_core(member)
            && (member.info.class == NodeClass::Pipeline
                || member.recent_load < LOAD_OF_A_SPARE_MAX)
    };
    unemployed(roster, cluster_state).into_iter().filter(has_time).collect()
}

/// See [`rounds::load_percent`].
pub fn load_percent(roster: &Roster, cluster_state: &ClusterState) -> u8 {
    let pipeline = BTreeSet::from_iter(cluster_state.pipeline());
    // With many roles, short rounds alone fill the sequencer, so its load counts at once.
    let parted = cluster_state.generation.as_ref().filter(|it| !it.has_lone_front());
    let busy = |member: &Member| match parted.is_some_and(|it| it.sequencer == *member.process()) {
        true => member.recent_load.max(member.report.busy),
        false => member.recent_load,
    };
    rounds::load_percent(&Vec::from_iter(roster.up().map(|member| NodeLoad {
        busy: busy(member),
        is_in_pipeline: pipeline.contains(member.process()),
        cores: member.report.cores,
    })))
}

/// See [`stream::interval`].
pub fn stream_interval(roster: &Roster, cluster_state: &ClusterState) -> Duration {
    let servers = roster.up().filter(|member| member.report.storage.is_some()).count();
    let teams = cluster_state.generation.as_ref().map_or(1, |it| it.logs.batch_teams().len());
    stream::interval(servers, teams, cores(roster.up()), load_percent(roster, cluster_state))
}

pub fn is_crowded(roster: &Roster) -> bool {
    roster.up().count() > CROWD_NODES_MIN
        && nodes_by_cores(roster.up())
            .iter()
            .any(|(cores, &nodes)| nodes > NODES_FOR_EACH_CORE_MAX * cores.count as usize)
}

/// How many of a cluster's nodes to keep free of shards. In a small cluster that would leave too
/// few for storage, but from ten nodes up, commits that queue behind reads cost more.
pub fn pipeline_nodes_wanted(nodes: usize) -> usize {
    // A team, and a front that has parted.
    const LEAST: usize = LOG_TEAM_SIZE + 3;
    // About as many as one sequencer can keep busy.
    const MOST: usize = 94;
    if nodes < 10 { 0 } else { (nodes / 5).clamp(LEAST, MOST).min(nodes / 2) }
}

/// For the work of one proxy, resolver or team.
#[derive(Clone, Copy)]
struct Thresholds {
    low: f32,
    wanted: f32,
    high: f32,
}

impl Thresholds {
    const fn of_time(high: f32) -> Self {
        Self { low: LOAD_LOW, wanted: LOAD_WANTED, high }
    }

    /// How many there should be in place of `count`, which have had so much work in all over a short
    /// and a long period, if that is known.
    fn count(self, count: usize, [short, long]: [Option<f32>; 2]) -> usize {
        let fitting = |work: f32| ((work / self.wanted).ceil() as usize).max(1);
        match (short, long) {
            (Some(short), _) if short >= self.high * count as f32 => {
                fitting(short).min(AUTOMATIC_MAX).max(count)
            }
            (Some(short), Some(long)) if short.max(long) < self.low * count as f32 => {
                fitting(short.max(long))
            }
            _ => count,
        }
    }
}

struct Load<'a> {
    roster: &'a Roster,
    generation: &'a Generation,
}

impl Load<'_> {
    fn shape(&self, spares: &[&Member]) -> Shape {
        let Generation { proxies, resolvers, logs, .. } = self.generation;
        // A log competes with shards for the disk, so few nodes that have shards count for a team.
        let with_shards = spares.iter().filter(|it| it.info.class == NodeClass::Any).count();
        let mut left = spares.len();
        let mut within_spares = |wanted: usize, count: usize, nodes: usize, kept: usize| {
            let wanted = wanted.min(count + left.saturating_sub(kept) / nodes);
            left -= wanted.saturating_sub(count) * nodes;
            wanted
        };
        Shape {
            resolvers: within_spares(self.resolvers(), resolvers.len(), 1, 0),
            proxies: within_spares(self.proxies(), proxies.len(), 1, 0),
            teams: within_spares(
                self.teams(),
                logs.batch_teams().len(),
                LOG_TEAM_SIZE,
                with_shards * 3 / 4,
            ),
        }
    }

    /// How busy the `holders` are together, over the short and the long period.
    fn time_of<'p>(&self, holders: impl Iterator<Item = &'p Process> + Clone) -> [Option<f32>; 2] {
        let loads = holders.map(|holder| self.roster.get(&holder.address).map(|it| it.load));
        [loads.clone().map(|it| it?.short()).sum(), loads.map(|it| it?.long()).sum()]
    }

    /// The committed bytes a second, for each period in which `time` is known.
    fn bytes(&self, time: [Option<f32>; 2]) -> [Option<f32>; 2] {
        time.map(|known| known.map(|_| self.roster.present_commit_rate()))
    }

    fn proxies(&self) -> usize {
        let proxies = &self.generation.proxies;
        let (count, time) = (proxies.len(), self.time_of(proxies.iter()));
        let is_under = |load| time.iter().all(|it| it.is_some_and(|it| it < load));
        if let [only] = &proxies[..] {
            let Some(member) = self.roster.get(&only.address) else { return 1 };
            let has_queue = !member.report.commit_wait.is_zero();
            let signs = [
                time[0] >= Some(LOAD_SATURATED[0]),
                time[1] >= Some(LOAD_SATURATED[1]),
                member.recent_load >= LOAD_FULL,
                has_queue,
            ];
            let is_full = signs.into_iter().filter(|&sign| sign).count() >= 2;
            return if is_full { PROXY_BYTES.count(2, self.bytes(time)).max(2) } else { 1 };
        }
        // The last two may have parted for their networks' sake, so they join only when idle. But
        // thresholds that are far apart keep a number which load has chosen, not an operator's.
        if is_under(if self.roster.proxies_given_back.is_some() { LOAD_FULL } else { LOAD_LOW }) {
            return 1;
        }
        let by_time = Thresholds::of_time(LOAD_HIGH).count(count, time);
        by_time.max(PROXY_BYTES.count(count, self.bytes(time))).max(2)
    }

    fn resolvers(&self) -> usize {
        let Generation { sequencer, proxies, resolvers, .. } = self.generation;
        let (count, holders) = (resolvers.len(), resolvers.iter().map(|it| &it.process));
        let time = self.time_of(holders.clone());
        if count == 1 {
            // It shares the sequencer's node, which first gives up its proxy.
            return if proxies.len() == 1 {
                1
            } else {
                Thresholds::of_time(LOAD_FULL).count(1, time)
            };
        }
        let [_, both] = self.time_of(holders.chain([sequencer]));
        let least = if both.is_some_and(|it| it < LOAD_HIGH) { 1 } else { 2 };
        Thresholds::of_time(LOAD_HIGH).count(count, time).max(least)
    }

    fn teams(&self) -> usize {
        let ([short, long], count) = (self.team_work(), self.generation.logs.batch_teams().len());
        let remembered = long.map(|it| it.max(self.roster.team_work.value));
        let [needed, at_peak] = [long, remembered].map(|it| TEAM_WORK.count(count, [short, it]));
        needed.max(at_peak.min(self.teams_worth_keeping()))
    }

    /// Logs that do not fit on the pipeline's nodes take memory and syncs from shards, which costs more than a
    /// recovery. So their teams go once the peak's bytes have ebbed.
    fn teams_worth_keeping(&self) -> usize {
        let teams = self.generation.logs.batch_teams();
        let logs = teams.iter().flatten().filter_map(|log| self.roster.get(&log.address));
        let fitting = logs.clone().filter(|it| it.info.class == NodeClass::Pipeline).count();
        match fitting > 0 && self.roster.commit_rate.has_ebbed() {
            true => teams.len() * fitting / logs.count(),
            false => teams.len(),
        }
    }

    /// In full teams, over the short and the long period.
    fn team_work(&self) -> [Option<f32>; 2] {
        let logs = self.generation.logs.batch_teams().iter().flatten();
        // The time of a node with shards says nothing of its log.
        let mut members = logs.clone().filter_map(|log| self.roster.get(&log.address));
        let is_timed = members.all(|member| member.info.class == NodeClass::Pipeline);
        let by_time =
            |all: f32| if is_timed { all / LOG_TEAM_SIZE as f32 / LOAD_FULL } else { 0.0 };
        let by_bytes = self.roster.present_commit_rate() / TEAM_BYTES_FULL;
        self.time_of(logs).map(|all| Some(by_time(all?).max(by_bytes)))
    }
}
