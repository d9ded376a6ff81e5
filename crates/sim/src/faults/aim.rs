use std::rc::Rc;

use ledgerline_protocol::{Address, View};

use super::FaultInjector;
use crate::{
    cluster::{Machine, Node},
    world::Process,
};

/// At least one machine, and no machine twice.
pub type Victims = Vec<Rc<Machine>>;

impl FaultInjector {
    /// Mostly machines that share a duty, since losing those together is what hurts.
    pub(super) fn choose_victims(&self, probed: Option<&Process>) -> Victims {
        let count = self.rng.pick_weighted(&[(1, 5), (2, 4), (3, 1)]);
        let view = self.operator.database.view().get();
        let probed = probed.filter(|_| self.rng.chance(0.6)).map(|p| Address::new(p.name()));
        let teammates = view.map_or_else(Vec::new, |view| self.teammates(&view));
        let aimed = probed.into_iter().chain(self.rng.sample(teammates, count));
        let aimed = aimed.filter_map(|address| self.cluster.machine_at(&address));
        let mut victims = Victims::new();
        for machine in aimed.chain(self.rng.sample(self.cluster.machines(), count)) {
            if victims.len() < count && !victims.iter().any(|other| other.id == machine.id) {
                victims.push(machine);
            }
        }
        victims
    }

    fn teammates(&self, view: &View) -> Vec<Address> {
        let Some(generation) = &view.cluster_state.generation else { return Vec::new() };
        let logs = self.rng.pick_any(view.cluster_state.log_sets()).unwrap_or(&generation.logs);
        let processes = match self.rng.below(9) {
            0 | 1 => self.rng.pick(&generation.logs.teams).to_vec(),
            2 => self.rng.pick(&logs.teams).to_vec(),
            3 => view.cluster_state.coordinators.members.clone(),
            4 => [&generation.sequencer].into_iter().chain(&generation.proxies).cloned().collect(),
            5 => view.distributor.iter().cloned().collect(),
            6 => return view.controller.iter().cloned().collect(),
            7 => return view.map_holders.clone(),
            _ => Vec::new(),
        };
        processes.into_iter().map(|process| process.address).collect()
    }

    /// Of each machine, one node or all.
    pub(super) fn nodes_of(&self, victims: &[Rc<Machine>]) -> Vec<Rc<Node>> {
        let count = self.rng.pick(&[1, usize::MAX]);
        victims.iter().flat_map(|machine| self.rng.sample(machine.nodes.clone(), count)).collect()
    }
}
