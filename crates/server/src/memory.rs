//! The memory budget: how `--memory` is divided.
//!
//! Any node may come to host every role, so the [`Share`]s add up to what the roles have, and
//! none is lent to another. Each owner bounds its own use. What a node does not use is left to the
//! kernel, which caches the engine's index in it. `docs/memory.md` explains it for operators.

/// Kept back for the program, its threads and connections, and a few of the largest transactions.
const RESERVED_BYTES: u64 = 80 << 20;
/// Of the rest, kept back for the allocator's rounding and its partly used pages.
const ALLOCATOR_PERCENT: u64 = 12;

#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// The engine's resident index and its cache of values. When full, it evicts.
    Cache,
    /// Storage's recent versions, and copied rows on their way to the engine. When half full, it
    /// keeps fewer seconds, and when full, the commit stream waits.
    Window,
    /// The engine's write buffers, block cache and garbage collector.
    Engine,
    /// Reads that wait for the disk. Further ones are refused.
    ColdReads,
    /// Further watches are refused.
    Watches,
    /// A log's recent batches. Older ones are read from its disk.
    LogCache,
    /// A resolver's history of writes. When full, it keeps fewer seconds.
    Resolver,
    /// Commits that wait for a batch. Further ones are refused.
    CommitQueue,
    /// Requests that are still arriving. Further ones wait in their sockets.
    Intake,
    /// The backup's files on their way to its store. When full, it reads the logs more slowly.
    Backup,
}

impl Share {
    pub fn of(self, roles_bytes: u64) -> usize {
        (roles_bytes * self.percent() / 100) as usize
    }

    const fn percent(self) -> u64 {
        match self {
            Self::Cache => 24,
            Self::Window => 22,
            Self::Engine => 22,
            Self::ColdReads => 2,
            Self::Watches => 2,
            Self::LogCache => 6,
            Self::Resolver => 9,
            Self::CommitQueue => 6,
            Self::Intake => 5,
            Self::Backup => 2,
        }
    }
}

/// What the roles share of a budget for the whole process.
pub fn roles_bytes(budget_bytes: u64) -> u64 {
    let rest = budget_bytes.saturating_sub(RESERVED_BYTES) / 100 * (100 - ALLOCATOR_PERCENT);
    // Only tests have budgets so small that this counts.
    rest.max(budget_bytes / 4)
}

#[cfg(test)]
mod tests {
    use super::Share::*;

    #[test]
    fn the_shares_add_up() {
        let storage = [Cache, Window, Engine, ColdReads, Watches];
        let all = storage.into_iter().chain([LogCache, Resolver, CommitQueue, Intake, Backup]);
        assert_eq!(all.map(|share| share.percent()).sum::<u64>(), 100);
    }
}
