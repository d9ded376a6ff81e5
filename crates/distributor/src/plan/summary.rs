//! The state of the map in a few numbers. People remove machines on the strength of them, so
//! whatever is unknown counts as missing.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{
    BatchNumber, Key, NodeId,
    limits::COPIES,
    shard_map::{Replica, Shard},
    status::Distribution,
};
use ledgerline_runtime::Instant;

use super::Planner;

const RATE_SPAN: Duration = Duration::from_secs(10);

/// The bytes of the moves that have finished lately.
#[derive(Default)]
pub struct Arrivals(VecDeque<(Instant, u64)>);

impl Arrivals {
    pub fn record(&mut self, bytes: u64, now: Instant) {
        while self.0.pop_front_if(|(at, _)| now - *at > RATE_SPAN).is_some() {}
        match self.0.back_mut() {
            Some((at, sum)) if *at == now => *sum += bytes,
            _ => self.0.push_back((now, bytes)),
        }
    }

    fn bytes_per_second(&self, now: Instant) -> u64 {
        let recent = self.0.iter().filter(|(at, _)| now - *at <= RATE_SPAN);
        recent.map(|(_, bytes)| bytes).sum::<u64>() / RATE_SPAN.as_secs()
    }
}

impl Planner {
    /// The summary for `status`. `None` at first, while servers that may be perfectly well have yet
    /// to be asked.
    pub fn summary(&mut self, now: Instant) -> Option<Distribution> {
        self.review(now);
        self.has_all_inventories.then(|| self.distribution())
    }

    fn distribution(&self) -> Distribution {
        // Most shards have as many copies as their team has healthy members. The exceptions are
        // looked at one by one.
        let mut exceptions = self.lacking_shards();
        exceptions.extend(self.map.moving());
        let shards = exceptions.iter().map(|begin| &self.map.entry(begin).shard);
        let teams = self.map.teams().keys().filter(|team| self.first_at_rest(team).is_some());
        let copies = teams.map(|team| self.current_copies(team));
        let copies_min = copies.chain(shards.map(|shard| self.live_copies(shard))).min();

        let unfit: BTreeSet<&[Replica]> = self.unfit_teams().map(|team| &**team).collect();
        let waiting: usize = unfit.iter().map(|team| self.map.teams()[*team].len()).sum();
        let others = exceptions.iter().filter(|key| !unfit.contains(self.map.entry(key).target()));

        let in_use: BTreeSet<NodeId> =
            self.map.shares().keys().chain(&self.committed.servers).copied().collect();
        let boots = in_use.iter().filter_map(|&node| self.roster.boot_of(node)).collect();
        let in_use = in_use.iter().map(|&node| self.roster.server(node));
        let fallback_servers =
            in_use.clone().filter(|server| server.is_fallback() && server.is_staying());
        let (stranded_shards, stranded_on) = self.summarize_stranded();
        Distribution {
            shards: self.map.len() as u64,
            shards_moving: (waiting + others.count()) as u64,
            moved_bytes_per_second: self.arrivals.bytes_per_second(self.now),
            spreading_backlog: self.spreading_backlog(),
            can_copies_wait: copies_min >= Some(COPIES)
                && !self.is_any_disk_full()
                && !self.may_be_filling(),
            copies_min: copies_min.unwrap_or(0).min(COPIES) as u32,
            stranded_shards,
            stranded_on,
            durable: self.durable_on_owners(),
            trim: self.forgettable(),
            servers_in_use: in_use.map(|server| server.replica.clone()).collect(),
            teams: self.teams_in_use(),
            fallback_servers: fallback_servers.map(|server| server.replica.clone()).collect(),
            irreplaceable: self.irreplaceable().into_iter().collect(),
            oldest_hold: None,
            snapshots: Vec::new(),
            are_holds_known: false,
            may_have_write_offs: false,
            exclusions_as_of: None,
            boots,
        }
    }

    fn teams_in_use(&self) -> Vec<Vec<NodeId>> {
        let leaving = self.map.moving().iter().map(|begin| &self.map.entry(begin).shard.owners[..]);
        let teams: BTreeSet<_> =
            self.map.teams().keys().map(|team| &**team).chain(leaving).collect();
        teams.iter().map(|team| team.iter().map(|member| member.node).collect()).collect()
    }

    /// The machines with a member that works and keeps up.
    pub(super) fn current_copies(&self, team: &[Replica]) -> usize {
        self.machines(team, |member| self.roster.server(member.node).is_current(self.map.trim()))
    }

    fn live_copies(&self, shard: &Shard) -> usize {
        self.machines(&shard.owners, |owner| self.holds(owner, shard))
    }

    fn machines(&self, replicas: &[Replica], counts: impl Fn(&Replica) -> bool) -> usize {
        let counted = replicas.iter().filter(|replica| counts(replica));
        let machines = counted.map(|replica| &self.roster.server(replica.node).replica.machine);
        machines.collect::<BTreeSet<_>>().len()
    }

    /// The shards that a server is copying, either as a destination or as an owner that has lost
    /// them.
    fn lacking_shards(&self) -> BTreeSet<&Key> {
        let inventory_report =
            self.roster.servers().filter_map(|server| server.inventory_report.as_ref());
        let lacks = inventory_report.flat_map(|of| of.lacking.iter().map(|range| (of.node, range)));
        let entries = lacks.flat_map(|(node, range)| self.map.assigned_within(node, range));
        entries.map(|entry| &entry.shard.range.begin).collect()
    }

    fn durable_on_owners(&self) -> BatchNumber {
        let shares = self.map.shares().iter();
        let owners = shares.filter(|(_, share)| share.owns_any());
        let durable = owners.map(|(&node, _)| self.roster.server(node).durable());
        durable.min().flatten().unwrap_or_default().max(self.committed.trim)
    }
}
