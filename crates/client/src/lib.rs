//! Transactions on a Ledgerline cluster.
//!
//! ```
//! use ledgerline_client::{Database, Result};
//!
//! /// Moves a note to the trash, exactly once, whatever fails on the way.
//! async fn trash(db: &Database, name: &str) -> Result<bool> {
//!     db.run(|tx| async move {
//!         let Some(note) = tx.get(format!("notes/{name}")).await? else { return Ok(false) };
//!         tx.clear(format!("notes/{name}"));
//!         tx.set(format!("trash/{name}"), note);
//!         tx.add("trashed", 1);
//!         Ok(true)
//!     })
//!     .await
//! }
//! ```
//!
//! The semantics are FoundationDB's, because our implementation of its C API sits on this crate.
//!
//! The crate has two halves. `transaction` knows what one transaction means, and nothing of
//! servers. `cluster` knows where the servers are and how they fail, and is shared by all
//! transactions of a [`Database`].

#[cfg(all(doctest, feature = "real"))]
#[doc = include_str!("../../../README.md")]
struct TheReadmesExampleCompiles;

pub mod admin;
mod backoff;
mod change_feed;
pub mod check;
mod cluster;
mod connection;
mod database;
mod error;
pub mod founding;
#[doc(hidden)]
pub mod handover;
mod leaps;
#[cfg(feature = "real")]
mod open;
mod options;
mod position;
mod restore_history;
mod restores;
mod scan;
#[doc(hidden)]
pub mod sites;
mod snapshot;
mod snapshot_check;
mod snapshots;
mod tenants;
mod transaction;
mod withheld;

pub use change_feed::{ChangeFeed, ChangeFeedError};
pub use cluster::Location;
pub use database::Database;
pub use error::{BodyError, Error, ErrorKind, Result};
#[doc(hidden)]
pub use leaps::{LEAP_MIN, Leaps};
pub use ledgerline_protocol::{
    Address, BadPrefetch, ClusterFile, Key, KeyRange, Mutation, MutationKind, Prefetch, Value,
    Version, Versionstamp, Zone, key_after,
    messages::{
        changes::{Changes, Committed, HoldError},
        proxy::Priority,
    },
    snapshots::ListedSnapshot,
    tag::Tag,
    tenants::Tenant,
};
#[cfg(feature = "real")]
pub use open::OpenError;
pub use options::{Options, SystemKeys};
pub use position::{BadPosition, Position};
pub use restore_history::{Continuity, RestoreNotice, Restores};
pub use scan::{KeySelector, Page, Scan};
pub use snapshots::{LazySnapshot, Snapshot};
pub use transaction::{Claims, Epoch, Transaction, Wait};
pub use withheld::Overflow;

/// An operation's result to come. It borrows nothing, so any number can be in flight.
pub type Pending<T> = futures::future::BoxFuture<'static, Result<T>>;
