//! Read versions, fetched in rounds that many transactions share.
//!
//! A transaction joins only a round whose request has not been sent. A round that is under way may
//! already have its version, from before a commit that the transaction's caller has heard of.
//!
//! Rounds also set the beat of a busy client. Transactions that start together read together, so
//! they share their wake-ups and system calls, here and on the storage servers.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    future::{BoxFuture, Shared, pending},
    stream::FuturesUnordered,
};
use ledgerline_protocol::{
    Version,
    messages::{
        proxy::{GetReadVersion, Priority},
        resolver::Turn,
    },
};
use ledgerline_runtime::{Instant, Pacer, Signal, race};

use super::{
    Cluster,
    turns::Hold,
    waiting::{Answer, Round, Waiting},
};
use crate::{Error, Result, error::Setback};

/// A round waits for the one before it, which makes rounds grow with the load. But it waits no
/// longer than this, or a distant cluster would cost two round trips.
const GATHERING_MAX: Duration = Duration::from_millis(3);
/// How long a busy client gathers transactions after an answer, before it asks again.
const REST: Duration = Duration::from_millis(2);
/// It counts as busy if its rounds hold about this many.
const CROWD_TRANSACTIONS: usize = 3;
const ROUNDS_IN_FLIGHT_MAX: usize = 8;
/// While its queue stands, a client sends only these, and those that distance calls for. More would
/// wait at the proxy's valve, where they all grow old.
const ROUNDS_IN_FLIGHT_STANDING: usize = 2;
/// With this many reads unanswered, more transactions would only queue behind them and grow old.
/// They wait here instead, but not for ever, since those reads may all be for one dead shard.
const READS_IN_FLIGHT_MAX: usize = 512;
/// With fewer, there is room for some who have been passed over.
const READS_IN_FLIGHT_FEW: usize = 64;
const HOLD_BACK_MAX: Duration = Duration::from_millis(100);
const HOLD_BACK_TICK: Duration = Duration::from_millis(1);
const HEDGE: Duration = Duration::from_millis(20);

pub(super) type Outcome = Result<Version, Setback>;

/// A transaction's read version, or its place in the round that will bring it.
#[derive(Clone)]
pub(crate) enum ReadVersion {
    Given(Version),
    Asked(Answer),
    InTurn(Shared<BoxFuture<'static, (Outcome, Option<Arc<Hold>>)>>),
}

impl ReadVersion {
    /// Also waits until the version is committed, which only an early turn's may not be. Anything
    /// but a read from storage needs that: see [`super::turns`].
    pub async fn get_committed(self) -> Result<Version> {
        if let Self::InTurn(called) = &self
            && let (_, Some(hold)) = called.clone().await
        {
            hold.reached().await?;
        }
        self.get().await
    }

    pub async fn get(self) -> Result<Version> {
        self.outcome().await.map_err(|setback| setback.error)
    }

    pub(super) async fn outcome(self) -> Outcome {
        match self {
            Self::Given(version) => Ok(version),
            Self::Asked(round) => round.await.map_err(|_| Error::Cancelled)?,
            Self::InTurn(turn) => turn.await.0,
        }
    }

    /// The outcome, if somebody has awaited it.
    pub fn peek(&self) -> Option<Outcome> {
        match self {
            Self::Given(version) => Some(Ok(*version)),
            Self::Asked(round) => round.peek()?.clone().ok(),
            Self::InTurn(turn) => Some(turn.peek()?.0.clone()),
        }
    }

    pub fn turn(&self) -> Option<Turn> {
        let Self::InTurn(called) = self else { return None };
        Some(called.peek()?.1.as_ref()?.turn)
    }
}

pub(super) struct ReadVersions {
    /// For each priority.
    waiting: [Signal<Waiting>; 3],
    reads_in_flight: AtomicUsize,
}

/// Counts a read as in flight until it is dropped.
pub(super) struct ReadInFlight<'a>(&'a AtomicUsize);

impl ReadVersions {
    pub fn new() -> Self {
        let priorities = [Priority::Batch, Priority::Normal, Priority::System];
        let waiting = priorities.map(|priority| Signal::new(Waiting::new(priority)));
        Self { waiting, reads_in_flight: 0.into() }
    }

    pub fn begin_read(&self) -> ReadInFlight<'_> {
        self.reads_in_flight.fetch_add(1, Relaxed);
        ReadInFlight(&self.reads_in_flight)
    }
}

