//! The bodies of a log segment's frames and index.

use std::rc::Rc;

use bytes::Bytes;
use ledgerline_host::formats::ids::{BatchIdLayout, GenerationIdLayout};
use ledgerline_protocol::{
    BatchNumber, CommitId,
    messages::log::{Batch, ChunkedCommit, Stripe},
    stored::Stored,
};
use serde::{Deserialize, Serialize};

use crate::{
    frame::Frame,
    index::{Index, Listing},
    segment_name::SegmentName,
};

#[derive(Serialize, Deserialize)]
pub struct FrameLayout {
    stripe: StripeLayout,
    watermark: BatchIdLayout,
    batch: Option<BatchLayout>,
}

impl Stored for Frame {
    const NAME: &'static str = "log-frame";
    const VERSION: u8 = 1;
    type Layout = FrameLayout;

    fn to_layout(&self) -> FrameLayout {
        let Self { stripe, watermark, ref batch } = *self;
        let batch = batch.as_deref().map(Into::into);
        FrameLayout { stripe: stripe.into(), watermark: watermark.into(), batch }
    }

    fn from_layout(FrameLayout { stripe, watermark, batch }: FrameLayout) -> Option<Self> {
        let batch = match batch {
            Some(batch) => Some(Rc::new(batch.load()?)),
            None => None,
        };
        Some(Self { stripe: stripe.load()?, watermark: watermark.into(), batch })
    }
}

#[derive(Serialize, Deserialize)]
struct BatchLayout {
    id: BatchIdLayout,
    commits: Vec<CommitLayout>,
    /// The mutations, packed as in messages, which spares a copy. The samples have every kind of
    /// mutation.
    mutations: Bytes,
    chunked: Option<ChunkedLayout>,
}

#[derive(Serialize, Deserialize)]
struct CommitLayout {
    client: [u8; 8],
    attempt: [u8; 8],
    index: u16,
}

/// A batch's part in a chunked commit.
#[derive(Serialize, Deserialize)]
struct ChunkedLayout {
    first: BatchIdLayout,
    /// `None` in the batch that commits the chunks.
    chunk: Option<Bytes>,
}

impl From<&Batch> for BatchLayout {
    fn from(Batch { batch_id, commits, mutations, chunked_commit }: &Batch) -> Self {
        let commit = |&(CommitId { client, attempt }, index)| CommitLayout {
            client: client.to_le_bytes(),
            attempt: attempt.to_le_bytes(),
            index,
        };
        let chunked = chunked_commit.as_ref().map(|chunked_commit| {
            let (first, chunk) = match chunked_commit {
                ChunkedCommit::Chunk { first, mutations } => {
                    (first, Some(mutations.packed().clone()))
                }
                ChunkedCommit::Delivery { first } => (first, None),
            };
            ChunkedLayout { first: (*first).into(), chunk }
        });
        Self {
            id: (*batch_id).into(),
            commits: commits.iter().map(commit).collect(),
            mutations: mutations.packed().clone(),
            chunked,
        }
    }
}

impl BatchLayout {
    fn load(self) -> Option<Batch> {
        let Self { id, commits, mutations, chunked } = self;
        let commit = |CommitLayout { client, attempt, index }| {
            let (client, attempt) = (u64::from_le_bytes(client), u64::from_le_bytes(attempt));
            (CommitId { client, attempt }, index)
        };
        let chunked_commit = match chunked {
            Some(ChunkedLayout { first, chunk: Some(chunk) }) => Some(ChunkedCommit::Chunk {
                first: first.into(),
                mutations: chunk.try_into().ok()?,
            }),
            Some(ChunkedLayout { first, chunk: None }) => {
                Some(ChunkedCommit::Delivery { first: first.into() })
            }
            None => None,
        };
        Some(Batch {
            batch_id: id.into(),
            commits: commits.into_iter().map(commit).collect(),
            mutations: mutations.try_into().ok()?,
            chunked_commit,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct StripeLayout {
    generation: GenerationIdLayout,
    first: u64,
    stride: u64,
}

impl From<Stripe> for StripeLayout {
    fn from(Stripe { generation, first, stride }: Stripe) -> Self {
        Self { generation: generation.into(), first: first.0, stride: stride.get() }
    }
}

impl StripeLayout {
    fn load(self) -> Option<Stripe> {
        let Self { generation, first, stride } = self;
        let stride = stride.try_into().ok()?;
        Some(Stripe { generation: generation.into(), first: BatchNumber(first), stride })
    }
}

#[derive(Serialize, Deserialize)]
pub struct IndexLayout {
    sequence: u64,
    salt: u64,
    listings: Vec<ListingLayout>,
}

#[derive(Serialize, Deserialize)]
struct ListingLayout {
    stripe: StripeLayout,
    watermark: BatchIdLayout,
    /// Each batch, with its frame's offset and length.
    batches: Vec<(BatchIdLayout, u64, u64)>,
}

impl Stored for Index {
    const NAME: &'static str = "log-index";
    const VERSION: u8 = 1;
    type Layout = IndexLayout;

    fn to_layout(&self) -> IndexLayout {
        let Self { segment: SegmentName { sequence, salt, .. }, ref listings } = *self;
        let listing = |&Listing { stripe, watermark, ref batches }| ListingLayout {
            stripe: stripe.into(),
            watermark: watermark.into(),
            batches: batches.iter().map(|&(id, at, len)| (id.into(), at, len as u64)).collect(),
        };
        IndexLayout { sequence, salt, listings: listings.iter().map(listing).collect() }
    }

    fn from_layout(IndexLayout { sequence, salt, listings }: IndexLayout) -> Option<Self> {
        let listing = |ListingLayout { stripe, watermark, batches }| {
            let batches = batches.into_iter().map(|(id, at, len)| (id.into(), at, len as usize));
            let (stripe, watermark) = (stripe.load()?, watermark.into());
            Some(Listing { stripe, watermark, batches: batches.collect() })
        };
        let listings = listings.into_iter().map(listing).collect::<Option<_>>()?;
        Some(Self { segment: SegmentName { sequence, salt, writer: None }, listings })
    }
}
