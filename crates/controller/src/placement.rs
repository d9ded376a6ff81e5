//! Which nodes get which roles. Pure functions of the roster.
//!
//! A role that moves needs new connections, from every client or storage server. So of equally good nodes, a
//! role goes to the one that has it, and otherwise to one that has none, so that no other role must move.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::health::probation::Charge;
use ledgerline_protocol::{
    Address, ClusterState, Generation, Key, LogTeam, Process, ResolverPartition,
    limits::{COPIES, LOG_TEAM_SIZE},
    shard_map::Replica,
    spread,
    status::{NodeClass, NodeInfo, Problem},
};
use ledgerline_runtime::Instant;

use super::{
    roster::{Member, Roster},
    shape::Shape,
    zones,
};

/// The *front* is the proxies, the resolvers and the sequencer. A node that is busy with them for
/// more of its time than this would not bear shards as well.
const FRONT_LOAD_HEAVY: f32 = 0.25;

#[derive(Clone, Debug)]
pub struct Placement {
    pub sequencer: Process,
    pub proxies: Vec<Process>,
    pub resolvers: Vec<ResolverPartition>,
    pub teams: Vec<LogTeam>,
    /// It is the last of `teams`.
    pub has_order_team: bool,
}

/// How far a placement is from ideal, worst flaws first. Only lasting facts count, so that a change
/// which lowers it is not undone a moment later.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flaws {
    pub draining: usize,
    /// Teams that have too many [stand-ins](Roster::stand_ins).
    pub hideable_teams: usize,
    pub full_logs: usize,
    /// Teams of logs that would not survive the loss of some zone.
    unspread: usize,
    /// How far the numbers of proxies, resolvers and teams are from the [`Shape`] wanted.
    wrong_role_counts: usize,
    missing_logs: usize,
    /// Nodes of the storage class that have a role.
    wrong_class: usize,
    /// Roles beyond the first on each node.
    extra_roles: usize,
    beside_shards: usize,
}

/// What speaks against giving a node a role, worst first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Drawbacks {
    is_draining: bool,
    /// Only a log needs room on its disk.
    is_low_on_disk: bool,
    is_absent: bool,
    has_worse_than_stalls: bool,
    /// It has had a part in several failures in a row.
    keeps_failing: bool,
    /// It is slow in a way that many machines are, which stops no commits.
    has_common_slowness: bool,
    blame: u32,
    /// These may have ended a minute ago, so a machine that keeps failing now is worse.
    has_stalls: bool,
}

impl Placement {
    pub fn of(generation: &Generation) -> Self {
        let Generation { sequencer, proxies, resolvers, logs, .. } = generation.clone();
        Self {
            sequencer,
            proxies,
            resolvers,
            teams: logs.teams,
            has_order_team: logs.has_order_team,
        }
    }

