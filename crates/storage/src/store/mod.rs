//! What a storage server knows, as a plain data structure: no tasks, no clock, no waiting.
//!
//! It keeps the one rule that makes every read right, whatever the shard map says: **a range is
//! answered at version V only from a snapshot of it at some V0 ≤ V and all its mutations in
//! (V0, V].** `held` gives each range's V0, and every entry up to `applied` has been applied to it.
//!
//! The engine is always a store of the same kind, a few seconds older: each write carries a
//! [`Manifest`] of the position and ranges that it reaches. So a restarted server is only a few seconds behind.

mod apply;
mod bases;
mod commit_chunks;
mod copies;
mod deferred;
mod drops;
pub mod early_clears;
mod heavy;
mod ingests;
mod merged;
mod snapshots;
#[cfg(test)]
mod tests;
mod transfer;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_protocol::messages::storage::ReadError;
use ledgerline_protocol::snapshots::SnapshotId;
use ledgerline_protocol::{BatchId, KeyRange, Version};

pub use self::bases::Bases;
pub use self::commit_chunks::CommitChunks;
pub use self::deferred::Deferred;
pub use self::heavy::SliceKeys;
pub use self::merged::merged;
use self::transfer::Transfer;
pub use super::manifest::{DeferredKeys, Manifest, Operations};
use super::range_map::{RangeMap, RangeSet};
use super::size_sample::SizeSample;
use super::watches::Watches;
use super::window::{Covered, Segment, Window};

/// The share of the window's budget that all backlogs together may take.
const BACKLOG_BUDGET_DIVISOR: usize = 4;

/// A frozen segment on its way to the engine.
#[derive(Clone)]
pub struct Unwritten {
    pub segment: Arc<Segment>,
    pub source: Source,
}

#[derive(Clone)]
pub enum Source {
    /// The commit stream up to `position`, during which some ranges were dropped. Those
    /// `ahead` have had the next batch too: see [`heavy`].
    Stream {
        position: BatchId,
        dropped: RangeSet,
        ahead: RangeMap<Version>,
        deferred: Arc<DeferredKeys>,
    },
    /// A chunk copied from another server. A move may be waiting for it to be durable.
    /// One whose range `was_held` has been [ingested](ingests).
    Copy { range: KeyRange, version: Version, is_awaited: bool, was_held: bool },
}

pub struct Store {
    pub window: Window,
    pub sizes: SizeSample,
    pub watches: Rc<Watches>,
    pub deferred: Deferred,
    /// See [`snapshots`].
    pub unsaved_snapshots: BTreeMap<Version, SnapshotId>,
    window_versions: u64,
    budget_bytes: usize,
    held: RangeMap<Version>,
    /// The ranges that were held until lately, with their V0 and the version that dropped them.
    formerly_held: RangeMap<(Version, Version)>,
    applied: BatchId,
    /// The entry after `applied`, while only some of it is in the window.
    partial: Option<Partial>,
    /// The engine may have writes up to this version, so nothing older can be read.
    oldest: Version,
    /// When the window's top segment is to be frozen, and the ranges dropped since it began.
    top_ends: Version,
    top_dropped: RangeSet,
    /// Segments up to this version are due, however young.
    drain_through: Option<Version>,
    /// The segments that the engine does not have yet, in the order of their making, but for chunks
    /// that have taken over a drop: see [`drops`].
    unwritten: VecDeque<Unwritten>,
    /// The engine is being given one of them.
    is_writing: bool,
    transfers: Vec<Transfer>,
    /// The version of the last record of an ingestion, which may not be applied yet.
    last_record: Version,
}

struct Partial {
    version: Version,
    /// The offset of the entry's next mutation.
    next: usize,
    /// Where the entry's range clears have left tombstones in all that is held.
    cleared: Covered,
}

impl Partial {
    fn new(version: Version) -> Self {
        Self { version, next: 0, cleared: Covered::default() }
    }
}

impl Manifest {
    /// Stands for a store that cannot say what it has, and so may have any key, of any age.
    pub fn of_all_keys() -> Self {
        Self { held: [KeyRange::ALL].into_iter().collect(), ..Self::default() }
    }

