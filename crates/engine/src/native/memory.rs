//! Running totals of what the partitions take in memory, so that a write looks only at those that it changes.

use super::change::Unflushed;
use super::delta::Delta;
use super::partition::Partition;
use super::writer::Writer;

/// What a partition takes in memory, beside its bounds and its layer.
const PARTITION_OVERHEAD_BYTES: usize = 400;

/// In bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Memory {
    pub used: usize,
    /// The part of `used` that no flush frees.
    fixed: usize,
    /// The part of `used` that is changes to paged-out partitions.
    pub deltas: usize,
    /// What loading all the rest would add.
    pub paged_out: usize,
}

impl Memory {
    fn of(partition: &Partition, unflushed: &Unflushed) -> Self {
        let fixed = PARTITION_OVERHEAD_BYTES + 2 * partition.range.end.len();
        let (deltas, paged_out) = match partition.is_resident {
            true => (0, 0),
            false => (partition.layer.bytes(), loaded_bytes(partition)),
        };
        let delta = unflushed.delta.as_ref().map_or(0, Delta::memory_bytes);
        let used = fixed + partition.layer.bytes() + unflushed.tally.memory_bytes() + delta;
        Self { used, fixed, deltas, paged_out }
    }

    fn exchange(self, old: Self, new: Self) -> Self {
        Self {
            used: self.used - old.used + new.used,
            fixed: self.fixed - old.fixed + new.fixed,
            deltas: self.deltas - old.deltas + new.deltas,
            paged_out: self.paged_out - old.paged_out + new.paged_out,
        }
    }
}

impl Writer {
    /// Every change of a partition or of its [`Unflushed`] goes through this. It may split or join those at `places`.
    pub fn change(&mut self, places: std::ops::Range<usize>, change: impl FnOnce(&mut Self)) {
        let (old, following) = (self.memory_of(places.clone()), self.unflushed.len() - places.end);
        change(self);
        let places = places.start..self.unflushed.len() - following;
        self.memory = self.memory.exchange(old, self.memory_of(places.clone()));
        self.largest_bytes = self.largest_bytes.max(self.largest_of(places));
    }

    pub fn largest_of(&self, places: std::ops::Range<usize>) -> usize {
        let partitions = &self.index.partitions.read()[places];
        partitions.iter().filter_map(|it| self.large_bytes(it)).max().unwrap_or(0)
    }

    pub fn memory_of(&self, places: std::ops::Range<usize>) -> Memory {
        let partitions = self.index.partitions.read();
        let shares = places.map(|place| Memory::of(&partitions[place], &self.unflushed[place]));
        shares.fold(Memory::default(), |sum, share| sum.exchange(Memory::default(), share))
    }

    /// The bound on [`Memory::used`].
    pub fn memory_limit(&self) -> usize {
        let limit = self.budget.layer_bytes_max(self.index.records.files.is_direct());
        // A store that is far too large for its memory must still be able to buffer writes.
        limit.max(self.memory.fixed + limit / 4)
    }

    pub fn fits_in_memory(&self) -> bool {
        self.memory.used <= self.memory_limit()
    }

    pub fn partition_bytes(&self) -> usize {
        self.budget.partition_bytes(self.unflushed.len())
    }

    /// The size of its layer, if it is due to be split.
    pub fn large_bytes(&self, Partition { layer, .. }: &Partition) -> Option<usize> {
        (layer.bytes() >= 2 * self.partition_bytes() && layer.leaves().len() >= 4)
            .then(|| layer.bytes())
    }
}

pub fn loaded_bytes(partition: &Partition) -> usize {
    partition.run_bytes() as usize / 16 * 17
}
