//! The reads of a transaction that is, or may be, at a snapshot.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use futures::{
    channel::oneshot,
    future::{BoxFuture, Shared},
};
use ledgerline_protocol::{messages::snapshots::ManageSnapshots, snapshots::SNAPSHOTS_MAX};
use parking_lot::Mutex;

use super::{
    copies::{Copies, check_readable},
    requests::manage,
};
use crate::{
    Error, Key, KeyRange, Pending, Result, Value, Version,
    cluster::{Cluster, ReadVersion, ScanPart, Wanted},
};

/// A snapshot that is being read. An unnamed one lasts as long as this does.
pub(crate) struct Opened {
    pub copies: Copies,
    pub _lease: Option<oneshot::Sender<()>>,
}

pub(crate) type Opening = Shared<BoxFuture<'static, Result<Arc<Opened>>>>;

/// The snapshots that a connection has found by their versions.
#[derive(Default)]
pub(crate) struct Found(Mutex<BTreeMap<Version, Arc<Opened>>>);

pub(crate) enum Source {
    Snapshot(Opening),
    /// The caller has set a read version. Only once that proves too old is it looked for among the snapshots.
    Version {
        version: Version,
        snapshot: OnceLock<Arc<Opened>>,
        found: Arc<Found>,
    },
}

impl Source {
    pub fn at_version(version: Version, found: Arc<Found>) -> Self {
        let snapshot =
            found.0.lock().get(&version).cloned().map(OnceLock::from).unwrap_or_default();
        Self::Version { version, snapshot, found }
    }

    pub fn is_snapshot(&self) -> bool {
        !matches!(self, Self::Version { snapshot, .. } if snapshot.get().is_none())
    }

    /// An ordinary read leaves at once, whether or not the result is awaited.
    pub fn get(self: Arc<Self>, cluster: Arc<Cluster>, key: Key) -> Pending<(Key, Option<Value>)> {
        let live = self.live_version().map(|version| cluster.storage.get(&version, key.clone()));
        Box::pin(async move {
            if let Some(read) = live {
                let read = read.await;
                if !self.falls_back(&cluster, read.as_ref().err()).await? {
                    return read;
                }
            }
            let wanted = Wanted { reverse: false, rows: 1, bytes: 1, is_bulk: false };
            let row = self.scan(&cluster, &KeyRange::single(&key), wanted).await?.rows.pop();
            Ok((key, row.map(|(_, value)| value)))
        })
    }

    pub async fn scan(
        &self,
        cluster: &Cluster,
        range: &KeyRange,
        wanted: Wanted,
    ) -> Result<ScanPart> {
        if let Some(version) = self.live_version() {
            let read = cluster.storage.scan(&version, range.clone(), wanted, None).await;
            if !self.falls_back(cluster, read.as_ref().err()).await? {
                return read;
            }
        }
        let opened = match self {
            Self::Snapshot(opening) => &opening.clone().await?,
            Self::Version { snapshot, .. } => snapshot.get().expect("it has fallen back"),
        };
        opened.copies.scan(cluster, range, wanted).await
    }

    fn live_version(&self) -> Option<ReadVersion> {
        let Self::Version { version, .. } = self else { return None };
        (!self.is_snapshot()).then_some(ReadVersion::Given(*version))
    }

    /// Whether a read that has ended with `error` can be made at a snapshot instead.
    async fn falls_back(&self, cluster: &Cluster, error: Option<&Error>) -> Result<bool> {
        let (Self::Version { version, snapshot, found }, Some(Error::TooOld | Error::Locked)) =
            (self, error)
        else {
            return Ok(false);
        };
        let all = manage(cluster, &ManageSnapshots::List).await?;
        let Some(listed) = all.into_iter().find(|it| it.snapshot.id.version == *version) else {
            return Ok(false);
        };
        check_readable(&listed.snapshot)?;
        let mut found = found.0.lock();
        if found.len() > 2 * SNAPSHOTS_MAX {
            found.clear();
        }
        let open =
            || Arc::new(Opened { copies: Copies::new(cluster, listed.snapshot), _lease: None });
        _ = snapshot.set(found.entry(*version).or_insert_with(open).clone());
        Ok(true)
    }
}
