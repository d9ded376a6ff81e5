//! A bound on the memory that all of a node's connections together can tie up: in frames that have
//! begun to arrive, in replies that are not read, and in being open at all.
//!
//! At the bound we hang up on one caller rather than make all wait, since whoever holds the memory
//! may never let go. First to go are frames that arrive too slowly. Next is the client that holds most,
//! and of its connections the largest, or of equal ones the newest, so that of many large commits
//! some finish. A node goes only after every client that holds much. Callers that have sent a *vital*
//! request, whose loss would cost a recovery, go last. Their frames have room of their own while they
//! arrive: every proxy may send one of the largest commits at once, and the receiver must hold them all anyway.
//!
//! What a stream sends is our own choice, and no reason to hang up. So streams that have much to
//! send wait for one another, and keep to a part of the bound.
//!
//! Connections only report growth, which is cheap. Once that adds up to a part of the bound, an
//! *audit* asks each what it still holds.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::Trust;
use ledgerline_runtime::{ClientId, Instant, probe};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    CallerId, Quota, Stall,
    time_slice::{CommonSlice, Slices, TimeSlice},
};

const FRAME_TIME_MAX: Duration = Duration::from_secs(2);
const VITAL_FRAME_TIME_MAX: Duration = Duration::from_secs(10);
/// Vital callers' frames that are not yet late count only beyond this, for each such caller that is
/// expected. It is the largest commit.
const VITAL_BYTES_FOR_EACH: usize = 16 << 20;
const VITAL_CALLERS_MAX: usize = 32;
/// The bound may be passed by this part of it between audits.
const AUDITS_IN_THE_BOUND: usize = 8;
/// Large replies of streams wait while this part of the bound is being written.
const STREAMING_DIVISOR: usize = 4;
/// A client that holds this part of the bound goes before any node.
const GREEDY_DIVISOR: usize = 32;
/// About what an idle connection with TLS takes. Clients' connections have a bound of their own.
const CONNECTION_BYTES: usize = 12 << 10;

/// Shared by all of a node's connections.
#[derive(Clone)]
pub struct Intake {
    pub(crate) stall: Stall,
    vital_tags: &'static [u8],
    vital_callers: Arc<AtomicUsize>,
    bytes_max: usize,
    /// What each connection counts toward the bound on clients' connections.
    connection_bytes: usize,
    grown_bytes: Arc<AtomicUsize>,
    carried_bytes: Arc<AtomicUsize>,
    state: Arc<Mutex<State>>,
    /// The requests that clients have open, whichever role holds them.
    open_requests: Arc<Mutex<Quota>>,
    /// A permit for each byte of [`STREAMING_DIVISOR`]'s part.
    streaming: Arc<Semaphore>,
    common_slice: Arc<CommonSlice>,
}

#[derive(Default)]
struct State {
    connections: BTreeMap<CallerId, Weak<dyn Connection>>,
    time_slices: BTreeMap<ClientId, Weak<TimeSlice>>,
    accepted: u64,
}

pub(crate) trait Connection: Send + Sync {
    fn holding(&self, now: Instant) -> Holding;
    fn hang_up(&self);
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Holding {
    pub bytes: usize,
    /// Of those, its unfinished frame.
    pub arrived_bytes: usize,
    /// What its unfinished frame will add.
    pub expected_bytes: usize,
    pub frame_age: Duration,
    pub is_vital: bool,
    pub is_client: bool,
}

impl Intake {
    /// One connection alone may exceed `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        let (grown_bytes, carried_bytes, state, open_requests) = Default::default();
        let streaming = Arc::new(Semaphore::new(streaming_bytes_max(bytes_max)));
        Self {
            stall: Stall::default(),
            vital_tags: &[],
            vital_callers: Arc::default(),
            bytes_max,
            connection_bytes: CONNECTION_BYTES,
            grown_bytes,
            carried_bytes,
            state,
            open_requests,
            streaming,
            common_slice: Arc::default(),
        }
    }

    /// Keeps clients to about so many connections, even if there is memory for more.
    pub fn limiting_clients(self, connections_max: usize) -> Self {
        Self { connection_bytes: CONNECTION_BYTES.max(self.bytes_max / connections_max), ..self }
    }

    /// Has paced connections allow for the node's `stall`.
    pub fn allowing_for(self, stall: &Stall) -> Self {
        Self { stall: stall.clone(), ..self }
    }

    /// Names the vital requests.
    pub fn favouring(self, vital_tags: &'static [u8]) -> Self {
        Self { vital_tags, ..self }
    }

