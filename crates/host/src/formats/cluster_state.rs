//! The cluster's state as the `identity` and `register` formats hold it.

use bytes::Bytes;
use ledgerline_protocol::{
    Address, BatchNumber, BootId, ClusterState, Configuration, Coordinators, Generation, KeyRange,
    LogSet, Machine, NodeId, Process, ResolverPartition, Run, Version, Zone,
    limits::{COPIES, LOG_TEAM_SIZE},
    locks::{RangeLock, RangeLocks},
    shard_map::ReplicaLayout,
};
use serde::{Deserialize, Serialize};

use super::{
    ids::{BatchIdLayout, GenerationIdLayout},
    lineage::{FoundingLayout, LoadFounding, LockLayout},
};

#[derive(Serialize, Deserialize)]
pub struct ClusterStateLayout<F: LoadFounding = FoundingLayout> {
    founding: F,
    revision: u64,
    cluster_version: u32,
    coordinators: CoordinatorsLayout,
    configuration: ConfigurationLayout,
    founders: Vec<ReplicaLayout>,
    retired: Vec<LogSetLayout>,
    generation: Option<GenerationLayout>,
    #[serde(bound = "")]
    locks: F::Locks,
    #[serde(bound = "")]
    site: F::Site,
}

impl From<&ClusterState> for ClusterStateLayout {
    fn from(state: &ClusterState) -> Self {
        let ClusterState {
            founding,
            revision,
            cluster_version,
            coordinators,
            configuration,
            founders,
            retired,
            generation,
            runs: _,
            recovered_at_micros: _,
            shared_zones: _,
        } = state;
        let lock = |RangeLock { id, range, lifted_at }| {
            (id, range.begin, range.end, lifted_at.map(|at| at.0))
        };
        Self {
            founding: founding.into(),
            revision: *revision,
            cluster_version: *cluster_version,
            coordinators: coordinators.into(),
            configuration: configuration.into(),
            founders: convert_all(founders),
            retired: convert_all(retired),
            generation: generation.as_ref().map(Into::into),
            locks: configuration.locks.0.iter().cloned().map(lock).collect(),
            site: configuration.site.as_deref().map(Into::into),
        }
    }
}

impl<F: LoadFounding> ClusterStateLayout<F> {
    /// The cluster state, or `None` if no node could act on it.
    pub fn load(self) -> Option<ClusterState> {
        let Self {
            founding,
            revision,
            cluster_version,
            coordinators,
            configuration,
            founders,
            retired,
            generation,
            locks,
            site,
        } = self;
        let lock = |(id, begin, end, at): LockLayout| RangeLock {
            id,
            range: KeyRange { begin, end },
            lifted_at: at.map(Version),
        };
        Some(ClusterState {
            founding: founding.load()?,
            revision,
            cluster_version,
            coordinators: coordinators.into(),
            configuration: Configuration {
                locks: RangeLocks(locks.into_iter().map(lock).collect()),
                site: match site.into_iter().next() {
                    Some(site) => Some(site.load()?.into()),
                    None => None,
                },
                ..configuration.into()
            },
            founders: convert_all(founders),
            retired: retired.into_iter().map(LogSetLayout::load).collect::<Option<_>>()?,
            generation: match generation {
                Some(generation) => Some(generation.load()?),
                None => None,
            },
            runs: Vec::new(),
            recovered_at_micros: 0,
            shared_zones: Default::default(),
        })
    }
}

/// What later versions of those formats have added to a cluster state.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct AdditionsLayout {
    first: FirstAdditionsLayout,
    dismissed: Vec<ProcessLayout>,
    has_order_team: bool,
}

/// Those of version 8.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct FirstAdditionsLayout {
    /// Each run's first generation, and the batch after which it began.
    runs: Vec<(GenerationIdLayout, BatchIdLayout)>,
    shared_zones: Vec<(String, String)>,
    recovered_at_micros: u64,
}

impl From<FirstAdditionsLayout> for AdditionsLayout {
    fn from(first: FirstAdditionsLayout) -> Self {
        Self { first, ..Self::default() }
    }
}

impl From<&ClusterState> for AdditionsLayout {
    fn from(state: &ClusterState) -> Self {
        let ClusterState { runs, shared_zones, recovered_at_micros, generation, .. } = state;
        let names = |(machine, zone): (&Machine, &Zone)| (machine.to_string(), zone.to_string());
        let first = FirstAdditionsLayout {
            runs: runs.iter().map(|run| (run.first_generation.into(), run.after.into())).collect(),
            shared_zones: shared_zones.iter().map(names).collect(),
            recovered_at_micros: *recovered_at_micros,
        };
        Self {
            first,
            dismissed: convert_all(generation.iter().flat_map(|it| &it.dismissed)),
            has_order_team: generation.as_ref().is_some_and(|it| it.logs.has_order_team),
        }
    }
}

impl AdditionsLayout {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add_to(self, state: &mut ClusterState) {
        let FirstAdditionsLayout { runs, shared_zones, recovered_at_micros } = self.first;
        state.recovered_at_micros = recovered_at_micros;
        for (generation, after) in runs {
            state.runs.push(Run { first_generation: generation.into(), after: after.into() });
        }
        for (machine, zone) in shared_zones {
            state.shared_zones.insert(Machine::new(machine), Zone::new(zone));
        }
        if let Some(generation) = &mut state.generation {
            generation.dismissed = convert_all(self.dismissed);
            generation.logs.has_order_team = self.has_order_team;
        }
    }
}

