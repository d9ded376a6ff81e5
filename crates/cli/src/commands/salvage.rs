//! `ledgerline salvage`: the stores that nodes have set aside, because they have rows that were written off,
//! and the commits in their logs that a forced recovery has dropped.

use std::{
    io::{self, BufWriter, Write},
    pin::pin,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt};
use ledgerline_client::{
    Database,
    admin::{Loaded, SetAsideLog, SetAsideStore},
};
use ledgerline_protocol::{
    Address, KeyRange,
    messages::{
        log::{Batch, ChunkedCommit},
        storage::StoreHoldings,
    },
    status::{DroppedCommits, Role},
};
use serde_json::{Value, json};

use super::{ClusterArgs, changes::line, parse_address, range::RangeArgs};
use crate::{
    escape::Escaped,
    terminal::{Consent, say},
};

/// A longer list of a store's ranges is cut short.
const RANGES_SHOWN: usize = 5;

#[derive(Subcommand)]
pub enum Salvage {
    /// Name the stores that are set aside, and the keys that they have
    List(ClusterArgs),
    /// Print a store's written-off rows as JSON lines. In keys and values, \xNN stands for any byte
    Print {
        #[command(flatten)]
        store: StoreArgs,
        #[command(flatten)]
        range: RangeArgs,
        /// Also print its other rows, of which the cluster may have newer values
        #[arg(long)]
        all: bool,
    },
    /// Write a store's written-off rows back, except for keys that have a value now
    ///
    /// The rows are as they were when that store stopped. So a row that was deleted later comes back, and the
    /// command asks first.
    Load {
        #[command(flatten)]
        store: StoreArgs,
        #[command(flatten)]
        range: RangeArgs,
        #[command(flatten)]
        consent: Consent,
    },
    /// Erase a store for good
    Discard {
        #[command(flatten)]
        store: StoreArgs,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(Args)]
pub struct StoreArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The node that keeps the store
    #[arg(value_name = "HOST:PORT", value_parser = parse_address)]
    node: Address,
    /// The store's name, such as kept-1, or `log` for the commits that a forced recovery dropped
    name: String,
}

impl StoreArgs {
    fn log(&self) -> Option<SetAsideLog> {
        (self.name == DroppedCommits::NAME).then(|| SetAsideLog { node: self.node.clone() })
    }

    async fn find(&self) -> Result<(Database, SetAsideStore, StoreHoldings)> {
        let (Self { node, name, .. }, database) = (self, self.cluster.connect()?.database);
        let stores = SetAsideStore::list(database.rpc(), node).await?;
        let found = stores.into_iter().find(|(store, _)| store.name == *name);
        let (store, holds) = found.with_context(|| {
            format!("{node} has set aside no store named {name:?}: see `ledgerline salvage list`")
        })?;
        Ok((database, store, holds))
    }
}

impl Salvage {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(cluster) => list(&cluster).await,
            Self::Print { store, range, all } => match print(&store, &range, all).await {
                Err(error) if error.downcast_ref().is_some_and(super::changes::is_broken_pipe) => {
                    Ok(())
                }
                outcome => outcome,
            },
            Self::Load { store, range, consent } => {
                ensure!(
                    store.log().is_none(),
                    "a log cannot be loaded: use `ledgerline salvage print`"
                );
                let (range, (database, store, holds)) = (range.range()?, store.find().await?);
                let load = store.plan_load(&database, range).await?;
                describe(&store, &holds)?;
                say!(
                    "Loading it also brings back the rows that were deleted after it stopped, before \
                     the write-off or since. `ledgerline salvage print` shows its rows."
                )?;
                for SetAsideStore { node, name } in load.newer_stores() {
                    say!("{node} {name} is newer, and is read for the keys that both have.")?;
                }
                consent.ask("load")?;
                let loaded = load.carry_out(&database).await;
                let Loaded { written, present, differing, left_to, .. } =
                    loaded.context("not all rows were loaded: it is safe to try again")?;
                say!("Loaded {written} rows, and left out {present} whose keys have a value.")?;
                if differing > 0 {
                    say!(
                        "{differing} of those values differ from the store's. They were written \
                         since, or loaded from an older store before this one was back: compare \
                         with `ledgerline salvage print` before you discard it."
                    )?;
                }
                let later =
                    Vec::from_iter(left_to.iter().map(|it| format!("{} {}", it.node, it.name)));
                ensure!(
                    later.is_empty(),
                    "some rows were not loaded, since their keys were written off more than once, and \
                     may have newer values in {}: load that, and repeat this command. If its load names \
                     this store in turn, compare them with `ledgerline salvage print`, and discard the older",
                    later.join(" and ")
                );
                Ok(())
            }
            Self::Discard { store, consent } => {
                if let Some(log) = store.log() {
                    return discard_log(&store.cluster, &log, consent).await;
                }
                let (database, store, holds) = store.find().await?;
                describe(&store, &holds)?;
                say!("Discarding it erases those rows for good.")?;
                consent.ask("discard")?;
                store.discard(database.rpc()).await?;
                Ok(say!("Discarded {} on {}.", store.name, store.node)?)
            }
        }
    }
}

