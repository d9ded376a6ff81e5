//! The shard map in memory, with the indexes that spare the planner from ever walking all of it.
//!
//! Every change goes through [`Map::put`] and [`Map::take`], which keep the indexes in step, and
//! adds its writes to the next [`Edit`].

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::Sum,
    ops::{Add, Bound, Sub},
    rc::Rc,
};

use ledgerline_protocol::{
    BatchNumber, Key, KeyRange, Machine, NodeId, Value,
    shard_map::{self, Replica, Revision, Shard},
};
use ledgerline_runtime::Instant;

use super::Vacated;

/// An edit takes no new work beyond this, which keeps it far below a transaction's limit.
const EDIT_BYTES_MAX: usize = 500_000;

/// Replicas in order of node id.
pub type Team = Rc<[Replica]>;

/// A shard's part in a recent handoff. Its writes do not count as work: they will not stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handoff {
    /// The writer has passed the shard.
    Behind,
    /// The growing end. It is taken to have this many bytes already, and is left alone until it has.
    Ahead { reserved_bytes: u64 },
}

/// What one copy of some keys costs its server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub bytes: u64,
    /// In nanoseconds a second, as storage counts them.
    pub work: u64,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub shard: Shard,
    pub load: Load,
    /// Whether the shard has been measured. Until then `load` is a guess.
    pub measured: bool,
    /// The bytes that the shard really has, while `load` goes by a [forecast](super::forecast).
    pub bytes_so_far: Option<u64>,
    /// When the shard got its bounds.
    pub cut_at: Instant,
    /// When its work last doubled or halved.
    pub steady_since: Instant,
    pub handoff: Option<Handoff>,
    /// When its owners or its move last changed, or a destination last copied some of it.
    pub progressed_at: Instant,
    /// Its former owners' machines, while it has [too few storage servers](super::vacated).
    pub vacated: BTreeSet<Machine>,
}

/// One server's part of the map.
#[derive(Debug, Default)]
pub struct Share {
    /// The first key of each shard of which the server is an owner or a destination.
    pub shards: BTreeSet<Key>,
    /// The server's teams. They and `load` are as they will be once all moves are over.
    pub teams: BTreeSet<Team>,
    pub load: Load,
    pub inbound: Flow,
    /// The moves that may be copying from the server.
    pub outbound: Flow,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub moves: u64,
    pub bytes: u64,
}

/// The writes that take the stored map from the revision before to this one.
#[derive(Debug)]
pub struct Edit {
    pub revision: Revision,
    /// `None` clears the key.
    pub writes: BTreeMap<Key, Option<Value>>,
}

#[derive(Default)]
pub struct Map {
    /// Boxed, since the nodes of a tree are often half empty.
    entries: BTreeMap<Key, Box<Entry>>,
    /// Each shard is listed under its [`Entry::target`].
    teams: BTreeMap<Team, BTreeSet<Key>>,
    shares: BTreeMap<NodeId, Share>,
    moving: BTreeSet<Key>,
    total: Load,
    trim: BatchNumber,
    revision: Revision,
    writes: BTreeMap<Key, Option<Value>>,
    written_bytes: usize,
}

impl Entry {
    pub fn new(shard: Shard, now: Instant) -> Self {
        Self {
            shard,
            load: Load::default(),
            measured: false,
            bytes_so_far: None,
            cut_at: now,
            steady_since: now,
            handoff: None,
            progressed_at: now,
            vacated: BTreeSet::new(),
        }
    }

    /// The shard's owners once any move is over.
    pub fn target(&self) -> &[Replica] {
        self.shard.moving.as_ref().map_or(&self.shard.owners, |moving| &moving.team)
    }

    /// What a move of the shard must copy.
    pub fn bytes_to_move(&self) -> u64 {
        self.load.bytes.min(self.bytes_so_far.unwrap_or(u64::MAX))
    }

    pub fn is_system(&self) -> bool {
        self.shard.range == KeyRange::SYSTEM
    }
}

impl Share {
    /// Whether the server is more than a destination.
    pub fn owns_any(&self) -> bool {
        self.shards.len() as u64 > self.inbound.moves
    }
}

impl Map {
    pub fn new(revision: Revision, trim: BatchNumber) -> Self {
        Self { revision, trim, ..Self::default() }
    }

    /// Takes in a shard that is already stored.
    pub fn restore(&mut self, mut entry: Entry) {
        // Share the team's strings: a copy for each shard would double the map's memory.
        if let Some((team, _)) = self.teams.get_key_value(&entry.shard.owners[..]) {
            entry.shard.owners = team.to_vec();
        }
        // Likewise a bound.
        let range = &mut entry.shard.range;
        if let Some(before) =
            self.before(&range.begin).filter(|it| it.shard.range.end == range.begin)
        {
            range.begin = before.shard.range.end.clone();
        }
        self.index(entry);
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, begin: &Key) -> Option<&Entry> {
        self.entries.get(begin).map(|entry| &**entry)
    }

