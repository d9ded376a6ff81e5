//! Puts new data where it can stay, so that it is written once.
//!
//! Writes at random need nothing but to be spread early, while the shards are tiny. Writes in key
//! order all go to the *growing end* of one shard. Splitting that shard in the middle and moving
//! the halves would write everything twice. So when it is due to be cut, it is also cut at its
//! growing end, and that nearly empty piece is *handed off* to the lightest team by an ordinary
//! move. The writer has gone on by the time that the destinations hear of it, so they take the far
//! end first. As soon as they all have some, the piece is cut again there, and the rest stays.
//!
//! Keys are not extrapolated to cut ahead of the writer: that works only for some encodings.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_protocol::{Key, KeyRange, limits::COPIES, shard_map::Replica};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Handoff, Load, includes},
    moves::Urgency,
};

/// How long the pieces of a handoff are treated differently from other shards. Storage forgets
/// traffic sooner.
const REMEMBERED_FOR: Duration = Duration::from_secs(6);
/// While a handoff is under way, both teams take the writes. So a fast load stays with a team for
/// this part of a server's fair share, and at least this part of the largest shard.
const STAY_SHARE_DIVISOR: u64 = 4;
const STAY_SHARD_DIVISOR: u64 = 8;
/// A writer that takes longer than this to fill the largest shard is followed by ordinary moves.
const FILL_SECONDS_MAX: u64 = 250;

#[derive(Default)]
pub struct Handoffs {
    /// Where the shards that are [`Handoff::Ahead`] begin, and perhaps some that no longer are.
    ahead: BTreeSet<Key>,
    /// The most that any of the last few teams was left with, roughly.
    stayed_bytes: u64,
}

impl Planner {
    pub(super) fn handoff(&self, entry: &Entry) -> Option<Handoff> {
        let is_recent = entry.shard.moving.is_some() || self.now - entry.cut_at < REMEMBERED_FOR;
        entry.handoff.filter(|_| is_recent)
    }

    /// A few transactions at random places, each in key order, can pass for a growing end. On a
    /// large cluster, whose first shards are tiny, many would, and their slack would stop balancing.
    pub(super) fn is_worth_a_handoff(&self, written_bytes_per_second: u64) -> bool {
        written_bytes_per_second * FILL_SECONDS_MAX >= self.settings.shard_bytes_max
    }

    /// The bytes reserved for a shard to grow into. Zero unless it is a growing end that has lately
    /// been handed off.
    pub(super) fn reserved_bytes(&self, entry: &Entry) -> u64 {
        match self.handoff(entry) {
            Some(Handoff::Ahead { reserved_bytes }) => reserved_bytes,
            _ => 0,
        }
    }

    /// The shards that may fill up long before the next survey.
    pub(super) fn growing_ends(&self) -> impl Iterator<Item = &Entry> {
        let entries = self.handoffs.ahead.iter().filter_map(|begin| self.map.get(begin));
        entries.filter(|entry| self.reserved_bytes(entry) > 0)
    }

    /// The differences in bytes that balancing ignores, because the next handoffs will even them
    /// out with nothing copied.
    pub(super) fn handoff_slack_bytes(&self) -> u64 {
        let largest = self.growing_ends().map(|entry| entry.load.bytes).max();
        largest.map_or(0, |bytes| bytes + self.handoffs.stayed_bytes)
    }

    /// Moves a piece that has just been cut off at a growing end to the lightest team.
    /// `stayed_bytes` is the size of the part left behind.
    pub(super) fn hand_off(&mut self, begin: &Key, stayed_bytes: u64) {
        self.handoffs.stayed_bytes = stayed_bytes.max(self.handoffs.stayed_bytes / 4 * 3);
        let entry = self.map.entry(begin);
        let may_go = entry.shard.moving.is_none() && self.can_leave(entry, Urgency::Routine);
        if let Some(team) = self.lightest_team(entry, &[]).filter(|_| may_go) {
            probe("distributor: handed off a growing end");
            self.send(begin, team);
        }
        self.reserve(begin);
    }

