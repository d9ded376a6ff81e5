//! What a proxy lets in, and when.
//!
//! Read versions pass a [`RateLimiter`] for their priority. Commits have done most of their work already,
//! so they are refused only when memory or disk runs out. But everything behind a large commit
//! waits for it, in the proxy, the logs and storage, so while others are about, large ones go one or two
//! at a time, and the largest as [`super::chunked_commit`]. One that has held others up is followed by a rest.
//!
//! Every request is charged to its [`Principal`] by one [cost](Transaction::cost), and those that wait at
//! a rate limiter are served by their principals' weights. A [`HeavyHitter`] is slowed before any other,
//! and its commits are refused for a backlog.
//!
//! A read version admits only a commit of limited cost, its *allowance*. A commit beyond that is *paced*:
//! like batch work, it gets only what the cluster has to spare. There is no such limit, except for a
//! heavy hitter, whose backlog would be reported too late, and in a serious backlog, when the few
//! transactions that always start could be more than storage takes. A heavy hitter whose commits are
//! ordinary on average is not paced for the sake of a few requests a second. Beside a [rival](Slowdown),
//! all of its commits are paced, however small.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    convert::Infallible,
    rc::Rc,
    time::Duration,
};

use ledgerline_host::{
    memory::Share,
    pacing::{
        fair_queue::{Flow, Principal},
        heavy_hitter::{HeavyHitter, Standing},
        queueing_delay::QueueingDelay,
        rate_limiter::{self, RateLimiter},
        slowdown::Slowdown,
    },
};
use ledgerline_protocol::{
    Trust,
    messages::{
        Request,
        control::{Admission, Space},
        proxy::{Abort, Commit, CommitOutcome, GetReadVersion, Priority, Refusal},
    },
};
use ledgerline_rpc::{CallerId, Responder};
use ledgerline_runtime::{Instant, Signal, probe, race, seldom};

use super::{
    Proxy,
    queue::Queue,
    read_version::Reader,
    refused,
    transaction::{Inspected, OVERHEAD_BYTES, Transaction, UNBOUNDED_BYTES},
};

/// Paced commits count as one transaction for each so much of their cost.
const ORDINARY_COST: usize = 16 << 10;
const HEAVY_HITTERS_ALLOWANCE: usize = 12 << 10;
/// Backlogs, with everybody's allowance from each on. Storage that is a little over a second behind is
/// serious, until reads are served again. Rate limiters keep far below that, if they can.
const SERIOUS: (Duration, usize) = (Duration::from_millis(250), 64 << 10);
const DIRE: (Duration, usize) = (Duration::from_millis(500), 4 << 10);
/// A serious backlog stops paced commits for this long. It may have another cause, and last, so then a
/// trickle passes: the least rate of one rate limiter in all, but at each proxy one commit in the longer time.
const SHUT_FIRST: Duration = Duration::from_secs(4);
const SHUT_MAX: Duration = Duration::from_secs(8);
/// A heavy hitter may keep this many commits ahead of the others', which is about 15 ms of work.
const UNDER_WAY_MAX: usize = 1024;
/// Unbounded operations a second, for a heavy hitter. It may move on from small values to large
/// ones, and storage must then get through what is let in before the backlog is reported.
const UNBOUNDED_RATE_MAX: f64 = 5000.0;
/// Those that have a rate limiter.
const PRIORITIES: [Priority; 2] = [Priority::Batch, Priority::Normal];
pub(super) const OVERLOADED: Refusal =
    Refusal::Overloaded { retry_after: Duration::from_millis(50) };
