//! What an operator's command does: it asks the cluster for a restore, and waits for it, or gives one up.

use std::{future::pending, num::NonZeroU32, time::Duration};

use ledgerline_client::{Database, Options, RestoreNotice, Scan, Transaction};
use ledgerline_protocol::{Key, KeyRange, Version};
use ledgerline_runtime::{Signal, probe, race};

use super::{
    driver::drive,
    exclusions::{admit, check_unclaimed},
    ingest,
    lock::{is_held, lift_unused_locks},
    marks,
    memory::PART_MEMORY_BYTES_MAX,
    part::{RETRY_AFTER, run_part},
    plan::{Goal, Moment, Sizes},
    state::{Phase, Restore, Status, UNREPORTED, key, settle},
    target::publish_changes,
};
use crate::{Catalog, Error, Place, Result, job::as_system};

const POLL_EVERY: Duration = Duration::from_millis(100);
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Request {
    /// Where the nodes find the backup.
    pub place: Place,
    /// The keys to restore. Not empty, and within the user keys.
    pub range: KeyRange,
    /// See [`Goal::into_prefix`]. Not empty, and a user key.
    pub into_prefix: Option<Key>,
    pub moment: Moment,
    /// Whether to clear the keys if they have data, and so to replace a restore within them that was
    /// cut short.
    pub may_overwrite: bool,
    /// The most nodes that work on it.
    pub workers: Option<NonZeroU32>,
    pub sizes: Sizes,
}

#[derive(Clone, Debug)]
pub enum Progress {
    /// A new restore has been accepted for this version, which has this time since 1970.
    Chosen {
        version: Version,
        time: Option<Duration>,
    },
    Running(Box<Status>),
}

#[derive(Clone, Copy, Debug)]
pub struct Restored {
    pub version: Version,
    /// The size of the files that were restored, before compression.
    pub bytes: u64,
    /// The version's time since 1970, if the backup tells.
    pub time: Option<Duration>,
    pub was_resumed: bool,
    /// It had finished before this request, and no command had told of that.
    pub had_finished: bool,
    /// The version of this cluster at which it finished.
    pub finished: Version,
}

impl Restored {
    /// Whether it is certain that the restore has left no row in its `target`.
    pub async fn is_empty(&self, database: &Database, target: &KeyRange) -> bool {
        has_no_rows(database, target).await
            && matches!(is_unchanged(database, target.clone(), self.finished).await, Ok(true))
    }
}

/// False too if the keys cannot be read, as while they are locked.
pub async fn has_no_rows(database: &Database, range: &KeyRange) -> bool {
    let first = database.run(|tx| tx.get_range(Scan::from(range).limit(1)));
    matches!(database.runtime().timeout(LOOK_TIMEOUT, first).await, Ok(Ok(it)) if it.rows.is_empty())
}

/// Has the cluster restore what is requested, and waits for that. If the same request is unfinished,
/// it joins that one. Dropping the future does not stop the restore. If that then finishes, the same
/// request only reports it, once: to restore again would erase what has been committed since.
pub async fn restore(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
    mut on_progress: impl FnMut(Progress),
) -> Result<Restored> {
    assert!(!request.range.is_empty() && KeyRange::USER.covers(&request.range), "a bad range");
    let is_sound = |prefix: &Key| !prefix.is_empty() && KeyRange::USER.contains(prefix);
    assert!(request.into_prefix.iter().all(is_sound), "a bad prefix");
    let database = &database.with_options(Options::system());
    let resumed = settle(database, |tx| resume(tx, catalog, request)).await?;
    let id = match resumed {
        Some((id, _)) => id,
        None => submit(database, catalog, request, &mut on_progress).await?,
    };
    let outcome = wait_for(database, catalog, id, on_progress).await;
    lift_unused_locks(database).await?;
    let Restore { goal, bytes, phase_began: finished, .. } = outcome?;
    let (version, had_finished) = (goal.version, matches!(resumed, Some((_, Phase::Finished))));
    // A version's time is only for the reader, so nothing fails for want of it.
    let time = catalog.time_of(version).await.unwrap_or_default();
    mark_reported(database, id).await?;
    Ok(Restored { version, bytes, time, was_resumed: resumed.is_some(), had_finished, finished })
}

/// Takes note that an operator knows of the restore's end. The same request then restores anew.
pub async fn mark_reported(database: &Database, id: u64) -> Result<()> {
    let report = async |tx: Transaction| {
        tx.clear(key(UNREPORTED, &[id]));
        Ok(())
    };
    settle(&as_system(database), report).await
}

