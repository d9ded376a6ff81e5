//! Machines that come back from a power cut with a bad disk, or at another address.

use std::rc::Rc;

use ledgerline_client::{Database, Transaction, admin::Refounding};
use ledgerline_protocol::{
    Address,
    messages::control::{Configure, GetStatus, Identify},
    status::{NodeClass, Status},
};
use ledgerline_runtime::{BLOCK_BYTES, race};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    operator::Operator,
    scenario::Scenario,
    story::Story,
    untested::{self, CarryOut},
    world::{DiskImage, DiskTrouble, Drive},
};
use ledgerline_stories::{
    SECOND, application,
    disks::{images, move_disk},
    inspect::{has_pipeline_role, links_between, machine_at, status, view},
    seed, stage, stage_on,
};

fn logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    let generation = view(story).cluster_state.generation.clone().unwrap();
    generation.logs.teams[0].iter().map(|log| machine_at(cluster, &log.address)).collect()
}

async fn write(database: &Database) {
    let set = async |transaction: Transaction| {
        transaction.set("kept", "yes");
        Ok(())
    };
    database.run(set).await.unwrap();
}

async fn read_back_and_write(cluster: &Cluster, story: &Story) {
    let database = application(cluster);
    let serve = async {
        assert_eq!(database.run(|tx: Transaction| tx.get("kept")).await, Ok(Some("yes".into())));
        write(&database).await;
    };
    story.within(15 * SECOND, "serve again", serve).await.unwrap();
}

/// One log alone gets a last batch, which nobody is told of, and the power is cut. That log starts
/// first, and its disk fails before the others are up.
fn cut_power_and_fail_a_disk(has_a_batch_alone: bool) {
    stage(Scenario::calm(5), async move |cluster, story| {
        let (logs, database) = (logs(cluster, story), application(cluster));
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let sequencer = machine_at(cluster, &generation.sequencer.address);
        let transaction = database.begin();
        transaction.set("unacknowledged", "");
        transaction.read_version().await.unwrap();
        let cut_off = &logs[usize::from(has_a_batch_alone)..];
        let links = links_between(&sequencer, cut_off.iter().map(|log| log.id));
        cluster.network.cut(&links);
        race(async { _ = transaction.commit().await }, cluster.sleep(SECOND / 20)).await;
        let mut others = cluster.machines();
        others.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(SECOND).await;
        cluster.network.heal(&links);

        cluster.restore_power(&logs[0]);
        cluster.sleep(SECOND).await;
        logs[0].nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Failing(1.0)));
        others.retain(|machine| machine.id != logs[0].id);
        others.iter().for_each(|machine| cluster.restore_power(machine));
        if story.within(10 * SECOND, "commit", story.commit()).await.is_ok() {
            return;
        }
        let advice = status(story).await.waiting_for.unwrap();
        assert!(advice.contains(&format!("(machine {})", logs[0].name)), "{advice}");
        let (rpc, name) = (story.operator.database.rpc(), logs[0].name.clone());
        untested::declare_lost(rpc, &cluster.file(), name.clone()).await.unwrap();
        let duty = format!("commit after {name} was declared lost");
        story.within(30 * SECOND, &duty, story.commit()).await.unwrap();
    });
}

#[test]
fn a_recovery_from_a_power_cut_does_without_a_failed_disk() {
    cut_power_and_fail_a_disk(false);
}

#[test]
fn a_recovery_from_a_power_cut_does_without_a_batch_that_only_a_failed_disk_has() {
    cut_power_and_fail_a_disk(true);
}

/// On one machine, a block of each file whose name begins with `prefix` can no longer be read.
fn cut_power_and_spoil_a_block(prefix: &'static str, block: usize) {
    stage(Scenario::calm(5), async move |cluster, story| {
        write(&application(cluster)).await;
        let (victim, machines) = (logs(cluster, story).remove(0), cluster.machines());
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        victim.nodes[0].drive.borrow().spoil_sector(prefix, block * BLOCK_BYTES);
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        read_back_and_write(cluster, story).await;
    });
}

#[test]
fn an_unreadable_sector_in_a_log_keeps_no_cluster_down() {
    (0..3).for_each(|block| cut_power_and_spoil_a_block("log-", block));
}

