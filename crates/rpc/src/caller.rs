//! The side of a connection that dials and asks.

use std::{
    collections::BTreeMap,
    io,
    panic::{AssertUnwindSafe, resume_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    task::Waker,
    time::Duration,
};

use futures::{FutureExt, Stream, channel::mpsc, future::BoxFuture};
use ledgerline_protocol::{
    Address, ClusterId, FoundingId, ProtocolRange, codec,
    messages::{self, ForAnyNode, Request},
    status::Misdial,
};
use ledgerline_runtime::{Instant, Runtime, Signal, Socket, race, seldom};
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use crate::{
    ClusterIdentity, PendingReply, Replies, RpcError, Seed,
    addressee::{ADDRESSEE, Answerer, Misdials, SEED},
    callee::SMALL_FRAME_BYTES_MAX,
    frame::{self, FRAME_BYTES_MAX, FrameReader, Header, Hello, Kind},
    handshakes::Handshakes,
    lease::Lease,
    outbox::Outbox,
    pacing::{NEAR_DIAL_MAX, Paced, Pacing, REPORTS, Reporter, Stall, WINDOW_BYTES_MIN},
    slots::{Slot, Slots},
};

/// Beyond this, new requests fail at once instead of queueing.
const QUEUED_BYTES_MAX: usize = 128 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node waits this long in all for a peer that has accepted, as it would on an open connection. To
/// begin again would only add to a busy peer's work.
const NODE_HANDSHAKE_TIMEOUT: Duration = KEEPALIVE_TICK.saturating_mul(SILENT_TICKS_MAX);
const KEEPALIVE_TICK: Duration = Duration::from_secs(1);
/// A peer that owes replies and stays silent for this many ticks is given up.
const SILENT_TICKS_MAX: u32 = 4;
const UNPINGED_TICKS_MAX: u32 = 10;
/// A connection that has been unused for this many ticks is closed.
const IDLE_TICKS_MAX: u32 = 30;
/// A connection through an alias takes new requests for this many ticks.
const ALIAS_TICKS_MAX: u32 = 4;
const ORPHAN_POLL: Duration = Duration::from_millis(20);
/// A large reply that arrives more slowly may well come sooner from another peer.
const ARRIVAL_BYTES_PER_SECOND_MIN: f64 = 300e3;
/// The largest commit, with its framing.
const ARRIVAL_BYTES_MAX: u64 = 16 << 20;
/// A connection in the background reads large replies for this long, and then nothing for twice as long.
const BACKGROUND_TURN: Duration = Duration::from_millis(200);
const LOOPBACK_BYTES: usize = 1 << 20;
const LOOPBACK_BACKLOG: usize = 4;

/// A process's connections to its peers. Cheap to clone.
#[derive(Clone)]
pub struct Rpc {
    dialer: Arc<Dialer>,
    peers: Arc<Mutex<BTreeMap<Address, Peer>>>,
}

struct Dialer {
    runtime: Runtime,
    cluster_identity: Arc<ClusterIdentity>,
    protocols: ProtocolRange,
    loopback: Option<Loopback>,
    stall: Stall,
    misdials: Misdials,
    handshakes: Handshakes,
}

struct Loopback {
    address: Address,
    sockets: Mutex<mpsc::Sender<Box<dyn Socket>>>,
    /// Holds at most one for each [`Rpc`], since a peer has one connection at a time.
    callers: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
}

impl Rpc {
    pub fn new(runtime: Runtime, cluster: ClusterId) -> Self {
        Self::with(runtime, cluster, None)
    }

    /// For a node, whose calls to its own `address` need no kernel. It must serve the sockets that
    /// come out of the first stream, and run the tasks of the second, which are their calling ends,
    /// beside its roles. A call between two roles then ends within one turn of the event loop.
    pub fn with_loopback(
        runtime: Runtime,
        cluster: ClusterId,
        address: Address,
    ) -> (
        Self,
        impl Stream<Item = Box<dyn Socket>> + Unpin,
        impl Stream<Item = BoxFuture<'static, ()>>,
    ) {
        let (callers, tasks) = mpsc::unbounded();
        let (sender, sockets) = mpsc::channel(LOOPBACK_BACKLOG);
        let loopback = Some(Loopback { address, sockets: Mutex::new(sender), callers });
        (Self::with(runtime, cluster, loopback), sockets, tasks)
    }

    fn with(runtime: Runtime, cluster: ClusterId, loopback: Option<Loopback>) -> Self {
        let address = loopback.as_ref().map(|own| own.address.clone());
        let cluster_identity = ClusterIdentity::new(cluster, address);
        Self::of(runtime, cluster_identity, loopback, Stall::default())
    }

    fn of(
        runtime: Runtime,
        cluster_identity: Arc<ClusterIdentity>,
        loopback: Option<Loopback>,
        stall: Stall,
    ) -> Self {
        let (protocols, (misdials, handshakes)) = (runtime.protocols(), Default::default());
        let dialer =
            Dialer { runtime, cluster_identity, protocols, loopback, stall, misdials, handshakes };
        Self { dialer: Arc::new(dialer), peers: Arc::default() }
    }

    pub fn runtime(&self) -> &Runtime {
        &self.dialer.runtime
    }

    pub fn cluster_identity(&self) -> &Arc<ClusterIdentity> {
        &self.dialer.cluster_identity
    }

    /// Paced connections allow for it.
    pub fn stall(&self) -> &Stall {
        &self.dialer.stall
    }

    /// Whether one of this process's connections waits for its handshake with `peer`, or has
    /// `within` this time ended a slow one. That is a sign of a busy peer on a link that works.
    pub fn has_awaited_handshake(&self, peer: &Address, within: Duration) -> bool {
        self.dialer.handshakes.was_awaited(peer, within, self.runtime().now())
    }

    /// The founding that this process has joined, if any.
    pub fn founding(&self) -> Option<FoundingId> {
        self.cluster_identity().founding()
    }

    /// Separate connections, which belong to no founding yet and so may reach any.
    pub fn unaffiliated(&self) -> Self {
        Self::new(self.runtime().clone(), self.cluster_identity().cluster())
    }

    /// Other connections of the same process, for bulk work or that which clients cause. Heartbeats
    /// and commits then neither wait behind it, nor end when a peer hangs up on it.
    pub fn separate(&self) -> Self {
        Self { dialer: self.dialer.clone(), peers: Arc::default() }
    }

    /// As [`Self::separate`], but the connections run on `runtime`.
    pub fn separate_on(&self, runtime: Runtime) -> Self {
        Self::of(runtime, self.cluster_identity().clone(), None, self.stall().clone())
    }

    /// The misdials of the last few seconds, on these connections and the [separate](Self::separate) ones.
    pub fn misdials(&self) -> Vec<Misdial> {
        self.dialer.misdials.recent(|| self.runtime().now())
    }

    /// For an address that a person has given as a way into the cluster, and that may be an alias.
    pub fn seed(&self, address: &Address) -> Seed {
        Seed(self.peer(address))
    }

    /// The node that has `address`, and no other. Keep the result to spare a hot path the lookup.
    pub fn peer(&self, address: &Address) -> Peer {
        let mut peers = self.peers.lock();
        let peer = peers.entry(address.clone()).or_insert_with(|| {
            let (address, dialer) = (address.clone(), self.dialer.clone());
            let (signs_of_life, large_reply_bytes, requests_reached, has_dial_failed) =
                Default::default();
            let route = Arc::new(Route {
                address,
                dialer,
                signs_of_life,
                large_reply_bytes,
                requests_reached,
                has_dial_failed,
                is_background: AtomicBool::new(false),
            });
            Peer(Arc::new(PeerState { route, connection: Mutex::new(None) }))
        });
        peer.clone()
    }

    pub fn call<R: messages::Call>(&self, to: &Address, request: &R) -> PendingReply<R::Reply> {
        self.peer(to).call(request)
    }

    pub fn stream<R: messages::Stream>(&self, to: &Address, request: &R) -> Replies<R::Reply> {
        self.peer(to).stream(request)
    }
}

/// The node that has one address. It is dialled when first used, and again by the first request after a failure.
#[derive(Clone)]
pub struct Peer(Arc<PeerState>);

struct PeerState {
    route: Arc<Route>,
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Drop for PeerState {
    fn drop(&mut self) {
        self.connection.get_mut().as_ref().inspect(|connection| connection.is_orphan.set(true));
    }
}

/// What a connection's task shares with its peer, which it must not keep alive.
struct Route {
    address: Address,
    dialer: Arc<Dialer>,
    signs_of_life: AtomicU64,
    /// Grows by what arrives of large replies, even before they are whole.
    large_reply_bytes: AtomicU64,
    requests_reached: AtomicU64,
    has_dial_failed: AtomicBool,
    is_background: AtomicBool,
}

impl Route {
    fn on_misdial(&self, reached: Address) -> RpcError {
        self.has_dial_failed.store(true, Relaxed);
        self.dialer.handshakes.on_misdial(&self.address);
        let reason = format!("that address leads to another node, {reached}");
        let misdial = Misdial { dialled: self.address.clone(), reached };
        self.dialer.misdials.add(misdial, self.dialer.runtime.now());
        RpcError::NotSent(reason)
    }
}

impl Peer {
    pub fn address(&self) -> &Address {
        &self.0.route.address
    }

    /// From now on, paced replies get credit for only a third of the time, so that most other traffic on a
    /// narrow link meets no queue at all.
    pub fn in_background(self) -> Self {
        self.0.route.is_background.store(true, Relaxed);
        self
    }

    /// How much waits for the next write, which a request sent now would share.
    pub fn unsent_bytes(&self) -> usize {
        self.0.connection.lock().as_ref().map_or(0, |connection| connection.outbox.queued_bytes())
    }

    /// Grows whenever anything arrives from the peer.
    pub fn signs_of_life(&self) -> u64 {
        self.0.route.signs_of_life.load(Relaxed)
    }

    /// For a caller that begins to wait for a reply that may be large.
    pub fn watch_arrival(&self) -> Arrival {
        let route = self.0.route.clone();
        let (bytes, at) = (route.large_reply_bytes.load(Relaxed), route.dialer.runtime.now());
        Arrival { route, first_bytes: bytes, bytes, at }
    }

    /// Grows whenever the peer answers a later request than any before, or says that a large one is
    /// arriving. So it stands still if requests are not getting through, even while replies to old
    /// ones arrive.
    pub fn requests_reached(&self) -> u64 {
        self.0.route.requests_reached.load(Relaxed)
    }

    /// If the last attempt to connect has failed, begins another, and returns the same node in `usual`.
    /// A link that takes no new connections is not found broken while the usual one works, so whatever
    /// commits need must make do with that.
    pub fn fallback(&self, usual: &Rpc) -> Option<Self> {
        self.0.route.has_dial_failed.load(Relaxed).then(|| {
            drop(self.ping());
            usual.peer(self.address())
        })
    }

    /// Likewise, for requests that cannot be sent again. Without a connection, it first waits for one.
    pub async fn connect_or_fall_back(&self, usual: &Rpc) -> Option<Self> {
        let is_open = |it: &Arc<Connection>| {
            it.has_connected.load(Relaxed) && it.calls.lock().failure.is_none()
        };
        let fallback = self.fallback(usual);
        if fallback.is_some() || self.0.connection.lock().as_ref().is_some_and(is_open) {
            return fallback;
        }
        self.ping().await.is_err().then(|| usual.peer(self.address()))
    }

    /// Answered by the peer's event loop, whatever its roles are doing.
    pub fn ping(&self) -> PendingReply<()> {
        let (connection, id) = self.open_slot(Answerer::Addressee);
        connection.outbox.push(Header::new(Kind::Ping, id), &());
        PendingReply::new(connection, id)
    }

    /// Sends the request now, whether or not the reply is ever awaited.
    pub fn call<R: messages::Call>(&self, request: &R) -> PendingReply<R::Reply> {
        let (connection, id) = self.send(Kind::Call, request);
        PendingReply::new(connection, id)
    }

    /// Likewise, for a request of megabytes. From now on a client's connection is paced, so that it fills
    /// no queue. A node's is not, since the pipeline may be using it.
    pub fn paced_call<R: messages::Call>(&self, request: &R) -> PendingReply<R::Reply> {
        match self.0.route.dialer.loopback {
            None => self.bulk_call(request),
            Some(_) => self.call(request),
        }
    }

    /// How many bytes of paced requests may be on their way.
    pub fn window_bytes(&self) -> usize {
        let (connection, runtime) =
            (self.0.connection.lock().clone(), &self.0.route.dialer.runtime);
        connection.map_or(WINDOW_BYTES_MIN, |it| it.pacing.lock().window_bytes(|| runtime.now()))
            as usize
    }

    /// As [`Self::paced_call`], but it paces a node's connection too, which must be a [separate](Rpc::separate) one.
    pub fn bulk_call<R: messages::Call>(&self, request: &R) -> PendingReply<R::Reply> {
        let (connection, id) = self.send_by(|Connection { calls, outbox, pacing, .. }, id| {
            let mut calls = calls.lock();
            if !std::mem::replace(&mut calls.has_asked_for_reports, true) {
                // Under the lock, so that the answer cannot come before it is expected.
                let mut pacing = pacing.lock();
                outbox.push(Header { kind: Kind::Ping, tag: REPORTS, id: 0 }, &());
                pacing.expect_reports(outbox.end());
            }
            drop(calls);
            outbox.push(Header { kind: Kind::Call, tag: R::TAG, id }, request);
        });
        PendingReply::new(connection, id)
    }

    /// Like [`Self::call`], but in the newest version that both ends speak, as a reply is. It is for
    /// reports that nobody stores. Until the peer has answered on this connection, that version is
    /// not known, and the cluster's is used.
    pub fn report<R: messages::Call>(&self, request: &R) -> PendingReply<R::Reply> {
        let (connection, id) = self.send_by(|connection, id| {
            let header = Header { kind: Kind::Call, tag: R::TAG, id };
            connection.outbox.push_in(connection.reply_version.load(Relaxed), header, request);
        });
        PendingReply::new(connection, id)
    }

    /// Sends the request now to each of `peers`, and encodes it once. Nothing tells whether it
    /// arrives.
    pub fn notify<'a, R: messages::Notice>(peers: impl IntoIterator<Item = &'a Self>, request: &R) {
        let (header, mut encoded) = (Header { kind: Kind::Notice, tag: R::TAG, id: 0 }, None);
        for peer in peers {
            let (connection, id) = peer.open_slot(Answerer::Addressee);
            connection.calls.lock().slots.remove(id);
            if connection.outbox.queued_bytes() < QUEUED_BYTES_MAX {
                connection.outbox.push_shared(header, request, &mut encoded);
            }
        }
    }

    /// Sends the request now. Dropping the result ends the stream.
    pub fn stream<R: messages::Stream>(&self, request: &R) -> Replies<R::Reply> {
        let (connection, id) = self.send(Kind::OpenStream, request);
        Replies::new(connection, id)
    }

    /// Likewise, for replies in bulk. From now on, the connection is paced, so that it fills no queue.
    pub fn paced_stream<R: messages::Stream>(&self, request: &R) -> Replies<R::Reply> {
        let (connection, id) = self.send_for_paced_replies(Kind::OpenStream, request);
        Replies::new(connection, id)
    }

    /// Like [`Self::call`], and paces the connection as [`Self::paced_stream`] does.
    pub fn call_for_paced_reply<R: messages::Call>(&self, request: &R) -> PendingReply<R::Reply> {
        let (connection, id) = self.send_for_paced_replies(Kind::Call, request);
        PendingReply::new(connection, id)
    }

    fn send_for_paced_replies<R: Request>(
        &self,
        kind: Kind,
        request: &R,
    ) -> (Arc<Connection>, u64) {
        let is_remote =
            self.0.route.dialer.loopback.as_ref().is_none_or(|it| it.address != *self.address());
        self.send_by(|connection, id| {
            if is_remote && let Some(read) = connection.calls.lock().reporter.begin() {
                connection.pacing.lock().set_suspended(true);
                connection.report(read, &self.0.route.dialer);
            }
            connection.outbox.push(Header { kind, tag: R::TAG, id }, request);
        })
    }

    fn send<R: Request>(&self, kind: Kind, request: &R) -> (Arc<Connection>, u64) {
        self.send_by(|it, id| _ = it.outbox.push(Header { kind, tag: R::TAG, id }, request))
    }

    pub(crate) fn send_to_any_node<R: ForAnyNode>(
        &self,
        kind: Kind,
        request: &R,
    ) -> (Arc<Connection>, u64) {
        self.send_for(Answerer::AnyNode, |it, id| {
            _ = it.outbox.push(Header { kind, tag: R::TAG, id }, request)
        })
    }

    fn send_by(&self, push: impl FnOnce(&Connection, u64)) -> (Arc<Connection>, u64) {
        self.send_for(Answerer::Addressee, push)
    }

    fn send_for(
        &self,
        answerer: Answerer,
        push: impl FnOnce(&Connection, u64),
    ) -> (Arc<Connection>, u64) {
        let (connection, id) = self.open_slot(answerer);
        if connection.outbox.queued_bytes() < QUEUED_BYTES_MAX {
            push(&connection, id);
        } else {
            let error = RpcError::NotSent("too much is queued for it already".into());
            connection.deliver(id, |slot| slot.end = Some(error));
        }
        (connection, id)
    }

    fn open_slot(&self, answerer: Answerer) -> (Arc<Connection>, u64) {
        let Dialer { cluster_identity, protocols, .. } = &*self.0.route.dialer;
        let introduce = |connection: &Connection| {
            if answerer == Answerer::Addressee {
                connection.name_addressee(self.address());
            }
            connection.name_founding(cluster_identity);
            connection.name_version(cluster_identity, *protocols);
        };
        let mut current = self.0.connection.lock();
        if let Some(connection) = &*current
            && let Some(id) = connection.open_slot()
        {
            introduce(connection);
            return (connection.clone(), id);
        }
        // One that only takes no more requests ends once its calls have.
        current.take().inspect(|old| old.is_orphan.set(true));
        let connection = current.insert(Arc::default()).clone();
        let id = connection.open_slot().expect("a new connection is open");
        connection.greet(cluster_identity.cluster(), *protocols);
        if answerer == Answerer::AnyNode {
            connection.outbox.push(SEED, self.address());
        }
        introduce(&connection);
        drop(current);
        self.0.route.dialer.spawn(self.address(), connection.clone().run(self.0.route.clone()));
        (connection, id)
    }
}

/// Tells a reply that is late because it is large from one whose peer is silent, or only trickles.
pub struct Arrival {
    route: Arc<Route>,
    first_bytes: u64,
    /// As of the last question.
    bytes: u64,
    at: Instant,
}

impl Arrival {
    /// How much of large replies has come.
    pub fn bytes(&self) -> u64 {
        self.route.large_reply_bytes.load(Relaxed) - self.first_bytes
    }

    /// Whether large replies have kept arriving since the last question. They may be to other requests,
    /// so they are an excuse only until the largest could have come.
    pub fn goes_on(&mut self) -> bool {
        let (bytes, now) =
            (self.route.large_reply_bytes.load(Relaxed), self.route.dialer.runtime.now());
        let least = ARRIVAL_BYTES_PER_SECOND_MIN * (now - self.at).as_secs_f64();
        let goes_on = (bytes - self.bytes) as f64 > least;
        (self.bytes, self.at) = (bytes, now);
        goes_on && bytes - self.first_bytes < ARRIVAL_BYTES_MAX
    }
}

impl Dialer {
    fn spawn(&self, address: &Address, connection: impl Future<Output = ()> + Send + 'static) {
        match self
            .loopback
            .as_ref()
            .filter(|own| own.address == *address && !own.callers.is_closed())
        {
            Some(own) => _ = own.callers.unbounded_send(connection.boxed()),
            None => self.runtime.spawn(self.runtime.movable(connection)),
        }
    }

    async fn dial(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        if let Some(Loopback { address: own, sockets, .. }) = &self.loopback
            && own == address
        {
            let (ours, theirs) = tokio::io::duplex(LOOPBACK_BYTES);
            sockets.lock().try_send(Box::new(theirs)).map_err(|_| io::ErrorKind::NotConnected)?;
            return Ok(Box::new(ours));
        }
        let (runtime, began) = (&self.runtime, self.runtime.now());
        let accepted = runtime.patiently(CONNECT_TIMEOUT, runtime.dial(address)).await;
        let handshake = accepted.map_err(|_| io::ErrorKind::TimedOut)??;
        let limit = if self.loopback.is_some() { NODE_HANDSHAKE_TIMEOUT } else { CONNECT_TIMEOUT };
        let accepted = runtime.now();
        self.handshakes.begin(address);
        let socket = runtime.patiently(limit.saturating_sub(accepted - began), handshake).await;
        let socket = socket.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
        match socket {
            Ok(_) => self.handshakes.succeed(address, accepted, runtime.now()),
            Err(_) => self.handshakes.fail(address),
        }
        socket
    }
}

#[derive(Default)]
pub(crate) struct Connection {
    pub outbox: Outbox,
    pacing: Arc<Mutex<Pacing>>,
    pub calls: Mutex<Calls>,
    /// Its peer has been dropped, so no new request can come.
    is_orphan: Signal<bool>,
    has_connected: AtomicBool,
    has_named_addressee: AtomicBool,
    has_named_founding: AtomicBool,
    request_version: AtomicU32,
    /// Settled before the first reply arrives.
    pub reply_version: AtomicU32,
}

#[derive(Default)]
pub(crate) struct Calls {
    pub slots: Slots,
    /// Set once the connection is over, for every call that is still open.
    pub failure: Option<RpcError>,
    silent_ticks: u32,
    /// Counts from when the callee has said that it has another address than the one dialled.
    alias_ticks: Option<u32>,
    /// How many times something has arrived since the last tick.
    arrivals: u64,
    /// Nothing has arrived since the last request, even if its caller has given up. Such a
    /// connection may be deep in TCP's back-off, and of no use long after the network has healed.
    is_owed: bool,
    reporter: Reporter,
    has_asked_for_reports: bool,
}

impl Calls {
    fn is_in_use(&self) -> bool {
        self.is_owed || !self.slots.is_empty()
    }

    /// Returns the report that is due, if any.
    fn on_heard(&mut self, total_bytes: u64) -> Option<u64> {
        (self.silent_ticks, self.is_owed) = (0, false);
        self.arrivals += 1;
        self.reporter.on_read(total_bytes)
    }
}

impl Connection {
    fn greet(&self, cluster: ClusterId, ProtocolRange { oldest, newest }: ProtocolRange) {
        self.request_version.store(oldest, Relaxed);
        self.reply_version.store(oldest, Relaxed);
        self.outbox.begin_in(oldest);
        let header = Header::new(Kind::Hello, (newest - oldest).into());
        self.outbox.push(header, &Hello { protocol: oldest, cluster });
        self.outbox.announce_writes();
    }

    /// Requests are in the cluster version, or the nearest that a client speaks. A process that has
    /// yet to learn it uses the version of the replies. Call it under the peer's lock.
    fn name_version(
        &self,
        cluster_identity: &ClusterIdentity,
        ProtocolRange { oldest, newest }: ProtocolRange,
    ) {
        let version = cluster_identity.cluster_version();
        let version =
            version.unwrap_or_else(|| self.reply_version.load(Relaxed)).clamp(oldest, newest);
        if self.request_version.load(Relaxed) != version {
            self.request_version.store(version, Relaxed);
            self.outbox.switch_to(version);
        }
    }

    /// Call it under the peer's lock, so that no request overtakes it.
    fn name_addressee(&self, address: &Address) {
        if !self.has_named_addressee.load(Relaxed) {
            self.has_named_addressee.store(true, Relaxed);
            self.outbox.push(ADDRESSEE, address);
        }
    }

    /// Tells the callee our founding. Call it under the peer's lock, so that no request overtakes
    /// it.
    fn name_founding(&self, cluster_identity: &ClusterIdentity) {
        if !self.has_named_founding.load(Relaxed)
            && let Some(founding) = cluster_identity.founding()
        {
            self.has_named_founding.store(true, Relaxed);
            self.outbox.push(Header::new(Kind::Founding, 0), &founding);
        }
    }

    fn open_slot(&self) -> Option<u64> {
        let mut calls = self.calls.lock();
        if calls.failure.is_some() || calls.alias_ticks >= Some(ALIAS_TICKS_MAX) {
            return None;
        }
        if !calls.is_in_use() {
            calls.silent_ticks = 0;
        }
        calls.is_owed = true;
        calls.slots.open()
    }

    fn deliver(&self, id: u64, change: impl FnOnce(&mut Slot)) {
        let waker = self.calls.lock().slots.get_mut(id).and_then(|slot| {
            change(slot);
            slot.waker.take()
        });
        waker.inspect(|waker| waker.wake_by_ref());
    }

    async fn run(self: Arc<Self>, peer: Arc<Route>) {
        let ending = AssertUnwindSafe(self.converse(&peer)).catch_unwind().await;
        // Even after a panic, or the open calls would wait for ever.
        let failure = ending.as_ref().map_or(RpcError::Lost, RpcError::clone);
        tracing::trace!(address = %peer.address, %failure, "connection closed");
        self.close(failure);
        ending.unwrap_or_else(|panic| resume_unwind(panic));
    }

    async fn converse(&self, peer: &Route) -> RpcError {
        let Route { dialer, address, .. } = peer;
        if let Some(delay) = dialer.misdials.delay(address, || dialer.runtime.now()) {
            dialer.runtime.sleep(delay).await;
        }
        let began = dialer.runtime.now();
        let dialled = dialer.dial(address).await;
        if dialer.loopback.is_none() && dialer.runtime.now() - began > NEAR_DIAL_MAX {
            self.end_pacing(dialer);
        }
        peer.has_dial_failed.store(dialled.is_err(), Relaxed);
        match dialled {
            Ok(socket) => {
                self.has_connected.store(true, Relaxed);
                let (reader, writer) = tokio::io::split(socket);
                let (pacing, runtime) = (self.pacing.clone(), dialer.runtime.clone());
                let writer = Paced { socket: writer, pacing, runtime };
                let write = async {
                    self.outbox.drain_into(&dialer.runtime, writer, Lease::default()).await;
                    RpcError::Lost
                };
                let read = async {
                    self.read(&dialer.runtime, reader, peer).await.unwrap_or(RpcError::Lost)
                };
                let end = race(self.keep_alive(&dialer.runtime), self.unwanted(&dialer.runtime));
                race(race(read, write), seldom(end)).await
            }
            // That is how a failed handshake shows.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                RpcError::Refused(error.to_string())
            }
            Err(error) => RpcError::NotSent(error.to_string()),
        }
    }

    /// In both directions, and for good.
    fn end_pacing(&self, dialer: &Dialer) {
        let mut calls = self.calls.lock();
        self.pacing.lock().set_suspended(true);
        calls.reporter.end().inspect(|&read| self.report(read, dialer));
    }

    fn report(&self, read: u64, dialer: &Dialer) {
        self.outbox.push(Header::new(Kind::Credit, 0), &(read, dialer.stall.get()));
    }

    fn close(&self, failure: RpcError) {
        self.outbox.close();
        let wakers: Vec<_> = {
            let mut calls = self.calls.lock();
            calls.failure = Some(failure);
            calls.slots.iter_mut().filter_map(|slot| slot.waker.take()).collect()
        };
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Ends with the callee's refusal of the connection, or with the socket's error.
    async fn read(
        &self,
        runtime: &Runtime,
        socket: impl AsyncRead + Unpin,
        peer: &Route,
    ) -> io::Result<RpcError> {
        let mut reader = FrameReader::new(socket, Lease::default());
        let refusal = |body: &[u8]| RpcError::Refused(codec::decode(body).unwrap_or_default());
        // Only the addressee's frames are signs of life, and any other node sends just these two.
        let is_addressees = |kind| !matches!(kind, Kind::Version | Kind::Misdial);
        let (mut last_answered, mut turn) = (0, Duration::ZERO);
        loop {
            let (before, _) = reader.unfinished();
            let began = (before > 0 && peer.is_background.load(Relaxed)).then(|| runtime.now());
            reader.fill(runtime).await?;
            turn += began.map_or(Duration::ZERO, |began| runtime.now() - began);
            if turn >= BACKGROUND_TURN {
                turn = Duration::ZERO;
                runtime.sleep(2 * BACKGROUND_TURN).await;
            }
            let bytes = (reader.unfinished().0 - before) as u64;
            reader.pass_announcement()?;
            let (_, frame_bytes) = reader.unfinished();
            let report = self.calls.lock().on_heard(reader.total_bytes());
            report.inspect(|&read| self.report(read, &peer.dialer));
            if frame_bytes > SMALL_FRAME_BYTES_MAX {
                peer.large_reply_bytes.fetch_add(bytes, Relaxed);
            }
            let mut sign_of_life = Some(|| peer.signs_of_life.fetch_add(1, Relaxed));
            while let Some((Header { kind, tag, id }, body)) = reader.next(FRAME_BYTES_MAX)? {
                if is_addressees(kind) {
                    sign_of_life.take().map(|count| count());
                }
                if id > last_answered || kind == Kind::Pong {
                    last_answered = last_answered.max(id);
                    peer.requests_reached.fetch_add(1, Relaxed);
                }
                match kind {
                    Kind::Reply => self.deliver(id, |slot| slot.push(body)),
                    Kind::Pong if tag == REPORTS => {
                        let report = codec::decode(&body).map_err(io::Error::other)?;
                        self.pacing.lock().on_report(report, &peer.dialer.stall, runtime.now());
                    }
                    Kind::Pong => self.deliver(id, |slot| slot.push(body)),
                    Kind::End => self.deliver(id, |slot| slot.end = Some(RpcError::Lost)),
                    Kind::Version => {
                        let version = codec::decode(&body).map_err(io::Error::other)?;
                        self.reply_version.store(version, Relaxed);
                    }
                    Kind::Misdial if id == SEED.id => self.calls.lock().alias_ticks = Some(0),
                    Kind::Misdial => {
                        return Ok(peer.on_misdial(codec::decode(&body).map_err(io::Error::other)?));
                    }
                    Kind::Refuse if id == 0 => return Ok(refusal(&body)),
                    Kind::Refuse => self.deliver(id, |slot| slot.end = Some(refusal(&body))),
                    Kind::Deny => {
                        let reason = codec::decode(&body).map_err(io::Error::other)?;
                        self.deliver(id, |slot| slot.end = Some(RpcError::Denied(reason)));
                    }
                    _ => return Err(frame::invalid("a caller's frame from a callee")),
                }
            }
            if reader.next_header()?.is_some_and(|begun| is_addressees(begun.kind)) {
                sign_of_life.map(|count| count());
            }
        }
    }

    /// Ends when nobody can use the connection any more, and what was sent on it has left.
    async fn unwanted(&self, runtime: &Runtime) -> RpcError {
        self.is_orphan.wait_until(|is_orphan| *is_orphan).await;
        while self.calls.lock().is_in_use() || self.outbox.unsent_bytes() > 0 {
            runtime.sleep(ORPHAN_POLL).await;
        }
        RpcError::Lost
    }

    /// Ends when the connection is dead or idle. Pings now and then even while replies flow,
    /// because the callee too drops a silent peer.
    async fn keep_alive(&self, runtime: &Runtime) -> RpcError {
        let mut unpinged_ticks = 0;
        loop {
            runtime.tick(KEEPALIVE_TICK).await;
            let mut calls = self.calls.lock();
            calls.silent_ticks += 1;
            calls.alias_ticks = calls.alias_ticks.map(|ticks| ticks + 1);
            let in_use = calls.is_in_use();
            if calls.silent_ticks > if in_use { SILENT_TICKS_MAX } else { IDLE_TICKS_MAX } {
                calls.failure = Some(RpcError::Lost);
                return RpcError::Lost;
            }
            // One arrival may be no more than the last pong.
            let is_flowing = std::mem::take(&mut calls.arrivals) > 1;
            drop(calls);
            unpinged_ticks += 1;
            if in_use && (!is_flowing || unpinged_ticks > UNPINGED_TICKS_MAX) {
                unpinged_ticks = 0;
                self.outbox.push(Header::new(Kind::Ping, 0), &());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::Pin,
        task::{Context, Poll},
    };

    use futures::{
        FutureExt,
        executor::block_on,
        future::{BoxFuture, pending},
    };
    use ledgerline_protocol::messages::control::Identify;
    use ledgerline_runtime::{Environment, Instant, Usage};
    use tokio::io::ReadBuf;

    use super::*;

    /// Connects, takes whatever is sent, and then fails as a firewall or a security module can
    /// make it fail.
    struct Forbidding;

    impl AsyncRead for Forbidding {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context,
            _: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()))
        }
    }

    impl Environment for Forbidding {
        fn now(&self) -> Instant {
            Instant::default()
        }

        fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
            pending().boxed()
        }

        fn spawn(&self, task: BoxFuture<'static, ()>) {
            block_on(task);
        }

        fn random(&self) -> u64 {
            0
        }

        fn connect(&self, _: &Address) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
            async { Ok(Box::new(tokio::io::join(Self, tokio::io::sink())) as _) }.boxed()
        }

        fn usage(&self) -> Usage {
            Usage::default()
        }
    }

    #[test]
    fn no_error_of_an_open_socket_proves_that_a_request_was_not_acted_on() {
        let rpc = Rpc::new(Runtime::new(Forbidding), ClusterId(1));
        let reply = block_on(rpc.call(&Address::new("node:1"), &Identify));
        assert_eq!(reply.unwrap_err(), RpcError::Lost);
    }
}
