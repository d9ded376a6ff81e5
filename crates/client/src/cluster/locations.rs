//! The cache of the shard map.
//!
//! A stale entry can only cost time, because a storage server refuses what it cannot answer
//! rightly. So entries never expire: they are looked up again when a replica fails a read. The
//! cache only lists the keys that are wanted, and [`super::shard_map`] looks them up.
//!
//! A [`Team`] is large, so only some thousands are kept. Others are made from the [`PackedMap`] when
//! they are needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use ledgerline_protocol::{
    Address, Key, KeyRange, SYSTEM_BEGIN, Value, View, Zone, shard_map::Shard,
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Instant, Runtime, Signal, probe, provoke, race};
use parking_lot::Mutex;

pub use super::packed_map::Location;
use super::{packed_map::PackedMap, server::Server};
use crate::{Error, Result};

/// About 4 MB.
const TEAMS_MAX: usize = 8192;
/// Whoever is left out asks again after the next round of lookups.
const WANTED_MAX: usize = 1024;
/// How often a shard that is still readable is looked up for one failing replica, and how often
/// a cluster with no map is checked for one.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A split that moves nothing makes no read fail. But clients agree on homes only if they know the
/// same shards, so each looks a shard up again after so many reads.
const RECHECK_READS: usize = 4096;

/// The servers to ask for a range.
pub(super) struct Team {
    pub range: KeyRange,
    pub servers: Vec<Arc<Server>>,
    /// The servers' indexes, in an order on which all clients agree.
    homes: Vec<usize>,
    /// The length of the prefix that all keys of the range share.
    shared: usize,
    reads: AtomicUsize,
    /// When the map last said so, or was last asked.
    checked: Mutex<Instant>,
    /// [`Locations::moves`] when it was made.
    moves: u64,
}

impl Team {
    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.servers.iter().map(|server| server.peer.address())
    }

    fn is_at(&self, location: &Location) -> bool {
        self.range == location.range
            && self.servers.len() == location.addresses.len()
            && self.addresses().all(|address| location.addresses.contains(address))
    }
}

/// A place in the key space.
#[derive(Clone, Copy)]
pub(super) enum Position<'a> {
    At(&'a [u8]),
    /// Where a reverse scan that ends at this key starts.
    Before(&'a [u8]),
}

impl<'a> Position<'a> {
    fn key(self) -> &'a [u8] {
        match self {
            Self::At(key) | Self::Before(key) => key,
        }
    }

    /// What the first key of its shard is below.
    fn limit(self) -> Bound<&'a [u8]> {
        match self {
            Self::At(key) => Bound::Included(key),
            Self::Before(key) => Bound::Excluded(key),
        }
    }

    pub fn is_in(self, range: &KeyRange) -> bool {
        self.is_below(&range.end) && !self.is_below(&range.begin)
    }

    fn is_below(self, bound: &[u8]) -> bool {
        match self {
            Self::At(key) => key < bound,
            Self::Before(key) => key <= bound,
        }
    }
}

pub(crate) struct Locations {
    rpc: Rpc,
    cache: Signal<Cache>,
    wanted: Signal<BTreeSet<Key>>,
    servers: Mutex<BTreeMap<Address, Arc<Server>>>,
    uses_homes: AtomicBool,
    /// How often the client has gone to another site.
    moves: Signal<u64>,
    /// The client's own zone.
    zone: Mutex<Option<Zone>>,
}

#[derive(Default)]
struct Cache {
    /// The teams by the first key of each one's range. The ranges never overlap.
    teams: BTreeMap<Key, Arc<Team>>,
    /// Has every shard of `teams`, and all others that have been read.
    packed: PackedMap,
    /// The map's holders, as the team of the user keys and as that of the system keys.
    map_holders: Option<[Arc<Team>; 2]>,
    /// The cluster has no map yet, so its holders have every key.
    is_unmapped: bool,
    rounds: u64,
    /// Why the last round of lookups failed, if trying again will not help.
    failure: Option<Error>,
}

impl Cache {
    fn find(&self, position: Position<'_>) -> Option<&Arc<Team>> {
        let is_system = !position.is_below(SYSTEM_BEGIN);
        if is_system || self.is_unmapped {
            return Some(&self.map_holders.as_ref()?[usize::from(is_system)]);
        }
        let bound = position.limit();
        let (_, team) = self.teams.range::<[u8], _>((Bound::Unbounded, bound)).next_back()?;
        position.is_below(&team.range.end).then_some(team)
    }

    /// For a position that has no team.
    fn unpack(&self, position: Position<'_>) -> Option<(Location, Instant)> {
        let is_mapped = position.is_below(SYSTEM_BEGIN) && !self.is_unmapped;
        self.packed.find(position.limit()).filter(|_| is_mapped)
    }

