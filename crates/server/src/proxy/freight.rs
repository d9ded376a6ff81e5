//! Sending a large transaction's mutations ahead of its commit.
//!
//! Everything ordered after a batch waits while it is synced and applied, which for ten megabytes
//! is a tenth of a second. So such a transaction travels as *freight*: one *parcel* of it is
//! committed after another, with no effect yet, and only then does it go to the resolvers. If it
//! passes, its batch *delivers* the parcels. Otherwise they never mean anything.
//!
//! Recovery needs to know nothing of this, since a batch survives only with all before it. But a
//! storage server may need the parcels again, so the sequencer refuses a delivery that is more than
//! [`Settings::freight_versions_max`](crate::Settings::freight_versions_max) after its first parcel,
//! and logs keep that much more.

use std::rc::Rc;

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
        match self.send_parcels(&mut transaction).await {
            Ok(_) | Err(_) if self.failed.get() => {
                transaction.answer(&self.host, refused(Refusal::Unavailable))
            }
            Ok(Some(first)) => {
                probe("proxy: sent a commit's mutations ahead");
                self.commit(vec![transaction], Some(StagedFreight::Delivery { first })).await
            }
            Ok(None) | Err(_) => {
                probe("proxy: took too long over freight, and sent it whole");
                transaction.forget_parcels();
                self.commit(vec![transaction], None).await
            }
        }
    }

    /// Returns the batch with the first parcel, or `None` if there is no time left to deliver them.
    async fn send_parcels(
        self: &Rc<Self>,
        transaction: &mut Transaction,
    ) -> Result<Option<Mark>, Unordered> {
        let settings = &self.host.settings;
        // They should all be sent in the first half of the time.
        let versions_planned = (settings.freight_versions_max() / 2).max(1);
        let (mut first, mut elapsed) = (None, 0);
        loop {
            let due = transaction.mutation_bytes() as u64 * elapsed / versions_planned;
            let (mutations, is_last) =
                transaction.send_ahead(settings.batch_bytes / PARCEL_DIVISOR, due as usize);
            let mark = self.send(&[], Some(StagedFreight::Parcel { first, mutations })).await?.mark;
            elapsed = mark.version.since(first.get_or_insert(mark).version);
            if elapsed > versions_planned * 3 / 2 {
                return Ok(None);
            } else if is_last {
                return Ok(first);
            }
        }
    }
}
