//! `ledgerline backup`: starts, watches, stops, verifies and thins out a continuous backup.

use std::{
    num::NonZeroU32,
    ops::RangeInclusive,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use ledgerline_backup::{
    Catalog, Error, Place, Repository,
    job::{self, Schedule, Status},
};
use ledgerline_client::Database;
use ledgerline_protocol::Version;
use ledgerline_runtime::real;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{ClusterArgs, expire::Expire};
use crate::{
    object_stores::{Location, RealStores},
    terminal::{Progress, say},
};

const DEFAULT_SCHEDULE: Schedule = Schedule {
    snapshot_interval: crate::units::DAY,
    snapshot_bytes_per_second: None,
    workers: None,
};
const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long `start` and `stop` wait for a backup that gets no further.
const WORKER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long `status` waits for the store, to learn what has expired. A worker soon learns that too.
const STORE_TIMEOUT_IF_RUNNING: Duration = Duration::from_secs(1);
const STORE_TIMEOUT_IF_STOPPED: Duration = Duration::from_secs(20);

#[derive(Subcommand)]
pub enum Backup {
    /// Have the cluster back itself up from now on, or go on with its last backup
    Start(Start),
    /// Say what can be restored, and whether the backup keeps up
    Status {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Bring the backup up to the present, and stop it
    Stop {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Stop at once, without the commits that the backup still lacks
        #[arg(long)]
        now: bool,
    },
    /// Read every object of a backup, name any that is damaged, and say what can be restored
    Verify(Source),
    /// Delete what is needed only to restore to old moments. It asks first, except in a script that keeps a day or more
    Expire(Expire),
}

#[derive(Args)]
pub struct Start {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// file:///folder, which all nodes must share, or s3://bucket/prefix[?endpoint=URL&region=NAME]
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    to: String,
    /// Begin a new snapshot at least this often [default: 24h]
    #[arg(long, value_name = "TIME", value_parser = crate::units::duration)]
    snapshot_every: Option<Duration>,
    /// How much a snapshot reads in a second [default: enough to end in nine hours, and at least 32MB]
    #[arg(long, value_name = "SIZE", value_parser = crate::units::rate)]
    snapshot_rate: Option<ByteSize>,
    /// How many nodes copy [default: as many as the rates need]
    #[arg(long, value_name = "COUNT")]
    workers: Option<NonZeroU32>,
    /// Use the defaults for the options that are left out. Otherwise a backup keeps those that it has
    #[arg(long)]
    defaults: bool,
    #[command(flatten)]
    key: KeyArgs,
}

#[derive(Args)]
pub struct KeyArgs {
    /// The key of an encrypted backup: a file of 32 random bytes or more, at the same path on every node
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

impl KeyArgs {
    pub fn place(&self, url: &str) -> Result<Place> {
        let absolute = |path| {
            let path = std::path::absolute(path)?.into_os_string().into_string();
            path.ok().context("the key file's path is not UTF-8")
        };
        Ok(Place { url: url.into(), key_file: self.key_file.as_ref().map(absolute).transpose()? })
    }
}

/// A backup that is only read, or is changed without its cluster.
#[derive(Args)]
pub struct Source {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The backup. With this, no cluster is needed [default: the cluster's own]
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    from: Option<String>,
    #[command(flatten)]
    key: KeyArgs,
}

pub fn parse_url(text: &str) -> Result<String> {
    Location::parse(text).map(|_| text.into())
}

/// A wrong URL fails at once. A store that has answered is then given time to get over trouble.
pub async fn load_catalog(place: &Place) -> Result<Catalog> {
    open(RealStores::HASTY, place).await?.id().await?;
    Ok(Catalog::load(open(RealStores::PATIENT, place).await?).await?)
}

async fn open(stores: RealStores, place: &Place) -> Result<Repository> {
    let opened = Repository::open(&stores, place, &real::runtime(None)).await;
    opened.with_context(|| format!("cannot open {}", place.url))
}

impl Backup {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Start(start) => start.run().await,
            Self::Status { cluster, json } => {
                show_status(&cluster.connect_available().await?, json).await
            }
            Self::Stop { cluster, now } => stop(&cluster.connect_to_change().await?, now).await,
            Self::Verify(source) => {
                verify(&source.load(ClusterArgs::connect_available).await?.0).await
            }
            Self::Expire(expire) => expire.run().await,
        }
    }
}

impl Start {
    async fn run(self) -> Result<()> {
        let rate = self.snapshot_rate.map(|rate| rate.as_u64().try_into()).transpose();
        let rate = rate.context("--snapshot-rate cannot be 0")?;
        let place = self.key.place(&self.to)?;
        let database = self.cluster.connect_to_change().await?;
        if let Location::Folder(folder) = Location::parse(&self.to)? {
            std::fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        }
        let repository = open(RealStores::HASTY, &place).await?;
        let (id, last) = (repository.id().await.ok(), job::status(&database).await?);
        let kept = last.map(|it| it.job).filter(|job| Some(job.id) == id && !self.defaults);
        let old = kept.map_or(DEFAULT_SCHEDULE, |job| job.schedule);
        let schedule = Schedule {
            snapshot_interval: self.snapshot_every.unwrap_or(old.snapshot_interval),
            snapshot_bytes_per_second: rate.or(old.snapshot_bytes_per_second),
            workers: self.workers.or(old.workers),
        };
        job::start(&database, &repository, &place, schedule).await?;
        // Not earlier, since starting puts in the windows of a copy.
        let before = job::status(&database).await?.map(|status| status.progress.windows);

        // The nodes may lack the folder or the credentials that this command has.
        let has_news = |Status { progress, .. }: &Status| {
            let has_advanced =
                !progress.windows.is_empty() && Some(&progress.windows) != before.as_ref();
            has_advanced || progress.snapshot_bytes.is_some() || progress.trouble.is_some()
        };
        let status = wait_for(&database, has_news).await?;
        if status.progress.trouble.is_some() || !has_news(&status) {
            bail!("the backup is started, and keeps trying, but {}", why_stuck(&status));
        }
        Ok(say!(
            "Backing up to {}. `ledgerline backup status` says what can be restored.",
            self.to
        )?)
    }
}

/// Prints the cluster's word, less what the store says has expired since. `expire --from` tells no
/// cluster.
async fn show_status(database: &Database, as_json: bool) -> Result<()> {
    let (mut status, mut is_confirmed) = (job::status(database).await?, false);
    if let Some(status) = &mut status {
        let patience =
            if status.job.is_running { STORE_TIMEOUT_IF_RUNNING } else { STORE_TIMEOUT_IF_STOPPED };
        is_confirmed = forget_expired(status, patience).await;
        status.add_standby_lag(database).await;
    }
    if as_json {
        return Ok(say!("{:#}", status_json(status.as_ref(), is_confirmed))?);
    }
    match status {
        Some(status) => say!("{}", describe(&status, is_confirmed))?,
        None => say!("There is no backup: see `ledgerline backup start`.")?,
    }
    if let Some(restore) = super::restore::describe_unfinished(database).await? {
        say!("{restore}")?;
    }
    Ok(())
}

/// Returns whether the store has answered, with all of this backup.
async fn forget_expired(status: &mut Status, patience: Duration) -> bool {
    let load = async {
        anyhow::Ok(Catalog::load(open(RealStores::HASTY, &status.job.place).await?).await?)
    };
    let Ok(Ok(catalog)) = timeout(patience, load).await else { return false };
    let is_whole = status.check_catalog(&catalog, &status.job.place.url).is_ok();
    status.apply_expiry(&catalog);
    is_whole && catalog.id() == status.job.id
}

async fn stop(database: &Database, at_once: bool) -> Result<()> {
    let status = job::status(database).await?.filter(|status| status.job.is_running);
    let Status { job, .. } = status.context("no backup is running")?;
    let is_gone = |status: &Status| status.job.id != job.id || !status.job.is_running;
    if !at_once {
        let present = job::secure(database).await?;
        let is_current = |it: &Status| it.progress.has_reached(present) && it.securing.is_none();
        let mut line = Progress::default();
        let has_ended = |status: &Status| {
            if let Some(bytes) = status.progress.snapshot_bytes.filter(|bytes| *bytes > 0) {
                line.show(format!("A snapshot has got to {}", ByteSize(bytes)));
            }
            is_current(status) || is_gone(status)
        };
        let status = wait_for(database, has_ended).await?;
        let has_succeeded = is_current(&status) && status.job.id == job.id;
        ensure!(has_succeeded || !is_gone(&status), "another command stopped the backup too soon");
        ensure!(
            has_succeeded,
            "the present is not backed up, so the backup goes on (--now stops it anyway). It {}",
            why_stuck(&status)
        );
    }
    let mut status = job::stop(database).await?.context("the backup's job has gone")?;
    let patience = if at_once { STORE_TIMEOUT_IF_RUNNING } else { STORE_TIMEOUT_IF_STOPPED };
    let is_confirmed = forget_expired(&mut status, patience).await;
    Ok(say!("{}", describe(&status, is_confirmed))?)
}

/// The first status that is `wanted`, or the last once the backup has got no further for a while.
async fn wait_for(database: &Database, mut wanted: impl FnMut(&Status) -> bool) -> Result<Status> {
    let (mut furthest, mut since) = (None, Instant::now());
    loop {
        let status = job::status(database).await?.context("the backup's job has gone")?;
        let reached = Some((status.progress.restorable_to(), status.progress.snapshot_bytes));
        if reached != furthest {
            (furthest, since) = (reached, Instant::now());
        }
        if wanted(&status) || since.elapsed() >= WORKER_TIMEOUT {
            return Ok(status);
        }
        sleep(POLL_EVERY).await;
    }
}

fn why_stuck(status: &Status) -> String {
    match &status.progress.trouble {
        Some(trouble) => format!("is in trouble: {trouble}"),
        None => format!("has got no further in {} s", WORKER_TIMEOUT.as_secs()),
    }
}

async fn verify(catalog: &Catalog) -> Result<()> {
    let (mut progress, mut files, mut total) = (Progress::default(), 0, ByteSize(0));
    let on_progress = |done| {
        (files, total) = (files + 1, ByteSize(done));
        progress.show(format!("Verified {total}"))
    };
    let outcome = catalog.verify(&real::runtime(None), on_progress).await;
    drop(progress);
    if let Err(Error::Damaged(all)) = &outcome {
        // The error names only the first few.
        all.iter().try_for_each(|damage| say!("{damage}"))?;
    }
    outcome?;
    catalog.newest()?;
    say!("All {files} files are sound: {total}.")?;
    print_windows(catalog).await
}

impl Source {
    /// The backup, and its cluster if that is how it was found.
    pub(super) async fn load(
        &self,
        connect: impl AsyncFn(&ClusterArgs) -> Result<Database>,
    ) -> Result<(Catalog, Option<Database>)> {
        if let Some(url) = &self.from {
            return Ok((load_catalog(&self.key.place(url)?).await?, None));
        }
        let database = connect(&self.cluster).await.context("without --from")?;
        let status = job::status(&database).await?;
        let status = status.context("this cluster has no backup: name one with --from")?;
        let mut place = self.key.place(&status.job.place.url)?;
        place.key_file = place.key_file.or(status.job.place.key_file.clone());
        let catalog = load_catalog(&place).await?;
        status.check_catalog(&catalog, &place.url)?;
        Ok((catalog, Some(database)))
    }
}

/// A version of the backup, and its time.
pub fn moment(version: Version, time: Option<Duration>) -> String {
    match time {
        Some(time) => {
            format!("version {version} ({})", humantime::format_rfc3339_millis(UNIX_EPOCH + time))
        }
        None => format!("version {version}"),
    }
}

pub async fn print_windows(catalog: &Catalog) -> Result<()> {
    let clock = catalog.clock(Version(0)).await?;
    for window in catalog.windows() {
        let [from, to] =
            [window.start(), window.end()].map(|&it| moment(it, clock.known_time_at(it)));
        say!("Restorable from {from} to {to}.")?;
    }
    Ok(())
}

fn describe(status @ Status { job, progress, .. }: &Status, is_confirmed: bool) -> String {
    let state = match (job.is_running, &progress.trouble) {
        (false, _) => "is stopped".into(),
        (true, None) if progress.workers > 1 => {
            format!("is running, on {} nodes", progress.workers)
        }
        (true, None) => "is running".into(),
        (true, Some(trouble)) => format!("is IN TROUBLE: {trouble}"),
    };
    let mut lines = vec![format!("The backup to {} {state}.", job.place.url)];
    let window = |it: &RangeInclusive<Version>| format!("versions {} to {}", it.start(), it.end());
    let windows = Vec::from_iter(progress.windows.iter().map(window)).join(", then a GAP, then ");
    lines.push(match status.lag() {
        Some(lag) => format!("It can restore {windows}, which was {:.1} s ago.", lag.as_secs_f64()),
        None => "It can restore nothing until its first snapshot is complete.".into(),
    });
    let doubt = "That is UNCONFIRMED: the store cannot be read from here, or has less.";
    lines.extend((!is_confirmed && !windows.is_empty()).then(|| doubt.into()));
    let gap = "Then comes a GAP: the logs do not have the next commits.";
    lines.extend(progress.is_mending.then(|| gap.into()));
    let snapshot = progress.snapshot_bytes.filter(|_| job.is_running);
    lines.extend(snapshot.map(|bytes| format!("A snapshot has got to {}.", ByteSize(bytes))));
    lines.join("\n")
}

/// Scripts depend on these names: add to them, but change none.
fn status_json(status: Option<&Status>, is_confirmed: bool) -> Value {
    let progress = status.map(|status| status.progress.clone()).unwrap_or_default();
    let windows = progress.windows.iter();
    json!({
        "running": status.is_some_and(|status| status.job.is_running),
        "url": status.map(|status| &status.job.place.url),
        "restorable_from": progress.windows.last().map_or(0, |window| window.start().0),
        "restorable_to": progress.restorable_to().unwrap_or_default(),
        "restorable": windows.map(|it| json!({"from": it.start(), "to": it.end()})).collect::<Value>(),
        "confirmed_by_store": is_confirmed,
        "gaps": progress.gaps(),
        "lag_seconds": status.and_then(Status::lag).map(|lag| lag.as_secs_f64()),
        "snapshot_bytes": progress.snapshot_bytes,
        "workers": status.filter(|status| status.job.is_running).map_or(0, |_| progress.workers),
        "encrypted": status.is_some_and(|status| status.job.place.key_file.is_some()),
        "trouble": progress.trouble,
        "version": status.map(|status| status.version),
    })
}
