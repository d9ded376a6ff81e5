//! Crossing between C and Rust: checking pointers on the way in, and stopping panics on the way out.

use std::{
    ffi::{CStr, c_char, c_int},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use super::fdb_error_t;
use crate::{
    error::{Code, Result},
    fork,
    future::FDBFuture,
};

pub fn guarded<T>(body: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(body)).unwrap_or(Err(Code::INTERNAL))
}

/// The body of a function that returns an error number.
pub fn status(body: impl FnOnce() -> Result<()>) -> fdb_error_t {
    guarded(body).err().unwrap_or(Code::SUCCESS).0
}

/// The body of a function that returns a future.
pub fn future(body: impl FnOnce() -> Result<Arc<FDBFuture>>) -> *mut FDBFuture {
    let future = fork::check_usable().and_then(|()| guarded(body));
    Arc::into_raw(future.unwrap_or_else(|code| FDBFuture::ready(Err(code)))).cast_mut()
}

pub unsafe fn handle<'a, T>(pointer: *mut T) -> Result<&'a T> {
    unsafe { pointer.as_ref() }.ok_or(Code::INVALID_CALL)
}

/// Another reference to what a handle points at. Every handle is an `Arc`.
pub unsafe fn share<T>(pointer: *mut T) -> Result<Arc<T>> {
    unsafe {
        handle(pointer)?;
        Arc::increment_strong_count(pointer);
        Ok(Arc::from_raw(pointer))
    }
}

pub unsafe fn destroy<T>(pointer: *mut T) {
    if !pointer.is_null() {
        _ = catch_unwind(AssertUnwindSafe(|| drop(unsafe { Arc::from_raw(pointer) })));
    }
}

pub unsafe fn bytes<'a>(pointer: *const u8, length: c_int) -> Result<&'a [u8]> {
    match usize::try_from(length) {
        Ok(0) => Ok(&[]),
        Ok(length) if !pointer.is_null() => {
            Ok(unsafe { std::slice::from_raw_parts(pointer, length) })
        }
        _ => Err(Code::INVALID_CALL),
    }
}

/// A null pointer reads as empty.
pub unsafe fn string<'a>(pointer: *const c_char) -> &'a [u8] {
    if pointer.is_null() { &[] } else { unsafe { CStr::from_ptr(pointer) }.to_bytes() }
}

/// Fills an output parameter.
pub unsafe fn put<T>(out: *mut T, value: T) -> Result<()> {
    if out.is_null() {
        return Err(Code::INVALID_CALL);
    }
    unsafe { out.write_unaligned(value) };
    Ok(())
}

pub unsafe fn put_handle<T>(out: *mut *mut T, value: T) -> Result<()> {
    let pointer = Arc::into_raw(Arc::new(value)).cast_mut();
    unsafe { put(out, pointer).inspect_err(|_| destroy(pointer)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_an_error() {
        assert_eq!(status(|| panic!("a bug")), Code::INTERNAL.0);
        let failed = unsafe { Arc::from_raw(future(|| panic!("a bug"))) };
        assert_eq!(failed.error(), Err(Code::INTERNAL));
    }
}