/// Longer, since the whole commit must be sent again.
const FAR_BEHIND: Refusal = Refusal::Overloaded { retry_after: Duration::from_millis(250) };
/// How often rate limiters are looked at while somebody waits at them.
const RATE_LIMITER_TICK: Duration = Duration::from_millis(2);
/// A commit counts as large from this fraction of a full batch.
const LARGE_DIVISOR: usize = 4;
/// A large commit's payload that commits within this time shows that the pipeline can take more at once.
const PROMPT_PAYLOAD: Duration = Duration::from_millis(10);
/// What such a payload takes beyond this time counts as holding others up.
const HARMLESS_PAYLOAD: Duration = Duration::from_millis(20);
/// Chunks do not spread the checking of keys. So a commit that costs this much beyond its bytes, as about
/// 8,000 keys do, counts as holding others up for all of its time.
const HARMLESS_COST_MAX: usize = 2 << 20;
/// After a large commit, small ones get this many times as long as it held them up, up to the limit.
const REST_FACTOR: u32 = 5;
const REST_MAX: Duration = Duration::from_secs(1);
/// A rest also lasts, up to that limit, for as long as the cluster is [strained](Proxy::is_strained).
const BACKLOG_POLL: Duration = Duration::from_millis(20);
/// Saturated event loops alone can make batches this much too slow.
const SLOWNESS_OF_LOAD: Duration = Duration::from_millis(10);
/// Large commits are spaced out for this long after the last small commit.
const SMALL_COMMITS_RECENT: Duration = Duration::from_millis(200);

/// Each lane takes one large commit at a time.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    First,
    /// Takes one only while the pipeline has headroom.
    Spare,
}

/// The requests that have not been admitted yet.
pub(super) struct AdmissionQueues {
    /// For batch and for normal priority.
    rate_limiters: Signal<[RateLimiter<Reader>; 2]>,
    large: Signal<VecDeque<Transaction>>,
    /// Whether the last payload of a large commit was [prompt](PROMPT_PAYLOAD).
    pub has_headroom: Signal<bool>,
    /// For how long large commits have held others up, in all.
    held_up: Cell<Duration>,
    /// Until this time, a small commit is recent, and so large ones must wait.
    small_commits_until: Cell<Instant>,
    queueing_delay: RefCell<QueueingDelay>,
    heavy_hitter: RefCell<HeavyHitter>,
    /// Its unit of cost is [`OVERHEAD_BYTES`].
    paced: Signal<RateLimiter<Transaction>>,
    slowdown: RefCell<Slowdown>,
    is_backlog_serious: Cell<bool>,
}

impl AdmissionQueues {
    pub fn new(now: Instant) -> Self {
        let rate_limiters = Signal::new(PRIORITIES.map(|p| RateLimiter::new(p, now)));
        let paced_rate_max = UNBOUNDED_RATE_MAX * (UNBOUNDED_BYTES / ORDINARY_COST) as f64;
        let unit = OVERHEAD_BYTES as f64 / ORDINARY_COST as f64;
        Self {
            rate_limiters,
            large: Signal::default(),
            has_headroom: Signal::default(),
            held_up: Cell::default(),
            small_commits_until: now.into(),
            queueing_delay: QueueingDelay::new(now).into(),
            heavy_hitter: RefCell::default(),
            paced: Signal::new(RateLimiter::batch_up_to(paced_rate_max, unit, now)),
            slowdown: RefCell::default(),
            is_backlog_serious: Cell::default(),
        }
    }

    /// The cost beyond which every commit is paced.
    fn allowance(
        &self,
        &Admission { backlog, space, .. }: &Admission,
        now: impl Fn() -> Instant,
    ) -> usize {
        let Self { paced, is_backlog_serious, .. } = self;
        let least = if is_backlog_serious.get() { rate_limiter::BACKLOG_WANTED } else { SERIOUS.0 };
        // Short of space only clears commit, and they must not wait for a trickle that writers take in vain.
        let is_serious = backlog > least && space == Space::Enough;
        match (is_backlog_serious.replace(is_serious), is_serious) {
            (false, true) => paced.update(|it| it.shut(SHUT_FIRST, now())),
            (true, false) => paced.update(|it| it.restart(now())),
            _ => {}
        }
        match is_serious {
            true if backlog > DIRE.0 => DIRE.1,
            true => SERIOUS.1,
            false => usize::MAX,
        }
    }

