//! `libfdb_c.so`: FoundationDB's C API, as a thin layer over [`ledgerline_client`].
//!
//! `exports` holds the C functions, which only check and convert arguments. The other modules add
//! what that API promises and the Rust client has no use for: futures with callbacks, cancellation,
//! numbered options, special keys. Reads, writes, conflicts and retries are all the client's.
//!
//! A call does its work on the caller's thread, so writes wake nobody. Only what must wait for the
//! cluster becomes a task on the network thread, which the program lends us in `fdb_run_network`.
#![allow(unsafe_code, reason = "this is the C boundary")]

mod answer;
mod attempt;
mod connection;
mod database;
mod error;
mod exports;
mod fork;
mod future;
#[cfg(test)]
mod header;
mod linger;
mod mapped_range;
mod network;
mod options;
mod range;
mod settings;
mod snapshots;
mod special_keys;
mod stamped_keys;
mod status;
mod system_keys;
mod tasks;
mod trace;
mod transaction;
mod work;

use std::alloc::System;

use ledgerline_runtime::real::BlockCache;

#[global_allocator]
static ALLOCATOR: BlockCache<System> = BlockCache(System);
