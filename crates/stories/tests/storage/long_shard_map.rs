//! A shard map that takes longer to read than a read version lasts.

use std::{rc::Rc, time::Duration};

use ledgerline_client::{Options, Transaction, admin::WriteOff};
use ledgerline_protocol::{
    Key, KeyRange, ProtocolRange,
    shard_map::{Shard, shard_key},
    status::NodeClass,
};

use ledgerline_sim::{
    cluster::Cluster,
    scenario::Scenario,
    story::Story,
    world::{Latency, Link},
};
use ledgerline_stories::{SECOND, application, stage};

/// Cuts the one shard of a small cluster into `count`, as clients see it.
async fn write_map(story: &Story, count: u32) {
    let database = story.operator.database.with_options(Options::system());
    let whole = database.run(|tx| tx.get(shard_key(b""))).await.unwrap().unwrap();
    let whole = &Shard::decode(&whole).unwrap();
    assert_eq!(whole.range, KeyRange::USER);
    let bound = |index: u32| match index {
        0 => KeyRange::USER.begin,
        _ if index == count => KeyRange::USER.end,
        _ => Key::from(format!("user/{index:08}")),
    };
    for first in (0..count).step_by(1000).rev() {
        let write = |tx: Transaction| async move {
            for index in first..count.min(first + 1000) {
                let range = KeyRange::new(bound(index), bound(index + 1));
                tx.set(shard_key(&range.begin), Shard { range, ..whole.clone() }.encode());
            }
            Ok(())
        };
        database.run(write).await.unwrap();
    }
}

/// Stops the owners of the application's keys, which are not those of the map.
async fn lose_user_keys(cluster: &Rc<Cluster>, story: &Story) {
    let database = &story.operator.database;
    let added = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
    let is_added = |at| added.iter().any(|it| it.nodes[0].address == at);
    let owners = async || {
        database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap()[0].addresses.to_vec()
    };
    while !owners().await.into_iter().any(is_added) {
        cluster.sleep(SECOND).await;
    }
    story.heal().await.unwrap();
    owners().await.iter().for_each(|at| cluster.cut_power(&cluster.machine_at(at).unwrap()));
    cluster.sleep(3 * SECOND).await;
}

fn delay_last_client(cluster: &Cluster) {
    let from = *cluster.network.machines().last().unwrap();
    let links = cluster.machines().into_iter().flat_map(|to| Link { from, to: to.id }.both_ways());
    cluster.network.slow_down(&Vec::from_iter(links), SECOND / 5);
}

/// The round trip is that of the 120 machines in `docs/capacity.md`: 2.6 ms.
fn list_shards(count: u32) {
    let mut scenario = Scenario::calm(3);
    scenario.hardware.network = Latency::steady(Duration::from_micros(1300));
    scenario.hardware.cold_chance = 0.0;
    stage(scenario, async move |cluster, story| {
        write_map(story, count).await;
        let options = Options { retry_limit: Some(3), ..Options::default() };
        let database = application(cluster).with_options(options);
        let shards = database.run(|tx| tx.locations(KeyRange::USER)).await;
        let size = database.run(|tx| tx.estimated_size(KeyRange::new("user/", "user0"))).await;
        assert_eq!((shards.map(|all| all.len()), size), (Ok(count as usize), Ok(0)));
    });
}

#[test]
fn the_shards_and_the_size_of_ten_terabytes_can_be_asked_for() {
    list_shards(40_000);
}

#[test]
fn the_shards_and_the_size_of_forty_terabytes_can_be_asked_for() {
    list_shards(160_000);
}

#[test]
fn a_list_of_shards_goes_on_where_its_version_became_too_old() {
    stage(Scenario::calm(3), async |cluster, story| {
        write_map(story, 60_000).await;
        let database = application(cluster);
        delay_last_client(cluster);
        let shards = database.begin().locations(KeyRange::USER).await.unwrap();
        assert_eq!(shards.len(), 60_000);
        assert!(shards.is_sorted_by(|this, next| this.range.end == next.range.begin));
    });
}

#[test]
fn the_lost_shards_of_forty_terabytes_can_be_listed() {
    let mut scenario = Scenario::calm(5);
    scenario.hardware.network = Latency::steady(Duration::from_micros(1300));
    scenario.hardware.cold_chance = 0.0;
    stage(scenario, async |cluster, story| {
        let database = &story.operator.database;
        lose_user_keys(cluster, story).await;
        write_map(story, 160_000).await;
        cluster.network.limit_bandwidth(125_000_000);
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 160_000);
    });
}

#[test]
fn lost_shards_can_be_listed_although_the_map_outlasts_a_read_version() {
    stage(Scenario::calm(5), async |cluster, story| {
        lose_user_keys(cluster, story).await;
        write_map(story, 60_000).await;
        let database = cluster.connect_as_operator(ProtocolRange::OWN);
        delay_last_client(cluster);
        let plan = WriteOff::plan(&database, &cluster.file()).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 60_000);
    });
}
