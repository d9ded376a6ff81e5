//! The main job as users get it: a real round trip, and several times more data than memory.

mod cgroup;
mod device;
mod disks;
mod tails;

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use cgroup::MemoryLimit;
use clap::Args;
use device::Device;
use disks::Watch;
use ledgerline_cli::local::Plan;
use ledgerline_loadgen::{report::Step, unix_time};
use ledgerline_protocol::limits::COPIES;
use ledgerline_runtime::race;
use ledgerline_workloads::Pace;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use tails::Tails;
use tokio::time::sleep;

use crate::{
    clients::{Clients, Work},
    memory::peak_memory,
    quillbox::Steps,
    rig::Rig,
    testbed::Testbed,
};

const LOADED_FILE: &str = "loaded.json";
/// Six of sixteen nodes hold no shards, whatever the build would choose.
const PIPELINE_SHARE: f64 = 6.0 / 16.0;

#[derive(Args)]
pub struct Arguments {
    /// How much data to load, before copies
    #[arg(long, default_value = "7GB", value_parser = ledgerline_cli::units::size)]
    data: ByteSize,
    /// For all nodes together, the kernel's cache of their files included. By default each has an
    /// equal share as its --memory
    #[arg(long, default_value = "4GiB", value_name = "SIZE")]
    #[arg(value_parser = ledgerline_cli::units::size)]
    memory_limit: ByteSize,
    /// Between the load and the first step's warm-up
    #[arg(long, default_value = "25s", value_name = "TIME", value_parser = crate::duration)]
    pause: humantime::Duration,
    /// Keep the cluster in this folder. If it has been loaded before, go on with that data
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Check only the answers, and not all the data afterwards
    #[arg(long)]
    no_audit: bool,
    #[command(flatten)]
    steps: Steps,
    #[command(flatten)]
    testbed: Testbed,
}

/// What a later run must know to go on with the data.
#[derive(Serialize, Deserialize)]
struct Loaded {
    seed: u64,
    bytes: u64,
    processes: usize,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let limit = MemoryLimit::new(arguments.memory_limit.as_u64())?;
    arguments.keep.as_deref().into_iter().for_each(drop_from_page_cache);
    let rig = arguments.testbed.start(|plan| arguments.adjust(plan, &limit)).await?;
    let clients = arguments.load(&rig).await?;
    sleep(*arguments.pause).await;

    let mut summary = Vec::new();
    for pace in arguments.steps.paces() {
        let mut watch = Watch::default();
        let watching = watch.keep_up(&rig, *arguments.steps.warm_up);
        let start = unix_time() + *arguments.steps.warm_up;
        let (mut device, mut tails) = (Device::default(), Tails::new(clients.kinds, start));
        let watching = race(watching, device.keep_up(&rig.plan().dir, start));
        let measuring = arguments.steps.measure(&rig, &clients, pace, |it| tails.record(it));
        let step = race(measuring, watching).await?;
        println!("{}  {watch}", step.display("save"));
        let kind = |name| step.kinds.get(name).map(|it| [it.p50_ms, it.p99_ms, it.p999_ms]);
        summary.push(format!(
            "{} {:.0} saves/s, {:.0} per CPU-second; p50, p99, p99.9 ms: save {:.1?}, sync {:.1?}; \
             written {:.2}, space {:.2}",
            if matches!(pace, Pace::Open { .. }) { "open loop:" } else { "closed loop:" },
            step.rate,
            step.cpu.per_server_cpu_second.unwrap_or(0.0),
            kind("save").unwrap_or_default(),
            kind("sync").unwrap_or_default(),
            watch.write_amplification(),
            watch.space_amplification,
        ));
        summary.push(describe_costs(&step, &device));
        summary.extend(describe_pauses(&device, &tails));
    }
    if !arguments.no_audit {
        clients.audit().await?;
        println!("\nEvery answer was right, and the audit passed.");
    }
    let peak = rig.nodes().iter().filter_map(|node| peak_memory(node.pid)).max().unwrap_or(0);
    let budget = rig.plan().memory_bytes.expect("it was set");
    println!("\n{}", summary.join("\n"));
    println!("the largest node peaked at {} of its {}", ByteSize(peak), ByteSize(budget));
    Ok(())
}

