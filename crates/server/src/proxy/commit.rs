//! A batch's way, once it has its number: resolvers, logs, watermark, answers.
//!
//! A transaction that a resolver refuses never reaches a log, but for parcels that nothing will
//! deliver, so no recovery can revive it. One that has been sent to a log is answered only from the
//! watermark or from the chosen end of this proxy's own generation.

use std::{rc::Rc, time::Duration};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    Mark, MutationsBuilder, Versionstamp,
    messages::{
        log::{Append, Batch, Freight, LogError},
        proxy::{Abort, CommitOutcome, Refusal},
        resolver::{CheckBatch, Verdict},
        sequencer::ReportDurable,
    },
};
use ledgerline_rpc::{PendingReply, RpcError};
use ledgerline_runtime::probe;

use super::{Failed, Proxy, queue::Load, refused, shares::Share, transaction::Transaction};

/// How long a failed proxy waits to learn its generation's end before it answers "unknown".
const END_TIMEOUT: Duration = Duration::from_secs(5);
/// A resolver may be waiting for another proxy's batch, so it gets longer than the others.
const RESOLVER_PATIENCES: f32 = 1.5;
/// When no log of a team answers, the cause is most likely shared, and a recovery no cure.
const WHOLE_TEAM_PATIENCES: f32 = 3.0;

impl Proxy {
    pub(super) async fn commit_batch(self: Rc<Self>, mark: Mark, load: Load) {
        let (began, bytes) = (self.host.runtime.now(), load.bytes());
        let Load { transactions, parcel } = load;
        let checked =
            self.host.timed(&self.host.metrics.stages.resolve, self.check(mark, &transactions));
        match self.unless_failed(checked).await {
            Ok(aborts) => {
                let batch = winners(mark, &transactions, &aborts, parcel);
                let committed = match self.unless_failed(self.make_durable(batch)).await {
                    Ok(()) => Some(true),
                    Err(Failed) => self.survived(mark).await,
                };
                // Losers too are answered only now, so that their retry sees what beat them.
                for ((stamp, transaction), abort) in stamps(mark).zip(transactions).zip(aborts) {
                    transaction.answer(
                        &self.host,
                        match (abort, committed) {
                            (Some(abort), _) => CommitOutcome::NotCommitted(abort),
                            (None, Some(true)) => CommitOutcome::Committed(stamp),
                            (None, Some(false)) => refused(Refusal::Unavailable),
                            (None, None) => CommitOutcome::Unknown,
                        },
                    );
                }
            }
            Err(Failed) => transactions
                .into_iter()
                .for_each(|t| t.answer(&self.host, refused(Refusal::Unavailable))),
        }
        self.queue.update(|queue| queue.on_batch_over(bytes, self.host.runtime.now() - began));
    }

    /// For each transaction, why it must abort, if it must.
    async fn check(
        &self,
        mark: Mark,
        transactions: &[Transaction],
    ) -> Result<Vec<Option<Abort>>, Failed> {
        let is_from_future =
            |t: &Transaction| t.attempt.is_some_and(|(_, read)| read >= mark.version);
        let footprints = stamps(mark).zip(transactions).map(|(stamp, t)| t.footprint(stamp));
        let shares = self.seats.deal(footprints);
        let replies = self.resolvers.iter().zip(shares).map(|(resolver, share)| {
            let Share { footprints: transactions, places } = share;
            let reply = resolver.call(&CheckBatch { generation: self.id(), mark, transactions });
            let reply = self.expect(resolver, "resolver", RESOLVER_PATIENCES, reply);
            async { Ok((places, reply.await?)) }
        });

        let mut aborts: Vec<_> = transactions
            .iter()
            .map(|t| is_from_future(t).then_some(Abort::FutureVersion))
            .collect();
        for (places, verdicts) in try_join_all(replies).await? {
            assert_eq!(verdicts.len(), places.len(), "a verdict for each footprint");
            for (place, verdict) in places.into_iter().zip(verdicts) {
                let abort = &mut aborts[place];
                match verdict {
                    Verdict::Conflict(conflict) if abort.is_none() => {
                        *abort = Some(Abort::Conflict(conflict))
                    }
                    Verdict::TooOld => *abort = Some(Abort::TooOld),
                    Verdict::Pass | Verdict::Conflict(_) => {}
                }
            }
        }
        Ok(aborts)
    }

