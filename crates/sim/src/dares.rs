//! Taking status at its word, at the end of a run: whatever it says can be removed or lost, is.
//!
//! Storms do that too, but a disk's trouble passes before they lose more, and nothing in them depends
//! on a hold, since a feed may always be too far behind. Here the cluster is calm, and has no excuse.

use std::{rc::Rc, time::Duration};

use ledgerline_client::ChangeFeedError;
use ledgerline_protocol::{KeyRange, messages::control::Configure, status::Status};
use ledgerline_runtime::probe;

use crate::{
    change_feed,
    cluster::{Cluster, Machine},
    story::{Story, TIME_LIMIT},
    world::DiskTrouble,
};

const HOLD: &str = "dare";
/// The hold is released if the logs are not called safe to remove in this time.
const HELD_MAX: Duration = Duration::from_secs(25);
/// Long enough for a node to test its disk twice, and for status to hear of it.
const NOTICE: Duration = Duration::from_secs(8);
/// Somewhat more than the longest pause that is promised.
const OUTAGE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
pub enum Dare {
    /// The logs' machines are excluded while a hold needs them, and destroyed once that is safe.
    RemoveHeldLogs,
    /// One machine's disks go bad, and then as many others fail as can be survived.
    FailBesideBadDisks,
}

impl Dare {
    pub async fn play(self, cluster: &Rc<Cluster>, story: &Story) -> Result<(), String> {
        // Status cannot know of corruption that nobody has read.
        if cluster.nodes().iter().any(|node| node.drive.borrow().is_corrupt()) {
            return Ok(());
        }
        story.heal().await?;
        tracing::info!(dare = ?self, "DARE");
        match self {
            Self::RemoveHeldLogs => {
                let removal = remove_held_logs(cluster, story);
                story.within(3 * TIME_LIMIT, "let its logs be replaced", removal).await?
            }
            Self::FailBesideBadDisks => fail_beside_bad_disks(cluster, story).await,
        }
    }
}

async fn remove_held_logs(cluster: &Rc<Cluster>, story: &Story) -> Result<(), String> {
    let (operator, database) = (&story.operator, &story.operator.database);
    let Some(view) = database.view().get() else { return Ok(()) };
    let team = view.cluster_state.generation.iter().flat_map(|it| &it.logs.teams[0]);
    let old: Vec<_> = team.filter_map(|log| cluster.machine_at(&log.address)).collect();
    for machine in &old {
        cluster.add_machine(&Vec::from_iter(machine.nodes.iter().map(|node| node.class)));
    }
    story.heal().await?;

    let saved = database.run(|tx| tx.read_version()).await.map_err(|it| it.to_string())?;
    database.hold_changes(HOLD, saved).await.map_err(|error| error.to_string())?;
    story.commit().await;
    let names = Vec::from_iter(old.iter().map(|machine| machine.name.clone()));
    while !operator.configure(Configure::Exclude(names.clone())).await {
        operator.look_again().await;
    }
    let is_safe = |status: &Status| names.iter().all(|name| status.safe_to_remove.contains(name));
    let drained = async || {
        while operator.with_status(is_safe) != Some(true) {
            operator.look_again().await;
        }
    };
    if story.within(HELD_MAX, "drain", drained()).await.is_err() {
        probe("dare: an exclusion waited for a hold");
        // The storm's follower has left its hold too, which the cluster may keep for an hour.
        let is_kept = cluster.scenario.settings.hold_limit > TIME_LIMIT;
        for hold in [HOLD].into_iter().chain(is_kept.then_some(change_feed::HOLD)) {
            database.release_changes(hold).await.map_err(|error| error.to_string())?;
        }
        return story.within(TIME_LIMIT, "drain machines that no hold needs", drained()).await;
    }
    old.iter().for_each(|machine| cluster.destroy(machine));
    probe("dare: removed the logs of a hold");

    match database.hold_changes(HOLD, saved).await {
        Err(ChangeFeedError::Hold(_)) => Ok(()),
        _ => {
            let mut feed = database.changes(KeyRange::USER, saved);
            let changes = story.within(OUTAGE, "serve a feed that has a hold", feed.next()).await?;
            changes.map(drop).map_err(|error| format!("a feed that has a hold failed: {error}"))
        }
    }
}

async fn fail_beside_bad_disks(cluster: &Rc<Cluster>, story: &Story) -> Result<(), String> {
    let (rng, operator) = (&cluster.rng, &story.operator);
    let machines: Vec<Rc<Machine>> = rng.sample(cluster.machines(), usize::MAX);
    let (bad, others) = machines.split_first().expect("a cluster has machines");
    let trouble = rng.pick(&[
        DiskTrouble::Slow(rng.millis(1500.0, 10_000.0)),
        DiskTrouble::Slow(Duration::from_hours(1)),
        DiskTrouble::Failing(1.0),
        DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes / 2),
    ]);
    bad.nodes.iter().for_each(|node| node.drive.borrow().set_trouble(Some(trouble)));
    cluster.sleep(NOTICE).await;
    operator.look_again().await;
    let survivable =
        operator.with_status(|it| it.failures_survivable_without_snapshots).unwrap_or(0) as usize;
    tracing::info!(?bad, ?trouble, survivable, victims = ?others[..survivable], "failing");
    if survivable == 0 {
        return Ok(());
    }
    others[..survivable].iter().for_each(|machine| cluster.cut_power(machine));
    probe("dare: lost machines beside a bad disk");
    story.demand_progress(cluster.sleep(OUTAGE)).await
}
