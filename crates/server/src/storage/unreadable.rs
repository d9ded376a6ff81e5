//! When a quarantined store may give up a key that it cannot read, to go on with the stream.
//!
//! A value that fails its checksum is gone. One that the disk refuses to read may be back in a moment,
//! and disks that share a cause of trouble refuse it on every replica at once. If each gave the key up,
//! it would be lost. So that is done only once another replica has read it, or after a long time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_protocol::messages::storage::{Get, ReadError};
use ledgerline_protocol::{Address, Key, KeyRange};
use ledgerline_runtime::{Instant, probe};

use super::shared::Shared;
use crate::host::Host;

/// A disk that fails at random seldom fails so many reads in a row.
const ATTEMPTS: u32 = 8;
const ATTEMPT_PAUSE: Duration = Duration::from_millis(25);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);
/// For so long, all else that the store holds waits for a key that nobody can read.
const PATIENCE: Duration = Duration::from_secs(10 * 60);

/// `since` is when the stream first had to wait for a read that failed.
pub async fn may_give_up(shared: &Shared, database: &Database, key: &[u8], since: Instant) -> bool {
    let (runtime, read) = (&shared.host.runtime, || shared.engine.get(vec![key.to_vec()]));
    for _ in 0..ATTEMPTS {
        match read().await {
            Err(EngineError::Io(_)) => runtime.sleep(ATTEMPT_PAUSE).await,
            outcome => return matches!(outcome, Err(EngineError::Corrupt(_))),
        }
    }
    if runtime.now() - since < PATIENCE && !another_can_read(&shared.host, database, key).await {
        probe("storage: kept a key that no replica could read");
        return false;
    }
    // The other's disk may have answered because the trouble is over, here too.
    matches!(read().await, Err(EngineError::Io(_) | EngineError::Corrupt(_)))
}

async fn another_can_read(host: &Host, database: &Database, key: &[u8]) -> bool {
    let Host { runtime, rpc, .. } = host;
    let present = runtime.timeout(INQUIRY_TIMEOUT, database.run(|tx| tx.read_version()));
    let Ok(Ok(present)) = present.await else { return false };
    // The map cannot be read if its own holders are waiting like this, so those are always asked.
    let shards = database.run(|tx| tx.locations(KeyRange::single(key)));
    let shards = runtime.timeout(INQUIRY_TIMEOUT, shards).await.into_iter().flatten().flatten();
    let mut others = BTreeSet::from_iter(shards.flat_map(|shard| shard.addresses));
    others.extend(host.view.get().iter().flat_map(|view| view.map_holders.iter().cloned()));
    others.remove(host.address());

    let can_read = async |other: &Address| {
        let get = async |version| {
            let get = Get { version, key: Key::copy_from_slice(key) };
            runtime.timeout(INQUIRY_TIMEOUT, rpc.call(other, &get)).await.ok()?.ok()
        };
        match get(present).await {
            // It may be waiting for a key of its own.
            Some(Err(ReadError::Behind(reached))) => matches!(get(reached).await, Some(Ok(_))),
            answer => matches!(answer, Some(Ok(_))),
        }
    };
    join_all(others.iter().map(can_read)).await.contains(&true)
}
