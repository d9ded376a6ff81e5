//! Moves shards to bring each server's bytes near its [target](super::targets), and to take work off
//! servers that are short of time.
//!
//! Each server has a *cost*: the square of its bytes, plus the square of the work that it has beyond a
//! little more than its part of all work. A move is made only if it lowers the sum of all costs by
//! more than a margin. So balancing ends, and bytes and work cannot undo each other.
//! Loads count where shards are going, so moves under way are not made twice.
//!
//! Work can always speak against a move. It speaks for one only if a server that the shard leaves is
//! short of time, and the shard's work has lasted longer than the move will take. Work is counted and
//! not timed, so a machine that is merely slow for a while sheds nothing.
//!
//! Loads that change faster than shards move would still be chased for ever. So balancing and merging
//! rest once they have made, without a break, as many moves as would place every copy anew.

use std::{cmp::Reverse, collections::BTreeMap, ops::Bound, time::Duration};

use ledgerline_protocol::{Key, NodeId, limits::COPIES, shard_map::Replica};
use ledgerline_runtime::{Instant, probe};

use super::{
    Planner,
    map::{Entry, Load, includes},
    moves::Urgency,
};

/// Balancing starts when a server's bytes are this far from its target, and goes on for those that are
/// half as far. In a cluster that is filling it goes on while moves pay, since they are cheapest then.
const BYTES_TOLERANCE: f64 = 0.10;
/// Work costs nothing up to this multiple of a server's target.
const WORK_FREE: f64 = 1.1;
/// How much heavier than its new server a shard's old one must still be after the move.
const MARGIN: Weight = Weight { bytes: 0.02, work: 0.08 };
/// Work upsets the bytes by at most this part of a target, for shards as busy as the average. So a key
/// that is too hot for any server does not drive all others away.
const WORK_PRICE_MAX: f64 = 0.25;
/// However idle a server is, it is not filled beyond this multiple of its target.
const BYTES_MAX: f64 = 1.15;
/// A move takes this long, and its copy, which gives way, about this part of the rate for copies.
const MOVE_TIME_MIN: Duration = Duration::from_secs(5);
const COPY_RATE_DIVISOR: u64 = 4;
/// A server with this many times its target sheds whole shards, since one copy at a time would take
/// three rounds. Below it, moves of one copy are cheaper, and bring the server new partners.
const OVERLOADED: f64 = 2.5;

/// The search for one move looks at this many of a server's shards, and of the lightest servers.
const SHARDS_TRIED: usize = 24;
const RECEIVERS_TRIED: usize = 12;
/// A turn ends after this many moves, or after this many servers that had none to offer.
const MOVES_PER_TURN: usize = 64;
const FAILURES_PER_TURN: usize = 16;
/// The wait after a turn that found nothing.
const PAUSE: Duration = Duration::from_millis(500);
/// How long balancing and merging rest after they have chased changing loads.
const REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Balancer {
    /// The last turn made a move, so balancing goes on even within the tolerance.
    is_active: bool,
    paused_until: Instant,
    /// The moves made since balancing last came to an end.
    moves_in_a_row: usize,
    resting_until: Instant,
    /// Where the last look at each server's shards ended.
    cursors: BTreeMap<NodeId, Key>,
}

/// In fair shares.
#[derive(Clone, Copy)]
struct Weight {
    bytes: f64,
    work: f64,
}

/// How a server stands.
struct Standing {
    /// In fair shares.
    target: f64,
    /// Its bytes, over its target.
    fullness: f64,
    /// Its work beyond what is free, in fair shares. Negative if it has room for more.
    excess: f64,
    is_short: bool,
}

struct Scales {
    fair: Load,
    /// A difference in the weight of bytes that is ignored, on top of the tolerance and the margin.
    slack: f64,
    /// The fullness of all servers together.
    mean: f64,
    /// Bytes alone move no shard between servers that are this near to that.
    near: f64,
}

