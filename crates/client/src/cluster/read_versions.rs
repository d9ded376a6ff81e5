//! Read versions, fetched in rounds that many transactions share.
//!
//! A transaction joins only a round whose request has not been sent. A round that is under way may
//! already have its version, from before a commit that the transaction's caller has heard of.
//!
//! Rounds overlap, so a transaction waits for at most one interval before its request leaves.
//! They also batch a busy client's other work. Transactions that start together read together, so
//! they share their wake-ups and system calls, here and on the storage servers.
//!
//! A program that runs one transaction at a time has nothing to batch. So no interval follows a
//! transaction that was the only one in want of a version.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{BoxFuture, Shared, pending},
    stream::FuturesUnordered,
};
use ledgerline_protocol::{
    Value, Version,
    early_reads::{Probes, Proof},
    messages::proxy::{GetReadVersion, Granted, Priority},
};
use ledgerline_runtime::{Instant, Pacer, Runtime, Signal, probe, race};
use parking_lot::Mutex;

use super::{
    departures::Departures,
    early_reads::EarlyReads,
    hot_values::HotProbes,
    pipeline::{Pipeline, Proxies},
    read_queue::{Answer, Outcome, Probing, ReadQueue},
    retry_window::{Permit, RetryWindow},
    stretch::Stretch,
    turns::{Turn, TurnWait, await_turn},
    waiting::{Round, Span, Waiting},
};
use crate::{Result, handover};

const ROUND_INTERVAL: Duration = Duration::from_micros(500);
/// Small batches cost clients and servers CPU. So between these loads of the cluster, in percent, the
/// time that requests wait for more to share their batch grows by up to [`LINGER_MAX`].
const LOADS: (u8, u8) = (60, 90);
const LINGER_MAX: Duration = Duration::from_micros(500);
/// A proxy that gets too many requests stops [inviting](super::confirmations), which costs more time than
/// short rounds save. So rounds are at their longest for this long after an answer with no invitation.
const UNINVITED_FOR: Duration = Duration::from_secs(5);
const ROUNDS_IN_FLIGHT_MANY: usize = 16;
/// With this many reads unanswered, more transactions would only queue behind them and grow old.
/// They wait here instead, but not for ever, since those reads may all be for one dead shard.
const READS_IN_FLIGHT_MAX: usize = 2048;
const HOLD_BACK_MAX: Duration = Duration::from_millis(100);
const HOLD_BACK_TICK: Duration = Duration::from_millis(1);
const HEDGE: Duration = Duration::from_millis(20);

/// A transaction's read version, or its place in the round that will bring it.
#[derive(Clone)]
pub(crate) enum ReadVersion {
    Given(Version),
    Asked(Arc<Answer>),
    InTurn(Shared<BoxFuture<'static, (Outcome, Option<Admitted>)>>),
}

/// How an attempt got to run after a conflict.
#[derive(Clone)]
pub(crate) enum Admitted {
    Turn(Turn),
    Window(Permit),
}

impl ReadVersion {
    /// A version that comes from elsewhere, once it is awaited.
    pub fn later(version: impl Future<Output = Result<Version>> + Send + 'static) -> Self {
        Self::InTurn(async { (version.await.map_err(Into::into), None) }.boxed().shared())
    }

    pub async fn get(self) -> Result<Version> {
        self.outcome().await.map_err(|rejection| rejection.error)
    }

    async fn outcome(self) -> Outcome {
        match self {
            Self::Given(version) => Ok(version),
            Self::Asked(round) => round.wait().await.clone(),
            Self::InTurn(turn) => turn.await.0,
        }
    }

    /// For a read that needs nothing but this version.
    pub fn leave_receipt(&self) {
        if let Self::Asked(round) = self {
            handover::leave(|| Some(round.clone()));
        }
    }

    /// The outcome, if it has come. That of a turn comes only while it is awaited.
    pub fn peek(&self) -> Option<Outcome> {
        match self {
            Self::Given(version) => Some(Ok(*version)),
            Self::Asked(round) => round.peek().cloned(),
            Self::InTurn(turn) => Some(turn.peek()?.0.clone()),
        }
    }

