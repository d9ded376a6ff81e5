//! `declare-lost` reaches only the nodes that are up.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::status::NodeClass;
use ledgerline_sim::{
    cluster::Cluster, faults::Misbehaviour, scenario::Scenario, story::Story, untested,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, machine_at, status, view},
    stage,
};

/// All but two machines lose their disks, and one of those two is down for a moment. The first are
/// declared lost meanwhile, if `are_declared`, and start again empty. Then all machines are up.
fn replace_disks_while_another_is_down(machines: usize, are_declared: bool) {
    stage(Scenario::calm(machines), async move |cluster, story| {
        let survivor = controller(cluster, story);
        let mut down = cluster.machines();
        down.retain(|machine| machine.id != survivor.id);
        down.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(2 * SECOND).await;
        for lost in &down[1..] {
            if are_declared {
                let (rpc, name) = (story.operator.database.rpc(), lost.name.clone());
                untested::declare_lost(rpc, &cluster.file(), name).await.unwrap();
            }
            lost.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
        }
        down.iter().for_each(|machine| cluster.restore_power(machine));
        story.within(40 * SECOND, "commit", story.commit()).await.unwrap();
    });
}

#[test]
fn small_clusters_go_on_with_empty_disks() {
    (3..=4).for_each(|machines| replace_disks_while_another_is_down(machines, false));
}

#[test]
fn three_machines_go_on_if_one_has_missed_a_declaration() {
    replace_disks_while_another_is_down(3, true);
}

#[test]
fn four_machines_go_on_if_one_has_missed_the_declarations() {
    replace_disks_while_another_is_down(4, true);
}

/// After a power cut, one machine is gone for good. It is declared lost once, while another is still
/// down, and then each node that was told restarts.
#[test]
fn a_declaration_outlives_the_restart_of_every_node_in_turn() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.rng.fork().sample(cluster.machines(), 5);
        let [lost, late, told @ ..] = &machines[..] else { unreachable!() };
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        told.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(2 * SECOND).await;
        let (rpc, name) = (story.operator.database.rpc(), lost.name.clone());
        untested::declare_lost(rpc, &cluster.file(), name).await.unwrap();
        for machine in told {
            Misbehaviour::Crash.during(cluster, machine, cluster.sleep(SECOND / 10)).await;
            cluster.sleep(SECOND / 2).await;
        }
        cluster.restore_power(late);
        story.within(20 * SECOND, "commit", story.commit()).await.unwrap();
    });
}

/// The controller hears both lost machines again, after one of them has learned that the other is lost. It cannot
/// appoint new coordinators, because it is leaving, and it forgets both declarations as it restarts.
#[test]
fn three_machines_go_on_if_only_one_that_has_returned_remembers_a_declaration() {
    ledgerline_stories::play_in_parallel(0..12, |seed| {
        ledgerline_stories::stage_on(seed, Scenario::calm(3), async |cluster, story| {
            let survivor = controller(cluster, story);
            let mut lost = cluster.machines();
            lost.retain(|machine| machine.id != survivor.id);
            lost.iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            for machine in &lost {
                let (rpc, name) = (story.operator.database.rpc(), machine.name.clone());
                untested::declare_lost(rpc, &cluster.file(), name).await.unwrap();
                machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
            }
            cluster.sleep(3 * SECOND).await;
            survivor.nodes[0].leave();
            cluster.sleep(2 * SECOND).await;
            lost.iter().for_each(|machine| cluster.restore_power(machine));
            story.within(40 * SECOND, "commit", story.commit()).await.unwrap();
        });
    });
}

/// A machine that only the stored list of nodes names is declared lost. It must not be expected after `sequel`.
fn declare_idle_machine_lost(
    delay: Duration,
    sequel: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) {
    let mut scenario = Scenario::calm(12);
    scenario.machines[5..].fill(vec![NodeClass::Storage]);
    stage(scenario, async move |cluster, story| {
        let idle = status(story).await.nodes.into_iter().rfind(|node| node.roles.is_empty());
        let address = idle.unwrap().info.process.address;
        let lost = machine_at(cluster, &address);
        cluster.take_down(&lost.nodes[0]);
        cluster.sleep(3 * SECOND + delay).await;
        let (rpc, name) = (story.operator.database.rpc(), lost.name.clone());
        untested::declare_lost(rpc, &cluster.file(), name).await.unwrap();
        sequel(cluster, story).await;
        cluster.sleep(10 * SECOND).await;
        assert!(!status(story).await.unheard.contains(&address), "it is expected again");
    });
}

/// The controller stores the list twice a second, and may be gone before it next does.
#[test]
fn a_declaration_outlives_a_controller_that_has_yet_to_store_it() {
    ledgerline_stories::play_in_parallel(0..10, |tenths| {
        declare_idle_machine_lost(SECOND * tenths as u32 / 10, async |cluster, story| {
            cluster.sleep(SECOND / 3).await;
            cluster.cut_power(&controller(cluster, story));
        });
    });
}

/// Known issue: declared-lost-is-forgotten. While the list's stores are frozen, a generation ends, and then all
/// coordinators restart. The other nodes have been told, and run throughout.
#[test]
#[should_panic(expected = "it is expected again")]
fn a_declaration_outlives_the_election_of_a_node_that_has_restarted_since() {
    declare_idle_machine_lost(Duration::ZERO, async |cluster, story| {
        let view = view(story);
        let restart = |address| {
            let node = &machine_at(cluster, address).nodes[0];
            cluster.take_down(node);
            cluster.bring_up(node);
        };
        let stores = view.map_holders.iter().flat_map(|it| machine_at(cluster, it).processes());
        let stores = Vec::from_iter(stores);
        stores.iter().for_each(|store| store.pause());
        restart(&view.cluster_state.generation.as_ref().unwrap().sequencer.address);
        cluster.sleep(3 * SECOND).await;
        view.cluster_state.coordinators.addresses().for_each(restart);
        cluster.sleep(3 * SECOND).await;
        stores.iter().for_each(|store| store.resume());
    });
}
