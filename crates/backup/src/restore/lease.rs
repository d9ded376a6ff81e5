//! Telling a restore that runs from one that was cut short.
//!
//! A command renews a key every second, from before it verifies until it ends. Another command waits
//! for that key to fall silent, and is refused if it does not. The lease only prevents accidents:
//! the [`Checkpoint`] keeps a command that has lost it from writing beside its successor.

use std::{convert::Infallible, time::Duration};

use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::Version;
use ledgerline_runtime::race;

use super::{Checkpoint, Goal, checkpoint::settle};
use crate::{Error, Result, job::as_system};

/// The holder's id and the version of its last renewal, each in eight bytes, big-endian.
const LEASE_KEY: &[u8] = b"\xff/restore/lease";
const RENEW_EVERY: Duration = Duration::from_secs(1);
const EXPIRES_AFTER: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(100);

/// A restore that has begun to change its keys, and has not ended.
pub struct Unfinished {
    pub goal: Goal,
    /// Whether some command has just renewed the lease.
    pub is_running: bool,
}

pub async fn unfinished(database: &Database) -> Result<Option<Unfinished>> {
    let read = async |tx: Transaction| {
        let (lease, present) = (Lease::read(&tx).await?, tx.read_version().await?);
        let is_running = lease.is_some_and(|lease| !lease.has_expired(present));
        Ok(Checkpoint::read(&tx).await?.map(|it| Unfinished { goal: it.goal, is_running }))
    };
    as_system(database).try_run(read).await
}

/// Does `work` while holding the lease. Fails at once if another command has it.
pub async fn with_lease<T>(
    database: &Database,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (database, holder) = (&as_system(database), database.runtime().random());
    acquire(database, holder).await?;
    let outcome = race(work, async { match keep_renewing(database, holder).await {} }).await;
    let release = database.try_run(async |tx| {
        if Lease::read(&tx).await?.is_some_and(|lease| lease.holder == holder) {
            tx.clear(LEASE_KEY);
        }
        Ok::<_, Error>(())
    });
    // A lease that is not released expires.
    _ = database.runtime().timeout(EXPIRES_AFTER, release).await;
    outcome
}

async fn acquire(database: &Database, holder: u64) -> Result<()> {
    let (runtime, first) =
        (database.runtime(), settle(database, async |tx| Lease::read(&tx).await));
    let (first, since) = (first.await?, runtime.now());
    let try_to_take = async |tx: Transaction| {
        if let Some(lease) = Lease::read(&tx).await?.filter(|lease| lease.holder != holder) {
            if Some(lease) != first {
                return Err(Error::RestoreRunning);
            }
            // Versions stand still in an outage and a restore makes them leap, so time must pass too.
            if !lease.has_expired(tx.read_version().await?) || runtime.now() - since < EXPIRES_AFTER
            {
                return Ok(false);
            }
        }
        Lease::write(&tx, holder).await.map(|()| true)
    };
    while !settle(database, try_to_take).await? {
        runtime.sleep(POLL_EVERY).await;
    }
    Ok(())
}

async fn keep_renewing(database: &Database, holder: u64) -> Infallible {
    loop {
        database.runtime().sleep(RENEW_EVERY).await;
        let renew = async |tx: Transaction| match Lease::read(&tx).await? {
            Some(lease) if lease.holder != holder => Ok(()),
            _ => Lease::write(&tx, holder).await,
        };
        // The work meets the same errors, and reports them.
        _ = database.try_run(renew).await;
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Lease {
    holder: u64,
    renewed: Version,
}

impl Lease {
    async fn read(tx: &Transaction) -> Result<Option<Self>> {
        Ok(tx.get(LEASE_KEY).await?.and_then(|value| {
            let [holder, renewed] = [*value.first_chunk()?, *value.last_chunk()?];
            let [holder, renewed] = [holder, renewed].map(u64::from_be_bytes);
            Some(Self { holder, renewed: Version(renewed) })
        }))
    }

    async fn write(tx: &Transaction, holder: u64) -> Result<()> {
        tx.set(LEASE_KEY, [holder, tx.read_version().await?.0].map(u64::to_be_bytes).concat());
        Ok(())
    }

    fn has_expired(self, present: Version) -> bool {
        present.time_since(self.renewed) >= EXPIRES_AFTER
    }
}
