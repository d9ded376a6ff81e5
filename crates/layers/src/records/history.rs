//! Whether a store is whole, and whether its history still passes through a device's cursor.
//!
//! Three things bear witness. The cluster tells of restores, imports, write-offs, failovers and forced
//! recoveries ([`Continuity`]). `destroy` leaves its stamp. And a record's first row is never removed,
//! and its stamp only rises, so a cursor is of another history if its record is missing or older.

use ledgerline_client::{Error as ClientError, Restores};
use ledgerline_protocol::{KeyRange, Version, Versionstamp};

use super::{CHANGES, Change, Cursor, DESTROYED, RECORDS, Record, RecordId, RecordStore};
use crate::{Continuity, Error, Result, Row, Scan, Transaction, range_of};

/// Stands for the stamp that this transaction will get.
const OWN_STAMP: Versionstamp = Versionstamp { version: Version(u64::MAX), index: u16::MAX };

impl<R: Record> RecordStore<R> {
    /// All that has ever broken the store's history. It fetches any news, so that later checks take no request.
    pub(super) async fn past(&self, tx: &impl Transaction) -> Result<Continuity> {
        self.continuity(tx, Version(0)).await
    }

    async fn continuity(&self, tx: &impl Transaction, since: Version) -> Result<Continuity> {
        tx.continuity(&range_of(&self.space), since).await
    }

    /// When the store was last destroyed, if that can matter to `cursor`.
    pub(super) async fn destroyed_at(
        &self,
        tx: &impl Transaction,
        cursor: Option<Cursor>,
    ) -> Result<Option<Versionstamp>> {
        match cursor.filter(|cursor| cursor.stamp.version > Version(0)) {
            Some(_) if tx.exclusively(|_, claims| self.is_destroyed(claims)) => Ok(Some(OWN_STAMP)),
            Some(_) => stamp_at(tx, &self.key(&DESTROYED)).await,
            None => Ok(None),
        }
    }

    /// The one test of a cursor: it fails unless all that its device has seen is still the store's history.
    /// `page` is the change log from the cursor on.
    pub(super) async fn check_cursor(
        &self,
        tx: &impl Transaction,
        (cursor, synced_at): (Cursor, Option<Version>),
        destroyed: Option<Versionstamp>,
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
        if holds && cursor.is_of_a_change() && page.iter().all(|it| it.at.id != cursor.id) {
            holds = Box::pin(self.stamp_of(tx, cursor.id)).await? >= Some(cursor.stamp);
        }
        holds.then_some(()).ok_or(Error::SyncAfresh)
    }

    /// Fails if the store may have only some of its rows. `past` is what [`Self::past`] has said.
    pub(super) async fn check_whole(&self, tx: &impl Transaction, past: Continuity) -> Result<()> {
        Err(Error::Refused(match past {
            Continuity::Restoring => "the store is being restored: try again when that has ended".into(),
            Continuity::Abandoned if Box::pin(self.has_abandoned_rows(tx)).await? => {
                "the store is half written by a restore, an import or a write-off: restore it, or destroy it".into()
            }
            _ => return Ok(()),
        }))
    }

    /// Whether the oldest change, the first record or the last is from before the range was abandoned.
    async fn has_abandoned_rows(&self, tx: &impl Transaction) -> Result<bool> {
        let [changes, records] =
            [CHANGES, RECORDS].map(|part| Scan::of(range_of(&self.space.subspace(&part))));
        let mut stamps = Vec::new();
        if let Some((key, _)) = first_row(tx, changes).await? {
            stamps.push(self.decode_cursor(&key)?.stamp);
        }
        for scan in [records.clone(), records.reverse()] {
            if let Some((key, _)) = first_row(tx, scan).await? {
                let (_, id, _): (u16, RecordId, usize) = self.space.unpack(&key)?;
                let Some(stamp) = self.stamp_of(tx, id).await? else { return Ok(true) };
                stamps.push(stamp);
            }
        }
        match stamps.into_iter().min() {
            Some(oldest) if oldest < OWN_STAMP => {
                Ok(self.continuity(tx, oldest.version).await? == Continuity::Abandoned)
            }
            _ => Ok(false),
        }
    }

    async fn stamp_of(&self, tx: &impl Transaction, id: RecordId) -> Result<Option<Versionstamp>> {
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
    Ok(row.and_then(|(_, value)| value.first_chunk().copied()).map(Versionstamp::from_bytes))
}

/// `None` also if this transaction has written it.
async fn first_row(tx: &impl Transaction, scan: Scan) -> Result<Option<Row>> {
    match tx.scan(scan.limit(1).snapshot()).await {
        Err(Error::Client(ClientError::Unreadable)) => Ok(None),
        rows => Ok(rows?.pop()),
    }
}
