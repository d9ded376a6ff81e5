//! Taking a round's batches, once they have numbers, through the resolvers and logs to the watermark.
//!
//! A transaction that a resolver refuses is left out by the logs before they write, so no recovery
//! can revive it. Nothing here is retried. If a batch cannot be completed, the watermark stops
//! before it, and a complaint brings the recovery that decides its fate.

use std::{collections::BTreeMap, convert::Infallible, rc::Rc};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    BatchId,
    limits::COPIES,
    messages::{
        log::{Append, Decision, LogError},
        proxy::Abort,
        resolver::CheckBatch,
        sequencer::{Dropped, Order, Ordered},
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, provoke, race};

use super::{Answer, Sequencer, pending};

/// How many failure timeouts a batch waits for its third log. A disk may take longer than a node.
const LOG_TIMEOUTS: f32 = 2.0;
/// When no log of a team answers, the cause is most likely shared, and a recovery no cure.
const WHOLE_TEAM_TIMEOUTS: f32 = 3.0;

type Request = pending::Request<Responder<Order>>;

impl Sequencer {
    pub(super) async fn commit_round(self: Rc<Self>, batches: Vec<(BatchId, Vec<Request>)>) {
        let (end, _) = *batches.last().expect("a batch for each team");
        let answers =
            batches.into_iter().map(|(batch_id, requests)| self.commit_batch(batch_id, requests));
        self.on_durable(end, join_all(answers).await.into_iter().flatten().collect());
    }

    /// Ends once the batch is durable, with the answers that are due when it is committed. Losers
    /// too are answered only then, so that their retry sees what beat them.
    async fn commit_batch(
        self: &Rc<Self>,
        batch_id: BatchId,
        mut requests: Vec<Request>,
    ) -> Vec<Answer> {
        if requests.len() > 1 && provoke("sequencer: took one of a batch's payloads for late") {
            requests[0].order.deadline = Some(Default::default());
        }
        let (late, first_indexes) = pending::number(&mut requests, batch_id.version);
        for late in late {
            probe("sequencer: dropped a payload that was past its deadline");
            late.reply.send(&Err(Dropped::PastDeadline));
        }
        assert_eq!(requests.len(), first_indexes.len(), "logs would count transactions otherwise");
        let (stages, now) = (&self.host.metrics.stages, self.host.runtime.now());
        requests.iter().for_each(|request| stages.sequence.record(now - request.arrival));
        let check = self.check(batch_id, &requests, &first_indexes);
        let mut aborts = self.host.timed(&stages.resolve, check).await;
        let payloads = requests.iter().map(|request| request.order.payload).collect();
        let decision = Decision { batch_id, payloads, aborted: aborts.keys().copied().collect() };
        self.host.timed(&stages.append, self.append(decision)).await;

        let durable_since = self.host.runtime.now();
        let last_first = requests.into_iter().zip(first_indexes).rev();
        let answer = |(request, first_index): (Request, u16)| {
            let aborts = aborts.split_off(&first_index).into_iter().collect();
            let ordered = Ordered { batch_id, first_index, aborts };
            Answer { reply: request.reply, ordered, durable_since }
        };
        last_first.map(answer).collect()
    }

    /// A transaction needs every resolver's consent.
    async fn check(
        &self,
        batch_id: BatchId,
        requests: &[Request],
        first_indexes: &[u16],
    ) -> BTreeMap<u16, Abort> {
        let replies = self.resolvers.iter().enumerate().map(|(partition, resolver)| {
            let shares = requests.iter().map(|request| request.order.shares[partition].clone());
            let shares = first_indexes.iter().copied().zip(shares).collect();
            let reply =
                resolver.call(&CheckBatch { generation: self.generation(), batch_id, shares });
            async move {
                let stuck = async { match self.watch_resolver(partition).await {} };
                let reply = race(reply, stuck).await;
                self.batches_checked[partition].update(|count| count + 1);
                match reply {
                    Ok(aborts) => return aborts,
                    Err(error) => self.on_fault(resolver, format!("{error}, as resolver")),
                }
                std::future::pending().await
            }
        });
        let mut aborts = BTreeMap::new();
        for (index, abort) in join_all(replies).await.into_iter().flatten() {
            if abort == Abort::TooOld || !aborts.contains_key(&index) {
                aborts.insert(index, abort);
            }
        }
        aborts
    }

