//! Nodes that all run, but get so little of a processor that they have no controller.

use std::time::Duration;

use super::{SECOND, chosen_seed, stage, stage_on};
use crate::{
    scenario::{Costs, Scenario},
    staged::inspect::{machine_at, status, view},
    world::CpuCosts,
};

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

/// Coordinators can elect a controller only if the other nodes leave them the processors.
#[test]
fn nodes_do_less_without_a_controller_than_at_rest() {
    stage(Scenario::calm(120), async |cluster, story| {
        let state = view(story).cluster_state.clone();
        let sequencer = &state.generation.as_ref().unwrap().sequencer;
        let vital = state.coordinators.members.iter().chain([sequencer]);
        let vital = Vec::from_iter(vital.map(|it| machine_at(cluster, &it.address)));
        let processes = Vec::from_iter(cluster.machines().iter().flat_map(|it| it.processes()));
        let polls_in = async |time| {
            let polls = || processes.iter().map(|process| process.polls()).sum::<u64>();
            let before = polls();
            cluster.sleep(time).await;
            polls() - before
        };
        let at_rest = polls_in(3 * SECOND).await;
        vital.iter().flat_map(|it| it.processes()).for_each(|process| process.pause());
        cluster.sleep(20 * SECOND).await;
        let in_outage = polls_in(3 * SECOND).await;
        assert!(in_outage < at_rest, "{in_outage} polls, and {at_rest} at rest");

        vital.iter().flat_map(|it| it.processes()).for_each(|process| process.resume());
        story.within(10 * SECOND, "commit", story.commit()).await.unwrap();
    });
}

/// Known issue: crowded-machine. The roles are as many as for so many whole machines.
#[test]
#[should_panic(expected = "did not commit on a share of a core")]
fn commits_go_on_when_each_node_has_a_small_share_of_a_core() {
    // About one seed in three fails, and any change draws them anew.
    chosen_seed().map_or(1..=20, |seed| seed..=seed).for_each(commit_on_a_share_of_a_core);
}

fn commit_on_a_share_of_a_core(seed: u64) {
    let costs = |slowness: u32| CpuCosts {
        wake_up: Duration::from_micros(12) * slowness,
        poll: Duration::from_micros(2) * slowness,
        send: Duration::from_micros(10) * slowness,
        receive: Duration::from_micros(3) * slowness,
        ..CpuCosts::default()
    };
    let mut scenario = Scenario::calm(120);
    scenario.hardware.costs = Some(Costs { cpu: costs(1), bytes_per_second: 1_250_000_000 });
    stage_on(seed, scenario, async move |cluster, story| {
        // As with 1,000 nodes on five cores.
        let processes = cluster.machines().into_iter().flat_map(|it| it.processes());
        processes.for_each(|process| process.charge_for_cpu(costs(200)));
        cluster.sleep(15 * SECOND).await;
        for _ in 0..4 {
            story.within(10 * SECOND, "commit on a share of a core", story.commit()).await.unwrap();
        }
    });
}