    /// Takes note that the engine has been given a segment from `source`.
    pub fn advance(&mut self, source: &Source) {
        match source {
            Source::Stream { position, dropped, ahead, deferred } => {
                assert!(*position >= self.position, "the engine's position went back");
                (self.position, self.deferred) = (*position, deferred.clone());
                dropped.ranges().for_each(|range| self.held.remove(range));
                ahead.entries().iter().for_each(|(range, at)| self.bring_forward(range, *at));
                self.held.forget_up_to(position.version);
            }
            Source::Copy { range, version, .. } => self.held.insert(range.clone(), *version),
        }
    }

    fn bring_forward(&mut self, range: &KeyRange, version: Version) {
        let parts = self.held.overlapping(&range.begin, &range.end);
        assert!(parts.iter().all(|(_, at)| *at <= version), "a restart would repeat mutations");
        self.held.insert(range.clone(), version);
    }
}

impl Store {
    pub fn new(
        manifest: Manifest,
        sizes: SizeSample,
        window_versions: u64,
        budget_bytes: usize,
    ) -> Self {
        Self {
            window: Window::default(),
            sizes,
            window_versions,
            budget_bytes,
            held: manifest.held,
            formerly_held: RangeMap::default(),
            applied: manifest.position,
            partial: None,
            watches: Rc::default(),
            deferred: Deferred::new(manifest.deferred),
            unsaved_snapshots: BTreeMap::new(),
            oldest: manifest.position.version,
            top_ends: manifest.position.version.plus(window_versions),
            top_dropped: RangeSet::default(),
            drain_through: None,
            unwritten: VecDeque::new(),
            is_writing: false,
            transfers: Vec::new(),
            last_record: Version(0),
        }
    }

    /// Ends the first segment up to a window early, by `share` of one. Otherwise servers that
    /// start together would write together, for ever after.
    pub fn stagger(&mut self, share: f64) {
        self.top_ends = self.top_ends.minus((share * self.window_versions as f64) as u64);
    }

    pub fn applied(&self) -> BatchId {
        self.applied
    }

    pub fn held(&self) -> &RangeMap<Version> {
        &self.held
    }

    /// What the engine will hold once it has been given all that is applied.
    pub fn manifest(&self) -> Manifest {
        Manifest { position: self.applied, held: self.held.clone(), deferred: self.deferred.list() }
    }

    pub fn check_key(&self, key: &[u8], version: Version) -> Result<(), ReadError> {
        let is_unwritten = self.unwritten_copies().any(|(range, _)| range.contains(key));
        let former = || self.former_snapshot(&KeyRange::single(key), version);
        self.check(self.held.get(key).or_else(former).filter(|_| !is_unwritten), version)
    }

    pub fn check_range(&self, range: &KeyRange, version: Version) -> Result<(), ReadError> {
        let is_unwritten = self.unwritten_copies().any(|(copied, _)| copied.intersects(range));
        let former = || self.former_snapshot(range, version);
        self.check(self.held.max_over(range).or_else(former).filter(|_| !is_unwritten), version)
    }

    fn check(&self, snapshot: Option<Version>, version: Version) -> Result<(), ReadError> {
        match snapshot {
            None | Some(Self::SEALED) => Err(ReadError::NotHere),
            _ if version < self.oldest.max(self.applied.version.minus(self.window_versions)) => {
                Err(ReadError::TooOld)
            }
            Some(snapshot) if version < snapshot => Err(ReadError::NotHere),
            _ if version > self.applied.version => Err(ReadError::Behind(self.applied.version)),
            _ => Ok(()),
        }
    }

    pub fn is_mid_entry(&self) -> bool {
        self.partial.is_some()
    }

    /// The version of the window's newest write. No later write may have a lower one.
    fn newest_written(&self) -> Version {
        self.partial.as_ref().map_or(self.applied.version, |partial| partial.version)
    }

    /// The V0 of a range that was dropped only after `version`.
    fn former_snapshot(&self, range: &KeyRange, version: Version) -> Option<Version> {
        let (snapshot, _) = self.formerly_held.max_over(range)?;
        let parts = self.formerly_held.overlapping(&range.begin, &range.end);
        parts.iter().all(|(_, (_, dropped))| version < *dropped).then_some(snapshot)
    }

