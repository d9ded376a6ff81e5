//! Faults aimed at a team of logs, of which three commit while the fourth may lag.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::Fault;
use super::rig::Rig;

/// Long enough for a log to miss commits, and too short for it to be replaced.
const LAG_MILLIS: std::ops::Range<u64> = 20..400;

/// The machines of the only team, in random order, but last one that commits can do without.
fn only_team(rig: &mut Rig) -> Result<[usize; 4]> {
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

/// Two old disks lack acknowledged commits, and nothing on them says so. A third log missed the last ones.
pub fn old_logs(rig: &mut Rig) -> Result<()> {
    let team @ [first, second, knowing, lagging] = only_team(rig)?;
    rig.back_up(&[first, second])?;
    sleep(Duration::from_millis(rig.rng.random_range(500..4000)));
    rig.await_whole()?;
    rig.note(format!("the logs were {team:?}, and now are {:?}", rig.holders("log")));
    lag(rig, lagging)?;
    match Fault::PowerCut.lacks(rig.cluster) {
        None => rig.cut_power(&rig.all())?,
        Some(_) => rig.kill(&rig.all()),
    }
    rig.restore_backups(&[first, second])?;

    // The one log that knows better comes last, to tempt the cluster to go on without it.
    let early: Vec<_> = rig.all().into_iter().filter(|&machine| machine != knowing).collect();
    rig.revive(&early)?;
    sleep(Duration::from_millis(rig.rng.random_range(0..4000)));
    Ok(())
}
