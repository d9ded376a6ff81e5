use std::rc::Rc;

use ledgerline_protocol::{Address, View};

use super::Storm;
use crate::{
    cluster::{Machine, Node},
    world::Process,
};

/// At least one machine, and no machine twice.
pub type Victims = Vec<Rc<Machine>>;

impl Storm {
    /// Mostly machines that share a duty, since losing those together is what hurts.
    pub(super) fn choose_victims(&self, ambushed: Option<&Process>) -> Victims {
        let count = self.dice.pick_weighted(&[(1, 5), (2, 4), (3, 1)]);
        let view = self.operator.database.view().get();
        let ambushed = ambushed.filter(|_| self.dice.chance(0.6)).map(|p| Address::new(p.name()));
        let fellows = view.map_or_else(Vec::new, |view| self.fellows(&view));
        let aimed = ambushed.into_iter().chain(self.dice.sample(fellows, count));
        let aimed = aimed.filter_map(|address| self.cluster.machine_at(&address));
        let mut victims = Victims::new();
        for machine in aimed.chain(self.dice.sample(self.cluster.machines(), count)) {
            if victims.len() < count && !victims.iter().any(|other| other.id == machine.id) {
                victims.push(machine);
            }
        }
        victims
    }

    fn fellows(&self, view: &View) -> Vec<Address> {
        let Some(generation) = &view.cluster_state.generation else { return Vec::new() };
        let logs = self.dice.pick_any(view.cluster_state.log_sets()).unwrap_or(&generation.logs);
        let processes = match self.dice.below(9) {
            0 | 1 => self.dice.pick(&generation.logs.teams).to_vec(),
            2 => self.dice.pick(&logs.teams).to_vec(),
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
        let count = self.dice.pick(&[1, usize::MAX]);
        victims.iter().flat_map(|machine| self.dice.sample(machine.nodes.clone(), count)).collect()
    }
}
