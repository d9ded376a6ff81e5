//! A backup that runs through all the faults, and is restored over the cluster once the audit is done.

use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde::Deserialize;

use super::faults::Fault;
use super::foundings;
use super::rig::Rig;
use crate::history::{Promise, Version};

/// Besides the newest.
const RANDOM_VERSIONS: usize = 2;
/// A restore may be interrupted, and is then run again.
const RESTORE_ATTEMPTS: usize = 3;
/// Longer than a transaction may last.
const OUTAGE: Duration = Duration::from_secs(6);

#[derive(Deserialize)]
struct Status {
    restorable: Vec<Window>,
}

#[derive(Debug, Deserialize)]
struct Window {
    from: Version,
    to: Version,
}

/// Snapshots are slow and frequent, and several nodes copy, so that most faults strike a worker in one.
pub fn start(rig: &mut Rig) -> Result<()> {
    let url = rig.cluster.backup_url();
    let schedule = ["--snapshot-every", "20s", "--snapshot-rate", "4MB", "--workers", "3"];
    rig.command(&[&["backup", "start", "--to", &url][..], &schedule].concat()).map(drop)
}

pub fn restore(rig: &mut Rig) -> Result<()> {
    let windows = await_present(rig)?;
    rig.note(format!("restorable: {windows:?}"));
    for command in ["stop", "verify"] {
        if let Err(error) = rig.command(&["backup", command]) {
            rig.complain(Promise::Backups, format!("{error}"));
        }
    }
    let Some(newest) = windows.last() else { return Ok(()) };
    restore_version(rig, newest.to, strike_workers)?;
    for round in 0..RANDOM_VERSIONS {
        let window = windows.choose(&mut rig.rng).expect("not empty");
        let version = rig.rng.random_range(window.from..=window.to);
        if round == RANDOM_VERSIONS - 1
            && let Err(error) =
                rig.command(&["backup", "expire", "--yes", "--before", &version.to_string()])
        {
            rig.complain(Promise::Backups, format!("{error}"));
        }
        restore_version(rig, version, strike_workers)?;
    }
    if Fault::ForceRecover.lacks(rig.cluster).is_none() {
        foundings::await_no_fallback(rig)?;
        restore_version(rig, newest.to, force_a_recovery)?;
    }
    Ok(())
}

/// The store freezes, and machines die meanwhile. Commits must go on, and the backup catch up without a gap.
pub fn store_outage(rig: &mut Rig) -> Result<()> {
    let before = await_present(rig)?;
    let signal = |rig: &Rig, signal| rig.cluster.s3.iter().for_each(|server| server.signal(signal));
    rig.note("freeze the S3 server".into());
    signal(rig, Signal::STOP);
    let (from, victims) = (rig.recorder.history_writer.now(), rig.one_or_two());
    sleep(Duration::from_secs(rig.rng.random_range(5..25)));
    rig.kill(&victims);
    sleep(Duration::from_secs(20));
    rig.demand_steadiness("while the backup's store is down", from);
    signal(rig, Signal::CONT);
    let after = await_present(rig)?;
    if after.len() > before.len() {
        rig.complain(Promise::Backups, format!("a gap: {before:?} became {after:?}"));
    }
    Ok(())
}

/// The command may fail. Either way, every version from the chosen one on must stay restorable.
pub fn expire_running(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    let Some(Window { from, to }) = await_present(rig)?.pop() else { return Ok(()) };
    let version = rig.rng.random_range(from..=to);
    rig.note(format!("expire the backup before version {version}"));
    let command = ["backup", "expire", "--yes", "--before", &version.to_string()];
    let expiry = rig.cluster.start_command(&command);
    rig.wait_up_to(300);
    match rig.rng.random() {
        true => rig.kill(victims),
        false => rig.freeze(victims)?,
    }
    let outcome = expiry.join().expect("it only waits for a process");
    rig.note(outcome.unwrap_or_else(|error| error.to_string()));
    rig.revive(victims)?;
    let after = await_present(rig)?;
    if !after.iter().any(|window| window.from <= version && to <= window.to) {
        rig.complain(Promise::Backups, format!("expiry before {version} left only {after:?}"));
    }
    if let Err(error) = rig.command(&["backup", "verify"]) {
        rig.complain(Promise::Backups, format!("{error}"));
    }
    Ok(())
}

