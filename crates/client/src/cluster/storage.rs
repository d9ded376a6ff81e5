//! Reads from storage servers, which carry on through moves, lag and failures.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{
    Key, KeyRange, Value, Version, key_after,
    messages::{
        Call,
        proxy::Priority,
        storage::{Cut, Get, Measure, Measurement, ReadError, Scan, Watch},
    },
};
use ledgerline_runtime::{Runtime, probe, race};

use super::{
    hedge::{self, Reply, Timeouts, worst_first},
    locations::{Location, Locations, Spot, Team},
    pipeline::Pipeline,
    read_versions::ReadVersions,
};
use crate::{Error, ErrorKind, Result, backoff::Backoff};

const HEDGE: Duration = Duration::from_millis(4);
const HEDGE_FROM_FIRST: Duration = Duration::from_millis(100);
const HEDGE_RENEWALS: u32 = 3;
/// Doubles with each round, in case the silent replica is only slow and is the only one left.
const LAST_HOPE_FIRST: Duration = Duration::from_millis(20);
const RETRY: Backoff = Backoff::from_millis(2, 200);
/// When replicas keep making excuses for this long, a new read version is the better bet.
const EXCUSES_MAX: Duration = Duration::from_secs(1);
/// Keeps one scan from holding up a server, or the other replies on its connection.
const SCAN_BYTES_MAX: usize = 256 << 10;
const MEASURES_AT_ONCE: usize = 32;
/// A replica that has fallen behind would keep a watch waiting, so it is placed anew this often.
const WATCH_RENEWAL: Duration = Duration::from_secs(10);
const WATCH_RETRY: Backoff = Backoff::from_millis(5, 1000);

/// Which of a shard's replicas to ask, while all are well.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prefer {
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

