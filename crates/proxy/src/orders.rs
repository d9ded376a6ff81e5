//! Ordering a payload's transactions, as they get their verdicts.
//!
//! Mostly all go in one order. But a payload has the keys of nearly every resolver, so those that have their verdicts go
//! in the proxy's next round, and the rest follow. If verdicts are stale by the time they are ordered, the
//! transactions are checked again.

use std::{convert::Infallible, future::pending, pin::pin, rc::Rc};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use ledgerline_host::pacing::rounds;
use ledgerline_protocol::{
    BatchId, KeyRange, Version, Versionstamp,
    messages::{
        log::PayloadId,
        proxy::{Abort, CommitOutcome},
        resolver::CheckId,
        sequencer::{Dropped, GetWatermark, Loss, Order, Ordered},
    },
    share::Check,
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, probe, provoke, race};

use super::{
    Proxy,
    checks::{Checking, Reads},
    holders::Holders,
    outcome::{Outcome, Unordered},
    tally::Ready,
};

/// The sequencer has better evidence of who holds a commit up, so it gets to complain first.
const ORDER_TIMEOUTS: f32 = 6.0;
/// A resolver that owes verdicts is given up on if it is silent for so many failure timeouts.
const SILENCE_TIMEOUTS: f32 = 0.4;
const CHECKS_MAX: u8 = 16;

/// What all of a payload's orders have in common.
pub(super) struct Ordering {
    pub id: PayloadId,
    pub team: usize,
    pub bytes: usize,
    pub holds_turn: bool,
    pub is_chunked: bool,
    pub deadline: Option<Version>,
    pub began: Instant,
    /// One for each transaction.
    pub checks: Vec<Check>,
}

enum Event {
    Verdicts,
    Round,
    Rerouted,
    Silence,
    Answer(Sent, Result<Result<Ordered, Dropped>, RpcError>),
    Failed,
}

/// The transactions of an order, as in [`Ready`].
struct Sent(Vec<(u16, Option<Abort>)>, Reads);

impl Proxy {
    /// Ends once each transaction has been given to `answer`, which a failure of the proxy hastens. Returns the last batch
    /// that had a part of the payload.
    pub(super) async fn order_all(
        self: &Rc<Self>,
        ordering: &Ordering,
        mut checking: Checking,
        holders: &mut Holders,
        answer: &mut impl FnMut(u16, Outcome),
    ) -> Option<BatchId> {
        let (mut orders, mut last_batch, mut attempt) = (FuturesUnordered::new(), None, 0);
        let silence = || self.host.runtime.sleep_patiently(self.host.timeouts(SILENCE_TIMEOUTS));
        let mut silent = pin!(silence());
        let goes_at_once = ordering.holds_turn
            || !rounds::orders_wait(self.routes.proxies.get())
                && !provoke("proxy: kept an order for its round");
        // A chunk has no transactions, and one order.
        let (mut is_due, mut awaited_round, mut has_ordered) =
            (ordering.checks.is_empty(), None, false);
        loop {
            while checking.next_verdicts(self).now_or_never().is_some() {}
            is_due |= checking.tally.has_ready() && checking.tally.is_complete() && goes_at_once;
            if std::mem::take(&mut is_due) && !self.failed.get() {
                let ready = self.take_ready(ordering, &mut checking);
                orders.push(self.order(ordering, ready, checking.reads(), holders));
                (awaited_round, has_ordered) = (None, true);
            }
            if checking.tally.is_empty() && orders.is_empty() {
                checking.finish(self);
                return last_batch;
            } else if checking.tally.has_ready() {
                awaited_round.get_or_insert_with(|| self.ask_for_round());
            }

            let (is_checking, routing) = (!checking.tally.is_empty(), checking.routing.id);
            let awaits_verdicts = orders.is_empty() && !checking.tally.has_ready();
            let progress = async {
                if !is_checking {
                    return pending().await;
                }
                let round = self.rounds.wait_until(|now| awaited_round.is_some_and(|it| *now > it));
                let rerouted = self.routes.routing.wait_until(|it| it.id != routing);
                let news = race(rerouted.map(|()| Event::Rerouted), round.map(|()| Event::Round));
                let verdicts = checking.next_verdicts(self).map(|()| Event::Verdicts);
                let failed = self.failed.wait_until(|failed| *failed).map(|()| Event::Failed);
                race(race(failed, verdicts), race(news, (&mut silent).map(|()| Event::Silence)))
                    .await
            };
            let answered = async {
                let Some(answered) = orders.next().await else { return pending().await };
                answered
            };
            let event = match awaits_verdicts {
                true => self.making_way(progress).await,
                false => race(answered, progress).await,
            };
            let mut stale = match event {
                Event::Verdicts => continue,
                Event::Round => {
                    is_due = true;
                    continue;
                }
                Event::Silence => {
                    checking.give_up_on_silent(self, has_ordered);
                    silent.set(silence());
                    continue;
                }
                Event::Failed => {
                    checking
                        .tally
                        .take_rest()
                        .into_iter()
                        .for_each(|place| answer(place, Err(Unordered::Never)));
                    continue;
                }
                Event::Rerouted => Vec::new(),
                Event::Answer(sent, Ok(Err(Dropped::Stale(routing)))) => {
                    self.routes.learn(routing);
                    sent.0.into_iter().map(|(place, _)| place).collect()
                }
                Event::Answer(sent, Ok(Ok(ordered))) => {
                    let is_in_time =
                        ordering.deadline.is_none_or(|last| ordered.batch_id.version <= last);
                    assert!(is_in_time, "committed chunks that the logs may have forgotten");
                    self.raise_watermark(ordered.batch_id);
                    self.last_committed.set(self.host.runtime.now());
                    last_batch = last_batch.max(Some(ordered.batch_id));
                    sent.answer(ordered, answer);
                    continue;
                }
                Event::Answer(Sent(transactions, _), dropped) => {
                    let why = if dropped.is_ok() { Unordered::Never } else { Unordered::Unknown };
                    transactions.into_iter().for_each(|(place, _)| answer(place, Err(why)));
                    continue;
                }
            };

            probe("proxy: had transactions checked again");
            stale.extend(checking.tally.take_rest());
            stale.sort_unstable();
            if attempt == CHECKS_MAX || self.failed.get() {
                stale.into_iter().for_each(|place| answer(place, Err(Unordered::Never)));
                continue;
            }
            attempt += 1;
            let checks = Vec::from_iter(
                stale.iter().map(|&place| ordering.checks[usize::from(place)].clone()),
            );
            let again = self
                .check(CheckId { payload: ordering.id, attempt }, &checks, ordering.bytes)
                .await;
            std::mem::replace(&mut checking, again).finish(self);
            (is_due, awaited_round) = (ordering.checks.is_empty(), None);
            silent.set(silence());
        }
    }

