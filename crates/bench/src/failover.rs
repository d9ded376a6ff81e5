//! Kills, freezes, stalls and cuts off each role's machine, and pairs of machines, and measures the pause.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_cli::local::{
    Drill, Namespace, NodeSummary, Plan, Signal, Summary, forwarder::loss,
};
use ledgerline_protocol::status::Role::{self, *};
use ledgerline_rig::{
    network::{Cut, Host, Network},
    sandbox,
};
use ledgerline_workloads::Pace;
use tokio::time::{sleep, timeout};

use self::Fault::*;
use crate::{
    Cases,
    clients::{Clients, Work},
    quillbox::open_loop,
    rig::Rig,
    testbed::Testbed,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Kill,
    Freeze,
    /// The disk of its log and its coordinator hangs.
    Stall,
    /// The victim loses [`LOSS_PERCENT`] of its packets.
    Lossy,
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
        !matches!(self, Kill | Freeze | Stall | Lossy)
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
    &[Sequencer, Log],
    &[Storage, Storage],
];
const SINGLES: &[&[Role]] = &[&[Log], &[Proxy], &[Controller], &[Storage]];
const PAIRS: &[&[Role]] = &[&[Log, Log], &[Proxy, Log], &[Controller, Proxy], &[Controller, Log]];
const LINKS: &[&[Role]] =
    &[&[Proxy, Log], &[Controller, Proxy], &[Controller, Log], &[Log, Storage]];
const CASES: &[(Fault, &[&[Role]])] = &[
    (Kill, EVERY_ROLE),
    (Freeze, EVERY_ROLE),
    (Stall, &[&[Log], &[Log, Log]]),
    (Lossy, &[&[Log], &[Sequencer], &[Proxy], &[Controller], &[Storage]]),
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
/// A save that takes longer has noticed the fault.
const NOTICEABLE: Duration = Duration::from_millis(100);
const LOSS_PERCENT: f64 = 3.0;
const CALM: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// Saves a second [default: 70% of what 600 clients get]
    #[arg(long)]
    rate: Option<f64>,
    /// How much data to load, before copies
    #[arg(long, default_value = "325MB", value_parser = ledgerline_cli::units::size)]
    data: ByteSize,
    /// How long each fault lasts
    #[arg(long, default_value = "3s", value_name = "TIME", value_parser = crate::duration)]
    length: humantime::Duration,
    #[command(flatten)]
    cases: Cases,
    /// How many nodes fail together
    #[arg(long, default_value = "1")]
    nodes_per_machine: usize,
    /// What each machine can send in a second [default: no limit]
    #[arg(long, value_parser = ledgerline_cli::units::rate)]
    link: Option<ByteSize>,
    #[command(flatten)]
    testbed: Testbed,
}

struct Case {
    /// Ends in a full stop, so that `--cases kill-log.` does not pick `kill-log+log.` as well.
    name: String,
    fault: Fault,
    roles: &'static [Role],
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let is_wanted = arguments.cases.filter();
    let mut cases: Vec<_> = all_cases().filter(|case| is_wanted(&case.name)).collect();
    let mut stage = Stage::build(&arguments, &cases).await?;
    // Forwarders lose the packets.
    cases.retain(|case| case.fault != Lossy || stage.rig.plan().delay.is_some());
    ensure!(!cases.is_empty(), "no case has such a name, or it needs a round trip");
    let work = Work::Quillbox { bytes: arguments.data.as_u64() };
    let clients = Clients::start(&stage.rig, arguments.testbed.clients()?, work).await?;
    stage.rig.settle().await;
    let calm_saves = async || {
        clients.felt_for(CALM).await;
        anyhow::Ok(clients.felt_for(CALM).await.saves())
    };
    let rate = match arguments.rate {
        Some(rate) => rate,
        None => {
            let (_, top) = clients.drive(Pace::Closed { clients: 600 }, calm_saves()).await?;
            println!("with 600 clients: {top}");
            SHARE_OF_SATURATION * top.per_second
        }
    };
    let scenario = async {
        let calm = calm_saves().await?;
        stage.roles_beside_storage = roles_beside_storage(&stage.summary().await);
        let p99_limit = P99_LIMIT.max(2 * calm.p99);
        println!("without faults: {calm}. The p99 counts as back under {p99_limit:.0?}");
        println!(
            "{:31}     gap  slowest  p99 back  roles back  recoveries  saves/s  over 100 ms  victims",
            ""
        );
        let mut worst = BTreeMap::<Fault, (Duration, Duration)>::new();
        for case in &cases {
            let (gap, slowest) =
                stage.measure(&clients, case, *arguments.length, p99_limit).await?;
            let worst = worst.entry(case.fault).or_default();
            *worst = (worst.0.max(gap), worst.1.max(slowest));
        }
        for (fault, (gap, slowest)) in worst {
            println!("{fault:?}: longest gap {gap:.0?}, slowest save {slowest:.0?}");
        }
        Ok(())
    };
    clients.drive(open_loop(rate), scenario).await?;
    clients.audit().await?;
    println!("every answer was right, and so is the audit");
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
    machines: usize,
    /// When all is well.
    roles_beside_storage: usize,
}

