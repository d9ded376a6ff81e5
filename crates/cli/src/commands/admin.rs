//! The commands that found and reshape a cluster, all of which need an operator's certificate.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_client::admin::{self, AdminError};
use ledgerline_protocol::{Machine, messages::control::Configure, status::Status};
use tokio::time::sleep;

use super::{Cluster, ClusterArgs};
use crate::terminal::{Progress, say};

const POLL: Duration = Duration::from_millis(500);
/// How long `init` waits for nodes that are still starting, and then for the first generation.
const INIT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Succeed, and change nothing, if the cluster is founded already
    #[arg(long)]
    if_needed: bool,
}

impl Init {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let mut progress = Progress::default();
        let deadline = Instant::now() + INIT_TIMEOUT;
        while let Err(error) = admin::found(cluster.database.rpc(), &cluster.file).await {
            if self.if_needed && matches!(error, AdminError::AlreadyFounded) {
                drop(progress);
                return Ok(say!("Cluster {} is founded already.", cluster.file.id)?);
            }
            if !matches!(error, AdminError::Unreachable { .. }) || Instant::now() > deadline {
                return Err(error.into());
            }
            progress.show(format!("Waiting: {error}"));
            sleep(POLL).await;
        }
        let deadline = Instant::now() + INIT_TIMEOUT;
        while !cluster.status().await.is_ok_and(|status| status.available) {
            ensure!(
                Instant::now() < deadline,
                "founded, but not available: see `ledgerline status`"
            );
            progress.show("Founded. Waiting for the first generation".into());
            sleep(POLL).await;
        }
        drop(progress);
        say!("Cluster {} is founded and available.", cluster.file.id)?;
        if let (_, Some(_tls)) = self.cluster.load()?
            && let Some(outcome) = crate::files::require_tls(&self.cluster.cluster)
        {
            say!("{outcome}")?;
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct Exclude {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Machines, each by its name or by the address of one of its nodes
    #[arg(required = true, value_name = "MACHINE")]
    machines: Vec<String>,
    /// Return as soon as the exclusion is recorded
    #[arg(long)]
    no_wait: bool,
}

impl Exclude {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let machines = cluster.find_machines(&self.machines).await?;
        configure(&cluster, Configure::Exclude(machines.clone())).await?;
        say!("Excluded {}.", list(&machines))?;
        if self.no_wait {
            say!("`ledgerline status` says when it is safe to remove.")?;
            return Ok(());
        }
        say!("Waiting for roles and data to move. They go on moving if you press Ctrl-C.")?;
        let mut status = wait_until_drained(&cluster, &machines).await?;
        // The operator may have changed the file meanwhile.
        let cluster = Cluster { file: self.cluster.load()?.0, ..cluster };
        if let Some(step) = super::status::seeds::withhold_last(&cluster, &mut status).await {
            let is_safe = machines.iter().all(|it| status.safe_to_remove.contains(it));
            ensure!(is_safe, "drained, but not yet safe to remove. {step}");
        }
        say!("It is safe to remove {}.", list(&machines))?;
        Ok(())
    }
}

async fn wait_until_drained(cluster: &Cluster, machines: &[Machine]) -> Result<Status> {
    let mut progress = Progress::default();
    loop {
        match cluster.status().await {
            Ok(status) if machines.iter().all(|m| status.safe_to_remove.contains(m)) => {
                return Ok(status);
            }
            Ok(status) => {
                let excluded = machines.iter().all(|m| status.configuration.excluded.contains(m));
                ensure!(excluded || !status.available, "somebody has undone the exclusion");
                let mut keepers = super::status::keepers::describe(cluster, &status).await;
                keepers.retain(|(machine, _)| machines.contains(machine));
                let line = keepers.pop().map(|(_, line)| line);
                progress.show(line.unwrap_or_else(|| describe_drain(&status, machines)));
            }
            Err(error) => progress.show(format!("Waiting: {error}")),
        }
        sleep(POLL).await;
    }
}

fn describe_drain(status: &Status, machines: &[Machine]) -> String {
    if status.distribution.as_ref().is_some_and(|map| map.copies_min == 0) {
        return "Some shards have no copy, so no machine is safe to remove: see `ledgerline status`".into();
    }
    if let Some(keeper) = status.silent_keepers.iter().find(|it| machines.contains(&it.machine)) {
        return format!(
            "{} is down, and had a part of a snapshot or rows that were set aside. Start it, \
             or if the machine is gone for good, see `ledgerline declare-lost`",
            keeper.address
        );
    }
    if let Some(machine) = machines.iter().find(|it| status.has_snapshots_on(it)) {
        return format!(
            "{machine} has a part of a snapshot. Wait until that expires, or see `ledgerline snapshot delete`"
        );
    }
    // Do not print the reason: it may advise `declare-lost`, which must not be taken for a step of
    // an exclusion.
    if status.waiting_for.is_some() {
        return "The cluster is recovering. If this lasts, see `ledgerline status`".into();
    }
    let nodes = status.nodes.iter().filter(|node| machines.contains(&node.info.process.machine));
    if let Some(line) = nodes.clone().find_map(super::status::rows_set_aside) {
        return line;
    }
    let is_in_use = status.distribution.as_ref().is_none_or(|map| {
        map.servers_in_use.iter().any(|server| machines.contains(&server.machine))
    });
    if !is_in_use && nodes.clone().all(|node| node.roles.is_empty()) {
        return match super::status::old_hold(status) {
            Some(hold) => format!("Only old logs are left. They are needed for {hold}"),
            None => "Only old logs are left. They are kept for about half a minute".into(),
        };
    }
    let bytes = nodes.clone().filter_map(|node| Some(node.report.storage.as_ref()?.bytes)).sum();
    let roles: usize = nodes.map(|node| node.roles.len()).sum();
    let moves = status.distribution.clone().unwrap_or_default();
    format!(
        "Left: {}, roles: {roles}. Shards moving: {}, at {}/s",
        ByteSize(bytes),
        moves.shards_moving,
        ByteSize(moves.moved_bytes_per_second),
    )
}

#[derive(Args)]
pub struct Include {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Machines, each by its name or by the address of one of its nodes
    #[arg(required_unless_present = "all", value_name = "MACHINE")]
    machines: Vec<String>,
    /// Every excluded machine
    #[arg(long, conflicts_with = "machines")]
    all: bool,
}

impl Include {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let status = cluster.status().await?;
        let machines = match self.all {
            true => status.configuration.excluded,
            false => cluster.find_machines(&self.machines).await?,
        };
        configure(&cluster, Configure::Include(machines.clone())).await?;
        say!("Included {}.", if machines.is_empty() { "nothing".into() } else { list(&machines) })?;
        Ok(())
    }
}