#[test]
fn an_unreadable_twin_keeps_no_cluster_down() {
    for twin in ["register.0", "register.1", "identity.0", "identity.1"] {
        cut_power_and_spoil_a_block(twin, 0);
    }
}

/// No store is damaged, and each can be read throughout.
#[test]
fn stores_outlive_identities_that_cannot_be_read_at_a_start() {
    for count in [3, 5] {
        stage(Scenario::calm(count), async |cluster, story| {
            write(&application(cluster)).await;
            cluster.sleep(10 * SECOND).await;
            let (nodes, machines) = (cluster.nodes(), cluster.machines());
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            nodes.iter().for_each(|node| node.drive.borrow().spoil_sector("identity.", 0));
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(20 * SECOND).await;
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            nodes.iter().for_each(|node| node.drive.borrow().mend_sectors());
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            read_back_and_write(cluster, story).await;
        });
    }
}

#[test]
fn stores_outlive_identities_that_are_removed() {
    stage(Scenario::calm(5), async |cluster, story| {
        write(&application(cluster)).await;
        cluster.sleep(10 * SECOND).await;
        let machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.nodes().iter().for_each(|node| node.drive.borrow().remove_files("identity."));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(20 * SECOND).await;
        read_back_and_write(cluster, story).await;
    });
}

/// An error that passes, on every machine at once, must not be taken for damage.
#[test]
fn disks_that_all_fail_for_a_while_after_a_power_cut_lose_nothing() {
    for share in [0.3, 0.6, 1.0] {
        stage(Scenario::calm(5), async move |cluster, story| {
            write(&application(cluster)).await;
            let (nodes, machines) = (cluster.nodes(), cluster.machines());
            let set_trouble =
                |it| nodes.iter().for_each(|node| node.drive.borrow().set_trouble(it));
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            set_trouble(Some(DiskTrouble::Failing(share)));
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(20 * SECOND).await;
            set_trouble(None);
            read_back_and_write(cluster, story).await;
        });
    }
}

#[test]
fn disks_that_all_take_writes_and_fail_reads_for_a_while_lose_nothing() {
    stage(Scenario::calm(5), async move |cluster, story| {
        write(&application(cluster)).await;
        let (nodes, machines) = (cluster.nodes(), cluster.machines());
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        nodes.iter().for_each(|node| node.drive.borrow().fail_reads(true));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(20 * SECOND).await;
        nodes.iter().for_each(|node| node.drive.borrow().fail_reads(false));
        read_back_and_write(cluster, story).await;
    });
}

/// Five coordinators that store, and five machines for the pipeline, with a commit just made.
pub(super) fn with_pipeline_machines(incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static) {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async move |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
        write(&application(cluster)).await;
        incident(cluster, story).await;
    });
}

#[test]
fn logs_that_move_in_a_power_cut_are_found() {
    for count in [1, 4] {
        with_pipeline_machines(async move |cluster, story| {
            let (moved, mut machines) = (logs(cluster, story), cluster.machines());
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            for old in &moved[..count] {
                machines.retain(|machine| machine.id != old.id);
                machines.push(move_disk(cluster, old));
            }
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            read_back_and_write(cluster, story).await;
        });
    }
}

/// Leaves nothing that tells which member a log was: no identity, no store, and segments as earlier releases named them.
fn remove_hints(drive: &Drive) {
    drive.remove_files("identity");
    drive.copy_live_store(&DiskImage::default(), ledgerline_engine::Place::Live);
    for name in drive.file_names("log-v4-") {
        let fields = Vec::from_iter(name.split('-'));
        drive.rename_file(&name, &format!("log-v3-{}-{}", fields[2], fields[3]));
    }
}

/// In a power cut, one log's disk goes to a machine of another name, and another log's is erased.
/// Returns the machine that is gone.
fn move_a_log_and_erase_another(
    cluster: &Rc<Cluster>,
    story: &Story,
    change: fn(&Drive),
) -> Rc<Machine> {
    let (logs, mut machines) = (logs(cluster, story), cluster.machines());
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    machines.retain(|machine| machine.id != logs[0].id);
    change(&logs[0].nodes[0].drive.borrow());
    machines.push(move_disk(cluster, &logs[0]));
    logs[1].nodes[0].drive.borrow_mut().restore(&DiskImage::default());
    machines.iter().for_each(|machine| cluster.restore_power(machine));
    logs[0].clone()
}

