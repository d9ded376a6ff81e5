//! What `status` and `/ready` say, against what the harness knows that it has done.
//!
//! Only reassuring answers can be wrong: on a busy machine a sound cluster may well report trouble.
//! And a wrong answer counts only once every timeout is long over, so none does for being late.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline_rig::network::Host;
use rand::Rng;
use rand::seq::SliceRandom;

use super::cluster::{Cluster, Status};
use super::faults::{between, hosts};
use super::machine::Node;
use super::rig::{HEALING_TIME_LIMIT, Rig};
use crate::history::Promise;

/// The longest timeout is four times a failure timeout that has grown to 3 s.
const NOTICE: Duration = Duration::from_secs(30);
/// Answers must be right for so long, and so many times, in a row.
const STREAK: Duration = Duration::from_secs(4);
const STREAK_ROUNDS: usize = 5;
/// Commits need so many machines, and so does a majority of five coordinators.
const MACHINES_MIN: usize = 3;

/// What has been done to the cluster.
#[derive(Debug, Default)]
struct Outage {
    /// Dead or frozen.
    stopped: Vec<usize>,
    /// Running, and within reach of the harness, but of no other machine.
    isolated: Vec<usize>,
}

impl Outage {
    fn spares(&self, machine: usize) -> bool {
        !self.stopped.contains(&machine) && !self.isolated.contains(&machine)
    }

    fn well(&self, machines: usize) -> Vec<usize> {
        (0..machines).filter(|&machine| self.spares(machine)).collect()
    }

    /// The machines that run, but cannot be in touch with a working cluster.
    fn stranded(&self, machines: usize) -> Vec<usize> {
        let well = self.well(machines);
        let too_few = if well.len() < MACHINES_MIN { &well[..] } else { &[] };
        [&self.isolated, too_few].concat()
    }

    /// Zones without which too few machines would be left. Others may be vital for their data.
    fn vital_zones(&self, machines: usize, zones: usize) -> Vec<String> {
        let well = self.well(machines);
        let is_vital = |&zone: &usize| {
            let inside = well.iter().filter(|&machine| machine % zones == zone).count();
            inside > 0 && well.len() - inside < MACHINES_MIN
        };
        (0..zones).filter(is_vital).map(|zone| format!("zone-{zone}")).collect()
    }

    fn false_claim(&self, status: &Status, machines: usize, zones: usize) -> Option<String> {
        if status.healthy {
            return Some("status says healthy".into());
        }
        let named = status.vital_zones.as_ref()?;
        let mut vital = self.vital_zones(machines, zones).into_iter();
        let missing = vital.find(|zone| !named.iter().any(|name| name == zone))?;
        Some(format!("status does not call {missing} vital"))
    }

    fn false_answer(&self, cluster: &Cluster) -> Option<String> {
        let (machines, zones) = (cluster.shape.machines, cluster.shape.zones);
        let stranded = self.stranded(machines);
        let mut nodes = stranded.iter().flat_map(|&machine| &cluster.machines[machine].nodes);
        match nodes.find(|node| is_ready(node)) {
            Some(node) => Some(format!("/ready succeeds on {}", node.address)),
            None => self.false_claim(&cluster.status()?, machines, zones),
        }
    }
}

/// One machine fails, then the controller, whose successor must know of both, and then all but two.
pub fn question(rig: &mut Rig, first: usize) -> Result<()> {
    await_ready(rig);
    let mut outage = Outage::default();
    if rig.cluster.network.is_some() && rig.rng.random() {
        let mut others = rig.hosts_except(&[first]);
        others.retain(|&host| host != Host::Clients);
        rig.cut(format!("cut {first} off from {others:?}"), &between(&hosts(&[first]), &others))?;
        outage.isolated.push(first);
    } else {
        match rig.rng.random() {
            true => rig.freeze(&[first])?,
            false => rig.kill(&[first]),
        }
        outage.stopped.push(first);
    }
    rig.demand_service(Promise::Progress, "without one machine")?;
    demand_truth(rig, &outage);

    rig.status = rig.cluster.status().or(rig.status.take());
    let (controllers, mut well) = (rig.holders("controller"), outage.well(rig.all().len()));
    well.shuffle(&mut rig.rng);
    well.sort_by_key(|machine| !controllers.contains(machine));
    rig.kill(&well[..1]);
    outage.stopped.push(well[0]);
    rig.demand_service(Promise::Progress, "without two machines")?;
    demand_truth(rig, &outage);

    let rest = &well[MACHINES_MIN..];
    rig.kill(rest);
    outage.stopped.extend(rest);
    demand_truth(rig, &outage);

    rig.heal()?;
    await_ready(rig);
    Ok(())
}

fn demand_truth(rig: &Rig, outage: &Outage) {
    let began = Instant::now();
    let (mut right_since, mut rounds) = (began, 0);
    while right_since.elapsed() < STREAK || rounds < STREAK_ROUNDS {
        let age = began.elapsed();
        match outage.false_answer(rig.cluster) {
            None => rounds += 1,
            Some(_) if age < NOTICE => (right_since, rounds) = (Instant::now(), 0),
            Some(answer) => {
                let status = rig.cluster.status_text();
                let text = format!("{answer}, {age:.0?} into {outage:?}: {status}");
                return rig.complain(Promise::Monitoring, text);
            }
        }
        sleep(Duration::from_millis(200));
    }
    rig.note(format!(
        "status and /ready were right about {outage:?} after {:.1?}",
        right_since - began
    ));
}

/// A `/ready` that always failed would never be wrong.
fn await_ready(rig: &Rig) {
    let began = Instant::now();
    for node in rig.cluster.nodes() {
        while !is_ready(node) {
            if began.elapsed() > HEALING_TIME_LIMIT {
                let text = format!("with no fault, /ready never succeeds on {}", node.address);
                return rig.complain(Promise::Monitoring, text);
            }
            sleep(Duration::from_millis(200));
        }
    }
}

fn is_ready(node: &Node) -> bool {
    let ask = || -> Result<String> {
        let (limit, mut reply) = (Duration::from_secs(5), String::new());
        let mut stream = TcpStream::connect_timeout(&node.metrics.parse()?, limit)?;
        stream.set_read_timeout(Some(limit))?;
        stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut reply)?;
        Ok(reply)
    };
    ask().is_ok_and(|reply| reply.split(' ').nth(1) == Some("200"))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Five machines in three zones: 0 and 3, 1 and 4, and 2 alone.
    fn is_false(stopped: &[usize], healthy: bool, vital_zones: Value) -> bool {
        let status = json!({
            "available": true, "healthy": healthy, "failures_survivable": 0, "nodes": [],
            "vital_zones": vital_zones, "generation": 1,
        });
        let outage = Outage { stopped: stopped.into(), isolated: Vec::new() };
        outage.false_claim(&serde_json::from_value(status).unwrap(), 5, 3).is_some()
    }

    #[test]
    fn only_reassuring_answers_are_false() {
        assert!(is_false(&[0], true, json!(["zone-1"])));
        assert!(is_false(&[0], false, json!([])));
        assert!(is_false(&[2], false, json!(["zone-0"])));
        assert!(is_false(&[0, 1, 2], false, json!([])));
        assert!(!is_false(&[0], false, json!(["zone-1"])));
        assert!(!is_false(&[0], false, json!(["zone-0", "zone-1", "zone-2"])));
        assert!(!is_false(&[0, 1, 2], false, Value::Null));
    }
}
