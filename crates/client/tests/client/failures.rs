//! What the client hides from its caller, and what that costs. Durations are virtual, so exact.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{FutureExt, StreamExt, future::try_join_all};
use ledgerline_client::{Database, Error, ErrorKind, KeyRange, Options, Result, Scan};
use ledgerline_protocol::{
    ClusterId,
    messages::{
        Request,
        proxy::{Abort, Commit, GetReadVersion, Refusal, ResolveCommits},
        storage,
    },
};
use tokio::time::{Instant, sleep};

use crate::fake_cluster::{CLUSTER, FakeCluster, Health, Mishap};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Not idempotent.
async fn increment(db: &Database) -> Result<()> {
    db.run(async |tx| {
        tx.add("counter", 1);
        Ok(())
    })
    .await
}

async fn counter(db: &Database) -> u8 {
    db.run(|tx| tx.get("counter")).await.unwrap().map_or(0, |value| value[0])
}

async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let start = Instant::now();
    (work.await, start.elapsed())
}

fn stage(mishaps: impl IntoIterator<Item = Mishap>) -> (FakeCluster, Database) {
    let cluster = FakeCluster::new();
    cluster.world.update(|world| world.mishaps.extend(mishaps));
    (cluster.clone(), cluster.connect())
}

fn last_to_get<R: Request>(cluster: &FakeCluster) -> usize {
    cluster.world.read(|world| world.requests.iter().rfind(|(tag, _)| *tag == R::TAG).unwrap().1)
}

#[tokio::test(start_paused = true)]
async fn lost_requests_and_answers_take_effect_once_and_are_resolved_together() {
    let (cluster, db) =
        stage([Mishap::RequestLost, Mishap::AnswerLost].into_iter().cycle().take(50));
    // Spawned, which also proves that a transaction's future is `Send`.
    let spawn = |db| tokio::spawn(async move { increment(&db).await.unwrap() });
    try_join_all(std::iter::repeat_n(db.clone(), 50).map(spawn)).await.unwrap();
    assert_eq!(counter(&db).await, 50);
    assert_eq!(cluster.take_count::<Commit>(), 75);
    assert!(cluster.take_count::<ResolveCommits>() <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_ends_the_wait_for_frozen_proxies() {
    let (cluster, db) = stage([Mishap::Silence]);
    let mut committing = increment(&db).boxed();
    assert!(tokio::time::timeout(millis(100), &mut committing).await.is_err());
    cluster.set_health(3, Health::Frozen);
    cluster.set_health(4, Health::Frozen);
    let mut reading = counter(&db).boxed();
    assert!(tokio::time::timeout(millis(500), &mut reading).await.is_err());

    cluster.recover(&[0]);
    let (outcome, pause) = timed(futures::future::join(committing, reading)).await;
    assert_eq!(outcome, (Ok(()), 1));
    assert!(pause < millis(50), "{pause:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_cut_off_from_its_proxies_goes_round_and_comes_back() {
    for proxies in [&[3][..], &[3, 4]] {
        let (cluster, db) = stage([]);
        cluster.recover(proxies);
        increment(&db).await.unwrap();
        let tx = db.begin();
        tx.read_version().await.unwrap();
        tx.add("counter", 1);
        let proxy = last_to_get::<GetReadVersion>(&cluster);
        cluster.set_health(proxy, Health::CutOff);
        let (outcomes, pause) = timed(futures::future::join(tx.commit(), increment(&db))).await;
        assert_eq!(outcomes, (Err(Error::Interrupted), Ok(())));
        assert!(pause < millis(550), "{pause:?}");

        for _ in 0..100 {
            let (outcome, pause) = timed(increment(&db)).await;
            assert_eq!((outcome, pause < millis(10)), (Ok(()), true), "{pause:?}");
            sleep(millis(100)).await;
        }
        cluster.set_health(proxy, Health::Well);
        sleep(millis(300)).await;
        increment(&db).await.unwrap();
        assert!(proxies.contains(&last_to_get::<Commit>(&cluster)));
        assert_eq!(counter(&db).await, 103, "the commit that was held up must not land late");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_timeout_or_trimmed_logs_leave_a_commit_unknown() {
    let (cluster, db) = stage([Mishap::Silence, Mishap::AnswerLost]);
    let impatient = db.with_options(Options { timeout: Some(millis(200)), ..Options::default() });
    assert_eq!(increment(&impatient).await, Err(Error::CommitTimedOut));
    cluster.world.update(|world| world.logs_are_trimmed = true);
    assert_eq!(increment(&db).await, Err(Error::CommitForgotten));
    assert_eq!(counter(&db).await, 2, "an unknown commit was repeated");

    (3..5).for_each(|proxy| cluster.set_health(proxy, Health::Dead));
    let never_sent = increment(&impatient).await.unwrap_err();
    assert_eq!((never_sent.kind(), never_sent), (ErrorKind::Fatal, Error::TimedOut));
}

#[tokio::test(start_paused = true)]
async fn a_body_that_has_committed_by_itself_is_not_run_again() {
    let (_, db) = stage([]);
    let outcome = db.run(async |tx| {
        tx.add("counter", 1);
        tx.commit().await?;
        Err::<(), _>(Error::TooOld)
    });
    assert_eq!((outcome.await, counter(&db).await), (Err(Error::TooOld), 1));
}

#[tokio::test(start_paused = true)]
async fn the_clusters_word_on_when_to_retry_is_obeyed_even_for_a_bare_code() {
    let range = KeyRange::single(b"hot");
    let (_, db) = stage(
        [
            Abort::Conflict(range.clone()),
            Abort::Refused(Refusal::Overloaded { retry_after: millis(300) }),
            Abort::Refused(Refusal::Unavailable),
        ]
        .map(Mishap::Abort),
    );
    let tx = db.begin();
    for (conflict, wait) in [(Some(range), 0..1), (None, 300..310), (None, 0..1)] {
        tx.set("a", "1");
        let code = tx.commit().await.unwrap_err().code();
        assert_eq!(tx.conflicting_range(), conflict);
        let (retry, waited) = timed(tx.on_error(Error::from_code(code).unwrap())).await;
        assert!(retry.is_ok() && wait.contains(&waited.as_millis()), "{waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn transactions_share_read_versions_but_never_one_that_is_under_way() {
    let (cluster, db) = stage([]);
    increment(&db).await.unwrap();
    cluster.take_count::<GetReadVersion>();
    try_join_all((0..100).map(|_| db.begin().read_version())).await.unwrap();
    assert_eq!(cluster.take_count::<GetReadVersion>(), 1);

    let writer = db.begin();
    writer.read_version().await.unwrap();
    cluster.take_count::<GetReadVersion>();
    let early = db.begin().read_version();
    cluster
        .world
        .wait_until(|w| w.requests.iter().any(|(tag, _)| *tag == GetReadVersion::TAG))
        .await;
    writer.set("a", "1");
    let committed = writer.commit().await.unwrap().unwrap().version;
    let late = db.begin().read_version();
    assert!(early.await.unwrap() < committed && late.await.unwrap() == committed);
}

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
