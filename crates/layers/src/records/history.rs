//! Whether a store's history still passes through a device's cursor.
//!
//! Three things bear witness. The cluster tells of restores, imports, write-offs, failovers and forced
//! recoveries ([`Continuity`]). `destroy` leaves its stamp. And a record's first row is removed only by a
//! [purge](super::purge), and its stamp only rises, so a later cursor is of another history if its record is missing or older.
//!
//! Most syncs need not look for that stamp. No `destroy` would have left the cursor's own change, nor a row
//! [`SINCE`] that is older than the cursor, and the page of changes brings one or the other.

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_client::Restores;
use ledgerline_protocol::{KeyRange, Version, Versionstamp, key_after};

use super::{
    CHANGES, Change, Cursor, DESTROYED, FORMER_SINCE, HEADER, RecordId, RecordStore, SINCE,
    WRITERS, purge::Horizon, restore_tag::RestoreTag,
};
use crate::{Continuity, Error, Result, Scan, Transaction, tuple};

/// Stands for the stamp that this transaction will get.
pub(super) const OWN_STAMP: Versionstamp =
    Versionstamp { version: Version(u64::MAX), index: u16::MAX };

impl<R> RecordStore<R> {
    /// All that has ever broken the store's history. It fetches any news, so that later checks take no request.
    pub(super) async fn past(&self, tx: &impl Transaction) -> Result<Continuity> {
        self.continuity(tx, Version(0)).await
    }

    pub(super) async fn continuity(
        &self,
        tx: &impl Transaction,
        since: Version,
    ) -> Result<Continuity> {
        tx.continuity(&self.own_keys(), since).await
    }

    /// Other stores may lie under the same prefix, and be restored without this one.
    pub(super) fn own_keys(&self) -> KeyRange {
        KeyRange::new(self.key(&HEADER), self.key(&WRITERS))
    }

    /// When the store, or one that encloses it, was last destroyed, if that can matter to `cursor`. If there is no
    /// telling, as a tenant may not read the marks of other stores, it counts as just now.
    pub(super) async fn destroyed_at(
        &self,
        tx: &impl Transaction,
        (cursor, synced_at): (Cursor, Option<Version>),
    ) -> Result<Option<Versionstamp>> {
        if tx.exclusively(|_, claims| self.is_destroyed(claims)) {
            return Ok(Some(OWN_STAMP));
        }
        // No change behind the cursor would have outlived that.
        let behind = KeyRange::new(self.key(&CHANGES), key_after(&self.change_key(cursor)));
        if !tx.scan(Scan::of(behind).reverse().limit(1).snapshot()).await?.is_empty() {
            return Ok(None);
        }
        let (prefix, mark) = (self.space.bytes(), tuple::pack(&DESTROYED));
        let marks = (0..=prefix.len()).map(|length| [&prefix[..length], &mark].concat());
        let marks = Vec::from_iter(marks.map(|key| tx.get_if_allowed(key)));
        let marks = try_join_all(marks).await?;
        // The store's own mark is the last, and would not have outlived a later `destroy` either.
        let is_known =
            marks.iter().all(Option::is_some) || matches!(marks.last(), Some(Some(Some(_))));
        if !is_known && !self.has_lasted_since(tx, (cursor, synced_at)).await? {
            return Ok(Some(OWN_STAMP));
        }
        Ok(marks.iter().flatten().flatten().filter_map(stamp_in).max())
    }

    /// Whether the store's own rows show that it has not been destroyed after a device's last sync.
    async fn has_lasted_since(
        &self,
        tx: &impl Transaction,
        (cursor, synced_at): (Cursor, Option<Version>),
    ) -> Result<bool> {
        // A tag lowers the cursor's stamp, but shows that it was given out after that restore.
        let restored_at = tx.restored_at(&self.own_keys()).await?;
        let restored_at = restored_at.filter(|&it| RestoreTag(it).is_on(cursor));
        let version = cursor.stamp.version.max(synced_at.max(restored_at).unwrap_or_default());
        let read = |key: Vec<u8>| tx.scan(Scan::of(KeyRange::single(&key)).snapshot());
        let rows = try_join_all([self.key(&SINCE), self.key(&FORMER_SINCE)].map(read)).await?;
        Ok(rows.iter().flatten().filter_map(|row| since_in(&row.1)).any(|since| since <= version))
    }

    pub(super) async fn last_destruction(
        &self,
        tx: &impl Transaction,
    ) -> Result<Option<Versionstamp>> {
        match tx.exclusively(|_, claims| self.is_destroyed(claims)) {
            true => Ok(Some(OWN_STAMP)),
            false => stamp_at(tx, &self.key(&DESTROYED)).await,
        }
    }

    /// The one test of a cursor: it fails unless all that its device has seen is still the store's history.
    /// `page` is the change log from the cursor on.
    pub(super) async fn check_cursor(
        &self,
        tx: &impl Transaction,
        (cursor, synced_at): (Cursor, Option<Version>),
        (destroyed, horizon): (Option<Versionstamp>, Option<Horizon>),
        page: &[Change],
    ) -> Result<()> {
        use Continuity::*;
        let mut holds = match self.continuity(tx, cursor.stamp.version).await? {
            Restoring => return self.check_whole(tx, Restoring).await,
            Unbroken | Restored => destroyed <= Some(cursor.stamp),
            Rewound | Abandoned => cursor.stamp.version == Version(0),
        };
        if let Some(synced_at) = synced_at {
            // A write-off does not wait until its notice is heard, so that sync may have missed it.
            let heard_through = synced_at.minus(Restores::LEASE_VERSIONS);
            holds &= self.continuity(tx, synced_at).await? == Unbroken;
            holds &=
                cursor.is_of_a_change() || self.continuity(tx, heard_through).await? != Abandoned;
        }
        if let Some(horizon) = horizon.filter(|horizon| holds && cursor <= horizon.last) {
            return horizon.admit((cursor, synced_at));
        }
        if holds && cursor.is_of_a_change() && page.iter().all(|it| it.at.id != cursor.id) {
            holds = Box::pin(self.stamp_of(tx, cursor.id)).await? >= Some(cursor.stamp);
        }
        holds.then_some(()).ok_or(Error::SyncAfresh)
    }

    pub(super) async fn stamp_of(
        &self,
        tx: &impl Transaction,
        id: RecordId,
    ) -> Result<Option<Versionstamp>> {
        let key = self.part_key(id, 0);
        match tx.exclusively(|_, claims| claims.contains(&key)) {
            true => Ok(Some(OWN_STAMP)),
            false => stamp_at(tx, &key).await,
        }
    }
}

/// The stamp with which the value of `key` begins.
async fn stamp_at(tx: &impl Transaction, key: &[u8]) -> Result<Option<Versionstamp>> {
    let row = tx.scan(Scan::of(KeyRange::single(key)).snapshot()).await?.pop();
    Ok(row.and_then(|(_, value)| stamp_in(&value)))
}

pub(super) fn stamp_in(value: &Bytes) -> Option<Versionstamp> {
    value.first_chunk().copied().map(Versionstamp::from_bytes)
}

/// The version in the row [`SINCE`].
pub(super) fn since_in(value: &[u8]) -> Option<Version> {
    value.try_into().ok().map(u64::from_le_bytes).map(Version)
}
