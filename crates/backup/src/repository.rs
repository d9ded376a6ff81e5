//! A backup's objects in their store.
//!
//! | name | what |
//! |---|---|
//! | `backup` | The backup's id, so that two are never mixed |
//! | `manifests/EPOCH` | The [`Manifest`] of the worker with that epoch. The highest one counts |
//! | `ranges/`, `logs/`, `pages/` `VERSION-EPOCH-SERIAL` | Written once, and listed in the manifest |
//! | `expired/VERSION` | What matters only below the highest of these may be deleted. It has the manifest that the expiry went by, or nothing |
//! | `unconfirmed/EPOCH-VERSION-SERIAL` | Empty. The next worker may never see the snapshots from that version on, so no expiry relies on them |
//!
//! A store has no locks, and a write that timed out may land at any time. So every name has just one
//! writer, which uses it for nothing else: each worker has a new *epoch* from the cluster, and takes
//! another after any failure. A worker that has been replaced can only leave files that nobody lists.
//! For that, a worker must see every failure to write its manifest, so those writes are never retried.

use std::{cell::Cell, future::ready, io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use ledgerline_protocol::{
    Version, codec,
    messages::changes::Committed,
    stored::{self, Stored},
};
use ledgerline_runtime::ObjectStore;

use crate::{
    Error, Result,
    data_file::{self, DataFile},
    manifest::{BackupId, Entry, Manifest, Object, Page},
};

/// The object with the backup's id.
pub const ID: &str = "backup";
/// The folder of the manifests, which only workers write to.
pub const MANIFESTS: &str = "manifests";
const EXPIRED: &str = "expired";
const UNCONFIRMED: &str = "unconfirmed";
const RANGES: &str = "ranges";
const LOGS: &str = "logs";
const PAGES: &str = "pages";
/// All the folders that a backup has.
pub const FOLDERS: [&str; 6] = [MANIFESTS, EXPIRED, UNCONFIRMED, RANGES, LOGS, PAGES];

/// A listing may name a manifest that a new worker has deleted by the time that it is read.
const MANIFEST_ATTEMPTS: usize = 3;
const DELETES_AT_ONCE: usize = 32;

#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
}

impl Repository {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store }
    }

    pub async fn id(&self) -> Result<BackupId> {
        decode(ID, &self.store.get(ID).await?.ok_or(Error::NoBackup)?)
    }

    /// Writes a new backup's id to the store, which must be empty but for an id that was never used.
    pub(crate) async fn claim(&self, id: BackupId) -> Result<()> {
        let mut others = self.list().try_filter(|(name, _)| ready(name != ID));
        match others.try_next().await? {
            Some(_) if self.id().await.is_ok() => Err(Error::OtherBackup),
            Some((name, _)) => Err(Error::PlaceNotEmpty(name)),
            None => Ok(self.store.put(ID, encode(&id)).await?),
        }
    }

    /// The name and size of everything in the store.
    pub(crate) fn list(&self) -> impl Stream<Item = io::Result<(String, u64)>> + Unpin {
        self.store.list("")
    }

    /// The newest manifest and its epoch, with any expiry applied. `None` if there is none.
    pub async fn manifest(&self) -> Result<Option<(u64, Manifest)>> {
        let mut attempts = 1..;
        loop {
            let Some((epoch, name)) = self.highest(MANIFESTS).await? else {
                return Ok(None);
            };
            if let Some(bytes) = self.store.get(&name).await? {
                let mut manifest: Manifest = decode(&name, &bytes)?;
                manifest.expire_below(self.expired_below().await?);
                return Ok(Some((epoch, manifest)));
            } else if attempts.next() == Some(MANIFEST_ATTEMPTS) {
                return Err(Error::damaged(&name, "is missing"));
            }
        }
    }

    /// The epoch of the newest manifest.
    pub async fn newest_epoch(&self) -> Result<Option<u64>> {
        Ok(self.highest(MANIFESTS).await?.map(|(epoch, _)| epoch))
    }

    pub async fn expired_below(&self) -> Result<Version> {
        Ok(Version(self.highest(EXPIRED).await?.map_or(0, |(version, _)| version)))
    }

    /// The version from which on snapshots may be only in a manifest that the next worker has not seen.
    pub(crate) async fn unconfirmed_from(&self) -> Result<Option<Version>> {
        let notes: Vec<_> = self.numbered(UNCONFIRMED).try_collect().await?;
        let versions = notes.iter().filter_map(|(_, name)| name.split('-').nth(1)?.parse().ok());
        Ok(versions.min().map(Version))
    }

    /// What the latest expiry has left of the manifest that it went by. Earlier builds did not store that.
    pub(crate) async fn kept_by_expiry(&self) -> Result<Option<Manifest>> {
        let Some((_, name)) = self.highest(EXPIRED).await? else { return Ok(None) };
        let bytes = self.store.get(&name).await?.filter(|bytes| !bytes.is_empty());
        bytes.map(|bytes| decode(&name, &bytes)).transpose()
    }

    pub(crate) async fn read_page(&self, page: &Object) -> Result<Vec<Entry>> {
        decode(&page.name, &self.read(page).await?).map(|Page(entries)| entries)
    }

    pub(crate) async fn read_data(&self, file: &Object) -> Result<Vec<Committed>> {
        let blocks = data_file::decode(&self.read(file).await?);
        blocks.ok_or_else(|| Error::damaged(&file.name, "is in a format that this release lacks"))
    }

    async fn read(&self, Object { name, bytes, checksum, .. }: &Object) -> Result<Bytes> {
        let fault = match self.store.get(name).await? {
            None => "is missing".into(),
            Some(found) if found.len() as u64 != *bytes => {
                format!("has {} bytes, and should have {bytes}", found.len())
            }
            Some(found) if codec::checksum(&found) != *checksum => "fails its checksum".into(),
            Some(found) => return Ok(found),
        };
        Err(Error::damaged(name, fault))
    }

    /// Deletes all that has expired in `kept`, listed or not, and says how many objects. The mark
    /// goes first, so that an expiry that is cut short leaves nothing that seems restorable.
    pub(crate) async fn expire(&self, kept: &Manifest) -> Result<usize> {
        let floor = kept.expired_below;
        self.store.put(&format!("{EXPIRED}/{:020}", floor.0), encode(kept)).await?;
        self.delete_below(EXPIRED, floor.0).await?;
        let mut deleted = 0;
        for folder in [RANGES, LOGS, PAGES] {
            deleted += self.delete_below(folder, floor.0).await?;
        }
        Ok(deleted)
    }

    async fn delete_below(&self, folder: &'static str, bound: u64) -> Result<usize> {
        let old = self.numbered(folder).try_filter(|(number, _)| ready(*number < bound));
        let deletes = old.map_ok(|(_, name)| self.store.delete(&name));
        let deletes = deletes.try_buffer_unordered(DELETES_AT_ONCE);
        Ok(deletes.try_fold(0, |count, ()| ready(Ok(count + 1))).await?)
    }

    async fn highest(&self, folder: &'static str) -> Result<Option<(u64, String)>> {
        let higher = |highest: Option<_>, object| ready(Ok(highest.max(Some(object))));
        Ok(self.numbered(folder).try_fold(None, higher).await?)
    }

    /// The backup's own objects in `folder`, with the numbers that their names begin with.
    fn numbered(&self, folder: &'static str) -> impl Stream<Item = io::Result<(u64, String)>> {
        let own = move |(name, _): (String, u64)| number(folder, &name).map(|it| (it, name));
        self.store.list(folder).try_filter_map(move |object| ready(Ok(own(object))))
    }
}

