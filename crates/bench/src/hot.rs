//! Three transactions in a hundred want one counter, or one page of an index.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use ledgerline_cli::local::Plan;
use ledgerline_workloads::{
    Pace,
    hot::{Hot, Style},
};

use crate::{
    clients::{Clients, Layout, Work},
    job::Job,
    latencies::Saves,
    quillbox::open_loop,
    rig::Rig,
    testbed::Testbed,
};

const SHARE: f64 = 0.03;
const COUNTERS: usize = 100_000;
const CLIENTS: Pace = Pace::Closed { clients: 512 };
/// Long enough for the line at the hot range to form.
const WARM_UP: Duration = Duration::from_secs(4);
/// Storage pays for a write until it leaves the window. So each spell runs this many seconds before
/// it is measured, or the cost of one would fall on the next.
const LEAD_IN: u64 = 5;
const PAIRS: usize = 4;

#[derive(Args)]
pub struct Arguments {
    /// Bystanders a second, in the open loop. A thirtieth of it should be too much for one key
    #[arg(long, default_value = "50000")]
    rate: f64,
    /// How long to measure each of the four runs
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = crate::duration)]
    length: humantime::Duration,
    /// Scan one index page and insert into it, in place of incrementing one counter
    #[arg(long)]
    page: bool,
    #[command(flatten)]
    testbed: Testbed,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { rate, length, page, testbed } = arguments;
    let style = if page { Style::Page } else { Style::Counter };
    let (rig, layout) = (testbed.start(|plan| plan).await?, testbed.clients()?);
    // All clients want the same key, so they must share one model of it.
    let layout = Layout { processes: 1, threads: layout.processes * layout.threads, ..layout };
    rig.settle().await;
    let measure = async |share, pace| -> Result<[Saves; 2]> {
        let clients = Clients::start(&rig, layout.clone(), Work::Hot { style, share }).await?;
        let watch = async {
            clients.felt_for(WARM_UP).await;
            Ok(clients.felt_for(*length).await)
        };
        let (_, latencies) = clients.drive(pace, watch).await?;
        clients.audit().await?;
        Ok([latencies.of_kind("bystander"), latencies.of_kind("hot")])
    };

    let open = (format!("{rate:.0} bystanders a second"), open_loop(rate));
    for (name, pace) in [("512 clients".into(), CLIENTS), open] {
        let ([calm, _], [others, hot]) = (measure(0.0, pace).await?, measure(SHARE, pace).await?);
        let Saves { per_second, attempts, p50, p99, slowest, .. } = hot;
        println!(
            "{name}: {per_second:.0} hot commits/s, {attempts:.2} attempts each, p50 {p50:.0?}, \
             p99 {p99:.0?}, slowest {slowest:.0?}; the others keep {}",
            others.against(&calm),
        );
    }
    println!("every answer was right, and so are the audits");
    Ok(())
}

/// Spells with and without adds, in the order that cancels a steady drift.
///
/// An add reads nothing, so it is cheaper than the bystander in whose place it runs, and to count it
/// would flatter the result. Only bystanders count, which errs the other way by up to [`SHARE`].
pub async fn atomic_add(nodes: usize, length: Duration) -> Result<()> {
    let rig = Rig::start(|plan| Plan { nodes, ..plan }).await?;
    rig.settle().await;
    let job = Job::of(&rig, Hot::new(rand::random(), Style::Add, 0.0, COUNTERS));
    let bystanders_at = async |share| {
        job.workload.set_share(share);
        job.saves_for(LEAD_IN).await;
        job.saves_during(tokio::time::sleep(length)).await.0.per_second
    };
    let alternate = async {
        job.saves_for(LEAD_IN).await;
        let mut kept = Vec::new();
        for adds_go_first in [false, true].into_iter().cycle().take(PAIRS) {
            let [first, second] = if adds_go_first { [SHARE, 0.0] } else { [0.0, SHARE] };
            let (first, second) = (bystanders_at(first).await, bystanders_at(second).await);
            let (beside, calm) = if adds_go_first { (first, second) } else { (second, first) };
            println!("{calm:.0} bystanders/s alone, and {beside:.0} beside the adds");
            kept.push(100.0 * beside / calm);
        }
        Ok(kept)
    };
    let kept = job.audited(CLIENTS, alternate).await?;
    let pairs = PAIRS as f64;
    let mean = kept.iter().sum::<f64>() / pairs;
    let variance = kept.iter().map(|kept| (kept - mean).powi(2)).sum::<f64>() / (pairs - 1.0);
    println!(
        "atomic add: bystanders keep {mean:.1}%, with a standard error of {:.1} (target 95%), \
         and with the adds that makes {:.1}%",
        (variance / pairs).sqrt(),
        mean / (1.0 - SHARE),
    );
    Ok(())
}
