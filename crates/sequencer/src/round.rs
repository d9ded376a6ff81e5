//! Taking a round's batches, once they have numbers, through the resolvers and logs to the watermark.
//!
//! A transaction that a resolver refuses is left out by the logs before they write, so no recovery
//! can revive it. Nothing here is retried. If a batch cannot be completed, the watermark stops
//! before it, and a complaint brings the recovery that decides its fate.

use std::{collections::BTreeMap, rc::Rc};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    BatchId, Version,
    limits::COPIES,
    messages::{
        log::{Append, Decision, LogError, PayloadId},
        proxy::Abort,
        sequencer::{Dropped, Order, Ordered},
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, provoke};

use super::{Answer, Sequencer, pending};

/// How many failure timeouts a batch waits for its third log. A disk may take longer than a node.
const LOG_TIMEOUTS: f32 = 2.0;
/// When no log of a team answers, the cause is most likely shared, and a recovery no cure.
const WHOLE_TEAM_TIMEOUTS: f32 = 3.0;

type Request = pending::Request<Responder<Order>>;

impl Sequencer {
    /// Sends the batches to the resolvers now, by the present routing. The future does the rest.
    pub(super) fn commit_round(
        self: &Rc<Self>,
        mut previous: Version,
        batches: Vec<(BatchId, Vec<Request>)>,
    ) -> impl Future<Output = ()> + use<> {
        let (end, _) = *batches.last().expect("a batch for each team");
        let answers = batches.into_iter().map(|(batch_id, requests)| {
            let notice =
                self.stage_gap(std::mem::replace(&mut previous, batch_id.version), batch_id);
            self.commit_batch(batch_id, notice, requests)
        });
        self.end_round(end, answers.collect())
    }

    pub(super) fn end_round<F: Future<Output = Vec<Answer>>>(
        self: &Rc<Self>,
        end: BatchId,
        answers: Vec<F>,
    ) -> impl Future<Output = ()> + use<F> {
        let (answers, this) = (join_all(answers), self.clone());
        async move { this.on_durable(end, answers.await.into_iter().flatten().collect()) }
    }

    /// The future ends once the batch is durable, with the answers that are due when it is committed.
    /// Losers too are answered only then, so that their retry sees what beat them.
    ///
    /// The batch may begin with a payload of the sequencer's [own](super::own_payloads), of so many transactions, which are not checked.
    pub(super) fn commit_batch(
        self: &Rc<Self>,
        batch_id: BatchId,
        own: Option<(PayloadId, u16)>,
        mut requests: Vec<Request>,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        self.return_misrouted(&mut requests);
        if requests.len() > 1 && provoke("sequencer: took one of a batch's payloads for late") {
            requests[0].order.deadline = Some(Default::default());
        }
        let (late, first_indexes) = match own {
            Some((_, taken)) => pending::number_after(taken, &mut requests, batch_id.version),
            None => pending::number(&mut requests, batch_id.version),
        };
        for late in late {
            probe("sequencer: dropped a payload that was past its deadline");
            late.reply.send(&Err(Dropped::PastDeadline));
        }
        assert_eq!(requests.len(), first_indexes.len(), "logs would count transactions otherwise");
        let (stages, now) = (&self.host.metrics.stages, self.host.runtime.now());
        requests.iter().for_each(|request| stages.sequence.record(now - request.arrival));
        let orders = first_indexes.iter().copied().zip(requests.iter().map(|it| &it.order));
        let check = self.check(batch_id, &Vec::from_iter(orders));
        self.clone().decide(batch_id, own.map(|it| it.0), requests, first_indexes, check)
    }

    /// Takes out the payloads whose shares were not made for the present routing.
    fn return_misrouted(&self, requests: &mut Vec<Request>) {
        let routing = &self.resolvers.borrow().routing;
        let expected = (routing.id, routing.seats().count());
        let is_misrouted = |it: &mut Request| (it.order.routing, it.order.shares.len()) != expected;
        for request in requests.extract_if(.., is_misrouted) {
            probe("sequencer: returned a payload that was split by another routing");
            request.reply.send(&Err(Dropped::Rerouted(routing.clone())));
        }
    }

    async fn decide(
        self: Rc<Self>,
        batch_id: BatchId,
        own: Option<PayloadId>,
        requests: Vec<Request>,
        first_indexes: Vec<u16>,
        check: impl Future<Output = BTreeMap<u16, Abort>>,
    ) -> Vec<Answer> {
        let stages = &self.host.metrics.stages;
        let mut aborts = self.host.timed(&stages.resolve, check).await;
        let payloads = own.into_iter().chain(requests.iter().map(|it| it.order.payload)).collect();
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

    /// Ends once three logs have the batch on disk.
    async fn append(self: &Rc<Self>, decision: Decision) {
        let team = self.logs.team_of(decision.batch_id.number);
        let (runtime, logs) = (&self.host.runtime, &self.teams[team]);
        let began = runtime.now();
        self.last_append.set(began);
        let watermark = self.announce_watermark();
        let append = Append { generation: self.generation(), watermark, decision };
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