    /// `None` without three machines that can be logs.
    pub fn choose(
        roster: &Roster,
        cluster_state: &ClusterState,
        controller: &Address,
        time_limit: Duration,
        now: Instant,
    ) -> Option<Self> {
        let held = cluster_state.generation.as_ref().map(seats).unwrap_or_default();
        let mut assignment = Assignment::new(roster, controller, held);
        assignment.stand_ins.extend(roster.possible_stand_ins(cluster_state));
        let blame = |member: &Member| roster.probations.blame_of(&member.process().machine);
        let is_worse_than_stalls = |problem| problem != Problem::Stalls;
        let drawbacks = |member: &Member| Drawbacks {
            is_draining: member.is_draining(&cluster_state.configuration),
            is_low_on_disk: false,
            is_absent: member.is_absent(time_limit, now),
            has_worse_than_stalls: roster
                .problem_to_avoid(member)
                .is_some_and(is_worse_than_stalls),
            keeps_failing: blame(member) > Charge::Stuck.blame(),
            has_common_slowness: member.problem.is_some_and(is_worse_than_stalls),
            has_stalls: member.problem == Some(Problem::Stalls),
            blame: blame(member),
        };
        let rank = |member: &Member, roles: usize| {
            let class = member.info.class;
            (drawbacks(member), class == NodeClass::Storage, roles, class == NodeClass::Any)
        };

        // Any one proxy or resolver can stop a generation. So it is better to have fewer than to have one on
        // a machine that has had a part in several failures in a row, even if only as the accuser.
        let is_fit = |member: &&Member| {
            drawbacks(member) < Drawbacks { is_absent: true, ..Drawbacks::default() }
                && roster.problem_to_avoid(member).is_none()
                && !drawbacks(member).keeps_failing
        };
        let shape = Shape::wanted(roster, cluster_state).within(roster.up().filter(is_fit).count());
        // With one proxy, its sequencer and resolver are best on the same node: no hop at all.
        let together = shape.proxies == 1;
        // Logs are placed first, to get the best disks, unless the front's one node is the busier.
        let early = (together && has_heavy_front(roster, cluster_state))
            .then(|| assignment.assign(Seat::Sequencer, 1, rank, |_| true))
            .flatten();
        // Each node that shares a hung disk would fail one more attempt to recover.
        let stuck = roster.machines_with_stuck_disks(time_limit);
        let is_stuck = |member: &Member| stuck.contains(&member.process().machine);
        let rank_as_log = |member: &Member, roles| {
            let drawbacks =
                Drawbacks { is_low_on_disk: roster.is_low_on_disk(member), ..drawbacks(member) };
            (is_stuck(member), member.report.disk_error.is_some(), drawbacks, rank(member, roles))
        };
        // If some log must go on a nearly full disk anyway, only a full disk is worse.
        let roomy = roster.up().filter(|member| !roster.is_low_on_disk(member));
        let is_room_scarce =
            BTreeSet::from_iter(roomy.map(|it| &it.process().machine)).len() < COPIES;
        // Fewer teams are better than one that cannot work.
        let is_spare = |member: &Member| {
            !is_stuck(member)
                && (!roster.is_low_on_disk(member) || is_room_scarce && !roster.is_full(member))
                && drawbacks(member)
                    < Drawbacks { blame: Charge::Stuck.blame(), ..Drawbacks::default() }
        };
        let team_count = shape.teams_of_all_kinds(roster, cluster_state);
        let mut teams = assignment.assign_teams(roster, team_count, rank_as_log, is_spare)?;
        let has_order_team = teams.len() > shape.teams;

        // The front needs no room on its disk, so it leaves the last nodes that have some to the fourth logs.
        let is_log = |member: &Member| teams.iter().flatten().any(|log| log == member.process());
        let are_few_left =
            roster.up().filter(|it| is_spare(it) && !is_log(it)).count() <= teams.len();
        let is_kept = |member: &Member| are_few_left && (is_spare(member) || is_stuck(member));
        // A cluster that needs several proxies would be held back by a node with two roles.
        let rank = |member: &Member, roles: usize| {
            let (drawbacks, is_storage, roles, is_any) = rank(member, roles);
            (
                drawbacks,
                if together { 0 } else { roles },
                is_storage,
                roles,
                is_any,
                is_kept(member),
            )
        };
        // A proxy sends every byte four times, so two are too many for one machine's network.
        assignment.sort(rank);
        assignment.spread();
        let front = match together {
            true => Some(
                early.or_else(|| assignment.assign(Seat::Sequencer, 1, rank, |_| true))?.pop()?,
            ),
            false => None,
        };
        // Everybody waits for the sequencer and the resolvers, so they are placed before the proxies.
        let resolvers = match &front {
            Some(front) if shape.resolvers == 1 => vec![front.clone()],
            _ => assignment.assign(Seat::Resolver, shape.resolvers, rank, |_| true)?,
        };
        let sequencer = match (&front, &resolvers[..]) {
            (Some(only), _) | (None, [only]) => only.clone(),
            _ => assignment.assign(Seat::Sequencer, 1, rank, |_| true)?.pop()?,
        };
        let proxies = match front {
            Some(front) => vec![front],
            None => assignment.assign(Seat::Proxy, shape.proxies, rank, |_| true)?,
        };
        // A fourth log is never on the sequencer's node, and on a resolver's only if no other is
        // left. Commits wait for those nodes anyway, so there it covers only for a slow disk.
        let is_candidate = |it: &Member| is_spare(it) && *it.process() != sequencer;
        let rank_as_fourth =
            |it: &Member, roles| (resolvers.contains(it.process()), rank_as_log(it, roles));
        assignment.add_fourth_logs(&mut teams, rank_as_fourth, is_candidate);
        let resolvers = match cluster_state.generation.as_ref().map(|it| &it.resolvers) {
            // Reports are partial around a recovery, and lopsided ranges are cut anew without one.
            Some(old) if old.len() == resolvers.len() => in_same_ranges(old, &resolvers),
            _ => in_new_ranges(roster, cluster_state, resolvers),
        };
        Some(Self { sequencer, proxies, resolvers, teams, has_order_team })
    }

