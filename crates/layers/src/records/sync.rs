//! Reading the change log for a device.

use futures::future::{Either, join, try_join};
use ledgerline_protocol::{KeyRange, Version, key_after};

use super::{
    CHANGES, Change, Cursor, PURGED, RECORDS, RecordStore, SINCE, history::since_in,
    purge::Horizon, restore_tag::RestoreTag,
};
use crate::{Error, Prefetch, Result, Scan, Transaction, tuple};

impl<R> RecordStore<R> {
    /// The records that have changed since `cursor`, in the order of their latest commits. Fails with
    /// [`SyncAfresh`](crate::Error::SyncAfresh) if the store's history no longer passes through the cursor.
    ///
    /// The [`at`](Change::at) of a restored change also tells of that restore, and so is a little below the
    /// record's own stamp. Go on from it as it is.
    pub async fn changes(
        &self,
        transaction: &impl Transaction,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<Change>> {
        self.sync(transaction, cursor, None, limit).await
    }

    /// Like [`Self::changes`], for a device that also keeps the read version of its last sync. With that, it
    /// may go on from any cursor up to which it has the changes, such as a [`Cursor::through`] among restored ones.
    pub async fn changes_since(
        &self,
        transaction: &impl Transaction,
        (cursor, synced_at): (Cursor, Version),
        limit: usize,
    ) -> Result<Vec<Change>> {
        self.sync(transaction, Some(cursor), Some(synced_at), limit).await
    }

    /// Among restored changes, a device must show that it has synced since the restore: by `synced_at`, or by the tag.
    async fn sync(
        &self,
        tx: &impl Transaction,
        cursor: Option<Cursor>,
        synced_at: Option<Version>,
        limit: usize,
    ) -> Result<Vec<Change>> {
        let page_after = |cursor| self.scan_changes(tx, |scan| scan, (cursor, synced_at), limit);
        let store = self.own_keys();
        let (mut page, restored_at) = join(page_after(cursor), tx.restored_at(&store)).await;
        let (Some(tag), Ok(_) | Err(Error::SyncAfresh)) = (restored_at?.map(RestoreTag), &page)
        else {
            return page;
        };
        if let Some(cursor) = cursor.filter(|&cursor| tag.applies_to(cursor)) {
            let now = Box::pin(self.stamp_of(tx, cursor.id)).await?;
            if let Some(untagged) = now.and_then(|now| tag.taken_off(cursor, now)) {
                page = Box::pin(page_after(Some(untagged))).await;
            } else if synced_at.is_none() {
                return Err(Error::SyncAfresh);
            }
        }
        let mut page = page?;
        if synced_at.is_none() && cursor.is_none_or(|it| it != Cursor::through(it.stamp.version)) {
            let restored = page.iter_mut().filter(|change| tag.applies_to(change.at));
            restored.for_each(|change| change.at = tag.put_on(change.at));
        }
        Ok(page)
    }

    pub(super) async fn scan_changes(
        &self,
        tx: &impl Transaction,
        isolation: fn(Scan) -> Scan,
        (cursor, synced_at): (Option<Cursor>, Option<Version>),
        limit: usize,
    ) -> Result<Vec<Change>> {
        // Until the client has the read version, a change of this transaction might sort anywhere.
        // Without such a change, the scan need not wait, and can be an early read.
        let has_written = tx.exclusively(|_, claims| !claims.is_empty());
        let since_key = self.key(&SINCE);
        let end = if has_written {
            tx.read_version().await?;
            // With `bypass_unreadable`, this transaction's own changes would show from here on.
            self.key(&(CHANGES, tuple::Versionstamp::complete([0xff; 10], 0)))
        } else {
            key_after(&since_key).into()
        };
        let (begin, rows_max) = match cursor {
            // The cursor's own change vouches for it. After a write, one row more might be unreadable.
            Some(cursor) if cursor.is_of_a_change() && !has_written => {
                (self.change_key(cursor), limit.saturating_add(1))
            }
            Some(cursor) => (key_after(&self.change_key(cursor)).into(), limit),
            None => (self.key(&CHANGES), limit),
        };
        let scan = isolation(Scan::of(KeyRange::new(begin.min(end.clone()), end)).limit(rows_max));
        let rows = match self.first_rows_of_changes() {
            Some(records) => Either::Left(tx.scan_and_prefetch(scan, records)),
            None => Either::Right(tx.scan(scan)),
        };
        let (mut rows, past) = try_join(rows, self.past(tx)).await?;
        let is_at_end = rows.len() < rows_max && !has_written;
        let since = rows.pop_if(|(key, _)| *key == since_key);
        let purged_key = self.key(&PURGED);
        let mut purged = rows.pop_if(|(key, _)| *key == purged_key);
        let has_any = cursor.is_some_and(|it| it.stamp.version > Version(0));
        if has_any && !is_at_end && since.is_none() && purged.is_none() {
            let row = tx.scan(isolation(Scan::of(KeyRange::single(&purged_key))));
            purged = Box::pin(row).await?.pop();
        }
        let since = since.and_then(|row| since_in(&row.1));
        let horizon = purged.filter(|_| has_any).map(|row| Horizon::decode(&row.1)).transpose()?;
        let mut changes: Vec<_> =
            rows.iter().map(|row| self.decode_change(row)).collect::<Result<_>>()?;
        if let Some(cursor) = cursor {
            let has_lasted = since.unwrap_or(Version(u64::MAX)) <= cursor.stamp.version
                || changes.first().is_some_and(|change| change.at == cursor);
            let destroyed = match has_lasted || cursor.stamp.version == Version(0) {
                true => None,
                false => Box::pin(self.destroyed_at(tx, (cursor, synced_at))).await?,
            };
            self.check_cursor(tx, (cursor, synced_at), (destroyed, horizon), &changes).await?;
            changes.retain(|change| change.at != cursor);
            changes.truncate(limit);
        }
        self.check_whole(tx, past).await?;
        Ok(changes)
    }

    /// Whoever reads changes nearly always loads their records next. `None` for a store among the system keys.
    fn first_rows_of_changes(&self) -> Option<Prefetch> {
        /// The table's number and a stamp, packed. The id follows.
        const BEFORE_ID_BYTES: usize = 2 + 13;
        /// Part 0, packed.
        const FIRST_PART: &[u8] = &[0x14];
        let skipped = self.space.bytes().len() + BEFORE_ID_BYTES;
        Prefetch::new(skipped, &self.key(&RECORDS), FIRST_PART).ok()
    }
}
