//! Before API version 610, a program opened a cluster, and then that cluster's one database.

use std::{
    ffi::{OsStr, c_char, c_int},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::Arc,
};

use super::{
    FDBClusterOption,
    boundary::{bytes, destroy, future, handle, put, put_handle, status, string},
    fdb_error_t,
    future::pick,
};
use crate::{
    answer::Answer, connection::Source, database::FDBDatabase, error::Code, future::FDBFuture,
};

pub struct FDBCluster(PathBuf);

/// For API versions below 610. Later ones use `fdb_create_database`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_create_cluster(cluster_file_path: *const c_char) -> *mut FDBFuture {
    let path = OsStr::from_bytes(unsafe { string(cluster_file_path) });
    future(|| Ok(FDBFuture::ready(Ok(Answer::Cluster(path.into())))))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_cluster(
    future: *mut FDBFuture,
    out_cluster: *mut *mut FDBCluster,
) -> fdb_error_t {
    status(|| unsafe {
        put_handle(out_cluster, pick!(future, Answer::Cluster(path) => FDBCluster(path.clone())))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_cluster_destroy(cluster: *mut FDBCluster) {
    unsafe { destroy(cluster) }
}

/// There have never been any cluster options.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_cluster_set_option(
    _cluster: *mut FDBCluster,
    _option: FDBClusterOption,
    _value: *const u8,
    _value_length: c_int,
) -> fdb_error_t {
    Code::SUCCESS.0
}

/// `name` must be "DB".
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_cluster_create_database(
    cluster: *mut FDBCluster,
    name: *const u8,
    name_length: c_int,
) -> *mut FDBFuture {
    future(|| unsafe {
        if bytes(name, name_length)? != b"DB" {
            return Err(Code::INVALID_DATABASE_NAME);
        }
        let database = FDBDatabase::open(Source::File(handle(cluster)?.0.clone()))?;
        Ok(FDBFuture::ready(Ok(Answer::Database(Arc::new(database)))))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_database(
    future: *mut FDBFuture,
    out_database: *mut *mut FDBDatabase,
) -> fdb_error_t {
    status(|| unsafe {
        let database = pick!(future, Answer::Database(database) => database.clone());
        let pointer = Arc::into_raw(database).cast_mut();
        put(out_database, pointer).inspect_err(|_| destroy(pointer))
    })
}
