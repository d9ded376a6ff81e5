//! The mark that a restore leaves in its backup's store, so that an expiry spares its files without knowing its cluster.
//!
//! A restore needs no right to write there, so it goes on without a mark if the store takes none.

use std::time::Duration;

use ledgerline_client::Database;

use super::state::Restore;
use crate::Catalog;

const STORE_TIMEOUT: Duration = Duration::from_secs(5);

/// Says whether the store has taken it.
pub async fn place(database: &Database, catalog: &Catalog, restore: &Restore) -> bool {
    let (needed, placed) =
        (restore.goal.oldest_needed(catalog), catalog.manifest.highest_version());
    let mark = catalog.repository.mark_restore(restore.id, needed, placed);
    matches!(database.runtime().timeout(STORE_TIMEOUT, mark).await, Ok(Ok(())))
}

/// Whether this process can leave a mark. It takes its own away again.
pub async fn can_leave_mark(database: &Database, catalog: &Catalog) -> bool {
    let (id, version) = (database.runtime().random(), catalog.manifest.highest_version());
    let mark = catalog.repository.mark_restore(id, version, version);
    let is_left = matches!(database.runtime().timeout(STORE_TIMEOUT, mark).await, Ok(Ok(())));
    release_if_ended(database, catalog, id, None).await;
    is_left
}

/// One that was cut short keeps its mark, since it can be resumed.
pub async fn release_if_ended(
    database: &Database,
    catalog: &Catalog,
    id: u64,
    restore: Option<&Restore>,
) {
    if !restore.is_some_and(Restore::is_unfinished) {
        _ = database.runtime().timeout(STORE_TIMEOUT, catalog.repository.unmark_restore(id)).await;
    }
}