impl Stage {
    async fn build(arguments: &Arguments, cases: &[Case]) -> Result<Self> {
        let Arguments { testbed, nodes_per_machine, link, .. } = arguments;
        let (machines, link_bytes) =
            (testbed.nodes.div_ceil(*nodes_per_machine), link.map(|it| it.as_u64()));
        let needs_network = cases.iter().any(|case| case.fault.is_partition());
        let network = (needs_network || link_bytes.is_some()).then(|| {
            sandbox::enter(&[])?;
            Network::build(machines, None)
        });
        let network = network.transpose()?;
        if let Some((network, bytes)) = network.as_ref().zip(link_bytes) {
            (0..machines).try_for_each(|machine| network.limit(machine, bytes))?;
        }
        let flags = ["--drills"].into_iter().chain(network.iter().map(|_| "--insecure"));
        let rig = testbed.start(|plan| Plan {
            nodes_per_machine: Some(*nodes_per_machine),
            namespaces: network
                .iter()
                .flat_map(|_| 0..machines)
                .map(|machine| Namespace {
                    path: Network::namespace(machine).into(),
                    host: Network::ip(machine),
                })
                .collect(),
            node_arguments: flags.map(String::from).chain(plan.node_arguments).collect(),
            ..plan
        });
        Ok(Self { rig: rig.await?, network, machines, roles_beside_storage: 0 })
    }

    async fn summary(&self) -> Summary {
        self.rig.wait_for_summary(|summary| summary.copies_min.is_some()).await
    }

    /// Prints one case's row, and returns its longest gap and its slowest save.
    async fn measure(
        &mut self,
        clients: &Clients,
        case: &Case,
        length: Duration,
        p99_limit: Duration,
    ) -> Result<(Duration, Duration)> {
        self.rig.wait_for_summary(|summary| self.rig.is_at_full_strength(summary)).await;
        let before = self.summary().await;
        let (victims, their_roles) = self.victims(&before, case.roles);
        let outage = async {
            sleep(MARGIN).await;
            self.strike(case.fault, &victims, length)?;
            sleep(length).await;
            self.undo(case.fault, &victims).await?;
            let undone = Instant::now();
            let is_back = |now: &Summary| roles_beside_storage(now) <= self.roles_beside_storage;
            let back = timeout(RETURN_MAX, self.rig.wait_for_summary(is_back)).await;
            let back = back.map_or("later".into(), |_| seconds(undone.elapsed()));
            sleep(RETURN.saturating_sub(undone.elapsed()).max(2 * MARGIN)).await;
            anyhow::Ok((back, self.summary().await.generation - before.generation))
        };
        let (latencies, outcome) = clients.felt_during(outage).await;
        let (saves, (roles_back, recoveries)) = (latencies.saves(), outcome?);
        println!(
            "{:31} {:>4} ms {:>5} ms {:>9} {:>11} {:>11} {:>8.0} {:>12}  {their_roles}",
            case.name,
            saves.gap.as_millis(),
            saves.slowest.as_millis(),
            seconds(latencies.unsettled_for(p99_limit, P99_WINDOW).saturating_sub(MARGIN)),
            roles_back,
            recoveries,
            saves.per_second,
            latencies.saves_slower_than(NOTICEABLE),
        );
        ensure!(saves.failed == 0, "errors reached the application");
        Ok((saves.gap, saves.slowest))
    }

