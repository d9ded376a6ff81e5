//! Answering the probes of [early reads](ledgerline_protocol::early_reads), in a bounded share of the
//! resolver's time. Commits wait meanwhile, and a probe that goes unanswered costs only a second read.

use std::cell::Cell;

use ledgerline_protocol::{Generation, KeyRange, messages::resolver::Prove};
use ledgerline_rpc::Responder;
use ledgerline_runtime::Instant;

use super::Resolver;

/// About a quarter of the resolver's time.
const COMPARISONS_PER_MICROSECOND: usize = 25;
/// About half a millisecond's worth.
const BURST_COMPARISONS: usize = 50_000;

pub struct Prover {
    own: KeyRange,
    /// A leaky bucket of comparisons, and when it last leaked.
    spent: Cell<(usize, Instant)>,
}

impl Prover {
    pub fn new(generation: &Generation, partition: usize) -> Self {
        let next = generation.resolvers.get(partition + 1);
        let end = next.map_or(KeyRange::ALL.end, |next| next.begin.clone());
        let own = KeyRange::new(generation.resolvers[partition].begin.clone(), end);
        Self { own, spent: Cell::default() }
    }
}

impl Resolver {
    pub fn on_prove(&self, request: Prove, responder: Responder<Prove>) {
        let ((spent, leaked_at), now) = (self.prover.spent.get(), self.host.runtime.now());
        let leaked = (now - leaked_at).as_micros() as usize * COMPARISONS_PER_MICROSECOND;
        let mut spent = spent.saturating_sub(leaked);
        let checker = &mut self.state.borrow_mut().checker;
        let proofs = request.probes.iter().map_while(|probes| {
            (spent < BURST_COMPARISONS).then(|| checker.prove(probes, &self.prover.own, &mut spent))
        });
        responder.send(&proofs.collect());
        self.prover.spent.set((spent, now));
    }
}
