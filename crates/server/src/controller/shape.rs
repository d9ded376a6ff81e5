//! How many proxies, resolvers and teams of logs a cluster should have.
//!
//! The cluster's size sets the minimum. Load adds to that only on nodes of the pipeline class, whose
//! load is all their role's, and only while more such nodes are idle. Every change costs a
//! recovery, so the thresholds are far apart and the load is a long average. Proxies cannot wait
//! that long: see [`Load::proxies`].
//!
//! Every role costs work even at rest, and each team sends every storage server a message in every
//! round. So where many nodes share few cores, the size is that which the cores can bear, and load
//! adds nothing: a node that waits for a core looks busy, and more roles would only make it wait longer.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    ClusterState, Generation, Process, limits::LOG_TEAM_SIZE, status::NodeClass,
};

use super::roster::{Member, Roster};
use crate::pacing::rounds::{self, NodeLoad};

/// A role's nodes are overworked or underworked beyond these shares of their time.
pub const LOAD_HIGH: f32 = 0.85;
const LOAD_LOW: f32 = 0.3;
/// What a change aims for.
const LOAD_WANTED: f32 = 0.6;
/// No more nodes than this for each core count towards a cluster's size.
const NODES_FOR_EACH_CORE_MAX: usize = 4;
/// But so many always do, which gives the sequencer a node without a proxy.
const NODES_ALWAYS_COUNTED: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub proxies: usize,
    pub resolvers: usize,
    pub teams: usize,
}

impl Shape {
    /// Each pipeline role can keep a certain number of storage servers busy. The caps bound the
    /// messages that one batch costs.
    fn for_size(nodes: usize) -> Self {
        let count = |nodes_for_each: usize, cap: usize| (nodes / nodes_for_each).clamp(1, cap);
        Self { proxies: count(14, 24), resolvers: count(200, 8), teams: count(28, 16) }
    }

    /// As [`Self::for_size`], but a cluster keeps what it has until a quarter of its nodes are
    /// gone. A failure must not take a proxy away as well, just when there is a backlog to clear.
    fn following(generation: &Generation, nodes: usize) -> Self {
        let (least, most) = (Self::for_size(nodes), Self::for_size(nodes + nodes / 3));
        Self {
            proxies: generation.proxies.len().clamp(least.proxies, most.proxies),
            resolvers: generation.resolvers.len().clamp(least.resolvers, most.resolvers),
            teams: generation.logs.teams.len().clamp(least.teams, most.teams),
        }
    }

    pub fn wanted(roster: &Roster, cluster_state: &ClusterState) -> Self {
        let configuration = &cluster_state.configuration;
        let staying = || roster.up().filter(|member| !member.is_draining(configuration));
        let (nodes, generation) = (size(staying()), cluster_state.generation.as_ref());
        let mut shape = generation.map_or(Self::for_size(nodes), |it| Self::following(it, nodes));
        // Thresholds that are far apart keep a number which size or load has chosen, not an operator's.
        if roster.proxies_given_back.is_some() {
            shape.proxies = Self::for_size(nodes).proxies;
        }
        if let Some(generation) = generation.filter(|_| nodes == staying().count()) {
            let employed: BTreeSet<_> = generation.processes().collect();
            let free = || staying().filter(|member| !employed.contains(member.process()));
            let mut load = Load { roster, idle: free().filter(|it| is_dedicated(it)).count() };
            let has_time =
                |it: &&Member| it.info.class == NodeClass::Any && it.recent_load < LOAD_WANTED;
            let resolvers: Vec<_> =
                generation.resolvers.iter().map(|s| s.process.clone()).collect();
            shape.proxies = shape
                .proxies
                .max(load.proxies(&generation.proxies, free().filter(has_time).count()));
            shape.teams =
                shape.teams.max(load.groups_needed(&generation.logs.teams.concat(), LOG_TEAM_SIZE));
            // A resolver that shares the only proxy's node gets its own when a second proxy comes.
            if generation.proxies.len() > 1 {
                shape.resolvers = shape.resolvers.max(load.groups_needed(&resolvers, 1));
                // A lone resolver shares the sequencer's node, which must have room for both.
                let both = resolvers.iter().chain([&generation.sequencer]);
                if resolvers.len() > 1 && load.total(both).is_some_and(|it| it > LOAD_WANTED) {
                    shape.resolvers = shape.resolvers.max(2);
                }
            }
        }
        let count = |configured: Option<u32>, automatic| {
            configured.map_or(automatic, |count| count as usize)
        };
        Self {
            proxies: count(configuration.proxies, shape.proxies),
            resolvers: count(configuration.resolvers, shape.resolvers),
            teams: count(configuration.log_teams, shape.teams),
        }
    }

