//! Takes shards off disks that are full, however little of the cluster's data those have.
//!
//! A server that has nothing to spare gives its shards to any that has room, with a margin, until its
//! disk shows the space. A fallback server's disk is needed for a log. So if nobody can have its
//! shards, and an operator has accepted two copies by declaring the owner
//! [that it stands in for](super::vacated) lost, it just drops them.

use ledgerline_protocol::{Key, NodeId, limits::COPIES, shard_map::Replica};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Team},
    moves::Urgency,
    repair::Kind,
    roster::Server,
};

impl Planner {
    pub(super) fn relieve_full_disks(&mut self) {
        let has_room = |it: &Server| it.is_eligible() && self.spare_bytes(it) > self.margin_bytes();
        if !self.roster.accepts_two_copies() && !self.roster.servers().any(has_room) {
            return;
        }
        let full = self.map.shares().iter().filter(|(node, _)| self.is_full(**node));
        let full = full.flat_map(|(node, share)| share.teams.iter().map(|it| (*node, it.clone())));
        for (node, team) in Vec::<(NodeId, Team)>::from_iter(full) {
            while self.is_full(node)
                && let Some(begin) = self.first_to_leave(node, &team)
                && self.relieve(node, &begin)
            {}
        }
    }

    pub(super) fn is_any_disk_full(&self) -> bool {
        self.map.shares().keys().any(|&node| self.is_full(node))
    }

    fn is_full(&self, node: NodeId) -> bool {
        let server = self.roster.server(node);
        server.is_running() && self.spare_bytes(server) == 0
    }

    /// One team's shards may stand in for different machines. Those that may be dropped come first.
    /// Only a fallback server's are searched, or a full cluster would cost a walk of the map each turn.
    fn first_to_leave(&self, node: NodeId, team: &Team) -> Option<Key> {
        let may_drop = self.roster.accepts_two_copies() && self.roster.server(node).is_fallback();
        let shards = self.map.teams().get(team).filter(|_| may_drop);
        let mut at_rest =
            shards.into_iter().flatten().filter(|it| !self.map.moving().contains(*it));
        let written_off = at_rest.find(|begin| self.may_have_two_copies(self.map.entry(begin)));
        written_off.cloned().or_else(|| self.first_at_rest(team))
    }

    fn may_have_two_copies(&self, entry: &Entry) -> bool {
        self.roster.accepts_two_copies()
            && entry.vacated.iter().any(|machine| self.roster.is_declared_lost(machine))
    }

    /// Says whether it could take the shard off `node`.
    fn relieve(&mut self, node: NodeId, begin: &Key) -> bool {
        let entry = self.map.entry(begin);
        let others = entry.shard.owners.iter().filter(|owner| owner.node != node);
        let mut team: Vec<Replica> = others.cloned().collect();
        // Any other shard is in the hands of repair.
        let is_sound =
            team.len() == COPIES - 1 && team.iter().all(|it| self.holds(it, &entry.shard));
        if !is_sound || !self.can_leave(entry, Urgency::Routine) {
            return false;
        }
        let is_fallback = self.roster.server(node).is_fallback();
        let kinds = [Kind::Storage].into_iter().chain(is_fallback.then_some(Kind::StandIn));
        match kinds.clone().find_map(|kind| self.recruit(kind, &team, entry)) {
            Some(recruit) => team.push(recruit),
            None if is_fallback
                && self.may_have_two_copies(entry)
                && !kinds.clone().any(|kind| self.could_join(kind, &team, entry)) => {}
            None => return false,
        }
        probe("distributor: took a shard off a full disk");
        self.send(begin, team)
    }
}
