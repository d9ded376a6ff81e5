//! To storage servers: reads, and questions about what they hold.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BatchId, Key, KeyRange, NodeId, Prefetch, Trust, Value, Version, shard_map::Revision};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadError {
    /// The server does not have these keys at this version. Try another, or look at the map again.
    NotHere,
    /// The version has left the window.
    TooOld,
    /// The server has only reached this version, and will not reach the wanted one soon.
    Behind(Version),
    Overloaded,
    /// A restore had [locked](crate::locks) the keys at that version.
    Locked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Get {
    pub version: Version,
    #[serde(deserialize_with = "short_lived_key")]
    pub key: Key,
}

/// Reads a range. The server must hold all of it, so a client cuts its scans at shard bounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    pub version: Version,
    #[serde(deserialize_with = "ShortLivedRange::deserialize")]
    pub range: KeyRange,
    pub reverse: bool,
    pub rows_max: u32,
    /// The row that crosses this size is the last one. The server may use a lower limit.
    pub bytes_max: u32,
    /// Part of a pass over much data, whose rows are not to be cached.
    pub is_bulk: bool,
    /// The server may ignore it.
    pub prefetch: Option<Prefetch>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned {
    pub found: Rows,
    /// Some of the rows that those point at, at the same version.
    pub prefetched: Option<Rows>,
}

impl From<Rows> for Scanned {
    fn from(found: Rows) -> Self {
        Self { found, prefetched: None }
    }
}

/// Decodes a read's key into a small buffer that is used again once its keys have been dropped. So a read that
/// is answered at once allocates nothing, and one that waits keeps little alive.
fn short_lived_key<'de, D: Deserializer<'de>>(from: D) -> Result<Key, D::Error> {
    const BUFFER_BYTES: usize = 256;
    thread_local!(static BUFFER: RefCell<BytesMut> = RefCell::default());
    let key = <&[u8]>::deserialize(from)?;
    if key.len() > BUFFER_BYTES / 2 {
        return Ok(Key::copy_from_slice(key));
    }
    BUFFER.with_borrow_mut(|buffer| {
        if !buffer.try_reclaim(BUFFER_BYTES) && buffer.capacity() < key.len() {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        buffer.extend_from_slice(key);
        Ok(buffer.split().freeze())
    })
}

#[derive(Deserialize)]
#[serde(remote = "KeyRange", rename = "KeyRange")]
struct ShortLivedRange {
    #[serde(deserialize_with = "short_lived_key")]
    begin: Key,
    #[serde(deserialize_with = "short_lived_key")]
    end: Key,
}

/// Travels as the lengths of its keys and values, then all their bytes in one run, then `more`.
/// So they are copied at once, into one allocation that lives as long as any of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// In the order of the scan.
    pub rows: Vec<(Key, Value)>,
    /// The scan stopped at a limit, so more may follow the last row. Never set without a row.
    pub more: bool,
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rows: Vec<_> = self.rows.iter().map(|(key, value)| [&key[..], value]).collect();
        let lengths: Vec<_> = rows.iter().map(|row| row.map(<[u8]>::len)).collect();
        (lengths, Bytes::from(rows.as_flattened().concat()), self.more).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (lengths, mut all, more): (Vec<[u32; 2]>, Bytes, _) =
            Deserialize::deserialize(deserializer)?;
        if lengths.as_flattened().iter().copied().map(u64::from).sum::<u64>() != all.len() as u64 {
            return Err(D::Error::custom("the rows' lengths do not add up"));
        }
        let rows = lengths.iter().map(|row| row.map(|bytes| all.split_to(bytes as usize)).into());
        Ok(Self { rows: rows.collect(), more })
    }
}

/// One reply, with a version at or above `version` at which the key's value is not `value`.
/// A stream, so that the client can give it up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub version: Version,
    pub key: Key,
    pub value: Option<Value>,
}

/// Estimates for each range, from the part of it that the server holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measure {
    pub ranges: Vec<KeyRange>,
    pub cut: Option<Cut>,
}

impl Measure {
    const RANGES_MAX: usize = 1024;

    /// The most ranges in one request. Each may cost a walk over the server's whole sample of keys.
    pub fn ranges_max(&self, caller: Trust) -> usize {
        if self.cut.is_some() || caller == Trust::Client { 1 } else { Self::RANGES_MAX }
    }
}

/// Asks where a range could be cut.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Cut {
    /// Into pieces of about this many bytes.
    EveryBytes(u64),
    /// Into this many pieces with about the same recent work.
    ByTraffic(u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    pub bytes: u64,
    /// What the range's reads cost, in nanoseconds a second. Work is counted and not timed, so it is
    /// the same on a slow machine.
    pub read_work: u64,
    pub write_work: u64,
    pub written_bytes_per_second: u64,
    /// The keys at which to cut, in order, and strictly inside the range.
    pub cuts: Vec<Key>,
    /// With [`Cut::EveryBytes`], if the range is being written in key order: the nearly empty part
    /// of it that the writer is coming to.
    pub growing_end: Option<KeyRange>,
}

