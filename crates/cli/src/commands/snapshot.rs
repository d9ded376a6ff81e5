//! `ledgerline snapshot`: versions that stay readable for hours.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use ledgerline_protocol::snapshots::check_name;
use serde_json::{Value, json};

use super::{ClusterArgs, range::RangeArgs, status::snapshots};
use crate::terminal::say;

#[derive(Subcommand)]
pub enum Snapshot {
    /// Keep the data readable as it is now
    Create(Create),
    /// Show each snapshot's version, age and disk space
    List(List),
    /// End a snapshot now, and free its disk space
    Delete(Delete),
}

#[derive(Args)]
pub struct Create {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Letters, digits and any of -_.:
    #[arg(value_parser = |name: &str| check_name(name).map(|()| name.to_owned()))]
    name: String,
    /// Delete it after this long
    #[arg(long, default_value = "6h", value_name = "TIME", value_parser = crate::units::duration)]
    keep: Duration,
    #[command(flatten)]
    range: RangeArgs,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Also those that have lately ended, and why
    #[arg(long)]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Delete {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Its name, or the version of one that has none
    name: String,
}

impl Snapshot {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Create(command) => command.run().await,
            Self::List(command) => command.run().await,
            Self::Delete(command) => command.run().await,
        }
    }
}

impl Create {
    async fn run(self) -> Result<()> {
        let (range, name) = (self.range.for_snapshot()?, &self.name);
        let database = self.cluster.connect_to_change().await?;
        let version = database.create_snapshot(name, range, self.keep).await?.version().0;
        if self.json {
            let seconds = self.keep.as_secs_f64();
            return Ok(say!(
                "{:#}",
                json!({"name": name, "version": version, "expires_in_seconds": seconds})
            )?);
        }
        let (keys, keep) = (self.range, humantime::format_duration(self.keep));
        Ok(say!("The snapshot `{name}` has {keys} at version {version}, and is kept for {keep}.")?)
    }
}

impl List {
    async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let (status, mut all) = (cluster.status().await?, cluster.database.snapshots().await?);
        all.retain(|listed| self.all || listed.snapshot.ended.is_none());
        if self.json {
            return Ok(say!(
                "{:#}",
                Value::from_iter(all.iter().map(|it| snapshots::json(&status, it)))
            )?);
        } else if all.is_empty() {
            say!("There are no snapshots.")?;
        }
        Ok(all.iter().try_for_each(|it| say!("{}", snapshots::describe(&status, it)))?)
    }
}

impl Delete {
    async fn run(self) -> Result<()> {
        let database = self.cluster.connect_to_change().await?;
        let mut all = Vec::from_iter(database.snapshots().await?.into_iter().map(|it| it.snapshot));
        all.retain(|it| snapshots::label(it) == self.name && it.ended.is_none());
        ensure!(!all.is_empty(), "there is no snapshot `{}`", self.name.escape_debug());
        database.delete_snapshot(all[0].id).await?;
        Ok(say!("Deleted {}.", all[0])?)
    }
}
