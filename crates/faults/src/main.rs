//! `ledgerline-faults`: see `docs/promises.md`.

use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use ledgerline_faults::check::{Report, check};
use ledgerline_faults::harness;
use ledgerline_faults::history::{self, Version};
use ledgerline_faults::record::{self, Recorder};
use ledgerline_rig::{network::Network, sandbox};
use tokio::signal::unix::{SignalKind, signal};

/// A backup can restore "to a few seconds ago".
const BACKUP_LAG: Duration = Duration::from_secs(15);

/// Breaks a real cluster under load, and checks what its clients saw against every promise.
///
/// Exits with 1 if a promise was broken, and with 2 if it could not tell.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    harness: harness::Settings,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Only record, against any running cluster. It keeps to a fresh prefix under faults/
    Record(Recording),
    /// Only check a history
    Check { file: PathBuf },
    #[command(hide = true)]
    ServeCable,
    /// For the scenarios, in their sandbox: make the network for this many machines
    #[command(hide = true)]
    BuildNetwork { machines: usize, congestion_control: String },
    /// For the scenarios: have the router drop the packets that meet any of these conditions
    #[command(hide = true)]
    DropPackets { conditions: Vec<String> },
}

#[derive(clap::Args)]
struct Recording {
    /// The cluster file
    #[arg(long)]
    cluster: PathBuf,
    /// How long to run the load
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Where the history goes
    #[arg(long)]
    out: PathBuf,
    /// How many seconds to wait for a cluster that is down at the start or the end
    #[arg(long, default_value_t = 600)]
    time_limit: u64,
    /// In the end, restore the recording's keys from the cluster's running backup at this URL, as
    /// they were halfway and at the end. It uses the ledgerline beside this program
    #[arg(long, value_name = "URL")]
    restore_from: Option<String>,
    #[command(flatten)]
    load: record::Settings,
}

fn main() -> ExitCode {
    match run(Arguments::parse()) {
        Ok(None) => ExitCode::SUCCESS,
        Ok(Some(report)) => {
            println!("{report}");
            if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(arguments: Arguments) -> Result<Option<Report>> {
    match arguments.command {
        Some(Command::Check { file }) => Ok(Some(check(&history::load(&file)?))),
        Some(Command::Record(recording)) => runtime()?.block_on(record(recording)).map(|()| None),
        Some(Command::BuildNetwork { machines, congestion_control }) => {
            Network::build(machines, Some(&congestion_control)).map(|_| None)
        }
        Some(Command::DropPackets { conditions }) => {
            // The scenarios ask even a node that is cut off whether it is ready.
            let spared = ["dport", "sport"].iter().map(|port| format!("tcp {port} 9500 accept"));
            Network
                .filter(spared.chain(conditions.iter().map(|it| format!("{it} drop"))))
                .map(|()| None)
        }
        Some(Command::ServeCable) => harness::cable::serve().map(|()| None),
        None => {
            sandbox::enter(sandbox::AS_FIRST_PROCESS)?;
            let runtime = runtime()?;
            runtime.spawn(exit_on(SignalKind::interrupt()));
            runtime.spawn(exit_on(SignalKind::terminate()));
            harness::run(&arguments.harness, runtime.handle()).map(Some)
        }
    }
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?)
}

async fn record(recording: Recording) -> Result<()> {
    let Recording { cluster, seconds, out, time_limit, restore_from, load } = recording;
    let recorder =
        Recorder::start(&cluster, &out, load, rand::random(), Duration::from_secs(time_limit))
            .await?;
    println!("Recording for {seconds} s.");
    let half = || tokio::time::sleep(Duration::from_secs(seconds) / 2);
    half().await;
    let (halfway, ()) = tokio::join!(recorder.version(), half());
    println!("Auditing.");
    recorder.audit().await;
    let restored = match restore_from {
        Some(url) => restore(&recorder, &cluster, &url, halfway).await,
        None => Ok(()),
    };
    recorder.close().and(restored)
}

async fn restore(
    recorder: &Recorder,
    cluster: &Path,
    url: &str,
    halfway: Result<Version>,
) -> Result<()> {
    let end = recorder.version().await?;
    tokio::time::sleep(BACKUP_LAG).await;
    for version in [halfway?, end] {
        let mut command =
            process::Command::new(std::env::current_exe()?.with_file_name("ledgerline"));
        command.args(["restore", "--overwrite", "--from", url, "--prefix", recorder.prefix()]);
        command.args(["--version", &version.to_string(), "--cluster"]).arg(cluster);
        sandbox::run(&mut command)?;
        recorder.read_restored(version).await;
    }
    Ok(())
}

/// The first process of a sandbox ignores the signals that it does not ask for.
async fn exit_on(kind: SignalKind) {
    if let Ok(mut signal) = signal(kind) {
        signal.recv().await;
        std::process::exit(2);
    }
}
