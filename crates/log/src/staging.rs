//! Payloads that wait for the sequencer's decision.
//!
//! Only a decision makes a payload part of a batch. A log that lacks a payload skips the batch, and leaves it to its
//! three teammates. Without an order team, a payload is only in memory and counts for nothing. With one, it is
//! [spooled](super::spool) too, and its decision comes twice: from an order log at once, and later from the sequencer.

use std::{rc::Rc, time::Duration};

use futures::{FutureExt, channel::oneshot};
use ledgerline_protocol::{
    codec,
    messages::log::{
        Advance, Append, ConfirmStaged, Decision, LogError, Settled, Stage, StagePiece,
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{
    Log, STRAGGLER_TIMEOUT, Waiter,
    assembly::assemble,
    replica::{Filing, Replica},
    staged_payloads::StagedPayloads,
};

/// How long a decision waits for a payload that the other logs already had.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(2);

impl Log {
    /// Of the newest generation that is not sealed.
    pub(super) fn staged_bytes(&self) -> usize {
        let replicas = self.replicas.borrow();
        let newest = replicas.values().rfind(|replica| !replica.sealed.get());
        newest.map_or(0, |replica| replica.staging.read(StagedPayloads::bytes))
    }

    pub(super) fn on_stage(&self, stage: Stage) {
        if let Ok(replica) = self.unsealed(stage.label.generation) {
            let bytes_max = self.host.settings.staged_bytes_max();
            replica.raise_watermark(stage.label.watermark);
            replica.staging.update(|staging| staging.insert(stage, bytes_max));
        }
    }

    pub(super) fn on_settled(&self, Settled { generation, id, last }: Settled) {
        if let Ok(replica) = self.unsealed(generation) {
            replica.staging.update(|staging| staging.settle(id, last));
        }
    }

    pub(super) fn confirm_staged(
        self: &Rc<Self>,
        ask: ConfirmStaged,
        answer: impl FnOnce(&Result<(), LogError>) + 'static,
    ) {
        let held = self.unsealed(ask.generation).and_then(|replica| {
            let place = replica.staging.read(|staging| staging.place_of(ask.id));
            Ok((replica.spools, place.ok_or(LogError::Skipped)?))
        });
        match held {
            Ok((true, place)) => {
                let synced = self.synced(place);
                self.tasks.spawn(async move { answer(&synced.await) })
            }
            held => answer(&held.map(drop)),
        }
    }

    pub(super) fn on_piece(self: &Rc<Self>, piece: StagePiece, reply: Responder<StagePiece>) {
        let (label, bytes_max) = (piece.label, self.host.settings.staged_bytes_max());
        let whole = self.unsealed(label.generation).and_then(|replica| {
            let whole = replica.staging.update(|it| it.add_piece(piece, bytes_max))?;
            whole.map(|whole| codec::decode(&whole).map_err(|_| LogError::Skipped)).transpose()
        });
        let Ok(Some(payload)) = whole else { return reply.send(&whole.map(drop)) };
        self.on_stage(Stage { label, payload });
        let ask = ConfirmStaged { generation: label.generation, id: label.id };
        self.confirm_staged(ask, |outcome| reply.send(outcome));
    }

    pub(super) fn on_advance(self: &Rc<Self>, Advance { generation, marks, decision }: Advance) {
        let Some(replica) = self.find(generation, |_| true) else { return };
        replica.raise(marks);
        if replica.stripe.is_of_order_team() {
            self.pass_on(&replica, &[]);
        } else if let Some(decision) = decision.filter(|_| replica.spools && !replica.sealed.get())
        {
            // Nobody waits for its write, so that goes with the next.
            drop(self.file_once(&replica, decision));
        }
    }

    pub(super) fn on_append(self: &Rc<Self>, append: Append, reply: Responder<Append>) {
        let replica = match self.unsealed(append.generation) {
            Ok(replica) => replica,
            Err(error) => return reply.send(&Err(error)),
        };
        replica.raise(append.marks);
        if !replica.spools {
            return self.decide(replica, append.decision, Waiter::Append(reply));
        }
        let filing = self.file_once(&replica, append.decision);
        if let Some(Ok(outcome)) = filing.clone().now_or_never() {
            return reply.send(&outcome);
        }
        self.is_write_due.set(true);
        self.tasks
            .spawn(async move { reply.send(&filing.await.unwrap_or(Err(LogError::Skipped))) });
    }

    fn file_once(self: &Rc<Self>, replica: &Rc<Replica>, decision: Decision) -> Filing {
        let number = decision.batch_id.number;
        if let Some(begun) = replica.filings.borrow().get(&number) {
            return begun.clone();
        }
        let (sender, outcome) = oneshot::channel();
        let filing = outcome.shared();
        if number > replica.filed.get().number {
            replica.filings.borrow_mut().insert(number, filing.clone());
            self.decide(replica.clone(), decision, Waiter::Filing(sender));
        }
        filing
    }

    fn decide(self: &Rc<Self>, replica: Rc<Replica>, decision: Decision, waiter: Waiter) {
        if replica.staging.read(|staging| staging.has_all(&decision)) {
            return self.append(&replica, decision, waiter);
        }
        probe("log: had a decision before its payloads");
        let this = self.clone();
        self.tasks.spawn(async move {
            let staged = replica.staging.wait_until(|staging| staging.has_all(&decision));
            let needless = async {
                replica.watermark.wait_until(|it| *it >= decision.batch_id).await;
                this.host.runtime.sleep(STRAGGLER_TIMEOUT).await;
            };
            _ = this.host.runtime.timeout(PAYLOAD_TIMEOUT, race(staged, needless)).await;
            this.append(&replica, decision, waiter);
            this.is_write_due.set(true);
        });
    }

    fn append(&self, replica: &Replica, decision: Decision, waiter: Waiter) {
        // A recovery may yet want the payloads.
        if replica.sealed.get() {
            return waiter.answer(&Err(LogError::Sealed));
        }
        let taken = replica.staging.update(|staging| staging.take(&decision));
        let batch =
            taken.and_then(|(payloads, places)| Some((assemble(&decision, payloads)?, places)));
        let Some((batch, places)) = batch else {
            probe("log: skipped a batch for want of a payload");
            return waiter.answer(&Err(LogError::Skipped));
        };
        self.accept(replica, batch, replica.spools.then_some((decision, places)), waiter);
    }
}