    /// A different machine for each role, as far as there are any, and all that those nodes do.
    fn victims(&self, summary: &Summary, roles: &[Role]) -> (Vec<usize>, String) {
        let plan = self.rig.plan();
        let machine = |node: &NodeSummary| {
            let index = (0..plan.nodes).find(|&index| plan.address(index).as_str() == node.address);
            plan.machine_number(index.expect("the cluster has only our nodes"))
        };
        let (mut victims, mut names) = (Vec::new(), Vec::new());
        for &role in roles {
            let holders = summary.nodes.iter().filter(|node| has_role(node, role));
            let fresh = holders.filter(|node| !victims.contains(&machine(node)));
            if let Some(node) = fresh.min_by_key(|node| node.roles.len()) {
                victims.push(machine(node));
                names.push(node.roles.join("+").to_lowercase());
            }
        }
        (victims, names.join(", "))
    }

    fn nodes_on(&self, machines: &[usize]) -> Vec<usize> {
        let plan = self.rig.plan();
        (0..plan.nodes).filter(|&node| machines.contains(&plan.machine_number(node))).collect()
    }

    fn strike(&mut self, fault: Fault, victims: &[usize], length: Duration) -> Result<()> {
        if let Some(network) = self.network.as_ref().filter(|_| fault.is_partition()) {
            let hosts = || (0..self.machines).map(Host::Machine).chain([Host::Clients]);
            let links = hosts().flat_map(|from| hosts().map(move |to| (from, to)));
            let cuts: Vec<_> = links.filter(|&link| is_cut(fault, victims, link)).collect();
            return network.cut(&cuts);
        }
        for node in self.nodes_on(victims) {
            match fault {
                Kill => self.rig.node(node).signal(Signal::KILL),
                Stall => self.delay_disk(node, length)?,
                Lossy => loss::set(self.rig.plan(), node, LOSS_PERCENT)?,
                _ => self.rig.node(node).signal(Signal::STOP),
            }
        }
        Ok(())
    }

    fn delay_disk(&self, node: usize, disk_delay: Duration) -> Result<()> {
        Drill { disk_delay, ..Drill::default() }.write(&self.rig.plan().data_dir(node))
    }

    async fn undo(&mut self, fault: Fault, victims: &[usize]) -> Result<()> {
        if let Some(network) = self.network.as_ref().filter(|_| fault.is_partition()) {
            return network.cut(&[]);
        }
        for node in self.nodes_on(victims) {
            match fault {
                Kill => self.rig.restart(node).await?,
                Stall => self.delay_disk(node, Duration::ZERO)?,
                Lossy => loss::set(self.rig.plan(), node, 0.0)?,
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
        Kill | Freeze | Stall | Lossy => false,
        Isolate => is_sender || is_receiver,
        Mute => is_sender,
        Deafen => is_receiver,
        Split => is_sender != is_receiver && from != Host::Clients && to != Host::Clients,
        Sever => is_sender && is_receiver,
    }
}

/// How many nodes have both shards and a part in the commit pipeline.
fn roles_beside_storage(summary: &Summary) -> usize {
    let is_for_pipeline = |class: &String| class.eq_ignore_ascii_case("pipeline");
    let stores = summary.nodes.iter().filter(|node| !node.class.iter().any(is_for_pipeline));
    let pipeline = [Log, Proxy, Resolver, Sequencer];
    stores.filter(|node| pipeline.iter().any(|&role| has_role(node, role))).count()
}

fn has_role(node: &NodeSummary, role: Role) -> bool {
    node.roles.iter().any(|name| name.eq_ignore_ascii_case(&format!("{role:?}")))
}

fn seconds(duration: Duration) -> String {
    format!("{:.2} s", duration.as_secs_f64())
}
