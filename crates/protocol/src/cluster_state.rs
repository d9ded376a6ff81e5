//! The small cluster state that the coordinators keep, and the view of it that everybody follows.

mod gaps;
mod packed;
mod runs;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

pub use self::{
    gaps::Gap,
    runs::{Descent, Run, StateId},
};
use crate::{
    Address, BatchId, BatchNumber, BootId, Founding, Key, Machine, NodeId, Process,
    ProtocolVersion, Version, Zone, codec,
    limits::{COPIES, LOG_TEAM_SIZE},
    shard_map::Replica,
    site::Site,
    status::NodeInfo,
};

/// A Paxos ballot, which orders would-be controllers. The boot id keeps any two from using the same
/// one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub round: u64,
    pub boot: BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterState {
    /// Revisions are comparable only between cluster states of one founding.
    pub founding: Founding,
    /// Rises with every change, so the newer of two chosen cluster states has the higher one.
    pub revision: u64,
    /// The [protocol version](crate::release) that every node speaks. It only rises, and only with a
    /// new generation.
    pub cluster_version: ProtocolVersion,
    pub coordinators: Coordinators,
    pub configuration: Configuration,
    /// The storage servers that own every key until the first shard map is written.
    /// Chosen with the first generation.
    pub founders: Vec<Replica>,
    /// The logs of earlier generations that are still needed, oldest first.
    #[serde(with = "packed")]
    pub retired: Vec<LogSet>,
    /// The current commit pipeline. `None` until a new cluster has recruited its first.
    pub generation: Option<Generation>,
    /// The latest runs of this founding, oldest first.
    pub runs: Vec<Run>,
    /// The zone of each machine on which only some nodes name it.
    pub shared_zones: BTreeMap<Machine, Zone>,
    /// When the current generation was chosen, in microseconds since 1970 by its controller's clock. Zero
    /// if a release before protocol 12 chose it.
    pub recovered_at_micros: u64,
}

impl ClusterState {
    /// The cluster state that founds an empty cluster.
    pub fn first(coordinators: Coordinators) -> Self {
        Self {
            founding: Founding::first(&coordinators),
            revision: 0,
            cluster_version: codec::PROTOCOL_VERSION,
            coordinators,
            configuration: Configuration::default(),
            founders: Vec::new(),
            retired: Vec::new(),
            generation: None,
            runs: Vec::new(),
            shared_zones: BTreeMap::new(),
            recovered_at_micros: 0,
        }
    }

    /// The site's record, unless the cluster was founded again and no recovery has [revised](Site::refounded) it yet.
    pub fn site(&self) -> Option<&Site> {
        self.configuration.site.as_deref().filter(|site| site.founding == self.founding.id)
    }

    /// Every set of logs, oldest first. Each holds the batches up to the next one's `first`.
    pub fn log_sets(&self) -> impl DoubleEndedIterator<Item = &LogSet> {
        self.retired.iter().chain(self.generation.as_ref().map(|generation| &generation.logs))
    }

    /// A retired team that holds a batch later than `after`, and of which no member `answers`. A store at
    /// `after` cannot get past it.
    pub fn silent_retired_team(
        &self,
        after: BatchNumber,
        answers: impl Fn(&Address) -> bool,
    ) -> Option<&[Process]> {
        let mut needed = self.log_sets().zip(self.log_sets().skip(1)).flat_map(|(logs, next)| {
            let numbers = (logs.first.max(after.next()).0..next.first.0).take(logs.teams.len());
            numbers.map(|number| &logs.teams[logs.team_of(BatchNumber(number))][..])
        });
        needed.find(|team| !team.iter().any(|log| answers(&log.address)))
    }

    /// The logs that hold batch `number`, and if they are retired, the last number to ask them for.
    /// `None` if the batch was trimmed away with its generation.
    pub fn logs_holding(&self, number: BatchNumber) -> Option<(&LogSet, Option<BatchNumber>)> {
        let mut last = None;
        for logs in self.log_sets().rev() {
            if logs.first <= number {
                return Some((logs, last));
            }
            last = Some(logs.first.previous());
        }
        None
    }

    /// The generation that took the versions as far as `version`. Its id is random, and it began from
    /// one chosen end, so two histories that agree on this agree on every commit up to there.
    ///
    /// The answer never changes while the logs have the batches after `version`, provided that this
    /// cluster state is no older than that generation.
    pub fn generation_at(&self, version: Version) -> Option<GenerationId> {
        match self.log_sets().rfind(|logs| logs.opening.version < version) {
            Some(logs) => Some(logs.generation),
            None => self.log_sets().next().map(|it| it.predecessor.unwrap_or(it.generation)),
        }
    }