    /// A node has at most one role of a kind, so any more than `fit` would go to unfit nodes.
    pub fn within(self, fit: usize) -> Self {
        let count = |wanted: usize| wanted.min(fit).max(1);
        Self { proxies: count(self.proxies), resolvers: count(self.resolvers), ..self }
    }
}

/// See [`rounds::load_percent`].
pub fn load_percent(roster: &Roster, cluster_state: &ClusterState) -> u8 {
    let pipeline = BTreeSet::from_iter(cluster_state.pipeline());
    rounds::load_percent(&Vec::from_iter(roster.up().map(|member| NodeLoad {
        busy: member.recent_load,
        is_in_pipeline: pipeline.contains(member.process()),
        cores: member.report.cores,
    })))
}

/// How many of the nodes count, given the cores that they share.
fn size<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let mut sharing = BTreeMap::<_, usize>::new();
    members.for_each(|member| *sharing.entry(member.report.cores).or_default() += 1);
    let counted = sharing.iter().map(|(cores, &nodes)| {
        cores.map_or(nodes, |it| nodes.min(NODES_FOR_EACH_CORE_MAX * it.count as usize))
    });
    counted.sum::<usize>().max(NODES_ALWAYS_COUNTED.min(sharing.values().sum()))
}

/// How many of a cluster's nodes to keep free of shards. In a small cluster that would leave too
/// few for storage, but from ten nodes up, commits that queue behind reads cost more.
pub fn pipeline_nodes_wanted(nodes: usize) -> usize {
    let Shape { proxies, resolvers, teams } = Shape::for_size(nodes);
    // With room for the second proxy that load may call for.
    let front = proxies.max(2) + resolvers + usize::from(resolvers > 1);
    if nodes < 10 { 0 } else { (front + teams * LOG_TEAM_SIZE).min(nodes / 2) }
}

struct Load<'a> {
    roster: &'a Roster,
    /// The dedicated nodes that have no role, and that no other role has claimed yet.
    idle: usize,
}

impl Load<'_> {
    fn total<'p>(&self, holders: impl Iterator<Item = &'p Process>) -> Option<f32> {
        holders.map(|holder| self.roster.get(&holder.address)?.load.average()).sum()
    }

    /// How many proxies there should be, if so many nodes that are not dedicated can take one.
    ///
    /// A full proxy holds back the whole cluster, and a lone one fills first. So proxies grow on the
    /// load of the last few seconds, and on nodes of any class.
    fn proxies(&mut self, proxies: &[Process], borrowable: usize) -> usize {
        let members = proxies.iter().filter_map(|proxy| self.roster.get(&proxy.address));
        let (now, recent) = (proxies.len(), members.map(|it| it.recent_load).sum::<f32>());
        if recent < LOAD_HIGH * now as f32 {
            let total = self.total(proxies.iter()).map(|average| average.max(recent));
            if self.roster.proxies_given_back.is_some() && total.is_some_and(|it| it < LOAD_HIGH) {
                return 1;
            }
            // The last two may have parted for their networks' sake, so they join only when idle.
            let fewer = |total| nodes_for(total).max(if total < LOAD_LOW { 1 } else { 2 });
            return total.filter(|&it| it < LOAD_LOW * now as f32).map_or(now, fewer);
        }
        let more = (nodes_for(recent) - now).min(self.idle + borrowable);
        self.idle = self.idle.saturating_sub(more);
        now + more
    }

    /// How many groups of `group` nodes should do the work of `holders`. Zero if there is no
    /// telling.
    fn groups_needed(&mut self, holders: &[Process], group: usize) -> usize {
        let members = holders.iter().map(|holder| self.roster.get(&holder.address));
        if members.flatten().any(|member| !is_dedicated(member)) {
            return 0;
        }
        let now = holders.len().div_ceil(group);
        let Some(total) = self.total(holders.iter()) else { return now };
        let fitting = nodes_for(total / group as f32);
        match total / holders.len() as f32 {
            LOAD_HIGH.. => {
                let more = fitting.saturating_sub(now).min(self.idle / group);
                self.idle -= more * group;
                now + more
            }
            LOAD_LOW.. => now,
            _ => fitting,
        }
    }
}

fn nodes_for(load: f32) -> usize {
    (load / LOAD_WANTED).ceil() as usize
}

fn is_dedicated(member: &Member) -> bool {
    member.info.class == NodeClass::Pipeline
}
