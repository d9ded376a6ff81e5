//! How a transaction that was sent has ended.

use std::time::Duration;

use ledgerline_protocol::messages::proxy::{CommitOutcome, Refusal};

pub(super) const OVERLOADED: Refusal =
    Refusal::Overloaded { retry_after: Duration::from_millis(50) };

/// Why a transaction has no outcome from the order.
#[derive(Clone, Copy)]
pub(super) enum Unordered {
    /// It is in no batch, and never will be.
    Never,
    /// Likewise, since its transactions grew too old on their way to the logs.
    TooSlow,
    /// Likewise, since other payloads had the room that it needed.
    NoRoom,
    /// It may be in a batch, and that may survive the recovery.
    Unknown,
}

pub(super) type Outcome = Result<CommitOutcome, Unordered>;
