//! The side of a connection that accepts and answers.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    convert::Infallible,
    io,
    marker::PhantomData,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::poll_fn};
use ledgerline_protocol::{
    Address, ClusterId, ProtocolRange, ProtocolVersion, Trust, codec,
    messages::{self, Request, proxy::CommitOutcome},
    metrics::ClientName,
    tenants::Rights,
};
use ledgerline_runtime::{
    Accepted, ClientId, Instant, Runtime, Signal, Socket, is_socket_thread, provoke, race, seldom,
    yield_now,
};
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use crate::{
    Access, CallerId, ClusterIdentity, Meter,
    addressee::{ADDRESSEE, SEED},
    frame::{self, FRAME_BYTES_MAX, FrameReader, Header, Hello, Kind},
    inbox::{self, Body, Handler, Inbox, Prepared, Received},
    intake::{Connection, Holding, Intake},
    lease::Lease,
    outbox::Outbox,
    pacing::{Paced, Pacing, REPORTS, Reporter},
};

/// How far a stream may run ahead of its receiver.
pub(crate) const STREAM_WINDOW_BYTES: usize = 2 << 20;
/// With this much unread by a caller, we stop reading its requests.
const QUEUED_BYTES_MAX: usize = 4 << 20;
/// With this many unanswered, a caller's new requests are dropped.
const OPEN_REQUESTS_MAX: usize = 100_000;
/// What an open request takes beyond its own bytes, in a task and its timers.
const REQUEST_OVERHEAD_BYTES: usize = 1024;
/// After this many requests from one caller, or this long with them, the others get a turn.
const REQUESTS_IN_A_ROW_MAX: usize = 128;
const TURN_MAX: Duration = Duration::from_millis(1);
/// A client's frame that is larger is refused, and dropped as it arrives.
const CLIENT_FRAME_BYTES_MAX: usize = 16 << 20;
/// A frame up to this size arrives in a few reads.
pub(crate) const SMALL_FRAME_BYTES_MAX: usize = 32 << 10;
/// TLS keeps a copy of up to this much of what a caller does not read.
const TLS_UNSENT_BYTES_MAX: usize = 64 << 10;
/// A ping cannot overtake large frames, so while they arrive, pongs go unasked this often.
const LARGE_FRAME_PONG: Duration = Duration::from_millis(100);
/// A stream's turn begins once no more than this is unwritten of the turns before it.
const TURNS_UNWRITTEN_BYTES_MAX: u64 = 256 << 10;
/// A caller that does not read a large reply holds up those to other callers for this long.
const LARGE_REPLY_TIMEOUT: Duration = Duration::from_millis(250);
/// More than one, since a window grows only while replies wait for it.
const WINDOWS_OWED_MAX: u64 = 8;
const WRITTEN_POLL: Duration = Duration::from_millis(2);
const PATIENCE_TICKS: u32 = 10;
const HELLO_BYTES_MAX: usize = 256;
const SILENCE_TICK: Duration = Duration::from_secs(10);
const SILENT_TICKS_MAX: u32 = 6;
/// How long a refused caller has to read the reason.
const REFUSAL_LINGER: Duration = Duration::from_secs(1);

/// What a reply counts against its stream's window. Even an empty one takes memory.
pub(crate) fn stream_cost(body_bytes: usize) -> usize {
    body_bytes + 64
}

/// Hands each request on one connection to `handle`, until the connection ends.
pub async fn serve(
    runtime: &Runtime,
    cluster_identity: &Arc<ClusterIdentity>,
    intake: &Intake,
    accepted: Accepted,
    handle: impl FnMut(Incoming),
) {
    let open = Closing::open(runtime, cluster_identity, intake, &accepted, Access::default());
    open.0.supervise(open.0.converse(accepted.socket, None, handle)).await
}

/// As [`serve`], for a connection that may [move](Runtime::movable) to a socket thread. That thread then
/// also prepares each `P`.
pub async fn serve_movable<P: Prepared>(
    runtime: &Runtime,
    cluster_identity: &Arc<ClusterIdentity>,
    intake: &Intake,
    accepted: Accepted,
    access: Access,
    handle: impl FnMut(Incoming) + 'static,
) {
    let open = Closing::open(runtime, cluster_identity, intake, &accepted, access);
    let session = open.0.clone();
    let connection = runtime.movable(async move {
        session.converse(accepted.socket, Some(Session::prepare::<P>), inbox::handle).await
    });
    let mut work = pin!(race(connection, seldom(open.0.empty_inbox().map(drop))));
    let mut handler = Some(Box::new(handle) as Handler);
    open.0.supervise(poll_fn(|cx| inbox::lend(&mut handler, || work.as_mut().poll(cx)))).await
}

