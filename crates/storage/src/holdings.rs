//! The one answer to "what does this node hold?", for the distributor, other servers and operators.

use std::rc::Rc;

use ledgerline_protocol::messages::storage::{
    HoldingsReport, InventoryReport, StoreHoldings, StoreState,
};
use ledgerline_protocol::{KeyRange, Version};

use super::quarantine;
use super::range_map::{RangeMap, RangeSet};
use super::server::Server;
use super::store::{Manifest, Store};
use super::{State, Storage};

impl Storage {
    pub fn holdings(&self, within: &KeyRange) -> HoldingsReport {
        let unknown = || unserved(StoreState::Unknown, &Manifest::of_all_keys(), within);
        let live = match &*self.state.borrow() {
            State::Opening(_) => Some(unknown()),
            State::Blank => None,
            State::Serving(server) => Some(served(server, within).unwrap_or_else(unknown)),
        };
        let quarantined = self.quarantine.states().into_iter().map(|state| match state {
            quarantine::State::Opening => unknown(),
            quarantine::State::Serving(server) => served(&server, within).unwrap_or_else(unknown),
            quarantine::State::Unserved(left) => unserved(StoreState::Unserved, &left, within),
        });
        let set_aside = self.set_aside.list().into_iter();
        let set_aside =
            set_aside.map(|(name, holds)| unserved(StoreState::SetAside(name), &holds, within));
        let stores = live.into_iter().chain(quarantined).chain(set_aside).collect();
        HoldingsReport { inventory: self.inventory(), stores }
    }

    fn inventory(&self) -> InventoryReport {
        let (assignment, durable) = match &*self.state.borrow() {
            _ if self.quarantine.is_opening() => (None, Manifest::default()),
            State::Opening(_) => (None, Manifest::default()),
            State::Blank => (self.assignment.get(), Manifest::default()),
            State::Serving(server) => (server.shards.assignment(), server.persister.safely_held()),
        };
        let lacking =
            assignment.as_ref().map(|assignment| assignment.ranges.without(durable.held.ranges()));
        let lacking = lacking.unwrap_or_default();
        let without = |rest: RangeSet, old: &Rc<Server>| {
            rest.without(old.persister.safely_held().held.ranges())
        };
        let lacking_in_quarantine = self.quarantine.servers().iter().fold(lacking.clone(), without);
        // Until it has passed the last record of an ingestion, a destination may yet find that it lacks rows.
        let applied =
            self.server().map_or(Version(0), |it| it.shared.store.borrow().applied().version);
        InventoryReport {
            node: self.host.info.id,
            stamp: assignment.map(|it| if applied < it.last_ingestion { 0 } else { it.stamp }),
            durable: self.quarantine.hold_back(durable.position),
            lacking: list(&lacking),
            lacking_in_quarantine: list(&lacking_in_quarantine),
        }
    }
}

/// `None` while the engine cannot be trusted.
fn served(server: &Server, within: &KeyRange) -> Option<StoreHoldings> {
    let Server { shared, shards, persister, .. } = server;
    shared.check_engine().ok()?;
    let store = shared.store.borrow();
    let mut held = store.held().around(within);
    let ranges = list(&held);
    held.retain(|snapshot| snapshot != Store::SEALED);
    let served = held.without(store.unwritten_arrivals());
    let sound = if served.is_empty() || shared.may_be_of_dropped_history() {
        RangeSet::default()
    } else {
        // A quarantined store goes by no assignment, so nothing of it is sound.
        let assigned = shards.assigned().around(within);
        served.within(assigned.ranges()).within(persister.safely_held().held.ranges())
    };
    Some(StoreHoldings {
        state: StoreState::Serving,
        durable: persister.durable_position(),
        ranges,
        served: list(&served),
        sound: list(&sound),
        versions: Vec::new(),
    })
}

fn unserved(state: StoreState, manifest: &Manifest, within: &KeyRange) -> StoreHoldings {
    let held = manifest.held.around(within);
    let version = |at: Version| (at != Store::SEALED).then(|| at.max(manifest.position.version));
    StoreHoldings {
        state,
        durable: manifest.position,
        ranges: list(&held),
        served: Vec::new(),
        sound: Vec::new(),
        versions: held.entries().iter().map(|(range, at)| (range.clone(), version(*at))).collect(),
    }
}

/// The keys of `map`, with the ranges that touch joined.
fn list<V: Copy + Eq>(map: &RangeMap<V>) -> Vec<KeyRange> {
    map.without([]).ranges().cloned().collect()
}
