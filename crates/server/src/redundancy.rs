//! What a cluster can do without. Operators remove machines on the strength of this, so it is the one
//! place that decides what counts as a vote, a copy, or a machine for a log.
//!
//! - **What is unknown does not count.** Nor does a node that is down, is blamed for a broken link, or
//!   has a disk that fails, hangs or crawls.
//! - A node with a full disk keeps its vote and its copies, but cannot become a log.
//! - A batch needs its logs until storage has it on disk, and for as long as a hold covers it.
//! - A log is a copy if it has run without a break and found no damage. One that has restarted may have an old
//!   disk. It counts only for batches that storage has too, and only if it has found them all on its disk.
//!   A log that was killed often lacks the last few. That costs no copy if three others say that they lack none.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    Address, ClusterState, LogSet, Machine, NodeId, Process, Version, Zone,
    limits::COPIES,
    status::{
        Distribution, NodeStatus, Problem, Status,
        health::{has_bad_disk, has_damaged_log},
    },
};

pub struct Redundancy<'a> {
    status: &'a Status,
    cluster_state: &'a ClusterState,
    distribution: &'a Distribution,
    /// The nodes that count.
    sound: BTreeMap<&'a Address, &'a NodeStatus>,
}

impl<'a> Redundancy<'a> {
    /// `None` while it is not known where the data is.
    pub fn of(status: &'a Status, cluster_state: &'a ClusterState) -> Option<Self> {
        let is_sound = |node: &&NodeStatus| {
            node.down_for.is_none()
                && node.problem != Some(Problem::BrokenLinks)
                && !has_bad_disk(status, node)
        };
        let sound = status.nodes.iter().filter(is_sound);
        let sound = sound.map(|node| (&node.info.process.address, node)).collect();
        Some(Self { status, cluster_state, distribution: status.distribution.as_ref()?, sound })
    }

    /// Leaves out nodes that are listed as up, but whose state is not known.
    pub fn without(mut self, unknown: &BTreeSet<Address>) -> Self {
        self.sound.retain(|address, _| !unknown.contains(*address));
        self
    }

    /// How many more machines, the worst chosen, can be lost.
    pub fn failures_survivable(&self) -> u32 {
        // The distributor may not have heard of the latest failures yet.
        let servers = self.distribution.servers_in_use.iter();
        let failed = servers.filter(|server| {
            self.sound.get(&server.address).is_none_or(|node| node.info.id != server.node)
        });
        let failed = BTreeSet::from_iter(failed.map(|server| &server.machine)).len();
        let copies = (self.distribution.copies_min as usize)
            .min(COPIES.saturating_sub(failed))
            .min(self.machines(|node| node.report.storage.is_some()));
        self.pipeline_margin().unwrap_or(0).min(copies.saturating_sub(1)) as u32
    }

    /// Whether every machine with a node in `zone` can be lost at once.
    pub fn can_lose(&self, zone: &Zone) -> bool {
        // A node that has not been heard may be the one that names its machine's zone.
        let may_be_inside = |node: &&NodeStatus| {
            node.info.zone.as_ref().map_or(!self.status.unheard.is_empty(), |own| own == zone)
        };
        let inside = self.status.nodes.iter().filter(may_be_inside);
        let inside = BTreeSet::from_iter(inside.map(|node| &node.info.process.machine));
        let mut rest = Self { sound: self.sound.clone(), ..*self };
        rest.sound.retain(|_, node| !inside.contains(&node.info.process.machine));

        let up = self.status.nodes.iter().filter(|node| node.down_for.is_none());
        let up = BTreeSet::from_iter(up.map(|node| node.info.id));
        let left = BTreeSet::from_iter(rest.sound.values().map(|node| node.info.id));
        // It is not known which copies are missing, so they are taken to be outside the zone.
        let missing = COPIES.saturating_sub(self.distribution.copies_min as usize);
        let has_a_copy = |team: &Vec<NodeId>| {
            let lost = team.iter().filter(|node| up.contains(node) && !left.contains(node)).count();
            lost + missing < COPIES && team.iter().any(|node| left.contains(node))
        };
        rest.pipeline_margin().is_some() && self.distribution.teams.iter().all(has_a_copy)
    }

