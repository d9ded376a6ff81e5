//! Backups: what one is made of, and how to verify, expire and restore it. The server has the
//! leader and the workers that write one.
//!
//! No transaction lasts long enough to read everything, so a *snapshot* is many *range files*, each
//! with some keys as of its own version. Beside the snapshots, *log files* have every committed
//! mutation. To restore version V, take a snapshot that ended by V, and apply to each of its files
//! exactly the mutations above that file's version and up to V. Atomic operations make "exactly"
//! necessary: none may be applied twice.
//!
//! - [`data_file`] and [`manifest`] are what is stored. A [`Repository`] reads and writes them.
//! - A [`Catalog`] is a manifest as a reader sees it: what can be restored, and from which files.
//! - [`job`] is the cluster's side: the keys by which an operator and the worker talk.
//! - [`restore`] loads a backup into a cluster, through ordinary transactions.
//!
//! Like the roles, this crate sees no real clock or store, so the simulator runs it.

mod catalog;
mod cipher;
mod clock;
pub mod compare;
pub mod data_file;
mod error;
mod half_written;
pub mod job;
mod layout;
mod locked;
pub mod manifest;
pub mod page_size;
pub mod parts;
pub mod repository;
pub mod restore;
pub mod tenants;

pub use catalog::Catalog;
pub use clock::Clock;
pub use error::{Damage, Error, Result};
use futures::FutureExt;
pub use ledgerline_protocol::messages::backup::Place;
use ledgerline_runtime::Runtime;
pub use repository::{Repository, Writer};

/// Starts `work` as a task of its own, so that it can have another core. Dropping the result ends it.
fn spawned<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    runtime: &Runtime,
    work: F,
) -> impl Future<Output = T> + use<T, F> {
    let (task, result) = work.remote_handle();
    runtime.spawn(task);
    result
}
