//! The sequencer: puts transactions in order, sees each batch through the logs, and owns the watermark.
//!
//! Whatever has a number is waited for by everything after it. So a transaction gets one only when nothing is left for
//! its proxy or the resolvers to do: three logs hold its mutations, and it has all its verdicts. Neither its mutations
//! nor its conflict ranges come here, only a few bytes for each payload ([`pending`]). The [`referee`] settles what the
//! resolvers have left to the order, and they learn the outcome from [`cuts`]. The first three logs of each team to
//! sync are enough ([`round`]). So a slow proxy delays only its own clients, a slow resolver only those of its keys, and
//! a slow log nobody. With many teams, a round goes only to the [`order_team`].
//!
//! The sequencer also lends the proxies room for large payloads ([`loans`]), and moves key ranges between
//! [`resolvers`]. That of a standby [`follow`]s the primary.
//!
//! Invariants:
//!
//! - Batch numbers have no gaps, and versions rise with them. A transaction is in at most one batch.
//! - The watermark is the last batch such that it and all before it are durable on three logs, whole or in parts.
//!   Nothing above it is acknowledged, read or delivered to storage, so no recovery ever has to
//!   take anything back.

mod cuts;
mod follow;
mod loans;
mod order_team;
mod own_payloads;
mod pending;
mod referee;
mod resolvers;
mod round;
mod sums;

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
    time::Duration,
};

use ledgerline_host::{
    Host,
    health::{Complainer, Laggards},
    memory::Share,
    pacing::rounds,
};
use ledgerline_protocol::{
    Address, BatchId, Generation, GenerationId, LogSet, Process, ResolverPartition, Version,
    Versionstamp,
    limits::{ROLES_MAX, UNCONFIRMED_BATCHES_MAX},
    messages::{
        log::{Advance, Marks},
        sequencer::{AdvanceVersion, FollowWatermark, GetWatermark, Order, Ordered, Part},
    },
    routing::Routing,
    version_line,
};
use ledgerline_rpc::{Feed, Peer, Responder};
use ledgerline_runtime::{Instant, Pacer, Signal, Tasks, provoke};

pub use self::referee::Referee;
use self::{
    cuts::CutHistory,
    loans::Loans,
    order_team::Unfiled,
    pending::{Pending, Request},
};

/// An idle cluster still commits, to keep versions moving and to notice faults.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// An empty batch takes a block of each log. While the logs save their last room, such batches follow
/// a commit only for this many windows, in which storage makes it durable.
const SETTLING_WINDOWS: u64 = 3;
/// Bounds the batches that a recovery must copy. The proxies bound their bytes.
const ROUNDS_IN_FLIGHT_MAX: usize = 32;
// A round has one batch for each team, or at a standby those of one shipment, which are fewer.
const _: () = assert!((ROUNDS_IN_FLIGHT_MAX * ROLES_MAX) as u64 <= UNCONFIRMED_BATCHES_MAX);
/// A batch takes no more payloads once it has the bytes of so many full ones.
const FULL_PAYLOADS_IN_A_BATCH: usize = 4;
/// While cuts are less than this far apart, the watermark goes to the order team with the next one.
const CUTS_FREQUENT: Duration = Duration::from_millis(20);

pub struct Sequencer {
    host: Rc<Host>,
    tasks: Tasks,
    logs: LogSet,
    complainer: Complainer,
    routing: Signal<Routing>,
    /// The map for the next round, whose resolvers have all answered.
    next_map: RefCell<Option<Vec<ResolverPartition>>>,
    /// The past maps up to the one that ends here are dropped early.
    past_given_up: Cell<Option<Version>>,
    referee: RefCell<Referee>,
    cuts: Signal<CutHistory>,
    /// What has been decided since the last cut.
    next_cut: RefCell<Vec<(Versionstamp, Part)>>,
    teams: Vec<Vec<Peer>>,
    /// By each log of each team.
    batches_appended: Vec<Vec<Cell<u64>>>,
    pending: Signal<Pending<Responder<Order>>>,
    loans: Loans,
    /// The rounds above the watermark, oldest first.
    in_flight: Signal<VecDeque<InFlight>>,
    watermark: Signal<BatchId>,
    filed: Signal<BatchId>,
    unfiled: Signal<Unfiled>,
    /// The highest watermark that the logs have been sent.
    announced: Cell<BatchId>,
    /// When a cut last went to the order team.
    last_cut: Cell<Instant>,
    /// The least version to give out, in a new cluster or if an operator has asked for a leap.
    version_min: Cell<Version>,
    laggards: RefCell<Laggards>,
    /// The first node to have made this generation unfit to go on, and how.
    fault: Signal<Option<(Address, String)>>,
}

struct InFlight {
    /// Its last batch.
    end: BatchId,
    /// Set once all its batches are durable.
    answers: Option<Vec<Answer>>,
}

/// What a proxy is told once its payload's batch is committed.
struct Answer {
    reply: Responder<Order>,
    ordered: Ordered,
    durable_since: Instant,
}

