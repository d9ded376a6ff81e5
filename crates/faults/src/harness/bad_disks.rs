//! Disks that hang or fail under nodes that go on running, and so look well to everyone else.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;

use super::rig::Rig;
use crate::history::Promise;

/// The probation of a slow disk, after which its node is tried again.
const PROBATION: Duration = Duration::from_secs(15);
const COORDINATORS: usize = 5;

/// Returns whatever `meanwhile` does, once the disks work again. Until then their nodes cannot even be killed.
fn with_hung_disks(
    rig: &mut Rig,
    victims: &[usize],
    meanwhile: impl FnOnce(&mut Rig) -> Result<()>,
) -> Result<()> {
    rig.note(format!("hang the disks of {victims:?}"));
    victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.set_hung(true))?;
    let result = meanwhile(rig);
    rig.note(format!("the disks of {victims:?} work again"));
    victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.set_hung(false))?;
    result
}

/// Like [`with_hung_disks`], but every call fails. What was not synced is lost.
fn with_failed_disks(
    rig: &mut Rig,
    victims: &[usize],
    meanwhile: impl FnOnce(&mut Rig) -> Result<()>,
) -> Result<()> {
    rig.note(format!("fail the disks of {victims:?}"));
    victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.cut_power())?;
    let result = meanwhile(rig);
    rig.complain_of_crashes(victims);
    rig.kill(victims);
    victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.remount())?;
    result
}

/// One victim is a log. The other is often none, so that nothing warns the recovery against picking it.
pub fn hang_two(rig: &mut Rig) -> Result<()> {
    let (mut logs, mut victims) = (rig.holders("log"), rig.all());
    logs.shuffle(&mut rig.rng);
    victims.shuffle(&mut rig.rng);
    if rig.rng.random_ratio(2, 3) {
        victims.sort_by_key(|machine| logs.contains(machine));
    }
    victims.sort_by_key(|machine| logs.first() != Some(machine));
    victims.truncate(2);

    let from = rig.recorder.history_writer.now();
    with_hung_disks(rig, &victims, |rig| {
        rig.demand_service(Promise::Progress, "with two hung disks")?;
        sleep(PROBATION.mul_f64(rig.rng.random_range(0.7..1.5)));
        rig.demand_steadiness("with two hung disks", from);
        Ok(())
    })
}

pub fn fail(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    with_failed_disks(rig, victims, |rig| {
        rig.demand_service(Promise::Progress, "with failed disks")?;
        sleep(Duration::from_millis(rig.rng.random_range(0..6000)));
        Ok(())
    })
}

/// A coordinator that cannot write must make way. If it only seems to, losing two more ends the quorum.
pub fn spoil_coordinator(rig: &mut Rig) -> Result<()> {
    let mut coordinators = rig.holders("coordinator");
    coordinators.shuffle(&mut rig.rng);
    let victims = &coordinators[..1];
    let meanwhile = |rig: &mut Rig| {
        // A coordinator writes only when the record changes.
        for count in ["2", "auto"] {
            if let Err(error) = rig.command(&["configure", "--resolvers", count]) {
                rig.complain(Promise::Progress, format!("{error}"));
            }
        }
        rig.await_status("five coordinators have sound disks", |cluster, status| {
            let holders = cluster.holders(status, "coordinator");
            holders.len() >= COORDINATORS && !holders.contains(&victims[0])
        })?;
        rig.await_status("two more machines can be lost", |_, status| {
            status.failures_survivable() >= 2
        })?;
        rig.kill(&coordinators[1..3]);
        rig.demand_service(Promise::FailuresSurvivable, "without three of the old coordinators")
    };
    match rig.rng.random() {
        true => with_hung_disks(rig, victims, meanwhile),
        false => with_failed_disks(rig, victims, meanwhile),
    }
}
