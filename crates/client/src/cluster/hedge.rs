//! Asking a question that any of several servers can answer.
//!
//! The best server is asked first. The next is asked as soon as that one fails, or when it has
//! taken several times as long as the *next* one usually does. So one slow server costs a few
//! milliseconds, and when all are slow, nobody adds to their load. The wait doubles with each request
//! in flight, or a client that knows no latencies yet would go round all the proxies.

use std::{cmp::Reverse, pin::Pin, sync::Arc, task::Poll, time::Duration};

use futures::future::poll_fn;
use ledgerline_protocol::messages::Call;
use ledgerline_rpc::{PendingReply, RpcError};
use ledgerline_runtime::{Instant, Runtime, probe};
use smallvec::SmallVec;

use super::server::{InFlight, Server, Standing};

/// How many times the next server's usual latency the wait for a hedge is.
const LATENCIES_BEFORE_HEDGE: u32 = 4;
const HEDGE_DOUBLINGS_MAX: usize = 6;
/// Added to the wait when the next server is itself in doubt.
const SUSPECT_DELAY: Duration = Duration::from_millis(20);

/// How a server's reply bears on the question.
pub(super) enum Reply<T, E> {
    /// No other server would say better.
    Answer(T),
    Excuse(E),
}

pub(super) struct Outcome<T, E> {
    /// With the index of the server that gave it.
    pub answer: Option<(T, usize)>,
    /// One for each server that failed: `None` if it could not be reached.
    pub excuses: Vec<Option<E>>,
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
    pub last_hope: Duration,
}

pub(super) async fn ask<R: Call, T, E>(
    runtime: &Runtime,
    servers: &[Arc<Server>],
    home: Option<usize>,
    request: &R,
    time_limit: Timeouts,
    judge: impl Fn(R::Reply) -> Reply<T, E>,
) -> Outcome<T, E> {
    let mut now = runtime.now();
    let mut queue = worst_first(servers, home, now);
    let mut flights = Flights::<R> { runtime, flights: SmallVec::new() };
    let mut excuses = Vec::new();
    loop {
        if let Some((_, index)) = queue.pop() {
            let in_flight_entry = InFlight::begin(&servers[index], now);
            flights.flights.push(Flight {
                index,
                in_flight_entry,
                reply: servers[index].peer.call(request),
            });
        } else if flights.flights.is_empty() {
            return Outcome { answer: None, excuses };
        }
        let wait = match queue.last() {
            Some((next, _)) => {
                let doublings = (flights.flights.len() - 1).min(HEDGE_DOUBLINGS_MAX);
                Some(time_limit.hedge * (1 << doublings) + hedge_delay(next))
            }
            None => (!excuses.is_empty()).then_some(time_limit.last_hope),
        };
        let landed = match wait {
            Some(wait) => flights.next_within(wait, now, time_limit.renewals).await,
            None => Some(flights.next().await),
        };
        now = runtime.now();
        let Some((Flight { index, in_flight_entry, .. }, reply)) = landed else {
            probe("client: a request was overdue");
            flights.flights.iter_mut().for_each(|flight| flight.in_flight_entry.mark_overdue());
            if queue.is_empty() {
                return Outcome { answer: None, excuses };
            }
            continue;
        };
        excuses.push(match reply.map(&judge) {
            Ok(Reply::Answer(answer)) => {
                in_flight_entry.succeed(now);
                return Outcome { answer: Some((answer, index)), excuses };
            }
            Ok(Reply::Excuse(excuse)) => Some(excuse),
            Err(_) => None,
        });
        in_flight_entry.fail(now);
    }
}

/// The servers' indexes, so that popping gives the best.
pub(super) fn worst_first(
    servers: &[Arc<Server>],
    home: Option<usize>,
    now: Instant,
) -> SmallVec<[(Standing, usize); 4]> {
    let mut queue: SmallVec<[_; 4]> =
        servers.iter().map(|server| server.standing(now)).zip(0..).collect();
    home.into_iter().for_each(|home| queue[home].0.favour_as_home());
    queue.sort_unstable_by_key(|&entry| Reverse(entry));
    queue
}

fn hedge_delay(next: &Standing) -> Duration {
    let doubt = if next.is_suspect { SUSPECT_DELAY } else { Duration::ZERO };
    next.latency * LATENCIES_BEFORE_HEDGE + doubt
}

struct Flight<R: Call> {
    index: usize,
    in_flight_entry: InFlight,
    reply: PendingReply<R::Reply>,
}

struct Flights<'a, R: Call> {
    runtime: &'a Runtime,
    flights: SmallVec<[Flight<R>; 1]>,
}

impl<R: Call> Flights<'_, R> {
    async fn next_within(
        &mut self,
        wait: Duration,
        mut since: Instant,
        renewals: u32,
    ) -> Option<(Flight<R>, Result<R::Reply, RpcError>)> {
        for _ in 0..=renewals {
            if let Ok(landed) = self.runtime.timeout(wait, self.next()).await {
                return Some(landed);
            }
            // Earlier answers may have been on their way before the server fell silent.
            let lately = since + wait / 2;
            if !self
                .flights
                .iter()
                .any(|flight| flight.in_flight_entry.has_server_answered_since(lately))
            {
                break;
            }
            since = self.runtime.now();
        }
        None
    }

    async fn next(&mut self) -> (Flight<R>, Result<R::Reply, RpcError>) {
        poll_fn(|cx| {
            for index in 0..self.flights.len() {
                if let Poll::Ready(reply) = Pin::new(&mut self.flights[index].reply).poll(cx) {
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
        while let Some(Flight { in_flight_entry, reply, .. }) = self.flights.pop() {
            if in_flight_entry.is_overdue() {
                let runtime = self.runtime.clone();
                self.runtime.spawn(async move {
                    match reply.await {
                        Ok(_) => in_flight_entry.succeed(runtime.now()),
                        Err(_) => in_flight_entry.fail(runtime.now()),
                    }
                });
            }
        }
    }
}