#[derive(Args)]
pub struct ConfigureCounts {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// How many proxies, or `auto` to follow the load
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    proxies: Option<Count>,
    /// How many resolvers, or `auto`
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    resolvers: Option<Count>,
    /// How many teams of logs, or `auto`
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    log_teams: Option<Count>,
}

/// A number of roles, or `None` for automatic.
type Count = Option<u32>;

fn parse_count(text: &str) -> Result<Count, &'static str> {
    match text.parse() {
        Ok(count) if count > 0 => Ok(Some(count)),
        _ if text == "auto" => Ok(None),
        _ => Err("expected a number from 1 up, or `auto`"),
    }
}

impl ConfigureCounts {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let changes = [
            self.proxies.map(Configure::Proxies),
            self.resolvers.map(Configure::Resolvers),
            self.log_teams.map(Configure::LogTeams),
        ];
        for change in changes.into_iter().flatten() {
            configure(&cluster, change).await?;
        }
        let now = cluster.status().await?.configuration;
        let counts =
            [("proxies", now.proxies), ("resolvers", now.resolvers), ("log teams", now.log_teams)];
        for (name, count) in counts {
            say!("{name:<10} {}", count.map_or("auto".into(), |count| count.to_string()))?;
        }
        Ok(())
    }
}

async fn configure(cluster: &Cluster, change: Configure) -> Result<()> {
    Ok(admin::configure(cluster.database.rpc(), &cluster.file, change).await?)
}

fn list(machines: &[Machine]) -> String {
    machines.iter().map(Machine::as_str).collect::<Vec<_>>().join(", ")
}
