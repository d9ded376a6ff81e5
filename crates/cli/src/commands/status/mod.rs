//! `ledgerline status`, for people and for programs.

mod confinement;
pub mod json;
pub mod keepers;
mod misdials;
pub mod releases;
pub mod seeds;
pub mod snapshots;
pub mod standby;
mod text;
mod zones;

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use futures::future::OptionFuture;
use ledgerline_client::admin::{SiteAdmin, settled_status};
use ledgerline_protocol::status::{
    NodeStatus, Status,
    health::{
        has_bad_disk, has_damaged_log, is_excluded, is_healthy, is_lagging, is_nearly_full,
        is_rebuilding, is_starved, lag, machines_included, set_aside,
    },
};
pub use text::Report;

use super::{ClusterArgs, explain_silence, history, is_refusal};
use crate::terminal::{Progress, print, say};

const POLL: Duration = Duration::from_millis(250);
/// How many healthy answers in a row `--wait` wants. The controller's reports can be a second old,
/// so one proves little.
const HEALTHY_POLLS: u32 = 6;
/// How long to wait for the keys that tell of an unfinished restore. Status must work without storage.
const RESTORE_TIMEOUT: Duration = Duration::from_millis(500);
const HOLD_AGE_USUAL: Duration = Duration::from_secs(15);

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
    #[arg(value_parser = crate::units::duration)]
    timeout: Duration,
}

impl ShowStatus {
    /// Fails if the cluster is unavailable, or did not become healthy in the time that it was given.
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let (mut waited, mut healthy) = (Ok(()), None);
        if self.wait {
            let wait = wait_until_healthy(async || cluster.status().await);
            match tokio::time::timeout(self.timeout, wait).await {
                Ok(outcome) => healthy = Some(outcome?),
                Err(_) => {
                    let timeout = humantime::format_duration(self.timeout);
                    waited = Err(anyhow!("the cluster did not become healthy within {timeout}"));
                }
            }
        }
        let mut answer = match healthy {
            Some(status) => Ok(status),
            None => {
                settled_status(cluster.database.rpc(), &cluster.file).await.map_err(explain_silence)
            }
        };
        let last_seeds = match &mut answer {
            Ok(status) => seeds::withhold_last(&cluster, status).await,
            Err(_) => None,
        };
        let restore = match &answer {
            Ok(status) if status.available => {
                let read = super::restore::describe_unfinished(&cluster.database);
                tokio::time::timeout(RESTORE_TIMEOUT, read)
                    .await
                    .ok()
                    .and_then(Result::ok)
                    .flatten()
            }
            _ => None,
        };
        let sites = SiteAdmin::new(cluster.database.runtime(), (&cluster.file).into());
        let site = answer.as_ref().ok().and_then(|status| status.configuration.site.clone());
        let sites = OptionFuture::from(site.map(|site| sites.status_with(site))).await;
        match &answer {
            Ok(status) if self.json => {
                let mut json = json::status(status);
                json["standby"] =
                    sites.as_ref().map(|it| standby::json(it, it.site.dropped_stretches())).into();
                json["unfinished_restore"] = restore.into();
                say!("{json:#}")?
            }
            Ok(status) => {
                let keepers = keepers::describe(&cluster, status).await.into_iter();
                let stopped = history::find_stopped_nodes(&cluster, status).await;
                let mut steps = Report(status).next_steps_beside(&stopped);
                steps.extend(keepers.map(|(_, step)| step));
                steps.extend(history::step_for_stopped_seeds(&cluster).await);
                steps.extend(misdials::own_steps(cluster.database.rpc(), status).await);
                steps.extend(last_seeds.into_iter().chain(restore));
                print(std::fmt::from_fn(|f| Report(status).write(f, &steps)))?;
                let mut shown = sites.iter().filter(|it| it.site.is_paired());
                shown.try_for_each(|it| say!("\n{}", standby::describe(it)))?
            }
            Err(error) if self.json => {
                let (waiting_for, unheard) = (Some(format!("{error:#}")), cluster.file.seeds);
                let status = Status { waiting_for, unheard, ..Status::default() };
                say!("{:#}", json::status(&status))?;
            }
            Err(_) => {}
        }
        ensure!(answer?.is_fully_available(), "the cluster is unavailable");
        waited
    }
}

/// Returns the answer that ended the wait. A later one might fall into a recovery of a few milliseconds.
async fn wait_until_healthy(ask: impl AsyncFn() -> Result<Status>) -> Result<Status> {
    let (mut progress, mut in_a_row) = (Progress::default(), 0);
    loop {
        let trouble = match ask().await {
            Ok(status) if !is_healthy(&status) => Some(Report(&status).verdict()),
            Ok(status) if in_a_row + 1 == HEALTHY_POLLS => return Ok(status),
            Ok(_) => None,
            Err(error) if is_refusal(&error) => return Err(error),
            Err(error) => Some(format!("{error:#}")),
        };
        in_a_row = if trouble.is_some() { 0 } else { in_a_row + 1 };
        trouble.into_iter().for_each(|trouble| progress.show(format!("Waiting. {trouble}")));
        tokio::time::sleep(POLL).await;
    }
}

pub fn role_names(node: &NodeStatus) -> Vec<String> {
    node.roles.iter().map(|role| format!("{role:?}").to_lowercase()).collect()
}

/// The stores that a running node has set aside, in words, if there are any.
pub fn rows_set_aside(node: &NodeStatus) -> Option<String> {
    (node.down_for.is_none() && !set_aside(node).is_empty()).then(|| {
        format!(
            "{} keeps rows set aside in {}, and is not safe to remove until they are discarded: see \
             `ledgerline salvage list`.",
            node.info.process.address,
            set_aside(node).join(", ")
        )
    })
}

/// The folders that a running node cannot prove to be its own, in words, if there are any.
pub fn unknown_folders(node: &NodeStatus) -> Option<String> {
    let folders =
        &node.report.storage.as_ref().filter(|_| node.down_for.is_none())?.unknown_folders;
    (!folders.is_empty()).then(|| {
        format!(
            "{} has folders in `storage` that it will never serve or erase: {}. If one is its own \
             store, it may have the last copy of some keys: see \"A misplaced folder\" in the \
             runbooks. Move or delete them only once the cluster is healthy.",
            node.info.process.address,
            folders.join(", ")
        )
    })
}

/// The oldest hold, in words, if it is further behind than a reader that keeps up would leave it.
pub fn old_hold(status: &Status) -> Option<String> {
    let hold = status.distribution.as_ref()?.oldest_hold.as_ref()?;
    let is_old = hold.age > HOLD_AGE_USUAL;
    is_old.then(|| format!("the hold {:?} at version {}", hold.name, hold.version))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledgerline_protocol::status::Distribution;

    use super::*;

    #[tokio::test]
    async fn a_wait_ends_with_the_last_of_its_healthy_answers() {
        let asked = Cell::new(0);
        let ask = async || {
            asked.update(|count| count + 1);
            let distribution = Some(Distribution { copies_min: 3, ..Distribution::default() });
            let available = (2..2 + HEALTHY_POLLS).contains(&asked.get());
            Ok(Status { available, distribution, ..Status::default() })
        };
        assert!(is_healthy(&wait_until_healthy(ask).await.unwrap()));
        assert_eq!(asked.get(), 1 + HEALTHY_POLLS);
    }
}
