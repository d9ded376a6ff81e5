//! What an operator is told before removing a machine or discarding a store.

use std::{rc::Rc, time::Duration};

use ledgerline_client::{Options, admin::SetAsideStore};
use ledgerline_protocol::{
    KeyRange,
    messages::control::Configure,
    shard_map::{SHARDS, Shard},
    status::{NodeClass, health},
};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    untested,
    world::DiskTrouble,
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, links_between, machine_at, status, view},
    owners::{declare_lost, with_owners_and_spares},
    stage_at_length,
    tenants::write,
};

use super::set_aside::{lose_all_but, write_off};

async fn exclude(story: &Story, machine: &Machine) {
    assert!(story.operator.configure(Configure::Exclude(vec![machine.name.clone()])).await);
}

async fn until_safe(cluster: &Cluster, story: &Story, machine: &Machine) {
    while !status(story).await.safe_to_remove.contains(&machine.name) {
        cluster.sleep(SECOND / 50).await;
    }
}

/// Writes off the users' shard while `keeper` is away, so that it comes back with the only copy.
async fn leave_rows_with(cluster: &Rc<Cluster>, story: &Story, keeper: &Machine) {
    cluster.sleep(12 * SECOND).await;
    cluster.cut_power(keeper);
    lose_all_but(cluster, story, keeper).await;
    cluster.sleep(5 * SECOND).await;
    write_off(cluster, story).await;
    cluster.restore_power(keeper);
    cluster.sleep(3 * SECOND).await;
}

#[test]
fn a_new_controller_knows_what_a_silent_machine_keeps() {
    for has_snapshot in [true, false] {
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let (database, keeper) = (&story.operator.database, &owners[0]);
            if has_snapshot {
                database
                    .create_snapshot("a", KeyRange::ALL, Duration::from_hours(1))
                    .await
                    .unwrap();
            } else {
                leave_rows_with(cluster, story, keeper).await;
            }
            exclude(story, keeper).await;
            cluster.sleep(40 * SECOND).await;
            cluster.cut_power(keeper);
            let controller = controller(cluster, story);
            cluster.cut_power(&controller);
            cluster.sleep(2 * SECOND).await;
            cluster.restore_power(&controller);
            for _ in 0..100 {
                assert_eq!(status(story).await.safe_to_remove, []);
                cluster.sleep(SECOND / 10).await;
            }
            match has_snapshot {
                true => database.snapshot("a").await.unwrap().delete().await.unwrap(),
                false => declare_lost(cluster, story, keeper).await,
            }
            until_safe(cluster, story, keeper).await;
        });
    }
}

#[test]
fn a_node_of_the_pipeline_class_reports_the_store_that_it_has_set_aside() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        leave_rows_with(cluster, story, &owners[0]).await;
        exclude(story, &owners[0]).await;
        cluster.sleep(40 * SECOND).await;
        cluster.cut_power(&owners[0]);
        let heir = cluster.add_machine(&[NodeClass::Pipeline]);
        cluster.cut_power(&heir);
        exclude(story, &heir).await;
        heir.nodes[0].drive.borrow_mut().restore(&owners[0].nodes[0].drive.borrow().image());
        cluster.restore_power(&heir);
        cluster.sleep(20 * SECOND).await;
        let status = status(story).await;
        let node = status.nodes.iter().find(|it| it.info.process.machine == heir.name).unwrap();
        assert_eq!(health::set_aside(node), ["kept-1"]);
        assert!(!status.safe_to_remove.contains(&heir.name));
    });
}

#[test]
fn loading_the_older_of_two_stores_gives_the_rows_of_the_newer() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        write(database, |tx| tx.set("deleted", "")).await.unwrap();
        cluster.sleep(12 * SECOND).await;
        let older = owners[0].nodes[0].drive.borrow().image();
        write(database, |tx| _ = (tx.set("kept", "newer"), tx.clear("deleted"))).await.unwrap();
        cluster.sleep(12 * SECOND).await;
        owners[..2].iter().for_each(|owner| cluster.cut_power(owner));
        owners[0].nodes[0].drive.borrow_mut().restore(&older);
        cluster.destroy(&owners[2]);
        cluster.sleep(5 * SECOND).await;
        write_off(cluster, story).await;
        cluster.sleep(90 * SECOND).await;
        owners[..2].iter().for_each(|owner| cluster.restore_power(owner));
        cluster.sleep(30 * SECOND).await;

        let rpc = database.rpc().separate();
        let (store, _) =
            SetAsideStore::list(&rpc, &owners[0].nodes[0].address).await.unwrap().remove(0);
        untested::declare_lost(&rpc, &cluster.file(), owners[2].name.clone()).await.unwrap();
        cluster.cut_power(&owners[1]);
        cluster.sleep(3 * SECOND).await;
        let refusal = store.load(database, KeyRange::USER).await.unwrap_err().to_string();
        assert!(refusal.contains("may be newer"), "{refusal}");
        cluster.restore_power(&owners[1]);
        cluster.sleep(10 * SECOND).await;
        let loaded = store.load(database, KeyRange::USER).await.unwrap();
        let rows = database.run(|tx| tx.get_range(KeyRange::USER)).await.unwrap().rows;
        assert_eq!(rows, [("kept".into(), "newer".into())]);
        assert_eq!(loaded.newer_stores[0].node, owners[1].nodes[0].address);
    });
}

