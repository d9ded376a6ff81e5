//! `ledgerline status`, for people and for programs.

pub mod json;
mod text;
mod zones;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use ledgerline_protocol::{
    limits::{COPIES, failures_survivable_max},
    status::{NodeStatus, Problem, Status},
};
pub use text::Report;

use super::{Cluster, ClusterArgs, is_refusal};
use crate::console::{Progress, print, say};

const POLL: Duration = Duration::from_millis(250);
/// The controller's news can be a second old, so one good answer proves little.
const HEALTHY_POLLS: u32 = 6;
/// A storage server that is further behind than this serves no reads.
const LAG_MAX: Duration = Duration::from_secs(1);
/// A disk is nearly full with less than so many times the reserve free.
const DISK_LOW_RESERVES: u64 = 4;

#[derive(Args)]
pub struct ShowStatus {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// First wait until the cluster is healthy, and has been for a moment
    #[arg(long)]
    wait: bool,
    /// Fail if that takes longer than this
    #[arg(long, requires = "wait", value_name = "TIME", default_value = "10min")]
    #[arg(value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl ShowStatus {
    /// Fails if the cluster is unavailable, or did not become healthy in the time that it was given.
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let mut waited = Ok(());
        if self.wait {
            match tokio::time::timeout(self.timeout, wait_until_healthy(&cluster)).await {
                Ok(outcome) => outcome?,
                Err(_) => {
                    let timeout = humantime::format_duration(self.timeout);
                    waited = Err(anyhow!("the cluster did not become healthy within {timeout}"));
                }
            }
        }
        let answer = cluster.status().await;
        match &answer {
            Ok(status) if self.json => say!("{:#}", json::status(status))?,
            Ok(status) => print(Report(status))?,
            Err(error) if self.json => {
                let (waiting_for, unheard) = (Some(format!("{error:#}")), cluster.file.seeds);
                let status = Status { waiting_for, unheard, ..Status::default() };
                say!("{:#}", json::status(&status))?;
            }
            Err(_) => {}
        }
        ensure!(answer?.available, "the cluster is unavailable");
        waited
    }
}

async fn wait_until_healthy(cluster: &Cluster) -> Result<()> {
    let (mut progress, mut in_a_row) = (Progress::default(), 0);
    while in_a_row < HEALTHY_POLLS {
        let trouble = match cluster.status().await {
            Ok(status) => (!is_healthy(&status)).then(|| Report(&status).verdict()),
            Err(error) if is_refusal(&error) => return Err(error),
            Err(error) => Some(format!("{error:#}")),
        };
        in_a_row = if trouble.is_some() { 0 } else { in_a_row + 1 };
        trouble.into_iter().for_each(|trouble| progress.show(format!("Waiting. {trouble}")));
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

fn is_rebuilding(node: &NodeStatus) -> bool {
    node.report.storage.as_ref().is_some_and(|storage| storage.is_rebuilding)
}

fn is_nearly_full(status: &Status, node: &NodeStatus) -> bool {
    node.report.disk_free_bytes / DISK_LOW_RESERVES < status.disk_reserve_bytes
}

/// Whether there is nothing for an operator to do, or to wait for, before stopping a machine.
fn is_healthy(status: &Status) -> bool {
    let in_trouble = |node: &NodeStatus| {
        node.down_for.is_some()
            // A crowded machine keeps its data and its vote, so stalls are only pointed out.
            || node.problem.is_some_and(|problem| problem != Problem::Stalls)
            || node.report.disk_error.is_some()
            || is_nearly_full(status, node)
            || is_rebuilding(node)
            || is_lagging(status, node)
    };
    status.available
        && status.waiting_for.is_none()
        && status.failures_survivable >= failures_survivable_max(machines_included(status))
        && status.distribution.as_ref().is_some_and(|map| map.copies_min as usize >= COPIES)
        && status.unheard.is_empty()
        && !status.nodes.iter().any(|node| in_trouble(node) && !is_excluded(status, node))
}

fn machines_included(status: &Status) -> usize {
    let nodes = status.nodes.iter().filter(|node| !is_excluded(status, node));
    BTreeSet::from_iter(nodes.map(|node| &node.info.process.machine)).len()
}

pub fn role_names(node: &NodeStatus) -> Vec<String> {
    node.roles.iter().map(|role| format!("{role:?}").to_lowercase()).collect()
}

fn is_lagging(status: &Status, node: &NodeStatus) -> bool {
    lag(status, node).is_some_and(|lag| lag > LAG_MAX)
}

pub fn is_excluded(status: &Status, node: &NodeStatus) -> bool {
    status.configuration.excluded.contains(&node.info.process.machine)
}

/// The least by which a storage server that holds shards is behind the newest commit.
pub fn lag(status: &Status, node: &NodeStatus) -> Option<Duration> {
    /// Reports are up to a heartbeat old, which is no lag.
    const REPORT_AGE_VERSIONS: u64 = 1_100_000;
    let storage = node.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
    let newest = node.report.watermark.version.max(status.version.minus(REPORT_AGE_VERSIONS));
    Some(Duration::from_micros(newest.since(storage.applied.version)))
}
