//! A change of the index: its encoding in the journal, and its effect on one partition.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::delta::Delta;
use super::journal::Sequence;
use super::layer::{CLEAR_OVERHEAD_BYTES, Edit, borrowed, overlap};
use super::leaf::{self, Entry, Row, Tombstones};
use super::merge_policy::delta_bytes_max;
use super::metadata::Metadata;
use super::partition::Partition;
use super::usage::Tally;
use crate::values::{Cache, FileNumber};

/// A record of the journal begins with this, in postcard's encoding. Its rows follow, as one leaf.
#[derive(Default, Serialize, Deserialize)]
pub struct Change<'a> {
    /// The collector's changes leave it as it is.
    #[serde(borrow)]
    pub metadata: Metadata<'a>,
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
#[derive(Clone)]
pub struct Unflushed {
    /// The first record of the journal that has changed it.
    pub since: Option<Sequence>,
    /// What it counts as live, less what its runs point to.
    pub tally: Tally,
    /// How many tombstones it was given while it was paged out.
    pub deleted_rows: u64,
    /// How many rows it was given while it was resident.
    pub changed_rows: u64,
    /// Empty while it is paged out. `None` if so much changes that the next flush writes all rows.
    pub delta: Option<Delta>,
}

impl Unflushed {
    /// Whether the changes of a resident partition can be told from its other rows.
    pub fn is_known(&self) -> bool {
        self.since.is_none() || self.delta.is_some()
    }
}

impl Default for Unflushed {
    fn default() -> Self {
        Self {
            since: None,
            tally: Tally::default(),
            deleted_rows: 0,
            changed_rows: 0,
            delta: Some(Delta::default()),
        }
    }
}

/// A change of one partition, which is prepared while readers go on.
pub struct Prepared<'a> {
    edit: Edit,
    clear: Option<Range<&'a [u8]>>,
    /// With a clear, those that it spares.
    rows: &'a [Row<'a>],
    pub tally: Tally,
}

impl<'a> Prepared<'a> {
    /// Prepares to put in `rows`, or with a `clear` to take all others of that range out. `None` if nothing changes.
    pub fn new(
        partition: &Partition,
        rows: &'a [Row<'a>],
        clear: Option<Range<&'a [u8]>>,
        cache: &Cache,
    ) -> Option<Self> {
        let (Partition { layer, is_resident, .. }, mut tally) = (partition, Tally::default());
        let on_dropped = &mut |entry: Entry| {
            tally.count(entry, -1);
            entry.pointer().inspect(|pointer| cache.remove(*pointer));
        };
        let (edit, rows) = match clear.clone().map(|it| overlap(it, partition.range())) {
            Some(clear) if clear.is_empty() => return None,
            Some(clear) => {
                let spared = rows_in(rows, clear.clone());
                (layer.clearing(clear, spared, on_dropped), spared)
            }
            None => {
                let tombstones = if *is_resident { Tombstones::Drop } else { Tombstones::Keep };
                let edit = layer.merging(rows, tombstones, on_dropped);
                rows.iter().for_each(|row| tally.count(row.1, 1));
                (edit, rows)
            }
        };
        let is_needed = !edit.is_empty() || (clear.is_some() && !is_resident);
        is_needed.then_some(Self { edit, clear, rows, tally })
    }

    /// Only moves pointers. The old leaves are freed with `self`.
    pub fn install(&mut self, to: &mut Partition) {
        to.layer.install(&mut self.edit);
        if let Some(clear) = self.clear.clone().filter(|_| !to.is_resident) {
            to.layer.add_clear(overlap(clear, borrowed(&to.range)));
        }
    }

    /// Takes note of what has been installed in `partition`. Readers need not wait for this.
    pub fn note(&self, sequence: Sequence, partition: &Partition, unflushed: &mut Unflushed) {
        unflushed.tally.absorb(&self.tally, 1);
        unflushed.since.get_or_insert(sequence);
        if partition.is_resident {
            let clear = self.clear.clone().map(|it| overlap(it, partition.range()));
            unflushed.changed_rows += self.rows.len() as u64;
            let add = |it: Delta| it.with(sequence, clear, self.rows, delta_bytes_max(partition));
            unflushed.delta = unflushed.delta.take().and_then(add);
        } else if self.clear.is_none() {
            let deleted = self.rows.iter().filter(|row| row.1 == Entry::Deleted);
            unflushed.deleted_rows += deleted.count() as u64;
        }
    }
}

pub fn rows_in<'a, 'r>(rows: &'a [Row<'r>], range: Range<&[u8]>) -> &'a [Row<'r>] {
    let rows = &rows[rows.partition_point(|row| row.0 < range.start)..];
    &rows[..rows.partition_point(|row| row.0 < range.end)]
}
