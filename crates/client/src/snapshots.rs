//! Making snapshots, and transactions that read one.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, ready},
};
use ledgerline_protocol::{
    messages::snapshots::ManageSnapshots,
    snapshots::{self, ListedSnapshot, SnapshotId},
};
use ledgerline_runtime::race;

use crate::{
    Database, Error, KeyRange, Result, Transaction, Version,
    backoff::Backoff,
    snapshot::{Copies, Opened, Opening, check_readable, manage},
};

/// An unnamed snapshot outlives a reader that has died by this long.
const LEASE: Duration = Duration::from_secs(60);
const RENEW_EVERY: Duration = Duration::from_secs(5);
const RESTORE_POLL: Backoff = Backoff::from_millis(50, 1000);

/// The data as it was at one version, readable for hours. Clones are handles to the same snapshot.
///
/// ```
/// use futures::TryStreamExt;
/// use ledgerline_client::{Database, KeyRange, Result, Scan};
///
/// async fn count_notes(db: &Database) -> Result<u64> {
///     let snapshot = db.take_snapshot(KeyRange::prefix(b"notes/")).await?;
///     let notes = snapshot.begin().scan(Scan::prefix("notes/"));
///     notes.try_fold(0, async |count, _| Ok(count + 1)).await
/// }
/// ```
#[derive(Clone)]
pub struct Snapshot {
    database: Database,
    opened: Arc<Opened>,
}

/// A snapshot that is found, or taken, only when a transaction first reads it.
#[derive(Clone)]
pub struct LazySnapshot(Opening);

impl LazySnapshot {
    pub fn new(snapshot: impl Future<Output = Result<Snapshot>> + Send + 'static) -> Self {
        Self(async { Ok(snapshot.await?.opened) }.boxed().shared())
    }

    /// Has `tx`, which must not have read yet, read this snapshot. One that is at a snapshot already stays there.
    pub fn apply_to(&self, tx: &Transaction) {
        tx.read_at(self.0.clone());
    }
}

impl Snapshot {
    /// Every commit up to this version is in the snapshot, and no other.
    pub fn version(&self) -> Version {
        self.record().id.version
    }

    pub fn record(&self) -> &snapshots::Snapshot {
        &self.opened.copies.record
    }

    /// A transaction that has no time limit, needs no retries, and cannot commit a write. Its reads wait out failures,
    /// and fail with [`Error::Snapshot`] if the snapshot has ended or lost some keys.
    pub fn begin(&self) -> Transaction {
        let (tx, lazy) = (self.database.begin(), LazySnapshot::new(ready(Ok(self.clone()))));
        lazy.0.clone().now_or_never();
        lazy.apply_to(&tx);
        tx
    }

    /// Keeps it for its whole time again, from now. For a named one, it takes an operator's certificate.
    pub async fn renew(&self) -> Result<()> {
        self.database.change_snapshot(ManageSnapshots::Renew(self.record().id)).await
    }

    /// Frees its disk space now. Reads that are under way may fail.
    pub async fn delete(self) -> Result<()> {
        self.database.delete_snapshot(self.record().id).await
    }
}

impl Database {
    /// A snapshot of `range` as it is now, which lasts for `keep` unless it is deleted. Takes an operator's certificate.
    pub async fn create_snapshot(
        &self,
        name: &str,
        range: KeyRange,
        keep: Duration,
    ) -> Result<Snapshot> {
        snapshots::check_name(name).map_err(Error::Snapshot)?;
        let record = self.new_record(Some(name.into()), range, keep);
        Ok(self.open_snapshot(self.in_time(record, Error::CommitTimedOut).await?, None))
    }

    /// An unnamed snapshot of `range` as it is now, which lasts until its last handle and transaction are dropped.
    /// It is then deleted in the background, so a program that is about to exit should [delete](Snapshot::delete) it.
    pub async fn take_snapshot(&self, range: KeyRange) -> Result<Snapshot> {
        let (snapshot, lease) = self.lease_snapshot(range, std::future::pending()).await?;
        self.runtime().spawn(lease);
        Ok(snapshot)
    }

    /// Like [`Self::take_snapshot`], but the caller runs the background work. That renews the snapshot
    /// until it is dropped or `end` comes, and then deletes it.
    pub async fn lease_snapshot(
        &self,
        range: KeyRange,
        end: impl Future<Output = ()> + Send + 'static,
    ) -> Result<(Snapshot, BoxFuture<'static, ()>)> {
        let ((answer, answered), (receipt, received)) = (oneshot::channel(), oneshot::channel());
        self.runtime().spawn(self.clone().create_unnamed(range, answer, received));
        let answered = answered.map(|it| it.unwrap_or(Err(Error::Cancelled)));
        let record = self.in_time(answered, Error::TimedOut).await?;
        _ = receipt.send(());
        let (lease, dropped) = oneshot::channel();
        let work = self.clone().keep_lease(record.id, race(dropped.map(drop), end));
        Ok((self.open_snapshot(record, Some(lease)), work.boxed()))
    }