    /// Makes room for the frames of so many vital callers. Without TLS anybody can pass for one, so
    /// there is no more than that. It never shrinks, since the callers of before may still be sending.
    pub fn expect_vital_callers(&self, callers: usize) {
        self.vital_callers.fetch_max(callers.min(VITAL_CALLERS_MAX), Relaxed);
    }

    /// About how much all callers have sent, and been sent. It wraps around.
    pub fn carried_bytes(&self) -> usize {
        self.carried_bytes.load(Relaxed)
    }

    pub(crate) fn is_vital(&self, tag: u8) -> bool {
        self.vital_tags.contains(&tag)
    }

    /// Counts a new connection until [`Self::forget`].
    pub(crate) fn admit<C: Connection + 'static>(
        &self,
        client: ClientId,
        now: Instant,
        make: impl FnOnce(CallerId) -> C,
    ) -> Arc<C> {
        self.on_growth(self.connection_bytes, || now);
        let mut state = self.state.lock();
        state.accepted += 1;
        let caller = CallerId { client, connection: state.accepted };
        let connection = Arc::new(make(caller));
        state.connections.insert(caller, Arc::<C>::downgrade(&connection));
        connection
    }

    pub(crate) fn forget(&self, caller: CallerId) {
        self.state.lock().connections.remove(&caller);
    }

    /// All of a client's connections share a slice of its own. Nodes and operators need none.
    pub(crate) fn slices(&self, client: ClientId, trust: Trust, share: Option<u32>) -> Slices<'_> {
        let own = (trust == Trust::Client).then(|| {
            let mut state = self.state.lock();
            let known = state.time_slices.entry(client).or_default();
            let time_slice = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&time_slice);
            time_slice
        });
        Slices {
            own,
            tenant: share.map(|share| (client, share)),
            common: &self.common_slice,
            carried_bytes: &self.carried_bytes,
        }
    }

    /// Counts a client's request until [`Self::close_request`], if there is room for it.
    pub(crate) fn open_request(&self, caller: CallerId, bytes: usize) -> bool {
        self.open_requests.lock().take(caller, bytes, self.bytes_max)
    }

    pub(crate) fn close_request(&self, caller: CallerId, bytes: usize) {
        self.open_requests.lock().release(caller, bytes);
    }

    /// Waits in line until a stream may queue a reply of `bytes`. One that is too large goes alone.
    pub(crate) async fn room_to_stream(&self, bytes: usize) -> SemaphorePermit<'_> {
        let bytes = bytes.min(streaming_bytes_max(self.bytes_max)) as u32;
        self.streaming.acquire_many(bytes).await.expect("it is never closed")
    }

    /// Call it with no connection's lock held.
    pub(crate) fn on_growth(&self, bytes: usize, now: impl FnOnce() -> Instant) {
        self.carried_bytes.fetch_add(bytes, Relaxed);
        if self.grown_bytes.fetch_add(bytes, Relaxed) + bytes > self.bytes_max / AUDITS_IN_THE_BOUND
        {
            self.grown_bytes.store(0, Relaxed);
            self.audit(now());
        }
    }

    fn audit(&self, now: Instant) {
        let mut state = self.state.lock();
        state.time_slices.retain(|_, time_slice| time_slice.strong_count() > 0);
        let holdings = state
            .connections
            .iter()
            .filter_map(|(&caller, connection)| Some((caller, connection.upgrade()?.holding(now))));
        let holdings = Vec::from_iter(holdings);
        let clients = holdings.iter().filter(|(_, holding)| holding.is_client);
        let idle = Holding { bytes: self.connection_bytes, ..Holding::default() };
        let clients = clients.map(|&(caller, _)| (caller, idle)).collect();
        let vital_bytes_max = self.vital_callers.load(Relaxed) * VITAL_BYTES_FOR_EACH;
        let victims = [holdings, clients].into_iter();
        let victims = victims.flat_map(|it| excess(it, self.bytes_max, vital_bytes_max));
        let victims = Vec::from_iter(victims.filter_map(|it| state.connections.remove(&it)));
        drop(state);
        if !victims.is_empty() {
            probe("rpc: hung up for want of memory");
            tracing::debug!(
                connections = victims.len(),
                "hanging up on callers that hold too much memory"
            );
        }
        victims.iter().filter_map(Weak::upgrade).for_each(|connection| connection.hang_up());
    }
}

fn streaming_bytes_max(bytes_max: usize) -> usize {
    (bytes_max / STREAMING_DIVISOR).min(u32::MAX as usize)
}

