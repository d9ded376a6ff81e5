//! The retired logs on the wire. Generation after generation names the same few processes, so each
//! is listed once, and teams name it by its index.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{BatchId, BatchNumber, GenerationId, LogSet, Process};

#[derive(Serialize, Deserialize)]
struct PackedLogSets {
    processes: Vec<Process>,
    sets: Vec<PackedLogSet>,
}

#[derive(Serialize, Deserialize)]
struct PackedLogSet {
    generation: GenerationId,
    predecessor: Option<GenerationId>,
    first: BatchNumber,
    opening: BatchId,
    teams: Vec<Vec<u32>>,
}

pub fn serialize<S: Serializer>(sets: &[LogSet], to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return sets.serialize(to);
    }
    let (mut processes, mut indexes) = (Vec::new(), BTreeMap::<_, Vec<u32>>::new());
    // Boots are quicker to compare than names, and differ unless a log has been relocated.
    let mut index_of = |log: &Process| {
        let alike = indexes.entry(log.boot).or_default();
        alike.iter().copied().find(|&it| processes[it as usize] == *log).unwrap_or_else(|| {
            alike.push(processes.len() as u32);
            processes.push(log.clone());
            processes.len() as u32 - 1
        })
    };
    let pack = |&LogSet {
                    generation,
                    predecessor,
                    first,
                    opening,
                    ref teams,
                    has_order_team: _,
                }: &LogSet| {
        let teams = teams.iter().map(|team| team.iter().map(&mut index_of).collect()).collect();
        PackedLogSet { generation, predecessor, first, opening, teams }
    };
    let sets = sets.iter().map(pack).collect();
    PackedLogSets { processes, sets }.serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<LogSet>, D::Error> {
    if from.is_human_readable() {
        return Vec::deserialize(from);
    }
    let PackedLogSets { processes, sets } = PackedLogSets::deserialize(from)?;
    let unpack = |PackedLogSet { generation, predecessor, first, opening, teams }| {
        let members = |team: &Vec<u32>| {
            team.iter().map(|&index| processes.get(index as usize).cloned()).collect()
        };
        let are_whole = LogSet::are_whole(&teams);
        let teams = are_whole.then(|| teams.iter().map(members).collect::<Option<_>>())??;
        Some(LogSet { generation, predecessor, first, opening, teams, has_order_team: false })
    };
    let sets = sets.into_iter().map(unpack).collect::<Option<_>>();
    sets.ok_or_else(|| D::Error::custom("a retired team of logs is malformed"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Address, BootId, ClusterState, Coordinators, Machine,
        codec::{decode, encode},
    };

    fn with_retired(teams: impl IntoIterator<Item = Vec<u64>>) -> ClusterState {
        let process = |node: u64| Process {
            address: Address::new(format!("10.0.0.{node}:4500")),
            machine: Machine::new(format!("machine-{node}")),
            boot: BootId(node / 2),
        };
        let logs = |(ordinal, team): (u64, Vec<u64>)| LogSet {
            has_order_team: false,
            generation: GenerationId { ordinal, attempt: 0 },
            predecessor: None,
            first: BatchNumber(ordinal),
            opening: BatchId::ORIGIN,
            teams: vec![team.into_iter().map(process).collect()],
        };
        let coordinators = Coordinators { epoch: 0, members: Vec::new(), disks: Vec::new() };
        let retired = (1..).zip(teams).map(logs).collect();
        ClusterState { retired, ..ClusterState::first(coordinators) }
    }

    #[test]
    fn retired_logs_survive_packing_and_are_far_smaller_for_it() {
        let state = with_retired((0..50).map(|first| (0..4).map(|it| (first + it) % 7).collect()));
        let bytes = encode(&state);
        assert_eq!(decode(&bytes), Ok(state.clone()));
        let (plain, packed) = (encode(&state.retired).len(), bytes.len());
        assert!(packed < plain / 4, "{packed} bytes, and {plain} unpacked");
    }

    #[test]
    fn a_packed_team_of_the_wrong_size_or_with_an_unlisted_member_is_malformed() {
        let packed = |team: &[u64]| encode(&with_retired([team.to_vec()]));
        let decodes = |bytes: &[u8]| decode::<ClusterState>(bytes).is_ok();
        assert!(!decodes(&packed(&[1, 2])));
        let mut bytes = packed(&[1, 2, 3]);
        assert!(decodes(&bytes));
        let last_index = bytes.len() - 5;
        bytes[last_index] += 1;
        assert!(!decodes(&bytes));
    }
}
