//! The stored form of the shard map's values. They need no checksum: the log and the engine have
//! their own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DistributorLock, Move, Replica, Shard};
use crate::{Address, KeyRange, Machine, NodeId, Zone, stored::Stored};

#[derive(Serialize, Deserialize)]
pub struct DistributorLockLayout {
    holder: u64,
    revision: u64,
}

/// The lock is the first thing that a distributor reads. So its format version also covers the
/// values that have no room for one: the map's keys, the assignments, the stamps and the trim
/// point.
impl Stored for DistributorLock {
    const NAME: &'static str = "shard-map";
    const VERSION: u8 = 2;
    type Layout = DistributorLockLayout;

    fn to_layout(&self) -> DistributorLockLayout {
        let Self { holder, revision } = *self;
        DistributorLockLayout { holder, revision }
    }

    fn from_layout(
        DistributorLockLayout { holder, revision }: DistributorLockLayout,
    ) -> Option<Self> {
        Some(Self { holder, revision })
    }
}

#[derive(Serialize, Deserialize)]
pub struct ShardLayout {
    begin: Bytes,
    end: Bytes,
    owners: Vec<ReplicaLayout>,
    moving: Option<MoveLayout>,
}

impl Stored for Shard {
    const NAME: &'static str = "shard";
    const VERSION: u8 = 3;
    type Layout = ShardLayout;

    fn to_layout(&self) -> ShardLayout {
        let Self { range, owners, moving } = self;
        ShardLayout {
            begin: range.begin.clone(),
            end: range.end.clone(),
            owners: owners.iter().map(Into::into).collect(),
            moving: moving.as_ref().map(|Move { id, team }| MoveLayout {
                id: *id,
                team: team.iter().map(Into::into).collect(),
            }),
        }
    }

    fn from_layout(ShardLayout { begin, end, owners, moving }: ShardLayout) -> Option<Self> {
        Some(Self {
            range: KeyRange { begin, end },
            owners: owners.into_iter().map(Into::into).collect(),
            moving: moving.map(|MoveLayout { id, team }| Move {
                id,
                team: team.into_iter().map(Into::into).collect(),
            }),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct MoveLayout {
    id: u64,
    team: Vec<ReplicaLayout>,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaLayout {
    node: u64,
    address: String,
    machine: String,
    zone: Option<String>,
}

impl From<&Replica> for ReplicaLayout {
    fn from(Replica { node, address, machine, zone }: &Replica) -> Self {
        let zone = zone.as_ref().map(Zone::to_string);
        Self { node: node.0, address: address.to_string(), machine: machine.to_string(), zone }
    }
}

impl From<ReplicaLayout> for Replica {
    fn from(ReplicaLayout { node, address, machine, zone }: ReplicaLayout) -> Self {
        let zone = zone.map(Zone::new);
        Self {
            node: NodeId(node),
            address: Address::new(address),
            machine: Machine::new(machine),
            zone,
        }
    }
}
