//! What a proxy lets in, and when.
//!
//! Work is charged by one [cost](Transaction::cost), and waits at a [`Gate`] while the [`Window`] is full, or a [`Limit`]
//! holds it to a rate for a backlog. Ordinary work may make queues that keep a saturated cluster busy. Batch work and that
//! of a [flood](Floods) have a gate of their own, which shuts sooner, so they get only *spare* capacity.
//!
//! Transactions wait for their read versions, which are charged for the commits to come. So a commit passes at once,
//! unless it far exceeds that charge, or memory or disk has run out.

use std::{convert::Infallible, time::Duration};

use ledgerline_host::{
    memory::Share,
    pacing::{
        accounts::Accounts,
        flood::{Floods, RECENT, Step},
        gate::{Flow, Gate, Verdict, Waiter},
        limit::{Limit, RATE_MIN, STEP, weight},
        window::Window,
    },
};
use ledgerline_protocol::{
    Trust,
    messages::{
        control::{self, Space},
        proxy::{Abort, Commit, CommitOutcome, GetReadVersion, Priority, Refusal},
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{ClientId, Instant, Signal, probe, provoke, race};

use super::{
    Proxy,
    outcome::OVERLOADED,
    queue::Queue,
    read_version::Reader,
    refused,
    transaction::{Inspected, Transaction},
};

/// Each of more proxies sees too few clients to tell a flood from one that happens to have chosen it.
const PROXIES_FOR_TURNS_MAX: usize = 4;
/// Beside ordinary work, that for spare capacity takes a backlog for so many times as long, and so gives way first.
const BACKLOG_FACTOR_SPARE: u32 = 4;
/// A client that is held to a rate is told to send at once only what it gets in this time, and a flood in a tick.
const BURST_MAX: Duration = Duration::from_millis(10);
/// How often gates are looked at while somebody waits at them.
const TICK: Duration = Duration::from_millis(1);

/// What capacity work may use.
#[derive(Clone, Copy, PartialEq)]
enum Class {
    Ordinary,
    Spare,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every commit an allocation")]
enum Request {
    /// For so many transactions, each at this price.
    ReadVersion(Reader, Priority, u32, f64),
    Commit(Transaction),
}

#[derive(Default)]
pub(super) struct Admission(Signal<State>);

/// Arrays have an element for each [`Class`].
#[derive(Default)]
struct State {
    gates: [Gate<Request>; 2],
    limits: [Limit; 2],
    /// Until when each gate counts as having held work back.
    held_until: [Instant; 2],
    /// For what part of the recent time ordinary work has waited.
    held_share: f64,
    /// Of ordinary and of batch priority.
    accounts: [Accounts; 2],
    window: Window,
    floods: Floods,
    steered: Instant,
    /// Until when the cluster counts as having been saturated.
    crowded_until: Instant,
    /// Until when ordinary clients count as present.
    ordinary_until: Instant,
}

impl Admission {
    pub fn waiting(&self) -> usize {
        self.0.read(|it| it.gates.iter().map(Gate::waiting).sum())
    }

    /// Whether ordinary work waits.
    pub fn is_holding_back(&self) -> bool {
        self.0.read(|it| it.gates[Class::Ordinary as usize].waiting() > 0)
    }

    /// Whether ordinary work has lately waited for most of the time.
    pub fn has_held_back(&self, now: Instant) -> bool {
        self.0.read(|it| now < it.held_until[Class::Ordinary as usize] && it.held_share > 0.5)
    }

    /// `transaction` is about to get its outcome.
    pub fn on_ended(&self, transaction: &Transaction, now: Instant) {
        self.0.update(|State { window, .. }| {
            window.on_ended();
            if let Some(arrival) = transaction.arrival().filter(|_| transaction.is_timed) {
                window.latency.on_answer(now - arrival);
            }
        });
    }
}

impl State {
    fn accounts(&mut self, priority: Priority) -> &mut Accounts {
        &mut self.accounts[usize::from(priority == Priority::Batch)]
    }

    fn is_dominant(&mut self, flow: Flow) -> Option<bool> {
        let dominant = self.accounts(Priority::Normal).dominant();
        self.floods.flood().or(dominant).map(|it| it.includes(flow))
    }

    fn is_flood(&self, flow: Flow) -> bool {
        self.floods.flood().is_some_and(|it| it.includes(flow))
    }

    fn class_of(&mut self, flow: Flow, priority: Priority, now: Instant) -> Class {
        if priority == Priority::Batch || self.is_flood(flow) {
            return Class::Spare;
        } else if flow.principal.id != ClientId::NODES {
            self.ordinary_until = now + RECENT;
        }
        Class::Ordinary
    }

    /// With nobody to give way to, all capacity is spare.
    fn window_size(&self, class: usize, now: Instant) -> f64 {
        self.window.sizes[if now < self.ordinary_until { class } else { 0 }]
    }

    fn pop(&mut self, committing: usize, now: Instant) -> Option<Verdict<Request>> {
        let in_flight = self.window.in_flight(committing, now);
        for class in 0..self.gates.len() {
            self.gates[class].is_full = in_flight >= self.window_size(class, now);
        }
        self.gates.iter_mut().find_map(|gate| gate.pop(now))
    }

    fn steer(&mut self, cluster: &control::Admission, proxies: usize, now: Instant) {
        let &control::Admission { backlog, is_crowded, .. } = cluster;
        let elapsed = now - std::mem::replace(&mut self.steered, now);
        // That report flickers.
        self.crowded_until = if is_crowded { now + RECENT } else { self.crowded_until };
        let is_held = now < self.held_until[Class::Spare as usize];
        let is_used = is_held && self.limits[Class::Spare as usize].throughput() > 2.0 * RATE_MIN;
        let reading = self.window.steer(elapsed, now < self.crowded_until, is_used, proxies, now);
        let usual = self.window.latency.usual().max(TICK / 4);
        let [ordinary, passed] = self.gates.each_mut().map(Gate::take_paid);
        let [ordinary_limit, spare_limit] = &mut self.limits;
        let factor = if now < self.ordinary_until { BACKLOG_FACTOR_SPARE } else { 1 };
        let ordinary = ordinary_limit.steer(elapsed, ordinary, backlog);
        let spare = spare_limit.steer(elapsed, passed, backlog * factor);

        self.accounts.iter_mut().for_each(|accounts| accounts.review(now));
        let slowdown =
            reading.map_or(0.0, |it| (it.age + it.commit_time).div_duration_f64(usual) - 1.0);
        let is_waiting = self.gates[Class::Ordinary as usize].waiting() > 0;
        self.held_share += (f64::from(is_waiting) - self.held_share) * weight(elapsed, RECENT / 2);
        let is_crowded = is_crowded || is_waiting;
        let step = Step { elapsed, passed, is_held, slowdown, is_crowded };
        let flood =
            self.floods.steer(step, self.accounts[0].dominant(), ordinary_limit.throughput(), now);
        let pace = self.window.pace.filter(|_| now < self.held_until[Class::Ordinary as usize]);
        let pace = pace.map(|it| RATE_MIN.max(it * ordinary_limit.throughput()));
        let ordinary = ordinary.min(pace.unwrap_or(ordinary));
        self.gates[Class::Ordinary as usize].set_rate(ordinary, BURST_MAX);
        let burst = if flood.is_finite() { TICK / 4 } else { BURST_MAX };
        self.gates[Class::Spare as usize].set_rate(spare.min(flood), burst);
    }
}

impl Proxy {
    pub fn on_get_read_version(&self, request: GetReadVersion, reply: Responder<GetReadVersion>) {
        let priority = permitted(request.priority, reply.trust());
        let transactions = request.transactions.clamp(1, GetReadVersion::TRANSACTIONS_MAX);
        if self.failed.get() || self.predates_role(request.ordinal) {
            return reply.send(&Err(Refusal::Unavailable));
        }
        let (flow, patience) =
            (Flow::of(&reply, request.origin), request.patience.min(GetReadVersion::PATIENCE_MAX));
        let mut reader = self.reader(request, reply);
        if priority == Priority::System {
            return self.admit_reader(reader);
        }
        let now = self.attend_to_gates();
        let (class, price) = self.admission.0.update(|state| {
            let (class, price) =
                (state.class_of(flow, priority, now), state.accounts(priority).price(flow));
            let window = state.window_size(class as usize, now);
            reader.transactions_max = (now < state.held_until[class as usize])
                .then(|| state.gates[class as usize].burst_of(flow, price, window));
            (class, price)
        });
        let request = Request::ReadVersion(reader, priority, transactions, price);
        let (cost, deadline) = (price * f64::from(transactions), now + patience);
        self.offer(class, flow, Waiter { request, cost, deadline, prepaid: None }, now);
    }

    pub fn on_commit(&self, Inspected { commit, summary }: Inspected, reply: Responder<Commit>) {
        let summary = match summary {
            Ok(summary) => summary,
            Err(reason) => return reply.send(&CommitOutcome::NotCommitted(Abort::Invalid(reason))),
        };
        if ledgerline_host::locks::forbid_commit(&self.host, &commit, reply.trust()) {
            return reply.send(&CommitOutcome::NotCommitted(Abort::Locked));
        } else if let Some(refusal) = self.refusal_by_site(&commit) {
            return reply.send(&CommitOutcome::NotCommitted(refusal));
        }
        let priority = permitted(commit.priority, reply.trust());
        let (flow, read_version) = (Flow::of(&reply, commit.origin), commit.read_version);
        let mut transaction =
            Transaction::of_client(commit, summary, reply, self.host.runtime.now());
        transaction.priority = priority;
        // Short of space only clears commit, and those must not wait for what writers take in vain.
        let space = self.host.directives.read(|directives| directives.admission.space);
        if priority == Priority::System || space != Space::Enough || self.failed.get() {
            return self.enqueue(transaction, priority == Priority::System);
        }
        let now = self.attend_to_gates();
        let (class, cost, prepaid, is_admitted) = self.admission.0.update(|state| {
            let is_dominant = state.is_dominant(flow) == Some(true);
            let has_turn =
                transaction.holds_turn && self.routes.proxies.get() <= PROXIES_FOR_TURNS_MAX;
            if !is_dominant && (flow.is_tenant() || has_turn) {
                state.floods.on_rival(flow.principal, now);
            }
            if is_dominant {
                state.floods.on_copies(transaction.unbounded_operations());
            }
            let (class, cost) = (state.class_of(flow, priority, now), transaction.cost() as f64);
            let (unpaid, is_admitted) = state.accounts(priority).on_commit(flow, cost, now);
            state.window.on_commit();
            transaction.is_timed = !self.is_large(&transaction) && !state.is_flood(flow);
            if transaction.is_timed {
                // An idle spell adds nothing to an age in versions.
                let age = self.watermark.get().version.time_since(read_version);
                state.window.latency.on_arrival(age);
            }
            if is_admitted {
                state.gates[class as usize].charge(flow, unpaid);
            }
            (class, unpaid, cost - unpaid, is_admitted)
        });
        let (request, deadline) =
            (Request::Commit(transaction), now + GetReadVersion::PATIENCE_MAX);
        match is_admitted {
            true => self.admit(flow, request, now),
            false => self.offer(
                class,
                flow,
                Waiter { request, cost, deadline, prepaid: Some(prepaid) },
                now,
            ),
        }
    }

    #[expect(clippy::result_large_err, reason = "a refused request comes back whole")]
    fn offer(&self, class: Class, flow: Flow, waiter: Waiter<Request>, now: Instant) {
        let outcome = self.admission.0.update(|state| {
            let outcome = state.gates[class as usize].push(flow, waiter, now);
            if !matches!(outcome, Ok(Some(_))) {
                state.held_until[class as usize] = now + RECENT;
            }
            outcome
        });
        match outcome {
            Ok(Some(request)) => self.admit(flow, request, now),
            Ok(None) => probe("proxy: kept a request waiting at a gate"),
            Err((request, wait)) => {
                probe("proxy: refused a request that could not pass in time");
                self.turn_away(
                    request,
                    Refusal::Overloaded { retry_after: Refusal::retry_after(wait) },
                );
            }
        }
    }

    fn admit(&self, flow: Flow, request: Request, now: Instant) {
        match request {
            Request::ReadVersion(reader, priority, count, price) => {
                self.admission.0.update(|state| {
                    state.accounts(priority).on_begun(flow, count, price);
                    state.window.on_begun(count, now);
                });
                reader.reply.meter().inspect(|it| it.on_wait(now - reader.arrival));
                self.host.metrics.count_started(count as usize, priority == Priority::Batch);
                self.admit_reader(reader);
            }
            Request::Commit(mut transaction) => {
                transaction.on_admitted(now);
                let is_light = self.admission.0.update(|it| it.is_dominant(flow)) == Some(false);
                self.enqueue(transaction, is_light);
            }
        }
    }

    fn turn_away(&self, request: Request, refusal: Refusal) {
        match request {
            Request::ReadVersion(reader, ..) => reader.reply.send(&Err(refusal)),
            Request::Commit(transaction) => transaction.answer(&self.host, refused(refusal)),
        }
    }

    /// Serves those whose time has come, and steers the limits if that is due. Returns the time.
    fn attend_to_gates(&self) -> Instant {
        let (now, Admission(state)) = (self.host.runtime.now(), &self.admission);
        if now - state.read(|it| it.steered) >= STEP {
            let mut cluster = self.host.directives.read(|directives| directives.admission.clone());
            if provoke("proxy: took the cluster for behind") {
                cluster.backlog += 2 * STEP;
            }
            state.update(|it| it.steer(&cluster, self.routes.proxies.get(), now));
            self.turn_away_before(now, OVERLOADED);
        }
        let committing = || self.queue.read(Queue::transactions_under_way);
        while let Some(verdict) = state.update(|it| it.pop(committing(), now)) {
            match verdict {
                Verdict::Passed(flow, request) => self.admit(flow, request, now),
                Verdict::Expired(request) => self.turn_away(request, OVERLOADED),
            }
        }
        now
    }

    fn turn_away_before(&self, deadline: Instant, refusal: Refusal) {
        let late =
            self.admission.0.update(|it| it.gates.each_mut().map(|it| it.take_expired(deadline)));
        late.into_iter().flatten().for_each(|request| self.turn_away(request, refusal.clone()));
    }

    pub(super) async fn serve_gates(&self) -> Infallible {
        let (runtime, Admission(state)) = (&self.host.runtime, &self.admission);
        loop {
            let is_busy = |it: &State| {
                it.gates.iter().any(Gate::has_debts) || it.limits.iter().any(Limit::is_closed)
            };
            state.wait_until(is_busy).await;
            race(
                state.wait_until(|it| it.gates.iter().any(|it| it.waiting() > 0)),
                runtime.sleep(STEP),
            )
            .await;
            runtime.sleep(TICK).await;
            self.attend_to_gates();
        }
    }

    /// Refuses every waiting request, once the proxy has failed.
    pub(super) fn clear_admission_queues(&self) {
        self.turn_away_before(Instant(Duration::MAX), Refusal::Unavailable);
        for transaction in self.large_commits.line.update(std::mem::take) {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
    }

    pub(super) fn enqueue(&self, transaction: Transaction, goes_first: bool) {
        let bytes_max = self.host.settings.memory(Share::CommitQueue);
        let (now, priority) = (self.host.runtime.now(), transaction.priority);
        let is_large = priority < Priority::System && self.is_large(&transaction);
        let must_wait = is_large && self.large_commits.must_wait(now);
        let queued = match must_wait {
            true => {
                self.large_commits.line.read(|large| large.iter().map(Transaction::bytes).sum())
            }
            false => self.queue.read(|queue| queue.bytes),
        };
        let has_room = match priority {
            Priority::System => queued < 2 * bytes_max,
            _ if !self.has_disk_for(&transaction) => false,
            Priority::Normal if !is_large => queued < bytes_max,
            Priority::Normal | Priority::Batch => queued < bytes_max / 4,
        };
        if !is_large && priority == Priority::Normal {
            self.large_commits.on_small_commit(now);
        }
        if self.failed.get() {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        } else if !has_room {
            transaction.answer(&self.host, refused(OVERLOADED));
        } else if must_wait {
            self.large_commits.line.update(|large| large.push_back(transaction));
        } else {
            self.queue.update(|queue| queue.push(transaction, goes_first));
        }
    }

    fn has_disk_for(&self, transaction: &Transaction) -> bool {
        match self.host.directives.read(|directives| directives.admission.space) {
            Space::Enough => true,
            Space::Low => transaction.only_clears(),
            Space::Spent => false,
        }
    }
}

/// Only nodes and operators may have system priority.
pub fn permitted(priority: Priority, trust: Trust) -> Priority {
    if trust == Trust::Client { priority.min(Priority::Normal) } else { priority }
}