impl Drop for ReadInFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Cluster {
    /// A version at or above that of every commit acknowledged before this call.
    pub fn read_version(&self, priority: Priority) -> ReadVersion {
        let now = self.runtime().now();
        ReadVersion::Asked(self.waiting(priority).update(|waiting| waiting.join(now)))
    }

    /// Likewise, for a transaction that has waited behind all the others once already.
    pub fn read_version_for_retry(&self, priority: Priority) -> ReadVersion {
        let now = self.runtime().now();
        ReadVersion::Asked(self.waiting(priority).update(|waiting| waiting.join_again(now)))
    }

    fn waiting(&self, priority: Priority) -> &Signal<Waiting> {
        &self.read_versions.waiting[priority as usize]
    }

    pub(super) async fn serve_rounds(&self, priority: Priority) {
        let waiting = self.waiting(priority);
        let mut in_flight = FuturesUnordered::new();
        let mut pacer = Pacer::new(REST, CROWD_TRANSACTIONS);
        loop {
            let ready = async {
                waiting.wait_until(|waiting| !waiting.is_empty()).await;
                self.hold_back(priority).await;
            };
            beside(&mut in_flight, ready).await;
            let now = self.runtime().now();
            let has_spare = self.read_versions.reads_in_flight.load(Relaxed) < READS_IN_FLIGHT_FEW;
            let (round, is_backlog, rounds_max) = waiting.update(|waiting| {
                (waiting.next_round(now, has_spare), !waiting.is_empty(), rounds_max(waiting, now))
            });
            let Some(round) = round else {
                beside(&mut in_flight, self.runtime().sleep(HOLD_BACK_TICK)).await;
                continue;
            };
            let rest = pacer.on_round(round.transactions as usize, round.last_joined, now);
            in_flight.push(self.serve(priority, round));

            if in_flight.len() >= rounds_max {
                while in_flight.len() >= rounds_max {
                    one_ends(&mut in_flight).await;
                }
            } else if self.runtime().timeout(GATHERING_MAX, one_ends(&mut in_flight)).await.is_ok()
                && let Some(rest) = rest.filter(|_| !is_backlog && in_flight.is_empty())
            {
                self.runtime().sleep_exactly(rest).await;
            }
        }
    }

    async fn hold_back(&self, priority: Priority) {
        let reads_max = match priority {
            Priority::Batch => READS_IN_FLIGHT_MAX / 2,
            Priority::Normal => READS_IN_FLIGHT_MAX,
            Priority::System => return,
        };
        let room = async {
            while self.read_versions.reads_in_flight.load(Relaxed) >= reads_max {
                self.runtime().sleep(HOLD_BACK_TICK).await;
            }
        };
        _ = self.runtime().timeout(HOLD_BACK_MAX, room).await;
    }

    async fn serve(&self, priority: Priority, round: Round) {
        let began = self.runtime().now();
        let outcome = self.fetch_read_version(priority, round.transactions).await;
        let (took, waiting) = (self.runtime().now() - began, self.waiting(priority));
        if waiting.read(|waiting| waiting.is_quickest(took)) {
            waiting.update(|waiting| waiting.set_round_trip(took));
        }
        round.answer(&outcome);
    }

    async fn fetch_read_version(&self, priority: Priority, transactions: u32) -> Outcome {
        if (priority, transactions) == (Priority::Normal, 1)
            && let Some(version) = self.read_version_by_shortcut().await
        {
            return Ok(version);
        }
        self.alerts.on_ordinary_round();
        let request =
            |ordinal| GetReadVersion { ordinal, priority, transactions, confirming: None };
        let granted = self.ask_proxies(HEDGE, request).await?;
        self.note_quiet(granted.is_quiet);
        Ok(granted.version)
    }
}

fn rounds_max(waiting: &Waiting, now: Instant) -> usize {
    let for_distance = waiting.round_trip().div_duration_f32(GATHERING_MAX) as usize;
    match waiting.is_standing(now) {
        true => ROUNDS_IN_FLIGHT_MAX.min(ROUNDS_IN_FLIGHT_STANDING + for_distance),
        false => ROUNDS_IN_FLIGHT_MAX,
    }
}

/// Keeps `rounds` going until `wait` ends.
async fn beside(
    rounds: &mut FuturesUnordered<impl Future<Output = ()>>,
    wait: impl Future<Output = ()>,
) {
    race(wait, async {
        rounds.count().await;
        pending().await
    })
    .await
}

async fn one_ends(rounds: &mut FuturesUnordered<impl Future<Output = ()>>) {
    if rounds.next().await.is_none() {
        pending().await
    }
}
