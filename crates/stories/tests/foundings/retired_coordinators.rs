//! The first coordinators boot again after they were replaced: two as they died, two erased, and one with an old disk.

use std::{
    rc::Rc,
    sync::atomic::{AtomicBool, Ordering},
};

use ledgerline_client::{Database, Error, KeyRange, admin};
use ledgerline_protocol::{
    ClusterState,
    messages::{
        control::{Configure, GetStatus},
        proxy::{GetReadVersion, Refusal},
        storage::Holdings,
    },
    status::{NodeClass, NodeStatus, Role, Status},
};

use ledgerline_sim::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    story::Story,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND, application,
    disks::images,
    inspect::{links_between, machine_at, status, view},
    owners::users_shard,
    stage_at_length, stage_at_length_on,
};

use super::other_runs::{expect, restart_all_with, restart_with, set, waiting_for};

const STATUS: GetStatus = GetStatus { forwarded: false };

/// Excludes `count` of the five founders. Returns the folders that the five had before, in which `k` is "old".
async fn retire_founders(cluster: &Rc<Cluster>, story: &Story, count: usize) -> Vec<DiskImage> {
    set(&application(cluster), "old").await;
    cluster.sleep(12 * SECOND).await;
    let (early, founders) = (images(cluster), cluster.machines());
    founders[..2].iter().for_each(|it| cluster.take_down(&it.nodes[0]));
    (0..count).for_each(|_| _ = cluster.add_machine(&[NodeClass::Any]));
    cluster.sleep(5 * SECOND).await;
    let names = Vec::from_iter(founders[..count].iter().map(|it| it.name.clone()));
    assert!(story.operator.configure(Configure::Exclude(names.clone())).await);
    while status(story).await.safe_to_remove.len() < names.len() {
        cluster.sleep(SECOND).await;
    }
    founders[2..4].iter().for_each(|it| cluster.take_down(&it.nodes[0]));
    set(&story.operator.database, "new").await;
    early
}

fn with_two_erased(mut folders: Vec<DiskImage>) -> Vec<DiskImage> {
    folders[2..4].fill_with(DiskImage::default);
    folders
}

/// However often the node was taken down.
fn start(cluster: &Rc<Cluster>, node: &Rc<Node>) {
    while node.process().is_none() {
        cluster.bring_up(node);
    }
}

/// Starts or restarts as many nodes as there are `folders`.
fn start_with(cluster: &Rc<Cluster>, folders: &[DiskImage]) {
    restart_all_with(cluster, folders);
    cluster.nodes()[..folders.len()].iter().for_each(|node| start(cluster, node));
}

/// Cuts the power, and starts only the founders.
async fn boot_founders(cluster: &Rc<Cluster>, folders: &[DiskImage]) {
    cluster.nodes().iter().for_each(|node| cluster.take_down(node));
    start_with(cluster, folders);
    cluster.sleep(10 * SECOND).await;
}

#[test]
fn retired_coordinators_that_boot_beside_their_successors_join_them() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let folders = with_two_erased(retire_founders(cluster, story, 5).await);
        // Each round meets the controller's word to the seeds at another moment.
        for _ in 0..4 {
            start_with(cluster, &folders);
            cluster.sleep(10 * SECOND + SECOND / 2).await;
            expect(cluster, story, "new").await;
            assert_eq!(waiting_for(cluster, story).await, "");
        }
    });
}

#[test]
fn a_revived_run_stops_when_the_later_one_boots_and_shows_clients_the_way() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
        let (nodes, misled) = (cluster.nodes(), application(cluster));
        set(&misled, "revived").await;
        nodes[5..].iter().for_each(|node| start(cluster, node));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        let read = story.within(5 * SECOND, "answer", misled.run(|tx| tx.get("k"))).await;
        assert!(!matches!(read, Ok(Ok(_))), "the revived run serves: {read:?}");
        let said = waiting_for(cluster, story).await;
        assert!(said.contains("had left behind"), "{said}");

        nodes[..5].iter().for_each(|node| restart_with(cluster, node, &DiskImage::default()));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        assert_eq!(waiting_for(cluster, story).await, "");
    });
}

