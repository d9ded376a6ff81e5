//! `ledgerline._native`: the Rust client and layers, for Python. The package around it is in `../ledgerline`, where
//! `_native.pyi` gives each call's types and meaning.
//!
//! This crate converts arguments, results and errors, and holds no rule of any layer. A call polls its future on the
//! caller's thread, so a schema's functions run there too, and the network thread never needs the GIL.

mod arguments;
mod blobs;
mod connection;
mod counter;
mod database;
mod errors;
mod feeds;
mod index;
mod jobs;
mod queue;
mod records;
mod schema;
mod transaction;
mod values;
mod wait;

/// Calls a class that is defined in a Python module of the package.
#[macro_export]
macro_rules! construct {
    ($py:expr, $module:literal, $class:literal, $arguments:expr) => {{
        static CLASS: pyo3::sync::PyOnceLock<Py<pyo3::types::PyType>> =
            pyo3::sync::PyOnceLock::new();
        CLASS
            .import($py, concat!("ledgerline.", $module), $class)
            .and_then(|it| it.call1($arguments))
    }};
}

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        blobs::{Blob, BlobStore, Download, Upload},
        counter::Counter,
        database::{Database, open},
        feeds::{ChangeFeed, RecordFeed},
        index::{Index, Query},
        jobs::{JobQueue, Lease},
        queue::Queue,
        records::RecordStore,
        schema::Schema,
        transaction::{Transaction, Watch},
        values::{pack, unpack},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
