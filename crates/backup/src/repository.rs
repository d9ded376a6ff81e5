//! A backup's objects in their store.
//!
//! | name | what |
//! |---|---|
//! | `backup` | The backup's [`Label`], so that two are never mixed |
//! | `manifests/EPOCH` | The [`Manifest`] of the worker with that epoch. The highest one counts |
//! | `ranges/`, `logs/`, `pages/` `VERSION-EPOCH-SERIAL` | Written once, and listed in the manifest |
//! | `tenants/VERSION-EPOCH-SERIAL` | The [`TenantTable`] as of that version. The highest one counts, and the manifest names it |
//! | `expired/VERSION` | What matters only below the highest of these may be deleted. It has the manifest that the expiry went by, or nothing |
//! | `unconfirmed/EPOCH-VERSION-SERIAL` | Empty. The next worker may never see the snapshots from that version on, so no expiry relies on them |
//! | `confirmed/EPOCH-0-SERIAL` | Empty. Cancels the earlier marks in `unconfirmed/`, for a worker that may not delete them |
//! | `restoring/VERSION-ID-PLACED` | Empty. The restore with that id needs that version. The backup had reached `PLACED`, or that is 0 to cancel the restore's marks |
//!
//! A store has no locks, and a write that timed out may land at any time. So every name has just one
//! writer, which uses it for nothing else: each worker has a new *epoch* from the cluster, and takes
//! another after any failure. A worker that has been replaced can only leave files that nobody lists.
//! For that, a worker must see every failure to write its manifest, so those writes are never retried.

use std::{
    cell::{Cell, RefCell},
    future::ready,
    io,
    sync::Arc,
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, channel::oneshot};
use ledgerline_protocol::{
    Key, Version, codec,
    messages::{
        backup::{Place, WriterId},
        changes::Committed,
    },
    stored::{self, Stored},
};
use ledgerline_runtime::{ObjectStore, ObjectStores, Runtime, probe};

use crate::{
    Error, Result,
    cipher::Cipher,
    data_file::{self, DataFile},
    manifest::{BackupId, Entry, Label, Manifest, Object, Page, PageLink},
    tenants::TenantTable,
};

/// The object with the backup's id.
pub const ID: &str = "backup";
/// The folder of the manifests, which only workers write to.
pub const MANIFESTS: &str = "manifests";
const EXPIRED: &str = "expired";
const UNCONFIRMED: &str = "unconfirmed";
const CONFIRMED: &str = "confirmed";
const RESTORING: &str = "restoring";
const RANGES: &str = "ranges";
const LOGS: &str = "logs";
const PAGES: &str = "pages";
const TENANTS: &str = "tenants";
/// All the folders that a backup has.
pub const FOLDERS: [&str; 9] =
    [MANIFESTS, EXPIRED, UNCONFIRMED, CONFIRMED, RESTORING, RANGES, LOGS, PAGES, TENANTS];

/// A listing may name a manifest that a new worker has deleted by the time that it is read.
const MANIFEST_ATTEMPTS: usize = 3;
const DELETES_AT_ONCE: usize = 32;

/// An object in `restoring/`.
pub(crate) struct RestoreMark {
    pub needed: Version,
    id: u64,
    pub placed: Version,
}

impl RestoreMark {
    const CANCELS: Version = Version(0);

    pub fn name(&self) -> String {
        format!("{RESTORING}/{:020}-{}-{}", self.needed.0, self.id, self.placed.0)
    }
}

#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    cipher: Option<Arc<Cipher>>,
}

