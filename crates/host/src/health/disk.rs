//! Whether a role can write its disk, for the node's report.

use std::{
    cell::{Cell, RefCell},
    io,
    pin::pin,
    time::Duration,
};

use ledgerline_runtime::{Instant, Runtime, probe};

use super::recent::RecentDelays;

/// A disk that hangs never gives an error, so after this long we give one for it.
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// For a role that has one write under way at a time.
pub struct DiskHealth {
    runtime: Runtime,
    role: &'static str,
    error: RefCell<Option<String>>,
    writing_since: Cell<Option<Instant>>,
    writes: RefCell<RecentDelays>,
}

impl DiskHealth {
    pub fn new(runtime: Runtime, role: &'static str) -> Self {
        let (error, writing_since, writes) = Default::default();
        Self { runtime, role, error, writing_since, writes }
    }

    /// Why the last use of the disk failed, if it did.
    pub fn error(&self) -> Option<String> {
        self.error.borrow().clone()
    }

    /// How long the write that is under way has taken.
    pub fn write_wait(&self) -> Duration {
        self.writing_since.get().map(|since| self.runtime.now() - since).unwrap_or_default()
    }

    pub fn recurring_write(&self) -> Duration {
        self.writes.borrow().recurring(self.runtime.now())
    }

    /// The longest write of the last few seconds, or the one under way.
    pub fn present_write(&self) -> Duration {
        self.writes.borrow().present(self.runtime.now()).max(self.write_wait())
    }

    /// Waits for `write`, however long it takes, and notes how it goes.
    pub async fn watch<T>(&self, write: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut write = pin!(write);
        self.writing_since.set(Some(self.runtime.now()));
        let written = match self.runtime.patiently(HUNG_AFTER, &mut write).await {
            Ok(written) => written,
            Err(_) => {
                probe("node: a write hung");
                self.note(Some(&io::Error::other("a write has hung")));
                write.await
            }
        };
        self.writes.borrow_mut().add(self.write_wait(), self.runtime.now());
        self.writing_since.set(None);
        self.note(written.as_ref().err());
        written
    }

    pub fn note(&self, error: Option<&io::Error>) {
        match (self.error.replace(error.map(ToString::to_string)), error) {
            (None, Some(error)) => tracing::error!(%error, "the {} cannot use its disk", self.role),
            (Some(_), None) => {
                probe("node: a disk healed");
                tracing::info!("the {}'s disk works again", self.role);
            }
            _ => {}
        }
    }
}
