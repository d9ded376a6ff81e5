//! Sending a large transaction's mutations ahead of its commit.
//!
//! Everything ordered after a batch waits while it is sent, synced and applied, which for ten
//! megabytes is a tenth of a second. So such a transaction travels as *freight*: ordinary batches
//! each take a *parcel* of it, at a steady pace, and only then does it go to the resolvers. If it
//! passes, its batch *delivers* the parcels. Otherwise they never mean anything.
//!
//! Recovery needs to know nothing of this, since a batch survives only with all before it. But a
//! storage server may need the parcels again, so a delivery is never more than
//! [`Settings::freight_versions_max`] after its first parcel, and logs keep that much more.

use ledgerline_protocol::{Mark, limits::VERSIONS_PER_SECOND, messages::log::Freight};
use ledgerline_runtime::probe;

use super::transaction::Transaction;
use crate::Settings;

/// The pace, in full batches' worth.
const BATCHES_PER_SECOND: u64 = 32;
/// Each parcel goes this many versions early, so that the first is not empty.
const LEAD_VERSIONS: u64 = VERSIONS_PER_SECOND / 1000;

/// A transaction whose mutations are on their way.
pub(super) struct Shipment {
    pub transaction: Transaction,
    /// The batch with its first parcel.
    first: Option<Mark>,
    is_sent: bool,
}

impl Shipment {
    pub fn new(transaction: Transaction) -> Self {
        Self { transaction, first: None, is_sent: false }
    }

    pub fn has_begun(&self) -> bool {
        self.first.is_some()
    }

    /// What the batch at `mark` is to take along. `None` once it is to take the transaction.
    pub fn next_parcel(&mut self, mark: Mark, settings: &Settings) -> Option<Freight> {
        let first = *self.first.get_or_insert(mark);
        let elapsed = mark.version.since(first.version);
        if self.is_sent || elapsed > settings.freight_versions_max() {
            return None;
        }
        let bytes = self.transaction.mutation_bytes() as u64;
        let bytes_per_second = BATCHES_PER_SECOND * settings.batch_bytes as u64;
        let versions = bytes * VERSIONS_PER_SECOND / bytes_per_second;
        let versions = versions.min(settings.freight_versions_max() / 2).max(1);
        let due = bytes.min(bytes * (elapsed + LEAD_VERSIONS) / versions);
        let (mutations, is_last) = self.transaction.send_ahead(due as usize);
        self.is_sent = is_last;
        Some(Freight::Parcel { first, mutations })
    }

    /// The transaction, for the front of the batch at `mark`.
    pub fn finish(mut self, mark: Mark, settings: &Settings) -> Transaction {
        let is_recent =
            |first: &Mark| mark.version.since(first.version) <= settings.freight_versions_max();
        let first = self.first.filter(is_recent);
        probe(match first {
            Some(_) => "proxy: sent a commit's mutations ahead",
            None => "proxy: took too long over freight, and sent it whole",
        });
        self.transaction.rely_on_parcels(first);
        self.transaction
    }
}
