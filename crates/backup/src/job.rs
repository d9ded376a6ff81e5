//! How an operator and the cluster's backup worker talk: through system keys.
//!
//! The operator writes the [`Job`], and the worker its [`Progress`]. Each of the worker's
//! transactions reads both, and goes on only if the job and the epoch are still its own.

use std::{
    num::{NonZeroU32, NonZeroU64},
    ops::RangeInclusive,
    time::Duration,
};

use futures::TryFutureExt;
use ledgerline_client::{Database, Leaps, Options, Transaction};
use ledgerline_protocol::{
    MutationKind, Version, holds,
    messages::standby::FollowProgress,
    site::{Site, SiteRole},
    stored::{self, Stored},
};

use crate::{
    Catalog, Error, Place, Repository, Result,
    manifest::{BackupId, Manifest},
};

pub const JOB_KEY: &[u8] = b"\xff/backup/job";
const PROGRESS_KEY: &[u8] = b"\xff/backup/progress";
/// A version, in eight big-endian bytes: see [`secure`].
const SECURING_KEY: &[u8] = b"\xff/backup/securing";
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    /// The backup's id. The object store has a copy, by which a node checks that it has the right
    /// place.
    pub id: BackupId,
    pub is_running: bool,
    pub place: Place,
    pub schedule: Schedule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// A snapshot begins at least this often, and sooner if the log has far outgrown the last.
    pub snapshot_interval: Duration,
    /// `None` for a rate that ends a snapshot within half a day.
    pub snapshot_bytes_per_second: Option<NonZeroU64>,
    /// How many nodes copy. `None` for as many as the rates need.
    pub workers: Option<NonZeroU32>,
}

/// How far the backup has got. Every field but `workers` and `trouble` describes a manifest that is already
/// stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Raised by each worker that takes over.
    pub epoch: u64,
    /// The last few stretches that can be restored, oldest first.
    pub windows: Vec<RangeInclusive<Version>>,
    /// The log has had a gap since the last window, and a snapshot must open the next.
    pub is_mending: bool,
    /// The size so far of the snapshot that is under way or needed, if one is.
    pub snapshot_bytes: Option<u64>,
    /// How many nodes are copying.
    pub workers: u32,
    /// Why the backup is not advancing, if the worker knows.
    pub trouble: Option<String>,
}

impl Progress {
    pub fn restorable_to(&self) -> Option<Version> {
        self.windows.last().map(|window| *window.end())
    }

    /// Whether the cluster's state at `version`, or a later one, can be restored. A window that a gap
    /// has closed does not count: it may be of a dropped history, whose versions were higher.
    pub fn has_reached(&self, version: Version) -> bool {
        !self.is_mending && self.restorable_to() >= Some(version)
    }

    /// Fails unless `manifest`, which the store has given as its newest, has all that the cluster
    /// knows to be stored. Read the progress before the manifest.
    pub fn check_stored(&self, manifest: &Manifest) -> Result<()> {
        // An expiry may have kept only a snapshot that this manifest's worker never saw.
        let logged = manifest.logged_through.filter(|_| manifest.expired_below > Version(0));
        let end = manifest.windows().pop().map(|window| *window.end()).or(logged);
        match self.restorable_to() {
            Some(known) if end < Some(known) => Err(Error::ManifestLost(known)),
            _ => Ok(()),
        }
    }

    /// Stretches that cannot be restored, after the first that can.
    pub fn gaps(&self) -> usize {
        self.windows.len().saturating_sub(1) + usize::from(self.is_mending)
    }

    /// Takes note that the versions below `start` have expired.
    fn forget_before(&mut self, start: Version) {
        self.windows.retain(|window| *window.end() >= start);
        self.windows
            .iter_mut()
            .for_each(|window| *window = start.max(*window.start())..=*window.end());
    }

    pub fn write(&self, tx: &Transaction) {
        write_key(tx, PROGRESS_KEY, self);
    }
}

