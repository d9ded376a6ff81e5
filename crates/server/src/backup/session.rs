//! One leader's run, under one epoch.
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
    job::{self, Job, Progress, Status},
    manifest::Manifest,
    tenants::TenantTable,
};
use ledgerline_client::{Leaps, Transaction};
use ledgerline_host::{Settings, cursor::place_hold, history::FORCED_LEAP_MIN};
use ledgerline_protocol::{
    Value, Version, holds,
    messages::backup::{RunTask, Task, WriterId},
    tenants::STAMP_KEY,
};
use ledgerline_runtime::{Signal, probe, race};

use super::{
    Backup,
    locked::LockNews,
    ownership::{Announcements, Origin},
    workers::{Placement, Running, Workers},
};

/// A manifest that lists no new commit and no new snapshot is stored only once in so many ticks.
pub const IDLE_TICKS: u64 = 3;
/// The store is asked about expiry, and about other writers, once in so many ticks.
const TICKS_PER_EXPIRY_CHECK: u64 = 10;
/// The most manifest entries that wait before they are moved to a page. Fewer do where files are
/// small too.
const PAGE_ENTRIES_MAX: usize = 256;
const WINDOWS_REPORTED: usize = 16;

pub struct Session<'a> {
    pub backup: &'a Backup,
    pub job: &'a Job,
    pub writer: Writer,
    pub manifest: RefCell<Manifest>,
    pub workers: Workers,
    /// Counts the chances for a checkpoint. It soon stands still unless the cluster commits, and the
    /// object store takes writes.
    pub ticks: Signal<u64>,
    tasks_started: Cell<u32>,
    repository: Repository,
    epoch: u64,
    /// The epoch of the manifest that the session went on from.
    found: Option<u64>,
    /// The number of the last snapshot that was usable in the manifest last stored, or else found.
    last_usable: Cell<Option<u64>>,
    /// The stamp of the table of tenants that this session has stored.
    tenants_stamp: RefCell<Option<(Value, bool)>>,
    /// The manifest has the locks of restores up to this version.
    locks_noted: Cell<Version>,
    /// Whether the keys that are half written have been listed since the session or its log began.
    is_half_written_listed: Cell<bool>,
}

/// Works until a new epoch is asked for, or something goes wrong. It tells the cluster what did.
pub async fn run(backup: &Backup, job: &Job) -> Result<()> {
    let take_over = transact(backup, job, None, async |tx, progress| {
        let (mut announced, present) = (Announcements::read(tx).await?, tx.read_version().await?);
        let random = backup.host.runtime.random();
        progress.epoch = announced.next_epoch(progress.epoch, present, random);
        announced.write(tx);
        // A backup that is resumed has no hold, and the store may be down from the start.
        if tx.get(holds::key(holds::BACKUP)).await?.is_none() {
            let settings = &backup.host.settings;
            let (leaps, kept) = (Leaps::read(tx).await?, settings.log_retention_versions);
            let is_kept = |end: &Version| leaps.age(*end) <= Duration::from_micros(kept);
            let needed = progress.restorable_to().filter(is_kept).unwrap_or(present.minus(kept));
            _ = place_hold(tx, holds::BACKUP, needed, settings).await?;
        }
        Ok(())
    });
    let (status, _) = take_over.await?;
    let Err(error) = work(backup, job, &status).await else { return Ok(()) };
    let complain = transact(backup, job, Some(status.progress.epoch), async |_, progress| {
        progress.trouble = Some(format!("{}: {error}", backup.host.address()));
        Ok(())
    });
    _ = complain.await;
    Err(error)
}

async fn work(backup: &Backup, job: &Job, status: &Status) -> Result<()> {
    let (repository, epoch) = (backup.open(&job.place, job.id).await?, status.progress.epoch);
    let (found, manifest) = match repository.manifest().await? {
        Some((found, manifest)) => {
            (Some(found), adopt(backup, &repository, found, manifest).await?)
        }
        None => (None, Manifest::default()),
    };
    if found >= Some(epoch) {
        return Err(Error::Deposed);
    }
    check_nothing_is_lost(backup, status, &manifest)?;
    let session = Session {
        backup,
        job,
        writer: Writer::new(repository.clone(), epoch),
        last_usable: Cell::new(manifest.usable_snapshots().last().map(|it| it.number)),
        locks_noted: Cell::new(found.map_or(status.version, |_| manifest.highest_version())),
        is_half_written_listed: Cell::new(false),
        manifest: RefCell::new(manifest),
        workers: Workers::new(backup.host.clone()),
        ticks: Signal::default(),
        tasks_started: Cell::new(0),
        tenants_stamp: RefCell::default(),
        repository,
        epoch,
        found,
    };
    race(session.keep_checkpointing(), async { match session.keep_copying().await? {} }).await
}

