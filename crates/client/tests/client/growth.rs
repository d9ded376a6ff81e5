//! What one more operation costs after many others in the same transaction. At these sizes, a cost
//! that grows with the earlier ones takes hours, or passes a limit.
#![allow(clippy::async_yields_async, reason = "a watch is awaited after its commit")]

use futures::{FutureExt, future::join_all};
use ledgerline_client::{Database, KeyRange, KeySelector, MutationKind, Scan};
use ledgerline_protocol::messages::storage::Watch;

use crate::{fake_cluster::FakeCluster, helpers::millis};

fn key(number: u32) -> Vec<u8> {
    [&b"k"[..], &number.to_be_bytes()].concat()
}

async fn filled(rows: u32) -> Database {
    let db = FakeCluster::new().connect();
    let tx = db.begin();
    (0..rows).for_each(|number| tx.set(key(number), "row"));
    tx.commit().await.unwrap();
    db
}

#[tokio::test(start_paused = true)]
async fn a_counter_can_be_read_after_each_of_many_operations() {
    for kinds in [[MutationKind::Add; 2], [MutationKind::Add, MutationKind::Max]] {
        let tx = FakeCluster::new().connect().begin();
        for count in 1..=90_000u32 {
            tx.atomic(kinds[0], "next", 1u32.to_le_bytes());
            tx.atomic(kinds[1], "next", 0u32.to_le_bytes());
            assert_eq!(tx.get("next").await.unwrap().unwrap(), count.to_le_bytes()[..]);
        }
        tx.commit().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn any_number_of_adds_to_few_keys_commits() {
    let db = FakeCluster::new().connect();
    let tx = db.begin();
    tx.set(key(0), 7i64.to_le_bytes());
    (0..2_500_000).for_each(|number| tx.add(key(number % 50), 1));
    tx.commit().await.unwrap();
    let rows = db.begin().get_range(KeyRange::USER).await.unwrap().rows;
    let sums = rows.iter().map(|(_, sum)| i64::from_le_bytes(sum[..].try_into().unwrap()));
    assert!(sums.eq([50_007].into_iter().chain([50_000; 49])));
}

#[tokio::test(start_paused = true)]
async fn draining_a_range_notes_a_few_bytes_for_each_row() {
    const ROWS: u32 = 4000;
    let db = filled(ROWS).await;
    for way in ["forwards", "backwards", "behind a row that stays", "by selector"] {
        let (tx, all) = (db.begin(), || Scan::from(KeyRange::prefix(b"k")));
        if way == "behind a row that stays" {
            tx.set("k", "");
        }
        for number in 0..ROWS {
            let last = async |scan| tx.get_range(scan).await.unwrap().rows.pop().unwrap().0;
            let (taken, due) = match way {
                "forwards" => (last(all().limit(1)).await, number),
                "backwards" => (last(all().reverse().limit(1)).await, ROWS - 1 - number),
                "by selector" => {
                    let first = KeySelector { key: "k".into(), or_equal: false, offset: 1 };
                    (tx.get_key(first).await.unwrap(), number)
                }
                _ => (last(all().limit(2)).await, number),
            };
            assert_eq!(taken, key(due));
            tx.clear(taken);
            tx.add_read_conflict_range("k", "l");
            assert!(tx.approximate_size() < 100 * (number as usize + 2), "{way}, row {number}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_can_be_drained_by_compare_and_clear() {
    const ROWS: u32 = 30_000;
    let tx = filled(ROWS).await.begin();
    for number in 0..ROWS {
        let first = tx.get_range(Scan::from(KeyRange::prefix(b"k")).limit(1)).await.unwrap().rows;
        assert_eq!(first[0].0, key(number));
        tx.atomic(MutationKind::CompareAndClear, key(number), "row");
    }
    tx.set(key(7), "again");
    assert_eq!(tx.get_range(KeyRange::USER).await.unwrap().rows, [(key(7).into(), "again".into())]);
}

#[tokio::test(start_paused = true)]
async fn a_short_read_passes_over_no_clears_that_lie_before_it_or_beyond_it() {
    const CLEARS: u32 = 100_000;
    let tx = filled(1).await.begin();
    (1..CLEARS).for_each(|number| tx.clear(key(number)));
    let first = || Scan::from(KeyRange::prefix(b"k")).limit(1);
    for _ in 0..CLEARS / 2 {
        for scan in [first(), first().reverse()] {
            assert_eq!(tx.get_range(scan).await.unwrap().rows[0].0, key(0));
        }
    }
    tx.commit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn equal_watches_share_one_request_until_the_last_is_dropped() {
    let cluster = FakeCluster::new();
    let db = cluster.connect();
    let watch = async |key| {
        let tx = db.begin();
        let watches = Vec::from_iter((0..100).map(|_| tx.watch(key)));
        tx.commit().await.unwrap();
        join_all(watches)
    };
    let wait = async |watches: &mut (dyn Future<Output = _> + Unpin)| {
        assert!(tokio::time::timeout(millis(100), watches).await.is_err());
    };
    let (mut first, mut second, mut other) = (watch("a").await, watch("a").await, watch("b").await);
    for watches in [&mut first, &mut second, &mut other] {
        wait(watches).await;
    }
    assert_eq!(cluster.take_count::<Watch>(), 2);
    drop((first, other));
    wait(&mut watch("b").await).await;
    assert_eq!(cluster.take_count::<Watch>(), 1);

    assert!((&mut second).now_or_never().is_none());
    let tx = db.begin();
    tx.set("a", "changed");
    tx.commit().await.unwrap();
    assert!(second.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_not_fired_by_a_change_that_an_older_equal_watch_has_seen() {
    let db = FakeCluster::new().connect();
    let commit = async |value: &str| {
        let tx = db.begin();
        tx.set("a", value);
        let watch = tx.watch("a");
        tx.commit().await.unwrap();
        watch
    };
    let mut older = commit("same").await;
    assert!(tokio::time::timeout(millis(100), &mut older).await.is_err());
    drop(commit("other").await);
    tokio::time::sleep(millis(100)).await;
    let mut newer = commit("same").await;
    assert!(tokio::time::timeout(millis(100), &mut newer).await.is_err());
    tokio::time::timeout(millis(100), older).await.unwrap().unwrap();
    drop(commit("last").await);
    newer.await.unwrap();
}
