//! Short stalls in a pipeline of many parts, which mostly goes on in one generation.

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::faults::{between, hosts};
use super::rig::Rig;
use crate::history::Promise;

/// Asks for so many proxies and resolvers, and the run's teams of logs.
pub fn widen(rig: &mut Rig, count: u8) -> Result<()> {
    let (count, teams) = (&count.to_string(), &rig.cluster.shape.log_teams.to_string());
    rig.command(&["configure", "--proxies", count, "--resolvers", count, "--log-teams", teams])?;
    Ok(())
}

/// One role freezes or loses its link to another, and at times the keys move between resolvers meanwhile.
pub fn stall(rig: &mut Rig) -> Result<()> {
    for _ in 0..4 {
        rig.await_whole()?;
        for _ in 0..8 {
            let [victim, other] = [(); 2].map(|()| {
                let role = ["proxy", "proxy", "resolver", "resolver", "log", "sequencer"]
                    .choose(&mut rig.rng);
                Vec::from_iter(rig.holders(role.expect("not empty")).choose(&mut rig.rng).copied())
            });
            if rig.rng.random() && victim != other {
                let cuts = between(&hosts(&victim), &hosts(&other));
                rig.cut(format!("cut {victim:?} from {other:?}"), &cuts)?;
                rig.wait_up_to(400);
                rig.cut("heal the link".into(), &[])?;
            } else {
                rig.freeze(&victim)?;
                rig.wait_up_to(400);
                rig.revive(&victim)?;
            }
            rig.wait_up_to(300);
        }
        rig.demand_service(Promise::Progress, "after short stalls")?;
        let count = rig.rng.random_range(2..=rig.cluster.shape.roles.unwrap_or(2));
        widen(rig, count)?;
    }
    Ok(())
}