    /// Whether the machine has no role, no shard, and no log that is still kept. Besides storage and
    /// holds, any change feed and any commit in doubt may ask for what such a log has.
    pub fn is_unused(&self, machine: &Machine) -> bool {
        self.cluster_state.addresses_on(machine).is_empty()
            && self.cluster_state.pipeline().all(|process| process.machine != *machine)
            && self.distribution.servers_in_use.iter().all(|server| server.machine != *machine)
    }

    /// Whether some commit above `version` may have no copy left in the retired logs.
    pub fn may_have_lost_commits_above(&self, version: Version) -> bool {
        let mut wanted = self.retired().filter(|(_, next)| next.opening.version > version);
        wanted.any(|(logs, _)| self.copies_in(logs, Restarted::CountIfWhole) == 0)
    }

    /// The least of the margins in votes, in machines for logs, and in copies of batches. `None` if
    /// one of them is short already.
    fn pipeline_margin(&self) -> Option<usize> {
        let coordinators = &self.cluster_state.coordinators;
        let voters = coordinators.addresses().filter_map(|address| self.sound.get(address));
        let voters =
            voters.filter(|it| it.report.voting.is_some_and(|it| it.0 == coordinators.epoch));
        let has_room =
            |it: &NodeStatus| it.report.disk_free_bytes >= self.status.disk_reserve_bytes;
        let votes = voters.count().checked_sub(coordinators.votes_needed())?;
        let machines = self.machines(has_room).checked_sub(COPIES)?;
        Some(votes.min(machines).min(self.copies_of_batches().checked_sub(1)?))
    }

    /// The fewest copies that any batch has, of those that need their logs.
    fn copies_of_batches(&self) -> usize {
        let Some(generation) = &self.cluster_state.generation else { return 0 };
        let Distribution { durable, oldest_hold, .. } = self.distribution;
        // The tail counts, although the next logs have copied it, since it may commit chunks that only
        // the retired ones have.
        let retired = self.retired().filter_map(|(logs, next)| {
            if next.opening.number > *durable {
                return Some(self.copies_in(logs, Restarted::DoNotCount));
            }
            if !self.distribution.are_holds_known {
                return Some(self.copies_in(logs, Restarted::CountIfWhole));
            }
            let is_held = next.opening.version > oldest_hold.as_ref()?.version;
            is_held.then(|| self.copies_in(logs, Restarted::CountIfWhole))
        });
        retired.fold(self.copies_in(&generation.logs, Restarted::DoNotCount), usize::min)
    }

    /// A batch may be on any three logs of its team, so each that does not count costs a copy. But
    /// logs that are known to have every batch are copies, whatever has become of the others.
    fn copies_in(&self, logs: &LogSet, restarted: Restarted) -> usize {
        let is_copy = |log: &Process| {
            let Some(node) = self.sound.get(&log.address) else { return false };
            let (process, lacks_through) = (&node.info.process, node.report.log_lacks_through);
            let can_tell = restarted == Restarted::CountIfWhole
                && process.machine == log.machine
                && lacks_through.is_some();
            let is_damaged =
                has_damaged_log(self.status, node) && lacks_through >= Some(logs.first);
            (process == log || can_tell) && !is_damaged
        };
        let is_whole = |log: &&Process| {
            let node =
                self.sound.get(&log.address).filter(|_| restarted == Restarted::CountIfWhole);
            node.is_some_and(|node| {
                node.info.process.machine == log.machine
                    && node.report.whole_logs.contains(&logs.generation)
            })
        };
        let copies = logs.teams.iter().map(|team| {
            let lost = team.iter().filter(|log| !is_copy(log)).count();
            COPIES.saturating_sub(lost).max(team.iter().filter(is_whole).count().min(COPIES))
        });
        copies.min().unwrap_or(0)
    }

    /// Each set of retired logs, with the one after it.
    fn retired(&self) -> impl Iterator<Item = (&'a LogSet, &'a LogSet)> {
        self.cluster_state.retired.iter().zip(self.cluster_state.log_sets().skip(1))
    }

    fn machines(&self, is_fit: impl Fn(&NodeStatus) -> bool) -> usize {
        let fit = self.sound.values().filter(|node| is_fit(node));
        BTreeSet::from_iter(fit.map(|node| &node.info.process.machine)).len()
    }
}

/// What to make of logs that have restarted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Restarted {
    DoNotCount,
    CountIfWhole,
}
