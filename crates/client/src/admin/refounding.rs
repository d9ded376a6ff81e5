//! Founding a cluster again on its own data, when its coordinators cannot choose a cluster state.
//!
//! - If they have only changed addresses, all their disks are found, and the newest proposal among
//!   those is safe to go on from. Nothing is lost.
//! - If three have lost their disks, the newest cluster state may have been on those alone, and with it a
//!   generation that acknowledged commits. A *forced* recovery drops all that, and goes on from the
//!   newest cluster state that is left. It also goes on without three logs of a team, which may have
//!   been the only ones with the last commits.
//!
//! Nodes and clients of a dropped history may turn up later, and must not mix with the new one. So
//! the result is a new [founding](ledgerline_protocol::lineage). A node moves to it with its data, and restarts, only if it
//! knows no later cluster state than the one that was continued. All others are refused.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, ClusterState, Coordinators, LogSet, Machine, Process,
    limits::COPIES,
    lineage::BranchKind,
    messages::control::{DiskContents, Learn, Survey},
};
use ledgerline_rpc::Rpc;

use super::requests::{
    AdminError, POLL, any_success, appoint, call, declare_lost, known_nodes, status,
};

/// A plan, which changes nothing until it is carried out.
pub struct Refounding {
    /// The first cluster state of the new founding.
    cluster_state: ClusterState,
    nodes: Vec<Address>,
    /// The machines with logs that did not answer, and that a forced recovery does without.
    pub absent_logs: BTreeSet<Machine>,
    /// If the recovery is forced: the addresses at which nodes were looked for too.
    forced_with: Option<Vec<Address>>,
}

impl Refounding {
    /// Plans a founding for a cluster whose nodes have moved. They are looked for at the addresses
    /// that the cluster knows, in its file, and at `others`.
    pub async fn readdress(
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
        let plan = found.continue_from(last, BranchKind::Beside)?;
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
        let mut plan = found.continue_from(found.newest_cluster_state()?, BranchKind::Replacing)?;
        plan.cluster_state.founding.forced_generation = Some(plan.cluster_state.ordinal());
        plan.forced_with = Some(others.to_vec());
        for logs in plan.cluster_state.generation.iter().map(|generation| &generation.logs) {
            if (0..logs.teams.len()).any(|team| found.logs_of(logs, team).next().is_none()) {
                return Err(AdminError::Rejected(
                    "no log of one team was found, and without any the stores cannot be brought to \
                     one version: start one, or restore a backup into a new cluster"
                        .into(),
                ));
            }
            let absent = logs.teams.iter().flatten().filter(|log| !found.answers_at(&log.address));
            plan.absent_logs.extend(absent.map(|log| log.machine.clone()));
        }
        Ok(plan)
    }

    /// The nodes that have answered.
    pub fn nodes(&self) -> &[Address] {
        &self.nodes
    }

    pub fn cluster_state(&self) -> &ClusterState {
        &self.cluster_state
    }

    /// Returns once the cluster commits and has read its shard map, however long that takes. `rpc`
    /// is refused from now on.
    pub async fn carry_out(&self, rpc: &Rpc, cluster: &ClusterFile) -> Result<(), AdminError> {
        if let Some(others) = &self.forced_with {
            // Disks may have come back while the operator was being asked.
            let fresh = Self::force(rpc, cluster, others).await?;
            if fresh.cluster_state.revision != self.cluster_state.revision
                || !self.absent_logs.is_subset(&fresh.absent_logs)
            {
                return Err(AdminError::Rejected("the cluster has changed meanwhile".into()));
            }
        }
        let learn = Learn(Arc::new(self.cluster_state.clone()));
        let moved = join_all(self.nodes.iter().map(|node| call(rpc, node, &learn))).await;
        // One node is enough: the others ask why it refuses them, and follow.
        if !moved.contains(&Ok(true)) {
            any_success(moved)?;
            return Err(AdminError::Rejected("the cluster has changed meanwhile".into()));
        }
        let rpc = rpc.unaffiliated();
        rpc.cluster_identity().join(self.cluster_state.founding.id);
        loop {
            match status(&rpc, cluster).await {
                Ok(status)
                    if status.generation > self.cluster_state.ordinal()
                        && status.distribution.is_some() =>
                {
                    return Ok(());
                }
                Ok(status) if status.generation == self.cluster_state.ordinal() => {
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
        let answers = join_all(addresses.iter().map(|node| call(rpc, node, &Survey))).await;
        any_success(answers.clone())?;
        // This program would leave out whatever it does not know of the cluster state.
        let own = rpc.runtime().protocols();
        let known = answers.iter().flatten().filter_map(|it| it.cluster_state.as_ref());
        if let Some(version) =
            known.map(|it| it.cluster_version).max().filter(|&it| it > own.newest)
        {
            return Err(AdminError::Rejected(format!(
                "the cluster is at version {version}, and this program speaks {own}: use the \
                 release that the nodes run"
            )));
        }
        let mut disks = BTreeSet::new();
        Ok(Self(answers.into_iter().flatten().filter(|it| disks.insert(it.info.id)).collect()))
    }

    fn answers_at(&self, address: &Address) -> bool {
        self.0.iter().any(|node| node.info.process.address == *address)
    }

    fn newest_cluster_state(&self) -> Result<&ClusterState, AdminError> {
        let records = self.0.iter().filter_map(|node| node.cluster_state.as_deref());
        let newest = records.max_by_key(|cluster_state| cluster_state.revision);
        newest.ok_or(AdminError::Rejected("no node that answers knows the cluster".into()))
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
        Err(not_found("coordinators", &missing))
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

    fn continue_from(
        &self,
        last: &ClusterState,
        kind: BranchKind,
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
            founding: last.founding.child(&coordinators, last.revision, kind, Vec::new()),
            revision: last.revision + 1,
            coordinators,
            ..last.clone()
        };
        let current = cluster_state.generation.iter_mut().map(|generation| &mut generation.logs);
        cluster_state.retired.iter_mut().chain(current).for_each(|logs| self.relocate(logs));
        let nodes = nodes.iter().map(|node| node.process.address.clone()).collect();
        Ok(Refounding { cluster_state, nodes, absent_logs: BTreeSet::new(), forced_with: None })
    }
}
