//! Removing what deleted records leave behind: a first row and a change each, the *tombstone*.
//!
//! A device that has not read a tombstone may have its record for ever. So the step that removes some also moves the
//! store's [`Horizon`] to the last of them, and a cursor before that is refused. The exception is a device that has
//! synced since that step. It was let through then, so it began afterwards, and never had those records.

use std::time::Duration;

use futures::future::try_join;
use ledgerline_protocol::{Version, Versionstamp};

use super::{Change, Cursor, PURGE, PURGED, RECOUNT, RecordStore, history::stamp_in};
use crate::{Error, Result, Store, Transaction, tuple};

const PAGE_CHANGES: usize = 1000;

/// The last tombstone that has been removed, and the version that removed it.
#[derive(Clone, Copy)]
pub(super) struct Horizon {
    pub last: Cursor,
    moved_at: Version,
}

/// What one purge leaves for the next.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    /// Versions say nothing of time. This is a time in milliseconds since 1970, and a version that is no younger.
    mark: (u64, Version),
    /// No tombstone is left up to here.
    through: Cursor,
    /// Those of the removed records, which the counter of changes still includes.
    pub revisions: i64,
}

impl<R> RecordStore<R> {
    /// Removes the last traces of records that were deleted at least `keep` ago, in transactions of its own, and returns
    /// their number. `now` counts from 1970. Call it regularly: the first call only notes the time, and after that
    /// each trace lasts for about one to two times `keep`.
    ///
    /// A device that has missed one of those deletes gets [`Error::SyncAfresh`]. Devices must use
    /// [`Self::changes_since`] from then on. An id that is saved again begins at revision 1.
    pub async fn purge_deleted(
        &self,
        store: &impl Store,
        now: Duration,
        keep: Duration,
    ) -> Result<u64> {
        let [now, keep] = [now, keep].map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let began = store.retry(async |tx| tx.read_version().await).await?;
        let mut purged = 0;
        loop {
            let step = store.retry_at_least_once(async |tx| {
                let outcome = self.purge_page(tx, (now, began), keep).await?;
                tx.commit().await.map(|_| outcome)
            });
            let (count, has_more) = step.await?;
            purged += count;
            if !has_more {
                return Ok(purged);
            }
        }
    }

    async fn purge_page(
        &self,
        tx: &impl Transaction,
        present: (u64, Version),
        keep: u64,
    ) -> Result<(u64, bool)> {
        let (stored, past) = try_join(self.purge_progress(tx), self.past(tx)).await?;
        self.check_whole(tx, past).await?;
        let first = Progress { mark: present, through: Cursor::through(Version(0)), revisions: 0 };
        let mut progress = stored.unwrap_or(first);
        let (time, version) = if keep == 0 { present } else { progress.mark };
        if present.0.checked_sub(time).is_none_or(|age| age < keep) {
            // Otherwise one call with a clock that is far ahead would stop all later ones.
            if stored.is_none() || time > present.0 {
                let progress = Progress { mark: (present.0, version), ..progress };
                tx.set(self.key(&PURGE), progress.encode());
            }
            return Ok((0, false));
        }
        let page = self.others_changes(tx, Some(progress.through), version, PAGE_CHANGES).await?;
        let tombstones = Vec::from_iter(page.iter().filter(|change| change.deleted));
        self.remove_tombstones(tx, &tombstones);
        progress.revisions += tombstones.iter().map(|it| it.revision as i64).sum::<i64>();
        let more_after = page.get(PAGE_CHANGES - 1).map(|last| last.at);
        progress.through = more_after.unwrap_or(Cursor::through(version)).max(progress.through);
        progress.mark = if more_after.is_some() { progress.mark } else { present };
        tx.set(self.key(&PURGE), progress.encode());
        Ok((tombstones.len() as u64, more_after.is_some()))
    }

    fn remove_tombstones(&self, tx: &impl Transaction, tombstones: &[&Change]) {
        let Some(last) = tombstones.last() else { return };
        // Before the writes, or the client would search those for each key.
        tombstones.iter().for_each(|it| tx.add_read_conflict_key(&self.part_key(it.at.id, 0)));
        for tombstone in tombstones {
            tx.clear(self.part_key(tombstone.at.id, 0));
            tx.clear(self.change_key(tombstone.at));
        }
        let horizon = [&[0; Versionstamp::BYTES][..], &tuple::pack(&last.at.fields()), &[0; 4]];
        tx.set_versionstamped_value(self.key(&PURGED), horizon.concat());
        // A recount that is under way may have counted them.
        tx.clear(self.key(&RECOUNT));
    }

    pub(super) async fn purge_progress(&self, tx: &impl Transaction) -> Result<Option<Progress>> {
        tx.get(self.key(&PURGE)).await?.as_deref().map(Progress::decode).transpose()
    }
}

impl Horizon {
    pub fn decode(row: &bytes::Bytes) -> Result<Self> {
        let stamp = stamp_in(row).ok_or_else(|| Error::Inconsistent("bad horizon".into()))?;
        let last = Cursor::from_fields(tuple::unpack(&row[Versionstamp::BYTES..])?);
        Ok(Self { last, moved_at: stamp.version })
    }

    /// Fails if the device may have a record whose tombstone is gone.
    pub fn admit(self, (cursor, synced_at): (Cursor, Option<Version>)) -> Result<()> {
        match synced_at {
            _ if cursor >= self.last => Ok(()),
            Some(synced_at) if synced_at >= self.moved_at => Ok(()),
            Some(_) => Err(Error::SyncAfresh),
            // Were it told to sync afresh, it would be told so again at its second page.
            None => Err(Error::Refused(
                "deleted records have been purged beyond this cursor: sync with `changes_since`"
                    .into(),
            )),
        }
    }
}

impl Progress {
    fn encode(self) -> Vec<u8> {
        tuple::pack(&(self.mark.0, self.mark.1.0, self.through.fields(), self.revisions))
    }

    fn decode(row: &[u8]) -> Result<Self> {
        let (time, version, through, revisions) = tuple::unpack(row)?;
        Ok(Self {
            mark: (time, Version(version)),
            through: Cursor::from_fields(through),
            revisions,
        })
    }
}
