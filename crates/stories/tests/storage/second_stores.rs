//! Damage in the fresh store of a node that is still rebuilding.

use std::rc::Rc;

use futures::future::join_all;
use ledgerline_client::{ChangeFeedError, Transaction};
use ledgerline_engine::Fault;
use ledgerline_protocol::messages::storage::{Digest, Fetch, Get, ReadError};
use ledgerline_protocol::{KeyRange, MutationKind, Trust, Version, status::NodeClass};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    story::Story,
};
use ledgerline_stories::{SECOND, TIME_LIMIT, stage_at_length};

fn corrupt(key: &str) -> Fault {
    Fault::CorruptRange(key.into()..format!("{key}0").into())
}

fn unreadable(key: &str) -> Fault {
    Fault::UnreadableRange(key.into()..format!("{key}0").into())
}

async fn ask(story: &Story, node: &Node, key: &'static str) {
    let database = &story.operator.database;
    let version = database.run(|tx| tx.read_version()).await.unwrap();
    _ = database.rpc().call(&node.address, &Get { version, key: key.into() }).await;
}

/// The first three nodes hold everything, and cannot end their rebuilds, since none can read `row/90`.
/// Their first stores have also lost one of `lost_rows` each, for as far as those go.
fn while_all_rebuild(
    lost_rows: &'static [&str],
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) {
    let mut scenario = Scenario::calm(8);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    (scenario.settings.cache_bytes_max, scenario.settings.shard_bytes_max) = (0, 4096);
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    stage_at_length(scenario, async move |cluster, story| {
        for row in 0..100 {
            let set = async |transaction: Transaction| {
                transaction.set(format!("row/{row:02}"), vec![0; 1000]);
                Ok(())
            };
            story.operator.database.run(set).await.unwrap();
        }
        cluster.sleep(TIME_LIMIT).await;
        let nodes = &cluster.nodes()[..3];
        for (node, row) in nodes.iter().zip(lost_rows) {
            node.drive.borrow().corrupt_engine(corrupt(row));
        }
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable("row/90")));
        join_all(nodes.iter().map(|node| ask(story, node, "row/90"))).await;
        cluster.sleep(TIME_LIMIT / 2).await;
        incident(cluster, story).await;
    });
}

fn destroy_the_other_replicas(cluster: &Rc<Cluster>) {
    cluster.machines()[1..3].iter().for_each(|machine| cluster.destroy(machine));
}

async fn expect_row(story: &Story, key: &'static str) {
    let read = story.operator.database.run(|tx: Transaction| tx.get(key));
    let row = story.within(TIME_LIMIT, "serve the last copy", read).await.unwrap();
    assert_eq!(row.unwrap().as_deref(), Some(&[0; 1000][..]));
}

/// Damages the fresh store of node 0 for good, and waits until a third store has taken its place.
async fn expect_third_store(cluster: &Cluster, story: &Story) {
    let (database, node) = (&story.operator.database, &cluster.nodes()[0]);
    node.drive.borrow().corrupt_engine(corrupt("row/20"));
    let add = async |transaction: Transaction| {
        transaction.atomic(MutationKind::Add, "row/20", [1]);
        Ok(())
    };
    database.run(add).await.unwrap();
    let rebuilt = async {
        loop {
            cluster.sleep(SECOND).await;
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            // A quarantined store gives no digests.
            let digest = Digest { version, range: KeyRange::single(b"row/20") };
            if matches!(database.rpc().call(&node.address, &digest).await, Ok(Ok(_))) {
                return;
            }
        }
    };
    let outcome = story.within(TIME_LIMIT, "replace the fresh store", rebuilt).await;
    expect_row(story, "row/10").await;
    outcome.unwrap();
}

#[test]
fn a_fresh_store_with_the_last_copy_of_a_row_is_kept_while_it_cannot_be_opened() {
    while_all_rebuild(&["row/10"], async |cluster, story| {
        let node = &cluster.nodes()[0];
        destroy_the_other_replicas(cluster);
        cluster.take_down(node);
        node.drive.borrow().corrupt_engine(Fault::UnreadableMetadata);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT).await;
        node.drive.borrow().set_trouble(None);
        expect_row(story, "row/10").await;
    });
}

#[test]
fn a_fresh_store_with_a_bad_block_serves_the_last_copy_of_another_row() {
    while_all_rebuild(&["row/10"], async |cluster, story| {
        let node = &cluster.nodes()[0];
        destroy_the_other_replicas(cluster);
        node.drive.borrow().corrupt_engine(corrupt("row/20"));
        ask(story, node, "row/20").await;
        cluster.sleep(TIME_LIMIT).await;
        expect_row(story, "row/10").await;
        expect_row(story, "row/20").await;
    });
}

