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
const SPELL: Duration = Duration::from_millis(500);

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

    atomic_add(&rig, length).await
}

/// The difference sought is less than a cluster drifts by in seconds, so adds come and go quickly.
async fn atomic_add(rig: &Rig, length: Duration) -> Result<()> {
    let job = Job::of(rig, Hot::new(rand::random(), Style::Add, SHARE, COUNTERS));
    let spells = 4 * (length.div_duration_f64(SPELL) as usize).max(1);
    let alternate = async {
        job.saves_for(WARM_UP).await;
        let mut totals = [0.0; 2];
        for with_adds in [false, true, true, false].into_iter().cycle().take(spells) {
            job.workload.set_share(if with_adds { SHARE } else { 0.0 });
            let felt = job.felt_during(tokio::time::sleep(SPELL)).await.0;
            totals[usize::from(with_adds)] += felt.of_all().per_second / (spells / 2) as f64;
        }
        Ok(totals)
    };
    let [calm, troubled] = job.audited(CLIENTS, alternate).await?;
    println!("atomic add: {:.1}% of {calm:.0} commits/s (target 95%)", 100.0 * troubled / calm);
    Ok(())
}
