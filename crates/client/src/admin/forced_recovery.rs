//! Going on without proof, after three coordinators have lost their disks.
//!
//! The newest record may have been on those alone, and with it a generation that acknowledged
//! commits. A forced recovery drops all that, and continues from the newest record that is left.
//!
//! Nodes and clients of the dropped history may turn up later, and must not mix with the new one.
//! So the result is a new [`Founding`]. A node moves to it with its data, and restarts, only if it
//! knows no later record than the one that was continued. All others are refused.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, Founding, Machine, Record,
    messages::control::{Identify, Identity, Learn},
};
use ledgerline_rpc::Rpc;

use super::{AdminError, any_success, appoint, call, declare_lost, known_nodes, status};

const POLL: Duration = Duration::from_millis(250);

/// A plan, which changes nothing until it is carried out.
pub struct ForcedRecovery {
    /// The first record of the new founding.
    record: Arc<Record>,
    nodes: BTreeSet<Address>,
    /// The machines with logs that did not answer. The recovery does without them.
    pub absent_logs: BTreeSet<Machine>,
}

impl ForcedRecovery {
    /// Fails unless the cluster says that it has lost its quorum.
    pub async fn plan(rpc: &Rpc, cluster: &ClusterFile) -> Result<Self, AdminError> {
        if !status(rpc, cluster).await?.is_quorum_lost {
            let reason = "the cluster does not need a forced recovery: see `ledgerline status`";
            return Err(AdminError::Rejected(reason.into()));
        }
        let nodes = known_nodes(rpc, cluster).await;
        let identities = join_all(nodes.iter().map(|node| call(rpc, node, &Identify))).await;
        let mut alive: Vec<Identity> = identities.into_iter().flatten().collect();
        let newest = alive.iter().filter_map(|it| it.record.clone()).max_by_key(|it| it.revision);
        let last = newest.ok_or(AdminError::Rejected("no node knows the cluster".into()))?;

        alive.sort_by_key(|it| last.configuration.excluded.contains(&it.info.process.machine));
        let coordinators = appoint(last.coordinators.epoch + 1, alive.iter()).map_err(|_| {
            let reason = "fewer than three machines answer: start nodes, with empty data folders \
                          if need be, at the addresses in the cluster file";
            AdminError::Rejected(reason.into())
        })?;
        let logs = last.generation.iter().flat_map(|it| it.logs.teams.iter().flatten());
        let absent =
            logs.filter(|log| alive.iter().all(|it| it.info.process.address != log.address));
        let absent_logs = absent.map(|log| log.machine.clone()).collect();
        let record = Record {
            founding: Founding::new(&coordinators, Some((last.founding.id, last.revision))),
            revision: last.revision + 1,
            coordinators,
            ..Record::clone(&last)
        };
        Ok(Self { record: Arc::new(record), nodes, absent_logs })
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// Returns once the cluster is available, however long that takes. `rpc` is refused from now on.
    pub async fn carry_out(&self, rpc: &Rpc, cluster: &ClusterFile) -> Result<(), AdminError> {
        let learn = Learn(self.record.clone());
        let moved = join_all(self.nodes.iter().map(|node| call(rpc, node, &learn))).await;
        // One is enough: the others ask why it refuses them, and follow.
        if !moved.contains(&Ok(true)) {
            any_success(moved)?;
            return Err(AdminError::Rejected("the cluster has changed meanwhile".into()));
        }
        let rpc = rpc.unaffiliated();
        rpc.affiliation().join(self.record.founding.id);
        loop {
            match status(&rpc, cluster).await {
                Ok(status) if status.available => return Ok(()),
                Ok(status) if status.generation == self.record.ordinal() => {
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
