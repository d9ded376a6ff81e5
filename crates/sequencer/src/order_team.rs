//! Committing rounds through the order team, and filing them later.
//!
//! Three logs have synced each payload before it is ordered. So a round's decisions, its *cut*, need only be durable
//! somewhere, and the order team takes them all in one message. Proxies learn from that team which cuts are committed.
//!
//! From time to time the decisions are also appended to their own teams, which *files* the batches. No commit waits
//! for that, unless so much is unfiled that the logs' memory or a recovery would suffer.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_host::payload_room::PayloadRoom;
use ledgerline_protocol::{
    BatchId,
    limits::UNCONFIRMED_BATCHES_MAX,
    messages::log::{Decision, KeepCut},
};
use ledgerline_runtime::{probe, provoke};

use super::{Sequencer, round::Decided};

const FILING_INTERVAL: Duration = Duration::from_millis(50);
/// Filing begins sooner once a team's batches have this part of the bytes that may be unfiled.
const EARLY_FILING_DIVISOR: usize = 4;
const UNFILED_ROUNDS_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Unfiled {
    /// The decisions that their teams have not been sent, and the most bytes that one of those can have.
    unsent: (Vec<Decision>, usize),
    /// The end of each round, and the bytes of its largest batch.
    rounds: VecDeque<(BatchId, usize)>,
    bytes: usize,
}

impl Sequencer {
    /// Sends the cut now, and tells the proxies their places in it. The future ends once it is durable.
    pub(super) fn commit_cut(
        self: &Rc<Self>,
        order_team: usize,
        batches: Vec<Decided>,
    ) -> impl Future<Output = ()> + use<> {
        let bytes = batches.iter().map(|batch| batch.bytes).max().unwrap_or_default();
        let (mut decisions, mut unheld) = (Vec::new(), None);
        for batch in batches {
            unheld = unheld.or(batch.has_own_payload.then(|| batch.decision.clone()));
            batch.answers.into_iter().for_each(|(reply, ordered)| reply.send(&Ok(ordered)));
            decisions.push(batch.decision);
        }
        let end = decisions.last().expect("a batch for each team").batch_id;
        self.unfiled.update(|unfiled| {
            unfiled.unsent.0.extend(decisions.iter().cloned());
            unfiled.unsent.1 += bytes;
            unfiled.rounds.push_back((end, bytes));
            unfiled.bytes += bytes;
        });
        self.publish_cut(end.version);
        let this = self.clone();
        async move {
            // No log has said that it holds the sequencer's own payload.
            if let Some(decision) = unheld {
                this.append(decision).await;
            }
            let cut =
                KeepCut { generation: this.generation(), marks: this.marks_to_send(), decisions };
            let kept = this.replicate(order_team, cut);
            this.host.timed(&this.host.metrics.stages.append, kept).await;
            this.on_durable(end, Vec::new());
        }
    }

    pub(super) async fn await_room_to_file(&self) {
        let rounds_max =
            UNFILED_ROUNDS_MAX.min(UNCONFIRMED_BATCHES_MAX as usize / self.teams.len());
        let bytes_max = PayloadRoom::known_to(&self.host).bytes();
        let has_room = |it: &Unfiled| it.rounds.len() < rounds_max && it.bytes < bytes_max;
        if !self.unfiled.read(has_room) {
            probe("sequencer: waited for batches to be filed");
            self.unfiled.wait_until(has_room).await;
        }
    }

    pub(super) async fn file(self: Rc<Self>) {
        let mut sent = self.filed.get();
        loop {
            self.unfiled.wait_until(|it| !it.unsent.0.is_empty()).await;
            let bytes_max = PayloadRoom::known_to(&self.host).bytes() / EARLY_FILING_DIVISOR;
            let is_large = self.unfiled.wait_until(|it| it.unsent.1 >= bytes_max);
            let wait = FILING_INTERVAL * if provoke("sequencer: filed late") { 8 } else { 1 };
            _ = self.host.runtime.timeout(wait, is_large).await;

            let (decisions, _) = self.unfiled.update(|it| std::mem::take(&mut it.unsent));
            let end = decisions.last().expect("there are some").batch_id;
            let (this, previous) = (self.clone(), std::mem::replace(&mut sent, end));
            self.tasks.begin(async move {
                join_all(decisions.into_iter().map(|decision| this.append(decision))).await;
                this.watermark.wait_until(|watermark| *watermark >= end).await;
                this.filed.wait_until(|filed| *filed == previous).await;
                this.filed.set(end);
                this.unfiled.update(|unfiled| {
                    while let Some((_, bytes)) = unfiled.rounds.pop_front_if(|it| it.0 <= end) {
                        unfiled.bytes -= bytes;
                    }
                });
            });
        }
    }
}
