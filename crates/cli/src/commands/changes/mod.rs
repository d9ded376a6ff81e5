//! `ledgerline changes`: prints a change feed as JSON lines.

mod output;
mod spool;

use std::{
    io,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use clap::Args;
use ledgerline_client::{
    ChangeFeed, ChangeFeedError, Changes, Database, HoldError, KeyRange, Mutation, MutationKind,
    Position, Version,
};
use ledgerline_protocol::{holds::FEED_PREFIX, messages::changes::Committed};
use output::FeedOutput;
use serde_json::{Value, json};
use spool::Spool;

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
    /// End once all commits up to this version are printed. A hold then stays at --after, until it is too old or the next run moves it
    #[arg(long, value_name = "VERSION")]
    until: Option<u64>,
    /// Have the cluster keep what has not been read, for up to an hour, under this name. If the hold exists, --after is needed
    #[arg(long, value_name = "NAME")]
    hold: Option<String>,
    /// Print the writes of a restore or an import as they come, which shows its keys half written [default: wait for its end]
    #[arg(long)]
    within_restores: bool,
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

    /// Opens the feed at a position that the cluster has accepted. Until then, no hold is placed or moved.
    async fn open(
        &mut self,
        database: &Database,
        range: KeyRange,
        spool: Spool,
    ) -> Result<ChangeFeed> {
        let present = database.run(|tx| tx.read_version()).await?;
        let after = self.after.unwrap_or(present.into());
        ensure!(after.version() <= present, ChangeFeedError::TooFarBehind(after.version()));
        if !self.within_restores && database.is_restore_stranded(&range, present).await? {
            eprintln!(
                "This site has stopped during a restore or an import, whose keys are shown half written."
            );
            self.within_restores = true;
        }
        let mut feed = match self.within_restores {
            true => database.changes_within_restores(range, after),
            false => database.changes(range, after).with_overflow(spool),
        };
        let accepted = feed.position().await;
        let Some(name) = &self.hold else { return Ok(accepted.map(|_| feed)?) };
        if let Err(error) = accepted {
            // A broken hold tells why the feed fails.
            bail!(database.broken_hold(name).await.map_or(error, Into::into));
        }
        if self.after.is_none() {
            match database.create_hold(name, after).await {
                Err(ChangeFeedError::Hold(old @ (HoldError::Exists(_) | HoldError::Broken(_)))) => {
                    bail!(
                        "{old}: pass the last position that its reader has saved to --after, or give up those changes with --release"
                    )
                }
                outcome => outcome?,
            }
        } else {
            database.hold_changes(name, after).await?;
        }
        Ok(feed)
    }

    async fn follow(mut self) -> Result<()> {
        let range = self.range.range()?;
        let database = self.cluster.connect_to_data().await?;
        if let Some(name) = self.hold.as_ref().filter(|_| self.release) {
            return release(&database, name).await;
        }
        let until = Version(self.until.unwrap_or(u64::MAX));
        let spool = Spool::default();
        let mut feed = self.open(&database, range.clone(), spool.clone()).await?;
        let start = feed.position().await?;
        let (mut out, mut position) = (FeedOutput::new(start), start);
        let mut is_done = start.version() >= until;
        let (mut last_checkpoint, mut has_news) = (None::<Instant>, false);
        // A job may keep all that it reads in memory until the command has ended.
        let mut holds_start = self.until.is_some();
        let mut refusal = None;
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
                    let handled = out.checkpoint(position)?;
                    if holds_start {
                        match database.hold_changes(name, start).await {
                            // The start is lost, but the next run still needs what follows this one.
                            Err(ChangeFeedError::Hold(HoldError::Broken(_))) => holds_start = false,
                            outcome => outcome?,
                        }
                    }
                    if !holds_start {
                        move_hold(&database, name, &range, handled).await?;
                    }
                }
            }
            if is_done {
                return refusal.map_or(Ok(()), Err);
            }
            let Changes { commits, through: reached, .. } = feed.next().await?;
            if reached > until && !self.within_restores {
                ensure!(
                    !database.was_restoring(&range, until).await?,
                    "a restore or an import had these keys half written at version {until}: go on from {position}, with --until {reached} or later"
                );
            }
            let spooled = (reached > through).then(|| spool.take()).into_iter().flatten();
            let mut last_printed = None;
            for commit in spooled.chain(commits.into_iter().map(Ok)) {
                let Committed { version, mutations } = commit?;
                if version <= until {
                    mutations.iter().try_for_each(|mutation| out.print(line(version, mutation)))?;
                    last_printed = Some(version);
                }
            }
            has_news = last_printed.is_some();
            position = match reached <= until {
                true => feed.position().await?,
                false => match database.position_at(until).await {
                    // A recovery has leapt over that version.
                    Err(ChangeFeedError::TooFarBehind(_)) => {
                        let last = match last_printed {
                            Some(last) => database.position_at(last).await?,
                            None => position,
                        };
                        refusal = Some(anyhow!(
                            "the cluster has leapt over version {until}, or no longer has it. All before it is printed: go on from {last}"
                        ));
                        last
                    }
                    outcome => outcome?,
                },
            };
            is_done = reached >= until;
        }
    }
}

/// The logs may have had no room for the hold while a restore was withheld. The feed has read on meanwhile, so the hold is placed
/// again once the reader has passed that.
async fn move_hold(database: &Database, name: &str, range: &KeyRange, to: Position) -> Result<()> {
    let outcome = database.hold_changes(name, to).await;
    if let Err(ChangeFeedError::Hold(HoldError::Broken(_))) = outcome
        && (database.run(async |tx| tx.restored_at(range).await).await? > Some(to.version())
            || database.was_restoring(range, to.version()).await?)
    {
        return Ok(());
    }
    Ok(outcome?)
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
