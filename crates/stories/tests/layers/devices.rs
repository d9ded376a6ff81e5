//! A device that syncs a record store, for the stories in which a cluster's history changes.

use ledgerline_client::{Database, Transaction, Version};
use ledgerline_layers::{
    Error, Result,
    records::{Change, Cursor, RecordId, RecordStore},
    tuple::Subspace,
};

use super::cases::{Text, Texts};

pub const PREFIX: &[u8] = b"notes/";

pub fn notes(database: &Database) -> Texts<'_, Database> {
    Texts(database, RecordStore::<Text>::new(Subspace::from_bytes(PREFIX)))
}

/// Its cursor names no record, so that only the cluster can tell what has become of it.
#[derive(Clone, Copy)]
pub struct Device(pub Version);

impl Device {
    /// Saves a record, and syncs all that there is.
    pub async fn after_saving(database: &Database, id: RecordId) -> Self {
        notes(database).save(id, "milk").await;
        let store = &notes(database).1;
        let sync = async |tx: Transaction| {
            store.changes(&tx, None, 100).await?;
            Result::<_>::Ok(Self(tx.read_version().await?))
        };
        database.try_run(sync).await.unwrap()
    }

    pub async fn sync(self, database: &Database) -> Result<Vec<Change>> {
        let (store, since) = (&notes(database).1, (Cursor::through(self.0), self.0));
        database.try_run(async |tx| store.changes_since(&tx, since, 100).await).await
    }

    pub async fn assert_is_refused(self, database: &Database) {
        let outcome = self.sync(database).await;
        assert!(matches!(outcome, Err(Error::SyncAfresh)), "an undone cursor has got {outcome:?}");
    }
}
