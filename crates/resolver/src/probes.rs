//! Answering the probes of [early reads](ledgerline_protocol::early_reads), in a bounded share of the
//! resolver's time. Commits wait meanwhile, and a probe that goes unanswered costs only a second read.

use std::cell::Cell;

use ledgerline_protocol::{early_reads::Proof, messages::resolver::Prove};
use ledgerline_rpc::Responder;
use ledgerline_runtime::Instant;

use super::{Resolver, State};

/// About a quarter of the resolver's time.
const COMPARISONS_PER_MICROSECOND: usize = 25;
/// About half a millisecond's worth.
const BURST_COMPARISONS: usize = 50_000;

#[derive(Default)]
pub struct Prover {
    /// A leaky bucket of comparisons, and when it last leaked.
    spent: Cell<(usize, Instant)>,
}

impl Resolver {
    pub fn on_prove(&self, request: Prove, responder: Responder<Prove>) {
        let ((spent, leaked_at), now) = (self.prover.spent.get(), self.host.runtime.now());
        let leaked = (now - leaked_at).as_micros() as usize * COMPARISONS_PER_MICROSECOND;
        let mut spent = spent.saturating_sub(leaked);
        let State { validator, duty, .. } = &mut *self.state.borrow_mut();
        let proofs = request.probes.iter().map_while(|probes| {
            (spent < BURST_COMPARISONS).then(|| match duty.covers(&request.range, probes.base) {
                true => validator.checker.prove(probes, &request.range, &mut spent),
                false => Proof::default(),
            })
        });
        responder.send(&proofs.collect());
        self.prover.spent.set((spent, now));
    }
}