struct Session {
    runtime: Runtime,
    cluster_identity: Arc<ClusterIdentity>,
    intake: Intake,
    caller: CallerId,
    trust: Trust,
    name: ClientName,
    access: Access,
    refusals: AtomicUsize,
    /// The tags of an operator's requests that have been logged.
    logged_tags: Mutex<BTreeSet<u8>>,
    /// Those that this end speaks.
    protocols: ProtocolRange,
    /// Of the caller's next frame. This end may not speak it.
    request_version: AtomicU32,
    inbox: Inbox,
    outbox: Outbox,
    pacing: Arc<Mutex<Pacing>>,
    reporter: Mutex<Reporter>,
    streams: Mutex<BTreeMap<u64, Signal<Window>>>,
    /// The line for [`Feed::turn`], and where in the outbox the last turn's reply ends.
    stream_turns: tokio::sync::Mutex<u64>,
    open_requests: AtomicUsize,
    input: Mutex<Input>,
    silent_ticks: AtomicU32,
    /// By its certificate, or without TLS, by a request that only nodes make.
    is_node: AtomicBool,
    /// The caller is a node, and has sent a request that the [`Intake`] favours.
    is_vital: AtomicBool,
    /// The [`Intake`] wants this connection's memory back.
    evicted: Signal<bool>,
    closed: Signal<bool>,
}

/// What has been read from the socket and not handled, as of the last read or wait.
#[derive(Clone, Copy, Default)]
struct Input {
    arrived_bytes: usize,
    frame_bytes: usize,
    /// When a large frame began to arrive.
    since: Option<Instant>,
}

#[derive(Default)]
struct Window {
    unconsumed_bytes: usize,
    /// How much more than usual may be unconsumed.
    extra_bytes: usize,
    closed: bool,
}

/// Tells those who hold responders that the connection is over, however it ends.
struct Closing(Arc<Session>);

impl Closing {
    fn open(
        runtime: &Runtime,
        cluster_identity: &Arc<ClusterIdentity>,
        intake: &Intake,
        accepted: &Accepted,
        mut access: Access,
    ) -> Self {
        let (&Accepted { trust, client, .. }, name) = (accepted, accepted.name.clone());
        if let (Some(tenant), None, None) = (&name.tenant, &access.rights, &access.refusal) {
            access.refusal = Some(format!("the tenant `{tenant}` {}", Access::NO_RIGHTS));
        }
        Self(intake.admit(client, runtime.now(), |caller| Session {
            runtime: runtime.clone(),
            cluster_identity: cluster_identity.clone(),
            intake: intake.clone(),
            caller,
            trust,
            name,
            access,
            refusals: AtomicUsize::new(0),
            logged_tags: Mutex::default(),
            protocols: runtime.protocols(),
            request_version: AtomicU32::new(0),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            pacing: Arc::default(),
            reporter: Mutex::default(),
            streams: Mutex::default(),
            stream_turns: Default::default(),
            open_requests: AtomicUsize::new(0),
            input: Mutex::default(),
            silent_ticks: AtomicU32::new(0),
            is_node: AtomicBool::new(trust == Trust::Node && client == ClientId::NODES),
            is_vital: AtomicBool::new(false),
            evicted: Signal::new(false),
            closed: Signal::new(false),
        }))
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.intake.forget(self.0.caller);
        self.0.inbox.discard();
        self.0.outbox.close();
        self.0.closed.set(true);
        let streams = std::mem::take(&mut *self.0.streams.lock());
        streams.values().for_each(|window| window.update(|window| window.closed = true));
    }
}

impl Connection for Session {
    fn holding(&self, now: Instant) -> Holding {
        let (Input { arrived_bytes, frame_bytes, since }, unsent) =
            (*self.input.lock(), self.outbox.unsent_bytes());
        Holding {
            bytes: arrived_bytes
                + self.inbox.unhandled_bytes()
                + unsent
                + unsent.min(TLS_UNSENT_BYTES_MAX),
            arrived_bytes,
            expected_bytes: frame_bytes.saturating_sub(arrived_bytes),
            frame_age: since.map_or(Duration::ZERO, |since| now - since),
            is_vital: self.is_vital.load(Relaxed),
            is_client: self.trust == Trust::Client,
        }
    }

    fn hang_up(&self) {
        self.outbox.close();
        self.evicted.set(true);
    }
}

impl Session {
    /// Returns the size of the body.
    fn send(&self, header: Header, body: &impl serde::Serialize) -> usize {
        let bytes = self.outbox.push(header, body);
        self.intake.on_growth(stream_cost(bytes), || self.runtime.now());
        bytes
    }

    /// Runs `work` in the caller's time slices, until it ends, or the caller is silent or evicted.
    async fn supervise(&self, work: impl Future<Output = ()>) {
        let share = self.access.rights.as_ref().map(|rights| rights.share);
        let slices = self.intake.slices(self.caller.client, self.trust, share);
        let work = pin!(work);
        let work = slices.run(&self.runtime, || self.is_node.load(Relaxed), work);
        let evicted = self.evicted.wait_until(|evicted| *evicted);
        race(seldom(race(evicted, self.silence())), work).await
    }

