//! While a shard has no whole copy, nothing goes on that could cost it its way back.
//!
//! A shard is *stranded* while no running owner or destination reports a whole, durable copy. Its
//! stores may be intact on machines that are off, or on volumes that are not mounted, and a node
//! that runs without its volume looks like one whose disk is gone. Only an operator can tell. So
//! until a copy returns, or the shard is written off:
//!
//! - The trim point stays, so that a returning store can catch up from the logs.
//! - The shard keeps its owners, destinations and bounds.
//! - No shard goes to a server whose folder the returning volume may hide. Such a server is *barred*.
//! - Routine moves wait. Repairs go on, and so do the moves that relieve a full disk.
//!
//! The logs grow meanwhile, until commits are refused. The rest of the disks' reserve is then
//! [kept](ledgerline_protocol::messages::control::Admission::is_saving_room) for the write-off.
//!
//! A shard is not stranded if every owner keeps it up to date in a damaged store. No store is away then,
//! and one row that no disk can read must not fill the logs.
//!
//! Nothing of this is stored. A server that has not answered yet has no copy, so a new distributor
//! holds back from its first turn.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    KeyRange,
    shard_map::{Replica, Shard},
};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Team, assigned_by},
};

impl Planner {
    /// Finds the servers on which some shard is stranded. It looks at one stranded shard of each
    /// team, since a team that is down may have very many.
    pub(super) fn review_stranded(&mut self) {
        let at_rest = self.map.teams().keys().filter_map(|it| self.stranded_at_rest(it).next());
        let shards = at_rest.chain(self.stranded_on_the_move());
        let stranded_on = BTreeSet::from_iter(shards.flat_map(Shard::assignees).cloned());
        if self.has_all_inventories && stranded_on.is_empty() == self.is_holding_back() {
            probe("distributor: began or ceased to hold back for a shard without a copy");
            let servers = Vec::from_iter(stranded_on.iter().map(|it| &it.address));
            tracing::info!(?servers, "the servers whose shards have no whole copy have changed");
        }
        let shares = self.map.shares();
        let is_owner = |node| shares.get(&node).is_some_and(|share| share.owns_any());
        self.roster.bar_successors_of(&stranded_on, is_owner);
        self.stranded_on = stranded_on;
    }

    /// Whether some shard is stranded.
    pub(super) fn is_holding_back(&self) -> bool {
        !self.stranded_on.is_empty()
    }

    pub(super) fn is_stranded(&self, shard: &Shard) -> bool {
        let (server, trim) = (|it: &Replica| self.roster.server(it.node), self.map.trim());
        let has_whole = |it| server(it).reports_whole(&shard.range, assigned_by(it, shard), trim);
        let has_damaged = |it| server(it).reports_in_quarantine(&shard.range, trim);
        !shard.assignees().any(has_whole) && !shard.owners.iter().all(has_damaged)
    }

    /// How many shards are stranded, and the servers that an operator should see to. A destination
    /// that answers is not among them: it only waits for a source.
    pub(super) fn summarize_stranded(&self) -> (u64, Vec<Replica>) {
        let at_rest = self.map.teams().keys().flat_map(|team| self.stranded_at_rest(team));
        let (mut shards, mut servers) = (BTreeSet::new(), BTreeSet::new());
        let is_away = |it: &&Replica| !self.roster.server(it.node).is_running();
        for shard in at_rest.chain(self.stranded_on_the_move()) {
            shards.insert(&shard.range.begin);
            servers.extend(shard.owners.iter().chain(shard.destinations().filter(is_away)));
        }
        (shards.len() as u64, servers.into_iter().cloned().collect())
    }

    fn stranded_on_the_move(&self) -> impl Iterator<Item = &Shard> {
        let moving = self.map.moving().iter().map(|begin| &self.map.entry(begin).shard);
        moving.filter(|shard| self.is_stranded(shard))
    }

    /// Only the shards that the most complete member lacks are looked at. One may come twice.
    fn stranded_at_rest<'a>(&'a self, team: &'a Team) -> impl Iterator<Item = &'a Shard> {
        static ALL: [KeyRange; 1] = [KeyRange::ALL];
        let report = |it: &Replica| self.roster.server(it.node).usable_inventory(self.map.trim());
        let fewest = team.iter().filter_map(report).min_by_key(|report| report.lacking.len());
        let lacking = fewest.map_or(&ALL[..], |report| &report.lacking);
        let entries = lacking.iter().flat_map(|range| self.map.of_team_within(team, range));
        let shards = entries.map(|entry| &entry.shard);
        shards.filter(|shard| shard.moving.is_none() && self.is_stranded(shard))
    }
}