    /// The shard that begins at `begin`, which must have come from one of the indexes.
    pub fn entry(&self, begin: &Key) -> &Entry {
        &self.entries[begin]
    }

    pub fn before(&self, begin: &Key) -> Option<&Entry> {
        self.entries.range::<Key, _>(..begin).next_back().map(|(_, entry)| &**entry)
    }

    /// Every shard once, starting after `cursor` and wrapping around.
    pub fn around(&self, cursor: &Key) -> impl Iterator<Item = &Entry> {
        let after = self.entries.range::<Key, _>((Bound::Excluded(cursor), Bound::Unbounded));
        after.chain(self.entries.range::<Key, _>(..=cursor)).map(|(_, entry)| &**entry)
    }

    /// The shards assigned to `node` that overlap `range`.
    pub fn assigned_within(&self, node: NodeId, range: &KeyRange) -> impl Iterator<Item = &Entry> {
        self.within(self.shares.get(&node).map(|share| &share.shards), range)
    }

    /// The shards listed under `team` that overlap `range`.
    pub fn of_team_within(&self, team: &Team, range: &KeyRange) -> impl Iterator<Item = &Entry> {
        self.within(self.teams.get(team), range)
    }

    fn within(
        &self,
        shards: Option<&BTreeSet<Key>>,
        range: &KeyRange,
    ) -> impl Iterator<Item = &Entry> {
        let shards = shards.into_iter().flat_map(|shards| {
            let first = shards.range::<Key, _>(..&range.begin).next_back();
            let rest = shards.range::<Key, _>(&range.begin..);
            first.into_iter().chain(rest.take_while(|begin| **begin < range.end))
        });
        shards.map(|begin| self.entry(begin)).filter(|entry| entry.shard.range.intersects(range))
    }

    pub fn teams(&self) -> &BTreeMap<Team, BTreeSet<Key>> {
        &self.teams
    }

    /// Each server's part of the map. Only servers that the map names are listed.
    pub fn shares(&self) -> &BTreeMap<NodeId, Share> {
        &self.shares
    }

    pub fn load_of(&self, node: NodeId) -> Load {
        self.shares.get(&node).map_or(Load::default(), |share| share.load)
    }

    pub fn moving(&self) -> &BTreeSet<Key> {
        &self.moving
    }

    /// The load of one copy of every shard.
    pub fn total(&self) -> Load {
        self.total
    }

    pub fn trim(&self) -> BatchNumber {
        self.trim
    }

    pub fn set_trim(&mut self, trim: BatchNumber) {
        assert!(trim >= self.trim, "the trim point went back");
        self.trim = trim;
        self.write_number(shard_map::TRIM_KEY.into(), trim.0);
    }

    /// Changes what is known of a shard. The shard itself must stay as it is stored.
    pub fn update(&mut self, begin: &Key, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.unindex(begin);
        change(&mut entry);
        self.index(entry);
    }

    /// Removes a shard. Others must be put in its place before the edit is taken.
    pub fn take(&mut self, begin: &Key) -> Entry {
        let entry = self.unindex(begin);
        self.write(shard_map::shard_key(begin), None);
        if !entry.vacated.is_empty() {
            self.write(Vacated::key(begin), None);
        }
        for assignee in entry.shard.assignees() {
            self.write(shard_map::assignment_key(assignee.node, begin), None);
        }
        entry
    }

    pub fn put(&mut self, entry: Entry) {
        let KeyRange { begin, end } = &entry.shard.range;
        assert!(begin < end, "a shard has no keys");
        assert!(!entry.shard.owners.is_empty(), "a shard has no owner");
        let mut earlier = self.entries.range::<Key, _>(..end).map(|(_, it)| &it.shard.range);
        assert!(earlier.next_back().is_none_or(|it| it.end <= *begin), "two shards overlap");
        self.write(shard_map::shard_key(begin), Some(entry.shard.encode().into()));
        if !entry.vacated.is_empty() {
            self.write(Vacated::key(begin), Some(Vacated::value(&entry.shard, &entry.vacated)));
        }
        for assignee in entry.shard.assignees() {
            self.write(shard_map::assignment_key(assignee.node, begin), Some(end.clone()));
        }
        self.index(entry);
    }

