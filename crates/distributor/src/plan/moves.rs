//! Starting and finishing moves, and the limits on how many may run.
//!
//! An owner leaves a shard in only one place, [`Planner::settled`], and only when every member
//! of the team that stays has a whole copy. A destination is turned away only in [`Planner::send`], and
//! not while it may have the last. So no decision made elsewhere, however wrong about who has failed,
//! can cost a copy.

use ledgerline_protocol::{
    Key, NodeId,
    shard_map::{Move, Replica, Shard},
};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Flow, assigned_by, includes},
    roster::Server,
};

/// A team is formed only if each newcomer to it is in fewer than this many. That bounds the teams
/// at this multiple of the servers, so that three random failures rarely share a shard, and still
/// leaves a lost server about twenty partners to be copied from.
const TEAMS_PER_SERVER: usize = 12;

/// Moves that one server may be copying at once. It is the sources' rate that spares clients. This
/// only has to keep a destination supplied.
const INBOUND_MOVES_MAX: u64 = 16;
/// The same limit in bytes, as a multiple of the largest shard.
const INBOUND_SHARDS_MAX: u64 = 4;
/// An owner may be the source of this multiple of those bytes, in any number of moves: the first
/// team of a large cluster has hundreds of tiny shards to give away at once.
const OUTBOUND_FACTOR: u64 = 4;
/// The most moves in the whole cluster. Each is looked at in every turn.
const MOVES_MAX: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Routine,
    /// A repair may go beyond the limits for routine moves, so that it never has to wait for them.
    Repair,
}

impl Planner {
    pub(super) fn finish_moves(&mut self) {
        let arrived = |begin: &&Key| {
            let shard = &self.map.entry(begin).shard;
            shard.destinations().all(|destination| self.holds(destination, shard))
                && !shard.destinations().any(|it| self.roster.server(it.node).is_barred())
        };
        for begin in self.map.moving().iter().filter(arrived).cloned().collect::<Vec<_>>() {
            if self.map.edit_is_full() {
                return;
            }
            let entry = self.map.entry(&begin);
            let copies = entry.shard.destinations().count() as u64;
            let bytes = entry.bytes_to_move().saturating_sub(self.reserved_bytes(entry));
            self.arrivals.record(bytes * copies, self.now);
            self.place(self.settled(&entry.shard, entry.target()));
            self.resizer.consider_merging(begin);
        }
    }

    /// Sends a shard toward `team`, in place of any move under way. Says whether anything changed.
    pub(super) fn send(&mut self, begin: &Key, mut team: Vec<Replica>) -> bool {
        team.sort();
        let old = &self.map.entry(begin).shard;
        if self.is_stranded(old) {
            return false;
        }
        if old.moving.as_ref().is_some_and(|moving| moving.team == team)
            || self.may_lose_last_copy(old, &team)
        {
            return false;
        }
        let new = if team.iter().all(|member| includes(&old.owners, member.node)) {
            self.settled(old, &team)
        } else {
            Shard { moving: Some(Move { id: self.map.next_revision(), team }), ..old.clone() }
        };
        if new == *old {
            return false;
        }
        if old.moving.is_some() {
            probe("distributor: redirected or cancelled a move");
        }
        self.place(new);
        true
    }

    /// Whether `team` leaves out a destination that may have rows which nobody else has. It would
    /// erase them.
    fn may_lose_last_copy(&self, shard: &Shard, team: &[Replica]) -> bool {
        let server = |replica: &Replica| self.roster.server(replica.node);
        let (staying, leaving): (Vec<_>, Vec<_>) =
            shard.destinations().partition(|it| includes(team, it.node));
        // Owners whose disks are full count as no copies, and need a destination that works.
        let has_source = || shard.owners.iter().any(|it| server(it).is_disabled_with(&shard.range));
        let is_dispensable =
            |server: &Server| server.is_gone() || server.lacks(&shard.range) && has_source();
        !leaving.into_iter().map(server).all(is_dispensable)
            && !shard.owners.iter().chain(staying).any(|it| self.holds(it, shard))
    }

