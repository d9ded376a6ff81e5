//! Loading a backup into a cluster of any size, through ordinary transactions.
//!
//! 1. A [`plan`] picks the files, and all are verified. A damaged backup writes nothing.
//! 2. The cluster's versions are raised above the backup's, so that versionstamps keep their order.
//! 3. The range files are loaded, and then the log, stage by stage. Each stage is many [`lanes`]
//!    that go side by side, and a [`checkpoint`] in the cluster counts what has been done.
//!
//! Until it returns, the range holds a mixture of versions that nobody should use. But nothing locks
//! it, so a restore that was interrupted goes on only after an [`audit`] of what it had written.
//! A cluster has one restore at a time, and a [`lease`] keeps a second command from one that runs.

mod audit;
mod checkpoint;
mod lanes;
mod lease;
mod plan;
mod sorted_log;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use ledgerline_client::{Database, Options, Priority, RestoreNotice};
use ledgerline_protocol::{KeyRange, Version, limits::VERSIONS_PER_SECOND};
use ledgerline_runtime::File;

use self::{
    audit::Audit,
    checkpoint::FINISHED,
    lanes::Lane,
    plan::{Base, Plan, Stage},
};
pub use self::{
    checkpoint::{Checkpoint, abandon},
    lease::{Unfinished, unfinished, with_lease},
    plan::{Goal, Moment, Sizes},
};
use crate::{Catalog, Error, Repository, Result, manifest::LogFile, spawned};

const LANES_AT_ONCE: usize = 64;
/// While one stage of the log is written, the next are read and sorted.
const STAGES_AT_ONCE: usize = 3;
/// If versions must leap, they go a day past where the backup's cluster would be by now. Readers of
/// change feeds and change logs may have saved any version that it has given out.
const LEAP_MARGIN: u64 = 24 * 3600 * VERSIONS_PER_SECOND;

pub struct Request {
    /// The keys to restore. Not empty, and within the user keys.
    pub range: KeyRange,
    pub moment: Moment,
    /// Whether to clear the range if it has data, and so to replace an unfinished restore within it.
    pub may_overwrite: bool,
    pub sizes: Sizes,
    /// Where a restore that is resumed sorts the log that it had replayed, if that is long. It need
    /// not be durable.
    pub scratch: Arc<dyn File>,
}

