//! Answering a recovery: what the log holds above the filed mark, with the batches that it can make of [spooled](super::spool) parts.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use ledgerline_protocol::messages::log::{Decision, Payload, PayloadId, Seal, SealReply};
use ledgerline_runtime::probe;

use super::{
    Log,
    assembly::assemble,
    frame::{Item, Record, Spooled},
    replica::Replica,
};

impl Log {
    /// The replica is closed before the first wait. An error is no answer: the disk may have what was asked for.
    pub(super) async fn seal(&self, seal: Seal) -> io::Result<SealReply> {
        let Some(replica) = self.replica_for(seal.generation, seal.team) else {
            return Ok(SealReply::BLANK);
        };
        replica.close();
        let mut searched = replica.left_behind.searched.lock().await;
        let mut lacking = seal.decisions;
        lacking.retain(|Decision { batch_id, .. }| {
            batch_id.number > replica.filed.get().number
                && !replica.has_recent(batch_id.number)
                && searched.as_ref().is_none_or(|it| !it.contains(&batch_id.number))
        });
        let wanted = BTreeSet::from_iter(lacking.iter().flat_map(|it| &it.payloads).map(|it| it.0));
        let mut found = BTreeMap::new();
        if !wanted.is_empty() || replica.stripe.is_of_order_team() && searched.is_none() {
            found = self.read_left_behind(&replica, &wanted).await?;
        }
        for decision in lacking.iter().filter(|it| replica.stripe.has(it.batch_id.number)) {
            let payload = |&(id, _): &(PayloadId, u16)| {
                replica.staging.read(|it| it.get(id).or(found.get(&id)).cloned())
            };
            let payloads = decision.payloads.iter().map(payload).collect::<Option<_>>();
            if let Some(batch) = payloads.and_then(|payloads| assemble(decision, payloads)) {
                probe("log: made a batch for a recovery");
                self.cache.borrow_mut().add(seal.generation, &batch);
                replica.insert_cached(batch.into());
            }
        }
        searched.get_or_insert_default().extend(lacking.iter().map(|it| it.batch_id.number));
        Ok(replica
            .seal_reply(self.has_bad_blocks.get() || replica.left_behind.has_bad_blocks.get()))
    }

    /// Returns the `wanted` payloads, and gives the replica its cuts.
    async fn read_left_behind(
        &self,
        replica: &Replica,
        wanted: &BTreeSet<PayloadId>,
    ) -> io::Result<BTreeMap<PayloadId, Payload>> {
        let (segments, mut found) =
            (replica.left_behind.segments.borrow().clone(), BTreeMap::new());
        for segment in segments {
            probe("log: searched the disk for what it had spooled");
            let visit = |record, _, _| match record {
                Record::Spooled(Spooled { stripe, item, .. }) if stripe == replica.stripe => {
                    match item {
                        Item::Payload(id, it) if wanted.contains(&id) => _ = found.insert(id, it),
                        Item::Cut(decisions) => {
                            _ = replica.cuts.keep(decisions, replica.filed.get())
                        }
                        _ => {}
                    }
                }
                _ => {}
            };
            if segment.visit(&*self.disk, visit).await? > 0 {
                replica.left_behind.has_bad_blocks.set(true);
            }
        }
        Ok(found)
    }
}
