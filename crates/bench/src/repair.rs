//! A storage machine is lost under the main job, and later replaced by an empty one.

use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_protocol::limits::COPIES;
use tokio::time::sleep;

use crate::{
    clients::{Clients, Work},
    quillbox::open_loop,
    rig::Rig,
    testbed::Testbed,
};

#[derive(Args)]
pub struct Arguments {
    /// How much data to load, before copies
    #[arg(long, default_value = "3GB", value_parser = ledgerline_cli::units::size)]
    data: ByteSize,
    /// Saves a second. The target is for half the top rate
    #[arg(long, default_value = "6000")]
    rate: u32,
    /// How long to measure before the loss, and after the repair
    #[arg(long, default_value = "15s", value_name = "TIME", value_parser = crate::duration)]
    length: humantime::Duration,
    /// Then add a node, and see whether the others' files shrink within this time of its filling
    #[arg(long, value_name = "TIME", value_parser = crate::duration)]
    replace: Option<humantime::Duration>,
    #[command(flatten)]
    testbed: Testbed,
}

pub async fn run(Arguments { data, rate, length, replace, testbed }: Arguments) -> Result<()> {
    let (mut rig, layout) = (testbed.start(|plan| plan).await?, testbed.clients()?);
    let clients = Clients::start(&rig, layout, Work::Quillbox { bytes: data.0 }).await?;
    rig.settle().await;
    let scenario = async {
        clients.felt_for(*length / 2).await;
        let before = clients.felt_for(*length).await.saves();
        println!("calm:      {before}");
        let (lost_bytes, killed) = (kill_a_server(&mut rig).await?, Instant::now());
        rig.wait_for_summary(|it| it.copies_min < Some(COPIES) && it.shards_moving > 0).await;
        let (waited, began) = (killed.elapsed(), Instant::now());
        let repaired = async {
            rig.wait_for_summary(|it| it.copies_min == Some(COPIES)).await;
            began.elapsed()
        };
        let (latencies, took) = clients.felt_during(repaired).await;
        println!("repairing: {}", latencies.saves());
        println!("after:     {}", clients.felt_for(*length).await.saves());
        println!(
            "{} had three copies again {took:.1?} after a wait of {waited:.0?}: {:.0} MB/s (target 200), \
             with p99 at {:.2} times its calm value (target 2)",
            ByteSize(lost_bytes).display().si(),
            lost_bytes as f64 / 1e6 / took.as_secs_f64(),
            latencies.saves().p99.div_duration_f64(before.p99),
        );
        if let Some(wait) = replace {
            let files_before = rig.files_over_data().await;
            rig.add_node().await?;
            let (latencies, took) = clients.felt_during(rig.settle()).await;
            println!("filling a new node, for {took:.1?}: {}", latencies.saves());
            sleep(*wait).await;
            let files = rig.files_over_data().await;
            println!(
                "files were {files_before:.2} times the data before that move, and are {files:.2}"
            );
        }
        Ok(())
    };
    clients.drive(open_loop(rate.into()), scenario).await?;
    clients.audit().await?;
    println!("Every answer was right, and the audit passed.");
    Ok(())
}

/// One with no other role, so that no recovery is measured. Returns how much it had.
async fn kill_a_server(rig: &mut Rig) -> Result<u64> {
    let summary = rig.wait_for_summary(|_| true).await;
    let has_other_roles = |index: usize| {
        let address = rig.plan().address(index);
        let node = summary.nodes.iter().find(|node| node.address == address.as_str());
        node.is_some_and(|node| node.roles.iter().any(|role| role != "storage"))
    };
    let victim =
        rig.stored_bytes(&summary).into_iter().rfind(|(index, _)| !has_other_roles(*index));
    let (index, bytes) = victim.context("every storage node has another role too")?;
    rig.node(index).kill();
    Ok(bytes)
}
