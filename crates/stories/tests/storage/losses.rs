//! Short staged stories in which a machine or a disk is gone for good, each a test.

use std::{rc::Rc, sync::Arc, time::Duration};

use ledgerline_client::Transaction;
use ledgerline_protocol::{
    ClusterState, Trust,
    messages::control::{Configure, Learn},
    status::NodeClass,
};

use ledgerline_sim::{
    cluster::Machine,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskImage, DiskTrouble},
};
use ledgerline_stories::{SECOND, owners::declare_lost, seed, stage};

const HOUR: Duration = Duration::from_secs(3600);

fn cluster_state(story: &Story) -> Arc<ClusterState> {
    story.operator.database.view().get().unwrap().cluster_state.clone()
}

#[test]
fn a_lost_machine_may_be_erased_and_join_again_under_its_name() {
    let cases = [(3, 0..1), (3, 1..2), (3, 2..3), (3, 0..2), (3, 1..3), (4, 0..2), (4, 2..4)];
    for (machines, lost) in cases {
        stage(Scenario::calm(machines), async move |cluster, story| {
            let lost = &cluster.machines()[lost];
            lost.iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            for machine in lost {
                declare_lost(cluster, story, machine).await;
            }
            for machine in lost {
                cluster.sleep(3 * SECOND).await;
                machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
                cluster.restore_power(machine);
            }
            story.commit().await;
            story.heal().await.unwrap();
        });
    }
}

#[test]
fn an_excluded_machine_stands_in_for_lost_coordinators_and_can_be_included_again() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.machines();
        let excluded = vec![machines[4].name.clone()];
        assert!(story.operator.configure(Configure::Exclude(excluded.clone())).await);
        story.heal().await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert_eq!(cluster_state(story).coordinators.members.len(), 4);
        machines[..2].iter().for_each(|machine| cluster.destroy(machine));
        cluster.sleep(2 * SECOND).await;
        for machine in &machines[..2] {
            declare_lost(cluster, story, machine).await;
        }
        story.within(10 * SECOND, "commit", story.commit()).await.unwrap();
        assert!(story.operator.configure(Configure::Include(excluded)).await);
        story.heal().await.unwrap();
    });
}

#[test]
fn a_declaration_reaches_the_distributor_even_if_there_was_no_controller() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.replace_after = HOUR;
    stage(scenario, async |cluster, story| {
        let lost = cluster.machine_at(&cluster_state(story).founders[0].address).unwrap();
        let machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let survivors = machines.iter().filter(|machine| !Rc::ptr_eq(machine, &lost));
        survivors.for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(2 * SECOND).await;
        declare_lost(cluster, story, &lost).await;
        story.commit().await;
        cluster.destroy(&lost);
        story.heal().await.unwrap();
    });
}

#[test]
fn coordinators_whose_disks_fail_one_after_another_are_replaced() {
    for trouble in [DiskTrouble::Failing(1.0), DiskTrouble::Slow(HOUR)] {
        let report = run(seed(), Scenario::calm(8), async move |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            for (member, proxies) in cluster_state(&story).coordinators.members.iter().zip(1..=3) {
                let node = &cluster.machine_at(&member.address).unwrap().nodes[0];
                node.drive.borrow().set_trouble(Some(trouble));
                if !story.operator.configure(Configure::Proxies(Some(proxies))).await {
                    return Err("the cluster state can no longer be changed".into());
                }
                cluster.sleep(60 * SECOND).await;
            }
            story.within(SECOND, "commit", story.commit()).await
        });
        assert_eq!(report.violation, None, "{trouble:?}");
    }
}

#[test]
fn a_coordinator_with_a_hung_disk_is_not_replaced_by_its_neighbour_on_that_disk() {
    for place in 0..5 {
        let mut scenario = Scenario::calm(6);
        scenario.machines.fill(vec![NodeClass::Any; 2]);
        scenario.settings.replace_after = 5 * SECOND;
        stage(scenario, async move |cluster, story| {
            let before = cluster_state(story).coordinators.clone();
            let address = &before.members[place].address;
            let machine = cluster.machine_at(address).unwrap();
            // Its neighbour has had no cause to write, and so to find out.
            let node = machine.nodes.iter().find(|node| node.address == *address).unwrap();
            node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(HOUR)));
            story.operator.configure(Configure::Proxies(Some(1))).await;
            while cluster_state(story).coordinators.epoch == before.epoch {
                cluster.sleep(SECOND / 10).await;
            }
            let after = cluster_state(story).coordinators.members.clone();
            assert!(after.iter().all(|member| member.machine != machine.name), "{after:?}");
        });
    }
}

