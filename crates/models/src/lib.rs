//! Exhaustive checks of the protocols on which the promises rest.
//!
//! The simulator runs the shipped code through a sample of long histories. These models go through
//! every history of a small cluster, and call the shipped code for each decision that is a plain
//! function. What is written here a second time is only the order of messages, and the faults.
//!
//! Each model can also be run with one rule removed, and must then find a counterexample. That
//! shows both that the rule is needed and that the model is able to fail. To read the
//! counterexamples:
//!
//! ```text
//! cargo test --release -p ledgerline-models -- --nocapture
//! ```
//!
//! Some cases have too many states for the suite, such as teams of four with bad disks. With
//! `MODEL_CHECK=full`, as in `scripts/model-check`, they are checked too, on all cores.

#![cfg(test)]

mod early_reads;
mod erasing;
mod generation;
mod order_team;
mod pipeline;
mod register;
mod sites;
mod subscription;
mod swarm;
mod twins;

use std::{fmt::Debug, hash::Hash};

use ledgerline_protocol::{Address, BootId, ClusterState, Coordinators, Machine, NodeId, Process};
use stateright::{Checker, HasDiscoveries, Model};

use self::swarm::Swarm;

/// All that the checker asks of a model.
trait Checkable:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static
{
    /// Every promise holds in every reachable state, and every `sometimes` property in some.
    #[track_caller]
    fn assert_safe(self) {
        let checker = self.checker().threads(threads()).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    /// Plays random histories, for a model whose states are too many.
    fn at_random(self) -> impl Checker<Self> {
        let steps = if is_full() { 300_000_000 } else { 1_000_000 };
        let checker = self.checker().threads(threads()).finish_when(HasDiscoveries::AnyFailures);
        checker.target_state_count(steps).spawn_simulation(0, Swarm).join()
    }

    #[track_caller]
    fn assert_breaks(self, promise: &'static str) {
        let goal = HasDiscoveries::AnyOf([promise].into());
        let checker = self.checker().threads(threads()).finish_when(goal).spawn_bfs().join();
        let steps = checker.assert_any_discovery(promise).into_actions();
        println!("{} steps break \"{promise}\": {steps:?}", steps.len());
    }
}

fn is_full() -> bool {
    std::env::var_os("MODEL_CHECK").is_some_and(|extent| extent == "full")
}

fn threads() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    if is_full() { cores } else { cores.min(2) }
}

fn process(node: usize, boot: BootId) -> Process {
    let name = node.to_string();
    Process { address: Address::new(&name), machine: Machine::new(&name), boot }
}

fn first_cluster_state(members: Vec<Process>) -> ClusterState {
    let disks = members.iter().map(|member| NodeId(member.boot.0)).collect();
    ClusterState::first(Coordinators { epoch: 0, members, disks })
}
