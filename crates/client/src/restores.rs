//! Tells a layer that a restore has put its keys back in time.
//!
//! A restore writes the backup's rows exactly, so nothing in them can show it. It leaves a notice
//! among the system keys instead, as it begins and as it ends.
//!
//! Reading those in every transaction would make one shard hot. So a client trusts what it has read
//! for [`LEASE_VERSIONS`], and a restore waits as long between its first notice and its first row.
//! Until then the range is empty, so a client that has not heard yet finds nothing to act on.

use std::time::Duration;

use bytes::{Buf, BufMut};
use ledgerline_protocol::limits::VERSIONS_PER_SECOND;
use parking_lot::Mutex;

use crate::{
    Database, Error, Key, KeyRange, Options, Result, SystemKeys, Transaction, Value, Version,
    Versionstamp,
};

/// A notice's key is this prefix and its versionstamp. Notices are never changed or removed.
const NOTICES: KeyRange = KeyRange::of_static(b"\xff/restored/", b"\xff/restored0");
const FORMAT: u8 = 1;
const LEASE_VERSIONS: u64 = VERSIONS_PER_SECOND / 2;
const LEASE_POLL_EVERY: Duration = Duration::from_millis(50);

/// What restores have done to a range since some version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// The range has come from what it held at that version by ordinary commits.
    Unbroken,
    /// A restore has put the range back to before that version.
    Rewound,
    /// A restore of the range has begun and not ended, so the range holds a mixture of versions.
    Restoring,
}

/// What a restore tells clients.
#[derive(Clone, Debug)]
pub struct RestoreNotice {
    pub range: KeyRange,
    /// The version to which the range is put back.
    pub version: Version,
    pub is_finished: bool,
}

/// One client's copy of the notices.
#[derive(Default)]
pub(crate) struct Restores(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Every notice that was committed up to this version is in the list.
    through: Option<Version>,
    /// With the versions of their commits, oldest first.
    notices: Vec<(Version, RestoreNotice)>,
}

impl RestoreNotice {
    /// Write one in the transaction that empties the range, and one in that which ends the restore.
    pub fn write(&self, transaction: &Transaction) {
        let mut key = NOTICES.begin.to_vec();
        key.put_bytes(0, Versionstamp::BYTES);
        key.put_u32_le(NOTICES.begin.len() as u32);
        let mut value = vec![FORMAT, self.is_finished.into()];
        value.put_u64_le(self.version.0);
        value.put_u32_le(self.range.begin.len() as u32);
        value.extend([&self.range.begin[..], &self.range.end[..]].concat());
        transaction.set_versionstamped_key(key, value);
    }

    /// Waits until every client would find the notices that have been committed so far.
    pub async fn wait_until_heard(database: &Database) -> Result<()> {
        let present = || database.run(|tx| tx.read_version());
        let heard_at = present().await?.plus(LEASE_VERSIONS);
        while present().await? < heard_at {
            database.runtime().sleep(LEASE_POLL_EVERY).await;
        }
        Ok(())
    }

    fn decode((key, mut value): (Key, Value)) -> Option<(Version, Self)> {
        let committed = Versionstamp::from_bytes(*key.last_chunk()?).version;
        value.try_get_u8().ok().filter(|&format| format == FORMAT)?;
        let is_finished = value.try_get_u8().ok()? != 0;
        let version = Version(value.try_get_u64_le().ok()?);
        let begin_bytes = value.try_get_u32_le().ok()? as usize;
        let (begin, end) = value.split_at_checked(begin_bytes)?;
        let range = KeyRange::new(begin.to_vec(), end.to_vec());
        Some((committed, Self { range, version, is_finished }))
    }
}

impl Known {
    fn continuity(&self, range: &KeyRange, since: Version, at: Version) -> Continuity {
        let notices = self.notices.iter().rev().filter(|(_, it)| it.range.intersects(range));
        // Walks back through the history that the range has now, which skips what was rewound.
        let mut reached = at;
        for (committed, notice) in notices {
            if *committed > reached {
                continue;
            } else if !notice.is_finished && reached == at {
                return Continuity::Restoring;
            } else if since >= *committed {
                break;
            } else if since > notice.version {
                return Continuity::Rewound;
            }
            reached = notice.version;
        }
        Continuity::Unbroken
    }
}

impl Transaction {
    /// Whether restores have left `range` alone between `since` and this transaction's read version.
    /// It seldom takes a request, and never conflicts.
    pub async fn continuity(&self, range: &KeyRange, since: Version) -> Result<Continuity> {
        let (at, known) = (self.read_version().await?, &self.connection().restores.0);
        let through = {
            let known = known.lock();
            let is_fresh = |through: Version| match known.continuity(range, since, at) {
                Continuity::Restoring if at > through => None,
                continuity => (at < through.plus(LEASE_VERSIONS)).then_some(continuity),
            };
            if let Some(continuity) = known.through.and_then(is_fresh) {
                return Ok(continuity);
            }
            known.through
        };
        let news = Box::pin(self.read_notices(through, at)).await?;
        let known = &mut *known.lock();
        known.notices.extend(news.into_iter().filter(|it| Some(it.0) > known.through));
        known.through = known.through.max(Some(at));
        Ok(known.continuity(range, since, at))
    }

    async fn read_notices(
        &self,
        after: Option<Version>,
        at: Version,
    ) -> Result<Vec<(Version, RestoreNotice)>> {
        let options = Options { system_keys: SystemKeys::Read, ..self.options() };
        let reader = Transaction::new(self.connection().clone(), options);
        reader.set_read_version(at);
        let first = Versionstamp { version: after.map_or(Version(0), |it| it.plus(1)), index: 0 };
        let begin = [&NOTICES.begin[..], &first.to_bytes()].concat();
        let rows = reader.get_range(KeyRange::new(begin, NOTICES.end)).await?.rows;
        let notices: Option<_> = rows.into_iter().map(RestoreNotice::decode).collect();
        notices.ok_or(Error::CorruptRestoreNotice)
    }
}

#[cfg(test)]
mod tests {
    use super::{Continuity::*, *};

    #[test]
    fn a_version_is_rewound_unless_the_present_history_passes_through_it() {
        let (ada, bob) = (KeyRange::prefix(b"ada"), KeyRange::prefix(b"bob"));
        // Back to 10, and then forward again to 20, which the first restore had undone.
        let notices = [(30, 10, false), (35, 10, true), (50, 20, false), (55, 20, true)];
        let notices = notices.map(|(committed, version, is_finished)| {
            let notice =
                RestoreNotice { range: ada.clone(), version: Version(version), is_finished };
            (Version(committed), notice)
        });
        let known = Known { through: Some(Version(60)), notices: notices.into() };
        let check = |range, since, at| known.continuity(range, Version(since), Version(at));
        assert_eq!(check(&ada, 15, 29), Unbroken);
        assert_eq!([0, 15].map(|since| check(&ada, since, 32)), [Restoring; 2]);
        let after_one = [10, 11, 34, 35].map(|since| check(&ada, since, 40));
        assert_eq!(after_one, [Unbroken, Rewound, Rewound, Unbroken]);
        let after_two = [15, 21, 40, 56].map(|since| check(&ada, since, 60));
        assert_eq!(after_two, [Unbroken, Rewound, Rewound, Unbroken]);
        assert_eq!([32, 60].map(|at| check(&bob, 25, at)), [Unbroken; 2]);
    }
}
