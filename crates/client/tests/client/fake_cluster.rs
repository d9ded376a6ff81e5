//! Five nodes that answer a client's requests from one shared map, and misbehave on demand.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use ledgerline_client::Database;
use ledgerline_protocol::{
    early_reads::{Probes, Proof},
    messages::{
        Call, Request,
        control::{FollowView, GetFounding},
        proxy::*,
        storage::*,
    },
    shard_map::{Replica, Shard, shard_key},
    *,
};
use ledgerline_rpc::{Incoming, serve};
use ledgerline_runtime::{Accepted, Environment, Instant, Runtime, Signal, Socket, Usage, race};
use tokio::{io::AsyncReadExt, time::sleep};

pub type Data = BTreeMap<Key, Value>;

pub const CLUSTER: ClusterId = ClusterId(7);
const NODES: usize = 5;
const LATENCY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    #[default]
    Well,
    Frozen,
    Dead,
    Behind,
    /// Well, but nothing passes between it and the client.
    CutOff,
    /// Its address is now that of another cluster's node.
    Foreign,
}

/// What happens to one commit.
#[derive(Clone)]
pub enum Mishap {
    RequestLost,
    AnswerLost,
    /// It lands, but its proxy says nothing.
    Silence,
    Abort(Abort),
}

#[derive(Default)]
pub struct World {
    pub health: [Health; NODES],
    pub mishaps: VecDeque<Mishap>,
    pub logs_are_trimmed: bool,
    pub is_beyond_memory: bool,
    /// New connections end with a refusal of them, although requests are open.
    pub ends_with_a_refusal: bool,
    /// The tag of every request so far, and the node that got it.
    pub requests: Vec<(u8, usize)>,
    pub connections: usize,
    /// The data at each version.
    history: Vec<Data>,
    written: Vec<(Version, ConflictRanges)>,
    received: BTreeSet<CommitId>,
    outcomes: BTreeMap<CommitId, Resolution>,
    /// Each shard's first key and owners. Nodes 0 to 2 hold the system keys.
    shards: Vec<(Key, [usize; 3])>,
    ordinal: u64,
    proxies: Vec<usize>,
    dismissed: Vec<usize>,
}

#[derive(Clone)]
pub struct FakeCluster {
    pub world: Signal<World>,
    start: tokio::time::Instant,
    draws: Arc<AtomicU64>,
    /// If set, the client's next draw of a random number panics, and likewise its next dial.
    pub draw_panics: Arc<AtomicBool>,
    pub dial_panics: Arc<AtomicBool>,
}

impl FakeCluster {
    pub fn new() -> Self {
        let world = World {
            history: vec![Data::new()],
            ordinal: 1,
            proxies: vec![3, 4],
            ..World::default()
        };
        Self {
            world: Signal::new(world),
            start: tokio::time::Instant::now(),
            draws: Arc::default(),
            draw_panics: Arc::default(),
            dial_panics: Arc::default(),
        }
    }

    pub fn connect(&self) -> Database {
        self.connect_to(CLUSTER, 0..NODES)
    }

    pub fn connect_to(&self, id: ClusterId, seeds: impl IntoIterator<Item = usize>) -> Database {
        let seeds = seeds.into_iter().map(address).collect();
        Database::connect(
            Runtime::new(self.clone()),
            &ClusterFile { id, seeds, requires_tls: false },
        )
    }

    pub fn set_health(&self, node: usize, health: Health) {
        self.world.update(|world| world.health[node] = health);
    }

    pub fn recover(&self, proxies: &[usize]) {
        self.world
            .update(|world| (world.ordinal, world.proxies) = (world.ordinal + 1, proxies.into()));
    }

    /// The generation goes on, and the proxy stays as well as it was.
    pub fn dismiss(&self, proxy: usize) {
        self.world.update(|world| {
            world.proxies.retain(|it| *it != proxy);
            world.dismissed.push(proxy);
        });
    }

    pub fn place(&self, shards: &[(&[u8], [usize; 3])]) {
        self.world.update(|world| {
            world.shards = shards.iter().map(|(key, team)| (key.to_vec().into(), *team)).collect();
            let mut data = world.data().clone();
            data.retain(|key, _| !shard_map::SHARDS.contains(key));
            for (range, team) in world.layout() {
                let shard = Shard { range, owners: team.map(replica).into(), moving: None };
                data.insert(shard_key(&shard.range.begin), shard.encode().into());
            }
            world.history.push(data);
        });
    }

