//! A watch must fire once its key has changed, and not before. One that never fires leaves its
//! worker stuck, which the end of the run notices.

use std::cell::Cell;

use ledgerline_client::Options;
use ledgerline_protocol::{Key, Value};
use ledgerline_runtime::{probe, race};

use super::Worker;
use crate::model::{Write, show};

const KEYS: usize = 3;

pub async fn watch_and_change(worker: &Worker) {
    let key = Key::from(format!("model/watched/{}", worker.rng.below(KEYS)));
    let watching = worker.transact(Options::default(), async |attempt| {
        attempt.take_read_version().await?;
        Ok((attempt.get(key.clone(), false).await?, attempt.transaction().watch(&key)))
    });
    let Some((before, watch)) = watching.await else { return };
    let changed = Cell::new(false);
    let change = async {
        worker.cluster.sleep(worker.rng.millis(0.1, 3000.0)).await;
        while !changed.get() {
            changed.set(stamp(worker, &key).await.is_some());
        }
        std::future::pending().await
    };
    race(watch, change).await.unwrap_or_else(|error| panic!("a watch failed: {error}"));
    probe("workload: a watch fired");
    // Versionstamps never repeat, so the key cannot have changed back.
    let after = read(worker, &key).await;
    assert!(after != Some(before), "a watch on {} fired, but nothing had changed", show(&key));
}

async fn stamp(worker: &Worker, key: &Key) -> Option<()> {
    let stamp = worker.transact(Options::default(), async |attempt| {
        attempt.write(Write::Stamp(key.clone()));
        Ok(())
    });
    stamp.await
}

async fn read(worker: &Worker, key: &Key) -> Option<Option<Value>> {
    let read = worker.transact(Options::default(), async |attempt| {
        attempt.take_read_version().await?;
        attempt.get(key.clone(), false).await
    });
    read.await
}