    /// Reads and writes until the connection fails. Without `prepare`, it never uses the inbox.
    async fn converse(
        self: &Arc<Self>,
        socket: Box<dyn Socket>,
        prepare: Option<fn(&Self, &mut Received)>,
        handle: impl FnMut(Incoming),
    ) {
        let ((reader, writer), runtime) = (tokio::io::split(socket), &self.runtime);
        let mut read = pin!(self.read(reader, prepare, handle));
        let read = poll_fn(|cx| {
            self.outbox.forget_writer();
            read.as_mut().poll(cx).map(Result::unwrap_err)
        });
        let writer =
            Paced { socket: writer, pacing: self.pacing.clone(), runtime: runtime.clone() };
        let write = self.outbox.drain_into(runtime, writer, Lease::for_caller(self.trust));
        let error = race(read, write).await;
        tracing::trace!(%error, "caller gone");
        self.outbox.close();
        self.inbox.emptied().await;
    }

    async fn read(
        self: &Arc<Self>,
        socket: impl AsyncRead + Unpin,
        prepare: Option<fn(&Self, &mut Received)>,
        mut handle: impl FnMut(Incoming),
    ) -> io::Result<Infallible> {
        let Self { runtime, cluster_identity, .. } = &**self;
        let mut reader = FrameReader::new(socket, Lease::for_caller(self.trust));
        if let Some(reason) = self.greet(runtime, &mut reader, cluster_identity.cluster()).await? {
            return Err(self.refuse(runtime, reason).await);
        }
        self.report(|reporter| reporter.on_read(reader.total_bytes()));
        let (mut streak, mut founding, mut unanswered) =
            (Streak::new(runtime), None, Duration::ZERO);
        loop {
            if reader.pass_announcement()? {
                self.outbox.announce_writes();
            }
            let for_inbox = prepare
                .filter(|_| self.inbox.is_needed() || provoke("rpc: read as a socket thread does"));
            if for_inbox.is_none() {
                self.room_for_replies(&mut reader).await?;
            }
            if self.trust == Trust::Node
                && reader.next_tag().is_some_and(|t| self.intake.is_vital(t))
            {
                self.is_vital.store(true, Relaxed);
            }
            match reader.next(FRAME_BYTES_MAX)? {
                Some((SEED, body)) => {
                    if !self.is_own_address(&body)? {
                        self.send(Header::new(Kind::Misdial, SEED.id), cluster_identity.address());
                    }
                }
                Some((ADDRESSEE, body)) => {
                    if !self.is_own_address(&body)? {
                        return Err(Box::pin(self.end_misdial(reader)).await);
                    }
                }
                Some((Header { kind: Kind::Founding, .. }, body)) => {
                    founding = Some(codec::decode(&body).map_err(io::Error::other)?);
                }
                Some((Header { kind: Kind::Version, .. }, body)) => {
                    let version = codec::decode(&body).map_err(io::Error::other)?;
                    self.request_version.store(version, Relaxed);
                }
                Some((Header { kind: Kind::Credit, id: 0, .. }, body)) => {
                    let report = codec::decode(&body).map_err(io::Error::other)?;
                    self.pacing.lock().on_report(report, &self.intake.stall, runtime.now());
                }
                Some((header, body)) => {
                    let (version, body_bytes) = (self.request_version.load(Relaxed), body.len());
                    let body = Body::Encoded(body);
                    let mut frame = Received { header, founding, version, body_bytes, body };
                    // The reader may have moved while it waited for room.
                    if let Some(prepare) = for_inbox.or(prepare.filter(|_| is_socket_thread())) {
                        prepare(self, &mut frame);
                        self.inbox.push(frame).await;
                    } else if let Some(reason) = self.on_frame(frame, &mut handle)? {
                        return Err(self.refuse(runtime, reason).await);
                    }
                }
                None => {
                    let began = runtime.now();
                    self.fill_frame(runtime, &mut reader, &mut unanswered).await?;
                    streak.began = streak.began + (runtime.now() - began);
                }
            }
            streak.count(runtime).await;
        }
    }

    /// Leaves no reference to the reader's buffer, so that the next read can use that again. A request
    /// that cannot be decoded stays as it is, for the node's thread to refuse.
    fn prepare<P: Prepared>(&self, frame: &mut Received) {
        let Body::Encoded(body) = &frame.body else { return };
        if frame.header.tag == P::Request::TAG
            && let Ok(request) = self.admit(frame.version, body)
        {
            frame.body = Body::Prepared(Box::new(P::prepare(request, self.trust)), body.len());
        } else if body.len() <= SMALL_FRAME_BYTES_MAX {
            frame.body = Body::Encoded(Bytes::copy_from_slice(body));
        }
    }

    /// Every request passes here before a role sees it.
    fn admit<R: Request>(
        &self,
        version: ProtocolVersion,
        body: &[u8],
    ) -> Result<R, Stopped<R::Reply>> {
        let mut request: R =
            self.decode(version, body).map_err(|why| Stopped::Refused(Kind::Refuse, why))?;
        if let Some(rights) = &self.access.rights {
            request =
                request.for_tenant(rights).map_err(|why| Stopped::Refused(Kind::Deny, why))?;
            if let Some(reply) = request.predates_tenant(rights) {
                return Err(Stopped::Answered(reply));
            }
        } else if self.trust == Trust::Operator {
            self.log_command(&request);
        }
        Ok(request)
    }

