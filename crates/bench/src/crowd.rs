//! Very many nodes and clients on one machine: how long the cluster takes to form, what each node
//! costs at rest, and whether it still works and recovers.

use std::{
    fs,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use ledgerline_cli::local::{Plan, Signal};
use ledgerline_client::Database;
use ledgerline_protocol::status::{Role, Status};
use tokio::{io::AsyncReadExt, process::Command, time::sleep};

use crate::{job::Job, rig::Rig};

/// The budget, which an idle node leaves unused.
const NODE_MEMORY_BYTES: u64 = 128 << 20;
const IDLING: Duration = Duration::from_secs(10);
const CLIENTS: usize = 2000;
/// A client has about ten sockets, so one process would run out of descriptors.
const VISITOR_PROCESSES: usize = 8;

pub async fn run(nodes: usize, bytes: u64, rate: f64) -> Result<()> {
    let began = Instant::now();
    let memory_bytes = Some(NODE_MEMORY_BYTES);
    let mut rig = Rig::start(|plan| Plan { nodes, memory_bytes, ..plan }).await?;
    rig.wait_for_full_strength().await;
    println!("{nodes} nodes started and formed in {:.1?} (target 30 s)", began.elapsed());
    rig.settle().await;
    measure_idling(&rig, "empty").await?;
    connect_a_crowd(&rig).await?;

    let job = Job::load(&rig, bytes).await?;
    println!("the data was spread {:.1?} after its load", rig.settle().await);
    rig.print_spread().await;
    measure_idling(&rig, "with data").await?;
    let scenario = async {
        job.saves_for(3).await;
        println!("without faults: {}", job.saves_for(10).await);
        let status = rig.status().await;
        let log = status.nodes.iter().find(|node| node.roles.contains(&Role::Log));
        let log = rig.index_of(log.context("there is no log")?);
        let kill = async {
            sleep(Duration::from_millis(200)).await;
            rig.node(log).signal(Signal::KILL);
            sleep(Duration::from_secs(4)).await;
        };
        let (saves, ()) = job.saves_during(kill).await;
        println!("a log is killed: gap {:.0?} (target 1 s), {saves}", saves.gap);
        ensure!(saves.failed == 0, "errors reached the application");
        rig.restart(log).await
    };
    job.during(rate, scenario).await?;
    for recovery in rig.status().await.recoveries {
        println!("  generation {}: {}", recovery.generation, recovery.reason);
    }
    let began = Instant::now();
    rig.restart_all().await?;
    let listening = began.elapsed();
    rig.wait_for_full_strength().await;
    println!(
        "every node is killed: all listen after {listening:.1?}, and the cluster is whole after {:.1?}",
        began.elapsed()
    );
    job.audit().await?;
    rig.check().await
}

async fn measure_idling(rig: &Rig, state: &str) -> Result<()> {
    let (before, began) = (rig.status().await, Instant::now());
    sleep(IDLING).await;
    let (after, elapsed) = (rig.status().await, began.elapsed());
    let mut percents = cpu_between(&before, &after)
        .map(|cpu| 100.0 * cpu.div_duration_f64(elapsed))
        .collect::<Vec<_>>();
    percents.sort_by(f64::total_cmp);
    let memory = rig.nodes().iter().map(|node| memory_of(node.pid));
    let mut memory = memory.collect::<Result<Vec<_>>>()?;
    memory.sort();
    let ((resident, own), (most, _)) = (memory[memory.len() / 2], memory[memory.len() - 1]);
    println!(
        "idle, {state}: the median node takes {:.2}% of a core (target 0.5) and {} (target 30 MB), \
         or {} with only its share of the program; the mean {:.2}%; the most {:.1}% and {}",
        percents[percents.len() / 2],
        resident.display().si(),
        own.display().si(),
        percents.iter().sum::<f64>() / percents.len() as f64,
        percents[percents.len() - 1],
        most.display().si(),
    );
    Ok(())
}

fn cpu_between(before: &Status, after: &Status) -> impl Iterator<Item = Duration> {
    let pairs = before.nodes.iter().zip(&after.nodes);
    pairs.map(|(before, after)| after.report.cpu.saturating_sub(before.report.cpu))
}

/// A process's resident memory: all of it, and with only its share of pages that others map too.
pub fn memory_of(pid: u32) -> Result<(ByteSize, ByteSize)> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup"))?;
    let field = |name| {
        let text = rollup.lines().find_map(|line| line.strip_prefix(name))?;
        text.trim_end_matches("kB").trim().parse().ok().map(ByteSize::kib)
    };
    field("Rss:").zip(field("Pss:")).context("smaps_rollup lacks a field")
}

/// Each client has its own connections, and keeps them until all have committed.
async fn connect_a_crowd(rig: &Rig) -> Result<()> {
    let began = Instant::now();
    let start = |_| {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("visit").arg(rig.cluster_file());
        command.stdout(Stdio::piped()).kill_on_drop(true).spawn()
    };
    let mut visitors = (0..VISITOR_PROCESSES).map(start).collect::<Result<Vec<_>, _>>()?;
    for visitor in &mut visitors {
        let done = visitor.stdout.as_mut().expect("it is piped").read_u8();
        done.await.context("a process of clients failed")?;
    }
    println!("{CLIENTS} clients connected, read and committed in {:.1?}", began.elapsed());
    Ok(())
}

/// One process's part of the crowd. It prints a line when it is done, and waits to be killed.
pub async fn visit(cluster_file: &Path) -> Result<()> {
    let clients = (0..CLIENTS / VISITOR_PROCESSES).map(|_| Database::open(cluster_file));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let visits = clients.iter().enumerate().map(|(index, client)| {
        client.run(move |tx| async move {
            let key = format!("crowd/{}/{index}", std::process::id());
            assert_eq!(tx.get(&key).await?, None, "a visit was made twice");
            tx.set(&key, "was here");
            Ok::<_, ledgerline_client::Error>(())
        })
    });
    try_join_all(visits).await?;
    println!();
    std::future::pending().await
}
