//! `ledgerline salvage`: the stores that nodes have set aside, because they have rows that were written off.

use std::{
    io::{self, BufWriter, Write},
    pin::pin,
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt};
use ledgerline_client::{
    Database,
    admin::{Loaded, SetAsideStore},
};
use ledgerline_protocol::{Address, messages::storage::StoreHoldings};
use serde_json::json;

use super::{ClusterArgs, parse_address, range::RangeArgs};
use crate::{
    escape::Escaped,
    terminal::{Consent, note, say},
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
    /// The rows are as they were when that store stopped. So a row that was deleted later comes back.
    Load {
        #[command(flatten)]
        store: StoreArgs,
        #[command(flatten)]
        range: RangeArgs,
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
    /// The store's name, such as kept-1
    name: String,
}

impl StoreArgs {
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
            Self::Load { store, range } => {
                let (range, (database, store, _)) = (range.range()?, store.find().await?);
                let loaded = store.load(&database, range).await;
                let Loaded { written, present } =
                    loaded.context("not all rows were loaded: it is safe to try again")?;
                Ok(say!("Loaded {written} rows, and left out {present} whose keys have a value.")?)
            }
            Self::Discard { store, consent } => {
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
    let mut is_any = false;
    for node in cluster.status().await?.nodes {
        let address = &node.info.process.address;
        if node.down_for.is_some() {
            note(format_args!("{address} is down, and may have more"));
        } else if let Some(storage) = node.report.storage {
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
