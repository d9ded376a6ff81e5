//! Placing and lifting the [lock](ledgerline_protocol::locks) that keeps applications out of a range
//! while it is restored.

use std::{sync::Arc, time::Duration};

use ledgerline_client::{Database, Transaction, admin::send_change};
use ledgerline_protocol::{View, messages::control::Configure};

use super::{
    exclusions::end_if_seeded,
    mirrored,
    state::{Restore, Trouble},
};
use crate::{Error, Result, job::as_system};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Once this returns, no application commits to the range, or reads it at a later version.
/// A refusal that may pass shows as the restore's trouble.
pub async fn place(database: &Database, restore: &Restore) -> Result<()> {
    let (id, is_import) = (restore.id, restore.is_import());
    loop {
        let present = database.run(|tx| tx.read_version()).await?;
        let lock = Configure::Lock { id, range: restore.goal.target(), present, is_import };
        let Some(answer) = configure(database, lock).await else { continue };
        let Err(why) = answer else { return Ok(()) };
        let is_paired =
            |view: Arc<View>| view.cluster_state.site().is_some_and(|it| it.is_paired());
        if database.view().get().is_some_and(is_paired) {
            return Err(Error::CannotRestore(why));
        }
        let complain = Restore::update(database, id, async |_, restore| {
            restore.trouble.get_or_insert(Trouble { why: why.clone(), needs_command: false });
            Ok(())
        });
        complain.await?.ok_or(Error::RestoreGone)?;
    }
}

/// Fails if the restore's lock is gone, which only a forced recovery can cause.
pub async fn check_held(database: &Database, id: u64) -> Result<()> {
    let why = "a forced recovery has unlocked the keys, so they may have changed, and the restore must \
        begin again, with --overwrite";
    is_held(database, id).await?.then_some(()).ok_or_else(|| Error::CannotRestore(why.into()))
}

pub async fn is_held(database: &Database, id: u64) -> Result<bool> {
    let is_held = |view: &Option<Arc<View>>| {
        view.iter().any(|it| it.cluster_state.configuration.locks.held().any(|lock| lock.id == id))
    };
    // This process's view may lag. A read version shows that it is in touch with the cluster.
    for _ in 0..ANSWER_TIMEOUT.div_duration_f32(RETRY_AFTER) as u32 {
        database.run(|tx| tx.read_version()).await?;
        if database.view().read(is_held) {
            return Ok(true);
        }
        database.runtime().sleep(RETRY_AFTER).await;
    }
    Ok(false)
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
        let mut restores = Restore::read_all(&tx).await?;
        restores.iter_mut().for_each(|restore| end_if_seeded(database, &tx, restore));
        Ok::<_, Error>((restores, tx.read_version().await?))
    };
    let (restores, at) = as_system(database).try_run(read).await?;
    // A lock may have been lifted at a version that a forced recovery has since dropped.
    for lock in locks.iter().filter(|lock| lock.lifted_at.is_none_or(|lifted| lifted > at)) {
        let is_used =
            restores.iter().any(|restore| restore.id == lock.id && restore.is_unfinished());
        if !is_used && !mirrored::is_ahead(lock.id, at) {
            while configure(database, Configure::Unlock { id: lock.id, at }).await != Some(Ok(())) {
            }
        }
    }
    Ok(())
}

/// The controller's answer, if it gave one. Unless that is yes, this has paused for the next attempt.
async fn configure(database: &Database, change: Configure) -> Option<Result<(), String>> {
    let controller = database.view().wait_for(|view| view.as_ref()?.controller.clone()).await;
    let answer = database
        .runtime()
        .timeout(ANSWER_TIMEOUT, send_change(database.rpc(), &controller, &change));
    let answer = answer.await.ok().and_then(Result::ok);
    if answer != Some(Ok(())) {
        database.runtime().sleep(RETRY_AFTER).await;
    }
    answer
}
