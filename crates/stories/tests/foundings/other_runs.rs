//! Folders come from a copy of the cluster that has run, or all but some are put back.

use std::rc::Rc;

use ledgerline_client::{Database, Error, Transaction, admin};
use ledgerline_protocol::status::NodeClass;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    probes,
    scenario::Scenario,
    story::Story,
    untested,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND, application,
    disks::{images, move_disk},
    inspect::{controller, links_between, machine_at, view},
    owners::with_owners_and_spares,
    sites::Sites,
    stage_at_length,
};

pub(super) async fn set(database: &Database, value: &str) {
    let set = async |transaction: Transaction| {
        transaction.set("k", value);
        Ok(())
    };
    database.run(set).await.unwrap();
}

pub(super) async fn expect(cluster: &Cluster, story: &Story, value: &str) {
    let database = application(cluster);
    let read = story.within(20 * SECOND, "serve", database.run(|tx| tx.get("k"))).await;
    assert_eq!(read.unwrap().unwrap().as_deref(), Some(value.as_bytes()));
}

pub(super) fn restart_with(cluster: &Rc<Cluster>, node: &Rc<Node>, image: &DiskImage) {
    cluster.take_down(node);
    node.drive.borrow_mut().restore(image);
    cluster.bring_up(node);
}

pub(super) fn restart_all_with(cluster: &Rc<Cluster>, images: &[DiskImage]) {
    cluster.nodes().iter().zip(images).for_each(|(node, image)| restart_with(cluster, node, image));
}

/// Returns the folders in which `k` is "kept", and those of a run that has gone on from them.
async fn run_a_copy(cluster: &Rc<Cluster>, restarts: usize) -> [Vec<DiskImage>; 2] {
    set(&application(cluster), "kept").await;
    let original = images(cluster);
    for _ in 0..restarts {
        restart_all_with(cluster, &images(cluster));
        set(&application(cluster), "undone").await;
    }
    cluster.sleep(12 * SECOND).await;
    [original, images(cluster)]
}

pub(super) async fn waiting_for(cluster: &Cluster, story: &Story) -> String {
    let status = admin::status(story.operator.database.rpc(), &cluster.file()).await;
    status.unwrap().waiting_for.unwrap_or_default()
}

#[test]
fn a_folder_from_a_copy_that_has_run_is_refused_and_stops_nobody() {
    for restarts in [1, 3] {
        stage_at_length(Scenario::calm(5), async move |cluster, story| {
            let [original, copy] = run_a_copy(cluster, restarts).await;
            restart_all_with(cluster, &original);
            set(&application(cluster), "last").await;
            let node = &cluster.nodes()[0];
            restart_with(cluster, node, &copy[0]);
            cluster.sleep(SECOND / 100).await;
            let started = cluster.timeline().now();
            cluster.sleep(5 * SECOND).await;
            expect(cluster, story, "last").await;
            assert_eq!(cluster.machines_stopped_since(started), 1, "the node was not refused");

            // Now its answers are needed.
            restart_all_with(cluster, &images(cluster));
            expect(cluster, story, "last").await;
            restart_with(cluster, node, &DiskImage::default());
            story.start_afresh().heal().await.unwrap();
        });
    }
}

#[test]
fn a_client_that_first_meets_a_copys_folder_goes_on_in_a_cluster_with_a_standby() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.cut_power(1);
        let [original, copy] = run_a_copy(cluster, 1).await;
        restart_all_with(cluster, &original);
        set(&application(cluster), "last").await;
        let (nodes, own) = (cluster.nodes(), images(cluster));
        nodes[1..].iter().for_each(|node| cluster.take_down(node));
        restart_with(cluster, &nodes[0], &copy[0]);
        let database = application(cluster);
        cluster.sleep(3 * SECOND).await;
        restart_with(cluster, &nodes[0], &own[0]);
        nodes[1..].iter().for_each(|node| cluster.bring_up(node));
        expect(cluster, story, "last").await;
        let read = story.within(20 * SECOND, "answer", database.run(|tx| tx.get("k"))).await;
        assert_eq!(read.unwrap().unwrap().unwrap(), "last");
    });
}

/// The original has had no recovery since the copy, so only its logs show that it has gone another way.
#[test]
fn a_copy_of_a_running_cluster_is_refuted_by_the_logs_that_went_on() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let early = images(cluster);
        set(&application(cluster), "last").await;
        cluster.sleep(2 * SECOND).await;
        let mut original = images(cluster);
        restart_all_with(cluster, &early);
        set(&application(cluster), "undone").await;
        cluster.sleep(SECOND).await;
        original[0] = images(cluster).remove(0);
        restart_all_with(cluster, &original);
        expect(cluster, story, "last").await;
    });
}

