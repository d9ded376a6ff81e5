//! The main job at a list of rates: its latency, where that goes, and what it costs.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use ledgerline_cli::local::forwarder::Lateness;
use ledgerline_loadgen::{
    Tally, process_cpu,
    report::{Cpu, Report, ServerCpu, Step},
    unix_time,
};
use ledgerline_workloads::{Pace, Sample};
use tokio::time::sleep;

use crate::{
    clients::{Clients, SAMPLE_DELAY, Work},
    rig::Rig,
    testbed::Testbed,
};

pub const P99_LIMIT_MS: f64 = 25.0;
pub const IN_FLIGHT_MAX: usize = 12_000;
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct Arguments {
    /// How much data to load, before copies
    #[arg(long, default_value = "325MB", value_parser = ledgerline_cli::units::size)]
    data: ByteSize,
    #[command(flatten)]
    steps: Steps,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    testbed: Testbed,
}

#[derive(Args)]
pub struct Steps {
    /// Open loop: saves a second. Several run in turn on the same data
    #[arg(long, value_delimiter = ',', required_unless_present = "clients", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Vec<u32>,
    /// Closed loop, to find saturation. Several counts run in turn, after any rates
    #[arg(long, value_delimiter = ',')]
    clients: Vec<usize>,
    /// How long to measure each step
    #[arg(long, default_value = "20s", value_name = "TIME", value_parser = crate::duration)]
    length: humantime::Duration,
    /// How long to run each step before measuring
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = crate::duration)]
    pub warm_up: humantime::Duration,
    /// Print each second's figures on standard error
    #[arg(long)]
    timeline: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { data, steps, json, testbed } = arguments;
    let (rig, layout) = (testbed.start(|plan| plan).await?, testbed.clients()?);
    let mut report = Report {
        workload: "quillbox".into(),
        counted: "save",
        client_lib: Some(layout.library.clone()),
        threads: layout.processes * layout.threads,
        p99_limit_ms: P99_LIMIT_MS,
        facts: [("connections", layout.connections as f64)].into(),
        ..Report::default()
    };
    let began = Instant::now();
    let clients = Clients::start(&rig, layout, Work::Quillbox { bytes: data.as_u64() }).await?;
    report.load_seconds = began.elapsed().as_secs_f64();
    eprintln!("loaded in {:.1} s, and spread in {:.1?}", report.load_seconds, rig.settle().await);

    for pace in steps.paces() {
        let step = steps.measure(&rig, &clients, pace, |_| ()).await?;
        match json {
            true => eprint!("{}", step.display("save")),
            false => print!("{}", step.display("save")),
        }
        report.steps.push(step);
    }
    clients.audit().await?;
    report.audited = true;
    match json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => println!("\nEvery answer was right, and the audit passed."),
    }
    Ok(())
}

impl Steps {
    pub fn paces(&self) -> impl Iterator<Item = Pace> {
        let open = self.rate.iter().map(|&rate| open_loop(rate.into()));
        open.chain(self.clients.iter().map(|&clients| Pace::Closed { clients }))
    }

    /// `observe` sees every sample, of the warm-up too, with times that count from the Unix epoch.
    pub async fn measure(
        &self,
        rig: &Rig,
        clients: &Clients,
        pace: Pace,
        mut observe: impl FnMut(&Sample),
    ) -> Result<Step> {
        let window = *self.warm_up..*self.warm_up + *self.length;
        let mut tally = Tally::new(clients.kinds, window.clone(), Duration::from_secs(1));
        let (mut step, start) = (Step::new(pace), unix_time());
        let elapsed = || unix_time().saturating_sub(start);
        let mut collect = || {
            for sample in clients.take_samples() {
                observe(&sample);
                tally.record(Sample { finished: sample.finished.saturating_sub(start), ..sample });
            }
            while let Some(interval) = tally.close_interval(elapsed().saturating_sub(SAMPLE_DELAY))
            {
                if self.timeline {
                    eprintln!("{interval}");
                }
                step.timeline.push(interval);
            }
        };
        let mut collect_until = async |end: Duration| {
            while elapsed() < end {
                sleep(LOOK_EVERY.min(end.saturating_sub(elapsed()))).await;
                collect();
            }
        };
        let generation = rig.wait_for_summary(|_| true).await.generation;
        let measure = async {
            collect_until(window.start).await;
            let before = Usage::read(rig, clients);
            collect_until(window.end).await;
            Ok((before, Usage::read(rig, clients)))
        };
        let (ending, (before, after)) = clients.drive(pace, measure).await?;
        collect();

        let summary = rig.wait_for_summary(|_| true).await;
        let roles = |node: usize| {
            let address = rig.plan().address(node);
            let node = summary.nodes.iter().find(|it| it.address == address.as_str());
            node.map(|it| it.roles.join("+").to_lowercase()).filter(|roles| !roles.is_empty())
        };
        tally.finish(elapsed(), &mut step);
        let cpu = after.since(&before, |node| roles(node).unwrap_or("spare".into()));
        step.conclude(clients.kinds, clients.counted, ending, cpu, P99_LIMIT_MS);
        step.recoveries = Some(summary.generation.saturating_sub(generation));
        Ok(step)
    }
}

pub fn open_loop(rate: f64) -> Pace {
    Pace::Open { rate, in_flight_max: IN_FLIGHT_MAX, burst: None }
}

/// Processor time so far, as the kernel has counted it.
struct Usage {
    at: Instant,
    nodes: Vec<Duration>,
    forwarders: Vec<Duration>,
    lateness: Lateness,
    clients: Vec<Duration>,
}

impl Usage {
    fn read(rig: &Rig, clients: &Clients) -> Self {
        let cpu = |pid| process_cpu(pid).unwrap_or_default();
        Self {
            at: Instant::now(),
            nodes: rig.nodes().iter().map(|node| cpu(node.pid)).collect(),
            forwarders: rig.forwarders().pids().map(cpu).collect(),
            lateness: rig.forwarders().lateness(),
            clients: clients.pids().map(cpu).collect(),
        }
    }

    fn since(&self, before: &Self, roles_of: impl Fn(usize) -> String) -> Cpu {
        let cores = |now: &[Duration], then: &[Duration]| -> Vec<f64> {
            let used = now.iter().zip(then).map(|(now, then)| now.saturating_sub(*then));
            used.map(|used| used.div_duration_f64(self.at - before.at)).collect()
        };
        let server = |(node, cores)| ServerCpu {
            name: format!("node-{node}"),
            roles: roles_of(node),
            cores,
        };
        let servers = cores(&self.nodes, &before.nodes).into_iter().enumerate().map(server);
        let clients = cores(&self.clients, &before.clients).iter().sum();
        let forwarder_cores = cores(&self.forwarders, &before.forwarders);
        let (now, then) = (self.lateness, before.lateness);
        let forwarder_lateness_ms = 1000.0 * now.total.saturating_sub(then.total).as_secs_f64()
            / now.chunks.saturating_sub(then.chunks).max(1) as f64;
        Cpu { forwarder_cores, forwarder_lateness_ms, ..Cpu::new(clients, servers.collect()) }
    }
}