    pub fn readers(&self) -> usize {
        self.rate_limiters
            .read(|rate_limiters| rate_limiters.iter().map(RateLimiter::waiting).sum())
    }
}

impl Proxy {
    pub fn on_get_read_version(&self, request: GetReadVersion, reply: Responder<GetReadVersion>) {
        let priority = permitted(request.priority, reply.trust());
        let transactions = request.transactions.clamp(1, GetReadVersion::TRANSACTIONS_MAX);
        if self.failed.get() || self.predates_role(request.ordinal) {
            return reply.send(&Err(Refusal::Unavailable));
        }
        let (flow, standing) = self.flow_of(&reply);
        let reader = self.reader(request, reply);
        if priority == Priority::System {
            return self.admit_reader(reader);
        } else if priority == Priority::Normal && standing == Standing::Light {
            return self.start_transactions(transactions, priority, reader);
        }
        match self.admission_queues.rate_limiters.update(|rate_limiters| {
            rate_limiters[priority as usize].push(flow, transactions, reader)
        }) {
            Ok(()) => self.admit_waiting_readers(),
            Err(Reader { reply, .. }) => {
                reply.send(&Err(Refusal::Overloaded { retry_after: rate_limiter::WAIT_MAX / 2 }))
            }
        }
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
        let (caller, (mut flow, standing)) = (reply.caller(), self.flow_of(&reply));
        let is_tenant = reply.rights().is_some();
        let transaction = Transaction::of_client(commit, summary, reply, self.host.runtime.now());
        if priority == Priority::System {
            return self.enqueue(transaction, priority, Standing::Even);
        }
        // With such a backlog, holding back its read versions has not slowed it.
        let backlog = self.host.directives.read(|directives| directives.admission.backlog);
        let is_behind = || {
            backlog > 2 * rate_limiter::BACKLOG_WANTED
                || self.queue.read(Queue::transactions_under_way) > UNDER_WAY_MAX
        };
        // In a quiet cluster a trickle is most of the work, but it has caused no backlog.
        let is_trickle = || {
            self.admission_queues.heavy_hitter.borrow().recent_work() + transaction.cost()
                <= ORDINARY_COST
        };
        if flow.is_heavy && is_behind() && !is_trickle() {
            probe("proxy: refused a heavy hitter's commit");
            return transaction.answer(&self.host, refused(OVERLOADED));
        }
        let (cost, for_backlog) = (transaction.cost(), self.allowance_for_backlog());
        // Large commits are spaced out by the time that they take, which leaves out storage's copying.
        let is_spaced_out =
            || self.is_large(&transaction) && !transaction.has_unbounded_operations();
        let is_harmless = || {
            self.admission_queues
                .heavy_hitter
                .borrow()
                .is_harmless(flow.principal.id, ORDINARY_COST)
        };
        let (units, refusal) = if cost > for_backlog {
            probe("proxy: paced a commit for a serious backlog");
            (trickle_units(cost, self.routes.proxies.get()), FAR_BEHIND)
        } else if flow.is_heavy && !is_spaced_out() && self.pace_for_rival(flow.principal) {
            probe("proxy: paced a heavy hitter's commit for a rival");
            // Others wait for the holder of a turn, so it does not wait behind its client's flood.
            flow.is_heavy = !transaction.holds_turn;
            // A flood that sent its commits again at once would take the thread all the same.
            let refusal = Refusal::Overloaded { retry_after: rate_limiter::WAIT_MAX };
            (cost.div_ceil(OVERHEAD_BYTES), refusal)
        } else if flow.is_heavy
            && cost > HEAVY_HITTERS_ALLOWANCE
            && !is_spaced_out()
            && !is_harmless()
        {
            probe("proxy: paced a heavy hitter's commit");
            (cost.next_multiple_of(ORDINARY_COST) / OVERHEAD_BYTES, OVERLOADED)
        } else {
            if !flow.is_heavy && (is_tenant || transaction.holds_turn) {
                self.observe_rival(flow.principal);
            }
            (0, OVERLOADED)
        };
        if units == 0 || self.failed.get() {
            self.enqueue(transaction, priority, standing);
        } else if let Some(transaction) =
            self.admission_queues.paced.update(|it| it.push(flow, units as u32, transaction).err())
        {
            return transaction.answer(&self.host, refused(refusal));
        }
        self.charge(caller, flow.principal, cost);
    }

