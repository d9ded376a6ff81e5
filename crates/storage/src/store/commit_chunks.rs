//! Applying a large transaction before it has committed.
//!
//! Putting a hundred thousand keys into the window takes 50 ms, for which every later read would
//! wait. But sets and clears of single keys depend on nothing. So as chunks come, those are put
//! into a segment that nobody reads, and on delivery it becomes the top of the window.

use ledgerline_engine::{Direction, KEY_END};
use ledgerline_host::cursor::Chunks;
use ledgerline_protocol::{
    Mutation, MutationKind, Mutations, MutationsBuilder, Version, key_after,
};
use ledgerline_runtime::probe;

use super::{Partial, Store};
use crate::range_map::RangeMap;
use crate::window::{LATEST, Segment};
use crate::work::Work;

/// Each segment costs every read a search, so a commit gets one of its own only if it takes this
/// fraction of the window's budget.
const SEGMENT_BUDGET_DIVISOR: usize = 256;
/// Preparing cannot pause. What is not prepared is applied on delivery, which can.
const PREPARED_AT_ONCE_MAX: usize = 16 << 10;

/// One chunked commit's mutations so far.
pub struct CommitChunks {
    commit_chunks: Vec<Mutations>,
    bytes: usize,
    segment_bytes_min: usize,
    /// The segment that has the first `prepared` chunks.
    segment: Segment,
    prepared: usize,
    /// No chunk after those can be prepared.
    is_blocked: bool,
}

impl Chunks for CommitChunks {
    fn new(budget_bytes: usize) -> Self {
        Self {
            commit_chunks: Vec::new(),
            bytes: 0,
            segment_bytes_min: budget_bytes / SEGMENT_BUDGET_DIVISOR,
            segment: Segment::default(),
            prepared: 0,
            is_blocked: false,
        }
    }

    fn bytes(&self) -> usize {
        self.bytes + self.segment.bytes()
    }

    fn push(&mut self, commit_chunk: Mutations) {
        self.bytes += commit_chunk.packed().len();
        self.commit_chunks.push(commit_chunk);
        let mut writes_left = PREPARED_AT_ONCE_MAX;
        while self.bytes >= self.segment_bytes_min
            && !self.is_blocked
            && let Some(next) = self.commit_chunks.get(self.prepared)
        {
            let count = next.iter().count();
            self.is_blocked =
                count > PREPARED_AT_ONCE_MAX || next.iter().any(|it| written(it).is_none());
            if self.is_blocked || count > writes_left {
                break;
            }
            let writes = next.iter().filter_map(written);
            writes.for_each(|(key, value)| self.segment.put(key, value, LATEST));
            (self.prepared, writes_left) = (self.prepared + 1, writes_left - count);
        }
    }
}

impl CommitChunks {
    /// The mutations that [`Store::adopt`] applies.
    pub fn prepared(&self) -> impl Iterator<Item = Mutation<'_>> {
        self.commit_chunks[..self.prepared].iter().flat_map(Mutations::iter)
    }

    /// The mutations that are not prepared, and then `last`.
    pub fn unprepared_and(&self, last: &Mutations) -> Mutations {
        let mut joined = MutationsBuilder::default();
        self.commit_chunks[self.prepared..]
            .iter()
            .chain([last])
            .for_each(|part| joined.extend(part));
        joined.finish()
    }

    pub fn unprepare(&mut self) {
        (self.segment, self.prepared) = (Segment::default(), 0);
    }
}

fn written(Mutation { kind, key, operand }: Mutation<'_>) -> Option<(&[u8], Option<&[u8]>)> {
    match kind {
        MutationKind::Set => Some((key, Some(operand))),
        MutationKind::Clear => Some((key, None)),
        _ => None,
    }
}

impl Store {
    /// Applies the prepared chunks as the start of the next entry, and is then mid-entry:
    /// [`Self::note_adopted`] and the rest of the entry must follow. Does nothing, and says so, if
    /// some are of keys that must not have them.
    pub fn adopt(&mut self, commit_chunks: &mut CommitChunks, version: Version) -> bool {
        if commit_chunks.prepared == 0 {
            return true;
        }
        if !self.holds_all_before(&commit_chunks.segment, version) {
            probe("storage: prepared keys that it does not hold");
            return false;
        }
        probe("storage: adopted a prepared segment");
        // No backlog needs these mutations, since copies are of ranges that are not held.
        self.freeze(RangeMap::default());
        self.window.begin_top(std::mem::take(&mut commit_chunks.segment), version);
        self.partial = Some(Partial::new(version));
        true
    }

    /// Updates the watches and the size sample. Call it for each of [`CommitChunks::prepared`].
    pub fn note_adopted(&mut self, mutation: Mutation, work: &mut Work) {
        let (key, value) = written(mutation).expect("it was prepared");
        work.spend_on(key.len());
        let version = self.newest_written();
        if self.held.get(key).is_some() {
            self.note_write(key, value.map(<[u8]>::len), version);
        }
        self.sizes.thin(work, &mut |key, value| self.window.put(key, value, version));
    }

    /// Looks at one key for each range.
    fn holds_all_before(&self, segment: &Segment, version: Version) -> bool {
        let mut from = &[][..];
        while let Some((key, _)) = segment.keys(from..KEY_END, Direction::Forward).next() {
            match self.held.overlapping(key, &key_after(key)) {
                [(range, snapshot)] if *snapshot < version => from = &range.end,
                _ => return false,
            }
        }
        true
    }
}
