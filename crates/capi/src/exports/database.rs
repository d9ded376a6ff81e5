use std::{
    ffi::{OsStr, c_char, c_int},
    os::unix::ffi::OsStrExt,
    sync::Arc,
};

use super::{
    FDBDatabaseOption,
    boundary::{bytes, destroy, future, guarded, handle, put_handle, share, status, string},
    fdb_error_t,
};
use crate::{
    answer::Answer, connection::Source, database::FDBDatabase, error::Result, fork,
    future::FDBFuture, transaction::FDBTransaction,
};

/// Spells "Ledgerline", nearly, and is far from any of FoundationDB's.
const SERVER_PROTOCOL: u64 = 0x1_ed6e_711e;

/// After a `fork`, a database's locks may be held by a thread that is gone.
unsafe fn usable(database: *mut FDBDatabase) -> Result<Arc<FDBDatabase>> {
    fork::check_usable().and_then(|()| unsafe { share(database) })
}

/// Without a path, tries $FDB_CLUSTER_FILE, ./ledgerline.cluster, ./fdb.cluster and
/// /etc/foundationdb/fdb.cluster. It does not wait for the cluster, and a bad file fails only
/// its transactions.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_create_database(
    cluster_file_path: *const c_char,
    out_database: *mut *mut FDBDatabase,
) -> fdb_error_t {
    status(|| unsafe {
        let path = OsStr::from_bytes(string(cluster_file_path));
        put_handle(out_database, FDBDatabase::open(Source::File(path.into()))?)
    })
}

/// `connection_string` is what a cluster file holds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_create_database_from_connection_string(
    connection_string: *const c_char,
    out_database: *mut *mut FDBDatabase,
) -> fdb_error_t {
    status(|| unsafe {
        let source = Source::ConnectionString(string(connection_string).into());
        put_handle(out_database, FDBDatabase::open(source)?)
    })
}

/// Its transactions keep working.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_database_destroy(database: *mut FDBDatabase) {
    if fork::is_usable() {
        unsafe { destroy(database) }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_database_set_option(
    database: *mut FDBDatabase,
    option: FDBDatabaseOption,
    value: *const u8,
    value_length: c_int,
) -> fdb_error_t {
    status(|| unsafe { usable(database)?.set_option(option, bytes(value, value_length)?) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_database_create_transaction(
    database: *mut FDBDatabase,
    out_transaction: *mut *mut FDBTransaction,
) -> fdb_error_t {
    status(|| unsafe { put_handle(out_transaction, FDBTransaction::new(usable(database)?)) })
}

/// From 0, idle, to 1, saturated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_database_get_main_thread_busyness(database: *mut FDBDatabase) -> f64 {
    guarded(|| Ok(unsafe { usable(database) }?.busyness())).unwrap_or(0.0)
}

/// JSON, to be read with `fdb_future_get_key`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_database_get_client_status(
    database: *mut FDBDatabase,
) -> *mut FDBFuture {
    future(|| {
        let status = unsafe { handle(database) }?.client_status();
        FDBFuture::detached(async { Ok(Answer::Key(status.await.into())) })
    })
}

/// Ready once the protocol differs from `expected`. Ledgerline reports a constant.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_database_get_server_protocol(
    _database: *mut FDBDatabase,
    expected: u64,
) -> *mut FDBFuture {
    future(|| match expected {
        SERVER_PROTOCOL => FDBFuture::detached(std::future::pending()),
        _ => Ok(FDBFuture::ready(Ok(Answer::Integer(SERVER_PROTOCOL as i64)))),
    })
}
