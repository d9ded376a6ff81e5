//! Whose place a shard has not filled yet.
//!
//! Declaring a machine lost accepts two copies of its shards, and of no others. But once a fallback
//! server has taken a shard, the map no longer names the owner that it stands in for. So a row beside
//! the shard's does, until the shard has three storage servers again. It is changed in the same edit.
//!
//! A forced recovery changes shards, and not these rows. So a
//! row counts only beside the very shard that it was written for. Without one, no copy is dropped.

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Key, KeyRange, Machine, Value, codec,
    limits::COPIES,
    shard_map::{Replica, Shard},
    stored::{self, Stored},
};
use serde::{Deserialize, Serialize};

use super::Planner;

pub struct Vacated {
    pub shard_checksum: u64,
    pub machines: BTreeSet<Machine>,
}

impl Vacated {
    pub const ROWS: KeyRange = KeyRange::of_static(b"\xff/vacated/", b"\xff/vacated0");

    pub fn key(begin: &[u8]) -> Key {
        [&Self::ROWS.begin[..], begin].concat().into()
    }

    pub(super) fn value(shard: &Shard, machines: &BTreeSet<Machine>) -> Value {
        let shard_checksum = codec::checksum(&shard.encode());
        stored::encode(&Self { shard_checksum, machines: machines.clone() }).into()
    }
}

impl Planner {
    /// Takes in a stored row, after all shards. One that is stale goes with the next edit.
    pub fn restore_vacated(&mut self, key: &Key, value: &Value) {
        let begin = key.slice(Vacated::ROWS.begin.len()..);
        let checksum = self.map.get(&begin).map(|entry| codec::checksum(&entry.shard.encode()));
        match stored::decode::<Vacated>(value) {
            Ok(row) if Some(row.shard_checksum) == checksum => {
                self.map.update(&begin, |entry| entry.vacated = row.machines);
            }
            _ if self.map.edit_is_full() => {}
            _ => self.map.write(key.clone(), None),
        }
    }

    /// The machines whose places are not filled by storage servers, once the shard is `new`.
    pub(super) fn vacated_in(&self, new: &Shard) -> BTreeSet<Machine> {
        let old = self.map.entry(&new.range.begin);
        let storage_machines = |owners: &[Replica]| {
            let storage = owners.iter().filter(|it| !self.roster.server(it.node).is_fallback());
            BTreeSet::from_iter(storage.map(|owner| owner.machine.clone()))
        };
        let staying = storage_machines(&new.owners);
        if new.owners == old.shard.owners {
            old.vacated.clone()
        } else if staying.len() < COPIES {
            &(&old.vacated | &storage_machines(&old.shard.owners)) - &staying
        } else {
            BTreeSet::new()
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct VacatedLayout {
    shard_checksum: u64,
    machines: Vec<String>,
}

impl Stored for Vacated {
    const NAME: &'static str = "vacated";
    const VERSION: u8 = 1;
    type Layout = VacatedLayout;

    fn to_layout(&self) -> VacatedLayout {
        let machines = self.machines.iter().map(|machine| machine.as_str().into()).collect();
        VacatedLayout { shard_checksum: self.shard_checksum, machines }
    }

    fn from_layout(VacatedLayout { shard_checksum, machines }: VacatedLayout) -> Option<Self> {
        Some(Self { shard_checksum, machines: machines.into_iter().map(Machine::new).collect() })
    }
}
