//! The resolver: refuses each transaction that read something which was written after its read
//! version.
//!
//! Batches come from all proxies in any order, and are checked strictly in number order. The
//! resolver keeps nothing on disk. A new generation's resolvers start with no history, and refuse
//! every read version from before the generation's opening.
//!
//! With several resolvers, each sees only its own keys, so it may record the writes of a
//! transaction that another refuses. That can cause a needless conflict later, never a missed one.

mod checker;
mod directory;
mod history;
mod lines;
mod lists;
mod meter;
#[cfg(test)]
mod tests;
mod turns;
mod writes;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

pub use checker::Checker;
use ledgerline_protocol::{
    BatchNumber, Generation, GenerationId, Mark,
    messages::resolver::{CheckBatch, Verdict},
    status::ResolverReport,
};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::{Signal, Tasks, probe};
use lines::Lines;
use meter::Meter;
use turns::Horizon;

use crate::host::Host;
use crate::memory::Share;

const REPORT_PERIOD: Duration = Duration::from_secs(1);

pub struct Resolver {
    host: Rc<Host>,
    tasks: Tasks,
    generation: GenerationId,
    sequencer: Peer,
    state: RefCell<State>,
    horizon: Signal<Horizon>,
    lines: Lines,
    report: RefCell<ResolverReport>,
}

struct State {
    checked: Mark,
    /// Batches that overtook the one after `checked`. The sequencer bounds how many are in flight.
    early: BTreeMap<BatchNumber, (CheckBatch, Responder<CheckBatch>)>,
    checker: Checker,
    meter: Meter,
}

impl Resolver {
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation, seat: usize) -> Rc<Self> {
        let opening = generation.logs.opening;
        let history_bytes_max = host.settings.memory(Share::Resolver) as u64;
        let state = State {
            checked: opening,
            early: BTreeMap::new(),
            checker: Checker::new(
                opening.version,
                host.settings.window_versions,
                history_bytes_max,
            )
            .listing_from(host.settings.list_bytes_min),
            meter: Meter::new(generation.resolvers[seat].begin.clone()),
        };
        let resolver = Rc::new(Self {
            tasks: tasks.clone(),
            generation: generation.id(),
            sequencer: host.rpc.peer(&generation.sequencer.address),
            state: state.into(),
            horizon: Signal::default(),
            lines: Lines::default(),
            report: RefCell::default(),
            host,
        });
        tasks.spawn(resolver.clone().keep_report());
        tasks.spawn(resolver.clone().follow_watermark());
        resolver
    }

    pub fn on_check(&self, batch: CheckBatch, responder: Responder<CheckBatch>) {
        let state = &mut *self.state.borrow_mut();
        let number = batch.mark.number;
        if number <= state.checked.number {
            return;
        }
        if number > state.checked.number.next() {
            probe("resolver: a batch came early");
        }
        state.early.entry(number).or_insert((batch, responder));
        while let Some((batch, responder)) = state.early.remove(&state.checked.number.next()) {
            let verdicts =
                state
                    .checker
                    .check_unless(batch.mark.version, &batch.transactions, |t| self.trespass(t));
            responder.send(&verdicts);
            state.meter.observe(&batch.transactions, &verdicts);
            state.checked = batch.mark;
            let judged = batch.transactions.iter().zip(&verdicts);
            let passed = judged.filter(|(_, verdict)| **verdict == Verdict::Pass);
            self.lines.on_writes(passed.flat_map(|(transaction, _)| transaction.writes.iter()));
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
            self.report.replace(self.state.borrow_mut().meter.take_report(elapsed));
        }
    }
}