    /// Changes who has a shard, and stamps the servers that need to know.
    pub fn place(&mut self, shard: Shard, vacated: BTreeSet<Machine>, now: Instant) {
        tracing::debug!(
            range = %shard.range,
            owners = ?Vec::from_iter(shard.owners.iter().map(|owner| &owner.address)),
            destinations = ?Vec::from_iter(shard.destinations().map(|to| &to.address)),
            "placing a shard"
        );
        let old = self.take(&shard.range.begin);
        assert_eq!(old.shard.range, shard.range);
        let nodes = |shard: &Shard| shard.assignees().map(|replica| replica.node).collect();
        let (before, after): (BTreeSet<_>, BTreeSet<_>) = (nodes(&old.shard), nodes(&shard));
        let destinations = shard.destinations().map(|replica| &replica.node);
        for &node in before.symmetric_difference(&after).chain(destinations) {
            self.stamp(node);
        }
        if old.shard.owners.len() == 1 && shard.owners.len() > 1 {
            // If it was written off, it must not be started empty again.
            self.write(shard_map::written_off_key(&shard.range.begin), None);
        }
        self.put(Entry { shard, vacated, progressed_at: now, ..old });
    }

    pub fn stamp(&mut self, node: NodeId) {
        self.write_number(shard_map::stamp_key(node), self.next_revision());
    }

    /// The revision that the edit under way will have.
    pub fn next_revision(&self) -> Revision {
        self.revision + 1
    }

    pub fn edit_is_full(&self) -> bool {
        self.written_bytes >= EDIT_BYTES_MAX
    }

    pub fn take_edit(&mut self) -> Option<Edit> {
        (!self.writes.is_empty()).then(|| {
            self.revision += 1;
            self.written_bytes = 0;
            Edit { revision: self.revision, writes: std::mem::take(&mut self.writes) }
        })
    }

    fn write_number(&mut self, key: Key, number: u64) {
        self.write(key, Some(shard_map::encode_number(number).to_vec().into()));
    }

    pub fn write(&mut self, key: Key, value: Option<Value>) {
        // A key counts three times: once for the write, and twice for its conflict range.
        self.written_bytes += 3 * key.len() + value.as_ref().map_or(0, Value::len);
        self.writes.insert(key, value);
    }

    fn index(&mut self, entry: Entry) {
        let (shard, begin) = (&entry.shard, &entry.shard.range.begin);
        let known = self.teams.get_key_value(entry.target());
        let team = known.map_or_else(|| entry.target().into(), |(team, _)| team.clone());
        self.teams.entry(team.clone()).or_default().insert(begin.clone());
        for assignee in shard.assignees() {
            self.shares.entry(assignee.node).or_default().shards.insert(begin.clone());
        }
        for member in team.iter() {
            let share = self.share_mut(member);
            share.load = share.load + entry.load;
            share.teams.insert(team.clone());
        }
        self.change_flows(shard, |flow| {
            flow.moves += 1;
            flow.bytes += entry.bytes_to_move();
        });
        if shard.moving.is_some() {
            self.moving.insert(begin.clone());
        }
        self.total = self.total + entry.load;
        let replaced = self.entries.insert(begin.clone(), Box::new(entry));
        assert!(replaced.is_none(), "two shards begin at one key");
    }

    fn unindex(&mut self, begin: &Key) -> Entry {
        let entry = *self.entries.remove(begin).expect("the shard is in the map");
        self.total = self.total - entry.load;
        self.moving.remove(begin);
        self.change_flows(&entry.shard, |flow| {
            flow.moves -= 1;
            flow.bytes -= entry.bytes_to_move();
        });
        let team = entry.target();
        let shards = self.teams.get_mut(team).expect("every shard's team is indexed");
        shards.remove(begin);
        let is_team_gone = shards.is_empty() && self.teams.remove(team).is_some();
        for member in team {
            let share = self.share_mut(member);
            share.load = share.load - entry.load;
            if is_team_gone {
                share.teams.remove(team);
            }
        }
        for assignee in entry.shard.assignees() {
            let shards = &mut self.share_mut(assignee).shards;
            shards.remove(begin);
            if shards.is_empty() {
                self.shares.remove(&assignee.node);
            }
        }
        entry
    }

    fn change_flows(&mut self, shard: &Shard, change: impl Fn(&mut Flow)) {
        if shard.moving.is_some() {
            shard.owners.iter().for_each(|owner| change(&mut self.share_mut(owner).outbound));
            shard.destinations().for_each(|to| change(&mut self.share_mut(to).inbound));
        }
    }

    fn share_mut(&mut self, assignee: &Replica) -> &mut Share {
        self.shares.get_mut(&assignee.node).expect("every assignee has a share")
    }
}

pub fn includes(team: &[Replica], node: NodeId) -> bool {
    team.iter().any(|member| member.node == node)
}

/// The revision that a server must have heard of, before its inventory says anything of `shard`.
pub fn assigned_by(assignee: &Replica, shard: &Shard) -> Revision {
    let moving = shard.moving.as_ref().filter(|_| !includes(&shard.owners, assignee.node));
    moving.map_or(0, |moving| moving.id)
}

impl Load {
    pub fn divided(self, parts: u64) -> Self {
        Self { bytes: self.bytes / parts, work: self.work / parts }
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, work: self.work + other.work }
    }
}

impl Sub for Load {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { bytes: self.bytes - other.bytes, work: self.work - other.work }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
    }
}