/// No node can tell this from a power cut in which all other disks went back in time.
#[test]
fn the_only_folder_that_was_not_put_back_is_named_and_nothing_is_lost() {
    for is_coordinator in [true, false] {
        stage_at_length(Scenario::calm(7), async move |cluster, story| {
            let [mut original, mut later] = run_a_copy(cluster, 2).await;
            let (nodes, state) = (cluster.nodes(), view(story).cluster_state.clone());
            let fits =
                |node: &Rc<Node>| state.coordinators.includes(&node.address) == is_coordinator;
            let missed = nodes.iter().position(fits).unwrap();
            original[missed] = later.remove(missed);
            restart_all_with(cluster, &original);
            cluster.sleep(10 * SECOND).await;
            let said = waiting_for(cluster, story).await;
            assert!(said.contains("is of another run"), "{said}");
            restart_with(cluster, &nodes[missed], &DiskImage::default());
            expect(cluster, story, "kept").await;
        });
    }
}

#[test]
fn a_client_of_a_run_that_was_undone_is_refused() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let database = application(cluster);
        let [original, _] = run_a_copy(cluster, 3).await;
        set(&database, "undone").await;
        restart_all_with(cluster, &original);
        let read = story.within(20 * SECOND, "answer", database.run(|tx| tx.get("k"))).await;
        assert!(matches!(read, Ok(Err(Error::Refused(_)))), "{read:?}");
        expect(cluster, story, "kept").await;
    });
}

#[test]
fn stores_that_do_not_open_still_keep_a_recovery_from_shortening_the_history() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    stage_at_length(scenario, async |cluster, story| {
        cluster.sleep(30 * SECOND).await;
        let mut disks = images(cluster);
        set(&application(cluster), "acknowledged").await;
        cluster.sleep(12 * SECOND).await;
        for (node, disk) in cluster.nodes().iter().zip(&mut disks).skip(10) {
            node.drive.borrow().corrupt_engine(ledgerline_engine::Fault::CorruptMetadata);
            *disk = node.drive.borrow().image();
        }
        restart_all_with(cluster, &disks);
        cluster.sleep(10 * SECOND).await;
        let said = waiting_for(cluster, story).await;
        assert!(said.contains("was committed"), "the cluster has not stopped: {said}");
    });
}

#[test]
fn copies_beside_their_originals_get_no_logs_and_can_all_be_erased() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        set(&application(cluster), "kept").await;
        let copies = cluster.start_copies();
        cluster.sleep(5 * SECOND).await;
        for node in cluster.nodes() {
            cluster.take_down(&node);
            cluster.sleep(2 * SECOND).await;
            cluster.bring_up(&node);
            cluster.sleep(5 * SECOND).await;
        }
        set(&application(cluster), "last").await;
        copies.switch_off();
        expect(cluster, story, "last").await;
    });
}

#[test]
fn three_coordinators_that_have_lost_only_their_registers_prove_nothing() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        cluster.nodes().iter().for_each(|node| cluster.take_down(node));
        cluster.nodes()[..3].iter().for_each(|node| node.drive.borrow().remove_files("register."));
        cluster.nodes().iter().for_each(|node| cluster.bring_up(node));
        cluster.sleep(5 * SECOND).await;
        let status = admin::status(story.operator.database.rpc(), &cluster.file()).await;
        assert!(status.unwrap().is_quorum_lost, "they passed for old disks");
    });
}

/// Two coordinators have missed the run, and there can be no controller until they believe in it.
#[test]
fn old_disks_believe_in_a_run_that_the_others_have_stored() {
    for machines in [3, 5] {
        stage_at_length(Scenario::calm(machines), async |cluster, story| {
            let [mut old, mut present] = run_a_copy(cluster, 1).await;
            present[..2].swap_with_slice(&mut old[..2]);
            restart_all_with(cluster, &present);
            expect(cluster, story, "undone").await;
        });
    }
}

#[test]
fn a_store_of_an_undone_run_is_not_taken_for_want_of_an_answer() {
    with_owners_and_spares(async |cluster, _, owners, _| {
        let [original, undone] = run_a_copy(cluster, 1).await;
        restart_all_with(cluster, &original);
        cluster.sleep(15 * SECOND).await;
        let place = cluster.machines().iter().position(|it| it.id == owners[0].id).unwrap();
        let (node, asked) =
            (&owners[0].nodes[0], || probes::count("storage: asked the logs for its own batch"));
        cluster.take_down(node);
        node.drive.borrow_mut().replace_stores(&undone[place]);
        let before = asked();
        cluster.bring_up(node);
        while asked() == before {
            cluster.sleep(SECOND / 50_000).await;
        }
        let links = links_between(&owners[0], cluster.network.machines());
        cluster.network.cut(&links);
        cluster.sleep(6 * SECOND).await;
        cluster.network.heal(&links);
        cluster.sleep(8 * SECOND).await;
        let is_given_up = probes::count("storage: fell behind the trim point") > 0;
        assert!(is_given_up || node.drive.borrow().disowned_stores().len() == 1, "it was taken");
    });
}

