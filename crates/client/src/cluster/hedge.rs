//! Asking a question that any of several servers can answer.
//!
//! The best server is asked first. The next is asked as soon as that one fails, or when it has
//! taken several times as long as the *next* one usually does. So one slow server costs a few
//! milliseconds, and when all are slow, nobody adds to their load. The wait doubles with each request
//! in flight, or a client that knows no latencies yet would go round all the proxies.

use std::{
    cmp::Reverse,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::poll_fn;
use ledgerline_protocol::messages::Call;
use ledgerline_rpc::{PendingReply, RpcError};
use ledgerline_runtime::{Instant, Runtime, probe};
use smallvec::SmallVec;

use super::server::{InFlight, Rank, Server};

/// How many times the next server's usual latency the wait for a hedge is.
const LATENCIES_BEFORE_HEDGE: u32 = 4;
const HEDGE_DOUBLINGS_MAX: usize = 6;
/// Further renewals while a server works through a burst. The other replicas have bursts of their own, and hedges
/// would triple the work of all three disks.
const BURST_RENEWALS: u32 = 16;
/// A server that has answered nothing for so long after a request was overdue loses its watches.
const SILENT_AFTER: Duration = Duration::from_millis(250);
/// Added to the wait when the next server is itself in doubt.
const SUSPECT_DELAY: Duration = Duration::from_millis(20);

/// How a server's reply bears on the question.
pub(super) enum Reply<T, E> {
    /// No other server would say better.
    Answer(T),
    Failure(E),
}

pub(super) struct Outcome<T, E> {
    /// With the index of the server that gave it.
    pub answer: Option<(T, usize)>,
    /// One for each server that failed: `None` if it could not be reached.
    pub failures: Vec<Option<E>>,
    /// The address and the reason of each of those that will not talk to this client.
    pub refusals: Vec<String>,
    /// Why the request is beyond the tenant's rights. No other server is asked then.
    pub denial: Option<String>,
}

#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// The least wait before a hedge.
    pub hedge: Duration,
    /// How often that wait is renewed for a server that keeps answering other requests. It is only
    /// busy then, and probably with a burst that a hedge would double.
    pub renewals: u32,
    /// The wait for silent servers once all the others have failed. Failures may mean that the
    /// list of servers is stale, and then it is better to get a new one than to wait.
    pub final_wait: Duration,
}

/// How a request that the caller sent by itself came to nothing.
pub(super) enum Miss<R: Call, E> {
    Overdue(Flight<R>),
    Failed { index: usize, failure: Option<E> },
}

pub(super) async fn ask<R: Call, T, E>(
    runtime: &Runtime,
    servers: &[Arc<Server>],
    home: Option<usize>,
    request: &R,
    miss: Option<Miss<R, E>>,
    time_limit: Timeouts,
    judge: impl Fn(R::Reply) -> Reply<T, E>,
) -> Outcome<T, E> {
    let mut now = runtime.now();
    let mut queue = worst_first(servers, home, now);
    let mut flights = Flights::<R> { runtime, flights: SmallVec::new() };
    let (mut failures, mut refusals) = (Vec::new(), Vec::new());
    match miss {
        Some(Miss::Overdue(flight)) => {
            queue.retain(|(_, other)| *other != flight.index);
            flights.flights.push(flight);
            flights.mark_overdue();
        }
        Some(Miss::Failed { index, failure }) => {
            queue.retain(|(_, other)| *other != index);
            failures.push(failure);
        }
        None => {}
    }
    loop {
        if let Some((_, index)) = queue.pop() {
            flights.flights.push(Flight::send(servers, index, request, now));
        } else if flights.flights.is_empty() {
            return Outcome { answer: None, failures, refusals, denial: None };
        }
        let wait = match queue.last() {
            Some((next, _)) => {
                let doublings = (flights.flights.len() - 1).min(HEDGE_DOUBLINGS_MAX);
                Some(time_limit.hedge * (1 << doublings) + delay_before(next))
            }
            None => (!failures.is_empty()).then_some(time_limit.final_wait),
        };
        let landed = match wait {
            Some(wait) => flights.next_before(Deadline::new(now, wait, time_limit.renewals)).await,
            None => Some(flights.next().await),
        };
        now = runtime.now();
        let Some((flight, reply)) = landed else {
            flights.mark_overdue();
            if queue.is_empty() {
                return Outcome { answer: None, failures, refusals, denial: None };
            }
            continue;
        };
        failures.push(match reply.map(&judge) {
            Ok(Reply::Answer(answer)) => {
                return Outcome {
                    answer: Some((answer, flight.succeed(now))),
                    failures,
                    refusals,
                    denial: None,
                };
            }
            Ok(Reply::Failure(failure)) => Some(failure),
            Err(RpcError::Refused(reason)) => {
                refusals.push(format!("{}: {reason}", servers[flight.index].peer.address()));
                None
            }
            Err(RpcError::Denied(reason)) => {
                flight.succeed(now);
                return Outcome { answer: None, failures, refusals, denial: Some(reason) };
            }
            Err(_) => None,
        });
        flight.fail(now);
    }
}

