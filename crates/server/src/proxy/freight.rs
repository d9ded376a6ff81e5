//! Sending a large transaction's mutations ahead of its commit.
//!
//! Everything ordered after a batch waits while it is synced and applied, which for ten megabytes
//! is a tenth of a second. So such a transaction travels as *freight*: one *parcel* of it is
//! committed after another, with no effect yet, and only then does it go to the resolvers. If it
//! passes, its batch *delivers* the parcels. Otherwise they never mean anything.
//!
//! Recovery needs to know nothing of this, since a batch survives only with all before it. But a
//! storage server may need the parcels again, so the sequencer drops a delivery that is more than
//! [`Settings::freight_versions_max`](crate::Settings::freight_versions_max) after its first parcel,
//! and logs keep that much more.

use std::{rc::Rc, time::Duration};

use futures::channel::oneshot;
use ledgerline_protocol::{
    Mark,
    messages::{log::StagedFreight, proxy::Refusal},
};
use ledgerline_runtime::probe;

use super::{Proxy, commit::Unordered, refused, transaction::Transaction};

/// A parcel is this share of a full payload, unless the freight would then be late.
const PARCEL_DIVISOR: usize = 4;

impl Proxy {
    /// Ends once the transaction has been answered.
    pub(super) async fn commit_as_freight(self: Rc<Self>, mut transaction: Transaction) {
        let limit = Duration::from_micros(self.host.settings.freight_versions_max());
        let parcels = self.send_parcels(&mut transaction);
        if let Ok(Some(first)) = self.host.runtime.timeout(limit, parcels).await {
            let delivery = Some(StagedFreight::Delivery { first });
            let ordered = self.send(std::slice::from_ref(&transaction), delivery).await;
            if !matches!(ordered, Err(Unordered::Never)) {
                probe("proxy: sent a commit's mutations ahead");
                return self.answer(vec![transaction], ordered);
            }
        }
        if self.failed.get() {
            return transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
        probe("proxy: took too long over freight, and sent it whole");
        transaction.forget_parcels();
        self.commit(vec![transaction]).await
    }

    /// Returns the batch with the first parcel, unless the proxy fails. Safe to cancel.
    async fn send_parcels(self: &Rc<Self>, transaction: &mut Transaction) -> Option<Mark> {
        let settings = &self.host.settings;
        // They should all be sent in the first half of the time.
        let versions_planned = (settings.freight_versions_max() / 2).max(1);
        let (mut first, mut elapsed) = (None, 0);
        loop {
            let due =
                (transaction.mutation_bytes() as u64).saturating_mul(elapsed) / versions_planned;
            let (mutations, is_last) =
                transaction.send_ahead(settings.batch_bytes / PARCEL_DIVISOR, due as usize);
            let ordered = self.send(&[], Some(StagedFreight::Parcel { first, mutations }));
            let (sender, committed) = oneshot::channel();
            self.tasks.spawn(async { _ = sender.send(ordered.await) });
            let mark = committed.await.ok()?.ok()?.mark;
            elapsed = mark.version.since(first.get_or_insert(mark).version);
            if is_last {
                return first;
            }
        }
    }
}