impl Planner {
    /// Merges and balances shards, unless both are resting.
    pub(super) fn tidy_up(&mut self) {
        let balancer = &mut self.balancer;
        if self.map.moving().is_empty() && !balancer.is_active {
            balancer.moves_in_a_row = 0;
        }
        if balancer.moves_in_a_row > COPIES * self.map.len() {
            probe("distributor: rested from chasing loads");
            *balancer = Balancer { resting_until: self.now + REST, ..Balancer::default() };
        }
        if self.now >= balancer.resting_until {
            let moving = self.map.moving().len();
            self.merge();
            self.balance();
            self.balancer.moves_in_a_row += self.map.moving().len() - moving;
        }
    }

    fn balance(&mut self) {
        if self.now < self.balancer.paused_until {
            return;
        }
        let eligible = self.roster.servers().filter(|it| it.is_healthy() && it.takes_a_share());
        let mut servers: Vec<Replica> = eligible.map(|server| server.replica.clone()).collect();
        let (mut scales, mut moves, mut failures) = (self.scales(&servers), 0, 0);
        let evens_bytes = self.balancer.is_active || self.is_lopsided(&servers, &scales);
        if !evens_bytes {
            scales.near = f64::INFINITY;
        }
        while moves < MOVES_PER_TURN && failures < FAILURES_PER_TURN {
            let standing = |server: &Replica| self.standing(server.node, &scales);
            servers.sort_by_cached_key(|server| Reverse(standing(server).weight().to_bits()));
            let mut givers = servers.iter().filter(|it| evens_bytes || standing(it).need() > 0.0);
            let Some(giver) = givers.nth(failures) else { break };
            if self.offload(giver.node, &servers, &scales) { moves += 1 } else { failures += 1 }
        }
        // Keep balancing if only the limits on moves may have stopped this turn.
        self.balancer.is_active =
            evens_bytes && moves > 0 || self.balancer.is_active && !self.map.moving().is_empty();
        if !self.balancer.is_active && moves == 0 {
            self.balancer.paused_until = self.now + PAUSE;
            self.balancer.cursors.retain(|node, _| self.map.shares().contains_key(node));
        }
    }

    fn standing(&self, node: NodeId, scales: &Scales) -> Standing {
        let (target, weight) = (self.targets.of(node), scales.weigh(self.map.load_of(node)));
        Standing {
            target,
            fullness: weight.bytes / target,
            excess: weight.work - WORK_FREE * target,
            is_short: self.roster.server(node).is_short_of_time(),
        }
    }

    fn scales(&self, servers: &[Replica]) -> Scales {
        let fair = self.fair_share();
        let bytes: u64 = servers.iter().map(|server| self.map.load_of(server.node).bytes).sum();
        let targets: f64 = servers.iter().map(|server| self.targets.of(server.node)).sum();
        Scales {
            fair,
            slack: self.handoff_slack_bytes() as f64 / fair.bytes as f64,
            mean: bytes as f64 / fair.bytes as f64 / targets,
            near: if self.may_be_filling() { 0.0 } else { BYTES_TOLERANCE / 2.0 },
        }
    }

    fn is_lopsided(&self, servers: &[Replica], scales: &Scales) -> bool {
        let mut all = servers.iter().map(|server| self.standing(server.node, scales));
        all.any(|it| (it.fullness - scales.mean).abs() > BYTES_TOLERANCE + scales.slack)
    }

