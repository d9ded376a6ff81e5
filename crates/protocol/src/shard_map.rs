//! Where keys live. The shard map is ordinary data among the system keys.
//!
//! The shard that begins at key `k` is stored under [`shard_key`]`(k)`, so a reverse scan finds
//! the shard of any key. The map covers the user keys. The system keys are one more shard, listed
//! too, but found through [`View::map_holders`](crate::View), as are all keys before the map exists.

use serde::{Deserialize, Serialize};

use crate::{
    Address, Key, KeyRange, Machine, NodeId,
    codec::{self, DecodeError},
};

pub const SHARDS: KeyRange = KeyRange::of_static(b"\xff/shards/", b"\xff/shards0");

const FORMAT: u8 = 1;

/// A storage server: one node's disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    pub address: Address,
    pub machine: Machine,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub range: KeyRange,
    /// Each has made all of the range durable. Clients read from these.
    pub owners: Vec<Replica>,
    pub moving: Option<Move>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub id: u64,
    /// The owners once the move is over. Those that are not owners yet are its destinations.
    pub team: Vec<Replica>,
}

pub fn shard_key(begin: &[u8]) -> Key {
    [&SHARDS.begin[..], begin].concat().into()
}

impl Shard {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_checked(FORMAT, self)
    }

    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_checked(FORMAT, value)
    }
}
