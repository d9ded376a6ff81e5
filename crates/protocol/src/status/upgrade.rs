//! How far an upgrade has come. The controller decides by these whether to finalize it, and the
//! command line and the console say why not.

use std::{collections::BTreeMap, fmt};

use super::{NodeStatus, Status, health::is_excluded};
use crate::{Address, ProtocolVersion, Release};

/// The nodes that are up, by what they run.
pub fn releases(status: &Status) -> BTreeMap<&Release, Vec<&Address>> {
    let mut releases = BTreeMap::<_, Vec<_>>::new();
    for NodeStatus { info, .. } in status.nodes.iter().filter(|node| node.down_for.is_none()) {
        releases.entry(&info.release).or_default().push(&info.process.address);
    }
    releases
}

/// The version that an upgrade under way leads to: the newest that any node speaks, if the cluster
/// is not there yet.
pub fn target(status: &Status) -> Option<ProtocolVersion> {
    let newest = releases(status).keys().map(|release| release.protocols.newest).max()?;
    status.cluster_version.is_some_and(|current| current < newest).then_some(newest)
}

/// Something that keeps the cluster version from being raised.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle<'a> {
    OtherRelease(&'a Address, &'a Release),
    /// Whatever it ran last, it may come back with the release before.
    Down(&'a Address),
    /// Without the distributor's report, nobody knows which nodes hold data.
    UnknownOwners,
}

/// Empty if every node that may ever take part again is known to speak `version`.
pub fn obstacles(status: &Status, version: ProtocolVersion) -> Vec<Obstacle<'_>> {
    let of_nodes = status.nodes.iter().filter_map(|node| {
        let (process, release) = (&node.info.process, &node.info.release);
        if node.down_for.is_none() {
            let speaks = release.protocols.contains(version);
            return (!speaks).then_some(Obstacle::OtherRelease(&process.address, release));
        }
        let is_gone = is_excluded(status, node) && status.safe_to_remove.contains(&process.machine);
        (!is_gone).then_some(Obstacle::Down(&process.address))
    });
    let unheard = status.unheard.iter().map(Obstacle::Down);
    let unknown = status.distribution.is_none().then_some(Obstacle::UnknownOwners);
    of_nodes.chain(unheard).chain(unknown).collect()
}

/// The first few, as a sentence.
pub fn describe(obstacles: &[Obstacle<'_>]) -> String {
    const NAMED_MAX: usize = 5;
    let named = Vec::from_iter(obstacles.iter().take(NAMED_MAX).map(Obstacle::to_string));
    match obstacles.len() - named.len() {
        0 => named.join("; "),
        more => format!("{}; and {more} more", named.join("; ")),
    }
}

impl fmt::Display for Obstacle<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OtherRelease(node, release) => write!(f, "{node} runs release {}", release.name),
            Self::Down(node) => write!(f, "{node} is down (start it, or exclude its machine)"),
            Self::UnknownOwners => f.write_str("it is not known yet which nodes hold data"),
        }
    }
}
