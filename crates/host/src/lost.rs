//! Where `ledgerline declare-lost`, which says that a machine is gone for good, is remembered.
//!
//! It is used when no cluster state can be chosen, so it cannot be kept in one. Instead every node in
//! reach is told, and remembers it until what was waiting for the machine has moved on. No longer,
//! because the machine may be erased and join again under the same name.
//!
//! | who stops waiting | kept in | until |
//! |---|---|---|
//! | coordinators, and whoever counts their votes | [`Lost::coordinators`] | the next epoch or generation |
//! | a recovery, for a log | [`Lost::logs`] | the next generation |
//! | the distributor | `Directives::lost` | the machine is heard from, or nothing names it and no fallback server is in use |
//!
//! Nodes that count votes differently may never agree on a controller. So whenever a node looks for
//! one, it and those that it asks tell each other what they were told, provided that they have the
//! same cluster state. That reaches a node that was down, or has restarted.
//!
//! Nothing is kept on disk, which may be an old one. To forget too soon, as when all restart at once,
//! is safe: status names the machine again.

use std::collections::BTreeSet;

use ledgerline_protocol::{ClusterState, Machine, Process, messages::control::Declarations};

#[derive(Clone, Default)]
pub struct Lost {
    pub coordinators: Vec<Machine>,
    pub logs: Vec<Machine>,
}

impl Lost {
    pub fn declare(&mut self, machine: &Machine) {
        for machines in [&mut self.coordinators, &mut self.logs] {
            if !machines.contains(machine) {
                machines.push(machine.clone());
            }
        }
    }

    /// What to tell another node. A log is left out once its machine is no longer `silent`. A coordinator never is,
    /// since this node still counts votes without it.
    pub fn to_pass_on(&self, silent: &BTreeSet<Machine>) -> Declarations {
        let logs = self.logs.iter().filter(|it| silent.contains(it)).cloned().collect();
        Declarations { coordinators: self.coordinators.clone(), logs }
    }

    /// A forced recovery names a log by its address if other nodes of its machine run.
    pub fn has_log(&self, log: &Process) -> bool {
        self.logs.iter().any(|name| *name == log.machine || name.as_str() == log.address.as_str())
    }

    pub fn add(&mut self, Declarations { coordinators, logs }: Declarations) {
        for (own, told) in [(&mut self.coordinators, coordinators), (&mut self.logs, logs)] {
            own.retain(|machine| !told.contains(machine));
            own.extend(told);
        }
    }

    /// Forgets what was said of the coordinators and logs that `new` replaces.
    pub fn on_cluster_state(&mut self, old: &ClusterState, new: &ClusterState) {
        if new.ordinal() > old.ordinal() {
            *self = Self::default();
        } else if new.coordinators.epoch > old.coordinators.epoch {
            self.coordinators.clear();
        }
    }

    /// As [`Coordinators::quorum`](ledgerline_protocol::Coordinators::quorum).
    pub fn quorum(&self, cluster_state: &ClusterState) -> (Vec<usize>, usize) {
        cluster_state.coordinators.quorum(&self.coordinators)
    }

    /// Whether, without the lost ones, too few coordinators are left for a new generation.
    pub fn depletes(&self, cluster_state: &ClusterState) -> bool {
        cluster_state.coordinators.are_depleted(&self.coordinators)
    }
}
