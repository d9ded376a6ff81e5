//! Rows that turn up after their shard has been written off.

use std::rc::Rc;

use futures::TryStreamExt;
use ledgerline_client::{
    Transaction,
    admin::{Loaded, SetAsideStore, WriteOff},
};
use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, Value, status::NodeClass};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    probes,
    story::Story,
    untested::CarryOut,
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT,
    inspect::{machine_at, status},
    owners::{declare_lost, users_shard, with_owners_and_spares},
};

async fn set(story: &Story, key: &str, value: &str) {
    let set = async |transaction: Transaction| {
        transaction.set(key, value);
        Ok(())
    };
    story.operator.database.run(set).await.unwrap();
}

async fn get(story: &Story, key: &str) -> Option<Value> {
    story.operator.database.run(|tx| tx.get(key)).await.unwrap()
}

pub(super) async fn lose_all_but(cluster: &Rc<Cluster>, story: &Story, spared: &Machine) {
    let shard = users_shard(story).await;
    let others = shard.assignees().filter(|it| it.machine != spared.name);
    others.for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
}

pub(super) async fn write_off(cluster: &Cluster, story: &Story) {
    let (database, file) = (&story.operator.database, cluster.file());
    let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
    assert_eq!(plan.ranges().count(), 1);
    plan.carry_out(database, &file).await.unwrap();
}

/// The machine keeps the rows through a power cut, shows them, and lets go of them only when it is told to.
async fn salvage(cluster: &Rc<Cluster>, story: &Story, keeper: &Rc<Machine>) {
    let (database, address) = (&story.operator.database, &keeper.nodes[0].address);
    let rpc = database.rpc();
    set(story, "later", "new").await;
    cluster.sleep(TIME_LIMIT / 2).await;
    cluster.cut_power(keeper);
    cluster.restore_power(keeper);
    cluster.sleep(TIME_LIMIT / 2).await;
    assert_eq!(get(story, "kept").await, None);
    let [(store, _)] = &SetAsideStore::list(rpc, address).await.unwrap()[..] else {
        panic!("the last copy was not set aside")
    };
    let shown = async || {
        let reports = status(story).await.nodes.into_iter().flat_map(|it| it.report.storage);
        Vec::from_iter(reports.flat_map(|it| it.set_aside))
    };
    assert!(shown().await.contains(&store.name));
    let rows = store.written_off_rows(rpc, KeyRange::USER).try_concat().await.unwrap();
    assert_eq!(rows, [("kept".into(), "yes".into()), ("later".into(), "old".into())]);

    for absent in cluster.destroyed_machines() {
        declare_lost(cluster, story, &absent).await;
        cluster.sleep(SECOND).await;
    }
    assert_eq!(
        store.load(database, KeyRange::USER).await,
        Ok(Loaded { written: 1, present: 1, differing: 1, ..Loaded::default() })
    );
    assert_eq!(
        [get(story, "kept").await, get(story, "later").await],
        ["yes", "new"].map(|it| Some(it.into()))
    );
    assert!(SetAsideStore { name: "live".into(), ..store.clone() }.discard(rpc).await.is_err());
    store.discard(rpc).await.unwrap();
    cluster.cut_power(keeper);
    cluster.restore_power(keeper);
    cluster.sleep(5 * SECOND).await;
    story.heal().await.unwrap();
    // The first call finds that the power cut has ended its connection.
    _ = SetAsideStore::list(rpc, address).await;
    assert_eq!(SetAsideStore::list(rpc, address).await.unwrap(), []);
}

/// The owner follows the logs when it is back, and they have the clear. Its newest row is not on its disk.
#[test]
fn an_owner_that_was_away_during_a_write_off_sets_its_rows_aside() {
    for is_restarted in [true, false] {
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let keeper = &owners[0];
            set(story, "later", "old").await;
            let process = keeper.nodes[0].process().unwrap();
            process.pause();
            lose_all_but(cluster, story, keeper).await;
            cluster.sleep(5 * SECOND).await;
            write_off(cluster, story).await;
            if is_restarted {
                cluster.cut_power(keeper);
                cluster.restore_power(keeper);
            } else {
                process.resume();
            }
            salvage(cluster, story, keeper).await;
        });
    }
}

