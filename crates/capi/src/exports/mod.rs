//! The C functions. Their comments end up in the header, `include/foundationdb/fdb_c.h`.
//!
//! Safety, for all of them: a handle is null or was made by this library and not yet destroyed,
//! and any other pointer is null or valid for the length that comes with it.
#![allow(non_camel_case_types, reason = "the names are C's")]

mod boundary;
mod cluster;
mod database;
mod future;
mod network;
mod transaction;
mod unsupported;

use std::ffi::c_int;

/// Zero is success.
pub type fdb_error_t = c_int;
pub type fdb_bool_t = c_int;

// Enumerations in the header. Here they are integers, since C may pass any value.
pub type FDBClusterOption = c_int;
pub type FDBConflictRangeType = c_int;
pub type FDBDatabaseOption = c_int;
pub type FDBMutationType = c_int;
pub type FDBNetworkOption = c_int;
pub type FDBStreamingMode = c_int;
pub type FDBTransactionOption = c_int;
