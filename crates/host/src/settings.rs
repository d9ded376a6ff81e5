use std::time::Duration;

use ledgerline_protocol::limits::{VERSIONS_PER_SECOND, WINDOW_VERSIONS};

use crate::memory::Share;

/// A role that watches a system key also reads it this often, in case the watch stays silent.
pub const WATCH_POLL: Duration = Duration::from_secs(8);
/// What a role reads in one transaction of a long scan. It takes storage about a millisecond.
pub const SCAN_PAGE_BYTES: usize = 256 << 10;
/// Holds are broken when a log's free disk is under this many times the reserve: long before
/// commits would stop.
pub const HOLD_DISK_RESERVES_MIN: u64 = 8;

/// The few numbers that are not constants: an operator sets the memory, and the simulator shrinks
/// the others to reach in seconds what takes production hours.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What the roles share: see [`Self::memory`].
    pub memory_bytes: u64,
    /// Keeps storage's cache below its share, so that a small store can overflow it.
    pub cache_bytes_max: u64,
    /// Every manifest lists the keys that storage cannot read. With this much of them, it is the disk
    /// that is failing and not a sector, and storage waits.
    pub deferred_key_bytes_max: usize,
    /// What the limit on descriptors leaves for clients. Memory bounds their connections too.
    pub client_connections_max: usize,
    /// Refuse client certificates that name no tenant.
    pub serves_only_tenants: bool,
    /// See [`NodeReport::unnamed_host`](ledgerline_protocol::status::NodeReport::unnamed_host).
    pub unnamed_host: Option<u64>,
    /// Only to be reported.
    pub lacks_io_uring: bool,
    /// How much history resolvers and storage keep.
    pub window_versions: u64,
    /// How much history logs keep even when storage has no more need of it, so that clients can
    /// learn what became of their commits.
    pub log_retention_versions: u64,
    /// How much longer a backup or a change feed may have the logs keep their history, if there is
    /// room.
    pub hold_limit: Duration,
    /// Files of this age are replaced, so that cleared values leave the disk.
    pub purge_after: Duration,
    pub log_segment_bytes: u64,
    /// With at least so many teams of logs, a cluster that has the nodes also has an order team.
    pub order_team_from: usize,
    /// A proxy stops filling a batch here.
    pub batch_bytes: usize,
    /// While small commits are going on, a transaction with more bytes of mutations than this goes
    /// in chunks.
    pub chunked_bytes_min: usize,
    /// A resolver keeps a transaction's writes as one sorted list, outside its index, if they have
    /// this many bytes.
    pub list_bytes_min: usize,
    /// How much storage does for one request or batch before it lets other work in. A unit takes
    /// about half a microsecond.
    pub step_work: usize,
    /// With less disk than this free, only clears and system transactions commit.
    pub disk_reserve_bytes: u64,
    /// The least silence that counts as a failure. The controller raises it if most machines are slow.
    pub failure_timeout: Duration,
    /// Shards larger than this are split.
    pub shard_bytes_max: u64,
    /// How fast a storage server that has readers lets others copy from it.
    pub copy_bytes_per_second: u64,
    /// How long a storage server or a coordinator may be down before it is replaced.
    pub replace_after: Duration,
    /// Optional recoveries are slowed once retired logs make the cluster state this large, or sooner if it
    /// has many nodes to go to.
    pub cluster_state_bytes_max: usize,
}

impl Settings {
    pub fn memory(&self, share: Share) -> usize {
        share.of(self.memory_bytes)
    }

    /// What the engine of the live store may spend on caching rows, beyond its own share.
    pub fn cache_bytes(&self, idle: impl IntoIterator<Item = Share>) -> usize {
        // Idle shares are also the slack that a node needs in overload, so it borrows only half.
        let borrowed_bytes: usize = idle.into_iter().map(|share| self.memory(share) / 2).sum();
        self.cache_bytes_max.min((self.memory(Share::Cache) + borrowed_bytes) as u64) as usize
    }

    /// The part of a log's share that may go to payloads which are in no batch yet.
    pub fn staged_bytes_max(&self) -> usize {
        self.memory(Share::LogCache) / 2
    }

    /// The most versions between a chunked commit's first chunk and its delivery.
    pub fn chunked_versions_max(&self) -> u64 {
        self.window_versions / 5
    }

    /// Whether a log may fetch batches that it lacks. That must not be the reason why a hold is broken.
    pub fn has_room_for_copies(&self, disk_free_bytes: u64) -> bool {
        disk_free_bytes / (HOLD_DISK_RESERVES_MIN + 1) >= self.disk_reserve_bytes
    }

    /// The length of `count` failure timeouts. The `current` one is the setting plus an allowance for
    /// a slow cluster, which counts only once, or a few in a row would break the promise of progress.
    pub fn timeouts(&self, count: f32, current: Duration) -> Duration {
        self.failure_timeout.mul_f32(count) + current.saturating_sub(self.failure_timeout)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 2 << 30,
            unnamed_host: None,
            lacks_io_uring: false,
            cache_bytes_max: u64::MAX,
            deferred_key_bytes_max: 1 << 20,
            client_connections_max: usize::MAX,
            serves_only_tenants: false,
            window_versions: WINDOW_VERSIONS,
            log_retention_versions: 30 * VERSIONS_PER_SECOND,
            hold_limit: Duration::from_hours(1),
            purge_after: Duration::from_hours(20 * 24),
            log_segment_bytes: 32 << 20,
            order_team_from: 3,
            batch_bytes: 1 << 20,
            chunked_bytes_min: 1 << 20,
            list_bytes_min: 128 << 10,
            step_work: 4096,
            disk_reserve_bytes: 512 << 20,
            failure_timeout: Duration::from_millis(250),
            shard_bytes_max: 250 << 20,
            copy_bytes_per_second: 40 << 20,
            replace_after: Duration::from_secs(20),
            cluster_state_bytes_max: 256 << 10,
        }
    }
}
