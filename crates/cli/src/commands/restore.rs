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
    restore::{self, Moment, Request, Sizes},
};
use ledgerline_protocol::Version;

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
    from: String,
    /// Restore the data as of this version [default: the newest]
    #[arg(long, value_name = "VERSION")]
    version: Option<u64>,
    /// Restore the data as of this time, with its zone: 2027-01-31T09:30:00Z or 2027-01-31T11:30:00+02:00
    #[arg(long, value_name = "TIME", conflicts_with = "version", value_parser = units::time)]
    time: Option<Duration>,
    #[command(flatten)]
    range: RangeArgs,
    /// Delete whatever the cluster has in those keys now
    #[arg(long)]
    overwrite: bool,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let range = self.range.range()?;
        let catalog = backup::load_catalog(&self.from).await?;
        let moment = match (self.version, self.time) {
            (Some(version), _) => Moment::Version(Version(version)),
            (None, Some(time)) => Moment::Time(time),
            (None, None) => Moment::Newest,
        };
        let (sizes, scratch) = (Sizes::default(), Arc::new(Scratch::default()));
        let request = Request { range, moment, may_overwrite: self.overwrite, sizes, scratch };
        let database = self.cluster.connect_available().await?;

        let (mut line, began, mut first_write) = (Progress::default(), Instant::now(), None);
        let on_progress = |progress| match progress {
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
        let outcome = restore::restore(&database, &catalog, &request, on_progress).await;
        drop(line);
        // A version's time is only for the reader, so nothing fails for want of it.
        let moment = async |version| {
            backup::moment(&catalog.clock(version).await.unwrap_or_default(), version)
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