/// One of the two comes back empty after it was declared lost, and cannot tell what the survivor needs.
#[test]
fn status_names_a_missing_coordinator_beside_one_that_is_back_after_it_was_declared_lost() {
    for index in 0..3 {
        stage(Scenario::calm(3), async move |cluster, story| {
            let machines = cluster.machines();
            let (erased, missing) = (&machines[index], &machines[(index + 1) % 3]);
            [erased, missing].into_iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(3 * SECOND).await;
            let rpc = story.operator.database.rpc();
            untested::declare_lost(rpc, &cluster.file(), erased.name.clone()).await.unwrap();
            erased.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
            cluster.restore_power(erased);
            cluster.sleep(5 * SECOND).await;
            for _ in 0..5 {
                let advice = status(story).await.waiting_for.unwrap();
                assert!(advice.contains(missing.name.as_str()), "{advice}");
                assert!(!advice.starts_with(Status::DECLARED_LOST), "{advice}");
            }
            let own = rpc.call(&erased.nodes[0].address, &GetStatus { forwarded: false }).await;
            let advice = own.unwrap().waiting_for.unwrap();
            assert!(advice.contains(missing.name.as_str()), "{advice}");
            cluster.restore_power(missing);
        });
    }
}

#[test]
fn a_log_that_moves_beside_one_that_is_erased_is_found() {
    with_pipeline_machines(async |cluster, story| {
        move_a_log_and_erase_another(cluster, story, |_| {});
        read_back_and_write(cluster, story).await;
    });
}

/// The disk that moves has lost its node id too, so nothing tells which member it was.
#[test]
fn a_log_that_moves_beside_one_that_is_erased_loses_nothing_if_status_is_followed() {
    with_pipeline_machines(async |cluster, story| {
        let gone = move_a_log_and_erase_another(cluster, story, remove_hints).name.clone();
        cluster.sleep(10 * SECOND).await;
        let advice = status(story).await.waiting_for.unwrap();
        assert!(advice.contains(gone.as_str()), "{advice}");
        untested::declare_lost(story.operator.database.rpc(), &cluster.file(), gone).await.unwrap();
        read_back_and_write(cluster, story).await;
    });
}

/// After a power cut, the disks of two machines hang while their stores open. Each coordinator is cut
/// off from one of the two, so whichever is the controller, some rival reaches a node that it cannot.
#[test]
fn stores_that_hang_behind_broken_links_do_not_hold_up_the_recovery_from_a_power_cut() {
    stage(Scenario::calm(16), async |cluster, story| {
        story.operator.configure(Configure::Proxies(Some(8))).await;
        cluster.sleep(10 * SECOND).await;
        let (state, rpc) = (view(story).cluster_state.clone(), story.operator.database.rpc());
        let (coordinators, logs) = (&state.coordinators, logs(cluster, story));
        // Only the links to role holders are probed. The recovery must do without these two.
        let mut bad = cluster.machines();
        bad.retain(|machine| {
            has_pipeline_role(story, machine)
                && logs.iter().all(|log| log.id != machine.id)
                && coordinators.addresses().all(|it| *it != machine.nodes[0].address)
        });
        bad.truncate(2);
        let mut good = cluster.machines();
        good.retain(|machine| bad.iter().all(|bad| bad.id != machine.id));
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        for machine in &bad {
            let node = &machine.nodes[0];
            let slow = |by| node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(by)));
            slow(SECOND / 10);
            cluster.restore_power(machine);
            while rpc.call(&node.address, &Identify).await.is_err() {
                cluster.sleep(SECOND / 100).await;
            }
            slow(1000 * SECOND);
        }
        for (index, address) in coordinators.addresses().enumerate() {
            cluster.network.cut(&links_between(&machine_at(cluster, address), [bad[index % 2].id]));
        }
        good.iter().for_each(|machine| cluster.restore_power(machine));
        let database = application(cluster);
        story.within(10 * SECOND, "commit", write(&database)).await.unwrap();
    });
}

