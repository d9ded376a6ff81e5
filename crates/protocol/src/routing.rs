//! Which resolvers check a transaction, while key ranges move between them within a generation.
//!
//! No history is copied. From some batch on, writes go by a new *map*, so each map's resolvers hold
//! the writes of one stretch of versions. A read goes by the present map, and by every past map that
//! was still in use after its read version. So it meets every write that it could conflict with.
//! Few transactions are older than a moment, so a resolver is relieved of a range at once.
//!
//! The sequencer alone changes the routing, and three rules keep it safe:
//!
//! - A batch takes only transactions that were checked by its own routing. The proxy has any other checked again.
//! - When a past map is dropped, the read versions that need it become too old.
//! - A resolver vouches for an [early read](crate::early_reads) only in a range of which it has had
//!   every write since the read's base. So probes may go by any map.

use serde::{Deserialize, Serialize};

use crate::{KeyRange, Process, ResolverPartition, Version};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Routing {
    pub id: RoutingId,
    /// Oldest first.
    pub past: Vec<PastMap>,
    pub present: Vec<ResolverPartition>,
    /// Every write above this version went by one of these maps.
    pub floor: Version,
}

/// Routings of one generation that have the same id are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoutingId {
    /// Of the cluster state that the routing began from.
    revision: u64,
    changes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PastMap {
    pub partitions: Vec<ResolverPartition>,
    /// The last version whose writes went by this map.
    pub until: Version,
}

/// One resolver's part in a routing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Duty {
    /// Its partition in the present map, if it has one.
    pub range: Option<KeyRange>,
    /// It gets every write to that range above this version.
    pub since: Version,
}

impl Routing {
    /// An old transaction's reads are sent once for each map, and all must fit in one message.
    pub const PAST_MAPS_MAX: usize = 2;

    /// For a generation that opened at `opening`, and has the map `present` at `revision`.
    pub fn first(revision: u64, present: Vec<ResolverPartition>, opening: Version) -> Self {
        Self { id: RoutingId { revision, changes: 0 }, past: Vec::new(), present, floor: opening }
    }

    /// Writes above the version `last` go by `map`.
    pub fn switch_to(&mut self, map: Vec<ResolverPartition>, last: Version) {
        let partitions = std::mem::replace(&mut self.present, map);
        self.past.push(PastMap { partitions, until: last });
        self.id.changes += 1;
        if self.past.len() > Self::PAST_MAPS_MAX {
            self.drop_oldest();
        }
    }

    pub fn drop_oldest(&mut self) {
        self.floor = self.past.remove(0).until;
        self.id.changes += 1;
    }

    /// The resolver of each of a check's shares. Past maps come first.
    pub fn seats(&self) -> impl Iterator<Item = &Process> {
        let past = self.past.iter().flat_map(|map| &map.partitions);
        past.chain(&self.present).map(|partition| &partition.process)
    }

    /// Whether `other` is known to have replaced this one.
    pub fn precedes(&self, other: &Self) -> bool {
        self.id.revision == other.id.revision && self.id.changes < other.id.changes
    }

    pub fn duty_of(&self, resolver: &Process) -> Duty {
        let place = self.present.iter().position(|partition| partition.process == *resolver);
        Duty {
            range: place.map(|place| range_of(&self.present, place)),
            since: self.past.last().map_or(self.floor, |map| map.until),
        }
    }
}

impl Duty {
    /// Whether the resolver has been sent every write to `range` above `base`.
    pub fn covers(&self, range: &KeyRange, base: Version) -> bool {
        self.range.as_ref() == Some(range) && base >= self.since
    }
}

/// The keys of the partition at `place` in `map`.
pub fn range_of(map: &[ResolverPartition], place: usize) -> KeyRange {
    let end = map.get(place + 1).map_or(KeyRange::ALL.end, |next| next.begin.clone());
    KeyRange::new(map[place].begin.clone(), end)
}
