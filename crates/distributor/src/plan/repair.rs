//! Brings every shard back to three copies, on different machines that are staying.
//!
//! It works from the index of teams: a lost server spoils a dozen of them, each with other
//! survivors to copy from, and they take turns so that all of those sources are busy at once.
//!
//! A failed owner pins the logs until it is replaced, so a shard that no storage server can take
//! goes to a *fallback server*: a node of the pipeline class. There always is a machine for the third
//! copy, since nothing commits without logs on three. A team with a fallback server counts as unfit, and
//! so gives the shard back as soon as it can.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Key, SYSTEM_BEGIN,
    limits::COPIES,
    shard_map::{Replica, Shard},
};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Team, includes},
    moves::Urgency,
    roster::Server,
    spread::is_on_another_machine,
};

/// A destination in trouble has nothing worth waiting for, so it is replaced after this fraction of
/// `replace_after`.
const DESTINATION_GRACE_DIVISOR: u32 = 4;
/// A move that copies nothing for this multiple of `replace_after` is given other destinations.
const MOVE_GRACE_FACTOR: u32 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Storage,
    StandIn,
}

impl Kind {
    fn fits(self, server: &Server) -> bool {
        server.is_fallback() == (self == Self::StandIn)
    }
}

impl Planner {
    /// Starts repairs. Says whether any are under way or waiting, and so need the cluster's
    /// capacity for moves.
    pub(super) fn repair(&mut self) -> bool {
        let mut repaired = false;
        let spoiled = |begin: &&Key| !self.is_on_course(self.map.entry(begin));
        for begin in self.map.moving().iter().filter(spoiled).cloned().collect::<Vec<_>>() {
            repaired |= self.repair_shard(&begin);
        }
        // Nothing can be repaired without the map, so it goes first.
        let system = Key::from_static(SYSTEM_BEGIN);
        if !self.is_fit(self.map.entry(&system).target()) {
            repaired |= self.repair_shard(&system);
        }
        let mut teams: Vec<Team> = self.unfit_teams().cloned().collect();
        let waiting = !teams.is_empty() && !self.map.moving().is_empty();
        teams.sort_by_cached_key(|team| self.current_copies(team));
        while !teams.is_empty() {
            teams.retain(|team| {
                self.next_to_repair(team).is_some_and(|begin| self.repair_shard(&begin))
            });
            repaired |= !teams.is_empty();
        }
        repaired || waiting
    }

    pub(super) fn unfit_teams(&self) -> impl Iterator<Item = &Team> {
        self.map.teams().keys().filter(|team| !self.is_fit(team))
    }

    pub(super) fn first_at_rest(&self, team: &Team) -> Option<Key> {
        let shards = self.map.teams().get(team)?;
        shards.iter().find(|begin| !self.map.moving().contains(*begin)).cloned()
    }

    /// A shard that has no whole copy cannot move, and must not hold up the others of its team.
    fn next_to_repair(&self, team: &Team) -> Option<Key> {
        self.first_with_a_source(team).or_else(|| self.first_at_rest(team))
    }

    /// It takes a step for each hole, and not for each shard: a team that is down may have very many.
    fn first_with_a_source(&self, team: &Team) -> Option<Key> {
        let (shards, mut from) = (self.map.teams().get(team)?, &Key::new());
        loop {
            let begin =
                shards.range::<Key, _>(from..).find(|it| !self.map.moving().contains(*it))?;
            let shard = &self.map.entry(begin).shard;
            if shard.owners.iter().any(|owner| self.can_be_copied_from(owner, shard)) {
                return Some(begin.clone());
            }
            // An owner that lacks none of this shard is no source for any other either.
            let owners = shard.owners.iter().map(|owner| self.roster.server(owner.node));
            from = owners.filter_map(|owner| owner.lacks_until(&shard.range)).min()?;
        }
    }

    pub(super) fn is_fit(&self, team: &[Replica]) -> bool {
        team.len() == COPIES
            && team.iter().enumerate().all(|(index, member)| {
                let server = self.roster.server(member.node);
                server.is_staying()
                    && !server.is_fallback()
                    && server.replica == *member
                    && self.is_apart(&team[..index], member)
            })
    }