fn describe_costs(step: &Step, device: &Device) -> String {
    let cpu_micros = 1e6 / step.cpu.per_server_cpu_second.unwrap_or(f64::NAN);
    let disk = match device.cost_per_save(step.seconds, step.rate) {
        Some(cost) => format!(
            ", {:.2} disk requests and {:.1} kB written",
            cost.requests,
            cost.written_bytes / 1e3
        ),
        None => ". The disk was not measured: that takes a second, and a device in /proc/diskstats"
            .into(),
    };
    format!("  a save costs {cpu_micros:.0} µs of server CPU{disk}")
}

fn describe_pauses(device: &Device, tails: &Tails) -> Vec<String> {
    let Some(usual_ms) = device.usual_request_ms() else { return Vec::new() };
    let pauses = device.pauses();
    let paused = Vec::from_iter(pauses.iter().map(|pause| pause.seconds.clone()));
    let seconds = paused.iter().cloned().flatten().count();
    let mut lines = vec![format!(
        "  the disk usually took {usual_ms:.2} ms a request, and paused in {seconds} s"
    )];
    if !pauses.is_empty() {
        lines.extend(pauses.iter().map(|pause| format!("    {pause}")));
        let [save, sync] = ["save", "sync"].map(|kind| tails.without(kind, &paused));
        lines.push(format!("  without those seconds, p99, p99.9 ms: save {save}, sync {sync}"));
    }
    lines
}

/// What an earlier run has left there would not count against the limit.
fn drop_from_page_cache(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().for_each(|entry| drop_from_page_cache(&entry.path())),
        Err(_) => _ = fs::File::open(path).map(|file| fadvise(file, 0, None, Advice::DontNeed)),
    }
}

impl Arguments {
    fn adjust(&self, plan: Plan, limit: &MemoryLimit) -> Plan {
        let (testbed, nodes) = (&self.testbed, plan.nodes);
        let dir = self.keep.clone().unwrap_or(plan.dir.clone());
        let share = ByteSize(self.memory_limit.as_u64() / nodes as u64);
        let pipeline_nodes = (nodes as f64 * PIPELINE_SHARE) as usize;
        Plan {
            host: Plan::recall(&dir).map_or(plan.host, |old| old.host),
            dir,
            pipeline_nodes: testbed.pipeline_nodes.unwrap_or(pipeline_nodes),
            memory_bytes: Some(testbed.memory.unwrap_or(share).as_u64()),
            cgroup: Some(limit.members_file()),
            ..plan
        }
    }

    async fn load(&self, rig: &Rig) -> Result<Clients> {
        let (layout, bytes) = (self.testbed.clients()?, self.data.as_u64());
        let path = rig.plan().dir.join(LOADED_FILE);
        if path.exists() {
            let old: Loaded = serde_json::from_slice(&fs::read(&path)?)?;
            ensure!(
                (old.bytes, old.processes) == (bytes, layout.processes),
                "that folder was loaded with --data {} --processes {}",
                old.bytes,
                old.processes
            );
            let work = Work::KeptQuillbox { bytes, seed: old.seed, is_loaded: true };
            return Clients::start(rig, layout, work).await;
        }
        let loaded = Loaded { seed: rand::random(), bytes, processes: layout.processes };
        let work = Work::KeptQuillbox { bytes, seed: loaded.seed, is_loaded: false };
        let (began, mut watch) = (Instant::now(), Watch::default());
        let loading = Clients::start(rig, layout, work);
        let clients = race(loading, watch.keep_up(rig, Duration::ZERO)).await?;
        fs::write(path, serde_json::to_vec(&loaded)?)?;
        println!(
            "loaded {:.0} MB/s; with copies that is {:.1} times the memory\n  {watch}",
            bytes as f64 / 1e6 / began.elapsed().as_secs_f64(),
            (bytes * COPIES as u64) as f64 / self.memory_limit.as_u64() as f64,
        );
        Ok(clients)
    }
}
