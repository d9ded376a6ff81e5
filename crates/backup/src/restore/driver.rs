//! Takes a restore from each phase to the next.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Database, Options, RestoreNotice, Transaction};
use ledgerline_protocol::{
    METADATA_VERSION_KEY, Versionstamp, limits::VERSIONS_PER_SECOND, shard_map::WrittenOff,
};

use super::{
    forecast, lock, memory,
    plan::{Parts, cut_into_parts},
    state::{FORECASTS, Part, Phase, Restore, clear_under},
};
use crate::{Catalog, Error, Result, job};

/// If versions must leap, they go a day past where the backup's cluster would be by now. Readers of
/// change feeds and change logs may have saved any version that it has given out.
const LEAP_MARGIN: u64 = 24 * 3600 * VERSIONS_PER_SECOND;

/// Works on a restore until it runs no more. `run_part` must have [`super::run_part`] run somewhere,
/// for the part with that index, and is called for as many at once as there are `workers`. The
/// work is cut to fit workers that have `memory_bytes` for a part.
pub async fn drive(
    database: &Database,
    catalog: &Catalog,
    id: u64,
    workers: usize,
    memory_bytes: usize,
    run_part: impl AsyncFn(u64) -> Result<()>,
) -> Result<()> {
    let database = &database.with_options(Options::system());
    loop {
        let read = async |tx| futures::try_join!(Restore::read(&tx, id), Part::read_all(&tx, id));
        let (restore, parts) = database.try_run(read).await?;
        let Some(restore) = restore.filter(Restore::is_running) else {
            return lock::lift_unused_locks(database).await;
        };
        let workers = restore.workers.map_or(workers, |most| workers.min(most.get() as usize));
        let open = Vec::from_iter((0..).zip(&parts).filter(|(_, part)| !part.is_complete()));
        let step = async {
            if restore.phase == Phase::Writing {
                lock::check_held(database, id).await?;
            }
            match restore.phase {
                Phase::Planning => plan(database, catalog, &restore, workers, memory_bytes).await,
                phase if !open.is_empty() => {
                    if phase == Phase::Writing {
                        RestoreNotice::wait_until_heard(database).await?;
                    }
                    let runs = stream::iter(&open).map(|(index, _)| run_part(*index));
                    runs.buffer_unordered(workers).try_collect().await
                }
                Phase::Verifying => begin_writing(database, catalog, &restore).await,
                Phase::Writing | Phase::Finished => finish(database, id).await,
            }
        };
        if let Err(error) = step.await {
            restore.stop_if_hopeless(database, error).await?;
        }
    }
}

async fn plan(
    database: &Database,
    catalog: &Catalog,
    restore: &Restore,
    workers: usize,
    memory_bytes: usize,
) -> Result<()> {
    let Parts { ranges, bytes, runs } = cut_into_parts(catalog, &restore.goal, workers).await?;
    let sizes = memory::fit(restore.goal.sizes, memory_bytes);
    let record = Restore::update(database, restore.id, async |tx, restore| {
        if restore.phase == Phase::Planning {
            (restore.phase, restore.bytes, restore.goal.sizes) = (Phase::Verifying, bytes, sizes);
            forecast::write(tx, restore, &runs);
            for (index, range) in (0..).zip(&ranges) {
                Part::new(range.clone()).write(tx, restore.id, index);
            }
        }
        Ok(())
    });
    record.await.map(drop)
}

async fn begin_writing(database: &Database, catalog: &Catalog, restore: &Restore) -> Result<()> {
    let (highest, version) = (catalog.manifest.highest_version(), restore.goal.version);
    if database.run(|tx| tx.read_version()).await? <= highest {
        let time = catalog.clock(version).await?.time_at(version);
        let age =
            time.map_or(0, |time| database.runtime().unix_time().saturating_sub(time).as_secs());
        database
            .advance_version_past(highest.plus(age * VERSIONS_PER_SECOND + LEAP_MARGIN))
            .await?;
    }
    let target = &restore.goal.target();
    lock::place(database, restore).await?;
    if !restore.may_overwrite && !lock::is_empty(database, target.clone()).await? {
        return Err(Error::NotEmpty(target.clone()));
    }
    let begin = Restore::update(database, restore.id, async |tx, restore| {
        if restore.phase != Phase::Verifying {
            return Ok(());
        }
        restore.phase = Phase::Writing;
        for other in Restore::read_all(tx).await? {
            if other.phase == Phase::Writing && target.covers(&other.goal.target()) {
                other.remove(tx);
            }
        }
        for (index, part) in (0..).zip(Part::read_all(tx, restore.id).await?) {
            Part { is_writing: true, stage: 0, done_bytes: 0, ..part }.write(tx, restore.id, index);
        }
        tx.clear_range(&target.begin, &target.end);
        write_notice(tx, restore).await
    });
    begin.await.map(drop)
}

/// Ends the restore, and changes the metadata version, so that layers drop what they have cached.
async fn finish(database: &Database, id: u64) -> Result<()> {
    let finish = Restore::update(database, id, async |tx, restore| {
        check_not_written_off(tx, restore).await?;
        (restore.phase, restore.trouble) = (Phase::Finished, None);
        clear_under(tx, FORECASTS, &[id]);
        // Its rows were written without conflict ranges.
        let target = restore.goal.target();
        tx.add_write_conflict_range(target.begin, target.end);
        tx.set_versionstamped_value(METADATA_VERSION_KEY, [0; Versionstamp::BYTES + 4]);
        write_notice(tx, restore).await
    });
    finish.await.map(drop)
}

/// Fails if an operator has given up some of the rows that the restore had written.
async fn check_not_written_off(tx: &Transaction, restore: &Restore) -> Result<()> {
    let rows = tx.get_range(WrittenOff::keys_after(restore.phase_began)).await?.rows;
    let mut all = rows.iter().filter_map(|(key, value)| WrittenOff::decode(key, value));
    match all.find_map(|it| it.range.intersection(&restore.goal.target())) {
        Some(lost) => Err(Error::CannotRestore(format!(
            "{lost} was written off meanwhile, so the restore must begin again, with --overwrite"
        ))),
        None => Ok(()),
    }
}

/// Rows count as this cluster's own if they keep their keys, and are from its last backup.
async fn write_notice(tx: &Transaction, Restore { goal, phase, .. }: &Restore) -> Result<()> {
    let own = job::Status::read(&tx.snapshot()).await?.map(|it| it.job.id);
    let is_foreign = own != Some(goal.backup) || goal.target() != goal.range;
    let is_finished = *phase == Phase::Finished;
    RestoreNotice { range: goal.target(), version: goal.version, is_finished, is_foreign }
        .write(tx);
    Ok(())
}
