//! Data models built on transactions alone: [`mod@tuple`]s and subspaces, a [`records`] store with
//! indexes and a change log, a [`queue`], leased [`jobs`], a [`counter`] with bounds, and [`blobs`].
//!
//! A layer only reads and writes through the transaction that it is given, so any number of
//! layers, and the application's own keys, can change together atomically. The exceptions are the
//! calls that outlast a transaction, such as building an index or waiting for a job.

mod any_value;
pub mod blobs;
mod client;
pub mod counter;
mod elements;
pub mod jobs;
pub mod memory;
pub mod queue;
pub mod records;
mod store;
mod update;

/// FoundationDB's order-preserving encoding of tuples, and subspaces made of it.
pub use foundationdb_tuple as tuple;
#[cfg(doctest)]
#[doc = include_str!("../../../docs/layers.md")]
struct Guide;

pub use elements::packed_elements;
pub use store::{
    Claims, Continuity, Epoch, Error, Prefetch, Restores, Result, Row, Scan, Store, Transaction,
    range_of,
};
