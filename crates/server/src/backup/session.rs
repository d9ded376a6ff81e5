//! One worker's run, under one epoch.
//!
//! The [log](super::log) and the [snapshots](super::snapshot) each add files to the manifest in
//! memory. A *checkpoint* writes that to the store, and only then tells the cluster, which moves
//! the hold. So the logs keep whatever the store's manifest lacks, and status never promises more
//! than is there.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    time::Duration,
};

use ledgerline_backup::{
    Error, Repository, Result, Writer,
    job::{Job, Progress, Status},
    manifest::Manifest,
};
use ledgerline_client::Transaction;
use ledgerline_protocol::{Version, holds};
use ledgerline_runtime::{Signal, probe, race};

use super::{
    Backup,
    ownership::{Announcements, Origin},
};
use crate::{Settings, cursor::place_hold, history::FORCED_LEAP_MIN, memory::Share};

/// The checkpoints in a window of versions. That makes one a second.
const CHECKPOINTS_PER_WINDOW: u64 = 5;
/// The store is asked about expiry, and about other writers, once in so many checkpoints.
const CHECKPOINTS_PER_EXPIRY_CHECK: u64 = 10;
/// The most manifest entries that wait before they are moved to a page. Fewer do where files are
/// small too.
const PAGE_ENTRIES_MAX: usize = 256;
const WINDOWS_REPORTED: usize = 16;
/// Four log files and two range files may be in memory at once.
const FILES_IN_MEMORY: usize = 6;
const FILE_BYTES_MAX: usize = 16 << 20;

pub struct Session<'a> {
    pub backup: &'a Backup,
    pub job: &'a Job,
    pub writer: Writer,
    pub manifest: RefCell<Manifest>,
    /// Counts the checkpoints. Each shows that the cluster commits, and that the object store takes
    /// writes.
    pub checkpoints: Signal<u64>,
    repository: Repository,
    epoch: u64,
    /// The epoch of the manifest that the session went on from.
    found: Option<u64>,
    /// The number of the last snapshot that was usable in the manifest last stored, or else found.
    last_usable: Cell<Option<u64>>,
}

/// Works until something goes wrong, and tells the cluster what did.
pub async fn run(backup: &Backup, job: &Job) -> Error {
    let take_over = transact(backup, job, None, async |tx, progress| {
        let (mut announced, present) = (Announcements::read(tx).await?, tx.read_version().await?);
        let random = backup.host.runtime.random();
        progress.epoch = announced.next_epoch(progress.epoch, present, random);
        announced.write(tx);
        Ok(())
    });
    let (status, _) = match take_over.await {
        Ok(taken) => taken,
        Err(error) => return error,
    };
    let Err(error) = work(backup, job, &status.progress).await;
    let complain = transact(backup, job, Some(status.progress.epoch), async |_, progress| {
        progress.trouble = Some(format!("{}: {error}", backup.host.address()));
        Ok(())
    });
    _ = complain.await;
    error
}

async fn work(backup: &Backup, job: &Job, progress: &Progress) -> Result<Infallible> {
    let (repository, epoch) =
        (Repository::new(backup.stores.open(&job.url).await?), progress.epoch);
    check_store_id(&repository, job).await?;
    let (found, manifest) = match repository.manifest().await? {
        Some((found, manifest)) => {
            (Some(found), adopt(backup, &repository, found, manifest).await?)
        }
        None => (None, Manifest::default()),
    };
    if found >= Some(epoch) {
        return Err(Error::Deposed);
    }
    let session = Session {
        backup,
        job,
        writer: Writer::new(repository.clone(), epoch),
        last_usable: Cell::new(manifest.usable_snapshots().last().map(|it| it.number)),
        manifest: RefCell::new(manifest),
        checkpoints: Signal::default(),
        repository,
        epoch,
        found,
    };
    race(session.keep_checkpointing(), session.keep_copying()).await
}

