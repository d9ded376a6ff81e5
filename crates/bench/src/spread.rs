use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline_cli::local::Plan;
use ledgerline_protocol::status::Status;
use tokio::time::timeout;

use crate::{job::Job, rig::Rig};

const WATCH: Duration = Duration::from_secs(60);

pub async fn run(nodes: usize, bytes: u64, rate: f64) -> Result<()> {
    let mut rig = Rig::start(|plan| Plan { nodes, ..plan }).await?;
    let began = Instant::now();
    let all_take_writes = async {
        let is_writing = |status: &Status| {
            let mut reports = status.nodes.iter().filter_map(|node| node.report.storage.as_ref());
            reports.all(|report| report.written_bytes_per_second > 0)
        };
        rig.wait_for(is_writing).await;
        println!("every server took writes after {:.1?}", began.elapsed());
    };
    let load = async { (Job::load(&rig, bytes).await, began.elapsed()) };
    let ((job, took), _) = futures::join!(load, timeout(WATCH, all_take_writes));
    let job = job?;
    println!("loaded in {took:.1?}");
    rig.print_spread().await;

    let scenario = async {
        let (saves, took) = job.saves_during(rig.settle()).await;
        println!("at rest {took:.1?} later: {saves}");
        rig.print_spread().await;
        let mut spells = 0;
        let count_spells = async {
            let moving = |status: &Status| status.distribution.as_ref().map(|of| of.shards_moving);
            loop {
                rig.wait_for(|status| moving(status) > Some(0)).await;
                spells += 1;
                rig.wait_for(|status| moving(status) == Some(0)).await;
            }
        };
        let (saves, _) = job.saves_during(timeout(WATCH, count_spells)).await;
        println!("moves began {spells} times in the next {WATCH:?}: {saves}");
        rig.print_spread().await;
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.check().await
}
