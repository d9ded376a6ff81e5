//! Where keys live. The shard map is ordinary data among the system keys.
//!
//! The shard that begins at key `k` is stored under [`shard_key`]`(k)`, so a reverse scan finds
//! the shard of any key. The map covers the user keys. The system keys are one more shard, listed
//! too, but found through [`View::map_holders`](crate::View), as are all keys before the map
//! exists.
//!
//! | key | value |
//! |---|---|
//! | `\xff/shards/` begin | the [`Shard`] |
//! | `\xff/assigned/` node, begin | the end of a shard of which that node is an owner or a destination |
//! | `\xff/stamp/` node | the last [`Revision`] that changed which keys are assigned to that node |
//! | `\xff/written-off/` begin | a node: the shard has lost every copy, and this new owner starts it empty. Removed once it has done so, or the shard has other owners |
//! | `\xff/write-offs/` versionstamp, begin | the end of a range that this commit started empty: see [`WrittenOff`] |
//! | `\xff/vacated/` begin | for the distributor alone: the machines whose places the shard has not filled |
//! | `\xff/trim` | the trim point, a batch number |
//! | `\xff/trim-samples` | for the distributor alone: some batches, and when each is old enough to be trimmed |
//! | `\xff/distributor` | the [`DistributorLock`], which every change reads and writes |
//!
//! One transaction changes a shard, its assignments and their stamps together. So a storage server
//! need only watch its stamp, and read its assignments when that changes. Splits and merges rewrite
//! assignments without touching a stamp. Node ids and numbers are eight bytes, big-endian.

mod layout;

use serde::{Deserialize, Serialize};

pub use self::layout::ReplicaLayout;
use crate::{
    Address, Key, KeyRange, Machine, NodeId, Value, Version, Versionstamp, Zone,
    stored::{self, FormatError},
};

pub const SHARDS: KeyRange = KeyRange::of_static(b"\xff/shards/", b"\xff/shards0");

/// Holds the trim point. Absent until the first map is written; until then the founders own every
/// key.
pub const TRIM_KEY: &[u8] = b"\xff/trim";
pub const DISTRIBUTOR_LOCK_KEY: &[u8] = b"\xff/distributor";

const ASSIGNED: &[u8] = b"\xff/assigned/";
const WRITTEN_OFF: &[u8] = b"\xff/written-off/";
/// Has some row from the first write-off on: a mark, and later its record.
pub const WRITE_OFF_TRACES: KeyRange =
    KeyRange::of_static(b"\xff/write-offs/", b"\xff/written-off0");
const STAMPS: &[u8] = b"\xff/stamp/";

/// Counts the changes to the map, from 1.
pub type Revision = u64;

/// Names the one distributor that may change the map. Every change reads and rewrites it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DistributorLock {
    /// Drawn by a distributor when it takes over.
    pub holder: u64,
    pub revision: Revision,
}

/// A storage server: one node's disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    pub address: Address,
    pub machine: Machine,
    pub zone: Option<Zone>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub range: KeyRange,
    /// The servers that have made all of the range durable. Clients read from these.
    pub owners: Vec<Replica>,
    pub moving: Option<Move>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// The revision that began the move, and stamped its destinations.
    pub id: Revision,
    /// The owners once the move is over. Those that are not owners yet are its destinations.
    pub team: Vec<Replica>,
}

/// The record of a commit that cleared a range, because an operator had written it off. It stays for ever,
/// since a node with older rows may return at any time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrittenOff {
    pub range: KeyRange,
    pub version: Version,
}

impl WrittenOff {
    pub const KEYS: KeyRange = KeyRange::of_static(b"\xff/write-offs/", b"\xff/write-offs0");

    /// The keys of the records that are later than `version`.
    pub fn keys_after(version: Version) -> KeyRange {
        let first = version.0.saturating_add(1).to_be_bytes();
        KeyRange::new([&Self::KEYS.begin[..], &first].concat(), Self::KEYS.end)
    }

    /// The key to set with a versionstamp. Its value is the range's end.
    pub fn unstamped_key(begin: &[u8]) -> Key {
        let offset = (Self::KEYS.begin.len() as u32).to_le_bytes();
        [&Self::KEYS.begin[..], &[0; Versionstamp::BYTES], begin, &offset].concat().into()
    }

    /// `None` unless the row is such a record.
    pub fn decode(key: &[u8], value: &[u8]) -> Option<Self> {
        let (stamp, begin) = key.strip_prefix(&Self::KEYS.begin[..])?.split_first_chunk()?;
        let range = KeyRange::new(Key::copy_from_slice(begin), Key::copy_from_slice(value));
        Some(Self { range, version: Versionstamp::from_bytes(*stamp).version })
    }
}

pub fn shard_key(begin: &[u8]) -> Key {
    [&SHARDS.begin[..], begin].concat().into()
}

/// The key that assigns a shard to a node. Its value is the shard's end.
pub fn assignment_key(node: NodeId, begin: &[u8]) -> Key {
    [ASSIGNED, &node.0.to_be_bytes(), begin].concat().into()
}

/// All of a node's assignments, in key order. Neighbours may touch, but never overlap.
pub fn assignments(node: NodeId) -> KeyRange {
    KeyRange::new(assignment_key(node, b""), assignment_key(node, crate::KEYSPACE_END))
}

/// The range that a row of [`assignments`] stands for.
pub fn assigned_range(key: &Key, value: &Value) -> KeyRange {
    KeyRange::new(key.slice(ASSIGNED.len() + size_of::<NodeId>()..), value.clone())
}

/// The key of a node's stamp: the revision that last changed its assignments. Absent if nothing was
/// ever assigned to the node.
pub fn stamp_key(node: NodeId) -> Key {
    [STAMPS, &node.0.to_be_bytes()].concat().into()
}

pub fn written_off_key(begin: &[u8]) -> Key {
    [WRITTEN_OFF, begin].concat().into()
}

/// The value of a stamp or of the trim point.
pub fn encode_number(number: u64) -> [u8; 8] {
    number.to_be_bytes()
}

pub fn decode_number(value: &[u8]) -> Result<u64, FormatError> {
    value
        .try_into()
        .map(u64::from_be_bytes)
        .map_err(|_| FormatError::malformed::<DistributorLock>())
}

impl DistributorLock {
    pub fn encode(&self) -> Vec<u8> {
        stored::encode(self)
    }

    pub fn decode(value: &[u8]) -> Result<Self, FormatError> {
        stored::decode(value)
    }
}

impl Shard {
    /// The members of the move's team that are not owners yet.
    pub fn destinations(&self) -> impl Iterator<Item = &Replica> {
        let team = self.moving.iter().flat_map(|moving| &moving.team);
        team.filter(|member| self.owners.iter().all(|owner| owner.node != member.node))
    }

    /// The owners, and then the destinations.
    pub fn assignees(&self) -> impl Iterator<Item = &Replica> {
        self.owners.iter().chain(self.destinations())
    }

    pub fn encode(&self) -> Vec<u8> {
        stored::encode(self)
    }

    pub fn decode(value: &[u8]) -> Result<Self, FormatError> {
        stored::decode(value)
    }
}
