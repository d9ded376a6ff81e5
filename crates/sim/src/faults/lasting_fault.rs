//! A fault that does not go away. A cluster that claims to survive two failures must work around
//! it, and must then settle, and not go from one recovery to the next.

use std::time::Duration;

use futures::FutureExt;
use ledgerline_runtime::probe;

use super::{FaultInjector, Misbehaviour, misbehaviour::HUNG};
use crate::{
    cluster::Machine,
    world::{DiskTrouble, Link},
};

const LONG_WHILE: Duration = Duration::from_secs(20);

impl FaultInjector {
    /// Keeps up a fault for as long as `body` takes.
    pub async fn inflict_lasting_fault<T>(&self, body: impl Future<Output = T>) -> T {
        let (cluster, rng) = (&self.cluster, &self.rng);
        let victims = self.within_two_failures(self.choose_victims(None));
        let mut misbehaviours = Vec::from_iter(victims.iter().map(|it| self.draw_lasting(it)));
        match &mut misbehaviours[..] {
            // Two alike are what hurts most.
            [first, second] if !matches!(first, Misbehaviour::Cut(_)) && rng.chance(0.7) => {
                *second = first.clone();
            }
            [Misbehaviour::Cut(links), _] if rng.chance(0.2) => {
                *links = rng.sample(
                    Link { from: victims[0].id, to: victims[1].id }.both_ways(),
                    rng.within(1..=2),
                );
            }
            _ => {}
        }
        let mut lasting_fault = async {
            // Some defences start only after a long while.
            cluster.sleep(rng.pick_weighted(&[(Duration::ZERO, 9), (LONG_WHILE, 1)])).await;
            body.await
        }
        .boxed_local();
        for (victim, misbehaviour) in victims.iter().zip(&misbehaviours) {
            lasting_fault = misbehaviour.during(cluster, victim, lasting_fault).boxed_local();
        }
        let outcome = lasting_fault.await;
        probe("faults: a lasting fault ended");
        outcome
    }

    /// Not mere slowness: a seed's version window may be too short to bear that.
    fn draw_lasting(&self, victim: &Machine) -> Misbehaviour {
        loop {
            match Misbehaviour::draw(&self.cluster, &self.rng, victim, self.operator.machine) {
                Misbehaviour::Starvation(_)
                | Misbehaviour::PacketLoss(..)
                | Misbehaviour::SlowLinks(..) => {}
                Misbehaviour::Disks(DiskTrouble::Slow(_)) => return Misbehaviour::Disks(HUNG),
                misbehaviour => return misbehaviour,
            }
        }
    }
}
