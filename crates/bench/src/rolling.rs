//! Every node is restarted in turn under load, as the operator's guide says to.

use std::{process::Stdio, time::Duration};

use anyhow::{Result, ensure};
use ledgerline_cli::local::Plan;
use tokio::{process::Command, time::Instant};

use crate::{job::Job, rig::Rig};

pub async fn run(nodes: usize, bytes: u64, rate: f64) -> Result<()> {
    let mut rig = Rig::start(|plan| Plan { nodes, tls: true, ..plan }).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    job.during(rate, async {
        job.saves_for(2).await;
        let usual = job.saves_for(5).await;
        println!("undisturbed: gap {:.0?}, {usual}", usual.gap);
        let (mut gap, mut failed) = (Duration::ZERO, 0);
        let mut restarted = Vec::new();
        while restarted.len() < nodes {
            // Roles flee to nodes that have had their turn, so go for those with most first.
            let waiting = rig.status().await.nodes.into_iter();
            let waiting = waiting.filter(|node| !restarted.contains(&rig.index_of(node)));
            let Some(node) = waiting.max_by_key(|node| node.roles.len()) else { break };
            let (index, roles) = (rig.index_of(&node), node.roles);
            restarted.push(index);
            let (saves, took) = job.saves_during(restart(&mut rig, index)).await;
            let [stopped, healthy] = took?;
            println!(
                "{roles:?}\n  stopped in {stopped:.0?}, healthy in {healthy:.1?}: gap {:.0?}, {saves}",
                saves.gap,
            );
            (gap, failed) = (gap.max(saves.gap), failed + saves.failed);
        }
        println!("longest gap {gap:.0?} (target 150 ms), {failed} failed (target 0)");
        Ok(())
    })
    .await?;
    rig.check().await
}

/// Returns how long it took until the node had stopped, and until the cluster was healthy again.
async fn restart(rig: &mut Rig, index: usize) -> Result<[Duration; 2]> {
    // Saves from before the stop must be in the sample, or a gap at its start would be missed.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let began = Instant::now();
    ensure!(rig.node(index).stop().await.success(), "the node did not stop cleanly");
    let stopped = began.elapsed();
    rig.restart(index).await?;
    let mut wait = Command::new(&rig.plan().program);
    wait.args(["status", "--wait", "--cluster"]).arg(rig.cluster_file());
    ensure!(wait.stdout(Stdio::null()).stderr(Stdio::null()).status().await?.success());
    let healthy = began.elapsed();
    tokio::time::sleep(Duration::from_millis(500)).await;
    Ok([stopped, healthy])
}
