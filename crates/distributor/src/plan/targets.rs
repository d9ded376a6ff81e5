//! The part of all data that each server should have.
//!
//! Servers get equal parts, as far as copies can be placed so. A machine has one copy of a shard at
//! most, a zone as many as [spreading](super::spread) allows, and a disk keeps some room free. What one
//! cannot have is shared among the others.

use std::collections::BTreeMap;

use ledgerline_protocol::{NodeId, limits::COPIES};

use super::{Planner, roster::Server};

/// A disk should have this part of its shards' bytes to spare.
const HEADROOM: f64 = 0.25;
/// The disk space that a byte of a shard may take.
const SPACE_PER_BYTE: f64 = 2.0;
/// Keeps every target positive.
const PART_MIN: f64 = 1e-6;

/// In fair shares. Only the servers that take a share have one.
#[derive(Default)]
pub struct Targets(BTreeMap<NodeId, f64>);

impl Targets {
    pub fn of(&self, node: NodeId) -> f64 {
        self.0.get(&node).copied().unwrap_or(1.0)
    }
}

impl Planner {
    pub(super) fn work_out_targets(&self) -> Targets {
        let servers = Vec::from_iter(self.roster.servers().filter(|it| it.takes_a_share()));
        // Each as a part of one copy of everything.
        let mut parts = Vec::from_iter(servers.iter().map(|it| self.part_that_fits(it)));
        level_each(&mut parts, servers.iter().map(|it| &it.replica.machine), 1);
        let in_one_zone = COPIES + 1 - self.domains.max(1);
        level_each(&mut parts, servers.iter().map(|it| it.replica.domain()), in_one_zone);
        level_each(&mut parts, servers.iter().map(|_| ()), COPIES);
        let mean = parts.iter().sum::<f64>() / parts.len() as f64;
        let nodes = servers.iter().map(|server| server.replica.node);
        Targets(nodes.zip(parts.iter().map(|part| part / mean)).collect())
    }

    /// What the server would have if it were as full as it is, and its target were a fair share.
    pub(super) fn weighed_bytes(&self, node: NodeId) -> u64 {
        (self.map.load_of(node).bytes as f64 / self.targets.of(node)) as u64
    }

    fn part_that_fits(&self, server: &Server) -> f64 {
        let share = self.map.shares().get(&server.replica.node);
        let held = share.map_or(0, |it| it.load.bytes.saturating_sub(it.inbound.bytes)) as f64;
        let room = (self.spare_bytes(server) as f64 - held * HEADROOM) / SPACE_PER_BYTE;
        ((held + room) / self.map.total().bytes.max(1) as f64).max(PART_MIN)
    }
}

/// Lowers the largest parts of each group to one level, at which the group has at most `copies`.
fn level_each<G: Ord>(parts: &mut [f64], groups: impl Iterator<Item = G>, copies: usize) {
    let mut members = BTreeMap::<G, Vec<usize>>::new();
    groups.enumerate().for_each(|(index, group)| members.entry(group).or_default().push(index));
    for mut group in members.into_values() {
        group.sort_by(|&left, &right| parts[left].total_cmp(&parts[right]));
        let mut left = copies as f64;
        for (place, &index) in group.iter().enumerate() {
            parts[index] = parts[index].min(left / (group.len() - place) as f64);
            left -= parts[index];
        }
    }
}
