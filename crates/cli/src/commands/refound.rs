//! `ledgerline readdress` and `force-recover`, which found a cluster again on its own data.

use std::{io, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use ledgerline_client::admin::{AdminError, Cleared, Refounding, WriteOff};
use ledgerline_protocol::{Address, KeyRange, status::Status};
use tokio::time::{error::Elapsed, sleep, timeout};

use super::{
    Cluster, ClusterArgs, consent::Loss, history, parse_address, status::unknown_folders,
    tenant::SUSPENSION,
};
use crate::{escape::Escaped, terminal::say};

const AVAILABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long storage servers get to come back from their restart, before their shards count as lost.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Readdress {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The new addresses of nodes that the cluster file does not name
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    nodes: Vec<Address>,
}

impl Readdress {
    pub async fn run(self) -> Result<()> {
        let cluster = history::connect_in_service(&self.cluster, &self.nodes).await?;
        let rpc = cluster.database.rpc();
        let plan = Refounding::readdress(rpc, &cluster.file, &self.nodes).await?;
        let cleared = Cleared::test(&plan, rpc, &cluster.file, &[]).await?;
        say!("Found every coordinator and log, so nothing is lost. The nodes restart.")?;
        in_time(cleared.carry_out(rpc, &cluster.file)).await?;
        in_time(until_available(&follow(&self.cluster, &plan)?)).await?;
        say!("The cluster is available. Restart its applications.")?;
        Ok(())
    }
}

#[derive(Args)]
pub struct ForceRecover {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Nodes that have changed addresses, and that the cluster file does not name
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    nodes: Vec<Address>,
    /// Also give up the shards of which running nodes have only parts. No row that is left is erased
    #[arg(long)]
    give_up_parts: bool,
    /// All nodes are at new addresses, and are no clone: whatever runs at the old ones is to stop
    #[arg(long)]
    moved: bool,
    #[command(flatten)]
    loss: Loss,
}

impl ForceRecover {
    pub async fn run(self) -> Result<()> {
        let mut cluster = history::connect_in_service(&self.cluster, &self.nodes).await?;
        let Status { is_quorum_lost, waiting_for, .. } = cluster.status().await?;
        if let (None, Some(reason)) = (cluster.database.rpc().founding(), waiting_for) {
            bail!(
                "no history that is in service was found: name its nodes after the command. Those in \
                 the cluster file are waiting for {reason}"
            );
        }
        if is_quorum_lost {
            let rpc = cluster.database.rpc();
            let mut plan = Refounding::force(rpc, &cluster.file, &self.nodes).await?;
            if self.moved {
                plan.confirm_move();
            }
            describe(&plan)?;
            let cleared = self.loss.agree("lose data", &plan, &cluster).await?;
            match in_time(cleared.carry_out(rpc, &cluster.file)).await {
                Err(late) if late.is::<Elapsed>() => {
                    return Err(with_obstacle(late, &follow(&self.cluster, &plan)?).await);
                }
                outcome => outcome?,
            }
            say!("The cluster commits again. Restart its applications.")?;
            cluster = follow(&self.cluster, &plan)?;
            _ = timeout(STORAGE_TIMEOUT, until_available(&cluster)).await;
        }
        let plan = match self.give_up_parts {
            true => WriteOff::plan_with_parts(&cluster.database, &cluster.file).await?,
            false => WriteOff::plan(&cluster.database, &cluster.file).await?,
        };
        let outcome = match plan {
            Some(plan) => {
                describe_write_off(&plan, &cluster.status().await?)?;
                let word = if plan.ranges().next().is_some() { "lose data" } else { "yes" };
                let cleared = self.loss.agree(word, &plan, &cluster).await?;
                in_time(cleared.carry_out(&cluster.database, &cluster.file)).await
            }
            None if is_quorum_lost => in_time(until_available(&cluster)).await,
            None => Err(anyhow!(
                "the cluster does not need a forced recovery, or none would help: \
                 see `ledgerline status`"
            )),
        };
        if let Err(error) = outcome {
            let obstacles = WriteOff::obstacles(&cluster.database, &cluster.file).await;
            let obstacles = Vec::from_iter(obstacles.iter().flatten().map(Address::as_str));
            let advice = match self.give_up_parts {
                true => {
                    "Some of those cannot say what they have. Let their stores open and catch up, \
                     and run this again. If a disk fails, keep it, and start its node on another"
                }
                false => {
                    "Save what can be read. To give up the rest, leave those nodes running, and \
                     run this again with --give-up-parts"
                }
            };
            ensure!(
                obstacles.is_empty(),
                "some keys have no whole copy, but a part of them may be left on {}. {advice}",
                obstacles.join(", ")
            );
            return Err(with_obstacle(error, &cluster).await);
        }
        say!("The cluster is available.")?;
        Ok(())
    }
}

/// A client of the history that `plan` has begun, which the cluster file may not lead to.
fn follow(arguments: &ClusterArgs, plan: &Refounding) -> Result<Cluster> {
    history::advise_on_seeds(plan, arguments)?;
    arguments.connect_to(Some(plan.cluster_state().founding.id), plan.nodes())
}

async fn in_time(work: impl Future<Output = Result<(), AdminError>>) -> Result<()> {
    let outcome = timeout(AVAILABLE_TIMEOUT, work).await;
    Ok(outcome.context("done, but the cluster is not available yet: see `ledgerline status`")??)
}

/// Adds why the cluster is unavailable, since no wait and no second try may change that.
async fn with_obstacle(error: anyhow::Error, cluster: &Cluster) -> anyhow::Error {
    match cluster.status().await {
        Ok(Status { available: false, waiting_for: Some(obstacle), .. }) => {
            let cure = match obstacle == Status::NO_SHARD_MAP {
                true => ". If all of those are gone for good, restore a backup into a new cluster",
                false => "",
            };
            anyhow!("{error}. It is waiting for {obstacle}{cure}")
        }
        _ => error,
    }
}

async fn until_available(cluster: &Cluster) -> Result<(), AdminError> {
    while !cluster.status().await.is_ok_and(|it| it.available && it.distribution.is_some()) {
        sleep(POLL).await;
    }
    Ok(())
}

fn describe_write_off(plan: &WriteOff, status: &Status) -> io::Result<()> {
    let keys = |KeyRange { begin, end }: &KeyRange| {
        format!("from \"{}\" up to \"{}\"", Escaped(begin), Escaped(end))
    };
    if plan.given_back().next().is_some() {
        say!("Former owners have kept all of these keys, and get them back:")?;
        plan.given_back().try_for_each(|(range, at)| say!("  {}, on {at}", keys(range)))?;
    }
    if plan.ranges().next().is_none() {
        return Ok(());
    }
    say!("No node that is up has a copy of these keys:")?;
    plan.ranges().try_for_each(|range| say!("  {}", keys(range)))?;
    for address in plan.salvageable() {
        say!("{address} may have some rows of them, but cannot serve them all.")?;
    }
    status.nodes.iter().filter_map(unknown_folders).try_for_each(|line| say!("{line}"))?;
    say!(
        "If the cluster goes on, they are lost, with all that is written to them until this command ends.
A node that has such rows, now or when it comes back, sets them aside for `ledgerline salvage`.
Indexes and counters elsewhere may still refer to them."
    )
}

fn describe(plan: &Refounding) -> io::Result<()> {
    let cluster_state = plan.cluster_state();
    say!(
        "The newest state that any node in reach knows is generation {}. If the cluster goes on from it:
- Every commit of a later generation is lost, although it was acknowledged. Nothing that is left
  can tell whether there were any. So are the last of this generation, if the logs that are left missed them.
- Keys whose three copies are all gone are lost. They are listed next, if there are any. If the shard
  map is among them, nothing can be served, and only a backup helps.
- {SUSPENSION}
- All nodes restart, and applications are refused until they are restarted too.",
        cluster_state.ordinal()
    )?;
    match plan.supersedes() {
        true => say!(
            "- A node with a later state or later commits stops, and keeps its data: see `ledgerline history`."
        )?,
        false => say!(
            "- This history shares no address with the one that serves the cluster's clients, so it counts as a
  clone. Any nodes that come back at the old addresses go on by themselves."
        )?,
    }
    for machine in &plan.absent_logs {
        say!("- {machine} has a log and does not answer. It is declared lost.")?;
    }
    say!("So first start every node that still has its data.")
}
