//! The dead server is not replaced, which is the harder case: the logs must keep all that it
//! misses, and serve it from disk when it returns.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use ledgerline_cli::local::Plan;
use ledgerline_protocol::{limits::COPIES, status::Role};

use crate::{job::Job, rig::Rig};

const NODES: usize = 8;

pub async fn run(bytes: u64, rate: f64, outage: Duration) -> Result<()> {
    let budget = bytes * COPIES as u64 / 5 / NODES as u64;
    let node_arguments = vec!["--replace-after".into(), "1h".into()];
    let shape = |plan| Plan { nodes: NODES, memory_bytes: Some(budget), node_arguments, ..plan };
    let mut rig = Rig::start(shape).await?;
    println!("each of {NODES} nodes has a budget of {}", ByteSize(budget));
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    rig.print_spread().await;
    print_memory("loaded", &rig)?;

    let scenario = async {
        println!("all up: {}", job.saves_for(20).await);
        let nodes = rig.status().await.nodes;
        let victim = nodes.iter().min_by_key(|node| node.roles.contains(&Role::Log));
        let victim = rig.index_of(victim.expect("there are nodes"));
        rig.node(victim).kill();
        println!("one down: {}", job.saves_for(outage.as_secs()).await);
        print_memory("one down", &rig)?;

        let missed = rig.status().await.version;
        rig.restart(victim).await?;
        let began = std::time::Instant::now();
        let caught_up = rig.wait_for(|status| {
            let mut reports = status.nodes.iter().filter_map(|node| node.report.storage.as_ref());
            reports.all(|report| report.applied.version > missed)
        });
        let (saves, _) = job.saves_during(caught_up).await;
        println!("it caught up in {:.1?}: {saves}", began.elapsed());
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.check().await?;
    print_memory("audited", &rig)
}

pub fn print_memory(when: &str, rig: &Rig) -> Result<()> {
    let peaks: Vec<_> = rig.nodes().iter().filter_map(|node| peak_memory(node.pid)).collect();
    let highest = peaks.iter().max().context("cannot read the nodes' memory")?;
    let budget = rig.plan().memory_bytes.expect("the scenario sets one");
    println!(
        "{when}: {} on disk; peak resident MiB {:?}, at most {:.2} of the budget (target 1)",
        ByteSize(size_on_disk(&rig.plan().dir)),
        peaks.iter().map(|peak| peak >> 20).collect::<Vec<_>>(),
        *highest as f64 / budget as f64,
    );
    Ok(())
}

/// The kernel's high-water mark, so no peak falls between two looks.
pub fn peak_memory(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

pub fn size_on_disk(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_on_disk(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
