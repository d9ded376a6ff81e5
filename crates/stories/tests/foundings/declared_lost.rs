//! `declare-lost` reaches only the nodes that are up.

use ledgerline_sim::{faults::Misbehaviour, scenario::Scenario, untested, world::DiskImage};
use ledgerline_stories::{SECOND, inspect::controller, stage};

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
