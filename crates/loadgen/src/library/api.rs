//! The part of FoundationDB's C API that the layers need, and its futures as Rust's.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    future::poll_fn,
    task::{Poll, Waker},
};

use ledgerline_layers::{Error, Result};

use super::completions::{Completions, on_ready};

/// A database, a transaction or a future.
pub type Handle = *mut c_void;
type Code = c_int;
type Flag = c_int;
type Data = *const u8;

pub const API_VERSION: c_int = 730;
pub const MUTATION_ADD: c_int = 2;
pub const MUTATION_MIN: c_int = 13;
pub const MUTATION_VERSIONSTAMPED_KEY: c_int = 14;
pub const MUTATION_VERSIONSTAMPED_VALUE: c_int = 15;
pub const MUTATION_COMPARE_AND_CLEAR: c_int = 20;
pub const MUTATION_BOUNDED_ADD: c_int = 200;
pub const CONFLICT_READ: c_int = 0;
pub const CONFLICT_WRITE: c_int = 1;
pub const STREAMING_WANT_ALL: c_int = -2;
pub const OPTION_NEXT_WRITE_NO_CONFLICT: c_int = 30;
pub const OPTION_READ_SYSTEM_KEYS: c_int = 302;
pub const OPTION_TIMEOUT: c_int = 500;
pub const OPTION_READ_LOCK_AWARE: c_int = 702;
pub const OPTION_NEXT_RANGE_READ_PREFETCH: c_int = 9000;
const PREDICATE_NOT_COMMITTED: c_int = 50_002;

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct KeyValue {
    pub key: Data,
    pub key_length: c_int,
    pub value: Data,
    pub value_length: c_int,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct Key {
    pub key: Data,
    pub key_length: c_int,
}

macro_rules! api {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Api {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        impl Api {
            /// # Safety
            ///
            /// The library must implement this API, and never be unloaded.
            pub unsafe fn find(library: &libloading::Library) -> Result<Self, libloading::Error> {
                Ok(Self {
                    $($name: *unsafe { library.get(concat!("fdb_", stringify!($name)).as_bytes()) }?,)*
                })
            }
        }
    };
}

api! {
    select_api_version_impl(c_int, c_int) -> Code;
    get_error(Code) -> *const c_char;
    error_predicate(c_int, Code) -> Flag;
    setup_network() -> Code;
    run_network() -> Code;
    stop_network() -> Code;

    create_database(*const c_char, *mut Handle) -> Code;
    database_destroy(Handle);
    database_create_transaction(Handle, *mut Handle) -> Code;

    transaction_destroy(Handle);
    transaction_set_option(Handle, c_int, Data, c_int) -> Code;
    transaction_get_estimated_range_size_bytes(Handle, Data, c_int, Data, c_int) -> Handle;
    transaction_get_range_split_points(Handle, Data, c_int, Data, c_int, i64) -> Handle;
    transaction_get_read_version(Handle) -> Handle;
    transaction_get(Handle, Data, c_int, Flag) -> Handle;
    transaction_get_range(
        Handle, Data, c_int, Flag, c_int, Data, c_int, Flag, c_int, c_int, c_int, c_int, c_int, Flag, Flag
    ) -> Handle;
    transaction_set(Handle, Data, c_int, Data, c_int);
    transaction_clear(Handle, Data, c_int);
    transaction_clear_range(Handle, Data, c_int, Data, c_int);
    transaction_atomic_op(Handle, Data, c_int, Data, c_int, c_int);
    transaction_add_conflict_range(Handle, Data, c_int, Data, c_int, c_int) -> Code;
    transaction_commit(Handle) -> Handle;
    transaction_get_committed_version(Handle, *mut i64) -> Code;
    transaction_on_error(Handle, Code) -> Handle;

    future_destroy(Handle);
    future_is_ready(Handle) -> Flag;
    future_set_callback(Handle, unsafe extern "C" fn(Handle, *mut c_void), *mut c_void) -> Code;
    future_get_error(Handle) -> Code;
    future_get_int64(Handle, *mut i64) -> Code;
    future_get_value(Handle, *mut Flag, *mut Data, *mut c_int) -> Code;
    future_get_key_array(Handle, *mut *const Key, *mut c_int) -> Code;
    future_get_keyvalue_array(Handle, *mut *const KeyValue, *mut c_int, *mut Flag) -> Code;
}

impl Api {
    pub fn check(&self, code: Code) -> Result<()> {
        if code == 0 {
            return Ok(());
        }
        // SAFETY: both take any code, and the message is a static string.
        let message = unsafe { CStr::from_ptr((self.get_error)(code)) }.to_string_lossy().into();
        let not_committed = unsafe { (self.error_predicate)(PREDICATE_NOT_COMMITTED, code) } != 0;
        Err(Error::Foreign { code, message, not_committed })
    }
}

/// Owns one of the library's futures, and with it the memory of its result.
pub struct Pending {
    api: &'static Api,
    completions: &'static Completions,
    pub handle: Handle,
}

impl Pending {
    /// # Safety
    ///
    /// `handle` must be a future that `api` has just returned.
    pub unsafe fn new(
        api: &'static Api,
        completions: &'static Completions,
        handle: Handle,
    ) -> Self {
        Self { api, completions, handle }
    }

    /// Waits until the future is ready, whether with a result or with an error.
    pub async fn ready(&self) -> Result<()> {
        let mut registered: Option<Waker> = None;
        poll_fn(|cx| {
            // SAFETY: the handle lives as long as `self`.
            if unsafe { (self.api.future_is_ready)(self.handle) } != 0 {
                return Poll::Ready(Ok(()));
            }
            if registered.as_ref().is_none_or(|waker| waker.data() != cx.waker().data()) {
                let ticket = self.completions.ticket(registered.insert(cx.waker().clone()).clone());
                // SAFETY: the callback is called at most once.
                self.api.check(unsafe {
                    (self.api.future_set_callback)(self.handle, on_ready, ticket)
                })?;
            }
            Poll::Pending
        })
        .await
    }

    /// Waits for a future that has no result.
    pub async fn done(self) -> Result<()> {
        self.ready().await?;
        // SAFETY: the future is ready.
        self.api.check(unsafe { (self.api.future_get_error)(self.handle) })
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        // SAFETY: nothing uses the handle after this.
        unsafe { (self.api.future_destroy)(self.handle) }
    }
}
