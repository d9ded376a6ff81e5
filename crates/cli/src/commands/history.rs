//! `ledgerline history`: what an operator can do with a history that is superseded, or has a rival.

use std::{collections::BTreeSet, io, time::Duration};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use ledgerline_client::{
    admin::{Cleared, Histories, History, Refounding},
    founding,
};
use ledgerline_protocol::{
    Address, FoundingId, Relation, Standing, lineage::BranchPoint, status::Status,
};
use tokio::time::timeout;

use super::{Cluster, ClusterArgs, consent::Loss, parse_address, tenant::SUSPENSION};
use crate::terminal::say;

const AVAILABLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Subcommand)]
pub enum HistoryCommand {
    /// Show each history that the nodes know, whether it serves, and its nodes
    List(Nodes),
    /// Go on from a history that is superseded or has a rival, and stop the others. Their data is kept
    Choose(Change),
    /// Start such a history beside the one that serves, for commands that name it with --history
    ReadOut(Change),
}

#[derive(Args)]
pub struct Nodes {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// More nodes to ask, if the list misses some
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    others: Vec<Address>,
}

#[derive(Args)]
pub struct Change {
    /// The history, as `ledgerline history list` names it
    #[arg(value_parser = parse_id)]
    id: FoundingId,
    #[command(flatten)]
    nodes: Nodes,
    #[command(flatten)]
    loss: Loss,
}

impl HistoryCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(nodes) => Ok(list(&nodes.survey().await?.1)?),
            Self::Choose(change) => change.choose().await,
            Self::ReadOut(change) => change.read_out().await,
        }
    }
}

impl Nodes {
    async fn survey(&self) -> Result<(Cluster, Histories)> {
        let cluster = self.cluster.connect()?;
        let histories =
            Histories::survey(cluster.database.rpc(), &cluster.file, &self.others).await?;
        Ok((cluster, histories))
    }
}

impl Change {
    async fn choose(&self) -> Result<()> {
        let (cluster, histories) = self.nodes.survey().await?;
        let plan = Refounding::choose(&histories, &cluster.file, self.id)?;
        describe(&plan, &histories)?;
        for &other in &plan.branch().overruled {
            say!(
                "- History {other} stops, and all that only it has committed leaves the cluster. Its \
                 nodes keep their data: {}.",
                names(&histories.history(other))
            )?;
        }
        say!("- Applications are refused until they are restarted.\n- {SUSPENSION}")?;
        let cleared = self.loss.agree("switch histories", &plan, &cluster).await?;
        let id = carry_out(&plan, cleared, &cluster).await?;
        say!("The cluster commits again, as history {id}. Restart its applications.")?;
        advise_on_seeds(&plan, &self.nodes.cluster)
    }

    async fn read_out(&self) -> Result<()> {
        let (cluster, histories) = self.nodes.survey().await?;
        let plan = Refounding::read_out(&histories, self.id)?;
        describe(&plan, &histories)?;
        say!("- No other history changes, and no application can join this one.")?;
        let cleared = self.loss.agree("yes", &plan, &cluster).await?;
        let id = carry_out(&plan, cleared, &cluster).await?;
        say!(
            "It runs as history {id}. Read it with, for example, `ledgerline shell --history {id}`."
        )?;
        advise_on_seeds(&plan, &self.nodes.cluster)
    }
}

async fn carry_out(
    plan: &Refounding,
    cleared: Cleared<'_, Refounding>,
    cluster: &Cluster,
) -> Result<FoundingId> {
    let id = plan.cluster_state().founding.id;
    let late =
        || format!("done, but it is not available yet: see `ledgerline status --history {id}`");
    let work = cleared.carry_out(cluster.database.rpc(), &cluster.file);
    timeout(AVAILABLE_TIMEOUT, work).await.with_context(late)??;
    Ok(id)
}

fn describe(plan: &Refounding, histories: &Histories) -> io::Result<()> {
    let parent = histories.history(plan.branch().parent);
    say!(
        "History {} goes on from generation {}, under a new id:
- Its nodes restart: {}.
- If a node that is not among them knows a later generation, the commits of that are left out. So
  first start every node of this history.",
        plan.branch().parent,
        plan.cluster_state().ordinal(),
        names(&parent)
    )?;
    for machine in &plan.absent_logs {
        say!("- {machine} had a log, and is not among them. The history goes on without it.")?;
    }
    Ok(())
}

pub(super) fn advise_on_seeds(plan: &Refounding, arguments: &ClusterArgs) -> Result<()> {
    let seeds = arguments.load()?.0.seeds;
    if !plan.nodes().iter().any(|node| seeds.contains(node)) {
        say!("The cluster file names none of its nodes. Put {} first in it.", plan.nodes()[0])?;
    }
    Ok(())
}