    /// A request counts only once a role opens it. One that waits for its tenant's rate must not wait for its own bytes.
    fn on_opened<R: Request>(&self, bytes: usize) {
        self.access.meter.iter().for_each(|meter| meter.on_request::<R>(bytes));
    }

    /// Logs the first of each kind, since one command may send millions.
    fn log_command<R: Request>(&self, request: &R) {
        let logged = &mut *self.logged_tags.lock();
        if !logged.contains(&R::TAG)
            && let Some(command) = request.audit_entry()
        {
            logged.insert(R::TAG);
            tracing::info!(from = self.name.host, command, "an operator's command");
        }
    }

    /// Logs ever fewer of a connection's refusals, so that it cannot flood the log.
    fn log_refusal(&self, reason: &str) {
        let refusals = self.refusals.fetch_add(1, Relaxed) + 1;
        if refusals.is_power_of_two() {
            let ClientName { tenant, host, .. } = &self.name;
            tracing::warn!(tenant, from = host, refusals, reason, "refused a request");
        }
    }

    /// Sends a reply, without what the caller's tenant may not see. Returns the size of the body.
    fn reply<R: Request>(&self, id: u64, reply: &R::Reply) -> usize {
        let redacted = self.access.rights.as_ref().and_then(|it| R::reply_for_tenant(reply, it));
        self.reply_as::<R>(id, redacted.as_ref().unwrap_or(reply), R::commit_outcome(reply))
    }

    fn reply_as<R: Request>(
        &self,
        id: u64,
        body: &impl serde::Serialize,
        outcome: Option<&CommitOutcome>,
    ) -> usize {
        let bytes = self.send(Header::new(Kind::Reply, id), body);
        self.access.meter.iter().for_each(|meter| meter.on_reply::<R>(bytes, outcome));
        bytes
    }

    /// The error is the reason to refuse the request.
    fn decode<R: Request>(&self, version: ProtocolVersion, body: &[u8]) -> Result<R, String> {
        let Self { trust, protocols, .. } = *self;
        if R::TRUST == Trust::Node && trust == Trust::Node {
            self.is_node.store(true, Relaxed);
        }
        if trust < R::TRUST {
            Err(format!("this needs a certificate of kind {:?}, not {trust:?}", R::TRUST)
                .to_lowercase())
        } else if trust == Trust::Client && body.len() > messages::client_bytes_max(R::TAG) {
            Err(too_long(body.len(), messages::client_bytes_max(R::TAG)))
        } else if !protocols.contains(version) && !body.is_empty() {
            // An empty request is the same in every version, so a newcomer can ask which is in use.
            Err(format!("the node speaks {protocols}, and the request is in version {version}"))
        } else {
            codec::in_version(version, || codec::decode(body)).map_err(|error| error.to_string())
        }
    }

    /// Runs on the node's thread. While the inbox is in use, it is this that waits for a caller who
    /// does not read, and not the reader.
    async fn empty_inbox(self: &Arc<Self>) -> io::Result<Infallible> {
        loop {
            let frames = self.inbox.take().await;
            let bytes = frames.iter().map(Received::memory_bytes).sum();
            let mut streak = Streak::new(&self.runtime);
            for frame in frames {
                if self.outbox.queued_bytes() >= QUEUED_BYTES_MAX {
                    self.send_unpaced().await;
                }
                if let Some(reason) = self.on_frame(frame, &mut inbox::handle)? {
                    return Err(self.refuse(&self.runtime, reason).await);
                }
                streak.count(&self.runtime).await;
            }
            self.inbox.release(bytes);
            if self.inbox.unhandled_bytes() > 0 {
                yield_now().await;
            }
        }
    }

    /// Waits until the caller has read most of its replies. Paced ones would wait in turn for its
    /// reports. So those are still read, and if anything else comes first, pacing stops meanwhile.
    async fn room_for_replies(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        if self.outbox.queued_bytes() < QUEUED_BYTES_MAX
            || self.pacing.lock().is_on()
                && reader.next_header()?.is_none_or(|header| header.kind == Kind::Credit)
        {
            return Ok(());
        }
        self.send_unpaced().await;
        Ok(())
    }

    async fn send_unpaced(&self) {
        self.pacing.lock().set_suspended(true);
        self.outbox.below(QUEUED_BYTES_MAX).await;
        self.pacing.lock().set_suspended(false);
    }

    /// Refuses the whole connection. Requests that are being handled could still be answered while the
    /// refusal lingers, so beside those it just hangs up, and explains the next time.
    async fn refuse(&self, runtime: &Runtime, reason: String) -> io::Error {
        if self.open_requests.load(Relaxed) == 0 {
            self.outbox.push(Header::new(Kind::Refuse, 0), &reason);
            runtime.sleep(REFUSAL_LINGER).await;
        }
        io::Error::other(reason)
    }

    fn is_own_address(&self, body: &[u8]) -> io::Result<bool> {
        let dialled: Address = codec::decode(body).map_err(io::Error::other)?;
        Ok(dialled == *self.cluster_identity.address())
    }