/// Each machine of z0 has a second node, which names no zone, and is the best place for a log.
#[test]
fn a_new_controller_knows_the_zone_that_a_silent_node_has_named() {
    let mut scenario = Scenario { zones: 3, ..Scenario::calm(9) };
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario.machines.iter_mut().step_by(3).for_each(|nodes| nodes.push(NodeClass::Pipeline));
    stage_at_length(scenario, async |cluster, story| {
        let zone = Vec::from_iter(cluster.machines().into_iter().step_by(3));
        zone.iter().for_each(|machine| _ = machine.nodes[1].zone.take());
        restart_all_with(cluster, &images(cluster));
        cluster.sleep(20 * SECOND).await;
        let generation = || view(story).cluster_state.generation.clone().unwrap();
        let idle = || {
            zone.iter()
                .find(|it| generation().logs.teams[0].iter().all(|log| log.machine != it.name))
        };
        cluster.take_down(&idle().unwrap().nodes[0]);
        cluster.sleep(5 * SECOND).await;
        for machine in
            [controller(cluster, story), machine_at(cluster, &generation().sequencer.address)]
        {
            machine.nodes.iter().for_each(|node| cluster.take_down(node));
            machine.nodes.iter().for_each(|node| cluster.bring_up(node));
        }
        for _ in 0..500 {
            cluster.sleep(SECOND / 100).await;
            assert!(idle().is_some(), "three logs are in one zone");
        }
    });
}

/// Known issue: three-old-logs-lose-silently. No disk has a trace of the commit.
#[test]
#[should_panic(expected = "a confirmed commit is gone")]
fn a_commit_outlives_old_disks_on_all_its_logs() {
    stage_at_length(Scenario::calm(3), async |cluster, story| {
        let disks = images(cluster);
        set(&application(cluster), "confirmed").await;
        restart_all_with(cluster, &disks);
        let database = application(cluster);
        let read = story.within(10 * SECOND, "serve", database.run(|tx| tx.get("k"))).await;
        assert_ne!(read, Ok(Ok(None)), "a confirmed commit is gone");
    });
}

/// One disk has missed the present run, and of the two that know of it, one is gone or has moved.
#[test]
fn status_first_names_a_silent_machine_that_could_vouch_for_a_run() {
    for has_moved in [false, true] {
        stage_at_length(Scenario::calm(3), async move |cluster, story| {
            let [mut old, mut present] = run_a_copy(cluster, 1).await;
            present[0] = old.remove(0);
            restart_all_with(cluster, &present);
            let silent = cluster.machines().remove(2);
            cluster.cut_power(&silent);
            match has_moved {
                true => cluster.restore_power(&move_disk(cluster, &silent)),
                false => _ = cluster.add_machine(&[NodeClass::Any]),
            }
            cluster.sleep(10 * SECOND).await;
            let said = waiting_for(cluster, story).await;
            let first = said.split("another run").next().unwrap();
            assert!(
                first.contains(silent.name.as_str()) && first.contains("declare-lost"),
                "{said}"
            );
            let rpc = story.operator.database.rpc();
            untested::declare_lost(rpc, &cluster.file(), silent.name.clone()).await.unwrap();
            expect(cluster, story, "undone").await;
        });
    }
}

#[test]
fn a_copy_takes_shards_once_its_original_has_long_been_gone() {
    stage_at_length(Scenario::calm(4), async |cluster, story| {
        let machines = cluster.machines();
        let twin = cluster.add_machine(&[NodeClass::Any]);
        restart_with(cluster, &twin.nodes[0], &images(cluster)[3]);
        cluster.sleep(5 * SECOND).await;
        cluster.destroy(&machines[3]);
        story.heal().await.unwrap();
    });
}

#[test]
fn a_coordinator_on_a_new_disk_adds_to_the_margin_only_in_a_new_epoch() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let epoch = || view(story).cluster_state.coordinators.epoch;
        let before = epoch();
        restart_with(cluster, &cluster.nodes()[3], &DiskImage::default());
        cluster.sleep(SECOND).await;
        story.heal().await.unwrap();
        assert!(epoch() > before, "the machine that it has replaced could still vote");
    });
}
