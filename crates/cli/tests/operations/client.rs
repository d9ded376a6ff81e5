//! The Rust client as an application meets it, on real nodes.

use std::time::Duration;

use futures::{TryStreamExt, future::try_join_all};
use ledgerline_client::{ClusterFile, Database, Error, KeyRange, KeySelector, Scan, Transaction};
use ledgerline_layers::{queue::Queue, tuple::Subspace};
use ledgerline_runtime::real;
use tokio::time::sleep;

use crate::{Fixture, eventually};

async fn write(db: &Database, write: impl Fn(&Transaction)) -> Result<(), Error> {
    let body = async |tx: Transaction| {
        write(&tx);
        Ok(())
    };
    eventually(db.run(body)).await
}

#[tokio::test]
async fn each_mistake_has_its_own_error() {
    let fixture = Fixture::start(|_| {}).await;
    let db = Database::open(fixture.cluster.cluster_file()).unwrap();
    let fails = async |mistake: fn(&Transaction)| write(&db, mistake).await.unwrap_err();
    assert!(matches!(fails(|tx| tx.set([1; 10_001], "")).await, Error::KeyTooLarge { .. }));
    assert!(matches!(fails(|tx| tx.set("", [1; 100_001])).await, Error::ValueTooLarge { .. }));
    let too_much = fails(|tx| (0..100).for_each(|key| tx.set([key], [1; 100_000]))).await;
    assert!(matches!(too_much, Error::TransactionTooLarge { .. }));
    assert_eq!(fails(|tx| tx.clear_range("b", "a")).await, Error::ReversedRange);
    assert_eq!(fails(|tx| tx.set(b"\xff/shards/", "")).await, Error::SystemKey);
    assert_eq!(eventually(db.run(|tx| tx.get_range(KeyRange::USER))).await.unwrap().rows, []);

    // The servers take all that the client lets through.
    write(&db, |tx| tx.set([1; 10_000], [1; 100_000])).await.unwrap();
    write(&db, |tx| (0..99).for_each(|key| tx.set([key], [1; 100_000]))).await.unwrap();
    write(&db, |tx| tx.clear_range([1; 70_000], [2; 70_000])).await.unwrap();

    let mut other: ClusterFile =
        std::fs::read_to_string(fixture.cluster.cluster_file()).unwrap().parse().unwrap();
    other.id.0 ^= 1;
    let stranger = Database::connect(real::runtime(None), &other);
    assert!(matches!(write(&stranger, |tx| tx.set("a", "")).await, Err(Error::Refused(_))));
}

#[tokio::test]
async fn read_versions_outside_the_window_have_their_own_errors() {
    let fixture = Fixture::start(|_| {}).await;
    let db = fixture.cluster.database();
    let now = eventually(db.run(|tx| tx.read_version())).await.unwrap();
    let at = |version| {
        let tx = db.begin();
        tx.set_read_version(version);
        tx.set("a", "1");
        tx
    };
    let future = now.plus(1_000_000_000_000);
    assert_eq!(eventually(at(future).get("b")).await, Err(Error::FutureVersion));
    let error = eventually(at(future).commit()).await.unwrap_err();
    assert!(matches!(error, Error::FutureVersion | Error::Interrupted), "{error}");

    let aged = async {
        while at(now).get("b").await != Err(Error::TooOld) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    eventually(aged).await;
    let error = eventually(at(now).commit()).await.unwrap_err();
    assert!(matches!(error, Error::TooOld | Error::Interrupted), "{error}");
}

#[tokio::test]
async fn watches_versionstamps_selectors_and_estimates_work() {
    let fixture = Fixture::start(|_| {}).await;
    let db = fixture.cluster.database();
    let watch = eventually(db.run(async |tx| Ok(tx.watch("count")))).await.unwrap();
    let append = async |tx: Transaction| {
        tx.set_versionstamped_key(b"log/..........\x04\0\0\0", [7; 50_000]);
        tx.add("count", 1);
        Ok(tx.versionstamp())
    };
    let stamps = eventually(try_join_all((0..40).map(|_| db.run(append)))).await.unwrap();
    let stamps = try_join_all(stamps).await.unwrap();
    let mut keys = Vec::from_iter(stamps.iter().map(|s| [&b"log/"[..], &s.to_bytes()].concat()));
    keys.sort();
    eventually(watch).await.unwrap();

    let newest_first = db.run(|tx| tx.scan(Scan::prefix("log/").reverse()).try_collect::<Vec<_>>());
    let rows = eventually(newest_first).await.unwrap();
    assert!(rows.iter().map(|(key, _)| key).eq(keys.iter().rev()));
    let third = db.run(|tx| tx.get_key(KeySelector::first_greater_than("count") + 2));
    assert_eq!(eventually(third).await.unwrap(), keys[2]);

    let size = eventually(db.run(|tx| tx.estimated_size(KeyRange::USER))).await.unwrap();
    assert!((1_000_000..4_000_000).contains(&size), "{size}");
    let points = eventually(db.run(|tx| tx.split_points(KeyRange::USER, 500_000))).await.unwrap();
    assert!(points.len() > 3 && points.is_sorted(), "{points:?}");
    let shards = eventually(db.run(|tx| tx.locations(KeyRange::USER))).await.unwrap();
    assert!(!shards.is_empty() && shards.iter().all(|shard| shard.addresses.len() == 3));
}

#[tokio::test]
async fn a_large_commit_of_single_pushes_keeps_their_order() {
    let fixture = Fixture::start(|_| {}).await;
    let (db, queue) = (fixture.cluster.database(), &Queue::new(Subspace::from("jobs")));
    let items = || (0..70_000u32).map(|number| number.to_le_bytes().to_vec());
    let push = db.run(|tx| async move {
        (0..20).for_each(|key| tx.set([key], [1; 100_000]));
        items().for_each(|item| queue.push(&tx, [item]));
        Ok(())
    });
    eventually(push).await.unwrap();
    let peek = db.try_run(|tx| async move { queue.peek(&tx, usize::MAX).await });
    assert!(eventually(peek).await.unwrap().into_iter().eq(items()));
}
