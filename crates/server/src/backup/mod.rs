//! Backups: copies the log and snapshots to an object store. `ledgerline-backup` has the formats, and
//! says how the two add up to a restore.
//!
//! The *leader* runs beside the distributor, and so moves on when that node fails. It alone writes the
//! manifest, which has all that lasts. A leader takes a new epoch from the cluster, reads that manifest,
//! and goes on from it in a [`session`], if it is of the cluster's own history ([`ownership`]). After any
//! failure, it begins another session.
//!
//! The bytes pass through [`workers`], which are any nodes. A [`worker`] writes files under names of its
//! own, and reports them. They count only once the leader lists them, so a worker that dies, lags or
//! runs twice can only leave files that nobody reads.
//!
//! Commits never wait for it. While the store is down, a hold keeps the logs from being trimmed. If
//! that is broken and commits are lost, the manifest notes a *gap*, and a new snapshot is taken.

mod clock;
mod locked;
mod log;
pub mod ownership;
mod restores;
mod session;
mod snapshot;
mod time_of_day;
mod worker;
mod workers;

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use ledgerline_backup::{
    Error, Place, Repository, Result,
    job::{JOB_KEY, Job, Status},
    manifest::BackupId,
};
use ledgerline_client::{Database, Options};
use ledgerline_host::{Host, memory::Share, settings::WATCH_POLL};
use ledgerline_protocol::{Version, status::BackupReport};
use ledgerline_runtime::{Instant, ObjectStores, probe, race};

/// The pause between sessions.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The ticks in a window of versions. That makes one a second.
const TICKS_PER_WINDOW: u32 = 5;
const FILE_BYTES_MAX: usize = 16 << 20;

/// The time that a window of versions takes.
fn window(host: &Host) -> Duration {
    Duration::from_micros(host.settings.window_versions)
}

pub struct Backup {
    host: Rc<Host>,
    database: Database,
    stores: Arc<dyn ObjectStores>,
    /// While this node works on a job: its status, and when that was true.
    status: RefCell<Option<(Status, Instant)>>,
    readings: clock::Readings,
    worker: worker::Worker,
}

impl Backup {
    pub fn new(host: Rc<Host>, database: &Database, stores: Arc<dyn ObjectStores>) -> Self {
        let database = database.with_options(Options::system());
        let (status, readings, worker) = Default::default();
        Self { host, database, stores, status, readings, worker }
    }

    fn tick(&self) -> Duration {
        window(&self.host) / TICKS_PER_WINDOW
    }

    /// The size at which a file is cut.
    fn file_bytes(&self) -> usize {
        (self.host.settings.memory(Share::Backup) / worker::FILES_IN_MEMORY).min(FILE_BYTES_MAX)
    }

    /// Until a standby is seeded, its logs have rows that nobody committed, and lack earlier commits.
    fn is_seeded_at(&self, version: Version) -> bool {
        self.host.site().is_none_or(|site| site.is_exact_at(version))
    }

    async fn open(&self, place: &Place, id: BackupId) -> Result<Repository> {
        let repository = Repository::open(&*self.stores, place, &self.host.runtime).await?;
        repository.check_id(id).await.map(|()| repository)
    }

    /// Leads the cluster's backup and its restores, until dropped. The work commits every
    /// second, so it waits while the logs save their last room.
    pub async fn run(&self) {
        let _forget = ForgetStatus(self);
        let directives = &self.host.directives;
        loop {
            directives.wait_until(|it| !it.admission.is_saving_room).await;
            let work = race(self.follow_jobs(), async { match self.lead_restores().await {} });
            race(directives.wait_until(|it| it.admission.is_saving_room), work).await;
        }
    }

    async fn follow_jobs(&self) {
        let mut job = None;
        loop {
            let work = async {
                match &job {
                    Some(job) => {
                        let clock = async { match self.readings.keep_reading(self).await {} };
                        race(self.work(job), clock).await
                    }
                    None => std::future::pending().await,
                }
            };
            job = race(self.job_other_than(job.as_ref()), work).await;
            self.status.take();
        }
    }

    pub fn report(&self) -> Option<BackupReport> {
        let (mut status, then) = self.status.borrow().clone()?;
        status.note_stop(self.host.site().as_deref());
        Some(BackupReport {
            lag: status.lag().map(|lag| lag + (self.host.runtime.now() - then)),
            gaps: status.progress.gaps() as u32,
            trouble: status.progress.trouble.clone(),
        })
    }

    /// Waits until the running job, if any, is not `known`.
    async fn job_other_than(&self, known: Option<&Job>) -> Option<Job> {
        loop {
            let read = self.database.try_run(async |tx| {
                let status = Status::read(&tx.snapshot()).await?;
                Ok::<_, Error>((
                    status.map(|it| it.job).filter(|job| job.is_running),
                    tx.watch(JOB_KEY),
                ))
            });
            match read.await {
                Ok((job, _)) if job.as_ref() != known => return job,
                Ok((_, changed)) => {
                    if !matches!(self.host.runtime.timeout(WATCH_POLL, changed).await, Ok(Err(_))) {
                        continue;
                    }
                }
                Err(error) => tracing::warn!(%error, "cannot read the backup's job"),
            }
            self.host.runtime.sleep(RETRY_AFTER).await;
        }
    }

    async fn work(&self, job: &Job) -> Option<Job> {
        let mut last_error = String::new();
        loop {
            // A node that is cut off from the controller may have been replaced without knowing.
            self.host.controller.wait_until(Option::is_some).await;
            let Err(error) = session::run(self, job).await else { continue };
            let error = error.to_string();
            probe("backup: had to begin another session");
            if error != last_error {
                tracing::warn!(error, "the backup is interrupted");
            }
            last_error = error;
            self.host.runtime.sleep(RETRY_AFTER).await;
        }
    }
}

struct ForgetStatus<'a>(&'a Backup);

impl Drop for ForgetStatus<'_> {
    fn drop(&mut self) {
        self.0.status.take();
    }
}
