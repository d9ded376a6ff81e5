//! Reads from storage servers, which carry on through moves, lag and failures.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{
    Key, KeyRange, Prefetch, Value, Version,
    messages::{
        proxy::Priority,
        storage::{Cut, Get, Measure, Measurement, ReadError, Scan, Watch},
    },
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Runtime, TimedOut, probe, race};

use super::{
    hedge::{self, Miss, Outcome, Timeouts, worst_first},
    locations::{Location, Locations, Position, Team},
    pipeline::Pipeline,
    read_queue::{Read, ReadQueue, Reads},
    read_versions::{ReadVersion, ReadVersions},
    reply::{self, Reply},
    request::{Request, SCAN_BYTES_MAX, ScanPart},
};
use crate::{Error, ErrorKind, Result, backoff::Backoff};

pub(super) const HEDGE: Duration = Duration::from_millis(4);
pub(super) const HEDGE_FROM_FIRST: Duration = Duration::from_millis(100);
pub(super) const HEDGE_RENEWALS: u32 = 3;
/// Doubles with each round, in case the silent replica is only slow and is the only one left.
const FINAL_WAIT_FIRST: Duration = Duration::from_millis(20);
const RETRY: Backoff = Backoff::from_millis(2, 200);
/// When replicas keep failing for this long, a new read version is the better bet.
const FAILING_MAX: Duration = Duration::from_secs(1);
const MEASURES_AT_ONCE: usize = 32;
/// A replica that has fallen behind would keep a watch waiting, so it is placed anew this often.
const WATCH_RENEWAL: Duration = Duration::from_secs(10);
const WATCH_RETRY: Backoff = Backoff::from_millis(5, 1000);

/// Which of a shard's replicas to ask, while all are well.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Prefer {
    Quickest,
    /// Replicas sample sizes differently. Only one replica's estimates of the parts of a range add
    /// up to its estimate of the whole, and programs count on that.
    First,
}

/// How much of a range a scan is after.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub reverse: bool,
    pub rows: usize,
    pub bytes: usize,
    pub is_bulk: bool,
}

/// The team that a read was first sent to, and what came of that.
pub(super) type Tried<R> = (Arc<Team>, Miss<R, ReadError>);

#[derive(Clone)]
pub(crate) struct Storage {
    pipeline: Pipeline,
    read_versions: Arc<ReadVersions>,
    locations: Arc<Locations>,
}

impl Storage {
    pub(super) fn new(
        pipeline: Pipeline,
        read_versions: Arc<ReadVersions>,
        locations: Arc<Locations>,
    ) -> Self {
        Self { pipeline, read_versions, locations }
    }

    pub(super) fn runtime(&self) -> &Runtime {
        self.pipeline.runtime()
    }

    pub(super) fn queue(&self) -> &ReadQueue {
        self.read_versions.read_queue()
    }

    pub(super) fn locations(&self) -> &Locations {
        &self.locations
    }

    /// The read leaves as soon as its version is known, whether or not the result is awaited.
    pub fn get(&self, version: &ReadVersion, key: Key) -> Reply<(Key, Option<Value>)> {
        let in_turn = matches!(version, ReadVersion::InTurn(_)).then(|| version.clone());
        self.submit(version, |reads, version, reply| {
            match in_turn.and_then(|it| it.value_from_turn(&key)) {
                Some(value) => reply.send(Ok((key, value))),
                None => reads.gets.push(Read::new(Get { version, key }, reply)),
            }
        })
    }

    /// Likewise, one request's worth of `range`, which must not be empty. It ends at a shard's
    /// bound, if not before.
    pub fn scan(
        &self,
        version: &ReadVersion,
        range: KeyRange,
        Wanted { reverse, rows, bytes, is_bulk }: Wanted,
        prefetch: Option<Prefetch>,
    ) -> Reply<ScanPart> {
        let rows_max = u32::try_from(rows).unwrap_or(u32::MAX);
        let bytes_max = bytes.min(SCAN_BYTES_MAX) as u32;
        self.submit(version, move |reads, version, reply| {
            let request = Scan { version, range, reverse, rows_max, bytes_max, is_bulk, prefetch };
            reads.scans.push(Read::new(request, reply));
        })
    }

    fn submit<T: Send + 'static, F>(&self, version: &ReadVersion, add: F) -> Reply<T>
    where
        F: FnOnce(&mut Reads, Version, reply::Sender<T>) + Send + 'static,
    {
        let (reply, mut replied) = reply::channel();
        let mut add = move |reads: &mut Reads, version| add(reads, version, reply);
        let known = match version {
            ReadVersion::Given(version) => Some(Ok(*version)),
            ReadVersion::Asked(answer) => match answer.hold_reads(add) {
                Ok(()) => return replied,
                Err((outcome, unused)) => {
                    add = unused;
                    Some(outcome)
                }
            },
            ReadVersion::InTurn(_) => version.peek(),
        };
        if let Some(Ok(version)) = known {
            self.queue().add(|reads| add(reads, version));
            return replied;
        }
        let (version, read_versions) = (version.clone(), self.read_versions.clone());
        let later = async move {
            let version = version.get().await?;
            read_versions.read_queue().add(|reads| add(reads, version));
            Ok(())
        };
        replied.submission = Some(Box::pin(later));
        replied
    }

    /// Estimates for each shard's part of `range`, in order. A server measures what it has without
    /// complaint, so `shards` must be fresh.
    pub async fn measure(
        &self,
        shards: &[Location],
        range: &KeyRange,
        cut: Option<Cut>,
    ) -> Result<Vec<(KeyRange, Measurement)>> {
        let parts: Vec<_> = shards.iter().filter_map(|s| s.range.intersection(range)).collect();
        let measure = |part| self.read(Measure { ranges: vec![part], cut }, Prefer::First, None);
        stream::iter(parts).map(measure).buffered(MEASURES_AT_ONCE).try_collect().await
    }

