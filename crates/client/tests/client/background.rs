//! The client's background work: finding the cluster, ending, and panics.

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_client::{Error, ErrorKind};
use ledgerline_protocol::ClusterId;
use tokio::time::sleep;

use crate::fake_cluster::{CLUSTER, FakeCluster, Health, Mishap};
use crate::helpers::{counter, increment, millis, stage, timed};

#[tokio::test(start_paused = true)]
async fn an_old_cluster_file_serves_while_one_seed_lives_and_after_it_dies() {
    let cluster = FakeCluster::new();
    cluster.set_health(0, Health::Dead);
    let db = cluster.connect_to(ClusterId(7), [0, 4]);
    increment(&db).await.unwrap();
    cluster.set_health(4, Health::Dead);
    cluster.set_health(3, Health::Frozen);
    cluster.recover(&[1]);
    let (count, took) = timed(counter(&db)).await;
    assert!(count == 1 && took < millis(50), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn background_work_ends_with_the_last_handle() {
    let (cluster, db) = stage([]);
    increment(&db).await.unwrap();
    drop(db);
    sleep(millis(60_000)).await;
    assert_eq!(cluster.world.read(|world| world.connections), 0);
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_the_background_fails_requests_rather_than_hang_them() {
    let cluster = FakeCluster::new();
    let db = cluster.connect();
    increment(&db).await.unwrap();
    cluster.world.update(|world| world.mishaps.push_back(Mishap::Silence));
    let in_doubt = tokio::spawn({
        let db = db.clone();
        async move { increment(&db).await }
    });
    sleep(millis(5)).await;
    [3, 4].into_iter().for_each(|proxy| cluster.set_health(proxy, Health::Frozen));
    let waiting = tokio::spawn(db.begin().get("counter"));
    sleep(millis(5)).await;

    // The client draws a number when it hears of a new generation.
    cluster.draw_panics.store(true, Relaxed);
    cluster.recover(&[1, 2]);
    let failures = async {
        assert_eq!(waiting.await.unwrap().unwrap_err().kind(), ErrorKind::Fatal);
        assert_eq!(in_doubt.await.unwrap().unwrap_err().kind(), ErrorKind::Unknown);
        assert_eq!(increment(&db).await, Err(Error::Broken));
    };
    tokio::time::timeout(millis(60_000), failures).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_connection_costs_only_that_connection() {
    let cluster = FakeCluster::new();
    cluster.dial_panics.store(true, Relaxed);
    let db = cluster.connect_to(CLUSTER, [0]);
    tokio::time::timeout(millis(60_000), increment(&db)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_database_that_is_dropped_closes_its_connections_at_once() {
    let (cluster, db) = stage([]);
    increment(&db).await.unwrap();
    assert_eq!(counter(&db).await, 1);
    drop(db);
    tokio::time::sleep(millis(50)).await;
    assert_eq!(cluster.world.read(|world| world.connections), 0);
}
