//! `ledgerline restore`: has a cluster load a backup, shows how far it has got, or gives that up.

use std::{
    io::{self, IsTerminal},
    num::NonZeroU32,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use ledgerline_backup::{
    Error, job,
    restore::{self, Leftovers, Moment, Phase, Precedent, Request, Sizes, Status, Trouble},
};
use ledgerline_client::{Database, Options};
use ledgerline_protocol::{Key, KeyRange, Version};
use serde_json::{Value, json};

use super::{
    ClusterArgs, backup,
    range::{RangeArgs, parse_key},
};
use crate::{
    escape::Escaped,
    terminal::{Consent, Progress, note, say},
    units,
};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(after_help = "The cluster does the work, and goes on if this command is interrupted.")]
pub struct Restore {
    #[command(subcommand)]
    query: Option<Query>,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The backup: file:///folder or s3://bucket/prefix[?endpoint=URL&region=NAME]
    #[arg(long, value_name = "URL", value_parser = backup::parse_url)]
    #[arg(required_unless_present = "abandon")]
    from: Option<String>,
    #[command(flatten)]
    key: backup::KeyArgs,
    /// Restore the data as of this version [default: the newest]
    #[arg(long, value_name = "VERSION")]
    version: Option<u64>,
    /// Restore the data as of this time, with its zone: 2027-01-31T09:30:00Z or 2027-01-31T11:30:00+02:00
    #[arg(long, value_name = "TIME", conflicts_with = "version", value_parser = units::time)]
    time: Option<Duration>,
    #[command(flatten)]
    range: RangeArgs,
    /// Write the keys of --prefix with this prefix in its place
    #[arg(long, value_name = "KEY", requires = "prefix", conflicts_with_all = ["begin", "end"], value_parser = parse_prefix)]
    into_prefix: Option<Key>,
    /// Delete whatever the cluster has in those keys now
    #[arg(long)]
    overwrite: bool,
    /// The most nodes that work on it [default: all]
    #[arg(long, value_name = "COUNT")]
    workers: Option<NonZeroU32>,
    /// Restore nothing, but give up the unfinished restore or import of those keys, and clear what it has written
    #[arg(long, conflicts_with_all = ["from", "key_file", "version", "time", "overwrite", "into_prefix", "workers"])]
    abandon: bool,
    /// With --abandon, let applications read the keys half written. For a backup that is lost for good
    #[arg(long, requires = "abandon", conflicts_with = "from")]
    keep_partial: bool,
    #[command(flatten)]
    consent: Consent,
}