#[test]
fn a_fresh_store_is_replaced_if_the_first_can_read_all_that_it_holds() {
    while_all_rebuild(&[], async |cluster, story| {
        destroy_the_other_replicas(cluster);
        expect_third_store(cluster, story).await;
    });
}

#[test]
fn a_fresh_store_is_replaced_if_others_can_read_what_the_first_cannot() {
    while_all_rebuild(&["row/10"], async |cluster, story| {
        expect_third_store(cluster, story).await;
    });
}

#[test]
fn fresh_stores_are_replaced_if_the_first_stores_have_different_bad_blocks() {
    while_all_rebuild(&["row/10", "row/40", "row/60"], async |cluster, story| {
        let others = &cluster.nodes()[1..3];
        others.iter().for_each(|node| node.drive.borrow().corrupt_engine(corrupt("row/20")));
        expect_third_store(cluster, story).await;
    });
}

/// Damages `key` in the fresh store of node 0, and ends as soon as that is in quarantine.
async fn quarantine_fresh_store(cluster: &Cluster, story: &Story, key: &'static str) {
    let node = &cluster.nodes()[0];
    let count = || node.drive.borrow().quarantined_stores().len();
    let before = count();
    node.drive.borrow().corrupt_engine(corrupt(key));
    let asking = async {
        loop {
            ask(story, node, key).await;
            cluster.sleep(SECOND).await;
        }
    };
    let watching = async {
        while count() == before {
            cluster.sleep(SECOND / 5000).await;
        }
    };
    story.within(TIME_LIMIT, "quarantine the fresh store", race(watching, asking)).await.unwrap();
}

#[test]
fn a_second_store_in_quarantine_serves_a_row_that_the_first_loses_afterwards() {
    while_all_rebuild(&[], async |cluster, story| {
        destroy_the_other_replicas(cluster);
        quarantine_fresh_store(cluster, story, "row/20").await;
        cluster.nodes()[0].drive.borrow().quarantined_stores()[0].inject(corrupt("row/10"));
        expect_row(story, "row/10").await;
        expect_row(story, "row/20").await;
    });
}

#[test]
fn a_second_store_in_quarantine_serves_a_row_whose_other_replicas_are_lost_afterwards() {
    while_all_rebuild(&["row/10"], async |cluster, story| {
        quarantine_fresh_store(cluster, story, "row/20").await;
        destroy_the_other_replicas(cluster);
        expect_row(story, "row/10").await;
        expect_row(story, "row/20").await;
    });
}

#[test]
fn every_one_of_many_stores_in_quarantine_is_served() {
    while_all_rebuild(&["row/10"], async |cluster, story| {
        destroy_the_other_replicas(cluster);
        let drive = &cluster.nodes()[0].drive;
        for _ in 0..5 {
            quarantine_fresh_store(cluster, story, "row/20").await;
            cluster.sleep(15 * SECOND).await;
        }
        // Only the fifth of six is left with this row.
        let mut stores = drive.borrow().quarantined_stores();
        stores.remove(4);
        stores.iter().for_each(|store| store.inject(corrupt("row/10")));
        drive.borrow().corrupt_engine(corrupt("row/10"));
        expect_row(story, "row/10").await;
        expect_row(story, "row/20").await;
    });
}

/// Damages each store of node 0 before it is opened, for a while. Returns the most that were in
/// quarantine at once, and whether they were discarded.
async fn damage_every_store(cluster: &Rc<Cluster>) -> (usize, bool) {
    let node = &cluster.nodes()[0];
    let (mut most, mut last, mut were_discarded) = (0, 0, false);
    cluster.take_down(node);
    node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
    cluster.bring_up(node);
    let damage = async {
        loop {
            let count = node.drive.borrow().quarantined_stores().len();
            if count > last {
                node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
            }
            (most, were_discarded, last) = (most.max(count), were_discarded || count < last, count);
            cluster.sleep(SECOND / 20_000).await;
        }
    };
    race(cluster.sleep(20 * SECOND), damage).await;
    (most, were_discarded)
}

#[test]
fn a_disk_that_damages_every_store_keeps_few_and_goes_on_serving_the_first() {
    while_all_rebuild(&[], async |cluster, story| {
        destroy_the_other_replicas(cluster);
        let (most, were_discarded) = damage_every_store(cluster).await;
        assert!(most <= 6 && !were_discarded, "{most} stores, discarded: {were_discarded}");
        expect_row(story, "row/10").await;
    });
}