#[derive(Clone, Debug)]
pub struct Status {
    pub job: Job,
    pub progress: Progress,
    /// The version at which the job and its progress were read.
    pub version: Version,
    /// A version that the worker has yet to [`secure`].
    pub securing: Option<Version>,
    pub leaps: Leaps,
    /// See [`Self::add_standby_lag`].
    standby_lag: Duration,
    /// See [`Self::note_stop`].
    stopped_at: Option<Version>,
}

impl Status {
    /// `None` if no backup was ever started.
    pub async fn read(tx: &Transaction) -> Result<Option<Self>> {
        let securing = tx.get(SECURING_KEY);
        let leaps = Leaps::read(tx).err_into();
        let (job, progress, leaps) =
            futures::try_join!(read_key(tx, JOB_KEY), read_key(tx, PROGRESS_KEY), leaps)?;
        let (progress, version) = (progress.unwrap_or_default(), tx.read_version().await?);
        let securing = securing.await?.and_then(|it| Some(u64::from_be_bytes(*it.first_chunk()?)));
        Ok(job.map(|job| Self {
            job,
            progress,
            version,
            securing: securing.map(Version),
            leaps,
            standby_lag: Duration::ZERO,
            stopped_at: None,
        }))
    }

    /// Like [`Progress::check_stored`], if `catalog` is of this backup, in the job's own place.
    pub fn check_catalog(&self, catalog: &Catalog, url: &str) -> Result<()> {
        match catalog.id == self.job.id && url == self.job.place.url {
            true => self.progress.check_stored(&catalog.manifest),
            false => Ok(()),
        }
    }

    /// Leaves out the versions that have expired in `catalog`, if that is this backup's.
    pub fn apply_expiry(&mut self, catalog: &Catalog) {
        if let Some(first) = catalog.windows().first().filter(|_| catalog.id == self.job.id) {
            self.progress.forget_before(*first.start());
        }
    }

    /// The commits that would be lost with the cluster, as a time. `None` while nothing can be
    /// restored.
    pub fn lag(&self) -> Option<Duration> {
        let end = self.progress.restorable_to()?;
        Some(self.leaps.age(self.stopped_at.map_or(end, |it| it.min(end))) + self.standby_lag)
    }

    /// A standby's versions stand still while it gets nothing, so they alone make its backup seem fresh.
    pub async fn add_standby_lag(&mut self, database: &Database) {
        self.note_stop(database.view().get().as_ref().and_then(|it| it.cluster_state.site()));
        match standby_lag(database).await {
            Some(lag) => self.standby_lag = lag,
            None => {
                let doubt = "this standby does not know how far it is behind its primary";
                self.progress.trouble.get_or_insert(doubt.into());
            }
        }
    }

    /// A stopped site's versions go on without the primary's commits, so they too make its backup seem fresh.
    pub fn note_stop(&mut self, site: Option<&Site>) {
        self.stopped_at = site.filter(|it| it.role == SiteRole::Stopped).map(|it| it.began);
        if let Some(version) = self.stopped_at {
            let why = format!("this site has stopped, and gets no commit after version {version}");
            self.progress.trouble.get_or_insert(why);
        }
    }
}

/// How far this site is behind its primary, which is zero if it is the primary. `None` if it does not know.
pub async fn standby_lag(database: &Database) -> Option<Duration> {
    let state = database.view().get()?.cluster_state.clone();
    let Some(site) = state.site().filter(|site| !site.is_primary()) else {
        return Some(Duration::ZERO);
    };
    let sequencer = &state.generation.as_ref().filter(|_| site.is_standby())?.sequencer.address;
    let mut reports = database.rpc().stream(sequencer, &FollowProgress { forwarded: true });
    database.runtime().timeout(PROGRESS_TIMEOUT, reports.next()).await.ok()?.ok()?.lag
}

pub async fn status(database: &Database) -> Result<Option<Status>> {
    as_system(database).try_run(async |tx| Status::read(&tx).await).await
}

