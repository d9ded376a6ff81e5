use std::{num::NonZero, ops::Range, process::ExitCode};

use clap::{ArgGroup, Parser, ValueEnum};
use ledgerline_sim::{
    Experiment, Mistake, Report, Summary, print_traces, run_at_scale, run_contended_seed,
    run_ordered_seed, run_seed, run_seed_with_mistake, run_wide_seed,
    run_with_two_bad_machines_after_stalls, run_with_two_bad_machines_widely, scenario_of, sweep,
    wide_scenario_of,
};
use tracing_subscriber::filter::Targets;

/// Runs Ledgerline on simulated hardware, under faults, and checks every answer.
#[derive(Parser)]
#[command(version, group(ArgGroup::new("what").required(true)))]
struct Arguments {
    /// Runs one seed. The last line printed is a hash of the whole run.
    #[arg(long, group = "what", value_name = "N")]
    seed: Option<u64>,
    /// Runs the seeds from A up to, but not including, B.
    #[arg(long, group = "what", value_name = "A..B", value_parser = parse_seeds)]
    seeds: Option<Range<u64>>,
    /// Prints what happens: a level, or a list such as `info,ledgerline_log=trace`.
    #[arg(long, conflicts_with = "seeds", value_name = "FILTER")]
    #[arg(num_args = 0..=1, default_missing_value = "info")]
    trace: Option<Targets>,
    /// Runs a staged story on this many nodes in place of the seed's own, and prints its figures.
    #[arg(long, conflicts_with = "seeds", value_parser = clap::value_parser!(u16).range(5..))]
    nodes: Option<u16>,
    /// Has wider faults, hardware and loads, and waves of damage. A seed takes ten times as long.
    #[arg(long, conflicts_with = "nodes")]
    wide: bool,
    /// Checks the promise of progress, with two bad machines, in place of the seed's own story.
    #[arg(long, conflicts_with = "nodes")]
    progress: bool,
    /// Has many clients fight over the keys of many proxies and resolvers, which stall.
    #[arg(long, conflicts_with_all = ["nodes", "wide", "progress", "mistake"])]
    contended: bool,
    /// Has a busy cluster with an order team, whose power is often cut.
    #[arg(long, conflicts_with_all = ["nodes", "wide", "progress", "mistake", "contended"])]
    ordered: bool,
    /// Has the operator make this mistake in every seed, and not one of the seed's choice in some.
    #[arg(long, conflicts_with_all = ["nodes", "wide", "progress"])]
    mistake: Option<Mistake>,
    /// How many seeds run at once [default: one for each core].
    #[arg(long, short)]
    jobs: Option<NonZero<usize>>,
    /// Starts no more seeds once this many have failed.
    #[arg(long, default_value = "20", value_name = "N")]
    failures: NonZero<usize>,
    #[command(flatten)]
    experiment: Experiment,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    let seeds = text.split_once("..").and_then(parse).filter(|seeds| !seeds.is_empty());
    seeds.ok_or("expected two numbers, the smaller first, as in 0..1000")
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        seeds,
        trace,
        nodes,
        wide,
        progress,
        contended,
        ordered,
        mistake,
        jobs,
        failures,
        experiment,
    } = Arguments::parse();
    let (run_seed, flags): (fn(u64) -> Report, _) = match (progress, wide) {
        _ if contended => (run_contended_seed, " --contended"),
        _ if ordered => (run_ordered_seed, " --ordered"),
        (false, false) => (run_seed, ""),
        (false, true) => (run_wide_seed, " --wide"),
        (true, false) => (run_with_two_bad_machines_after_stalls, " --progress"),
        (true, true) => (run_with_two_bad_machines_widely, " --progress --wide"),
    };
    let run_seed = move |seed| match mistake {
        Some(mistake) => run_seed_with_mistake(seed, mistake),
        None => run_seed(seed),
    };
    let flags = match mistake.as_ref().and_then(ValueEnum::to_possible_value) {
        Some(mistake) => &format!(" --mistake {}", mistake.get_name()),
        None => flags,
    };
    let passed = match (seed, seeds) {
        (Some(seed), _) => {
            if trace.is_some() && nodes.is_none() && !progress && !contended && !ordered {
                println!("{:?}", if wide { wide_scenario_of(seed) } else { scenario_of(seed) });
            }
            trace.into_iter().for_each(print_traces);
            run_one(run_seed, seed, nodes, experiment)
        }
        (None, seeds) => {
            let jobs = jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let summary =
                sweep(run_seed, seeds.unwrap_or_default(), jobs, failures.get(), print_violation);
            print_summary(&summary, flags);
            summary.failed.is_empty()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_one(
    run_seed: impl Fn(u64) -> Report,
    seed: u64,
    nodes: Option<u16>,
    experiment: Experiment,
) -> bool {
    let report = match nodes.map(usize::from) {
        None => run_seed(seed),
        Some(nodes) if experiment.rate.is_empty() => run_at_scale(seed, nodes),
        Some(nodes) => experiment.run(seed, nodes),
    };
    let Report { simulated, polls, attempt_counts, hash, .. } = &report;
    println!("seed {seed}: {simulated:.1?} simulated in {polls} polls; {attempt_counts}");
    print_violation(&report);
    println!("{hash:016x}");
    report.violation.is_none()
}

fn print_violation(Report { seed, violation, simulated, .. }: &Report) {
    if let Some(violation) = violation {
        println!("seed {seed} FAILED at {simulated:.3?}: {violation}");
    }
}

fn print_summary(summary: &Summary, flags: &str) {
    println!("{:>12} {:>8}  probe", "times", "seeds");
    for (name, (times, seeds)) in &summary.probes {
        println!("{times:12} {seeds:8}  {name}");
    }
    summary.silent_probes().for_each(|name| println!("{:>21}  {name}", "NEVER FIRED"));
    let Summary { seeds, failed, simulated, reads, commits, .. } = summary;
    let hours = simulated.as_secs_f64() / 3600.0;
    println!(
        "{hours:.1} simulated hours; {reads} reads and {commits} commits held against the model"
    );
    if let Some(first) = failed.first() {
        println!(
            "failed: {failed:?}; to look closer: ledgerline-sim{flags} --seed {first} --trace"
        );
    }
    println!("{} passed, {} failed", seeds - failed.len() as u64, failed.len());
}
