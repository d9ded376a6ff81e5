//! How the engine divides its memory, and the sizes that follow from that.

const MIB: usize = 1 << 20;

/// Enough reads in flight to keep a solid-state disk busy.
const READER_THREADS_MAX: usize = 8;
/// Each reader thread keeps a few megabytes, so a small engine has fewer.
const READER_THREADS_MIN: usize = 2;
const BYTES_FOR_EACH_READER: usize = 3 * MIB;

/// The engine's memory, in bytes. A third is for the block cache, two fifths for a memtable, and
/// the rest for the batch that is being written, a step of the collector, and the readers' buffers.
#[derive(Clone, Copy)]
pub(super) struct Budget(pub usize);

impl Budget {
    pub fn block_cache_bytes(self) -> usize {
        (self.0 / 3).max(MIB)
    }

    /// The size of a memtable. The owner makes its writes durable every few seconds, so a second
    /// one is rare and brief.
    pub fn memtable_bytes(self) -> usize {
        (self.0 / 5 * 2).clamp(MIB, 256 * MIB)
    }

    /// The most that the collector moves while it keeps writes waiting.
    pub fn collector_step_bytes(self) -> usize {
        (self.0 / 16).clamp(MIB / 4, 4 * MIB)
    }

    /// The size of a small store's value files, and the least garbage that is worth collecting.
    pub fn value_file_bytes_min(self) -> u64 {
        (self.0 / 4).clamp(MIB, 16 * MIB) as u64
    }

    /// The most bytes of values that are read through the kernel's cache: a little more than the
    /// whole node's memory. More would only push the index out of it, so reads then go around it.
    pub fn cached_value_bytes_max(self) -> u64 {
        8 * self.0 as u64
    }

    pub fn reader_threads(self) -> usize {
        (self.0 / BYTES_FOR_EACH_READER).clamp(READER_THREADS_MIN, READER_THREADS_MAX)
    }
}