/// The last commit is on three logs. Two come back with old disks, and the third is slow to load. The
/// fourth log has moved, and an empty node has its address.
#[test]
fn a_log_that_has_moved_never_takes_the_place_of_one_that_is_loading() {
    with_pipeline_machines(async |cluster, story| {
        let [loading, moved, old @ ..] = &logs(cluster, story)[..] else { unreachable!() };
        let database = application(cluster);
        // With so many unreadable blocks, a log keeps trying to load.
        let fill = async |transaction: Transaction| {
            (0..10).for_each(|key| transaction.set(vec![key], vec![0; 20 * BLOCK_BYTES]));
            Ok::<_, ledgerline_client::Error>(())
        };
        database.run(fill).await.unwrap();
        let images = Vec::from_iter(old.iter().map(|it| it.nodes[0].drive.borrow().image()));
        let transaction = database.begin();
        transaction.set("last", "yes");
        transaction.read_version().await.unwrap();
        moved.processes().iter().for_each(|process| process.pause());
        transaction.commit().await.unwrap();
        let mut machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));

        machines.push(move_disk(cluster, moved));
        moved.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
        old.iter().zip(&images).for_each(|(it, old)| it.nodes[0].drive.borrow_mut().restore(old));
        let drive = &loading.nodes[0].drive;
        (0..1000).for_each(|block| drive.borrow().spoil_sector("log-", block * BLOCK_BYTES));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(10 * SECOND).await;
        drive.borrow().mend_sectors();
        read_back_and_write(cluster, story).await;
        assert_eq!(database.run(|tx: Transaction| tx.get("last")).await, Ok(Some("yes".into())));
    });
}

/// Likewise, but the log with the last copy is only late, and the fourth log's disk has gone to another
/// node of its machine.
#[test]
fn a_log_that_has_moved_to_a_teammates_machine_does_not_take_its_place() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline; 2]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
        let (database, all) = (application(cluster), cluster.nodes());
        write(&database).await;
        let team = view(story).cluster_state.generation.clone().unwrap().logs.teams.remove(0);
        let node = |at: usize| all.iter().find(|it| it.address == team[at].address).unwrap();
        let (moved, late, old) = (node(0), node(1), [node(2), node(3)]);
        let host = machine_at(cluster, &late.address);
        let neighbour = host.nodes.iter().find(|it| it.address != late.address).unwrap();
        let before = [old[0], old[1], moved].map(|it| it.drive.borrow().image());
        let transaction = database.begin();
        transaction.set("last", "yes");
        transaction.commit().await.unwrap();
        all.iter().for_each(|node| cluster.take_down(node));

        // The disk that moves stands for a log that was behind.
        for (node, image) in [old[0], old[1], neighbour].iter().zip(&before) {
            node.drive.borrow_mut().restore(image);
        }
        moved.drive.borrow_mut().restore(&DiskImage::default());
        all.iter().filter(|it| it.address != late.address).for_each(|it| cluster.bring_up(it));
        cluster.sleep(10 * SECOND).await;
        cluster.bring_up(late);
        read_back_and_write(cluster, story).await;
        assert_eq!(database.run(|tx: Transaction| tx.get("last")).await, Ok(Some("yes".into())));
    });
}

/// Likewise, but the disk cannot find its own place: it has lost its node id, or an old disk of the team has moved there.
#[test]
fn a_log_without_a_place_of_its_own_does_not_take_that_of_a_late_one_on_its_machine() {
    for is_place_taken in [true, false] {
        let mut scenario = Scenario::calm(5);
        scenario.machines.fill(vec![NodeClass::Storage]);
        stage(scenario, async move |cluster, story| {
            (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline; 2]));
            cluster.sleep(10 * SECOND).await;
            story.heal().await.unwrap();
            let (database, all) = (application(cluster), cluster.nodes());
            write(&database).await;
            let team = view(story).cluster_state.generation.clone().unwrap().logs.teams.remove(0);
            let node = |at: usize| all.iter().find(|it| it.address == team[at].address).unwrap();
            let (moved, late, old) = (node(0), node(1), [node(2), node(3)]);
            let host = machine_at(cluster, &late.address);
            let neighbour = host.nodes.iter().find(|it| it.address != late.address).unwrap();
            let before = [old[0], old[1], moved].map(|it| it.drive.borrow().image());
            let transaction = database.begin();
            transaction.set("last", "yes");
            transaction.commit().await.unwrap();
            all.iter().for_each(|node| cluster.take_down(node));

            // The disk that goes to the neighbour stands for a log that was behind.
            let (filled, emptied) = if is_place_taken { (moved, old[0]) } else { (old[0], moved) };
            for (node, image) in [filled, old[1], neighbour].iter().zip(&before) {
                node.drive.borrow_mut().restore(image);
            }
            emptied.drive.borrow_mut().restore(&DiskImage::default());
            if !is_place_taken {
                remove_hints(&neighbour.drive.borrow());
            }
            all.iter().filter(|it| it.address != late.address).for_each(|it| cluster.bring_up(it));
            cluster.sleep(10 * SECOND).await;
            cluster.bring_up(late);
            read_back_and_write(cluster, story).await;
            let last = database.run(|tx: Transaction| tx.get("last")).await;
            assert_eq!(last, Ok(Some("yes".into())), "{is_place_taken}");
        });
    }
}

