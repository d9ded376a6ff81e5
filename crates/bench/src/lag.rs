//! Replicas that freeze or fall behind, and a log whose disk turns slow.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use ledgerline_cli::local::{Drill, Plan, Signal};
use ledgerline_protocol::status::{NodeStatus, Role, Status};
use tokio::time::sleep;

use crate::{
    job::Job,
    latencies::{Latencies, Saves},
    rig::Rig,
};

/// Keeps the pipeline off the replicas, with one node to spare for a new log.
const PIPELINE_NODES: usize = 5;
const SECOND: Duration = Duration::from_secs(1);
/// A stuttering server runs for this long between freezes, so it is mostly seconds behind.
const THAW: Duration = Duration::from_millis(200);
/// A hundred times what a sync takes on a good disk.
const SLOW_SYNC: Duration = Duration::from_millis(20);

pub async fn run(
    storage_nodes: usize,
    bytes: u64,
    rate: f64,
    length: Duration,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut rig = Rig::start(|plan| Plan {
        nodes: PIPELINE_NODES + storage_nodes,
        pipeline_nodes: PIPELINE_NODES,
        node_arguments: vec!["--drills".into()],
        ..plan
    })
    .await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    let scenario = async {
        job.saves_for(2).await;
        one_replica(&mut rig, &job, length, &is_wanted).await?;
        if is_wanted("all replicas") {
            all_replicas(&mut rig, &job).await?;
        }
        if is_wanted("slow log") {
            slow_log(&rig, &job).await?;
        }
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.settle().await;
    rig.check().await
}

async fn one_replica(
    rig: &mut Rig,
    job: &Job,
    length: Duration,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<()> {
    let victim = rig.nodes().len() - 1;
    let nodes = rig.status().await.nodes;
    let node = nodes.iter().find(|node| rig.index_of(node) == victim);
    let holds_shards = node.and_then(|node| node.report.storage.as_ref()).map(|s| s.holds_shards);
    ensure!(holds_shards == Some(true), "the victim is no replica");

    println!("one replica (targets: 95%, p99 1.5 times, slowest 50 ms, none failed)");
    let stutters = (length.div_duration_f64(3 * SECOND + THAW).ceil() as usize).max(2);
    for (trouble, lag, length, times) in [
        ("frozen for 3 s", None, 3 * SECOND, 1),
        ("3 s behind", Some(3), length, 1),
        ("8 s behind", Some(8), 10 * SECOND, 1),
        ("frozen for 8 s", None, 8 * SECOND, 1),
        ("stuttering", None, 3 * SECOND, stutters),
    ] {
        if !is_wanted(trouble) {
            continue;
        }
        let calm = job.felt_during(sleep(3 * SECOND)).await.0;
        let suffer = async {
            match lag {
                None => freeze(rig, victim..victim + 1, length, times).await,
                Some(seconds) => {
                    hold_back(rig, victim, seconds * SECOND)?;
                    sleep(length).await;
                    hold_back(rig, victim, Duration::ZERO)?;
                }
            }
            anyhow::Ok(catch_up(rig).await)
        };
        let (latencies, took) = job.felt_during(suffer).await;
        let (all, saves) = (latencies.of_all(), latencies.of_kind("save"));
        println!(
            "  {trouble}: {} (saves: {:.2}), slowest {:.0?} (syncs: {:.0?}; before: {:.0?}); \
             caught up in {:.1?}",
            all.against(&calm.of_all()),
            saves.p99.div_duration_f64(calm.of_kind("save").p99),
            all.slowest,
            latencies.of_kind("sync").slowest,
            calm.of_all().slowest,
            took?,
        );
        check_for_errors(&latencies)?;
        let afterwards = job.felt_during(sleep(2 * SECOND)).await.0;
        println!("    the next 2 s: slowest {:.0?}", afterwards.of_all().slowest);
        check_for_errors(&afterwards)?;
    }
    Ok(())
}

async fn all_replicas(rig: &mut Rig, job: &Job) -> Result<()> {
    let mut storage = PIPELINE_NODES..rig.nodes().len();
    let suffer = async {
        freeze(rig, storage.clone(), 3 * SECOND, 1).await;
        let took = catch_up(rig).await;
        sleep(2 * SECOND).await;
        took
    };
    let (saves, took) = without_errors(job, suffer).await?;
    println!("all replicas frozen for 3 s: {saves}; caught up in {took:.1?}");

    storage.clone().try_for_each(|index| hold_back(rig, index, 3 * SECOND))?;
    let (behind, ()) = without_errors(job, sleep(6 * SECOND)).await?;
    let limit = rig.status().await.limited_by.context("admission did not slow")?;
    println!("all replicas 3 s behind: {behind}; limited by: {limit}");
    storage.try_for_each(|index| hold_back(rig, index, Duration::ZERO))?;
    let (saves, took) = without_errors(job, catch_up(rig)).await?;
    println!("  caught up in {took:.1?}: {saves}");
    for seconds in 1..=4 {
        println!("  {seconds} s later: {}", without_errors(job, sleep(SECOND)).await?.0);
    }
    Ok(())
}

async fn slow_log(rig: &Rig, job: &Job) -> Result<()> {
    let is_log = |node: &&NodeStatus| node.roles.contains(&Role::Log);
    let before = rig.status().await;
    let victim = rig.index_of(before.nodes.iter().find(is_log).context("no log")?);
    let is_replaced = |now: &Status| {
        now.generation > before.generation
            && now.nodes.iter().filter(is_log).all(|log| rig.index_of(log) != victim)
    };
    let replace = async {
        let began = Instant::now();
        Drill { disk_delay: SLOW_SYNC, ..Drill::default() }.write(&rig.plan().data_dir(victim))?;
        let status = rig.wait_for(is_replaced).await;
        anyhow::Ok((began.elapsed(), status))
    };
    let (saves, replaced) = without_errors(job, replace).await?;
    let (took, status) = replaced?;
    let reason = status.recoveries.last().map_or("", |recovery| &recovery.reason);
    println!(
        "slow log: replaced in {took:.1?} (one slow log of four is given 30 s), because {reason}"
    );
    println!("  meanwhile: {saves}\n  afterwards: {}", job.saves_for(3).await);
    Ok(())
}

async fn without_errors<T>(job: &Job, work: impl Future<Output = T>) -> Result<(Saves, T)> {
    let (latencies, outcome) = job.felt_during(work).await;
    check_for_errors(&latencies).map(|()| (latencies.of_kind("save"), outcome))
}

fn check_for_errors(latencies: &Latencies) -> Result<()> {
    ensure!(latencies.of_all().failed == 0, "errors reached the application");
    Ok(())
}

async fn freeze(rig: &mut Rig, victims: Range<usize>, length: Duration, times: usize) {
    for _ in 0..times {
        sleep(THAW).await;
        victims.clone().for_each(|victim| rig.node(victim).signal(Signal::STOP));
        sleep(length).await;
        victims.clone().for_each(|victim| rig.node(victim).signal(Signal::CONT));
    }
}

fn hold_back(rig: &Rig, index: usize, storage_lag: Duration) -> Result<()> {
    Drill { storage_lag, ..Drill::default() }.write(&rig.plan().data_dir(index))
}

async fn catch_up(rig: &Rig) -> Duration {
    const FRESH_VERSIONS: u64 = 300_000;
    let began = Instant::now();
    let all_fresh = |status: &Status| {
        let storage = status.nodes.iter().flat_map(|node| &node.report.storage);
        let mut holders = storage.filter(|storage| storage.holds_shards);
        holders.all(|storage| status.version.since(storage.applied.version) < FRESH_VERSIONS)
    };
    rig.wait_for(all_fresh).await;
    began.elapsed()
}
