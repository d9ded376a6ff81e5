//! The resolver: refuses each transaction that read something which was written after its read
//! version.
//!
//! Batches may come in any order, and are checked strictly in number order. The
//! resolver keeps nothing on disk. A new generation's resolvers start with no history, and refuse
//! every read version from before the generation's opening.
//!
//! With several resolvers, each sees only its own keys, so it may record the writes of a
//! transaction that another refuses. That can cause a needless conflict later, never a missed one.
//! Which keys those are may change from one batch to the next: see [`ledgerline_protocol::routing`].

mod checker;
mod directory;
mod fairness;
mod history;
mod lines;
mod lists;
mod meter;
mod probes;
mod reservations;
#[cfg(test)]
mod tests;
mod turns;
mod writes;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

pub use checker::Checker;
use fairness::Penalties;
use ledgerline_host::Host;
use ledgerline_host::memory::Share;
use ledgerline_protocol::{
    BatchId, BatchNumber, Generation, GenerationId, Key, Versionstamp,
    messages::{
        proxy::Abort,
        resolver::{CheckBatch, Footprint, Verdict},
    },
    routing::Duty,
    share,
    status::ResolverReport,
};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::{Signal, Tasks, probe};
use lines::Lines;
use meter::Meter;
use probes::Prover;
use reservations::Reservations;
use turns::Horizon;

const REPORT_PERIOD: Duration = Duration::from_secs(1);

pub struct Resolver {
    host: Rc<Host>,
    tasks: Tasks,
    generation: GenerationId,
    sequencer: Peer,
    state: RefCell<State>,
    horizon: Signal<Horizon>,
    prover: Prover,
    lines: Lines,
    reservations: Reservations,
    penalties: Penalties,
    /// For the time that claims in several lines have kept one of those idle.
    idling: Penalties,
    /// How long a turn's version has lately taken to commit.
    commit_time: Cell<Duration>,
    report: RefCell<ResolverReport>,
}

struct State {
    checked: BatchId,
    duty: Duty,
    /// Batches that overtook another, by their `previous`. The sequencer bounds how many are in flight.
    early: BTreeMap<BatchNumber, (CheckBatch, Responder<CheckBatch>)>,
    checker: Checker,
    meter: Meter,
}

impl Resolver {
    /// It has no keys until a batch brings its duty.
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation) -> Rc<Self> {
        let opening = generation.logs.opening;
        let history_bytes_max = host.settings.memory(Share::Resolver) as u64;
        let state = State {
            checked: opening,
            duty: Duty::default(),
            early: BTreeMap::new(),
            checker: Checker::new(
                opening.version,
                host.settings.window_versions,
                history_bytes_max,
            )
            .listing_from(host.settings.list_bytes_min),
            meter: Meter::new(Key::new()),
        };
        let resolver = Rc::new(Self {
            tasks: tasks.clone(),
            generation: generation.id(),
            sequencer: host.rpc.peer(&generation.sequencer.address),
            state: state.into(),
            horizon: Signal::default(),
            prover: Prover::default(),
            lines: Lines::default(),
            reservations: Reservations::default(),
            penalties: Penalties::new(turns::TURN_BOUNDS.1),
            idling: Penalties::new(turns::TURN_BOUNDS.1),
            commit_time: Cell::default(),
            report: RefCell::default(),
            host,
        });
        tasks.spawn(resolver.clone().keep_report());
        tasks.spawn(resolver.clone().follow_watermark());
        resolver
    }

    pub fn on_check(&self, batch: CheckBatch, responder: Responder<CheckBatch>) {
        let state = &mut *self.state.borrow_mut();
        if batch.previous < state.checked.number {
            return;
        }
        if batch.previous > state.checked.number {
            probe("resolver: a batch came early");
        }
        state.early.entry(batch.previous).or_insert((batch, responder));
        while let Some((batch, responder)) = state.early.remove(&state.checked.number) {
            let Some((indexes, transactions)) = unpack(&batch) else { return };
            if let Some(duty) = batch.duty {
                state.checker.refuse_below(duty.floor);
                let begin = duty.range.as_ref().map(|range| range.begin.clone());
                state.meter.partition_begin = begin.unwrap_or_default();
                state.duty = duty;
            }
            let version = batch.batch_id.version;
            self.reservations.note_senders(&transactions, version);
            self.reservations.call_starving(version);
            let range_taken =
                |it: &Footprint| self.reservations.range_taken(&self.lines, it, version);
            let verdicts = state.checker.check_unless(version, &transactions, range_taken);
            let judged = transactions.iter().zip(&verdicts);
            let aborts = indexes.into_iter().zip(judged.clone());
            let aborts = aborts.filter_map(|(index, (transaction, verdict))| {
                Some((index, abort(batch.batch_id, transaction, verdict)?))
            });
            responder.send(&aborts.collect());
            state.meter.observe(&transactions, &verdicts);
            state.checked = batch.batch_id;
            let passed = judged.filter(|(_, verdict)| **verdict == Verdict::Pass);
            self.lines.on_writes(passed.map(|(transaction, _)| &transaction.writes));
        }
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
            let checked = self.state.borrow().checked.version;
            self.reservations.forget_senders(checked);
            self.report.replace(self.state.borrow_mut().meter.take_report(elapsed));
        }
    }
}

/// The batch's footprints, and the index of each. `None` if a share is malformed.
fn unpack(batch: &CheckBatch) -> Option<(Vec<u16>, Vec<Footprint>)> {
    let mut unpacked = (Vec::new(), Vec::new());
    for &(index, ref share) in &batch.shares {
        let first = Versionstamp { version: batch.batch_id.version, index };
        share::decode(share, first, |index, footprint| unpacked.extend([(index, footprint)]))
            .ok()?;
    }
    Some(unpacked)
}

fn abort(batch: BatchId, transaction: &Footprint, verdict: &Verdict) -> Option<Abort> {
    match verdict {
        Verdict::TooOld => Some(Abort::TooOld),
        _ if transaction.read_version >= Some(batch.version) => Some(Abort::FutureVersion),
        Verdict::Conflict(range) => Some(reservations::abort_over(range, transaction)),
        Verdict::Pass => None,
    }
}