/// Lets the founders serve, and then starts their successors. Returns a client of the founders.
async fn revive_and_overtake(cluster: &Rc<Cluster>, story: &Story) -> Database {
    boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
    let misled = application(cluster);
    set(&misled, "revived").await;
    cluster.nodes()[5..].iter().for_each(|node| start(cluster, node));
    cluster.sleep(10 * SECOND).await;
    misled
}

async fn is_served(story: &Story, database: &Database) -> bool {
    let read = story.within(10 * SECOND, "answer", database.run(|tx| tx.get("k"))).await;
    matches!(read, Ok(Ok(_)))
}

#[test]
fn a_revived_run_stays_stopped_through_a_power_cut_until_an_operator_lets_it_go_on() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        revive_and_overtake(cluster, story).await;
        boot_founders(cluster, &images(cluster)[..5]).await;
        assert!(!is_served(story, &application(cluster)).await, "the revived run serves again");

        cluster.nodes()[..5].iter().for_each(|node| node.drive.borrow().remove_files("overtaken."));
        boot_founders(cluster, &images(cluster)[..5]).await;
        expect(cluster, story, "revived").await;
    });
}

#[test]
fn the_nodes_of_a_revived_run_can_be_emptied_one_at_a_time() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        revive_and_overtake(cluster, story).await;
        for node in cluster.nodes()[..5].iter().rev() {
            restart_with(cluster, node, &DiskImage::default());
            cluster.sleep(6 * SECOND).await;
            let said = story.operator.database.rpc().call(&node.address, &STATUS).await;
            assert!(said.is_ok_and(|it| it.available), "{} has not joined", node.address);
        }
        expect(cluster, story, "new").await;
    });
}

#[test]
fn a_client_of_a_revived_run_is_refused_once_that_has_stopped() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let misled = revive_and_overtake(cluster, story).await;
        let read = story.within(20 * SECOND, "answer", misled.run(|tx| tx.get("k"))).await;
        assert!(matches!(read, Ok(Err(Error::Refused(_)))), "{read:?}");
    });
}

#[test]
fn a_revived_run_stops_although_no_cluster_file_names_both_sides() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let folders = with_two_erased(retire_founders(cluster, story, 5).await);
        cluster.take_down(&cluster.nodes()[4]);
        cluster.sleep(30 * SECOND).await;
        boot_founders(cluster, &folders).await;
        let (misled, successors) = (application(cluster), cluster.nodes().split_off(5));
        set(&misled, "revived").await;
        cluster.set_seeds(&Vec::from_iter(successors.iter().map(|it| it.address.clone())));
        successors.iter().for_each(|node| start(cluster, node));
        cluster.sleep(15 * SECOND).await;
        expect(cluster, story, "new").await;
        assert!(!is_served(story, &misled).await, "the revived run serves");
    });
}

#[test]
fn a_revived_controller_does_not_turn_away_its_successors_as_they_boot_one_by_one() {
    static PLAYED: AtomicBool = AtomicBool::new(false);
    let incident = async |cluster: &Rc<Cluster>, story: &Story| {
        boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
        let (nodes, misled) = (cluster.nodes(), application(cluster));
        // Only the founder that has stayed a coordinator is taken for their controller by the successors.
        for elections in 0.. {
            set(&misled, "revived").await;
            let at = misled.view().get().unwrap().controller.clone().unwrap();
            if at == nodes[4].address {
                break;
            } else if elections == 5 {
                return;
            }
            let controller = nodes.iter().find(|it| it.address == at).unwrap();
            cluster.take_down(controller);
            cluster.sleep(2 * SECOND).await;
            cluster.bring_up(controller);
            cluster.sleep(3 * SECOND).await;
        }
        let began = cluster.timeline().now();
        for node in &nodes[5..] {
            start(cluster, node);
            cluster.sleep(3 * SECOND).await;
        }
        assert_eq!(cluster.machines_stopped_since(began), 0, "a successor has exited");
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        PLAYED.store(true, Ordering::Relaxed);
    };
    ledgerline_stories::play_in_parallel(0..6, |seed| {
        stage_at_length_on(seed, Scenario::calm(5), incident)
    });
    assert!(PLAYED.load(Ordering::Relaxed), "that founder was never elected");
}