    /// Adds the current generation's `logs` to the retired ones. They are left out if they added no
    /// batch and their `successor` holds all that they did, so that recoveries between which nothing
    /// commits do not lengthen the list. The oldest set always stays, since it tells what has been trimmed.
    pub fn retire(&mut self, logs: &LogSet, successor: &LogSet) {
        let is_needed = logs.first < successor.first || logs.opening < successor.opening;
        if is_needed || self.retired.is_empty() {
            let teams = logs.batch_teams().to_vec();
            self.retired.push(LogSet { teams, has_order_team: false, ..*logs });
        }
    }

    /// Every process with a role in the current generation, once for each role.
    pub fn pipeline(&self) -> impl Iterator<Item = &Process> {
        self.generation.iter().flat_map(Generation::processes)
    }

    /// The pipeline, and then the coordinators.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.pipeline().chain(&self.coordinators.members)
    }

    /// The addresses of the coordinators and logs, past or present, on `machine`.
    pub fn addresses_on(&self, machine: &Machine) -> BTreeSet<&Address> {
        let logs = self.log_sets().flat_map(|logs| logs.teams.iter().flatten());
        let there = logs.chain(&self.coordinators.members).filter(|it| it.machine == *machine);
        there.map(|process| &process.address).collect()
    }

    /// The current generation's ordinal. Zero before the first generation.
    pub fn ordinal(&self) -> u64 {
        self.generation.as_ref().map_or(0, |generation| generation.id().ordinal)
    }
}

/// The nodes that keep the cluster state. Each new set has a new epoch, and a register of its own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Coordinators {
    pub epoch: u64,
    /// The processes that were appointed. A later boot at the same address must catch up first.
    pub members: Vec<Process>,
    /// The disk that each member had then. A member that has another has lost its votes.
    pub disks: Vec<NodeId>,
}

impl Coordinators {
    /// Enough to lose two.
    pub const WANTED: usize = 5;

    pub fn new<'a>(epoch: u64, nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        let (members, disks) = nodes.into_iter().map(|it| (it.process.clone(), it.id)).unzip();
        Self { epoch, members, disks }
    }

    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// A majority, and never fewer than three: a cluster state that only two disks hold could be lost with
    /// them, and with it every commit of the generation that it starts.
    pub fn votes_needed(&self) -> usize {
        self.majority().max(COPIES)
    }

    /// The places of the members whose votes count, and how many votes it takes.
    ///
    /// A set of three or four that loses machines for good may have too few left. Once an
    /// operator has declared those `lost`, it takes all the survivors instead. They are enough,
    /// because every cluster state that they did not choose alone is on three disks.
    pub fn quorum(&self, lost: &[Machine]) -> (Vec<usize>, usize) {
        let places = 0..self.members.len();
        let survives = |&place: &usize| !lost.contains(&self.members[place].machine);
        let survivors: Vec<_> = places.clone().filter(survives).collect();
        match survivors.len() {
            count if count < self.votes_needed() && places.len() - count < COPIES => {
                (survivors, count)
            }
            _ => (places.collect(), self.votes_needed()),
        }
    }

    /// Whether the member at `place`, which answers as `boot`, is a *substitute*: it has another disk than it was
    /// appointed with. The machine that it has replaced may only hang, and vote again under the same address.
    pub fn is_substitute(&self, place: usize, boot: BootId) -> bool {
        !boot.seems_to_share_disk_with(BootId::new(self.disks[place], 0))
    }

    /// Whether so many coordinators are `lost` that the rest decide with fewer votes, and so the
    /// set should be replaced at once.
    pub fn are_depleted(&self, lost: &[Machine]) -> bool {
        self.quorum(lost).1 < self.votes_needed()
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.members.iter().map(|member| &member.address)
    }

    /// The place of the member that was appointed with `disk`. Members whose folders are copies of
    /// one cannot be told apart, and have none.
    pub fn place_of(&self, disk: NodeId) -> Option<usize> {
        let mut places = (0..self.disks.len()).filter(|&place| self.disks[place] == disk);
        places.next().filter(|_| places.next().is_none())
    }

    /// Whether a node at `address` that has `disk` is a member that has moved, or a copy of one.
    pub fn has_moved(&self, disk: NodeId, address: &Address) -> bool {
        self.place_of(disk).is_some() && !self.includes(address)
    }

    pub fn includes(&self, address: &Address) -> bool {
        self.addresses().any(|member| member == address)
    }
}

/// What an operator has asked for. Counts that are `None` follow the load.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    pub proxies: Option<u32>,
    pub resolvers: Option<u32>,
    pub log_teams: Option<u32>,
    /// Machines to be emptied of roles and data.
    pub excluded: Vec<Machine>,
    pub locks: crate::locks::RangeLocks,
    /// Set once the cluster has had a standby, or been one. It changes only with the generation.
    pub site: Option<Arc<Site>>,
}