/// What can be restored, once that includes every commit.
fn await_present(rig: &mut Rig) -> Result<Vec<Window>> {
    let present = rig.runtime.block_on(rig.recorder.version())?;
    let mut said = String::new();
    for _ in 0..240 {
        said = rig.cluster.command(&["backup", "status", "--json"])?;
        let Status { restorable } = serde_json::from_str(&said)?;
        if restorable.last().is_some_and(|window| window.to >= present) {
            return Ok(restorable);
        }
        sleep(Duration::from_millis(500));
    }
    rig.complain(Promise::Backups, format!("the backup never reached version {present}: {said}"));
    Ok(Vec::new())
}

/// Waits until the `restore` writes. False if it ends before that is seen.
fn await_writing<T>(rig: &Rig, restore: &JoinHandle<T>) -> bool {
    let is_writing = |status: String| status.contains("\"writing\"");
    while !restore.is_finished() {
        if rig.cluster.command(&["restore", "status", "--json"]).is_ok_and(is_writing) {
            return true;
        }
    }
    false
}

/// A machine dies, and stays dead unless commits need it. Another may freeze until its part has gone to a
/// third, so that both work on it.
fn strike_workers<T>(rig: &mut Rig, restore: &JoinHandle<T>) -> Result<()> {
    let (victims, delay) = (rig.victims(1), rig.rng.random_range(100..1000));
    sleep(Duration::from_millis(delay));
    rig.kill(&victims);
    if rig.cluster.machines.len() <= 3 {
        sleep(OUTAGE);
        rig.revive(&victims)?;
    }
    if rig.rng.random_ratio(1, 3) && await_writing(rig, restore) {
        let others = Vec::from_iter(rig.all().into_iter().filter(|it| !victims.contains(it)));
        let frozen = [*others.choose(&mut rig.rng).expect("only one is dead")];
        rig.freeze(&frozen)?;
        sleep(OUTAGE);
        rig.revive(&frozen)?;
    }
    Ok(())
}

fn force_a_recovery<T>(rig: &mut Rig, restore: &JoinHandle<T>) -> Result<()> {
    if await_writing(rig, restore) { foundings::lose_coordinators(rig) } else { Ok(()) }
}

/// `strike` runs beside the first attempt.
fn restore_version(
    rig: &mut Rig,
    version: Version,
    strike: fn(&mut Rig, &JoinHandle<Result<String>>) -> Result<()>,
) -> Result<()> {
    rig.await_whole()?;
    let (url, text) = (rig.cluster.backup_url(), version.to_string());
    let command = ["restore", "--from", &url, "--version", &text, "--overwrite"];
    rig.note(format!("restore version {version}"));
    let restore = rig.cluster.start_command(&command);
    strike(rig, &restore)?;
    let mut result = restore.join().expect("it only waits for a process");
    rig.revive(&rig.all())?;
    for _ in 1..RESTORE_ATTEMPTS {
        result = result.or_else(|error| {
            rig.note(format!("{error}"));
            // The restore may have finished without its command, before the logs' oldest commit.
            let consent = error.to_string().contains("without its command").then_some("--yes");
            if consent.is_some() {
                // A second restore would hide what the first has left.
                rig.runtime.block_on(rig.recorder.read_restored(version));
            }
            rig.command(&[&command[..], consent.as_slice()].concat())
        });
    }
    match result {
        Ok(_) => rig.runtime.block_on(rig.recorder.read_restored(version)),
        Err(error) => rig.complain(Promise::Backups, format!("{error}")),
    }
    Ok(())
}
