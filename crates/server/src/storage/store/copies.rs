//! Taking in a range from another server, a chunk at a time, while the stream goes on.
//!
//! From the moment that a copy begins, the stream's mutations of its range go to a **backlog**. The
//! source reads each chunk at a version of its own choice, no older than the backlog's start. The
//! later mutations are folded into the chunk, which makes it a snapshot that the stream can carry
//! on from, and the earlier ones leave the backlog.
//!
//! So a copy may take much longer than the window, and its source may be behind. It needs little
//! memory: chunks go to the engine at once, and the stream waits while the backlogs are full.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::messages::storage::{Chunk, Fetch};
use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, MutationsBuilder, Value, Version, atomic,
};
use ledgerline_runtime::probe;

use super::{Source, Store, Unwritten};
use crate::storage::range_map::RangeSet;
use crate::storage::window::Segment;

/// Copying waits for the engine while this many chunks are unwritten.
const UNWRITTEN_CHUNKS_MAX: usize = 4;
/// The share of the window's budget that all backlogs together may take.
const BACKLOG_BUDGET_DIVISOR: usize = 4;
/// A copy may be chasing its range's writes unless it is this many times as fast as they are.
const CHASE_FACTOR: usize = 8;

/// A copy under way.
pub struct Transfer {
    /// The range with which the copy began, which names it.
    whole: KeyRange,
    rest: KeyRange,
    /// The backlog has every mutation of `rest` after this version, up to the applied one.
    since: Version,
    backlog: Backlog,
    /// How many bytes have come by the stream, and how many in chunks.
    written_bytes: usize,
    copied_bytes: usize,
    is_reverse: bool,
}

#[derive(Default)]
struct Backlog {
    mutations: MutationsBuilder,
    versions: Vec<Version>,
}

impl Transfer {
    pub fn on_mutation(&mut self, mutation: Mutation, version: Version) {
        if touches(mutation, &self.rest) {
            self.written_bytes += mutation.key.len() + mutation.operand.len();
            if version > self.since {
                self.backlog.mutations.push(mutation);
                self.backlog.versions.push(version);
            }
        }
    }

    /// Takes `chunk` off one end of the rest. Returns its rows as of the backlog's end.
    fn advance(&mut self, Chunk { version, range, rows }: Chunk) -> BTreeMap<Key, Value> {
        assert!(version >= self.since, "a chunk from before the backlog");
        assert!(self.rest.covers(&range), "a chunk beyond its copy");
        if range.begin == self.rest.begin {
            self.rest.begin = range.end.clone();
        } else {
            assert_eq!(range.end, self.rest.end, "a chunk from the middle");
            self.rest.end = range.begin.clone();
        }
        self.since = version;
        self.copied_bytes += rows.rows.iter().map(|row| row.0.len() + row.1.len()).sum::<usize>();
        let mut rows = BTreeMap::from_iter(rows.rows);
        let Backlog { mutations, versions } = std::mem::take(&mut self.backlog);
        for (mutation, at) in mutations.finish().iter().zip(versions) {
            if at > version {
                fold(&mut rows, &range, mutation);
                if touches(mutation, &self.rest) {
                    self.backlog.mutations.push(mutation);
                    self.backlog.versions.push(at);
                }
            }
        }
        rows
    }
}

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

    pub(super) fn has_full_backlog(&self) -> bool {
        let bytes = |Transfer { backlog, .. }: &Transfer| {
            backlog.mutations.len() + size_of_val(&backlog.versions[..])
        };
        self.transfers.iter().map(bytes).sum::<usize>() > self.budget_bytes / BACKLOG_BUDGET_DIVISOR
    }

    /// Starts to copy a copyable `range`, which the stream must carry from now on.
    pub fn begin_copy(&mut self, range: &KeyRange) {
        assert!(!self.is_mid_entry(), "a copy would miss part of an entry");
        assert!(self.held.overlapping(&range.begin, &range.end).is_empty(), "copying a held range");
        self.transfers.push(Transfer {
            whole: range.clone(),
            rest: range.clone(),
            since: self.applied.version,
            backlog: Backlog::default(),
            written_bytes: 0,
            copied_bytes: 0,
            is_reverse: false,
        });
    }

    /// Gives up the copies that began with a range for which `should_cancel` holds.
    pub fn cancel_copies(&mut self, should_cancel: impl Fn(&KeyRange) -> bool) {
        self.transfers.retain(|transfer| !should_cancel(&transfer.whole));
    }

    /// What to ask for next in the copy of `range`, unless that has been cancelled.
    ///
    /// A copy could chase keys that are being written in order for ever. So while writes come
    /// quickly it works from both ends, and one of them soon meets the writer.
    pub fn next_fetch(&mut self, range: &KeyRange, bytes_max: u32) -> Option<Fetch> {
        let transfer = self.transfers.iter_mut().find(|transfer| transfer.whole == *range)?;
        let is_chasing = transfer.written_bytes * CHASE_FACTOR > transfer.copied_bytes;
        transfer.is_reverse = is_chasing && !transfer.is_reverse;
        let (version, reverse) = (transfer.since, transfer.is_reverse);
        Some(Fetch { version, range: transfer.rest.clone(), reverse, bytes_max })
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
        let source = Source::Copy { is_awaited, range, version };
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

    /// Chunks that have been added, but that the engine may not have yet.
    pub fn unwritten_copies(&self) -> impl Iterator<Item = (&KeyRange, &Segment)> {
        self.unwritten.iter().filter_map(|unwritten| match &unwritten.source {
            Source::Copy { range, .. } => Some((range, &*unwritten.segment)),
            Source::Stream { .. } => None,
        })
    }
}

fn touches(Mutation { kind, key, operand }: Mutation, range: &KeyRange) -> bool {
    match kind {
        MutationKind::ClearRange => *key < *range.end && *range.begin < *operand,
        _ => range.contains(key),
    }
}

fn fold(
    rows: &mut BTreeMap<Key, Value>,
    chunk: &KeyRange,
    Mutation { kind, key, operand }: Mutation,
) {
    if kind == MutationKind::ClearRange {
        let cleared = Key::copy_from_slice(key)..Key::copy_from_slice(operand.max(key));
        rows.extract_if(cleared, |_, _| true).for_each(drop);
    } else if chunk.contains(key) {
        match rows.get_mut(key) {
            Some(old) if atomic::keeps(kind, old, operand) => return,
            Some(old) if kind == MutationKind::AppendIfFits => {
                // Neither conversion copies, once the value has a buffer of its own.
                let mut value = Vec::from(std::mem::take(old));
                value.extend_from_slice(operand);
                *old = value.into();
                return;
            }
            _ => {}
        }
        match atomic::apply(kind, rows.get(key).map(|value| &value[..]), operand) {
            Some(value) => rows.insert(Key::copy_from_slice(key), value.into()),
            None => rows.remove(key),
        };
    }
}
