//! Taking in a range from another server, a chunk at a time, while the stream goes on.
//!
//! From the moment that a copy begins, the stream's mutations of its range go to a **backlog**. The
//! source reads each chunk at a version of its own choice, no older than the backlog's start. The
//! later mutations are folded into the chunk, which makes it a snapshot that the stream can carry
//! on from, and the earlier ones leave the backlog.
//!
//! So a copy may take much longer than the window, and its source may be behind. It needs little
//! memory: chunks go to the engine at once, and the stream waits while the backlogs are full.

use std::sync::Arc;

use ledgerline_protocol::KeyRange;
use ledgerline_protocol::messages::storage::{Chunk, Fetch};
use ledgerline_runtime::probe;

use super::transfer::Transfer;
use super::{Source, Store, Unwritten};
use crate::range_map::RangeSet;
use crate::window::Segment;

/// Copying waits for the engine while this many chunks are unwritten.
const UNWRITTEN_CHUNKS_MAX: usize = 4;

impl Store {
    /// The parts of `wanted` that are not held and can be copied now.
    pub fn copyable(&self, wanted: &KeyRange) -> RangeSet {
        let held = self.held.overlapping(&wanted.begin, &wanted.end).iter().map(|(range, _)| range);
        let undrained: Vec<_> = self.undrained(wanted).collect();
        RangeSet::from_iter([wanted.clone()]).without(held.chain(&undrained))
    }

    /// Chunks of a range that was dropped go ahead of the stream's segments. So once a segment is
    /// due behind them, no more may come, or a long copy would keep the stream from being durable.
    pub fn has_room_for_chunk(&self) -> bool {
        let is_chunk = |it: &&Unwritten| matches!(it.source, Source::Copy { .. });
        let chunks_ahead = self.unwritten.iter().take_while(is_chunk).count();
        let holds_up_stream =
            chunks_ahead > 0 && self.unwritten.get(chunks_ahead).is_some_and(|it| self.is_ripe(it));
        !holds_up_stream && self.unwritten_copies().count() < UNWRITTEN_CHUNKS_MAX
    }

    /// Starts to copy a copyable `range`, which the stream must carry from now on.
    pub fn begin_copy(&mut self, range: &KeyRange) {
        assert!(!self.is_mid_entry(), "a copy would miss part of an entry");
        assert!(self.held.overlapping(&range.begin, &range.end).is_empty(), "copying a held range");
        self.transfers.push(Transfer::new(range, self.applied.version.max(self.last_record)));
    }

    /// Gives up the copies that began with a range for which `should_cancel` holds.
    pub fn cancel_copies(&mut self, should_cancel: impl Fn(&KeyRange) -> bool) {
        self.transfers.retain(|transfer| !should_cancel(&transfer.whole));
    }

    /// What to ask for next in the copy of `range`, unless that has been cancelled.
    pub fn next_fetch(&mut self, range: &KeyRange, bytes_max: u32) -> Option<Fetch> {
        let transfer = self.transfers.iter_mut().find(|transfer| transfer.whole == *range)?;
        Some(transfer.next_fetch(bytes_max))
    }

    /// Takes in the answer to [`Self::next_fetch`], unless the copy has been cancelled meanwhile.
    pub fn add_chunk(&mut self, range: &KeyRange, chunk: Chunk) -> bool {
        assert!(!self.is_mid_entry(), "a chunk would show part of an entry");
        let Some(transfer) = self.transfers.iter_mut().find(|it| it.whole == *range) else {
            return false;
        };
        let (range, version) = (chunk.range.clone(), chunk.version.max(self.applied.version));
        let rows = transfer.advance(chunk);
        let mut ends = rows.first_key_value().into_iter().chain(rows.last_key_value());
        assert!(ends.all(|(key, _)| range.contains(key)), "a chunk has rows beyond its range");
        // In a shard that is being written fast, the far end may be all that the move needs.
        let is_far_end = transfer.is_reverse && range.end == transfer.whole.end;
        let is_awaited = is_far_end || transfer.rest.is_empty();
        self.transfers.retain(|transfer| !transfer.rest.is_empty());

        let mut segment = Segment::default();
        let was_dropped = self.take_over_drops(&range);
        if was_dropped {
            probe("storage: copied a range that had yet to leave its engine");
            segment.clear(&range.begin..&range.end, version);
        }
        for (key, value) in &rows {
            segment.put(key, Some(value), version);
            self.sizes
                .on_put(key, Some(value.len()), &mut |key, value| segment.put(key, value, version));
        }
        self.window.forget_gaps();
        self.held.insert(range.clone(), version);
        let source = Source::Copy { is_awaited, range, version, was_held: false };
        let place = if was_dropped { 0 } else { self.unwritten.len() };
        self.unwritten.insert(place, Unwritten { segment: Arc::new(segment), source });
        true
    }

    /// Whether a write from `source` must be made durable at once. A sync is dear, and a log on the
    /// same disk feels it. So only a chunk that a move awaits gets one, and shares it if it can.
    pub fn needs_sync(&self, source: &Source) -> bool {
        let is_awaited = |source: &Source| matches!(source, Source::Copy { is_awaited: true, .. });
        let awaited = self.unwritten.iter().filter(|unwritten| is_awaited(&unwritten.source));
        matches!(source, Source::Stream { .. }) || is_awaited(source) && awaited.count() == 1
    }
}
