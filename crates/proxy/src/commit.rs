//! A payload's way: its mutations to a team of logs ([`super::holders`]), its conflict ranges to the resolvers
//! ([`super::checks`]), then a few bytes to the sequencer ([`super::orders`]), and the answers back to the clients.
//!
//! The first two go at once, unless the mutations go first in [`super::pieces`]. The proxy has no part in anything
//! after an order. So no other proxy's commit ever waits for this one, except for [`super::room`].

use std::{rc::Rc, time::Duration};

use futures::future::OptionFuture;
use ledgerline_host::payload_room::RECALL_INTERVAL;
use ledgerline_protocol::{
    BatchId, BatchNumber,
    messages::{
        log::{Label, Payload, PayloadId, Stage, StagedChunk},
        proxy::{Abort, CommitOutcome, Refusal},
        resolver::CheckId,
    },
    share::Check,
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::provoke;

use super::{
    Proxy,
    holders::Holders,
    orders::Ordering,
    outcome::{OVERLOADED, Outcome, Unordered},
    refused,
    transaction::Transaction,
};

/// With an order team, logs keep a payload for so many windows, unless they hear sooner what has become of it.
const KEPT_WINDOWS: u64 = 2;

/// All that is needed to send some transactions.
pub(super) struct Outgoing {
    payload: Payload,
    checks: Vec<Check>,
    bytes: usize,
    holds_turn: bool,
    /// Its site must be confirmed as the primary.
    is_fenced: bool,
    time_left: Duration,
}

impl Proxy {
    /// Sends the transactions as one payload, and answers them.
    pub(super) async fn commit(self: Rc<Self>, transactions: Vec<Transaction>) {
        let outgoing = self.pack(&transactions, None);
        let mut unanswered = Vec::from_iter(transactions.into_iter().map(Some));
        let answer = |place: u16, outcome| {
            self.answer(unanswered[usize::from(place)].take().expect("answered once"), outcome)
        };
        self.send(outgoing, answer).await;
    }

    pub(super) fn answer(&self, transaction: Transaction, outcome: Outcome) {
        let outcome = outcome.unwrap_or_else(|unordered| match unordered {
            Unordered::Never => refused(Refusal::Unavailable),
            Unordered::TooSlow => CommitOutcome::NotCommitted(Abort::TooOld),
            Unordered::NoRoom => refused(OVERLOADED),
            Unordered::Unknown => CommitOutcome::Unknown,
        });
        if let CommitOutcome::Committed(_) = outcome {
            self.host.metrics.committed_bytes.add(transaction.mutation_bytes());
        }
        self.admission.on_ended(&transaction, self.host.runtime.now());
        transaction.answer(&self.host, outcome);
    }

    pub(super) fn pack(
        &self,
        transactions: &[Transaction],
        chunked_commit: Option<StagedChunk>,
    ) -> Outgoing {
        let payload = Payload {
            transactions: transactions.iter().map(Transaction::writes).collect(),
            chunked_commit,
        };
        Outgoing {
            bytes: payload.bytes().max(transactions.iter().map(Transaction::bytes).sum()),
            payload,
            checks: (0..).zip(transactions).map(|(place, it)| it.check(place)).collect(),
            holds_turn: transactions.iter().any(|transaction| transaction.holds_turn),
            is_fenced: self.limit().is_some()
                && transactions.iter().any(Transaction::needs_primary),
            time_left: self.time_left(transactions),
        }
    }

    /// Gives `answer` the outcome of each transaction, by its place. Returns the last batch that had a part of the
    /// payload, once that is committed. It must be run to its end.
    pub(super) async fn send(
        self: &Rc<Self>,
        outgoing: Outgoing,
        mut answer: impl FnMut(u16, Outcome),
    ) -> Option<BatchId> {
        let confirmation = outgoing.is_fenced.then(|| self.confirm_site()).flatten();
        let (is_withheld, mut withheld) = (confirmation.is_some(), Vec::new());
        let (began, count) = (self.host.runtime.now(), outgoing.checks.len());
        let numbers = self.queue.update(|queue| queue.on_sending(outgoing.bytes, count));
        let mut on_outcome = |place, outcome| match is_withheld {
            true => withheld.push((place, outcome)),
            false => answer(place, outcome),
        };
        let sent = self.stage_and_order(outgoing, numbers, &mut on_outcome).await;
        let time = if sent.is_ok() { self.host.runtime.now() - began } else { Duration::ZERO };
        self.queue.update(|queue| queue.on_settled(numbers.0, time));
        if let Err(unordered) = sent {
            (0..count as u16).for_each(|place| on_outcome(place, Err(unordered)));
        }
        let last_batch = sent.ok().flatten();
        let confirmation = confirmation.filter(|_| last_batch.is_some());
        let is_unconfirmed = OptionFuture::from(confirmation).await == Some(false);
        for (place, outcome) in withheld {
            answer(
                place,
                outcome
                    .and_then(|it| if is_unconfirmed { Err(Unordered::Unknown) } else { Ok(it) }),
            );
        }
        last_batch
    }

    /// After an error, nothing has been ordered or answered.
    async fn stage_and_order(
        self: &Rc<Self>,
        Outgoing { payload, checks, bytes, holds_turn, is_fenced, time_left }: Outgoing,
        (sequence, settled_below): (u64, u64),
        answer: &mut impl FnMut(u16, Outcome),
    ) -> Result<Option<BatchId>, Unordered> {
        let (id, team) = (PayloadId { proxy: self.index, sequence }, self.team_in_turn());
        let (runtime, began) = (&self.host.runtime, self.host.runtime.now());
        let deadline = match payload.chunked_commit {
            Some(StagedChunk::Delivery { first }) if provoke("proxy: was late with a delivery") => {
                Some(first.version)
            }
            Some(StagedChunk::Delivery { first }) => {
                Some(first.version.plus(self.host.settings.chunked_versions_max()))
            }
            _ => None,
        };
        let is_chunked = payload.chunked_commit.is_some();
        let mut room = match self.take_room(bytes) {
            Some(room) => room,
            None => {
                self.letting_others_pass(bytes, self.await_room((id, team), bytes, time_left))
                    .await?
            }
        };
        let waited = runtime.now() - began;

        let label = self.label(id, settled_below).await?;
        let stage = Stage { label, payload };
        let transfer = self.stage_in_pieces(team, &stage);
        let mut holders = match &transfer {
            None => self.stage(team, stage),
            Some(transfer) => {
                drop(stage);
                let carrier = |log: &Peer| log.fallback(&self.host.rpc).unwrap_or(log.clone());
                room.settle_over(self.transfer_lines[team].iter().map(|(log, _)| carrier(log)));
                let staged =
                    self.await_transfer(transfer, &mut room, time_left.saturating_sub(waited));
                match self.letting_others_pass(bytes, staged).await {
                    Ok(members) => Holders::known(team, sequence, members.into_iter()),
                    Err(unordered) => {
                        transfer.stop();
                        self.give_up_room(room).await;
                        return Err(unordered);
                    }
                }
            }
        };
        let checking = self.check(CheckId { payload: id, attempt: 0 }, &checks, bytes).await;
        self.await_holders(&mut holders, bytes)
            .await
            .inspect_err(|_| room.on_settled(BatchNumber(0)))?;

        // Watches show all that is committed, so it is not enough to withhold the answer.
        let deadline = [deadline, label.deadline, self.limit().filter(|_| is_fenced)]
            .into_iter()
            .flatten()
            .min();
        let ordering =
            Ordering { id, team, bytes, holds_turn, is_chunked, deadline, began, checks };
        let last_batch = self.order_all(&ordering, checking, &mut holders, answer).await;
        if self.knows_outcomes() {
            room.on_settled(self.watermark.get().number);
        }
        self.note_punctual(holders);
        if last_batch.is_some() && waited >= RECALL_INTERVAL {
            self.on_recaller_committed(bytes, runtime.now() - began - waited);
        }
        Ok(last_batch)
    }

    async fn label(&self, id: PayloadId, settled_below: u64) -> Result<Label, Unordered> {
        if let Some(logs) = self.order_team.as_ref().filter(|_| !self.is_informed.get()) {
            let asked = self.unless_failed(self.ask_order_team(logs)(self));
            Box::pin(asked).await.map_err(|_| Unordered::Never)?;
        }
        let (watermark, window) = (self.watermark.get(), self.host.settings.window_versions);
        let deadline =
            self.order_team.as_ref().map(|_| watermark.version.plus(KEPT_WINDOWS * window));
        let label = Label { generation: self.id(), id, settled_below, watermark, deadline };
        self.knows_outcomes().then_some(label).ok_or(Unordered::Never)
    }

    /// Whether the logs may be told that payloads are settled. The orders of a proxy that has failed may yet commit, and
    /// with an order team that rests on the logs' keeping their payloads.
    fn knows_outcomes(&self) -> bool {
        self.order_team.is_none() || !self.failed.get()
    }

    /// Room and pieces may take seconds, for which smaller payloads need not wait.
    async fn letting_others_pass<T>(&self, bytes: usize, wait: impl Future<Output = T>) -> T {
        self.queue.update(|queue| queue.bytes_in_pieces += bytes);
        let outcome = wait.await;
        self.queue.update(|queue| queue.bytes_in_pieces -= bytes);
        outcome
    }

    /// Until all of the transactions are too old to commit.
    fn time_left(&self, transactions: &[Transaction]) -> Duration {
        let (watermark, now) = (self.watermark.get().version, self.host.runtime.now());
        let age = |it: &Transaction| {
            let by_versions = it.attempt.map(|(_, read)| watermark.time_since(read));
            by_versions.max(it.arrival().map(|arrival| now - arrival)).unwrap_or_default()
        };
        let youngest = transactions.iter().map(age).min().unwrap_or_default();
        Duration::from_micros(self.host.settings.window_versions).saturating_sub(youngest)
    }
}
