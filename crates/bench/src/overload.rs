//! More work than the cluster can do, and clients that misbehave.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{FutureExt, future::join_all};
use ledgerline_cli::local::Plan;
use ledgerline_client::{Database, Options, Priority, Scan};
use ledgerline_server::pipeline_nodes_wanted;
use ledgerline_workloads::{
    Burst, Pace, Workload,
    large::Large,
    mix::{Mix, Style},
};
use tokio::{task, time::sleep};

use crate::{
    job::Job,
    latencies::{Latencies, Saves},
    memory::print_memory,
    rig::Rig,
    sampler::StatusSampler,
};

const SECOND: Duration = Duration::from_secs(1);
const CALM: Duration = Duration::from_secs(4);
const TROUBLE: Duration = Duration::from_secs(8);
/// Long enough for several large transactions, however far apart they are let in.
const LARGE_COMMITS_FOR: Duration = Duration::from_secs(20);
const LARGE_BYTES: usize = 10_000_000;
/// The p99 is normal again when it stays under this many times what it was, window after window.
const NORMAL_FACTOR: f64 = 1.5;
/// But never above the most that Quillbox accepts, however slow the usual load may be.
const NORMAL_MAX: Duration = Duration::from_millis(25);
const P99_WINDOW: Duration = Duration::from_millis(200);
const MIX_ROWS: usize = 100_000;

/// The saves a second that so many clients get.
async fn saturate(rig: &Rig, job: &Job<impl Workload + 'static>, clients: usize) -> Result<f64> {
    let measure = async {
        job.saves_for(3).await;
        let (saves, gauges) = job.saves_during(watch_vitals(rig, 6 * SECOND)).await;
        Ok((saves, gauges?.sampler))
    };
    let (saves, sampler) = job.drive(Pace::Closed { clients }, measure).await?;
    let sampler = sampler.per_save(saves.per_second);
    println!("at saturation, with {clients} clients: {saves}\n  {sampler}");
    Ok(saves.per_second)
}

/// More clients make fuller batches, so a few hundred do not find all that the cluster can do.
async fn top_rate(rig: &Rig, job: &Job<impl Workload + 'static>, mut top: f64) -> Result<f64> {
    for clients in [2400, 9600] {
        top = top.max(saturate(rig, job, clients).await?);
    }
    Ok(top)
}

/// Quillbox's syncs grow heavier as they wait. In the mix, each transaction always costs the same.
pub async fn run(
    nodes: usize,
    bytes: u64,
    length: Duration,
    backlog: Duration,
    usual: Option<f64>,
    is_mix: bool,
) -> Result<()> {
    let pipeline_nodes = pipeline_nodes_wanted(nodes);
    let rig = Rig::start(|plan| Plan { nodes, pipeline_nodes, ..plan }).await?;
    if is_mix {
        let mix = Job::of(&rig, Mix::new(rand::random(), Style::NinetyTen, MIX_ROWS));
        flood(&rig, mix.loaded().await?, length, backlog, usual).await
    } else {
        flood(&rig, Job::load(&rig, bytes).await?, length, backlog, usual).await
    }
}

