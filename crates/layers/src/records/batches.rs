//! Changing any number of records beside other writers, in several short transactions at once.

use futures::future::try_join_all;

use super::{IndexId, RecordId, RecordStore, Slot, index_state::Counters, write::Replacement};
use crate::{Result, Store, Transaction, tuple};

const BATCH_RECORDS: usize = 100;
/// Of records of the store's mean size. Larger commits are held back beside small ones.
const BATCH_BYTES: i64 = 100_000;

/// Each is harmless to repeat, and leaves alone a record that does not need it.
#[derive(Clone, Copy)]
pub(super) enum Chore {
    Reindex,
    /// Deletes a record whose time in the index is no later than this.
    Expire(IndexId, u64),
}

impl Counters {
    /// How many records make a batch.
    pub fn batch_size(&self) -> usize {
        let mean_bytes = (self.bytes / self.records.max(1)).max(1);
        ((BATCH_BYTES / mean_bytes) as usize).clamp(1, BATCH_RECORDS)
    }
}

impl<R> RecordStore<R> {
    /// Does all batches at once. Returns how many records it has changed, which leaves out those of a commit
    /// whose outcome it never learned.
    pub(super) async fn in_batches(
        &self,
        store: &impl Store,
        chore: Chore,
        ids: &[RecordId],
        batch_size: usize,
    ) -> Result<u64> {
        let mut batches = Vec::new();
        for batch in ids.chunks(batch_size) {
            batches.push(self.persist(store, chore, batch));
        }
        Ok(try_join_all(batches).await?.iter().sum())
    }

    async fn persist(&self, store: &impl Store, chore: Chore, mut ids: &[RecordId]) -> Result<u64> {
        let (mut tx, mut changed, mut most) = (store.begin(), 0, ids.len());
        while !ids.is_empty() {
            let (some, rest) = ids.split_at(most.min(ids.len()));
            match self.commit_chore(&tx, chore, some).await {
                Ok(count) => (tx, ids, changed) = (store.begin(), rest, changed + count),
                // Fewer records take less time and room, and meet fewer writers.
                Err(error) if error.is_too_large() && some.len() > 1 => {
                    (tx, most) = (store.begin(), some.len() / 2);
                }
                Err(error) => {
                    tx.on_error(error).await?;
                    most = some.len().div_ceil(2);
                }
            }
        }
        Ok(changed)
    }

    async fn commit_chore(
        &self,
        tx: &impl Transaction,
        chore: Chore,
        ids: &[RecordId],
    ) -> Result<u64> {
        let (epoch, mut changes) = (tx.epoch(), Vec::new());
        for slot in try_join_all(Vec::from_iter(ids.iter().map(|&id| self.load(tx, id)))).await? {
            changes.extend(self.change_for(chore, slot)?);
        }
        let count = changes.len() as u64;
        self.replace(tx, epoch, changes).await?;
        tx.commit().await.map(|_| count)
    }

    fn change_for(&self, chore: Chore, slot: Slot<R>) -> Result<Option<Replacement>> {
        let Chore::Expire(index, now) = chore else { return self.reindexed(slot) };
        let is_due = |entry: &[u8]| {
            tuple::unpack::<(IndexId, i128)>(entry)
                .is_ok_and(|it| it.0 == index && it.1 <= now.into())
        };
        let is_due = self.schema.entries(slot.record.as_ref())?.rows().any(|it| is_due(it));
        is_due.then(|| self.replacement(slot.id, slot.stored, None)).transpose()
    }
}
