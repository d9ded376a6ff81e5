//! Founding a cluster again on its own data, when its coordinators cannot choose a cluster state.
//!
//! - If they have only changed addresses, all their disks are found, and the newest proposal among
//!   those is safe to go on from. Nothing is lost.
//! - If three have lost their disks, the newest cluster state may have been on those alone, and with it a
//!   generation that acknowledged commits. A *forced* recovery drops all that, and goes on from the
//!   newest cluster state that is left. It also goes on without three logs of a team, which may have
//!   been the only ones with the last commits.
//! - If it is stopped by a successor or a rival, an operator may choose it over those, or read it out
//!   beside them. Both are forced too, since some of its nodes may have gone over to the others.
//!
//! Nodes and clients of a dropped history may turn up later, and must not mix with the new one. So
//! the result is a new [founding](ledgerline_protocol::lineage). A node moves to it with its data, and restarts, only if it
//! knows no later cluster state than the one that was continued. All others are refused.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, BatchId, ClusterFile, ClusterState, Coordinators, Descent, Founding, FoundingId,
    KeyRange, LogSet, Machine, Process, ProtocolRange,
    limits::COPIES,
    lineage::{Branch, BranchKind},
    messages::control::{DiskContents, Learn, Survey},
    shard_map::SHARDS,
};
use ledgerline_rpc::Rpc;

use super::histories::{Histories, History};
use super::liveness::{Liveness, Plan, Verdicts};
use super::requests::{
    AdminError, Directory, POLL, any_success, appoint, call, call_seed, declare_lost, known_nodes,
    status,
};
use crate::founding;

/// The newest are kept. It takes only one node of a superseded history to tell all its others.
const FORMER_ADDRESSES_MAX: usize = 64;

/// A plan, which changes nothing until it is carried out.
pub struct Refounding {
    /// The first cluster state of the new founding.
    cluster_state: ClusterState,
    nodes: Vec<Address>,
    /// The machines with logs that did not answer, and that a forced recovery does without. If another node
    /// of the machine has answered, the log's address stands in its place.
    pub absent_logs: BTreeSet<Machine>,
    absent: Absent,
    has_shard_map: bool,
    /// Only the cluster file says that the plan's nodes stand in their parent's place. They may be copies.
    may_be_clone: bool,
}

/// The nodes that a plan does without.
enum Absent {
    /// Every coordinator and log was found.
    Nobody,
    /// Each that the cluster knows and that has not answered. Nodes were looked for at `others` too.
    Unanswered { others: Vec<Address> },
    /// Those of a stopped founding, which cannot be asked whom it knows.
    Listed(Directory),
}

impl Plan for Refounding {
    async fn test_absent(&self, rpc: &Rpc, cluster: &ClusterFile) -> Verdicts {
        match &self.absent {
            Absent::Nobody => Verdicts::new(),
            Absent::Unanswered { .. } => Liveness::of_absent(rpc, cluster, &self.nodes).await,
            Absent::Listed(absent) => Liveness::of_stopped(rpc, &self.nodes, absent).await,
        }
    }

    /// Choosing a history without its shard map would stop the one that serves, for one that cannot.
    fn check_viable(&self) -> Result<(), AdminError> {
        if self.has_shard_map || !matches!(self.absent, Absent::Listed(_)) {
            return self.check_no_clone();
        }
        Err(AdminError::Rejected(format!(
            "nothing was changed, since the nodes of history {} that answer lack its shard map: \
             start those that are down, and name those that the cluster file does not. If its \
             stores have joined another history, it cannot be started again",
            self.branch().parent
        )))
    }
}