/// Those who must go for the rest to fit in `bytes_max`.
fn excess(
    mut holdings: Vec<(CallerId, Holding)>,
    bytes_max: usize,
    vital_bytes_max: usize,
) -> Vec<CallerId> {
    let mut bytes: usize = holdings.iter().map(|(_, holding)| holding.bytes).sum();
    let vital =
        holdings.iter().filter(|(_, it)| it.is_vital && it.frame_age <= VITAL_FRAME_TIME_MAX);
    let vital_bytes = vital.map(|(_, it)| it.arrived_bytes).sum::<usize>().min(vital_bytes_max);
    let room = bytes_max.saturating_add(vital_bytes);
    if bytes <= room {
        return Vec::new();
    }
    // Each is ranked by what its client would hold with it and all its smaller connections.
    let size = |holding: &Holding| holding.bytes + holding.expected_bytes;
    holdings.retain(|(_, holding)| holding.bytes > 0);
    holdings.sort_unstable_by_key(|(caller, holding)| (size(holding), caller.connection));
    let mut by_client = BTreeMap::<ClientId, usize>::new();
    let mut ranked = Vec::from_iter(holdings.iter().map(|(caller, holding)| {
        let held = by_client.entry(caller.client).or_default();
        *held += size(holding);
        let allowed = if holding.is_vital { VITAL_FRAME_TIME_MAX } else { FRAME_TIME_MAX };
        let is_greedy = holding.is_client && *held > bytes_max / GREEDY_DIVISOR;
        ((holding.frame_age > allowed, is_greedy, !holding.is_vital, *held), *caller, holding.bytes)
    }));
    ranked.sort_unstable();
    let mut victims = Vec::new();
    while bytes > room
        && ranked.len() > 1
        && let Some((_, caller, held)) = ranked.pop()
    {
        bytes -= held;
        victims.push(caller);
    }
    victims
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is a client, the bytes that have arrived, the frame's size, and its age in seconds.
    fn victims(frames: &[(u64, usize, usize, u64)]) -> Vec<u64> {
        let holdings = (0..).zip(frames).map(|(connection, &(client, bytes, size, age))| {
            let (expected_bytes, frame_age) = (size - bytes, Duration::from_secs(age));
            let holding = Holding { bytes, expected_bytes, frame_age, ..Holding::default() };
            (CallerId { client: ClientId(client), connection }, holding)
        });
        excess(holdings.collect(), 100, 0).iter().map(|caller| caller.connection).collect()
    }

    #[test]
    fn slow_frames_go_first_then_the_largest_then_the_newest() {
        assert_eq!(victims(&[(0, 500, 600, 0)]), [0; 0], "a frame that is alone may be any size");
        assert_eq!(victims(&[(0, 40, 50, 5), (0, 40, 90, 0), (0, 40, 90, 0)]), [0]);
        assert_eq!(victims(&[(0, 40, 90, 0), (0, 40, 90, 0), (0, 30, 35, 0)]), [1]);
    }

    #[test]
    fn clients_that_hold_much_go_before_a_node_that_holds_more() {
        let holdings = [(0, 50), (1, 30), (2, 30), (3, 1)].map(|(client, bytes)| {
            let holding = Holding { bytes, is_client: client > 0, ..Holding::default() };
            (CallerId { client: ClientId(client), connection: client }, holding)
        });
        assert_eq!(excess(holdings.into(), 100, 0), [holdings[2].0]);
    }

    #[test]
    fn vital_frames_have_room_of_their_own_unless_they_are_late_or_too_many() {
        let victims = |count: u64, age: u64| {
            let (bytes, frame_age) = (16 << 20, Duration::from_secs(age));
            let frame = Holding { bytes, arrived_bytes: bytes, frame_age, ..Holding::default() };
            let caller = |connection| CallerId { client: ClientId(0), connection };
            let frames = (0..count).map(|it| (caller(it), Holding { is_vital: true, ..frame }));
            excess(frames.collect(), 2 * bytes, VITAL_CALLERS_MAX * VITAL_BYTES_FOR_EACH).len()
        };
        assert_eq!([victims(24, 1), victims(24, 11), victims(40, 1)], [0, 22, 6]);
    }

    #[test]
    fn a_client_with_many_small_frames_goes_before_another_with_one_large() {
        let frames = [vec![(0, 40, 45, 0)], vec![(1, 10, 10, 0); 8]].concat();
        assert_eq!(victims(&frames), [8, 7]);
    }
}