    /// Like [`Self::lease_snapshot`] of all keys. It waits for any restore or import, as a read of those keys would.
    pub async fn lease_whole_snapshot(
        &self,
        end: impl Future<Output = ()> + Send + 'static,
    ) -> Result<(Snapshot, BoxFuture<'static, ()>)> {
        let (end, mut backoff) = (end.shared(), RESTORE_POLL);
        loop {
            match self.lease_snapshot(KeyRange::ALL, end.clone()).await {
                Err(Error::Snapshot(why)) if why == snapshots::BEING_RESTORED => {
                    backoff.wait(self.runtime()).await
                }
                outcome => return outcome,
            }
        }
    }

    /// The snapshot that has this name now.
    pub async fn snapshot(&self, name: &str) -> Result<Snapshot> {
        let mut all = self.snapshots().await?.into_iter().map(|listed| listed.snapshot);
        let Some(record) = all.rfind(|it| it.name.as_deref() == Some(name)) else {
            return Err(Error::Snapshot(format!("there is no snapshot `{}`", name.escape_debug())));
        };
        check_readable(&record).map(|()| self.open_snapshot(record, None))
    }

    /// Oldest first, with those that have lately ended.
    pub async fn snapshots(&self) -> Result<Vec<ListedSnapshot>> {
        self.in_time(self.manage_snapshots(ManageSnapshots::List), Error::TimedOut).await
    }

    /// Does nothing if the snapshot has ended. For a named one, it takes an operator's certificate.
    pub async fn delete_snapshot(&self, id: SnapshotId) -> Result<()> {
        self.change_snapshot(ManageSnapshots::Delete(id)).await
    }

    async fn change_snapshot(&self, request: ManageSnapshots) -> Result<()> {
        self.in_time(self.manage_snapshots(request), Error::CommitTimedOut).await.map(drop)
    }

    /// Fails with `late` once the database's timeout is up.
    async fn in_time<T>(&self, call: impl Future<Output = Result<T>>, late: Error) -> Result<T> {
        match self.options().timeout {
            Some(timeout) => self.runtime().timeout(timeout, call).await.unwrap_or(Err(late)),
            None => call.await,
        }
    }

    async fn new_record(
        &self,
        name: Option<String>,
        range: KeyRange,
        keep: Duration,
    ) -> Result<snapshots::Snapshot> {
        snapshots::check_range(&range).map_err(Error::Snapshot)?;
        let nonce = self.runtime().random();
        let create = ManageSnapshots::Create { nonce, name, range, keep, sent_at: Version(0) };
        let all = self.manage_snapshots(create).await?;
        let record = all.into_iter().map(|it| it.snapshot).find(|it| it.id.nonce == nonce);
        let gone = || Error::Snapshot("the new snapshot has been deleted at once".into());
        let record = record.ok_or_else(gone)?;
        check_readable(&record).map(|()| record)
    }

    /// It outlives a caller who gives up, by a little, so as to delete a snapshot that nobody has `received`.
    async fn create_unnamed(
        self,
        range: KeyRange,
        mut answer: oneshot::Sender<Result<snapshots::Snapshot>>,
        received: oneshot::Receiver<()>,
    ) {
        let given_up = async {
            answer.cancellation().await;
            self.runtime().sleep(RENEW_EVERY).await;
            Err(Error::Cancelled)
        };
        let record = race(self.new_record(None, range, LEASE), given_up).await;
        let id = record.as_ref().ok().map(|record| record.id);
        _ = answer.send(record);
        if let (Some(id), Err(_)) = (id, received.await) {
            self.keep_lease(id, ready(())).await;
        }
    }

    fn open_snapshot(
        &self,
        record: snapshots::Snapshot,
        _lease: Option<oneshot::Sender<()>>,
    ) -> Snapshot {
        let copies = Copies::new(&self.connection.cluster, record);
        Snapshot { database: self.clone(), opened: Arc::new(Opened { copies, _lease }) }
    }

    async fn keep_lease(self, id: SnapshotId, end: impl Future<Output = ()>) {
        let renewing = async {
            loop {
                self.runtime().sleep(RENEW_EVERY).await;
                // A refusal may pass before the lease has run out, as that of a tenant who is reinstated does.
                let Ok(all) = self.manage_snapshots(ManageSnapshots::Renew(id)).await else {
                    continue;
                };
                if !all.iter().any(|it| it.snapshot.id == id && it.snapshot.ended.is_none()) {
                    break;
                }
            }
        };
        race(end, renewing).await;
        _ = self.runtime().timeout(LEASE, self.manage_snapshots(ManageSnapshots::Delete(id))).await;
    }

    async fn manage_snapshots(&self, request: ManageSnapshots) -> Result<Vec<ListedSnapshot>> {
        manage(&self.connection.cluster, &request).await
    }
}
