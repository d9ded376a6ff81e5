//! Kills, freezes and cuts off each role's machine, and pairs of machines, and measures the pause.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use ledgerline_cli::local::{Plan, Signal};
use ledgerline_protocol::status::{
    NodeClass,
    Role::{self, *},
    Status,
};
use ledgerline_workloads::Pace;
use tokio::time::{sleep, timeout};

use self::Fault::*;
use crate::{
    job::Job,
    network::{Cut, Host, Network},
    rig::Rig,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Kill,
    Freeze,
    /// Each victim is cut off from everybody, clients too.
    Isolate,
    /// All that a victim sends is lost.
    Mute,
    /// All that is sent to a victim is lost.
    Deafen,
    /// The victims are cut off from the other machines, but not from each other or from clients.
    Split,
    /// Two victims cannot reach each other, and all else works.
    Sever,
}

impl Fault {
    fn is_partition(self) -> bool {
        !matches!(self, Kill | Freeze)
    }
}

const EVERY_ROLE: &[&[Role]] = &[
    &[Log],
    &[Sequencer],
    &[Proxy],
    &[Resolver],
    &[Controller],
    &[Coordinator],
    &[Storage],
    &[Distributor],
    &[Log, Log],
    &[Controller, Sequencer],
    &[Controller, Log],
    &[Proxy, Log],
    &[Storage, Storage],
];
const SINGLES: &[&[Role]] = &[&[Log], &[Proxy], &[Controller], &[Storage]];
const PAIRS: &[&[Role]] = &[&[Log, Log], &[Proxy, Log], &[Controller, Proxy], &[Controller, Log]];
const LINKS: &[&[Role]] =
    &[&[Proxy, Log], &[Controller, Proxy], &[Controller, Log], &[Log, Storage]];
const CASES: &[(Fault, &[&[Role]])] = &[
    (Kill, EVERY_ROLE),
    (Freeze, EVERY_ROLE),
    (Isolate, SINGLES),
    (Isolate, PAIRS),
    (Mute, SINGLES),
    (Deafen, SINGLES),
    (Split, &[&[Proxy], &[Storage], &[Proxy, Log], &[Controller, Proxy]]),
    (Sever, LINKS),
];

/// The load, unless a rate is given.
const SHARE_OF_SATURATION: f64 = 0.7;
/// Clients are watched from this long before a fault, and at least twice this after roles are back.
const MARGIN: Duration = Duration::from_millis(250);
/// How long they are watched after the fault has ended: at least, and while roles move back.
const RETURN: Duration = Duration::from_secs(1);
const RETURN_MAX: Duration = Duration::from_secs(3);
/// The p99 is back when it stays under twice what it was without faults, or the main job's limit.
const P99_LIMIT: Duration = Duration::from_millis(25);
const P99_WINDOW: Duration = Duration::from_millis(250);

pub struct Layout {
    pub nodes: usize,
    pub pipeline_nodes: Option<usize>,
    pub nodes_per_machine: usize,
    /// What each machine can send in a second.
    pub link_bytes: Option<u64>,
}

struct Case {
    /// Ends in a full stop, so that `--cases kill-log.` does not pick `kill-log+log.` as well.
    name: String,
    fault: Fault,
    roles: &'static [Role],
}

