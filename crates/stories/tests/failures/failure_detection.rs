//! Which faults cost a machine its roles, and which cost no recovery at all.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, View,
    status::{NodeClass, Problem},
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Machine,
    faults::Misbehaviour,
    scenario::Scenario,
    world::{Latency, Link},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{has_pipeline_role, machine_at, problems, status, view},
    play_in_parallel, seed, stage, stage_on,
};

/// Twelve machines, a millisecond apart, of which the last five are for the pipeline.
fn twelve_machines() -> Scenario {
    let mut scenario = Scenario::calm(12);
    scenario.machines[7..].fill(vec![NodeClass::Pipeline]);
    scenario.hardware.network = Latency::steady(Duration::from_micros(500));
    scenario
}

#[test]
fn a_lossy_machine_loses_its_roles_once_and_status_names_it() {
    let sequencer =
        |view: &View| view.cluster_state.generation.as_ref().unwrap().sequencer.address.clone();
    let log = |view: &View| view.cluster_state.pipeline().last().unwrap().address.clone();
    let controller = |view: &View| view.controller.clone().unwrap();
    let storage = |view: &View| view.cluster_state.founders[2].address.clone();
    for victim in [sequencer, log, controller, storage] {
        stage(twelve_machines(), async move |cluster, story| {
            let (address, before) = (victim(&view(story)), story.operator.generation());
            let lossy = machine_at(cluster, &address);
            let links =
                cluster.network.machines().into_iter().map(|to| Link { from: lossy.id, to });
            cluster.network.lose_packets(&links.collect::<Vec<_>>(), 3);
            let work = async {
                loop {
                    story.commit().await;
                }
            };
            let watch = async {
                cluster.sleep(5 * SECOND).await;
                assert!(!has_pipeline_role(story, &lossy));
                cluster.sleep(25 * SECOND).await;
            };
            race(watch, work).await;
            assert!(story.operator.generation() <= before + 1);
            assert!(!has_pipeline_role(story, &lossy));
            assert_ne!(view(story).controller.as_ref(), Some(&address));
            assert_eq!(problems(story).await, [(address, Problem::PacketLoss)]);
        });
    }
}

#[test]
fn a_log_that_is_lossy_and_slow_beside_large_commits_loses_its_role_within_five_seconds() {
    stage(twelve_machines(), async |cluster, story| {
        let address = view(story).cluster_state.pipeline().last().unwrap().address.clone();
        let lossy = machine_at(cluster, &address);
        let links = cluster.network.machines().into_iter().map(|to| Link { from: lossy.id, to });
        let links = Vec::from_iter(links);
        let work = async {
            loop {
                let large = story.operator.database.run(async |tx| {
                    (0..4u8).for_each(|row| tx.set([b'l', row], [0; 100_000]));
                    Ok::<_, ledgerline_client::Error>(())
                });
                large.await.unwrap();
                story.commit().await;
                cluster.sleep(SECOND / 10).await;
            }
        };
        let trouble = async {
            cluster.sleep(3 * SECOND).await;
            cluster.network.lose_packets(&links, 3);
            cluster.network.slow_down(&links, Duration::from_millis(15));
            cluster.sleep(5 * SECOND).await;
        };
        race(trouble, work).await;
        assert!(!has_pipeline_role(story, &lossy), "the lossy log still has its role");
    });
}

#[test]
fn a_log_that_loses_two_packets_in_a_hundred_loses_its_role_within_five_seconds() {
    play_in_parallel(seed() * 200..(seed() + 1) * 200, |seed| {
        assert!(!lossy_log_keeps_its_role(seed), "the lossy log still has its role");
    });
}

