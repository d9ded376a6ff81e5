//! `ledgerline-faults`: see `docs/promises.md`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use ledgerline_faults::check::{Report, check};
use ledgerline_faults::record::{self, Recorder};
use ledgerline_faults::{harness, history};
use tokio::signal::unix::{SignalKind, signal};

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
        Some(Command::ServeCable) => harness::cable::serve().map(|()| None),
        None => {
            harness::sandbox::enter()?;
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
    let Recording { cluster, seconds, out, time_limit, load } = recording;
    let recorder =
        Recorder::start(&cluster, &out, load, rand::random(), Duration::from_secs(time_limit))
            .await?;
    println!("Recording for {seconds} s.");
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    println!("Auditing.");
    recorder.audit().await;
    recorder.close()
}

/// The first process of a sandbox ignores the signals that it does not ask for.
async fn exit_on(kind: SignalKind) {
    if let Ok(mut signal) = signal(kind) {
        signal.recv().await;
        std::process::exit(2);
    }
}