/// Likewise, but the moved log's old address is silent too at first. Then an empty node starts there, and
/// answers the seal before the controller has asked what it holds.
#[test]
fn a_log_that_has_moved_gives_up_the_place_of_a_late_one_when_its_own_turns_out_blank() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline; 2]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
        let (database, all) = (application(cluster), cluster.nodes());
        write(&database).await;
        let team = view(story).cluster_state.generation.clone().unwrap().logs.teams.remove(0);
        let node = |at: usize| all.iter().find(|it| it.address == team[at].address).unwrap();
        let (moved, late, old) = (node(0), node(1), [node(2), node(3)]);
        let host = machine_at(cluster, &late.address);
        let neighbour = host.nodes.iter().find(|it| it.address != late.address).unwrap();
        let before = [old[0], old[1], moved].map(|it| it.drive.borrow().image());
        let transaction = database.begin();
        transaction.set("last", "yes");
        transaction.commit().await.unwrap();
        all.iter().for_each(|node| cluster.take_down(node));

        for (node, image) in [old[0], old[1], neighbour].iter().zip(&before) {
            node.drive.borrow_mut().restore(image);
        }
        remove_hints(&neighbour.drive.borrow());
        moved.drive.borrow_mut().restore(&DiskImage::default());
        let prompt =
            all.iter().filter(|it| ![&late.address, &moved.address].contains(&&it.address));
        prompt.for_each(|it| cluster.bring_up(it));
        for node in [moved, late] {
            // Between two surveys, which are a second apart.
            cluster.sleep(5 * SECOND + SECOND / 3).await;
            cluster.bring_up(node);
        }
        read_back_and_write(cluster, story).await;
        assert_eq!(database.run(|tx: Transaction| tx.get("last")).await, Ok(Some("yes".into())));
    });
}

/// That is one fault too many, so the cluster must wait for the log that has the last commit.
#[test]
fn an_old_copy_of_a_log_does_not_answer_for_it_beside_two_that_are_erased() {
    with_pipeline_machines(async |cluster, story| {
        let [late, behind, blank @ ..] = &logs(cluster, story)[..] else { unreachable!() };
        let database = application(cluster);
        let images = [late, behind].map(|it| it.nodes[0].drive.borrow().image());
        let transaction = database.begin();
        transaction.set("last", "yes");
        transaction.commit().await.unwrap();
        let mut machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let copy = move_disk(cluster, late);
        copy.nodes[0].drive.borrow_mut().restore(&images[0]);
        // This stands for a log that was behind.
        behind.nodes[0].drive.borrow_mut().restore(&images[1]);
        blank.iter().for_each(|it| it.nodes[0].drive.borrow_mut().restore(&DiskImage::default()));
        machines.retain(|it| it.id != late.id);
        machines.push(copy);
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(10 * SECOND).await;
        cluster.restore_power(late);
        read_back_and_write(cluster, story).await;
        assert_eq!(database.run(|tx: Transaction| tx.get("last")).await, Ok(Some("yes".into())));
    });
}

async fn readdress(cluster: &Rc<Cluster>, others: &[Address]) {
    cluster.sleep(3 * SECOND).await;
    let (operator, file) = (Operator::new(cluster), cluster.file());
    let rpc = operator.database.rpc();
    Refounding::readdress(rpc, &file, others).await.unwrap().carry_out(rpc, &file).await.unwrap();
}

