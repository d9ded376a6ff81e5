//! All owners of a shard run without their volumes, which may return.

use std::{rc::Rc, time::Duration};

use ledgerline_client::{Transaction, admin::WriteOff};
use ledgerline_protocol::{Process, messages::control::Configure, status::NodeClass};
use ledgerline_runtime::race;

use ledgerline_sim::{
    backup::BackupDrill,
    cluster::{Cluster, Machine},
    run::run,
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
    world::{DiskImage, DiskTrouble},
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT,
    inspect::{status, view},
    owners::{users_shard, with_owners_and_spares},
    seed, stage_at_length_on,
};

use super::last_copies::expect_row;

/// Restarts each machine's node on another store, and returns the stores that they had.
fn swap_stores(
    cluster: &Rc<Cluster>,
    machines: &[Rc<Machine>],
    stores: &[DiskImage],
) -> Vec<DiskImage> {
    let nodes = || machines.iter().map(|machine| &machine.nodes[0]);
    nodes().for_each(|node| cluster.take_down(node));
    let old = nodes().map(|node| node.drive.borrow().image()).collect();
    nodes().zip(stores).for_each(|(node, store)| node.drive.borrow_mut().replace_stores(store));
    nodes().for_each(|node| cluster.bring_up(node));
    old
}

async fn stranded_shards(story: &Story) -> u64 {
    status(story).await.distribution.map_or(u64::MAX, |map| map.stranded_shards)
}

#[test]
fn stores_that_were_not_mounted_for_minutes_catch_up_with_all_that_was_committed_meanwhile() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let database = &story.operator.database;
        let volumes = swap_stores(cluster, owners, &[(); 3].map(|()| DiskImage::default()));
        cluster.sleep(5 * SECOND).await;
        let set = async |transaction: Transaction| {
            transaction.set("meanwhile", "yes");
            Ok(())
        };
        database.run(set).await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        assert!(story.operator.configure(Configure::Proxies(Some(2))).await);
        cluster.sleep(TIME_LIMIT).await;
        assert_eq!(stranded_shards(story).await, 1);

        swap_stores(cluster, owners, &volumes);
        expect_row(story).await;
        assert_eq!(database.run(|tx| tx.get("meanwhile")).await, Ok(Some("yes".into())));
        story.heal().await.unwrap();
    });
}

/// The logs still reach back to the first commit, so the three could rebuild their stores where the mounts hide them.
#[test]
fn founders_that_run_without_their_volumes_in_a_young_cluster_lose_nothing_when_those_return() {
    stage_at_length_on(seed(), three_founders(), async |cluster, story| {
        unmount_the_founders_after(cluster, story, 15 * SECOND).await;
    });
}

/// No commit has reached a store's disk yet.
#[test]
fn founders_that_restart_without_their_volumes_in_the_first_seconds_lose_nothing_either() {
    let report = run(seed(), three_founders(), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        let incident = unmount_the_founders_after(&cluster, &story, SECOND);
        story.within(300 * SECOND, "get through the incident", incident).await
    });
    assert_eq!(report.violation, None);
}

fn three_founders() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    scenario
}

async fn unmount_the_founders_after(cluster: &Rc<Cluster>, story: &Story, time: Duration) {
    let set = async |transaction: Transaction| {
        transaction.set("kept", "yes");
        Ok(())
    };
    story.operator.database.run(set).await.unwrap();
    cluster.sleep(time).await;
    let founders = &cluster.machines()[..3];
    let volumes = swap_stores(cluster, founders, &[(); 3].map(|()| DiskImage::default()));
    cluster.sleep(TIME_LIMIT).await;
    swap_stores(cluster, founders, &volumes);
    expect_row(story).await;
    story.heal().await.unwrap();
}

/// Leaves every disk less room than an idle cluster's logs take in a minute. Then waits for longer than the
/// logs could last by moving from disk to disk.
async fn fill_the_logs(cluster: &Cluster) {
    cluster.sleep(5 * SECOND).await;
    for node in cluster.nodes() {
        node.drive.borrow().set_trouble(Some(DiskTrouble::Full(900_000)));
    }
    cluster.sleep(230 * SECOND).await;
}

#[test]
fn logs_that_fill_up_while_a_shard_is_stranded_keep_room_for_its_write_off() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file) = (&story.operator.database, cluster.file());
        BackupDrill::new(cluster, database).start().await;
        swap_stores(cluster, owners, &[(); 3].map(|()| DiskImage::default()));
        fill_the_logs(cluster).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        let read = async {
            while stranded_shards(story).await > 0 {
                cluster.sleep(SECOND).await;
            }
            assert_eq!(database.run(|tx| tx.get("kept")).await, Ok(None));
        };
        let written_off = race(read, async { plan.carry_out(database, &file).await.unwrap() });
        story.within(TIME_LIMIT / 2, "write the shard off", written_off).await.unwrap();
    });
}

#[test]
fn stores_that_return_to_full_logs_are_served() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let volumes = swap_stores(cluster, owners, &[(); 3].map(|()| DiskImage::default()));
        fill_the_logs(cluster).await;
        swap_stores(cluster, owners, &volumes);
        expect_row(story).await;
    });
}

/// The other nodes fail in turn, so that the new ones come to be the best logs.
#[test]
fn data_folders_that_are_mounted_late_hide_no_commit() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.iter_mut().for_each(|nodes| nodes.push(NodeClass::Storage));
    for seed in seed()..seed() + 4 {
        stage_at_length_on(seed, scenario.clone(), async |cluster, story| {
            cluster.sleep(15 * SECOND).await;
            let (shard, mut owners) = (users_shard(story).await, cluster.nodes());
            owners.retain(|node| shard.assignees().any(|it| it.address == node.address));
            let mount = |volumes: &[DiskImage]| {
                owners.iter().for_each(|node| cluster.take_down(node));
                let old = Vec::from_iter(owners.iter().map(|node| node.drive.borrow().image()));
                owners.iter().zip(volumes).for_each(|(it, new)| it.drive.borrow_mut().restore(new));
                owners.iter().for_each(|node| cluster.bring_up(node));
                old
            };
            let volumes = mount(&[(); 3].map(|()| DiskImage::default()));
            cluster.sleep(5 * SECOND).await;
            let mut others = cluster.nodes();
            others.retain(|node| owners.iter().all(|owner| owner.address != node.address));
            // A node that has failed as a log is the last choice for a while.
            for node in others {
                cluster.take_down(&node);
                cluster.sleep(SECOND).await;
                cluster.bring_up(&node);
                cluster.sleep(SECOND).await;
                let state = view(story).cluster_state.clone();
                let logs = state.generation.iter().flat_map(|it| &it.logs.teams[0]);
                let is_stand_in =
                    |log: &&Process| owners.iter().any(|it| it.address == log.address);
                assert!(logs.filter(is_stand_in).count() < 3, "mounting would hide three logs");
            }
            mount(&volumes);
            story.heal().await.unwrap();
        });
    }
}