    /// Says whether all of a heavy hitter's commits are to be paced, and fits the limiter to that.
    fn pace_for_rival(&self, heavy: Principal) -> bool {
        let AdmissionQueues { heavy_hitter, paced, slowdown, is_backlog_serious, .. } =
            &self.admission_queues;
        let (now, load) =
            (self.host.runtime.now(), self.host.directives.read(|it| it.load_percent));
        let rate = heavy_hitter.borrow().rate() * f64::from(heavy.weight);
        let growth_max = slowdown.borrow().growth_max(heavy, load, now).filter(|_| {
            rate > rate_limiter::RATE_MIN * ORDINARY_COST as f64 && !is_backlog_serious.get()
        });
        if growth_max.is_some() || paced.read(|paced| paced.growth_max.is_some()) {
            paced.update(|paced| {
                paced.growth_max = growth_max;
                growth_max.inspect(|_| paced.resume(rate / OVERHEAD_BYTES as f64, now));
            });
        }
        growth_max.is_some()
    }

    fn observe_rival(&self, rival: Principal) {
        let AdmissionQueues { paced, slowdown, .. } = &self.admission_queues;
        let (time, is_holding) =
            (self.queue.read(Queue::last_time), paced.read(RateLimiter::is_holding_back));
        slowdown.borrow_mut().observe(rival, time, is_holding, self.host.runtime.now());
    }

    fn allowance_for_backlog(&self) -> usize {
        let admission = self.host.directives.read(|directives| directives.admission.clone());
        self.admission_queues.allowance(&admission, || self.host.runtime.now())
    }

    fn flow_of<R: Request>(&self, reply: &Responder<R>) -> (Flow, Standing) {
        let (caller, now) = (reply.caller(), self.host.runtime.now());
        let standing = self.admission_queues.heavy_hitter.borrow_mut().standing_of(caller, now);
        (Flow { principal: Principal::of(reply), is_heavy: standing == Standing::Heavy }, standing)
    }

    fn charge(&self, caller: CallerId, principal: Principal, cost: usize) {
        let heavy_hitter = &mut self.admission_queues.heavy_hitter.borrow_mut();
        heavy_hitter.on_work(caller, cost.div_ceil(principal.weight as usize));
    }

    fn is_large(&self, transaction: &Transaction) -> bool {
        transaction.bytes() > self.host.settings.batch_bytes / LARGE_DIVISOR
            || self.needs_chunks(transaction)
    }

    /// Queueing delay does not steer this, since any client can fake it with old read versions.
    async fn pace_commits(&self) -> Infallible {
        let paced = &self.admission_queues.paced;
        loop {
            paced.wait_until(|paced| paced.waiting() > 0).await;
            // This notices the end of a serious backlog, even if no commit comes.
            self.allowance_for_backlog();
            let admission = self.host.directives.read(|directives| directives.admission.clone());
            let now = self.host.runtime.now();
            while let Some((units, mut transaction)) =
                paced.update(|it| it.pop(now, &admission, Duration::ZERO))
            {
                // If it were charged, its next attempt would wait as long, and grow as old.
                if transaction.waited(now) > rate_limiter::WAIT_MAX
                    && self.is_nearly_too_old(&transaction)
                {
                    paced.update(|it| it.refund(units));
                    transaction.answer(&self.host, refused(OVERLOADED));
                    continue;
                }
                transaction.on_paced(now);
                let priority = transaction.priority.min(Priority::Normal);
                self.enqueue(transaction, priority, Standing::Heavy);
            }
            self.host.runtime.sleep(RATE_LIMITER_TICK).await;
        }
    }