/// Starts a backup in an empty place, or goes on with the cluster's last one. If that is running,
/// this only changes its schedule, or the URL by which it is reached.
pub async fn start(
    database: &Database,
    repository: &Repository,
    place: &Place,
    schedule: Schedule,
) -> Result<()> {
    let last = status(database).await?;
    let has_windows = last.as_ref().is_some_and(|last| !last.progress.windows.is_empty());
    let last = last.map(|status| status.job);
    let found = match repository.id().await {
        Err(Error::NoBackup) => None,
        id => Some(id?),
    };
    let id = match &last {
        Some(last) if Some(last.id) == found => last.id,
        Some(last) if last.is_running => return Err(Error::AlreadyRunning(last.place.url.clone())),
        _ => {
            let id = BackupId(database.runtime().random());
            repository.claim(id).await?;
            id
        }
    };
    // Another URL may lead to a copy, which may lack files, or be older than the cluster knows.
    let mut windows_of_copy = None;
    if last.is_some_and(|last| last.id == id && last.place.url != place.url)
        && (has_windows || repository.manifest().await?.is_some())
    {
        let catalog = Catalog::load(repository.clone()).await?;
        catalog.check_complete().await?;
        windows_of_copy = Some(catalog.windows());
    }
    let job = Job { id, is_running: true, place: place.clone(), schedule };
    let begin = async |tx: Transaction| {
        match Status::read(&tx).await? {
            // Whatever these two say from now on is news from a worker.
            Some(old) if old.job.id == id => {
                let windows = windows_of_copy.clone().unwrap_or(old.progress.windows);
                Progress { windows, trouble: None, snapshot_bytes: None, ..old.progress }.write(&tx)
            }
            Some(old) if old.job.is_running => {
                return Err(Error::AlreadyRunning(old.job.place.url));
            }
            // The epoch goes on counting, so that no earlier worker can take the job for its own.
            Some(old) => Progress { epoch: old.progress.epoch, ..Progress::default() }.write(&tx),
            None => {}
        }
        write_key(&tx, JOB_KEY, &job);
        Ok(())
    };
    as_system(database).try_run(begin).await
}

/// Asks the worker to take a new epoch once it has stored the present, and returns that version. A
/// gateway may repeat any old write of an epoch's manifest, but all of the new epoch's have the present.
pub async fn secure(database: &Database) -> Result<Version> {
    let ask = async |tx: Transaction| {
        let present = tx.read_version().await?;
        tx.set(SECURING_KEY, present.0.to_be_bytes());
        Ok(present)
    };
    as_system(database).try_run(ask).await
}

/// The worker's answer to [`secure`], unless another version has been asked for since.
pub fn on_secured(tx: &Transaction, version: Version) {
    tx.atomic(MutationKind::CompareAndClear, SECURING_KEY, version.0.to_be_bytes());
}

/// Stops the backup where it is, and releases its hold on the logs. Returns its last status.
pub async fn stop(database: &Database) -> Result<Option<Status>> {
    let stop = async |tx: Transaction| {
        let Some(mut status) = Status::read(&tx).await? else { return Ok(None) };
        status.job.is_running = false;
        write_key(&tx, JOB_KEY, &status.job);
        tx.clear(holds::key(holds::BACKUP));
        tx.clear(SECURING_KEY);
        Ok(Some(status))
    };
    as_system(database).try_run(stop).await
}

/// Tells the cluster what its backup's `catalog` has left after an expiry. A worker would see that by
/// itself, but there may be none.
pub async fn on_expired(database: &Database, catalog: &Catalog) -> Result<()> {
    let forget = async |tx: Transaction| {
        if let Some(mut status) = Status::read(&tx).await? {
            status.apply_expiry(catalog);
            status.progress.write(&tx);
        }
        Ok(())
    };
    as_system(database).try_run(forget).await
}

pub(crate) fn as_system(database: &Database) -> Database {
    database.with_options(Options { timeout: database.options().timeout, ..Options::system() })
}

pub(crate) async fn read_key<T: Stored>(tx: &Transaction, key: &[u8]) -> Result<Option<T>> {
    Ok(tx.get(key).await?.map(|value| stored::decode(&value)).transpose()?)
}

pub(crate) fn write_key(tx: &Transaction, key: &[u8], value: &impl Stored) {
    tx.set(key, stored::encode(value));
}
