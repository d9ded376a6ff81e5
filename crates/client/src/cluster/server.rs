//! What a client has learned of one server from its own requests, and which server to ask next.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::Duration,
};

use futures::future::poll_fn;
use ledgerline_protocol::Zone;
use ledgerline_rpc::Peer;
use ledgerline_runtime::{Instant, Signal};
use parking_lot::Mutex;

/// A latency that is not measured again counts half after this long, so a server that was slow
/// gets another request now and then.
const LATENCY_HALF_LIFE: Duration = Duration::from_millis(100);
/// Keeps one freeze from being held against a server for long.
const LATENCY_SAMPLE_MAX: Duration = Duration::from_millis(200);
/// This many requests in flight double a server's cost. It is high so that a burst of requests
/// stays together: a message costs a server much less than a system call does.
const IN_FLIGHT_TO_DOUBLE: u32 = 16;
/// A server costs this many times as much if no other request is about to leave for it.
const OWN_WRITE_FACTOR: u64 = 2;
/// A range's home is asked until it costs this many times as much as another replica, so a hot
/// range still spills over.
const HOME_FACTOR: u64 = 8 * OWN_WRITE_FACTOR;
/// With this many requests in flight, the client itself has made the server's queue.
const BURST_REQUESTS_MIN: u32 = 32;
const SLOW: Duration = Duration::from_millis(100);
const WELL_FOR: Duration = Duration::from_secs(1);
const AVOID_FIRST: Duration = Duration::from_millis(10);
const AVOID_DOUBLINGS_MAX: u32 = 6;

pub(super) struct Server {
    pub peer: Peer,
    health: Mutex<Health>,
    /// Reads are [waiting](super::gathering) to leave with its next request.
    is_gathering: AtomicBool,
    /// How often it has been found to answer nothing.
    silences: Signal<u64>,
}

#[derive(Default)]
struct Health {
    /// Smoothed over the last few answers.
    latency: Duration,
    last_tried: Instant,
    last_answered: Instant,
    /// When it last answered a request that had been [renewed](InFlight::renew).
    last_answered_late: Instant,
    in_flight: u32,
    /// Requests that were hedged and are still unanswered. A frozen server thus gets no more
    /// requests, and its first sign of life brings it back.
    overdue: u32,
    avoided_until: Instant,
    failures_in_a_row: u32,
    link: Link,
    /// Known only of the owners of shards.
    zone: Option<Zone>,
    /// The client has named its zone, and the server is not known to be in it.
    is_remote: bool,
    /// Waits for the next request.
    watcher: Option<Waker>,
}

/// What [`super::links`] has found of the way to a server.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Link {
    #[default]
    Well,
    /// It is alive, but another way is likely to be better.
    Avoided,
    CutOff,
    /// The server will not talk to this client, for this reason.
    Refused(String),
}

/// A sort key for choosing among servers. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_suspect: bool,
    is_remote: bool,
    cost: u64,
    pub latency: Duration,
}

impl Rank {
    pub fn favour_as_home(&mut self) {
        self.cost /= HOME_FACTOR;
    }
}

impl Server {
    pub fn new(peer: Peer) -> Arc<Self> {
        let (health, is_gathering, silences) = Default::default();
        Arc::new(Self { peer, health, is_gathering, silences })
    }

    pub fn rank(&self, now: Instant) -> Rank {
        let shares_a_write = self.is_gathering() || self.peer.unsent_bytes() > 0;
        let health = self.health.lock();
        let halvings =
            (now - health.last_tried).as_millis() as u64 / LATENCY_HALF_LIFE.as_millis() as u64;
        let believed = (health.latency.as_nanos() as u64 + 1) >> halvings.min(63);
        let believed = believed * if shares_a_write { 1 } else { OWN_WRITE_FACTOR };
        Rank {
            is_suspect: health.overdue > 0 || now < health.avoided_until,
            is_remote: health.is_remote,
            cost: believed * u64::from(IN_FLIGHT_TO_DOUBLE + health.in_flight),
            latency: health.latency,
        }
    }

    pub fn is_gathering(&self) -> bool {
        self.is_gathering.load(Relaxed)
    }

    /// Whether a read that can wait so long is likely to get company by that. If so, it must join a `Gathering`.
    pub fn gather(&self, now: Instant, patience: Duration) -> bool {
        let gathers = self.is_gathering()
            || now < self.health.lock().last_tried + 4 * patience && self.peer.unsent_bytes() == 0;
        self.is_gathering.store(gathers, Relaxed);
        gathers
    }

    pub fn set_zone(&self, zone: Option<Zone>) {
        self.health.lock().zone = zone;
    }

