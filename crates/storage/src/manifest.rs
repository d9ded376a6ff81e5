//! What a store says that it holds, with each write to its engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{BatchId, Version};

use super::range_map::RangeMap;

/// The version of a sealed range, which neither a read nor the stream ever reaches.
pub const SEALED: Version = Version(u64::MAX);

/// What the engine holds: each range as of the later of its own version and `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    pub position: BatchId,
    pub held: RangeMap<Version>,
    /// The held keys whose rows are older than that: see [`Operations`].
    pub deferred: Arc<DeferredKeys>,
}

pub type DeferredKeys = BTreeMap<Vec<u8>, Operations>;

/// Where the operations of one deferred key are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operations {
    pub id: u64,
    pub count: u64,
}
