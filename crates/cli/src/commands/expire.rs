//! `ledgerline backup expire`: deletes a backup's old moments, after showing which.

use std::{
    io::{self, IsTerminal},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Args;
use ledgerline_backup::{Catalog, job, restore};
use ledgerline_client::{Database, Leaps, Options};
use ledgerline_protocol::Version;

use super::{
    ClusterArgs,
    backup::{Source, moment, print_windows},
};
use crate::terminal::{Consent, say};

/// A script needs no `--yes` to keep this much. Less is what a slip of the unit gives.
const KEEP_UNASKED_MIN: Duration = crate::units::DAY;

#[derive(Args)]
pub struct Expire {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    before: Cutoff,
    #[command(flatten)]
    consent: Consent,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Cutoff {
    /// Keep every moment of this much time before the backup's end, such as 7d
    #[arg(long, value_name = "TIME", value_parser = crate::units::retention)]
    keep: Option<Duration>,
    /// Keep this version and all after it
    #[arg(long, value_name = "VERSION")]
    before: Option<u64>,
}

impl Expire {
    pub async fn run(self) -> Result<()> {
        let (mut catalog, database) = self.source.load(ClusterArgs::connect_as_operator).await?;
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let mut before = match self.before.keep {
            Some(keep) => catalog.start_of_last(keep, now).await?,
            None => Version(self.before.before.expect("clap requires one of the two")),
        };
        if let (Some(database), Some(keep)) = (&database, self.before.keep) {
            let system = database.with_options(Options::system());
            let leaps = system.run(async |tx| Leaps::read(&tx).await).await?;
            // The readings of earlier releases miss a leap that came with a jump of the clock of the same size.
            before = before.min(leaps.count_back(catalog.newest()?, keep));
        }
        let before = spare_restores(database.as_ref(), &catalog, before).await?;
        let (kept, oldest) = (catalog.oldest_kept(before)?, *catalog.windows()[0].start());
        if oldest < kept {
            let clock = catalog.clock(Version(0)).await?;
            let [from, to] =
                [oldest, kept].map(|version| moment(version, clock.known_time_at(version)));
            say!("This deletes, for good, every moment from {from} until before {to}.")?;
            let is_routine = self.before.keep >= Some(KEEP_UNASKED_MIN);
            if !is_routine || io::stdin().is_terminal() {
                self.consent.ask("expire")?;
            }
        }
        // Not `before`: a snapshot that has been completed meanwhile would let more go than was shown.
        // And a restore may have begun while the operator was asked.
        let kept = spare_restores(database.as_ref(), &catalog, kept).await?;
        let deleted = catalog.expire_before(kept).await?;
        say!("Deleted {deleted} objects.")?;
        if let Some(database) = database {
            job::on_expired(&database, &catalog)
                .await
                .context("the expiry is done, but the cluster cannot be told")?;
        }
        print_windows(&catalog).await
    }
}

/// Lowers `before` as far as unfinished restores need.
async fn spare_restores(
    database: Option<&Database>,
    catalog: &Catalog,
    mut before: Version,
) -> Result<Version> {
    if let Some(database) = database
        && let Some(needed) =
            restore::oldest_needed(database, catalog).await?.filter(|it| *it < before)
    {
        say!("Version {needed} stays, for a restore that is unfinished.")?;
        before = needed;
    }
    if let Some((needed, mark)) = catalog.oldest_marked().await?.filter(|it| it.0 < before) {
        say!(
            "Version {needed} stays, for a restore. If that has been given up, delete `{mark}` in the backup."
        )?;
        before = needed;
    }
    Ok(before)
}
