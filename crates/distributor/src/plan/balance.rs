//! Evens out bytes and traffic between servers.
//!
//! Each server's *weight* is its bytes and its traffic, as parts of a fair share. A move is made
//! only if it lowers the sum of all squared weights by more than a margin. So balancing ends,
//! bytes and traffic cannot undo each other, and noise in the measurements moves nothing.
//! Loads count where shards are going, so moves under way are not made twice.
//!
//! Loads that change faster than shards move would still be chased for ever. So balancing and merging
//! rest once they have made, without a break, as many moves as would place every copy anew.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use ledgerline_protocol::{Key, NodeId, limits::COPIES, shard_map::Replica};
use ledgerline_runtime::{Instant, probe};

use super::{
    Planner,
    map::{Entry, Load, includes},
    moves::Urgency,
};

/// Balancing starts when a server is this far from the mean, and goes on while moves pay.
const TOLERANCE: Weight = Weight { bytes: 0.10, traffic: 0.20 };
/// How much heavier than its new server a shard's old one must still be after the move.
const MARGIN: Weight = Weight { bytes: 0.02, traffic: 0.08 };
/// However idle a server is, it is not filled beyond this multiple of a fair share of bytes.
const BYTES_MAX: f64 = 1.15;
/// A server with this many fair shares sheds whole shards, since one copy at a time would take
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

#[derive(Clone, Copy)]
struct Weight {
    bytes: f64,
    traffic: f64,
}

struct Scales {
    fair: Load,
    /// A difference in the weight of bytes that is ignored, on top of the tolerance and the margin.
    slack: f64,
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
        let fair = self.fair_share();
        let scales = Scales { fair, slack: self.handoff_slack_bytes() as f64 / fair.bytes as f64 };
        let eligible = self.roster.servers().filter(|it| it.is_healthy() && it.takes_a_share());
        let mut servers: Vec<Replica> = eligible.map(|server| server.replica.clone()).collect();
        let (mut moves, mut failures) = (0, 0);
        if self.balancer.is_active || self.is_lopsided(&servers, &scales) {
            while moves < MOVES_PER_TURN && failures < FAILURES_PER_TURN.min(servers.len()) {
                servers.sort_by_cached_key(|server| scales.rank(self.map.load_of(server.node)));
                let giver = servers[servers.len() - 1 - failures].node;
                if self.offload(giver, &servers, &scales) { moves += 1 } else { failures += 1 }
            }
        }
        // Keep balancing if only the limits on moves may have stopped this turn.
        self.balancer.is_active =
            moves > 0 || self.balancer.is_active && !self.map.moving().is_empty();
        if !self.balancer.is_active {
            self.balancer.paused_until = self.now + PAUSE;
            self.balancer.cursors.retain(|node, _| self.map.shares().contains_key(node));
        }
    }

    fn is_lopsided(&self, servers: &[Replica], scales: &Scales) -> bool {
        let loads = || servers.iter().map(|server| self.map.load_of(server.node));
        let mean = scales.weigh(loads().sum::<Load>().divided(servers.len().max(1) as u64));
        loads().map(|load| scales.weigh(load)).any(|weight| {
            (weight.bytes - mean.bytes).abs() > TOLERANCE.bytes + scales.slack
                || (weight.traffic - mean.traffic).abs() > TOLERANCE.traffic
        })
    }

    /// Makes the best move to be found for some of a server's shards. `servers` go from light to
    /// heavy.
    fn offload(&mut self, giver: NodeId, servers: &[Replica], scales: &Scales) -> bool {
        let has_room = |server: &&Replica| self.has_room(server.node, 0, Urgency::Routine);
        let receivers: Vec<&Replica> = servers.iter().filter(has_room).collect();
        let receivers = &receivers[..receivers.len().min(RECEIVERS_TRIED)];
        let weight = scales.weigh(self.map.load_of(giver));
        let is_swamped = weight.bytes.max(weight.traffic) > OVERLOADED;
        let mut best: Option<(f64, Key, Vec<Replica>)> = None;
        for begin in self.next_shards(giver) {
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

    /// What a move gains: half the fall in the sum of squared weights, less the margin for each
    /// copy made.
    fn gain(&self, entry: &Entry, team: &[Replica], scales: &Scales) -> f64 {
        let (owners, shard) = (&entry.shard.owners, scales.weigh(entry.load));
        let weight = |replica: &Replica| scales.weigh(self.map.load_of(replica.node));
        let mut gain = 0.0;
        for leaving in owners.iter().filter(|owner| !includes(team, owner.node)) {
            gain += shard.times(weight(leaving));
        }
        for newcomer in team.iter().filter(|member| !includes(owners, member.node)) {
            if weight(newcomer).bytes + shard.bytes > BYTES_MAX && shard.bytes > shard.traffic / 8.0
            {
                return 0.0;
            }
            gain -= shard.times(weight(newcomer)) + shard.times(shard) + shard.times(MARGIN);
            gain -= shard.bytes * scales.slack;
        }
        gain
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
            traffic: load.traffic as f64 / self.fair.traffic as f64,
        }
    }

    /// A sort key that orders servers from light to heavy.
    fn rank(&self, load: Load) -> u64 {
        let weight = self.weigh(load);
        // The bits of floats that are not negative sort as the floats do.
        weight.times(weight).to_bits()
    }
}

impl Weight {
    fn times(self, other: Self) -> f64 {
        self.bytes * other.bytes + self.traffic * other.traffic
    }
}