impl Request {
    fn matches(&self, catalog: &Catalog, Restore { goal, moment, .. }: &Restore) -> bool {
        (goal.backup, &goal.range, &goal.into_prefix)
            == (catalog.id, &self.range, &self.into_prefix)
            && [*moment, Moment::Version(goal.version)].contains(&self.moment)
    }

    /// If the last restore that wrote these keys is the requested one, and has finished: that one, and
    /// whether a command has told of that.
    async fn finished(
        &self,
        tx: &Transaction,
        catalog: &Catalog,
    ) -> Result<Option<(Restore, bool)>> {
        let target = self.into_prefix.as_deref().map_or(self.range.clone(), KeyRange::prefix);
        let mut all = Restore::read_all(tx).await?;
        all.retain(|it| it.phase == Phase::Finished || it.is_unfinished());
        match all.iter().rfind(|it| it.goal.target().intersects(&target)) {
            Some(last) if last.phase == Phase::Finished && self.matches(catalog, last) => {
                Ok(Some((last.clone(), tx.get(key(UNREPORTED, &[last.id])).await?.is_none())))
            }
            _ => Ok(None),
        }
    }
}

/// The last restore of some keys, where that was for the same request and has finished.
#[derive(Clone, Copy, Debug)]
pub enum Precedent {
    /// A command has told of its end, so [`restore`] would do it once more.
    Reported,
    /// [`restore`] would only report it, although to restore anew might give other rows.
    Outdated { id: u64, version: Version },
}

/// `None` if [`restore`] would give just what is requested, and for the first time.
pub async fn precedent(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
) -> Result<Option<Precedent>> {
    let read = async |tx| request.finished(&tx, catalog).await;
    Ok(match as_system(database).try_run(read).await? {
        None => None,
        Some((_, true)) => Some(Precedent::Reported),
        Some((Restore { id, goal, phase_began, .. }, false)) => {
            let is_current = (request.moment != Moment::Newest
                || catalog.newest()? == goal.version)
                && is_unchanged(database, goal.target(), phase_began).await?;
            (!is_current).then_some(Precedent::Outdated { id, version: goal.version })
        }
    })
}