impl Refounding {
    /// Plans a founding for a cluster whose nodes have moved. They are looked for at the addresses
    /// that the cluster knows, in its file, and at `others`. If an earlier one has reached only some of
    /// them, the plan completes that.
    pub async fn readdress(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Result<Self, AdminError> {
        match Self::readdress_afresh(rpc, cluster, others).await {
            Err(refusal) => Self::resume_readdress(rpc, cluster, others).await.ok_or(refusal),
            plan => plan,
        }
    }

    /// A child beside its parent may be a clone, to which the original must lose no node. But a clone's
    /// coordinators and logs are not the original's.
    async fn resume_readdress(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Option<Self> {
        let histories = Histories::survey(rpc, cluster, others).await.ok()?;
        histories.all().iter().rev().find_map(|child| {
            let known = child.cluster_state().filter(|_| child.standing.stopped_by.is_empty())?;
            let branch =
                known.founding.branches.last().filter(|it| it.kind == BranchKind::Beside)?;
            // A forced founding still names the logs that it has not found.
            let is_forced = known.founding.forced_generation == Some(known.ordinal());
            let teams = known.generation.iter().flat_map(|it| &it.logs.teams);
            let members =
                teams.flatten().map(|log| &log.address).chain(known.coordinators.addresses());
            let members = BTreeSet::from_iter(members);
            let left = histories.history(branch.parent).nodes;
            let mut nodes = Vec::from_iter(left.iter().map(|it| it.info.process.address.clone()));
            nodes.retain(|at| {
                members.contains(at) || cluster.seeds.contains(at) || others.contains(at)
            });
            (!is_forced && nodes.iter().any(|at| members.contains(at))).then(|| Self {
                cluster_state: known.clone(),
                nodes,
                absent_logs: BTreeSet::new(),
                absent: Absent::Nobody,
                has_shard_map: true,
                may_be_clone: false,
            })
        })
    }

    async fn readdress_afresh(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Result<Self, AdminError> {
        let found = Found::survey(rpc, cluster, others).await?;
        let known = found.newest_cluster_state()?;
        if !found.are_stuck(&known.coordinators) {
            return Err(needless("its addresses changed"));
        }
        // If this names new coordinators, they have chosen nothing, or they would know it.
        let last = found.latest_proposal(known).unwrap_or(known);
        found.check_all_of(&known.coordinators)?;
        found.check_all_of(&last.coordinators)?;
        let is_read_out = last.founding.is_read_out();
        let kind = if is_read_out { BranchKind::ReadOut } else { BranchKind::Beside };
        let plan = found.continue_from(last, kind, Vec::new())?;
        plan.cluster_state.generation.iter().try_for_each(|it| found.check_logs(&it.logs))?;
        Ok(plan)
    }

    /// Plans a founding for a cluster that says that it has lost its quorum. It may lose commits.
    pub async fn force(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Result<Self, AdminError> {
        if !status(rpc, cluster).await?.is_quorum_lost {
            return Err(needless("a forced recovery"));
        }
        let found = Found::survey(rpc, cluster, others).await?;
        let last = found.newest_cluster_state()?;
        let known = addresses_of(last);
        // If no address is shared, no client or node of either history can come upon the other.
        let has_stayed = known.iter().any(|at| found.answers_at(at));
        let is_in_place = has_stayed || known.iter().any(|at| cluster.seeds.contains(at));
        let kind = match is_in_place {
            _ if last.founding.is_read_out() => BranchKind::ReadOut,
            true => BranchKind::Replacing,
            false => BranchKind::Beside,
        };
        let absent = Absent::Unanswered { others: others.to_vec() };
        let mut plan = found.force_from(last, kind, Vec::new(), absent)?;
        plan.may_be_clone = plan.supersedes() && !has_stayed;
        plan.add_former_addresses(known.into_iter().chain(&cluster.seeds));
        Ok(plan)
    }

    /// Plans to go on from founding `id`, which is stopped or read out, and to supersede every other
    /// founding that stands in its place.
    pub fn choose(
        histories: &Histories,
        cluster: &ClusterFile,
        id: FoundingId,
    ) -> Result<Self, AdminError> {
        let found = Found::of_stopped(histories, id)?;
        let mut last = found.newest_proposal()?.clone();
        let branches = last.founding.branches.iter_mut().rev();
        for branch in branches.take_while(|it| it.kind == BranchKind::ReadOut) {
            branch.kind = BranchKind::Replacing;
        }
        let own = &last.founding;
        // Two that have yet to begin do not stop each other, but would later.
        let is_opponent = |other: &Founding| {
            let [mut own, mut other] = [own.clone(), other.clone()];
            [&mut own, &mut other].into_iter().for_each(|it| it.begin(BatchId::ORIGIN));
            own.compare(&other).stops()
        };
        let opponents = histories.heard.foundings().filter(|it| is_opponent(it));
        let overruled = opponents.flat_map(Founding::path);
        let overruled = BTreeSet::from_iter(overruled.filter(|&id| own.path().all(|it| it != id)));
        let (ids, absent) =
            (overruled.iter().copied().collect(), Absent::Listed(histories.absent_from(&last)));
        let mut plan = found.force_from(&last, BranchKind::Replacing, ids, absent)?;
        let opening = |it: &ClusterState| it.log_sets().last().map(|logs| logs.opening.version);
        for other in overruled.into_iter().map(|id| histories.history(id)) {
            let Some(theirs) = other.cluster_state() else { continue };
            plan.add_former_addresses(addresses_of(theirs));
            let lead =
                opening(theirs).unwrap_or_default().since(opening(&last).unwrap_or_default());
            let extra_leap = &mut plan.cluster_state.founding.extra_leap;
            *extra_leap = lead.max(*extra_leap);
        }
        plan.add_former_addresses(addresses_of(&last).into_iter().chain(&cluster.seeds));
        Ok(plan)
    }

    /// Plans to start founding `id`, which is stopped, beside whichever serves.
    pub fn read_out(histories: &Histories, id: FoundingId) -> Result<Self, AdminError> {
        let found = Found::of_stopped(histories, id)?;
        let last = found.newest_proposal()?;
        if last.founding.is_read_out() {
            return Err(AdminError::Rejected(format!("history {id} is being read out already")));
        }
        let absent = Absent::Listed(histories.absent_from(last));
        found.force_from(last, BranchKind::ReadOut, Vec::new(), absent)
    }

    /// Takes the operator's word that the nodes at new addresses are the cluster itself, and no copies.
    pub fn confirm_move(&mut self) {
        self.may_be_clone = false;
    }

    fn check_no_clone(&self) -> Result<(), AdminError> {
        let refusal = "nothing was changed, since no coordinator or log answers at its old address, \
                       but the cluster file names some of those. If these nodes are a clone, take \
                       the original's addresses out of their cluster file. If the cluster itself \
                       has moved, add --moved: whatever runs at the old addresses then stops for good";
        if self.may_be_clone { Err(AdminError::Rejected(refusal.into())) } else { Ok(()) }
    }

    /// Whether the parent stops serving for good. If not, this may be a clone of it.
    pub fn supersedes(&self) -> bool {
        self.branch().kind == BranchKind::Replacing
    }

    pub fn branch(&self) -> &Branch {
        self.cluster_state.founding.branches.last().expect("a plan has a parent")
    }

    fn add_former_addresses<'a>(&mut self, addresses: impl IntoIterator<Item = &'a Address>) {
        if self.supersedes() {
            let (former, mut seen) =
                (&mut self.cluster_state.founding.former_addresses, BTreeSet::new());
            let all = addresses.into_iter().cloned().chain(std::mem::take(former));
            *former = all.filter(|it| seen.insert(it.clone())).take(FORMER_ADDRESSES_MAX).collect();
        }
    }

    /// The nodes that have answered.
    pub fn nodes(&self) -> &[Address] {
        &self.nodes
    }

    pub fn cluster_state(&self) -> &ClusterState {
        &self.cluster_state
    }

    pub(super) async fn execute(&self, rpc: &Rpc, cluster: &ClusterFile) -> Result<(), AdminError> {
        if let Absent::Unanswered { others } = &self.absent {
            // Disks may have come back while the operator was being asked.
            let fresh = Self::force(rpc, cluster, others).await?;
            if fresh.cluster_state.revision != self.cluster_state.revision
                || !self.absent_logs.is_subset(&fresh.absent_logs)
            {
                return Err(AdminError::Rejected("the cluster has changed meanwhile".into()));
            }
        }
        let learn = Learn(Arc::new(self.cluster_state.clone()));
        // A node that has already heard of the new founding refuses the members of its parent.
        let (any_founding, rpc) = (rpc.unaffiliated(), rpc.unaffiliated());
        let tell = |node| call(&any_founding, node, &learn);
        let moved = join_all(self.nodes.iter().map(tell)).await;
        if !moved.contains(&Ok(true)) {
            any_success(moved)?;
            return Err(AdminError::Rejected("the cluster has changed meanwhile".into()));
        }
        // The others ask why a node refuses them, and follow it. But they follow to a child beside their
        // founding only if most seeds have.
        let mut untold = Vec::from_iter(self.nodes.iter().zip(moved));
        untold.retain(|(_, answer)| answer.is_err() && self.branch().kind == BranchKind::Beside);
        let voters =
            Vec::from_iter(founding::voters(&cluster.seeds).filter(|it| self.nodes.contains(it)));
        rpc.cluster_identity().join(self.cluster_state.founding.id);
        let (ordinal, has_begun) =
            (self.cluster_state.ordinal(), self.cluster_state.founding.has_begun());
        // The seeds may all be of another founding.
        let mut seeds = BTreeSet::from_iter(self.cluster_state.coordinators.addresses());
        seeds.extend(&cluster.seeds);
        let cluster = &ClusterFile { seeds: seeds.into_iter().cloned().collect(), ..*cluster };
        loop {
            untold =
                join_all(untold.into_iter().map(async |(node, _)| (node, tell(node).await))).await;
            untold.retain(|(_, answer)| answer.is_err());
            let stragglers = untold.iter().filter(|(node, _)| voters.contains(node)).count();
            let will_follow = stragglers == 0 || 2 * stragglers < voters.len();
            match status(&rpc, cluster).await {
                Ok(status)
                    if (has_begun || status.generation > ordinal)
                        && status.distribution.is_some()
                        && will_follow =>
                {
                    return Ok(());
                }
                Ok(status) if status.generation == ordinal => {
                    for machine in &self.absent_logs {
                        _ = declare_lost(&rpc, cluster, machine.clone()).await;
                    }
                }
                _ => {}
            }
            rpc.runtime().sleep(POLL).await;
        }
    }
}

/// Those of the coordinators, and then those of the logs, newest first.
fn addresses_of(cluster_state: &ClusterState) -> Vec<&Address> {
    let logs = cluster_state.log_sets().rev().flat_map(|logs| logs.teams.iter().flatten());
    cluster_state.coordinators.addresses().chain(logs.map(|log| &log.address)).collect()
}

/// The keys of `parts`, in order, as ranges of which no two touch.
fn joined<'a>(parts: impl Iterator<Item = &'a KeyRange>) -> Vec<KeyRange> {
    let mut parts = Vec::from_iter(parts.cloned());
    parts.sort();
    parts.dedup_by(|next, last| {
        let touches = next.begin <= last.end;
        if touches && next.end > last.end {
            last.end = next.end.clone();
        }
        touches
    });
    parts
}

fn needless(what: &str) -> AdminError {
    AdminError::Rejected(format!("the cluster does not need {what}: see `ledgerline status`"))
}

fn not_found(roles: &str, addresses: &[&str]) -> AdminError {
    AdminError::Rejected(format!(
        "the {roles} that were at {} were not found: start them, and name their new addresses. \
         If their data is gone, use `ledgerline force-recover`",
        addresses.join(", ")
    ))
}

fn has_register(node: &DiskContents, coordinators: &Coordinators) -> bool {
    node.register.iter().any(|(epoch, it)| *epoch == coordinators.epoch && !it.is_blank)
}

/// The nodes that have answered, with one for each disk.
struct Found(Vec<DiskContents>);

impl Found {
    async fn survey(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Result<Self, AdminError> {
        let mut addresses = known_nodes(rpc, cluster).await;
        addresses.extend(others.iter().cloned());
        let answers = join_all(addresses.iter().map(|node| call_seed(rpc, node, &Survey))).await;
        let Histories { nodes, heard, .. } = Histories::of(cluster, answers)?;
        let mut foundings = nodes.iter().flat_map(|node| &node.standing).map(|it| it.founding.id);
        if let Some(reason) = foundings.find_map(|id| heard.standing(id).why_stopped()) {
            return Err(AdminError::Rejected(reason));
        }
        Self::of(rpc.runtime().protocols(), nodes)
    }

    /// The nodes of founding `id`, provided that it does not serve the cluster's clients.
    fn of_stopped(histories: &Histories, id: FoundingId) -> Result<Self, AdminError> {
        let History { standing, nodes } = histories.history(id);
        if nodes.is_empty() {
            return Err(AdminError::Rejected(format!(
                "no node of history {id} answers: start them, and name those that the cluster file \
                 does not"
            )));
        }
        if standing.stopped_by.is_empty() && !standing.founding.is_read_out() {
            let reason = format!("history {id} is neither superseded nor has a rival");
            return Err(AdminError::Rejected(reason));
        }
        Self::of(ProtocolRange::OWN, nodes.into_iter().cloned().collect())
    }

    fn of(own: ProtocolRange, nodes: Vec<DiskContents>) -> Result<Self, AdminError> {
        // This program would leave out whatever it does not know of the cluster state.
        let known = nodes.iter().filter_map(|it| it.cluster_state.as_ref());
        if let Some(version) =
            known.map(|it| it.cluster_version).max().filter(|&it| it > own.newest)
        {
            return Err(AdminError::Rejected(format!(
                "the cluster is at version {version}, and this program speaks {own}: use the \
                 release that the nodes run"
            )));
        }
        let mut disks = BTreeSet::new();
        Ok(Self(nodes.into_iter().filter(|it| disks.insert(it.info.id)).collect()))
    }

    fn answers_at(&self, address: &Address) -> bool {
        self.0.iter().any(|node| node.info.process.address == *address)
    }

    /// The map may span several shards, and so be spread over several nodes.
    fn has_shard_map(&self) -> bool {
        joined(self.0.iter().flat_map(|node| &node.shard_map_parts))
            .iter()
            .any(|it| it.covers(&SHARDS))
    }

    fn newest_cluster_state(&self) -> Result<&ClusterState, AdminError> {
        let records = self.0.iter().filter_map(|node| node.cluster_state.as_deref());
        // Of runs that have diverged, the one on fewer folders is the stray, whatever its revision.
        let is_outvoted = |own: &ClusterState| {
            let against = records.clone().filter(|it| own.descent(it) == Descent::Diverged);
            against.count() > records.clone().filter(|it| it.run() == own.run()).count()
        };
        let newest = records.clone().max_by_key(|it| (!is_outvoted(it), it.revision));
        newest.ok_or(AdminError::Rejected("no node that answers knows the cluster".into()))
    }

    fn newest_proposal(&self) -> Result<&ClusterState, AdminError> {
        self.newest_cluster_state().map(|known| self.latest_proposal(known).unwrap_or(known))
    }

    /// The cluster state in the register of `known`, if that is newer. It may have been chosen.
    fn latest_proposal<'a>(&'a self, known: &ClusterState) -> Option<&'a ClusterState> {
        let registers = self.0.iter().filter_map(|node| node.register.as_ref());
        let own = registers.filter(|(epoch, _)| *epoch == known.coordinators.epoch);
        let latest = own.map(|(_, register)| &register.accepted).max_by_key(|it| it.rank())?;
        Some(&*latest.cluster_state).filter(|cluster_state| cluster_state.revision > known.revision)
    }

    /// Whether too few can vote, and no more can catch up, so that the cluster state stays as it is.
    fn are_stuck(&self, coordinators: &Coordinators) -> bool {
        let registers = self.0.iter().filter_map(|node| node.register.as_ref());
        let voters = registers.filter(|(epoch, it)| *epoch == coordinators.epoch && it.caught_up);
        // Another node at a coordinator's address counts as its empty disk. Two of those catch up.
        let strangers = self.0.iter().filter(|node| {
            coordinators.includes(&node.info.process.address) && !has_register(node, coordinators)
        });
        voters.count() < coordinators.votes_needed()
            && (coordinators.addresses().any(|address| !self.answers_at(address))
                || strangers.count() >= COPIES)
    }

    fn check_all_of(&self, coordinators: &Coordinators) -> Result<(), AdminError> {
        let is_member = |node: &&DiskContents| {
            coordinators.disks.contains(&node.info.id) || has_register(node, coordinators)
        };
        if self.0.iter().filter(is_member).count() >= coordinators.members.len() {
            return Ok(());
        }
        let members = coordinators.members.iter().zip(&coordinators.disks);
        let missing = members.filter(|(_, disk)| self.0.iter().all(|node| node.info.id != **disk));
        let missing: Vec<_> = missing.map(|(member, _)| member.address.as_str()).collect();
        if !missing.is_empty() {
            return Err(not_found("coordinators", &missing));
        }
        // Every disk was found, so members share one. A copy of it may have votes that it lacks.
        let members = coordinators.members.iter().zip(&coordinators.disks);
        let sharing = members.filter(|(_, disk)| coordinators.place_of(**disk).is_none());
        let sharing: Vec<_> = sharing.map(|(member, _)| member.address.as_str()).collect();
        Err(AdminError::Rejected(format!(
            "the coordinators that were at {} had one data folder, or copies of it, so their votes \
             cannot be told apart: start all nodes, and use `ledgerline force-recover`",
            sharing.join(", ")
        )))
    }

    /// Fails if some log has not been found. After the founding, one that has moved could only be
    /// declared lost.
    fn check_logs(&self, logs: &LogSet) -> Result<(), AdminError> {
        let missing = logs.teams.iter().flatten().filter(|log| !self.answers_at(&log.address));
        let missing: Vec<_> = missing.map(|log| log.address.as_str()).collect();
        if missing.is_empty() {
            return Ok(());
        }
        Err(not_found("logs", &missing))
    }

    /// Fails if each store with some key would restart before a batch of which no log answers. The new
    /// founding could never serve that key, and the restart would drop those batches from the stores' memory.
    fn check_retired_logs(&self, planned: &ClusterState) -> Result<(), AdminError> {
        let silent_after = |number| planned.silent_retired_team(number, |at| self.answers_at(at));
        let stores = self.0.iter().flat_map(|node| {
            let (at, stores) = (&node.info.process.address, node.stores.iter());
            stores.map(move |(durable, served)| (at, served, silent_after(durable.number)))
        });
        let (ahead, behind): (Vec<_>, Vec<_>) = stores.partition(|it| it.2.is_none());
        let ahead = joined(ahead.into_iter().flat_map(|it| it.1));
        let is_elsewhere = |range: &KeyRange| {
            let nearest = ahead.get(ahead.partition_point(|it| it.end <= range.begin));
            nearest.is_some_and(|it| it.covers(range))
        };
        let stuck = Vec::from_iter(behind.into_iter().filter(|it| !it.1.iter().all(is_elsewhere)));
        let Some(team) = stuck.iter().find_map(|it| it.2) else { return Ok(()) };
        Err(AdminError::Rejected(format!(
            "nothing was changed, since the disks of the stores at {} lack commits that only the \
             earlier logs at {} have: start one of those logs, or a node with a more recent store. \
             Otherwise stop those stores' nodes, which gives up their keys, or restore a backup \
             into a new cluster",
            Vec::from_iter(stuck.iter().map(|it| it.0.as_str())).join(", "),
            Vec::from_iter(team.iter().map(|log| log.address.as_str())).join(", ")
        )))
    }

    fn logs_of(&self, logs: &LogSet, team: usize) -> impl Iterator<Item = Process> {
        let membership = (logs.generation, team);
        self.0.iter().filter_map(move |node| {
            Some(Process { boot: *node.logs.get(&membership)?, ..node.info.process.clone() })
        })
    }

    /// Names each log that has moved in the place of one that is not where it was.
    fn relocate(&self, logs: &mut LogSet) {
        for index in 0..logs.teams.len() {
            let holders = Vec::from_iter(self.logs_of(logs, index));
            logs.relocate(index, &Vec::from_iter(&holders), |address| self.answers_at(address));
        }
    }

    /// Goes on from `last` with whichever of its logs are left.
    fn force_from(
        &self,
        last: &ClusterState,
        kind: BranchKind,
        overruled: Vec<FoundingId>,
        absent: Absent,
    ) -> Result<Refounding, AdminError> {
        let mut plan = Refounding { absent, ..self.continue_from(last, kind, overruled)? };
        let founding = &mut plan.cluster_state.founding;
        (founding.forced_generation, founding.extra_leap) = (Some(last.ordinal()), 0);
        for logs in plan.cluster_state.generation.iter().map(|generation| &generation.logs) {
            if (0..logs.batch_teams().len()).any(|team| self.logs_of(logs, team).next().is_none()) {
                return Err(AdminError::Rejected(
                    "no log of one team was found, and without any the stores cannot be brought to \
                     one version: start one, or restore a backup into a new cluster"
                        .into(),
                ));
            }
            let absent = logs.teams.iter().flatten().filter(|log| !self.answers_at(&log.address));
            plan.absent_logs.extend(absent.map(|log| self.name_to_give_up(log)));
        }
        self.check_retired_logs(&plan.cluster_state)?;
        Ok(plan)
    }

    /// A machine that answers keeps its vote, and its other logs.
    fn name_to_give_up(&self, log: &Process) -> Machine {
        let is_understood = self.0.iter().all(|node| node.info.release.protocols.newest >= 12);
        match is_understood && self.0.iter().any(|node| node.info.process.machine == log.machine) {
            true => Machine::new(log.address.as_str()),
            false => log.machine.clone(),
        }
    }

    fn continue_from(
        &self,
        last: &ClusterState,
        kind: BranchKind,
        overruled: Vec<FoundingId>,
    ) -> Result<Refounding, AdminError> {
        let mut nodes: Vec<_> = self.0.iter().map(|node| &node.info).collect();
        nodes.sort_by_key(|node| last.configuration.excluded.contains(&node.process.machine));
        let coordinators = appoint(last.coordinators.epoch + 1, nodes.iter().copied());
        let coordinators = coordinators.map_err(|_| {
            let reason = "fewer than three machines answer: start nodes, with empty data folders \
                          if need be, at the addresses in the cluster file";
            AdminError::Rejected(reason.into())
        })?;
        let mut cluster_state = ClusterState {
            founding: last.founding.child(&coordinators, last.revision, kind, overruled),
            revision: last.revision + 1,
            runs: Vec::new(),
            coordinators,
            ..last.clone()
        };
        if kind != BranchKind::Replacing {
            cluster_state.founding.former_addresses.clear();
        }
        let current = cluster_state.generation.iter_mut().map(|generation| &mut generation.logs);
        cluster_state.retired.iter_mut().chain(current).for_each(|logs| self.relocate(logs));
        let nodes = nodes.iter().map(|node| node.process.address.clone()).collect();
        Ok(Refounding {
            cluster_state,
            nodes,
            absent_logs: BTreeSet::new(),
            absent: Absent::Nobody,
            has_shard_map: self.has_shard_map(),
            may_be_clone: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        BootId, NodeId,
        status::{NodeClass, NodeInfo},
    };

    use super::*;

    fn node(name: &str, disk: u64) -> NodeInfo {
        let process = Process {
            address: Address::new(name),
            machine: Machine::new(name),
            boot: BootId(disk),
        };
        let (id, class) = (NodeId(disk), NodeClass::Any);
        NodeInfo { id, process, class, zone: None, release: Default::default() }
    }

    #[test]
    fn a_refusal_names_the_coordinators_that_share_a_disk() {
        let members = [node("a", 1), node("b", 2), node("old", 3), node("new", 3)];
        let found = [node("x", 1), node("y", 2), node("z", 3)].map(|info| DiskContents {
            info,
            standing: None,
            cluster_state: None,
            register: None,
            logs: Default::default(),
            shard_map_parts: Vec::new(),
            stores: Vec::new(),
            listed_nodes: Vec::new(),
        });
        let refusal = Found(found.into()).check_all_of(&Coordinators::new(1, &members));
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("at old, new had one data folder"), "{refusal}");
    }
}
