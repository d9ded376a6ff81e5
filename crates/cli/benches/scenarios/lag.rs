//! Makes storage servers fall behind, and compares what clients feel with a run without that.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_cli::local::{Plan, Signal};
use ledgerline_protocol::{limits::COPIES, status::Role};
use tokio::time::sleep;

use crate::{job::Job, rig::Rig};

const NODES: usize = 12;
const PIPELINE_NODES: usize = 5;
const FREEZE: Duration = Duration::from_secs(3);
/// Longer than the version window.
const LONG_FREEZE: Duration = Duration::from_secs(8);
/// A stuttering server runs for this long between freezes, so it is mostly seconds behind.
const THAW: Duration = Duration::from_millis(200);

pub async fn run(bytes: u64, rate: f64) -> Result<()> {
    let shape = |plan| Plan { nodes: NODES, pipeline_nodes: PIPELINE_NODES, ..plan };
    let mut rig = Rig::start(shape).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    let nodes = rig.status().await.nodes;
    let plain = nodes.iter().filter(|node| node.roles == [Role::Storage]);
    let victims: Vec<_> = plain.map(|node| rig.index_of(node)).collect();
    ensure!(victims.len() >= COPIES, "too few nodes do nothing but store");

    let scenario = async {
        job.saves_for(10).await;
        println!("without trouble: {}", job.saves_for(10).await);
        println!(
            "with one server behind, p99 should be within 1.5 times that, and the slowest under 50 ms"
        );
        for (name, victims, freeze, times) in [
            ("one frozen for 3 s", &victims[..1], FREEZE, 1),
            ("one frozen for 8 s", &victims[1..2], LONG_FREEZE, 1),
            ("one stuttering for a minute", &victims[2..3], FREEZE, 19),
            ("all frozen for 3 s", &victims[..], FREEZE, 1),
        ] {
            let (saves, catch_up) =
                job.saves_during(stutter(&mut rig, victims, freeze, times)).await;
            println!("{name}: {saves}; caught up within {catch_up:.1?}");
            ensure!(saves.failed == 0, "errors reached the application");
            job.saves_for(2).await;
        }
        println!("without trouble: {}", job.saves_for(10).await);
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.check().await
}

/// Returns how long after the last freeze every server had reported the version at its end.
async fn stutter(rig: &mut Rig, victims: &[usize], freeze: Duration, times: usize) -> Duration {
    for _ in 0..times {
        sleep(THAW).await;
        victims.iter().for_each(|&victim| rig.node(victim).signal(Signal::STOP));
        sleep(freeze).await;
        victims.iter().for_each(|&victim| rig.node(victim).signal(Signal::CONT));
    }
    let (thawed, missed) = (Instant::now(), rig.status().await.version);
    rig.wait_for(|status| {
        let reports = status.nodes.iter().filter_map(|node| node.report.storage.as_ref());
        reports.filter(|report| report.holds_shards).all(|report| report.applied.version >= missed)
    })
    .await;
    thawed.elapsed()
}
