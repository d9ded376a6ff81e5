//! Mistakes, limits and options.

use futures::{FutureExt, TryStreamExt};
use ledgerline_client::{
    Database, Error, KeyRange, KeySelector, Options, Result, Scan, SystemKeys, Transaction, Version,
};
use ledgerline_protocol::{ClusterId, METADATA_VERSION_KEY, messages::proxy::Commit};

use crate::fake_cluster::{FakeCluster, Health};

const BARE_STAMP: [u8; 14] = [0; 14];

async fn commit(db: &Database, write: impl FnOnce(&Transaction)) -> Result<()> {
    let tx = db.begin();
    tx.set("innocent", "1");
    write(&tx);
    tx.commit().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_bad_write_fails_its_transaction_with_an_error_of_its_own() {
    let cluster = FakeCluster::new();
    let db = cluster.connect();
    let check = async |write: fn(&Transaction), expected| {
        assert_eq!(commit(&db, write).await, Err(expected));
    };
    check(|tx| tx.set([1; 10_001], ""), Error::KeyTooLarge { bytes: 10_001, limit: 10_000 }).await;
    check(|tx| tx.set("", [1; 100_001]), Error::ValueTooLarge { bytes: 100_001, limit: 100_000 })
        .await;
    check(|tx| tx.clear_range("b", "a"), Error::ReversedRange).await;
    check(|tx| tx.add_read_conflict_range("b", "a"), Error::ReversedRange).await;
    check(|tx| tx.set(b"\xff", ""), Error::SystemKey).await;
    check(|tx| tx.clear_range("", b"\xff\0"), Error::SystemKey).await;
    check(|tx| tx.set_versionstamped_key(b"123456789\0\0\0\0", ""), Error::BadVersionstamp).await;
    check(|tx| tx.set_versionstamped_value("a", "abc"), Error::BadVersionstamp).await;
    check(|tx| tx.set(METADATA_VERSION_KEY, BARE_STAMP), Error::BadMetadataVersion).await;
    check(|tx| (0..2).for_each(|v| tx.set_read_version(Version(v))), Error::ReadVersionAlreadySet)
        .await;

    let huge = commit(&db, |tx| (0..100).for_each(|key| tx.set([key], [0; 100_000]))).await;
    assert!(matches!(huge, Err(Error::TransactionTooLarge { limit: 10_000_000, .. })));
    let many = commit(&db, |tx| (0..200_000u32).for_each(|key| tx.clear(key.to_be_bytes()))).await;
    assert_eq!(many, Err(Error::TooManyItems { count: 200_001, limit: 200_000 }));
    let limited = commit(&db, |tx| tx.configure(|options| options.size_limit = 10)).await;
    assert!(matches!(limited, Err(Error::TransactionTooLarge { limit: 10, .. })));
    assert_eq!(cluster.take_count::<Commit>(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_was_never_sent_leaves_nobody_waiting_for_its_versionstamp() {
    let options = Options { size_limit: 10, ..Options::default() };
    let tx = FakeCluster::new().connect().with_options(options).begin();
    tx.set("too", "large for it");
    let error = tx.commit().await.unwrap_err();
    assert_eq!(tx.versionstamp().now_or_never(), Some(Err(error)));
}

#[tokio::test(start_paused = true)]
async fn keys_that_cannot_exist_can_be_read_cleared_and_used_as_bounds() {
    let db = FakeCluster::new().connect();
    let (longest, too_long) = ([b'k'; 10_000], vec![b'k'; 70_000]);
    commit(&db, |tx| tx.set(longest, "1")).await.unwrap();
    let tx = db.begin();
    tx.clear(&too_long);
    tx.clear_range(&too_long, "z");
    assert_eq!(tx.get(&too_long).await, Ok(None));
    assert_eq!(tx.get_range(Scan::new("k", too_long)).await.unwrap().rows.len(), 1);
    tx.commit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bad_read_fails_alone() {
    let tx = FakeCluster::new().connect().begin();
    assert_eq!(tx.get(b"\xff").await, Err(Error::SystemKey));
    assert_eq!(tx.get_range(KeyRange::ALL).await, Err(Error::SystemKey));
    assert_eq!(tx.get_key(KeySelector::last_less_than(b"\xff\0")).await, Err(Error::SystemKey));
    assert_eq!(tx.scan("b".."a").try_next().await, Err(Error::ReversedRange));
    tx.set_versionstamped_value(METADATA_VERSION_KEY, BARE_STAMP);
    assert_eq!(tx.get(METADATA_VERSION_KEY).await, Err(Error::Unreadable));
    tx.configure(|options| options.bypass_unreadable = true);
    assert_eq!(tx.get(METADATA_VERSION_KEY).await.unwrap().unwrap(), &BARE_STAMP[..]);

    let stamp = tx.versionstamp();
    assert_eq!(tx.commit().await.unwrap(), Some(stamp.await.unwrap()));
    assert_eq!(tx.get("a").await, Err(Error::UsedAfterCommit));
    assert_eq!(tx.commit().await, Err(Error::UsedAfterCommit));

    tx.reset();
    tx.configure(|options| options.system_keys = SystemKeys::Read);
    assert_eq!(tx.get_range(KeyRange::ALL).await.unwrap().rows.len(), 1);
    assert_eq!(tx.commit().await, Ok(None));
    assert_eq!(tx.versionstamp().await, Err(Error::NoVersionstamp));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_unfinished_at_the_commit_still_conflicts() {
    let db = FakeCluster::new().connect();
    let tx = db.begin();
    tx.read_version().await.unwrap();
    let neglected = tx.get_range(Scan::prefix("i").limit(1));
    commit(&db, |_| {}).await.unwrap();
    tx.set("z", "1");
    let error = tx.commit().await.unwrap_err();
    assert_eq!(error, Error::Conflict(Some(KeyRange::single(b"innocent"))));
    tx.on_error(error).await.unwrap();
    assert_eq!(neglected.await, Err(Error::Cancelled));
}

#[tokio::test(start_paused = true)]
async fn options_turn_off_read_your_writes_and_limit_retries() {
    let options = Options { read_your_writes: false, retry_limit: Some(2), ..Options::default() };
    let db = FakeCluster::new().connect().with_options(options);
    let mut runs = 0;
    let outcome = db.try_run(|tx| {
        runs += 1;
        async move {
            tx.set("a", "1");
            assert_eq!(tx.get("a").await?, None);
            assert_eq!(tx.read_conflict_ranges(), [KeyRange::single(b"a")]);
            assert_eq!(tx.watch("a").await, Err(Error::WatchesDisabled));
            Err::<(), _>(anyhow::Error::from(Error::TooOld).context("wrapped"))
        }
    });
    assert_eq!(outcome.await.unwrap_err().downcast_ref(), Some(&Error::TooOld));
    assert_eq!(runs, 3);
}

#[tokio::test(start_paused = true)]
async fn another_cluster_refuses_instead_of_keeping_us_waiting() {
    let cluster = FakeCluster::new();
    cluster.set_health(0, Health::Dead);
    let db = cluster.connect_to(ClusterId(8), 0..5);
    assert!(matches!(db.run(|tx| tx.get("a")).await, Err(Error::Refused(_))));
    assert!(matches!(db.begin().estimated_size(KeyRange::USER).await, Err(Error::Refused(_))));
}

#[tokio::test(start_paused = true)]
async fn overwrites_and_repeated_reads_count_once_against_the_size_limit() {
    let db = FakeCluster::new().connect();
    let tx = db.begin();
    for round in 0..=255 {
        tx.clear_range("a", "b");
        tx.set("a1", [round; 100_000]);
        tx.set([b'k'; 10_000], [round; 100_000]);
        (0..5).for_each(|_| tx.add_read_conflict_key([b'r'; 10_000]));
        assert!(tx.approximate_size() <= 20_000_000);
    }
    assert_eq!(tx.get("a1").await.unwrap().unwrap()[0], 255);
    tx.commit().await.unwrap();
    assert_eq!(db.begin().get("a1").await.unwrap().unwrap()[0], 255);
}

#[tokio::test(start_paused = true)]
async fn the_metadata_version_is_cleared_like_any_system_key() {
    let db = FakeCluster::new().connect();
    assert_eq!(commit(&db, |tx| tx.clear(METADATA_VERSION_KEY)).await, Err(Error::SystemKey));
    let system = db.with_options(Options::system());
    commit(&system, |tx| tx.clear(METADATA_VERSION_KEY)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_certificate_does_not_use_a_file_that_requires_tls() {
    let cluster = FakeCluster::new();
    let (runtime, plain) = (ledgerline_runtime::Runtime::new(cluster.clone()), cluster.connect());
    let (id, seeds) = (crate::fake_cluster::CLUSTER, plain.seeds());
    let file = ledgerline_protocol::ClusterFile { id, seeds, requires_tls: true };
    for connect in [Database::connect, Database::connect_to_site] {
        let outcome = commit(&connect(runtime.clone(), &file), |_| {}).await;
        assert!(matches!(&outcome, Err(Error::Refused(why)) if why.contains("TLS")), "{outcome:?}");
    }
}
