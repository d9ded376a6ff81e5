//! Runs a cluster on this machine, and breaks it again and again while a recorder works on it.
//!
//! This is plain blocking code on the main thread. The recorder's clients run beside it, on tokio.

mod addresses;
mod backup;
mod bad_disks;
pub mod cable;
mod cluster;
mod disk;
mod faults;
mod foundings;
mod losses;
mod machine;
mod quiet;
mod rig;
mod s3;
mod staged;
mod stalls;
mod teams;
mod truth;
mod unsteady;
mod upgrade;
mod wide;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;

use self::cluster::{Cluster, Shape};
use self::faults::Fault;
use self::rig::{Rig, Stuck};
use self::s3::S3Server;
use crate::check::{Report, check};
use crate::history::{self, Promise};
use crate::record::{self, Recorder};

/// How long a cluster may go without service when it has promised some. Speed is the benchmarks' business.
const TIME_LIMIT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Settings {
    /// Picks the load and the faults. Real processes never repeat a run exactly [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Keep injecting faults for this long [default: inject each once]
    #[arg(long)]
    seconds: Option<u64>,
    /// Which faults to inject, in shuffled rounds [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How many machines. Most faults need five [default: 5 to 7, or for a quarter of seeds 20 with an order team]
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..=100))]
    machines: Option<u8>,
    /// [default: 1, or for a third of seeds 2]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=16))]
    nodes_per_machine: Option<u8>,
    /// How many of the machines are of the pipeline class, and hold shards only as fallback servers
    #[arg(long, default_value_t = 0)]
    pipeline_machines: usize,
    /// How many zones to spread the machines over
    #[arg(long, default_value_t = 0)]
    zones: usize,
    /// Begin with so many proxies and resolvers, and --log-teams [default: the cluster's choice]
    #[arg(long, value_parser = clap::value_parser!(u8).range(2..))]
    roles: Option<u8>,
    /// With --roles, how many teams of logs. Three on 16 nodes or more have an order team
    #[arg(long, default_value_t = 2, requires = "roles", value_parser = clap::value_parser!(u8).range(1..))]
    log_teams: u8,
    /// Have the cluster back itself up throughout, and in the end restore some versions
    #[arg(long)]
    backup: bool,
    /// Back up to this S3 server, which must take moto_server's arguments. It needs root
    #[arg(long, value_name = "PROGRAM", requires = "backup")]
    s3_server: Option<PathBuf>,
    /// Use TLS, with only a client's certificate for the load
    #[arg(long)]
    tls: bool,
    /// Each node's memory, in MiB. With 32 and many --keys, the data does not fit in it
    #[arg(long, default_value_t = 512)]
    memory_mib: u32,
    /// A new folder for the history, the nodes' logs and, if a promise is broken, their data
    /// [default: ledgerline-faults-SEED among the temporary files]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The binary to test [default: the ledgerline beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// A binary of the next release, for the upgrade fault. scripts/build-next-release makes one
    #[arg(long, value_name = "BINARY")]
    upgrade_to: Option<PathBuf>,
    #[command(flatten)]
    load: record::Settings,
    /// More arguments for every `ledgerline node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
}

impl Settings {
    fn faults(&self) -> &[Fault] {
        if self.faults.is_empty() { Fault::value_variants() } else { &self.faults }
    }
}

