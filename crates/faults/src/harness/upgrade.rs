//! A rolling upgrade, a step at a time, so that other faults strike a cluster of mixed releases.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use rustix::process::Signal;

use super::rig::Rig;
use crate::history::Promise;

/// A node gives up handing over its roles before this.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const FINALIZE_TIMEOUT: Duration = Duration::from_secs(60);

/// Upgrades some machines and perhaps rolls one back, or finalizes if all are upgraded. After that,
/// it tries to roll one back.
pub fn advance(rig: &mut Rig) -> Result<()> {
    let mut machines = rig.all();
    machines.shuffle(&mut rig.rng);
    let (mut upgraded, waiting): (Vec<_>, Vec<_>) =
        machines.into_iter().partition(|&machine| rig.cluster.is_upgraded(machine));
    if waiting.is_empty() {
        return match rig.cluster.status().context("no status")?.upgrading_to {
            Some(_) => finalize(rig),
            None => roll_back_too_late(rig, upgraded[0]),
        };
    }

    let from = rig.recorder.history_writer.now();
    for &machine in &waiting[..rig.rng.random_range(1..=waiting.len())] {
        install(rig, machine, true)?;
        rig.await_whole()?;
        upgraded.push(machine);
    }
    if rig.rng.random_ratio(1, 2) {
        install(rig, upgraded[0], false)?;
        rig.await_whole()?;
    }
    let is_mixed = rig.all().iter().any(|&machine| !rig.cluster.is_upgraded(machine));
    if is_mixed && rig.command(&["upgrade", "finalize"]).is_ok_and(|it| it.contains("finalized")) {
        rig.complain(Promise::Healing, "an upgrade was finalized while old nodes ran".into());
    }
    rig.demand_steadiness("during an upgrade", from);
    Ok(())
}

/// Restarts a machine with the next release or the first, mostly gently.
fn install(rig: &mut Rig, machine: usize, is_next: bool) -> Result<()> {
    rig.note(format!("{} {machine}", if is_next { "upgrade" } else { "roll back" }));
    if rig.rng.random_ratio(3, 4) {
        rig.cluster.machines[machine].signal(Signal::TERM);
        await_exits(rig, machine);
    }
    rig.kill(&[machine]);
    rig.cluster.install(machine, is_next);
    rig.revive(&[machine])
}

/// Says whether all of the machine's nodes stopped by themselves.
fn await_exits(rig: &mut Rig, machine: usize) -> bool {
    let began = Instant::now();
    while rig.cluster.machines[machine].is_running() && began.elapsed() < STOP_TIMEOUT {
        sleep(Duration::from_millis(20));
        rig.complain_of_crashes(&[machine]);
    }
    !rig.cluster.machines[machine].is_running()
}

/// Half the time, a machine dies in the middle of it.
fn finalize(rig: &mut Rig) -> Result<()> {
    let (from, began) = (rig.recorder.history_writer.now(), Instant::now());
    if rig.rng.random_ratio(1, 2) {
        let (victims, mut command) = (rig.victims(1), rig.cluster.tool(&["upgrade", "finalize"]));
        rig.note("ledgerline upgrade finalize, interrupted".into());
        let finalizing = std::thread::spawn(move || command.output());
        rig.wait_up_to(100);
        rig.kill(&victims);
        finalizing.join().expect("it does not panic")?;
        rig.heal()?;
    }
    while let Err(error) = rig.command(&["upgrade", "finalize"]) {
        if began.elapsed() > FINALIZE_TIMEOUT {
            rig.complain(Promise::Healing, format!("cannot finalize: {error}"));
            break;
        }
        sleep(Duration::from_secs(1));
    }
    rig.demand_steadiness("while finalizing", from);
    Ok(())
}

fn roll_back_too_late(rig: &mut Rig, machine: usize) -> Result<()> {
    install(rig, machine, false)?;
    if !await_exits(rig, machine) {
        rig.complain(Promise::Healing, "the old release runs in a finalized cluster".into());
    }
    install(rig, machine, true)
}
