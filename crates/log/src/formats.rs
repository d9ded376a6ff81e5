//! The bodies of a log segment's frames and index.

use std::rc::Rc;

use bytes::Bytes;
use ledgerline_host::formats::ids::{BatchIdLayout, GenerationIdLayout};
use ledgerline_protocol::{
    BatchNumber, CommitId, codec,
    messages::log::{Batch, ChunkedCommit, Decision, Payload, PayloadId, StagedChunk, Stripe},
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use crate::{
    frame::{Frame, Item, Spooled},
    index::{Extent, Index, Listing},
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
pub struct SpooledLayout {
    stripe: StripeLayout,
    watermark: BatchIdLayout,
    /// Exactly one of these is there.
    payload: Option<PayloadLayout>,
    /// With the offset and the length of each payload.
    decision: Option<(DecisionLayout, Vec<(u64, u64)>)>,
    cut: Option<Vec<DecisionLayout>>,
}

impl Spooled {
    /// The versions below are a [`Frame`]'s. So a release that knows only those stops, and skips nothing.
    pub const VERSION_MIN: u8 = 128;
}

impl Stored for Spooled {
    const NAME: &'static str = "log-spooled";
    const VERSION: u8 = Self::VERSION_MIN;
    type Layout = SpooledLayout;

    fn to_layout(&self) -> SpooledLayout {
        let Self { stripe, watermark, ref item } = *self;
        let (mut payload, mut decision, mut cut) = Default::default();
        match item {
            Item::Payload(id, it) => payload = Some(PayloadLayout::new(*id, it)),
            Item::Decision(it, extents) => {
                let extents = extents.iter().map(|&(offset, len)| (offset, len as u64));
                decision = Some((it.into(), extents.collect()));
            }
            Item::Cut(decisions) => cut = Some(decisions.iter().map(Into::into).collect()),
        }
        SpooledLayout { stripe: stripe.into(), watermark: watermark.into(), payload, decision, cut }
    }

    fn from_layout(layout: SpooledLayout) -> Option<Self> {
        let SpooledLayout { stripe, watermark, payload, decision, cut } = layout;
        let item = match (payload, decision, cut) {
            (Some(payload), None, None) => payload.load()?,
            (None, Some((decision, extents)), None) if extents.len() == decision.payloads.len() => {
                let extents = extents.into_iter().map(|(offset, len)| (offset, len as usize));
                Item::Decision(decision.load()?, extents.collect())
            }
            (None, None, Some(cut)) => {
                Item::Cut(cut.into_iter().map(DecisionLayout::load).collect::<Option<_>>()?)
            }
            _ => return None,
        };
        Some(Self { stripe: stripe.load()?, watermark: watermark.into(), item })
    }
}

#[derive(Serialize, Deserialize)]
struct PayloadLayout {
    proxy: u64,
    sequence: u64,
    transactions: Vec<TransactionLayout>,
    /// The first batch of a chunked commit, unless this is its first chunk.
    first: Option<BatchIdLayout>,
    /// `None` in the payload that commits the chunks.
    chunk: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct TransactionLayout {
    /// The client and the attempt.
    id: Option<([u8; 8], [u8; 8])>,
    /// Packed, and with the versionstamps still to fill in.
    mutations: Bytes,
}

impl PayloadLayout {
    fn new(PayloadId { proxy, sequence }: PayloadId, payload: &Payload) -> Self {
        let Payload { transactions, chunked_commit } = payload;
        let transactions = transactions.iter().map(|(id, mutations)| TransactionLayout {
            id: id
                .map(|CommitId { client, attempt }| (client.to_le_bytes(), attempt.to_le_bytes())),
            mutations: mutations.packed().clone(),
        });
        let (first, chunk) = match chunked_commit {
            Some(StagedChunk::Chunk { first, mutations }) => {
                (*first, Some(mutations.packed().clone()))
            }
            Some(StagedChunk::Delivery { first }) => (Some(*first), None),
            None => (None, None),
        };
        let (transactions, first) = (transactions.collect(), first.map(Into::into));
        Self { proxy: proxy as u64, sequence, transactions, first, chunk }
    }

    fn load(self) -> Option<Item> {
        let Self { proxy, sequence, transactions, first, chunk } = self;
        let transaction = |TransactionLayout { id, mutations }| {
            let id = id.map(|(client, attempt)| CommitId {
                client: u64::from_le_bytes(client),
                attempt: u64::from_le_bytes(attempt),
            });
            Some((id, mutations.try_into().ok()?))
        };
        let chunked_commit = match (first.map(Into::into), chunk) {
            (first, Some(chunk)) => {
                Some(StagedChunk::Chunk { first, mutations: chunk.try_into().ok()? })
            }
            (first, None) => first.map(|first| StagedChunk::Delivery { first }),
        };
        let transactions = transactions.into_iter().map(transaction).collect::<Option<_>>()?;
        let id = PayloadId { proxy: proxy as usize, sequence };
        Some(Item::Payload(id, Payload { transactions, chunked_commit }))
    }
}

#[derive(Serialize, Deserialize)]
struct DecisionLayout {
    id: BatchIdLayout,
    /// Each one's proxy and sequence number, and how many of its transactions are settled.
    payloads: Vec<(u64, u64, u16)>,
    aborted: Vec<u16>,
}

impl From<&Decision> for DecisionLayout {
    fn from(Decision { batch_id, payloads, aborted }: &Decision) -> Self {
        let payload = |&(PayloadId { proxy, sequence }, settled)| (proxy as u64, sequence, settled);
        let payloads = payloads.iter().map(payload).collect();
        Self { id: (*batch_id).into(), payloads, aborted: aborted.clone() }
    }
}

impl DecisionLayout {
    fn load(self) -> Option<Decision> {
        let Self { id, payloads, aborted } = self;
        let payload =
            |(proxy, sequence, settled)| (PayloadId { proxy: proxy as usize, sequence }, settled);
        let payloads = payloads.into_iter().map(payload).collect();
        aborted.is_sorted().then(|| Decision { batch_id: id.into(), payloads, aborted })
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
    /// Each batch, with its record's offset and length, and the length of those that it refers to.
    batches: Vec<(BatchIdLayout, u64, u64, u64)>,
    has_spool: bool,
}

/// The sequence number, the salt and the listings of version 1, which had no spooled records.
type FirstIndexLayout =
    (u64, u64, Vec<(StripeLayout, BatchIdLayout, Vec<(BatchIdLayout, u64, u64)>)>);

impl Stored for Index {
    const NAME: &'static str = "log-index";
    const VERSION: u8 = 2;
    type Layout = IndexLayout;

    fn to_layout(&self) -> IndexLayout {
        let Self { segment: SegmentName { sequence, salt, .. }, ref listings } = *self;
        let batch = |&(id, Extent { offset, len, referred })| {
            (BatchIdLayout::from(id), offset, len as u64, referred as u64)
        };
        let listing = |&Listing { stripe, watermark, ref batches, has_spool }| ListingLayout {
            stripe: stripe.into(),
            watermark: watermark.into(),
            batches: batches.iter().map(batch).collect(),
            has_spool,
        };
        IndexLayout { sequence, salt, listings: listings.iter().map(listing).collect() }
    }

    fn from_layout(IndexLayout { sequence, salt, listings }: IndexLayout) -> Option<Self> {
        let listing = |ListingLayout { stripe, watermark, batches, has_spool }| {
            let batches = batches.into_iter().map(|(id, offset, len, referred)| {
                (id.into(), Extent { offset, len: len as usize, referred: referred as usize })
            });
            let (stripe, watermark) = (stripe.load()?, watermark.into());
            Some(Listing { stripe, watermark, batches: batches.collect(), has_spool })
        };
        let listings = listings.into_iter().map(listing).collect::<Option<_>>()?;
        Some(Self { segment: SegmentName { sequence, salt, writer: None }, listings })
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        let load = |(sequence, salt, listings): FirstIndexLayout| {
            let listings = listings.into_iter().map(|(stripe, watermark, batches)| {
                let batches = batches.into_iter().map(|(id, at, len)| (id, at, len, 0)).collect();
                ListingLayout { stripe, watermark, batches, has_spool: false }
            });
            Self::from_layout(IndexLayout { sequence, salt, listings: listings.collect() })
        };
        let malformed = FormatError::Malformed { name: Self::NAME, version };
        (version == 1).then(|| codec::decode(layout).ok().and_then(load).ok_or(malformed))
    }
}
