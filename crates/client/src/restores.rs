//! Tells a layer that a restore has put its keys back in time.
//!
//! A restore writes the backup's rows exactly, so nothing in them can show it. It leaves a notice
//! among the system keys instead, as it begins and as it ends.
//!
//! Reading those in every transaction would make one shard hot. So a client trusts what it has read
//! for [`Restores::LEASE_VERSIONS`], and a restore waits as long between its first notice and its first row.
//! Until then the range is empty, so a client that has not heard yet finds nothing to act on.
//!
//! One transaction renews the lease before it ends. Otherwise all that ran during that read would make it too, and the
//! slower the shard was, the more of them would.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::{Buf, BufMut};
use ledgerline_protocol::{
    Gap, View, codec, key_after, limits::VERSIONS_PER_SECOND, tenants::RESTORE_NOTICES,
};

use crate::{
    Continuity, Database, Error, Key, KeyRange, RestoreNotice, Restores, Result, SystemKeys,
    Transaction, Value, Version, Versionstamp, cluster::Cluster, restore_history::Known,
};

/// A notice's key is this prefix and its versionstamp. Notices are never changed or removed.
const NOTICES: KeyRange = RESTORE_NOTICES;
const FORMAT: u8 = 1;
const LEASE_POLL_EVERY: Duration = Duration::from_millis(50);
/// A lease of this age is renewed.
const RENEW_AFTER_VERSIONS: u64 = Restores::LEASE_VERSIONS * 3 / 5;
/// A renewal may be slow, or be dropped with its transaction. So another begins after this long.
const RENEW_AGAIN_VERSIONS: u64 = Restores::LEASE_VERSIONS / 10;

type Rows = Vec<(Key, Value)>;

impl RestoreNotice {
    /// A tenant is shown only the notices of the ranges that it may read, and those can change. So if its scan ends
    /// with this key, which follows all notices, it gets a row here that lists those ranges.
    pub const READABLE_KEY: &[u8] = b"\xff/restored/\xff";

    /// Write one in the transaction that empties the range, and one in that which ends the restore.
    pub fn write(&self, transaction: &Transaction) {
        let mut key = NOTICES.begin.to_vec();
        key.put_bytes(0, Versionstamp::BYTES);
        key.put_u32_le(NOTICES.begin.len() as u32);
        transaction.set_versionstamped_key(key, self.encode());
    }

    /// Its key, for a role that adds it to the batch at `version`. No transaction there has the `index`.
    pub fn key(version: Version, index: u16) -> Vec<u8> {
        [&NOTICES.begin[..], &Versionstamp { version, index }.to_bytes()].concat()
    }

    /// The value of its row.
    pub fn encode(&self) -> Vec<u8> {
        let mut value = vec![FORMAT, self.is_finished.into(), self.is_foreign.into()];
        value.put_u64_le(self.version.0);
        value.put_u32_le(self.range.begin.len() as u32);
        value.extend([&self.range.begin[..], &self.range.end[..]].concat());
        value
    }

    /// Waits until every client would find the notices that have been committed so far.
    pub async fn wait_until_heard(database: &Database) -> Result<()> {
        let present = || database.run(|tx| tx.read_version());
        let heard_at = present().await?.plus(Restores::LEASE_VERSIONS);
        while present().await? < heard_at {
            database.runtime().sleep(LEASE_POLL_EVERY).await;
        }
        Ok(())
    }

    /// A row's notice, with the version of its commit.
    pub fn decode((key, mut value): (Key, Value)) -> Option<(Version, Self)> {
        let committed = Versionstamp::from_bytes(*key.last_chunk()?).version;
        value.try_get_u8().ok().filter(|&format| format == FORMAT)?;
        let is_finished = value.try_get_u8().ok()? != 0;
        let is_foreign = value.try_get_u8().ok()? != 0;
        let version = Version(value.try_get_u64_le().ok()?);
        let begin_bytes = value.try_get_u32_le().ok()? as usize;
        let (begin, end) = value.split_at_checked(begin_bytes)?;
        let range = KeyRange::new(begin.to_vec(), end.to_vec());
        Some((committed, Self { range, version, is_finished, is_foreign }))
    }
}

impl Restores {
    /// For how long a client trusts that there is no new notice.
    pub const LEASE_VERSIONS: u64 = VERSIONS_PER_SECOND / 2;

