//! What goes to storage twice. That cached answers are right is checked in `read_your_writes`.

use ledgerline_client::{Scan, Transaction};
use ledgerline_protocol::messages::{
    Request,
    storage::{self, Get},
};

use crate::fake_cluster::FakeCluster;

/// A new transaction on a cluster with the keys `k\0`, `k\x01` and so on.
async fn begin(cluster: &FakeCluster, keys: u8, value_bytes: usize) -> Transaction {
    let tx = cluster.connect().begin();
    (0..keys).for_each(|key| tx.set([b'k', key], vec![key; value_bytes]));
    tx.commit().await.unwrap();
    tx.reset();
    // Fetches the shard map, so that the tests count only their own requests.
    tx.get("0").await.unwrap();
    take_requests(cluster);
    tx
}

fn take_requests(cluster: &FakeCluster) -> usize {
    let is_read = |(tag, _): &&(u8, usize)| [Get::TAG, storage::Scan::TAG].contains(tag);
    let requests = cluster.world.update(|world| std::mem::take(&mut world.requests));
    requests.iter().filter(is_read).count()
}

#[tokio::test(start_paused = true)]
async fn an_attempt_fetches_nothing_twice_and_the_next_starts_afresh() {
    let cluster = FakeCluster::new();
    let tx = begin(&cluster, 10, 1).await;
    tx.get("absent").await.unwrap();
    tx.get_range(Scan::prefix("k")).await.unwrap();
    // One get, and three scans, since the fake cluster answers with five rows and "more".
    assert_eq!(take_requests(&cluster), 4);

    assert_eq!(tx.get("absent").await, Ok(None));
    assert_eq!(tx.snapshot().get(b"k\x03").await, Ok(Some(vec![3].into())));
    assert_eq!(tx.get("kz").await, Ok(None));
    assert_eq!(tx.get_range(Scan::prefix("k").reverse().limit(4)).await.unwrap().rows.len(), 4);
    assert_eq!(take_requests(&cluster), 0);

    tx.reset();
    tx.get("absent").await.unwrap();
    assert_eq!(take_requests(&cluster), 1);
}

#[tokio::test(start_paused = true)]
async fn a_full_cache_keeps_what_came_first() {
    let cluster = FakeCluster::new();
    let tx = begin(&cluster, 80, 100_000).await;
    assert_eq!(tx.get_range(Scan::prefix("k")).await.unwrap().rows.len(), 80);
    take_requests(&cluster);
    tx.get([b'k', 0]).await.unwrap();
    assert_eq!(take_requests(&cluster), 0);
    tx.get([b'k', 70]).await.unwrap();
    assert_eq!(take_requests(&cluster), 1);
}
