//! Nodes that get little of a processor, so that they look dead again and again.
//!
//! A starved node should lose its roles if others can take them. If all are starved, the cluster
//! should grow patient, and do what work it can instead of one recovery after another.

use std::{
    fs,
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use ledgerline_cli::local::{Plan, Signal};
use ledgerline_protocol::status::Role;
use rustix::process::{Pid, setpriority_process};
use tokio::time::{sleep, sleep_until};

use crate::{job::Job, rig::Rig};

/// A node is stopped and let run by turns, for so many milliseconds each.
#[derive(Clone)]
struct DutyCycle {
    stopped: Range<u64>,
    running: Range<u64>,
}

/// Pauses like those under a container's quota.
const THROTTLED: DutyCycle = DutyCycle { stopped: 80..100, running: 8..12 };
/// Pauses like those behind many other programs. Half of them outlast the failure timeout.
const CROWDED: DutyCycle = DutyCycle { stopped: 100..900, running: 100..400 };
/// Well for seconds, and then gone for longer than the timeout.
const LONG_PAUSES: DutyCycle = DutyCycle { stopped: 500..1500, running: 1000..5000 };

enum Throttling {
    /// Pauses the node that has this role at first, or all nodes.
    Stops(Option<Role>, DutyCycle),
    /// All nodes at the lowest priority, beside busy loops.
    BusyLoops,
}

const CASES: [(&str, Throttling); 9] = [
    ("throttled-proxy", Throttling::Stops(Some(Role::Proxy), THROTTLED)),
    ("throttled-log", Throttling::Stops(Some(Role::Log), THROTTLED)),
    ("crowded-proxy", Throttling::Stops(Some(Role::Proxy), CROWDED)),
    ("crowded-controller", Throttling::Stops(Some(Role::Controller), CROWDED)),
    ("spells-log", Throttling::Stops(Some(Role::Log), LONG_PAUSES)),
    ("throttled-all", Throttling::Stops(None, THROTTLED)),
    ("spells-all", Throttling::Stops(None, LONG_PAUSES)),
    ("crowded-all", Throttling::Stops(None, CROWDED)),
    ("loops-all", Throttling::BusyLoops),
];
const LOOPS_FOR_EACH_CORE: usize = 4;
const PRIORITY_LOWEST: i32 = 19;
/// Each case is reported in so many parts, to show whether the recoveries die down.
const PARTS: u32 = 4;
/// After CPU throttling, saves have caught up once none in a second has taken this long.
const CAUGHT_UP: Duration = Duration::from_millis(200);

pub async fn run(
    nodes: usize,
    bytes: u64,
    rate: f64,
    length: Duration,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<()> {
    let pipeline_nodes = ledgerline_server::pipeline_nodes_wanted(nodes);
    for (name, throttling) in CASES.into_iter().filter(|(name, _)| is_wanted(name)) {
        // A new cluster, which has not yet learned from the last case.
        let mut rig = Rig::start(|plan| Plan { nodes, pipeline_nodes, ..plan }).await?;
        let job = Job::load(&rig, bytes).await?;
        let scenario = async {
            job.saves_for(2).await;
            print!("{name:18} recoveries, and share of the saves offered, in each quarter:");
            let mut generation = ordinal(&rig);
            let victims = throttling.victims(&rig).await;
            let mut slowest = Duration::ZERO;
            for _ in 0..PARTS {
                let part = throttling.inflict(&mut rig, &victims, length / PARTS);
                let (saves, outcome) = job.saves_during(part).await;
                outcome?;
                ensure!(saves.failed == 0, "errors reached the application");
                let before = std::mem::replace(&mut generation, ordinal(&rig));
                print!(" {:>2} {:>3.0}%,", generation - before, 100.0 * saves.per_second / rate);
                slowest = slowest.max(saves.slowest);
            }
            let ended = Instant::now();
            while job.saves_for(1).await.slowest > CAUGHT_UP {}
            println!(" slowest {slowest:.1?}, caught up after {} s", ended.elapsed().as_secs() - 1);
            Ok(())
        };
        job.during(rate, scenario).await?;
        rig.check().await?;
    }
    Ok(())
}

/// Unlike the status, this needs no answer from a node.
fn ordinal(rig: &Rig) -> u64 {
    rig.database().view().get().map_or(0, |view| view.cluster_state.ordinal())
}

impl Throttling {
    async fn victims(&self, rig: &Rig) -> Vec<usize> {
        let Self::Stops(Some(role), _) = self else { return (0..rig.nodes().len()).collect() };
        let status = rig.status().await;
        let holder = status.nodes.iter().find(|node| node.roles.contains(role));
        holder.map(|node| rig.index_of(node)).into_iter().collect()
    }

    async fn inflict(&self, rig: &mut Rig, victims: &[usize], length: Duration) -> Result<()> {
        match self {
            Self::Stops(_, duty_cycle) => duty_cycle.impose(rig, victims, length).await,
            Self::BusyLoops => {
                victims.iter().try_for_each(|&victim| lower_priority(rig.nodes()[victim].pid))?;
                spin(length).await?;
            }
        }
        Ok(())
    }
}

impl DutyCycle {
    async fn impose(&self, rig: &mut Rig, victims: &[usize], length: Duration) {
        let draw = |range: &Range<u64>| Duration::from_millis(rand::random_range(range.clone()));
        let start = Instant::now();
        let first_stop = |&node| (start + draw(&(0..self.running.end)), node, true);
        let mut turns: Vec<_> = victims.iter().map(first_stop).collect();
        while let Some((due, node, stops)) = turns.iter_mut().min()
            && *due < start + length
        {
            sleep_until((*due).into()).await;
            rig.node(*node).signal(if *stops { Signal::STOP } else { Signal::CONT });
            *due += draw(if *stops { &self.stopped } else { &self.running });
            *stops = !*stops;
        }
        sleep_until((start + length).into()).await;
        victims.iter().for_each(|&node| rig.node(node).signal(Signal::CONT));
    }
}

/// Each thread has a priority of its own.
fn lower_priority(pid: u32) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let id = thread?.file_name().to_string_lossy().parse()?;
        // The thread may just have ended.
        _ = setpriority_process(Pid::from_raw(id), PRIORITY_LOWEST);
    }
    Ok(())
}

async fn spin(length: Duration) -> Result<()> {
    let end = Instant::now() + length;
    for _ in 0..LOOPS_FOR_EACH_CORE * std::thread::available_parallelism()?.get() {
        std::thread::spawn(move || while Instant::now() < end {});
    }
    sleep(length).await;
    Ok(())
}
