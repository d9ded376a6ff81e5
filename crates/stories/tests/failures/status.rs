//! What status says of a cluster in trouble.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Transaction, admin::Liveness};
use ledgerline_protocol::{
    Address,
    codec::PROTOCOL_VERSION,
    messages::control::Configure,
    status::{NodeClass, health::is_healthy, upgrade},
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    world::Process,
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, links_between, machine_at, status, view},
    owners::declare_lost,
    stage,
};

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

#[test]
fn status_does_not_advise_declaring_three_coordinators_lost() {
    stage(Scenario::calm(5), async |cluster, story| {
        let advice = async || {
            cluster.sleep(5 * SECOND).await;
            story.operator.with_status(|status| status.waiting_for.clone()).flatten().unwrap()
        };
        let machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        machines[3..].iter().for_each(|machine| cluster.restore_power(machine));
        let said = advice().await;
        assert!(said.contains("At least 1 of those") && !said.contains("declare-lost"), "{said}");

        cluster.restore_power(&machines[2]);
        let said = advice().await;
        assert!(said.contains("declare-lost"), "{said}");
        for machine in &machines[..2] {
            declare_lost(cluster, story, machine).await;
        }
        story.commit().await;
    });
}

#[test]
fn status_names_the_logs_even_if_none_answers() {
    stage(Scenario::calm(5), async |cluster, story| {
        let logs = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(5 * SECOND).await;
        logs.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(10 * SECOND).await;
        let said = story.operator.with_status(|status| status.waiting_for.clone());
        let said = said.flatten().unwrap();
        let is_named = |log: &Rc<Machine>| said.contains(&format!("(machine {})", log.name));
        assert!(logs.iter().all(is_named), "{said}");
    });
}

async fn is_listed(story: &Story, address: &Address) -> bool {
    let status = status(story).await;
    let heard = status.nodes.iter().map(|node| &node.info.process.address);
    heard.chain(&status.unheard).any(|listed| listed == address)
}

async fn becomes_healthy(story: &Story) {
    let healthy = async { while !is_healthy(&status(story).await) {} };
    story.within(30 * SECOND, "become healthy", healthy).await.unwrap();
}

/// A machine that has no role and no shard.
async fn idle_machine(cluster: &Cluster, story: &Story) -> Rc<Machine> {
    let idle = status(story).await.nodes.into_iter().rfind(|node| node.roles.is_empty());
    machine_at(cluster, &idle.unwrap().info.process.address)
}

fn with_idle_machines() -> Scenario {
    let mut scenario = Scenario::calm(12);
    scenario.machines[5..].fill(vec![NodeClass::Storage]);
    scenario
}

#[test]
fn status_remembers_a_dead_machine_across_a_power_cut_until_it_is_declared_lost() {
    for dies_before in [true, false] {
        stage(with_idle_machines(), async move |cluster, story| {
            let dead = idle_machine(cluster, story).await;
            let others = Vec::from_iter(cluster.machines().into_iter().filter(|m| m.id != dead.id));
            let restart_others = async || {
                others.iter().for_each(|machine| cluster.cut_power(machine));
                others.iter().for_each(|machine| cluster.restore_power(machine));
                cluster.sleep(15 * SECOND).await;
            };
            cluster.cut_power(&dead);
            cluster.sleep(3 * SECOND * u32::from(dies_before)).await;
            restart_others().await;
            assert!(is_listed(story, &dead.nodes[0].address).await);
            assert!(!is_healthy(&status(story).await));

            declare_lost(cluster, story, &dead).await;
            cluster.sleep(3 * SECOND).await;
            restart_others().await;
            becomes_healthy(story).await;
        });
    }
}

