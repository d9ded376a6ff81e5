//! How the engine divides its memory, and the sizes that follow from that.

const MIB: usize = 1 << 20;

/// With the journal and a lap's copies, files then stay under 1.5 times the data. Disks are bought by that, so more is
/// only for a node that is told so. Under overwrites at random, 0.5 writes a seventh less and 0.75 a quarter, and
/// files reach 1.6 and 1.8 times the data. That suits a disk with more room than speed: see journal/terabyte.md.
pub const GARBAGE_SHARE: f64 = 0.34;
/// Partitions double in size with each so many of them.
const PARTITIONS_FOR_A_DOUBLING: usize = 32_768;
const DOUBLINGS_MAX: usize = 3;

#[derive(Clone, Copy)]
pub struct Budget {
    pub memory_bytes: usize,
    /// With less than this free on the disk, commits are refused.
    pub disk_reserve_bytes: u64,
    /// The store stands for one so many times as large, and has that much less of the memory and of the journal.
    /// Partitions, leaves and steps keep their sizes. It is 1 except in benchmarks and tests.
    pub scale: usize,
    /// The collector works once there is this much garbage for each live byte.
    pub garbage_share: f64,
}

impl Budget {
    pub const fn new(memory_bytes: usize, disk_reserve_bytes: u64) -> Self {
        Self { memory_bytes, disk_reserve_bytes, scale: 1, garbage_share: GARBAGE_SHARE }
    }

    /// For one of so many quarantined stores. A third of its share is for an appender's buffer and a record, which
    /// do not shrink with the budget.
    pub fn for_quarantine(self, sharers: usize) -> Self {
        Self { memory_bytes: self.memory_bytes / 4 / sharers / 3 * 2, ..self }
    }

    /// For the layers and the cache together. The rest is for buffers, merges and the collector's steps.
    pub fn kept_bytes(self) -> usize {
        (self.memory_bytes - (self.memory_bytes / 12).min(64 * MIB)) / self.scale
    }

    /// The most for the layers. A store that is far beyond memory leaves more to the cache: a value that is
    /// not there costs a request to the disk, while the kernel often has a leaf that is paged out.
    pub fn layer_bytes_max(self, is_beyond_memory: bool) -> usize {
        let sixteenths = if is_beyond_memory { 10 } else { 15 };
        self.kept_bytes() / 16 * sixteenths
    }

    /// A partition is split once it has twice this, in a store that has so many. Each takes memory, a part of every
    /// checkpoint and time at a start, so their number grows only with the logarithm of a huge index. A merge must
    /// still fit in memory.
    pub fn partition_bytes(self, partitions: usize) -> usize {
        let doublings = (partitions / PARTITIONS_FOR_A_DOUBLING).min(DOUBLINGS_MAX);
        (self.memory_bytes / 256).clamp(MIB / 4, MIB << doublings).min(self.memory_bytes / 16)
    }

    /// The most that a flush or the collector writes between two syncs.
    pub fn step_bytes(self) -> usize {
        (self.memory_bytes / 32).min(4 * MIB)
    }

    /// The most that the answers take which wait for values from the disk.
    pub fn answer_bytes(self) -> usize {
        (self.memory_bytes / 8).clamp(MIB, 64 * MIB)
    }

    /// Replaying the journal must fit in memory and take seconds, and a small store should have small files.
    pub fn journal_bytes_max(self, live_bytes: u64) -> u64 {
        let bytes_max = self.kept_bytes().min(256 * MIB / self.scale) as u64;
        (live_bytes / 4).clamp(self.file_bytes(0) / self.scale as u64, bytes_max)
    }

    /// The length at which a value file is closed. On a full disk, the collector must find room for all that is live in one.
    pub fn file_bytes(self, live_bytes: u64) -> u64 {
        let wanted = (live_bytes / 128).min(self.disk_reserve_bytes / 4);
        wanted.clamp((self.memory_bytes / 4).min(16 * MIB) as u64, 256 * MIB as u64)
    }

    /// The most bytes of values that are read through the kernel's cache: about the whole node's memory.
    pub fn buffered_value_bytes_max(self) -> u64 {
        (2 * self.memory_bytes / self.scale) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_terabyte_of_index_has_few_partitions() {
        let (budget, mut partitions, mut bytes) = (Budget::new(4 << 30, 0), 0, 0);
        // A load in key order leaves each partition as small as it was cut.
        while bytes < 1 << 40 {
            (partitions, bytes) = (partitions + 1, bytes + budget.partition_bytes(partitions));
        }
        assert!(partitions < 210_000, "{partitions}");
        assert_eq!(Budget::new(64 << 20, 0).partition_bytes(partitions), MIB / 4);
    }
}