/// What to go on from, given the store's newest manifest and its `epoch`.
async fn adopt(
    backup: &Backup,
    repository: &Repository,
    epoch: u64,
    mut manifest: Manifest,
) -> Result<Manifest> {
    let read = backup.database.try_run(async |tx| {
        Ok::<_, Error>((Announcements::read(&tx).await?, tx.read_version().await?))
    });
    let ((announced, present), highest) = (read.await?, manifest.highest_version());
    let founding = backup.host.wait_for_cluster_state(|it| Some(it.founding.clone())).await;
    match announced.origin(epoch, highest, &founding) {
        Origin::OtherCluster => return Err(Error::OtherCluster),
        Origin::Own if highest <= present => {}
        Origin::Dropped if is_growing(backup, repository, highest).await? => {
            let disown = backup.database.try_run(async |tx| {
                let mut announced = Announcements::read(&tx).await?;
                announced.on_other_writer(forced_generation(backup));
                announced.write(&tx);
                Ok::<_, Error>(())
            });
            disown.await?;
            return Err(Error::OtherCluster);
        }
        Origin::Own | Origin::Dropped => {
            probe("backup: had commits that a forced recovery dropped");
            tracing::warn!("the backup has commits that were dropped: it takes a new snapshot");
            let known = highest.max(Version(epoch));
            if known >= present {
                // The dropped history has leapt further than the recovery did.
                backup.database.advance_version_past(known.plus(FORCED_LEAP_MIN)).await?;
            }
            manifest.add_gap();
        }
    }
    Ok(manifest)
}

