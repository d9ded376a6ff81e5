//! Finding all histories of a cluster, for an operator who must choose one or read one out.

use std::collections::BTreeSet;

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, ClusterState, FoundingId, Standing,
    lineage::Heard,
    messages::control::{DiskContents, Survey},
};
use ledgerline_rpc::Rpc;

use super::requests::{AdminError, Directory, any_success, call_seed, known_nodes};

/// What the nodes in reach say, whatever their foundings.
pub struct Histories {
    pub(super) nodes: Vec<DiskContents>,
    pub(super) heard: Heard,
    seeds: Vec<Address>,
}

/// One founding, as far as the nodes in reach know it.
pub struct History<'a> {
    pub standing: Standing,
    /// Its nodes that have answered. There are none if it is known only by hearsay.
    pub nodes: Vec<&'a DiskContents>,
}

impl History<'_> {
    pub fn cluster_state(&self) -> Option<&ClusterState> {
        let known = self.nodes.iter().filter_map(|node| node.cluster_state.as_deref());
        known.max_by_key(|cluster_state| cluster_state.revision)
    }
}

impl Histories {
    /// Asks the nodes in the cluster file, those at `others`, and all that their answers name.
    pub async fn survey(
        rpc: &Rpc,
        cluster: &ClusterFile,
        others: &[Address],
    ) -> Result<Self, AdminError> {
        let mut next = known_nodes(rpc, cluster).await;
        next.extend(others.iter().cloned());
        let (rpc, mut asked, mut answers) = (rpc.unaffiliated(), BTreeSet::new(), Vec::new());
        while !next.is_empty() {
            answers.extend(join_all(next.iter().map(|node| call_seed(&rpc, node, &Survey))).await);
            asked.append(&mut next);
            for known in answers.iter().flatten().filter_map(|node| node.cluster_state.as_ref()) {
                let members = known.processes().map(|process| &process.address);
                let named = members.chain(&known.founding.former_addresses);
                next.extend(named.filter(|it| !asked.contains(*it)).cloned());
            }
        }
        Self::of(cluster, answers)
    }

    pub(super) fn of(
        cluster: &ClusterFile,
        answers: Vec<Result<DiskContents, AdminError>>,
    ) -> Result<Self, AdminError> {
        any_success(answers.clone())?;
        let (nodes, mut heard) = (Vec::from_iter(answers.into_iter().flatten()), Heard::default());
        nodes.iter().flat_map(|node| &node.standing).for_each(|it| heard.add_standing(it));
        Ok(Self { nodes, heard, seeds: cluster.seeds.clone() })
    }

    /// Ancestors come before their descendants.
    pub fn all(&self) -> Vec<History<'_>> {
        let mut all = Vec::from_iter(self.heard.foundings().map(|it| self.history(it.id)));
        all.sort_by_key(|it| it.standing.founding.branches.len());
        all
    }

    /// The history that is neither stopped nor read out, if exactly one such has a node that answers.
    pub fn in_service(&self) -> Option<History<'_>> {
        let mut all = self.all();
        all.retain(|History { standing, nodes }| {
            standing.stopped_by.is_empty() && !standing.founding.is_read_out() && !nodes.is_empty()
        });
        all.pop().filter(|_| all.is_empty())
    }

    /// The seeds, and the nodes of the history of `cluster_state`, that have not answered. A node that answers for
    /// another founding has left this one for good, and so is not missed.
    pub(super) fn absent_from(&self, cluster_state: &ClusterState) -> Directory {
        let mut absent = Directory::from_iter(self.seeds.iter().map(|it| (it.clone(), [].into())));
        let logs = cluster_state.log_sets().flat_map(|logs| logs.teams.iter().flatten());
        for member in cluster_state.processes().chain(logs) {
            absent.entry(member.address.clone()).or_default().insert(member.machine.clone());
        }
        add_listed(&mut absent, self.history(cluster_state.founding.id).nodes);
        self.nodes.iter().for_each(|node| _ = absent.remove(&node.info.process.address));
        absent
    }

    pub fn history(&self, id: FoundingId) -> History<'_> {
        let is_member = |node: &&DiskContents| node.standing.iter().any(|it| it.founding.id == id);
        let nodes = self.nodes.iter().filter(is_member).collect();
        History { standing: self.heard.standing(id), nodes }
    }
}

/// Adds the nodes that the stores of `answers` list. No cluster state names one that only stores.
fn add_listed(directory: &mut Directory, answers: Vec<&DiskContents>) {
    for (address, machine) in answers.into_iter().flat_map(|node| &node.listed_nodes) {
        directory.entry(address.clone()).or_default().insert(machine.clone());
    }
}