impl Configuration {
    /// The ranges that may not be read at `version`, because a restore or a standby's seeding was filling them.
    pub fn hidden_at(&self, version: Version) -> impl Iterator<Item = &crate::KeyRange> {
        static USER: crate::KeyRange = crate::KeyRange::USER;
        let is_seeding = self.site.as_ref().is_some_and(|site| !site.is_exact_at(version));
        self.locks.hidden_at(version).chain(is_seeding.then_some(&USER))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GenerationId {
    /// Counts chosen generations from 1.
    pub ordinal: u64,
    /// Drawn for each recovery, so that racing controllers cannot be confused. It then counts that
    /// recovery's attempts.
    pub attempt: u64,
}

impl GenerationId {
    /// How close two attempt numbers must be to count as one recovery's. Two random draws are this
    /// close once in 10^14 times.
    const ATTEMPTS_APART_MAX: u64 = 1 << 16;

    /// The id for the recovery's next attempt. This attempt must have been given up without being
    /// proposed.
    pub fn retry(self) -> Self {
        Self { attempt: self.attempt.wrapping_add(1), ..self }
    }

    /// Whether this is a later attempt of the same recovery, so that `other` will never be chosen.
    pub fn is_retry_of(self, other: Self) -> bool {
        let apart = self.attempt.wrapping_sub(other.attempt);
        self.ordinal == other.ordinal && (1..=Self::ATTEMPTS_APART_MAX).contains(&apart)
    }
}

impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:04x}", self.ordinal, self.attempt as u16)
    }
}

/// One commit pipeline. When its sequencer or a log fails, a recovery replaces it. Its proxies and
/// resolvers change without one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation {
    pub sequencer: Process,
    #[serde(deserialize_with = "at_least_one")]
    pub proxies: Vec<Process>,
    /// The resolvers' partitions, in key order. The first begins at the empty key and the last has
    /// no end.
    #[serde(deserialize_with = "at_least_one")]
    pub resolvers: Vec<ResolverPartition>,
    pub logs: LogSet,
    /// The processes that have lost their roles for a fault. None gets another in this generation, so
    /// nobody need wait for one, and whatever comes from one is known to be late.
    pub dismissed: Vec<Process>,
}

impl Generation {
    pub fn id(&self) -> GenerationId {
        self.logs.generation
    }

    /// Whether the only proxy shares the sequencer's process.
    pub fn has_lone_front(&self) -> bool {
        self.proxies == std::slice::from_ref(&self.sequencer)
    }

    /// Every process with a role, once for each role.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        let resolvers = self.resolvers.iter().map(|seat| &seat.process);
        let logs = self.logs.teams.iter().flatten();
        [&self.sequencer].into_iter().chain(&self.proxies).chain(resolvers).chain(logs)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResolverPartition {
    /// The resolver checks the keys from here to the next partition's `begin`.
    pub begin: Key,
    pub process: Process,
}

/// Logs on different machines that hold the same batches. A batch is committed once [`COPIES`]
/// members have it on disk. A team has [`LOG_TEAM_SIZE`] members, or one fewer where machines are
/// short.
pub type LogTeam = Vec<Process>;

/// A generation's logs. No process is in two teams, until they are retired.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSet {
    pub generation: GenerationId,
    pub predecessor: Option<GenerationId>,
    /// The first batch held. Those from here to `opening` are the predecessor's copied tail.
    pub first: BatchNumber,
    /// The predecessor's end, and this generation's first watermark. After a forced recovery it is
    /// one empty batch later.
    pub opening: BatchId,
    #[serde(deserialize_with = "whole_teams")]
    pub teams: Vec<LogTeam>,
    /// The last of `teams` is the *order team*. It holds no batch, but makes the sequencer's decisions durable until
    /// the others have. A retired set has none.
    pub has_order_team: bool,
}

impl LogSet {
    /// The teams over which the batches are striped.
    pub fn batch_teams(&self) -> &[LogTeam] {
        &self.teams[..self.order_team().unwrap_or(self.teams.len())]
    }

    /// Its index.
    pub fn order_team(&self) -> Option<usize> {
        (self.has_order_team && self.teams.len() > 1).then(|| self.teams.len() - 1)
    }

    fn are_whole<T>(teams: &[Vec<T>]) -> bool {
        !teams.is_empty() && teams.iter().all(|it| (COPIES..=LOG_TEAM_SIZE).contains(&it.len()))
    }

    /// The index of the team that holds batch `number`.
    pub fn team_of(&self, number: BatchNumber) -> usize {
        (number.0 % self.batch_teams().len() as u64) as usize
    }

