//! The proxy: the clients' entry point to one generation's pipeline.
//!
//! It hands out read versions ([`read_version`]), gathers commits into payloads ([`queue`]) for the
//! logs, the resolvers and the sequencer ([`commit`]), and finds out what became of commits whose answer was lost
//! ([`resolve`]). Under load, [`admission`] decides who waits, and [`large_commits`] are spaced out, or go as
//! [`chunked_commit`].
//!
//! The first thing that goes wrong with the logs or the sequencer *fails* a proxy: it complains to the
//! controller, refuses new work, and answers "unknown" for the commits that are under way.

mod admission;
mod checks;
mod chunked_commit;
mod commit;
mod holders;
mod large_commits;
mod order_team;
mod orders;
mod outcome;
mod pieces;
mod probes;
mod queue;
mod read_version;
mod resolve;
mod room;
mod routes;
mod shares;
mod site;
mod tally;
mod transaction;
mod turn_values;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    convert::Infallible,
    fmt::Display,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ledgerline_host::{
    Host,
    health::Complainer,
    link_speed::LinkTest,
    pacing::rounds::{self, Invitations},
    payload_room::PARTS_OF_A_PROXY_MAX,
};
use ledgerline_protocol::{
    BatchId, Generation, GenerationId,
    limits::ROLES_MAX,
    messages::proxy::{Abort, CommitOutcome, Refusal},
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::{Instant, Pacer, Signal, Tasks, race, seldom};
use tokio::sync::{Mutex, Semaphore};

use self::{
    admission::Admission, large_commits::LargeCommits, queue::Queue, read_version::Readers,
    routes::Routes, transaction::Transaction,
};
pub use self::{
    admission::permitted,
    probes::unlisted_writes,
    resolve::ClientLines,
    shares::{Partitions, split},
    tally::{Ready, Tally},
    transaction::{Inspected, validate},
};

const CONGESTED_CONFIRMATION: Duration = Duration::from_millis(10);

pub struct Proxy {
    host: Rc<Host>,
    /// The node's own, because commits under way are answered after the generation has ended.
    tasks: Tasks,
    generation: GenerationId,
    site: Option<Arc<ledgerline_protocol::site::Site>>,
    /// No other proxy of the generation has this number, or ever had.
    index: usize,
    complainer: Complainer,
    sequencer: Peer,
    routes: Routes,
    /// Those that hold batches.
    log_teams: Vec<Vec<Peer>>,
    order_team: Option<Vec<Peer>>,
    opening: BatchId,
    /// For each log, the connection for [`pieces`], and the line of the payloads that wait for it.
    transfer_lines: Vec<Vec<(Peer, Mutex<()>)>>,
    /// How much of its own part of the [`room`] is taken.
    own_room_used: Signal<usize>,
    /// The parts that it may yet ask the sequencer for.
    borrowable: Arc<Semaphore>,
    /// Whether the last payload that went in pieces, or may have had loans recalled, was slow.
    is_slow: Cell<bool>,
    link_test: LinkTest,
    /// For each team, a bit for each member that had the last payload in time.
    punctual_logs: Vec<Cell<u8>>,
    /// The payloads that wait for three logs' word: the team of each, by its sequence number.
    awaiting_holders: RefCell<BTreeMap<u64, usize>>,
    /// How many have begun.
    rounds: Signal<u64>,
    /// An order waits for the next round.
    is_round_wanted: Signal<bool>,
    /// How many rounds have gone to the logs.
    teams_asked: Cell<usize>,
    failed: Signal<bool>,
    /// The highest that this proxy knows of.
    watermark: Signal<BatchId>,
    /// It has heard of one.
    is_informed: Cell<bool>,
    admission: Admission,
    large_commits: LargeCommits,
    resolve_lines: ClientLines,
    fence_line: resolve::ResolveLine,
    readers: Signal<Readers>,
    /// Those who ask the logs themselves.
    confirming_readers: Signal<Readers>,
    invitations: RefCell<Invitations>,
    queue: Signal<Queue>,
    /// When the last payload was committed, or else when the proxy started.
    last_committed: Cell<Instant>,
    last_commit_wait: Cell<Duration>,
    /// How long the last round of read versions took.
    last_confirmation: Cell<Duration>,
    next_sample: Cell<Instant>,
}

/// The proxy has failed, and has already complained.
struct Failed;

impl Proxy {
    /// It has this `place` among the proxies in the cluster state of `revision`.
    pub fn start(
        host: Rc<Host>,
        tasks: Tasks,
        generation: &Generation,
        revision: u64,
        place: usize,
    ) -> Rc<Self> {
        let peer = |process: &ledgerline_protocol::Process| host.rpc.peer(&process.address);
        let logs = &generation.logs;
        let (teams, bulk) = (logs.batch_teams().iter(), host.rpc.separate());
        let this = Rc::new(Self {
            tasks: tasks.clone(),
            generation: generation.id(),
            site: host.site(),
            index: revision as usize * ROLES_MAX + place,
            complainer: Complainer { host: host.clone(), generation: generation.id() },
            sequencer: peer(&generation.sequencer),
            routes: Routes::new(&host, generation, revision),
            transfer_lines: teams
                .clone()
                .map(|it| it.iter().map(|log| (bulk.peer(&log.address), Mutex::new(()))).collect())
                .collect(),
            log_teams: teams.map(|team| team.iter().map(peer).collect()).collect(),
            order_team: logs.order_team().map(|team| logs.teams[team].iter().map(peer).collect()),
            opening: logs.opening,
            own_room_used: Signal::default(),
            borrowable: Semaphore::new(PARTS_OF_A_PROXY_MAX as usize).into(),
            is_slow: Cell::default(),
            link_test: LinkTest::default(),
            punctual_logs: vec![Cell::new(u8::MAX); logs.batch_teams().len()],
            awaiting_holders: RefCell::default(),
            rounds: Signal::default(),
            is_round_wanted: Signal::default(),
            teams_asked: Cell::default(),
            failed: Signal::new(false),
            watermark: Signal::new(logs.opening),
            is_informed: Cell::default(),
            resolve_lines: ClientLines::new(resolve::RESOLVES_AT_ONCE),
            fence_line: Default::default(),
            admission: Admission::default(),
            large_commits: LargeCommits::default(),
            readers: Signal::default(),
            confirming_readers: Signal::default(),
            invitations: RefCell::default(),
            queue: Signal::default(),
            last_committed: host.runtime.now().into(),
            last_commit_wait: Cell::default(),
            last_confirmation: Cell::default(),
            next_sample: Cell::default(),
            host,
        });
        tasks.spawn(this.clone().run());
        this
    }

    async fn run(self: Rc<Self>) {
        let work = async {
            let rounds = race(seldom(self.serve_confirming_readers()), seldom(self.begin_rounds()));
            let routes = race(self.follow_routes(), self.follow_routing());
            let rounds = race(rounds, seldom(self.follow_order_team()));
            let admission = race(seldom(self.serve_gates()), seldom(self.serve_large_commits()));
            let upkeep = race(admission, seldom(routes));
            match race(rounds, upkeep).await {}
        };
        let failed = self.failed.wait_until(|failed| *failed);
        let over = self.host.dismissed_or_superseded(&self.host.info.process, self.id());
        race(seldom(race(over, failed)), work).await;
        self.failed.set(true);
        self.clear_admission_queues();
        let lines = [&self.readers, &self.confirming_readers].into_iter();
        for reader in lines.flat_map(|line| line.update(|it| std::mem::take(&mut it.waiting))) {
            reader.reply.send(&Err(Refusal::Unavailable));
        }
        for transaction in self.queue.update(Queue::take_all) {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
    }

    /// A round takes the read versions, the commits and the orders that wait, so that all share their writes to
    /// the other roles.
    async fn begin_rounds(self: &Rc<Self>) -> Infallible {
        let mut pacer = Pacer::new(&self.host.runtime, Duration::ZERO);
        loop {
            let full_bytes = self.host.settings.batch_bytes.min(self.payload_bytes_max());
            let commits = self.queue.wait_until(|queue| queue.can_send(full_bytes));
            let orders = self.is_round_wanted.wait_until(|is_wanted| *is_wanted);
            race(self.readers.wait_until(Readers::can_begin_round), race(commits, orders)).await;
            let load_percent = self.host.directives.read(|directives| directives.load_percent);
            pacer.set_interval(rounds::of_proxy(self.routes.proxies.get(), load_percent));
            pacer.stretch_to(self.stretched_interval());
            pacer.wait_unless(self.queue.wait_until(|queue| queue.must_send(full_bytes))).await;
            // First, so that the orders are queued before anything is written.
            self.is_round_wanted.set(false);
            self.rounds.update(|rounds| *rounds += 1);
            let has_readers = self.readers.read(Readers::can_begin_round);
            let has_commits = self.queue.read(|queue| queue.can_send(full_bytes));
            self.teams_asked.update(|count| count + usize::from(has_readers || has_commits));
            if has_readers {
                self.tasks.spawn(self.serve_readers(Some(self.team_in_turn())));
            }
            if has_commits {
                let transactions = self.queue.update(|queue| queue.take(full_bytes));
                self.tasks.begin(self.clone().commit(transactions));
            }
        }
    }

    fn stretched_interval(&self) -> Duration {
        rounds::stretched(self.queue.read(Queue::transactions_under_way))
    }

    /// Returns the count of rounds so far.
    fn ask_for_round(&self) -> u64 {
        self.is_round_wanted.set(true);
        self.rounds.get()
    }

    /// It is the only proxy, and shares the sequencer's process.
    fn is_lone(&self) -> bool {
        self.routes.proxies.get() == 1 && self.sequencer.address() == self.host.address()
    }

    /// How long the oldest commit that waits for a payload has done so, now or when last asked,
    /// whichever is less: one slow sync is no backlog. Nor is what the next payload will clear,
    /// however long commits take: letting in less would not make them quicker.
    pub fn commit_wait(&self) -> Duration {
        let oldest = self.queue.read(|queue| {
            let waiting = queue.transactions.iter().filter(|t| !t.holds_turn);
            let is_backlog = queue.bytes > self.host.settings.batch_bytes;
            waiting.filter_map(Transaction::arrival).next().filter(|_| is_backlog)
        });
        let wait = oldest.map_or(Duration::ZERO, |arrival| self.host.runtime.now() - arrival);
        wait.min(self.last_commit_wait.replace(wait))
    }

    /// Whether it has lately kept transactions of normal priority waiting, for most of the time.
    pub fn has_held_back(&self) -> bool {
        self.admission.has_held_back(self.host.runtime.now())
    }

    /// The least load that its node should report, from 0 to 1, since a thread with time may have a
    /// full network. A full load brings a second proxy, and half of one keeps it.
    ///
    /// Confirmations need no disk, but queue behind the payloads on their way to the logs. With
    /// several proxies, slow ones may as well be the fault of the sequencer or the logs.
    pub fn network_load(&self) -> f32 {
        let is_sending =
            self.queue.read(Queue::bytes_in_flight) > self.host.settings.batch_bytes / 2;
        let is_slow = self.last_confirmation.get() > CONGESTED_CONFIRMATION;
        match is_sending {
            true if is_slow && self.routes.proxies.get() == 1 => 1.0,
            true => 0.5,
            false => 0.0,
        }
    }

    pub fn queues(&self) -> [(&'static str, usize); 3] {
        let (commits, payloads) =
            self.queue.read(|q| (q.transactions.len(), q.payloads_in_flight()));
        let readers = self.readers.read(|readers| readers.waiting.len()) + self.admission.waiting();
        [("proxy_commits", commits), ("proxy_payloads", payloads), ("proxy_read_versions", readers)]
    }

    fn id(&self) -> GenerationId {
        self.generation
    }

    /// The team that this round's messages go to. With an order team, no commit waits for a team that it was not sent
    /// to. So the turn then passes on to one that owes the fewest answers.
    fn team_in_turn(&self) -> usize {
        let (first, count) = (self.index + self.teams_asked.get(), self.log_teams.len());
        let awaiting = self.awaiting_holders.borrow();
        let owed = |team: &usize| awaiting.values().filter(|other| *other == team).count();
        let teams = (first..first + count).map(|team| team % count);
        self.order_team.as_ref().and_then(|_| teams.min_by_key(owed)).unwrap_or(first % count)
    }

    fn raise_watermark(&self, watermark: BatchId) {
        if watermark > self.watermark.get() {
            self.watermark.set(watermark);
        }
        self.is_informed.set(true);
    }

    async fn unless_failed<T>(
        &self,
        work: impl Future<Output = Result<T, Failed>>,
    ) -> Result<T, Failed> {
        race(work, async {
            self.failed.wait_until(|failed| *failed).await;
            Err(Failed)
        })
        .await
    }

    /// Waits for `peer`'s `reply`, complaining if it is late, and failing the proxy if it is bad.
    async fn expect<T, E: Display>(
        &self,
        peer: &Peer,
        role: &'static str,
        timeouts: f32,
        reply: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Failed> {
        let late = format_args!("keeps a proxy waiting, as {role}");
        let (done, reached) = (|| self.watermark.get().number.0, || peer.requests_reached());
        let late = self.complainer.watch_queue(peer.address(), late, timeouts, done, reached);
        let reply = race(reply, async { match late.await {} }).await;
        reply.map_err(|error| self.fail(peer, format!("{error}, as {role}")))
    }

    fn fail(&self, accused: &Peer, symptom: String) -> Failed {
        if !self.failed.update(|failed| std::mem::replace(failed, true)) {
            let (complainer, accused) = (self.complainer.clone(), accused.address().clone());
            tracing::debug!(generation = %self.id(), %accused, symptom, "proxy has failed");
            self.tasks.spawn(async move {
                let Complainer { host, generation } = &complainer;
                let over = host.dismissed_or_superseded(&host.info.process, *generation);
                race(over, async { match complainer.repeat(&accused, &symptom).await {} }).await;
            });
        }
        Failed
    }
}

fn refused(refusal: Refusal) -> CommitOutcome {
    CommitOutcome::NotCommitted(Abort::Refused(refusal))
}
