//! Mends what two saves of one record in one transaction left in a store of 3cd6cf4: wrong usage
//! counters, and parts beyond a record's end.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ledgerline_protocol::{KeyRange, Version};

use super::{
    BARE_STAMP, COUNTERS, Cursor, RECOUNT, RecordId, RecordStore, Usage, history::stamp_in,
};
use crate::{Continuity, Error, Result, Scan, Store, Transaction};

const PAGE_RECORDS: usize = 100;

impl<R> RecordStore<R> {
    /// Sets the usage counters to what the records call for, and clears parts that belong to none.
    /// It follows the change log to its end, so writers may go on. It takes some dozens of bytes of
    /// memory for each record.
    pub async fn recount(&self, store: &impl Store) -> Result<()> {
        // Destroying or purging the store removes this mark, and another recount replaces it. A restore may bring it back.
        let mark = async |tx: &_| {
            Transaction::set_versionstamped_value(tx, self.key(&RECOUNT), BARE_STAMP.into());
            Ok(())
        };
        store.transact(mark).await?;
        let mark = store.retry(async |tx| tx.get(self.key(&RECOUNT)).await).await?;
        let began = mark.as_ref().and_then(stamp_in).map_or(Version(0), |stamp| stamp.version);
        let (mut counted, mut cursor) = (BTreeMap::new(), None);
        loop {
            let step = async |tx: &_| {
                if Transaction::get(tx, self.key(&RECOUNT)).await? != mark
                    || mark.is_none()
                    || self.continuity(tx, began).await? != Continuity::Unbroken
                {
                    let why =
                        "the store was destroyed, restored, purged or recounted during `recount`";
                    return Err(Error::Refused(why.into()));
                }
                self.recount_page(tx, (cursor, began), &mut counted).await
            };
            cursor = store.transact(step).await?;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns where to go on, or `None` if it has corrected the counters.
    async fn recount_page(
        &self,
        tx: &impl Transaction,
        (cursor, began): (Option<Cursor>, Version),
        counted: &mut BTreeMap<RecordId, Usage>,
    ) -> Result<Option<Cursor>> {
        let changes =
            self.scan_changes(tx, Scan::snapshot, (cursor, Some(began)), PAGE_RECORDS).await?;
        for slot in try_join_all(changes.iter().map(|it| self.load(tx, it.at.id))).await? {
            let [begin, end] = [slot.stored.parts(), usize::MAX].map(|n| self.part_key(slot.id, n));
            let beyond = KeyRange::new(begin, end);
            tx.scan(Scan::of(beyond)).await?.into_iter().for_each(|(key, _)| tx.clear(key.into()));
            counted.insert(slot.id, slot.usage());
        }
        if let Some(last) = changes.get(PAGE_RECORDS - 1) {
            return Ok(Some(last.at));
        }
        let changes = self.purge_progress(tx).await?.map_or(0, |it| it.revisions);
        let purged = Usage { changes, ..Usage::default() };
        // The error is the same at every version, so it is taken away without a conflict.
        for (counter, _) in Usage::default().counters() {
            let key = self.key(&(COUNTERS, counter));
            let stored = tx.scan(Scan::of(KeyRange::single(&key)).snapshot()).await?;
            let due: i64 = counted
                .values()
                .chain([&purged])
                .map(|it| it.counters()[usize::from(counter)].1)
                .sum();
            tx.add(key, due - super::decode_counter(stored.first().map(|row| &row.1))?);
        }
        tx.clear(self.key(&RECOUNT));
        Ok(None)
    }
}