    /// Lets another payload be sent during a `wait` for nothing but verdicts.
    async fn making_way<T>(&self, wait: impl Future<Output = T>) -> T {
        self.queue.update(|queue| queue.awaiting_verdicts += 1);
        let outcome = wait.await;
        self.queue.update(|queue| queue.awaiting_verdicts -= 1);
        outcome
    }

    fn take_ready(&self, ordering: &Ordering, checking: &mut Checking) -> Ready {
        let transactions = ordering.checks.len().try_into().expect("a payload is within its limit");
        let (watermark, window) =
            (self.watermark.get().version, self.host.settings.window_versions);
        let ready = checking.tally.take_ready(transactions, watermark, window);
        if !checking.tally.is_empty() {
            probe("proxy: ordered a part of a payload");
        }
        ready
    }

    /// Sends the order now. If its answer is an error, the proxy has failed.
    fn order<'a>(
        &'a self,
        ordering: &Ordering,
        Ready { part, conditions, transactions }: Ready,
        reads: Reads,
        holders: &mut Holders,
    ) -> impl Future<Output = Event> + use<'a> {
        self.host.metrics.stages.resolve.record(self.host.runtime.now() - ordering.began);
        let share_of =
            |whole: usize| whole * usize::from(part.settled.max(1)) / ordering.checks.len().max(1);
        let reply = self.sequencer.call(&Order {
            generation: self.id(),
            team: ordering.team,
            holders: self.likely_holders(holders),
            bytes: share_of(ordering.bytes),
            // The only proxy has done the waiting.
            is_urgent: ordering.holds_turn || self.is_lone(),
            is_chunked: ordering.is_chunked,
            deadline: ordering.deadline,
            part,
            conditions,
        });
        async move {
            // Losers too are answered only once their batch is committed, so that their retry sees what beat them.
            let reply = async {
                let reply = reply.await;
                if let (Ok(Ok(ordered)), Some(_)) = (&reply, &self.order_team) {
                    self.watermark.wait_until(|watermark| *watermark >= ordered.batch_id).await;
                }
                reply
            };
            let failed = self.failed.wait_until(|failed| *failed).map(|()| Err(RpcError::Lost));
            let reply =
                race(race(reply, async { match self.watch_sequencer().await {} }), failed).await;
            if let Err(error) = &reply {
                self.fail(&self.sequencer, format!("{error}, as sequencer"));
            }
            Event::Answer(Sent(transactions, reads), reply)
        }
    }

    /// Complains once nothing at all is known to have been committed for a while.
    async fn watch_sequencer(&self) -> Infallible {
        // This proxy may have no other request by whose answer it would learn of commits.
        let ask = async {
            let request = GetWatermark { generation: self.id() };
            loop {
                self.host.runtime.sleep(self.host.timeouts(ORDER_TIMEOUTS) / 3).await;
                if let Ok(watermark) = self.sequencer.call(&request).await {
                    self.raise_watermark(watermark);
                }
            }
        };
        let (sequencer, symptom) = (&self.sequencer, "keeps a proxy waiting, as sequencer");
        let (done, reached) = (|| self.watermark.get().number.0, || sequencer.requests_reached());
        let late = self.complainer.watch_queue(
            sequencer.address(),
            symptom,
            ORDER_TIMEOUTS,
            done,
            reached,
        );
        race(ask, late).await
    }
}

impl Sent {
    fn answer(self, ordered: Ordered, answer: &mut impl FnMut(u16, Outcome)) {
        let (Self(transactions, reads), version) = (self, ordered.batch_id.version);
        let mut losses = ordered.losses.into_iter().peekable();
        for (place, abort) in transactions {
            let lost = losses.next_if(|(lost, _)| *lost == place).map(|(_, loss)| match loss {
                Loss::Race(read) => {
                    Abort::Conflict(reads.get(place, read).unwrap_or(KeyRange::ALL))
                }
                Loss::TooOld => Abort::TooOld,
                Loss::FutureVersion => Abort::FutureVersion,
                Loss::BoundPassed => Abort::BoundPassed,
                Loss::BoundInDoubt => Abort::BoundInDoubt,
            });
            let stamp = Versionstamp { version, index: ordered.first_index + place };
            let outcome =
                abort.or(lost).map_or(CommitOutcome::Committed(stamp), CommitOutcome::NotCommitted);
            answer(place, Ok(outcome));
        }
        assert!(losses.next().is_none(), "a loss matched no transaction of the order");
    }
}