impl Repository {
    /// For a backup that is not encrypted.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, cipher: None }
    }

    /// The place may still be empty. [`Self::id`] says whether it has a backup that the key fits.
    pub async fn open(stores: &dyn ObjectStores, place: &Place, runtime: &Runtime) -> Result<Self> {
        let mut this = Self::new(stores.open(&place.url).await?);
        if let Some(path) = &place.key_file {
            let key = stores.read_key(path).await;
            let key = key.map_err(|error| Error::KeyFile(format!("{path}: {error}")))?;
            let Label { id, key_check } =
                this.label().await?.unwrap_or(Label { id: BackupId(0), key_check: None });
            this.cipher = Some(Arc::new(Cipher::fitting(&key, id, key_check, runtime)?));
        }
        Ok(this)
    }

    async fn label(&self) -> Result<Option<Label>> {
        self.store.get(ID).await?.map(|bytes| decode(ID, &bytes)).transpose()
    }

    pub async fn id(&self) -> Result<BackupId> {
        let Label { id, key_check } = self.label().await?.ok_or(Error::NoBackup)?;
        match (key_check, &self.cipher) {
            (Some(check), Some(cipher)) if check != cipher.key_check() => Err(Error::WrongKey),
            (Some(_), None) => Err(Error::KeyNeeded),
            (None, Some(_)) => Err(Error::NotEncrypted),
            _ => Ok(id),
        }
    }

    /// Checks that the store has the backup with this id. A shared folder that is not mounted takes
    /// writes too, and would keep them on this machine.
    pub async fn check_id(&self, id: BackupId) -> Result<()> {
        if self.id().await? == id { Ok(()) } else { Err(Error::OtherBackup) }
    }

    /// Runs `work` off the event loop.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (this, (sender, result)) = (self.clone(), oneshot::channel());
        self.store.compute(Box::new(move || _ = sender.send(work(&this))));
        result.await.expect("the work has panicked")
    }

    fn encrypt(&self, name: &str, content: Bytes) -> Bytes {
        match &self.cipher {
            Some(cipher) => cipher.encrypt(name, content),
            None => content,
        }
    }

    fn decrypt(&self, name: &str, bytes: Bytes) -> Result<Bytes> {
        match &self.cipher {
            Some(cipher) => cipher.decrypt(name, bytes),
            None => Ok(bytes),
        }
    }

    /// Writes a new backup's id to the store, which must be empty but for an id that was never used.
    pub(crate) async fn claim(&self, id: BackupId) -> Result<()> {
        let (has_label, lists_label) = (self.store.get(ID).await?.is_some(), Cell::new(false));
        let listed = self.list().inspect_ok(|(name, _)| lists_label.update(|it| it || name == ID));
        let mut others = listed.try_filter(|(name, _)| ready(name != ID));
        match others.try_next().await? {
            None if has_label != lists_label.get() => {
                Err(Error::Store(format!("its listing and its reads disagree about `{ID}`")))
            }
            Some(_) if self.id().await.is_ok() => Err(Error::OtherBackup),
            Some((name, _)) => Err(Error::PlaceNotEmpty(name)),
            None => {
                let key_check = self.cipher.as_deref().map(|it| it.for_backup(id).key_check());
                Ok(self.store.put(ID, encode(&Label { id, key_check })).await?)
            }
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
                let mut manifest: Manifest = decode(&name, &self.decrypt(&name, bytes)?)?;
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

    /// The newest table of tenants, which is no older than the one that a manifest has `listed`.
    pub(crate) async fn tenants(&self, listed: Option<String>) -> Result<TenantTable> {
        let Some(name) = self.highest(TENANTS).await?.map(|(_, name)| name).max(listed) else {
            return Ok(TenantTable::default());
        };
        let bytes =
            self.get_listed(&name).await?.ok_or_else(|| Error::damaged(&name, "is missing"))?;
        decode(&name, &self.decrypt(&name, bytes)?)
    }

    pub async fn expired_below(&self) -> Result<Version> {
        Ok(Version(self.highest(EXPIRED).await?.map_or(0, |(version, _)| version)))
    }

    /// The version from which on snapshots may be only in a manifest that the next worker has not seen.
    pub(crate) async fn unconfirmed_from(&self) -> Result<Option<Version>> {
        let confirmed = self.last_confirmation().await?;
        let marks: Vec<_> = self.numbered(UNCONFIRMED).try_collect().await?;
        let marks = marks.iter().filter(|mark| mark_order(mark) > confirmed);
        let versions = marks.filter_map(|(_, name)| name.split('-').nth(1)?.parse().ok());
        Ok(versions.min().map(Version))
    }

    async fn last_confirmation(&self) -> Result<Option<(u64, u64)>> {
        let marks: Vec<_> = self.numbered(CONFIRMED).try_collect().await?;
        Ok(marks.iter().filter_map(mark_order).max())
    }

    pub(crate) async fn mark_restore(
        &self,
        id: u64,
        needed: Version,
        placed: Version,
    ) -> Result<()> {
        Ok(self.store.put(&RestoreMark { needed, id, placed }.name(), Bytes::new()).await?)
    }

    pub(crate) async fn unmark_restore(&self, id: u64) -> Result<()> {
        for mark in self.restore_marks().await?.iter().filter(|it| it.id == id) {
            if self.store.delete(&mark.name()).await.is_err() {
                return self.mark_restore(id, mark.needed, RestoreMark::CANCELS).await;
            }
        }
        Ok(())
    }

    /// Those that are not cancelled.
    pub(crate) async fn restore_marks(&self) -> Result<Vec<RestoreMark>> {
        let names: Vec<_> = self.numbered(RESTORING).try_collect().await?;
        let all = names.iter().filter_map(|name| {
            let (id, placed) = (name.1.split('-').nth(1)?.parse().ok()?, mark_order(name)?.1);
            Some(RestoreMark { needed: Version(name.0), id, placed: Version(placed) })
        });
        let (ended, mut marks): (Vec<_>, Vec<_>) =
            all.partition(|it| it.placed == RestoreMark::CANCELS);
        marks.retain(|mark| ended.iter().all(|it| it.id != mark.id));
        Ok(marks)
    }

    /// What the latest expiry has left of the manifest that it went by. Earlier builds did not store that.
    pub(crate) async fn kept_by_expiry(&self) -> Result<Option<Manifest>> {
        let Some((_, name)) = self.highest(EXPIRED).await? else { return Ok(None) };
        let bytes = self.store.get(&name).await?.filter(|bytes| !bytes.is_empty());
        bytes.map(|bytes| decode(&name, &self.decrypt(&name, bytes)?)).transpose()
    }

    pub(crate) async fn read_page(&self, page: &Object) -> Result<Vec<Entry>> {
        self.read(page, |name, content| decode(name, &content).map(|Page(entries)| entries)).await
    }

    pub(crate) async fn read_data(&self, file: &Object) -> Result<Vec<Committed>> {
        let fault = "is in a format that this release lacks";
        self.read(file, move |name, content| {
            data_file::decode(&content).ok_or_else(|| Error::damaged(name, fault))
        })
        .await
    }

    /// Reads an object that must be there. It counts as missing only if the store has the backup's
    /// label at the same time: a gateway or a mount point may deny every object for a while.
    async fn get_listed(&self, name: &str) -> Result<Option<Bytes>> {
        for _ in 0..2 {
            if let Some(found) = self.store.get(name).await? {
                return Ok(Some(found));
            } else if self.store.get(ID).await?.is_none() {
                return Err(Error::Store(format!("it has neither `{name}` nor `{ID}` for now")));
            }
        }
        Ok(None)
    }

    async fn read<T: Send + 'static>(
        &self,
        object: &Object,
        decode: impl FnOnce(&str, Bytes) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Object { name, bytes, checksum, .. } = object.clone();
        let found = self.get_listed(&name).await?;
        let check = move |this: &Self| {
            let fault = match found {
                None => "is missing".into(),
                Some(found) if found.len() as u64 != bytes => {
                    format!("has {} bytes, and should have {bytes}", found.len())
                }
                Some(found) if codec::checksum(&found) != checksum => "fails its checksum".into(),
                Some(found) => return decode(&name, this.decrypt(&name, found)?),
            };
            Err(Error::damaged(&name, fault))
        };
        self.compute(check).await
    }

    /// Deletes all that has expired in `kept`, listed or not, and says how many objects. The mark
    /// goes first, so that an expiry that is cut short leaves nothing that seems restorable.
    pub(crate) async fn expire(&self, kept: &Manifest) -> Result<usize> {
        let floor = kept.expired_below;
        let mark = format!("{EXPIRED}/{:020}", floor.0);
        self.store.put(&mark, self.encrypt(&mark, encode(kept))).await?;
        // A worker may lack the right to delete these.
        self.delete_below(MANIFESTS, self.newest_epoch().await?.unwrap_or(0)).await?;
        let (confirmed_epoch, _) = self.last_confirmation().await?.unwrap_or_default();
        self.delete_below(UNCONFIRMED, confirmed_epoch).await?;
        self.delete_below(CONFIRMED, confirmed_epoch).await?;
        self.delete_below(EXPIRED, floor.0).await?;
        self.delete_below(RESTORING, floor.0).await?;
        if let Some((newest, _)) = self.highest(TENANTS).await? {
            self.delete_below(TENANTS, newest).await?;
        }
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

/// The epoch and the serial number in the name of a mark, which give the order in which marks were made.
fn mark_order((epoch, name): &(u64, String)) -> Option<(u64, u64)> {
    Some((*epoch, name.rsplit('-').next()?.parse().ok()?))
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

    /// For one task of a worker. The leader's own writer counts as task 0.
    pub fn of_task(repository: Repository, WriterId { epoch, task }: WriterId) -> Self {
        Self { repository, epoch, serial: Cell::new(u64::from(task) << u32::BITS) }
    }

    fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    pub async fn put_range(&self, version: Version, file: DataFile) -> Result<Object> {
        self.put(RANGES, version, file.finish(), data_file::compress).await
    }

    /// Also returns a sample of the file's keys.
    pub async fn put_log(&self, through: Version, file: DataFile) -> Result<(Object, Vec<Key>)> {
        let file = file.finish();
        let (sample, file) =
            self.repository.compute(|_| (data_file::sample_keys(&file), file)).await;
        Ok((self.put(LOGS, through, file, data_file::compress).await?, sample))
    }

    pub async fn put_tenants(&self, version: Version, table: &TenantTable) -> Result<Object> {
        self.put(TENANTS, version, encode(table), |table| table).await
    }

    pub async fn put_page(&self, entries: Vec<Entry>) -> Result<PageLink> {
        let version = entries.iter().map(Entry::version).max().unwrap_or_default();
        let height = if let [Entry::Page(lower), ..] = &entries[..] { lower.height + 1 } else { 0 };
        let has_readings = entries.iter().any(|entry| {
            matches!(entry, Entry::Clock(_) | Entry::Page(PageLink { has_readings: true, .. }))
        });
        let page = encode(&Page(entries));
        let put = || self.put(PAGES, version, page.clone(), |page| page);
        let (file, spare) = (put().await?, if height > 0 { Some(put().await?) } else { None });
        Ok(PageLink { file, spare, height, has_readings })
    }

    /// Moves the `manifest`'s entries to pages of `entries_max`, and its pages to higher ones, as far
    /// as is due. Meanwhile others may only add entries to it.
    pub async fn put_pages(&self, manifest: &RefCell<Manifest>, entries_max: usize) -> Result<()> {
        let due = manifest.borrow().entries.len() / entries_max;
        for _ in 0..due {
            let entries = manifest.borrow().entries[..entries_max].to_vec();
            let page = self.put_page(entries).await?;
            manifest.borrow_mut().entries.drain(..entries_max);
            manifest.borrow_mut().pages.push(page);
        }
        let next_run = || manifest.borrow().pages_to_fold((entries_max / 4).max(2));
        while let Some(run) = next_run() {
            probe("backup: wrote a page of pages");
            let lower = manifest.borrow().pages[run.clone()].to_vec();
            let page = self.put_page(lower.into_iter().map(Entry::Page).collect()).await?;
            manifest.borrow_mut().pages.splice(run, [page]);
        }
        Ok(())
    }

    async fn put(
        &self,
        folder: &str,
        version: Version,
        content: Bytes,
        pack: fn(Bytes) -> Bytes,
    ) -> Result<Object> {
        let name = format!("{folder}/{:020}-{}-{}", version.0, self.epoch, self.next_serial());
        let prepare = move |repository: &Repository| {
            let content_bytes = content.len() as u64;
            let stored = repository.encrypt(&name, pack(content));
            let (bytes, checksum) = (stored.len() as u64, codec::checksum(&stored));
            (Object { name, version, bytes, checksum, content_bytes }, stored)
        };
        let (object, stored) = self.repository.compute(prepare).await;
        self.repository.store.put(&object.name, stored).await?;
        Ok(object)
    }

    /// Stores the manifest. Calls must not overlap.
    pub async fn put_manifest(&self, manifest: &Manifest) -> Result<()> {
        let name = format!("{MANIFESTS}/{:020}", self.epoch);
        Ok(self
            .repository
            .store
            .replace(&name, self.repository.encrypt(&name, encode(manifest)))
            .await?)
    }

    /// Keeps expiries from relying on the snapshots from `first` on. Call it before storing the first
    /// manifest from which one can be restored: that may land after the next worker has read the one before.
    pub async fn mark_unconfirmed(&self, first: Version) -> Result<()> {
        let serial = self.next_serial();
        let name = format!("{UNCONFIRMED}/{:020}-{}-{serial}", self.epoch, first.0);
        Ok(self.repository.store.put(&name, Bytes::new()).await?)
    }

    /// Lets expiries rely on all that this epoch has stored. Call it only once the cluster has said,
    /// after the last manifest was stored, that no later worker has begun.
    pub async fn confirm(&self) -> Result<()> {
        if self.repository.delete_below(UNCONFIRMED, self.epoch + 1).await.is_err() {
            probe("backup: could not delete its marks");
            let name = format!("{CONFIRMED}/{:020}-0-{}", self.epoch, self.next_serial());
            self.repository.store.put(&name, Bytes::new()).await?;
        }
        Ok(())
    }

    /// Deletes the manifests of earlier epochs. Call it only once this epoch has stored its own.
    pub async fn delete_older_manifests(&self) -> Result<()> {
        self.repository.delete_below(MANIFESTS, self.epoch).await.map(drop)
    }
}
