//! Faults aimed at a team of logs, of which three commit while the fourth may lag.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::{Fault, between, hosts};
use super::rig::Rig;
use super::wide;
use crate::history::Promise;

/// Long enough for a log to miss commits, and too short for it to be replaced.
const LAG_MILLIS: std::ops::Range<u64> = 20..400;

/// The machines of one team, in random order. If it is the only team, the last is one that commits can do without.
fn one_team(rig: &mut Rig) -> Result<[usize; 4]> {
    if rig.cluster.shape.has_order_team() {
        let teams = wide::teams(rig)?;
        return Ok(wide::pick_team(rig, &teams).try_into().expect("a team of four"));
    }
    // Status does not say which logs form a team, unless there is just one.
    rig.command(&["configure", "--log-teams", "1"])?;
    for _ in 0..240 {
        rig.await_whole()?;
        let mut logs = rig.holders("log");
        logs.shuffle(&mut rig.rng);
        let needed = ["sequencer", "resolver", "proxy"].map(|role| rig.holders(role)).concat();
        logs.sort_by_key(|machine| !needed.contains(machine));
        if let Ok(team) = logs.try_into() {
            return Ok(team);
        }
        sleep(Duration::from_millis(500));
    }
    bail!("one team of four was asked for, but the logs are {:?}", rig.holders("log"))
}

fn lag(rig: &mut Rig, log: usize) -> Result<()> {
    rig.freeze(&[log])?;
    sleep(Duration::from_millis(rig.rng.random_range(LAG_MILLIS)));
    Ok(())
}

/// Two disks lack acknowledged commits, and nothing on an old one says so. A third log missed the last ones.
pub fn old_logs(rig: &mut Rig, empty_disks: usize) -> Result<()> {
    let mut team = one_team(rig)?;
    // After a power cut every coordinator must answer, so the cluster is never tempted to do without one.
    let coordinators = rig.holders("coordinator");
    if let Some(plain) = team.iter().position(|machine| !coordinators.contains(machine)) {
        team.swap(plain, 2);
    }
    let [first, second, knowing, lagging] = team;
    rig.back_up(&[first, second])?;
    sleep(Duration::from_millis(rig.rng.random_range(500..4000)));
    rig.await_whole()?;
    rig.note(format!("the logs were {team:?}, and now are {:?}", rig.holders("log")));
    lag(rig, lagging)?;
    match Fault::PowerCut.lacks(rig.cluster) {
        None => {
            // The third log may still take payloads, but can sync none. Nothing more may be acknowledged.
            if rig.rng.random() {
                rig.note(format!("the disk of {knowing} loses power first"));
                rig.cluster.machines[knowing].disk.cut_power()?;
                sleep(Duration::from_millis(rig.rng.random_range(5..50)));
            }
            rig.cut_power(&rig.all())?
        }
        Some(_) => rig.kill(&rig.all()),
    }
    rig.restore_backups(&[first, second])?;
    if empty_disks > 0 {
        rig.destroy(&team[..empty_disks])?;
    }

    // The one log that knows better comes last, to tempt the cluster to go on without it.
    let early: Vec<_> = rig.all().into_iter().filter(|&machine| machine != knowing).collect();
    rig.revive(&early)?;
    sleep(Duration::from_millis(rig.rng.random_range(0..4000)));
    Ok(())
}

/// The fourth log misses commits, and then the team loses some of those who have them.
pub fn lagging_log(rig: &mut Rig) -> Result<()> {
    let [first, second, _, lagging] = one_team(rig)?;
    let from = rig.recorder.history_writer.now();
    if rig.cluster.network.is_some() && rig.rng.random_ratio(1, 3) {
        // It hears decisions about payloads that it never got, or the reverse.
        let role = if rig.rng.random() { "proxy" } else { "sequencer" };
        let mut senders = rig.holders(role);
        senders.retain(|&machine| machine != lagging);
        let cuts = between(&hosts(&[lagging]), &hosts(&senders));
        rig.cut(format!("cut {lagging} off from each {role}, {senders:?}"), &cuts)?;
        sleep(Duration::from_millis(rig.rng.random_range(LAG_MILLIS)));
    } else {
        lag(rig, lagging)?;
    }

    if rig.rng.random_ratio(1, 3) {
        rig.kill(&[first]);
        rig.demand_service(Promise::Progress, "with one log lagging and one dead")?;
        rig.demand_steadiness("with one log lagging and one dead", from);
        return Ok(());
    }
    // It comes back with a hole, and for a moment may fill the team's three again.
    let is_back_first = rig.rng.random();
    if is_back_first {
        catch_up(rig, lagging)?;
        rig.wait_up_to(300);
    }
    rig.destroy(&[first, second])?;
    if !is_back_first {
        catch_up(rig, lagging)?;
    }
    if rig.rng.random() {
        rig.revive(&[first, second])?;
    }
    rig.demand_service(Promise::Progress, "after one log lagged and two were destroyed")
}

fn catch_up(rig: &mut Rig, log: usize) -> Result<()> {
    if rig.cluster.network.is_some() {
        rig.cut("mend the network".into(), &[])?;
    }
    rig.revive(&[log])
}

/// A proxy stops with payloads half sent, and wakes before, during or after its replacement.
pub fn frozen_proxy(rig: &mut Rig) -> Result<()> {
    for _ in 0..rig.rng.random_range(3..7) {
        rig.await_whole()?;
        let (mut proxies, sequencers) = (rig.holders("proxy"), rig.holders("sequencer"));
        proxies.shuffle(&mut rig.rng);
        proxies.sort_by_key(|machine| sequencers.contains(machine));
        proxies.truncate(1);
        let mut victims = proxies.clone();
        rig.freeze(&proxies)?;
        sleep(Duration::from_millis(rig.rng.random_range(20..1500)));
        // A client that asks after its commit must get the truth, also from a team that has lost a log.
        if rig.rng.random() {
            let mut logs = rig.holders("log");
            logs.shuffle(&mut rig.rng);
            logs.truncate(1);
            rig.kill(&logs);
            victims.extend(logs);
            rig.wait_up_to(300);
        }
        rig.revive(&victims)?;
        rig.demand_service(Promise::Progress, "after a proxy froze")?;
    }
    Ok(())
}
