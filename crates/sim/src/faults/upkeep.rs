//! Changes that an operator makes on purpose, in the middle of everything else.

use std::rc::Rc;

use ledgerline_protocol::{limits::COPIES, messages::control::Configure, status::NodeClass};
use ledgerline_runtime::probe;

use super::FaultInjector;
use crate::cluster::Machine;

const NODES_MAX: usize = 20;

impl FaultInjector {
    pub(super) fn join(&self) {
        if self.cluster.nodes().len() < NODES_MAX {
            let classes = self.rng.pick(&self.cluster.scenario.machines);
            self.cluster.add_machine(&classes);
        }
    }

    /// Adds machines until there are enough for three copies, with one to spare for an exclusion.
    pub(super) fn replenish(&self) {
        let wanted = COPIES + usize::from(self.excluding.get());
        while self.cluster.machines().iter().filter(|m| m.can_hold_data()).count() < wanted {
            self.cluster.add_machine(&[NodeClass::Any]);
        }
        if self.rng.chance(0.5) {
            self.join();
        }
    }

    pub(super) fn leave(&self, victims: &[Rc<Machine>]) {
        self.nodes_of(victims).iter().for_each(|node| node.leave());
    }

    /// A machine that is said to be safe to remove is destroyed, and does not count as damage.
    pub(super) async fn exclude(&self, machine: &Machine) {
        if self.excluding.replace(true) {
            return;
        }
        let names = vec![machine.name.clone()];
        let remove = self.rng.chance(0.6);
        if remove {
            self.replenish();
            self.fault_duration().await;
        }
        if self.operator.configure(Configure::Exclude(names.clone())).await && remove {
            self.operator.look_again().await;
            let safe = || self.operator.with_status(|s| s.safe_to_remove.contains(&machine.name));
            while !machine.is_destroyed() && safe() != Some(true) {
                self.operator.look_again().await;
            }
            machine.is_given_up.set(true);
            probe("faults: removed a drained machine");
            self.cluster.destroy(machine);
        } else {
            self.fault_duration().await;
            while !self.operator.configure(Configure::Include(names.clone())).await {
                self.operator.look_again().await;
            }
        }
        self.excluding.set(false);
    }

    pub(super) async fn choose_role_counts(&self) {
        for _ in 0..self.rng.pick(&[0, 0, 2, 5]) {
            self.reconfigure().await;
        }
    }

    pub(super) async fn reconfigure(&self) {
        let count = |most: usize| self.rng.chance(0.9).then(|| self.rng.within(1..=most) as u32);
        let most = if self.cluster.scenario.fault_mix.is_wide { 9 } else { 4 };
        let change = match self.rng.below(3) {
            0 => Configure::Proxies(count(most)),
            1 => Configure::Resolvers(count(most)),
            _ => Configure::LogTeams(count((self.cluster.nodes().len() / COPIES).max(1))),
        };
        self.operator.configure(change).await;
    }
}
