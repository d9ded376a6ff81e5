//! Lets one thread wait for a read's reply, and another finish the read.
//!
//! Finishing a read fills its transaction's cache, notes its conflict range and frees what the call
//! allocated. All that memory is in the CPU cache of the thread that made the call. So the C API's
//! network thread polls a read only until it has its last reply, and leaves the rest to the thread
//! that asks for the result (`journal/client-handover.md`).

use std::{
    cell::Cell,
    task::{Context, Poll},
};

use crate::{Pending, Result};

thread_local! {
    /// Whether the read that this thread is polling should stop at its last reply. It is cleared by
    /// the read that does. A `Context` has no room for that.
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
}

/// Polls `read`, but gives `None` once it needs nothing more from the cluster. Its next poll then
/// ends it, and succeeds unless its attempt is over.
///
/// `read` must be straight from `get`, `read_version`, or a `get_range` whose selectors both have the
/// offset 1. Any other future may need more than its first read.
pub fn poll_until_answered<T>(
    read: &mut Pending<T>,
    cx: &mut Context<'_>,
) -> Poll<Option<Result<T>>> {
    struct Wanted;
    impl Drop for Wanted {
        fn drop(&mut self) {
            IS_WANTED.set(false);
        }
    }
    IS_WANTED.set(true);
    let _even_after_a_panic = Wanted;
    match read.as_mut().poll(cx) {
        Poll::Pending if !IS_WANTED.get() => Poll::Ready(None),
        poll => poll.map(Some),
    }
}

/// Marks the point in a read after which it neither waits nor fails.
pub(crate) async fn answered() {
    if IS_WANTED.replace(false) {
        futures::pending!();
    }
}