    /// Tells the caller whom it has reached, and drops all that it sends until it hangs up.
    async fn end_misdial(&self, mut reader: FrameReader<impl AsyncRead + Unpin>) -> io::Error {
        self.pacing.lock().set_suspended(true);
        self.outbox.push(Header::new(Kind::Misdial, 0), self.cluster_identity.address());
        let drain = async {
            reader.discard(usize::MAX);
            while reader.fill(&self.runtime).await.is_ok() {
                reader.discard(usize::MAX);
            }
        };
        _ = self.runtime.timeout(REFUSAL_LINGER, drain).await;
        io::Error::other("it meant another node")
    }

    async fn fill(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        since: Option<Instant>,
    ) -> io::Result<()> {
        let (before, frame_bytes) = reader.unfinished();
        *self.input.lock() = Input { arrived_bytes: before, frame_bytes, since };
        reader.fill(&self.runtime).await?;
        self.silent_ticks.store(0, Relaxed);
        self.report(|reporter| reporter.on_read(reader.total_bytes()));
        let (arrived_bytes, _) = reader.unfinished();
        self.input.lock().arrived_bytes = arrived_bytes;
        self.pacing.lock().on_received(arrived_bytes - before);
        self.intake.on_growth(arrived_bytes - before, || self.runtime.now());
        Ok(())
    }

    async fn fill_frame(
        &self,
        runtime: &Runtime,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        unanswered: &mut Duration,
    ) -> io::Result<()> {
        match reader.unfinished().1 {
            ..=SMALL_FRAME_BYTES_MAX => self.fill(reader, None).await,
            bytes if bytes > CLIENT_FRAME_BYTES_MAX && self.trust == Trust::Client => {
                self.refuse_frame(reader, bytes).await
            }
            _ => self.fill_large_frame(runtime, reader, unanswered).await,
        }
    }

    /// `unanswered` is how long large frames have taken since the last pong. It adds up, since a run of
    /// payloads gets no replies, however quick each one is.
    async fn fill_large_frame(
        &self,
        runtime: &Runtime,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        unanswered: &mut Duration,
    ) -> io::Result<()> {
        let ((_, frame_bytes), began) = (reader.unfinished(), runtime.now());
        while reader.unfinished().0 < frame_bytes {
            self.fill_with_pongs(reader, Some(began), unanswered).await?;
        }
        *self.input.lock() = Input::default();
        Ok(())
    }

    /// Refuses the request in a frame that is too long, and no other.
    async fn refuse_frame(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        frame_bytes: usize,
    ) -> io::Result<()> {
        let id = match reader.next_header()? {
            None => return self.fill(reader, None).await,
            Some(Header { kind: Kind::Call | Kind::OpenStream, id: id @ 1.., .. }) => id,
            Some(_) => return Err(frame::invalid("a frame of impossible length")),
        };
        self.send(Header::new(Kind::Refuse, id), &too_long(frame_bytes, CLIENT_FRAME_BYTES_MAX));
        let (mut left, mut unanswered) = (frame_bytes, Duration::ZERO);
        loop {
            left -= reader.discard(left);
            if left == 0 {
                return Ok(());
            }
            self.fill_with_pongs(reader, None, &mut unanswered).await?;
        }
    }

    async fn fill_with_pongs(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        since: Option<Instant>,
        unanswered: &mut Duration,
    ) -> io::Result<()> {
        if *unanswered >= LARGE_FRAME_PONG {
            *unanswered = Duration::ZERO;
            self.send(Header::new(Kind::Pong, 0), &());
        }
        let began = self.runtime.now();
        self.fill(reader, since).await?;
        *unanswered += self.runtime.now() - began;
        Ok(())
    }

    /// Returns the reason to refuse this caller, if there is one.
    async fn greet(
        &self,
        runtime: &Runtime,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        cluster: ClusterId,
    ) -> io::Result<Option<String>> {
        let (hello, newer): (Hello, _) = loop {
            match reader.next(HELLO_BYTES_MAX)? {
                Some((Header { kind: Kind::Hello, id, .. }, body)) => {
                    break (codec::decode(&body).map_err(io::Error::other)?, id);
                }
                Some(_) => return Err(frame::invalid("a request before the greeting")),
                None => reader.fill(runtime).await?,
            }
        };
        let Hello { protocol: oldest, cluster: asked } = hello;
        let newest = oldest.saturating_add(newer.try_into().unwrap_or(ProtocolVersion::MAX));
        let (ours, theirs) = (self.protocols, ProtocolRange { oldest, newest });
        let Some(shared) = ours.newest_shared(theirs) else {
            return Ok(Some(format!(
                "the node speaks {ours}, and this program {theirs}: they have no version in \
                 common. Upgrade the older one"
            )));
        };
        if asked != cluster {
            let advice = "check the cluster file";
            return Ok(Some(format!("the node is in cluster {cluster}, not {asked}: {advice}")));
        }
        if let Some(reason) = &self.access.refusal {
            return Ok(Some(reason.clone()));
        }
        self.request_version.store(oldest, Relaxed);
        match newer {
            0 => self.outbox.begin_in(shared),
            _ => self.outbox.switch_to(shared),
        }
        Ok(None)
    }

