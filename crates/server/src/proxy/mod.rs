//! The proxy: the clients' door to one generation's pipeline.
//!
//! It hands out read versions ([`read_version`]), gathers commits into batches and sees each
//! through the resolvers and logs ([`commit`]), and finds out what became of commits whose answer
//! was lost ([`resolve`]).
//!
//! A proxy never retries. The first thing that goes wrong *fails* it: it complains to the
//! controller, refuses new work, and waits for the next generation, whose record tells which of its
//! batches survived.

mod commit;
mod laggard;
mod read_version;
mod resolve;
mod transaction;

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    fmt::Display,
    rc::Rc,
    time::Duration,
};

use ledgerline_protocol::{
    Generation, GenerationId, Mark, Trust,
    messages::proxy::{Abort, Commit, CommitOutcome, GetReadVersion, Priority, Refusal},
};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::{Signal, Tasks, race};

pub use self::transaction::validate;
use self::{laggard::Laggards, transaction::Transaction};
use crate::{complaint::Complainer, host::Host};

/// The share of the node's memory that waiting commits may take.
const QUEUE_MEMORY_DIVISOR: u64 = 16;
const OVERLOADED: Refusal = Refusal::Overloaded { retry_after: Duration::from_millis(50) };

pub struct Proxy {
    host: Rc<Host>,
    /// The node's own, because batches in flight outlive the generation.
    tasks: Tasks,
    generation: Generation,
    complainer: Complainer,
    sequencer: Peer,
    resolvers: Vec<Peer>,
    log_teams: Vec<Vec<Peer>>,
    failed: Signal<bool>,
    /// The highest that the sequencer has told this proxy of.
    watermark: Cell<Mark>,
    readers: Signal<Vec<Responder<GetReadVersion>>>,
    /// How many transactions the readers that are not in a round yet stand for.
    starting: Cell<u32>,
    queue: Signal<Queue>,
    laggards: RefCell<Laggards>,
}

/// The commits that wait for a batch.
#[derive(Default)]
struct Queue {
    transactions: VecDeque<Transaction>,
    bytes: usize,
    /// One of them holds a turn at a hot range.
    is_urgent: bool,
    batches_in_flight: usize,
}

/// The proxy has failed, and has already complained.
struct Failed;

impl Proxy {
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation) -> Rc<Self> {
        let peer = |process: &ledgerline_protocol::Process| host.rpc.peer(&process.address);
        let teams = generation.logs.teams.iter();
        let this = Rc::new(Self {
            tasks: tasks.clone(),
            generation: generation.clone(),
            complainer: Complainer { host: host.clone(), generation: generation.id() },
            sequencer: peer(&generation.sequencer),
            resolvers: generation.resolvers.iter().map(|seat| peer(&seat.process)).collect(),
            log_teams: teams.map(|team| team.iter().map(peer).collect()).collect(),
            failed: Signal::new(false),
            watermark: generation.logs.opening.into(),
            readers: Signal::default(),
            starting: Cell::default(),
            queue: Signal::default(),
            laggards: RefCell::default(),
            host,
        });
        tasks.spawn(this.clone().run());
        this
    }

    async fn run(self: Rc<Self>) {
        let work = race(self.serve_read_versions(), self.form_batches());
        race(
            race(self.host.superseded(self.id()), self.failed.wait_until(|failed| *failed)),
            async {
                let Err(Failed) = work.await;
            },
        )
        .await;
        self.failed.set(true);
        for reader in self.readers.update(std::mem::take) {
            reader.send(&Err(Refusal::Unavailable));
        }
        for transaction in self.queue.update(|queue| std::mem::take(&mut queue.transactions)) {
            transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
    }

    pub fn on_get_read_version(&self, request: GetReadVersion, reply: Responder<GetReadVersion>) {
        let pressure = self.host.orders.read(|orders| orders.admission.pressure);
        let admitted = match permitted(request.priority, reply.trust()) {
            Priority::System => true,
            _ if pressure == 0.0 => true,
            Priority::Normal => self.host.runtime.random_fraction() >= pressure.min(0.95).into(),
            Priority::Batch => false,
        };
        if self.failed.get() {
            reply.send(&Err(Refusal::Unavailable));
        } else if admitted {
            self.starting.update(|starting| starting.saturating_add(request.transactions));
            self.readers.update(|readers| readers.push(reply));
        } else {
            reply.send(&Err(OVERLOADED));
        }
    }

    pub fn on_commit(&self, commit: Commit, reply: Responder<Commit>) {
        if let Err(reason) = validate(&commit, reply.trust()) {
            return reply.send(&CommitOutcome::NotCommitted(Abort::Invalid(reason)));
        }
        let priority = permitted(commit.priority, reply.trust());
        self.enqueue(Transaction::of_client(commit, reply, self.host.runtime.now()), priority);
    }

    fn enqueue(&self, transaction: Transaction, priority: Priority) {
        let bytes_max = (self.host.settings.memory_bytes / QUEUE_MEMORY_DIVISOR) as usize;
        let queued = self.queue.read(|queue| queue.bytes);
        let stopped = self.host.orders.read(|orders| orders.admission.pressure >= 1.0);
        let admitted = match priority {
            Priority::System => queued < 2 * bytes_max,
            Priority::Normal => queued < bytes_max && !stopped,
            Priority::Batch => queued < bytes_max / 4 && !stopped,
        };
        if self.failed.get() {
            return transaction.answer(&self.host, refused(Refusal::Unavailable));
        } else if !admitted {
            return transaction.answer(&self.host, refused(OVERLOADED));
        }
        self.queue.update(|queue| {
            queue.bytes += transaction.bytes();
            queue.is_urgent |= transaction.holds_turn;
            match priority {
                Priority::System => queue.transactions.push_front(transaction),
                _ => queue.transactions.push_back(transaction),
            }
        });
    }

    pub fn queues(&self) -> [(&'static str, usize); 3] {
        let (commits, batches) = self.queue.read(|q| (q.transactions.len(), q.batches_in_flight));
        let readers = self.readers.read(Vec::len);
        [("proxy_commits", commits), ("proxy_batches", batches), ("proxy_read_versions", readers)]
    }

    fn id(&self) -> GenerationId {
        self.generation.id()
    }

    /// Waits for `peer`'s `reply`, complaining if it is late, and failing the proxy if it is bad.
    async fn expect<T, E: Display>(
        &self,
        peer: &Peer,
        role: &'static str,
        patiences: f32,
        reply: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Failed> {
        let late = format_args!("keeps a proxy waiting, as {role}");
        let reply = self.complainer.watch(peer.address(), late, patiences, reply).await;
        reply.map_err(|error| self.fail(peer, format!("{error}, as {role}")))
    }

    fn fail(&self, accused: &Peer, offence: String) -> Failed {
        if !self.failed.update(|failed| std::mem::replace(failed, true)) {
            let (complainer, accused) = (self.complainer.clone(), accused.address().clone());
            tracing::debug!(generation = %self.id(), %accused, offence, "proxy has failed");
            self.tasks.spawn(async move {
                let over = complainer.host.superseded(complainer.generation);
                race(over, async { match complainer.insist(&accused, &offence).await {} }).await;
            });
        }
        Failed
    }
}

fn permitted(priority: Priority, trust: Trust) -> Priority {
    if trust == Trust::Client { priority.min(Priority::Normal) } else { priority }
}

fn refused(refusal: Refusal) -> CommitOutcome {
    CommitOutcome::NotCommitted(Abort::Refused(refusal))
}