    fn start_transactions(&self, count: u32, priority: Priority, reader: Reader) {
        self.charge(
            reader.reply.caller(),
            Principal::of(&reader.reply),
            count as usize * OVERHEAD_BYTES,
        );
        reader.reply.meter().inspect(|it| it.on_wait(self.host.runtime.now() - reader.arrival));
        self.host.metrics.count_started(count as usize, priority == Priority::Batch);
        self.admit_reader(reader);
    }

    pub(super) fn enqueue(&self, transaction: Transaction, priority: Priority, standing: Standing) {
        let bytes_max = self.host.settings.memory(Share::CommitQueue);
        let now = self.host.runtime.now();
        let is_large = priority < Priority::System && self.is_large(&transaction);
        let must_wait = is_large && now < self.admission_queues.small_commits_until.get();
        let queued = match must_wait {
            true => {
                self.admission_queues.large.read(|large| large.iter().map(Transaction::bytes).sum())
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
            self.admission_queues.small_commits_until.set(now + SMALL_COMMITS_RECENT);
        }
        if self.failed.get() {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        } else if !has_room {
            transaction.answer(&self.host, refused(OVERLOADED));
        } else if must_wait {
            self.admission_queues.large.update(|large| large.push_back(transaction));
        } else {
            let goes_first = priority == Priority::System || standing == Standing::Light;
            self.queue.update(|queue| queue.push(transaction, goes_first));
        }
    }

    fn needs_chunks(&self, transaction: &Transaction) -> bool {
        transaction.mutation_bytes() > self.host.settings.chunked_bytes_min
    }

    fn has_disk_for(&self, transaction: &Transaction) -> bool {
        match self.host.directives.read(|directives| directives.admission.space) {
            Space::Enough => true,
            Space::Low => transaction.only_clears(),
            Space::Spent => false,
        }
    }

    /// Feeds the [`QueueingDelay`]. An age is how far the watermark has moved since the read version, so an
    /// idle spell adds nothing. Nor do slow batches: letting in less would not make a slow disk
    /// quicker.
    pub(super) fn observe_ages(&self, batch: &[Transaction]) {
        let (watermark, slowness) = (
            self.watermark.get().version,
            self.queue.read(Queue::slowness).saturating_sub(SLOWNESS_OF_LOAD),
        );
        let normal =
            batch.iter().filter(|t| t.priority == Priority::Normal && t.arrival().is_some());
        let mut ages: Vec<_> = normal
            .filter_map(|t| Some(watermark.time_since(t.attempt?.1).saturating_sub(slowness)))
            .collect();
        let is_unloaded = !self.host.directives.read(|directives| directives.admission.is_crowded)
            && !self.admission_queues.rate_limiters.read(|[batch, _]| batch.uses_headroom());
        self.admission_queues.queueing_delay.borrow_mut().observe(
            &mut ages,
            is_unloaded,
            self.host.runtime.now(),
        );
    }

    /// Admits waiting requests, as their time comes.
    pub(super) async fn drive_admission_queues(self: &Rc<Self>) -> Infallible {
        let lanes = race(
            self.space_out_large_commits(Lane::First),
            self.space_out_large_commits(Lane::Spare),
        );
        race(self.drive_rate_limiters(), seldom(race(lanes, self.pace_commits()))).await
    }

    /// Refuses every waiting request, once the proxy has failed.
    pub(super) fn clear_admission_queues(&self) {
        let readers: Vec<_> = self
            .admission_queues
            .rate_limiters
            .update(|v| v.iter_mut().flat_map(RateLimiter::drain).collect());
        readers.into_iter().for_each(|reader| reader.reply.send(&Err(Refusal::Unavailable)));
        let AdmissionQueues { paced, large, .. } = &self.admission_queues;
        let paced = paced.update(|it| Vec::from_iter(it.drain()));
        for transaction in paced.into_iter().chain(large.update(std::mem::take)) {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
    }

    async fn drive_rate_limiters(&self) -> Infallible {
        loop {
            self.admission_queues
                .rate_limiters
                .wait_until(|rate_limiters| rate_limiters.iter().any(|v| v.waiting() > 0))
                .await;
            self.host.runtime.sleep(RATE_LIMITER_TICK).await;
            self.admit_waiting_readers();
        }
    }

    fn admit_waiting_readers(&self) {
        let (now, admission) =
            (self.host.runtime.now(), self.host.directives.read(|o| o.admission.clone()));
        let queueing_delay = self.admission_queues.queueing_delay.borrow().get(now);
        self.admission_queues.rate_limiters.update(|rate_limiters| {
            for (priority, rate_limiter) in PRIORITIES.into_iter().zip(rate_limiters) {
                while let Some((transactions, reader)) =
                    rate_limiter.pop(now, &admission, queueing_delay)
                {
                    self.start_transactions(transactions, priority, reader);
                }
            }
        });
    }

    /// A payload of a large commit has taken this `time` to commit.
    pub(super) fn on_large_payload(&self, time: Duration) {
        let AdmissionQueues { has_headroom, held_up, .. } = &self.admission_queues;
        has_headroom.set(time <= PROMPT_PAYLOAD && !self.is_strained());
        held_up.update(|total| total + time.saturating_sub(HARMLESS_PAYLOAD));
    }

    /// Whether there is a backlog, or transactions of normal priority wait to start.
    fn is_strained(&self) -> bool {
        self.host.directives.read(|directives| !directives.admission.backlog.is_zero())
            || self.admission_queues.rate_limiters.read(|[_, normal]| normal.waiting() > 0)
    }

    async fn space_out_large_commits(self: &Rc<Self>, lane: Lane) -> Infallible {
        let (runtime, AdmissionQueues { large, has_headroom, held_up, .. }) =
            (&self.host.runtime, &self.admission_queues);
        let is_costly = |it: &Transaction| it.cost() - it.bytes() > HARMLESS_COST_MAX;
        let is_next = |line: &VecDeque<_>| {
            line.front().is_some_and(|it| lane == Lane::First || !is_costly(it))
        };
        loop {
            large.wait_until(is_next).await;
            if lane == Lane::Spare && !has_headroom.get() {
                has_headroom.wait_until(|it| *it).await;
                continue;
            }
            let mut transaction = large.update(VecDeque::pop_front).expect("not empty");
            if self.is_nearly_too_old(&transaction) && !large.read(VecDeque::is_empty) {
                probe("proxy: passed over a large commit that had grown old");
                transaction.answer(&self.host, refused(OVERLOADED));
                continue;
            }
            probe("proxy: spaced out a large commit");
            let (began, answered) = (runtime.now(), transaction.hold_back());
            let (held_up_before, is_costly) = (held_up.get(), is_costly(&transaction));
            if self.needs_chunks(&transaction) {
                self.tasks.spawn(self.clone().commit_in_chunks(transaction));
                answered.await;
            } else {
                self.queue.update(|queue| queue.push(transaction, false));
                answered.await;
                self.on_large_payload(runtime.now() - began);
            }
            let harm = if is_costly || self.is_strained() {
                runtime.now() - began
            } else {
                held_up.get() - held_up_before
            };
            let (ended, rest) = (runtime.now(), (harm * REST_FACTOR).min(REST_MAX));
            let end = || ended + if self.is_strained() { REST_MAX } else { rest };
            while let left =
                end().min(self.admission_queues.small_commits_until.get()) - runtime.now()
                && !left.is_zero()
            {
                runtime.sleep(left.min(BACKLOG_POLL)).await;
            }
        }
    }

    /// Whether a large transaction may be too old before it is checked. It would take its time and
    /// its pause all the same, those behind it would grow as old, and none would ever commit.
    fn is_nearly_too_old(&self, transaction: &Transaction) -> bool {
        let settings = &self.host.settings;
        let age_max = settings.window_versions - settings.chunked_versions_max();
        transaction
            .attempt
            .is_some_and(|(_, read)| self.watermark.get().version.since(read) > age_max)
    }
}

/// As how many units a paced commit counts in a serious backlog, when `proxies` share the trickle.
fn trickle_units(cost: usize, proxies: usize) -> usize {
    let units_max = (rate_limiter::RATE_MIN * SHUT_MAX.as_secs_f64()) as usize;
    (cost * proxies).div_ceil(ORDINARY_COST).min(units_max) * (ORDINARY_COST / OVERHEAD_BYTES)
}

/// Only nodes and operators may have system priority.
pub fn permitted(priority: Priority, trust: Trust) -> Priority {
    if trust == Trust::Client { priority.min(Priority::Normal) } else { priority }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct OneProxy {
        queues: AdmissionQueues,
        proxies: usize,
        space: Space,
        now: Instant,
    }

    impl OneProxy {
        fn of(proxies: usize) -> Self {
            let now = Instant::default();
            Self { queues: AdmissionQueues::new(now), proxies, space: Space::Enough, now }
        }

        /// How many commits of `cost` pass, of 50 a second. One that must wait is withdrawn.
        fn passed(&mut self, cost: usize, backlog_millis: u64, seconds: u32) -> usize {
            let (backlog, space) = (Duration::from_millis(backlog_millis), self.space);
            // The controller reports every backlog as crowded.
            let admission = Admission { backlog, space, is_crowded: true, ..Admission::default() };
            let principal = Principal { id: ledgerline_runtime::ClientId(1), weight: 1 };
            let flow = Flow { principal, is_heavy: false };
            let units = trickle_units(cost, self.proxies) as u32;
            let passes = |_: &u32| {
                self.now = self.now + Duration::from_millis(20);
                cost <= self.queues.allowance(&admission, || self.now)
                    || self.queues.paced.update(|paced| {
                        assert!(paced.push(flow, units, Transaction::fence(&[]).0).is_ok());
                        let passed = paced.pop(self.now, &admission, Duration::ZERO);
                        paced.drain().for_each(drop);
                        passed.is_some()
                    })
            };
            (0..50 * seconds).filter(passes).count()
        }
    }

    const LARGE: usize = 10 << 20;

    #[test]
    fn a_lasting_backlog_stops_no_small_commit_and_no_large_one_for_ever() {
        let mut proxy = OneProxy::of(6);
        assert_eq!(proxy.passed(LARGE, 200, 1), 50);
        assert_eq!([LARGE, 1000].map(|cost| proxy.passed(cost, 300, 1)), [0, 50]);
        assert_eq!(proxy.passed(LARGE, 200, 2), 0, "it opened before reads are served");
        for _ in 0..3 {
            assert_eq!([1, 7].map(|seconds| proxy.passed(LARGE, 5000, seconds)), [1, 0]);
        }
        assert_eq!([0, 200].map(|backlog| proxy.passed(LARGE, backlog, 1)), [50, 50]);
    }

    #[test]
    fn a_megabyte_a_second_trickles_through_a_backlog_and_small_commits_all_pass() {
        assert_eq!(OneProxy::of(2).passed(50_000, 200, 10), 500);
        for (cost, backlog) in [(50_000, 600), (100_000, 300)] {
            let mut proxy = OneProxy::of(2);
            assert_eq!(proxy.passed(cost, backlog, 4), 0);
            let rate = 2 * cost * proxy.passed(cost, backlog, 10) / 10;
            assert!((700_000..=1_000_000).contains(&rate), "{rate} bytes a second");
            assert_eq!(proxy.passed(4000, backlog, 10), 500);
        }
    }

    #[test]
    fn large_clears_pass_while_a_disk_is_full() {
        let mut proxy = OneProxy::of(6);
        for (space, passed) in [(Space::Low, 50), (Space::Enough, 0), (Space::Low, 50)] {
            proxy.space = space;
            assert_eq!(proxy.passed(LARGE, 1000, 1), passed);
        }
    }
}