    /// Returns the reason to refuse the whole connection, if there is one.
    fn on_frame(
        self: &Arc<Self>,
        frame: Received,
        handle: &mut impl FnMut(Incoming),
    ) -> io::Result<Option<String>> {
        let Received { header: Header { kind, tag, id }, founding, version, body_bytes, body } =
            frame;
        if let Some(reason) = self.cluster_identity.reason_to_refuse(founding) {
            return Ok(Some(reason));
        }
        match kind {
            Kind::Call | Kind::OpenStream | Kind::Notice => {
                let open = self.open_requests.fetch_add(1, Relaxed);
                let window = (kind == Kind::OpenStream).then(Signal::default);
                if let Some(window) = &window {
                    match self.streams.lock().entry(id) {
                        Entry::Vacant(slot) => _ = slot.insert(window.clone()),
                        // The first could never be told that its caller has gone.
                        Entry::Occupied(_) => {
                            return Err(frame::invalid("two streams with one id"));
                        }
                    }
                }
                let bytes = body_bytes + REQUEST_OVERHEAD_BYTES;
                let is_counted = self.trust == Trust::Client;
                let has_room = !is_counted || self.intake.open_request(self.caller, bytes);
                let bytes = (is_counted && has_room).then_some(bytes);
                let answered = kind == Kind::Notice;
                let ticket = Ticket { session: self.clone(), id, bytes, window, answered };
                if open < OPEN_REQUESTS_MAX && has_room {
                    handle(Incoming { tag, version, body, ticket });
                }
            }
            Kind::Credit if let Body::Encoded(body) = body => {
                let bytes: usize = codec::decode(&body).map_err(io::Error::other)?;
                self.update_window(id, |w| w.unconsumed_bytes -= bytes.min(w.unconsumed_bytes));
            }
            Kind::Cancel => self.update_window(id, |window| window.closed = true),
            Kind::Ping if tag == REPORTS => self.report(Reporter::begin),
            Kind::Ping => _ = self.send(Header::new(Kind::Pong, id), &()),
            _ => return Err(frame::invalid("a callee's frame from a caller")),
        }
        Ok(None)
    }

    fn report(&self, due: impl FnOnce(&mut Reporter) -> Option<u64>) {
        let read = due(&mut self.reporter.lock());
        let header = Header { kind: Kind::Pong, tag: REPORTS, id: 0 };
        read.inspect(|read| _ = self.send(header, &(read, self.intake.stall.get())));
    }

    fn update_window(&self, id: u64, change: impl FnOnce(&mut Window)) {
        let window = self.streams.lock().get(&id).cloned();
        window.inspect(|window| window.update(change));
    }

    async fn silence(&self) {
        while self.silent_ticks.fetch_add(1, Relaxed) < SILENT_TICKS_MAX {
            self.runtime.sleep(SILENCE_TICK).await;
        }
    }
}

/// Why no role gets a request.
enum Stopped<Reply> {
    /// With the frame and the reason to answer with.
    Refused(Kind, String),
    Answered(Reply),
}

/// The frames that one connection has had handled in a row.
struct Streak {
    frames: usize,
    began: Instant,
}

impl Streak {
    fn new(runtime: &Runtime) -> Self {
        Self { frames: 0, began: runtime.now() }
    }

    async fn count(&mut self, runtime: &Runtime) {
        self.frames += 1;
        if self.frames == REQUESTS_IN_A_ROW_MAX || runtime.now() - self.began >= TURN_MAX {
            yield_now().await;
            *self = Self::new(runtime);
        }
    }
}

fn too_long(bytes: usize, limit: usize) -> String {
    format!("a request of {bytes} bytes is too long: the limit is {limit}")
}

/// The duty to answer one request. Dropping it tells the caller that nothing more will come.
struct Ticket {
    session: Arc<Session>,
    id: u64,
    /// What the [`Intake`] counts for it.
    bytes: Option<usize>,
    window: Option<Signal<Window>>,
    answered: bool,
}

impl Ticket {
    fn answer(mut self, kind: Kind, body: &impl serde::Serialize) {
        self.session.send(Header::new(kind, self.id), body);
        self.answered = true;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.session.open_requests.fetch_sub(1, Relaxed);
        self.bytes.inspect(|&bytes| self.session.intake.close_request(self.session.caller, bytes));
        if self.window.is_some() {
            self.session.streams.lock().remove(&self.id);
        }
        if !self.answered {
            self.session.send(Header::new(Kind::End, self.id), &());
        }
    }
}

/// A request that has not been decoded yet. Dropping it gives the caller [`crate::RpcError::Lost`].
pub struct Incoming {
    tag: u8,
    version: ProtocolVersion,
    body: Body,
    ticket: Ticket,
}

impl Incoming {
    pub fn tag(&self) -> u8 {
        self.tag
    }

    /// About how much memory a client's request takes. Zero for anybody else's.
    pub fn bytes(&self) -> usize {
        self.ticket.bytes.unwrap_or(0)
    }

