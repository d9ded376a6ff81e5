//! What a cursor and its owner tell each other.

use std::{cell::Cell, time::Duration};

use ledgerline_rpc::Rpc;
use ledgerline_runtime::Instant;

/// How long to wait for an entry that is known to exist before asking another member: a few round
/// trips between zones.
const HEDGE_AFTER: Duration = Duration::from_millis(4);
/// Each recent hedge that proved needless doubles the wait before the next, at most this many
/// times.
const HEDGE_DOUBLINGS_MAX: u32 = 3;
/// One needless hedge is forgotten in this time.
const HEDGE_REMEMBERED: Duration = Duration::from_secs(1);

/// Why the next entry does not come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoEntry {
    /// The logs no longer reach back to the entry.
    Trimmed,
    /// The members of the entry's team have lost it, or are gone. In an outage this may also be
    /// said of an entry that will come after all, so the cursor can be asked again.
    Lost,
}

/// A cursor's owner. Silence from a log may only mean that the cluster is idle, so the cursor turns
/// to another log sooner if its owner knows of a newer version.
#[allow(async_fn_in_trait, reason = "roles run on one thread, so no future needs to be `Send`")]
pub trait Reader {
    /// Since when the owner has wanted a version that it still lacks, if it does.
    fn wanted_since(&self) -> Option<Instant>;
    /// Ends once the owner wants a version that it lacks.
    async fn wants_more(&self);
    /// The owner's record of needless hedges, which outlives any one cursor.
    fn hedges(&self) -> &Hedges;
    /// A large entry is on its way. If the cursor were dropped now, that would still fill the link.
    fn on_large_entry(&self) {}
    /// Whether the owner may be far behind, and would rather wait than have an entry sent twice.
    fn is_patient(&self) -> bool {
        false
    }
    /// The connections to read the logs over, if not those that the node's cursors share.
    fn rpc(&self) -> Option<&Rpc> {
        None
    }
}

/// A reader's recent needless hedges, as the time when the last will be forgotten. They mean that
/// the network is slower than we think, or that all logs are short of time and must not get more work.
#[derive(Default)]
pub struct Hedges(Cell<Instant>);

impl Hedges {
    pub(super) fn note_needless(&self, now: Instant) {
        let latest = now + HEDGE_REMEMBERED * HEDGE_DOUBLINGS_MAX;
        self.0.set(latest.min(self.0.get().max(now) + HEDGE_REMEMBERED));
    }

    pub(super) fn delay(&self, now: Instant) -> Duration {
        let recent = (self.0.get() - now).div_duration_f32(HEDGE_REMEMBERED).ceil() as u32;
        HEDGE_AFTER * (1 << recent)
    }
}
