//! Commits with definite outcomes.
//!
//! An attempt is sent once. If its answer is lost it is *in doubt*, and the client asks the
//! current proxies to *resolve* it: to make sure that it can no longer commit, and then to look for
//! it in the logs (the server's `proxy/src/resolve.rs`). Neither a timeout nor a refusal of the
//! connection ever decides an outcome.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, channel::oneshot, future::pending};
use ledgerline_protocol::{
    CommitId, GenerationId, KEYSPACE_END, Version, Versionstamp,
    messages::proxy::{Abort, Commit, CommitOutcome, Refusal, Resolution, ResolveCommits},
};
use ledgerline_rpc::{PendingReply, RpcError};
use ledgerline_runtime::{Runtime, Signal, probe, race};

use super::{
    departures::{Departures, Sent},
    pipeline::{Pipeline, Proxies, overloaded},
    server::InFlight,
};
use crate::{Error, backoff::Backoff, error::Rejection};

/// A search of the logs is slow and costly, so a second proxy is not asked soon.
const RESOLVE_HEDGE: Duration = Duration::from_millis(250);
const RESOLVE_RETRY: Backoff = Backoff::from_millis(10, 500);
/// A larger commit may itself be why its proxy seems silent, since pings wait behind it. To resolve
/// it would abort it, and the retry would fare no better. So it bears a longer silence.
const SMALL_BYTES_MAX: usize = 512 << 10;
/// A larger commit could fill the queue of a narrow link, through which the proxy's heartbeats pass too.
const UNPACED_BYTES_MAX: usize = 1 << 20;
/// A larger commit fills its own packets, and would delay the round's request behind it.
const HELD_BYTES_MAX: usize = 32 << 10;
const LARGE_SILENCE_MAX: Duration = Duration::from_millis(500);
/// For a commit that has given way to a turn for longer than a quick one takes.
const SLOW_TURN_WAIT: Duration = Duration::from_millis(50);

type Outcome = Result<Versionstamp, Rejection>;

pub(crate) struct Commits {
    pipeline: Pipeline,
    departures: Departures,
    pub client: u64,
    /// The attempts in doubt that no proxy has been asked about yet.
    unasked: Signal<Vec<CommitInDoubt>>,
}

struct CommitInDoubt {
    attempt: (CommitId, Version),
    resolution: oneshot::Sender<Result<Resolution, Error>>,
}

impl Commits {
    pub(super) fn new(pipeline: Pipeline, departures: Departures) -> Self {
        let client = pipeline.runtime().random();
        Self { pipeline, departures, client, unasked: Signal::default() }
    }

    fn runtime(&self) -> &Runtime {
        self.pipeline.runtime()
    }

    /// Sends the attempt that `build` makes from the generation's ordinal, its run and an id, and waits for as
    /// long as it takes to learn its outcome. Until `build` is called, nothing has been sent.
    pub async fn commit(
        &self,
        build: impl FnOnce(u64, Option<GenerationId>, CommitId) -> Commit,
    ) -> Outcome {
        let proxies = self.pipeline.proxies().await?;
        let attempt = self.runtime().random();
        let commit = build(proxies.ordinal, proxies.run, CommitId { client: self.client, attempt });
        let attempt = (commit.id, commit.read_version);
        let parts = [commit.mutations.packed(), commit.reads.packed(), commit.writes.packed()];
        let bytes = parts.iter().map(|part| part.len()).sum::<usize>();
        let is_large = bytes > SMALL_BYTES_MAX;
        let (proxy, reply) = self.send(commit, bytes, &proxies).await?;
        let (proxy, now) = (&proxy, self.runtime().now());
        let mut answer = pin!(definite_outcome(reply));
        // A proxy with many requests in flight is asked for fewer read versions, and commits follow those.
        let _in_flight = InFlight::begin(proxy, now);

        let proxy_lost = async {
            let silent = async || {
                loop {
                    self.pipeline.server_lost(&proxies, proxy).await;
                    let before = proxy.peer.signs_of_life();
                    self.runtime().sleep_patiently(LARGE_SILENCE_MAX).await;
                    if proxy.peer.signs_of_life() == before {
                        break;
                    }
                }
            };
            // What few commits need is boxed, here and below, so that the others' futures are small.
            if is_large {
                Box::pin(race(self.pipeline.role_ended(&proxies, proxy), silent())).await;
            } else {
                self.pipeline.server_lost(&proxies, proxy).await;
            }
            probe("client: a commit's proxy stayed silent");
            None
        };
        let outcome = match race((&mut answer).map(Some), proxy_lost).await {
            Some(Some(outcome)) => outcome,
            // The reply proves nothing.
            Some(None) => Box::pin(self.resolve(attempt)).await,
            // The proxy is silent, but may yet answer.
            None => {
                let late_answer = async {
                    match answer.await {
                        Some(outcome) => outcome,
                        None => pending().await,
                    }
                };
                Box::pin(race(late_answer, self.resolve(attempt))).await
            }
        };
        if matches!(outcome, Err(Rejection { error: Error::Interrupted, .. })) {
            proxy.avoid(self.runtime().now());
            // No failure is needed for that: a proxy may have had no memory for it, or have seemed silent behind it.
            if is_large {
                return Err(overloaded(Duration::ZERO));
            }
        }
        outcome
    }