    fn insert(&mut self, team: Arc<Team>) {
        while let Some((begin, old)) = self.teams.range::<Key, _>(..&team.range.end).next_back()
            && old.range.end > team.range.begin
        {
            self.teams.remove(&begin.clone());
        }
        if self.teams.len() >= TEAMS_MAX || provoke("client: had too many teams") {
            // The next in key order is as good as one at random.
            let later = self.teams.range::<Key, _>(&team.range.end..);
            if let Some(next) = later.chain(&self.teams).next().map(|(begin, _)| begin.clone()) {
                self.teams.remove(&next);
            }
        }
        self.teams.insert(team.range.begin.clone(), team);
    }
}

impl Locations {
    pub(super) fn new(rpc: Rpc) -> Self {
        Self {
            rpc,
            cache: Signal::default(),
            wanted: Signal::default(),
            servers: Mutex::default(),
            uses_homes: false.into(),
            moves: Signal::default(),
            zone: Mutex::default(),
        }
    }

    fn runtime(&self) -> &Runtime {
        self.rpc.runtime()
    }

    pub(super) fn cached(&self, position: Position<'_>) -> Option<Arc<Team>> {
        let known = self.cache.read(|cache| cache.find(position).cloned());
        known.or_else(|| {
            // Waking those who wait for a lookup, as an update does, is only worth it for a hit.
            self.cache.read(|cache| cache.unpack(position))?;
            self.cache.update(|cache| {
                let (location, read_at) = cache.unpack(position)?;
                probe("client: unpacked a shard");
                let team = Arc::new(self.team_at(location, read_at));
                cache.insert(team.clone());
                Some(team)
            })
        })
    }

    pub(super) async fn locate(&self, position: Position<'_>) -> Result<Arc<Team>> {
        let mut first_round = None;
        loop {
            if let Some(team) = self.cached(position) {
                return Ok(team);
            }
            let look = |cache: &Cache| {
                if cache.find(position).is_some() || cache.unpack(position).is_some() {
                    return Some(Ok(()));
                }
                let has_tried = *first_round.get_or_insert(cache.rounds) < cache.rounds;
                if has_tried && cache.failure.is_some() {
                    return cache.failure.clone().map(Err);
                }
                self.want(position);
                None
            };
            self.cache.wait_for(look).await?;
        }
    }

    /// Has the map checked again, and ends when the cache names another team for `position`.
    pub(super) async fn relocate(&self, position: Position<'_>, stale: &Arc<Team>) {
        if position.is_below(SYSTEM_BEGIN) {
            self.want(position);
        }
        let moved =
            |cache: &Cache| cache.find(position).is_none_or(|team| !Arc::ptr_eq(team, stale));
        self.cache.wait_until(moved).await;
        probe("client: followed a shard that had moved");
    }

    /// Forgets `stale`, and looks `position` up again.
    pub(super) async fn locate_afresh(
        &self,
        position: Position<'_>,
        stale: &Arc<Team>,
    ) -> Result<Arc<Team>> {
        self.cache.update(|cache| {
            if cache.teams.get(&stale.range.begin).is_some_and(|team| team.range == stale.range) {
                cache.teams.remove(&stale.range.begin);
            }
            if cache.find(position).is_none() {
                cache.packed.forget(&stale.range);
            }
        });
        self.locate(position).await
    }

    /// For a team that may be out of date, though it can still be read.
    pub(super) fn recheck(&self, position: Position<'_>, team: &Team) {
        let now = self.runtime().now();
        let mut checked = team.checked.lock();
        if now - *checked >= RECHECK_INTERVAL && position.is_below(SYSTEM_BEGIN) {
            *checked = now;
            drop(checked);
            self.want(position);
        }
    }

    fn want(&self, position: Position<'_>) {
        let is_news =
            |wanted: &BTreeSet<Key>| wanted.len() < WANTED_MAX && !wanted.contains(position.key());
        if self.wanted.read(is_news) {
            self.wanted.update(|wanted| wanted.insert(Key::copy_from_slice(position.key())));
        }
    }

    /// The index of the server that all clients prefer for `position`, if data is beyond memory. While
    /// everything is cached anyway, it is better for requests to travel together.
    ///
    /// The servers take turns by the first byte in which the range's keys differ. One home for each
    /// shard would give some servers three times the reads of others, unless there are thousands.
    pub(super) fn home(&self, team: &Team, position: Position<'_>) -> Option<usize> {
        if !self.uses_homes.load(Relaxed) {
            return None;
        }
        if (team.reads.fetch_add(1, Relaxed) + 1).is_multiple_of(RECHECK_READS) {
            self.recheck(position, team);
        }
        let stripe = position.key().get(team.shared).copied().map_or(0, usize::from);
        Some(team.homes[stripe % team.homes.len()])
    }

    pub(super) fn adopt(&self, view: &View) {
        self.adopt_map_holders(view);
        self.uses_homes.store(view.is_beyond_memory, Relaxed);
    }

    /// For a client that goes to another site.
    pub(super) fn forget_all(&self) {
        self.cache.update(|cache| *cache = Cache { rounds: cache.rounds, ..Cache::default() });
        self.moves.update(|moves| *moves += 1);
    }