/// The number that a name begins with. `None` unless a backup could have put just that name directly
/// in `folder`: anything else there is somebody else's.
fn number(folder: &str, name: &str) -> Option<u64> {
    let parts = Vec::from_iter(name.strip_prefix(folder)?.strip_prefix('/')?.split('-'));
    let is_number = |part: &&str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let count = if [MANIFESTS, EXPIRED].contains(&folder) { 1 } else { 3 };
    let is_own = parts.len() == count && parts[0].len() == 20 && parts.iter().all(is_number);
    parts[0].parse().ok().filter(|_| is_own)
}

fn encode(value: &impl Stored) -> Bytes {
    stored::with_checksum(stored::encode(value)).into()
}

fn decode<T: Stored>(name: &str, bytes: &[u8]) -> Result<T> {
    let content =
        stored::intact(bytes).ok_or_else(|| Error::damaged(name, "fails its checksum"))?;
    stored::decode(content).map_err(|error| Error::damaged(name, format!("is intact, but {error}")))
}

/// Adds to a backup, under one epoch. After an error it must not be used again.
pub struct Writer {
    repository: Repository,
    epoch: u64,
    serial: Cell<u64>,
}

impl Writer {
    pub fn new(repository: Repository, epoch: u64) -> Self {
        Self { repository, epoch, serial: Cell::new(0) }
    }

    pub async fn put_range(&self, version: Version, file: DataFile) -> Result<Object> {
        self.put(RANGES, version, file.finish()).await
    }

    pub async fn put_log(&self, through: Version, file: DataFile) -> Result<Object> {
        self.put(LOGS, through, file.finish()).await
    }

    pub async fn put_page(&self, entries: Vec<Entry>) -> Result<Object> {
        let version = entries.iter().map(Entry::version).max().unwrap_or_default();
        self.put(PAGES, version, encode(&Page(entries))).await
    }

    async fn put(&self, folder: &str, version: Version, bytes: Bytes) -> Result<Object> {
        let serial = self.serial.replace(self.serial.get() + 1);
        let name = format!("{folder}/{:020}-{}-{serial}", version.0, self.epoch);
        let checksum = codec::checksum(&bytes);
        let object = Object { name, version, bytes: bytes.len() as u64, checksum };
        self.repository.store.put(&object.name, bytes).await?;
        Ok(object)
    }

    /// Stores the manifest. Calls must not overlap.
    pub async fn put_manifest(&self, manifest: &Manifest) -> Result<()> {
        let name = format!("{MANIFESTS}/{:020}", self.epoch);
        Ok(self.repository.store.replace(&name, encode(manifest)).await?)
    }

    /// Keeps expiries from relying on the snapshots from `first` on. Call it before storing the first
    /// manifest from which one can be restored: that may land after the next worker has read the one before.
    pub async fn mark_unconfirmed(&self, first: Version) -> Result<()> {
        let serial = self.serial.replace(self.serial.get() + 1);
        let name = format!("{UNCONFIRMED}/{:020}-{}-{serial}", self.epoch, first.0);
        Ok(self.repository.store.put(&name, Bytes::new()).await?)
    }

    /// Lets expiries rely on all that this epoch has stored. Call it only once the cluster has said,
    /// after the last manifest was stored, that no later worker has begun.
    pub async fn confirm(&self) -> Result<()> {
        self.repository.delete_below(UNCONFIRMED, self.epoch + 1).await.map(drop)
    }

    /// Deletes the manifests of earlier epochs. Call it only once this epoch has stored its own.
    pub async fn delete_older_manifests(&self) -> Result<()> {
        self.repository.delete_below(MANIFESTS, self.epoch).await.map(drop)
    }
}
