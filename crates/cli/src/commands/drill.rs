//! `ledgerline drill` and `ledgerline forward`: faults and network delay for a local cluster.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use ledgerline_runtime::race;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use crate::local::{
    Drill, Plan,
    forwarder::{Forwarder, loss},
};
use crate::terminal::say;

#[derive(Args)]
#[command(group(ArgGroup::new("trouble").required(true).multiple(true)))]
pub struct RunDrill {
    /// The node's number, from 0
    node: usize,
    /// The folder that `ledgerline dev` runs in
    #[arg(long, default_value = "ledgerline-dev")]
    dir: PathBuf,
    /// Lose this share of the packets to and from the node. 100 cuts it off. Needs `dev
    /// --round-trip`
    #[arg(long, group = "trouble", value_name = "PERCENT", value_parser = parse_percent)]
    loss: Option<f64>,
    /// Stop the node's process
    #[arg(long, group = "trouble")]
    freeze: bool,
    /// Make each write of its log and its coordinator take this much longer, such as 2s. Needs `dev -- --drills`
    #[arg(long, group = "trouble", value_name = "TIME", value_parser = crate::units::duration)]
    disk_delay: Option<Duration>,
    /// How long it lasts, such as 5s [default: until Ctrl-C]
    #[arg(long = "for", value_name = "TIME", value_parser = crate::units::duration)]
    length: Option<Duration>,
}

impl RunDrill {
    pub async fn run(self) -> Result<()> {
        let plan = recall(&self.dir)?;
        ensure!(self.node < plan.nodes, "the nodes are numbered from 0 to {}", plan.nodes - 1);
        ensure!(
            self.loss.is_none() || plan.delay.is_some(),
            "to lose packets, start `ledgerline dev` with --round-trip"
        );
        ensure!(
            self.disk_delay.is_none() || plan.node_arguments.iter().any(|it| it == "--drills"),
            "to delay a disk, start the cluster with `ledgerline dev -- --drills`"
        );
        let process = plan.find_process(self.node).context("that node is not running")?;
        let pid = Pid::from_raw(process.pid).expect("a process has an id");
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;

        if let Some(percent) = self.loss {
            loss::set(&plan, self.node, percent)?;
        }
        if let Some(disk_delay) = self.disk_delay {
            Drill { disk_delay, ..Drill::default() }.write(&plan.data_dir(self.node))?;
        }
        if self.freeze {
            kill_process(pid, Signal::STOP)?;
        }
        let stopped = race(interrupt.recv(), terminate.recv());
        _ = tokio::time::timeout(self.length.unwrap_or(Duration::MAX), stopped).await;
        if self.freeze {
            _ = kill_process(pid, Signal::CONT);
        }
        if self.disk_delay.is_some() {
            Drill::default().write(&plan.data_dir(self.node))?;
        }
        self.loss.map_or(Ok(()), |_| loss::set(&plan, self.node, 0.0))
    }
}

fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("expected a number from 0 to 100")
}

#[derive(Args)]
pub struct Forward {
    dir: PathBuf,
    nodes: Vec<usize>,
}

impl Forward {
    /// Answers each line on standard input with its lateness, and ends when that input does.
    pub fn run(self) -> Result<()> {
        let plan = recall(&self.dir)?;
        let delay = plan.delay.as_ref().context("that cluster has no round trip")?;
        let route = |&node: &usize| (plan.public_address(node), plan.listen_address(node));
        let routes: Vec<_> = self.nodes.iter().map(route).collect();
        let forwarder = Forwarder::bind(delay.round_trip, &routes)?;
        let lateness = forwarder.lateness();
        std::thread::spawn(move || {
            for _ in std::io::stdin().lines().map_while(Result::ok) {
                let so_far = *lateness.lock();
                _ = say!("{}", serde_json::json!(so_far));
            }
            std::process::exit(0);
        });
        forwarder.run(plan)
    }
}

fn recall(dir: &Path) -> Result<Plan> {
    Plan::recall(dir).with_context(|| format!("{} holds no local cluster", dir.display()))
}