    pub(super) fn moves(&self) -> u64 {
        self.moves.get()
    }

    /// Runs `work`, unless the client leaves the site of `team`, which may be silent for good, or the team is
    /// of the map's holders and those change: the ones that it has may all hang.
    pub(super) async fn while_at_site_of<T>(
        &self,
        team: &Team,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let moved = self.moves.wait_until(|moves| *moves != team.moves);
        let replaced = async {
            if team.range != KeyRange::SYSTEM {
                return std::future::pending().await;
            }
            let is_current = |[_, system]: &[Arc<Team>; 2]| std::ptr::eq(&**system, team);
            self.cache.wait_until(|cache| !cache.map_holders.iter().all(is_current)).await
        };
        race(work.map(Some), race(moved, replaced).map(|()| None)).await
    }

    fn adopt_map_holders(&self, view: &View) {
        let known = self.cache.read(|cache| cache.map_holders.clone());
        let addresses = match (&view.map_holders[..], &known) {
            // A new controller has yet to hear from them. They have probably not changed.
            ([], Some(_)) => return,
            ([], None) => view.cluster_state.founders.iter().map(|f| f.address.clone()).collect(),
            (holders, _) => holders.to_vec(),
        };
        let locations = [KeyRange::USER, KeyRange::SYSTEM]
            .map(|range| Location { range, addresses: addresses.clone() });
        if !addresses.is_empty() && known.is_none_or(|[user, _]| !user.is_at(&locations[0])) {
            let teams =
                locations.map(|location| Arc::new(self.team_at(location, self.runtime().now())));
            self.cache.update(|cache| cache.map_holders = Some(teams));
        }
    }

    pub fn set_zone(&self, zone: Option<Zone>) {
        let mut own = self.zone.lock();
        *own = zone;
        self.servers.lock().values().for_each(|server| server.rank_for(own.as_ref()));
    }

    fn server_at(&self, address: Address) -> Arc<Server> {
        let mut known = self.servers.lock();
        known.entry(address).or_insert_with_key(|to| Server::new(self.rpc.peer(to))).clone()
    }

    /// Reads a row of the shard map, and notes its owners' zones.
    pub(super) fn decode(&self, (_, value): &(Key, Value)) -> Result<Location> {
        let Shard { range, owners, .. } =
            Shard::decode(value).map_err(|_| Error::CorruptShardMap)?;
        if range.is_empty() || owners.is_empty() {
            return Err(Error::CorruptShardMap);
        }
        let own = self.zone.lock();
        for owner in &owners {
            let server = self.server_at(owner.address.clone());
            server.set_zone(owner.zone.clone());
            server.rank_for(own.as_ref());
        }
        Ok(Location { range, addresses: owners.into_iter().map(|owner| owner.address).collect() })
    }

    fn team_at(&self, Location { range, addresses }: Location, read_at: Instant) -> Team {
        let mut servers: Vec<_> = addresses.into_iter().map(|at| self.server_at(at)).collect();
        // Ties go to the first, and all clients must not start with the same one.
        let first = self.runtime().random_below(servers.len());
        servers.rotate_left(first);
        let mut homes = Vec::from_iter(0..servers.len());
        homes.sort_by_key(|index| servers[*index].peer.address());
        let shared = range.begin.iter().zip(&range.end).take_while(|(a, b)| a == b).count();
        let checked = Mutex::new(read_at);
        Team {
            range,
            servers,
            homes,
            shared,
            reads: AtomicUsize::new(0),
            checked,
            moves: self.moves(),
        }
    }

    /// Waits until some key is wanted. A cluster with no map is checked for one now and then.
    pub(super) async fn lookup_due(&self) {
        let any_wanted = self.wanted.wait_until(|wanted| !wanted.is_empty());
        if !self.cache.read(|cache| cache.is_unmapped) {
            any_wanted.await;
        } else if self.runtime().timeout(RECHECK_INTERVAL, any_wanted).await.is_err() {
            self.want(Position::At(b""));
        }
    }

    pub(super) fn take_wanted(&self) -> BTreeSet<Key> {
        self.wanted.update(std::mem::take)
    }

    /// Ends a round of lookups. Those who still wait fail with `failure`, or else ask again.
    pub(super) fn end_round(&self, failure: Option<Error>) {
        self.cache.update(|cache| {
            cache.rounds += 1;
            cache.failure = failure;
        });
    }

    /// No shards at all means that there is no map.
    pub(super) fn remember(&self, shards: &[Location]) {
        let now = self.runtime().now();
        self.cache.update(|cache| {
            cache.is_unmapped = shards.is_empty();
            let shards = Vec::from_iter(shards.iter().filter(|it| it.range.begin < SYSTEM_BEGIN));
            cache.packed.insert(shards.clone(), now);
            for shard in shards {
                match cache.teams.get(&shard.range.begin) {
                    Some(team) if team.is_at(shard) => *team.checked.lock() = now,
                    _ => cache.insert(Arc::new(self.team_at(shard.clone(), now))),
                }
            }
        });
    }
}