/// What the guide tells an operator to make use of.
#[test]
fn a_generation_outlives_three_coordinators() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        for _ in 0..5 {
            cluster.add_machine(&[NodeClass::Pipeline]);
        }
        cluster.sleep(10 * SECOND).await;
        let cluster_state = cluster_state(story);
        let members = cluster_state.coordinators.members.iter();
        let spared = &cluster_state.founders[0].machine;
        for member in members.filter(|member| member.machine != *spared).take(3) {
            cluster.destroy(&cluster.machine_at(&member.address).unwrap());
        }
        cluster.sleep(10 * SECOND).await;
        story.commit().await;
        let newcomer = cluster.connect(&cluster.director, story.operator.machine, Trust::Client);
        let read = newcomer.run(async |transaction: Transaction| transaction.get("progress").await);
        assert!(read.await.unwrap().is_some());
    });
}

#[test]
fn a_wiped_node_is_found_although_its_cluster_file_names_only_dead_machines() {
    let mut scenario = Scenario::calm(9);
    (scenario.seeds, scenario.settings.replace_after) = (3, SECOND);
    stage(scenario, async |cluster, story| {
        let is_seed =
            |machine: &Rc<Machine>| cluster.file().seeds.contains(&machine.nodes[0].address);
        // The file comes to name the first machine that is left, but running nodes do not know that.
        let (seeds, others): (Vec<_>, Vec<_>) = cluster.machines().into_iter().partition(is_seed);
        for seed in &seeds {
            cluster.destroy(seed);
            cluster.sleep(8 * SECOND).await;
        }
        // Nobody has any other business with it.
        assert!(story.operator.configure(Configure::Exclude(vec![others[0].name.clone()])).await);
        cluster.sleep(5 * SECOND).await;
        let node = &others[0].nodes[0];
        cluster.take_down(node);
        node.drive.borrow_mut().restore(&DiskImage::default());
        cluster.sleep(5 * SECOND).await;
        cluster.bring_up(node);
        cluster.sleep(5 * SECOND).await;
        assert!(node.handle().unwrap().observe().await.unwrap().generation > 0);
    });
}

#[test]
fn a_wiped_coordinator_is_found_although_its_cluster_file_names_only_dead_machines() {
    // On seven machines it has been replaced by the time that it returns.
    for (machines, failing) in [(3, 0), (5, 1), (5, 4), (7, 0), (7, 2)] {
        let mut scenario = Scenario::calm(machines);
        (scenario.seeds, scenario.settings.replace_after) = (3, 2 * SECOND);
        stage(scenario, async move |cluster, story| {
            let file = cluster.file();
            let members = cluster_state(story).coordinators.members.clone();
            let member = members.iter().rfind(|it| !file.seeds.contains(&it.address));
            let wiped = cluster.machine_at(&member.or(members.last()).unwrap().address).unwrap();
            cluster.cut_power(&wiped);
            wiped.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
            cluster.sleep(10 * SECOND).await;

            // More machines go missing after it than the controller tells at once.
            let mut dead = Vec::new();
            for _ in 0..if machines == 7 { 9 } else { 1 } {
                let machine = cluster.add_machine(&[NodeClass::Pipeline]);
                cluster.sleep(SECOND / 2).await;
                cluster.destroy(&machine);
                dead.push(machine.nodes[0].address.clone());
            }

            // Controllers come and go meanwhile, or all the other machines lose power.
            let controller = || story.operator.database.view().get().unwrap().controller.clone();
            let mut others = cluster.machines();
            others.retain(|machine| machine.id != wiped.id);
            others.sort_by_key(|it| Some(&it.nodes[0].address) != controller().as_ref());
            others[..failing].iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            others[..failing].iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(5 * SECOND).await;

            cluster.set_seeds(&dead);
            cluster.restore_power(&wiped);
            cluster.set_seeds(&file.seeds);
            cluster.sleep(10 * SECOND).await;
            let seen = wiped.nodes[0].handle().unwrap().observe().await.unwrap();
            assert_eq!(seen.unready, None, "{machines} machines, {failing} failing");
        });
    }
}

/// The controller tells each seed the cluster state every few seconds, for ever.
#[test]
fn a_node_that_cannot_save_a_cluster_state_does_not_keep_those_who_tell_it_waiting() {
    stage(Scenario::calm(5), async |cluster, story| {
        let node = &cluster.nodes()[0];
        node.drive.borrow().set_trouble(Some(DiskTrouble::Failing(1.0)));
        assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
        cluster.sleep(SECOND).await;
        let told = story.operator.database.rpc().call(&node.address, &Learn(cluster_state(story)));
        assert!(told.await.is_err());
    });
}