/// The last founder is a coordinator of both runs, so a successor asks it for read versions.
#[test]
fn a_node_that_boots_beside_another_run_erases_no_shard_and_no_snapshot() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let folders = with_two_erased(retire_founders(cluster, story, 4).await);
        story.operator.database.create_snapshot("s", KeyRange::USER, 3600 * SECOND).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        boot_founders(cluster, &folders).await;
        let nodes = cluster.nodes();
        // A node answers no request for a later generation than its own.
        for founder in &nodes[..5] {
            cluster.take_down(founder);
            cluster.sleep(2 * SECOND).await;
            start(cluster, founder);
            cluster.sleep(5 * SECOND).await;
        }
        assert!(story.operator.configure(Configure::Proxies(Some(5))).await);
        let is_proxy = |node: &NodeStatus| {
            node.info.process.address == nodes[4].address && node.roles.contains(&Role::Proxy)
        };
        while !status(story).await.nodes.iter().any(is_proxy) {
            cluster.sleep(SECOND).await;
        }
        for successor in &nodes[5..] {
            start(cluster, successor);
            cluster.sleep(10 * SECOND).await;
            cluster.take_down(successor);
        }
        nodes[5..].iter().for_each(|node| start(cluster, node));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        let snapshot = application(cluster).snapshot("s").await.unwrap();
        let read = story.within(20 * SECOND, "keep a snapshot", snapshot.begin().get("k")).await;
        assert_eq!(read, Ok(Ok(Some("new".into()))), "the snapshot is gone");
    });
}

/// The proxies are of the node's own run and answer it, so only its wait for a controller holds it back.
#[test]
fn a_node_that_no_controller_has_admitted_erases_no_shard_and_no_snapshot() {
    let mut scenario = Scenario::calm(24);
    scenario.machines[..15].fill(vec![NodeClass::Pipeline]);
    scenario.machines[15..].fill(vec![NodeClass::Storage]);
    stage_at_length(scenario, async |cluster, story| {
        let database = &story.operator.database;
        set(database, "old").await;
        cluster.sleep(20 * SECOND).await;
        database.create_snapshot("s", KeyRange::USER, 20 * SECOND).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let coordinators = view(story).cluster_state.coordinators.clone();
        let owners = users_shard(story).await.owners;
        let owner = owners.iter().find(|it| !coordinators.includes(&it.address)).unwrap();
        let machine = machine_at(cluster, &owner.address);
        let node = &machine.nodes[0];
        let has_rows_and_snapshot = async || {
            let report = database.rpc().call(&node.address, &Holdings { within: KeyRange::USER });
            let has_rows = report.await.unwrap().stores.iter().any(|it| !it.ranges.is_empty());
            (has_rows, !node.drive.borrow().saved_snapshots().is_empty())
        };
        assert_eq!(has_rows_and_snapshot().await, (true, true));
        cluster.take_down(node);
        assert!(story.operator.configure(Configure::Exclude(vec![machine.name.clone()])).await);
        cluster.sleep(6 * SECOND).await;

        let others = coordinators.addresses().map(|it| machine_at(cluster, it).id);
        let links = links_between(&machine, others);
        cluster.network.cut(&links);
        cluster.bring_up(node);
        cluster.sleep(15 * SECOND).await;
        assert_eq!(has_rows_and_snapshot().await, (true, true));
        cluster.network.heal(&links);
        cluster.sleep(30 * SECOND).await;
        assert_eq!(has_rows_and_snapshot().await, (false, false));
    });
}