    fn is_on_course(&self, entry: &Entry) -> bool {
        // Destinations look for their sources where the map says that they are.
        let is_in_place = |owner: &Replica| self.roster.server(owner.node).replica == *owner;
        self.is_fit(entry.target())
            && entry.shard.owners.iter().all(is_in_place)
            && entry.shard.destinations().all(|destination| self.may_keep(destination, entry))
    }

    fn may_keep(&self, assignee: &Replica, entry: &Entry) -> bool {
        let (server, grace) = (self.roster.server(assignee.node), self.settings.replace_after);
        let is_stalled = self.now - entry.progressed_at >= grace * MOVE_GRACE_FACTOR
            && !self.holds(assignee, &entry.shard);
        let on_time =
            server.troubled_for(self.now) < grace / DESTINATION_GRACE_DIVISOR && !is_stalled;
        let is_welcome = on_time && !server.is_barred();
        server.is_staying() && (is_welcome || includes(&entry.shard.owners, assignee.node))
    }

    /// Sends one shard toward a better team. Says whether anything could be done.
    fn repair_shard(&mut self, begin: &Key) -> bool {
        if self.map.edit_is_full() {
            return false;
        }
        let readdressed = self.readdress(begin);
        let mut team = self.best_team(self.map.entry(begin));
        self.keep_absent_destinations(&self.map.entry(begin).shard, &mut team);
        let is_short = team.len() < COPIES.min(self.map.entry(begin).shard.owners.len());
        let sent = self.send(begin, team);
        if sent && is_short {
            probe("distributor: wrote off an owner that was declared lost");
        }
        sent || readdressed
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
            let vacated = self.map.entry(begin).vacated.clone();
            self.map.place(new, vacated, self.now);
        }
        changed
    }

    /// The best of the storage servers that have the shard, made up to three with recruits, or
    /// failing that with fallback servers, or failing that with the owners that should have gone.
    fn best_team(&self, entry: &Entry) -> Vec<Replica> {
        let shard = &entry.shard;
        let mut ranked: Vec<&Replica> = shard.assignees().collect();
        ranked.sort_by_key(|assignee| {
            let is_idle = includes(&shard.owners, assignee.node) && !self.holds(assignee, shard);
            (is_idle, !includes(entry.target(), assignee.node))
        });
        let mut team = Vec::new();
        for kind in [Kind::Storage, Kind::StandIn] {
            for &assignee in ranked.iter().filter(|it| kind.fits(self.roster.server(it.node))) {
                if team.len() < COPIES
                    && self.may_keep(assignee, entry)
                    && self.is_apart(&team, assignee)
                {
                    team.push(assignee.clone());
                }
            }
            while team.len() < COPIES
                && self.can_leave(entry, Urgency::Repair)
                && (kind == Kind::Storage || self.needs_fallback(&team, entry))
                && let Some(recruit) = self.recruit(kind, &team, entry)
            {
                team.push(recruit);
            }
        }
        // The logs count as a copy only while some member has the data that they would be replayed
        // onto.
        let has_survivor = team.iter().any(|member| self.holds(member, shard));
        let is_written_off =
            |owner: &Replica| has_survivor && self.roster.server(owner.node).is_lost();
        // First keep only owners on other machines. A dead owner there makes the logs a third copy,
        // whereas a second node of a live owner's machine adds nothing.
        for needs_own_machine in [true, false] {
            for &owner in ranked.iter().filter(|assignee| includes(&shard.owners, assignee.node)) {
                let is_new = is_on_another_machine(&team, owner)
                    || !needs_own_machine && !includes(&team, owner.node);
                if team.len() < COPIES && is_new && !is_written_off(owner) {
                    team.push(owner.clone());
                }
            }
        }
        team
    }

    /// A destination that is away may have a copy. While there are not two live ones, that may turn out
    /// to be the last. So it keeps its place in `team`, if that leaves one for a destination that works.
    fn keep_absent_destinations(&self, shard: &Shard, team: &mut Vec<Replica>) {
        if shard.assignees().filter(|it| self.holds(it, shard)).count() > 1 {
            return;
        }
        let server = |replica: &Replica| self.roster.server(replica.node);
        let is_owner = |replica: &Replica| includes(&shard.owners, replica.node);
        let is_copying =
            |it: &&Replica| !is_owner(it) && server(it).is_healthy() && !self.holds(it, shard);
        let has_no_copy = |it: &Server| it.is_gone() || it.is_running() && it.lacks(&shard.range);
        let mut absent = Vec::from_iter(shard.destinations());
        absent.retain(|it| !includes(team, it.node) && !has_no_copy(server(it)));
        absent.sort_by_key(|it| server(it).lacks(&shard.range));
        for destination in absent {
            let mut rest = team.clone();
            let has_spare = team.iter().filter(is_copying).count() > 1;
            let gives_way = |it: &Replica| match is_owner(it) {
                true => !self.holds(it, shard),
                false => has_spare && !is_assigned(shard, it),
            };
            if let Some(place) = team.iter().rposition(gives_way).filter(|_| team.len() == COPIES) {
                rest.remove(place);
            }
            if rest.len() < COPIES && is_on_another_machine(&rest, destination) {
                rest.push(destination.clone());
                *team = rest;
            }
        }
    }

    fn needs_fallback(&self, team: &[Replica], entry: &Entry) -> bool {
        let owners = entry.shard.owners.iter().map(|owner| self.roster.server(owner.node));
        let machines = owners.filter(|owner| !owner.has_failed()).map(|it| &it.replica.machine);
        machines.collect::<BTreeSet<_>>().len() < COPIES
            && !self.could_join(Kind::Storage, team, entry)
    }

    /// Whether some server could join `team` in the end, however busy it is now.
    pub(super) fn could_join(&self, kind: Kind, team: &[Replica], entry: &Entry) -> bool {
        self.roster.servers().any(|server| {
            kind.fits(server)
                && server.may_take_shards()
                && self.is_apart(team, &server.replica)
                && self.room_needed(entry) < self.spare_bytes(server)
        })
    }

    /// What a recruit must have to spare. Only a shard that is losing an owner takes the last of it.
    fn room_needed(&self, entry: &Entry) -> u64 {
        let is_staying = |owner: &Replica| self.roster.server(owner.node).is_staying();
        let can_wait = entry.shard.owners.iter().all(is_staying);
        entry.load.bytes + if can_wait { self.margin_bytes() } else { 0 }
    }

    /// The failed owners that nobody can replace, for want of a machine or of room on one.
    pub(super) fn irreplaceable(&self) -> BTreeSet<Replica> {
        let mut irreplaceable = BTreeSet::new();
        for team in self.unfit_teams() {
            let Some(begin) = self.first_at_rest(team) else { continue };
            let has_failed = |member: &Replica| self.roster.server(member.node).has_failed();
            let (failed, rest): (Vec<_>, Vec<_>) = team.iter().cloned().partition(has_failed);
            let could_join = |kind| self.could_join(kind, &rest, self.map.entry(&begin));
            if !failed.is_empty() && !could_join(Kind::Storage) && !could_join(Kind::StandIn) {
                irreplaceable.extend(failed);
            }
        }
        irreplaceable
    }

    /// The emptiest server that could join `team`, within the limit on teams if that is possible.
    pub(super) fn recruit(&self, kind: Kind, team: &[Replica], entry: &Entry) -> Option<Replica> {
        let is_free = |server: &&Server| {
            let Replica { node, .. } = server.replica;
            kind.fits(server)
                && self.has_room(node, self.room_needed(entry), Urgency::Repair)
                && self.is_apart(team, &server.replica)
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
            (!has_team && !self.may_join_new_team(node, 1), self.weighed_bytes(node), shards)
        });
        if kind == Kind::StandIn && best.is_some() {
            probe("distributor: called on a fallback server");
        }
        best.map(|server| server.replica.clone())
    }
}

fn is_assigned(shard: &Shard, replica: &Replica) -> bool {
    shard.assignees().any(|assignee| assignee.node == replica.node)
}
