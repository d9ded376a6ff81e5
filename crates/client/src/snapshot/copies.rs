//! Finding and reading the copies of one snapshot.
//!
//! The shard map says nothing of them, since a snapshot stays where it was saved. So every node is asked what it has.
//! An answer that has gone stale can only cost time: a node refuses what it cannot answer exactly.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address, Key, KeyRange, key_after,
    messages::{
        control::GetStatus,
        snapshots::{LocateSnapshot, ManageSnapshots, ReadSnapshot},
        storage::{ReadError, Rows, Scan},
    },
    snapshots::Snapshot,
};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::{Instant, probe};
use parking_lot::Mutex;

use super::requests::{RETRY, SILENCE, ask_any_node, manage};
use crate::{
    Error, Result,
    backoff::Backoff,
    cluster::{Cluster, ScanPart, Wanted},
};

/// A read fails once it has paused for this long in all, while the cluster was answering.
const UNREADABLE_MAX: Duration = Duration::from_secs(60);
const AVOIDED_FOR: Duration = Duration::from_secs(20);
/// Once one copy is found, the other nodes get this long to answer.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(20);
/// How long other reads leave a search to the one that has begun it, and how often they look.
const SEARCH_TURN: Duration = Duration::from_millis(250);
const SEARCH_POLL: Backoff = Backoff::from_millis(1, 50);

pub(crate) struct Copies {
    pub record: Snapshot,
    /// Connections of its own, so that no transaction's read waits behind a megabyte.
    rpc: Rpc,
    keepers: Mutex<BTreeMap<Address, Keeper>>,
    searches: Mutex<Searches>,
}

/// One search serves all reads that wait. It is no lock, since its reader may stop polling it.
#[derive(Default)]
struct Searches {
    /// No other begins before this.
    busy_until: Instant,
    /// When the latest that has ended began.
    complete_from: Option<Instant>,
}

#[derive(Default)]
struct Keeper {
    ranges: Vec<KeyRange>,
    avoided_until: Instant,
    /// Each read under way holds a clone.
    reads: Arc<()>,
}

impl Keeper {
    /// As much as it has of `range`, from the end at which a scan starts.
    fn first_part(&self, range: &KeyRange, reverse: bool) -> Option<KeyRange> {
        let index = match reverse {
            true => self.ranges.partition_point(|it| it.end < range.end),
            false => self.ranges.partition_point(|it| it.end <= range.begin),
        };
        first_part(self.ranges.get(index)?, range, reverse)
    }
}

fn first_part(held: &KeyRange, range: &KeyRange, reverse: bool) -> Option<KeyRange> {
    let part = held.intersection(range);
    part.filter(|part| if reverse { part.end == range.end } else { part.begin == range.begin })
}

impl Copies {
    pub fn new(cluster: &Cluster, record: Snapshot) -> Self {
        let (keepers, searches) = Default::default();
        Self { record, rpc: cluster.rpc.separate(), keepers, searches }
    }

    /// One request's worth of `range`, which must not be empty.
    pub async fn scan(
        &self,
        cluster: &Cluster,
        range: &KeyRange,
        mut wanted: Wanted,
    ) -> Result<ScanPart> {
        let (record, runtime) = (&self.record, cluster.runtime());
        let part = record.ranges().iter().find_map(|own| first_part(own, range, wanted.reverse));
        let Some(range) = &part else {
            return Err(Error::Snapshot(format!("{record} has only the keys {}", record.range)));
        };
        let (mut silence, mut backoff, mut paused) = (SILENCE.0, RETRY, Duration::ZERO);
        loop {
            let mut tried = BTreeSet::new();
            while let Some((node, part, _reading)) = self.choose(range, wanted.reverse, &tried) {
                match runtime.patiently(silence, self.read(&node, &part, wanted)).await {
                    Ok(Ok(Ok(rows))) => return Ok(finish(rows, part, wanted.reverse)),
                    Ok(Ok(Err(_))) => {}
                    Ok(Err(RpcError::Denied(reason))) => return Err(Error::Denied(reason)),
                    failure => {
                        probe("client: lost a copy of a snapshot");
                        silence =
                            if failure.is_err() { SILENCE.1.min(2 * silence) } else { silence };
                        self.keepers.lock().entry(node.clone()).or_default().avoided_until =
                            runtime.now() + AVOIDED_FOR;
                    }
                }
                tried.insert(node);
            }
            if !tried.is_empty() && std::mem::replace(&mut wanted.rows, 1) > 1 {
                // Each copy may have a bad block somewhere among the rows that were asked for.
                continue;
            }
            if paused > UNREADABLE_MAX {
                return Err(Error::Snapshot(format!(
                    "no running node can read the keys {range} of {record}: see `ledgerline status`"
                )));
            }
            let pause = backoff.draw(runtime);
            paused += pause;
            let pause = runtime.sleep(pause);
            self.search(cluster, range, wanted.reverse, &tried).await?;
            pause.await;
        }
    }

