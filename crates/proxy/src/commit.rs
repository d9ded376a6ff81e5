//! Sending a payload: its mutations to a team of logs, its conflict ranges to the sequencer, and the
//! answers back to the clients.
//!
//! Both go at once, unless the mutations go first in [`super::pieces`], and the proxy has no part in
//! anything after that. So no other proxy's commit ever waits for this one, except for [`super::room`].

use std::{convert::Infallible, rc::Rc, time::Duration};

use futures::{TryFutureExt, future::OptionFuture};
use ledgerline_host::{memory::Share, payload_room::RECALL_INTERVAL};
use ledgerline_protocol::{
    Versionstamp,
    limits::COPIES,
    messages::{
        log::{Payload, PayloadId, Stage, StagedChunk},
        proxy::{Abort, CommitOutcome, Refusal},
        sequencer::{Dropped, GetWatermark, Order, Ordered},
    },
    routing::RoutingId,
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::{probe, provoke, race};

use super::{
    Failed, Proxy, admission::OVERLOADED, queue::Queue, refused, transaction::Transaction,
};

/// The sequencer has better evidence of who holds a commit up, so it gets to complain first.
const ORDER_TIMEOUTS: f32 = 6.0;
/// A proxy whose payloads queue up blames no log until it has committed none for this long.
const BACKLOG_PAUSE_MAX: Duration = Duration::from_millis(1500);

/// Why a payload is not known to have committed.
pub(super) enum Unordered {
    /// It is in no batch, and never will be.
    Never,
    /// Likewise, since its transactions grew too old on their way to the logs.
    TooSlow,
    /// Likewise, since other payloads had the room that it needed.
    NoRoom,
    /// It may be in a batch, and that may survive the recovery.
    Unknown,
}

impl Proxy {
    /// Sends the transactions now, as one payload. The future answers them.
    pub(super) fn commit(
        self: &Rc<Self>,
        transactions: Vec<Transaction>,
    ) -> impl Future<Output = ()> + use<> {
        let (ordered, this) = (self.send(&transactions, None), self.clone());
        async move { this.answer(transactions, ordered.await) }
    }

    pub(super) fn answer(
        &self,
        transactions: Vec<Transaction>,
        ordered: Result<Ordered, Unordered>,
    ) {
        let Ordered { batch_id, first_index, aborts } = match ordered {
            Ok(ordered) => ordered,
            Err(unordered) => {
                let outcome = || match unordered {
                    Unordered::Never => refused(Refusal::Unavailable),
                    Unordered::TooSlow => CommitOutcome::NotCommitted(Abort::TooOld),
                    Unordered::NoRoom => refused(OVERLOADED),
                    Unordered::Unknown => CommitOutcome::Unknown,
                };
                return transactions.into_iter().for_each(|t| t.answer(&self.host, outcome()));
            }
        };
        let mut aborts = aborts.into_iter().peekable();
        for (transaction, index) in transactions.into_iter().zip(first_index..=u16::MAX) {
            let outcome = match aborts.next_if(|(aborted, _)| *aborted == index) {
                Some((_, abort)) => CommitOutcome::NotCommitted(abort),
                None => {
                    self.host.metrics.committed_bytes.add(transaction.mutation_bytes());
                    CommitOutcome::Committed(Versionstamp { version: batch_id.version, index })
                }
            };
            transaction.answer(&self.host, outcome);
        }
        assert!(aborts.next().is_none(), "an abort matched no transaction of the payload");
    }

    /// Sends a payload now, or once there is room. The future, which must be run to its end, ends
    /// once its batch is committed.
    pub(super) fn send(
        self: &Rc<Self>,
        transactions: &[Transaction],
        chunked_commit: Option<StagedChunk>,
    ) -> impl Future<Output = Result<Ordered, Unordered>> + use<> {
        let (generation, began) = (self.id(), self.host.runtime.now());
        let deadline = match chunked_commit {
            Some(StagedChunk::Delivery { first }) if provoke("proxy: was late with a delivery") => {
                Some(first.version)
            }
            Some(StagedChunk::Delivery { first }) => {
                Some(first.version.plus(self.host.settings.chunked_versions_max()))
            }
            _ => None,
        };
        let is_chunked = chunked_commit.is_some();
        let is_fenced =
            self.limit().is_some() && transactions.iter().any(Transaction::needs_primary);
        let confirmation = is_fenced.then(|| self.confirm_site()).flatten();
        let payload = Payload {
            transactions: transactions.iter().map(Transaction::writes).collect(),
            chunked_commit,
        };
        let bytes = payload.bytes().max(transactions.iter().map(Transaction::bytes).sum());
        let (sequence, settled_below) =
            self.queue.update(|queue| queue.on_sending(bytes, transactions.len()));
        let id = PayloadId { proxy: self.index, sequence };
        let team = self.team_in_turn();
        let stage = Stage { generation, id, settled_below, payload };
        let staging = match self.take_room(bytes) {
            Some(room) => Ok((room, self.begin_staging(team, &stage))),
            None => Err(stage),
        };
        let is_staged = matches!(staging, Ok((_, None)));
        let time_left = (!is_staged).then(|| self.time_left(transactions));
        if !is_staged {
            self.queue.update(|queue| queue.bytes_in_pieces += bytes);
        }

        let checks = (0..).zip(transactions).map(|(place, transaction)| transaction.check(place));
        let checks = Vec::from_iter(checks);
        let order = Order {
            generation,
            payload: id,
            settled_below,
            team,
            transactions: transactions.len().try_into().expect("a payload is within its limit"),
            bytes,
            is_urgent: transactions.iter().any(|transaction| transaction.holds_turn),
            is_chunked,
            deadline,
            routing: RoutingId::default(),
            shares: Vec::new(),
        };

        let this = self.clone();
        async move {
            let settle_unordered = |it: &mut Queue| it.on_settled(sequence, Duration::ZERO);
            let mut time_left = time_left.unwrap_or_default();
            let mut waited = Duration::ZERO;
            let (mut room, transfer) = match staging {
                Ok(begun) => begun,
                Err(stage) => {
                    let room = this.await_room((id, team), bytes, time_left).await;
                    waited = this.host.runtime.now() - began;
                    time_left = time_left.saturating_sub(waited);
                    let begun = room.map(|room| (room, this.begin_staging(team, &stage)));
                    if !matches!(begun, Ok((_, Some(_)))) {
                        this.queue.update(|queue| queue.bytes_in_pieces -= bytes);
                    }
                    begun.inspect_err(|_| this.queue.update(settle_unordered))?
                }
            };
            let (routing, shares) = this.split(&checks, bytes).await;
            if let Some(begun) = &transfer {
                let carrier = |log: &Peer| log.fallback(&this.host.rpc).unwrap_or(log.clone());
                room.settle_over(this.transfer_lines[team].iter().map(|(log, _)| carrier(log)));
                let staged = this.await_transfer(begun, &mut room, time_left).await;
                this.queue.update(|queue| queue.bytes_in_pieces -= bytes);
                if let Err(unordered) = staged {
                    drop(transfer);
                    this.queue.update(settle_unordered);
                    this.give_up_room(room).await;
                    return Err(unordered);
                }
            }
            // Watches show all that is committed, so it is not enough to withhold the answer.
            let deadline = deadline.into_iter().chain(this.limit().filter(|_| is_fenced)).min();
            let reply = this.order(Order { routing, shares, deadline, ..order }, &checks);
            let reply = race(reply, async { match this.watch_sequencer().await {} });
            let failure = |error| this.fail(&this.sequencer, format!("{error}, as sequencer"));
            let reply = this.unless_failed(reply.map_err(failure)).await;
            this.queue.update(|it| it.on_settled(sequence, this.host.runtime.now() - began));
            room.on_settled();
            match reply {
                Ok(Ok(ordered)) => {
                    let is_in_time = deadline.is_none_or(|last| ordered.batch_id.version <= last);
                    assert!(is_in_time, "committed chunks that the logs may have forgotten");
                    this.raise_watermark(ordered.batch_id);
                    this.last_committed.set(this.host.runtime.now());
                    if waited >= RECALL_INTERVAL {
                        this.on_recaller_committed(bytes, this.host.runtime.now() - began - waited);
                    }
                    drop((room, transfer));
                    match OptionFuture::from(confirmation).await {
                        Some(false) => Err(Unordered::Unknown),
                        _ => Ok(ordered),
                    }
                }
                Ok(Err(Dropped::PastDeadline)) => Err(Unordered::Never),
                Ok(Err(Dropped::Unstaged(log))) => {
                    let now = this.host.runtime.now();
                    // If the links are broken and not just full, a later payload will show that.
                    let is_backlog = this.queue.read(Queue::payloads_in_flight) > 0
                        && now - this.last_committed.get() < BACKLOG_PAUSE_MAX;
                    if !is_backlog && !this.host.rpc.has_awaited_handshake(&log, now - began) {
                        this.fail(&this.host.rpc.peer(&log), "gets no payloads, as log".into());
                    }
                    Err(Unordered::Never)
                }
                Ok(Err(Dropped::Rerouted(_))) => unreachable!("such an order is sent again"),
                Err(Failed) => Err(Unordered::Unknown),
            }
        }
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

    /// A fourth log that has far more unread than is in flight is behind the three that commit. It
    /// goes without, so that it cannot fill this node's memory.
    pub(super) fn stage(&self, team: usize, stage: &Stage) {
        let slack = self.host.settings.memory(Share::CommitQueue) / 2;
        let unsent_max = self.queue.read(Queue::bytes_in_flight) + slack;
        let mut spare = self.log_teams[team].len() - COPIES;
        let keeping_up = self.log_teams[team].iter().filter(|log| {
            let is_left_out =
                spare > 0 && (log.unsent_bytes() > unsent_max || provoke("proxy: left out a log"));
            if is_left_out {
                probe("proxy: left out a log that was far behind");
                spare -= 1;
            }
            !is_left_out
        });
        Peer::notify(keeping_up, stage);
    }
}
