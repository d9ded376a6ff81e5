//! All by which a node's thread and its socket threads share state. The model check of those threads
//! (`models/tests/socket_threads`) compiles the users of this module against one of its own.

use std::cell::Cell;
pub use std::sync::atomic;

pub use futures::task::AtomicWaker;
pub use parking_lot::Mutex;

thread_local! {
    static IS_SOCKET_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread runs [connections](crate::Runtime::movable) for another, which has the roles.
pub fn is_socket_thread() -> bool {
    IS_SOCKET_THREAD.get()
}

#[cfg(feature = "real")]
pub fn mark_socket_thread() {
    IS_SOCKET_THREAD.set(true);
}
