//! How a restore or an import takes its keys from applications, and gives them back.

use std::time::Duration;

use ledgerline_client::{Database, Leaps, RestoreNotice, Transaction};
use ledgerline_protocol::{
    METADATA_VERSION_KEY, Version, Versionstamp,
    limits::VERSIONS_PER_SECOND,
    shard_map::WrittenOff,
    version_line::{line_above, versions_in},
};

use super::{
    exclusions, ingest, lock,
    plan::Goal,
    state::{FORECASTS, Part, Phase, Restore, clear_under},
};
use crate::{Error, Result, compare::has_rows, job};

/// A source that seems less than this beyond a line does not send the versions to the next. Its age
/// may be too high, or its clock ahead.
const LINE_DOUBT: u64 = 120 * VERSIONS_PER_SECOND;

/// Raises the versions above the source's `highest`, which it had at `time` since 1970. Then locks
/// the keys, clears them, and tells clients so.
pub(super) async fn begin_writing(
    database: &Database,
    restore: &Restore,
    highest: Version,
    time: Option<Duration>,
) -> Result<()> {
    exclusions::check_site(database, restore)?;
    ingest::note_expected_follower(database, restore.id).await?;
    leap_past_source(database, restore, highest, time).await?;
    let target = &restore.goal.target();
    lock::place(database, restore).await?;
    if !restore.may_overwrite && !has_rows(database, target.clone(), &[]).await? {
        return Err(Error::NotEmpty(target.clone()));
    }
    let begin = Restore::update(database, restore.id, async |tx, restore| {
        if restore.phase != Phase::Verifying {
            return Ok(());
        }
        restore.phase = Phase::Writing;
        restore.trouble.take_if(|trouble| !trouble.needs_command);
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

async fn leap_past_source(
    database: &Database,
    restore: &Restore,
    highest: Version,
    time: Option<Duration>,
) -> Result<()> {
    let read = async |tx: Transaction| {
        Ok::<_, Error>((tx.read_version().await?, is_of_own_backup(&tx, &restore.goal).await?))
    };
    let ((present, is_own), now) = (database.try_run(read).await?, database.runtime().unix_time());
    // Readers of change feeds and change logs may have saved any version that the source has given out.
    let passed = versions_in(time.map_or(Duration::ZERO, |time| now.saturating_sub(time)));
    // A cold start of the source has leapt to the line that was above it, which is rising still.
    let line = line_above(highest.plus(2 * passed).minus(LINE_DOUBT), now);
    let reached = line.max(highest.plus(passed));
    if present > reached || is_own && present > highest {
        return Ok(());
    }
    Ok(Leaps::leap_past(database, reached).await?)
}

async fn is_of_own_backup(tx: &Transaction, goal: &Goal) -> Result<bool> {
    Ok(job::Status::read(&tx.snapshot()).await?.is_some_and(|it| it.job.id == goal.backup))
}

pub(super) async fn finish(database: &Database, id: u64) -> Result<()> {
    let finish = Restore::update(database, id, async |tx, restore| {
        check_not_written_off(tx, restore).await?;
        (restore.phase, restore.trouble) = (Phase::Finished, None);
        clear_under(tx, FORECASTS, &[id]);
        publish_changes(tx, restore);
        write_notice(tx, restore).await
    });
    finish.await.map(drop)
}

/// Does what the restore's own writes have left out: it conflicts with readers of the keys, and
/// changes the metadata version, so that layers drop what they have cached.
pub(super) fn publish_changes(tx: &Transaction, restore: &Restore) {
    let target = restore.goal.target();
    tx.add_write_conflict_range(target.begin, target.end);
    tx.set_versionstamped_value(METADATA_VERSION_KEY, [0; Versionstamp::BYTES + 4]);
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
    let is_foreign = !is_of_own_backup(tx, goal).await? || goal.target() != goal.range;
    let is_finished = *phase == Phase::Finished;
    RestoreNotice { range: goal.target(), version: goal.version, is_finished, is_foreign }
        .write(tx);
    Ok(())
}