    /// How many requests of one kind the nodes have had since the last call.
    pub fn take_count<R: Request>(&self) -> usize {
        self.world.update(|world| world.requests.extract_if(.., |(tag, _)| *tag == R::TAG).count())
    }

    async fn handle(self, node: usize, incoming: Incoming) {
        self.world.update(|world| world.requests.push((incoming.tag(), node)));
        self.world.wait_until(|world| world.health[node] != Health::Frozen).await;
        match incoming.tag() {
            FollowView::TAG => self.follow_view(node, incoming).await,
            Watch::TAG => self.watch(node, incoming).await,
            Commit::TAG => self.commit(incoming).await,
            GetReadVersion::TAG => self.answer(incoming, World::grant).await,
            ResolveCommits::TAG => self.answer(incoming, World::resolve).await,
            // The client asks, and does without an answer.
            GetFounding::TAG => {}
            Scan::TAG => {
                self.answer(incoming, |world, scan| world.scan(node, scan).map(Into::into)).await
            }
            Get::TAG => {
                let get = |world: &mut World, Get { version, key }| {
                    Ok(world.data_at(node, version, &KeyRange::single(&key))?.get(&key).cloned())
                };
                self.answer(incoming, get).await;
            }
            tag => panic!("unexpected request {tag}"),
        }
    }

    async fn answer<R: Call>(
        &self,
        incoming: Incoming,
        reply: impl FnOnce(&mut World, R) -> R::Reply,
    ) {
        let (request, responder) = incoming.call::<R>().unwrap();
        let reply = self.world.update(|world| reply(world, request));
        sleep(LATENCY).await;
        responder.send(&reply);
    }

    async fn follow_view(&self, node: usize, incoming: Incoming) {
        let (_, feed) = incoming.stream::<FollowView>().unwrap();
        let mut told = 0;
        let follow = async {
            loop {
                let has_news = |w: &World| w.revision() > told && w.health[node] != Health::Frozen;
                let view = self.world.wait_for(|world| has_news(world).then(|| world.view())).await;
                told = view.cluster_state.revision;
                _ = feed.send(&view).await;
            }
        };
        _ = feed.while_open(follow).await;
    }

    async fn watch(&self, node: usize, incoming: Incoming) {
        let (Watch { key, value, .. }, feed) = incoming.stream::<Watch>().unwrap();
        let news =
            |world: &World| match world.data_at(node, world.version(), &KeyRange::single(&key)) {
                Ok(data) => (data.get(&key) != value.as_ref()).then_some(Ok(world.version())),
                Err(error) => Some(Err(error)),
            };
        if let Ok(reply) = feed.while_open(self.world.wait_for(news)).await {
            feed.finish(&reply);
        }
    }

    async fn commit(&self, incoming: Incoming) {
        let (commit, responder) = incoming.call::<Commit>().unwrap();
        let land = || self.world.update(|world| world.commit(&commit));
        match self.world.update(|world| world.mishaps.pop_front()) {
            None => responder.send(&land()),
            Some(Mishap::RequestLost) => {}
            Some(Mishap::AnswerLost) => _ = land(),
            Some(Mishap::Abort(abort)) => responder.send(&CommitOutcome::NotCommitted(abort)),
            Some(Mishap::Silence) => {
                land();
                sleep(Duration::from_secs(3600)).await;
            }
        }
    }
}

impl World {
    pub fn data(&self) -> &Data {
        self.history.last().unwrap()
    }

    pub fn version(&self) -> Version {
        Version(self.history.len() as u64 - 1)
    }

    fn layout(&self) -> Vec<(KeyRange, [usize; 3])> {
        let mut layout = vec![(KeyRange::SYSTEM, [0, 1, 2])];
        for (begin, team) in self.shards.iter().rev() {
            let end = layout.last().unwrap().0.begin.clone();
            layout.push((KeyRange::new(begin.clone(), end), *team));
        }
        layout
    }

    fn data_at(&self, node: usize, version: Version, range: &KeyRange) -> Result<&Data, ReadError> {
        let holds =
            |(shard, team): (KeyRange, [usize; 3])| shard.covers(range) && team.contains(&node);
        if !self.shards.is_empty() && !self.layout().into_iter().any(holds) {
            return Err(ReadError::NotHere);
        }
        let data = self.history.get(version.0 as usize);
        data.filter(|_| self.health[node] != Health::Behind).ok_or(ReadError::Behind(Version(0)))
    }

