//! More work than the cluster can do, and clients that misbehave.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use ledgerline_cli::local::Plan;
use ledgerline_client::{Database, Options, Priority, Scan};
use ledgerline_workloads::{
    Burst, Pace, Workload,
    large::Large,
    mix::{Mix, Style},
};
use tokio::{task, time::sleep};

use crate::{
    job::{Job, Saves},
    memory::print_memory,
    rig::Rig,
};

const SECOND: Duration = Duration::from_secs(1);
const CALM: Duration = Duration::from_secs(4);
const TROUBLE: Duration = Duration::from_secs(8);
/// Long enough for several large transactions, however far apart they are let in.
const GLUT: Duration = Duration::from_secs(20);
const LARGE_BYTES: usize = 10_000_000;
/// Each save comes with two other transactions.
const TRANSACTIONS_PER_SAVE: f64 = 3.0;

async fn start(nodes: usize, bytes: u64) -> Result<(Rig, Job, f64)> {
    let rig = Rig::start(|plan| Plan { nodes, ..plan }).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    let saturate = async {
        job.saves_for(3).await;
        Ok(job.saves_for(6).await)
    };
    let top = job.drive(Pace::Closed { clients: 600 }, saturate).await?;
    println!("at saturation, with 600 clients: {top}");
    Ok((rig, job, top.per_second))
}

/// Applications keep up to `backlog` of the cluster's time waiting, and shed the rest.
pub async fn flood(nodes: usize, bytes: u64, length: Duration, backlog: Duration) -> Result<()> {
    let (rig, job, top) = start(nodes, bytes).await?;
    let generation = rig.status().await.generation;
    let burst = Some(Burst { rate: 3.0 * top, from: CALM, until: CALM + length });
    let in_flight_max = (TRANSACTIONS_PER_SAVE * top * backlog.as_secs_f64()) as usize;
    let scenario = async {
        let calm = job.saves_during(sleep(CALM)).await.0;
        println!("at half that rate: {calm}");
        let (flood, vitals) = job.saves_during(watch_vitals(&rig, length)).await;
        println!(
            "at three times that rate, with {in_flight_max} in flight: {flood}, {:.2} attempts\n  \
             goodput {:.0}% (target 85%)\n  {}",
            flood.attempts,
            100.0 * flood.per_second / top,
            vitals?,
        );
        for seconds in 1..=4 + backlog.as_secs() {
            let saves = job.saves_for(1).await;
            println!(
                "  {seconds} s after (target: normal in 2 s): {saves}, p50 {:.1?}, {:.2} attempts",
                saves.p50, saves.attempts
            );
        }
        Ok(())
    };
    job.audited(Pace::Open { rate: top / 2.0, in_flight_max, burst }, scenario).await?;
    println!("{} recoveries (target 0)", rig.status().await.generation - generation);
    print_memory("at the end", &rig)
}

/// Asks for the status and commits a system transaction, over and over.
async fn watch_vitals(rig: &Rig, length: Duration) -> Result<String> {
    let (end, system) = (Instant::now() + length, rig.database().with_options(Options::system()));
    let (mut status_max, mut commit_max, mut limit) = (Duration::ZERO, Duration::ZERO, None);
    while Instant::now() < end {
        let began = Instant::now();
        limit = rig.status().await.limited_by.or(limit);
        status_max = status_max.max(began.elapsed());
        let began = Instant::now();
        let touch = async |tx: ledgerline_client::Transaction| {
            tx.get("vital").await?;
            tx.set("vital", "sign");
            Ok(())
        };
        system.run(touch).await?;
        commit_max = commit_max.max(began.elapsed());
        sleep((end - Instant::now()).min(SECOND / 2)).await;
    }
    Ok(format!(
        "slowest status {status_max:.0?}, slowest system transaction {commit_max:.0?}; limited by: {}",
        limit.as_deref().unwrap_or("nothing")
    ))
}

/// What normal work at half the top rate feels of others.
pub async fn neighbours(nodes: usize, bytes: u64, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
    let (rig, job, top) = start(nodes, bytes).await?;
    let mix = Job::of(&rig, Mix::new(rand::random(), Style::NinetyTen, 100_000)).loaded().await?;
    let beside =
        async |trouble: &str, work: std::pin::Pin<&mut dyn Future<Output = Result<String>>>| {
            if !is_wanted(trouble) {
                return Ok(());
            }
            job.saves_for(2).await;
            let calm = job.saves_during(sleep(CALM)).await.0;
            let (saves, done): (Saves, _) = job.saves_during(work).await;
            println!(
                "beside {trouble}: {}, slowest {:.0?}; {}",
                saves.against(&calm),
                saves.slowest,
                done?
            );
            ensure!(saves.failed == 0, "errors reached the application");
            Ok(())
        };
    let scenario = async {
        for priority in [Priority::Normal, Priority::Batch] {
            let flood = async {
                let watch = async { Ok(mix.felt_during(sleep(TROUBLE)).await.0.of_all()) };
                let done = mix.drive_at(priority, Pace::Closed { clients: 5000 }, watch).await?;
                Ok(format!("they did {:.0} transactions/s", done.per_second))
            };
            beside(&format!("5,000 clients of {priority:?} priority"), std::pin::pin!(flood))
                .await?;
        }
        // Small seeds make short keys, and so the most rows that a transaction can hold.
        for (seed, value_bytes) in [(1, 100_000), (0, 100)] {
            let large = Job::of(&rig, Large::new(seed, LARGE_BYTES, value_bytes));
            let glut = async {
                let watch = async { Ok(large.saves_during(sleep(GLUT)).await.0) };
                let done = large.drive(Pace::Closed { clients: 1 }, watch).await?;
                ensure!(done.failed == 0 && done.per_second > 0.0, "large transactions failed");
                Ok(format!("one committed every {:.1} s", done.per_second.recip()))
            };
            let trouble = format!("10 MB transactions of {value_bytes} B values");
            beside(&trouble, std::pin::pin!(glut)).await?;
            large.audit().await?;
        }
        let rows = mix.workload.space().bytes().to_vec();
        let deaf = on_own_thread(&rig, |database| go_deaf(database, rows));
        beside("a client that stops reading", std::pin::pin!(deaf)).await
    };
    job.audited(Pace::Open { rate: top / 2.0, in_flight_max: 10_000, burst: None }, scenario)
        .await?;
    print_memory("at the end", &rig)
}

async fn on_own_thread<F: Future<Output = Result<String>>>(
    rig: &Rig,
    work: impl FnOnce(Database) -> F + Send + 'static,
) -> Result<String> {
    let cluster_file = rig.cluster_file();
    let run = move || {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        tokio.block_on(async { work(Database::open(cluster_file)?).await })
    };
    task::spawn_blocking(run).await?
}

/// Asks for a gigabyte, and then stops its whole event loop.
async fn go_deaf(database: Database, prefix: Vec<u8>) -> Result<String> {
    let tx = database.begin();
    let scan = || tx.snapshot().get_range(Scan::prefix(&prefix).bytes_target(200_000));
    scan().await?;
    let scans = tokio::spawn(join_all((0..5000).map(|_| scan())));
    sleep(Duration::from_millis(2)).await;
    std::thread::sleep(TROUBLE);
    scans.abort();
    Ok("it left 5,000 scans unread".into())
}