/// All the rows of the first part of a range.
pub(crate) struct Stretch {
    /// In the order of the scan.
    pub rows: Vec<(Key, Value)>,
    /// The bound at which the rest of the range begins, or in reverse, ends.
    pub reached: Key,
}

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

    fn runtime(&self) -> &Runtime {
        self.pipeline.runtime()
    }

    pub async fn get(&self, version: Version, key: Key) -> Result<Option<Value>> {
        let request = |_: &Team| Get { version, key: key.clone() };
        Ok(self.read(Spot::At(&key), Prefer::Quickest, request, |reply| reply).await?.0)
    }

    /// One request's worth of `range`, which must not be empty. It ends at a shard's bound, if not
    /// before.
    pub async fn scan(
        &self,
        version: Version,
        range: &KeyRange,
        wanted: Wanted,
    ) -> Result<Stretch> {
        let Wanted { reverse, rows, bytes, is_bulk } = wanted;
        let spot = if reverse { Spot::Before(&range.end) } else { Spot::At(&range.begin) };
        let request = |team: &Team| Scan {
            version,
            range: range.intersection(&team.range).expect("the team has the scan's first key"),
            reverse,
            rows_max: u32::try_from(rows).unwrap_or(u32::MAX),
            bytes_max: bytes.min(SCAN_BYTES_MAX) as u32,
            is_bulk,
        };
        let (found, team) = self.read(spot, Prefer::Quickest, request, |reply| reply).await?;
        let reached = match (found.rows.last().filter(|_| found.more), reverse) {
            (Some((last, _)), false) => key_after(last),
            (Some((last, _)), true) => last.clone(),
            (None, false) => (&range.end).min(&team.range.end).clone(),
            (None, true) => (&range.begin).max(&team.range.begin).clone(),
        };
        Ok(Stretch { rows: found.rows, reached })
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
        let measure = |part: KeyRange| async move {
            let request = |_: &Team| Measure { ranges: vec![part.clone()], cut };
            let only = |mut all: Vec<Measurement>| all.pop().ok_or(ReadError::NotHere);
            let (measurement, _) =
                self.read(Spot::At(&part.begin), Prefer::First, request, only).await?;
            Ok((part, measurement))
        };
        stream::iter(parts).map(measure).buffered(MEASURES_AT_ONCE).try_collect().await
    }

    async fn read<R: Call, T>(
        &self,
        spot: Spot<'_>,
        prefer: Prefer,
        request: impl Fn(&Team) -> R,
        unwrap: impl Fn(R::Reply) -> Result<T, ReadError>,
    ) -> Result<(T, Arc<Team>)> {
        let judge = |reply| unwrap(reply).map_or_else(Reply::Excuse, Reply::Answer);
        let hedge = if prefer == Prefer::First { HEDGE_FROM_FIRST } else { HEDGE };
        let mut time_limit =
            Timeouts { hedge, renewals: HEDGE_RENEWALS, last_hope: LAST_HOPE_FIRST };
        let (mut backoff, mut failing_since) = (RETRY, None);
        loop {
            let team = self.locations.locate(spot).await?;
            let home = if prefer == Prefer::First { Some(0) } else { self.locations.home(&team) };
            let in_flight = self.read_versions.begin_read();
            let outcome =
                hedge::ask(self.runtime(), &team.servers, home, &request(&team), time_limit, judge)
                    .await;
            drop(in_flight);
            if !outcome.excuses.is_empty() {
                self.locations.recheck(spot, &team);
            }
            if let Some((answer, _)) = outcome.answer {
                return Ok((answer, team));
            }
            // Not on the first replica's word: one that is short of memory keeps a shorter window.
            if outcome.excuses.contains(&Some(ReadError::TooOld)) {
                return Err(Error::TooOld);
            }
            probe("client: no replica could serve a read");
            self.pipeline.check_welcome()?;
            let now = self.runtime().now();
            if now - *failing_since.get_or_insert(now) >= EXCUSES_MAX
                && let Some(error) = explain(&outcome.excuses)
            {
                return Err(error);
            }
            time_limit.last_hope = (time_limit.last_hope * 2).min(EXCUSES_MAX * 4);
            let pause = backoff.wait(self.runtime());
            let may_have_moved =
                outcome.excuses.iter().any(|e| matches!(e, None | Some(ReadError::NotHere)));
            if may_have_moved {
                race(self.locations.relocate(spot, &team), pause).await
            } else {
                pause.await
            }
        }
    }

    /// Ends when `key` is seen to have another value than `value`, at `version` or later.
    pub async fn watch(&self, version: Version, key: Key, value: Option<Value>) -> Result<()> {
        let mut request = Watch { version, key, value };
        let mut backoff = WATCH_RETRY;
        loop {
            let spot = Spot::At(&request.key);
            let team = self.locations.locate(spot).await?;
            let best = worst_first(&team.servers, None, self.runtime().now()).pop();
            let server = &team.servers[best.ok_or(Error::CorruptShardMap)?.1];
            let mut replies = server.peer.stream(&request);
            match self.runtime().timeout(WATCH_RENEWAL, replies.next()).await {
                Ok(Ok(Ok(_))) => return Ok(()),
                Ok(Ok(Err(ReadError::TooOld))) | Err(_) => backoff = WATCH_RETRY,
                Ok(_) => {
                    probe("client: a watch lost its replica");
                    server.shun(self.runtime().now());
                    race(self.locations.relocate(spot, &team), backoff.wait(self.runtime())).await;
                }
            }
            drop(replies);
            match self.read_versions.ask_again(Priority::Normal).get().await {
                Ok(version) => request.version = version,
                Err(error) if error.kind() == ErrorKind::Fatal => return Err(error),
                Err(_) => self.runtime().sleep(EXCUSES_MAX).await,
            }
        }
    }
}

/// The error for a read that no replica would serve. If none could be reached there is none, since
/// another read version would not help.
fn explain(excuses: &[Option<ReadError>]) -> Option<Error> {
    let (_, error) = (excuses.iter().flatten())
        .map(|excuse| match excuse {
            ReadError::Behind(_) => (0, Error::FutureVersion),
            ReadError::Overloaded => (1, Error::Overloaded),
            // The shard's new owners copied it after the read version.
            ReadError::NotHere | ReadError::TooOld => (2, Error::TooOld),
        })
        .min_by_key(|(precedence, _)| *precedence)?;
    Some(error)
}