    fn scan(&self, node: usize, scan: Scan) -> Result<Rows, ReadError> {
        let data = self.data_at(node, scan.version, &scan.range)?;
        let mut all: Vec<_> = data.range(scan.range.begin..scan.range.end).collect();
        if scan.reverse {
            all.reverse();
        }
        let (mut found, mut bytes) = (Rows::default(), 0);
        for (key, value) in all {
            found.rows.push((key.clone(), value.clone()));
            bytes += (key.len() + value.len()) as u32;
            // A server may stop sooner than it is asked to, and for user keys this one does.
            let rows_max = if key < SYSTEM_BEGIN { scan.rows_max.min(5) } else { scan.rows_max };
            found.more = found.rows.len() as u32 >= rows_max || bytes >= scan.bytes_max;
            if found.more {
                break;
            }
        }
        Ok(found)
    }

    fn commit(&mut self, commit: &Commit) -> CommitOutcome {
        assert!(self.received.insert(commit.id), "an attempt was sent twice");
        if self.outcomes.contains_key(&commit.id) {
            return CommitOutcome::NotCommitted(Abort::Conflict(KeyRange::single(
                &commit.id.fence_key(),
            )));
        }
        let later = self.written.iter().filter(|(version, _)| *version > commit.read_version);
        let is_read = |range: &ConflictRange| commit.reads.iter().any(|r| r.intersects(*range));
        if let Some(range) = later.flat_map(|(_, ranges)| ranges.iter()).find(is_read) {
            return CommitOutcome::NotCommitted(Abort::Conflict(range.to_key_range()));
        }
        let stamp = Versionstamp { version: self.version().plus(1), index: 0 };
        let mut data = self.data().clone();
        commit.mutations.iter().for_each(|mutation| apply(&mut data, mutation, stamp));
        self.history.push(data);
        self.written.push((stamp.version, commit.writes.clone()));
        self.outcomes.insert(commit.id, Resolution::Committed(stamp));
        CommitOutcome::Committed(stamp)
    }

    /// Any node answers, as a proxy or as a relay.
    fn grant(&mut self, request: GetReadVersion) -> Result<Granted, Refusal> {
        if self.proxies.iter().all(|&proxy| self.health[proxy] == Health::Dead) {
            return Err(Refusal::Unavailable);
        }
        let (version, Probes { base, ranges }) = (self.version(), request.probes);
        // Only an idle cluster proves anything.
        let proven = ranges.iter().enumerate().filter(|_| base == version);
        let unwritten = proven.map(|(place, _)| 1 << place).sum();
        Ok(Granted {
            version,
            proof: Proof { checked: version, unwritten },
            is_confirmed: true,
            invites: false,
            load_percent: 0,
            stretched_interval: Duration::ZERO,
            storage_lag: Duration::ZERO,
            transactions_max: None,
        })
    }

    fn resolve(&mut self, request: ResolveCommits) -> Result<Vec<Resolution>, Refusal> {
        let resolve = |(id, _)| match self.logs_are_trimmed {
            true => Resolution::Forgotten,
            false => *self.outcomes.entry(id).or_insert(Resolution::NotCommitted),
        };
        Ok(request.attempts.into_iter().map(resolve).collect())
    }

    fn revision(&self) -> u64 {
        self.ordinal + self.dismissed.len() as u64
    }

    fn view(&self) -> View {
        let logs = LogSet {
            generation: GenerationId { ordinal: self.ordinal, attempt: 0 },
            predecessor: None,
            first: BatchNumber(1),
            opening: BatchId::ORIGIN,
            teams: vec![[0, 1, 2].map(process).into()],
            has_order_team: false,
        };
        let proxies = self.proxies.iter().copied().map(process).collect();
        let cluster_state = ClusterState {
            runs: Vec::new(),
            recovered_at_micros: 0,
            shared_zones: Default::default(),
            revision: self.revision(),
            cluster_version: ledgerline_protocol::codec::PROTOCOL_VERSION,
            coordinators: Coordinators {
                epoch: 0,
                members: (0..NODES).map(process).collect(),
                disks: Vec::new(),
            },
            founding: Default::default(),
            configuration: Configuration::default(),
            founders: Vec::new(),
            retired: Vec::new(),
            generation: Some(Generation {
                sequencer: process(0),
                proxies,
                // Its range has no key, so nobody asks it for a turn.
                resolvers: vec![ResolverPartition {
                    begin: KeyRange::ALL.end,
                    process: process(0),
                }],
                logs,
                dismissed: self.dismissed.iter().copied().map(process).collect(),
            }),
        };
        View {
            map_holders: [0, 1, 2].map(address).into(),
            is_beyond_memory: self.is_beyond_memory,
            controller: Some(address(0)),
            ..View::without_hints(Arc::new(cluster_state))
        }
    }
}