/// Connects to the history that the seeds lead to. If they are all down or stopped, it looks for the
/// one in service among the nodes that they name, and at `others`.
pub(super) async fn connect_in_service(
    arguments: &ClusterArgs,
    others: &[Address],
) -> Result<Cluster> {
    let cluster = arguments.connect()?;
    _ = cluster.status().await;
    match find_beyond_seeds(&cluster, others).await {
        Some((id, nodes)) => arguments.connect_to(Some(id), &nodes),
        None => Ok(cluster),
    }
}

/// The history in service and its nodes, if `cluster` has asked its seeds and found none to join.
async fn find_beyond_seeds(
    cluster: &Cluster,
    others: &[Address],
) -> Option<(FoundingId, Vec<Address>)> {
    let rpc = cluster.database.rpc();
    if rpc.founding().is_some() {
        return None;
    }
    let histories = Histories::survey(rpc, &cluster.file, others).await.ok()?;
    let History { standing, nodes } = histories.in_service()?;
    Some((standing.founding.id, nodes.iter().map(|it| it.info.process.address.clone()).collect()))
}

fn list(histories: &Histories) -> io::Result<()> {
    let all = histories.all();
    for history in &all {
        let founding = &history.standing.founding;
        let opponents = history.standing.stopped_by.iter().map(|it| match founding.compare(it) {
            Relation::Rival => format!("a rival of {}", it.id),
            _ => format!("superseded by {}", it.id),
        });
        let state = match Vec::from_iter(opponents).join(", ") {
            reasons if !reasons.is_empty() => format!("stopped, {reasons}"),
            _ if founding.is_read_out() => "read out".into(),
            _ => "in service".into(),
        };
        say!("{}  {state}", founding.id)?;
        match founding.branches.last().map(|branch| (branch.parent, branch.point)) {
            Some((parent, BranchPoint::At(end))) => {
                say!("  branched from {parent} after version {}", end.version)?
            }
            Some((parent, _)) => say!("  branched from {parent}")?,
            None => {}
        }
        if let Some(cluster_state) = history.cluster_state() {
            say!("  generation {}", cluster_state.ordinal())?;
        }
        say!("  nodes: {}", names(history))?;
    }
    let is_idle = |it: &Standing| !it.stopped_by.is_empty() || it.founding.is_read_out();
    if all.iter().any(|it| is_idle(&it.standing) && !it.nodes.is_empty()) {
        say!(
            "
A history that is not in service keeps its data.
- To see that data: ledgerline history read-out ID, and then any command with --history
- To go on from it, and stop the others: ledgerline history choose ID
- To give it up: stop its nodes, erase their data folders, and start them. They join as new ones."
        )?;
    }
    Ok(())
}

/// The step for `status`, if the seeds are stopped and the history in service runs elsewhere.
pub(super) async fn step_for_stopped_seeds(cluster: &Cluster) -> Option<String> {
    let (id, nodes) = find_beyond_seeds(cluster, &[]).await?;
    Some(format!(
        "History {id} has nodes at {}, but none of those in the cluster file answers for it, so new \
         clients cannot find it. Put some of them first in that file, and run this again.",
        Vec::from_iter(nodes.iter().map(Address::as_str)).join(", ")
    ))
}

/// The nodes that `status` misses because they run a history that is superseded or read out.
pub(super) async fn find_stopped_nodes(cluster: &Cluster, status: &Status) -> Vec<Address> {
    let rpc = cluster.database.rpc();
    let own = rpc.cluster_identity().standing().map(|it| it.founding);
    let Some(own) = own.filter(|it| !it.former_addresses.is_empty()) else { return Vec::new() };
    let mut missing = BTreeSet::from_iter(own.former_addresses.iter().chain(&status.unheard));
    for node in &status.nodes {
        match node.down_for {
            Some(_) => missing.insert(&node.info.process.address),
            None => missing.remove(&node.info.process.address),
        };
    }
    let mut found = founding::survey(rpc, &Vec::from_iter(missing.into_iter().cloned())).await;
    found.retain(|_, Standing { founding, .. }| {
        own.compare(founding) == Relation::Superseded
            || founding.is_read_out() && founding.id != own.id
    });
    found.into_keys().collect()
}

fn names(history: &History) -> String {
    let nodes = history.nodes.iter().map(|node| &node.info.process);
    let names = Vec::from_iter(nodes.map(|it| format!("{} (machine {})", it.address, it.machine)));
    if names.is_empty() { "none answers".into() } else { names.join(", ") }
}

pub fn parse_id(text: &str) -> Result<FoundingId, &'static str> {
    let id = u64::from_str_radix(text, 16).ok().map(FoundingId);
    id.filter(|id| id.to_string() == text)
        .ok_or("expected the 16 hex digits of `ledgerline history list`")
}