fn lossy_log_keeps_its_role(seed: u64) -> bool {
    let outcome = Rc::new(Cell::new(false));
    let has_role = outcome.clone();
    stage_on(seed, twelve_machines(), async move |cluster, story| {
        let address = view(story).cluster_state.pipeline().last().unwrap().address.clone();
        let lossy = machine_at(cluster, &address);
        let links = cluster.network.machines().into_iter().map(|to| Link { from: lossy.id, to });
        cluster.network.lose_packets(&links.collect::<Vec<_>>(), 2);
        let work = async {
            loop {
                story.commit().await;
            }
        };
        race(cluster.sleep(5 * SECOND), work).await;
        has_role.set(has_pipeline_role(story, &lossy));
    });
    outcome.get()
}

/// Its probes are as late as behind a full queue.
#[test]
fn a_sequencer_whose_link_becomes_both_lossy_and_slow_loses_its_role() {
    stage(twelve_machines(), async |cluster, story| {
        let sequencer = view(story).cluster_state.generation.clone().unwrap().sequencer;
        let lossy = machine_at(cluster, &sequencer.address);
        let links = cluster.network.machines().into_iter().map(|to| Link { from: lossy.id, to });
        let links = Vec::from_iter(links);
        let work = async {
            loop {
                story.commit().await;
            }
        };
        let trouble = async {
            cluster.sleep(3 * SECOND).await;
            cluster.network.lose_packets(&links, 3);
            cluster.network.slow_down(&links, Duration::from_millis(15));
            cluster.sleep(5 * SECOND).await;
        };
        race(trouble, work).await;
        assert!(!has_pipeline_role(story, &lossy), "the lossy sequencer still has its role");
        assert_eq!(problems(story).await, [(sequencer.address, Problem::PacketLoss)]);
    });
}

/// It took some luck, so the loss is heavy and the seeds are many.
#[test]
fn a_lossy_sequencer_blames_no_sound_log() {
    play_in_parallel(seed() * 300..(seed() + 1) * 300, |seed| {
        stage_on(seed, twelve_machines(), async |cluster, story| {
            let before = view(story).cluster_state.generation.clone().unwrap();
            let from = machine_at(cluster, &before.sequencer.address).id;
            let links = cluster.network.machines().into_iter().map(|to| Link { from, to });
            cluster.network.lose_packets(&links.collect::<Vec<_>>(), 10);
            let work = async {
                loop {
                    story.commit().await;
                }
            };
            race(cluster.sleep(5 * SECOND), work).await;
            let recoveries = status(story).await.recoveries;
            let is_blamed = recoveries.iter().any(|it| it.reason.ends_with("is stuck, as log"));
            assert!(!is_blamed, "a sound log was blamed");
        });
    });
}

#[test]
fn roles_return_to_two_machines_by_one_recovery() {
    stage(twelve_machines(), async |cluster, story| {
        let pair = &cluster.machines()[7..9];
        pair.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(8 * SECOND).await;
        let before = story.operator.generation();
        for machine in pair {
            cluster.restore_power(machine);
            cluster.sleep(SECOND * 3 / 2).await;
        }
        cluster.sleep(8 * SECOND).await;
        assert!(pair.iter().all(|machine| has_pipeline_role(story, machine)));
        assert_eq!(story.operator.generation(), before + 1);
    });
}

#[test]
fn no_third_machine_is_blamed_when_two_come_back() {
    stage(Scenario::calm(5), async |cluster, story| {
        let rng = cluster.rng.fork();
        for _ in 0..4 {
            let pair = rng.sample(cluster.machines(), 2);
            let away = |it| Misbehaviour::Crash.during(cluster, it, cluster.sleep(4 * SECOND));
            join_all(pair.iter().map(|it| away(it))).await;
            let watch = async {
                loop {
                    for (node, problem) in problems(story).await {
                        let has_failed = pair.iter().any(|it| it.nodes[0].address == node);
                        assert!(has_failed, "{node} {problem}");
                    }
                }
            };
            race(cluster.sleep(6 * SECOND), watch).await;
        }
    });
}