/// A node that has kept running asks so, with no controller to tell it better.
#[test]
fn a_revived_run_gives_no_read_version_to_one_who_knows_the_later_run() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let folders = with_two_erased(retire_founders(cluster, story, 4).await);
        let later = story.operator.database.view().get().unwrap().cluster_state.clone();
        boot_founders(cluster, &folders).await;
        let misled = application(cluster);
        set(&misled, "revived").await;
        let revived = || misled.view().get().unwrap().cluster_state.clone();
        let proxy = || revived().generation.as_ref().unwrap().proxies[0].address.clone();
        let ask = async |known: &ClusterState| {
            let request = GetReadVersion {
                patience: GetReadVersion::PATIENCE_MAX,
                origin: None,
                ordinal: revived().ordinal(),
                run: known.run(),
                priority: Default::default(),
                transactions: 1,
                probes: Default::default(),
                confirming: None,
                is_upkeep: false,
            };
            misled.rpc().call(&proxy(), &request).await.unwrap().err()
        };
        assert_eq!(ask(&revived()).await, None);
        assert_eq!(ask(&later).await, Some(Refusal::Unavailable));
    });
}

#[test]
fn two_folders_of_later_coordinators_do_not_stop_a_cluster_that_was_put_back() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let early = retire_founders(cluster, story, 4).await;
        let (nodes, late) = (cluster.nodes(), images(cluster));
        boot_founders(cluster, &early).await;
        (4..6).for_each(|stray| restart_with(cluster, &nodes[stray], &late[stray]));
        start(cluster, &nodes[5]);
        cluster.sleep(15 * SECOND).await;
        expect(cluster, story, "old").await;
    });
}

/// No machine that runs has a trace of the later coordinators.
#[test]
fn retired_coordinators_do_not_serve_while_all_their_successors_are_off() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        story.operator.confirms_starts.set(false);
        boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
        let database = application(cluster);
        let read = story.within(10 * SECOND, "serve", database.run(|tx| tx.get("k"))).await;
        assert!(!matches!(read, Ok(Ok(_))), "the retired coordinators serve");
        let said = waiting_for(cluster, story).await;
        assert!(said.contains("start all the cluster's machines"), "{said}");
        cluster.nodes()[5..].iter().for_each(|node| start(cluster, node));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
    });
}

#[test]
fn three_restarts_with_an_empty_coordinator_wait_for_a_word_that_cannot_be_given_ahead() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        story.operator.confirms_starts.set(false);
        let (rpc, file) = (story.operator.database.rpc(), cluster.file());
        set(&application(cluster), "kept").await;
        assert_eq!(admin::confirm_start(rpc, &file).await, Ok(0));
        let (nodes, machines) = (cluster.nodes(), cluster.machines());
        nodes[..3].iter().for_each(|node| cluster.take_down(node));
        nodes[0].drive.borrow_mut().restore(&DiskImage::default());
        nodes[..3].iter().for_each(|node| start(cluster, node));
        cluster.sleep(20 * SECOND).await;
        let said = waiting_for(cluster, story).await;
        assert!(said.contains(Status::CONFIRM_START), "{said}");
        assert!(said.contains(machines[0].name.as_str()), "{said}");
        assert_eq!(admin::confirm_start(rpc, &file).await, Ok(3));
        cluster.sleep(5 * SECOND).await;
        expect(cluster, story, "kept").await;
    });
}

#[test]
fn restarts_with_whole_disks_need_no_word() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        story.operator.confirms_starts.set(false);
        set(&application(cluster), "kept").await;
        for count in [3, 4, 5] {
            let nodes = &cluster.nodes()[..count];
            nodes.iter().for_each(|node| cluster.take_down(node));
            nodes.iter().for_each(|node| start(cluster, node));
            let database = application(cluster);
            story.within(10 * SECOND, "commit", set(&database, "kept")).await.unwrap();
        }
        expect(cluster, story, "kept").await;
    });
}