    pub fn meter(&self) -> Option<&Meter> {
        self.ticket.session.access.meter.as_deref()
    }

    /// Opens a call whose tag is `R`'s. One that is malformed or not allowed is refused here.
    pub fn call<R: messages::Call>(self) -> Option<(R, Responder<R>)> {
        let (request, ticket) = self.decode()?;
        Some((request, Responder { ticket, request: PhantomData }))
    }

    /// Likewise, for the call that [`serve_movable`] was told to prepare.
    pub fn prepared<P: Prepared>(self) -> Option<(P, Responder<P::Request>)> {
        let Body::Prepared(prepared, bytes) = self.body else {
            return self.call().map(|(request, reply)| (P::prepare(request, reply.trust()), reply));
        };
        self.ticket.session.on_opened::<P::Request>(bytes);
        let prepared = prepared.downcast().expect("request opened as another");
        Some((*prepared, Responder { ticket: self.ticket, request: PhantomData }))
    }

    /// Likewise, for a stream.
    pub fn stream<R: messages::Stream>(self) -> Option<(R, Feed<R>)> {
        let (request, ticket) = self.decode()?;
        let window = ticket.window.clone()?;
        Some((request, Feed { ticket, window, request: PhantomData }))
    }

    /// Likewise, for a notice.
    pub fn notice<R: messages::Notice>(self) -> Option<R> {
        self.decode().map(|(request, _)| request)
    }

    fn decode<R: Request>(self) -> Option<(R, Ticket)> {
        assert_eq!(self.tag, R::TAG, "request opened as another");
        let Body::Encoded(body) = &self.body else { panic!("a prepared request opened as plain") };
        match self.ticket.session.admit(self.version, body) {
            Ok(request) => {
                self.ticket.session.on_opened::<R>(body.len());
                Some((request, self.ticket))
            }
            Err(Stopped::Answered(reply)) => {
                let mut ticket = self.ticket;
                ticket.session.reply::<R>(ticket.id, &reply);
                ticket.answered = ticket.window.is_none();
                None
            }
            Err(Stopped::Refused(kind, reason)) => {
                let session = &self.ticket.session;
                session.log_refusal(&reason);
                if let (Kind::Deny, Some(meter)) = (kind, &session.access.meter) {
                    meter.on_denial();
                }
                self.ticket.answer(kind, &reason);
                None
            }
        }
    }
}

/// Answers one call. Dropping it gives the caller [`crate::RpcError::Lost`].
pub struct Responder<R> {
    ticket: Ticket,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub fn send(mut self, reply: &R::Reply) {
        self.ticket.session.reply::<R>(self.ticket.id, reply);
        self.ticket.answered = true;
    }

    /// Sends a borrowed stand-in that encodes exactly as `R::Reply` does, to spare a copy. It is not redacted, so it
    /// may hold only keys that the request asked for.
    pub fn send_as(mut self, reply: &impl serde::Serialize) {
        self.ticket.session.reply_as::<R>(self.ticket.id, reply, None);
        self.ticket.answered = true;
    }

    /// As [`Self::send_as`]. The future ends once the reply no longer takes memory here.
    pub fn send_large<T: serde::Serialize>(
        mut self,
        reply: &T,
    ) -> impl Future<Output = ()> + use<R, T> {
        let session = self.ticket.session.clone();
        let bytes = session.reply_as::<R>(self.ticket.id, reply, None);
        self.ticket.answered = true;
        async move {
            while session.outbox.unsent_bytes() > bytes {
                session.runtime.sleep(WRITTEN_POLL).await;
            }
        }
    }

    /// As [`Self::send_large`], but hangs up on a caller that takes none of it for `patience`.
    pub fn send_large_or_hang_up<T: serde::Serialize>(
        self,
        reply: &T,
        patience: Duration,
    ) -> impl Future<Output = ()> + use<R, T> {
        let session = self.ticket.session.clone();
        race(self.send_large(reply), async move {
            let (mut before, mut idle_ticks) = (0, 0);
            while idle_ticks < PATIENCE_TICKS {
                session.runtime.tick(patience / PATIENCE_TICKS).await;
                let written = session.pacing.lock().written_bytes();
                idle_ticks = if written == before { idle_ticks + 1 } else { 0 };
                before = written;
            }
            session.hang_up();
        })
    }

    /// How large the reply may be, if a paced connection is to carry all that it owes within a few round trips.
    pub fn credit_bytes(&self) -> u64 {
        let Session { pacing, open_requests, runtime, .. } = &*self.ticket.session;
        let (mut pacing, replies) = (pacing.lock(), open_requests.load(Relaxed) as u64);
        match pacing.is_on() {
            true => WINDOWS_OWED_MAX * pacing.window_bytes(|| runtime.now()) / replies,
            false => u64::MAX,
        }
    }

    /// What its connection has yet to write.
    pub fn unsent_bytes(&self) -> usize {
        self.ticket.session.outbox.unsent_bytes()
    }

    /// For a request that breaks a limit. The caller gets [`crate::RpcError::Refused`].
    pub fn refuse(self, reason: &str) {
        self.ticket.answer(Kind::Refuse, &reason);
    }

