//! Nodes that all run, but get so little of a processor that they have no controller.

use super::{SECOND, stage};
use crate::{scenario::Scenario, staged::inspect::status};

#[test]
fn status_does_not_advise_force_recover_for_coordinators_that_still_run() {
    stage(Scenario::calm(5), async |cluster, story| {
        let frozen = cluster.rng.fork().sample(cluster.machines(), 3);
        frozen.iter().flat_map(|it| it.processes()).for_each(|process| process.pause());
        cluster.sleep(8 * SECOND).await;
        let seen = status(story).await;
        let advice = seen.waiting_for.unwrap();
        assert!(!seen.is_quorum_lost && !advice.contains("force-recover"), "{advice}");

        frozen.iter().flat_map(|it| it.processes()).for_each(|process| process.resume());
        frozen.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(2 * SECOND).await;
        let seen = status(story).await;
        assert!(seen.is_quorum_lost && seen.waiting_for.unwrap().contains("force-recover"));
    });
}
