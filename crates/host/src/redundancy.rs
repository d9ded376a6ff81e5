//! What a cluster can do without. Operators remove machines on the strength of this, so it is the one
//! place that decides what counts as a vote, a copy, or a machine for a log.
//!
//! - **What is unknown does not count.** Nor does a node that is down, is blamed for a broken link, or
//!   has a disk that fails, hangs or crawls.
//! - A node with a full disk keeps its vote and its copies, but cannot become a log.
//! - A batch needs its logs until storage has it on disk, and for as long as a hold covers it.
//! - A log is a copy if it has run without a break and knows of no damage. One that has restarted may have an old
//!   disk. It counts only in a retired team, and only if it is *whole*: it has read back or fetched every batch.
//!   A log that was killed often lacks the last few. That costs no copy if three others are whole.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    Address, ClusterState, GenerationId, LogSet, Machine, NodeId, Process, Version, Zone,
    limits::COPIES,
    status::{
        Distribution, DroppedCommits, NodeStatus, Problem, Status,
        health::{has_bad_disk, has_damaged_log, set_aside, shared_hosts},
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
        let distribution = status.distribution.as_ref()?;
        Some(Self { status, cluster_state, distribution, sound })
    }

    /// Leaves out nodes that are listed as up, but whose state is not known.
    pub fn without(mut self, unknown: &BTreeSet<Address>) -> Self {
        self.sound.retain(|address, _| !unknown.contains(*address));
        self
    }

    /// How many more machines, the worst chosen, can be lost. Some key of a snapshot has only `snapshot_copies`.
    pub fn failures_survivable(&self, snapshot_copies: usize) -> u32 {
        // The distributor may not have heard of the latest failures yet.
        let servers = self.distribution.servers_in_use.iter();
        let boots = BTreeSet::from_iter(&self.distribution.boots);
        let failed = servers.filter(|server| {
            self.sound.get(&server.address).is_none_or(|NodeStatus { info, .. }| {
                info.id != server.node || !boots.is_empty() && !boots.contains(&info.process.boot)
            })
        });
        let failed = BTreeSet::from_iter(failed.map(|server| &server.machine)).len();
        let copies = (self.distribution.copies_min as usize)
            .min(COPIES.saturating_sub(failed))
            .min(snapshot_copies)
            .min(self.machines(|node| node.report.storage.is_some()));
        let mut names = self.pipeline_margin().unwrap_or(0).min(copies.saturating_sub(1));
        // The loss of one host costs all the machine names that it goes by.
        let costs = shared_hosts(self.status).into_iter().map(|names| names.len());
        let afford = |cost| names.checked_sub(cost).inspect(|&left| names = left);
        costs.chain(std::iter::repeat(1)).map_while(afford).count() as u32
    }

    /// Whether every machine with a node in `zone` can be lost at once.
    pub fn can_lose(&self, zone: &Zone, snapshot_copies: usize) -> bool {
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
        let missing =
            COPIES.saturating_sub(snapshot_copies.min(self.distribution.copies_min as usize));
        let has_a_copy = |team: &Vec<NodeId>| {
            let lost = team.iter().filter(|node| up.contains(node) && !left.contains(node)).count();
            lost + missing < COPIES && team.iter().any(|node| left.contains(node))
        };
        rest.pipeline_margin().is_some() && self.distribution.teams.iter().all(has_a_copy)
    }

    /// Whether the machine has no role, no shard, and no log that is still kept. Besides storage and
    /// holds, any change feed and any commit in doubt may ask for what such a log has.
    ///
    /// No machine is, while a retired team that is needed may have no copy of some batch. A former member
    /// can take the place of a silent log, so the last copy may be on a machine that the team does not name.
    pub fn is_unused(&self, machine: &Machine) -> bool {
        !self.needed().any(|logs| self.copies_in(logs) == 0)
            && self.cluster_state.addresses_on(machine).is_empty()
            && self.cluster_state.pipeline().all(|process| process.machine != *machine)
            && self.distribution.servers_in_use.iter().all(|server| server.machine != *machine)
    }

    /// Whether each shard has a copy where the map puts it. If not, the last copy may be on any machine
    /// that has ever owned it, running or not.
    pub fn has_every_shard(&self) -> bool {
        // The distributor may not have heard of the latest failures yet, or have failed too.
        let up = self.status.nodes.iter().filter(|node| node.down_for.is_none());
        let up = BTreeSet::from_iter(up.map(|node| node.info.id));
        self.distribution.copies_min > 0
            && self.distribution.teams.iter().all(|team| team.iter().any(|node| up.contains(node)))
    }

    /// Whether a node of `machine` keeps rows that an operator may want to salvage. A silent node still has those that
    /// it last reported, and one that is opening its store has yet to say what it has.
    ///
    /// A node takes a while to find that its rows have been written off, and to set them aside. So once there
    /// has been a write-off, all rows count until the node has let go of them, unless its disk is too bad for that.
    pub fn keeps_rows_aside(&self, machine: &Machine) -> bool {
        let mut nodes = self.status.nodes.iter().filter(|it| it.info.process.machine == *machine);
        let is_undecided = |node: &NodeStatus| {
            let has_rows = node.report.storage.iter().any(|it| it.holds_shards || it.is_rebuilding);
            let may_have_rows =
                node.report.is_opening_store || has_rows && self.distribution.may_have_write_offs;
            (may_have_rows || node.report.dropped_commits == DroppedCommits::Unknown)
                && !has_bad_disk(self.status, node)
        };
        nodes.any(|node| {
            !set_aside(node).is_empty() || node.down_for.is_none() && is_undecided(node)
        })
    }

    /// Whether some commit above `version` may have no copy left in the retired logs.
    pub fn may_have_lost_commits_above(&self, version: Version) -> bool {
        let mut wanted = self.retired().filter(|(_, next)| next.opening.version > version);
        wanted.any(|(logs, _)| self.copies_in(logs) == 0)
    }

    /// The least of the margins in votes, in machines for logs, and in copies of batches. `None` if
    /// one of them is short already.
    fn pipeline_margin(&self) -> Option<usize> {
        let coordinators = &self.cluster_state.coordinators;
        let voters = coordinators.members.iter().enumerate().filter_map(|(place, member)| {
            let node = self.sound.get(&member.address)?;
            (node.report.voting?.0 == coordinators.epoch).then_some((place, node.info.process.boot))
        });
        let has_room =
            |it: &NodeStatus| it.report.disk_free_bytes >= self.status.disk_reserve_bytes;
        let substitutes =
            voters.clone().filter(|it| coordinators.is_substitute(it.0, it.1)).count();
        let (voters, needed) = (voters.count(), coordinators.votes_needed());
        // Partial votes count only while no member is missing.
        let has_all = voters >= needed.max(coordinators.members.len());
        let votes = (voters - substitutes).checked_sub(needed).or(has_all.then_some(0))?;
        let machines = self.machines(has_room).checked_sub(COPIES)?;
        Some(votes.min(machines).min(self.copies_of_batches().checked_sub(1)?))
    }

    /// The fewest copies that any batch has, of those that need their logs.
    fn copies_of_batches(&self) -> usize {
        let Some(generation) = &self.cluster_state.generation else { return 0 };
        let needed = self.needed().chain([&generation.logs]);
        needed.map(|logs| self.copies_in(logs)).min().unwrap_or(0)
    }

    /// The retired logs that storage or a hold still needs.
    fn needed(&self) -> impl Iterator<Item = &'a LogSet> {
        let Distribution { durable, oldest_hold, are_holds_known, .. } = self.distribution;
        // The tail counts, although the next logs have copied it, since it may commit chunks that only
        // the retired ones have.
        self.retired().filter_map(move |(logs, next)| {
            let is_held = !are_holds_known
                || oldest_hold.as_ref().is_some_and(|it| next.opening.version > it.version);
            (is_held || next.opening.number > *durable).then_some(logs)
        })
    }

    /// The retired teams that are needed, and have too few copies.
    pub fn short_teams(&self) -> impl Iterator<Item = ShortTeam<'a>> {
        let teams =
            self.needed().flat_map(|logs| (0..logs.teams.len()).map(move |index| (logs, index)));
        let teams = teams.map(|(logs, index)| ShortTeam {
            logs,
            index,
            standings: self.standings(logs, index),
        });
        teams.filter(|team| copies(&team.standings) < COPIES)
    }

    pub fn sound_nodes(&self) -> impl Iterator<Item = &'a NodeStatus> {
        self.sound.values().copied()
    }

    /// The node that is where `log` was, if it counts.
    pub fn node_of(&self, log: &Process) -> Option<&'a NodeStatus> {
        self.sound
            .get(&log.address)
            .copied()
            .filter(|node| node.info.process.machine == log.machine)
    }

    fn copies_in(&self, logs: &LogSet) -> usize {
        (0..logs.teams.len()).map(|team| copies(&self.standings(logs, team))).min().unwrap_or(0)
    }

    fn standings(&self, logs: &LogSet, team: usize) -> Vec<Standing> {
        let mut counted = BTreeSet::new();
        let standing = |log| {
            let Some(node) = self.node_of(log) else { return Standing::Absent };
            let is_damaged = has_damaged_log(self.status, node)
                && node.report.log_lacks_through >= Some(logs.first);
            let standing = if node.report.whole_logs.contains(&(logs.generation, team)) {
                Standing::Whole
            } else if node.info.process == *log && !is_damaged {
                Standing::Unbroken
            } else {
                return Standing::Lacking;
            };
            // A former member may be found again on the machine of its replacement.
            if counted.insert(&log.machine) { standing } else { Standing::Absent }
        };
        logs.teams[team].iter().map(standing).collect()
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

/// What a log is worth to its team, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Absent,
    Lacking,
    /// It has all that it acknowledged.
    Unbroken,
    Whole,
}

