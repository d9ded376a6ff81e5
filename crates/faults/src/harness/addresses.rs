//! Machines that restart with each other's IP addresses, while others still dial them at the old ones.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_rig::network::Host;
use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::{Fault, between, hosts};
use super::rig::Rig;
use crate::history::Promise;

/// Two machines, and perhaps the clients, take one of the two for all the others, and are then cut off from those.
pub fn reuse(rig: &mut Rig) -> Result<()> {
    let island = rig.victims(2);
    let others = Vec::from_iter(rig.all().into_iter().filter(|it| !island.contains(it)));
    let mut stale = hosts(&island);
    stale.extend(rig.rng.random::<bool>().then_some(Host::Clients));
    misdirect(rig, &stale, &Vec::from_iter(others.iter().map(|&other| (other, island[0]))))?;
    for &machine in &others[..2] {
        rig.kill(&[machine]);
        rig.revive(&[machine])?;
        rig.wait_up_to(3000);
    }
    rig.cut(format!("cut {island:?} off"), &between(&hosts(&island), &hosts(&others)))?;
    sleep(Duration::from_secs(4));
    misdirect(rig, &stale, &[])?;
    rig.wait_up_to(3000);
    Ok(())
}

/// Two machines restart with each other's addresses, or all with the next one's. DNS is a few seconds late.
pub fn swap(rig: &mut Rig) -> Result<()> {
    let mut ring = if rig.rng.random() { rig.victims(2) } else { rig.all() };
    ring.shuffle(&mut rig.rng);
    match Fault::PowerCut.lacks(rig.cluster) {
        None => rig.cut_power(&ring)?,
        Some(_) => rig.kill(&ring),
    }
    let (everyone, next) = (rig.hosts_except(&[]), ring.iter().cycle().skip(1).copied());
    misdirect(rig, &everyone, &Vec::from_iter(ring.iter().copied().zip(next)))?;
    rig.revive(&ring)?;
    sleep(Duration::from_secs(4));
    misdirect(rig, &everyone, &[])?;
    rig.await_whole()?;
    rig.kill(&rig.holders("sequencer"));
    rig.demand_service(Promise::Progress, "after machines have traded addresses")
}

fn misdirect(rig: &Rig, stale: &[Host], pairs: &[(usize, usize)]) -> Result<()> {
    let network = rig.cluster.network.as_ref().context("there is no network")?;
    rig.note(format!("{stale:?} now misdial {pairs:?}"));
    stale.iter().try_for_each(|&host| network.misdirect(host, pairs))
}
