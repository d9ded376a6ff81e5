//! Limits that clients and nodes both enforce.

pub const KEY_BYTES_MAX: usize = 10_000;
/// System keys embed user keys, so they may be longer.
pub const SYSTEM_KEY_BYTES_MAX: usize = 30_000;
pub const VALUE_BYTES_MAX: usize = 100_000;
/// Counts the keys and values of mutations and the bounds of conflict ranges.
pub const TRANSACTION_BYTES_MAX: usize = 10_000_000;
/// The most mutations in a transaction, and likewise ranges read and ranges written. Each takes a
/// node hundreds of bytes, however small it is. FoundationDB's size limit, which charges about 60
/// bytes for a write, lets fewer through.
pub const TRANSACTION_ITEMS_MAX: usize = 200_000;

/// Copies of everything, each on a different machine.
pub const COPIES: usize = 3;

/// A team of logs has one member more than it needs, so that no commit waits for the slowest.
pub const LOG_TEAM_SIZE: usize = COPIES + 1;

/// The most failures that so many machines can survive, with no data lost and commits going on.
pub fn failures_survivable_max(machines: usize) -> u32 {
    machines.saturating_sub(COPIES).min(COPIES - 1) as u32
}

pub const VERSIONS_PER_SECOND: u64 = 1_000_000;
/// How far back a transaction may read, and how much history resolvers keep.
pub const WINDOW_VERSIONS: u64 = 5 * VERSIONS_PER_SECOND;

/// The longest that `key` may be, given where it lies.
pub fn key_bytes_max(key: &[u8]) -> usize {
    if key >= crate::SYSTEM_BEGIN { SYSTEM_KEY_BYTES_MAX } else { KEY_BYTES_MAX }
}

/// The most proxies, resolvers or teams of logs that a generation has at once.
pub const ROLES_MAX: usize = 256;
/// Logs never have more batches above the filed mark. A recovery may keep or drop those.
pub const UNCONFIRMED_BATCHES_MAX: u64 = 8192;