    /// `None` unless the caller is a tenant.
    pub fn rights(&self) -> Option<&Arc<Rights>> {
        self.ticket.session.access.rights.as_ref()
    }

    pub fn meter(&self) -> Option<&Meter> {
        self.ticket.session.access.meter.as_deref()
    }

    pub fn trust(&self) -> Trust {
        self.ticket.session.trust
    }

    pub fn caller(&self) -> CallerId {
        self.ticket.session.caller
    }

    /// Whether the caller has gone, or has so much unread that a new request would not be read now.
    pub fn is_backed_up(&self) -> bool {
        !self.ticket.session.outbox.is_open_and_below(QUEUED_BYTES_MAX)
    }

    /// Turns true when the caller's connection closes.
    pub fn disconnected(&self) -> Signal<bool> {
        self.ticket.session.closed.clone()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamClosed;

/// A stream's right to send the next reply on its connection.
pub struct Turn<'a>(tokio::sync::MutexGuard<'a, u64>);

/// Sends the replies of one stream. Dropping it ends the stream.
pub struct Feed<R> {
    ticket: Ticket,
    window: Signal<Window>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Feed<R> {
    pub fn rights(&self) -> Option<&Arc<Rights>> {
        self.ticket.session.access.rights.as_ref()
    }

    /// Sends `reply`, and then waits until the receiver has room for another.
    pub async fn send(&self, reply: &R::Reply) -> Result<(), StreamClosed> {
        self.queue(reply);
        self.receiver_has_room().await
    }

    /// Waits in line with the connection's other streams, until what they have sent is nearly all
    /// written. Each may run a window ahead, so streams with much to send would otherwise fill the
    /// node's memory. Make the reply only then, and give it to [`Self::send_in`].
    pub async fn turn(&self) -> Result<Turn<'_>, StreamClosed> {
        let Session { stream_turns, outbox, .. } = &*self.ticket.session;
        let turn = async {
            let end = stream_turns.lock().await;
            outbox.written(end.saturating_sub(TURNS_UNWRITTEN_BYTES_MAX)).await;
            Turn(end)
        };
        self.while_open(turn).await
    }

    /// As [`Self::send`], for a reply of about `bytes`. A large one also waits for those that are
    /// being written to other connections.
    pub async fn send_in(
        &self,
        Turn(mut end): Turn<'_>,
        reply: R::Reply,
        bytes: usize,
    ) -> Result<(), StreamClosed> {
        let Session { runtime, intake, outbox, .. } = &*self.ticket.session;
        let room = match bytes {
            ..=SMALL_FRAME_BYTES_MAX => None,
            _ => Some(self.while_open(intake.room_to_stream(bytes)).await?),
        };
        self.queue(&reply);
        drop(reply);
        *end = outbox.end();
        if room.is_some() {
            _ = runtime.timeout(LARGE_REPLY_TIMEOUT, outbox.written(*end)).await;
        }
        drop((room, end));
        self.receiver_has_room().await
    }

    /// Lets the stream run `bytes` ahead of a receiver that is far away.
    pub fn widen(&self, bytes: usize) {
        self.window.update(|it| it.extra_bytes = bytes.saturating_sub(STREAM_WINDOW_BYTES));
    }

    fn queue(&self, reply: &R::Reply) {
        let bytes = self.ticket.session.reply::<R>(self.ticket.id, reply);
        self.window.update(|window| window.unconsumed_bytes += stream_cost(bytes));
    }

    async fn receiver_has_room(&self) -> Result<(), StreamClosed> {
        let room = |window: &Window| match window {
            Window { closed: true, .. } => Some(Err(StreamClosed)),
            _ => (window.unconsumed_bytes < STREAM_WINDOW_BYTES + window.extra_bytes)
                .then_some(Ok(())),
        };
        self.window.wait_for(room).await
    }

    pub fn trust(&self) -> Trust {
        self.ticket.session.trust
    }

    pub fn caller(&self) -> CallerId {
        self.ticket.session.caller
    }

    /// As [`Responder::is_backed_up`].
    pub fn is_backed_up(&self) -> bool {
        !self.ticket.session.outbox.is_open_and_below(QUEUED_BYTES_MAX)
    }

    /// Whether streams that stay open for long should end, to leave room for the caller's other requests.
    pub fn is_crowded(&self) -> bool {
        self.ticket.session.open_requests.load(Relaxed) > OPEN_REQUESTS_MAX / 2
    }

    /// Sends a last reply.
    pub fn finish(self, reply: &R::Reply) {
        self.ticket.session.reply::<R>(self.ticket.id, reply);
    }

    /// Waits until the receiver is gone.
    pub async fn closed(&self) {
        self.window.wait_until(|window| window.closed).await;
    }

    /// Runs `work`, unless the receiver goes first.
    pub async fn while_open<T>(&self, work: impl Future<Output = T>) -> Result<T, StreamClosed> {
        let closed = async {
            self.closed().await;
            Err(StreamClosed)
        };
        race(async { Ok(work.await) }, closed).await
    }
}
