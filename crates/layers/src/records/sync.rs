//! Reading the change log for a device.

use futures::future::try_join3;
use ledgerline_protocol::{KeyRange, Version, key_after};

use super::{CHANGES, Change, Cursor, Record, RecordStore};
use crate::{Result, Scan, Transaction, tuple};

impl<R: Record> RecordStore<R> {
    /// The records that have changed since `cursor`, in the order of their latest commits. Fails with
    /// [`SyncAfresh`](crate::Error::SyncAfresh) if the store's history no longer passes through the cursor.
    /// A device should go on with [`Self::changes_since`].
    pub async fn changes(
        &self,
        transaction: &impl Transaction,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<Change>> {
        self.scan_changes(transaction, |scan| scan, (cursor, None), limit).await
    }

    /// Like [`Self::changes`], for a device that also keeps the read version of its last sync. It
    /// fails after any restore since then. A cursor alone cannot show that its page was cut short
    /// before a later change of a record, which a restore has put back behind the cursor.
    pub async fn changes_since(
        &self,
        transaction: &impl Transaction,
        (cursor, synced_at): (Cursor, Version),
        limit: usize,
    ) -> Result<Vec<Change>> {
        self.scan_changes(transaction, |scan| scan, (Some(cursor), Some(synced_at)), limit).await
    }

    pub(super) async fn scan_changes(
        &self,
        tx: &impl Transaction,
        isolation: fn(Scan) -> Scan,
        (cursor, synced_at): (Option<Cursor>, Option<Version>),
        limit: usize,
    ) -> Result<Vec<Change>> {
        // With `bypass_unreadable`, this transaction's own changes would show from the end on.
        let end = self.key(&(CHANGES, tuple::Versionstamp::complete([0xff; 10], 0)));
        // Until the client has the read version, a change of this transaction might sort anywhere.
        // Without such a change, the scan need not wait, and can be an early read.
        let has_written = tx.exclusively(|_, claims| !claims.is_empty());
        if has_written {
            tx.read_version().await?;
        }
        let (begin, rows_max) = match cursor {
            // The cursor's own change vouches for it. After a write, one row more might be unreadable.
            Some(cursor) if cursor.is_of_a_change() && !has_written => {
                (self.change_key(cursor), limit.saturating_add(1))
            }
            Some(cursor) => (key_after(&self.change_key(cursor)).into(), limit),
            None => (self.key(&CHANGES), limit),
        };
        let rows = tx
            .scan(isolation(Scan::of(KeyRange::new(begin.min(end.clone()), end)).limit(rows_max)));
        let (rows, past, destroyed) =
            try_join3(rows, self.past(tx), self.destroyed_at(tx, cursor)).await?;
        let mut changes: Vec<_> =
            rows.iter().map(|row| self.decode_change(row)).collect::<Result<_>>()?;
        if let Some(cursor) = cursor {
            self.check_cursor(tx, (cursor, synced_at), destroyed, &changes).await?;
            changes.retain(|change| change.at != cursor);
            changes.truncate(limit);
        }
        self.check_whole(tx, past).await?;
        Ok(changes)
    }
}
