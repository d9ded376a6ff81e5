use std::ffi::c_int;

use ledgerline_client::{Key, KeyRange, KeySelector, MutationKind};

use super::{
    FDBConflictRangeType, FDBMutationType, FDBStreamingMode, FDBTransactionOption,
    boundary::{bytes, destroy, future, handle, put, status},
    fdb_bool_t, fdb_error_t,
};
use crate::{
    answer::Answer,
    error::{Code, Result},
    fork,
    future::FDBFuture,
    range::{Limits, RangeRead},
    transaction::{BOUNDED_ADD, FDBTransaction, Session},
};

/// The body of a function that returns nothing: the transaction remembers any error.
unsafe fn deferring(tr: *mut FDBTransaction, call: impl FnOnce(&mut Session) -> Result<()>) {
    status(|| unsafe { handle(tr) }?.lock().map(|mut tr| tr.change(call)));
}

/// A key, its length, whether it counts itself, and an offset.
type SelectorArguments = (*const u8, c_int, fdb_bool_t, c_int);

unsafe fn selector((key, length, or_equal, offset): SelectorArguments) -> Result<KeySelector> {
    let key = Key::copy_from_slice(unsafe { bytes(key, length) }?);
    Ok(KeySelector { key, or_equal: or_equal != 0, offset })
}

unsafe fn range_read(
    begin: SelectorArguments,
    end: SelectorArguments,
    [rows, bytes, mode, iteration]: [c_int; 4],
    reverse: fdb_bool_t,
) -> Result<RangeRead> {
    let (begin, end) = unsafe { (selector(begin)?, selector(end)?) };
    let limits = Limits::new(rows, bytes, mode, iteration)?;
    Ok(RangeRead { begin, end, limits, reverse: reverse != 0 })
}

fn range(begin: &[u8], end: &[u8]) -> Result<KeyRange> {
    if begin > end {
        return Err(Code::INVERTED_RANGE);
    }
    Ok(KeyRange::new(Key::copy_from_slice(begin), Key::copy_from_slice(end)))
}

/// Its pending futures fail with error 1025, except watches and versionstamps once it has committed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_destroy(tr: *mut FDBTransaction) {
    if fork::is_usable() {
        unsafe { destroy(tr) }
    }
}

/// Pending and later calls fail with error 1025 until the transaction is reset.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_cancel(tr: *mut FDBTransaction) {
    status(|| unsafe { handle(tr) }?.lock().map(|tr| tr.cancel()));
}

/// Like destroying the transaction and creating another.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_reset(tr: *mut FDBTransaction) {
    status(|| unsafe { handle(tr) }?.lock().map(|mut tr| tr.reset()));
}

/// An integer value is eight bytes, little-endian.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_set_option(
    tr: *mut FDBTransaction,
    option: FDBTransactionOption,
    value: *const u8,
    value_length: c_int,
) -> fdb_error_t {
    status(|| unsafe { handle(tr)?.lock()?.set_option(option, bytes(value, value_length)?) })
}

/// Waits for reads in flight. Error 1022 means that the attempt has committed or never will.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_commit(tr: *mut FDBTransaction) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.commit() })
}

/// Waits for the right moment to retry and starts a new attempt, or fails if there must be none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_on_error(
    tr: *mut FDBTransaction,
    error: fdb_error_t,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.on_error(Code(error)) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
    snapshot: fdb_bool_t,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.get(bytes(key, key_length)?, snapshot != 0) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_key(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
    or_equal: fdb_bool_t,
    offset: c_int,
    snapshot: fdb_bool_t,
) -> *mut FDBFuture {
    future(|| unsafe {
        handle(tr)?.lock()?.get_key(selector((key, key_length, or_equal, offset))?, snapshot != 0)
    })
}

/// Reads one batch. A limit of zero is no limit. `iteration` counts batches from 1, in iterator mode.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_range(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    begin_or_equal: fdb_bool_t,
    begin_offset: c_int,
    end: *const u8,
    end_length: c_int,
    end_or_equal: fdb_bool_t,
    end_offset: c_int,
    limit: c_int,
    target_bytes: c_int,
    mode: FDBStreamingMode,
    iteration: c_int,
    snapshot: fdb_bool_t,
    reverse: fdb_bool_t,
) -> *mut FDBFuture {
    future(|| unsafe {
        let begin = (begin, begin_length, begin_or_equal, begin_offset);
        let end = (end, end_length, end_or_equal, end_offset);
        let read = range_read(begin, end, [limit, target_bytes, mode, iteration], reverse)?;
        handle(tr)?.lock()?.get_range(read, snapshot != 0)
    })
}

/// Reads one batch of index entries, each with the rows that `mapper` makes of it. `mapper` is a
/// packed tuple, in which `{K[n]}` and `{V[n]}` stand for elements of an entry's key and value, and
/// a last "{...}" asks for every key with that prefix. It cannot be a snapshot read, nor read what
/// the transaction has written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_mapped_range(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    begin_or_equal: fdb_bool_t,
    begin_offset: c_int,
    end: *const u8,
    end_length: c_int,
    end_or_equal: fdb_bool_t,
    end_offset: c_int,
    mapper: *const u8,
    mapper_length: c_int,
    limit: c_int,
    target_bytes: c_int,
    mode: FDBStreamingMode,
    iteration: c_int,
    snapshot: fdb_bool_t,
    reverse: fdb_bool_t,
) -> *mut FDBFuture {
    future(|| unsafe {
        let begin = (begin, begin_length, begin_or_equal, begin_offset);
        let end = (end, end_length, end_or_equal, end_offset);
        let read = range_read(begin, end, [limit, target_bytes, mode, iteration], reverse)?;
        handle(tr)?.lock()?.get_mapped_range(read, bytes(mapper, mapper_length)?, snapshot != 0)
    })
}

