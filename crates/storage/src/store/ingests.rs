//! Taking in the rows of an [ingestion](ledgerline_protocol::ingest), which go to the engine as a copied chunk does.

use std::sync::Arc;

use ledgerline_protocol::ingest::Record;
use ledgerline_protocol::limits::VERSIONS_PER_SECOND;
use ledgerline_protocol::{KeyRange, Mutation, Mutations, Version};

use super::{Source, Store, Unwritten};
use crate::range_map::{RangeMap, RangeSet};
use crate::size_sample;
use crate::window::Segment;

/// A receipt is an empty row under this prefix, its record's read version and its nonce.
const RECEIPT_PREFIX: &[u8] = b"\xff\xff\x02";
/// No transaction commits so long after its read version.
const RECEIPT_KEPT_VERSIONS: u64 = 60 * VERSIONS_PER_SECOND;

impl Store {
    pub fn receipt_key(read_version: Version, nonce: u64) -> Vec<u8> {
        [RECEIPT_PREFIX, &read_version.0.to_be_bytes(), &nonce.to_be_bytes()].concat()
    }

    /// Whether the window has no write to `range` that would land on ingested rows, and no snapshot that those
    /// would overtake. If it has, it is written out now. Only between entries.
    pub fn drain_to_ingest(&mut self, range: &KeyRange) -> bool {
        let is_written = |it: &KeyRange| self.window.written_until(&it.begin..&it.end).is_some();
        let is_drained = !is_written(range)
            && !is_written(&size_sample::stored_for(range))
            && self.unsaved_snapshots.is_empty();
        let is_due =
            |it: &Unwritten| matches!(it.source, Source::Stream { .. }) && self.is_ripe(it);
        if !is_drained && !self.unwritten.iter().any(is_due) {
            self.drain_through = Some(self.applied.version);
            self.freeze(RangeMap::default());
        }
        is_drained
    }

    /// Adds `rows` to a range that is held and drained.
    pub fn ingest(&mut self, record: &Record, rows: &Mutations) -> Arc<Segment> {
        assert!(!self.is_mid_entry(), "rows would be older than part of an entry");
        let (range, version) = (record.range.clone(), self.applied.version);
        assert!(!self.take_over_drops(&range), "ingested into a range that is not held");
        let mut segment = Segment::default();
        let kept = Self::receipt_key(self.oldest.minus(RECEIPT_KEPT_VERSIONS), 0);
        segment.clear(RECEIPT_PREFIX..&kept, version);
        for Mutation { key, operand, .. } in rows.iter() {
            segment.put(key, Some(operand), version);
            let write: size_sample::Writer = &mut |key, value| segment.put(key, value, version);
            self.sizes.on_put(key, Some(operand.len()), write);
        }
        segment.put(&Self::receipt_key(record.read_version, record.nonce), Some(&[]), version);
        self.window.forget_gaps();
        self.held.insert(range.clone(), version);
        let source = Source::Copy { range, version, is_awaited: true, was_held: true };
        let segment = Arc::new(segment);
        self.unwritten.push_back(Unwritten { segment: segment.clone(), source });
        segment
    }

    pub fn is_unwritten(&self, segment: &Arc<Segment>) -> bool {
        self.unwritten.iter().any(|it| Arc::ptr_eq(&it.segment, segment))
    }

    /// The ranges that have been copied here, but that the engine may not have yet.
    pub fn unwritten_arrivals(&self) -> impl Iterator<Item = &KeyRange> {
        self.unwritten.iter().filter_map(|unwritten| match &unwritten.source {
            Source::Copy { range, was_held: false, .. } => Some(range),
            _ => None,
        })
    }

    /// No copy begins before `version`, which has a record. A receipt outlasts a drop of its rows, and would
    /// vouch for an older copy.
    pub fn note_record(&mut self, version: Version) {
        self.last_record = self.last_record.max(version);
    }

    /// To be called before the entry at `version`, which has a record of `range`. No copy goes on from an
    /// older version. Returns the parts that are held as of one.
    pub fn before_record(&mut self, range: &KeyRange, version: Version) -> RangeSet {
        self.cancel_copies(|copied| copied.intersects(range));
        self.note_record(version);
        let mut held = self.held.around(range);
        held.retain(|snapshot| snapshot < version);
        held.within([range])
    }
}