    /// Ends once the watermark has reached the batch.
    async fn make_durable(&self, batch: Batch) -> Result<(), Failed> {
        let (generation, mark) = (self.id(), batch.mark);
        let (metrics, bytes) = (&self.host.metrics, batch.bytes());
        let append = self.append(Append { generation, watermark: self.watermark.get(), batch });
        self.host.timed(&metrics.stages.append, append).await?;
        // This waits for other proxies' batches too, so its delays are for the sequencer to blame.
        let reached = self.sequencer.call(&ReportDurable { generation, number: mark.number });
        let reached = self.host.timed(&metrics.stages.watermark, reached).await;
        reached.map_err(|error| self.fail(&self.sequencer, format!("{error}, as sequencer")))?;
        metrics.committed_bytes.add(bytes);
        self.watermark.set(self.watermark.get().max(mark));
        Ok(())
    }

    async fn append(&self, append: Append) -> Result<(), Failed> {
        let team = &self.log_teams[self.generation.logs.team_of(append.batch.mark.number)];
        let start = self.host.runtime.now();
        let mut silent: Vec<_> = team.iter().map(|log| log.address()).collect();
        let mut replies: FuturesUnordered<_> = (team.iter().map(|log| (log, log.call(&append))))
            .map(|(log, reply)| async move { (log, log_result(reply).await) })
            .collect();
        let mut times = Vec::with_capacity(team.len());
        while let Some(&suspect) = silent.first() {
            let patiences = if times.is_empty() { WHOLE_TEAM_PATIENCES } else { 1.0 };
            let next =
                self.complainer.watch(suspect, "is stuck, as log", patiences, replies.next());
            let (log, reply) = next.await.expect("a reply for each silent log");
            reply.map_err(|error| self.fail(log, format!("{error}, as log")))?;
            silent.retain(|other| *other != log.address());
            times.push((log.address(), self.host.runtime.now() - start));
        }
        let now = self.host.runtime.now();
        if let Some((log, harm)) = self.laggards.borrow_mut().observe(&times, now) {
            self.complainer.grumble(log, "is far slower than its team, as log", harm);
        }
        Ok(())
    }

    /// Whether a batch that was in flight when the generation failed is committed.
    async fn survived(&self, mark: Mark) -> Option<bool> {
        self.host.runtime.timeout(END_TIMEOUT, self.host.superseded(self.id())).await.ok()?;
        let survived = mark.number <= self.host.record()?.end_of(self.id())?.number;
        probe(match survived {
            true => "proxy: a batch survived its generation",
            false => "proxy: a batch died with its generation",
        });
        Some(survived)
    }
}

fn stamps(mark: Mark) -> impl Iterator<Item = Versionstamp> {
    (0..).map(move |index| Versionstamp { version: mark.version, index })
}

fn winners(
    mark: Mark,
    transactions: &[Transaction],
    aborts: &[Option<Abort>],
    parcel: Option<Freight>,
) -> Batch {
    let mut commits = Vec::with_capacity(transactions.len());
    let mut mutations =
        MutationsBuilder::with_capacity(transactions.iter().map(Transaction::bytes).sum());
    for ((stamp, transaction), abort) in stamps(mark).zip(transactions).zip(aborts) {
        if abort.is_none() {
            commits.extend(transaction.attempt.map(|(id, _)| (id, stamp.index)));
            transaction.append_mutations(stamp, &mut mutations);
        }
    }
    let shipped = transactions.first().filter(|_| aborts[0].is_none());
    let freight = parcel.or_else(|| Some(Freight::Delivery { first: shipped?.first_parcel? }));
    Batch { mark, commits, mutations: mutations.finish(), freight }
}

pub(super) async fn log_result(reply: PendingReply<Result<(), LogError>>) -> Result<(), String> {
    reply.await.map_err(|error: RpcError| error.to_string())?.map_err(|error| error.to_string())
}