pub async fn run(
    layout: Layout,
    bytes: u64,
    rate: Option<f64>,
    length: Duration,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<()> {
    let cases: Vec<_> = all_cases().filter(|case| is_wanted(&case.name)).collect();
    ensure!(!cases.is_empty(), "no case has such a name");
    let mut stage =
        Stage::build(layout, cases.iter().any(|case| case.fault.is_partition())).await?;
    let job = Job::load(&stage.rig, bytes).await?;
    stage.rig.settle().await;
    let saturate = async {
        job.saves_for(1).await;
        Ok(job.saves_for(3).await)
    };
    let top = job.drive(Pace::Closed { clients: 600 }, saturate).await?;
    println!("at saturation, with 600 clients: {top}");
    let rate = rate.unwrap_or(SHARE_OF_SATURATION * top.per_second);
    let scenario = async {
        job.saves_for(3).await;
        let calm = job.saves_for(3).await;
        stage.roles_beside_storage = roles_beside_storage(&stage.rig.status().await);
        let p99_limit = P99_LIMIT.max(2 * calm.p99);
        println!("without faults: {calm}. The p99 counts as back under {p99_limit:.0?}");
        println!("{:31}     gap  slowest  p99 back  roles back  recoveries  saves/s", "");
        let mut worst = BTreeMap::<Fault, (Duration, Duration)>::new();
        for case in &cases {
            let (gap, slowest) = stage.measure(&job, case, length, p99_limit).await?;
            let worst = worst.entry(case.fault).or_default();
            *worst = (worst.0.max(gap), worst.1.max(slowest));
        }
        for (fault, (gap, slowest)) in worst {
            let target = if fault == Kill { 150 } else { 1000 };
            println!(
                "{fault:?}: longest gap {gap:.0?} (target {target} ms), \
                 slowest save {} ms (target {} ms)",
                slowest.as_millis(),
                3 * target
            );
        }
        Ok(())
    };
    job.during(rate, scenario).await?;
    stage.rig.settle().await;
    stage.rig.check().await
}

fn all_cases() -> impl Iterator<Item = Case> {
    CASES.iter().flat_map(|&(fault, targets)| {
        targets.iter().map(move |&roles| {
            let names: Vec<_> = roles.iter().map(|role| format!("{role:?}")).collect();
            Case { name: format!("{fault:?}-{}.", names.join("+")).to_lowercase(), fault, roles }
        })
    })
}

struct Stage {
    rig: Rig,
    network: Option<Network>,
    /// When all is well.
    roles_beside_storage: usize,
}

impl Stage {
    async fn build(layout: Layout, needs_network: bool) -> Result<Self> {
        let Layout { nodes, pipeline_nodes, nodes_per_machine, link_bytes } = layout;
        let machines = nodes.div_ceil(nodes_per_machine);
        let network = (needs_network || link_bytes.is_some()).then(|| Network::build(machines));
        let network = network.transpose()?;
        if let Some((network, bytes)) = network.as_ref().zip(link_bytes) {
            network.limit(bytes)?;
        }
        let rig = Rig::start(|plan| Plan {
            nodes,
            pipeline_nodes: pipeline_nodes
                .unwrap_or(ledgerline_server::pipeline_nodes_wanted(nodes)),
            nodes_per_machine: Some(nodes_per_machine),
            namespaces: network.iter().flat_map(Network::namespaces).collect(),
            node_arguments: network.iter().map(|_| "--insecure".into()).collect(),
            ..plan
        });
        Ok(Self { rig: rig.await?, network, roles_beside_storage: 0 })
    }

    /// Prints one case's row, and returns its longest gap and its slowest save.
    async fn measure(
        &mut self,
        job: &Job,
        case: &Case,
        length: Duration,
        p99_limit: Duration,
    ) -> Result<(Duration, Duration)> {
        self.rig.wait_for_full_strength().await;
        let outage = async {
            sleep(MARGIN).await;
            let before = self.rig.status().await;
            let victims = self.victims(&before, case.roles);
            self.strike(case.fault, &victims)?;
            sleep(length).await;
            self.undo(case.fault, &victims).await?;
            let undone = Instant::now();
            let is_back = |now: &Status| roles_beside_storage(now) <= self.roles_beside_storage;
            let back = timeout(RETURN_MAX, self.rig.wait_for(is_back)).await;
            let back = back.map_or("later".into(), |_| seconds(undone.elapsed()));
            sleep(RETURN.saturating_sub(undone.elapsed()).max(2 * MARGIN)).await;
            anyhow::Ok((back, self.rig.status().await.generation - before.generation))
        };
        let (felt, outcome) = job.felt_during(outage).await;
        let (saves, (roles_back, recoveries)) = (felt.saves(), outcome?);
        println!(
            "{:31} {:>4} ms {:>5} ms {:>9} {:>11} {:>11} {:>8.0}",
            case.name,
            saves.gap.as_millis(),
            saves.slowest.as_millis(),
            seconds(felt.unsettled_for(p99_limit, P99_WINDOW).saturating_sub(MARGIN)),
            roles_back,
            recoveries,
            saves.per_second,
        );
        ensure!(saves.failed == 0, "errors reached the application");
        Ok((saves.gap, saves.slowest))
    }

    /// A different machine for each role, as far as there are any.
    fn victims(&self, status: &Status, roles: &[Role]) -> Vec<usize> {
        let machine = |node| self.rig.plan().machine_number(self.rig.index_of(node));
        let mut victims = Vec::new();
        for role in roles {
            let holders = status.nodes.iter().filter(|node| node.roles.contains(role));
            let fresh = holders.filter(|node| !victims.contains(&machine(node)));
            victims.extend(fresh.min_by_key(|node| node.roles.len()).map(machine));
        }
        victims
    }

    fn nodes_on(&self, machines: &[usize]) -> Vec<usize> {
        let plan = self.rig.plan();
        (0..plan.nodes).filter(|&node| machines.contains(&plan.machine_number(node))).collect()
    }

    fn strike(&mut self, fault: Fault, victims: &[usize]) -> Result<()> {
        if let Some(network) = self.network.as_ref().filter(|_| fault.is_partition()) {
            let links = network.hosts().flat_map(|from| network.hosts().map(move |to| (from, to)));
            let cuts: Vec<_> = links.filter(|&link| is_cut(fault, victims, link)).collect();
            return network.cut(&cuts);
        }
        let signal = if fault == Kill { Signal::KILL } else { Signal::STOP };
        self.nodes_on(victims).into_iter().for_each(|node| self.rig.node(node).signal(signal));
        Ok(())
    }

    async fn undo(&mut self, fault: Fault, victims: &[usize]) -> Result<()> {
        if let Some(network) = self.network.as_ref().filter(|_| fault.is_partition()) {
            return network.cut(&[]);
        }
        for node in self.nodes_on(victims) {
            match fault {
                Kill => self.rig.restart(node).await?,
                _ => self.rig.node(node).signal(Signal::CONT),
            }
        }
        Ok(())
    }
}

fn is_cut(fault: Fault, victims: &[usize], (from, to): Cut) -> bool {
    let is_victim = |host| matches!(host, Host::Machine(machine) if victims.contains(&machine));
    let (is_sender, is_receiver) = (is_victim(from), is_victim(to));
    match fault {
        Kill | Freeze => false,
        Isolate => is_sender || is_receiver,
        Mute => is_sender,
        Deafen => is_receiver,
        Split => is_sender != is_receiver && from != Host::Clients && to != Host::Clients,
        Sever => is_sender && is_receiver,
    }
}

/// How many nodes have both shards and a part in the commit pipeline.
fn roles_beside_storage(status: &Status) -> usize {
    let in_pipeline = |role: &Role| matches!(role, Log | Proxy | Resolver | Sequencer);
    let stores = status.nodes.iter().filter(|node| node.info.class != NodeClass::Pipeline);
    stores.filter(|node| node.roles.iter().any(in_pipeline)).count()
}

fn seconds(duration: Duration) -> String {
    format!("{:.2} s", duration.as_secs_f64())
}