/// A checksum of the first rows of a range, the same on every replica that is right. It vouches for
/// the replica's disk, so it is never answered from the pages in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    pub version: Version,
    pub range: KeyRange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digested {
    /// The checksum covers the range up to this key, which depends only on the data.
    pub end: Key,
    pub rows: u64,
    pub bytes: u64,
    /// The checksum of the covered rows, encoded as [`Rows`] without `more`.
    pub checksum: u64,
}

/// From a server that is copying `range`: the rows at one of its ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// The oldest version that the copier can use.
    pub version: Version,
    pub range: KeyRange,
    pub reverse: bool,
    /// As for a [`Scan`].
    pub bytes_max: u32,
}

/// All the rows of `range` at `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub version: Version,
    pub range: KeyRange,
    pub rows: Rows,
}

/// What does the node hold, in any of its stores, whatever the shard map says?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// Only the ranges that reach into this one are listed.
    pub within: KeyRange,
}

impl Holdings {
    pub const ALL: Self = Self { within: KeyRange::ALL };
    /// Lists no range, so its answer stays small however many shards the node has.
    pub const INVENTORY: Self = Self { within: KeyRange::of_static(b"", b"") };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldingsReport {
    pub inventory: InventoryReport,
    pub stores: Vec<StoreHoldings>,
}

impl HoldingsReport {
    /// The best that any store has of `range`, which must be within what was asked for.
    pub fn holding(&self, range: &KeyRange) -> Holding {
        self.stores.iter().map(|store| store.holding(range)).max().unwrap_or(Holding::None)
    }
}

/// What a node has of one range, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    None,
    /// A store that serves nothing may have some rows, which only an operator can get back.
    Salvageable,
    /// A store cannot say what it has, but may again.
    Unknown,
    /// A store that follows the logs has some of the rows.
    Partial,
    /// One store serves all the rows, so they can be copied from it.
    Whole {
        /// Whether it counts as a copy: see [`StoreHoldings::sound`].
        is_sound: bool,
        durable: BatchId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreState {
    /// The store, live or quarantined, follows the logs and answers reads.
    Serving,
    /// The store is being opened, or its disk is failing.
    Unknown,
    /// The store is in quarantine, and is older than the logs or cannot be opened.
    Unserved,
    /// The store is kept under this name until an operator discards it.
    SetAside(String),
}

/// Each list is in order, has no two ranges that touch, and is within the list before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreHoldings {
    pub state: StoreState,
    /// The last batch that would survive a power cut.
    pub durable: BatchId,
    /// The ranges in which the store may have rows: all keys, if it cannot tell.
    pub ranges: Vec<KeyRange>,
    /// The ranges that it serves.
    pub served: Vec<KeyRange>,
    /// The ranges that are on disk in the live store, and that the node is assigned and so will keep.
    pub sound: Vec<KeyRange>,
    /// Of a store that serves nothing: the version of the rows in each part of `ranges`. `None` where a
    /// write-off has sealed them, and the store has gone on without them.
    pub versions: Vec<(KeyRange, Option<Version>)>,
}

impl StoreHoldings {
    pub fn holding(&self, range: &KeyRange) -> Holding {
        let first = |list: &'_ [KeyRange]| list.partition_point(|it| it.end <= range.begin);
        let covers = |list: &[KeyRange]| list.get(first(list)).is_some_and(|it| it.covers(range));
        if !self.ranges.get(first(&self.ranges)).is_some_and(|it| it.intersects(range)) {
            return Holding::None;
        }
        match self.state {
            StoreState::Serving if covers(&self.served) => {
                Holding::Whole { is_sound: covers(&self.sound), durable: self.durable }
            }
            StoreState::Serving => Holding::Partial,
            StoreState::Unknown => Holding::Unknown,
            StoreState::Unserved | StoreState::SetAside(_) => Holding::Salvageable,
        }
    }
}

/// One moment's truth: every range assigned as of `stamp`, except `lacking`, is complete on the
/// server's disk through `durable`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryReport {
    /// The node that answers. Another disk may have taken the address of the one that was asked
    /// for.
    pub node: NodeId,
    /// The stamp of the assignments that the server goes by. It will never act on older ones.
    /// Zero for a founder with no map yet, and `None` until it has read them since it started.
    pub stamp: Option<Revision>,
    pub durable: BatchId,
    /// The assigned ranges that are not complete on disk, in order and disjoint. They need not
    /// follow shard bounds.
    pub lacking: Vec<KeyRange>,
    /// The parts of `lacking` that no quarantined store keeps up to date either.
    pub lacking_in_quarantine: Vec<KeyRange>,
}

/// Some rows from the start of `range`, in the store that is set aside as `name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSetAside {
    pub name: String,
    pub range: KeyRange,
    /// Leaves out the rows that no write-off has cleared in the cluster.
    pub is_written_off_only: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvaged {
    pub rows: Rows,
    /// Where to go on, unless the range has nothing more. Then there are no rows either.
    pub next: Option<Key>,
}

/// Erases the store that is set aside as `name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardSetAside {
    pub name: String,
}