/// Whether the logs show that nothing has been committed to `range` after the version `reached`.
async fn is_unchanged(database: &Database, range: KeyRange, mut reached: Version) -> Result<bool> {
    let present = database.run(|tx| tx.read_version()).await?;
    let mut feed = database.changes_within_restores(range, reached);
    while reached < present {
        match feed.next().await {
            Ok(changes) if changes.commits.is_empty() => reached = changes.through,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// The id and the phase of the requested restore, if it is unreported or unfinished. The latter runs
/// from now on.
async fn resume(
    tx: Transaction,
    catalog: &Catalog,
    request: &Request,
) -> Result<Option<(u64, Phase)>> {
    if let Some((Restore { id, .. }, false)) = request.finished(&tx, catalog).await? {
        return Ok(Some((id, Phase::Finished)));
    }
    let all = Restore::read_all(&tx).await?;
    // One that has failed may fail again, so it is replaced where that is allowed.
    let may_go_on = |it: &Restore| {
        it.is_running() || (it.is_unfinished() && it.id != 0 && !request.may_overwrite)
    };
    let Some(found) = all.iter().rfind(|it| request.matches(catalog, it) && may_go_on(it)) else {
        return Ok(None);
    };
    if !found.is_running() {
        check_unclaimed(&all, found)?;
    }
    Restore { place: request.place.clone(), failure: None, ..found.clone() }.write(&tx);
    Ok(Some((found.id, found.phase)))
}

async fn submit(
    database: &Database,
    catalog: &Catalog,
    request: &Request,
    on_progress: impl FnOnce(Progress),
) -> Result<u64> {
    let Request { place, range, into_prefix, moment, may_overwrite, workers, sizes } =
        request.clone();
    let version = match moment {
        Moment::Newest => catalog.newest()?,
        Moment::Version(version) => version,
        Moment::Time(time) => catalog.version_for(time, &range).await?,
    };
    let snapshot = catalog.manifest.snapshot_for(version);
    let snapshot =
        snapshot.ok_or_else(|| catalog.not_restorable(format!("version {version}")))?.number;
    let time = catalog.time_of(version).await?;
    let goal = Goal { backup: catalog.id, range, into_prefix, version, snapshot, sizes };
    let (id, phase_began) =
        (database.runtime().random().max(1), database.run(|tx| tx.read_version()).await?);
    let restore =
        &Restore { moment, may_overwrite, workers, phase_began, ..Restore::new(id, place, goal) };
    let record = async |tx: Transaction| {
        tx.set(key(UNREPORTED, &[id]), []);
        admit(database, &tx, restore).await
    };
    settle(database, record).await?;
    on_progress(Progress::Chosen { version, time });
    Ok(restore.id)
}

/// Waits until the restore has ended. While the nodes cannot open the backup, this process does their work.
async fn wait_for(
    database: &Database,
    catalog: &Catalog,
    id: u64,
    mut on_progress: impl FnMut(Progress),
) -> Result<Restore> {
    let is_needed = Signal::new(false);
    let watch = async {
        loop {
            let read = async |tx: Transaction| {
                Status::read(&tx, Restore::read(&tx, id).await?.ok_or(Error::RestoreGone)?).await
            };
            let status = database.try_run(read).await?;
            if !status.restore.is_running() {
                marks::release_if_ended(database, catalog, id, Some(&status.restore)).await;
                return status.restore.error().map_or(Ok(status.restore), Err);
            }
            is_needed.set(status.restore.trouble.as_ref().is_some_and(|it| it.needs_command));
            on_progress(Progress::Running(status.into()));
            database.runtime().sleep(POLL_EVERY).await;
        }
    };
    let help = async {
        loop {
            is_needed.wait_until(|is_needed| *is_needed).await;
            probe("restore: the command does the work");
            let work = async {
                let run = async |index| run_part(database, catalog, id, index, async || {}).await;
                loop {
                    match drive(database, catalog, id, 1, PART_MEMORY_BYTES_MAX, &run).await {
                        Ok(()) => pending().await,
                        Err(Error::Store(_)) => database.runtime().sleep(RETRY_AFTER).await,
                        Err(error) => return Err(error),
                    }
                }
            };
            let is_relieved = async {
                is_needed.wait_until(|is_needed| !is_needed).await;
                Ok::<_, Error>(())
            };
            race(work, is_relieved).await?;
        }
    };
    race(watch, help).await
}

/// What becomes of the rows that an abandoned restore has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leftovers {
    Cleared,
    Kept,
}

/// Gives up the unfinished restore that writes within `range`, and clears and unlocks its keys.
/// Returns it, if there was one.
pub async fn abandon(
    database: &Database,
    range: &KeyRange,
) -> Result<Option<(Restore, Leftovers)>> {
    abandon_with(database, range, Leftovers::Cleared).await
}

/// Whatever is `wanted`, keys that have lost their lock are kept, since applications may have written them.
pub async fn abandon_with(
    database: &Database,
    range: &KeyRange,
    wanted: Leftovers,
) -> Result<Option<(Restore, Leftovers)>> {
    let database = &database.with_options(Options::system());
    let mut unlocked = Vec::new();
    for it in database.try_run(async |tx| Restore::read_all(&tx).await).await? {
        if it.phase == Phase::Writing
            && it.goal.target().intersects(range)
            && (it.id == 0 || !is_held(database, it.id).await?)
        {
            unlocked.push(it.id);
        }
    }
    let abandon = async |tx: Transaction| {
        let mut found = Restore::read_all(&tx).await?;
        found.retain(|it| it.is_unfinished() && it.goal.target().intersects(range));
        // One that is about to replace others is the newest, and goes first.
        let Some(restore) = found.pop() else { return Ok(None) };
        if !found.iter().all(|other| restore.goal.target().covers(&other.goal.target())) {
            return Err(Error::SeveralRestores);
        }
        let leftovers = if unlocked.contains(&restore.id) { Leftovers::Kept } else { wanted };
        if restore.phase == Phase::Writing {
            ingest::clear_announced(&tx, restore.id).await?;
            RestoreNotice::abandoned(restore.goal.target()).write(&tx);
            publish_changes(&tx, &restore);
            if leftovers == Leftovers::Cleared {
                let KeyRange { begin, end } = restore.goal.target();
                // This read lets the commit past the lock.
                Restore::read(&tx, restore.id).await?;
                tx.clear_range(begin, end);
            }
        }
        restore.remove(&tx);
        Ok(Some((restore, leftovers)))
    };
    let abandoned = database.try_run(abandon).await?;
    lift_unused_locks(database).await.map(|()| abandoned)
}
