//! Where a restarted log looks for what it had [spooled](super::spool).

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use futures::lock::Mutex;
use ledgerline_protocol::BatchNumber;

use super::segment::Segment;

/// What an earlier boot has spooled of one stripe.
#[derive(Default)]
pub struct LeftBehind {
    /// The last two that have any of it.
    pub segments: RefCell<Vec<Rc<Segment>>>,
    /// The decisions whose payloads have been looked for. `None` until the segments have been read once.
    pub searched: Mutex<Option<BTreeSet<BatchNumber>>>,
    /// A search has met some.
    pub has_bad_blocks: Cell<bool>,
}

impl LeftBehind {
    pub fn add(&self, segment: Rc<Segment>) {
        let mut segments = self.segments.borrow_mut();
        if segments.len() == 2 {
            segments.remove(0);
        }
        segments.push(segment);
    }
}
