//! The task that sends the queued gets and scans, and hands out their replies.
//!
//! Nearly every read is answered by the first replica that is asked, and in time. Such a read takes
//! one small [`FirstTry`] here, and no timer of its own. Any other goes on to [`Storage::read`].
//!
//! The rows of an early read wait here for its read version. They go to the reader only with a proof,
//! and otherwise the read is sent again, at that version.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, poll_fn},
    stream::FuturesUnordered,
};
use ledgerline_protocol::messages::storage::{Get, ReadError, Scan};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, probe, provoke, race};

use super::{
    gathering::{Gathering, patience},
    hedge::{self, Deadline, Flight, Miss, worst_first},
    hot_reads::HotReads,
    locations::Team,
    read_queue::{Read, ReadInFlight, Reads},
    reply::Delivery,
    request::{Request, Versioned},
    storage::{HEDGE, HEDGE_FROM_FIRST, HEDGE_RENEWALS, Prefer, Storage, Tried},
};

/// A read whose replica has been chosen.
struct Routed<R: Request> {
    read: Read<R>,
    team: Arc<Team>,
    replica: usize,
    hedge_after: Option<Duration>,
}

/// A read that one replica has been asked for.
struct FirstTry<'a, R: Request> {
    read: Read<R>,
    team: Arc<Team>,
    flight: Flight<R>,
    /// `None` if there is no other replica.
    hedge: Option<Deadline>,
    _counted: ReadInFlight<'a>,
}

/// Ends with the reply. It is empty from then on.
struct Awaited<'a, R: Request>(Option<FirstTry<'a, R>>);

/// The reads of one kind that are under way.
struct Lane<'a, R: Request> {
    storage: &'a Storage,
    gathering: Gathering<Routed<R>>,
    first_tries: FuturesUnordered<Awaited<'a, R>>,
    /// Early reads that storage has answered, in order of that.
    unproven: Vec<(Read<R>, Arc<Team>, R::Found)>,
    retries: FuturesUnordered<BoxFuture<'a, ()>>,
    /// It is empty between calls.
    delivery: Delivery<R::Output>,
}

