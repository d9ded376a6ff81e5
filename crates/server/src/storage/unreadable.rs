//! When a quarantined store may give up a key that it cannot read, to go on with the stream.
//!
//! A value that fails its checksum is gone. One that the disk refuses to read may be back in a moment,
//! and disks that share a cause of trouble refuse it on every replica at once. If each gave the key up,
//! it would be lost. So that is done only once another replica has read it, or when for a long time no
//! other has seemed to be waiting for it too.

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
/// For so long, all else that the store holds waits for a key that nobody else seems to have.
const PATIENCE: Duration = Duration::from_secs(10 * 60);

/// What another replica says of a key. Of several answers, the greatest counts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Elsewhere {
    NotFound,
    MayBeAwaited,
    Readable,
}

/// `since` is when the stream first had to wait for a read that failed, or when another replica last
/// seemed to wait too.
pub async fn may_give_up(
    shared: &Shared,
    database: &Database,
    key: &[u8],
    since: &mut Instant,
) -> bool {
    let (runtime, read) = (&shared.host.runtime, || shared.engine.get(vec![key.to_vec()]));
    for _ in 0..ATTEMPTS {
        match read().await {
            Err(EngineError::Io(_)) => runtime.sleep(ATTEMPT_PAUSE).await,
            outcome => return matches!(outcome, Err(EngineError::Corrupt(_))),
        }
    }
    let elsewhere = ask_others(&shared.host, database, key).await;
    if elsewhere == Elsewhere::MayBeAwaited {
        *since = runtime.now();
    }
    if elsewhere != Elsewhere::Readable && runtime.now() - *since < PATIENCE {
        probe("storage: kept a key that no replica could read");
        return false;
    }
    // The other's disk may have answered because the trouble is over, here too.
    matches!(read().await, Err(EngineError::Io(_) | EngineError::Corrupt(_)))
}

async fn ask_others(host: &Host, database: &Database, key: &[u8]) -> Elsewhere {
    let Host { runtime, rpc, .. } = host;
    let present = runtime.timeout(INQUIRY_TIMEOUT, database.run(|tx| tx.read_version()));
    let Ok(Ok(present)) = present.await else { return Elsewhere::MayBeAwaited };
    // The map cannot be read if its own holders are waiting like this, so those are always asked.
    let shards = database.run(|tx| tx.locations(KeyRange::single(key)));
    let shards = runtime.timeout(INQUIRY_TIMEOUT, shards).await.ok().and_then(Result::ok);
    let mut others = BTreeSet::new();
    others.extend(host.view.get().iter().flat_map(|view| view.map_holders.iter().cloned()));
    let holds_map = others.contains(host.address());
    // Any other server can wait until the map is back, and tells it whom to ask.
    let unasked =
        if shards.is_some() || holds_map { Elsewhere::NotFound } else { Elsewhere::MayBeAwaited };
    others.extend(shards.into_iter().flatten().flat_map(|shard| shard.addresses));
    others.remove(host.address());

    let ask = async |other: &Address| {
        let get = async |version| {
            let get = Get { version, key: Key::copy_from_slice(key) };
            runtime.timeout(INQUIRY_TIMEOUT, rpc.call(other, &get)).await.ok()?.ok()
        };
        let answer = match get(present).await {
            // It may be waiting for a key of its own.
            Some(Err(ReadError::Behind(reached))) => get(reached).await,
            answer => answer,
        };
        match answer {
            Some(Ok(_)) => Elsewhere::Readable,
            Some(Err(ReadError::Overloaded)) => Elsewhere::MayBeAwaited,
            _ => Elsewhere::NotFound,
        }
    };
    join_all(others.iter().map(ask)).await.into_iter().fold(unasked, Ord::max)
}
