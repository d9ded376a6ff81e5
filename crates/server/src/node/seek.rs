//! A node as a witness of whether others are gone, for an operator's command that can lose data.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::admin;
use ledgerline_protocol::{
    Address,
    messages::control::{Contact, Seek},
};

use super::state::Node;

impl Node {
    /// Dials only addresses that the cluster state or the controller names, so that nobody can make a
    /// node dial other hosts.
    pub(super) async fn on_seek(&self, Seek(addresses): Seek) -> BTreeMap<Address, Contact> {
        let Some(cluster_state) = self.host.cluster_state() else { return BTreeMap::new() };
        let suspects = self.host.directives.get().suspects;
        let logs = cluster_state.log_sets().flat_map(|logs| logs.teams.iter().flatten());
        let known = cluster_state.processes().chain(logs).chain(&suspects);
        let mut sought = BTreeMap::<_, BTreeSet<_>>::new();
        for node in known.filter(|node| addresses.contains(&node.address)) {
            sought.entry(node.address.clone()).or_default().insert(node.machine.clone());
        }
        admin::dial_all(&self.host.rpc, &sought).await
    }
}
