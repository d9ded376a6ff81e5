use std::ffi::{c_char, c_int, c_void};

use super::{
    boundary::{destroy, guarded, handle, put, share, status},
    fdb_bool_t, fdb_error_t,
};
use crate::{
    answer::{Answer, FDBKey, FDBKeyValue, FDBMappedKeyValue, parts},
    error::Code,
    future::{Callback, FDBFuture},
};

pub type FDBCallback = Option<unsafe extern "C" fn(future: *mut FDBFuture, parameter: *mut c_void)>;

/// Makes the future ready with error 1101, unless it is ready. A cancelled commit may still commit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_cancel(future: *mut FDBFuture) {
    status(|| unsafe { share(future) }.map(FDBFuture::cancel));
}

/// Cancels the future and frees it. A callback that has not run yet still runs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_destroy(future: *mut FDBFuture) {
    unsafe {
        fdb_future_cancel(future);
        destroy(future);
    }
}

/// Ends the use of what one `fdb_future_get_*` call returned. The last such call frees the answer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_release_memory(future: *mut FDBFuture) {
    status(|| unsafe { handle(future) }.map(FDBFuture::release_memory));
}

/// Succeeds even if the future holds an error. Fails in a callback on the network thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_block_until_ready(future: *mut FDBFuture) -> fdb_error_t {
    status(|| unsafe { handle(future) }?.block_until_ready())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_is_ready(future: *mut FDBFuture) -> fdb_bool_t {
    guarded(|| Ok(unsafe { handle(future) }?.is_ready())).unwrap_or(true).into()
}

/// Runs `callback` once the future is ready: here and now, or on the network thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_set_callback(
    future: *mut FDBFuture,
    callback: FDBCallback,
    parameter: *mut c_void,
) -> fdb_error_t {
    status(|| unsafe {
        let callback = Callback { function: callback.ok_or(Code::INVALID_CALL)?, parameter };
        share(future)?.add_callback(callback)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_error(future: *mut FDBFuture) -> fdb_error_t {
    status(|| unsafe { handle(future) }?.error())
}

/// Takes `$picked` from the answer, which must match `$variant`.
macro_rules! pick {
    ($future:expr, $variant:pat => $picked:expr) => {
        handle($future)?.read(|answer| if let $variant = answer { Some($picked) } else { None })?
    };
}
pub(super) use pick;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_int64(
    future: *mut FDBFuture,
    out: *mut i64,
) -> fdb_error_t {
    status(|| unsafe { put(out, pick!(future, Answer::Integer(integer) => *integer)) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_uint64(
    future: *mut FDBFuture,
    out: *mut u64,
) -> fdb_error_t {
    unsafe { fdb_future_get_int64(future, out.cast()) }
}

/// What `fdb_future_get_int64` was called before API version 620.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_version(
    future: *mut FDBFuture,
    out: *mut i64,
) -> fdb_error_t {
    unsafe { fdb_future_get_int64(future, out) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_double(
    future: *mut FDBFuture,
    out: *mut f64,
) -> fdb_error_t {
    status(|| unsafe { put(out, pick!(future, Answer::Real(real) => *real)) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_key(
    future: *mut FDBFuture,
    out_key: *mut *const u8,
    out_length: *mut c_int,
) -> fdb_error_t {
    status(|| unsafe {
        let (key, length) = pick!(future, Answer::Key(key) => parts(key));
        put(out_key, key).and(put(out_length, length))
    })
}

/// Leaves `out_value` and `out_length` alone if the key has no value.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_value(
    future: *mut FDBFuture,
    out_present: *mut fdb_bool_t,
    out_value: *mut *const u8,
    out_length: *mut c_int,
) -> fdb_error_t {
    status(|| unsafe {
        let value = pick!(future, Answer::Value(value) => value.as_deref().map(parts));
        put(out_present, value.is_some().into())?;
        value.map_or(Ok(()), |(value, length)| put(out_value, value).and(put(out_length, length)))
    })
}

/// `out_more` is true if the range may hold rows beyond these.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_keyvalue_array(
    future: *mut FDBFuture,
    out_rows: *mut *const FDBKeyValue,
    out_count: *mut c_int,
    out_more: *mut fdb_bool_t,
) -> fdb_error_t {
    status(|| unsafe {
        let ((rows, count), more) =
            pick!(future, Answer::Rows { rows, more } => (rows.parts(), *more));
        put(out_rows, rows).and(put(out_count, count)).and(put(out_more, more.into()))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_mappedkeyvalue_array(
    future: *mut FDBFuture,
    out_rows: *mut *const FDBMappedKeyValue,
    out_count: *mut c_int,
    out_more: *mut fdb_bool_t,
) -> fdb_error_t {
    status(|| unsafe {
        let ((rows, count), more) =
            pick!(future, Answer::MappedRows { rows, more } => (rows.parts(), *more));
        put(out_rows, rows).and(put(out_count, count)).and(put(out_more, more.into()))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_key_array(
    future: *mut FDBFuture,
    out_keys: *mut *const FDBKey,
    out_count: *mut c_int,
) -> fdb_error_t {
    status(|| unsafe {
        let (keys, count) = pick!(future, Answer::Keys(keys) => keys.parts());
        put(out_keys, keys).and(put(out_count, count))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_future_get_string_array(
    future: *mut FDBFuture,
    out_strings: *mut *mut *const c_char,
    out_count: *mut c_int,
) -> fdb_error_t {
    status(|| unsafe {
        let (strings, count) = pick!(future, Answer::Strings(strings) => strings.parts());
        put(out_strings, strings.cast_mut()).and(put(out_count, count))
    })
}