/// Ready once the value has changed. It starts to watch when the transaction commits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_watch(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.watch(bytes(key, key_length)?) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_set(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
    value: *const u8,
    value_length: c_int,
) {
    unsafe {
        deferring(tr, |tr| {
            tr.mutate(MutationKind::Set, bytes(key, key_length)?, bytes(value, value_length)?)
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_clear(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
) {
    unsafe { deferring(tr, |tr| tr.mutate(MutationKind::Clear, bytes(key, key_length)?, &[])) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_clear_range(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    end: *const u8,
    end_length: c_int,
) {
    unsafe {
        deferring(tr, |tr| {
            tr.mutate(
                MutationKind::ClearRange,
                bytes(begin, begin_length)?,
                bytes(end, end_length)?,
            )
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_atomic_op(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
    operand: *const u8,
    operand_length: c_int,
    operation: FDBMutationType,
) {
    unsafe {
        deferring(tr, |tr| {
            use MutationKind::{Clear, ClearRange, Set};
            match operation.try_into().ok().and_then(MutationKind::from_byte) {
                None if operation == BOUNDED_ADD => {
                    tr.add_within(bytes(key, key_length)?, bytes(operand, operand_length)?)
                }
                None | Some(Set | Clear | ClearRange) => Err(Code::INVALID_MUTATION),
                Some(kind) => {
                    tr.mutate(kind, bytes(key, key_length)?, bytes(operand, operand_length)?)
                }
            }
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_add_conflict_range(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    end: *const u8,
    end_length: c_int,
    kind: FDBConflictRangeType,
) -> fdb_error_t {
    status(|| unsafe {
        let (begin, end) = (bytes(begin, begin_length)?, bytes(end, end_length)?);
        let add = match kind {
            _ if begin > end => return Err(Code::INVERTED_RANGE),
            0 => Session::add_read_conflict,
            1 => Session::add_write_conflict,
            _ => return Err(Code::INVALID_CALL),
        };
        handle(tr)?.lock().map(|mut tr| tr.change(|tr| add(tr, begin, end)))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_read_version(
    tr: *mut FDBTransaction,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.read_version() })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_set_read_version(tr: *mut FDBTransaction, version: i64) {
    unsafe { deferring(tr, |tr| tr.set_read_version(version)) }
}

/// Gives -1 unless the transaction has committed writes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_committed_version(
    tr: *mut FDBTransaction,
    out_version: *mut i64,
) -> fdb_error_t {
    status(|| unsafe { put(out_version, handle(tr)?.lock()?.committed_version()) })
}

/// Call it before the commit, and read it with `fdb_future_get_key` after.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_versionstamp(
    tr: *mut FDBTransaction,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.versionstamp() })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_approximate_size(
    tr: *mut FDBTransaction,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.approximate_size() })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_estimated_range_size_bytes(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    end: *const u8,
    end_length: c_int,
) -> *mut FDBFuture {
    future(|| unsafe {
        handle(tr)?
            .lock()?
            .estimated_size(range(bytes(begin, begin_length)?, bytes(end, end_length)?)?)
    })
}

/// The points include `begin` and `end`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_range_split_points(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    end: *const u8,
    end_length: c_int,
    chunk_bytes: i64,
) -> *mut FDBFuture {
    unsafe {
        fdb_transaction_get_range_split_points_with_limit(
            tr,
            begin,
            begin_length,
            end,
            end_length,
            chunk_bytes,
            -1,
        )
    }
}

/// At most `limit` points besides `begin` and `end`. A negative limit is none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_range_split_points_with_limit(
    tr: *mut FDBTransaction,
    begin: *const u8,
    begin_length: c_int,
    end: *const u8,
    end_length: c_int,
    chunk_bytes: i64,
    limit: c_int,
) -> *mut FDBFuture {
    future(|| unsafe {
        let limit = limit.try_into().unwrap_or(usize::MAX);
        let range = range(bytes(begin, begin_length)?, bytes(end, end_length)?)?;
        handle(tr)?.lock()?.split_points(range, chunk_bytes.max(1) as u64, limit)
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_transaction_get_addresses_for_key(
    tr: *mut FDBTransaction,
    key: *const u8,
    key_length: c_int,
) -> *mut FDBFuture {
    future(|| unsafe { handle(tr)?.lock()?.addresses(bytes(key, key_length)?) })
}

/// Always zero: Ledgerline does not throttle by tag.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_transaction_get_tag_throttled_duration(
    _tr: *mut FDBTransaction,
) -> *mut FDBFuture {
    future(|| Ok(FDBFuture::ready(Ok(Answer::Real(0.0)))))
}