#[test]
fn a_store_older_than_the_logs_is_set_aside_whether_it_returns_before_a_write_off_or_after() {
    for is_before in [true, false] {
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let keeper = &owners[0];
            set(story, "later", "old").await;
            cluster.sleep(15 * SECOND).await;
            cluster.cut_power(keeper);
            cluster.sleep(2 * TIME_LIMIT).await;
            lose_all_but(cluster, story, keeper).await;
            if is_before {
                cluster.restore_power(keeper);
            }
            cluster.sleep(TIME_LIMIT / 2).await;
            write_off(cluster, story).await;
            if !is_before {
                cluster.sleep(10 * SECOND).await;
                cluster.restore_power(keeper);
            }
            salvage(cluster, story, keeper).await;
        });
    }
}

#[test]
fn a_store_that_a_disk_error_has_left_half_moved_is_set_aside_without_a_restart() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (keeper, node) = (&owners[0], &owners[0].nodes[0]);
        set(story, "later", "old").await;
        cluster.sleep(15 * SECOND).await;
        cluster.cut_power(keeper);
        cluster.sleep(2 * TIME_LIMIT).await;
        lose_all_but(cluster, story, keeper).await;
        cluster.restore_power(keeper);
        cluster.sleep(TIME_LIMIT / 2).await;
        node.drive.borrow().corrupt_engine(Fault::NoRenames);
        write_off(cluster, story).await;
        while probes::count("storage: set aside what it had quarantined") == 0 {
            cluster.sleep(SECOND).await;
        }
        cluster.sleep(5 * SECOND).await;
        node.drive.borrow().set_trouble(None);
        cluster.sleep(5 * SECOND).await;
        let rpc = story.operator.database.rpc().separate();
        let listed = SetAsideStore::list(&rpc, &node.address).await.unwrap();
        assert_eq!(listed.len(), 1, "the store is hidden");
        salvage(cluster, story, keeper).await;
    });
}

/// Its copy was made after the write-off, so the others have all that it has.
#[test]
fn a_store_that_is_newer_than_the_write_off_is_discarded() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        owners.iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(5 * SECOND).await;
        write_off(cluster, story).await;
        story.heal().await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let owner = machine_at(cluster, &users_shard(story).await.owners[0].address);
        cluster.cut_power(&owner);
        cluster.sleep(2 * TIME_LIMIT).await;
        cluster.restore_power(&owner);
        cluster.sleep(TIME_LIMIT).await;
        let (rpc, node) = (story.operator.database.rpc(), &owner.nodes[0]);
        assert_eq!(SetAsideStore::list(rpc, &node.address).await.unwrap(), []);
        assert_eq!(node.drive.borrow().quarantined_stores().len(), 0);
    });
}

/// The map lets the owner go, and the others are lost before it has heard of that.
#[test]
fn a_range_is_not_dropped_on_the_word_of_a_map_that_is_seconds_old() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, keeper) = (&story.operator.database, cluster.file(), &owners[0]);
        let process = keeper.nodes[0].process().unwrap();
        process.pause();
        while users_shard(story).await.assignees().any(|it| it.machine == keeper.name) {
            cluster.sleep(SECOND / 100).await;
        }
        lose_all_but(cluster, story, keeper).await;
        process.resume();
        cluster.sleep(TIME_LIMIT / 2).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 0, "the last copy was dropped");
        plan.carry_out(database, &file).await.unwrap();
        assert_eq!(get(story, "kept").await, Some("yes".into()));
    });
}