    /// Makes the best move to be found for some of a server's shards.
    fn offload(&mut self, giver: NodeId, servers: &[Replica], scales: &Scales) -> bool {
        let standing = self.standing(giver, scales);
        let has_room = |server: &&Replica| self.has_room(server.node, 0, Urgency::Routine);
        let mut receivers: Vec<&Replica> = servers.iter().filter(has_room).collect();
        receivers.sort_by_cached_key(|receiver| {
            let Standing { target, fullness, excess, .. } = self.standing(receiver.node, scales);
            let work = if standing.need() > 0.0 { excess + WORK_FREE * target } else { excess };
            (fullness + work.max(0.0)).to_bits()
        });
        let receivers = &receivers[..receivers.len().min(RECEIVERS_TRIED)];
        let is_swamped = standing.weight() > OVERLOADED;
        let mut shards = self.next_shards(giver);
        if standing.need() > 0.0 {
            shards.extend(self.busiest_shards(giver));
        }
        let mut best: Option<(f64, Key, Vec<Replica>)> = None;
        for begin in shards {
            let entry = self.map.entry(&begin);
            if !self.is_movable(entry) {
                continue;
            }
            for team in self.teams_to_try(entry, giver, receivers, scales) {
                let copies = team.iter().filter(|to| !entry.shard.owners.contains(to)).count();
                let cost = if is_swamped { 1.0 } else { (copies * copies) as f64 };
                let gain = self.gain(entry, &team, scales) * self.new_team_bonus(&team) / cost;
                if gain > best.as_ref().map_or(0.0, |best| best.0) && self.may_go(entry, &team) {
                    best = Some((gain, begin.clone(), team));
                }
            }
        }
        best.is_some_and(|(_, begin, team)| self.send(&begin, team))
    }

    fn next_shards(&mut self, node: NodeId) -> Vec<Key> {
        let Some(share) = self.map.shares().get(&node) else { return Vec::new() };
        let cursor = self.balancer.cursors.entry(node).or_default();
        let after = share.shards.range::<Key, _>((Bound::Excluded(&*cursor), Bound::Unbounded));
        let around = after.chain(share.shards.range::<Key, _>(..=&*cursor));
        let shards: Vec<Key> = around.take(SHARDS_TRIED).cloned().collect();
        *cursor = shards.last().cloned().unwrap_or_default();
        shards
    }

    fn busiest_shards(&self, node: NodeId) -> Vec<Key> {
        let own = self.map.shares()[&node].shards.intersection(self.surveyor.watched());
        let mut shards = Vec::from_iter(own.cloned());
        shards.sort_by_cached_key(|begin| Reverse(self.map.entry(begin).load.work));
        shards.truncate(SHARDS_TRIED);
        shards
    }

    /// The system shard stays put: every client would have to find it again.
    fn is_movable(&self, entry: &Entry) -> bool {
        let shard = &entry.shard;
        shard.moving.is_none()
            && !entry.is_system()
            && self.reserved_bytes(entry) == 0
            && shard.owners.iter().all(|owner| self.holds(owner, shard))
            && self.can_leave(entry, Urgency::Routine)
    }

    /// The candidate teams for a shard: its own with a receiver in the giver's place; the same with
    /// the other owners replaced too, where that pays; and the teams that the lightest receivers
    /// already have.
    fn teams_to_try(
        &self,
        entry: &Entry,
        giver: NodeId,
        receivers: &[&Replica],
        scales: &Scales,
    ) -> Vec<Vec<Replica>> {
        let owners = &entry.shard.owners;
        let mut teams: Vec<_> =
            receivers.iter().filter_map(|receiver| self.swapped(owners, giver, receiver)).collect();
        let mut team = teams.first().cloned();
        for owner in owners.iter().filter(|owner| owner.node != giver) {
            let Some(base) = &team else { break };
            let new_pairs = receivers.iter().filter(|receiver| !includes(owners, receiver.node));
            let options = new_pairs.filter_map(|to| self.swapped(base, owner.node, to));
            let pays =
                |next: &Vec<_>| self.gain(entry, next, scales) > self.gain(entry, base, scales);
            if let Some(next) = options.filter(pays).min_by_key(|next| self.shared_teams(next)) {
                teams.push(next.clone());
                team = Some(next);
            }
        }
        let shares = receivers.iter().take(2).filter_map(|to| self.map.shares().get(&to.node));
        let known = shares.flat_map(|share| &share.teams).filter(|team| !includes(team, giver));
        teams.extend(known.map(|team| team.to_vec()));
        teams
    }