    pub fn flaws(&self, roster: &Roster, cluster_state: &ClusterState) -> Flaws {
        let configuration = &cluster_state.configuration;
        let shape = Shape::wanted(roster, cluster_state);
        let front: BTreeSet<_> = self.front().collect();
        let mut roles = BTreeMap::<&Address, usize>::new();
        for process in self.teams.iter().flatten().chain(front) {
            *roles.entry(&process.address).or_default() += 1;
        }
        let members = || roles.keys().filter_map(|address| roster.get(address));
        let logs = self.teams.iter().flatten().filter_map(|log| roster.get(&log.address));
        let stand_ins = roster.stand_ins();
        let wants_order_team = shape.teams_of_all_kinds(roster, cluster_state) > shape.teams;
        Flaws {
            draining: members().filter(|member| member.is_draining(configuration)).count(),
            hideable_teams: self.teams.iter().filter(|team| is_hideable(&stand_ins, *team)).count(),
            full_logs: logs.filter(|member| roster.is_full(member)).count(),
            unspread: self.teams.iter().filter(|team| !zones::is_spread(roster, team)).count(),
            wrong_role_counts: shape.proxies.abs_diff(self.proxies.len())
                + shape.resolvers.abs_diff(self.resolvers.len())
                + shape.teams.abs_diff(self.teams.len() - usize::from(self.has_order_team))
                + usize::from(wants_order_team && !self.has_order_team),
            missing_logs: self.teams.iter().map(|team| LOG_TEAM_SIZE - team.len()).sum(),
            wrong_class: members().filter(|member| member.info.class == NodeClass::Storage).count(),
            extra_roles: roles.values().map(|count| count - 1).sum(),
            beside_shards: members().filter(|member| member.info.class == NodeClass::Any).count(),
        }
    }

    /// Every process with a role other than a log's, once for each role.
    pub fn front(&self) -> impl Iterator<Item = &Process> {
        let resolvers = self.resolvers.iter().map(|partition| &partition.process);
        self.proxies.iter().chain(resolvers).chain([&self.sequencer])
    }

    pub fn processes(&self) -> BTreeSet<&Process> {
        self.teams.iter().flatten().chain(self.front()).collect()
    }
}

/// Whether mounting the volumes of `stand_ins` would take away more of these logs than a team can lose.
fn is_hideable<'a>(
    stand_ins: &BTreeSet<&Address>,
    logs: impl IntoIterator<Item = &'a Process>,
) -> bool {
    logs.into_iter().filter(|log| stand_ins.contains(&log.address)).count() >= COPIES
}

