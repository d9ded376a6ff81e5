//! How the engine divides its memory, and the sizes that follow from that.

const MIB: usize = 1 << 20;

/// Enough reads in flight to keep a solid-state disk busy.
const READER_THREADS_MAX: usize = 8;
/// Each reader thread keeps a few megabytes, so a small engine has fewer.
const READER_THREADS_MIN: usize = 2;
const BYTES_FOR_EACH_READER: usize = 3 * MIB;

#[derive(Clone, Copy)]
pub(super) struct Budget {
    /// A third is for the block cache, a sixteenth for leaves and values, two fifths for a memtable, and the
    /// rest for range tombstones, the batch that is being written, a step of the collector, and the
    /// readers' buffers.
    pub memory_bytes: usize,
    /// With less than this free on the disk, commits are refused.
    pub disk_reserve_bytes: u64,
}

impl Budget {
    pub fn block_cache_bytes(self) -> usize {
        (self.memory_bytes / 3).max(MIB)
    }

    /// For the resident index and the cache of values, before what the owner adds.
    pub fn cache_bytes(self) -> usize {
        self.memory_bytes / 16
    }

    /// The size of a memtable. The owner makes its writes durable every few seconds, so a second
    /// one is rare and brief.
    pub fn memtable_bytes(self) -> usize {
        (self.memory_bytes / 5 * 2).clamp(MIB, 256 * MIB)
    }

    /// Every few flushes rewrite the whole first level, so it must not dwarf them.
    pub fn first_level_bytes(self) -> u64 {
        (4 * self.memtable_bytes()).min(256 * MIB) as u64
    }

    pub fn table_bytes(self) -> u64 {
        self.first_level_bytes() / 4
    }

    /// A compaction has its tables on the disk twice, and must fit when that is down to the reserve.
    pub fn compaction_bytes_max(self) -> u64 {
        (self.disk_reserve_bytes / 2).clamp(2 * self.table_bytes(), 25 * self.table_bytes())
    }

    pub fn range_tombstone_bytes(self) -> usize {
        (self.memory_bytes / 16).max(MIB / 4)
    }

    /// The most that a write's clears take once they have become deletes of single keys.
    pub fn deletes_bytes(self) -> usize {
        self.memtable_bytes() / 8
    }

    /// The most that the collector moves in one step.
    pub fn collector_step_bytes(self) -> usize {
        (self.memory_bytes / 16).clamp(MIB / 4, 4 * MIB)
    }

    /// The size of a small store's value files, and the least garbage that is worth collecting.
    pub fn value_file_bytes_min(self) -> u64 {
        (self.memory_bytes / 4).clamp(MIB, 16 * MIB) as u64
    }

    /// The most bytes of values that are read through the kernel's cache: a little more than the
    /// whole node's memory. More would only push the index out of it, so reads then go around it.
    pub fn cached_value_bytes_max(self) -> u64 {
        8 * self.memory_bytes as u64
    }

    /// For the answers of reads that the event loop has begun, until the disk has filled them in.
    pub fn answer_bytes(self) -> usize {
        (self.memory_bytes / 16).clamp(2 * MIB, 16 * MIB)
    }

    pub fn reader_threads(self) -> usize {
        (self.memory_bytes / BYTES_FOR_EACH_READER).clamp(READER_THREADS_MIN, READER_THREADS_MAX)
    }
}
