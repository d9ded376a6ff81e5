//! What a quarantined store does about a key that it cannot read, when an atomic operation needs it.
//!
//! A value that fails its checksum is gone, and the key becomes a hole in what is held. One that the
//! disk refuses to read may be back later, and this may be its last copy. So it is
//! [deferred](super::store::Deferred), and tried again for as long as it takes.
//!
//! If it cannot be deferred, the stream waits until this replica or another has read it. No timer
//! ever gives it up. A replica does not answer for a key while it asks the others for it, so two
//! cannot each give it up on the other's word.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_host::Host;
use ledgerline_protocol::messages::storage::{Get, ReadError};
use ledgerline_protocol::{Address, Key, KeyRange, atomic};
use ledgerline_runtime::{probe, yield_now};

use super::gate::{self, Case};
use super::shared::Shared;
use super::store::Operations;
use super::window::LATEST;

/// A disk that fails at random seldom fails so many reads in a row.
const ATTEMPTS: u32 = 8;
const ATTEMPT_PAUSE: Duration = Duration::from_millis(25);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVER_EVERY: Duration = Duration::from_millis(500);
/// Each operand may be as large as a value.
const OPERATIONS_AT_ONCE: u64 = 64;

/// Defers or drops `key` if it cannot be read and that is safe. Says whether it has.
pub async fn set_aside(shared: &Shared, database: &Database, key: &[u8]) -> bool {
    let bytes_max = shared.host.settings.deferred_key_bytes_max;
    let (fails_checksum, is_read_elsewhere) = match read(shared, key).await {
        Err(EngineError::Io(_)) if shared.store.borrow_mut().defer(key, bytes_max) => {
            probe("storage: deferred a key that it could not read");
            let key = key.escape_ascii();
            tracing::warn!(%key, "storage cannot read a key, and keeps its atomic operations");
            shared.changed.set(());
            return true;
        }
        Err(EngineError::Io(_)) => {
            shared.doubted_key.replace(Some(key.to_vec()));
            let is_read_elsewhere = is_read_only_elsewhere(shared, database, key).await;
            shared.doubted_key.take();
            (false, is_read_elsewhere)
        }
        outcome => (matches!(outcome, Err(EngineError::Corrupt(_))), false),
    };
    let permit = gate::judge(&Case::BadValue { key, fails_checksum, is_read_elsewhere }).permit();
    let Some(permit) = permit else { return false };
    probe("storage: dropped a key that it could not read");
    shared.store.borrow_mut().drop_ranges(&permit);
    true
}

async fn read(shared: &Shared, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
    let value = shared.engine.get(vec![key.to_vec()]).await?.remove(0);
    shared.check_engine().map(|()| value)
}

/// Keeps trying to read the deferred keys. Never ends.
pub async fn recover_deferred<T>(shared: &Shared) -> T {
    loop {
        let keys = shared.wait_for(|store| {
            let keys = store.deferred.keys();
            (!keys.is_empty()).then(|| keys.clone())
        });
        for (key, Operations { id, .. }) in keys.await {
            if recover(shared, &key, id).await.is_none() {
                shared.host.runtime.sleep(ATTEMPT_PAUSE).await;
            }
        }
        shared.host.runtime.sleep(RECOVER_EVERY).await;
    }
}

/// `None` if something cannot be read, or the key no longer waits for the operations of `id`.
async fn recover(shared: &Shared, key: &[u8], id: u64) -> Option<()> {
    let (mut value, mut done) = (read(shared, key).await.ok()?, 0);
    loop {
        shared.between_entries().await;
        let operations = shared.store.borrow().deferred.keys().get(key).copied();
        let operations = operations.filter(|it| it.id == id)?;
        let end = operations.count.min(done + OPERATIONS_AT_ONCE);
        let row_keys = (done..end).map(|index| operations.row_key(index)).collect();
        for row in read_rows(shared, row_keys).await? {
            let (kind, operand) = Operations::decode_row(&row)?;
            value = atomic::apply(kind, value.as_deref(), operand);
        }
        done = end;
        // The last rows come from the window without a wait, so even a hot key is caught up with.
        let applied = Operations { id, count: done };
        if shared.store.borrow().deferred.keys().get(key) == Some(&applied) {
            shared.store.borrow_mut().recover(key, applied, value);
            return Some(());
        }
        yield_now().await;
    }
}

/// A row of operations never changes, and is in the engine before it leaves the window.
async fn read_rows(shared: &Shared, keys: Vec<Vec<u8>>) -> Option<Vec<Vec<u8>>> {
    let in_window =
        |key: &Vec<u8>| shared.store.borrow().window.get(key, LATEST).flatten().map(<[u8]>::to_vec);
    let mut newer = Vec::from_iter(keys.iter().rev().map_while(in_window));
    newer.reverse();
    let older = match &keys[..keys.len() - newer.len()] {
        [] => Vec::new(),
        older => shared.engine.get(older.to_vec()).await.ok()?,
    };
    shared.check_engine().ok()?;
    older.into_iter().chain(newer.into_iter().map(Some)).collect()
}

async fn is_read_only_elsewhere(shared: &Shared, database: &Database, key: &[u8]) -> bool {
    for _ in 1..ATTEMPTS {
        shared.host.runtime.sleep(ATTEMPT_PAUSE).await;
        if !matches!(read(shared, key).await, Err(EngineError::Io(_))) {
            return false;
        }
    }
    if !is_readable_elsewhere(&shared.host, database, key).await {
        probe("storage: kept a key that no replica could read");
        return false;
    }
    // The other's disk may have answered because the trouble is over, here too.
    matches!(read(shared, key).await, Err(EngineError::Io(_) | EngineError::Corrupt(_)))
}

async fn is_readable_elsewhere(host: &Host, database: &Database, key: &[u8]) -> bool {
    let Host { runtime, rpc, .. } = host;
    let present = runtime.timeout(INQUIRY_TIMEOUT, database.run(|tx| tx.read_version()));
    let Ok(Ok(present)) = present.await else { return false };
    // The map cannot be read if its own holders are waiting like this, so those are always asked.
    let shards = database.run(|tx| tx.locations(KeyRange::single(key)));
    let shards = runtime.timeout(INQUIRY_TIMEOUT, shards).await.ok().and_then(Result::ok);
    let mut others = BTreeSet::new();
    others.extend(host.view.get().iter().flat_map(|view| view.map_holders.iter().cloned()));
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
        matches!(answer, Some(Ok(_)))
    };
    join_all(others.iter().map(ask)).await.contains(&true)
}