    async fn send(
        &self,
        mut commit: Commit,
        bytes: usize,
        proxies: &Arc<Proxies>,
    ) -> Result<Sent, Error> {
        let now = self.runtime().now();
        // Others wait for the holder of a turn.
        if proxies.are_many() && bytes <= HELD_BYTES_MAX && !commit.holds_turn {
            match self.departures.hold(commit, proxies, now) {
                // Only a panic drops it, perhaps while it is being sent.
                Ok(sent) => return sent.await.map_err(|_| Error::CommitTimedOut),
                Err(unheld) => commit = unheld,
            }
        }
        let proxy = proxies.for_commit(now);
        let reply = match bytes > UNPACED_BYTES_MAX {
            true => proxy.peer.paced_call(&commit),
            false => proxy.peer.call(&commit),
        };
        Ok((proxy.clone(), reply))
    }

    async fn resolve(&self, attempt: (CommitId, Version)) -> Outcome {
        let (resolution, resolved) = oneshot::channel();
        self.unasked.update(|doubts| {
            if doubts.len() == doubts.capacity() {
                doubts.retain(|doubt| !doubt.resolution.is_canceled());
            }
            doubts.push(CommitInDoubt { attempt, resolution });
        });
        // If the background work has ended, the attempt is not fenced.
        match resolved.await.unwrap_or(Err(Error::CommitTimedOut))? {
            Resolution::Committed(stamp) => {
                probe("client: a commit in doubt had landed");
                Ok(stamp)
            }
            Resolution::NotCommitted => {
                probe("client: a commit in doubt had not landed");
                Err(Error::Interrupted.into())
            }
            Resolution::Forgotten => Err(Error::CommitForgotten.into()),
        }
    }

    /// Takes the place of [`Self::resolve_commits_in_doubt`] after a panic, so that nobody waits for ever.
    pub(super) async fn fail_commits_in_doubt(&self) {
        loop {
            self.unasked.wait_until(|doubts| !doubts.is_empty()).await;
            drop(self.unasked.update(std::mem::take));
        }
    }

    /// The background task that asks the proxies about attempts in doubt.
    pub(super) async fn resolve_commits_in_doubt(&self) {
        let mut backoff = RESOLVE_RETRY;
        loop {
            self.unasked.wait_until(|doubts| !doubts.is_empty()).await;
            // A failure usually puts many in doubt at once. Those that come while there is no
            // generation to ask share one request too, as it is made anew for each try.
            let asked = parking_lot::Mutex::new(Vec::new());
            let request = |&Proxies { ordinal, run, .. }: &Proxies| {
                let mut asked = asked.lock();
                asked.retain(|doubt: &CommitInDoubt| !doubt.resolution.is_canceled());
                self.unasked.update(|doubts| {
                    let room = ResolveCommits::ATTEMPTS_MAX - asked.len();
                    asked.extend(doubts.drain(..room.min(doubts.len())));
                });
                ResolveCommits { ordinal, run, attempts: asked.iter().map(|d| d.attempt).collect() }
            };
            let answer = self.pipeline.ask_proxies(RESOLVE_HEDGE, false, request).await;
            let asked = asked.into_inner();
            match answer {
                Ok((request, resolutions)) if resolutions.len() == request.attempts.len() => {
                    backoff = RESOLVE_RETRY;
                    // An earlier request may have been answered, which named other attempts.
                    let resolutions =
                        BTreeMap::from_iter(request.attempts.into_iter().zip(resolutions));
                    for doubt in asked {
                        match resolutions.get(&doubt.attempt) {
                            Some(&resolution) => _ = doubt.resolution.send(Ok(resolution)),
                            None => self.unasked.update(|doubts| doubts.push(doubt)),
                        }
                    }
                }
                Err(Rejection { error: Error::Refused(reason), .. }) => {
                    for doubt in asked.into_iter().chain(self.unasked.update(std::mem::take)) {
                        _ = doubt.resolution.send(Err(Error::CommitUnresolved(reason.clone())));
                    }
                }
                _ => {
                    self.unasked.update(|doubts| doubts.extend(asked));
                    backoff.wait(self.runtime()).await;
                }
            }
        }
    }
}

/// What a proxy's reply proves, if anything.
async fn definite_outcome(mut reply: PendingReply<CommitOutcome>) -> Option<Outcome> {
    Some(match (&mut reply).await {
        Ok(CommitOutcome::Committed(stamp)) => Ok(stamp),
        Ok(CommitOutcome::NotCommitted(abort)) => Err(rejection(abort)),
        Err(RpcError::NotSent(_)) => Err(Error::Interrupted.into()),
        Err(RpcError::Refused(_)) => Err(Error::Rejected(reply.own_refusal()?).into()),
        Err(RpcError::Denied(reason)) => Err(Error::Denied(reason).into()),
        Ok(CommitOutcome::Unknown) | Err(RpcError::Lost) => return None,
    })
}

fn rejection(abort: Abort) -> Rejection {
    match abort {
        // The attempt's own fence has overtaken it.
        Abort::Conflict(range) if range.begin >= KEYSPACE_END => Error::Interrupted.into(),
        Abort::Conflict(range) => Error::Conflict(Some(range)).into(),
        Abort::BoundPassed => Error::BoundPassed.into(),
        // No turn would help.
        Abort::BoundInDoubt => Error::Conflict(None).into(),
        Abort::Locked => Error::Locked.into(),
        Abort::Reserved => Rejection { gave_way: true, ..overloaded(SLOW_TURN_WAIT) },
        Abort::TooOld => Error::TooOld.into(),
        Abort::FutureVersion => Error::FutureVersion.into(),
        Abort::Refused(Refusal::Unavailable) => Error::Interrupted.into(),
        Abort::Refused(Refusal::Overloaded { retry_after }) => overloaded(retry_after),
        Abort::Invalid(reason) => Error::Rejected(reason).into(),
    }
}