async fn list(cluster: &ClusterArgs) -> Result<()> {
    let cluster = cluster.connect()?;
    let (status, mut is_any) = (cluster.status().await?, false);
    let unheard = SetAsideStore::unasked(&status);
    let mut gaps = Vec::from_iter(unheard.iter().map(|(at, why)| format!("{at} {why}")));
    if !status.nodes.iter().any(|node| node.roles.contains(&Role::Controller)) {
        gaps.push("the cluster has no controller to name its nodes".into());
    }
    for node in status.nodes.iter().filter(|node| node.down_for.is_none()).cloned() {
        let address = &node.info.process.address;
        match node.report.dropped_commits {
            DroppedCommits::None => {}
            DroppedCommits::Unknown => gaps.push(format!("{address} has yet to read its log")),
            DroppedCommits::SetAside => {
                describe_log(address)?;
                is_any = true;
            }
        }
        if let Some(storage) = node.report.storage {
            for name in &storage.unknown_folders {
                say!(
                    "{address} has a folder storage/{name} that is not its own, and is never opened or erased"
                )?;
            }
            if storage.set_aside.is_empty() {
                continue;
            }
            for (store, holds) in SetAsideStore::list(cluster.database.rpc(), address).await? {
                describe(&store, &holds)?;
                is_any = true;
            }
        }
    }
    ensure!(gaps.is_empty(), "more may be set aside than is listed: {}", gaps.join(", "));
    if !is_any {
        say!("No store is set aside.")?;
    }
    Ok(())
}

fn describe(SetAsideStore { node, name }: &SetAsideStore, holds: &StoreHoldings) -> io::Result<()> {
    match holds.durable.version {
        version if version.0 == 0 => say!("{node} {name}, of unknown age, may have rows in:")?,
        version => say!("{node} {name}, at version {version}, has rows in:")?,
    }
    holds.ranges.iter().take(RANGES_SHOWN).try_for_each(|range| say!("  {range}"))?;
    match holds.ranges.len().saturating_sub(RANGES_SHOWN) {
        0 => Ok(()),
        more => say!("  and {more} more ranges"),
    }
}

async fn print(store: &StoreArgs, range: &RangeArgs, all: bool) -> Result<()> {
    if let Some(log) = store.log() {
        ensure!(range.range()? == KeyRange::USER, "a log is printed whole: leave out the range");
        return print_log(&store.cluster, &log).await;
    }
    let (range, (database, store, _)) = (range.range()?, store.find().await?);
    let mut pages = pin!(match all {
        true => store.all_rows(database.rpc(), range).left_stream(),
        false => store.written_off_rows(database.rpc(), range).right_stream(),
    });
    let mut out = BufWriter::new(io::stdout());
    while let Some(rows) = pages.try_next().await? {
        for (key, value) in rows {
            let [key, value] = [&key, &value].map(|bytes| Escaped(bytes).unquoted());
            writeln!(out, "{}", json!({"key": key, "value": value}))?;
        }
    }
    Ok(out.flush()?)
}

fn describe_log(node: &Address) -> io::Result<()> {
    say!("{node} {} has commits that a forced recovery dropped", DroppedCommits::NAME)
}

async fn discard_log(cluster: &ClusterArgs, log: &SetAsideLog, consent: Consent) -> Result<()> {
    let (cluster, node) = (cluster.connect()?, &log.node);
    let nodes = cluster.status().await?.nodes;
    let found = nodes.iter().find(|it| it.info.process.address == *node && it.down_for.is_none());
    ensure!(
        found.is_some_and(|it| it.report.dropped_commits == DroppedCommits::SetAside),
        "the cluster has no log set aside at {node}: see `ledgerline salvage list`"
    );
    describe_log(node)?;
    say!("Discarding it erases those commits for good.")?;
    consent.ask("discard")?;
    log.discard(cluster.database.rpc()).await?;
    Ok(say!("Discarded the dropped commits on {node}.")?)
}

async fn print_log(cluster: &ClusterArgs, log: &SetAsideLog) -> Result<()> {
    let database = cluster.connect()?.database;
    let (mut pages, mut out) = (pin!(log.batches(database.rpc())), BufWriter::new(io::stdout()));
    while let Some(batches) = pages.try_next().await? {
        batches.iter().flat_map(lines).try_for_each(|line| writeln!(out, "{line}"))?;
    }
    Ok(out.flush()?)
}

/// As `ledgerline changes` prints them, but a large commit's chunks may be in other logs.
fn lines(Batch { batch_id, mutations, chunked_commit, .. }: &Batch) -> Vec<Value> {
    let (version, mut lines) = (batch_id.version, Vec::new());
    match chunked_commit {
        Some(ChunkedCommit::Chunk { first, mutations }) => {
            lines.extend(mutations.iter().map(|it| line(version, it)));
            lines.iter_mut().for_each(|it| it["chunk_of"] = json!(first.version));
        }
        Some(ChunkedCommit::Delivery { first }) => {
            lines.push(json!({"version": version, "op": "commit_chunks", "of": first.version}))
        }
        None => {}
    }
    lines.extend(mutations.iter().map(|it| line(version, it)));
    lines
}
