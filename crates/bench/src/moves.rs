use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;

use crate::{job::Job, rig::Rig};

pub async fn run(bytes: u64, rate: f64) -> Result<()> {
    let mut rig = Rig::start(|plan| plan).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    // The engines are still writing out the load.
    tokio::time::sleep(Duration::from_secs(10)).await;
    println!("idle: {} (target 100 MB/s)", fill_new_node(&mut rig).await?);

    let scenario = async {
        job.saves_for(10).await;
        let before = job.saves_for(20).await;
        println!("at rest: {before}");
        let (moving, speed) = job.saves_during(fill_new_node(&mut rig)).await;
        println!("moving:  {moving}; {}", speed?);
        rig.settle().await;
        let after = job.saves_for(20).await;
        println!("at rest: {after}");
        let ratio = moving.p99.div_duration_f64((before.p99 + after.p99) / 2);
        println!("p99 while moving is {ratio:.2} times its usual value (target 2)");
        rig.print_spread().await;
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.check().await
}

/// Timed from the first moves being committed until the last are.
async fn fill_new_node(rig: &mut Rig) -> Result<String> {
    let index = rig.add_node().await?;
    let address = rig.plan().address(index);
    rig.wait_for(|status| {
        let mut in_use = status.distribution.iter().flat_map(|map| &map.servers_in_use);
        in_use.any(|server| server.address == address)
    })
    .await;
    let began = Instant::now();
    let status =
        rig.wait_for(|now| now.distribution.as_ref().is_some_and(|of| of.shards_moving == 0)).await;
    let took = began.elapsed();
    let node = status.nodes.iter().find(|node| node.info.process.address == address);
    let bytes = node.and_then(|node| node.report.storage.as_ref()).map_or(0, |report| report.bytes);
    let speed = bytes as f64 / 1e6 / took.as_secs_f64();
    Ok(format!("a new node got {} in {took:.1?}, at {speed:.0} MB/s", ByteSize(bytes)))
}
