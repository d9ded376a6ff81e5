//! What a segment holds, and where: all that a restart needs to know of it.
//!
//! Half a minute of commits can be gigabytes, and nothing commits until the logs have told what
//! they have. So each segment begins with the index of the one before, which costs no write of its
//! own. An index only saves time. A segment without one is scanned, and a frame that has been
//! damaged since is found out when it is [read back](super::scrub).

use ledgerline_protocol::{BatchId, BatchNumber, GenerationId, Version, messages::log::Stripe};

use super::{frame::Record, segment_name::SegmentName};

pub struct Index {
    pub segment: SegmentName,
    pub listings: Vec<Listing>,
}

/// The frames of one generation.
pub struct Listing {
    pub stripe: Stripe,
    /// The highest filed mark in any of the frames.
    pub watermark: BatchId,
    /// In order of number.
    pub batches: Vec<(BatchId, Extent)>,
    /// Some of the records are [spooled](super::spool).
    pub has_spool: bool,
}

/// A record's place in its segment.
#[derive(Clone, Copy)]
pub struct Extent {
    pub offset: u64,
    pub len: usize,
    /// The length of the records that it refers to.
    pub referred: usize,
}

impl Extent {
    pub fn of(record: &Record, offset: u64, len: usize) -> Self {
        let lens = record.references().iter().map(|&(_, len)| len);
        Self { offset, len, referred: lens.fold(0, usize::saturating_add) }
    }
}

impl Index {
    pub fn new(segment: SegmentName) -> Self {
        Self { segment, listings: Vec::new() }
    }

    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.listings.iter()
    }

    pub fn listing(&self, generation: GenerationId) -> Option<&Listing> {
        self.listings.iter().find(|listing| listing.stripe.generation == generation)
    }

    pub fn newest_version(&self) -> Version {
        let lasts = self.listings().filter_map(|listing| listing.batches.last());
        lasts.map(|(batch_id, ..)| batch_id.version).max().unwrap_or_default()
    }

    pub fn note(&mut self, record: &Record, offset: u64, len: usize) {
        let (stripe, watermark) = record.head();
        let place = self.listings.iter().rposition(|listing| listing.stripe == stripe);
        let place = place.unwrap_or_else(|| {
            self.listings.push(Listing {
                stripe,
                watermark,
                batches: Vec::new(),
                has_spool: false,
            });
            self.listings.len() - 1
        });
        let listing = &mut self.listings[place];
        listing.watermark = listing.watermark.max(watermark);
        listing.has_spool |= matches!(record, Record::Spooled(_));
        if let Some(batch_id) = record.batch_id() {
            let before = listing.batches.partition_point(|(other, _)| *other <= batch_id);
            listing.batches.insert(before, (batch_id, Extent::of(record, offset, len)));
        }
    }
}

impl Listing {
    pub fn last(&self) -> BatchNumber {
        self.batches.last().map_or(BatchNumber(0), |(batch_id, ..)| batch_id.number)
    }
}