/// Applications keep up to `backlog` of what 600 clients get waiting, and shed the rest. By default
/// the usual load is half of that rate.
async fn flood(
    rig: &Rig,
    job: Job<impl Workload + 'static>,
    length: Duration,
    backlog: Duration,
    usual: Option<f64>,
) -> Result<()> {
    rig.settle().await;
    let busy = saturate(rig, &job, 600).await?;
    let (usual, top) = (usual.unwrap_or(busy / 2.0), top_rate(rig, &job, busy).await?);
    let generation = rig.status().await.generation;
    let (from, until) = (SECOND + CALM, SECOND + CALM + length);
    let burst = Some(Burst { rate: 3.0 * top, from, until });
    let counted_share = job.workload.counted().map_or(1.0, |(_, share)| share);
    let in_flight_max = (busy / counted_share * backlog.as_secs_f64()) as usize;
    let afterwards = 4 * SECOND + 12 * backlog;
    // Summing up takes seconds, so it must wait until all is over.
    let scenario = job.felt_during(async {
        sleep(from).await;
        let gauges = watch_vitals(rig, length).await;
        sleep(afterwards + CALM).await;
        gauges
    });
    let pace = Pace::Open { rate: usual, in_flight_max, burst };
    let (latencies, gauges) = job.audited(pace, scenario.map(Ok)).await?;
    let Gauges { sampler, status_max, commit_max, limit } = gauges?;

    let before = latencies.within(SECOND..from).saves();
    let later = latencies.within(until + afterwards..until + afterwards + CALM).saves();
    println!("at the usual load, before: {before}\n  and long after: {later}");
    let flood = latencies.within(from..until).saves();
    ensure!(flood.failed == 0, "errors reached the application");
    println!(
        "at three times {top:.0}, with {in_flight_max} in flight: {flood}, {:.2} attempts\n  \
         goodput {:.0}% (target 85%)\n  {}\n  slowest status {status_max:.0?}, \
         slowest system transaction {commit_max:.0?}; limited by: {}",
        flood.attempts,
        100.0 * flood.per_second / top,
        sampler.per_save(flood.per_second),
        limit.as_deref().unwrap_or("nothing"),
    );
    // Either may have been disturbed, which must not make the target easier.
    let normal = before.p99.min(later.p99).mul_f64(NORMAL_FACTOR).min(NORMAL_MAX);
    print_aftermath(&latencies, until, afterwards, normal);
    println!("{} recoveries (target 0)", rig.status().await.generation - generation);
    print_memory("at the end", rig)
}

/// What applications kept waiting is slow by the time the load ends, and takes time to work off. So
/// the saves that begin afterwards are also reported by themselves.
fn print_aftermath(latencies: &Latencies, end: Duration, length: Duration, normal: Duration) {
    let all = latencies.within(end..end + length);
    let new = all.begun_after(end);
    for start in (0..4).map(|seconds| end + seconds * SECOND) {
        let [all, new] =
            [&all, &new].map(|latencies| latencies.within(start..start + SECOND).saves());
        let (after, p50, p99) = (start - end, new.p50, new.p99);
        println!("  from {after:?} after: {all}; of new ones, p50 {p50:.1?} and p99 {p99:.1?}");
    }
    let [all, new] = [all, new].map(|latencies| latencies.unsettled_from(end, normal, P99_WINDOW));
    println!(
        "p99 is back under {normal:.0?} after {all:.1?}, and that of new saves after {new:.1?} \
         (target 2 s)"
    );
}

struct Gauges {
    sampler: StatusSampler,
    status_max: Duration,
    commit_max: Duration,
    limit: Option<String>,
}

/// Asks for the status and commits a system transaction, over and over.
async fn watch_vitals(rig: &Rig, length: Duration) -> Result<Gauges> {
    let (end, system) = (Instant::now() + length, rig.database().with_options(Options::system()));
    let mut sampler = StatusSampler::begin(&rig.status().await);
    let (mut status_max, mut commit_max, mut limit) = (Duration::ZERO, Duration::ZERO, None);
    while Instant::now() < end {
        let began = Instant::now();
        let status = rig.status().await;
        sampler.observe(&status);
        limit = status.limited_by.or(limit);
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
    Ok(Gauges { sampler, status_max, commit_max, limit })
}

/// What normal work at half the top rate feels of others.
pub async fn neighbours(nodes: usize, bytes: u64, is_wanted: impl Fn(&str) -> bool) -> Result<()> {
    let rig = Rig::start(|plan| Plan { nodes, ..plan }).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    let top = saturate(&rig, &job, 600).await?;
    let mix = Job::of(&rig, Mix::new(rand::random(), Style::NinetyTen, MIX_ROWS)).loaded().await?;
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
                let watch = async { Ok(large.saves_during(sleep(LARGE_COMMITS_FOR)).await.0) };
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