/// Whether the proxy's node, with its sequencer and resolver, has more to do than a log.
fn has_heavy_front(roster: &Roster, cluster_state: &ClusterState) -> bool {
    let load = |process: &Process| roster.get(&process.address).map_or(0.0, |m| m.recent_load);
    cluster_state.generation.as_ref().is_some_and(|generation| {
        let logs = generation.logs.teams.iter().flatten().map(load);
        load(&generation.proxies[0]) > logs.fold(1.0, f32::min).max(FRONT_LOAD_HEAVY)
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Seat {
    Sequencer,
    Resolver,
    Proxy,
    /// In this team, to which its proxies and storage servers are connected.
    Log(usize),
}

/// The roles of each node.
fn seats(generation: &Generation) -> BTreeMap<&Process, Vec<Seat>> {
    let Generation { sequencer, proxies, resolvers, logs, .. } = generation;
    let mut seats = BTreeMap::<_, Vec<_>>::new();
    let teams = logs.teams.iter().enumerate();
    let logs = teams.flat_map(|(team, logs)| logs.iter().map(move |it| (it, Seat::Log(team))));
    logs.chain(proxies.iter().map(|it| (it, Seat::Proxy)))
        .chain(resolvers.iter().map(|it| (&it.process, Seat::Resolver)))
        .chain([(sequencer, Seat::Sequencer)])
        .for_each(|(process, seat)| seats.entry(process).or_default().push(seat));
    seats
}

/// The nodes that are up, each with the number of roles that it has been given so far.
struct Assignment<'a> {
    candidates: Vec<(&'a Member, usize)>,
    controller: &'a Address,
    stand_ins: BTreeSet<&'a Address>,
    /// The [`seats`] of the generation that ends.
    held: BTreeMap<&'a Process, Vec<Seat>>,
}

impl<'a> Assignment<'a> {
    /// Lines the nodes up in the order that decides among equals.
    fn new(
        roster: &'a Roster,
        controller: &'a Address,
        held: BTreeMap<&'a Process, Vec<Seat>>,
    ) -> Self {
        let mut members: Vec<_> = roster.up().collect();
        members.sort_by(|a, b| a.recent_load.total_cmp(&b.recent_load));
        members
            .sort_by_key(|m| (m.process().address == *controller, !held.contains_key(m.process())));
        let mut this = Self {
            candidates: members.into_iter().map(|member| (member, 0)).collect(),
            controller,
            stand_ins: roster.stand_ins(),
            held,
        };
        this.spread();
        this
    }

    /// Puts each machine's first node before any machine's second, so that the next roles to be
    /// assigned share no disk or network card.
    fn spread(&mut self) {
        let mut seen = BTreeMap::<_, usize>::new();
        let place = |(member, roles): (&'a Member, usize)| {
            let nth = seen.entry((&member.process().machine, member.info.class as u8)).or_default();
            *nth += 1;
            ((member.process().address == *self.controller, *nth), (member, roles))
        };
        let mut placed: Vec<_> = self.candidates.iter().copied().map(place).collect();
        placed.sort_by_key(|&(place, _)| place);
        self.candidates = placed.into_iter().map(|(_, candidate)| candidate).collect();
    }

    fn sort<K: Ord>(&mut self, rank: impl Fn(&Member, usize) -> K) {
        self.candidates.sort_by_cached_key(|(member, roles)| rank(member, *roles));
    }

    /// Gives one more role to the best `count` nodes that `suits` accepts, asking it in rank order.
    fn assign<K: Ord>(
        &mut self,
        seat: Seat,
        count: usize,
        rank: impl Fn(&Member, usize) -> K,
        mut suits: impl FnMut(&Member) -> bool,
    ) -> Option<Vec<Process>> {
        self.candidates.sort_by_cached_key(|(member, roles)| {
            let held = self.held.get(member.process());
            let is_new = !held.is_some_and(|it| it.contains(&seat));
            (rank(member, *roles), is_new, held.is_some(), is_new.then(|| member.withheld_tenths()))
        });
        let suited = self.candidates.iter_mut().filter(|(member, _)| suits(member));
        let chosen: Vec<_> = suited.take(count).collect();
        let give = |(member, roles): &mut (&Member, usize)| {
            *roles += 1;
            member.process().clone()
        };
        (chosen.len() == count).then(|| chosen.into_iter().map(give).collect())
    }

    /// From one to `count` teams of logs. All but the first take only nodes that `is_spare`
    /// accepts.
    fn assign_teams<K: Ord>(
        &mut self,
        roster: &Roster,
        count: usize,
        rank: impl Fn(&Member, usize) -> K,
        is_spare: impl Fn(&Member) -> bool,
    ) -> Option<Vec<LogTeam>> {
        let (mut teams, stand_ins) = (Vec::<LogTeam>::new(), self.stand_ins.clone());
        let stays_in_sight = |members: &[NodeInfo], member: &Member| {
            !is_hideable(&stand_ins, members.iter().chain([&member.info]).map(|it| &it.process))
        };
        while teams.len() < count {
            let is_free = |member: &Member| {
                roster.log_disk_error(member).is_none()
                    && !teams.iter().flatten().any(|log| log == member.process())
            };
            // Zones count for more than classes, but not for more than health.
            let mut members = Vec::new();
            let seat = Seat::Log(teams.len());
            let spread = self.assign(seat, COPIES, &rank, |member| {
                let suits = is_free(member)
                    && is_spare(member)
                    && zones::may_join(&members, &member.info)
                    && stays_in_sight(&members, member);
                members.extend(suits.then(|| member.info.clone()));
                suits
            });
            // Two stand-ins may have taken the only sound machines that have other nodes. Then those go first.
            let unspread = |(must_be_spare, are_stand_ins_last): (bool, bool)| {
                let is_last =
                    |it: &Member| are_stand_ins_last && stand_ins.contains(&it.process().address);
                let rank = |member: &Member, roles| (is_last(member), rank(member, roles));
                let mut members = Vec::<NodeInfo>::new();
                self.assign(seat, COPIES, rank, |member| {
                    let suits = is_free(member)
                        && (teams.is_empty() && !must_be_spare || is_spare(member))
                        && members.iter().all(|it| it.process.machine != member.process().machine)
                        && stays_in_sight(&members, member);
                    members.extend(suits.then(|| member.info.clone()));
                    suits
                })
            };
            let ways = [(true, false), (true, true), (false, false), (false, true)];
            let team = spread.or_else(|| ways.into_iter().find_map(unspread));
            match team {
                Some(team) => teams.push(team),
                None if teams.is_empty() => return None,
                None => break,
            }
        }
        Some(teams)
    }

    fn add_fourth_logs<K: Ord>(
        &mut self,
        teams: &mut [LogTeam],
        rank: impl Fn(&Member, usize) -> K,
        is_spare: impl Fn(&Member) -> bool,
    ) {
        let stand_ins = self.stand_ins.clone();
        for team in 0..teams.len() {
            let nodes = self.candidates.iter().map(|(member, _)| &member.info);
            let members: Vec<_> =
                nodes.filter(|it| teams[team].contains(&it.process)).cloned().collect();
            let fourth = self.assign(Seat::Log(team), LOG_TEAM_SIZE - COPIES, &rank, |member| {
                member.report.disk_error.is_none()
                    && is_spare(member)
                    && !teams.iter().flatten().any(|log| log == member.process())
                    && zones::may_join(&members, &member.info)
                    && !is_hideable(&stand_ins, teams[team].iter().chain([member.process()]))
            });
            teams[team].extend(fourth.into_iter().flatten());
        }
    }
}

/// The `old` ranges, each with its old resolver if that is among the as many `resolvers`.
fn in_same_ranges(old: &[ResolverPartition], resolvers: &[Process]) -> Vec<ResolverPartition> {
    let mut newcomers = resolvers.iter().filter(|&new| old.iter().all(|it| it.process != *new));
    let mut partitions = old.to_vec();
    for vacant in partitions.iter_mut().filter(|it| !resolvers.contains(&it.process)) {
        vacant.process = newcomers.next().expect("one has come for each that left").clone();
    }
    partitions
}

pub(super) fn in_new_ranges(
    roster: &Roster,
    cluster_state: &ClusterState,
    resolvers: Vec<Process>,
) -> Vec<ResolverPartition> {
    let begins = resolver_begins(roster, cluster_state, resolvers.len());
    let partition = |(begin, process)| ResolverPartition { begin, process };
    begins.into_iter().zip(resolvers).map(partition).collect()
}

/// Cuts the key space so that each resolver gets an equal part of the recent work.
fn resolver_begins(roster: &Roster, cluster_state: &ClusterState, resolvers: usize) -> Vec<Key> {
    let partitions = cluster_state.generation.iter().flat_map(|generation| &generation.resolvers);
    if let Some(begins) = roster.key_load.cut(resolvers) {
        return begins;
    }
    if partitions.clone().count() == resolvers {
        return partitions.map(|partition| partition.begin.clone()).collect();
    }
    // With nothing to go by, cut evenly by the first two bytes.
    let cut = |partition: usize| {
        Key::from(((partition * 0xff00 / resolvers) as u16).to_be_bytes().to_vec())
    };
    [Key::new()].into_iter().chain((1..resolvers).map(cut)).collect()
}

/// Three storage servers on different machines, and if possible in different zones.
pub fn founders(roster: &Roster) -> Option<Vec<Replica>> {
    let (mut machines, mut ids) = (BTreeSet::new(), BTreeSet::new());
    let servers = roster.up().map(|member| &member.info);
    let servers = servers.filter(|info| info.class != NodeClass::Pipeline);
    // Copies of one data folder have one id, and the shard map would take them for one server.
    let servers = servers.filter(|info| {
        !ids.contains(&info.id) && machines.insert(&info.process.machine) && ids.insert(info.id)
    });
    Some(spread(servers).get(..COPIES)?.iter().map(|info| info.replica()).collect())
}
