//! All that one machine can do wrong without losing data, for as long as a story wants. The promise
//! of progress is to hold whatever two machines do, so these are what it is checked against.

use std::{rc::Rc, time::Duration};

use ledgerline_runtime::race;

use super::DutyCycle;
use crate::{
    cluster::{Cluster, Machine},
    world::{Barrier, DiskTrouble, Link, MachineId, SimRng},
};

pub(super) const HUNG: DiskTrouble = DiskTrouble::Slow(Duration::from_secs(3600));

#[derive(Clone, Debug)]
pub enum Misbehaviour {
    /// The machine's processes die, and their connections close.
    Crash,
    PowerCut,
    Pause,
    Starvation(DutyCycle),
    Cut(Vec<Link>),
    /// The machine can dial others, but they cannot dial it.
    DialOutOnly(Barrier),
    /// The machine can be dialled, but cannot dial.
    DialInOnly(Barrier),
    PacketLoss(Vec<Link>, u32),
    SlowLinks(Vec<Link>, Duration),
    /// With the bytes that each connection carries in a second.
    Trickle(Vec<Link>, usize),
    Disks(DiskTrouble),
    BadSectors,
}

impl Misbehaviour {
    /// No link to `spared` is harmed.
    pub fn draw(cluster: &Cluster, rng: &SimRng, machine: &Machine, spared: MachineId) -> Self {
        let barrier = rng.pick(&[Barrier::Drop, Barrier::Refuse]);
        let links = draw_links(cluster, rng, machine, spared);
        let slow = DiskTrouble::Slow(rng.millis(20.0, 3000.0));
        let disks = [HUNG, HUNG, slow, DiskTrouble::Full(0), DiskTrouble::Failing(1.0)];
        rng.pick_weighted(&[
            (Self::Crash, 1),
            (Self::PowerCut, 2),
            (Self::Pause, 2),
            (Self::Starvation(DutyCycle::draw(rng)), 1),
            (Self::Cut(links.clone()), 7),
            (Self::DialOutOnly(barrier), 2),
            (Self::DialInOnly(barrier), 1),
            (Self::PacketLoss(links.clone(), rng.pick(&[3, 10, 30])), 1),
            (Self::SlowLinks(links, rng.millis(20.0, 3000.0)), 1),
            (Self::Disks(rng.pick(&disks)), 4),
        ])
    }

    /// Likewise, and at times links that only trickle.
    pub fn draw_wide(
        cluster: &Cluster,
        rng: &SimRng,
        machine: &Machine,
        spared: MachineId,
    ) -> Self {
        match rng.chance(0.15) {
            true => {
                let links = draw_links(cluster, rng, machine, spared);
                Self::Trickle(links, rng.magnitude(1e4, 1e7) as usize)
            }
            false => Self::draw(cluster, rng, machine, spared),
        }
    }

    /// Has `machine` misbehave for as long as `body` takes.
    pub async fn during<T>(
        &self,
        cluster: &Rc<Cluster>,
        machine: &Machine,
        body: impl Future<Output = T>,
    ) -> T {
        tracing::info!(?machine, misbehaviour = ?self, "MISBEHAVIOUR");
        let (network, processes) = (&cluster.network, machine.processes());
        let inward = network.machines().into_iter().map(|from| Link { from, to: machine.id });
        let outcome = match self {
            Self::Crash => {
                machine.nodes.iter().for_each(|node| cluster.take_down(node));
                let outcome = body.await;
                machine.nodes.iter().for_each(|node| cluster.bring_up(node));
                outcome
            }
            Self::PowerCut => {
                cluster.cut_power(machine);
                let outcome = body.await;
                cluster.restore_power(machine);
                outcome
            }
            Self::Pause => {
                processes.iter().for_each(|process| process.pause());
                let outcome = body.await;
                processes.iter().for_each(|process| process.resume());
                outcome
            }
            Self::Starvation(duty_cycle) => {
                let rng = cluster.rng.fork();
                race(body, async { match duty_cycle.impose(cluster, &rng, &processes).await {} })
                    .await
            }
            Self::Cut(links) => {
                network.cut(links);
                let outcome = body.await;
                network.heal(links);
                outcome
            }
            &Self::DialOutOnly(barrier) => {
                with_dials_barred(cluster, machine, inward.collect(), barrier, body).await
            }
            &Self::DialInOnly(barrier) => {
                let outward = inward.map(Link::reversed).collect();
                with_dials_barred(cluster, machine, outward, barrier, body).await
            }
            Self::PacketLoss(links, percent) => {
                network.lose_packets(links, *percent);
                let outcome = body.await;
                network.stop_losing_packets(links, *percent);
                outcome
            }
            Self::SlowLinks(links, delay) => {
                network.slow_down(links, *delay);
                let outcome = body.await;
                network.speed_up(links, *delay);
                outcome
            }
            Self::Trickle(links, rate) => {
                network.trickle(links, *rate);
                let outcome = body.await;
                network.stop_trickling(links, *rate);
                outcome
            }
            &Self::Disks(trouble) => with_disk_trouble(cluster, machine, trouble, body).await,
            Self::BadSectors => {
                machine.nodes.iter().for_each(|node| node.drive.borrow().spoil_some_sectors());
                let outcome = body.await;
                machine.nodes.iter().for_each(|node| node.drive.borrow().mend_sectors());
                outcome
            }
        };
        tracing::info!(?machine, "MISBEHAVIOUR over");
        outcome
    }
}

fn draw_links(cluster: &Cluster, rng: &SimRng, machine: &Machine, spared: MachineId) -> Vec<Link> {
    let mut others = cluster.network.machines();
    others.retain(|other| ![machine.id, spared].contains(other));
    let count = rng.pick(&[1, 2, rng.within(1..=others.len()), usize::MAX]);
    let out = rng.sample(others, count).into_iter().map(|to| Link { from: machine.id, to });
    match rng.below(4) {
        0 => out.collect(),
        1 => out.map(Link::reversed).collect(),
        _ => out.flat_map(Link::both_ways).collect(),
    }
}

/// A firewall may let the connections that exist live on, or some of them.
async fn with_dials_barred<T>(
    cluster: &Cluster,
    machine: &Machine,
    links: Vec<Link>,
    barrier: Barrier,
    body: impl Future<Output = T>,
) -> T {
    cluster.network.bar_dials(&links, barrier);
    cluster.network.reset_connections(machine.id, cluster.rng.pick(&[0.0, 0.5, 1.0, 1.0]));
    let outcome = body.await;
    cluster.network.allow_dials(&links, barrier);
    outcome
}

async fn with_disk_trouble<T>(
    cluster: &Rc<Cluster>,
    machine: &Machine,
    trouble: DiskTrouble,
    body: impl Future<Output = T>,
) -> T {
    machine.nodes.iter().for_each(|node| node.drive.borrow().set_trouble(Some(trouble)));
    let outcome = body.await;
    for node in &machine.nodes {
        node.drive.borrow().set_trouble(None);
        // The operations that hang would do so for an hour more.
        if trouble == HUNG {
            cluster.take_down(node);
            cluster.bring_up(node);
        }
    }
    outcome
}