/// In an orderly shutdown the logs go from node to node, so the last commits are in retired ones.
#[test]
fn retired_logs_that_readdress_has_missed_are_found() {
    with_pipeline_machines(async |cluster, story| {
        let old = cluster.machines();
        for machine in old[5..].iter().rev() {
            machine.nodes[0].leave();
            cluster.sleep(SECOND / 4).await;
            cluster.cut_power(machine);
        }
        cluster.sleep(SECOND / 2).await;
        old[..5].iter().for_each(|machine| cluster.cut_power(machine));
        let new = Vec::from_iter(old.iter().map(|machine| move_disk(cluster, machine)));
        cluster.set_seeds(&Vec::from_iter(new[..5].iter().map(|it| it.nodes[0].address.clone())));
        new.iter().for_each(|machine| cluster.restore_power(machine));
        readdress(cluster, &[]).await;
        read_back_and_write(cluster, story).await;
    });
}

#[test]
fn nodes_that_take_each_others_addresses_are_readdressed() {
    stage(Scenario::calm(10), async |cluster, story| {
        write(&application(cluster)).await;
        let (coordinators, mut machines) = (view(story).cluster_state.clone(), cluster.machines());
        machines.sort_by_key(|it| coordinators.coordinators.includes(&it.nodes[0].address));
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let mut images =
            Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
        images.rotate_left(5);
        for (machine, image) in machines.iter().zip(&images) {
            machine.nodes[0].drive.borrow_mut().restore(image);
            cluster.restore_power(machine);
        }
        cluster
            .set_seeds(&Vec::from_iter(machines[..5].iter().map(|it| it.nodes[0].address.clone())));
        readdress(cluster, &[]).await;
        read_back_and_write(cluster, story).await;
    });
}

/// Returns the address to which a coordinator has moved.
async fn move_a_coordinator_in_a_power_cut(cluster: &Rc<Cluster>) -> Address {
    write(&application(cluster)).await;
    let mut machines = cluster.machines();
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    machines[0] = move_disk(cluster, &machines[0]);
    machines.iter().for_each(|machine| cluster.restore_power(machine));
    machines[0].nodes[0].address.clone()
}

#[test]
fn a_coordinator_that_moves_in_a_power_cut_needs_no_command() {
    stage(Scenario::calm(5), async |cluster, story| {
        move_a_coordinator_in_a_power_cut(cluster).await;
        read_back_and_write(cluster, story).await;
    });
}

/// With no spare machine, the moved node is appointed beside the member that it was.
#[test]
fn a_coordinator_that_has_moved_holds_one_seat_so_all_can_move_again() {
    stage(Scenario::calm(4), async |cluster, story| {
        let moved = move_a_coordinator_in_a_power_cut(cluster).await;
        while !view(story).cluster_state.coordinators.includes(&moved) {
            cluster.sleep(SECOND).await;
        }
        cluster.sleep(3 * SECOND).await;
        let old = &cluster.machines()[1..];
        old.iter().for_each(|machine| cluster.cut_power(machine));
        let new = Vec::from_iter(old.iter().map(|machine| move_disk(cluster, machine)));
        new.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.set_seeds(&Vec::from_iter(new.iter().map(|it| it.nodes[0].address.clone())));
        cluster.sleep(3 * SECOND).await;
        readdress(cluster, &[]).await;
        read_back_and_write(cluster, story).await;
    });
}

/// Known issue: moved-coordinator-is-needed.
#[test]
#[should_panic(expected = "did not serve again")]
fn one_of_three_coordinators_that_moves_needs_no_command() {
    stage(Scenario::calm(3), async |cluster, story| {
        move_a_coordinator_in_a_power_cut(cluster).await;
        read_back_and_write(cluster, story).await;
    });
}

#[test]
fn two_coordinators_that_move_in_a_power_cut_need_no_command_and_are_replaced() {
    stage(Scenario::calm(5), async |cluster, story| {
        write(&application(cluster)).await;
        let old = cluster.machines();
        old.iter().for_each(|machine| cluster.cut_power(machine));
        let moved = [0, 1].map(|index| move_disk(cluster, &old[index]));
        moved.iter().chain(&old[2..]).for_each(|machine| cluster.restore_power(machine));
        read_back_and_write(cluster, story).await;
        let coordinators = || view(story).cluster_state.coordinators.clone();
        while !moved.iter().all(|it| coordinators().includes(&it.nodes[0].address)) {
            cluster.sleep(SECOND).await;
        }
    });
}

