//! Functions that bindings look up but Ledgerline has no feature for. All give error 2108.

use std::ffi::c_int;

use super::{boundary::future, fdb_bool_t, fdb_error_t};
use crate::{database::FDBDatabase, error::Code, future::FDBFuture, transaction::FDBTransaction};

pub struct FDBTenant;

// The Go binding calls these four, so the header must declare them.

/// Unsupported.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_database_open_tenant(
    _database: *mut FDBDatabase,
    _name: *const u8,
    _name_length: c_int,
    _out_tenant: *mut *mut FDBTenant,
) -> fdb_error_t {
    Code::UNSUPPORTED.0
}

/// Unsupported.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_tenant_create_transaction(
    _tenant: *mut FDBTenant,
    _out_transaction: *mut *mut FDBTransaction,
) -> fdb_error_t {
    Code::UNSUPPORTED.0
}

/// Unsupported.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_tenant_destroy(_tenant: *mut FDBTenant) {}

/// Unsupported.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_database_reboot_worker(
    _database: *mut FDBDatabase,
    _address: *const u8,
    _address_length: c_int,
    _check: fdb_bool_t,
    _seconds: c_int,
) -> *mut FDBFuture {
    future(|| Err(Code::UNSUPPORTED))
}

/// Exports symbols that ignore their arguments, which is sound because in C the caller cleans up.
/// The header leaves them out, so a C program that uses one fails to compile.
macro_rules! export {
    ($returns:ty = $result:expr; $($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name() -> $returns {
            $result
        }
    )*};
}

export! { *mut FDBFuture = future(|| Err(Code::UNSUPPORTED));
    fdb_cluster_create_database
    fdb_create_cluster
    fdb_database_blobbify_range
    fdb_database_blobbify_range_blocking
    fdb_database_create_snapshot
    fdb_database_flush_blob_range
    fdb_database_force_recovery_with_data_loss
    fdb_database_list_blobbified_ranges
    fdb_database_purge_blob_granules
    fdb_database_unblobbify_range
    fdb_database_verify_blob_range
    fdb_database_wait_purge_granules_complete
    fdb_tenant_blobbify_range
    fdb_tenant_blobbify_range_blocking
    fdb_tenant_flush_blob_range
    fdb_tenant_get_id
    fdb_tenant_list_blobbified_ranges
    fdb_tenant_purge_blob_granules
    fdb_tenant_unblobbify_range
    fdb_tenant_verify_blob_range
    fdb_tenant_wait_purge_granules_complete
    fdb_transaction_get_blob_granule_ranges
    fdb_transaction_get_mapped_range
    fdb_transaction_get_range_selector
    fdb_transaction_get_total_cost
    fdb_transaction_read_blob_granules_description
    fdb_transaction_summarize_blob_granules
}

export! { fdb_error_t = Code::UNSUPPORTED.0;
    fdb_cluster_set_option
    fdb_future_get_bool
    fdb_future_get_cluster
    fdb_future_get_database
    fdb_future_get_granule_summary_array
    fdb_future_get_keyrange_array
    fdb_future_get_mappedkeyvalue_array
    fdb_future_is_error
    fdb_future_readbg_get_descriptions
    fdb_result_get_bg_mutations_array
    fdb_result_get_keyvalue_array
}

// These return an `FDBResult`, which is only ever passed to the `fdb_result_*` functions.
export! { *mut u8 = std::ptr::dangling_mut();
    fdb_readbg_parse_delta_file
    fdb_readbg_parse_snapshot_file
    fdb_transaction_read_blob_granules
}

export! { () = ();
    fdb_cluster_destroy
    fdb_result_destroy
}