    /// Puts the server behind those in the client's zone, unless it is there too.
    pub fn rank_for(&self, client: Option<&Zone>) {
        let mut health = self.health.lock();
        health.is_remote = client.is_some() && health.zone.as_ref() != client;
    }

    pub fn link(&self) -> Link {
        self.health.lock().link.clone()
    }

    pub fn set_link(&self, link: Link) {
        self.health.lock().link = link;
    }

    /// Whether its answers can no longer be counted on.
    pub fn is_cut_off(&self) -> bool {
        matches!(self.health.lock().link, Link::CutOff | Link::Refused(_))
    }

    /// Whether its last few answers took long, or it has been asked long after its last.
    pub fn is_slow(&self) -> bool {
        let health = self.health.lock();
        health.latency > SLOW || health.last_tried > health.last_answered + SLOW
    }

    pub fn requests_in_flight(&self) -> u32 {
        self.health.lock().in_flight
    }

    /// Whether it has answered a moment ago, and has not failed since.
    pub fn seems_well(&self, now: Instant) -> bool {
        let health = self.health.lock();
        health.failures_in_a_row == 0 && now - health.last_answered < WELL_FOR
    }

    pub fn has_answered_since(&self, moment: Instant) -> bool {
        self.health.lock().last_answered >= moment
    }

    /// Ends at once if a request is in flight, or else with the next. For one task at a time.
    pub async fn in_use(&self) {
        let last_tried = self.health.lock().last_tried;
        poll_fn(|cx| {
            let mut health = self.health.lock();
            if health.in_flight > 0 || health.last_tried != last_tried {
                return Poll::Ready(());
            }
            health.watcher = Some(cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Ends once other requests find the server silent. One that waits for an event cannot tell that itself.
    pub async fn until_found_silent(&self) {
        let before = self.silences.get();
        self.silences.wait_until(|count| *count != before).await;
    }

    /// Puts the server last in line for a while, which doubles as long as it keeps failing.
    pub fn avoid(&self, now: Instant) {
        let mut health = self.health.lock();
        // Requests that were sent together fail together, and count once.
        if now >= health.avoided_until {
            health.avoided_until = now + AVOID_FIRST * (1 << health.failures_in_a_row);
            health.failures_in_a_row = (health.failures_in_a_row + 1).min(AVOID_DOUBLINGS_MAX);
        }
    }
}

/// Counts one request as in flight at its server.
pub(super) struct InFlight {
    server: Arc<Server>,
    sent: Instant,
    is_renewed: bool,
    is_overdue: bool,
    answered: Option<Instant>,
}

impl InFlight {
    pub fn begin(server: &Arc<Server>, now: Instant) -> Self {
        server.is_gathering.store(false, Relaxed);
        let mut health = server.health.lock();
        health.in_flight += 1;
        health.last_tried = now;
        let watcher = health.watcher.take();
        drop(health);
        watcher.into_iter().for_each(Waker::wake);
        Self {
            server: server.clone(),
            sent: now,
            is_renewed: false,
            is_overdue: false,
            answered: None,
        }
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Whether its server has answered any request at or after `moment`.
    pub fn has_server_answered_since(&self, moment: Instant) -> bool {
        self.server.has_answered_since(moment)
    }

    /// Whether its server has a burst of this client's requests, and has got on with it since `moment`.
    pub fn is_in_moving_burst(&self, moment: Instant) -> bool {
        let health = self.server.health.lock();
        health.in_flight >= BURST_REQUESTS_MIN && health.last_answered_late >= moment
    }

    /// Notes that it has outlived a deadline.
    pub fn renew(&mut self) {
        self.is_renewed = true;
    }

    pub fn mark_overdue(&mut self) {
        if !std::mem::replace(&mut self.is_overdue, true) {
            self.server.health.lock().overdue += 1;
        }
    }

    /// Notes that it has long been overdue. The server is silent if it has answered no other meanwhile.
    pub fn note_silence(&self) {
        if !self.server.has_answered_since(self.sent + SLOW) {
            self.server.silences.update(|count| *count += 1);
        }
    }

    pub fn succeed(mut self, now: Instant) {
        self.answered = Some(now);
    }

    pub fn fail(self, now: Instant) {
        self.server.avoid(now);
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let mut health = self.server.health.lock();
        health.in_flight -= 1;
        health.overdue -= u32::from(self.is_overdue);
        if let Some(answered) = self.answered {
            let sample = (answered - self.sent).min(LATENCY_SAMPLE_MAX);
            health.latency = (health.latency * 3 + sample) / 4;
            (health.failures_in_a_row, health.last_answered) = (0, answered);
            if self.is_renewed {
                health.last_answered_late = answered;
            }
        }
    }
}