/// A batch may be on any three logs of its team, so each that does not count costs a copy. But
/// logs that are known to have every batch are copies, whatever has become of the others.
fn copies(team: &[Standing]) -> usize {
    let lost = team.iter().filter(|it| **it < Standing::Unbroken).count();
    let whole = team.iter().filter(|it| **it == Standing::Whole).count();
    COPIES.saturating_sub(lost).max(whole.min(COPIES))
}

pub struct ShortTeam<'a> {
    pub logs: &'a LogSet,
    index: usize,
    standings: Vec<Standing>,
}

impl ShortTeam<'_> {
    pub fn id(&self) -> (GenerationId, usize) {
        (self.logs.generation, self.index)
    }

    pub fn members(&self) -> &[Process] {
        &self.logs.teams[self.index]
    }

    pub fn is_whole_on(&self, node: &NodeStatus) -> bool {
        node.report.whole_logs.contains(&self.id())
    }

    /// The member whose place a log on `machine` could take. It is no copy, and no other is on that machine.
    pub fn place_for(&self, machine: &Machine) -> Option<usize> {
        let places = 0..self.standings.len();
        let same = places.clone().filter(|&at| self.members()[at].machine == *machine);
        let place = same.max_by_key(|&at| self.standings[at]);
        let place = place.or_else(|| places.min_by_key(|&at| self.standings[at]));
        place.filter(|&at| self.standings[at] < Standing::Unbroken)
    }
}