    /// Names each of a team's `holders` that has moved, in the place of a member that is not where it
    /// was. That is the member of its disk, or else one whose address another node has taken: a member
    /// that is only silent may still hold batches, and must be waited for. A machine may have several
    /// nodes, so its name only breaks a tie.
    ///
    /// A disk may be an old copy, which is one fault too many beside two members whose addresses are
    /// taken. It then has no claim to a silent member's place.
    pub fn relocate(
        &mut self,
        team: usize,
        holders: &[&Process],
        is_taken: impl Fn(&Address) -> bool,
    ) {
        let team = &mut self.teams[team];
        let mut moved = holders.to_vec();
        moved.retain(|holder| team.iter().all(|member| member.address != holder.address));
        let is_vacant = |member: &Process| holders.iter().all(|it| it.address != member.address);
        let rank = |member: &Process, holder: &Process, may_be_copy: bool| {
            let is_silent = !is_taken(&member.address);
            let is_own =
                member.boot.seems_to_share_disk_with(holder.boot) && (may_be_copy || !is_silent);
            (!is_own, is_silent, member.machine != holder.machine)
        };
        moved.sort_by_key(|holder| team.iter().map(|member| rank(member, holder, true)).min());
        for holder in moved {
            let taken = team.iter().filter(|it| is_vacant(it) && is_taken(&it.address)).count();
            let vacant = team.iter_mut().filter(|it| is_vacant(it));
            if let Some(member) = vacant.min_by_key(|it| rank(it, holder, taken < COPIES - 1)) {
                *member = Process { boot: member.boot, ..holder.clone() };
            }
        }
    }
}

/// Refuses an empty list. Every node saves the newest cluster state and passes it on, so an
/// unusable one must be stopped at decoding.
fn at_least_one<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let roles = Some(Vec::deserialize(deserializer)?).filter(|roles| !roles.is_empty());
    roles.ok_or_else(|| D::Error::custom("a generation lacks a role"))
}

fn whole_teams<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<LogTeam>, D::Error> {
    let teams = Vec::deserialize(deserializer)?;
    let are_whole = LogSet::are_whole(&teams);
    are_whole.then_some(teams).ok_or_else(|| D::Error::custom("a team of logs has the wrong size"))
}

/// A chosen cluster state, and the controller's hints on where to find things. Only the cluster state is a
/// fact: a stale hint costs a retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub cluster_state: Arc<ClusterState>,
    /// The ballot of the controller that made this view, and how many it had made before.
    pub edition: (Ballot, u64),
    pub controller: Option<Address>,
    pub distributor: Option<Process>,
    /// The storage servers that say they can serve the system keys, the shard map among them.
    pub map_holders: Vec<Address>,
    /// Whether most storage servers hold far more than they can cache. Clients then read each range
    /// from the same replica, so that three caches do not hold the same rows.
    pub is_beyond_memory: bool,
    /// The owners of shards without a copy. The next controller puts few logs on other nodes at their addresses.
    pub lost_owners: Vec<crate::shard_map::Replica>,
}

impl View {
    pub fn without_hints(cluster_state: Arc<ClusterState>) -> Self {
        let (edition, controller, distributor, map_holders, is_beyond_memory) = Default::default();
        let lost_owners = Vec::new();
        Self {
            cluster_state,
            edition,
            controller,
            distributor,
            map_holders,
            is_beyond_memory,
            lost_owners,
        }
    }

    /// A sort key that is greater for a newer view.
    pub fn recency(&self) -> (u64, (Ballot, u64)) {
        (self.cluster_state.revision, self.edition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn a_generation_that_lacks_a_role_is_malformed() {
        let (address, machine) = (Address::new("a:1"), Machine::new("a"));
        let process = Process { address, machine, boot: BootId(1) };
        let whole = Generation {
            sequencer: process.clone(),
            proxies: vec![process.clone()],
            resolvers: vec![ResolverPartition { begin: Key::new(), process: process.clone() }],
            logs: LogSet {
                has_order_team: false,
                generation: GenerationId { ordinal: 1, attempt: 0 },
                predecessor: None,
                first: BatchNumber(1),
                opening: BatchId::ORIGIN,
                teams: vec![vec![process.clone(); COPIES]],
            },
            dismissed: Vec::new(),
        };
        let decodes_after = |change: fn(&mut Generation)| {
            let mut generation = whole.clone();
            change(&mut generation);
            decode::<Generation>(&encode(&generation)).is_ok()
        };
        assert!(decodes_after(|_| {}));
        assert!(!decodes_after(|generation| generation.proxies.clear()));
        assert!(!decodes_after(|generation| generation.resolvers.clear()));
        assert!(!decodes_after(|generation| generation.logs.teams.clear()));
        assert!(!decodes_after(|generation| generation.logs.teams[0].truncate(2)));
    }
}