    /// Asks until a replica answers, or there is no hope at this version.
    pub(super) async fn read<R: Request>(
        &self,
        request: R,
        prefer: Prefer,
        mut tried: Option<Tried<R>>,
    ) -> Result<R::Output> {
        let judge =
            |reply| R::unwrap(reply).map_or_else(hedge::Reply::Failure, hedge::Reply::Answer);
        let position = request.position();
        let hedge = if prefer == Prefer::First { HEDGE_FROM_FIRST } else { HEDGE };
        let mut time_limit =
            Timeouts { hedge, renewals: HEDGE_RENEWALS, final_wait: FINAL_WAIT_FIRST };
        let (mut backoff, mut failing_since) = (RETRY, None);
        loop {
            let (team, miss) = match tried.take() {
                Some((team, miss)) => (team, Some(miss)),
                None => (self.locations.locate(position).await?, None),
            };
            let home = if prefer == Prefer::First {
                Some(0)
            } else {
                self.locations.home(&team, position)
            };
            let in_flight = self.queue().begin_read();
            let (servers, part) = (&team.servers, request.within(&team.range));
            let outcome =
                hedge::ask(self.runtime(), servers, home, &*part, miss, time_limit, judge);
            let Some(outcome) = self.locations.while_at_site_of(&team, pin!(outcome)).await else {
                continue;
            };
            drop(in_flight);
            if !outcome.failures.is_empty() {
                self.locations.recheck(position, &team);
            }
            if let Some((answer, _)) = outcome.answer {
                return Ok(request.finish(answer, &team.range));
            } else if let Some(reason) = outcome.denial {
                // A tenant's scan ends where its rights do only if the map was made for those rights.
                if self.locations.locate_afresh(position, &team).await?.range != team.range {
                    continue;
                }
                return Err(Error::Denied(reason));
            }
            // Not on the first replica's word: one that is short of memory keeps a shorter window.
            if outcome.failures.contains(&Some(ReadError::TooOld)) {
                return Err(Error::TooOld);
            } else if outcome.failures.contains(&Some(ReadError::Locked)) {
                return Err(Error::Locked);
            }
            probe("client: no replica could serve a read");
            self.pipeline.check_welcome()?;
            let now = self.runtime().now();
            if now - *failing_since.get_or_insert(now) >= FAILING_MAX
                && let Some(error) = explain(&outcome, team.servers.len())
            {
                return Err(error);
            }
            time_limit.final_wait = (time_limit.final_wait * 2).min(FAILING_MAX * 4);
            let pause = backoff.wait(self.runtime());
            let may_have_moved =
                outcome.failures.iter().any(|e| matches!(e, None | Some(ReadError::NotHere)));
            if may_have_moved {
                race(self.locations.relocate(position, &team), pause).await
            } else {
                pause.await
            }
        }
    }

    /// Waits for a version, from `version` on, at which `key` has another value than `value`.
    pub(super) async fn watch(
        &self,
        version: Version,
        key: Key,
        value: Option<Value>,
        priority: Priority,
    ) -> Result<Version> {
        let mut request = Watch { version, key, value };
        let mut backoff = WATCH_RETRY;
        loop {
            let position = Position::At(&request.key);
            let team = self.locations.locate(position).await?;
            let best = worst_first(&team.servers, None, self.runtime().now()).pop();
            let server = &team.servers[best.ok_or(Error::CorruptShardMap)?.1];
            let mut replies = server.peer.stream(&request);
            let silent = server.until_found_silent().map(|()| Err(TimedOut));
            let reply = race(self.runtime().timeout(WATCH_RENEWAL, replies.next()), silent);
            match self
                .locations
                .while_at_site_of(&team, reply)
                .await
                .unwrap_or(Ok(Err(ledgerline_rpc::RpcError::Lost)))
            {
                Ok(Ok(Ok(version))) => return Ok(version),
                Ok(Ok(Err(ReadError::TooOld))) | Err(_) => backoff = WATCH_RETRY,
                Ok(Err(RpcError::Denied(reason))) => return Err(Error::Denied(reason)),
                Ok(_) => {
                    probe("client: a watch lost its replica");
                    server.avoid(self.runtime().now());
                    race(self.locations.relocate(position, &team), backoff.wait(self.runtime()))
                        .await;
                }
            }
            drop(replies);
            match self.read_versions.ask_again(priority.max(Priority::Normal)).get().await {
                Ok(version) => request.version = version,
                Err(error) if error.kind() == ErrorKind::Fatal => return Err(error),
                Err(_) => self.runtime().sleep(FAILING_MAX).await,
            }
        }
    }
}

/// The error for a read that none of so many replicas would serve. If none could be reached there is
/// none, since another read version would not help. One refusal may be a reused address.
fn explain<T>(outcome: &Outcome<T, ReadError>, replicas: usize) -> Option<Error> {
    let Outcome { failures, refusals, .. } = outcome;
    if let [.., reason] = &refusals[..]
        && refusals.len() == replicas
    {
        return Some(Error::Refused(reason.clone()));
    }
    let (_, error) = (failures.iter().flatten())
        .map(|failure| match failure {
            ReadError::Behind(_) => (0, Error::FutureVersion),
            ReadError::Locked => (0, Error::Locked),
            ReadError::Overloaded => (1, Error::Overloaded),
            // The shard's new owners copied it after the read version.
            ReadError::NotHere | ReadError::TooOld => (2, Error::TooOld),
        })
        .min_by_key(|(precedence, _)| *precedence)?;
    Some(error)
}
