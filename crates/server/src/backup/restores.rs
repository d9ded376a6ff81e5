//! The leader's side of restores: it drives each one that runs, and gives its parts to workers.

use std::{cell::RefCell, collections::BTreeSet, convert::Infallible, future::pending};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_backup::{
    Catalog, Result,
    restore::{self, Restore, Trouble},
};
use ledgerline_host::settings::WATCH_POLL;
use ledgerline_protocol::messages::backup::{RunTask, Task, TaskReport};
use ledgerline_runtime::race;

use super::{
    Backup, RETRY_AFTER,
    workers::{Placement, Workers},
};

impl Backup {
    pub(super) async fn lead_restores(&self) -> Infallible {
        let (workers, led) = (&Workers::new(self.host.clone()), &RefCell::new(BTreeSet::new()));
        let (runtime, mut leading) = (&self.host.runtime, FuturesUnordered::new());
        let mut news = None;
        loop {
            let look = async {
                if let Some(news) = news.take() {
                    // A restore that is resumed just as its driver ends brings no further news.
                    let limit = if led.borrow().is_empty() { WATCH_POLL } else { RETRY_AFTER };
                    runtime.timeout(limit, news).await.unwrap_or(Ok(()))?;
                }
                restore::lift_unused_locks(&self.database).await?;
                restore::watch(&self.database).await
            };
            let lead = async {
                while leading.next().await.is_some() {}
                pending().await
            };
            match race(look, lead).await {
                Ok((restores, changed)) => {
                    news = Some(changed);
                    let is_new = |it: &Restore| it.needs_driver() && led.borrow_mut().insert(it.id);
                    leading.extend(restores.into_iter().filter(is_new).map(async |restore| {
                        self.lead(&restore, workers).await;
                        led.borrow_mut().remove(&restore.id);
                    }));
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot read the cluster's restores");
                    runtime.sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Returns once the restore runs no more.
    async fn lead(&self, restore: &Restore, workers: &Workers) {
        let mut restore = restore.clone();
        loop {
            let open = async {
                Catalog::load(self.open(&restore.place, restore.goal.backup).await?).await
            };
            let (outcome, needs_command) = match open.await {
                Ok(catalog) => (self.drive(&restore, &catalog, workers).await, false),
                Err(error) => (Err(error), true),
            };
            let Err(error) = outcome else { return };
            let trouble =
                Trouble { why: format!("{}: {error}", self.host.address()), needs_command };
            match restore::note_trouble(&self.database, restore.id, Some(trouble)).await {
                Ok(None) => return,
                Ok(Some(current)) => restore = current,
                Err(_) => {}
            }
            workers.forget_failures();
            self.host.runtime.sleep(RETRY_AFTER).await;
        }
    }

    async fn drive(&self, restore: &Restore, catalog: &Catalog, workers: &Workers) -> Result<()> {
        restore::note_trouble(&self.database, restore.id, None).await?;
        workers.survey().await;
        let run_part = async |part| {
            let task = Task::Restore { id: restore.id, part };
            let request = RunTask { place: restore.place.clone(), backup: catalog.id().0, task };
            loop {
                workers.survey().await;
                let mut task = workers.start(&request, Placement::AnyNode);
                loop {
                    match task.next().await {
                        Ok(TaskReport::Done) => return Ok(()),
                        Ok(_) => {}
                        Err(failure) => break workers.on_failure(failure)?,
                    }
                }
            }
        };
        let (workers, memory_bytes) = (workers.available(), self.restore_memory_bytes());
        restore::drive(&self.database, catalog, restore.id, workers, memory_bytes, run_part).await
    }
}