#[test]
fn with_many_stores_in_quarantine_the_next_waits_to_join_them() {
    while_all_rebuild(&[], async |cluster, _| {
        destroy_the_other_replicas(cluster);
        let node = &cluster.nodes()[0];
        let count = || node.drive.borrow().quarantined_stores().len();
        cluster.take_down(node);
        let image = node.drive.borrow().image();
        (count()..4).for_each(|_| node.drive.borrow().add_to_quarantine(&image));
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.bring_up(node);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(count(), 4);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(count(), 5);
    });
}

#[test]
fn many_stores_in_quarantine_are_discarded_on_the_word_of_two_other_replicas() {
    stage_at_length(Scenario::calm(3), async |cluster, _| {
        let node = &cluster.nodes()[0];
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        let image = node.drive.borrow().image();
        (0..8).for_each(|_| node.drive.borrow().add_to_quarantine(&image));
        // No rebuild can end.
        node.drive.borrow().corrupt_engine(Fault::Full);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT / 2).await;
        assert!(node.drive.borrow().quarantined_stores().is_empty());
    });
}

/// As after a return to the last release, which serves only the first.
#[test]
fn an_outdated_second_store_in_quarantine_answers_nothing_and_holds_back_no_logs() {
    while_all_rebuild(&[], async |cluster, story| {
        let (database, node) = (&story.operator.database, &cluster.nodes()[0]);
        let outdated = node.drive.borrow().image();
        let clear = async |transaction: Transaction| {
            transaction.clear("row/10");
            Ok(())
        };
        database.run(clear).await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        node.drive.borrow().add_to_quarantine(&outdated);
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        let version = database.run(|tx| tx.read_version()).await.unwrap();
        let range = KeyRange::single(b"row/10");
        let fetch = Fetch { version, range, reverse: false, bytes_max: 1 };
        cluster.bring_up(node);
        let copier = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let mut answers = 0;
        for _ in 0..1000 {
            if let Ok(Ok(chunk)) = copier.rpc().call(&node.address, &fetch).await {
                assert_eq!(chunk.rows.rows, []);
                answers += 1;
            }
            cluster.sleep(SECOND / 500).await;
        }
        assert!(answers > 0);
        cluster.sleep(TIME_LIMIT).await;
        let told = database.changes(KeyRange::USER, version).next().await;
        assert_eq!(told, Err(ChangeFeedError::TooFarBehind(version)));
    });
}

/// A write-off gives up the shards that every server denies having.
#[test]
fn a_node_does_not_deny_having_the_rows_of_a_quarantined_store_that_it_is_opening_again() {
    while_all_rebuild(&[], async |cluster, story| {
        let (rpc, node) = (story.operator.database.rpc(), &cluster.nodes()[0]);
        let get = Get { version: Version(u64::MAX), key: "row/90".into() };
        let store = node.drive.borrow().quarantined_stores().remove(0);
        store.inject(Fault::Io);
        cluster.sleep(TIME_LIMIT / 2).await;
        assert_eq!(rpc.call(&node.address, &get).await.unwrap(), Err(ReadError::Overloaded));
        store.heal();
        cluster.sleep(TIME_LIMIT / 2).await;
        assert!(matches!(rpc.call(&node.address, &get).await, Ok(Err(ReadError::Behind(_)))));
    });
}

/// A founder's fresh store replays the logs, which after a restart serve what they are about to trim.
#[test]
fn no_store_is_discarded_on_the_word_of_replicas_that_have_its_rows_only_in_memory() {
    let mut scenario = Scenario::calm(8);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    scenario.settings.log_retention_versions = 1 << 40;
    stage_at_length(scenario, async |cluster, story| {
        let set = async |transaction: Transaction| {
            transaction.set("row/10", vec![0; 1000]);
            Ok(())
        };
        story.operator.database.run(set).await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        let nodes = &cluster.nodes()[..3];
        for node in nodes {
            cluster.take_down(node);
            let drive = node.drive.borrow();
            let image = drive.image();
            (0..3).for_each(|_| drive.add_to_quarantine(&image));
            drive.corrupt_engine(Fault::CorruptMetadata);
            drive.corrupt_engine(Fault::Full);
        }
        nodes.iter().for_each(|node| cluster.bring_up(node));
        let counts = || nodes.iter().map(|node| node.drive.borrow().quarantined_stores().len());
        // Not for so long that the shards move to sound disks.
        cluster.sleep(15 * SECOND).await;
        assert_eq!(Vec::from_iter(counts()), [4; 3]);

        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        cluster.sleep(TIME_LIMIT).await;
        assert_eq!(Vec::from_iter(counts()), [0; 3]);
        expect_row(story, "row/10").await;
    });
}
