//! Requests that change state, and that a client repeats at another node if the first is silent.
//!
//! The silent node may only be paused, and wake long after its client has gone on to other requests.
//! So each copy of a request names a read version from just before it was sent, and gets one attempt,
//! at that version. A late copy then conflicts with whatever has overtaken it, or is too old.

use ledgerline_client::{Database, Result, Transaction};
use ledgerline_protocol::Version;

/// Commits `change`, which must read what it writes. After an error the client should get no answer,
/// so that it sends a new copy.
pub async fn run_fenced<T, F: Future<Output = Result<T>>>(
    database: &Database,
    sent_at: Version,
    change: impl FnOnce(Transaction) -> F,
) -> Result<T> {
    let tx = database.begin();
    tx.set_read_version(sent_at);
    let outcome = change(tx.clone()).await?;
    tx.commit().await?;
    Ok(outcome)
}