#[test]
fn a_fourth_log_that_stalls_now_and_then_keeps_its_place() {
    stage(twelve_machines(), async |cluster, story| {
        let before = view(story);
        let logs = &before.cluster_state.generation.as_ref().unwrap().logs.teams[0];
        let log = logs.iter().find(|log| Some(&log.address) != before.controller.as_ref());
        let machine = machine_at(cluster, &log.unwrap().address);
        for _ in 0..10 {
            Misbehaviour::Pause.during(cluster, &machine, cluster.sleep(SECOND * 2 / 5)).await;
            cluster.sleep(SECOND).await;
        }
        assert_eq!(problems(story).await, [(log.unwrap().address.clone(), Problem::Stalls)]);
        assert_eq!(story.operator.generation(), before.cluster_state.ordinal());
    });
}

/// The nodes of the sequencer, a resolver, a proxy and the controller.
fn awaited_nodes(view: &View) -> [Address; 4] {
    let generation = view.cluster_state.generation.as_ref().unwrap();
    let [sequencer, resolver, proxy] =
        [&generation.sequencer, &generation.resolvers[0].process, &generation.proxies[0]];
    [&sequencer.address, &resolver.address, &proxy.address, view.controller.as_ref().unwrap()]
        .map(Address::clone)
}

#[test]
fn an_event_loop_that_is_busy_for_most_of_a_second_costs_no_recovery_and_no_election() {
    for role in 0..4 {
        stage(twelve_machines(), async move |cluster, story| {
            let before = view(story);
            let busy = machine_at(cluster, &awaited_nodes(&before)[role]);
            busy.processes()[0].stall_event_loop(SECOND * 7 / 10);
            story.commit().await;
            cluster.sleep(3 * SECOND).await;
            assert_eq!(story.operator.generation(), before.cluster_state.ordinal());
            assert_eq!(view(story).edition.0, before.edition.0);
        });
    }
}

#[test]
fn a_node_whose_event_loop_has_hung_is_replaced_within_two_seconds() {
    for role in 0..4 {
        stage(twelve_machines(), async move |cluster, story| {
            let hung = &awaited_nodes(&view(story))[role];
            machine_at(cluster, hung).processes()[0].stall_event_loop(8 * SECOND);
            cluster.sleep(2 * SECOND).await;
            let newcomer = application(cluster);
            let view = newcomer.view().wait_for(Option::clone);
            let view = story.within(SECOND, "find the cluster", view).await.unwrap();
            assert!(!awaited_nodes(&view).contains(hung));
            cluster.sleep(6 * SECOND).await;
        });
    }
}

/// Hiccups are no failures, however many machines have them.
#[test]
fn a_large_noisy_cluster_has_no_recovery_and_no_election() {
    let mut scenario = Scenario::calm(120);
    scenario.machines[96..].fill(vec![NodeClass::Pipeline]);
    let (typical, spike_max) = (Duration::from_micros(1250), Duration::from_millis(20));
    scenario.hardware.network = Latency { typical, spike_chance: 0.01, spike_max };
    scenario.hardware.disk = Latency { typical, spike_chance: 0.01, spike_max: SECOND / 10 };
    stage(scenario, async |cluster, story| {
        story.operator.reshape(8, 4).await;
        let (rng, before) = (cluster.rng.fork(), view(story));
        let hiccups = async |machine: Rc<Machine>| {
            loop {
                cluster.sleep((6 * SECOND).mul_f64(rng.fraction())).await;
                let hiccup = cluster.sleep(rng.millis(50.0, 120.0));
                Misbehaviour::Pause.during(cluster, &machine, hiccup).await;
            }
        };
        let work = async {
            loop {
                story.commit().await;
            }
        };
        let noise = async { _ = join_all(cluster.machines().into_iter().map(hiccups)).await };
        race(cluster.sleep(20 * SECOND), race(work, noise)).await;
        let after = view(story);
        assert_eq!(after.cluster_state.ordinal(), before.cluster_state.ordinal());
        assert_eq!(after.edition.0, before.edition.0);
    });
}