pub fn run(settings: &Settings, runtime: &Handle) -> Result<Report> {
    let seed = settings.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut shape = Shape {
        machines: settings.machines.unwrap_or(rng.random_range(5..=7)).into(),
        nodes_per_machine: settings
            .nodes_per_machine
            .unwrap_or(1 + u8::from(rng.random_ratio(1, 3)))
            .into(),
        pipeline_machines: settings.pipeline_machines,
        zones: settings.zones,
        roles: settings.roles,
        log_teams: settings.log_teams,
        memory_mib: settings.memory_mib,
        tls: settings.tls,
        has_backup: settings.backup,
        disks_may_hang: settings.faults().iter().any(|fault| fault.hangs_disks()),
    };
    if seed.is_multiple_of(4)
        && settings.machines.or(settings.nodes_per_machine).or(settings.roles).is_none()
    {
        (shape.machines, shape.nodes_per_machine) = (wide::NODES_MIN + 4, 1);
        (shape.roles, shape.log_teams) = (Some(2), wide::LOG_TEAMS_MIN);
    }
    ensure!(shape.storage_machines() >= 3, "three machines must be left for storage");
    let binary =
        settings.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("ledgerline"));
    ensure!(binary.exists(), "{} is missing: run `cargo build --release`", binary.display());
    let folder = settings
        .dir
        .clone()
        .unwrap_or(std::env::temp_dir().join(format!("ledgerline-faults-{seed}")));
    // The backup's URL is made of it.
    let folder = std::path::absolute(folder)?;
    fs::create_dir(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    println!("Seed {seed}, {shape:?}, in {}", folder.display());

    let mut cluster = Cluster::found(&binary, &folder, shape, &settings.node_arguments)?;
    cluster.next_binary = settings.upgrade_to.clone();
    if let Some(program) = &settings.s3_server {
        ensure!(cluster.network.is_some(), "an S3 server needs root, ip and nft");
        cluster.s3 = Some(S3Server::start(program)?);
    }
    let faults = possible(settings, &cluster);
    let history = folder.join("history.jsonl");
    let recorder = runtime.block_on(Recorder::start(
        &cluster.file,
        &history,
        settings.load,
        seed,
        TIME_LIMIT,
    ))?;

    let (status, stopped, has_spoiled_a_disk) = Default::default();
    let mut rig = Rig {
        cluster: &mut cluster,
        recorder: &recorder,
        runtime,
        rng,
        status,
        stopped,
        has_spoiled_a_disk,
    };
    if settings.backup {
        backup::start(&mut rig)?;
    }
    let result = inject_faults(&mut rig, faults, settings.seconds.map(Duration::from_secs));
    if let Err(error) = &result {
        // Audit what we can: a stuck cluster may have given wrong answers first.
        rig.note(format!("giving up: {error:#}"));
        if let Some(network) = &rig.cluster.network {
            network.cut(&[])?;
        }
        rig.revive(&rig.all())?;
    }
    runtime.block_on(recorder.audit());
    let result = match settings.backup {
        true => result.and_then(|()| backup::restore(&mut rig)),
        false => result,
    };
    complain_of_panics(&rig)?;
    recorder.close()?;
    judge(&mut cluster, &folder, &history, result)
}

fn possible(settings: &Settings, cluster: &Cluster) -> Vec<Fault> {
    let mut faults = settings.faults().to_vec();
    faults.retain(|fault| {
        fault
            .lacks(cluster)
            .inspect(|needs| println!("SKIPPED: {fault:?}, which needs {needs}"))
            .is_none()
    });
    faults
}

fn inject_faults(rig: &mut Rig, mut faults: Vec<Fault>, length: Option<Duration>) -> Result<()> {
    ensure!(!faults.is_empty(), "none of these faults is possible here");
    rig.await_whole()?;
    if let Some(count) = rig.cluster.shape.roles {
        stalls::widen(rig, count)?;
        rig.await_whole()?;
    }
    let began = Instant::now();
    let is_over = || length.is_some_and(|length| began.elapsed() >= length);
    loop {
        faults.shuffle(&mut rig.rng);
        for fault in faults.iter().take_while(|_| !is_over()) {
            rig.note(format!("== {fault:?}"));
            fault.inject(rig)?;
            rig.heal()?;
        }
        if length.is_none() || is_over() {
            break;
        }
    }
    if let Err(error) = rig.command(&["check"]) {
        rig.complain(Promise::Healing, format!("{error}"));
    }
    Ok(())
}

fn complain_of_panics(rig: &Rig) -> Result<()> {
    for node in rig.cluster.nodes() {
        let log = fs::read(&node.log)?;
        if let Some(line) =
            String::from_utf8_lossy(&log).lines().find(|line| line.contains("panicked"))
        {
            rig.complain(Promise::Healing, format!("{}: {line}", node.log.display()));
        }
    }
    Ok(())
}

/// A broken promise matters more than the harness's own trouble, but neither passes.
fn judge(
    cluster: &mut Cluster,
    folder: &Path,
    history: &Path,
    result: Result<()>,
) -> Result<Report> {
    cluster.stop();
    let report = check(&history::load(history)?);
    if report.is_clean() {
        return result.map(|()| report);
    }
    cluster.keep_data(folder)?;
    if let Some(error) = result.err().filter(|error| !error.is::<Stuck>()) {
        println!("The harness also failed: {error:#}");
    }
    Ok(report)
}
