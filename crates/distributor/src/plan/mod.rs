//! Decides what to do with the shard map. No I/O: observations go in, and edits come out.
//!
//! The planner changes its own copy of the map at once, and hands out the change as an [`Edit`].
//! Its caller must commit each edit before asking for the next, or else throw the planner away.
//!
//! A turn of [`Planner::plan`] costs time in proportion to the servers, the teams and the moves
//! under way, but not to the shards.

mod balance;
mod filling;
mod forecast;
mod handoff;
mod map;
mod moves;
mod relief;
mod repair;
mod resize;
mod roster;
mod spread;
mod stranded;
mod summary;
mod survey;
mod targets;
#[cfg(test)]
mod tests;
mod trim;
mod vacated;

use std::collections::BTreeSet;

use ledgerline_host::Settings;
use ledgerline_protocol::{
    BatchNumber, BootId, KeyRange, Machine, NodeId,
    limits::COPIES,
    messages::{control::Membership, storage::InventoryReport},
    shard_map::{Replica, Revision, Shard},
};
use ledgerline_runtime::Instant;

pub use self::{map::Edit, resize::CutRequest, trim::Samples, vacated::Vacated};
use self::{
    map::{Entry, Load, Map},
    roster::Roster,
};

/// A thousandth of a core.
const FAIR_WORK_MIN: u64 = 1_000_000;

pub struct Planner {
    settings: Settings,
    /// The time, as of the last call that gave it.
    now: Instant,
    /// Every server that is up has been asked what it holds. Until then nothing is decided.
    has_all_inventories: bool,
    map: Map,
    roster: Roster,
    /// How many failure domains each team must span.
    domains: usize,
    /// The owners and destinations of the shards that are [`stranded`].
    stranded_on: BTreeSet<Replica>,
    retention: trim::Retention,
    surveyor: survey::Surveyor,
    resizer: resize::Resizer,
    handoffs: handoff::Handoffs,
    targets: targets::Targets,
    balancer: balance::Balancer,
    filling: filling::Filling,
    forecast: forecast::Forecast,
    arrivals: summary::Arrivals,
    committed: Committed,
}

/// What the stored map is known to say, while an edit may be on its way.
#[derive(Default)]
struct Committed {
    trim: BatchNumber,
    servers: BTreeSet<NodeId>,
}

impl Planner {
    /// A planner with an empty map, until the stored shards are restored or the first are founded.
    pub fn new(settings: &Settings, revision: Revision, trim: BatchNumber, now: Instant) -> Self {
        Self {
            settings: settings.clone(),
            now,
            has_all_inventories: false,
            map: Map::new(revision, trim),
            roster: Roster::new(settings),
            domains: 0,
            stranded_on: BTreeSet::new(),
            retention: trim::Retention::new(settings.log_retention_versions),
            surveyor: survey::Surveyor::default(),
            resizer: resize::Resizer::default(),
            handoffs: handoff::Handoffs::default(),
            targets: targets::Targets::default(),
            balancer: balance::Balancer::default(),
            filling: filling::Filling::default(),
            forecast: forecast::Forecast::default(),
            arrivals: summary::Arrivals::default(),
            committed: Committed { trim, servers: BTreeSet::new() },
        }
    }

    pub fn restore(&mut self, shard: Shard) {
        shard.assignees().for_each(|replica| self.roster.register(replica, self.now));
        self.map.restore(Entry::new(shard, self.now));
    }

    /// The first map, which says what was true without it: the founders own everything.
    pub fn found(&mut self, founders: &[Replica]) -> Edit {
        let mut owners = founders.to_vec();
        owners.sort();
        for owner in &owners {
            self.roster.register(owner, self.now);
            self.map.stamp(owner.node);
        }
        for range in [KeyRange::USER, KeyRange::SYSTEM] {
            let shard = Shard { range, owners: owners.clone(), moving: None };
            self.map.put(Entry::new(shard, self.now));
        }
        self.map.set_trim(BatchNumber(0));
        self.map.take_edit().expect("the first map has been written")
    }

    pub fn on_membership(&mut self, membership: &Membership, excluded: &[Machine], now: Instant) {
        self.roster.on_membership(membership, excluded, now);
        if let Some(watermark) = membership.nodes.iter().map(|node| node.report.watermark).max() {
            self.retention.on_report(watermark, now);
        }
        self.review(now);
    }

    /// The servers to take inventory of, each with whether its answer is urgent: a move is waiting for
    /// it, or the server has restarted.
    pub fn inventories(&self) -> impl Iterator<Item = (&Replica, bool)> {
        self.roster.servers().filter(|server| server.is_running()).map(|server| {
            let share = self.map.shares().get(&server.replica.node);
            let is_destination = share.is_some_and(|share| share.inbound.moves > 0);
            (&server.replica, is_destination || server.is_inventory_outdated())
        })
    }

    pub fn boot_of(&self, node: NodeId) -> Option<BootId> {
        self.roster.boot_of(node)
    }

    /// Takes in a server's inventory, or `None` if it did not answer. Says whether it has copied
    /// anything since its last.
    pub fn on_inventory(
        &mut self,
        node: NodeId,
        inventory_report: Option<InventoryReport>,
    ) -> bool {
        let shrunk = self.roster.on_inventory(node, inventory_report, self.retention.version());
        let shards = shrunk.iter().flat_map(|range| self.map.assigned_within(node, range));
        let moving = shards.filter(|entry| entry.shard.moving.is_some());
        for begin in Vec::from_iter(moving.map(|entry| entry.shard.range.begin.clone())) {
            self.map.update(&begin, |entry| entry.progressed_at = self.now);
        }
        !shrunk.is_empty()
    }

    /// The most urgent changes first, as many as fit in one edit.
    pub fn plan(&mut self, now: Instant) -> Option<Edit> {
        self.review(now);
        if !self.has_all_inventories {
            return None;
        }
        self.targets = self.work_out_targets();
        self.shorten_handoffs();
        self.finish_moves();
        let repairing = self.repair();
        if self.surveyor.has_seen_all() {
            self.relieve_full_disks();
            self.note_growth();
            self.split();
            if !repairing && !self.is_holding_back() {
                self.separate_users_from_map();
                self.tidy_up();
            }
        }
        self.advance_trim();
        self.map.take_edit()
    }

    pub fn on_committed(&mut self) {
        let servers = self.map.shares().keys().copied().collect();
        self.committed = Committed { trim: self.map.trim(), servers };
    }

    fn review(&mut self, now: Instant) {
        self.now = now;
        let (shares, committed) = (self.map.shares(), &self.committed.servers);
        let in_use = |node| shares.contains_key(&node) || committed.contains(&node);
        self.roster.review(in_use, self.retention.version(), now);
        self.review_stranded();
        self.domains = self.count_domains();
        self.has_all_inventories = self.has_all_inventories || self.roster.has_asked_all();
    }

    fn fair_bytes_min(&self) -> u64 {
        let largest = self.settings.shard_bytes_max;
        (largest / 32).max(largest.min(1 << 16))
    }

    /// What a server would carry in a perfect balance of like ones. Never so small that evening out a
    /// difference of that order would be wasted effort.
    fn fair_share(&self) -> Load {
        let servers = self.roster.servers().filter(|server| server.takes_a_share()).count();
        let total = self.map.total();
        let share = |total: u64| total * COPIES as u64 / servers.max(COPIES) as u64;
        Load {
            bytes: share(total.bytes).max(self.fair_bytes_min()),
            work: share(total.work).max(FAIR_WORK_MIN),
        }
    }
}