#[test]
fn a_copy_of_a_coordinator_does_not_answer_for_another_after_a_power_cut() {
    stage(Scenario::calm(5), async |cluster, story| {
        write(&application(cluster)).await;
        let old = cluster.machines();
        old.iter().for_each(|machine| cluster.cut_power(machine));
        let copy = cluster.add_machine(&[NodeClass::Any]);
        cluster.cut_power(&copy);
        copy.nodes[0].drive.borrow_mut().restore(&old[0].nodes[0].drive.borrow().image());
        old[..4].iter().chain([&copy]).for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(10 * SECOND).await;
        let said = status(story).await.waiting_for.unwrap();
        assert!(said.contains("0 of 5 can vote"), "{said}");
    });
}

/// Only three machines know of the last generation. Two of those come back as they were before it: at
/// their own addresses, or as copies elsewhere while the originals are late. The third may be late, or move.
#[test]
fn old_copies_and_old_disks_of_two_coordinators_lose_nothing_in_a_power_cut() {
    for seed in (0..12).map(|index| 12 * seed() + index) {
        stage_on(seed, Scenario::calm(5), async |cluster, story| {
            let (mut machines, rng) = (cluster.machines(), &cluster.rng);
            machines.rotate_left(rng.pick(&[0, 1, 2, 3, 4]));
            let drive = |machine: &Machine| machine.nodes[0].drive.borrow().image();
            let images = [drive(&machines[0]), drive(&machines[1])];
            machines[3..].iter().for_each(|machine| cluster.cut_power(machine));
            write(&application(cluster)).await;
            machines[..3].iter().for_each(|machine| cluster.cut_power(machine));

            let mut late = Vec::new();
            for (place, image) in images.iter().enumerate() {
                if rng.chance(0.7) {
                    let copy = move_disk(cluster, &machines[place]);
                    late.push(std::mem::replace(&mut machines[place], copy));
                }
                machines[place].nodes[0].drive.borrow_mut().restore(image);
            }
            if late.len() == 2 && rng.chance(0.5) {
                machines[2] = move_disk(cluster, &machines[2]);
            }
            late.push(machines.remove(2));
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            let start_the_rest = async {
                while !late.is_empty() {
                    cluster.sleep(rng.millis(100.0, 6000.0)).await;
                    cluster.restore_power(&late.swap_remove(rng.pick(&[0, late.len() - 1])));
                }
            };
            let database = application(cluster);
            let read = database.run(|tx: Transaction| tx.get("kept"));
            assert_eq!(futures::join!(read, start_the_rest).0, Ok(Some("yes".into())));
            read_back_and_write(cluster, story).await;
        });
    }
}

/// Known issue: moved-coordinator-waits. No machine that runs has a trace of the commit.
#[test]
#[should_panic(expected = "a confirmed commit is gone")]
fn an_old_copy_of_a_coordinator_beside_two_old_disks_loses_nothing() {
    stage(Scenario::calm(5), async |cluster, story| {
        let mut machines = cluster.machines();
        machines[3..].iter().for_each(|machine| cluster.cut_power(machine));
        let disks = images(cluster);
        write(&application(cluster)).await;
        machines[..3].iter().for_each(|machine| cluster.cut_power(machine));
        machines[2] = move_disk(cluster, &machines[2]);
        for (machine, image) in machines.iter().zip(&disks) {
            machine.nodes[0].drive.borrow_mut().restore(image);
            cluster.restore_power(machine);
        }
        let database = application(cluster);
        let read = story.within(20 * SECOND, "serve", database.run(|tx| tx.get("kept"))).await;
        assert_ne!(read, Ok(Ok(None)), "a confirmed commit is gone");
    });
}

#[test]
fn a_coordinator_that_moves_in_a_power_cut_is_readdressed_as_status_advises() {
    stage(Scenario::calm(3), async |cluster, story| {
        let address = move_a_coordinator_in_a_power_cut(cluster).await;
        cluster.sleep(3 * SECOND).await;
        assert!(status(story).await.waiting_for.unwrap().contains("readdress"));
        readdress(cluster, &[address]).await;
        read_back_and_write(cluster, story).await;
    });
}