    /// The first half of [`Self::history`].
    pub async fn continuity<E: From<Error>, F: Future<Output = Result<Rows, E>>>(
        &self,
        range: &KeyRange,
        since: Version,
        at: Version,
        read: impl Fn(KeyRange) -> F,
    ) -> Result<Continuity, E> {
        Ok(self.history(range, since..at, read).await?.0)
    }

    /// What restores have done to `range` between `since` and `at`, and the version of the last notice about it.
    /// If its copy of the notices is too old, it calls `read` for the rows at `at` of a range of system keys.
    pub async fn history<E: From<Error>, F: Future<Output = Result<Rows, E>>>(
        &self,
        range: &KeyRange,
        Range { start: since, end: at }: Range<Version>,
        read: impl Fn(KeyRange) -> F,
    ) -> Result<(Continuity, Option<Version>), E> {
        let mut has_read = false;
        loop {
            let after = {
                let known = &mut *self.0.lock();
                let renews = !has_read && known.begin_renewal(at);
                let is_fresh = |through: Version| match known.continuity(range, since, at) {
                    Continuity::Restoring if at > through => None,
                    continuity => (at < through.plus(Self::LEASE_VERSIONS)).then_some(continuity),
                };
                match known.through.filter(|_| !renews).and_then(is_fresh) {
                    Some(continuity) if known.is_readable(range) => {
                        return Ok((continuity, known.last_notice(range, at)));
                    }
                    Some(_) if has_read => {
                        return Err(
                            Error::Denied(format!("this tenant may not read {range}")).into()
                        );
                    }
                    _ => known.through,
                }
            };
            let rows = Box::pin(read(notices_after(after))).await?;
            self.learn(rows, after, at).ok_or(Error::CorruptRestoreNotice)?;
            has_read = true;
        }
    }

    /// Takes in the `rows` that were committed between `after` and `at`. `None` if one cannot be decoded.
    fn learn(&self, mut rows: Rows, after: Option<Version>, at: Version) -> Option<()> {
        let readable = rows.pop_if(|(key, _)| *key == RestoreNotice::READABLE_KEY);
        let readable = readable.map(|(_, ranges)| codec::decode(&ranges)).transpose().ok()?;
        let news: Vec<_> = rows.into_iter().map(RestoreNotice::decode).collect::<Option<_>>()?;
        let known = &mut *self.0.lock();
        if known.readable != readable {
            *known = Known { readable, ..Known::default() };
        }
        if known.through >= after {
            known.notices.extend(news.into_iter().filter(|it| Some(it.0) > known.through));
            known.through = known.through.max(Some(at));
        }
        Some(())
    }

    /// Forgets the notices if they were read in a history that has been dropped. Returns the view that it went by.
    async fn forget_dropped(&self, cluster: &Cluster) -> Arc<View> {
        let view = cluster.view.wait_for(Clone::clone).await;
        let known = &mut *self.0.lock();
        if known.through.is_some_and(|through| view.cluster_state.has_dropped(through)) {
            *known = Known::default();
        }
        view
    }
}

impl Known {
    /// Whether the transaction at `at` is the one to renew the lease.
    fn begin_renewal(&mut self, at: Version) -> bool {
        let is_due = self.through.is_some_and(|through| at >= through.plus(RENEW_AFTER_VERSIONS))
            && at >= self.renewal.plus(RENEW_AGAIN_VERSIONS);
        if is_due {
            self.renewal = at;
        }
        is_due
    }
}

fn notices_after(after: Option<Version>) -> KeyRange {
    let begin = RestoreNotice::key(after.map_or(Version(0), |it| it.plus(1)), 0);
    KeyRange::new(begin, key_after(RestoreNotice::READABLE_KEY))
}

impl Database {
    /// The parts of `range` that had been left half written at `version`, each with the last version whose rows
    /// may be incomplete. `version` must have been committed.
    pub async fn half_written(
        &self,
        range: &KeyRange,
        version: Version,
    ) -> Result<Vec<(KeyRange, Version)>> {
        self.judge_notices(range, version, |known| known.half_written(range, version)).await
    }

