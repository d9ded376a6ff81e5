//! What a transaction says that it waited for.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::fake_cluster::FakeCluster;

#[tokio::test(start_paused = true)]
async fn an_observer_hears_each_step_of_each_attempt() {
    let cluster = FakeCluster::new();
    let (tx, steps) = (cluster.connect().begin(), Arc::new(Mutex::new(Vec::new())));
    let heard = steps.clone();
    tx.observe_waits(move |wait| heard.lock().push((wait.attempt, wait.step)));
    tx.get("a").await.unwrap();
    tx.reset();
    tx.set("a", "1");
    tx.commit().await.unwrap();
    assert_eq!(
        *steps.lock(),
        [(0, "read_version"), (0, "get"), (1, "read_version"), (1, "commit")]
    );
}
