//! Making a batch durable in parts, in a generation that has an order team.
//!
//! A payload is synced as soon as it comes, and an order log syncs each [cut](super::cuts). Between them they commit a
//! batch. To *file* it, its own team then writes only the decision, with the places of its payloads.
//!
//! Each write takes along every payload and cut that is still needed, and is not in the segment yet. So:
//!
//! - A decision refers only to its own segment, and segments are indexed and trimmed one by one. Where a payload lies
//!   in the one before, the batch is written whole.
//! - All that a recovery may need is in the last segment with such records, or in the one before if the first write
//!   to the last was torn. The [store](super::store) keeps a segment until a later one has taken its place.

use std::rc::Rc;

use ledgerline_protocol::messages::log::{Decision, LogError};
use ledgerline_runtime::probe;

use super::{
    Log,
    frame::{Frame, Item, Record, Spooled},
    segment::{Place, Segment},
};

fn extent_in(place: &Place, segment: Option<&Rc<Segment>>) -> Option<(u64, usize)> {
    let place = place.borrow();
    let location =
        place.as_ref().filter(|it| segment.is_some_and(|own| Rc::ptr_eq(own, &it.segment)));
    location.map(|it| (it.offset, it.len))
}

impl Log {
    /// Asks for a write now. Ends once the payload or the cut with this `place` is durable, or that write has left it out.
    pub(super) fn synced(
        &self,
        place: Place,
    ) -> impl Future<Output = Result<(), LogError>> + use<> {
        let (begun, ended) = (self.writes_begun.get(), self.writes_ended.clone());
        let (is_synced, health) = (move || place.borrow().is_some(), self.write_error.clone());
        if !is_synced() {
            self.is_write_due.set(true);
        }
        async move {
            ended.wait_until(|ended| is_synced() || *ended > begun).await;
            is_synced().then_some(()).ok_or_else(|| health.get().unwrap_or(LogError::Skipped))
        }
    }

    /// The payloads and cuts that the next write to `segment` must take along. `None` is a new one.
    ///
    /// A sealed stripe adds none, so what it has spooled stays where a restart looks for it.
    pub(super) fn unspooled(&self, segment: Option<&Rc<Segment>>) -> Vec<(Record, Place)> {
        let (replicas, mut due) = (self.replicas.borrow(), Vec::new());
        for replica in replicas.values().filter(|it| it.spools && !it.sealed.get()) {
            let (stripe, watermark) = (replica.stripe, replica.filed.get());
            let mut add = |place: &Place, item: &dyn Fn() -> Item| {
                if extent_in(place, segment).is_none() {
                    place.borrow().as_ref().inspect(|_| probe("log: spooled something again"));
                    let spooled = Spooled { stripe, watermark, item: item() };
                    due.push((Record::Spooled(spooled), place.clone()));
                }
            };
            replica.staging.read(|staging| {
                for (id, payload, place) in staging.iter() {
                    add(place, &|| Item::Payload(id, payload.clone()));
                }
            });
            for (decisions, place) in replica.cuts.unfiled.borrow().values() {
                add(place, &|| Item::Cut(decisions.clone()));
            }
        }
        due
    }

    /// The record for a `frame` whose batch was made of these `parts`.
    pub(super) fn record_for(
        &self,
        frame: Frame,
        parts: Option<(Decision, Vec<Place>)>,
        segment: Option<&Rc<Segment>>,
    ) -> Record {
        let Frame { stripe, watermark, .. } = frame;
        let parts = parts.filter(|_| self.unsealed(stripe.generation).is_ok());
        let item = parts.and_then(|(decision, places)| {
            let extents = places.iter().map(|place| extent_in(place, segment));
            Some(Item::Decision(decision, extents.collect::<Option<_>>()?))
        });
        item.map_or(Record::Whole(frame), |item| {
            Record::Spooled(Spooled { stripe, watermark, item })
        })
    }
}