#[derive(Serialize, Deserialize)]
struct CoordinatorsLayout {
    epoch: u64,
    members: Vec<ProcessLayout>,
    disks: Vec<u64>,
}

impl From<&Coordinators> for CoordinatorsLayout {
    fn from(Coordinators { epoch, members, disks }: &Coordinators) -> Self {
        Self {
            epoch: *epoch,
            members: convert_all(members),
            disks: disks.iter().map(|id| id.0).collect(),
        }
    }
}

impl From<CoordinatorsLayout> for Coordinators {
    fn from(CoordinatorsLayout { epoch, members, disks }: CoordinatorsLayout) -> Self {
        Self {
            epoch,
            members: convert_all(members),
            disks: disks.into_iter().map(NodeId).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct ConfigurationLayout {
    proxies: Option<u32>,
    resolvers: Option<u32>,
    log_teams: Option<u32>,
    excluded: Vec<String>,
}

impl From<&Configuration> for ConfigurationLayout {
    fn from(configuration: &Configuration) -> Self {
        let Configuration { proxies, resolvers, log_teams, ref excluded, locks: _, site: _ } =
            *configuration;
        let excluded = excluded.iter().map(Machine::to_string).collect();
        Self { proxies, resolvers, log_teams, excluded }
    }
}

impl From<ConfigurationLayout> for Configuration {
    fn from(layout: ConfigurationLayout) -> Self {
        let ConfigurationLayout { proxies, resolvers, log_teams, excluded } = layout;
        let excluded = excluded.into_iter().map(Machine::new).collect();
        Self { proxies, resolvers, log_teams, excluded, locks: RangeLocks::default(), site: None }
    }
}

#[derive(Serialize, Deserialize)]
struct GenerationLayout {
    sequencer: ProcessLayout,
    proxies: Vec<ProcessLayout>,
    /// Each resolver, with the first key that it checks.
    resolvers: Vec<(Bytes, ProcessLayout)>,
    logs: LogSetLayout,
}

impl From<&Generation> for GenerationLayout {
    fn from(Generation { sequencer, proxies, resolvers, logs, dismissed: _ }: &Generation) -> Self {
        let resolver = |ResolverPartition { begin, process }: &ResolverPartition| {
            (begin.clone(), process.into())
        };
        Self {
            sequencer: sequencer.into(),
            proxies: convert_all(proxies),
            resolvers: resolvers.iter().map(resolver).collect(),
            logs: logs.into(),
        }
    }
}

impl GenerationLayout {
    fn load(self) -> Option<Generation> {
        let Self { sequencer, proxies, resolvers, logs } = self;
        let resolver = |(begin, process): (_, ProcessLayout)| ResolverPartition {
            begin,
            process: process.into(),
        };
        Some(Generation {
            sequencer: sequencer.into(),
            proxies: non_empty(convert_all(proxies))?,
            resolvers: non_empty(resolvers.into_iter().map(resolver).collect())?,
            logs: logs.load()?,
            dismissed: Vec::new(),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct LogSetLayout {
    generation: GenerationIdLayout,
    predecessor: Option<GenerationIdLayout>,
    first: u64,
    opening: BatchIdLayout,
    teams: Vec<Vec<ProcessLayout>>,
}

impl From<&LogSet> for LogSetLayout {
    fn from(
        &LogSet { generation, predecessor, first, opening, ref teams, has_order_team: _ }: &LogSet,
    ) -> Self {
        Self {
            generation: generation.into(),
            predecessor: predecessor.map(Into::into),
            first: first.0,
            opening: opening.into(),
            teams: teams.iter().map(convert_all).collect(),
        }
    }
}

impl LogSetLayout {
    fn load(self) -> Option<LogSet> {
        let Self { generation, predecessor, first, opening, teams } = self;
        let team = |members| {
            Some(convert_all::<_, Process>(members))
                .filter(|team| (COPIES..=LOG_TEAM_SIZE).contains(&team.len()))
        };
        Some(LogSet {
            generation: generation.into(),
            predecessor: predecessor.map(Into::into),
            first: BatchNumber(first),
            opening: opening.into(),
            teams: non_empty(teams.into_iter().map(team).collect::<Option<_>>()?)?,
            has_order_team: false,
        })
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct ProcessLayout {
    address: String,
    machine: String,
    boot: u64,
}

impl From<&Process> for ProcessLayout {
    fn from(Process { address, machine, boot }: &Process) -> Self {
        Self { address: address.to_string(), machine: machine.to_string(), boot: boot.0 }
    }
}

impl From<ProcessLayout> for Process {
    fn from(ProcessLayout { address, machine, boot }: ProcessLayout) -> Self {
        Self { address: Address::new(address), machine: Machine::new(machine), boot: BootId(boot) }
    }
}

fn convert_all<I: IntoIterator<Item: Into<T>>, T>(items: I) -> Vec<T> {
    items.into_iter().map(Into::into).collect()
}

fn non_empty<T>(items: Vec<T>) -> Option<Vec<T>> {
    (!items.is_empty()).then_some(items)
}
