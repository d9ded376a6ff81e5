//! The cuts of one generation that an [order log](super::order_log) holds.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use ledgerline_protocol::{BatchId, BatchNumber, messages::log::Decision};
use ledgerline_rpc::Peer;
use ledgerline_runtime::Signal;

use super::segment::Place;

#[derive(Default)]
pub struct Cuts {
    /// By their first batches. The sequencer bounds them.
    pub unfiled: RefCell<BTreeMap<BatchNumber, (Vec<Decision>, Place)>>,
    /// The end of the last one that has been synced. There may be gaps before it.
    pub last_synced: Signal<BatchId>,
    /// As the proxies were last told.
    synced_through: Cell<BatchId>,
    /// For each team, the members to which this log passes things on.
    pub listeners: RefCell<Vec<Vec<Peer>>>,
}

fn end_of(decisions: &[Decision]) -> BatchId {
    decisions.last().map_or(BatchId::ORIGIN, |last| last.batch_id)
}

impl Cuts {
    pub fn on_filed(&self, filed: BatchId) {
        let mut unfiled = self.unfiled.borrow_mut();
        while unfiled.first_key_value().is_some_and(|(_, (it, _))| end_of(it) <= filed) {
            unfiled.pop_first();
        }
    }

    pub fn decisions(&self) -> Vec<Decision> {
        self.unfiled.borrow().values().flat_map(|(decisions, _)| decisions).cloned().collect()
    }

    pub fn end(&self) -> BatchId {
        self.unfiled.borrow().last_key_value().map_or(BatchId::ORIGIN, |(_, (it, _))| end_of(it))
    }

    pub fn synced_through(&self, watermark: BatchId) -> BatchId {
        let (unfiled, mut end) = (self.unfiled.borrow(), watermark.max(self.synced_through.get()));
        while let Some((decisions, place)) = unfiled.get(&end.number.next())
            && place.borrow().is_some()
        {
            end = end_of(decisions);
        }
        self.synced_through.set(end);
        end
    }

    /// `None` if it is filed already.
    pub fn keep(&self, decisions: Vec<Decision>, filed: BatchId) -> Option<Place> {
        let first = decisions.first().filter(|_| end_of(&decisions) > filed)?.batch_id;
        let mut unfiled = self.unfiled.borrow_mut();
        Some(unfiled.entry(first.number).or_insert((decisions, Place::default())).1.clone())
    }

    /// After each write. It comes before any word of those cuts leaves the log.
    pub fn note_synced(&self) {
        let unfiled = self.unfiled.borrow();
        if let Some((decisions, _)) = unfiled.values().rfind(|(_, place)| place.borrow().is_some())
        {
            self.last_synced.update(|last| *last = end_of(decisions).max(*last));
        }
    }
}
