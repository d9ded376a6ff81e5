//! Kills and freezes each role's node, and pairs of nodes, and measures the pause.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_cli::local::{Plan, Signal};
use ledgerline_protocol::status::Role::{self, *};

use crate::{job::Job, rig::Rig};

const TARGETS: &[&[Role]] = &[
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
/// How long a node stays away, and how long clients are watched after it is back.
const OUTAGE: Duration = Duration::from_secs(3);
const RETURN: Duration = Duration::from_secs(1);

pub async fn run(nodes: usize, bytes: u64, rate: f64) -> Result<()> {
    let pipeline_nodes = ledgerline_server::pipeline_nodes_wanted(nodes);
    let mut rig = Rig::start(|plan| Plan { nodes, pipeline_nodes, ..plan }).await?;
    let job = Job::load(&rig, bytes).await?;
    rig.settle().await;
    let scenario = async {
        job.saves_for(5).await;
        println!("without faults: {}", job.saves_for(5).await);
        for (signal, name, target) in [(Signal::KILL, "kill", 150), (Signal::STOP, "freeze", 1000)]
        {
            let (mut gap, mut slowest) = (Duration::ZERO, Duration::ZERO);
            for roles in TARGETS {
                let victims = victims(&rig, roles).await;
                let (saves, outcome) = job.saves_during(outage(&mut rig, &victims, signal)).await;
                outcome?;
                println!("{name} {:24} gap {:>6.0?}, {saves}", format!("{roles:?}"), saves.gap);
                ensure!(saves.failed == 0, "errors reached the application");
                (gap, slowest) = (gap.max(saves.gap), slowest.max(saves.slowest));
            }
            println!(
                "{name}: longest gap {gap:.0?} (target {target} ms), \
                 slowest save {slowest:.0?} (target {} ms)",
                3 * target
            );
        }
        Ok(())
    };
    job.during(rate, scenario).await?;
    rig.settle().await;
    rig.check().await
}

/// A different node for each role, once the cluster is at full strength.
async fn victims(rig: &Rig, roles: &[Role]) -> Vec<usize> {
    let nodes = rig.wait_for_full_strength().await.nodes;
    let mut victims = Vec::new();
    for role in roles {
        let holders = nodes.iter().filter(|node| node.roles.contains(role));
        let fresh = holders.filter(|node| !victims.contains(&rig.index_of(node)));
        let plainest = fresh.min_by_key(|node| node.roles.len());
        victims.extend(plainest.map(|node| rig.index_of(node)));
    }
    victims
}

async fn outage(rig: &mut Rig, victims: &[usize], signal: Signal) -> Result<()> {
    tokio::time::sleep(Duration::from_millis(200)).await;
    victims.iter().for_each(|&victim| rig.node(victim).signal(signal));
    tokio::time::sleep(OUTAGE).await;
    for &victim in victims {
        match signal {
            Signal::KILL => rig.restart(victim).await?,
            _ => rig.node(victim).signal(Signal::CONT),
        }
    }
    tokio::time::sleep(RETURN).await;
    Ok(())
}
