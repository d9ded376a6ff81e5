//! Short staged stories in which one or two machines once stopped a cluster, or misled its status.

use std::{rc::Rc, sync::Arc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, View,
    messages::control::Configure,
    status::{NodeClass, Problem, Status},
};
use ledgerline_runtime::race;

use super::incidents::{SECOND, stage};
use crate::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
    world::{Barrier, Latency, Link, MachineId},
};

fn view(story: &Story) -> Arc<View> {
    story.operator.database.view().get().unwrap()
}

fn machine_at(cluster: &Cluster, address: &Address) -> Rc<Machine> {
    cluster.machine_at(address).unwrap()
}

fn controller(cluster: &Cluster, story: &Story) -> Rc<Machine> {
    machine_at(cluster, view(story).controller.as_ref().unwrap())
}

fn has_pipeline_role(story: &Story, machine: &Machine) -> bool {
    view(story).cluster_state.pipeline().any(|process| process.machine == machine.name)
}

fn links_between(machine: &Machine, others: impl IntoIterator<Item = MachineId>) -> Vec<Link> {
    others.into_iter().flat_map(|to| Link { from: machine.id, to }.both_ways()).collect()
}

async fn status(story: &Story) -> Status {
    story.operator.look_again().await;
    story.operator.with_status(Status::clone).unwrap()
}

async fn problems(story: &Story) -> Vec<(Address, Problem)> {
    let nodes = status(story).await.nodes.into_iter();
    nodes.filter_map(|node| Some((node.info.process.address, node.problem?))).collect()
}

#[test]
fn a_machine_that_cannot_be_dialled_gets_no_role_and_no_seat() {
    for barrier in [Barrier::Drop, Barrier::Refuse] {
        let mut scenario = Scenario::calm(5);
        scenario.settings.replace_after = 2 * SECOND;
        stage(scenario, async move |cluster, story| {
            let hidden = cluster.add_machine(&[NodeClass::Pipeline]);
            let restarts = async {
                for machine in &cluster.machines()[..5] {
                    Misbehaviour::Crash.during(cluster, machine, cluster.sleep(4 * SECOND)).await;
                    cluster.sleep(4 * SECOND).await;
                    assert!(
                        view(story).cluster_state.processes().all(|it| it.machine != hidden.name)
                    );
                }
                let address = hidden.nodes[0].address.clone();
                assert_eq!(problems(story).await, [(address, Problem::Unreachable)]);
            };
            let body = story.demand_progress(restarts);
            Misbehaviour::DialOutOnly(barrier).during(cluster, &hidden, body).await.unwrap();
        });
    }
}

#[test]
fn a_controller_that_loses_links_leaves_five_coordinators_behind() {
    for machines in [5, 7] {
        stage(Scenario::calm(machines), async |cluster, story| {
            let (bad, before) = (controller(cluster, story), view(story));
            let others = before.cluster_state.coordinators.members.iter().map(|it| &it.machine);
            let seen: Vec<_> = others.filter(|name| **name != bad.name).take(2).collect();
            let unseen = cluster.machines().into_iter().filter(|it| !seen.contains(&&it.name));
            cluster.network.cut(&links_between(&bad, unseen.map(|machine| machine.id)));
            let body = async {
                cluster.sleep(25 * SECOND).await;
                cluster.cut_power(&bad);
                cluster.sleep(15 * SECOND).await;
            };
            story.demand_progress(body).await.unwrap();
            assert_eq!(view(story).cluster_state.coordinators.members.len(), 5);
        });
    }
}

#[test]
fn a_controller_that_cannot_reach_a_team_of_logs_resigns() {
    for teams in [1, 2] {
        let mut scenario = Scenario::calm(5);
        scenario.machines.fill(vec![NodeClass::Storage]);
        stage(scenario, async move |cluster, story| {
            (0..10).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
            assert!(story.operator.configure(Configure::LogTeams(Some(teams))).await);
            cluster.sleep(10 * SECOND).await;
            let (bad, before) = (controller(cluster, story), view(story));
            let logs = &before.cluster_state.generation.as_ref().unwrap().logs.teams[0];
            let logs = logs.iter().map(|log| machine_at(cluster, &log.address).id);
            cluster.network.cut(&links_between(&bad, logs));
            let body = async {
                cluster.sleep(5 * SECOND).await;
                let sequencer =
                    view(story).cluster_state.generation.as_ref().unwrap().sequencer.clone();
                cluster.cut_power(&machine_at(cluster, &sequencer.address));
                cluster.sleep(15 * SECOND).await;
            };
            story.demand_progress(body).await.unwrap();
        });
    }
}

#[test]
fn five_machines_survive_two_down_at_a_time_however_long_the_first_was_away() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.machines();
        let body = async {
            cluster.cut_power(&machines[0]);
            cluster.sleep(25 * SECOND).await;
            cluster.cut_power(&machines[1]);
            cluster.sleep(SECOND).await;
            cluster.restore_power(&machines[0]);
            cluster.sleep(15 * SECOND).await;
            let victim = machines[2..].iter().find(|it| has_pipeline_role(story, it));
            cluster.cut_power(victim.unwrap());
            cluster.sleep(12 * SECOND).await;
        };
        story.demand_progress(body).await.unwrap();
    });
}

#[test]
fn status_says_available_while_commits_go_on_without_a_controller() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        let cluster_state = view(story).cluster_state.clone();
        let members = cluster_state.coordinators.members.iter();
        for member in members.filter(|it| it.machine != cluster_state.founders[0].machine).take(3) {
            cluster.cut_power(&machine_at(cluster, &member.address));
        }
        cluster.sleep(10 * SECOND).await;
        story.commit().await;
        let status = status(story).await;
        assert!(status.available && status.failures_survivable == 0, "{status:?}");
        assert!(status.waiting_for.unwrap().contains("coordinators"));
    });
}

#[test]
fn status_remembers_a_dead_coordinator_that_has_been_replaced() {
    let mut scenario = Scenario::calm(7);
    scenario.settings.replace_after = 2 * SECOND;
    stage(scenario, async |cluster, story| {
        let dead = view(story).cluster_state.coordinators.members[4].clone();
        cluster.cut_power(&machine_at(cluster, &dead.address));
        cluster.sleep(20 * SECOND).await;
        assert!(!view(story).cluster_state.coordinators.includes(&dead.address));
        cluster.cut_power(&controller(cluster, story));
        cluster.sleep(20 * SECOND).await;
        assert!(status(story).await.unheard.contains(&dead.address));

        assert!(story.operator.configure(Configure::Exclude(vec![dead.machine])).await);
        cluster.sleep(SECOND).await;
        assert!(!status(story).await.unheard.contains(&dead.address));
    });
}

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

/// Hiccups are no failures, however many machines have them.
#[test]
fn a_large_noisy_cluster_has_no_recovery_and_no_election() {
    let mut scenario = Scenario::calm(120);
    scenario.machines[96..].fill(vec![NodeClass::Pipeline]);
    let (typical, spike_max) = (Duration::from_micros(1250), Duration::from_millis(20));
    scenario.hardware.network = Latency { typical, spike_chance: 0.01, spike_max };
    scenario.hardware.disk = Latency { typical, spike_chance: 0.01, spike_max: SECOND / 10 };
    stage(scenario, async |cluster, story| {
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
