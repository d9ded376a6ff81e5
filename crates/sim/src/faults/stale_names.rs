//! Machines that come out of a fault with each other's IP addresses, while DNS has yet to learn it.

use std::rc::Rc;

use super::{Fault, FaultInjector};
use crate::{
    cluster::{Cluster, Machine},
    world::{SimRng, StaleName},
};

/// How a seed's names go stale.
pub(super) struct StaleNames {
    rng: SimRng,
    /// That it happens in a fault that could cause it.
    chance: f64,
}

impl StaleNames {
    /// It takes no number from the run's own, so that a seed's scenario does not depend on it.
    pub fn draw(cluster: &Cluster) -> Self {
        let rng = SimRng::new(!cluster.file().id.0);
        Self { chance: rng.pick(&[0.0, 0.0, 0.3, 1.0]), rng }
    }
}

impl Fault {
    /// Whether machines restart or lose touch, and so may get other IP addresses, and are dialled anew.
    fn may_change_addresses(self) -> bool {
        use Fault::*;
        [Crash, PowerCut, Blackout, Isolation, Split, ProxyIsolation, Resets, OldDisk, EmptyDisk]
            .contains(&self)
    }
}

impl FaultInjector {
    /// Runs beside `fault`, and may outlast it.
    pub(super) async fn let_names_go_stale(&self, fault: Fault, victims: Vec<Rc<Machine>>) {
        let (StaleNames { rng, chance }, network) = (&self.stale_names, &self.cluster.network);
        if !fault.may_change_addresses() || !rng.chance(*chance) {
            return;
        }
        let everybody = rng.sample(self.cluster.machines(), usize::MAX);
        // Each pair is a machine, and the one that has its old address now.
        let in_a_ring = |ring: &[Rc<Machine>]| {
            Vec::from_iter(ring.iter().cloned().zip(ring.iter().cycle().skip(1).cloned()))
        };
        let heirs = match rng.below(4) {
            0 => in_a_ring(&victims),
            1 => in_a_ring(&everybody),
            2 => victims.into_iter().zip(everybody).collect(),
            _ => everybody.into_iter().zip(victims.into_iter().cycle()).collect(),
        };
        let (share, mut records) = (rng.pick(&[0.3, 1.0]), Vec::new());
        let is_stale = |at: &_| *at != self.operator.machine && rng.chance(share);
        for at in network.machines().into_iter().filter(is_stale) {
            let nodes = heirs.iter().flat_map(|(old, new)| old.nodes.iter().zip(&new.nodes));
            records.extend(nodes.map(|(old, new)| StaleName {
                at,
                name: old.address.clone(),
                leads_to: new.address.clone(),
            }));
        }
        tracing::info!(?heirs, share, "names go stale");
        network.cache_names(&records);
        let longest = self.cluster.scenario.fault_mix.duration_max;
        self.cluster.sleep(rng.millis(longest / 10.0, longest)).await;
        network.expire_names(&records);
    }
}
