//! Data models built on transactions alone: [`mod@tuple`]s and subspaces, a [`records`] store with
//! indexes and a change log, and a [`queue`].
//!
//! A layer only reads and writes through the transaction that it is given, so any number of
//! layers, and the application's own keys, can change together atomically.

mod client;
mod elements;
pub mod memory;
pub mod queue;
pub mod records;
mod store;

/// FoundationDB's order-preserving encoding of tuples, and subspaces made of it.
pub use foundationdb_tuple as tuple;
#[cfg(doctest)]
#[doc = include_str!("../../../docs/layers.md")]
struct Guide;

pub use elements::packed_elements;
pub use store::{
    Claims, Continuity, Epoch, Error, Restores, Result, Row, Scan, Store, Transaction, range_of,
};
