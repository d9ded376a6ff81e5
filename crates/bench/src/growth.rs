use std::time::Instant;

use anyhow::Result;

use crate::{job::Job, rig::Rig};

pub async fn run(bytes: u64, rate: f64) -> Result<()> {
    let mut rig = Rig::start(|plan| plan).await?;
    let began = Instant::now();
    let job = Job::load(&rig, bytes).await?;
    println!("loaded in {:.1?}, and at rest {:.1?} later", began.elapsed(), rig.settle().await);
    rig.print_spread().await;

    let scenario = async {
        println!("on 5 nodes: {}", job.saves_for(10).await);
        let (saves, took) = job.saves_during(grow(&mut rig)).await;
        println!("grew to 16 nodes in {:.1?}: {saves}", took?);
        println!("on 16 nodes: {}", job.saves_for(10).await);
        rig.print_spread().await;
        // Founders, and then the nodes that took over from them.
        for pair in [[0, 1], [2, 3]] {
            let (saves, took) = job.saves_during(wipe(&mut rig, pair)).await;
            println!("wiped nodes {pair:?}, three copies after {:.1?}: {saves}", took?);
        }
        rig.settle().await;
        println!("at the end: {}", job.saves_for(10).await);
        rig.print_spread().await;
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.check().await
}

async fn grow(rig: &mut Rig) -> Result<std::time::Duration> {
    while rig.nodes().len() < 16 {
        rig.add_node().await?;
    }
    Ok(rig.settle().await)
}

/// Returns as soon as status says that two more machines may be lost.
async fn wipe(rig: &mut Rig, pair: [usize; 2]) -> Result<std::time::Duration> {
    let before = rig.status().await.nodes;
    let wiped = before.iter().filter(|node| pair.contains(&rig.index_of(node)));
    let wiped: Vec<_> = wiped.map(|node| node.info.id).collect();
    let began = Instant::now();
    rig.wipe(pair).await?;
    rig.wait_for(|status| {
        let has_noticed = status.nodes.iter().all(|node| !wiped.contains(&node.info.id));
        has_noticed && status.failures_survivable == 2
    })
    .await;
    Ok(began.elapsed())
}
