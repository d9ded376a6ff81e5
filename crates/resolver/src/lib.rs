//! The resolver: refuses each transaction that read something which was written after its read
//! version.
//!
//! Proxies send their shares straight here, and each is answered on arrival, before it has a place in the order
//! ([`validator`]). A transaction that passes is one of the [`candidates`] until a *cut* from the sequencer tells its
//! outcome. If it commits, its writes then enter the [`history`]. Where two candidates clash, the resolver only names
//! the *race*, and the sequencer settles it by the order. So nobody waits for a candidate whose proxy has stalled, and
//! nothing waits for a resolver but the transactions with its keys.
//!
//! The resolver keeps nothing on disk. A new generation's resolvers start with no history, and refuse every read version
//! from before the generation's opening. With several, each sees only its own keys. Which those are may change from
//! one cut to the next: see [`ledgerline_protocol::routing`].

mod candidates;
mod checker;
mod directory;
mod fairness;
mod history;
mod intervals;
mod lines;
mod lists;
mod meter;
mod probes;
mod range_index;
mod reservations;
#[cfg(test)]
mod tests;
mod turns;
mod validator;
mod values;
mod writes;

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

pub use checker::Checker;
use fairness::Penalties;
use ledgerline_host::Host;
use ledgerline_host::memory::Share;
use ledgerline_protocol::{
    Generation, GenerationId, Key, Version,
    messages::{
        resolver::{AwaitCut, CheckShare},
        sequencer::{Cuts, FollowCuts},
    },
    routing::Duty,
    status::ResolverReport,
};
use ledgerline_rpc::{CallerId, Peer, Responder};
use ledgerline_runtime::{ClientId, Signal, Tasks, race};
use lines::Lines;
use meter::Meter;
use probes::Prover;
use reservations::Reservations;
use turns::Horizon;
pub use validator::Validator;
use values::ValuesLeft;

const REPORT_PERIOD: Duration = Duration::from_secs(1);
const REFOLLOW_DELAY: Duration = Duration::from_millis(10);

pub struct Resolver {
    host: Rc<Host>,
    tasks: Tasks,
    generation: GenerationId,
    sequencer: Peer,
    state: RefCell<State>,
    /// How many cuts it has had.
    cuts: Signal<u64>,
    horizon: Signal<Horizon>,
    prover: Prover,
    lines: Lines,
    reservations: Reservations,
    connections: Penalties<CallerId>,
    clients: Penalties<ClientId>,
    /// For the time that claims in several lines have kept one of those idle.
    idling: Penalties<ClientId>,
    /// How long a turn's version has lately taken to commit.
    commit_time: Cell<Duration>,
    report: RefCell<ResolverReport>,
}

struct State {
    duty: Duty,
    validator: Validator,
    meter: Meter,
    values: ValuesLeft,
}

impl Resolver {
    /// It vouches for no keys until a cut brings its duty.
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation) -> Rc<Self> {
        let (opening, settings) = (generation.logs.opening.version, &host.settings);
        let history_bytes_max = settings.memory(Share::Resolver) as u64;
        let checker = Checker::new(opening, settings.window_versions, history_bytes_max);
        let state = State {
            duty: Duty::default(),
            validator: Validator::new(checker.listing_from(settings.list_bytes_min)),
            meter: Meter::new(Key::new()),
            values: ValuesLeft::default(),
        };
        let resolver = Rc::new(Self {
            tasks: tasks.clone(),
            generation: generation.id(),
            sequencer: host.rpc.peer(&generation.sequencer.address),
            state: state.into(),
            cuts: Signal::default(),
            horizon: Signal::default(),
            prover: Prover::default(),
            lines: Lines::default(),
            reservations: Reservations::default(),
            connections: Penalties::new(Duration::ZERO),
            clients: Penalties::new(turns::TURN_BOUNDS.1),
            idling: Penalties::new(turns::TURN_BOUNDS.1),
            commit_time: Cell::default(),
            report: RefCell::default(),
            host,
        });
        tasks.spawn(resolver.clone().follow_cuts());
        tasks.spawn(resolver.clone().keep_report());
        tasks.spawn(resolver.clone().follow_watermark());
        resolver
    }

    pub fn on_check(&self, request: CheckShare, responder: Responder<CheckShare>) {
        if request.boot != self.host.info.process.boot {
            return;
        }
        let State { validator, meter, .. } = &mut *self.state.borrow_mut();
        let version = validator.checked().plus(1);
        let verdicts = validator.check(
            &request,
            |transaction| self.reservations.range_taken(&self.lines, transaction, version),
            |transaction, contended| {
                self.reservations.note_sender(transaction, version);
                meter.observe(transaction, contended);
            },
        );
        if let Ok(verdicts) = verdicts {
            responder.send(&verdicts);
        }
    }

    pub fn on_await_cut(&self, count: u64, responder: Responder<AwaitCut>) {
        let (cuts, disconnected) = (self.cuts.clone(), responder.disconnected());
        self.tasks.spawn(async move {
            let caught_up = async {
                cuts.wait_until(|had| *had >= count).await;
                responder.send(&())
            };
            race(caught_up, disconnected.wait_until(|it| *it)).await;
        });
    }

    /// The version of the last cut.
    fn checked(&self) -> Version {
        self.state.borrow().validator.checked()
    }

    async fn follow_cuts(self: Rc<Self>) {
        loop {
            let (generation, resolver) = (self.generation, self.host.info.process.clone());
            let mut stream =
                self.sequencer.stream(&FollowCuts { generation, resolver, count: self.cuts.get() });
            while let Ok(cuts) = stream.next().await {
                self.on_cuts(cuts);
            }
            self.host.runtime.sleep(REFOLLOW_DELAY).await;
        }
    }

    fn on_cuts(&self, Cuts { count, missed_through, duty, cuts }: Cuts) {
        let state = &mut *self.state.borrow_mut();
        if let Some(duty) = duty {
            let begin = duty.range.as_ref().map(|range| range.begin.clone());
            state.meter.partition_begin = begin.unwrap_or_default();
            state.duty = duty;
        }
        if let Some(version) = missed_through {
            state.validator.checker.refuse_below(version);
        }
        for cut in &cuts {
            state.validator.apply(cut, |committed| {
                self.lines.on_writes(committed.iter().map(|transaction| &transaction.writes));
                for transaction in committed {
                    state
                        .values
                        .on_commit(cut.version, transaction, |key| self.lines.is_awaited(key));
                }
            });
            self.reservations.call_starving(cut.version);
        }
        self.cuts.set(count);
    }

    pub fn queues(&self) -> [(&'static str, usize); 1] {
        [("resolver_candidates", self.state.borrow().validator.candidates.len())]
    }

    pub fn report(&self) -> ResolverReport {
        self.report.borrow().clone()
    }

    async fn keep_report(self: Rc<Self>) {
        let runtime = &self.host.runtime;
        loop {
            let began = runtime.now();
            runtime.sleep(REPORT_PERIOD).await;
            let elapsed = runtime.now() - began;
            self.reservations.forget_senders(self.checked());
            self.report.replace(self.state.borrow_mut().meter.take_report(elapsed));
        }
    }
}
