//! What the tests of failures share.

use std::time::Duration;

use ledgerline_client::{Database, Result};
use ledgerline_protocol::messages::Request;
use tokio::time::Instant;

use crate::fake_cluster::{FakeCluster, Mishap};

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Not idempotent.
pub async fn increment(db: &Database) -> Result<()> {
    db.run(async |tx| {
        tx.add("counter", 1);
        Ok(())
    })
    .await
}

pub async fn counter(db: &Database) -> u8 {
    db.run(|tx| tx.get("counter")).await.unwrap().map_or(0, |value| value[0])
}

pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let start = Instant::now();
    (work.await, start.elapsed())
}

pub fn stage(mishaps: impl IntoIterator<Item = Mishap>) -> (FakeCluster, Database) {
    let cluster = FakeCluster::new();
    cluster.world.update(|world| world.mishaps.extend(mishaps));
    (cluster.clone(), cluster.connect())
}

pub fn last_to_get<R: Request>(cluster: &FakeCluster) -> usize {
    cluster.world.read(|world| world.requests.iter().rfind(|(tag, _)| *tag == R::TAG).unwrap().1)
}