impl Sequencer {
    /// `revision` is that of the cluster state which has `generation`.
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation, revision: u64) -> Rc<Self> {
        let peer = |process: &Process| host.rpc.peer(&process.address);
        let logs = generation.logs.clone();
        let batch_bytes = FULL_PAYLOADS_IN_A_BATCH * host.settings.batch_bytes;
        let pending = Pending::new(logs.batch_teams().len(), batch_bytes);
        let routing = Routing::first(revision, generation.resolvers.clone(), logs.opening.version);
        let version_min = match logs.opening {
            BatchId::ORIGIN => version_line::first_version(host.runtime.unix_time()),
            _ => Version(0),
        };
        let this = Rc::new(Self {
            tasks: tasks.clone(),
            complainer: Complainer { host: host.clone(), generation: generation.id() },
            routing: Signal::new(routing),
            next_map: RefCell::default(),
            past_given_up: Cell::default(),
            referee: Referee::new(host.settings.window_versions, host.settings.memory(Share::Sums))
                .into(),
            cuts: Signal::default(),
            next_cut: RefCell::default(),
            teams: logs.teams.iter().map(|team| team.iter().map(peer).collect()).collect(),
            batches_appended: logs.teams.iter().map(|it| vec![Cell::default(); it.len()]).collect(),
            pending: Signal::new(pending),
            loans: Loans::default(),
            in_flight: Signal::default(),
            watermark: Signal::new(logs.opening),
            filed: Signal::new(logs.opening),
            unfiled: Signal::default(),
            announced: logs.opening.into(),
            last_cut: Cell::default(),
            version_min: version_min.into(),
            laggards: Laggards::new(
                logs.teams.iter().flatten().map(|log| &log.address),
                IDLE_INTERVAL,
            )
            .into(),
            fault: Signal::default(),
            logs,
            host,
        });
        tasks.spawn(this.clone().follow_maps());
        match this.host.site().filter(|site| site.is_standby()) {
            Some(site) => tasks.spawn(this.clone().follow_primary(site)),
            None => tasks.spawn(this.clone().begin_rounds()),
        }
        tasks.spawn(this.clone().file());
        tasks.spawn(this.clone().report_fault());
        this
    }

    pub fn watermark(&self) -> BatchId {
        self.watermark.get()
    }

    pub fn slow_logs(&self) -> Vec<Address> {
        self.laggards.borrow().slow_logs()
    }

    pub fn on_order(&self, order: Order, reply: Responder<Order>) {
        let request = Request { order, reply, arrival: self.host.runtime.now() };
        self.pending.update(|pending| pending.on_order(request));
    }

    pub fn on_advance_version(&self, to: Version, responder: Responder<AdvanceVersion>) {
        self.version_min.update(|old| old.max(to.min(AdvanceVersion::MAX)));
        responder.send(&());
    }

    pub fn on_get_watermark(&self, responder: Responder<GetWatermark>) {
        if !self.logs.has_order_team {
            return responder.send(&self.announce_watermark());
        }
        // Proxies may know of commits before the sequencer does.
        let last = self.in_flight.read(|rounds| rounds.back().map(|round| round.end));
        let (last, filed) = (last.unwrap_or(self.watermark()), self.filed.clone());
        self.tasks.spawn(async move {
            responder.send(&filed.wait_for(|it| Some(*it).filter(|it| *it >= last)).await)
        });
    }

    pub fn on_follow(self: &Rc<Self>, feed: Feed<FollowWatermark>) {
        let this = self.clone();
        self.tasks.spawn(async move {
            loop {
                let sent = this.announce_watermark();
                let advanced = this.watermark.wait_until(|batch_id| *batch_id > sent);
                if feed.send(&sent).await.is_err() || feed.while_open(advanced).await.is_err() {
                    return;
                }
            }
        });
    }

    /// Sends the logs the watermark, so that storage has it before anyone can ask to read at it.
    ///
    /// Under load this waits until somebody is given it, and so shares a write with other messages.
    fn announce_watermark(&self) -> BatchId {
        let watermark = self.watermark.get();
        let goes_with_cut = self.logs.has_order_team
            && !self.in_flight.read(VecDeque::is_empty)
            && self.host.runtime.now() - self.last_cut.get() < CUTS_FREQUENT;
        if !goes_with_cut && self.announced.replace(watermark) < watermark {
            let advance =
                Advance { generation: self.generation(), marks: self.marks(), decision: None };
            // An order team passes it on.
            let teams = &self.teams[self.logs.order_team().unwrap_or(0)..];
            Peer::notify(teams.iter().flatten(), &advance);
        }
        watermark
    }

    fn marks(&self) -> Marks {
        Marks { watermark: self.watermark(), filed: self.filed.get() }
    }

    /// For a cut that leaves now.
    fn marks_to_send(&self) -> Marks {
        self.last_cut.set(self.host.runtime.now());
        self.announced.set(self.watermark());
        self.marks()
    }

    fn generation(&self) -> GenerationId {
        self.logs.generation
    }

    /// A *round* is one batch for each team, empty or not, so that no team's number is skipped.
    async fn begin_rounds(self: Rc<Self>) {
        let runtime = &self.host.runtime;
        let mut pacer = Pacer::new(runtime, Duration::ZERO);
        let mut clock = VersionClock {
            last: self.logs.opening,
            read: runtime.now(),
            step_max: self.host.settings.window_versions / 8,
        };
        // With a longer pause, the versions of an idle cluster would fall behind the clock.
        let idle_interval = IDLE_INTERVAL.min(Duration::from_micros(clock.step_max));
        let settling = Duration::from_micros(SETTLING_WINDOWS * self.host.settings.window_versions);
        let mut last_payload = runtime.now();
        loop {
            let has_work = |it: &Pending<_>| it.has_ready() || self.next_map.borrow().is_some();
            let ready = runtime.timeout(idle_interval, self.pending.wait_until(has_work));
            if ready.await.is_ok() {
                last_payload = runtime.now();
            } else if runtime.now() - last_payload > settling
                && self.host.directives.read(|directives| directives.admission.is_saving_room)
            {
                continue;
            }
            let load_percent = self.host.directives.read(|directives| directives.load_percent);
            pacer.set_interval(self.round_interval(load_percent));
            // With an order team, each further round costs a message to every proxy from each of its logs.
            let is_due =
                if self.logs.has_order_team { Pending::is_full } else { Pending::is_urgent };
            pacer.wait_unless(self.pending.wait_until(is_due)).await;
            let rounds_max =
                if provoke("sequencer: held a round back") { 1 } else { ROUNDS_IN_FLIGHT_MAX };
            self.in_flight.wait_until(|rounds| rounds.len() < rounds_max).await;
            self.await_room_to_file().await;
            let now = runtime.now();
            self.update_routing(clock.last.version);
            let previous = clock.last.version;
            let teams = self.logs.batch_teams().iter();
            let batch_ids = teams.map(|_| clock.next(now, self.version_min.get()));
            let batches = self.pending.update(|pending| {
                batch_ids
                    .map(|batch_id| match self.ends_gap(batch_id) {
                        true => (batch_id, Vec::new()),
                        false => (batch_id, pending.take(self.logs.team_of(batch_id.number))),
                    })
                    .collect()
            });
            let round = InFlight { end: clock.last, answers: None };
            self.in_flight.update(|rounds| rounds.push_back(round));
            self.tasks.begin(self.commit_round(previous, batches));
        }
    }

    fn round_interval(&self, load_percent: u8) -> Duration {
        let teams = self.logs.batch_teams().len();
        let state = self.host.cluster_state().filter(|_| self.logs.has_order_team);
        match state.as_ref().and_then(|state| state.generation.as_ref()) {
            Some(it) => rounds::with_order_team(teams, it.proxies.len(), load_percent),
            None => rounds::of_sequencer(teams, load_percent),
        }
    }

    /// Takes the watermark as far as it can go, now that the round which ends at `end` is durable.
    fn on_durable(&self, end: BatchId, answers: Vec<Answer>) {
        let committed = self.in_flight.update(|rounds| {
            let round = rounds.iter_mut().find(|round| round.end == end);
            round.expect("a round is in flight until it is durable").answers = Some(answers);
            Vec::from_iter(std::iter::from_fn(|| rounds.pop_front_if(|it| it.answers.is_some())))
        });
        let Some(&InFlight { end: watermark, .. }) = committed.last() else { return };
        assert!(watermark > self.watermark.get(), "the watermark went back");
        self.watermark.set(watermark);
        if !self.logs.has_order_team {
            self.filed.set(watermark);
        }
        if self.in_flight.read(VecDeque::is_empty) {
            self.announce_watermark();
        }
        let now = self.host.runtime.now();
        for answer in committed.into_iter().flat_map(|round| round.answers).flatten() {
            self.host.metrics.stages.watermark.record(now - answer.durable_since);
            assert!(answer.ordered.batch_id <= watermark, "acknowledged an uncommitted batch");
            answer.reply.send(&Ok(answer.ordered));
        }
    }

    fn on_fault(&self, node: &Peer, symptom: String) {
        self.fault.update(|first| _ = first.get_or_insert((node.address().clone(), symptom)));
    }

    async fn report_fault(self: Rc<Self>) {
        let (node, symptom) = self.fault.wait_for(Option::clone).await;
        match self.complainer.repeat(&node, &symptom).await {}
    }
}

/// Gives out versions at the pace of the clock, which no promise rests on.
struct VersionClock {
    last: BatchId,
    read: Instant,
    /// A leap of the clock must not make every transaction too old.
    step_max: u64,
}

impl VersionClock {
    fn next(&mut self, now: Instant, version_min: Version) -> BatchId {
        let elapsed = now - std::mem::replace(&mut self.read, now);
        let step = (elapsed.as_micros() as u64).min(self.step_max).max(1);
        let version = self.last.version.plus(step).max(version_min);
        assert!(version > self.last.version, "versions must rise with numbers");
        self.last = BatchId { number: self.last.number.next(), version };
        self.last
    }
}