pub fn apply(data: &mut Data, Mutation { kind, key, operand }: Mutation<'_>, stamp: Versionstamp) {
    let stamped = |template| Mutation::stamped(template, stamp).unwrap();
    let (key, value) = match kind {
        MutationKind::ClearRange => return data.retain(|k, _| !(key..operand).contains(&&k[..])),
        MutationKind::SetVersionstampedKey => (stamped(key), Some(operand.to_vec())),
        MutationKind::SetVersionstampedValue => (key.to_vec(), Some(stamped(operand))),
        _ => (key.to_vec(), atomic::apply(kind, data.get(key).map(|old| &old[..]), operand)),
    };
    match value {
        Some(value) => data.insert(key.into(), value.into()),
        None => data.remove(&key[..]),
    };
}

fn refusal_frame() -> Vec<u8> {
    const REFUSE: u8 = 9;
    let content = [&[REFUSE, 0][..], &0u64.to_le_bytes(), &codec::encode(&"too long")].concat();
    let prefix = [content.len() as u32, codec::checksum(&content) as u32].map(u32::to_le_bytes);
    [prefix.concat(), content].concat()
}

pub fn address(node: usize) -> Address {
    Address::new(node.to_string())
}

fn process(node: usize) -> Process {
    Process { address: address(node), machine: Machine::new(node.to_string()), boot: BootId(0) }
}

fn replica(node: usize) -> Replica {
    Replica {
        node: NodeId(node as u64),
        address: address(node),
        machine: process(node).machine,
        zone: None,
    }
}

impl Environment for FakeCluster {
    fn now(&self) -> Instant {
        Instant(self.start.elapsed())
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn random(&self) -> u64 {
        assert!(!self.draw_panics.swap(false, Relaxed), "a planted bug");
        codec::checksum(&self.draws.fetch_add(1, Relaxed).to_le_bytes())
    }

    fn connect(&self, to: &Address) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        assert!(!self.dial_panics.swap(false, Relaxed), "a planted bug");
        let (this, node) = (self.clone(), to.as_str().parse::<usize>().unwrap());
        let is_dead = move |world: &World| world.health[node] == Health::Dead;
        if self.world.read(is_dead) {
            return Box::pin(ready(Err(io::ErrorKind::ConnectionRefused.into())));
        }
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        tokio::spawn(async move {
            let runtime = Runtime::new(this.clone());
            let accepted = Accepted {
                socket: Box::new(theirs),
                trust: Trust::Client,
                name: Default::default(),
                client: Default::default(),
            };
            let handle = |incoming| _ = tokio::spawn(this.clone().handle(node, incoming));
            this.world.update(|world| world.connections += 1);
            let intake = ledgerline_rpc::Intake::new(usize::MAX);
            let is_foreign = this.world.read(|world| world.health[node] == Health::Foreign);
            let cluster = if is_foreign { ClusterId(0) } else { CLUSTER };
            let cluster_identity = ledgerline_rpc::ClusterIdentity::of_node(cluster, address(node));
            let serving = serve(&runtime, &cluster_identity, &intake, accepted, handle);
            let mut serving = std::pin::pin!(race(this.world.wait_until(is_dead), serving));
            let is_cut_off = |world: &World| world.health[node] == Health::CutOff;
            while race(
                this.world.wait_until(is_cut_off).map(|()| true),
                (&mut serving).map(|()| false),
            )
            .await
            {
                this.world.wait_until(|world| !is_cut_off(world)).await;
            }
            this.world.update(|world| world.connections -= 1);
        });
        let last_words = self.world.read(|world| world.ends_with_a_refusal).then(refusal_frame);
        let (reader, writer) = tokio::io::split(ours);
        let reader = reader.chain(io::Cursor::new(last_words.unwrap_or_default()));
        Box::pin(ready(Ok(Box::new(tokio::io::join(reader, writer)) as _)))
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }
}
