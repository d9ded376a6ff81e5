//! The new owner of a shard that was written off must start it empty only once.

use std::{rc::Rc, sync::Arc};

use ledgerline_client::{Database, Options, Transaction, admin::WriteOff};
use ledgerline_engine::{Fault, SimpleBatch};
use ledgerline_protocol::{
    KeyRange, Version,
    messages::storage::{Get, ReadError},
    shard_map::{Shard, shard_key},
};
use ledgerline_runtime::race;
use ledgerline_storage::parts::{decode_manifest, encode_manifest};

use ledgerline_sim::{
    cluster::{Cluster, Machine, Node},
    story::Story,
    untested::CarryOut,
    world::DiskTrouble,
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT,
    inspect::machine_at,
    owners::{lose, users_shard, with_owners_and_spares},
};

use super::last_copies::expect_row;

async fn set_row(database: &Database) {
    let set = async |transaction: Transaction| {
        transaction.set("kept", "yes");
        Ok(())
    };
    database.run(set).await.unwrap();
}

async fn holds_row(database: &Database, node: &Node) -> bool {
    let get = Get { version: Version(u64::MAX), key: "kept".into() };
    matches!(database.rpc().call(&node.address, &get).await, Ok(Err(ReadError::Behind(_))))
}

/// Returns the new owner as soon as the map names it. The command is killed then.
async fn write_off(cluster: &Rc<Cluster>, story: &Story) -> Rc<Machine> {
    let (database, file) = (&story.operator.database, cluster.file());
    let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
    let heir = async {
        loop {
            if let [heir] = &users_shard(story).await.owners[..] {
                break machine_at(cluster, &heir.address);
            }
        }
    };
    race(heir, async { panic!("it ended: {:?}", plan.carry_out(database, &file).await) }).await
}

/// Commits a row, and then damages the store of the only owner, so that it cannot be opened.
async fn assert_not_cleared_again(cluster: &Rc<Cluster>, story: &Story, node: &Rc<Node>) {
    let database = &story.operator.database;
    while !holds_row(database, node).await {}
    set_row(database).await;
    expect_row(story).await;
    cluster.take_down(node);
    node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
    cluster.bring_up(node);
    let read = async {
        let row = database.run(|tx| tx.get("kept")).await;
        assert_eq!(row, Ok(Some("yes".into())), "cleared a confirmed row");
    };
    race(read, cluster.sleep(TIME_LIMIT / 2)).await;
}

/// It stops the moment that it has the empty shard.
#[test]
fn a_shard_that_was_written_off_is_not_cleared_again_after_its_new_owner_has_crashed() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        lose(cluster, story, owners).await;
        let node = &write_off(cluster, story).await.nodes[0];
        while !holds_row(database, node).await {}
        cluster.take_down(node);
        cluster.bring_up(node);
        assert_not_cleared_again(cluster, story, node).await;
    });
}

#[test]
fn a_shard_can_be_written_off_again_wherever_its_new_owner_crashes() {
    for millis in [0, 2, 4, 8, 16, 32] {
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let (database, file) = (&story.operator.database, cluster.file());
            lose(cluster, story, owners).await;
            let node = &write_off(cluster, story).await.nodes[0];
            cluster.sleep(millis * SECOND / 1000).await;
            cluster.take_down(node);
            cluster.bring_up(node);
            cluster.sleep(10 * SECOND).await;
            if let Some(plan) = WriteOff::plan(database, &file).await.unwrap() {
                plan.carry_out(database, &file).await.unwrap();
            }
            set_row(database).await;
            story.heal().await.unwrap();
            expect_row(story).await;
        });
    }
}

/// The node has kept the range as what may be the last copy, so it has nothing to start. That is forged.
#[test]
fn a_shard_that_was_written_off_to_a_node_that_had_kept_it_is_not_cleared_again() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        lose(cluster, story, owners).await;
        for node in &cluster.nodes()[..3] {
            cluster.take_down(node);
            let engine = node.drive.borrow().mount(&cluster.director).1;
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.held.insert(KeyRange::USER, Version(0));
            let nothing = Arc::new(SimpleBatch::default());
            engine.write(nothing, encode_manifest(&manifest)).await.unwrap();
            engine.make_durable().await.unwrap();
            cluster.bring_up(node);
            cluster.sleep(5 * SECOND).await;
        }
        let node = &write_off(cluster, story).await.nodes[0];
        assert_not_cleared_again(cluster, story, node).await;
    });
}

/// Each copies nothing until it has discarded a store that cannot be opened, and that may have the other's shard.
#[test]
fn new_owners_that_are_short_of_room_do_not_wait_for_each_other() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (database, file) = (&story.operator.database, cluster.file());
        lose(cluster, story, owners).await;
        let whole = users_shard(story).await;
        let split = async |tx: Transaction| {
            for range in [KeyRange::new("", "m"), KeyRange::new("m", KeyRange::USER.end)] {
                tx.set(shard_key(&range.begin), Shard { range, ..whole.clone() }.encode());
            }
            Ok(())
        };
        database.with_options(Options::system()).run(split).await.unwrap();
        let free = cluster.scenario.settings.disk_reserve_bytes / 2 * 3;
        let machines = [&cluster.machines()[..3], spares].concat();
        for node in machines.iter().map(|it| &it.nodes[0]) {
            cluster.take_down(node);
            let image = node.drive.borrow().image();
            node.drive.borrow().add_to_quarantine(&image);
            node.drive.borrow().quarantined_stores()[0].inject(Fault::CorruptMetadata);
            node.drive.borrow().set_trouble(Some(DiskTrouble::Full(free)));
            cluster.bring_up(node);
            cluster.sleep(5 * SECOND).await;
        }
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 2);
        race(
            async { plan.carry_out(database, &file).await.unwrap() },
            cluster.sleep(TIME_LIMIT / 2),
        )
        .await;
        let read = database.run(async |tx| futures::try_join!(tx.get("a"), tx.get("z")));
        let rows = story.within(TIME_LIMIT, "start the shards", read).await.unwrap();
        assert_eq!(rows, Ok((None, None)));
    });
}