    /// A clone that shares nothing once the version is known, unless it holds a turn.
    pub fn share(&self) -> Self {
        match self {
            Self::Asked(round) if let Some(Ok(version)) = round.peek() => Self::Given(*version),
            _ => self.clone(),
        }
    }

    /// What `key` holds at this version, if that has come with a turn.
    pub fn value_from_turn(&self, key: &[u8]) -> Option<Option<Value>> {
        let Self::InTurn(called) = self else { return None };
        let (Ok(version), Some(Admitted::Turn(turn))) = called.peek()? else { return None };
        turn.value_at(*version, key)
    }

    pub fn holds_turn(&self) -> bool {
        matches!(self.admitted(), Some(Admitted::Turn(_)))
    }

    /// A program may keep a transaction for long after its commit.
    pub fn on_attempt_ended(&self) {
        if let Some(Admitted::Window(permit)) = self.admitted() {
            permit.give_back();
        }
    }

    fn admitted(&self) -> Option<&Admitted> {
        let Self::InTurn(called) = self else { return None };
        called.peek()?.1.as_ref()
    }
}

pub(crate) struct ReadVersions {
    pipeline: Pipeline,
    /// The client is a node's own.
    is_upkeep: bool,
    /// For each priority.
    waiting: [Signal<Waiting>; 3],
    /// Where the reads of a round go once it has its version.
    read_queue: ReadQueue,
    /// With the rounds of normal priority.
    pub(super) departures: Departures,
    pub(super) retry_window: RetryWindow,
    early_reads: Mutex<EarlyReads>,
    load_percent: AtomicU8,
    long_rounds_until: Mutex<Instant>,
    stretch: Stretch,
}

impl ReadVersions {
    pub(super) fn new(pipeline: Pipeline, is_upkeep: bool) -> Self {
        let priorities = [Priority::Batch, Priority::Normal, Priority::System];
        let waiting = priorities.map(|priority| Signal::new(Waiting::new(priority)));
        let early_reads = EarlyReads::new().into();
        Self {
            pipeline,
            is_upkeep,
            waiting,
            read_queue: ReadQueue::default(),
            departures: Departures::default(),
            retry_window: RetryWindow::default(),
            early_reads,
            load_percent: 0.into(),
            long_rounds_until: Mutex::default(),
            stretch: Stretch::default(),
        }
    }

    pub fn runtime(&self) -> &Runtime {
        self.pipeline.runtime()
    }

    pub(super) fn read_queue(&self) -> &ReadQueue {
        &self.read_queue
    }

    /// A version at or above that of every commit acknowledged before this call.
    pub fn ask(&self, priority: Priority) -> ReadVersion {
        self.ask_within(priority, false, None)
    }

    /// Likewise, for a transaction that has waited behind all the others once already.
    pub fn ask_again(&self, priority: Priority) -> ReadVersion {
        self.ask_within(priority, true, None)
    }

    /// Either of those, for a transaction that may time out.
    pub fn ask_within(
        &self,
        priority: Priority,
        is_retry: bool,
        span: Option<Span>,
    ) -> ReadVersion {
        ReadVersion::Asked(self.waiting(priority).update(|it| it.join(is_retry, span)))
    }

    /// Likewise, and no earlier than the version that comes with its turn at a hot range.
    pub fn ask_in_turn(
        self: &Arc<Self>,
        turn_wait: TurnWait,
        priority: Priority,
        span: Option<Span>,
    ) -> ReadVersion {
        let (this, ordinary) = (self.clone(), self.ask_within(priority, true, span));
        self.stretch.on_turn_wanted(self.runtime().now());
        let version = async move {
            let ordinary = match ordinary.outcome().await {
                Ok(ordinary) => ordinary,
                refused => return (refused, None),
            };
            let (now, patience) = (this.runtime().now(), turn_wait.request.patience);
            let end = turn_wait.useful_until.map_or(now + patience, |it| it.min(now + patience));
            let turn = await_turn(&this.pipeline, &turn_wait, end);
            match this.runtime().timeout(end - now, turn).await {
                Ok(Some(turn)) => (Ok(ordinary.max(turn.version())), Some(Admitted::Turn(turn))),
                _ => {
                    probe("client: went without a turn");
                    // Admission holds back batch work, which would then fill the window.
                    let permit = match priority == Priority::Normal && !turn_wait.is_capped {
                        true => this.retry_window.enter().await.map(Admitted::Window),
                        false => None,
                    };
                    (this.ask_within(priority, true, span).outcome().await, permit)
                }
            }
        };
        ReadVersion::InTurn(version.boxed().shared())
    }

