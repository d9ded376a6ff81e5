//! `ledgerline restore`: loads a backup into a cluster.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_backup::{
    Error,
    restore::{self, Goal, Moment, Request, Sizes, Unfinished},
};
use ledgerline_client::Database;
use ledgerline_protocol::{KeyRange, Version};

use super::{ClusterArgs, backup, range::RangeArgs};
use crate::{
    scratch::Scratch,
    terminal::{Progress, say},
    units,
};

#[derive(Args)]
#[command(after_help = "If it is interrupted, run the same command again, and it goes on.")]
pub struct Restore {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The backup: file:///folder or s3://bucket/prefix[?endpoint=URL&region=NAME]
    #[arg(long, value_name = "URL", value_parser = backup::parse_url)]
    #[arg(required_unless_present = "abandon")]
    from: Option<String>,
    /// Restore the data as of this version [default: the newest]
    #[arg(long, value_name = "VERSION")]
    version: Option<u64>,
    /// Restore the data as of this time, with its zone: 2027-01-31T09:30:00Z or 2027-01-31T11:30:00+02:00
    #[arg(long, value_name = "TIME", conflicts_with = "version", value_parser = units::time)]
    time: Option<Duration>,
    #[command(flatten)]
    range: RangeArgs,
    #[command(flatten)]
    key: backup::KeyArgs,
    /// Delete whatever the cluster has in those keys now
    #[arg(long)]
    overwrite: bool,
    /// Restore nothing, but give up a restore that was cut short. Its keys stay half written
    #[arg(long, conflicts_with_all = ["from", "version", "time", "overwrite", "prefix", "begin", "end"])]
    abandon: bool,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let Some(from) = &self.from else {
            return abandon(&self.cluster.connect_as_operator().await?).await;
        };
        let range = self.range.range()?;
        let catalog = backup::load_catalog(&self.key.place(from)?).await?;
        let moment = match (self.version, self.time) {
            (Some(version), _) => Moment::Version(Version(version)),
            (None, Some(time)) => Moment::Time(time),
            (None, None) => Moment::Newest,
        };
        let (sizes, scratch) = (Sizes::default(), Arc::new(Scratch::default()));
        let request = Request { range, moment, may_overwrite: self.overwrite, sizes, scratch };
        let database = self.cluster.connect_as_operator().await?;

        let (mut line, began, mut first_write) = (Progress::default(), Instant::now(), None);
        let on_progress = |progress| match progress {
            restore::Progress::Chosen { version, time } => {
                let clearing = if self.overwrite { ", in place of what is there" } else { "" };
                let moment = backup::moment(version, time);
                _ = say!("Restoring {} as of {moment}{clearing}.", self.range);
                _ = say!("If this is interrupted, run the same command again, and it goes on.");
            }
            restore::Progress::Verifying { done, total } => {
                line.show(format!("Verified {} of {}", ByteSize(done), ByteSize(total)))
            }
            restore::Progress::Sorting { done, total } => {
                line.show(format!("Sorted {} of {} of log", ByteSize(done), ByteSize(total)))
            }
            restore::Progress::Auditing { done, total } => line.show(format!(
                "Checked what is there for {} of {}",
                ByteSize(done),
                ByteSize(total)
            )),
            restore::Progress::Writing { done, total } => {
                let (since, before) = *first_write.get_or_insert((Instant::now(), done));
                let rate = (done - before) as f64 / since.elapsed().as_secs_f64().max(0.1);
                let [done, total, rate] = [done, total, rate as u64].map(ByteSize);
                line.show(format!("Restored {done} of {total}, at {rate}/s"))
            }
        };
        let work = restore::restore(&database, &catalog, &request, on_progress);
        let outcome = restore::with_lease(&database, work).await;
        drop(line);
        // A version's time is only for the reader, so nothing fails for want of it.
        let moment = async |version| {
            backup::moment(
                version,
                catalog.clock(version).await.unwrap_or_default().time_at(version),
            )
        };
        let restored = match outcome {
            Err(Error::EndsEarlier(end)) => {
                bail!("the backup ends earlier, at {}", moment(end).await)
            }
            outcome => outcome?,
        };
        Ok(say!(
            "{} {} as of {}, from {} of files, in {:.1} s.",
            if restored.was_resumed { "Resumed, and restored" } else { "Restored" },
            self.range,
            moment(restored.version).await,
            ByteSize(restored.bytes),
            began.elapsed().as_secs_f64(),
        )?)
    }
}

async fn abandon(database: &Database) -> Result<()> {
    Ok(match restore::with_lease(database, restore::abandon(database)).await? {
        Some(Goal { range, .. }) => say!("Gave up the restore. Keys in {range} stay half written."),
        None => say!("No restore is unfinished."),
    }?)
}

/// Fails if writing to `range` could spoil an unfinished restore.
pub async fn check_untouched(database: &Database, range: &KeyRange) -> Result<()> {
    match restore::unfinished(database).await?.map(|it| it.goal) {
        Some(goal) if goal.range.intersection(range).is_some() => {
            Err(Error::OtherRestore { range: goal.range, version: goal.version }.into())
        }
        _ => Ok(()),
    }
}

/// What an operator must know of the cluster's unfinished restore, if it has one.
pub async fn describe_unfinished(database: &Database) -> Result<Option<String>> {
    let describe = |Unfinished { goal: Goal { range, version, .. }, is_running }| {
        let state = match is_running {
            true => "is running. Keep applications away from those keys",
            false => {
                "was CUT SHORT, and those keys are half written. Run its command again to resume \
                 it, or give it up with `ledgerline restore --abandon`"
            }
        };
        format!("A restore of {range} as of version {version} {state}.")
    };
    Ok(restore::unfinished(database).await?.map(describe))
}
