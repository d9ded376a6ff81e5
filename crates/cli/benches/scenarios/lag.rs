//! Replicas that freeze or fall behind, and a log whose disk turns slow.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_cli::local::{Drill, Plan, Signal};
use ledgerline_protocol::status::{NodeStatus, Role, Status};
use tokio::time::sleep;

use crate::{job::Job, rig::Rig};

/// Keeps the pipeline off the replicas, with one node to spare for a new log.
const PIPELINE_NODES: usize = 5;
const SECOND: Duration = Duration::from_secs(1);
/// A stuttering server runs for this long between freezes, so it is mostly seconds behind.
const THAW: Duration = Duration::from_millis(200);
/// A hundred times what a sync takes on a good disk.
const SLOW_SYNC: Duration = Duration::from_millis(20);

pub async fn run(storage_nodes: usize, bytes: u64, rate: f64, length: Duration) -> Result<()> {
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
        one_replica(&mut rig, &job, length).await?;
        freezes(&mut rig, &job).await?;
        all_replicas(&rig, &job).await?;
        slow_log(&rig, &job).await
    };
    job.during(rate, scenario).await?;
    rig.settle().await;
    rig.check().await
}

async fn one_replica(rig: &mut Rig, job: &Job, length: Duration) -> Result<()> {
    let victim = rig.nodes().len() - 1;
    println!("one replica (targets: 95%, p99 1.5 times, slowest 50 ms, none failed)");
    for (trouble, lag, length) in [
        ("frozen", None, 3 * SECOND),
        ("3 s behind", Some(3), length),
        ("8 s behind", Some(8), 10 * SECOND),
    ] {
        let calm = job.felt_during(sleep(3 * SECOND)).await.0.of_all();
        let suffer = async {
            match lag {
                None => rig.node(victim).signal(Signal::STOP),
                Some(seconds) => hold_back(rig, victim, seconds * SECOND)?,
            }
            sleep(length).await;
            rig.node(victim).signal(Signal::CONT);
            hold_back(rig, victim, Duration::ZERO)?;
            anyhow::Ok(catch_up(rig).await)
        };
        let (felt, took) = job.felt_during(suffer).await;
        let felt = felt.of_all();
        println!(
            "  {trouble}: {}, slowest {:.0?} (before: {:.0?}), {} failed; caught up in {:.1?}",
            felt.against(&calm),
            felt.slowest,
            calm.slowest,
            felt.failed,
            took?,
        );
        ensure!(felt.failed == 0, "errors reached the application");
    }
    Ok(())
}

async fn freezes(rig: &mut Rig, job: &Job) -> Result<()> {
    let all = PIPELINE_NODES..rig.nodes().len();
    let one = all.end - 1..all.end;
    for (trouble, victims, seconds, times) in [
        ("one frozen for 8 s", &one, 8, 1),
        ("one stuttering for a minute", &one, 3, 19),
        ("all frozen for 3 s", &all, 3, 1),
    ] {
        let suffer = async {
            for _ in 0..times {
                sleep(THAW).await;
                victims.clone().for_each(|victim| rig.node(victim).signal(Signal::STOP));
                sleep(seconds * SECOND).await;
                victims.clone().for_each(|victim| rig.node(victim).signal(Signal::CONT));
            }
            let took = catch_up(rig).await;
            sleep(2 * SECOND).await;
            took
        };
        let (saves, took) = job.saves_during(suffer).await;
        println!("{trouble}: {saves}; caught up in {took:.1?}");
        ensure!(saves.failed == 0, "errors reached the application");
    }
    Ok(())
}

async fn all_replicas(rig: &Rig, job: &Job) -> Result<()> {
    let mut storage = PIPELINE_NODES..rig.nodes().len();
    storage.clone().try_for_each(|index| hold_back(rig, index, 3 * SECOND))?;
    let behind = job.saves_for(6).await;
    let limit = rig.status().await.limited_by.unwrap_or_else(|| "nothing".into());
    println!("all replicas 3 s behind: {behind}; limited by: {limit}");
    storage.try_for_each(|index| hold_back(rig, index, Duration::ZERO))?;
    let (saves, took) = job.saves_during(catch_up(rig)).await;
    println!("  caught up in {took:.1?}: {saves}");
    for seconds in 1..=4 {
        println!("  {seconds} s later: {}", job.saves_for(1).await);
    }
    Ok(())
}

async fn slow_log(rig: &Rig, job: &Job) -> Result<()> {
    let is_log = |node: &&NodeStatus| node.roles.contains(&Role::Log);
    let before = rig.status().await;
    let victim = rig.index_of(before.nodes.iter().find(is_log).context("no log")?);
    let replace = async {
        let began = Instant::now();
        Drill { disk_delay: SLOW_SYNC, ..Drill::default() }.write(&rig.plan().data_dir(victim))?;
        let status = rig.wait_for(|now| now.generation > before.generation).await;
        anyhow::Ok((began.elapsed(), status))
    };
    let (saves, replaced) = job.saves_during(replace).await;
    let (took, status) = replaced?;
    let reason = status.recoveries.last().map_or("", |recovery| &recovery.reason);
    println!("slow log: replaced in {took:.1?} (target 2 s), because {reason}");
    println!("  meanwhile: {saves}\n  afterwards: {}", job.saves_for(3).await);
    Ok(())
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