/// One command is enough, and a row that was committed just after the clear is not lost with the crash.
#[test]
fn a_write_off_ends_although_its_new_owner_crashes_before_it_has_synced_the_shard() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file) = (&story.operator.database, cluster.file());
        cluster.sleep(TIME_LIMIT).await;
        owners.iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        let crash = async {
            while users_shard(story).await.owners.len() > 1 {}
            let heir = machine_at(cluster, &users_shard(story).await.owners[0].address);
            while probes::count("storage: started a shard empty") == 0 {
                cluster.sleep(SECOND / 100_000).await;
            }
            cluster.cut_power(&heir);
            set(story, "later", "new").await;
            cluster.restore_power(&heir);
        };
        let both = async { futures::join!(plan.carry_out(database, &file), crash).0 };
        story.within(TIME_LIMIT, "end the write-off", both).await.unwrap().unwrap();
        assert_eq!(
            [get(story, "kept").await, get(story, "later").await],
            [None, Some("new".into())]
        );
    });
}

#[test]
fn after_two_write_offs_the_older_store_does_not_hide_the_values_of_the_newer() {
    with_owners_and_spares(async |cluster, story, _, _| {
        let (database, mut keepers) = (&story.operator.database, Vec::new());
        for value in ["old", "new"] {
            set(story, "later", value).await;
            set(story, value, "its own").await;
            cluster.sleep(15 * SECOND).await;
            let keeper = machine_at(cluster, &users_shard(story).await.owners[0].address);
            cluster.cut_power(&keeper);
            lose_all_but(cluster, story, &keeper).await;
            (0..3).for_each(|_| _ = cluster.add_machine(&[NodeClass::Storage]));
            cluster.sleep(5 * SECOND).await;
            write_off(cluster, story).await;
            cluster.restore_power(&keeper);
            cluster.sleep(TIME_LIMIT).await;
            keepers.push(keeper.nodes[0].address.clone());
        }
        for absent in cluster.destroyed_machines() {
            declare_lost(cluster, story, &absent).await;
        }
        cluster.sleep(SECOND).await;
        let first_of = async |keeper| {
            SetAsideStore::list(&database.rpc().separate(), keeper).await.unwrap().remove(0).0
        };
        let (older, newer) = (first_of(&keepers[0]).await, first_of(&keepers[1]).await);
        let loaded = older.load(database, KeyRange::USER).await.unwrap();
        assert_eq!(get(story, "new").await, None, "a row of another store was loaded");
        assert_eq!(get(story, "later").await, None, "an overwritten value was loaded");
        assert_eq!(loaded.left_to, [newer.clone()].into());
        newer.load(database, KeyRange::USER).await.unwrap();
        assert_eq!(older.load(database, KeyRange::USER).await.unwrap().left_to, [].into());
        assert_eq!(
            [get(story, "kept").await, get(story, "later").await],
            ["yes", "new"].map(|it| Some(it.into()))
        );
    });
}

async fn first_set_aside(story: &Story, keeper: &Machine) -> SetAsideStore {
    let rpc = story.operator.database.rpc().separate();
    SetAsideStore::list(&rpc, &keeper.nodes[0].address).await.unwrap().remove(0).0
}

async fn declare_destroyed_lost(cluster: &Rc<Cluster>, story: &Story) {
    for absent in cluster.destroyed_machines() {
        declare_lost(cluster, story, &absent).await;
    }
    cluster.sleep(SECOND).await;
}

