//! `ledgerline changes`: prints a change feed as JSON lines.

mod output;

use std::{
    io,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use clap::Args;
use ledgerline_client::{
    ChangeFeed, ChangeFeedError, Changes, Database, HoldError, KeyRange, Mutation, MutationKind,
    Position, Version,
};
use ledgerline_protocol::holds::FEED_PREFIX;
use output::FeedOutput;
use serde_json::{Value, json};

use super::{ClusterArgs, range::RangeArgs};
use crate::escape::Escaped;

/// How often the hold is moved, and how often a quiet feed says how far it is.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(after_help = "\
Each line is a mutation, or {\"position\": POSITION, \"through\": VERSION} once all up to that version are printed.
Save such a position, and pass it to --after to go on. In keys and values, \\xNN stands for any byte.")]
pub struct FollowChanges {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    range: RangeArgs,
    /// Begin with the first commit after this position. A bare version is taken to be this cluster's [default: the present]
    #[arg(long, value_name = "POSITION")]
    after: Option<Position>,
    /// End once all commits up to this version are printed. A hold then stays at --after, until the next run moves it
    #[arg(long, value_name = "VERSION")]
    until: Option<u64>,
    /// Have the cluster keep what has not been read, for up to an hour, under this name. If the hold exists, --after is needed
    #[arg(long, value_name = "NAME")]
    hold: Option<String>,
    /// Only remove the hold, and fail if there is none
    #[arg(long, requires = "hold")]
    release: bool,
}

impl FollowChanges {
    pub async fn run(self) -> Result<()> {
        match self.follow().await {
            Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => Ok(()),
            outcome => outcome,
        }
    }

    /// Opens the feed at a position that the cluster has accepted. Until then, a hold that exists is not moved.
    async fn open(&self, database: &Database, range: KeyRange) -> Result<ChangeFeed> {
        let present = database.run(|tx| tx.read_version()).await?;
        let after = self.after.unwrap_or(present.into());
        ensure!(after.version() <= present, ChangeFeedError::TooFarBehind(after.version()));
        let mut broken = None;
        if let Some(name) = &self.hold {
            match database.create_hold(name, after).await {
                Err(ChangeFeedError::Hold(old @ (HoldError::Exists(_) | HoldError::Broken(_))))
                    if self.after.is_none() =>
                {
                    bail!(
                        "{old}: pass the last position that its reader has saved to --after, or give up those changes with --release"
                    )
                }
                Err(ChangeFeedError::Hold(HoldError::Exists(_))) => {}
                Err(error @ ChangeFeedError::Hold(HoldError::Broken(_))) => broken = Some(error),
                outcome => outcome?,
            }
        }
        let mut feed = database.changes(range, after);
        // A broken hold tells why the feed fails.
        feed.position().await.map_err(|error| broken.unwrap_or(error))?;
        Ok(feed)
    }

    async fn follow(self) -> Result<()> {
        let range = self.range.range()?;
        let database = self.cluster.connect_to_data().await?;
        if let Some(name) = self.hold.as_ref().filter(|_| self.release) {
            return release(&database, name).await;
        }
        let until = Version(self.until.unwrap_or(u64::MAX));
        let mut feed = self.open(&database, range).await?;
        let start = feed.position().await?;
        let (mut out, mut position) = (FeedOutput::new(start), start);
        let mut is_done = start.version() >= until;
        let (mut last_checkpoint, mut has_news) = (None::<Instant>, false);
        loop {
            let through = position.version();
            let is_due =
                is_done || last_checkpoint.is_none_or(|last| last.elapsed() >= CHECKPOINT_EVERY);
            if is_due || has_news {
                out.print(json!({"position": position.to_string(), "through": through}))?;
                out.flush()?;
            }
            if is_due {
                last_checkpoint = Some(Instant::now());
                if let Some(name) = &self.hold {
                    // A job may keep all that it reads in memory until the command has ended.
                    let handled =
                        if self.until.is_some() { start } else { out.checkpoint(position)? };
                    database.hold_changes(name, handled).await?;
                }
            }
            if is_done {
                return Ok(());
            }
            let Changes { commits, through: reached, .. } = feed.next().await?;
            for commit in commits.iter().filter(|commit| commit.version <= until) {
                for mutation in commit.mutations.iter() {
                    out.print(line(commit.version, mutation))?;
                }
            }
            has_news = !commits.is_empty();
            position = match reached <= until {
                true => feed.position().await?,
                false => match database.position_at(until).await {
                    // A recovery has leapt over that version.
                    Err(ChangeFeedError::TooFarBehind(_)) => {
                        match commits.iter().rfind(|commit| commit.version <= until) {
                            Some(last) => database.position_at(last.version).await?,
                            None => position,
                        }
                    }
                    outcome => outcome?,
                },
            };
            is_done = reached >= until;
        }
    }
}

/// It also takes the name as `status` prints it.
async fn release(database: &Database, name: &str) -> Result<()> {
    for name in [name].into_iter().chain(name.strip_prefix(FEED_PREFIX)) {
        if database.release_existing_hold(name).await? {
            return Ok(());
        }
    }
    bail!("no change feed has a hold named `{}`", name.escape_debug())
}

pub fn is_broken_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}

/// Scripts depend on these names: add to them, but change none.
pub fn line(version: Version, Mutation { kind, key, operand }: Mutation) -> Value {
    use MutationKind::*;
    let [key, operand] = [key, operand].map(|bytes| Escaped(bytes).unquoted());
    let name = match kind {
        Set | SetVersionstampedKey | SetVersionstampedValue => {
            return json!({"version": version, "op": "set", "key": key, "value": operand});
        }
        Clear => return json!({"version": version, "op": "clear", "key": key}),
        ClearRange => {
            return json!({"version": version, "op": "clear_range", "key": key, "end": operand});
        }
        Add => "add",
        And => "and",
        Or => "or",
        Xor => "xor",
        AppendIfFits => "append_if_fits",
        Max => "max",
        Min => "min",
        ByteMin => "byte_min",
        ByteMax => "byte_max",
        CompareAndClear => "compare_and_clear",
    };
    json!({"version": version, "op": name, "key": key, "operand": operand})
}
