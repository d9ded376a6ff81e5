//! What operators and the distributor tell the controller.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Machine,
    messages::control::{Configure, Membership, ReportDistribution},
    status::Distribution,
};
use ledgerline_rpc::Responder;

use super::state::Controller;

const CHANGES_WAITING_MAX: usize = 16;

impl Controller {
    pub fn on_configure(&self, change: Configure, responder: Responder<Configure>) {
        if self.changes.borrow().len() < CHANGES_WAITING_MAX {
            self.changes.borrow_mut().push_back((change, responder));
            self.notify();
        }
    }

    pub fn on_distribution(
        &self,
        ReportDistribution { from, distribution }: ReportDistribution,
    ) -> Membership {
        let trim = distribution.as_ref().map(|distribution| distribution.trim);
        self.trim.set(self.trim.get().max(trim.unwrap_or_default()));
        if self.view.read(|view| view.distributor.as_ref().is_some_and(|it| it.boot == from)) {
            distribution.iter().for_each(|distribution| self.forget_replaced(distribution));
            distribution.iter().for_each(|distribution| self.note_owners(distribution));
            // A distributor may not know how far an earlier one has let the logs trim.
            let trim = self.trim.get();
            self.distribution.replace(distribution.map(|it| Distribution { trim, ..it }));
        }
        let lost = self.lost.borrow().iter().cloned().collect();
        // Shards must not follow a copy while its original restarts.
        let mut nodes = self.nodes();
        self.roster.read(|roster| {
            nodes.retain(|node| {
                roster.get(&node.info.process.address).is_none_or(|it| it.copy_of.is_none())
            });
        });
        Membership { nodes, listening_for: self.host.runtime.now() - self.elected, lost }
    }

    fn note_owners(&self, Distribution { teams, servers_in_use, stranded_on, .. }: &Distribution) {
        let servers = BTreeMap::from_iter(servers_in_use.iter().map(|it| (it.node, it)));
        let named = |team: &Vec<_>| {
            team.iter().filter_map(|it| servers.get(it).copied()).cloned().collect()
        };
        // A stranded shard that waits to be copied may be listed under a team with its destinations.
        let stranded = stranded_on.iter().map(|server| vec![server.clone()]);
        let owners = Vec::from_iter(teams.iter().map(named).chain(stranded));
        if self.roster.read(|roster| roster.owners != owners) {
            self.roster.update(|roster| roster.owners = owners);
        }
    }

    pub fn on_declared_lost(&self, machine: Machine) {
        self.lost.borrow_mut().insert(machine);
        self.give_up_nodes();
    }

    /// Forgets the lost machines that nothing waits for any more.
    fn forget_replaced(&self, distribution: &Distribution) {
        // Fallback servers that fill up may drop its shards only on the strength of the declaration.
        if !distribution.fallback_servers.is_empty() {
            return;
        }
        let cluster_state = self.cluster_state();
        // The next controller would expect a machine that a stored list still names.
        let lists = [self.stored_nodes.borrow(), self.stored_keepers.borrow()];
        self.lost.borrow_mut().retain(|machine| {
            lists.iter().any(|list| list.as_ref().is_none_or(|it| it.contains(machine)))
                || distribution.servers_in_use.iter().any(|server| server.machine == *machine)
                || cluster_state
                    .coordinators
                    .members
                    .iter()
                    .any(|member| member.machine == *machine)
        });
    }
}