    /// What a move gains: half the fall in the sum of costs, less the margin for each copy made.
    fn gain(&self, entry: &Entry, team: &[Replica], scales: &Scales) -> f64 {
        let (owners, shard) = (&entry.shard.owners, scales.weigh(entry.load));
        let cost = |excess: f64| excess.max(0.0).powi(2) / 2.0;
        let (mut for_bytes, mut for_work, mut worth) = (0.0, 0.0, 0.0);
        let mut is_needed = false;
        for leaving in owners.iter().filter(|owner| !includes(team, owner.node)) {
            let it = self.standing(leaving.node, scales);
            is_needed |= it.fullness > scales.mean + scales.near;
            for_bytes += shard.bytes * (it.fullness - shard.bytes / it.target / 2.0);
            for_work += (cost(it.excess) - cost(it.excess - shard.work) - shard.work * MARGIN.work)
                .max(0.0);
            if it.is_short && self.has_work_lasted(entry) {
                worth += shard.work * WORK_PRICE_MAX;
            }
        }
        for newcomer in team.iter().filter(|member| !includes(owners, member.node)) {
            let it = self.standing(newcomer.node, scales);
            let added = shard.bytes / it.target;
            if it.fullness + added > BYTES_MAX && shard.bytes > shard.work / 8.0 {
                return 0.0;
            }
            is_needed |= it.fullness < scales.mean - scales.near;
            for_bytes -= shard.bytes * (it.fullness + added / 2.0 + MARGIN.bytes + scales.slack);
            for_work -= cost(it.excess + shard.work) - cost(it.excess);
        }
        let for_work = f64::min(for_work, worth);
        if is_needed || for_work > 0.0 { for_bytes + for_work } else { 0.0 }
    }

    fn has_work_lasted(&self, entry: &Entry) -> bool {
        let rate = (self.settings.copy_bytes_per_second / COPY_RATE_DIVISOR).max(1);
        let copying = Duration::from_secs_f64(entry.load.bytes as f64 / rate as f64);
        entry.measured && self.now - entry.steady_since > MOVE_TIME_MIN + copying
    }

    /// A bonus for teams whose members share no team yet. Without it, balancing puts the three
    /// lightest servers together again and again, and a lost one then has few partners to be copied
    /// from.
    fn new_team_bonus(&self, team: &[Replica]) -> f64 {
        1.0 + 1.0 / (1 + self.shared_teams(team)) as f64
    }

    /// How often two of the members are already in a team together.
    fn shared_teams(&self, team: &[Replica]) -> usize {
        let with_later_members = |(index, member): (usize, &Replica)| {
            let known = self.map.shares().get(&member.node).into_iter().flat_map(|of| &of.teams);
            let partners = known.flat_map(|known| known.iter());
            partners.filter(|partner| includes(&team[index + 1..], partner.node)).count()
        };
        team.iter().enumerate().map(with_later_members).sum()
    }

    fn may_go(&self, entry: &Entry, team: &[Replica]) -> bool {
        let exists = self.map.teams().contains_key(team);
        let newcomers = team.iter().filter(|to| !includes(&entry.shard.owners, to.node));
        self.is_fit(team)
            && newcomers.clone().all(|newcomer| {
                self.has_room(newcomer.node, entry.load.bytes, Urgency::Routine)
                    && (exists || self.may_join_new_team(newcomer.node, newcomers.clone().count()))
            })
    }

    /// `team` with `newcomer` in the place of `leaving`, if that keeps the copies apart.
    fn swapped(
        &self,
        team: &[Replica],
        leaving: NodeId,
        newcomer: &Replica,
    ) -> Option<Vec<Replica>> {
        let mut team: Vec<_> =
            team.iter().filter(|member| member.node != leaving).cloned().collect();
        (newcomer.node != leaving && self.is_apart(&team, newcomer)).then(|| {
            team.push(newcomer.clone());
            team.sort();
            team
        })
    }
}

impl Scales {
    fn weigh(&self, load: Load) -> Weight {
        Weight {
            bytes: load.bytes as f64 / self.fair.bytes as f64,
            work: load.work as f64 / self.fair.work as f64,
        }
    }
}

impl Standing {
    /// The work that the server has reason to shed.
    fn need(&self) -> f64 {
        if self.is_short { (self.excess - MARGIN.work).max(0.0) } else { 0.0 }
    }

    /// Never negative, so its bits sort as it does.
    fn weight(&self) -> f64 {
        self.fullness + self.need()
    }
}
