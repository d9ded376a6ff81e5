//! Finding the machine that an operator means, by its name or by a node's address.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use ledgerline_client::admin;
use ledgerline_protocol::{ClusterState, Machine, status::Status};
use tokio::time::sleep;

use super::Cluster;

/// How long a new controller may take to hear from a distributor.
const MAP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

impl Cluster {
    /// Finds the machines with these names. A new controller never hears from a dead one, which is
    /// known only from its predecessor, the cluster state or the shard map. The map may be a few
    /// seconds in coming.
    pub(super) async fn find_machines(&self, names: &[String]) -> Result<Vec<Machine>> {
        let began = Instant::now();
        loop {
            let status = self.status().await?;
            let view = admin::newest_view(self.database.rpc(), &self.file).await.ok();
            let cluster_state = view.as_ref().map(|view| &*view.cluster_state);
            let found = names.iter().map(|name| find(&status, cluster_state, name));
            let found = found.collect::<Result<BTreeSet<_>>>();
            let is_map_due = status.available && status.distribution.is_none();
            if found.is_ok() || !is_map_due || began.elapsed() > MAP_TIMEOUT {
                return found.map(Vec::from_iter);
            }
            sleep(POLL).await;
        }
    }
}

fn find(status: &Status, cluster_state: Option<&ClusterState>, name: &str) -> Result<Machine> {
    let coordinators =
        cluster_state.iter().flat_map(|cluster_state| &cluster_state.coordinators.members);
    let logs = cluster_state
        .into_iter()
        .flat_map(ClusterState::log_sets)
        .flat_map(|it| it.teams.iter().flatten());
    let heard = status.nodes.iter().map(|node| &node.info.process);
    let processes = heard.chain(&status.missing).chain(coordinators).chain(logs);
    let processes = processes.map(|process| (&process.machine, process.address.as_str()));
    let in_map = status.distribution.iter().flat_map(|map| &map.servers_in_use);
    let in_map = in_map.map(|server| (&server.machine, server.address.as_str()));
    let excluded = status.configuration.excluded.iter().map(|machine| (machine, machine.as_str()));
    let mut known = processes.chain(in_map).chain(excluded);
    let found = known.find(|&(machine, address)| machine.as_str() == name || address == name);
    found.map(|(machine, _)| machine.clone()).with_context(|| {
        format!("the cluster knows no machine called {name}: `ledgerline status` lists them")
    })
}
