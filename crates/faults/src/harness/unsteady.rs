//! Machines that are neither well nor dead. Whatever two of them do, commits resume within ten seconds.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_rig::network::Cut;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::faults::{between, from_to, hosts};
use super::rig::Rig;
use crate::history::Promise;

/// Long enough for a pause of over ten seconds to show.
const LENGTH: Duration = Duration::from_secs(15);

pub fn lose_packets(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    let percent = [2, 10, 30, 60].choose(&mut rig.rng).expect("not empty");
    let links = between(&hosts(victims), &rig.hosts_except(victims));
    rig.note(format!("{victims:?} lose {percent}% of their packets"));
    endure(rig, &links, &format!("numgen random mod 100 < {percent}"), &[])
}

/// The victims restart, since connections that are open would go on working.
pub fn dial_out_only(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    let links = from_to(&rig.hosts_except(&[]), &hosts(victims));
    rig.note(format!("nobody can dial {victims:?}"));
    endure(rig, &links, "tcp flags & (syn | ack) == syn", victims)
}

fn endure(rig: &mut Rig, links: &[Cut], condition: &str, restarted: &[usize]) -> Result<()> {
    let (occasion, from) = ("with bad links", rig.recorder.history_writer.now());
    rig.cluster.network.as_ref().context("there is no network")?.drop_packets(links, condition)?;
    rig.kill(restarted);
    rig.revive(restarted)?;
    sleep(LENGTH);
    rig.demand_service(Promise::Progress, occasion)?;
    rig.demand_steadiness(occasion, from);
    Ok(())
}

pub fn flap(rig: &mut Rig) -> Result<()> {
    let (victims, from, began) =
        (rig.victims(2), rig.recorder.history_writer.now(), Instant::now());
    while began.elapsed() < LENGTH {
        let victim = [*victims.choose(&mut rig.rng).expect("not empty")];
        match rig.rng.random_range(0..4) {
            0 => rig.kill(&victim),
            1 => rig.freeze(&victim)?,
            _ => rig.revive(&victim)?,
        }
        sleep(Duration::from_millis(rig.rng.random_range(50..900)));
    }
    rig.demand_steadiness("while two machines flap", from);
    Ok(())
}