    fn waiting(&self, priority: Priority) -> &Signal<Waiting> {
        &self.waiting[priority as usize]
    }

    pub(super) async fn serve_rounds(&self, priority: Priority) {
        let waiting = self.waiting(priority);
        let mut in_flight = FuturesUnordered::new();
        let mut pacer = Pacer::new(self.runtime(), ROUND_INTERVAL);
        let mut was_alone = false;
        let departures =
            if priority == Priority::Normal { &self.departures } else { &Departures::default() };
        loop {
            pacer.set_interval(self.interval(priority, in_flight.len()));
            departures.expect_round(pacer.due());
            let due = async {
                race(waiting.wait_until(|it| !it.is_empty()), departures.any_held()).await;
                // Not woken by each arrival: whoever overfills the round waits out one interval.
                if !was_alone && !waiting.read(Waiting::is_overfull) {
                    pacer.wait().await;
                }
                let has_readers = !waiting.read(Waiting::is_empty);
                departures.send(has_readers, self.runtime().now());
                if has_readers {
                    self.hold_back(priority).await;
                }
            };
            beside(&mut in_flight, due).await;
            let rounds = waiting.update(|it| it.next_rounds(self.runtime().now()));
            was_alone = in_flight.is_empty() && matches!(&rounds[..], [it] if it.transactions == 1);
            in_flight.extend(rounds.into_iter().map(|round| self.serve(priority, round)));
            while in_flight.len() >= waiting.read(Waiting::rounds_max) {
                in_flight.next().await;
            }
        }
    }

    /// Batch work gains nothing by short rounds. Nor does a client that has many in flight, because it is
    /// far away or is being held back.
    fn interval(&self, priority: Priority, rounds_in_flight: usize) -> Duration {
        let gains = priority == Priority::Normal
            && rounds_in_flight < ROUNDS_IN_FLIGHT_MANY
            && self.runtime().now() >= *self.long_rounds_until.lock();
        let interval = ROUND_INTERVAL + if gains { self.linger() } else { LINGER_MAX };
        if priority == Priority::Normal { interval.max(self.stretch.interval()) } else { interval }
    }

    pub fn stretched_linger(&self) -> Duration {
        self.stretch.linger()
    }

    pub fn linger(&self) -> Duration {
        let excess = self.load_percent.load(Relaxed).clamp(LOADS.0, LOADS.1) - LOADS.0;
        LINGER_MAX * excess.into() / (LOADS.1 - LOADS.0).into()
    }

    async fn hold_back(&self, priority: Priority) {
        let reads_max = match priority {
            Priority::Batch => READS_IN_FLIGHT_MAX / 8,
            Priority::Normal => READS_IN_FLIGHT_MAX,
            Priority::System => return,
        };
        let room = async {
            while self.read_queue.in_flight() >= reads_max {
                self.runtime().sleep(HOLD_BACK_TICK).await;
            }
        };
        _ = self.runtime().timeout(HOLD_BACK_MAX, room).await;
    }