#[test]
fn status_remembers_a_dead_node_of_a_live_machine_and_refuses_to_finalize() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.iter_mut().for_each(|nodes| nodes.push(NodeClass::Storage));
    scenario.settings.replace_after = 2 * SECOND;
    stage(scenario, async |cluster, story| {
        let leader = controller(cluster, story);
        let machine = cluster.machines().into_iter().find(|it| it.id != leader.id).unwrap();
        let dead = &machine.nodes[1];
        cluster.take_down(dead);
        cluster.sleep(15 * SECOND).await;
        leader.nodes[0].leave();
        cluster.sleep(15 * SECOND).await;
        let status = status(story).await;
        assert!(!is_healthy(&status) && status.unheard.contains(&dead.address), "{status:?}");
        let obstacles = upgrade::obstacles(&status, PROTOCOL_VERSION);
        assert_eq!(obstacles, [upgrade::Obstacle::Down(&dead.address)]);

        // This is how one node is given up, of a machine that stays.
        for change in [Configure::Exclude, Configure::Include] {
            assert!(story.operator.configure(change(vec![machine.name.clone()])).await);
        }
        becomes_healthy(story).await;
    });
}

#[test]
fn status_forgets_the_old_address_of_a_node_that_has_moved() {
    stage(with_idle_machines(), async |cluster, story| {
        let old = idle_machine(cluster, story).await;
        cluster.destroy(&old);
        let new = &cluster.add_machine(&[NodeClass::Storage]).nodes[0];
        cluster.take_down(new);
        new.drive.borrow_mut().restore(&old.nodes[0].drive.borrow().image());
        cluster.bring_up(new);
        cluster.sleep(5 * SECOND).await;
        becomes_healthy(story).await;
        assert!(!is_listed(story, &old.nodes[0].address).await);
    });
}

#[test]
fn status_forgets_a_machine_that_is_declared_lost() {
    stage(with_idle_machines(), async |cluster, story| {
        let lost = idle_machine(cluster, story).await;
        cluster.cut_power(&lost);
        cluster.sleep(3 * SECOND).await;
        declare_lost(cluster, story, &lost).await;
        becomes_healthy(story).await;
        assert!(!is_listed(story, &lost.nodes[0].address).await);
    });
}

#[test]
fn a_node_finds_a_machine_that_is_neither_a_coordinator_nor_a_log_and_is_cut_off_from_the_controller()
 {
    stage(with_idle_machines(), async |cluster, story| {
        cluster.sleep(40 * SECOND).await;
        let (machine, leader) = (idle_machine(cluster, story).await, controller(cluster, story));
        cluster.network.cut(&links_between(&machine, [leader.id, story.operator.machine]));
        cluster.sleep(5 * SECOND).await;
        let rpc = story.operator.database.rpc();
        let verdict = Liveness::of_machine(rpc, &cluster.file(), &machine.name).await;
        assert!(matches!(verdict, Liveness::Running(_)), "{verdict:?}");
    });
}

/// All machines run for a moment now and then, which is enough for the cluster's empty batches.
#[test]
fn status_does_not_say_healthy_while_starved_machines_commit_nothing() {
    for frozen in [SECOND / 2, SECOND, 3 * SECOND / 2] {
        stage(Scenario::calm(5), async move |cluster, story| {
            let starve = async |process: Process| loop {
                process.pause();
                cluster.sleep(frozen.mul_f64(0.5 + cluster.rng.fraction())).await;
                process.resume();
                cluster.sleep(SECOND / 500).await;
            };
            let processes = cluster.nodes().into_iter().filter_map(|node| node.process());
            let famine = async { _ = join_all(processes.map(starve)).await };
            let (now, last_commit) = (|| cluster.timeline().now(), Cell::new(Duration::MAX));
            let work = async {
                loop {
                    last_commit.set(now());
                    let update = async |transaction: Transaction| {
                        for key in ["a", "b", "c"] {
                            transaction.get(key).await?;
                        }
                        transaction.set("a", "");
                        Ok(())
                    };
                    while story.operator.database.run(update).await.is_err() {}
                }
            };
            let watch = async {
                for _ in 0..100 {
                    cluster.sleep(SECOND / 2).await;
                    let pause = now().saturating_sub(last_commit.get());
                    let is_healthy = story.operator.with_status(is_healthy) == Some(true);
                    assert!(
                        !is_healthy || pause < 10 * SECOND,
                        "healthy, {pause:?} after a commit"
                    );
                }
            };
            race(watch, race(famine, work)).await;
        });
    }
}