/// The servers' indexes, so that popping gives the best.
pub(super) fn worst_first(
    servers: &[Arc<Server>],
    home: Option<usize>,
    now: Instant,
) -> SmallVec<[(Rank, usize); 4]> {
    let mut queue: SmallVec<[_; 4]> =
        servers.iter().map(|server| server.rank(now)).zip(0..).collect();
    home.into_iter().for_each(|home| queue[home].0.favour_as_home());
    queue.sort_unstable_by_key(|&entry| Reverse(entry));
    queue
}

/// What the wait for a hedge grows by, given the server that would be asked.
pub(super) fn delay_before(next: &Rank) -> Duration {
    let doubt = if next.is_suspect { SUSPECT_DELAY } else { Duration::ZERO };
    next.latency * LATENCIES_BEFORE_HEDGE + doubt
}

/// When to ask the next server.
pub(super) struct Deadline {
    since: Instant,
    wait: Duration,
    renewals: u32,
    renewals_max: u32,
}

impl Deadline {
    pub fn new(now: Instant, wait: Duration, renewals: u32) -> Self {
        Self { since: now, wait, renewals: 0, renewals_max: renewals }
    }

    pub fn at(&self) -> Instant {
        self.since + self.wait
    }

    /// For a deadline that has passed. It begins again if a server of `flights` is only busy.
    pub fn renew<'a, R: Call + 'a>(
        &mut self,
        now: Instant,
        flights: impl IntoIterator<Item = &'a mut Flight<R>>,
    ) -> bool {
        // Earlier answers may have been on their way before the server fell silent.
        let lately = self.since + self.wait / 2;
        let mut is_renewed = false;
        for Flight { entry, .. } in flights {
            let extra = if entry.is_in_moving_burst(self.since) { BURST_RENEWALS } else { 0 };
            if self.renewals < self.renewals_max + extra && entry.has_server_answered_since(lately)
            {
                entry.renew();
                is_renewed = true;
            }
        }
        if is_renewed {
            (self.since, self.renewals) = (now, self.renewals + 1);
        }
        is_renewed
    }
}

/// A request that one server has not answered yet.
pub(super) struct Flight<R: Call> {
    index: usize,
    entry: InFlight,
    reply: PendingReply<R::Reply>,
}

impl<R: Call> Flight<R> {
    pub fn send(servers: &[Arc<Server>], index: usize, request: &R, now: Instant) -> Self {
        let entry = InFlight::begin(&servers[index], now);
        Self { index, entry, reply: servers[index].peer.call(request) }
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<R::Reply, RpcError>> {
        Pin::new(&mut self.reply).poll(cx)
    }

    /// Returns the server's index.
    pub fn succeed(self, now: Instant) -> usize {
        self.entry.succeed(now);
        self.index
    }

    /// Returns the server's index.
    pub fn fail(self, now: Instant) -> usize {
        self.entry.fail(now);
        self.index
    }
}

struct Flights<'a, R: Call> {
    runtime: &'a Runtime,
    flights: SmallVec<[Flight<R>; 1]>,
}

impl<R: Call> Flights<'_, R> {
    fn mark_overdue(&mut self) {
        probe("client: a request was overdue");
        self.flights.iter_mut().for_each(|flight| flight.entry.mark_overdue());
    }

    async fn next_before(
        &mut self,
        mut deadline: Deadline,
    ) -> Option<(Flight<R>, Result<R::Reply, RpcError>)> {
        loop {
            if let Ok(landed) = self.runtime.timeout(deadline.wait, self.next()).await {
                return Some(landed);
            }
            if !deadline.renew(self.runtime.now(), &mut self.flights) {
                return None;
            }
        }
    }

    async fn next(&mut self) -> (Flight<R>, Result<R::Reply, RpcError>) {
        poll_fn(|cx| {
            for index in 0..self.flights.len() {
                if let Poll::Ready(reply) = self.flights[index].poll(cx) {
                    return Poll::Ready((self.flights.remove(index), reply));
                }
            }
            Poll::Pending
        })
        .await
    }
}

impl<R: Call> Drop for Flights<'_, R> {
    /// An overdue request is seen through, since its server is avoided until it ends.
    fn drop(&mut self) {
        while let Some(Flight { entry, reply, .. }) = self.flights.pop() {
            if entry.is_overdue() {
                let runtime = self.runtime.clone();
                self.runtime.spawn(async move {
                    let mut reply = reply;
                    let prompt = runtime.patiently(SILENT_AFTER, &mut reply).await;
                    let outcome = match prompt {
                        Ok(outcome) => outcome,
                        Err(_) => {
                            entry.note_silence();
                            reply.await
                        }
                    };
                    match outcome {
                        Ok(_) => entry.succeed(runtime.now()),
                        Err(_) => entry.fail(runtime.now()),
                    }
                });
            }
        }
    }
}
