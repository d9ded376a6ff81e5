//! Faults for a wide pipeline, which has an order team, and proxies and resolvers that hold no log.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_rig::network::Host;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::faults::{between, from_to, hosts};
use super::rig::Rig;
use super::stalls::widen;
use crate::history::Promise;

/// With so many teams of logs there is also an order team, if each can have four nodes.
pub const LOG_TEAMS_MIN: u8 = 3;
pub const NODES_MIN: usize = 16;

/// The machines of each team of logs, and last those of the order team.
pub fn teams(rig: &mut Rig) -> Result<Vec<Vec<usize>>> {
    widen(rig, rig.cluster.shape.roles.unwrap_or(2))?;
    for _ in 0..240 {
        rig.await_whole()?;
        let machines = |team: &Vec<String>| {
            Vec::from_iter(team.iter().filter_map(|log| rig.cluster.machine_at(log)))
        };
        let teams = Vec::from_iter(rig.recorder.log_teams().iter().map(machines));
        let mut order_logs = rig.holders("order");
        order_logs.retain(|log| teams.last().is_some_and(|team| team.contains(log)));
        if order_logs.len() == 4 && teams.iter().all(|team| team.len() == 4) {
            return Ok(teams);
        }
        sleep(Duration::from_millis(500));
    }
    bail!("there is no order team, or a team lacks a log: {:?}", rig.recorder.log_teams())
}

/// The order team half the time.
pub fn pick_team(rig: &mut Rig, teams: &[Vec<usize>]) -> Vec<usize> {
    let last = teams.len() - 1;
    let index = if rig.rng.random() { last } else { rig.rng.random_range(0..last) };
    let mut team = teams[index].clone();
    team.shuffle(&mut rig.rng);
    rig.note(format!("aim at {team:?}, which is team {index} of {teams:?}"));
    team
}

/// No decision reaches its team, so commits are durable only in parts. Then two disks of one team go bad.
pub fn unfiled_commits(rig: &mut Rig) -> Result<()> {
    let before = teams(rig)?;
    let doomed = pick_team(rig, &before)[..2].to_vec();
    rig.back_up(&doomed)?;
    let mut teams = teams(rig)?;
    let mut senders = teams.pop().expect("there is an order team");
    senders.extend(rig.holders("sequencer"));
    let mut logs = teams.concat();
    logs.retain(|log| !senders.contains(log));
    let cuts = from_to(&hosts(&senders), &hosts(&logs));
    rig.cut(format!("drop what {senders:?} send to {logs:?}"), &cuts)?;
    sleep(Duration::from_millis(rig.rng.random_range(20..300)));
    if rig.rng.random_ratio(2, 3) {
        rig.cut_power(&rig.all())?;
    }
    match rig.rng.random() {
        true => rig.restore_backups(&doomed)?,
        false => rig.destroy(&doomed)?,
    }
    rig.cut("mend the network".into(), &[])?;
    rig.revive(&rig.all())?;
    // Some restart again during the recovery, and lose the batches that they had made for it.
    for _ in 0..rig.rng.random_range(0..4) {
        rig.wait_up_to(1500);
        let team = teams.choose(&mut rig.rng).expect("there are teams");
        rig.kill(team);
        rig.revive(team)?;
    }
    Ok(())
}

/// Proxies and resolvers fail for long enough to be dismissed, and come back with what they had in hand.
pub fn dismissals(rig: &mut Rig) -> Result<()> {
    for _ in 0..4 {
        rig.await_whole()?;
        let needed = ["log", "sequencer"].map(|role| rig.holders(role)).concat();
        let mut victims = ["proxy", "resolver"].map(|role| rig.holders(role)).concat();
        victims.shuffle(&mut rig.rng);
        victims.sort_by_key(|machine| needed.contains(machine));
        victims.truncate(rig.rng.random_range(1..=2));
        victims.dedup();
        let generation = |rig: &Rig| rig.status.as_ref().map_or(0, |status| status.generation);
        let (before, from) = (generation(rig), rig.recorder.history_writer.now());
        let (these, mut others) = (hosts(&victims), rig.hosts_except(&victims));
        others.retain(|&host| host != Host::Clients);
        match rig.rng.random_range(0..6) {
            0 => rig.kill(&victims),
            1 | 2 => rig.freeze(&victims)?,
            3 => rig.cut(format!("only clients reach {victims:?}"), &between(&these, &others))?,
            4 => rig.cut(format!("{victims:?} hear only clients"), &from_to(&others, &these))?,
            _ => {
                let logs = rig.holders("order");
                rig.cut(format!("cut {victims:?} from {logs:?}"), &between(&these, &hosts(&logs)))?
            }
        }
        sleep(Duration::from_millis(rig.rng.random_range(100..2500)));
        if rig.rng.random() {
            rig.demand_service(Promise::Progress, "without some proxies or resolvers")?;
            rig.demand_steadiness("without some proxies or resolvers", from);
        }
        rig.heal()?;
        rig.note(format!("that took {} recoveries", generation(rig) - before));
    }
    Ok(())
}