    fn choose(
        &self,
        range: &KeyRange,
        reverse: bool,
        tried: &BTreeSet<Address>,
    ) -> Option<(Address, KeyRange, Arc<()>)> {
        let (keepers, runtime) = (self.keepers.lock(), self.rpc.runtime());
        let (untried, now) =
            (keepers.iter().filter(|(node, _)| !tried.contains(node)), runtime.now());
        let (node, part, keeper) = untried
            .filter_map(|(node, keeper)| Some((node, keeper.first_part(range, reverse)?, keeper)))
            .min_by_key(|(.., it)| {
                (now < it.avoided_until, Arc::strong_count(&it.reads), runtime.random())
            })?;
        Some((node.clone(), part, keeper.reads.clone()))
    }

    async fn read(
        &self,
        node: &Address,
        range: &KeyRange,
        wanted: Wanted,
    ) -> Result<Result<Rows, ReadError>, RpcError> {
        let [rows_max, bytes_max] =
            [wanted.rows, wanted.bytes].map(|it| it.try_into().unwrap_or(u32::MAX));
        let (version, range, reverse) = (self.record.id.version, range.clone(), wanted.reverse);
        let scan =
            Scan { version, range, reverse, rows_max, bytes_max, is_bulk: true, prefetch: None };
        let request = ReadSnapshot { nonce: self.record.id.nonce, scan };
        match self.rpc.call(node, &request).await? {
            Err(ReadError::Behind(_)) => {
                Ok(self.rpc.call(node, &request.scan).await?.map(|it| it.found))
            }
            reply => Ok(reply),
        }
    }

    /// Looks for a node that has not been `tried` and has the start of `range`, unless another read does that meanwhile.
    async fn search(
        &self,
        cluster: &Cluster,
        range: &KeyRange,
        reverse: bool,
        tried: &BTreeSet<Address>,
    ) -> Result<()> {
        let (runtime, is_found) =
            (cluster.runtime(), || self.choose(range, reverse, tried).is_some());
        let (wanted_at, mut poll) = (runtime.now(), SEARCH_POLL);
        let take_turn = || {
            let (searches, now) = (&mut *self.searches.lock(), runtime.now());
            (searches.busy_until <= now)
                .then(|| searches.busy_until = now + SEARCH_TURN)
                .map(|()| now)
        };
        while self.searches.lock().complete_from <= Some(wanted_at) && !is_found() {
            if let Some(began) = take_turn() {
                let outcome = self.ask_nodes(cluster, is_found).await;
                let searches = &mut *self.searches.lock();
                searches.busy_until = began;
                return outcome
                    .map(|()| searches.complete_from = searches.complete_from.max(Some(began)));
            }
            poll.wait(runtime).await;
        }
        Ok(())
    }

    /// Asks all nodes what they have, until the wanted copy `is_found`. If none has it, it finds out whether the
    /// snapshot has ended.
    async fn ask_nodes(&self, cluster: &Cluster, is_found: impl Fn() -> bool) -> Result<()> {
        let runtime = cluster.runtime();
        let status = ask_any_node(cluster, |_| GetStatus { forwarded: false }).await?;
        let nodes =
            status.nodes.into_iter().map(|it| it.info.process.address).chain(status.unheard);
        let mut answers = FuturesUnordered::from_iter(nodes.map(|node| async move {
            let ranges = self.rpc.call(&node, &LocateSnapshot(self.record.id)).await;
            ranges.map(|ranges| self.keepers.lock().entry(node).or_default().ranges = ranges)
        }));
        let wait = || if is_found() { STRAGGLERS_WAIT } else { 2 * SILENCE.0 };
        while let Ok(Some(_)) = runtime.patiently(wait(), answers.next()).await {}
        if !is_found() {
            let all = manage(cluster, &ManageSnapshots::Find(self.record.id)).await?;
            match all.iter().find(|it| it.snapshot.id == self.record.id) {
                Some(listed) => check_readable(&listed.snapshot)?,
                None => return Err(Error::Snapshot(format!("{} no longer exists", self.record))),
            }
        }
        Ok(())
    }
}

pub(crate) fn check_readable(record: &Snapshot) -> Result<()> {
    record.ended.iter().try_for_each(|why| Err(Error::Snapshot(format!("{record} {why}"))))
}

fn finish(Rows { rows, more }: Rows, part: KeyRange, reverse: bool) -> ScanPart {
    let last = rows.last().filter(|_| more).map(|(key, _)| key);
    let reached = match reverse {
        true => last.map_or(part.begin, Key::clone),
        false => last.map_or(part.end, |key| key_after(key)),
    };
    ScanPart { rows, reached, is_complete: false, prefetched: Vec::new() }
}