/// Whether the store's manifest goes on growing beyond `highest`. Its history has then not been
/// dropped: this cluster was forced from copies of its disks. Once may be a write that came late.
async fn is_growing(
    backup: &Backup,
    repository: &Repository,
    mut highest: Version,
) -> Result<bool> {
    for _ in 0..2 {
        let window = Duration::from_micros(backup.host.settings.window_versions);
        backup.host.runtime.sleep(window).await;
        match repository.manifest().await?.map(|(_, manifest)| manifest.highest_version()) {
            Some(now) if now > highest => highest = now,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

fn forced_generation(backup: &Backup) -> Option<u64> {
    backup.host.cluster_state()?.founding.forced_generation
}

/// Checks that the store has this backup's id. A shared folder that is not mounted takes writes
/// too, and would keep them on this machine.
async fn check_store_id(repository: &Repository, job: &Job) -> Result<()> {
    if repository.id().await? == job.id { Ok(()) } else { Err(Error::OtherBackup) }
}

/// Changes the job's progress, unless the job or the epoch is no longer this worker's. Returns the
/// new status, and the version at which it committed.
async fn transact(
    backup: &Backup,
    job: &Job,
    epoch: Option<u64>,
    change: impl AsyncFn(&Transaction, &mut Progress) -> Result<()>,
) -> Result<(Status, Version)> {
    let committed = backup.database.try_run(async |tx| {
        let is_own =
            |it: &Status| it.job == *job && epoch.is_none_or(|own| own == it.progress.epoch);
        let mut status = Status::read(&tx).await?.filter(is_own).ok_or(Error::Deposed)?;
        change(&tx, &mut status.progress).await?;
        status.progress.write(&tx);
        Ok::<_, Error>((status, tx))
    });
    let (status, tx) = committed.await?;
    backup.status.replace(Some((status.clone(), backup.host.runtime.now())));
    Ok((status, tx.committed().expect("it wrote something").version))
}

impl Session<'_> {
    pub fn settings(&self) -> &Settings {
        &self.backup.host.settings
    }

    pub fn checkpoint_interval(&self) -> Duration {
        Duration::from_micros(self.settings().window_versions / CHECKPOINTS_PER_WINDOW)
    }

    /// The size at which a file is cut.
    pub fn file_bytes(&self) -> usize {
        (self.settings().memory(Share::Backup) / FILES_IN_MEMORY).min(FILE_BYTES_MAX)
    }

    async fn keep_copying(&self) -> Result<Infallible> {
        loop {
            // Begin the log before any range file is read, so that the log has every commit that a
            // range file lacks.
            let after = self.begin_log().await?;
            let snapshots = async { match self.take_snapshots().await? {} };
            race(self.copy_log(after), snapshots).await?;
            probe("backup: its log has a gap");
            tracing::warn!(
                "the logs no longer have what the backup lacks: it takes a new snapshot"
            );
            self.manifest.borrow_mut().add_gap();
        }
    }

    /// The version after which to copy: where the manifest ends, or else the present.
    async fn begin_log(&self) -> Result<Version> {
        if let Some(through) = self.manifest.borrow().logged_through {
            return Ok(through);
        }
        let hold = transact(self.backup, self.job, Some(self.epoch), async |tx, _| {
            self.hold(tx, tx.read_version().await?).await
        });
        let (Status { version, .. }, _) = hold.await?;
        self.manifest.borrow_mut().logged_through = Some(version);
        Ok(version)
    }

    /// Moves the backup's hold to `version`. A hold that stays broken is no reason to stop: the
    /// logs may still have what is needed.
    async fn hold(&self, tx: &Transaction, version: Version) -> Result<()> {
        _ = place_hold(tx, holds::BACKUP, version, self.settings()).await?;
        Ok(())
    }

    async fn keep_checkpointing(&self) -> Result<Infallible> {
        loop {
            let pause = self.backup.host.runtime.sleep(self.checkpoint_interval());
            let count = self.checkpoints.get();
            if count.is_multiple_of(CHECKPOINTS_PER_EXPIRY_CHECK) {
                if self.repository.newest_epoch().await? > Some(self.epoch) {
                    return Err(Error::Deposed);
                }
                let floor = self.repository.expired_below().await?;
                self.manifest.borrow_mut().expire_below(floor);
            }
            self.write_page_if_due().await?;
            self.checkpoint().await?;
            if count == 0 {
                self.writer.delete_older_manifests().await?;
            }
            self.checkpoints.set(count + 1);
            pause.await;
        }
    }

    async fn write_page_if_due(&self) -> Result<()> {
        let count = self.manifest.borrow().entries.len();
        if count >= PAGE_ENTRIES_MAX.min(self.file_bytes() >> 10) {
            probe("backup: wrote a page of its manifest");
            let entries = self.manifest.borrow().entries.clone();
            let page = self.writer.put_page(entries).await?;
            let manifest = &mut *self.manifest.borrow_mut();
            manifest.entries.drain(..count);
            manifest.pages.push(page);
        }
        Ok(())
    }

    /// Commits that a manifest with all that is known so far may be stored.
    async fn announce(&self) -> Result<()> {
        let announce = transact(self.backup, self.job, Some(self.epoch), async |tx, _| {
            let mut announced = Announcements::read(tx).await?;
            announced.announce(self.epoch, tx.read_version().await?, self.found);
            announced.write(tx);
            Ok(())
        });
        announce.await.map(drop)
    }

    async fn checkpoint(&self) -> Result<()> {
        self.backup.readings.add_to(&mut self.manifest.borrow_mut());
        let manifest = self.manifest.borrow().clone();
        self.announce().await?;
        check_store_id(&self.repository, self.job).await?;
        let new = Vec::from_iter(
            manifest.usable_snapshots().filter(|it| Some(it.number) > self.last_usable.get()),
        );
        if let Some(snapshot) = new.first() {
            self.writer.mark_unconfirmed(snapshot.first).await?;
        }
        self.writer.put_manifest(&manifest).await?;
        self.backup.readings.on_stored(&manifest);
        let windows = manifest.windows();
        let report = transact(self.backup, self.job, Some(self.epoch), async |tx, progress| {
            *progress = Progress {
                epoch: self.epoch,
                windows: windows[windows.len().saturating_sub(WINDOWS_REPORTED)..].to_vec(),
                snapshot_bytes: manifest.snapshot_bytes(),
                is_mending: manifest.is_mending(),
                trouble: None,
            };
            let mut announced = Announcements::read(tx).await?;
            announced.on_stored(forced_generation(self.backup));
            announced.write(tx);
            match manifest.logged_through {
                Some(through) => self.hold(tx, through).await,
                None => Ok(()),
            }
        });
        report.await?;
        // Any later worker now reads this manifest, or one that goes on from it.
        if !new.is_empty() || self.checkpoints.get() == 0 {
            self.writer.confirm().await?;
        }
        new.last().inspect(|snapshot| self.last_usable.set(Some(snapshot.number)));
        Ok(())
    }
}
