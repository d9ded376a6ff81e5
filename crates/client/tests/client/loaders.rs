//! Transactions that only write, slowly or a lot.

use ledgerline_client::{Scan, Transaction};
use ledgerline_protocol::limits::TRANSACTION_BYTES_MAX;
use tokio::time::sleep;

use crate::{
    fake_cluster::FakeCluster,
    helpers::{increment, millis},
};

#[tokio::test(start_paused = true)]
async fn reading_back_its_own_writes_takes_no_read_version() {
    let db = FakeCluster::new().connect();
    let tx = db.begin();
    tx.clear_range("a", "b");
    tx.set("a1", "own");
    assert_eq!(tx.get("a1").await.unwrap().unwrap(), "own");
    assert_eq!(tx.get_range(Scan::prefix("a")).await.unwrap().rows.len(), 1);
    sleep(millis(100)).await;
    increment(&db).await.unwrap();
    assert_eq!(tx.get_range(Scan::new("a", "z")).await.unwrap().rows.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn short_rows_commit_if_their_approximate_size_is_within_the_limit() {
    let ways: [fn(&Transaction, [u8; 4]); 3] = [
        |tx, key| tx.without_write_conflicts().clear(key),
        |tx, key| tx.add_write_conflict_key(key),
        |tx, key| tx.add_read_conflict_key(key),
    ];
    for add in ways {
        let tx = FakeCluster::new().connect().begin();
        tx.set("written", "");
        let has_room = |_: &u32| tx.approximate_size() < TRANSACTION_BYTES_MAX - 1000;
        (0..).take_while(has_room).for_each(|row| add(&tx, row.to_be_bytes()));
        tx.commit().await.unwrap();
    }
}
