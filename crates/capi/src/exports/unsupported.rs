//! Functions for features that Ledgerline leaves out. Bindings link to them, so they exist, and
//! `include/foundationdb/fdb_c_unsupported.h` declares them. All give error 2108.

use std::sync::Once;

use super::{boundary::future, fdb_error_t};
use crate::{error::Code, future::FDBFuture};

/// Exports symbols that ignore their arguments, which is sound because in C the caller cleans up.
macro_rules! export {
    ($returns:ty = $result:expr; $($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name() -> $returns {
            static EXPLAINED: Once = Once::new();
            // The error's text cannot say which call it was.
            EXPLAINED.call_once(|| {
                eprintln!("libfdb_c: Ledgerline does not support {}", stringify!($name));
            });
            $result
        }
    )*};
}

export! { *mut FDBFuture = future(|| Err(Code::UNSUPPORTED));
    fdb_cdc_consumer_acknowledge
    fdb_cdc_consumer_consume
    fdb_database_blobbify_range
    fdb_database_blobbify_range_blocking
    fdb_database_create_cdc_consumer
    fdb_database_create_snapshot
    fdb_database_flush_blob_range
    fdb_database_force_recovery_with_data_loss
    fdb_database_list_blobbified_ranges
    fdb_database_list_cdc_streams
    fdb_database_purge_blob_granules
    fdb_database_reboot_worker
    fdb_database_register_cdc_stream
    fdb_database_remove_cdc_stream
    fdb_database_resume_cdc_consumer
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
    fdb_transaction_get_range_selector
    fdb_transaction_get_total_cost
    fdb_transaction_read_blob_granules_description
    fdb_transaction_summarize_blob_granules
}

export! { fdb_error_t = Code::UNSUPPORTED.0;
    fdb_cdc_consumer_get_position
    fdb_database_open_tenant
    fdb_future_get_bool
    fdb_future_get_cdc_consumer
    fdb_future_get_cdc_stream_info_array
    fdb_future_get_cdc_versioned_mutations
    fdb_future_get_granule_summary_array
    fdb_future_get_keyrange_array
    fdb_future_is_error
    fdb_future_readbg_get_descriptions
    fdb_result_get_bg_mutations_array
    fdb_result_get_keyvalue_array
    fdb_tenant_create_transaction
}

// These return an `FDBResult`, which is only ever passed to the `fdb_result_*` functions.
export! { *mut u8 = std::ptr::dangling_mut();
    fdb_readbg_parse_delta_file
    fdb_readbg_parse_snapshot_file
    fdb_transaction_read_blob_granules
}

export! { () = ();
    fdb_cdc_consumer_destroy
    fdb_result_destroy
    fdb_tenant_destroy
}
