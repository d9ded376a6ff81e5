//! `ledgerline changes`: prints a change feed as JSON lines.

use std::{
    io::{self, BufWriter, Write},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Args;
use ledgerline_client::{ChangeFeedError, Changes, Mutation, MutationKind, Position, Version};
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
    /// End once all commits up to this version are printed
    #[arg(long, value_name = "VERSION")]
    until: Option<u64>,
    /// Have the cluster keep what has not been printed, for up to an hour, under this name
    #[arg(long, value_name = "NAME")]
    hold: Option<String>,
    /// Only remove the hold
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

    async fn follow(self) -> Result<()> {
        let range = self.range.range()?;
        let database = self.cluster.connect_to_data().await?;
        if let Some(name) = self.hold.as_ref().filter(|_| self.release) {
            return Ok(database.release_changes(name).await?);
        }
        let present = database.run(|tx| tx.read_version()).await?;
        let after = self.after.unwrap_or(present.into());
        // The feed would say so too, but the hold comes first: a broken one tells why the feed fails.
        ensure!(after.version() <= present, ChangeFeedError::TooFarBehind(after.version()));
        if let Some(name) = &self.hold {
            database.hold_changes(name, after).await?;
        }
        let until = Version(self.until.unwrap_or(u64::MAX));
        let (mut feed, mut out) = (database.changes(range, after), BufWriter::new(io::stdout()));
        let mut position = feed.position().await?;
        let (mut last_checkpoint, mut has_news) = (None::<Instant>, false);
        loop {
            let through = position.version();
            let is_due = through >= until
                || last_checkpoint.is_none_or(|last| last.elapsed() >= CHECKPOINT_EVERY);
            if is_due || has_news {
                writeln!(out, "{}", json!({"position": position.to_string(), "through": through}))?;
                out.flush()?;
            }
            if is_due {
                last_checkpoint = Some(Instant::now());
                if let Some(name) = &self.hold {
                    database.hold_changes(name, position).await?;
                }
            }
            if through >= until {
                return Ok(());
            }
            let Changes { commits, through: reached, .. } = feed.next().await?;
            for commit in commits.iter().filter(|commit| commit.version <= until) {
                for mutation in commit.mutations.iter() {
                    writeln!(out, "{}", line(commit.version, mutation))?;
                }
            }
            has_news = !commits.is_empty();
            position = match reached <= until {
                true => feed.position().await?,
                false => database.position_at(until).await?,
            };
        }
    }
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