    async fn serve(&self, priority: Priority, round: Round) {
        let (hot_values, generation) = (&self.read_queue.hot_values, self.pipeline.generation());
        let mut hot = hot_values.begin_round(self.runtime().now());
        let probes = self.probe(priority, &round, &mut hot).unwrap_or_default();
        let ask = |confirming| {
            let (probes, round) = (&probes, &round);
            let request = move |&Proxies { ordinal, run, .. }: &Proxies| GetReadVersion {
                ordinal,
                run,
                priority,
                transactions: round.transactions,
                patience: round.patience(self.runtime().now()),
                origin: None,
                probes: probes.clone(),
                confirming,
                is_upkeep: self.is_upkeep,
            };
            self.pipeline
                .ask_proxies(HEDGE, priority == Priority::System, request)
                .map_ok(|it| it.1)
        };
        let asked = self.runtime().now();
        let answer = self.pipeline.confirmations.read_version(self.runtime(), ask).await;
        let granted = match answer {
            Ok(granted) => granted,
            Err(refused) => {
                if refused.retry_after.is_some() {
                    self.waiting(priority).update(Waiting::on_refused);
                }
                return round.answer(&Err(refused), Proof::default(), &self.read_queue);
            }
        };
        let Granted { version, proof, invites, load_percent, storage_lag, .. } = granted;
        self.waiting(priority).update(|it| it.on_granted(granted.transactions_max));
        self.load_percent.store(load_percent, Relaxed);
        if priority == Priority::Normal && !invites {
            *self.long_rounds_until.lock() = self.runtime().now() + UNINVITED_FOR;
        }
        if priority == Priority::Normal {
            let now = self.runtime().now();
            self.read_queue.on_version_after(now - asked);
            self.stretch.on_granted(granted.stretched_interval, round.transactions, now);
        }
        let generation = generation.filter(|it| self.pipeline.generation() == Some(*it));
        hot_values.end_round(
            &hot,
            (probes.base, proof),
            (generation, version),
            self.runtime().now(),
        );
        let reads = hot.keys().len()..probes.ranges.iter().count();
        let proven = reads.clone().filter(|&at| proof.holds(at, probes.base, version)).count();
        self.early_reads.lock().on_answer(proven, reads.len(), storage_lag);
        self.on_committed(version);
        round.answer(&Ok(version), proof, &self.read_queue);
    }

    /// Sends the round's reads now, if that is likely to pay. Work that may be held back must wait for admission.
    fn probe(&self, priority: Priority, round: &Round, hot: &mut HotProbes) -> Option<Probes> {
        let is_early =
            priority == Priority::Normal && !self.waiting(priority).read(Waiting::is_limited);
        let count = |hot: &HotProbes| match is_early {
            true => round.reads_held(hot).min(Probes::RANGES_MAX - hot.keys().len()),
            false => 0,
        };
        let (mut reads, now) = (count(hot), self.runtime().now());
        let mut early_reads = self.early_reads.lock();
        let may_go_back = round.transactions > 1 && early_reads.may_go_back(now);
        if !may_go_back
            && reads > 0
            && hot.base_max.is_some_and(|it| Some(it) < early_reads.base(now))
        {
            hot.give_way();
            reads = count(hot);
        }
        let newest = (reads > 0).then(|| early_reads.begin(reads, now)).flatten();
        let early =
            newest.map(|it| if may_go_back { early_reads.stored_base(it, now) } else { it });
        drop(early_reads);
        let mut probes = Probing::new(early.into_iter().chain(hot.base_max).min()?, hot, reads);
        if early.is_some() {
            round.read_early(&mut probes, hot, &self.read_queue);
        }
        Some(probes.finish())
    }

    /// Whether the cluster has got as far as `version`. It asks, unless it has just heard so.
    pub async fn has_reached(&self, version: Version, priority: Priority) -> Result<bool> {
        let known = self.early_reads.lock().base(self.runtime().now());
        Ok(known >= Some(version) || self.ask(priority).get().await? >= version)
    }

    /// How far `version` is behind the newest that the client knows.
    pub fn age_of(&self, version: Version) -> Duration {
        self.early_reads.lock().base(self.runtime().now()).unwrap_or(version).time_since(version)
    }

    /// Lets early reads be at `version`, which must be committed.
    pub fn on_committed(&self, version: Version) {
        let now = self.runtime().now();
        self.early_reads.lock().on_committed(version, now);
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