/// A hold lets both stores follow the logs past both write-offs, so their positions say nothing of their rows.
#[test]
fn a_store_of_a_later_write_off_is_not_read_in_place_of_one_that_has_followed_the_logs_past_it() {
    with_owners_and_spares(async |cluster, story, _, _| {
        let (database, mut keepers) = (&story.operator.database, Vec::new());
        let saved = database.run(|tx| tx.read_version()).await.unwrap();
        database.hold_changes("reader", saved).await.unwrap();
        for value in ["old", "new"] {
            set(story, "later", value).await;
            set(story, value, "its own").await;
            cluster.sleep(15 * SECOND).await;
            let keeper = machine_at(cluster, &users_shard(story).await.owners[0].address);
            cluster.cut_power(&keeper);
            lose_all_but(cluster, story, &keeper).await;
            (0..3).for_each(|_| _ = cluster.add_machine(&[NodeClass::Storage]));
            cluster.sleep(5 * SECOND).await;
            write_off(cluster, story).await;
            keepers.push(keeper);
        }
        cluster.sleep(15 * SECOND).await;
        for keeper in &keepers {
            cluster.restore_power(keeper);
            cluster.sleep(TIME_LIMIT).await;
        }
        declare_destroyed_lost(cluster, story).await;
        let older = first_set_aside(story, &keepers[0]).await;
        let newer = first_set_aside(story, &keepers[1]).await;
        let loaded = older.load(database, KeyRange::USER).await.unwrap();
        assert_eq!(get(story, "kept").await, Some("yes".into()), "the last copy was not loaded");
        assert_eq!(get(story, "new").await, None, "a row of another store was loaded");
        assert_eq!(get(story, "later").await, None, "an overwritten value was loaded");
        assert_eq!(loaded.left_to, [newer.clone()].into());
        older.discard(&database.rpc().separate()).await.unwrap();
        cluster.sleep(SECOND).await;
        assert_eq!(newer.load(database, KeyRange::USER).await.unwrap().left_to, [].into());
        assert_eq!(get(story, "later").await, Some("new".into()));
    });
}

/// A shard's new owner can set aside the range that it started empty. Its store then looks like the newer one here.
#[test]
fn a_store_without_rows_is_not_read_in_place_of_an_older_one() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        let older = owners[0].nodes[0].drive.borrow().image();
        ledgerline_stories::tenants::write(database, |tx| tx.clear("kept")).await.unwrap();
        cluster.sleep(30 * SECOND).await;
        owners[..2].iter().for_each(|owner| cluster.cut_power(owner));
        owners[0].nodes[0].drive.borrow_mut().restore(&older);
        cluster.destroy(&owners[2]);
        cluster.sleep(5 * SECOND).await;
        write_off(cluster, story).await;
        cluster.sleep(90 * SECOND).await;
        owners[..2].iter().for_each(|owner| cluster.restore_power(owner));
        cluster.sleep(TIME_LIMIT).await;
        declare_destroyed_lost(cluster, story).await;
        let empty = first_set_aside(story, &owners[1]).await;
        assert_eq!(empty.load(database, KeyRange::USER).await, Ok(Loaded::default()));
        let loaded = first_set_aside(story, &owners[0]).await.load(database, KeyRange::USER).await;
        assert_eq!(loaded.unwrap().written, 1, "the last copy was not loaded");
    });
}

/// The map goes on naming the owners of a shard that has not been written off.
#[test]
fn a_load_does_not_wait_for_a_machine_that_has_been_declared_lost() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(5 * SECOND).await;
        for (declared, owner) in owners.iter().enumerate() {
            assert_eq!(SetAsideStore::unasked(&status(story).await).len(), owners.len() - declared);
            declare_lost(cluster, story, owner).await;
            cluster.sleep(SECOND).await;
        }
        assert_eq!(SetAsideStore::unasked(&status(story).await), [].into());
    });
}

/// Known issue: salvage-revives-deleted-rows.
#[test]
#[should_panic(expected = "a cleared row came back")]
fn a_load_leaves_a_row_that_was_cleared_after_the_write_off() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, keeper) = (&story.operator.database, &owners[0]);
        cluster.cut_power(keeper);
        lose_all_but(cluster, story, keeper).await;
        cluster.sleep(5 * SECOND).await;
        write_off(cluster, story).await;
        ledgerline_stories::tenants::write(database, |tx| tx.clear("kept")).await.unwrap();
        cluster.restore_power(keeper);
        for absent in cluster.destroyed_machines() {
            declare_lost(cluster, story, &absent).await;
        }
        cluster.sleep(TIME_LIMIT).await;
        let (rpc, node) = (database.rpc().separate(), &keeper.nodes[0].address);
        let listed = SetAsideStore::list(&rpc, node).await.unwrap();
        listed[0].0.load(database, KeyRange::USER).await.unwrap();
        assert_eq!(get(story, "kept").await, None, "a cleared row came back");
    });
}
