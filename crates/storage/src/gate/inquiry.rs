//! Gathering the [`Evidence`] that other nodes have some ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join},
    stream,
};
use ledgerline_client::{Database, Error, Result, Transaction};
use ledgerline_host::Host;
use ledgerline_protocol::messages::storage::{Digest, Holdings};
use ledgerline_protocol::shard_map::{self, Shard, WrittenOff};
use ledgerline_protocol::{BatchNumber, Key, KeyRange, Value, Version, key_after};
use ledgerline_runtime::Instant;

use super::{Evidence, RangeSet, Verdict, WITNESSES};
use crate::lookup;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RANGES_LOOKED_UP_AT_ONCE: usize = 64;
const RETRY_AFTER_MIN: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// An inquiry reads the map of all that it is about, so a large one is repeated less often.
const RETRY_AFTER_EACH_SHARD: Duration = Duration::from_micros(500);
/// After this many failures in a row, what others have read back so far is too old to go by.
const READ_BACK_ATTEMPTS: u32 = 10;
/// Rows that have been kept for so long are worth a warning.
const WARN_AFTER: Duration = Duration::from_secs(5);

pub struct Inquiry<'a> {
    host: &'a Host,
    database: &'a Database,
    asked: Instant,
    shards: usize,
    /// What the gate has last kept, since when, and whether the log has said so.
    kept: Option<(KeyRange, Instant, bool)>,
}

impl<'a> Inquiry<'a> {
    pub fn new(host: &'a Host, database: &'a Database) -> Self {
        Self { host, database, asked: host.runtime.now(), shards: 0, kept: None }
    }

    /// Asks once each node that the map names for some of `ranges`. The write-offs up to the version `oldest`
    /// are left out.
    pub async fn ask(&mut self, ranges: &RangeSet, oldest: Version) -> Result<Evidence> {
        let (Host { runtime, rpc, info, .. }, database) = (self.host, self.database);
        let shards = database.run(|tx| shards_of(tx, ranges)).await?;
        let end = |range: Option<&KeyRange>| range.map(|it| it.end.clone()).unwrap_or_default();
        let begin = ranges.ranges().next().map(|it| it.begin.clone()).unwrap_or_default();
        let request = Holdings { within: KeyRange::new(begin, end(ranges.ranges().last())) };
        let servers = shards.iter().flat_map(Shard::assignees);
        let servers = BTreeMap::from_iter(servers.map(|server| (server.node, &server.address)));
        (self.asked, self.shards) = (runtime.now(), shards.len());
        let ask = async |(node, address)| {
            let answer = runtime.timeout(ANSWER_TIMEOUT, rpc.call(address, &request)).await;
            Some((node, answer.ok()?.ok()?))
        };
        let answers = join_all(servers.into_iter().map(ask)).await.into_iter().flatten().collect();
        let (trim, write_offs) =
            database.run(|tx| try_join(trim_point(tx.clone()), write_offs(tx, oldest))).await?;
        Ok(Evidence { asker: info.replica(), shards, answers, write_offs, trim, age: self.age() })
    }

    /// The time since the nodes were last asked.
    pub fn age(&self) -> Duration {
        self.host.runtime.now() - self.asked
    }

    /// A new owner is mostly a moment from its sync, so the wait grows with the time that rows have been kept.
    pub fn retry_after(&self) -> Duration {
        let kept_for = self.kept.as_ref().map(|(_, since, _)| self.host.runtime.now() - *since);
        kept_for.map_or(RETRY_AFTER, |it| it.clamp(RETRY_AFTER_MIN, RETRY_AFTER))
            + RETRY_AFTER_EACH_SHARD * self.shards as u32
    }

    /// Tells the log, once, if the gate goes on keeping the same range.
    pub fn on_verdict(&mut self, verdict: &Verdict) {
        let (now, earlier) = (self.host.runtime.now(), self.kept.take());
        let Verdict::Keep(range) = verdict else { return };
        let earlier = earlier.filter(|(kept, ..)| kept == range);
        let (range, since, has_warned) = earlier.unwrap_or((range.clone(), now, false));
        let is_due = now - since >= WARN_AFTER;
        if is_due && !has_warned {
            tracing::warn!(%range, "storage keeps old rows, since it may have the last copy of these keys");
        }
        self.kept = Some((range, since, is_due));
    }
}

async fn shards_of(tx: Transaction, ranges: &RangeSet) -> Result<Vec<Shard>> {
    let look_up = async |range: &KeyRange| {
        let [first, end] = [&range.begin, &range.end].map(|key| shard_map::shard_key(key));
        let later = tx.scan(KeyRange::new(key_after(&first), end)).try_collect::<Vec<_>>();
        let (first, later) = futures::try_join!(lookup::shard_at(&tx, &range.begin), later)?;
        let later = later.iter().filter_map(|(_, value)| Shard::decode(value).ok());
        Ok::<_, Error>(Vec::from_iter(first.into_iter().chain(later)))
    };
    let found = stream::iter(ranges.ranges()).map(look_up).buffered(RANGES_LOOKED_UP_AT_ONCE);
    let mut shards = found.try_concat().await?;
    shards.dedup();
    Ok(shards)
}

async fn trim_point(tx: Transaction) -> Result<BatchNumber> {
    let trim = tx.get(shard_map::TRIM_KEY).await?;
    let trim = trim.map_or(Ok(0), |trim| shard_map::decode_number(&trim));
    trim.map(BatchNumber).map_err(|_| Error::CorruptShardMap)
}

pub async fn write_offs(tx: Transaction, after: Version) -> Result<Vec<WrittenOff>> {
    let decode = async |(key, value): (Key, Value)| {
        WrittenOff::decode(&key, &value).ok_or(Error::CorruptShardMap)
    };
    tx.scan(WrittenOff::keys_after(after)).and_then(decode).try_collect().await
}

/// Whether two other nodes can read all of `range` from the disks of their live stores.
pub async fn read_back(host: &Host, database: &Database, mut range: KeyRange) -> bool {
    let mut failures = 0;
    while !range.is_empty() && failures < READ_BACK_ATTEMPTS {
        match read_back_start(host, database, &range).await {
            Some(end) => (range.begin, failures) = (end, 0),
            None => {
                failures += 1;
                host.runtime.sleep(RETRY_AFTER).await;
            }
        }
    }
    range.is_empty()
}

/// The key up to which two other nodes have read `range`.
async fn read_back_start(host: &Host, database: &Database, range: &KeyRange) -> Option<Key> {
    let Host { runtime, rpc, .. } = host;
    // The map itself may be in stores that wait like this.
    let job = database.run(|tx| lookup::look_up(tx, range.clone()));
    let job = runtime.timeout(ANSWER_TIMEOUT, job).await.ok()?.ok()??;
    let request = Digest { version: job.version, range: job.range };
    let assignees = job.shard.assignees().map(|assignee| &assignee.address);
    let others: BTreeSet<_> = assignees.filter(|at| *at != host.address()).collect();
    let ask = async |at| {
        let digest = runtime.timeout(ANSWER_TIMEOUT, rpc.call(at, &request)).await;
        Some(digest.ok()?.ok()?.ok()?.end)
    };
    let ends = Vec::from_iter(join_all(others.into_iter().map(ask)).await.into_iter().flatten());
    (ends.len() >= WITNESSES).then(|| ends.into_iter().min())?
}