    /// One that is still receiving a large batch shows that by signs of life. One in this process
    /// would be no quicker anywhere else.
    async fn watch_resolver(&self, partition: usize) -> Infallible {
        let (peer, checked) = (&self.resolvers[partition], &self.batches_checked[partition]);
        if peer.address() == self.host.address() {
            return std::future::pending().await;
        }
        let symptom = "keeps the sequencer waiting, as resolver";
        let (checked, signs) = (|| checked.get(), || peer.signs_of_life());
        self.complainer.watch_queue(peer.address(), symptom, 1.0, checked, signs).await
    }

    /// Ends once three logs have the batch on disk.
    async fn append(self: &Rc<Self>, decision: Decision) {
        let team = self.logs.team_of(decision.batch_id.number);
        let (runtime, logs) = (&self.host.runtime, &self.teams[team]);
        let watermark = self.announce_watermark();
        let append = Append { generation: self.generation(), watermark, decision };
        let began = runtime.now();
        let ask = |member: usize| {
            let reply = logs[member].call(&append);
            let this = self.clone();
            async move {
                let log = &this.teams[team][member];
                match reply.await {
                    Ok(Ok(())) => {
                        this.batches_appended[team][member].update(|count| count + 1);
                        Ok(member)
                    }
                    Ok(Err(error @ LogError::Skipped)) => Err((member, error.to_string())),
                    Ok(Err(lasting)) => {
                        this.on_fault(log, format!("{lasting}, as log"));
                        Err((member, lasting.to_string()))
                    }
                    Err(error) => Err((member, error.to_string())),
                }
            }
        };
        let mut replies: FuturesUnordered<_> = (0..logs.len()).map(ask).collect();
        let mut lacking = Vec::from_iter(0..logs.len());
        let mut times = Vec::with_capacity(logs.len());
        while times.len() < COPIES {
            let timeouts = if times.is_empty() { WHOLE_TEAM_TIMEOUTS } else { LOG_TIMEOUTS };
            let (suspect, symptom) = (logs[lacking[0]].address(), "is stuck, as log");
            let appended = || self.batches_appended[team][lacking[0]].get();
            match self.complainer.watch(suspect, symptom, timeouts, appended, replies.next()).await
            {
                Some(Ok(member)) => {
                    lacking.retain(|&other| other != member);
                    times.push((member, runtime.now() - began));
                }
                Some(Err((member, error))) if times.len() + replies.len() < COPIES => {
                    self.on_fault(&logs[member], format!("{error}, as log"));
                    std::future::pending().await
                }
                // The last one that may still answer is the one to wait for.
                Some(Err((member, _))) => lacking.sort_by_key(|&other| other == member),
                None => unreachable!("enough logs may still answer"),
            }
        }

        let this = self.clone();
        self.tasks.spawn(async move {
            if let Some(&member) = lacking.first() {
                let limit = this.host.directives.read(|directives| directives.failure_timeout);
                let reply = this.host.runtime.timeout(limit, replies.next()).await;
                let has_it = matches!(reply, Ok(Some(Ok(_))));
                if !has_it {
                    probe("sequencer: committed a batch without one of its logs");
                }
                times.push((member, if has_it { this.host.runtime.now() - began } else { limit }));
            }
            let address = |&(member, time): &(usize, _)| (this.teams[team][member].address(), time);
            let (times, now) = (Vec::from_iter(times.iter().map(address)), this.host.runtime.now());
            this.laggards.borrow_mut().observe(&times, now);
        });
    }
}
