//! Ending a segment at the version of a [snapshot](ledgerline_protocol::snapshots).
//!
//! Once that segment is written the engine is exactly at that version, and is saved before it is given another. The
//! segment has a row that names the snapshot, so a server that crashes between the two still knows what is due.

use ledgerline_protocol::snapshots::{Snapshot, SnapshotId};

use super::{Source, Store, Unwritten};
use crate::range_map::RangeMap;

impl Store {
    /// The row, above the key space, with the id of the last snapshot that the store has come to.
    pub const LAST_SNAPSHOT_KEY: &[u8] = b"\xff\xff\x03";

    /// To be called before the entry that creates `snapshot` is applied.
    pub fn expect_snapshot(&mut self, snapshot @ Snapshot { id, .. }: &Snapshot) {
        assert!(id.version > self.applied.version, "the store has passed the snapshot");
        if snapshot.ranges().iter().any(|it| !self.held.overlapping(&it.begin, &it.end).is_empty())
        {
            self.unsaved_snapshots.insert(id.version, *id);
        }
    }

    /// Takes in the row [`Self::LAST_SNAPSHOT_KEY`] of an engine that has just been opened.
    pub fn load_last_snapshot(&mut self, row: &[u8]) {
        let id = str::from_utf8(row).ok().and_then(SnapshotId::parse);
        let due = id.filter(|id| id.version == self.applied.version);
        self.unsaved_snapshots.extend(due.map(|id| (id.version, id)));
    }

    /// Says whether the entry that has just been applied creates a snapshot.
    pub(super) fn freeze_at_snapshot(&mut self) -> bool {
        let Some(&id) = self.unsaved_snapshots.get(&self.applied.version) else { return false };
        self.window.put(Self::LAST_SNAPSHOT_KEY, Some(id.to_string().as_bytes()), id.version);
        // All servers freeze here. If the next segment's end followed from that, they would all write together.
        let top_ends = self.top_ends;
        self.freeze(RangeMap::default());
        self.top_ends = top_ends;
        true
    }

    pub(super) fn ends_at_snapshot(&self, unwritten: &Unwritten) -> bool {
        let Source::Stream { position, .. } = &unwritten.source else { return false };
        self.unsaved_snapshots.contains_key(&position.version)
    }
}
