//! The memory budget: how `--memory` is divided.
//!
//! Any node may come to host every role, so the [`Share`]s add up to what the roles have, and each
//! owner bounds its own use. The engine's cache borrows from the [shares of absent roles](idle_shares), since
//! it can give them back. A log borrows that cache's share on a node that holds no shards.
//! `docs/memory.md` explains it for operators.

use ledgerline_protocol::{Address, ClusterState, Process};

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
    /// The same, and the engine's buffers. Quarantined stores are sized by this share alone.
    Engine,
    /// Reads that wait for the disk. Further ones are refused.
    ColdReads,
    /// Further watches are refused.
    Watches,
    /// A log's recent batches. Older ones are read from its disk.
    LogCache,
    /// A resolver's history of writes. When full, it keeps fewer seconds.
    Resolver,
    /// The sequencer's sums of bounded adds. When full, it keeps fewer seconds.
    Sums,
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
            Self::Resolver => 8,
            Self::Sums => 1,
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

/// The shares of the roles that the node at `address` does not host.
pub fn idle_shares(cluster_state: &ClusterState, address: &Address) -> Vec<Share> {
    let Some(generation) = &cluster_state.generation else { return Vec::new() };
    let is_own = |process: &Process| process.address == *address;
    let log_sets = cluster_state.retired.iter().chain([&generation.logs]);
    let roles = [
        (Share::LogCache, log_sets.flat_map(|logs| &logs.teams).flatten().any(is_own)),
        (Share::Resolver, generation.resolvers.iter().any(|resolver| is_own(&resolver.process))),
        (Share::CommitQueue, generation.proxies.iter().any(is_own)),
    ];
    roles.into_iter().filter_map(|(share, is_hosted)| (!is_hosted).then_some(share)).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::*;

    use super::Share::*;
    use super::idle_shares;

    #[test]
    fn a_share_is_lent_only_while_its_role_is_elsewhere() {
        let process = |name| Process {
            address: Address::new(name),
            machine: Machine::new(name),
            boot: BootId(1),
        };
        let logs = |name| LogSet {
            generation: GenerationId { ordinal: 1, attempt: 0 },
            predecessor: None,
            first: BatchNumber(1),
            opening: BatchId::ORIGIN,
            teams: vec![vec![process(name)]],
            has_order_team: false,
        };
        let generation = Some(Generation {
            sequencer: process("a:1"),
            proxies: vec![process("a:1")],
            resolvers: vec![ResolverPartition { begin: Key::new(), process: process("a:1") }],
            logs: logs("b:1"),
            dismissed: Vec::new(),
        });
        let state = ClusterState {
            generation,
            retired: vec![logs("c:1")],
            ..ClusterState::first(Coordinators::new(1, []))
        };
        let idle = |name| idle_shares(&state, &Address::new(name));
        assert!(matches!(idle("a:1")[..], [LogCache]));
        assert!(matches!(idle("b:1")[..], [Resolver, CommitQueue]));
        assert!(matches!(idle("c:1")[..], [Resolver, CommitQueue]));
        assert!(matches!(idle("d:1")[..], [LogCache, Resolver, CommitQueue]));
    }

    #[test]
    fn the_shares_add_up() {
        let storage = [Cache, Window, Engine, ColdReads, Watches];
        let all =
            storage.into_iter().chain([LogCache, Resolver, Sums, CommitQueue, Intake, Backup]);
        assert_eq!(all.map(|share| share.percent()).sum::<u64>(), 100);
    }
}