/// How far a restore has got, in bytes of the backup's files.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// A new restore has found its version, and that version's time since 1970. Nothing has changed yet.
    Chosen {
        version: Version,
        time: Option<Duration>,
    },
    Verifying {
        done: u64,
        total: u64,
    },
    /// Reading the log that an interrupted restore had replayed.
    Sorting {
        done: u64,
        total: u64,
    },
    /// Comparing the keys with what an interrupted restore had written.
    Auditing {
        done: u64,
        total: u64,
    },
    Writing {
        done: u64,
        total: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Restored {
    pub version: Version,
    /// The size of the files that were restored, in this call or an earlier one.
    pub bytes: u64,
    pub was_resumed: bool,
}

/// Restores what is requested. If the same request has been begun before, and nobody has changed
/// the keys since, it goes on from there.
pub async fn restore(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
    mut on_progress: impl FnMut(Progress),
) -> Result<Restored> {
    assert!(!request.range.is_empty() && KeyRange::USER.covers(&request.range), "a bad range");
    // Applications may be using the keys outside the range, and have priority over the restore.
    let priority = if request.range == KeyRange::USER { Priority::Normal } else { Priority::Batch };
    let database = &database.with_options(Options { priority, ..Options::system() });
    let resumed = resume(database, catalog, request, &mut on_progress).await?;
    let was_resumed = resumed.is_some();
    let (plan, checkpoint) = match resumed {
        Some(resumed) => resumed,
        None => begin(database, catalog, request, &mut on_progress).await?,
    };
    RestoreNotice::wait_until_heard(database).await?;

    let (version, total) = (plan.goal.version, plan.stages.iter().map(Stage::bytes).sum());
    let mut done = plan.stages[..checkpoint.stage].iter().map(Stage::bytes).sum();
    let (database, repository) = (database.clone(), catalog.repository.clone());
    let loader = Arc::new(Loader { database, repository, plan });
    let on_bytes = |bytes| {
        done += bytes;
        on_progress(Progress::Writing { done, total });
    };
    loader.load(checkpoint, on_bytes).await?;
    Ok(Restored { version, bytes: total, was_resumed })
}

/// The unfinished restore, if it is the requested one and can go on.
async fn resume(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
    on_progress: impl FnMut(Progress),
) -> Result<Option<(Plan, Checkpoint)>> {
    let unfinished = database.try_run(async |tx| Checkpoint::read(&tx).await).await?;
    let is_alike = |it: &Checkpoint| it.goal.backup == catalog.id && it.goal.range == request.range;
    let Some(checkpoint) = unfinished.filter(is_alike) else { return Ok(None) };
    let plan = match Plan::new(catalog, checkpoint.goal.clone()).await {
        Err(Error::NotRestorable { .. } | Error::Damaged(_)) => return Ok(None),
        plan => plan?,
    };
    // A restore of the newest version also goes on if that is asked for by its number.
    let by_number =
        (request.moment == Moment::Version(plan.goal.version)).then_some(Moment::Newest);
    let mut moments = by_number.into_iter().chain([request.moment]);
    if !moments.any(|moment| plan.checksum(moment) == checkpoint.plan_checksum) {
        return Ok(None);
    }

    let checkpoint = checkpoint.take_over(database).await?;
    let audit = Audit::new(database, &catalog.repository, &plan, &checkpoint).await?;
    match audit.passes(&*request.scratch, on_progress).await {
        Ok(true) => Ok(Some((plan, checkpoint))),
        Ok(false) | Err(Error::Damaged(_) | Error::Scratch(_)) if request.may_overwrite => Ok(None),
        Ok(false) => Err(Error::KeysChanged(request.range.clone())),
        Err(error) => Err(error),
    }
}

async fn begin(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
    mut on_progress: impl FnMut(Progress),
) -> Result<(Plan, Checkpoint)> {
    let version = match request.moment {
        Moment::Newest => catalog.newest()?,
        Moment::Version(version) => version,
        Moment::Time(time) => catalog.version_for(time, &request.range).await?,
    };
    let snapshot = catalog.manifest.snapshot_for(version);
    let snapshot = snapshot.ok_or_else(|| catalog.not_restorable(format!("version {version}")))?;
    let (range, sizes) = (request.range.clone(), request.sizes);
    let goal = Goal { backup: catalog.id, range, version, snapshot: snapshot.number, sizes };
    let plan = Plan::new(catalog, goal.clone()).await?;
    // Checked again when the restore begins, but verifying may take hours.
    let check =
        async |tx| Checkpoint::check_may_begin(&tx, &goal.range, request.may_overwrite).await;
    database.try_run(check).await?;
    let time = catalog.clock(version).await?.time_at(version);
    on_progress(Progress::Chosen { version, time });

    let (runtime, total) = (database.runtime(), plan.stages.iter().map(Stage::bytes).sum());
    let files = stream::iter(plan.stages.iter().flat_map(Stage::files).cloned().map(Ok));
    let on_verified = |done| on_progress(Progress::Verifying { done, total });
    catalog.verify_files(runtime, files, on_verified).await?;

    let highest = catalog.manifest.highest_version();
    if database.run(|tx| tx.read_version()).await? <= highest {
        let age = time.map_or(0, |time| runtime.unix_time().saturating_sub(time).as_secs());
        database
            .advance_version_past(highest.plus(age * VERSIONS_PER_SECOND + LEAP_MARGIN))
            .await?;
    }
    let plan_checksum = plan.checksum(request.moment);
    let checkpoint = Checkpoint { id: runtime.random(), goal, plan_checksum, stage: 0 };
    checkpoint.begin(database, request.may_overwrite).await?;
    Ok((plan, checkpoint))
}

/// The lanes that replay one stage of the log.
async fn log_lanes(repository: &Repository, plan: &Plan, files: &[LogFile]) -> Result<Vec<Lane>> {
    let mut commits = Vec::new();
    for some in files.chunks(LANES_AT_ONCE) {
        let reads = Vec::from_iter(some.iter().map(|log| repository.read_data(&log.file)));
        let read = try_join_all(reads).await?;
        commits.extend(some.iter().map(|log| log.range.clone()).zip(read));
    }
    Ok(Lane::of_log(&commits, &plan.bases, &plan.goal))
}

struct Loader {
    database: Database,
    repository: Repository,
    plan: Plan,
}

/// A lane, or the range file that will make one.
enum Work {
    RangeFile(Base),
    Lane(Lane),
}

impl Loader {
    async fn load(
        self: Arc<Self>,
        mut checkpoint: Checkpoint,
        mut on_bytes: impl FnMut(u64),
    ) -> Result<()> {
        let (database, runtime) = (&self.database, self.database.runtime());
        let stages = stream::iter(&self.plan.stages[checkpoint.stage..]);
        let stages = stages.map(|stage| spawned(runtime, self.clone().prepare(stage.clone())));
        let mut stages = stages.buffered(STAGES_AT_ONCE);
        while let Some(work) = stages.try_next().await? {
            let counts = checkpoint.lane_counts(database).await?;
            let lanes = stream::iter(work.into_iter().enumerate()).map(|(index, (work, bytes))| {
                let (this, checkpoint) = (self.clone(), checkpoint.clone());
                let is_finished = counts.get(&index) == Some(&FINISHED);
                let commit = async move {
                    if is_finished { Ok(()) } else { this.commit(checkpoint, index, work).await }
                };
                spawned(runtime, commit).map(move |outcome| outcome.map(|()| bytes))
            });
            let mut lanes = lanes.buffer_unordered(LANES_AT_ONCE);
            while let Some(bytes) = lanes.try_next().await? {
                on_bytes(bytes);
            }
            drop(lanes);
            checkpoint.advance(database).await?;
        }
        checkpoint.finish(database).await
    }

    /// A stage's lanes, each with the bytes of files that it stands for.
    async fn prepare(self: Arc<Self>, stage: Stage) -> Result<Vec<(Work, u64)>> {
        let bytes = stage.bytes();
        let files = match stage {
            Stage::Log(files) => files,
            Stage::Ranges(bases) => {
                let work = |base: Base| (Work::RangeFile(base.clone()), base.file.bytes);
                return Ok(bases.into_iter().map(work).collect());
            }
        };
        let lanes = log_lanes(&self.repository, &self.plan, &files).await?;
        let count = lanes.len() as u64;
        let share = |index: u64| bytes * (index + 1) / count - bytes * index / count;
        Ok(lanes.into_iter().map(Work::Lane).zip((0..count).map(share)).collect())
    }

    async fn commit(&self, checkpoint: Checkpoint, index: usize, work: Work) -> Result<(), Error> {
        let lane = match work {
            Work::Lane(lane) => lane,
            Work::RangeFile(base) => {
                let blocks = self.repository.read_data(&base.file).await?;
                Lane::of_range_file(&base, &blocks, &self.plan.goal)
            }
        };
        checkpoint.commit_lane(&self.database, index, &lane).await
    }
}
