//! Placing and lifting the [lock](ledgerline_protocol::locks) that keeps applications out of a range
//! while it is restored.

use std::{sync::Arc, time::Duration};

use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::{
    KeyRange, View,
    messages::{control::Configure, storage::Digest},
};

use super::state::Restore;
use crate::{Error, Result, job::as_system};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Once this returns, no application commits to the range, or reads it at a later version.
pub async fn place(database: &Database, restore: &Restore) -> Result<()> {
    loop {
        let present = database.run(|tx| tx.read_version()).await?;
        let lock = Configure::Lock { id: restore.id, range: restore.goal.target(), present };
        if configure(database, lock).await {
            return Ok(());
        }
    }
}

/// Fails if the restore's lock is gone, which only a forced recovery can cause.
pub async fn check_held(database: &Database, id: u64) -> Result<()> {
    let is_held = |view: &Option<Arc<View>>| {
        view.iter().any(|it| it.cluster_state.configuration.locks.held().any(|lock| lock.id == id))
    };
    // This process's view may lag. A read version shows that it is in touch with the cluster.
    for _ in 0..ANSWER_TIMEOUT.div_duration_f32(RETRY_AFTER) as u32 {
        database.run(|tx| tx.read_version()).await?;
        if database.view().read(is_held) {
            return Ok(());
        }
        database.runtime().sleep(RETRY_AFTER).await;
    }
    Err(Error::CannotRestore(
        "a forced recovery has unlocked the keys, so they may have changed, and the restore must \
         begin again, with --overwrite"
            .into(),
    ))
}

/// Lifts the locks of restores that have ended or are gone.
pub async fn lift_unused_locks(database: &Database) -> Result<()> {
    let Some(view) = database.view().get() else { return Ok(()) };
    let locks = &view.cluster_state.configuration.locks.0;
    if locks.is_empty() {
        return Ok(());
    }
    // A restore is recorded before it is locked, so one that is missing from this later read is gone.
    let read = async |tx: Transaction| {
        Ok::<_, Error>((Restore::read_all(&tx).await?, tx.read_version().await?))
    };
    let (restores, at) = as_system(database).try_run(read).await?;
    // A lock may have been lifted at a version that a forced recovery has since dropped.
    for lock in locks.iter().filter(|lock| lock.lifted_at.is_none_or(|lifted| lifted > at)) {
        if !restores.iter().any(|restore| restore.id == lock.id && restore.is_unfinished()) {
            while !configure(database, Configure::Unlock { id: lock.id, at }).await {}
        }
    }
    Ok(())
}

/// Whether the controller has made the change. If not, it has paused for the next attempt.
async fn configure(database: &Database, change: Configure) -> bool {
    let controller = database.view().wait_for(|view| view.as_ref()?.controller.clone()).await;
    let answer =
        database.runtime().timeout(ANSWER_TIMEOUT, database.rpc().call(&controller, &change));
    let is_done = matches!(answer.await, Ok(Ok(Ok(()))));
    if !is_done {
        database.runtime().sleep(RETRY_AFTER).await;
    }
    is_done
}

/// Whether a locked range has no rows. It cannot be scanned, so its replicas are asked to count them.
pub async fn is_empty(database: &Database, mut rest: KeyRange) -> Result<bool> {
    let runtime = database.runtime();
    while !rest.is_empty() {
        let find = async |tx: Transaction| {
            Ok((tx.first_locations(rest.clone(), 1).await?.remove(0), tx.read_version().await?))
        };
        let (shard, version) = database.run(find).await?;
        let range = shard.range.intersection(&rest).expect("it is the range's first shard");
        let replica = &shard.addresses[runtime.random_below(shard.addresses.len())];
        let digest = database.rpc().call(replica, &Digest { version, range });
        match runtime.timeout(REPLICA_TIMEOUT, digest).await {
            Ok(Ok(Ok(digest))) if digest.rows > 0 => return Ok(false),
            Ok(Ok(Ok(digest))) => rest.begin = digest.end,
            _ => runtime.sleep(RETRY_AFTER).await,
        }
    }
    Ok(true)
}
