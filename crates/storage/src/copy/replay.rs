//! The logs as the source of a range that was started empty.
//!
//! Its new owner may crash between the clear and its next sync, and the range must not be cleared again.
//! But the logs have all that was written to it since, and are not trimmed while it has no copy.

use std::collections::BTreeMap;

use ledgerline_client::Database;
use ledgerline_protocol::messages::storage::{Chunk, Fetch, Rows};
use ledgerline_protocol::{Key, Mutation, MutationKind, Value, Version, atomic};
use ledgerline_runtime::probe;

use crate::gate::inquiry;

/// All of the range that `fetch` asks for. `None` if it was never written off, if the logs no longer reach
/// back to that, or if more than `bytes_max` have been written to it since.
pub async fn since_write_off(
    database: &Database,
    fetch: &Fetch,
    bytes_max: usize,
) -> Option<Chunk> {
    let write_offs = database.run(|tx| inquiry::write_offs(tx, Version(0))).await.ok()?;
    let cleared = write_offs.iter().rfind(|it| it.range.covers(&fetch.range))?.version;
    let mut feed = database.changes_within_restores(fetch.range.clone(), cleared.minus(1));
    let (mut rows, mut bytes) = (BTreeMap::<Key, Value>::new(), 0);
    loop {
        let changes = feed.next().await.ok()?;
        for Mutation { kind, key, operand } in
            changes.commits.iter().flat_map(|it| it.mutations.iter())
        {
            let key = Key::copy_from_slice(key);
            if kind == MutationKind::ClearRange {
                rows.extract_if(key..Key::copy_from_slice(operand), |_, _| true).for_each(drop);
            } else if let Some(value) = atomic::apply(kind, rows.remove(&key).as_deref(), operand) {
                bytes += key.len() + value.len();
                rows.insert(key, value.into());
            }
            if bytes > bytes_max {
                return None;
            }
        }
        if changes.through >= fetch.version.max(cleared) {
            probe("storage: replayed a range since its write-off");
            let rows = Rows { rows: rows.into_iter().collect(), more: false };
            return Some(Chunk { version: changes.through, range: fetch.range.clone(), rows });
        }
    }
}
