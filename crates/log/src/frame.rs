//! The records in a segment. [`super::segment`] gives the layout around them.

use std::rc::Rc;

use ledgerline_protocol::{
    BatchId,
    messages::log::{Batch, Decision, Payload, PayloadId, Stripe},
};

pub enum Record {
    Whole(Frame),
    Spooled(Spooled),
}

/// Says all that a restarted log needs, so that it depends on no other record.
pub struct Frame {
    pub stripe: Stripe,
    /// The filed mark.
    pub watermark: BatchId,
    /// `None` in the frame that opens a stripe.
    pub batch: Option<Rc<Batch>>,
}

/// A part of a batch, in a generation that has an order team. See [`super::spool`].
pub struct Spooled {
    pub stripe: Stripe,
    /// The filed mark.
    pub watermark: BatchId,
    pub item: Item,
}

pub enum Item {
    Payload(PayloadId, Payload),
    /// With the offset and the length of each payload's record, which is earlier in the same segment.
    Decision(Decision, Vec<(u64, usize)>),
    Cut(Vec<Decision>),
}

impl Frame {
    /// Roughly its size on disk, to spare a buffer from growing.
    pub fn bytes_expected(&self) -> usize {
        let bytes = |batch: &Batch| batch.bytes() + 20 * batch.commits.len() + 128;
        self.batch.as_deref().map_or(0, bytes)
    }
}

impl Record {
    /// The stripe, and its filed mark.
    pub fn head(&self) -> (Stripe, BatchId) {
        let (&Self::Whole(Frame { stripe, watermark, .. })
        | &Self::Spooled(Spooled { stripe, watermark, .. })) = self;
        (stripe, watermark)
    }

    /// The batch that the record completes.
    pub fn batch_id(&self) -> Option<BatchId> {
        match self {
            Self::Whole(frame) => frame.batch.as_ref().map(|batch| batch.batch_id),
            Self::Spooled(Spooled { item: Item::Decision(it, _), .. }) => Some(it.batch_id),
            Self::Spooled(_) => None,
        }
    }

    /// The offsets and lengths of the other records that its batch is made of.
    pub fn references(&self) -> &[(u64, usize)] {
        match self {
            Self::Spooled(Spooled { item: Item::Decision(_, payloads), .. }) => payloads,
            _ => &[],
        }
    }

    pub fn bytes_expected(&self) -> usize {
        match self {
            Self::Whole(frame) => frame.bytes_expected(),
            Self::Spooled(Spooled { item: Item::Payload(_, payload), .. }) => {
                payload.bytes() + 24 * payload.transactions.len() + 128
            }
            Self::Spooled(_) => 512,
        }
    }
}
