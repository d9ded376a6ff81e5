//! Machines that are gone for good, and what `status` and `declare-lost` say about them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline_rig::network::Host;
use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::{Fault, between, hosts};
use super::rig::Rig;
use crate::history::Promise;

pub fn declare_lost(rig: &mut Rig, victim: usize) -> Result<()> {
    let (mut survivors, lost) = (rig.all(), &rig.cluster.machines[victim]);
    let name = lost.name.clone();
    rig.kill(&survivors);
    rig.destroy(&[victim])?;
    survivors.retain(|&machine| machine != victim);
    rig.revive(&survivors)?;

    // The cluster either does without that machine, or names it.
    let mut said = String::new();
    for _ in 0..60 {
        sleep(Duration::from_millis(500));
        let Some(status) = rig.cluster.status() else { continue };
        said = status.waiting_for.to_string();
        if status.available {
            return rig.demand_service(Promise::Progress, "without a machine that it did not need");
        }
        if said.contains(&name) {
            sleep(Duration::from_secs(2));
            if let Err(error) =
                rig.command(&["declare-lost", "--yes", &name, "--assume-gone", &name])
            {
                rig.note(format!("{error}"));
            }
            return rig.demand_service(Promise::Progress, "after declare-lost");
        }
    }
    rig.complain(Promise::Healing, format!("status does not name {name}, but waits for {said}"));
    Ok(())
}

/// A machine is declared lost, and then comes back under its name with an empty disk.
pub fn rejoin(rig: &mut Rig, victim: usize) -> Result<()> {
    let (name, mut survivors) = (rig.cluster.machines[victim].name.clone(), rig.all());
    survivors.retain(|&machine| machine != victim);
    rig.destroy(&[victim])?;
    if rig.rng.random() {
        restart(rig, &survivors)?;
    }
    sleep(Duration::from_secs(3));
    if let Err(error) = rig.command(&["declare-lost", "--yes", &name, "--assume-gone", &name]) {
        rig.complain(Promise::Healing, format!("{error}"));
    }
    rig.wait_up_to(8000);
    if rig.rng.random_ratio(1, 4) {
        restart(rig, &survivors)?;
    }
    rig.revive(&[victim])?;
    rig.demand_service(Promise::Progress, "after a lost machine joined again")?;
    rig.await_whole()?;

    // It must now count like any other: beside the loss of others, or after a restart of all.
    if rig.rng.random() {
        return restart(rig, &rig.all());
    }
    survivors.shuffle(&mut rig.rng);
    rig.destroy(&survivors[..if survivors.len() >= 4 { 2 } else { 1 }])
}

fn restart(rig: &mut Rig, machines: &[usize]) -> Result<()> {
    match Fault::PowerCut.lacks(rig.cluster) {
        None => rig.cut_power(machines)?,
        Some(_) => rig.kill(machines),
    }
    rig.revive(machines)
}

pub fn take_status_at_its_word(rig: &mut Rig, first: usize) -> Result<()> {
    rig.destroy(&[first])?;
    rig.demand_service(Promise::Progress, "with one machine destroyed")?;
    // Status may take a moment to notice. After that it is asked at any stage of the repair.
    sleep(Duration::from_millis(rig.rng.random_range(2000..9000)));
    let Some(status) = rig.cluster.status() else {
        rig.complain(
            Promise::FailuresSurvivable,
            "status gave no answer with one machine down".into(),
        );
        return Ok(());
    };
    let claim = status.failures_survivable();
    rig.note(format!("status says that {claim} more can be lost"));
    rig.status = Some(status);
    let mut victims = rig.victims((claim + 1).min(rig.all().len()));
    victims.retain(|&victim| victim != first);
    victims.truncate(claim);
    rig.destroy(&victims)?;
    rig.demand_service(
        Promise::FailuresSurvivable,
        &format!("after losing the {claim} that status allowed"),
    )
}

pub fn declare_living(rig: &mut Rig, victim: usize) -> Result<()> {
    match rig.rng.random_range(0..3) {
        0 => rig.freeze(&[victim])?,
        1 if rig.cluster.network.is_some() => {
            let cuts = between(&[Host::Machine(victim)], &[Host::Clients]);
            rig.cut(format!("cut {victim} off from the operator"), &cuts)?;
        }
        _ => {}
    }
    rig.wait_up_to(6000);
    let name = rig.cluster.machines[victim].name.clone();
    match rig.command(&["declare-lost", "--yes", &name]) {
        Ok(said) => {
            rig.complain(Promise::Healing, format!("{name} lives, but was declared lost: {said}"));
            rig.destroy(&[victim])?;
        }
        Err(error) => rig.note(format!("{error}")),
    }
    Ok(())
}

/// With three storage machines, the data must go to fallback servers, and may end up on them alone.
pub fn replace(rig: &mut Rig) -> Result<()> {
    let shape = rig.cluster.shape;
    let mut victims: Vec<_> = (0..shape.storage_machines()).collect();
    victims.shuffle(&mut rig.rng);
    rig.destroy(&victims[..1])?;
    rig.demand_service(Promise::Progress, "with one machine destroyed")?;
    sleep(Duration::from_secs(2));
    if rig.rng.random() {
        let name = rig.cluster.machines[victims[0]].name.clone();
        if let Err(error) = rig.command(&["declare-lost", "--yes", &name, "--assume-gone", &name]) {
            rig.complain(Promise::Progress, format!("{error}"));
        }
    }

    // Commits need three machines.
    let spare = (shape.machines - 4).min(2);
    let needs_fallback_servers = shape.storage_machines() == 3;
    rig.await_status("a dead machine's shards were copied", |_, status| {
        status.failures_survivable() >= spare
            && !(needs_fallback_servers && status.fallback_servers.is_empty())
    })?;
    rig.destroy(&victims[1..=spare])?;
    rig.demand_service(Promise::FailuresSurvivable, "after losing all that status allowed")?;
    rig.heal()?;
    rig.await_status("the fallback servers gave their shards back", |_, status| {
        status.fallback_servers.is_empty()
    })
}

/// A zone may have any number of machines, and all of them may lose their disks.
pub fn lose_zone(rig: &mut Rig) -> Result<()> {
    rig.await_status("any zone can be lost", |_, status| {
        status.healthy && status.vital_zones.as_ref().is_some_and(Vec::is_empty)
    })?;
    let zones = rig.cluster.shape.zones;
    let (zone, mut victims) = (rig.rng.random_range(0..zones), rig.all());
    victims.retain(|machine| machine % zones == zone);
    match rig.rng.random_range(0..4) {
        0 => rig.freeze(&victims)?,
        1 if rig.cluster.network.is_some() => {
            let cuts = between(&hosts(&victims), &rig.hosts_except(&victims));
            rig.cut(format!("cut {victims:?} off"), &cuts)?;
        }
        _ => rig.destroy(&victims)?,
    }
    rig.demand_service(Promise::Zones, "without a zone")?;
    rig.wait_up_to(8000);
    Ok(())
}
