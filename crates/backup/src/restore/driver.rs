//! Takes a restore from each phase to the next.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Database, Options, RestoreNotice};
use ledgerline_protocol::KeyRange;

use super::{
    forecast, lock, marks, memory,
    plan::{Parts, cut_into_parts},
    state::{Part, Phase, Restore},
    target,
};
use crate::{Catalog, Error, Result};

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
    let mut is_marked = false;
    loop {
        let read = async |tx| futures::try_join!(Restore::read(&tx, id), Part::read_all(&tx, id));
        let (restore, parts) = database.try_run(read).await?;
        let Some(restore) = restore.clone().filter(Restore::is_running) else {
            lock::lift_unused_locks(database).await?;
            marks::release_if_ended(database, catalog, id, restore.as_ref()).await;
            return Ok(());
        };
        is_marked = is_marked || marks::place(database, catalog, &restore).await;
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
                Phase::Writing | Phase::Finished => finish(database, catalog, &restore).await,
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
    restore.goal.tenants(catalog).await?;
    let mut sizes = memory::fit(restore.goal.sizes, memory_bytes);
    sizes.transaction_bytes = sizes.transaction_bytes.min(restore.goal.transaction_bytes_max());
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
    let time = catalog.time_of(highest).await?;
    // An expiry that began before the restore's mark may still be deleting files that have been verified.
    let floor = catalog.repository.expired_below().await?;
    if catalog
        .manifest
        .snapshots
        .iter()
        .any(|it| it.number == restore.goal.snapshot && it.first < floor)
    {
        return Err(Error::CannotRestore(format!("version {version} has expired meanwhile")));
    }
    target::begin_writing(database, restore, highest, time).await
}

async fn finish(database: &Database, catalog: &Catalog, restore: &Restore) -> Result<()> {
    restore.goal.restore_tenants(catalog, database).await?;
    let goal = &restore.goal;
    for (range, through) in catalog.manifest.half_written_at(&goal.range, goal.version) {
        let [begin, end] = [range.begin, range.end].map(|key| goal.target_key(&key).into_owned());
        let notice = RestoreNotice::half_written_at_source(KeyRange::new(begin, end), through);
        // Each has a commit of its own, since its key is the versionstamp. None follows the last notice.
        let pass_on = Restore::update(database, restore.id, async |tx, _| {
            notice.write(tx);
            Ok(())
        });
        pass_on.await?;
    }
    target::finish(database, restore.id).await
}