    /// Cuts each growing end where its destinations' copies begin, and calls off the rest.
    pub(super) fn shorten_handoffs(&mut self) {
        let cut = |entry: &Entry| {
            let (shard, id) = (&entry.shard, entry.shard.moving.as_ref()?.id);
            let servers = shard.destinations().map(|to| self.roster.server(to.node));
            let cut = servers.map(|server| server.holds_from(&shard.range, id)).max()?;
            (shard.range.begin < cut && cut < shard.range.end).then(|| (shard.clone(), cut))
        };
        for (shard, cut) in Vec::from_iter(self.growing_ends().filter_map(cut)) {
            self.split_at(shard.range.clone(), vec![cut.clone()], true);
            // A full edit takes no more cuts.
            if self.map.get(&cut).is_some() {
                probe("distributor: left behind what a handoff had yet to copy");
                self.map.update(&shard.range.begin, |entry| entry.load = Load::default());
                self.send(&shard.range.begin, shard.owners);
                self.reserve(&cut);
            }
        }
    }

    fn reserve(&mut self, begin: &Key) {
        let largest = self.settings.shard_bytes_max;
        let stay_bytes = (self.fair_share().bytes / STAY_SHARE_DIVISOR)
            .clamp(largest.div_ceil(STAY_SHARD_DIVISOR), largest);
        self.map.update(begin, |entry| {
            entry.handoff = Some(Handoff::Ahead { reserved_bytes: stay_bytes });
            entry.load = Load { bytes: stay_bytes, work: 0 };
        });
        let ahead = self.growing_ends().map(|entry| entry.shard.range.begin.clone());
        self.handoffs.ahead = ahead.chain([begin.clone()]).collect();
    }

    /// Moves the user keys off the team that holds the shard map. A new cluster's first load may
    /// put its one team far behind, and every step of spreading that load would then wait for the
    /// map.
    pub(super) fn separate_users_from_map(&mut self) {
        let (Some(users), 2) = (self.map.get(&Key::new()), self.map.len()) else { return };
        let map_team = self.map.entry(&users.shard.range.end).target();
        if users.target() == map_team
            && self.can_leave(users, Urgency::Routine)
            && let Some(team) = self.lightest_team(users, map_team)
        {
            self.send(&Key::new(), team);
        }
    }

    /// The lightest of the existing teams, other than the map's own, and of a new team of the three
    /// lightest servers, if they may form one.
    fn lightest_team(&self, entry: &Entry, barred: &[Replica]) -> Option<Vec<Replica>> {
        let bytes = |server: &Replica| self.weighed_bytes(server.node);
        let is_free = |server: &Replica| {
            self.has_room(server.node, entry.load.bytes, Urgency::Routine)
                && !includes(barred, server.node)
        };
        let servers = self.roster.servers().map(|server| &server.replica);
        let mut servers: Vec<_> = servers.filter(|server| is_free(server)).collect();
        servers.sort_by_key(|server| bytes(server));
        let mut fresh = Vec::new();
        for server in servers {
            if fresh.len() < COPIES
                && self.is_apart(&fresh, server)
                && self.may_join_new_team(server.node, COPIES)
            {
                fresh.push(server.clone());
            }
        }
        fresh.sort();
        let known = self.map.teams().keys().map(|team| &team[..]);
        let teams = known.filter(|team| team.iter().all(is_free)).chain([&fresh[..]]);
        let weight = |team: &&[Replica]| {
            team.iter().map(|member| u128::from(bytes(member)).pow(2)).sum::<u128>()
        };
        let map_team = self.map.entry(&KeyRange::SYSTEM.begin).target();
        teams
            .filter(|team| self.is_fit(team) && *team != map_team)
            .min_by_key(weight)
            .map(<[Replica]>::to_vec)
    }
}