/// The distributor gives an empty machine shards as soon as it may.
#[test]
fn a_machine_gets_no_shard_once_it_has_been_called_safe_to_remove() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.shard_bytes_max = 64 << 10;
    stage_at_length(scenario, async |cluster, story| {
        let database = story.operator.database.with_options(Options::system());
        let machine = cluster.add_machine(&[NodeClass::Storage]);
        exclude(story, &machine).await;
        for row in 0..100 {
            write(&database, |tx| tx.set(format!("k{row}"), [7; 8000])).await.unwrap();
        }
        cluster.sleep(20 * SECOND).await;
        for step in 0..12 {
            assert!(story.operator.configure(Configure::Include(vec![machine.name.clone()])).await);
            cluster.sleep(step * SECOND / 50).await;
            exclude(story, &machine).await;
            until_safe(cluster, story, &machine).await;
            for _ in 0..50 {
                for (_, value) in database.run(|tx| tx.get_range(SHARDS)).await.unwrap().rows {
                    let shard = Shard::decode(&value).unwrap();
                    assert!(shard.assignees().all(|it| it.machine != machine.name), "{shard:?}");
                }
                cluster.sleep(SECOND / 100).await;
            }
        }
    });
}

#[test]
fn status_is_not_healthy_while_a_snapshot_lacks_a_copy() {
    stage_at_length(Scenario::calm(7), async |cluster, story| {
        let (database, keep) = (&story.operator.database, Duration::from_hours(1));
        let snapshot = database.create_snapshot("a", KeyRange::ALL, keep).await.unwrap();
        for _ in 0..100 {
            assert_eq!(status(story).await.short_snapshots, []);
            cluster.sleep(SECOND / 5).await;
        }
        assert!(health::is_healthy(&status(story).await));
        let keeper = machine_at(cluster, &view(story).map_holders[0]);
        cluster.cut_power(&keeper);
        keeper.nodes[0].drive.borrow_mut().restore(&Default::default());
        cluster.restore_power(&keeper);
        cluster.sleep(40 * SECOND).await;
        story.heal().await.unwrap();
        let healed = status(story).await;
        assert!(!health::is_healthy(&healed));
        assert_eq!(healed.short_snapshots, [(snapshot.record().id, 2)]);
        assert_eq!(healed.failures_survivable, 1);
        snapshot.delete().await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert!(health::is_healthy(&status(story).await));
    });
}

#[test]
fn no_store_is_loaded_while_a_former_owner_has_yet_to_come_back() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        cluster.sleep(12 * SECOND).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        let store = first_to_return(cluster, story, &owners[0]).await;
        let load = || store.load(database, KeyRange::USER);
        for absent in &owners[1..] {
            let refusal = load().await.expect_err("loaded rows that may be old").to_string();
            assert!(refusal.contains(absent.nodes[0].address.as_str()), "{refusal}");
            declare_lost(cluster, story, absent).await;
            cluster.sleep(SECOND).await;
        }
        assert_eq!(load().await.unwrap().written, 1);
    });
}

#[test]
fn no_store_is_loaded_while_a_newer_one_has_yet_to_be_set_aside() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        cluster.sleep(12 * SECOND).await;
        let older = owners[0].nodes[0].drive.borrow().image();
        write(database, |tx| tx.set("kept", "newer")).await.unwrap();
        cluster.sleep(12 * SECOND).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        owners[0].nodes[0].drive.borrow_mut().restore(&older);
        let store = first_to_return(cluster, story, &owners[0]).await;
        for owner in &owners[1..] {
            let others = cluster.machines().into_iter().map(|it| it.id);
            cluster.network.slow_down(&links_between(owner, others), SECOND / 25);
            cluster.restore_power(owner);
        }
        while store.load(database, KeyRange::USER).await.is_err() {}
        assert_eq!(database.run(|tx| tx.get("kept")).await, Ok(Some("newer".into())));
    });
}

#[test]
fn a_load_waits_for_a_node_that_is_about_to_have_opened_its_store() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        cluster.sleep(12 * SECOND).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        let store = first_to_return(cluster, story, &owners[0]).await;
        for absent in &owners[1..] {
            declare_lost(cluster, story, absent).await;
        }
        let node = &spares[0].nodes[0];
        cluster.take_down(node);
        node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 10)));
        cluster.bring_up(node);
        let is_opening = |why: &&str| why.contains("opening");
        while !SetAsideStore::unasked(&status(story).await)
            .get(&node.address)
            .is_some_and(is_opening)
        {}
        let load = store.load(&story.operator.database, KeyRange::USER);
        let mend = async {
            cluster.sleep(SECOND / 5).await;
            node.drive.borrow().set_trouble(None);
        };
        assert_eq!(futures::join!(load, mend).0.unwrap().written, 1);
    });
}

/// Writes off the shard whose owners are all off, and gives the store that `owner` sets aside on its return.
async fn first_to_return(
    cluster: &Rc<Cluster>,
    story: &Story,
    owner: &Rc<Machine>,
) -> SetAsideStore {
    cluster.sleep(5 * SECOND).await;
    write_off(cluster, story).await;
    // Until the logs are trimmed, an old store would catch up.
    cluster.sleep(90 * SECOND).await;
    cluster.restore_power(owner);
    cluster.sleep(30 * SECOND).await;
    let rpc = story.operator.database.rpc().separate();
    SetAsideStore::list(&rpc, &owner.nodes[0].address).await.unwrap().remove(0).0
}
