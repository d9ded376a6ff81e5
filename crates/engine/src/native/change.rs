//! A change of the index: its encoding in the journal, and its effect on one partition.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::journal::Sequence;
use super::layer::{CLEAR_OVERHEAD_BYTES, Edit, KeyRange, borrowed, overlap};
use super::leaf::{self, Entry, Row, Tombstones};
use super::partition::Partition;
use super::usage::Tally;
use crate::values::{Cache, FileNumber};

/// A record of the journal begins with this, in postcard's encoding. Its rows follow, as one leaf.
#[derive(Default, Serialize, Deserialize)]
pub struct Change<'a> {
    /// The collector's changes have none.
    pub metadata: Option<&'a [u8]>,
    /// The value files that have grown, and their new lengths.
    pub files: Vec<(FileNumber, u64)>,
    pub clears: Vec<(&'a [u8], &'a [u8])>,
}

impl<'a> Change<'a> {
    pub fn encode(&self, rows: &[Row]) -> Vec<u8> {
        assert!(rows.is_sorted_by(|a, b| a.0 < b.0), "rows out of order");
        let mut record = postcard::to_stdvec(self).expect("a Vec takes any write");
        record.reserve(rows.iter().map(leaf::bytes_max).sum());
        let mut previous = &[][..];
        for row in rows {
            leaf::push(&mut record, std::mem::replace(&mut previous, row.0), *row);
        }
        record
    }

    /// Returns the leaf of rows too.
    pub fn decode(record: &'a [u8]) -> (Self, &'a [u8]) {
        postcard::take_from_bytes(record).expect("a malformed record")
    }

    /// The memory that its replay takes beyond its own length. Replay keeps each clear, since no partition is loaded.
    pub fn overhead_bytes(&self) -> u64 {
        (self.clears.len() * CLEAR_OVERHEAD_BYTES) as u64
    }

    pub fn clears_key(&self, key: &[u8]) -> bool {
        let next = self.clears.get(self.clears.partition_point(|(_, end)| *end <= key));
        next.is_some_and(|(start, _)| *start <= key)
    }
}

/// How a partition differs from its runs.
#[derive(Clone, Default)]
pub struct Unflushed {
    /// The first record of the journal that has changed it.
    pub since: Option<Sequence>,
    pub tally: Tally,
    /// How many tombstones it was given while it was paged out.
    pub deleted_rows: u64,
}

/// A change of one partition, which is prepared while readers go on.
pub struct Prepared {
    edit: Edit,
    /// What it clears in the runs.
    hidden: Option<KeyRange>,
    deleted_rows: u64,
    pub tally: Tally,
}

impl Prepared {
    /// Prepares to put in `rows`, or with a `clear` to take all others of that range out. `None` if nothing changes.
    pub fn new(
        partition: &Partition,
        rows: &[Row],
        clear: Option<Range<&[u8]>>,
        cache: &Cache,
    ) -> Option<Self> {
        let (Partition { layer, is_resident, .. }, mut tally) = (partition, Tally::default());
        let on_dropped = &mut |entry: Entry| {
            tally.count(entry, -1);
            entry.pointer().inspect(|pointer| cache.remove(*pointer));
        };
        let (edit, hidden, deleted_rows) = match clear.map(|it| overlap(it, partition.range())) {
            Some(clear) if clear.is_empty() => return None,
            Some(clear) => {
                let edit = layer.clearing(clear.clone(), rows_in(rows, clear.clone()), on_dropped);
                (edit, (!is_resident).then(|| clear.start.into()..clear.end.into()), 0)
            }
            None => {
                let tombstones = if *is_resident { Tombstones::Drop } else { Tombstones::Keep };
                let edit = layer.merging(rows, tombstones, on_dropped);
                rows.iter().for_each(|row| tally.count(row.1, 1));
                let deleted = rows.iter().filter(|row| !is_resident && row.1 == Entry::Deleted);
                (edit, None, deleted.count() as u64)
            }
        };
        let is_needed = !edit.is_empty() || hidden.is_some();
        is_needed.then_some(Self { edit, hidden, deleted_rows, tally })
    }

    /// Only moves pointers. The old leaves are freed with `self`.
    pub fn install(&mut self, sequence: Sequence, to: &mut Partition, unflushed: &mut Unflushed) {
        to.layer.install(&mut self.edit);
        self.hidden.iter().for_each(|range| to.layer.add_clear(borrowed(range)));
        unflushed.tally.absorb(&self.tally, 1);
        unflushed.since.get_or_insert(sequence);
        unflushed.deleted_rows += self.deleted_rows;
    }
}

pub fn rows_in<'a, 'r>(rows: &'a [Row<'r>], range: Range<&[u8]>) -> &'a [Row<'r>] {
    let rows = &rows[rows.partition_point(|row| row.0 < range.start)..];
    &rows[..rows.partition_point(|row| row.0 < range.end)]
}