/// A session's manifest hides all earlier ones. So it goes on from none that is older than the cluster
/// knows, unless the logs still have all that it lacks.
fn check_nothing_is_lost(backup: &Backup, status: &Status, manifest: &Manifest) -> Result<()> {
    let kept_from = status.version.minus(backup.host.settings.log_retention_versions / 2);
    let is_recent = manifest.windows().pop().is_some_and(|window| *window.end() >= kept_from);
    match is_recent && !manifest.is_mending() {
        true => Ok(()),
        false => status.progress.check_stored(manifest),
    }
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
        backup.host.runtime.sleep(super::window(&backup.host)).await;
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

    pub fn start_task(
        &self,
        placement: Placement,
        task: impl FnOnce(WriterId) -> Task,
    ) -> Running<'_> {
        self.tasks_started.update(|count| count + 1);
        let task = task(WriterId { epoch: self.epoch, task: self.tasks_started.get() });
        let request = RunTask { place: self.job.place.clone(), backup: self.job.id.0, task };
        self.workers.start(&request, placement)
    }

    async fn keep_copying(&self) -> Result<Infallible> {
        loop {
            // Begin the log before any range file is read, so that the log has every commit that a
            // range file lacks.
            self.begin_log().await?;
            let snapshots = async { match self.take_snapshots().await? {} };
            race(self.copy_log(), snapshots).await?;
            probe("backup: its log has a gap");
            tracing::warn!(
                "the logs no longer have what the backup lacks: it takes a new snapshot"
            );
            self.manifest.borrow_mut().add_gap();
        }
    }

    /// Begins the manifest's log at the present, unless it has one.
    async fn begin_log(&self) -> Result<()> {
        if self.manifest.borrow().logged_through.is_some() {
            return Ok(());
        }
        self.ticks.wait_until(|_| self.backup.is_seeded_at(Version(u64::MAX))).await;
        let hold = transact(self.backup, self.job, Some(self.epoch), async |tx, _| {
            self.hold(tx, tx.read_version().await?).await
        });
        let (Status { version, .. }, _) = hold.await?;
        self.manifest.borrow_mut().logged_through = Some(version);
        // Seeding brings notices with old versions.
        self.is_half_written_listed.set(false);
        Ok(())
    }

    /// Moves the backup's hold to `version`. A hold that stays broken is no reason to stop: the
    /// logs may still have what is needed.
    async fn hold(&self, tx: &Transaction, version: Version) -> Result<()> {
        _ = place_hold(tx, holds::BACKUP, version, self.settings()).await?;
        Ok(())
    }

    /// Returns `Ok` once it has stored a version that the next epoch must [secure](job::secure).
    async fn keep_checkpointing(&self) -> Result<()> {
        let entries_max = (self.backup.file_bytes() >> 10).clamp(1, PAGE_ENTRIES_MAX);
        let (mut stored, mut stored_at, mut first_report) = (None, 0, None);
        loop {
            let tick = self.ticks.get();
            if tick.is_multiple_of(TICKS_PER_EXPIRY_CHECK) {
                if self.repository.newest_epoch().await? > Some(self.epoch) {
                    return Err(Error::Deposed);
                }
                let floor = self.repository.expired_below().await?;
                self.manifest.borrow_mut().expire_below(floor);
            }
            self.writer.put_pages(&self.manifest, entries_max).await?;
            let contents = {
                let manifest = self.manifest.borrow();
                let last_usable = manifest.usable_snapshots().last().map(|it| it.number);
                Some((manifest.logged_bytes, last_usable, manifest.is_mending()))
            };
            let mut reported = None;
            if contents != stored || tick >= stored_at + IDLE_TICKS {
                reported = Some(self.checkpoint().await?);
                (stored, stored_at) = (contents, tick);
            }
            // Older manifests do no harm, and the nodes may lack the right to delete.
            if tick == 0
                && let Err(error) = self.writer.delete_older_manifests().await
            {
                tracing::debug!(%error, "the backup's older manifests stay until it is expired");
            }
            if let Some(Status { progress, securing, .. }) = reported {
                let first = first_report.get_or_insert_with(|| progress.clone());
                match securing.filter(|version| progress.has_reached(*version)) {
                    Some(version) if first.has_reached(version) => self.on_secured(version).await?,
                    Some(_) => return Ok(()),
                    None => {}
                }
            }
            self.ticks.set(tick + 1);
            // Counted from the end of the write, since some stores take only one a second for each name.
            self.backup.host.runtime.sleep(self.backup.tick()).await;
        }
    }

    async fn on_secured(&self, version: Version) -> Result<()> {
        let answer = transact(self.backup, self.job, Some(self.epoch), async |tx, _| {
            job::on_secured(tx, version);
            Ok(())
        });
        answer.await.map(drop)
    }

    /// Commits that a manifest with all that is known so far may be stored. Returns the stamp of the table of
    /// tenants and whether that is suspended, to spare a transaction.
    async fn announce(&self) -> Result<Option<(Value, bool)>> {
        let stamp = Cell::new(None);
        let announce = transact(self.backup, self.job, Some(self.epoch), async |tx, _| {
            let tenants_stamp = tx.snapshot().get(STAMP_KEY);
            let mut announced = Announcements::read(tx).await?;
            stamp.set(match tenants_stamp.await? {
                Some(it) => {
                    Some((it, self.backup.database.are_tenants_suspended(&tx.snapshot()).await?))
                }
                None => None,
            });
            announced.announce(self.epoch, tx.read_version().await?, self.found);
            announced.write(tx);
            Ok(())
        });
        let (Status { version, .. }, _) = announce.await?;
        // Seeding writes the stamp and the table at different versions.
        Ok(stamp.take().filter(|_| self.backup.is_seeded_at(version)))
    }

    async fn store_tenants(
        &self,
        stamp: Option<(Value, bool)>,
        manifest: &mut Manifest,
    ) -> Result<()> {
        if stamp.is_some() && self.tenants_stamp.replace(stamp.clone()) != stamp {
            let read = async |tx: Transaction| {
                let is_suspended = self.backup.database.are_tenants_suspended(&tx);
                futures::try_join!(
                    tx.read_version(),
                    tx.tenants(),
                    tx.revoked_tenants(),
                    is_suspended,
                    tx.tenants_starts()
                )
            };
            let (version, tenants, revoked, is_suspended, starts) =
                self.backup.database.run(read).await?;
            let table = TenantTable { tenants, revoked, is_suspended, starts };
            let object = self.writer.put_tenants(version, &table).await?;
            self.manifest.borrow_mut().tenants = Some(object.name);
        }
        manifest.tenants = self.manifest.borrow().tenants.clone();
        Ok(())
    }

    async fn note_locks(&self, manifest: &mut Manifest) -> Result<()> {
        let through = manifest.highest_version();
        let since = self.locks_noted.replace(through.max(self.locks_noted.get()));
        let is_listed = self.is_half_written_listed.replace(true);
        let news = LockNews::read(self.backup, since, through, is_listed).await?;
        news.add_to(manifest);
        news.add_to(&mut self.manifest.borrow_mut());
        Ok(())
    }

    async fn checkpoint(&self) -> Result<Status> {
        self.backup.readings.add_to(&mut self.manifest.borrow_mut());
        let mut manifest = self.manifest.borrow().clone();
        let tenants_stamp = self.announce().await?;
        self.repository.check_id(self.job.id).await?;
        self.store_tenants(tenants_stamp, &mut manifest).await?;
        self.note_locks(&mut manifest).await?;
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
                workers: self.workers.busy() as u32,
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
        let (status, _) = report.await?;
        // Any later worker now reads this manifest, or one that goes on from it.
        if !new.is_empty() || self.ticks.get() == 0 {
            self.writer.confirm().await?;
        }
        new.last().inspect(|snapshot| self.last_usable.set(Some(snapshot.number)));
        Ok(status)
    }
}
