//! What `status` says about zones, if any node names one.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Machine, Zone, status::Status};

/// The machines of each zone that have a node up.
fn machines_up(status: &Status) -> BTreeMap<&Zone, BTreeSet<&Machine>> {
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for node in &status.nodes {
        if let Some(zone) = &node.info.zone {
            let machine = node.down_for.is_none().then_some(&node.info.process.machine);
            zones.entry(zone).or_default().extend(machine);
        }
    }
    zones
}

pub fn describe(status: &Status) -> Option<String> {
    let zones = machines_up(status);
    let counts = zones.iter().map(|(zone, machines)| format!("{} in {zone}", machines.len()));
    let verdict = match &status.vital_zones[..] {
        [] => "It can survive the loss of any one zone".into(),
        vital => {
            let vital: Vec<_> = vital.iter().map(Zone::as_str).collect();
            format!("It would NOT survive the loss of {}", vital.join(" or "))
        }
    };
    (!zones.is_empty())
        .then(|| format!("machines up: {}. {verdict}", Vec::from_iter(counts).join(", ")))
}

/// One for each machine whose nodes disagree about where it is.
pub fn next_steps(status: &Status) -> impl Iterator<Item = String> {
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for node in status.nodes.iter().filter(|node| node.down_for.is_none()) {
        zones.entry(&node.info.process.machine).or_default().extend(&node.info.zone);
    }
    let split = zones.into_iter().filter(|(_, zones)| zones.len() > 1);
    split.map(|(machine, _)| format!("The nodes of {machine} name different zones: give them one."))
}