    fn place(&mut self, shard: Shard) {
        let vacated = self.vacated_in(&shard);
        self.map.place(shard, vacated, self.now);
    }

    /// The shard at rest, given a team of owners and of destinations that have arrived.
    fn settled(&self, shard: &Shard, team: &[Replica]) -> Shard {
        let mut owners = team.to_vec();
        if !team.iter().all(|member| self.holds(member, shard)) {
            owners.extend(shard.owners.iter().filter(|old| !includes(team, old.node)).cloned());
            owners.sort();
        }
        Shard { range: shard.range.clone(), owners, moving: None }
    }

    /// Whether an owner or a destination has a live, durable copy.
    pub(super) fn holds(&self, assignee: &Replica, shard: &Shard) -> bool {
        let assigned_by = assigned_by(assignee, shard);
        self.roster.server(assignee.node).holds(&shard.range, assigned_by, self.map.trim())
    }

    pub(super) fn can_be_copied_from(&self, owner: &Replica, shard: &Shard) -> bool {
        self.holds(owner, shard) || self.roster.server(owner.node).is_disabled_with(&shard.range)
    }

    /// Whether a move of this shard could start now, given a destination with room.
    pub(super) fn can_leave(&self, entry: &Entry, urgency: Urgency) -> bool {
        let shard = &entry.shard;
        let is_source = |owner: &Replica| {
            let outbound = self.map.shares()[&owner.node].outbound;
            self.can_be_copied_from(owner, shard)
                && outbound.bytes < OUTBOUND_FACTOR * self.flow_bytes_max(urgency)
        };
        !self.map.edit_is_full()
            && self.map.moving().len() < MOVES_MAX * urgency.allowance() as usize
            && shard.owners.iter().any(is_source)
    }

    pub(super) fn has_room(&self, node: NodeId, bytes: u64, urgency: Urgency) -> bool {
        let server = self.roster.server(node);
        let inbound = self.map.shares().get(&node).map_or(Flow::default(), |share| share.inbound);
        let is_trusted =
            urgency == Urgency::Repair || server.takes_a_share() && !self.is_holding_back();
        let margin = if urgency == Urgency::Routine { self.margin_bytes() } else { 0 };
        server.is_eligible()
            && is_trusted
            && inbound.moves < INBOUND_MOVES_MAX * urgency.allowance()
            && inbound.bytes < self.flow_bytes_max(urgency)
            && inbound.bytes + bytes + margin < self.spare_bytes(server)
    }

    /// A server is given a shard that could stay where it is only if it has this much more to spare.
    /// Otherwise it would soon be full, and give the shard away again.
    pub(super) fn margin_bytes(&self) -> u64 {
        self.settings.disk_reserve_bytes
    }

    /// The disk space that a server can give to more shards. A fallback server is probably a log
    /// too, and the logs grow until the last shard has been repaired, so it keeps as much room free
    /// as its shards take.
    pub(super) fn spare_bytes(&self, server: &Server) -> u64 {
        let shards = self.map.load_of(server.replica.node).bytes;
        let for_logs = if server.is_fallback() { shards } else { 0 };
        server.disk_free_bytes.saturating_sub(self.settings.disk_reserve_bytes + for_logs)
    }

    /// Whether a server is in few enough teams to join a new one. Its last few places are kept for
    /// teams with one newcomer, the cheapest to form.
    pub(super) fn may_join_new_team(&self, node: NodeId, newcomers: usize) -> bool {
        let limit = if newcomers == 1 { TEAMS_PER_SERVER } else { TEAMS_PER_SERVER * 2 / 3 };
        self.map.shares().get(&node).is_none_or(|share| share.teams.len() < limit)
    }

    fn flow_bytes_max(&self, urgency: Urgency) -> u64 {
        INBOUND_SHARDS_MAX * urgency.allowance() * self.settings.shard_bytes_max
    }
}

impl Urgency {
    fn allowance(self) -> u64 {
        match self {
            Self::Routine => 1,
            Self::Repair => 2,
        }
    }
}
