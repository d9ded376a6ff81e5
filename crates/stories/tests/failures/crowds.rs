//! Nodes that all run, but get so little of a processor that they have no controller.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::status::Cores;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::{Costs, Scenario},
    story::Story,
    world::CpuCosts,
};
use ledgerline_stories::{
    SECOND, chosen_seed,
    inspect::{controller, machine_at, status, view},
    stage, stage_on,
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

/// All nodes say that they share one core.
async fn crowd_on_one_core(cluster: &Cluster, story: &Story) {
    let processes = cluster.machines().into_iter().flat_map(|it| it.processes());
    processes.for_each(|process| process.claim_cores(Cores { id: 1, count: 1 }));
    cluster.sleep(5 * SECOND).await;
    story.commit().await;
}

async fn flap(cluster: &Rc<Cluster>, machine: &Machine, frozen: Duration, running: Duration) {
    loop {
        Misbehaviour::Pause.during(cluster, machine, cluster.sleep(frozen)).await;
        cluster.sleep(running).await;
    }
}

#[test]
fn a_crowd_has_few_roles_and_keeps_a_controller_that_waits_for_a_core() {
    // A scheduler runs the threads that mostly sleep, and keeps a busy one waiting.
    starve_a_crowds_controller(async |cluster, leader, waiting, running| {
        loop {
            leader.processes()[0].stall_event_loop(waiting);
            cluster.sleep(waiting + running).await;
        }
    });
}

/// Known issue: hidden-crowd.
#[test]
#[should_panic(expected = "the controller was deposed")]
fn a_crowd_keeps_a_controller_whose_whole_process_waits_for_a_core() {
    starve_a_crowds_controller(flap);
}

fn starve_a_crowds_controller(
    starve: impl AsyncFnOnce(&Rc<Cluster>, &Machine, Duration, Duration) + 'static,
) {
    let (waiting, running) = (SECOND * 3 / 5, SECOND / 20);
    stage(Scenario::calm(100), async move |cluster, story| {
        crowd_on_one_core(cluster, story).await;
        let generation = view(story).cluster_state.generation.clone().unwrap();
        assert_eq!((generation.proxies.len(), generation.logs.teams.len()), (1, 1));

        let (ballot, leader) = (view(story).edition.0, controller(cluster, story));
        race(cluster.sleep(5 * SECOND), starve(cluster, &leader, waiting, running)).await;
        cluster.sleep(SECOND).await;
        assert_eq!(view(story).edition.0, ballot, "the controller was deposed");
    });
}

#[test]
fn any_two_machines_of_a_crowd_may_flap() {
    stage(Scenario::calm(100), async |cluster, story| {
        story.operator.reshape(2, 1).await;
        crowd_on_one_core(cluster, story).await;
        let (rng, generation) = (cluster.rng.fork(), view(story).cluster_state.generation.clone());
        let generation = generation.unwrap();
        let roles = [&generation.sequencer, &generation.proxies[0], &generation.logs.teams[0][0]];
        let mut victims = Vec::from(roles.map(|it| machine_at(cluster, &it.address)));
        victims.push(controller(cluster, story));
        let mut victims = rng.sample(victims, 2);
        victims.dedup_by_key(|machine| machine.id);
        let flapping = victims.iter().map(|machine| {
            let frozen = rng.pick(&[rng.millis(300.0, 2900.0), SECOND * 19 / 20, 60 * SECOND]);
            flap(cluster, machine, frozen, rng.millis(1.0, 2000.0))
        });
        let flapping = race(cluster.sleep(20 * SECOND), async { _ = join_all(flapping).await });
        story.demand_progress(flapping).await.unwrap();
    });
}

#[test]
fn any_two_machines_of_a_crowd_may_have_bad_links_or_disks() {
    stage(Scenario::calm(100), async |cluster, story| {
        story.operator.reshape(2, 1).await;
        crowd_on_one_core(cluster, story).await;
        let (rng, state) = (cluster.rng.fork(), view(story).cluster_state.clone());
        let generation = state.generation.clone().unwrap();
        let roles = [
            &generation.sequencer,
            &generation.proxies[0],
            &generation.logs.teams[0][0],
            &generation.logs.teams[0][1],
            &state.coordinators.members[rng.below(5)],
        ];
        let mut victims = Vec::from(roles.map(|it| machine_at(cluster, &it.address)));
        victims.push(controller(cluster, story));
        victims.push(controller(cluster, story));
        let mut victims = rng.sample(victims, 2);
        victims.dedup_by_key(|machine| machine.id);
        let faults = victims.iter().map(async |machine| {
            cluster.sleep(rng.millis(1.0, 4000.0)).await;
            let it = Misbehaviour::draw_wide(cluster, &rng, machine, story.operator.machine);
            it.during(cluster, machine, cluster.sleep(15 * SECOND)).await
        });
        story.demand_progress(join_all(faults)).await.unwrap();
    });
}

/// Known issue: hidden-crowd. No node can tell that it shares its core.
#[test]
#[should_panic(expected = "did not commit on a share of a core")]
fn commits_go_on_when_each_node_has_a_small_share_of_a_core() {
    // With the first share about one seed in eighty fails, and any change draws them anew.
    for seed in chosen_seed().map_or(1..=20, |seed| seed..=seed) {
        [200, 400, 800, 1600].into_iter().for_each(|it| commit_on_a_share_of_a_core(seed, it));
    }
}

fn commit_on_a_share_of_a_core(seed: u64, nodes_for_each_core: u32) {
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
        story.operator.reshape(8, 4).await;
        let processes = cluster.machines().into_iter().flat_map(|it| it.processes());
        processes.for_each(|process| process.charge_for_cpu(costs(nodes_for_each_core)));
        cluster.sleep(15 * SECOND).await;
        for _ in 0..4 {
            story.within(10 * SECOND, "commit on a share of a core", story.commit()).await.unwrap();
        }
    });
}

/// Known issue: every-node-starved. Each message waits for its receiver's next turn.
#[test]
#[should_panic(expected = "no commit while every node is starved")]
fn commits_go_on_when_every_node_runs_only_once_in_a_second_or_two() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (rng, machines) = (cluster.rng.fork(), cluster.machines());
        let starving = machines.iter().map(async |machine| {
            loop {
                let wait = cluster.sleep(rng.millis(1000.0, 2000.0));
                Misbehaviour::Pause.during(cluster, machine, wait).await;
                cluster.sleep(Duration::from_micros(100)).await;
            }
        });
        let starving = race(cluster.sleep(40 * SECOND), async { _ = join_all(starving).await });
        story.demand_progress(starving).await.expect("no commit while every node is starved");
    });
}
