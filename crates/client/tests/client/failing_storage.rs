//! Reads and watches while replicas fail, lag and move. Durations are virtual, so exact.

use futures::{StreamExt, future::try_join_all};
use ledgerline_client::{Error, KeyRange, Scan};
use ledgerline_protocol::messages::storage;
use tokio::time::sleep;

use crate::fake_cluster::{FakeCluster, Health, Mishap};
use crate::helpers::{counter, increment, last_to_get, millis, stage, timed};

#[tokio::test(start_paused = true)]
async fn sick_replicas_cost_little_and_are_used_again_when_well() {
    for sickness in [Health::Frozen, Health::Dead, Health::Behind] {
        let (cluster, db) = stage([]);
        increment(&db).await.unwrap();
        let (mut slow_reads, mut sick) = (0, Vec::new());
        for read in 0..1500 {
            let (value, took) = timed(counter(&db)).await;
            assert!(value == 1 && took < millis(50), "{took:?}");
            slow_reads += usize::from(took > millis(5));
            if read == 100 || read == 200 {
                sick.push(last_to_get::<storage::Get>(&cluster));
                cluster.set_health(*sick.last().unwrap(), sickness);
            }
        }
        assert!(slow_reads <= 4, "{slow_reads}");

        sick.iter().for_each(|&node| cluster.set_health(node, Health::Well));
        let mut used = Vec::new();
        for _ in 0..1000 {
            counter(&db).await;
            used.push(last_to_get::<storage::Get>(&cluster));
        }
        assert!(sick.iter().all(|node| used.contains(node)));
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_memory_all_clients_ask_one_replica_while_it_is_well() {
    let (cluster, db) = stage([]);
    increment(&db).await.unwrap();
    cluster.world.update(|world| world.is_beyond_memory = true);
    let mut asked = Vec::new();
    for _ in 0..10 {
        counter(&cluster.connect()).await;
        asked.push(last_to_get::<storage::Get>(&cluster));
    }
    assert!(asked.iter().all(|node| *node == asked[0]), "{asked:?}");

    let db = cluster.connect();
    let (mut at_home, mut slow_reads) = (0, 0);
    for _ in 0..100 {
        counter(&db).await;
        at_home += usize::from(last_to_get::<storage::Get>(&cluster) == asked[0]);
    }
    cluster.set_health(asked[0], Health::Frozen);
    for _ in 0..100 {
        slow_reads += usize::from(timed(counter(&db)).await.1 > millis(5));
    }
    assert!(at_home > 90 && slow_reads <= 2, "{at_home} at home, {slow_reads} slow");
}

#[tokio::test(start_paused = true)]
async fn with_every_replica_behind_a_read_fails_retryably() {
    let (cluster, db) = stage([]);
    counter(&db).await;
    (0..3).for_each(|node| cluster.set_health(node, Health::Behind));
    assert_eq!(db.begin().get("counter").await, Err(Error::FutureVersion));
    assert!(cluster.take_count::<storage::Get>() < 50, "it asked in a tight loop");
}

#[tokio::test(start_paused = true)]
async fn scans_carry_on_while_their_shards_split_move_and_merge() {
    let (cluster, db) = stage([]);
    let keys: Vec<_> = (b'a'..=b'z').map(|letter| vec![letter]).collect();
    let tx = db.begin();
    keys.iter().for_each(|key| tx.set(key, "value"));
    tx.commit().await.unwrap();
    // One owner stays in the old map, and never answers.
    cluster.set_health(2, Health::Frozen);
    let layouts: [&[(&[u8], _)]; 3] = [
        &[(b"", [2, 3, 4]), (b"h", [0, 1, 2]), (b"t", [1, 2, 4])],
        &[(b"", [0, 1, 2]), (b"c", [2, 3, 4])],
        &[(b"", [0, 2, 3])],
    ];
    let all = Scan::prefix("").bytes_target(1);
    for (scan, expected) in
        [(all.clone(), keys.clone()), (all.reverse(), keys.into_iter().rev().collect())]
    {
        let (mut rows, mut found) = (db.begin().scan(scan), Vec::new());
        while let (Some(row), took) = timed(rows.next()).await {
            assert!(took < millis(100), "{took:?}");
            cluster.place(layouts[found.len() % 3]);
            found.push(row.unwrap().0);
        }
        assert_eq!(found, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_cache_fills_with_few_lookups() {
    let (cluster, db) = stage([]);
    let begins: Vec<_> = (0..1000u16)
        .map(|shard| if shard == 0 { vec![] } else { shard.to_be_bytes().to_vec() })
        .collect();
    cluster
        .place(&Vec::from_iter(begins.iter().zip(0..).map(|(b, n)| (&b[..], [0, 1, 2 + n % 3]))));
    let tx = db.begin();
    try_join_all(begins.iter().map(|key| tx.get(key))).await.unwrap();
    assert!(cluster.take_count::<storage::Scan>() <= 40);
    assert_eq!(cluster.take_count::<storage::Get>(), 1000);

    let located = tx.locations(KeyRange::new(&b"\x00\x05x"[..], &b"\x01\x00"[..])).await.unwrap();
    assert_eq!(Vec::from_iter(located.into_iter().map(|shard| shard.range.begin)), begins[5..256]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_outlasts_moves_and_failures_and_fires_only_on_a_change() {
    let (cluster, db) = stage([Mishap::RequestLost]);
    let watching = db.run(async |tx| {
        tx.add("counter", 1);
        Ok(tx.watch("counter"))
    });
    let watch = tokio::spawn(watching.await.unwrap());
    sleep(millis(100)).await;
    cluster.set_health(last_to_get::<storage::Watch>(&cluster), Health::Dead);
    sleep(millis(100)).await;
    cluster.place(&[(b"", [3, 4, 4])]);
    sleep(millis(60_000)).await;
    assert!(!watch.is_finished());

    increment(&db).await.unwrap();
    let (fired, took) = timed(watch).await;
    assert!(fired.unwrap().is_ok() && took < millis(5));
}

#[tokio::test(start_paused = true)]
async fn beyond_memory_a_shard_has_several_homes_even_for_a_client_that_missed_its_split() {
    let (cluster, db) = stage([]);
    cluster.world.update(|world| world.is_beyond_memory = true);
    cluster.place(&[(b"", [0, 1, 2])]);
    counter(&db).await;
    cluster.place(&[(b"", [0, 1, 2]), (b"user0", [0, 1, 2]), (b"user9", [0, 1, 2])]);
    let mut reads = [0; 3];
    for round in 0..6000 {
        db.run(|tx| tx.get(format!("user{}/name", round % 9))).await.unwrap();
        reads[last_to_get::<storage::Get>(&cluster)] += usize::from(round >= 5100);
    }
    assert!(reads.iter().all(|count| (250..350).contains(count)), "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_owners_all_refuse_the_client_fails_with_the_reason() {
    let cluster = FakeCluster::new();
    cluster.place(&[(b"", [1, 2, 3])]);
    cluster.recover(&[4]);
    [1, 2].into_iter().for_each(|node| cluster.set_health(node, Health::Foreign));
    cluster.set_health(3, Health::Dead);
    let mut read = cluster.connect().begin().get("key");
    let early = tokio::time::timeout(millis(5000), &mut read).await;
    assert!(early.is_err(), "an owner that is down may yet come back: {early:?}");
    cluster.set_health(3, Health::Foreign);
    let outcome = tokio::time::timeout(millis(5000), read).await.unwrap();
    assert!(
        matches!(&outcome, Err(Error::Refused(why)) if why.contains("cluster file")),
        "{outcome:?}"
    );
}
