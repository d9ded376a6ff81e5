//! Taking in a range from another server, a chunk at a time, while the stream goes on.
//!
//! A chunk is read at some version no older than `applied`. While it is in **flight**, later
//! mutations of its range are set aside. When it **lands** they are folded in, which makes it a
//! snapshot that the stream can carry on from. Each chunk thus has its own version, so a copy may
//! take much longer than the window, and it goes to the engine at once, so it needs little memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, MutationsBuilder, Value, Version, atomic,
};

use super::{Source, Store, Unwritten};
use crate::storage::range_map::RangeSet;
use crate::storage::window::Segment;

/// Copying waits for the engine when this many chunks do.
const UNWRITTEN_COPIES_MAX: usize = 4;

pub struct Flight {
    range: KeyRange,
    version: Version,
    /// `None` once it has outgrown its room, and the chunk must be read again.
    backlog: Option<MutationsBuilder>,
    room_bytes: usize,
}

impl Flight {
    pub fn on_mutation(&mut self, mutation: Mutation, version: Version) {
        let touches = match mutation.kind {
            MutationKind::ClearRange => {
                *mutation.key < *self.range.end && *self.range.begin < *mutation.operand
            }
            _ => self.range.contains(mutation.key),
        };
        if touches && version > self.version {
            self.room_bytes =
                self.room_bytes.saturating_sub(mutation.key.len() + mutation.operand.len() + 8);
            self.backlog.take_if(|_| self.room_bytes == 0);
            self.backlog.iter_mut().for_each(|backlog| backlog.push(mutation));
        }
    }
}

impl Store {
    /// The parts of `wanted` that are not held and can be copied now. A range that was dropped must
    /// first leave the engine, or the clear that removes it would also remove its new copy.
    pub fn copyable(&self, wanted: &KeyRange) -> RangeSet {
        let dropped = self.unwritten.iter().flat_map(|unwritten| match &unwritten.source {
            Source::Stream { dropped, .. } => &dropped[..],
            Source::Copy { .. } => &[],
        });
        let held = self.held.overlapping(&wanted.begin, &wanted.end).iter().map(|(range, _)| range);
        let barred = held.chain(dropped).chain(&self.top_dropped);
        RangeSet::from_iter([wanted.clone()])
            .without(barred.filter(|range| range.intersects(wanted)))
    }

    pub fn has_room_for_copy(&self) -> bool {
        self.unwritten_copies().count() < UNWRITTEN_COPIES_MAX
    }

    /// Starts a flight for the first rows of a copyable `range`, which the stream must carry from
    /// now on. Returns the version at which to read them, which is at least `version_min`.
    pub fn take_off(&mut self, range: &KeyRange, version_min: Version) -> Version {
        assert!(!self.is_mid_entry(), "a copy would miss part of an entry");
        assert!(self.held.overlapping(&range.begin, &range.end).is_empty(), "copying a held range");
        let version = self.applied.version.max(version_min);
        let backlog = Some(MutationsBuilder::default());
        self.flights.push(Flight {
            range: range.clone(),
            version,
            backlog,
            room_bytes: self.budget_bytes / 16,
        });
        version
    }

    /// Gives up the flights for whose ranges `should_end` holds.
    pub fn end_flights(&mut self, should_end: impl Fn(&KeyRange) -> bool) {
        self.flights.retain(|flight| !should_end(&flight.range));
    }

    /// Ends the flight that began where `chunk` does, with all the `rows` of `chunk`. Returns
    /// whether they were taken, which they are not if the flight was given up.
    pub fn land(&mut self, chunk: KeyRange, rows: Vec<(Key, Value)>) -> bool {
        assert!(!self.is_mid_entry(), "a chunk would show part of an entry");
        let flight = self.flights.extract_if(.., |flight| flight.range.begin == chunk.begin).next();
        let Some(Flight { range, version, backlog: Some(backlog), .. }) = flight else {
            return false;
        };
        assert!(range.covers(&chunk), "a chunk beyond its flight");
        let mut rows = BTreeMap::from_iter(rows);
        backlog.finish().iter().for_each(|mutation| fold(&mut rows, &chunk, mutation));

        let version = version.max(self.applied.version);
        let mut segment = Segment::default();
        for (key, value) in &rows {
            segment.put(key, Some(value), version);
            self.sizes
                .on_put(key, Some(value.len()), &mut |key, value| segment.put(key, value, version));
        }
        self.window.forget_gaps();
        self.held.insert(chunk.clone(), version);
        let source = Source::Copy { is_last: chunk.end == range.end, range: chunk, version };
        self.unwritten.push_back(Unwritten { segment: Arc::new(segment), source });
        true
    }

    /// Chunks that have landed, but that the engine may not have yet.
    pub fn unwritten_copies(&self) -> impl Iterator<Item = (&KeyRange, &Segment)> {
        self.unwritten.iter().filter_map(|unwritten| match &unwritten.source {
            Source::Copy { range, .. } => Some((range, &*unwritten.segment)),
            Source::Stream { .. } => None,
        })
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