#[derive(Subcommand)]
enum Query {
    /// Show the unfinished restores, and the last few others
    Status {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

fn parse_prefix(text: &str) -> Result<Key> {
    let prefix = parse_key(text)?;
    ensure!(
        !prefix.is_empty() && KeyRange::USER.contains(&prefix),
        "keys under it could be the system's"
    );
    Ok(prefix)
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        match (&self.query, &self.from) {
            (Some(Query::Status { cluster, json }), _) => {
                show_statuses(&cluster.connect_available().await?, *json).await
            }
            (None, Some(from)) => self.restore(from).await,
            (None, None) => self.abandon().await,
        }
    }

    async fn restore(&self, from: &str) -> Result<()> {
        let request = Request {
            place: self.key.place(from)?,
            range: self.range.range()?,
            into_prefix: self.into_prefix.clone(),
            moment: match (self.version, self.time) {
                (Some(version), _) => Moment::Version(Version(version)),
                (None, Some(time)) => Moment::Time(time),
                (None, None) => Moment::Newest,
            },
            may_overwrite: self.overwrite,
            workers: self.workers,
            sizes: Sizes::default(),
        };
        let database = self.cluster.connect_as_operator().await?;
        let own_backup = job::status(&database).await?;
        let catalog = backup::load_catalog(&request.place).await?;
        if let Some(status) = own_backup.filter(|_| request.moment == Moment::Newest) {
            let advice = "the newest version cannot be restored: choose another with --version";
            status.check_catalog(&catalog, from).context(advice)?;
        }
        let has_tenants = async || {
            let system = database.with_options(Options::system());
            system.run(async |tx| Ok(!tx.tenants().await?.is_empty())).await
        };
        let may_get_tenants = request.range == KeyRange::USER && !has_tenants().await?;
        let keys = match &self.into_prefix {
            Some(prefix) => format!("{} into {}", self.range, KeyRange::prefix(prefix)),
            None => self.range.to_string(),
        };
        let target = self.into_prefix.as_deref().map_or(request.range.clone(), KeyRange::prefix);
        let is_locked = database.view().get().is_some_and(|view| {
            view.cluster_state.configuration.locks.held().any(|it| it.range.intersects(&target))
        });
        let was_empty = !is_locked && restore::has_no_rows(&database, &target).await;
        if self.overwrite && !was_empty && !restore::can_leave_mark(&database, &catalog).await {
            note(
                "The backup cannot be written to, so an expiry elsewhere will not know of this \
                 restore, and may delete its files after the keys have been cleared. Run none meanwhile.",
            );
            self.consent.ask("restore")?;
        }
        match restore::precedent(&database, &catalog, &request).await? {
            Some(Precedent::Reported) if self.overwrite => {
                note(format_args!(
                    "This restore has finished before. Doing it again erases what has been committed \
                     to {keys} since."
                ));
                if io::stdin().is_terminal() {
                    self.consent.ask("restore")?;
                }
            }
            Some(Precedent::Outdated { id, version }) => {
                let news = format!(
                    "the restore of {keys} as of version {version} has finished without its command. \
                     The keys or the backup may have changed since, and to restore anew erases later commits"
                );
                if io::stdin().is_terminal() {
                    note(format_args!("Note that {news}."));
                }
                // Without --overwrite, a new restore refuses keys that have data.
                if self.overwrite {
                    self.consent.ask("restore").context(news)?;
                }
                restore::mark_reported(&database, id).await?;
            }
            _ => {}
        }

        let (mut line, began) = (Progress::default(), Instant::now());
        let on_progress = |progress| match progress {
            restore::Progress::Chosen { version, time } => {
                let clearing = if self.overwrite { ", in place of what is there" } else { "" };
                _ = say!("Restoring {keys} as of {}{clearing}.", backup::moment(version, time));
                _ = say!(
                    "Interrupting this command does not stop it: `ledgerline restore --abandon` does."
                );
            }
            restore::Progress::Running(status) => {
                line.show(format!("It {}", describe_state(&status)))
            }
        };
        let outcome = restore::restore(&database, &catalog, &request, on_progress).await;
        drop(line);
        let restored = match outcome {
            Err(Error::EndsEarlier(end)) => {
                let time = catalog.time_of(end).await.unwrap_or_default();
                bail!("the backup ends earlier, at {}", backup::moment(end, time))
            }
            outcome => outcome?,
        };
        let moment = backup::moment(restored.version, restored.time);
        if restored.had_finished {
            return Ok(say!(
                "The restore of {keys} as of {moment} has finished without its command, and \
                 the keys are as it left them."
            )?);
        }
        if may_get_tenants && has_tenants().await.unwrap_or(false) {
            say!("Restored the backup's newest table of tenants: see `ledgerline tenant list`.")?;
            if super::tenant::are_suspended(&database).await.unwrap_or(false) {
                say!("{}", super::tenant::SUSPENSION)?;
            }
        }
        if may_get_tenants
            && let (Ok(stored), Ok(present)) = tokio::join!(catalog.tenants(), database.tenants())
        {
            for (name, tenant) in &stored.tenants {
                let mut starts = stored.starts.get(name).into_iter().flatten();
                if starts.any(|it| *it.1 > restored.version) && present.get(name) != Some(tenant) {
                    note(format_args!(
                        "The tenant `{name}` got rights after that version, to keys that then had \
                         rows. It lacks those rights until you run `ledgerline tenant set`."
                    ));
                }
            }
        }
        if restored.is_empty(&database, &target).await {
            let news = format!("the backup has no rows in {} as of {moment}", self.range);
            ensure!(!was_empty || request.range == KeyRange::USER, "nothing was restored: {news}");
            return Ok(say!("The keys are empty now, since {news}.")?);
        }
        Ok(say!(
            "{} {keys} as of {moment}, from {} of files, in {:.1} s.",
            if restored.was_resumed { "Resumed, and restored" } else { "Restored" },
            ByteSize(restored.bytes),
            began.elapsed().as_secs_f64(),
        )?)
    }

    async fn abandon(&self) -> Result<()> {
        let (range, database) = (self.range.range()?, self.cluster.connect_as_operator().await?);
        let wanted = if self.keep_partial { Leftovers::Kept } else { Leftovers::Cleared };
        Ok(match restore::abandon_with(&database, &range, wanted).await? {
            Some((it, Leftovers::Kept)) if it.phase == Phase::Writing => {
                say!("Gave up the restore. Keys in {} stay half written.", it.goal.target())
            }
            Some((it, Leftovers::Cleared)) if it.phase == Phase::Writing => {
                say!(
                    "Gave up the restore. Keys in {} were half written, and are cleared.",
                    it.goal.target()
                )
            }
            Some((it, _)) => {
                say!("Gave up the restore of {}. It had written nothing.", it.goal.target())
            }
            None => say!("No restore is unfinished in {}.", self.range),
        }?)
    }
}

async fn show_statuses(database: &Database, as_json: bool) -> Result<()> {
    let all = restore::statuses(database).await?;
    Ok(match as_json {
        true => say!("{:#}", json!({"restores": Value::from_iter(all.iter().map(status_json))})),
        false if all.is_empty() => say!("This cluster knows of no restore."),
        false => all.iter().try_for_each(|status| say!("{}", describe(status))),
    }?)
}

/// Scripts depend on these names: add to them, but change none.
fn status_json(status @ Status { restore, done, .. }: &Status) -> Value {
    let target = restore.goal.target();
    json!({
        "url": restore.place.url,
        "import": restore.is_import(),
        "begin": Escaped(&target.begin).unquoted(),
        "end": Escaped(&target.end).unquoted(),
        "version": restore.goal.version,
        "phase": format!("{:?}", restore.phase).to_lowercase(),
        "running": restore.is_running(),
        "bytes": restore.bytes,
        "phase_done": done,
        "phase_seconds_left": status.time_left().map(|left| left.as_secs_f64()),
        "trouble": restore.trouble.as_ref().map(|trouble| &trouble.why),
        "failure": restore.error().map(|error| error.to_string()),
    })
}

fn describe(status: &Status) -> String {
    let goal = &status.restore.goal;
    format!(
        "{} of {} as of version {} {}.",
        if status.restore.is_import() { "An import" } else { "A restore" },
        goal.target(),
        goal.version,
        describe_state(status)
    )
}

fn describe_state(status @ Status { restore, done, elapsed }: &Status) -> String {
    let advice = format!(
        "its command again{}, or give it up with `ledgerline restore --abandon`",
        if restore.is_import() { " with --overwrite" } else { "" }
    );
    let verb = match (restore.error(), restore.phase) {
        (Some(error), Phase::Writing) => {
            return format!(
                "was CUT SHORT, and those keys are half written: {error}. Run {advice}"
            );
        }
        (Some(error), _) => return format!("failed before it wrote anything: {error}"),
        (None, Phase::Finished) => return "is finished".into(),
        (None, _) if restore.is_import() => {
            return format!("is unfinished, and locks those keys. If it has died, run {advice}");
        }
        (None, Phase::Planning | Phase::Verifying) => "verified",
        (None, Phase::Writing) => "locked the keys, and written",
    };
    let bytes = restore.bytes as f64 * done;
    let mut text = format!("has {verb} {} of {}", ByteSize(bytes as u64), ByteSize(restore.bytes));
    if let Some(left) = status.time_left() {
        let rate = ByteSize((bytes / elapsed.as_secs_f64().max(0.1)) as u64);
        let left = humantime::format_duration(Duration::from_secs(left.as_secs() + 1));
        text += &format!(", at {rate}/s, with {left} left");
    }
    match &restore.trouble {
        Some(Trouble { why, needs_command: true }) => {
            format!(
                "{text}. Until the nodes can open the backup, only its command works on it: {why}"
            )
        }
        Some(Trouble { why, .. }) => format!("{text}. It is IN TROUBLE, and keeps trying: {why}"),
        None => text,
    }
}

async fn unfinished(database: &Database) -> Result<Vec<Status>> {
    Ok(restore::statuses(database)
        .await?
        .into_iter()
        .filter(|it| it.restore.is_unfinished())
        .collect())
}

/// What an operator must know of the cluster's unfinished restores, if it has any.
pub async fn describe_unfinished(database: &Database) -> Result<Option<String>> {
    let lines = Vec::from_iter(unfinished(database).await?.iter().map(describe));
    Ok((!lines.is_empty()).then(|| lines.join("\n")))
}
