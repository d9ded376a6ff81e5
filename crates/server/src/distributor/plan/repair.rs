//! Brings every shard back to three copies, on different machines that are staying.
//!
//! It works from the index of teams: a lost server spoils a dozen of them, each with other
//! survivors to copy from, and they take turns so that all of those sources are busy at once.

use ledgerline_protocol::{
    Key, SYSTEM_BEGIN,
    limits::COPIES,
    shard_map::{Replica, Shard},
};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Team, includes},
    moves::{Urgency, is_apart},
    roster::Server,
};

/// A destination in trouble has nothing worth waiting for, so it gets this part of the time that
/// an owner gets.
const DESTINATION_PATIENCE_DIVISOR: u32 = 4;
/// A move that takes this multiple of an owner's time is given other destinations.
const MOVE_PATIENCE_FACTOR: u32 = 30;

impl Planner {
    /// Says whether repairs have a claim on the cluster's capacity for moves.
    pub(super) fn repair(&mut self) -> bool {
        let mut mended = false;
        let spoiled = |begin: &&Key| !self.is_on_course(self.map.entry(begin));
        for begin in self.map.moving().iter().filter(spoiled).cloned().collect::<Vec<_>>() {
            mended |= self.mend(&begin);
        }
        // Nothing can be repaired without the map, so it goes first.
        let system = Key::from_static(SYSTEM_BEGIN);
        if !self.is_fit(self.map.entry(&system).target()) {
            mended |= self.mend(&system);
        }
        let mut teams: Vec<Team> = self.unfit_teams().cloned().collect();
        let waiting = !teams.is_empty() && !self.map.moving().is_empty();
        teams.sort_by_cached_key(|team| self.current_copies(team));
        while !teams.is_empty() {
            teams.retain(|team| self.first_at_rest(team).is_some_and(|begin| self.mend(&begin)));
            mended |= !teams.is_empty();
        }
        mended || waiting
    }

    pub(super) fn unfit_teams(&self) -> impl Iterator<Item = &Team> {
        self.map.teams().keys().filter(|team| !self.is_fit(team))
    }

    pub(super) fn first_at_rest(&self, team: &Team) -> Option<Key> {
        let shards = self.map.teams().get(team)?;
        shards.iter().find(|begin| !self.map.moving().contains(*begin)).cloned()
    }

    pub(super) fn is_fit(&self, team: &[Replica]) -> bool {
        team.len() == COPIES
            && team.iter().enumerate().all(|(index, member)| {
                let server = self.roster.server(member.node);
                server.is_staying() && server.replica == *member && is_apart(&team[..index], member)
            })
    }

    fn is_on_course(&self, entry: &Entry) -> bool {
        self.is_fit(entry.target())
            && entry.shard.destinations().all(|destination| self.may_keep(destination, entry))
    }

    fn may_keep(&self, assignee: &Replica, entry: &Entry) -> bool {
        let (server, patience) = (self.roster.server(assignee.node), self.settings.replace_after);
        let on_time = server.troubled_for(self.now) < patience / DESTINATION_PATIENCE_DIVISOR
            && self.now - entry.placed_at < patience * MOVE_PATIENCE_FACTOR;
        server.is_staying() && (on_time || includes(&entry.shard.owners, assignee.node))
    }

    /// Says whether anything could be done.
    fn mend(&mut self, begin: &Key) -> bool {
        if self.map.edit_is_full() {
            return false;
        }
        let readdressed = self.readdress(begin);
        let team = self.best_team(self.map.entry(begin));
        self.send(begin, team) || readdressed
    }

    fn readdress(&mut self, begin: &Key) -> bool {
        let old = &self.map.entry(begin).shard;
        let mut new = old.clone();
        let destinations = new.moving.iter_mut().flat_map(|moving| &mut moving.team);
        for replica in new.owners.iter_mut().chain(destinations) {
            replica.clone_from(&self.roster.server(replica.node).replica);
        }
        let changed = new != *old;
        if changed {
            probe("distributor: a server changed its address");
            self.map.place(new, self.now);
        }
        changed
    }

    /// The best of those that have the shard, made up to three with recruits, or failing that with
    /// the owners that should have gone.
    fn best_team(&self, entry: &Entry) -> Vec<Replica> {
        let shard = &entry.shard;
        let mut ranked: Vec<&Replica> = shard.assignees().collect();
        ranked.sort_by_key(|assignee| {
            let is_idle = includes(&shard.owners, assignee.node) && !self.holds(assignee, shard);
            (is_idle, !includes(entry.target(), assignee.node))
        });
        let mut team = Vec::new();
        for &assignee in &ranked {
            if team.len() < COPIES && self.may_keep(assignee, entry) && is_apart(&team, assignee) {
                team.push(assignee.clone());
            }
        }
        while team.len() < COPIES
            && self.can_leave(entry, Urgency::Repair)
            && let Some(recruit) = self.recruit(&team, entry)
        {
            team.push(recruit);
        }
        for owner in ranked.into_iter().filter(|assignee| includes(&shard.owners, assignee.node)) {
            if team.len() < COPIES && !includes(&team, owner.node) {
                team.push(owner.clone());
            }
        }
        team
    }

    /// The emptiest server that could join `team`, within the limit on teams if that is possible.
    fn recruit(&self, team: &[Replica], entry: &Entry) -> Option<Replica> {
        let is_free = |server: &&Server| {
            let Replica { node, .. } = server.replica;
            self.has_room(node, entry.load.bytes, Urgency::Repair)
                && is_apart(team, &server.replica)
                && !is_assigned(&entry.shard, &server.replica)
        };
        let best = self.roster.servers().filter(is_free).min_by_key(|server| {
            let node = server.replica.node;
            let share = self.map.shares().get(&node);
            let has_team = share.is_some_and(|share| {
                let extends = |known: &Team| team.iter().all(|member| known.contains(member));
                share.teams.iter().any(extends)
            });
            let shards = share.map_or(0, |share| share.shards.len());
            (!has_team && !self.may_join_new_team(node, 1), self.map.load_of(node).bytes, shards)
        });
        best.map(|server| server.replica.clone())
    }
}

fn is_assigned(shard: &Shard, replica: &Replica) -> bool {
    shard.assignees().any(|assignee| assignee.node == replica.node)
}
