//! One record in a segment. [`super::segment`] gives the layout around it.

use std::rc::Rc;

use ledgerline_protocol::{
    BatchId,
    messages::log::{Batch, Stripe},
};

/// Says all that a restarted log needs, so that no frame depends on another.
pub struct Frame {
    pub stripe: Stripe,
    pub watermark: BatchId,
    /// `None` in the frame that opens a stripe.
    pub batch: Option<Rc<Batch>>,
}

impl Frame {
    /// Roughly its size on disk, to spare a buffer from growing.
    pub fn bytes_expected(&self) -> usize {
        let bytes = |batch: &Batch| batch.bytes() + 20 * batch.commits.len() + 128;
        self.batch.as_deref().map_or(0, bytes)
    }
}