    /// Gives `judge` every notice about `range` up to `version`, which has been committed. It trusts no lease.
    pub(crate) async fn judge_notices<T>(
        &self,
        range: &KeyRange,
        version: Version,
        judge: impl FnOnce(&Known) -> T,
    ) -> Result<T> {
        let (restores, mut has_read) = (&self.connection.restores, false);
        loop {
            restores.forget_dropped(&self.connection.cluster).await;
            let after = {
                let known = restores.0.lock();
                if known.through >= Some(version) && known.is_readable(range) {
                    return Ok(judge(&known));
                }
                known.through
            };
            if std::mem::replace(&mut has_read, true) {
                // This fails if the range is not readable. Otherwise a standby's read version has lagged.
                self.run(|tx| async move { tx.continuity(range, version).await }).await?;
                self.runtime().sleep(LEASE_POLL_EVERY).await;
            }
            let read = self.run(|tx| async move {
                let at = tx.read_version().await?;
                Ok((tx.read_notices(notices_after(after), at).await?, at))
            });
            let (rows, at) = read.await?;
            restores.learn(rows, after, at).ok_or(Error::CorruptRestoreNotice)?;
        }
    }
}

impl Transaction {
    /// Whether `range` has come from `since` to this transaction's read version by ordinary commits alone.
    /// It seldom takes a request, and never conflicts.
    pub async fn continuity(&self, range: &KeyRange, since: Version) -> Result<Continuity> {
        Ok(self.history(range, since).await?.0)
    }

    /// The gaps that have a notice. Those include the other site's, and the ones that the cluster state has forgotten.
    #[doc(hidden)]
    pub async fn recorded_gaps(&self) -> Result<Vec<Gap>> {
        let rows = self.get_range(NOTICES).await?.rows.into_iter();
        Ok(rows.filter_map(|row| RestoreNotice::decode(row)?.1.gap()).collect())
    }

    /// The version at which a restore, an import or a write-off last touched `range`.
    pub async fn restored_at(&self, range: &KeyRange) -> Result<Option<Version>> {
        Ok(self.history(range, Version(0)).await?.1)
    }

    async fn read_notices(&self, notices: KeyRange, at: Version) -> Result<Rows> {
        let reader = self.beside(at);
        reader.configure(|options| options.system_keys = SystemKeys::Read);
        Ok(reader.get_range(notices).await?.rows)
    }

    async fn history(
        &self,
        range: &KeyRange,
        since: Version,
    ) -> Result<(Continuity, Option<Version>)> {
        let (at, connection) = (self.read_version().await?, self.connection());
        let read = |notices| self.read_notices(notices, at);
        let cluster_state =
            &connection.restores.forget_dropped(&connection.cluster).await.cluster_state;
        let mut history = connection.restores.history(range, since..at, read).await?;
        // Restored rows may have the stamps of any history, so then only the notices count.
        if history.0 == Continuity::Unbroken && (since > at || cluster_state.has_dropped(since)) {
            history.0 = Continuity::Rewound;
        }
        Ok(history)
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::VecDeque};

    use futures::{FutureExt, future::poll_immediate};
    use ledgerline_runtime::yield_now;

    use super::*;

    /// How many of 5,000 transactions, a millisecond apart, read the notices if that takes so long.
    fn readers(read_millis: usize) -> usize {
        let (restores, reads) = (Restores::default(), Cell::new(0));
        let read = async |_| {
            reads.update(|it| it + 1);
            yield_now().await;
            Ok::<_, Error>(Vec::new())
        };
        restores.learn(Vec::new(), None, Version(0));
        let (range, mut running) = (KeyRange::USER, VecDeque::new());
        for at in (0..5000).map(|millis| Version(millis * 1000)) {
            let mut check = Box::pin(restores.continuity(&range, Version(0), at, read));
            let is_done = poll_immediate(&mut check).now_or_never().flatten().is_some();
            running.push_back((!is_done).then_some(check));
            if running.len() > read_millis
                && let Some(check) = running.pop_front().flatten()
            {
                assert!(matches!(check.now_or_never(), Some(Ok(Continuity::Unbroken))));
            }
        }
        reads.get()
    }

    #[test]
    fn a_busy_client_reads_the_notices_a_few_times_a_second() {
        assert_eq!(readers(20), 16);
        assert!(readers(150) < 100);
    }
}
