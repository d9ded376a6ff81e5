//! Keeps searches for commits from starving the log.
//!
//! Any client can have a proxy ask for a search of all that the log keeps. Most searches are short,
//! and find their batches in memory. The others go a *step* at a time, one search after another, and
//! leave the disk and the thread alone for as long as they have used them.

use std::{cell::Cell, time::Duration};

use ledgerline_runtime::{Instant, Runtime};
use tokio::sync::{Mutex, MutexGuard};

/// The ids that the searches under way may name together. Further ones are dropped, and the proxy
/// makes do with other logs, or its client asks again.
const IDS_MAX: usize = 1 << 18;
/// A search counts as this many ids, however few it names.
const SEARCH_IDS_MIN: usize = 256;
/// Shorter rests are added up, since a sleep cannot be much shorter.
const REST_MIN: Duration = Duration::from_millis(2);
/// A step that took longer has waited for a sick disk, which is no reason to wait again.
const REST_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Searches {
    ids: Cell<usize>,
    /// The line for steps, and until when they should rest.
    rest_until: Mutex<Instant>,
}

/// Counts a search until it is dropped.
pub(super) struct Admitted<'a> {
    searches: &'a Searches,
    ids: usize,
}

/// Keeps other steps waiting until it is dropped.
pub(super) struct Step<'a> {
    runtime: &'a Runtime,
    began: Instant,
    rest_until: MutexGuard<'a, Instant>,
}

impl Searches {
    pub fn admit(&self, ids: usize) -> Option<Admitted<'_>> {
        let ids = ids.max(SEARCH_IDS_MIN);
        (self.ids.get() + ids <= IDS_MAX).then(|| {
            self.ids.update(|all| all + ids);
            Admitted { searches: self, ids }
        })
    }

    pub async fn step<'a>(&'a self, runtime: &'a Runtime) -> Step<'a> {
        let rest_until = self.rest_until.lock().await;
        let rest = *rest_until - runtime.now();
        if rest >= REST_MIN {
            runtime.sleep(rest).await;
        }
        Step { runtime, began: runtime.now(), rest_until }
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.searches.ids.update(|all| all - self.ids);
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        let (took, owed) = (self.runtime.now() - self.began, *self.rest_until - self.began);
        *self.rest_until = self.began + took + REST_MAX.min(owed + took);
    }
}