    fn has_full_backlog(&self) -> bool {
        self.transfers.iter().map(Transfer::backlog_bytes).sum::<usize>()
            > self.budget_bytes / BACKLOG_BUDGET_DIVISOR
    }

    /// Chunks that have been added, but that the engine may not have yet.
    pub fn unwritten_copies(&self) -> impl Iterator<Item = (&KeyRange, &Segment)> {
        self.unwritten.iter().filter_map(|unwritten| match &unwritten.source {
            Source::Copy { range, .. } => Some((range, &*unwritten.segment)),
            Source::Stream { .. } => None,
        })
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    /// A segment that reaches this is frozen early.
    pub fn segment_bytes_max(&self) -> usize {
        Segment::BYTES_MAX.min(self.budget_bytes / 4)
    }

    /// Whether the stream must wait, for the engine or for a copy's source.
    pub fn is_full(&self) -> bool {
        self.window.bytes() >= self.budget_bytes || self.has_full_backlog()
    }

    /// From 0 while the engine keeps up, to 1 when the stream must wait for it.
    pub fn fullness(&self) -> f32 {
        (2.0 * self.window.bytes() as f32 / self.budget_bytes as f32 - 1.0).clamp(0.0, 1.0)
    }

    /// The next segment to give to the engine, if it is time.
    ///
    /// A copy may overtake older segments, which hold nothing in its range. A newer segment may
    /// hold mutations of that range, so it never overtakes the copy. With half the budget used,
    /// the window gets shorter rather than let the stream stall.
    pub fn due(&self) -> Option<&Unwritten> {
        let mut unwritten = self.unwritten.iter();
        let first = unwritten.next().filter(|first| self.is_ripe(first));
        first.or_else(|| unwritten.find(|it| matches!(it.source, Source::Copy { .. })))
    }

    /// Whether it would be due, if nothing were ahead of it.
    fn is_ripe(&self, unwritten: &Unwritten) -> bool {
        let Source::Stream { position, .. } = unwritten.source else { return true };
        self.applied.version.since(position.version) >= self.window_versions
            || Some(position.version) <= self.drain_through
            || self.window.bytes() >= self.budget_bytes / 2
    }

    /// Whether a write should begin now.
    pub fn wants_write(&self) -> bool {
        !self.is_writing && self.due().is_some()
    }

    /// Takes [`Self::due`], and refuses from now on the reads that writing it would spoil.
    pub fn begin_write(&mut self) -> Option<Unwritten> {
        let unwritten = self.due()?.clone();
        self.is_writing = true;
        self.add_to_write(&unwritten);
        Some(unwritten)
    }

    /// Likewise for each of [`Self::due_after`], to be written together with what has been begun.
    pub fn add_to_write(&mut self, unwritten: &Unwritten) {
        if let Source::Stream { position, .. } = unwritten.source {
            assert!(position <= self.applied, "would persist what has not been applied");
            assert!(position.version >= self.oldest, "would answer reads that the engine cannot");
            self.oldest = position.version;
            self.held.forget_up_to(self.oldest);
            self.formerly_held.retain(|(_, dropped)| dropped > self.oldest);
            self.deferred.forget_up_to(self.oldest);
        }
    }

    pub fn finish_write(&mut self, written: &Unwritten) {
        self.is_writing = false;
        self.unwritten.retain(|other| !Arc::ptr_eq(&other.segment, &written.segment));
        if let Source::Stream { .. } = written.source {
            self.window.retire_oldest();
        }
    }

    /// A segment spans a whole window: a longer one merges more overwrites, and reads have fewer
    /// to ask.
    fn freeze_if_due(&mut self) {
        if self.applied.version >= self.top_ends
            || self.window.top_bytes() >= self.segment_bytes_max()
        {
            self.freeze(RangeMap::default());
        }
    }

    fn freeze(&mut self, ahead: RangeMap<Version>) {
        assert!(!self.is_mid_entry(), "the engine must never get part of an entry");
        self.top_ends = self.applied.version.plus(self.window_versions);
        let dropped = std::mem::take(&mut self.top_dropped);
        let deferred = self.deferred.list();
        let source = Source::Stream { position: self.applied, dropped, ahead, deferred };
        self.unwritten.push_back(Unwritten { segment: self.window.freeze(), source });
    }
}
