//! The two commands that found a cluster again and keep its data. The load runs throughout, and
//! connects anew only afterwards, so that clients of the old founding meet the new one.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;

use super::rig::{Rig, Stuck};
use crate::history::Promise;

/// Nodes that have just started may not answer yet.
const COMMAND_ATTEMPTS: usize = 5;

pub fn readdress(rig: &mut Rig) -> Result<()> {
    rig.kill(&rig.all());
    rig.cluster.change_addresses()?;
    rig.revive(&rig.all())?;
    let addresses: Vec<_> = rig.cluster.nodes().map(|node| node.address.clone()).collect();
    let addresses = addresses.iter().map(String::as_str);
    found_again(rig, &["readdress"].into_iter().chain(addresses).collect::<Vec<_>>())
}

pub fn force_recover(rig: &mut Rig) -> Result<()> {
    await_no_fallback(rig)?;
    lose_coordinators(rig)
}

pub fn await_no_fallback(rig: &mut Rig) -> Result<()> {
    rig.await_status("only storage machines hold shards", |_, status| {
        status.healthy && status.fallback_servers.is_empty()
    })?;
    rig.await_whole()
}

/// `force-recover` "may lose data", but here every commit has a copy left, so it must lose none.
pub fn lose_coordinators(rig: &mut Rig) -> Result<()> {
    let (mut coordinators, logs) = (rig.holders("coordinator"), rig.holders("log"));
    let storage_machines = rig.cluster.shape.storage_machines();
    let draw = |_| {
        coordinators.shuffle(&mut rig.rng);
        let three = coordinators.get(..3)?;
        let has_copies_left = three.iter().any(|machine| !logs.contains(machine))
            && three.iter().any(|&machine| machine >= storage_machines);
        has_copies_left.then(|| three.to_vec())
    };
    let Some(victims) = (0..100).find_map(draw) else {
        rig.note("any three coordinators share data".into());
        return Ok(());
    };
    rig.destroy(&victims)?;
    let gone = victims.iter().map(|&victim| &rig.cluster.machines[victim]);
    let gone = gone.flat_map(|it| it.nodes.iter().map(|node| &*node.address).chain([&*it.name]));
    let gone = Vec::from_iter(gone).join(",");
    found_again(rig, &["force-recover", "--yes", "--assume-gone", &gone])
}

fn found_again(rig: &mut Rig, command: &[&str]) -> Result<()> {
    for _ in 0..COMMAND_ATTEMPTS {
        sleep(Duration::from_secs(3));
        match rig.command(command) {
            Ok(said) => {
                rig.note(said);
                rig.wait_up_to(3000);
                return rig.recorder.reconnect(&rig.cluster.file);
            }
            Err(error) => rig.note(format!("{error}")),
        }
    }
    rig.complain(Promise::Healing, format!("{} never succeeded", command[0]));
    Err(Stuck.into())
}
