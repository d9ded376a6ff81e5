//! Deciding a round's batches, once they have numbers, and taking them through the logs to the watermark.
//!
//! A transaction that is aborted is left out by the logs before they write, so no recovery
//! can revive it. Nothing here is retried. If a batch cannot be completed, the watermark stops
//! before it, and a complaint brings the recovery that decides its fate.

use std::rc::Rc;

use futures::{StreamExt, future::Either, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    BatchId, Version, Versionstamp,
    limits::COPIES,
    messages::{
        Call,
        log::{Append, Decision, LogError, PayloadId},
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

pub(super) struct Decided {
    pub decision: Decision,
    pub answers: Vec<(Responder<Order>, Ordered)>,
    pub bytes: usize,
    pub has_own_payload: bool,
}

impl Sequencer {
    /// Decides the batches now. The future does the rest.
    pub(super) fn commit_round(
        self: &Rc<Self>,
        mut previous: Version,
        batches: Vec<(BatchId, Vec<Request>)>,
    ) -> impl Future<Output = ()> + use<> {
        let (end, _) = *batches.last().expect("a batch for each team");
        let batches = batches.into_iter().map(|(batch_id, requests)| {
            let notice =
                self.stage_gap(std::mem::replace(&mut previous, batch_id.version), batch_id);
            self.decide(batch_id, notice, requests)
        });
        match self.logs.order_team() {
            Some(team) => Either::Left(self.commit_cut(team, batches.collect())),
            None => Either::Right(
                self.end_round(end, batches.map(|it| self.commit_batch(it)).collect()),
            ),
        }
    }

    pub(super) fn end_round<F: Future<Output = Vec<Answer>>>(
        self: &Rc<Self>,
        end: BatchId,
        answers: Vec<F>,
    ) -> impl Future<Output = ()> + use<F> {
        self.publish_cut(end.version);
        let (answers, this) = (join_all(answers), self.clone());
        async move { this.on_durable(end, answers.await.into_iter().flatten().collect()) }
    }

    /// The future ends once the batch is durable, with the answers that are due when it is committed.
    /// Losers too are answered only then, so that their retry sees what beat them.
    pub(super) fn commit_batch(
        self: &Rc<Self>,
        Decided { decision, answers, .. }: Decided,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        let this = self.clone();
        async move {
            this.announce_watermark();
            this.host.timed(&this.host.metrics.stages.append, this.append(decision)).await;
            let durable_since = this.host.runtime.now();
            let answer = |(reply, ordered)| Answer { reply, ordered, durable_since };
            answers.into_iter().map(answer).collect()
        }
    }

    /// The batch may begin with a payload of the sequencer's [own](super::own_payloads), of so many transactions, which are not checked.
    pub(super) fn decide(
        &self,
        batch_id: BatchId,
        own: Option<(PayloadId, u16)>,
        requests: Vec<Request>,
    ) -> Decided {
        let (version, now) = (batch_id.version, self.host.runtime.now());
        let mut decision =
            Decision { batch_id, payloads: Vec::from_iter(own), aborted: Vec::new() };
        let (mut first_index, mut answers) = (own.map_or(0, |(_, taken)| taken), Vec::new());
        let is_shared = requests.len() > 1;
        let bytes = requests.iter().map(|request| request.order.bytes).sum();
        for (at, mut request) in requests.into_iter().enumerate() {
            let Order { part, conditions, is_chunked, deadline, .. } = &mut request.order;
            let is_late = deadline.is_some_and(|last| version > last)
                || *is_chunked && own.is_some()
                || first_index.checked_add(part.transactions).is_none()
                || is_shared && at == 0 && provoke("sequencer: took an order for late");
            if is_late {
                probe("sequencer: dropped an order that was past its deadline");
                self.drop_order(request, Dropped::PastDeadline);
                continue;
            }
            let routing = self.routing.read(|routing| routing.id);
            if !self.referee.borrow().is_fresh((part, conditions), routing, version)
                || part.check.attempt == 0 && provoke("sequencer: took verdicts for stale")
            {
                probe("sequencer: returned an order whose verdicts were stale");
                self.drop_order(request, Dropped::Stale(self.routing.get()));
                continue;
            }
            let losses = self.referee.borrow_mut().decide(part, conditions, version);
            self.host.metrics.stages.sequence.record(now - request.arrival);
            decision.payloads.push((part.check.payload, part.settled));
            decision.aborted.extend(part.left_out.iter().map(|place| first_index + place));
            answers.push((request.reply, Ordered { batch_id, first_index, losses }));
            let first = Versionstamp { version, index: first_index };
            first_index += part.transactions;
            self.next_cut.borrow_mut().push((first, request.order.part));
        }
        Decided { decision, answers, bytes, has_own_payload: own.is_some() }
    }

    /// The next cut names its part all the same, so that the resolvers let go of that.
    pub(super) fn drop_order(&self, Request { order, reply, .. }: Request, why: Dropped) {
        let mut part = order.part;
        part.leave_all_out();
        self.next_cut.borrow_mut().push((Versionstamp { version: Version(0), index: 0 }, part));
        reply.send(&Err(why));
    }

    /// Ends once three logs have the batch on disk.
    pub(super) async fn append(self: &Rc<Self>, decision: Decision) {
        let team = self.logs.team_of(decision.batch_id.number);
        let append = Append { generation: self.generation(), marks: self.marks(), decision };
        self.replicate(team, append).await
    }

    /// Ends once three of the `team` have made the request durable.
    pub(super) async fn replicate<R: Call<Reply = Result<(), LogError>>>(
        self: &Rc<Self>,
        team: usize,
        request: R,
    ) {
        let (runtime, logs) = (&self.host.runtime, &self.teams[team]);
        let began = runtime.now();
        let ask = |member: usize| {
            let reply = logs[member].call(&request);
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