/// It never ends.
pub(super) async fn send_reads(storage: &Storage) {
    let (mut gets, mut scans) = (Lane::<Get>::new(storage), Lane::<Scan>::new(storage));
    let (runtime, mut queued) = (storage.runtime(), Reads::default());
    let mut hot = HotReads::new(&storage.queue().hot_values, runtime);
    let mut timer: Option<BoxFuture<'static, ()>> = None;
    let mut departure: Option<(Instant, BoxFuture<'static, ()>)> = None;
    poll_fn(|cx| {
        let now = runtime.now();
        storage.queue().take(&mut queued, cx);
        let is_busy = gets.is_busy() || scans.is_busy();
        hot.intercept(&mut queued.gets, now);
        hot.poll(&mut queued.gets, now, cx);
        gets.send(&mut queued.gets, now, is_busy);
        scans.send(&mut queued.scans, now, is_busy);
        // Either kind takes the other along.
        gets.send_gathered(now);
        if scans.send_gathered(now) {
            gets.send_gathered(now);
        }
        gets.poll_replies(now, cx);
        scans.poll_replies(now, cx);
        gets.settle_early(now, is_busy, cx);
        scans.settle_early(now, is_busy, cx);
        let due = gets.gathering.next_due().into_iter().chain(scans.gathering.next_due()).min();
        departure.take_if(|(at, _)| due.is_none_or(|due| due < *at) || *at <= now);
        if let Some(due) = due {
            let (_, sleep) = departure.get_or_insert_with(|| (due, runtime.sleep(due - now)));
            if sleep.poll_unpin(cx).is_ready() {
                departure = None;
                cx.waker().wake_by_ref();
            }
        }
        loop {
            if gets.first_tries.is_empty() && scans.first_tries.is_empty() {
                timer = None;
                break;
            }
            if timer.get_or_insert_with(|| runtime.sleep(HEDGE)).poll_unpin(cx).is_pending() {
                break;
            }
            // No read that is sent meanwhile will be overdue sooner than this.
            let latest = now + HEDGE;
            let next = gets.hedge_overdue(now, latest).min(scans.hedge_overdue(now, latest));
            timer = Some(runtime.sleep(next - now));
            // Those that stay must be polled again, to be woken by their replies.
            cx.waker().wake_by_ref();
        }
        gets.poll_retries(cx);
        scans.poll_retries(cx);
        Poll::Pending
    })
    .await
}

impl<'a, R: Versioned> Lane<'a, R> {
    fn new(storage: &'a Storage) -> Self {
        Self {
            storage,
            gathering: Gathering::new(),
            first_tries: FuturesUnordered::new(),
            unproven: Vec::new(),
            retries: FuturesUnordered::new(),
            delivery: Delivery::new(),
        }
    }

    fn is_busy(&self) -> bool {
        !self.first_tries.is_empty() || !self.unproven.is_empty()
    }

    /// Reads may wait for company only if the client `is_busy` with others.
    fn send(&mut self, reads: &mut Vec<Read<R>>, now: Instant, is_busy: bool) {
        let (locations, version_latency) =
            (self.storage.locations(), self.storage.queue().version_latency());
        // A transaction's reads follow each other, and are mostly of one shard.
        let mut last: Option<Arc<Team>> = None;
        for read in reads.drain(..) {
            let position = read.request.position();
            last = last
                .filter(|team| position.is_in(&team.range))
                .or_else(|| locations.cached(position));
            let Some(team) = last.clone() else {
                self.retry(read, None);
                continue;
            };
            let mut ranked = worst_first(&team.servers, locations.home(&team, position), now);
            let (best, replica) = ranked.pop().expect("a team has a server");
            // A lone holder of the map may hang, and others be back by then.
            let hedge_after = ranked.last().map(|(next, _)| HEDGE + hedge::delay_before(next));
            let hedge_after = hedge_after.or(Some(HEDGE_FROM_FIRST));
            let patience = patience(read.early.is_some(), version_latency, best.latency)
                .filter(|_| is_busy && read.is_first)
                .or_else(|| provoke("client: let any read wait for company").then_some(HEDGE));
            let server = &team.servers[replica];
            let gathers =
                patience.filter(|&it| server.gather(now, it)).map(|it| (server.clone(), it));
            let routed = Routed { read, team, replica, hedge_after };
            match gathers {
                Some((server, patience)) => self.gathering.add(server, now + patience, routed),
                None => self.launch(routed, now),
            }
        }
    }

    /// Returns whether any were due.
    fn send_gathered(&mut self, now: Instant) -> bool {
        let has_version = |Routed { read, .. }: &Routed<R>| {
            read.early.as_ref().is_some_and(|early| early.answer.peek().is_some())
        };
        let due = self.gathering.take_due(now, has_version);
        let any = !due.is_empty();
        due.into_iter().for_each(|routed| self.launch(routed, now));
        any
    }

    fn launch(&mut self, Routed { read, team, replica, hedge_after }: Routed<R>, now: Instant) {
        let flight = Flight::send(&team.servers, replica, &*read.request.within(&team.range), now);
        let hedge = hedge_after.map(|wait| Deadline::new(now, wait, HEDGE_RENEWALS));
        let _counted = self.storage.queue().begin_read();
        self.first_tries.push(Awaited(Some(FirstTry { read, team, flight, hedge, _counted })));
    }

    fn poll_replies(&mut self, now: Instant, cx: &mut Context<'_>) {
        while let Poll::Ready(Some((first, reply))) = self.first_tries.poll_next_unpin(cx) {
            let FirstTry { read, team, flight, .. } = first;
            let failure = match reply.map(R::unwrap) {
                Ok(Ok(found)) if read.early.is_some() => {
                    flight.succeed(now);
                    self.unproven.push((read, team, found));
                    continue;
                }
                // That is the fault of the base, and not of the replica.
                Ok(Err(ReadError::TooOld)) if read.early.is_some() => {
                    self.retry(read, None);
                    continue;
                }
                Ok(Ok(found)) => {
                    flight.succeed(now);
                    self.delivery.add(read.reply, Ok(read.request.finish(found, &team.range)));
                    continue;
                }
                Err(RpcError::Denied(_)) => {
                    flight.succeed(now);
                    self.retry(read, None);
                    continue;
                }
                Ok(Err(failure)) => Some(failure),
                Err(_) => None,
            };
            let miss = Miss::Failed { index: flight.fail(now), failure };
            self.retry(read, Some((team, miss)));
        }
        self.delivery.send();
    }

    /// Hands out, or sends again, the early reads whose read versions have come.
    fn settle_early(&mut self, now: Instant, is_busy: bool, cx: &mut Context<'_>) {
        let mut refuted = Vec::new();
        let has_version = |read: &Read<R>| read.early.iter().all(|it| it.answer.peek().is_some());
        for (mut read, team, found) in self.unproven.extract_if(.., |it| has_version(&it.0)) {
            let early = read.early.take().expect("only early reads wait for a proof");
            match early.answer.peek().expect("it has come") {
                Ok(_) if early.is_proven() => {
                    probe("client: used an early read");
                    self.delivery.add(read.reply, Ok(read.request.finish(found, &team.range)));
                }
                Ok(version) => {
                    probe("client: an early read was not proven");
                    *read.request.version_mut() = *version;
                    refuted.push(read);
                }
                Err(rejection) => self.delivery.add(read.reply, Err(rejection.error.clone())),
            }
        }
        self.delivery.send();
        if !refuted.is_empty() {
            self.send(&mut refuted, now, is_busy);
            // They must be polled once, to be woken by their replies.
            cx.waker().wake_by_ref();
        }
    }

    /// Returns when the next read will be overdue, or `latest` if that is sooner.
    fn hedge_overdue(&mut self, now: Instant, latest: Instant) -> Instant {
        let (mut next, mut overdue) = (latest, Vec::new());
        for Awaited(slot) in self.first_tries.iter_mut() {
            let Some(FirstTry { hedge: Some(hedge), flight, .. }) = slot else { continue };
            if hedge.at() > now || hedge.renew(now, [flight]) {
                next = next.min(hedge.at());
            } else {
                overdue.extend(slot.take());
            }
        }
        if !overdue.is_empty() {
            let all = std::mem::take(&mut self.first_tries).into_iter();
            self.first_tries = all.filter(|awaited| awaited.0.is_some()).collect();
        }
        for FirstTry { read, team, flight, .. } in overdue {
            self.retry(read, Some((team, Miss::Overdue(flight))));
        }
        next
    }

    fn retry(&mut self, read: Read<R>, mut tried: Option<Tried<R>>) {
        let (storage, Read { mut request, reply, early, .. }) = (self.storage, read);
        self.retries.push(Box::pin(async move {
            let reading = async {
                if let Some(early) = early {
                    let version = early.answer.wait().await.clone();
                    *request.version_mut() = version.map_err(|rejection| rejection.error)?;
                    // The first try was at the base. Its refusal says nothing of this version, and
                    // its late reply is of use only with a proof.
                    tried = tried.filter(|(_, miss)| matches!(miss, Miss::Overdue(_)));
                    tried = tried.filter(|_| early.is_proven());
                }
                storage.read(request, Prefer::Quickest, tried).await
            };
            let reading = reading.map(Some);
            if let Some(output) = race(reading, reply.abandonment().map(|()| None)).await {
                reply.send(output);
            }
        }));
    }

    fn poll_retries(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(())) = self.retries.poll_next_unpin(cx) {}
    }
}

impl<R: Request> Unpin for Awaited<'_, R> {}

impl<'a, R: Request> Future for Awaited<'a, R> {
    type Output = (FirstTry<'a, R>, Result<R::Reply, RpcError>);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = self.0.as_mut().expect("polled after its end").flight.poll(cx);
        reply.map(|reply| (self.0.take().expect("it was just polled"), reply))
    }
}
