//! Lets one thread wait for a read's reply, and another finish the read.
//!
//! Finishing a read fills its transaction's cache, notes its conflict range and frees what the call
//! allocated. All that memory is in the CPU cache of the thread that made the call. So a read that waits
//! for nothing but one reply leaves a [`Receipt`]. By that the C API's network thread knows that the
//! read is answered without polling it, and leaves the rest to the thread that asks for the result
//! (`journal/client-handover.md`).

use std::{
    cell::Cell,
    mem::ManuallyDrop,
    sync::Arc,
    task::{Context, Poll},
};

use crate::{Pending, Result};

pub type Receipt = Arc<dyn Awaited>;

pub trait Awaited: Send + Sync {
    /// Whether the read's next poll will end it, and succeed unless its attempt is over.
    fn is_answered(&self) -> bool;
}

thread_local! {
    /// `Some` while this thread polls a read that may leave a receipt. A `Context` has no room for
    /// that. It needs no destructor, so a call from another thread-local's destructor can use it.
    static WANTED: Cell<ManuallyDrop<Option<Option<Receipt>>>> =
        const { Cell::new(ManuallyDrop::new(None)) };
}

fn replace_wanted(new: Option<Option<Receipt>>) -> Option<Option<Receipt>> {
    ManuallyDrop::into_inner(WANTED.replace(ManuallyDrop::new(new)))
}

/// Polls `read`, and replaces `receipt` with the one that it leaves, if any.
///
/// `read` must be straight from `get`, `read_version`, or a `get_range` whose selectors both have the
/// offset 1. Any other future may need more than its first read.
pub fn poll<T>(
    read: &mut Pending<T>,
    receipt: &mut Option<Receipt>,
    cx: &mut Context<'_>,
) -> Poll<Result<T>> {
    struct Collect<'a>(&'a mut Option<Receipt>);
    impl Drop for Collect<'_> {
        fn drop(&mut self) {
            *self.0 = replace_wanted(None).flatten();
        }
    }
    replace_wanted(Some(None));
    let _even_after_a_panic = Collect(receipt);
    read.as_mut().poll(cx)
}

/// For a read that is about to wait, and will neither wait again nor fail once `receipt` is answered.
pub(crate) fn leave(receipt: impl FnOnce() -> Option<Receipt>) {
    let wanted = replace_wanted(None);
    replace_wanted(wanted.map(|_| receipt()));
}
