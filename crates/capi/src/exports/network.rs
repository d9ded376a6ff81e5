use std::ffi::{CStr, c_char, c_int, c_void};

use super::{
    FDBNetworkOption,
    boundary::{bytes, status},
    fdb_bool_t, fdb_error_t,
};
use crate::{
    error::Code,
    network::{self, API_VERSIONS, Hook, Network},
    options,
};

/// Version, source and protocol, in the shape that tools parse.
const CLIENT_VERSION: &CStr = c"7.3.0,ledgerline,1ed6e711e";

#[unsafe(no_mangle)]
pub extern "C" fn fdb_get_error(code: fdb_error_t) -> *const c_char {
    Code(code).description().as_ptr()
}

/// `predicate` is an `FDBErrorPredicate`.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_error_predicate(predicate: c_int, code: fdb_error_t) -> fdb_bool_t {
    let test = match predicate {
        50000 => Code::is_retryable,
        50001 => Code::is_maybe_committed,
        50002 => Code::is_retryable_not_committed,
        _ => return 0,
    };
    test(Code(code)).into()
}

/// Call it through `fdb_select_api_version`, once, before anything else.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_select_api_version_impl(
    version: c_int,
    header_version: c_int,
) -> fdb_error_t {
    status(|| network::select_api_version(version, header_version))
}

#[unsafe(no_mangle)]
pub extern "C" fn fdb_get_max_api_version() -> c_int {
    *API_VERSIONS.end()
}

#[unsafe(no_mangle)]
pub extern "C" fn fdb_get_client_version() -> *const c_char {
    CLIENT_VERSION.as_ptr()
}

/// No network option has any effect. Those for TLS fail, since Ledgerline finds its certificate by
/// itself, and so do knobs that would change a limit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_network_set_option(
    option: FDBNetworkOption,
    value: *const u8,
    value_length: c_int,
) -> fdb_error_t {
    status(|| options::set_network_option(option, unsafe { bytes(value, value_length) }?))
}

#[unsafe(no_mangle)]
pub extern "C" fn fdb_setup_network() -> fdb_error_t {
    status(Network::set_up)
}

/// Makes this thread the network thread until `fdb_stop_network` is called.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_run_network() -> fdb_error_t {
    status(|| Network::get()?.run())
}

/// Pending futures fail with error 1101. The network cannot be started again.
#[unsafe(no_mangle)]
pub extern "C" fn fdb_stop_network() -> fdb_error_t {
    status(|| Network::get().map(Network::stop))
}

/// Runs `hook` on the network thread just before `fdb_run_network` returns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn fdb_add_network_thread_completion_hook(
    hook: Option<unsafe extern "C" fn(*mut c_void)>,
    parameter: *mut c_void,
) -> fdb_error_t {
    status(|| {
        let hook = Hook { function: hook.ok_or(Code::INVALID_CALL)?, parameter };
        Network::get().map(|network| network.add_hook(hook))
    })
}
