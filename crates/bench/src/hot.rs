//! Three transactions in a hundred want one counter, or one page of an index.

use std::time::Duration;

use anyhow::Result;
use ledgerline_cli::local::Plan;
use ledgerline_workloads::{
    Pace,
    hot::{Hot, Style},
};

use crate::{
    job::{Job, Saves},
    rig::Rig,
};

const SHARE: f64 = 0.03;
const COUNTERS: usize = 100_000;
const CLIENTS: Pace = Pace::Closed { clients: 500 };
/// Long enough for the line at the hot range to form.
const WARM_UP: u64 = 2;
/// Storage pays for a write until it leaves the window. So each spell runs this many seconds before
/// it is measured, or the cost of one would fall on the next.
const LEAD_IN: u64 = 5;
const PAIRS: usize = 4;

/// `rate` counts the bystanders of the open loop. A thirtieth of it must be too much for one key.
pub async fn run(nodes: usize, rate: f64, length: Duration) -> Result<()> {
    let rig = Rig::start(|plan| Plan { nodes, ..plan }).await?;
    rig.settle().await;
    let measure = async |style, share, pace| -> Result<[Saves; 2]> {
        let job = Job::of(&rig, Hot::new(rand::random(), style, share, COUNTERS));
        let watch = async {
            job.saves_for(WARM_UP).await;
            let (felt, ()) = job.felt_during(tokio::time::sleep(length)).await;
            Ok([felt.of_kind("bystander"), felt.of_kind("hot")])
        };
        job.audited(pace, watch).await
    };

    for style in [Style::Counter, Style::Page] {
        let [_, hot] = measure(style, SHARE, CLIENTS).await?;
        println!(
            "{style:?}, 500 clients: {:.0} hot commits/s (target 750), {:.2} attempts (target 2.5), \
             p50 {:.0?}, p99 {:.2} times that (target 3)",
            hot.per_second,
            hot.attempts,
            hot.p50,
            hot.p99.div_duration_f64(hot.p50),
        );
    }

    let open = Pace::Open { rate, in_flight_max: 10_000, burst: None };
    for style in [Style::Counter, Style::Page] {
        let [calm, _] = measure(style, 0.0, open).await?;
        let [bystanders, hot] = measure(style, SHARE, open).await?;
        println!(
            "{style:?}, open loop: {:.0} hot commits/s of {:.0} offered; the others keep {} \
             (targets 95% and 1.25)",
            hot.per_second,
            rate * SHARE / (1.0 - SHARE),
            bystanders.against(&calm),
        );
    }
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
